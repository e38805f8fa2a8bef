//! The best figures that a run can still have, from its records so far.

use fabric_measure::{Metric, Requirement};
use fabric_model::Experiment;
use fabric_model::record::{DropCause, Ending, Event, OperationRecord, Record};
use fabric_model::units::Time;
use fabric_model::workload::job::OpKind;
use fabric_model::workload::{Load, LoadKind};
use fabric_records::Summary;
use serde::{Deserialize, Serialize};

use super::operation_times::{OperationTimes, Operations, Outlook};

/// Counts that only ever grow.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Mishaps {
    pub overflows: u64,
    pub drops: u64,
    pub failed_messages: u64,
    pub pauses: u64,
    pub longest_pause_ns: u64,
}

impl Mishaps {
    #[inline]
    pub fn add(&mut self, Record { at, event, .. }: &Record) {
        let count = |count: &mut u64| *count = count.saturating_add(1);
        match *event {
            Event::Dropped { cause, .. } => {
                count(&mut self.drops);
                if matches!(cause, DropCause::Overflow | DropCause::Lossy) {
                    count(&mut self.overflows);
                }
            }
            Event::Ended { ending: Ending::Failed, .. } => count(&mut self.failed_messages),
            Event::PauseEnded { since, .. } => {
                count(&mut self.pauses);
                let length_ns = at.as_nanos().saturating_sub(since.as_nanos());
                self.longest_pause_ns = self.longest_pause_ns.max(length_ns);
            }
            _ => {}
        }
    }
}

/// Finds the requirements that no way of going on could meet.
#[derive(Clone)]
pub(crate) struct MissWatch {
    requirements: Vec<Requirement>,
    times: OperationTimes,
    /// For each load, its tag and the load, if it is a job whose iterations a requirement limits.
    jobs: Vec<Option<(String, Load)>>,
    /// For each of those, when an operation of its iterations last ended.
    job_ends: Vec<Time>,
}

/// All of a [`MissWatch`] that records change.
pub(crate) type SavedWatch = (Vec<Operations>, Vec<Time>);

impl MissWatch {
    /// Watches the run of this `experiment` that has this initial `summary`.
    pub fn new(summary: &Summary, experiment: &Experiment, requirements: &[Requirement]) -> Self {
        let is_limited = |tag: &str, is_meant: fn(Metric) -> bool| {
            let mut all = requirements.iter();
            all.any(|it| is_meant(it.metric) && it.load.as_ref().is_none_or(|own| own == tag))
        };
        let mut limited = summary.clone();
        limited.loads.retain(|load| is_limited(&load.tag, OperationTimes::can_bound));
        // A condensed run does not say which host has received each slice.
        let fabric = (!experiment.is_condensed()).then_some(&experiment.fabric);
        let job = |load: &Load| {
            let tag = &experiment.tags[load.tag.0 as usize];
            (matches!(load.kind, LoadKind::Job(_)) && is_limited(tag, is_of_iterations))
                .then(|| (tag.clone(), load.clone()))
        };
        let jobs = Vec::from_iter(experiment.fabric.loads.iter().map(job));
        Self {
            requirements: requirements.to_vec(),
            times: OperationTimes::new(&limited, fabric),
            job_ends: vec![Time::ZERO; jobs.len()],
            jobs,
        }
    }

    /// Takes in a record. Their order does not matter.
    #[inline]
    pub fn add(&mut self, Record { at, node, event }: &Record) {
        match *event {
            Event::Ended { message, posting: Some(posting), ending: Ending::Acked } => {
                self.times.add_start(message.id.0, posting.start.as_nanos());
                self.times.add_bytes(message.id.0, message.dst.0, message.bytes.0);
            }
            Event::Delivered { id, .. } => {
                self.times.add_delivery(id.0, at.as_nanos());
                self.times.add_receipt(id.0, node.0);
            }
            Event::Tallied(ref tallied) => {
                for tally in tallied.collectives.iter().filter(|it| it.slices > 0) {
                    self.times.add_start(tally.ids.start, tally.start.as_nanos());
                    self.times.add_delivery(tally.ids.start, tally.delivered.as_nanos());
                }
            }
            Event::OperationEnded(ref operation) => self.add_operation(*at, operation),
            _ => {}
        }
    }

    fn add_operation(&mut self, at: Time, operation: &OperationRecord) {
        let OperationRecord { load, rank, index, ending, .. } = *operation;
        let Some(Some((_, Load { kind: LoadKind::Job(job), .. }))) = self.jobs.get(load as usize)
        else {
            return;
        };
        // Nothing waits for an asynchronous write, so it is no part of an iteration.
        let kind = job.programs().of(rank).ops[index as usize].kind;
        if ending == Ending::Acked && !matches!(kind, OpKind::Write { is_blocking: false, .. }) {
            let end = &mut self.job_ends[load as usize];
            *end = at.max(*end);
        }
    }

    /// Iterates over the requirements that are missed, each with the best figure that is still possible. The watch must
    /// have had every record before `now`, and those are the run's `mishaps` by then.
    pub fn misses(
        &self,
        now: Time,
        mishaps: &Mishaps,
    ) -> impl Iterator<Item = (&Requirement, f64)> {
        self.requirements.iter().filter_map(move |it| {
            let best_possible = match (it.metric, &it.load) {
                (Metric::Overflow, None) => mishaps.overflows as f64,
                (Metric::Drops, None) => mishaps.drops as f64,
                (Metric::Undelivered, None) => mishaps.failed_messages as f64,
                (Metric::LongestPause, None) => mishaps.longest_pause_ns as f64,
                (metric, tag) if is_of_iterations(metric) => {
                    self.least_iteration_ns(tag.as_deref())?
                }
                _ => self.times.figure(&it.key(), now.as_nanos(), Outlook::BestCase)?,
            };
            (!it.is_met_by(best_possible)).then_some((it, best_possible))
        })
    }

    /// The least that the mean iteration of the slowest job can take, among those with this `tag` or among all.
    fn least_iteration_ns(&self, tag: Option<&str>) -> Option<f64> {
        let of_jobs = self.jobs.iter().zip(&self.job_ends).filter_map(|(job, end)| {
            let (_, load) = job.as_ref().filter(|it| tag.is_none_or(|tag| tag == it.0))?;
            let LoadKind::Job(job) = &load.kind else { return None };
            let so_far_ns = end.as_nanos().saturating_sub(job.start.as_nanos());
            Some(so_far_ns as f64 / f64::from(job.iterations.max(1)))
        });
        of_jobs.reduce(f64::max)
    }

    pub fn save(&self) -> SavedWatch {
        (self.times.save(), self.job_ends.clone())
    }

    /// Returns the watch with a state that it has `saved`, unless that is not one of this run's.
    pub fn restored(self, (operations, job_ends): SavedWatch) -> Option<Self> {
        let times = self.times.restored(operations)?;
        (job_ends.len() == self.jobs.len()).then_some(Self { times, job_ends, ..self })
    }
}

fn is_of_iterations(metric: Metric) -> bool {
    metric == Metric::IterationTime
}
