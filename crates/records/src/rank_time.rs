//! The rules by which a rank's time is divided. They are applied to the rows of `operations`, or by the
//! recorder if it thins that table.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

/// So many ranks of a job are plotted, at even steps, so that each stage of a pipeline has some.
const PLOTTED_RANKS: u32 = 8;

/// From one time until another, in nanoseconds.
type Interval = (u64, u64);

/// Returns whether the report plots this `rank` of a job that has so many `ranks`.
#[inline]
pub fn is_plotted_rank(rank: u32, ranks: u32) -> bool {
    let step = ranks.div_ceil(PLOTTED_RANKS).max(1);
    rank.is_multiple_of(step) && rank / step < PLOTTED_RANKS
}

/// Returns whether an operation that took this `span` waited for the last of its ranks, which began it at
/// `last_ns`. One that had ended by then did not.
///
/// Ranks that begin a collective together are all taken to wait for the same one of them. Their critical paths
/// then join, so the recorder holds far fewer.
#[inline]
pub fn waits_for_last_rank(span: Interval, is_collective: bool, last_ns: u64) -> bool {
    (span.0 < last_ns || (is_collective && span.0 == last_ns)) && last_ns < span.1
}

/// Returns the part of an operation's `span` in which it was at work, given that the last of its ranks began it
/// at `last_ns`. It is empty for a send that had ended by then, since nobody waited for that.
#[inline]
pub fn span_at_work((from_ns, until_ns): Interval, last_ns: u64) -> Interval {
    (from_ns.max(last_ns).min(until_ns), until_ns)
}

/// The total length of some intervals, counting overlaps once.
#[derive(Default, Serialize, Deserialize)]
pub struct IntervalUnion {
    /// The intervals that a later one may still overlap. They are disjoint and in order.
    open: Vec<Interval>,
    total_ns: u64,
}

impl IntervalUnion {
    /// Returns how much of an interval is covered.
    pub fn overlap_ns(&self, (from_ns, until_ns): Interval) -> u64 {
        let later = &self.open[self.open.partition_point(|it| it.1 <= from_ns)..];
        let overlapping = later.iter().take_while(|it| it.0 < until_ns);
        overlapping.map(|it| it.1.min(until_ns) - it.0.max(from_ns)).sum()
    }

    /// Adds an interval. They must come in the order of their ends.
    #[inline]
    pub fn add(&mut self, (mut from_ns, mut until_ns): Interval) {
        if from_ns >= until_ns {
            return;
        }
        while let Some((start_ns, end_ns)) = self.open.pop_if(|last| last.1 >= from_ns) {
            self.total_ns = self.total_ns.saturating_sub(end_ns.saturating_sub(start_ns));
            from_ns = from_ns.min(start_ns);
            until_ns = until_ns.max(end_ns);
        }
        self.total_ns = self.total_ns.saturating_add(until_ns - from_ns);
        self.open.push((from_ns, until_ns));
    }
}

/// For how long one rank has computed and communicated.
#[derive(Default, Serialize, Deserialize)]
pub struct RankClock {
    iteration: u32,
    computing: IntervalUnion,
    /// Computing or communicating.
    busy: IntervalUnion,
}

/// What one rank of a job did in all its iterations.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankTotals {
    /// The rank.
    pub rank: u32,
    /// Its host.
    pub host: u32,
    /// The time for which it computed, on any stream.
    pub compute_ns: u64,
    /// The time for which it communicated and did not compute.
    pub exposed_communication_ns: u64,
}

impl RankClock {
    /// Adds the `span` in which an operation was at work. Operations must come in the order of their ends.
    #[inline]
    pub fn add(&mut self, iteration: u32, is_computation: bool, span: Interval) {
        // The iterations of one rank do not overlap.
        if iteration > self.iteration {
            self.iteration = iteration;
            self.forget_before(u64::MAX);
        }
        self.busy.add(span);
        if is_computation {
            self.computing.add(span);
        }
    }

    /// Saves memory, given that no operation which is still to be added began before `time_ns`.
    pub fn forget_before(&mut self, time_ns: u64) {
        for IntervalUnion { open, .. } in [&mut self.computing, &mut self.busy] {
            open.drain(..open.partition_point(|it| it.1 <= time_ns));
        }
    }

    /// Returns the totals, given that this is the clock of that `rank` on that `host`.
    pub fn totals(&self, rank: u32, host: u32) -> RankTotals {
        let compute_ns = self.computing.total_ns;
        let exposed_communication_ns = self.busy.total_ns.saturating_sub(compute_ns);
        RankTotals { rank, host, compute_ns, exposed_communication_ns }
    }
}

impl RankTotals {
    /// Returns the lowest rank among those that have the most exposed communication.
    pub fn most_exposed(ranks: impl Iterator<Item = Self>) -> Option<Self> {
        ranks.max_by_key(|it| (it.exposed_communication_ns, Reverse(it.rank)))
    }
}
