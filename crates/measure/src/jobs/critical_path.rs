//! Follows a job's critical path back from its last operation to its start.
//!
//! A computation began when its last dependency ended. A collective, a send or a receive could only
//! get under way once its last rank had begun it, so there the path moves to that rank. The
//! operations are sorted by their ends, latest first, so one pass meets the whole path in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::steps::{Operation, Packed, StepSample, decode, job_rank_and_end};
use super::survey::{Interval, JobSurvey, OperationId, Survey};
use super::{IterationTimeline, Kind};
use crate::phrases::listed;

/// What the critical path consists of, in the mean iteration. Its times add up to the iteration's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CriticalPath {
    /// Computation, on whichever ranks the path goes through.
    pub compute_ns: f64,
    /// The time by which ranks on the path began their iterations late.
    pub late_start_ns: f64,
    /// Each kind of communication on the path, the longest first.
    pub communication: Vec<PathPart>,
    /// The computation in the longest stretch of the path whose order no network could change.
    #[serde(skip)]
    pub serial_compute_ns: f64,
    /// A sample of the communication of each tag.
    #[serde(skip)]
    pub steps: BTreeMap<Arc<str>, StepSample>,
    /// A sample of the computations.
    #[serde(skip)]
    pub computations: StepSample,
}

/// One kind of communication on a [`CriticalPath`].
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct PathPart {
    /// The tag of its messages, such as `job-data`.
    pub tag: String,
    /// The collective, such as `all-reduce`, or `send` or `write`.
    pub operation: String,
    /// Its time on the path.
    pub time_ns: f64,
    /// That time as a share of the iteration's.
    pub share: f64,
}

impl CriticalPath {
    /// Returns the time of the traffic with this `tag`.
    pub fn time_ns(&self, tag: &str) -> f64 {
        self.parts(tag).fold(0.0, |sum, part| sum + part.time_ns)
    }

    /// Names the traffic with this `tag`, as in "the all-reduce of job-data".
    pub fn name(&self, tag: &str) -> String {
        let operations = listed(self.parts(tag).map(|part| &part.operation));
        operations.map_or_else(|| tag.to_owned(), |operations| format!("the {operations} of {tag}"))
    }

    fn parts(&self, tag: &str) -> impl Iterator<Item = &PathPart> {
        self.communication.iter().filter(move |part| part.tag == tag)
    }
}

/// The path of one job, as far back as it has been followed.
struct PathWalk<'a> {
    job: &'a JobSurvey,
    kinds: &'a [Kind],
    timeline: &'a mut Option<IterationTimeline>,
    /// The operation to find next.
    wanted: Option<OperationId>,
    /// The time after this has been accounted for.
    reached_ns: u64,
    compute_ns: u64,
    /// The computation since the last link that a faster network might break, and the most so far.
    serial_compute_ns: u64,
    max_serial_compute_ns: u64,
    communication_ns: BTreeMap<u32, u64>,
    steps: BTreeMap<Arc<str>, StepSample>,
    computations: StepSample,
}

/// Finds the critical path of each job, and draws it on the job's timeline.
pub(super) struct PathWalks<'a>(Vec<PathWalk<'a>>);

impl<'a> PathWalks<'a> {
    pub fn new(
        survey: &'a Survey,
        kinds: &'a [Kind],
        timelines: &'a mut [Option<IterationTimeline>],
    ) -> Self {
        let jobs = survey.jobs.iter().zip(timelines);
        Self(jobs.map(|(job, timeline)| PathWalk::new(job, kinds, timeline)).collect())
    }

    /// Follows the paths through the next of the sorted `operations`.
    pub fn follow(&mut self, operations: &[Packed]) {
        for instant in operations.chunk_by(|a, b| job_rank_and_end(a) == job_rank_and_end(b)) {
            let (job, rank, _) = job_rank_and_end(&instant[0]);
            let walk = &mut self.0[job];
            if walk.wanted.is_some_and(|wanted| wanted.rank == rank) {
                let keyed =
                    instant.iter().copied().map(decode).map(|it| ((it.iteration, it.index), it));
                walk.visit(rank, keyed.collect());
            }
        }
    }

    pub fn finish(self) -> Vec<CriticalPath> {
        self.0.into_iter().map(PathWalk::finish).collect()
    }
}

impl<'a> PathWalk<'a> {
    fn new(
        job: &'a JobSurvey,
        kinds: &'a [Kind],
        timeline: &'a mut Option<IterationTimeline>,
    ) -> Self {
        Self {
            job,
            kinds,
            timeline,
            wanted: job.last.map(|(_, id)| id),
            reached_ns: job.last.map_or(0, |(end_ns, _)| end_ns),
            compute_ns: 0,
            serial_compute_ns: 0,
            max_serial_compute_ns: 0,
            communication_ns: BTreeMap::new(),
            steps: BTreeMap::new(),
            computations: StepSample::default(),
        }
    }

    /// Follows the path through the operations that `rank` ended at one instant, which are keyed by
    /// iteration and index. It may go through several, since some take no time.
    fn visit(&mut self, rank: u32, mut ended: BTreeMap<(u32, u32), Operation>) {
        while let Some(wanted) = self.wanted.filter(|wanted| wanted.rank == rank) {
            // The start of an iteration waited for whatever ended the rank's iteration before.
            let key = match (wanted.index, wanted.iteration.checked_sub(1)) {
                (Some(index), _) => Some((wanted.iteration, index)),
                (None, Some(before)) => {
                    ended.range((before, 0)..=(before, u32::MAX)).next_back().map(|(&key, _)| key)
                }
                (None, None) => None,
            };
            let Some(operation) = key.and_then(|key| ended.remove(&key)) else { return };
            self.add(operation);
        }
    }

    fn add(&mut self, Operation { kind, predecessor, is_bound_to_follow, step, .. }: Operation) {
        let until_ns = step.until_ns.min(self.reached_ns);
        let span: Interval = (step.from_ns.min(until_ns), until_ns);
        let time_ns = span.1 - span.0;
        self.wanted = Some(predecessor);
        self.reached_ns = span.0;
        if let Some(timeline) = self.timeline {
            timeline.add_to_critical_path(kind, span);
        }
        match kind {
            None => {
                self.compute_ns += time_ns;
                self.serial_compute_ns += time_ns;
                self.max_serial_compute_ns = self.max_serial_compute_ns.max(self.serial_compute_ns);
                if time_ns > 0 {
                    self.computations.add(step, time_ns as f64 / self.job.iterations as f64);
                }
            }
            Some(_) if time_ns == 0 => {}
            Some(kind) => {
                *self.communication_ns.entry(kind).or_default() += time_ns;
                let steps = self.steps.entry(self.kinds[kind as usize].0.clone()).or_default();
                steps.add(step, time_ns as f64 / self.job.iterations as f64);
            }
        }
        if !is_bound_to_follow {
            self.serial_compute_ns = 0;
        }
    }

    fn finish(self) -> CriticalPath {
        let Some(iteration_time_ns) = self.job.iteration_time_ns() else {
            return CriticalPath::default();
        };
        let mean = |total_ns: u64| total_ns as f64 / self.job.iterations as f64;
        let part = |(&kind, &total_ns): (&u32, &u64)| {
            let (tag, operation) = &self.kinds[kind as usize];
            let (time_ns, share) = (mean(total_ns), mean(total_ns) / iteration_time_ns);
            PathPart { tag: tag.to_string(), operation: operation.to_string(), time_ns, share }
        };
        let mut communication = Vec::from_iter(self.communication_ns.iter().map(part));
        communication.sort_by(|a, b| b.time_ns.total_cmp(&a.time_ns));
        let at_work_ns = self.compute_ns + self.communication_ns.values().sum::<u64>();
        CriticalPath {
            compute_ns: mean(self.compute_ns),
            late_start_ns: (iteration_time_ns - mean(at_work_ns)).max(0.0),
            communication,
            serial_compute_ns: mean(self.max_serial_compute_ns),
            steps: self.steps,
            computations: self.computations,
        }
    }
}
