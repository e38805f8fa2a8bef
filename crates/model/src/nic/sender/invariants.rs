//! Checks the invariants of the QPs on which a NIC sends.

use smallvec::SmallVec;

use super::{QueuePair, Sender};
use crate::ids::QpId;
use crate::invariants::{CheckDepth, Checked, invariant};

impl Sender {
    /// Checks the QPs that have changed since the last check, or every QP if `depth` is full.
    #[inline]
    pub fn check_invariants(&mut self, ports: usize, depth: CheckDepth) -> Checked {
        let unchecked = || self.unchecked.iter().filter_map(|&id| self.qp(id));
        unchecked().for_each(QueuePair::prefetch_offsets);
        if self.has_options {
            unchecked().for_each(QueuePair::prefetch_options);
        }
        while let Some(id) = self.unchecked.pop() {
            if let Some(Some(qp)) = self.qps.get_mut(id.index_from(self.first_id)) {
                qp.is_unchecked = false;
                qp.check_and_name(CheckDepth::Counters)?;
            }
        }
        if depth == CheckDepth::Full { self.check_all(ports) } else { Ok(()) }
    }

    #[inline(never)]
    fn check_all(&self, ports: usize) -> Checked {
        let mut busy_qps = 0;
        for (index, qp) in self.qps.iter().enumerate() {
            let Some(qp) = qp else { continue };
            let attrs = qp.attrs;
            invariant!(
                attrs.id.index_from(self.first_id) == index && attrs.port.index() < ports,
                "QP {} is wrongly labelled",
                attrs.id.0
            );
            qp.check_and_name(CheckDepth::Full)?;
            busy_qps += usize::from(!qp.is_idle());
        }
        invariant!(
            busy_qps == self.busy_qps,
            "it counts {} QPs with messages, but has {busy_qps}",
            self.busy_qps
        );
        let mut timed = self.pacing_timers.iter().chain(self.rto_timers.iter());
        invariant!(
            self.pacing_timers.is_consistent()
                && self.rto_timers.is_consistent()
                && timed.all(|id| id.index_from(self.first_id) < self.qps.len()),
            "the timers of its QPs are out of order"
        );
        Ok(())
    }
}

impl QueuePair {
    /// Makes sure that the next check of the invariants includes this QP.
    #[inline(always)]
    pub(super) fn note_change(&mut self, unchecked: &mut SmallVec<[QpId; 4]>) {
        if !self.is_unchecked {
            std::hint::cold_path();
            self.is_unchecked = true;
            unchecked.push(self.attrs.id);
        }
    }

    #[inline]
    fn check_and_name(&self, depth: CheckDepth) -> Checked {
        let checked = self.check_invariants(depth);
        checked.map_err(|problem| {
            let attrs = self.attrs;
            format!("QP {} to host {} {problem}", attrs.id.0, attrs.dst)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node_tests::harness::{NodeHarness, time};

    #[test]
    fn a_qp_that_has_sent_since_the_last_barrier_is_checked_at_the_next() {
        let mut stage = NodeHarness::host(&[(0, 10)], |_| {});
        stage.at(2);
        stage.node.advance(&stage.fabric, std::iter::empty(), time(4), &mut stage.out);
        let qp = stage.node.as_nic().sender.qps[0].as_mut().unwrap();
        qp.corrupt_bytes_in_flight();
        stage.assert_violation(CheckDepth::Counters, "QP 0 to host 1 has offsets out of order");
    }

    #[test]
    fn a_wrong_count_of_busy_qps_is_caught_by_the_full_check() {
        let mut stage = NodeHarness::host(&[(0, 10)], |_| {});
        stage.at(2).node.as_nic().sender.busy_qps = 0;
        stage.assert_violation(CheckDepth::Full, "counts 0 QPs with messages, but has 1");
    }
}
