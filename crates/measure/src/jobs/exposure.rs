//! Divides each rank's time into computation, communication that is not hidden, and waiting.

use fabric_records::{OperationKind, OperationRow};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::steps::{Operation, StepSample};
use super::survey::Interval;

/// How one rank spends the mean iteration. The three times add up to the iteration's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RankTimes {
    /// The rank.
    pub rank: u32,
    /// Its host.
    pub host: u32,
    /// The time for which it computes, on any stream.
    pub compute_ns: f64,
    /// The time for which it does not compute, and is in a collective, send, receive or blocking write
    /// that all the ranks concerned have begun.
    pub exposed_communication_ns: f64,
    /// The rest, in which it waits for other ranks. This includes pipeline bubbles.
    pub waiting_ns: f64,
}

/// The total length of some intervals, counting overlaps once.
#[derive(Default)]
struct Coverage {
    /// The intervals that a later one may still overlap. They are disjoint and in order.
    open: Vec<Interval>,
    total_ns: u64,
}

#[derive(Default)]
struct RankCoverage {
    host: u32,
    iteration: u32,
    computing: Coverage,
    /// Computing or communicating.
    busy: Coverage,
}

/// The ranks of one job.
#[derive(Default)]
pub(super) struct Exposures(FxHashMap<u32, RankCoverage>);

/// Finds how much of each communication of one rank is exposed.
#[derive(Default)]
pub(super) struct ExposedSteps {
    /// The operations of the iteration that is being collected.
    operations: Vec<Operation>,
    sample: StepSample,
}

impl ExposedSteps {
    /// Operations must be added latest end first. The job has so many `iterations`.
    pub fn add(&mut self, operation: Operation, iterations: u64) {
        if operation.step.from_ns == operation.step.until_ns {
            return;
        }
        if self.operations.last().is_some_and(|last| last.iteration != operation.iteration) {
            self.end_iteration(iterations);
        }
        self.operations.push(operation);
    }

    pub fn finish(mut self, iterations: u64) -> StepSample {
        self.end_iteration(iterations);
        self.sample
    }

    /// Time in which several communications are exposed goes to the one that got under way first.
    fn end_iteration(&mut self, iterations: u64) {
        let (mut computing, mut steps) = (Coverage::default(), Vec::new());
        for Operation { kind, step, .. } in self.operations.drain(..).rev() {
            match kind {
                None => computing.add((step.from_ns, step.until_ns)),
                Some(_) => steps.push(step),
            }
        }
        steps.sort_by_key(|step| step.from_ns);
        let mut reached_ns = 0;
        for step in steps {
            let (from_ns, until_ns) = (step.from_ns.max(reached_ns), step.until_ns.max(reached_ns));
            reached_ns = until_ns;
            let exposed_ns = until_ns - from_ns - computing.overlap_ns((from_ns, until_ns));
            if exposed_ns > 0 {
                self.sample.add(step, exposed_ns as f64 / iterations as f64);
            }
        }
    }
}

impl Coverage {
    /// Returns how much of an interval is covered.
    fn overlap_ns(&self, (from_ns, until_ns): Interval) -> u64 {
        let later = &self.open[self.open.partition_point(|it| it.1 <= from_ns)..];
        let overlapping = later.iter().take_while(|it| it.0 < until_ns);
        overlapping.map(|it| it.1.min(until_ns) - it.0.max(from_ns)).sum()
    }

    /// Intervals must be added in the order of their ends.
    fn add(&mut self, (mut from_ns, mut until_ns): Interval) {
        if from_ns == until_ns {
            return;
        }
        while let Some((start_ns, end_ns)) = self.open.pop_if(|last| last.1 >= from_ns) {
            self.total_ns = self.total_ns.saturating_sub(end_ns - start_ns);
            from_ns = from_ns.min(start_ns);
            until_ns = until_ns.max(end_ns);
        }
        self.total_ns = self.total_ns.saturating_add(until_ns - from_ns);
        self.open.push((from_ns, until_ns));
    }
}

/// What [`Exposures`] needs to know of an operation.
#[derive(Clone, Copy)]
pub(super) struct Work {
    pub rank: u32,
    host: u32,
    iteration: u32,
    kind: OperationKind,
    /// When it was at work.
    pub span: Interval,
}

impl Work {
    pub fn of(
        &OperationRow { rank, host, iteration, kind, .. }: &OperationRow,
        span: Interval,
    ) -> Self {
        Self { rank, host, iteration, kind, span }
    }
}

impl Exposures {
    pub fn add(&mut self, work: Work) {
        let rank = self.0.entry(work.rank).or_default();
        rank.host = work.host;
        // The iterations of one rank do not overlap, so only the latest needs to be kept.
        if work.iteration > rank.iteration {
            rank.iteration = work.iteration;
            rank.computing.open.clear();
            rank.busy.open.clear();
        }
        rank.busy.add(work.span);
        if work.kind == OperationKind::Compute {
            rank.computing.add(work.span);
        }
    }

    /// Returns the times of the lowest rank among those that have the most exposed communication.
    pub fn most_exposed(&self, iterations: u64, iteration_time_ns: f64) -> Option<RankTimes> {
        let exposed_ns = |it: &RankCoverage| it.busy.total_ns.saturating_sub(it.computing.total_ns);
        let (&rank, coverage) =
            self.0.iter().max_by_key(|&(&rank, it)| (exposed_ns(it), std::cmp::Reverse(rank)))?;
        let mean = |total_ns: u64| total_ns as f64 / iterations as f64;
        Some(RankTimes {
            rank,
            host: coverage.host,
            compute_ns: mean(coverage.computing.total_ns),
            exposed_communication_ns: mean(exposed_ns(coverage)),
            waiting_ns: (iteration_time_ns - mean(coverage.busy.total_ns)).max(0.0),
        })
    }
}
