//! Divides each rank's time into computation, communication that is not hidden, and waiting.

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{IntervalUnion, OperationKind, OperationRow, RankClock, RankTotals};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::steps::{Operation, StepSample};
use super::survey::Interval;

/// How one rank spends the mean iteration. The three times add up to the iteration's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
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

impl RankTimes {
    /// Returns the times of a rank that has these `totals` in so many `iterations`.
    pub(super) fn of(totals: RankTotals, iterations: u64, iteration_time_ns: f64) -> Self {
        let RankTotals { rank, host, compute_ns, exposed_communication_ns } = totals;
        let mean = |total_ns: u64| total_ns as f64 / iterations as f64;
        let busy_ns = compute_ns.saturating_add(exposed_communication_ns);
        Self {
            rank,
            host,
            compute_ns: mean(compute_ns),
            exposed_communication_ns: mean(exposed_communication_ns),
            waiting_ns: (iteration_time_ns - mean(busy_ns)).max(0.0),
        }
    }
}

/// The host and the clock of each rank of one job.
#[derive(Default)]
pub(super) struct Exposures(FxHashMap<u32, (u32, RankClock)>);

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
        let (mut computing, mut steps) = (IntervalUnion::default(), Vec::new());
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
        let (host, clock) = self.0.entry(work.rank).or_default();
        *host = work.host;
        clock.add(work.iteration, work.kind == OperationKind::Compute, work.span);
    }

    pub fn most_exposed(&self) -> Option<RankTotals> {
        RankTotals::most_exposed(self.0.iter().map(|(&rank, (host, it))| it.totals(rank, *host)))
    }
}
