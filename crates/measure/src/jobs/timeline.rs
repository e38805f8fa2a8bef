//! A job's slowest iteration over time, cut down for the report's plot.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Kind;
use super::survey::{Interval, JobSurvey};

/// The iteration is divided into so many bins of equal length.
pub const BINS: usize = 400;

/// Only damaged records have more kinds of communication than this.
const MAX_KINDS: u32 = 64;

/// One row of a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// The operations that decided the iteration's time.
    CriticalPath,
    /// The operations of one rank.
    Rank(u32),
}

/// What the critical path and some ranks do in a job's slowest iteration.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct IterationTimeline {
    /// Which iteration it is, from 0.
    pub iteration: u32,
    /// When the iteration starts and ends, in nanoseconds.
    pub span: Interval,
    ranks: u32,
    /// For each lane and each kind of communication, or `None` for computation, the share of each bin
    /// that it fills.
    pub shares: BTreeMap<(Lane, Option<u32>), Vec<f32>>,
    /// The name of each kind of communication, such as "all-reduce of job-data".
    pub kinds: Vec<String>,
}

impl IterationTimeline {
    pub(super) fn of_slowest(job: &JobSurvey) -> Self {
        let (iteration, span) = job.slowest_iteration();
        Self { iteration, span, ranks: job.ranks, shares: BTreeMap::new(), kinds: Vec::new() }
    }

    pub(super) fn add_to_rank(&mut self, rank: u32, kind: Option<u32>, span: Interval) {
        if fabric_records::is_plotted_rank(rank, self.ranks) {
            self.add(Lane::Rank(rank), kind, span);
        }
    }

    pub(super) fn add_to_critical_path(&mut self, kind: Option<u32>, span: Interval) {
        self.add(Lane::CriticalPath, kind, span);
    }

    pub(super) fn named(mut self, kinds: &[Kind]) -> Self {
        self.kinds = kinds.iter().map(|(tag, operation)| format!("{operation} of {tag}")).collect();
        self
    }

    fn add(&mut self, lane: Lane, kind: Option<u32>, (from_ns, until_ns): Interval) {
        let (start_ns, end_ns) = self.span;
        let (from_ns, until_ns) = (from_ns.max(start_ns), until_ns.min(end_ns));
        if from_ns >= until_ns || kind >= Some(MAX_KINDS) {
            return;
        }
        let in_bins =
            |at_ns: u64| (at_ns - start_ns) as f64 / (end_ns - start_ns) as f64 * BINS as f64;
        let (from, until) = (in_bins(from_ns), in_bins(until_ns));
        let shares = self.shares.entry((lane, kind)).or_insert_with(|| vec![0.0; BINS]);
        for (bin, share) in
            shares.iter_mut().enumerate().take(until.ceil() as usize).skip(from as usize)
        {
            *share += (until.min(bin as f64 + 1.0) - from.max(bin as f64)) as f32;
        }
    }
}
