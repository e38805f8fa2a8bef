//! The first pass over the operations, which finds what the second cannot know from one row.

use std::collections::BTreeMap;

use fabric_records::{
    Error, Load, LoadKind, LongTable, OperationKind, OperationRow, Outcome, Status, span_at_work,
    waits_for_last_rank,
};
use rustc_hash::FxHashMap;

/// From one time until another, in nanoseconds.
pub(super) type Interval = (u64, u64);

/// Names one operation of a job.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct OperationId {
    pub rank: u32,
    pub iteration: u32,
    /// `None` stands for the start of the rank's iteration.
    pub index: Option<u32>,
}

/// What the first pass found.
pub(super) struct Survey {
    /// In the order of the summary.
    pub jobs: Vec<JobSurvey>,
    /// The place in `jobs` of each job's number.
    places: BTreeMap<u32, usize>,
    /// For each collective, and each send with its receive, the rank that was the last to begin it.
    /// The key is their first message id.
    last_arrivals: FxHashMap<u64, Arrival>,
}

pub(super) struct JobSurvey {
    /// What the table's column `job` has for it.
    pub number: Option<u32>,
    pub ranks: u32,
    pub iterations: u64,
    /// How many iterations failed or did not end.
    pub unfinished: u64,
    pub start_ns: u64,
    /// The operation that ended last, and when.
    pub last: Option<(u64, OperationId)>,
    /// The longest that any rank took to write its part of a checkpoint. It is infinite if a write
    /// failed or did not end.
    pub checkpoint_ns: Option<f64>,
    /// When the last operation of each iteration ended.
    ends_ns: BTreeMap<u32, u64>,
}

#[derive(Clone, Copy)]
struct Arrival {
    began_ns: u64,
    rank: u32,
    waited_for: Option<u32>,
}

/// When an operation was at work, and what it had waited for until then.
pub(super) struct Activity {
    /// The place of its job in [`Survey::jobs`].
    pub job: usize,
    /// For communication, this leaves out the wait for the other ranks to begin.
    pub span: Interval,
    /// The part of `span` in which every rank concerned had begun the operation.
    pub at_work: Interval,
    pub predecessor: OperationId,
    /// Whether it would have to follow its predecessor however fast the network was.
    pub is_bound_to_follow: bool,
}

impl JobSurvey {
    fn new(load: &Load) -> Self {
        let LoadKind::Job { ranks, start_ns, .. } = load.kind else { unreachable!("it is a job") };
        let iterations = load.operations;
        Self {
            number: load.job,
            ranks,
            iterations,
            unfinished: 0,
            start_ns,
            last: None,
            checkpoint_ns: None,
            ends_ns: BTreeMap::new(),
        }
    }

    /// Iterates over the number and the span of each iteration. Each begins where the one before it
    /// ends, so that their mean is the job's iteration time.
    pub fn spans(&self) -> impl Iterator<Item = (u32, Interval)> {
        self.ends_ns.iter().scan(self.start_ns, |from_ns, (&iteration, &end_ns)| {
            let until_ns = end_ns.max(*from_ns);
            Some((iteration, (std::mem::replace(from_ns, until_ns), until_ns)))
        })
    }

    /// Returns the number and the span of the longest iteration.
    pub fn slowest_iteration(&self) -> (u32, Interval) {
        let longest =
            self.spans().min_by_key(|&(_, (from, until))| std::cmp::Reverse(until - from));
        longest.unwrap_or((0, (self.start_ns, self.start_ns)))
    }

    /// Returns the mean time of an iteration, if they all succeeded.
    pub fn iteration_time_ns(&self) -> Option<f64> {
        let (end_ns, _) = self.last.filter(|_| self.unfinished == 0 && self.iterations > 0)?;
        Some(end_ns.saturating_sub(self.start_ns) as f64 / self.iterations as f64)
    }

    fn add(&mut self, row: &OperationRow, ended_ns: u64) {
        if self.last.is_none_or(|(last_ns, _)| ended_ns >= last_ns) {
            let OperationRow { rank, iteration, index, .. } = *row;
            self.last = Some((ended_ns, OperationId { rank, iteration, index: Some(index) }));
        }
        let end_ns = self.ends_ns.entry(row.iteration).or_default();
        *end_ns = ended_ns.max(*end_ns);
    }
}

impl Survey {
    pub fn of(
        loads: &[&Load],
        status: Status,
        table: &LongTable<OperationRow>,
    ) -> Result<Self, Error> {
        let places = loads.iter().zip(0..).filter_map(|(load, place)| Some((load.job?, place)));
        let mut survey = Self {
            jobs: loads.iter().map(|load| JobSurvey::new(load)).collect(),
            places: places.collect(),
            last_arrivals: FxHashMap::default(),
        };
        // For each job, the first iteration that went wrong, and how many each rank has begun.
        let mut first_bad = Vec::from_iter(loads.iter().map(|load| load.operations));
        let mut begun = vec![FxHashMap::<u32, u64>::default(); loads.len()];
        table.for_each(|row| {
            survey.add_write(row);
            let Some(place) = survey.place_of(row) else { return };
            let count = begun[place].entry(row.rank).or_default();
            *count = (*count).max(u64::from(row.iteration) + 1);
            match row.began_ns.zip(row.ended_ns).filter(|_| row.outcome == Outcome::Delivered) {
                Some((began_ns, ended_ns)) => {
                    survey.jobs[place].add(row, ended_ns);
                    survey.add_arrival(row, began_ns);
                }
                None => first_bad[place] = first_bad[place].min(row.iteration.into()),
            }
        })?;
        for ((job, first_bad), begun) in survey.jobs.iter_mut().zip(first_bad).zip(begun) {
            // A rank without rows has an empty program, unless the run ended before it could begin.
            let has_all = status == Status::Finished || begun.len() == job.ranks as usize;
            let reached = begun.into_values().min().filter(|_| has_all).unwrap_or(0);
            job.unfinished = job.iterations - first_bad.min(reached);
        }
        Ok(survey)
    }

    /// Nothing waits for an asynchronous write, so it is no part of an iteration.
    fn place_of(&self, row: &OperationRow) -> Option<usize> {
        self.places.get(&row.job).copied().filter(|_| row.kind != OperationKind::AsyncWrite)
    }

    fn add_write(&mut self, row: &OperationRow) {
        if !matches!(row.kind, OperationKind::Write | OperationKind::AsyncWrite) {
            return;
        }
        let Some(&place) = self.places.get(&row.job) else { return };
        let span = row.began_ns.zip(row.ended_ns).filter(|_| row.outcome == Outcome::Delivered);
        let time_ns = span.map_or(f64::INFINITY, |(from, until)| until.saturating_sub(from) as f64);
        let longest = self.jobs[place].checkpoint_ns.get_or_insert(time_ns);
        *longest = longest.max(time_ns);
    }

    fn add_arrival(&mut self, row: &OperationRow, began_ns: u64) {
        let Some(first_id) = row.first_id else { return };
        let arrival = Arrival { began_ns, rank: row.rank, waited_for: row.waited_for };
        let last = self.last_arrivals.entry(first_id).or_insert(arrival);
        if began_ns > last.began_ns {
            *last = arrival;
        }
    }

    /// Returns the activity of an operation, if it is part of an iteration of a job that finished.
    pub fn activity(&self, row: &OperationRow) -> Option<Activity> {
        let job = self.place_of(row).filter(|&place| self.jobs[place].unfinished == 0)?;
        let (began_ns, ended_ns) = row.began_ns.zip(row.ended_ns)?;
        let own = Arrival { began_ns, rank: row.rank, waited_for: row.waited_for };
        let last = row.first_id.and_then(|first_id| self.last_arrivals.get(&first_id));
        let is_collective = row.kind == OperationKind::Collective;
        let later = last.filter(|last| {
            last.rank != row.rank
                && waits_for_last_rank((began_ns, ended_ns), is_collective, last.began_ns)
        });
        let Arrival { began_ns: from_ns, rank, waited_for } = later.copied().unwrap_or(own);
        let is_bound_to_follow = match row.kind {
            // Computations take their stream in the order in which they become ready, which may change.
            OperationKind::Compute => row.ready_ns == row.began_ns,
            // Only a rank that needs another's data is sure to wait for it.
            OperationKind::Send => later.is_none(),
            _ => {
                later.is_none()
                    || !matches!(row.collective.as_deref(), Some("broadcast" | "reduce"))
            }
        };
        Some(Activity {
            job,
            span: (from_ns.min(ended_ns), ended_ns),
            at_work: span_at_work((began_ns, ended_ns), last.map_or(began_ns, |it| it.began_ns)),
            predecessor: OperationId { rank, iteration: row.iteration, index: waited_for },
            is_bound_to_follow,
        })
    }
}
