//! What either simulator made of a case, in the terms in which they are compared.

use fabric_measure::Samples;

const SECOND_NS: f64 = 1e9;

#[derive(Debug, Clone)]
pub(crate) struct RunResults {
    /// In the order of the flow file.
    pub flows: Vec<Completion>,
    /// Summed over ports.
    pub paused_ns: f64,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Completion {
    pub start_ns: f64,
    /// Until the sender has the last ACK. Infinite if it never does.
    pub took_ns: f64,
    /// The reference simulator's ideal completion time, for both simulators.
    pub ideal_ns: f64,
}

impl Completion {
    fn end_ns(&self) -> f64 {
        self.start_ns + self.took_ns
    }
}

impl RunResults {
    pub fn slowdowns(&self) -> Samples<f64> {
        self.flows.iter().map(|flow| flow.took_ns / flow.ideal_ns).collect()
    }

    /// Counted from the whole second in which traffic begins, which by the reference simulator's
    /// habit is 2 s.
    pub fn last_finish_ns(&self) -> f64 {
        let first = self.flows.iter().map(|flow| flow.start_ns).fold(f64::INFINITY, f64::min);
        let last = self.flows.iter().map(Completion::end_ns).fold(0.0, f64::max);
        last - (first - first % SECOND_NS)
    }

    /// The positions of the flows that had the whole fabric to themselves.
    pub fn lone_flows(&self) -> Vec<usize> {
        let mut by_start: Vec<_> = self.flows.iter().enumerate().collect();
        by_start.sort_by(|(_, a), (_, b)| a.start_ns.total_cmp(&b.start_ns));
        let (mut lone, mut busy_until) = (Vec::new(), 0.0);
        for (rank, &(position, flow)) in by_start.iter().enumerate() {
            let next = by_start.get(rank + 1);
            if busy_until <= flow.start_ns && next.is_none_or(|(_, n)| flow.end_ns() <= n.start_ns)
            {
                lone.push(position);
            }
            busy_until = flow.end_ns().max(busy_until);
        }
        lone
    }
}
