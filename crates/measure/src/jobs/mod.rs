//! The iterations of jobs whose ranks run programs, from the `operations` table. `docs/metrics.md`
//! defines the figures.
//!
//! The table can have millions of rows, so it is streamed, three times:
//!
//! 1. `survey` finds when each job ended, and which rank was the last to begin each collective.
//! 2. `exposure` divides each rank's time into computation, communication and waiting.
//! 3. `critical_path` follows the operations back from the end. Rows are in the order of their ends, so
//!    this pass reads them backwards.
//!
//! A large run keeps only the rows that these passes need, as `engine/recorder/condenser/operations` decides.

mod critical_path;
mod exposure;
mod steps;
mod survey;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{
    Error, Load, LoadKind, LongTable, OperationKind, OperationRow, Row, Summary, encoding,
    is_plotted_rank,
};
use itertools::{Itertools, izip};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::worst::WorstLoads;
use crate::corrections::Corrections;
use crate::samples::is_maximum;
use crate::{Figure, Metric, Provenance, Samples};
use critical_path::PathWalks;
pub use critical_path::{CriticalPath, PathPart};
pub use exposure::RankTimes;
use exposure::{ExposedSteps, Exposures, Work};
pub use steps::{Step, StepSample};
use survey::{Activity, JobSurvey, Survey};
pub use timeline::{BINS, IterationTimeline, Lane};

/// Only the first so many jobs of a run get a timeline.
const MAX_TIMELINES: usize = 4;

const METRICS: [Metric; 4] = [
    Metric::IterationTime,
    Metric::IterationP99,
    Metric::ExposedCommunication,
    Metric::CriticalCollectiveTime,
];

/// How the iterations of one job went.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct JobIterations {
    /// The job's tag, and its number if other jobs have that tag too.
    pub job: String,
    /// How many ranks it has.
    pub ranks: u32,
    /// How many iterations it should run.
    pub iterations: u64,
    /// How many of them failed or did not end.
    pub unfinished: u64,
    /// The longest that any rank took to write its part of a checkpoint, if the job has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint_time_ns: Option<Figure>,
    /// The mean iteration. There is none if any is unfinished.
    #[serde(flatten)]
    pub mean: Option<MeanIteration>,
    /// From when until when each iteration ran. Each begins where the one before it ends.
    #[serde(skip)]
    pub spans_ns: Vec<(u64, u64)>,
    /// The job, as the run's summary describes it.
    #[serde(skip)]
    #[borsh(serialize_with = "encoding::write_json", deserialize_with = "encoding::read_json")]
    pub load: Load,
}

/// A job's times, divided by its number of iterations.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct MeanIteration {
    /// From the job's start until its last rank ends.
    pub iteration_time_ns: f64,
    /// The times of the rank with the most communication that computation does not hide.
    pub most_exposed_rank: RankTimes,
    /// The chain of operations that the iteration's end waited for.
    pub critical_path: CriticalPath,
    /// A sample of the most exposed rank's communication, weighted by how much of it is exposed.
    #[serde(skip)]
    pub exposed_steps: StepSample,
    /// One iteration over time, for the page.
    #[serde(skip)]
    pub timeline: Option<IterationTimeline>,
}

/// A kind of communication: the tag of its messages, and what the operation is, such as `all-reduce`.
type Kind = (Arc<str>, Arc<str>);

/// Numbers the kinds of communication, so that the sorted operations need no text.
#[derive(Clone, Default)]
struct Kinds {
    numbers: BTreeMap<Kind, u32>,
    kinds: Vec<Kind>,
}

impl Kinds {
    fn number_of(&mut self, kind: Kind) -> u32 {
        *self.numbers.entry(kind).or_insert_with_key(|kind| {
            self.kinds.push(kind.clone());
            self.kinds.len() as u32 - 1
        })
    }

    /// Iterates over those `rows` that have an activity, each with that and with the number of its kind. A
    /// computation has none.
    fn of_rows<'a>(
        &mut self,
        rows: &'a [OperationRow],
        survey: &Survey,
    ) -> impl Iterator<Item = (&'a OperationRow, Activity, Option<u32>)> {
        // Neighbouring rows share their texts, and addresses are quicker to compare.
        let mut known = FxHashMap::default();
        rows.iter().filter_map(move |row| {
            let activity = survey.activity(row)?;
            let number = (row.kind != OperationKind::Compute).then(|| {
                let texts = [&row.tag, &row.collective].map(|it| it.as_deref().map(str::as_ptr));
                *known.entry((row.kind, texts)).or_insert_with(|| self.number_of(kind_of(row)))
            });
            Some((row, activity, number))
        })
    }
}

fn kind_of(row: &OperationRow) -> Kind {
    let operation = match row.kind {
        OperationKind::Send | OperationKind::Receive => "send".into(),
        kind => row.collective.clone().unwrap_or_else(|| kind.name().into()),
    };
    (row.tag.clone().unwrap_or_default(), operation)
}

impl JobIterations {
    /// Measures each job of a run, in the order of the summary.
    pub fn all(summary: &Summary, table: &LongTable<OperationRow>) -> Result<Vec<Self>, Error> {
        let is_job = |load: &&Load| matches!(load.kind, LoadKind::Job { .. });
        let loads = Vec::from_iter(summary.loads.iter().filter(is_job));
        if loads.is_empty() {
            return Ok(Vec::new());
        }
        let survey = Survey::of(&loads, summary.status, table)?;
        let means = mean_iterations(summary, &survey, table)?;
        let counts = loads.iter().counts_by(|load| &load.tag);
        let mut numbers = BTreeMap::<_, usize>::new();
        let jobs = loads.iter().zip(&survey.jobs).zip(means).map(|((&load, job), mean)| {
            let number = numbers.entry(&load.tag).or_default();
            *number += 1;
            let name = match counts[&load.tag] {
                1 => load.tag.clone(),
                _ => format!("job {number} of {}", load.tag),
            };
            let JobSurvey { ranks, iterations, unfinished, checkpoint_ns, .. } = *job;
            let checkpoint_time_ns = checkpoint_ns.map(Figure);
            Self {
                job: name,
                ranks,
                iterations,
                unfinished,
                checkpoint_time_ns,
                mean,
                spans_ns: job.spans().map(|(_, span)| span).collect(),
                load: load.clone(),
            }
        });
        Ok(jobs.collect())
    }

    /// Gives the job the times that the windows of a sampled `run` have found. Its spans and steps stay those of the
    /// run's tables.
    pub fn corrected(mut self, run: &Summary) -> Self {
        if let Some(mean) = &mut self.mean {
            Corrections::of_load(run, &self.load.tag).correct_iteration(mean);
        }
        let checkpoints = self.load.checkpoints();
        if let Some((time, checkpoints)) = self.checkpoint_time_ns.as_mut().zip(checkpoints) {
            time.0 *= Corrections::of_load(run, &checkpoints.writes.tag).factor(Metric::WriteMax);
        }
        self
    }

    /// The tags of the job's messages, one for each kind of traffic.
    pub fn traffic_tags(&self) -> BTreeSet<&str> {
        let LoadKind::Job { tags, .. } = &self.load.kind else { return BTreeSet::new() };
        tags.iter().map(String::as_str).collect()
    }

    /// Offers the job's figures. Each kind of its traffic also has a time on the critical path.
    pub(crate) fn offer(&self, worst: &mut WorstLoads) {
        let source = |tag: &str, part: &str| Provenance {
            load: Some(tag.to_owned()),
            part: Some(part.to_owned()),
            ..Provenance::default()
        };
        let (own_tag, critical) = (self.load.tag.as_str(), Metric::CriticalCollectiveTime);
        let Some(mean) = &self.mean else {
            worst.offer_never_finished(&METRICS, self.unfinished, &source(own_tag, &self.job));
            for tag in self.traffic_tags() {
                worst.offer_never_finished(&[critical], self.unfinished, &source(tag, &self.job));
            }
            return;
        };
        for (metric, figure) in [
            (Metric::IterationTime, mean.iteration_time_ns),
            (Metric::ExposedCommunication, mean.most_exposed_rank.exposed_communication_ns),
        ] {
            worst.offer_from(metric, Some(own_tag), figure, || source(own_tag, &self.job));
        }
        let times =
            Samples::from_iter(self.spans_ns.iter().map(|(from, until)| (until - from) as f64));
        if let Some(figure) = times.percentile(99.0) {
            let maximum_of = is_maximum(99.0, self.spans_ns.len()).then_some(self.iterations);
            let source = || Provenance { maximum_of, ..source(own_tag, &self.job) };
            worst.offer_from(Metric::IterationP99, Some(own_tag), figure, source);
        }
        for tag in self.traffic_tags() {
            let (time_ns, name) = (mean.critical_path.time_ns(tag), mean.critical_path.name(tag));
            worst.offer_from(critical, Some(own_tag), time_ns, || source(own_tag, &name));
            worst.offer_from(critical, Some(tag), time_ns, || source(tag, &name));
        }
    }
}

/// Makes the second and third passes over the table. Returns the mean iteration of each job that has finished.
fn mean_iterations(
    summary: &Summary,
    survey: &Survey,
    table: &LongTable<OperationRow>,
) -> Result<Vec<Option<MeanIteration>>, Error> {
    let mut kinds = Kinds::default();
    let mut exposures = Vec::from_iter(survey.jobs.iter().map(|_| Exposures::default()));
    let timeline = |(place, job): (usize, &JobSurvey)| {
        (place < MAX_TIMELINES).then(|| IterationTimeline::of_slowest(job))
    };
    let mut timelines = Vec::from_iter(survey.jobs.iter().enumerate().map(timeline));
    let of_rows = |rows: &[OperationRow]| {
        let mut own = Kinds::default();
        let all = own
            .of_rows(rows, survey)
            .map(|(row, it, kind)| (it.job, Work::of(row, it.at_work), kind));
        (Vec::from_iter(all), own.kinds)
    };
    table.summarise(of_rows, |(all, own)| {
        let numbers = Vec::from_iter(own.into_iter().map(|kind| kinds.number_of(kind)));
        for (job, work, kind) in all {
            exposures[job].add(work);
            if let Some(timeline) = &mut timelines[job] {
                timeline.add_to_rank(work.rank, kind.map(|it| numbers[it as usize]), work.span);
            }
        }
    })?;
    let most_exposed = |(job, exposures): (&JobSurvey, Exposures)| {
        let recorded = summary.condensed.as_ref().zip(job.number);
        let recorded = recorded.and_then(|(it, job)| it.most_exposed_ranks.get(&job).copied());
        let totals = recorded.or_else(|| exposures.most_exposed())?;
        Some(RankTimes::of(totals, job.iterations, job.iteration_time_ns()?))
    };
    let ranks = Vec::from_iter(survey.jobs.iter().zip(exposures).map(most_exposed));
    let mut exposed = Vec::from_iter(survey.jobs.iter().map(|_| ExposedSteps::default()));
    let is_thinned = summary.lacks_rows_of(OperationRow::TABLE);
    let mut walks = PathWalks::new(survey, &kinds.kinds, &mut timelines);
    latest_first(survey, table, &kinds, |operations| {
        for packed in operations {
            let (job, rank, _) = steps::job_rank_and_end(packed);
            let has_all_rows = || !is_thinned || is_plotted_rank(rank, survey.jobs[job].ranks);
            if ranks[job].is_some_and(|times| times.rank == rank) && has_all_rows() {
                exposed[job].add(steps::decode(*packed), survey.jobs[job].iterations);
            }
        }
        walks.follow(operations);
    })?;
    let paths = walks.finish();
    let parts = izip!(&survey.jobs, ranks, exposed, paths, timelines);
    let means = parts.map(|(job, most_exposed_rank, exposed, critical_path, timeline)| {
        Some(MeanIteration {
            iteration_time_ns: job.iteration_time_ns()?,
            most_exposed_rank: most_exposed_rank?,
            critical_path,
            exposed_steps: exposed.finish(job.iterations),
            timeline: timeline.map(|timeline| timeline.named(&kinds.kinds)),
        })
    });
    Ok(means.collect())
}

/// Gives the operations to `visit` in their sorted order, some at a time. Those of one instant come together.
fn latest_first(
    survey: &Survey,
    table: &LongTable<OperationRow>,
    kinds: &Kinds,
    mut visit: impl FnMut(&[steps::Packed]),
) -> Result<(), Error> {
    let of_rows = |rows: &[OperationRow]| {
        let mut kinds = kinds.clone();
        let all = kinds.of_rows(rows, survey).map(|(row, it, kind)| steps::encode(row, &it, kind));
        Vec::from_iter(all.sorted_unstable())
    };
    let end_of = |packed: &steps::Packed| steps::job_rank_and_end(packed).2;
    // The earliest instant of a group may go on in the next.
    let mut instant = Vec::new();
    table.summarise_backwards(of_rows, |sorted| {
        let is_in = |other: Option<&_>, it: &_| other.map(end_of) == Some(end_of(it));
        let (more, rest) = sorted.split_at(sorted.partition_point(|it| is_in(instant.first(), it)));
        instant.extend_from_slice(more);
        if !rest.is_empty() {
            instant.sort();
            visit(&instant);
            let (whole, earliest) =
                rest.split_at(rest.partition_point(|it| !is_in(rest.last(), it)));
            visit(whole);
            instant = earliest.to_vec();
        }
    })?;
    instant.sort();
    visit(&instant);
    Ok(())
}
