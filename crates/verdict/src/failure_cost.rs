//! The GPU-hours that failures of the network cost in a year. `docs/failure-rates.md` gives the rules.

use fabric_measure::phrases::{counted, listed};
use fabric_measure::units::Plain;
use fabric_model::Fabric;
use fabric_model::fault::{FailureKind, FailurePlan, FaultKind};
use serde::Serialize;

use crate::{AnalysedRun, Termination, Variant};

const NANOS_IN_AN_HOUR: f64 = 3.6e12;
const HOURS_IN_A_YEAR: f64 = 8760.0;
/// With more failures than this in force on average, counting each in full can overstate the loss by a tenth.
const MAX_MEAN_IN_FORCE: f64 = 0.2;
/// One timeout can outweigh all that a shorter run shows, so bit errors must be watched for as long as this many.
const MIN_TIMEOUTS_WATCHED: u64 = 3;

/// What the failures of a scenario's `[failures]` table cost under one scheme.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FailureCost {
    /// The scheme's label.
    pub scheme: String,
    /// The GPU-hours that are lost in a year. There is no figure unless every kind has one.
    pub gpu_hours_per_year: Option<f64>,
    /// The GPUs of all jobs.
    pub gpus: u64,
    /// Each kind of failure.
    pub kinds: Vec<KindCost>,
    /// Whether some run has yet to be repeated without its failure.
    #[serde(skip)]
    lacks_controls: bool,
    /// Whether some job dies even without its failure.
    #[serde(skip)]
    dies_in_control: bool,
    /// Whether messages were lost in a run whose jobs all survived.
    #[serde(skip)]
    loses_other_work: bool,
}

/// What one kind of failure costs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct KindCost {
    /// What it does, and what it strikes.
    pub kind: String,
    /// How often it happens in the whole fabric.
    pub per_year: f64,
    /// How many runs had it.
    pub runs: u64,
    /// In how many of those it ended a job.
    pub fatal_runs: u64,
    /// The GPU-hours that it costs in a year, if it was run and every such run shows its cost.
    pub gpu_hours_per_year: Option<f64>,
    /// How many such failures, or the restarts after them, are under way at an average moment.
    pub mean_in_force: f64,
    /// Whether it loses packets, and the runs were too short to show how often that ends in a timeout.
    pub may_miss_timeouts: bool,
}

/// A run that has a result, with the failure that was drawn for it.
struct StruckRun<'a> {
    run: &'a AnalysedRun,
    fabric: &'a Fabric,
    plan: &'a FailurePlan,
}

/// Whether the cost of the failure in `run` still needs the same run without that failure.
pub(crate) fn lacks_control(run: &AnalysedRun) -> bool {
    StruckRun::of(run).is_some() && run.control.is_none() && !run.jobs.is_empty()
}

impl FailureCost {
    /// Returns the cost under one scheme, if its runs have failures.
    pub(crate) fn of(variant: &Variant) -> Option<Self> {
        let runs = Vec::from_iter(variant.seeds.iter().filter_map(StruckRun::of));
        let first = runs.first()?;
        let kinds = Vec::from_iter(first.plan.kinds.iter().enumerate().map(|(index, kind)| {
            KindCost::of(kind, &Vec::from_iter(runs.iter().filter(|it| it.plan.drawn == index)))
        }));
        let gpus = first.run.jobs.iter().map(|job| u64::from(job.ranks)).sum();
        let sum: Option<f64> = kinds.iter().map(|it| it.gpu_hours_per_year).sum();
        Some(Self {
            scheme: variant.scheme.clone(),
            gpu_hours_per_year: sum.map(|hours| hours.min(gpus as f64 * HOURS_IN_A_YEAR)),
            gpus,
            kinds,
            lacks_controls: variant.seeds.iter().any(lacks_control),
            dies_in_control: runs
                .iter()
                .any(|it| it.run.control.iter().flatten().any(Vec::is_empty)),
            loses_other_work: runs.iter().any(|it| it.has_lost_work() && !it.is_fatal()),
        })
    }

    /// Says what failures cost, or what is needed to tell.
    pub(crate) fn sentence(&self) -> String {
        let Self { scheme, kinds, .. } = self;
        let Some(hours) = self.gpu_hours_per_year else {
            let need = if kinds.iter().any(|it| it.runs == 0) {
                &format!("each kind needs a seed, so run at least {} seeds", kinds.len())
            } else if self.dies_in_control {
                "a job dies even without them"
            } else if self.lacks_controls {
                "`fabric-bench explain DIR --causes` repeats the runs without them, to compare"
            } else {
                "every job must end an iteration before `failures.at`, and have two more, of which the last waits for no timeout"
            };
            return format!("What failures cost under {scheme} is not known: {need}.");
        };
        let percent = 100.0 * hours / (self.gpus as f64 * HOURS_IN_A_YEAR);
        let mut costly =
            Vec::from_iter(kinds.iter().filter_map(|it| Some((it.gpu_hours_per_year?, it))));
        costly.retain(|&(part, _)| part > hours / 100.0);
        costly.sort_by(|a, b| b.0.total_cmp(&a.0));
        let parts =
            costly.iter().map(|(part, it)| format!("{} to {}", Plain(part.min(hours)), it.kind));
        let mut text = format!(
            "Under {scheme}, failures of the network lose {} GPU-hours a year ({}%), going by {}{}.",
            Plain(hours),
            Plain(percent),
            counted(kinds.iter().map(|it| it.runs).sum(), "simulated failure"),
            listed(parts).map(|it| format!(": {it}")).unwrap_or_default(),
        );
        if kinds.iter().any(|it| it.may_miss_timeouts) {
            text += " Bit errors may cost far more, as the runs were too short to show how often a \
                     lost packet waits for a timeout.";
        }
        if self.loses_other_work {
            text += " That leaves out the work behind lost messages that no job waited for, such as KV caches.";
        }
        if costly.iter().map(|(_, it)| it.mean_in_force).sum::<f64>() > MAX_MEAN_IN_FORCE {
            text +=
                " They would often overlap, and each is counted in full, so the loss may be less.";
        }
        text
    }
}

impl KindCost {
    /// Returns what a `kind` of failure costs, going by the `runs` that had it.
    fn of(kind: &FailureKind, runs: &[&StruckRun<'_>]) -> Self {
        let hours_per_year =
            |total_ns: f64| total_ns / runs.len().max(1) as f64 / NANOS_IN_AN_HOUR * kind.per_year;
        // Chance can make a job with a failure faster than one without, and evens out among runs that
        // did all their work. Losing work makes the rest faster too, but is no gain.
        let (lossy, whole): (Vec<&StruckRun>, Vec<_>) =
            runs.iter().partition(|it| it.has_lost_work());
        let of_whole: Option<f64> = whole.iter().map(|it| it.lost_gpu_ns()).sum();
        let parts = lossy.iter().map(|it| it.lost_gpu_ns()).chain([of_whole]);
        let total_ns: Option<f64> = parts.map(|part| Some(part?.max(0.0))).sum();
        let harm_ns = runs.iter().map(|it| match it.is_fatal() {
            true => it.plan.restart.as_nanos() as f64,
            false => kind.lasts.as_nanos() as f64,
        });
        let watched_ns: u64 = runs.iter().map(|it| it.watched_ns()).sum();
        let may_miss_timeouts = runs.iter().any(|it| {
            it.has_bit_errors()
                && !it.is_fatal()
                && watched_ns / MIN_TIMEOUTS_WATCHED < it.longest_timeout_ns()
        });
        Self {
            kind: kind.name.clone(),
            per_year: kind.per_year,
            runs: runs.len() as u64,
            fatal_runs: runs.iter().filter(|it| it.is_fatal()).count() as u64,
            gpu_hours_per_year: total_ns.filter(|_| !runs.is_empty()).map(hours_per_year),
            mean_in_force: hours_per_year(harm_ns.sum()) / HOURS_IN_A_YEAR,
            may_miss_timeouts,
        }
    }
}

impl<'a> StruckRun<'a> {
    fn of(run: &'a AnalysedRun) -> Option<Self> {
        let has_result =
            matches!(Termination::of(&run.summary), Termination::Finished | Termination::Stuck);
        let fabric = &run.setup.as_ref().ok().filter(|_| has_result)?.fabric;
        Some(Self { run, fabric, plan: fabric.failures.as_ref()? })
    }

    fn is_fatal(&self) -> bool {
        self.run.jobs.iter().any(|job| job.unfinished > 0)
    }

    fn has_lost_work(&self) -> bool {
        let messages = &self.run.summary.messages;
        self.is_fatal() || messages.delivered < messages.total
    }

    /// A scenario puts the drawn failure after all its other faults.
    fn has_bit_errors(&self) -> bool {
        self.fabric.faults.last().is_some_and(|it| matches!(it.kind, FaultKind::BitErrors { .. }))
    }

    fn longest_timeout_ns(&self) -> u64 {
        (0..=u8::MAX).map(|channel| self.fabric.qp_timers(channel).rto.as_nanos()).fold(0, u64::max)
    }

    /// Returns for how long jobs ran under the failure.
    fn watched_ns(&self) -> u64 {
        let ends = self.run.jobs.iter().filter_map(|job| Some(job.spans_ns.last()?.1));
        ends.fold(0, u64::max).min(self.until_ns()).saturating_sub(self.plan.at.as_nanos())
    }

    fn until_ns(&self) -> u64 {
        self.plan.at.as_nanos() + self.plan.kinds[self.plan.drawn].lasts.as_nanos()
    }

    /// Returns the time that the failure costs, summed over the GPUs of all jobs, if the run shows that.
    fn lost_gpu_ns(&self) -> Option<f64> {
        let each = self.run.jobs.iter().enumerate().map(|(index, job)| {
            let healthy = self.run.control.as_ref()?.get(index).filter(|ends| !ends.is_empty())?;
            let lost_ns = match job.unfinished {
                0 if self.has_lost_work() => self.delay_ns(&job.spans_ns, healthy)?.max(0.0),
                0 => self.delay_ns(&job.spans_ns, healthy)?,
                _ => self.plan.restart.as_nanos() as f64,
            };
            Some(lost_ns * f64::from(job.ranks))
        });
        each.sum()
    }

    /// Returns by how much the whole failure delays a job that survives it, given the `spans` of the
    /// job's iterations and their `healthy` ends in the control.
    fn delay_ns(&self, spans: &[(u64, u64)], healthy: &[u64]) -> Option<f64> {
        let struck = spans.partition_point(|&(_, end_ns)| end_ns <= self.plan.at.as_nanos());
        if struck == 0 || struck + 2 > spans.len() || healthy.len() != spans.len() {
            return None;
        }
        let late_ns = |iteration: usize| spans[iteration].1 as f64 - healthy[iteration] as f64;
        // The rest of the failure is taken to be like the iterations after `settled`. Most failures begin with
        // a timeout or a change of routes that does not recur, but bit errors strike all iterations alike.
        let last = spans.len() - 1;
        // If the struck iteration had done its communication, the next is the one that waits for a timeout.
        let timeout_ns = self.fabric.settings.job_timers().rto.as_nanos() as f64;
        let has_waited = |iteration| late_ns(iteration) - late_ns(iteration - 1) > timeout_ns / 2.0;
        let is_put_off = self.run.summary.drops.total() > 0 && has_waited(struck + 1);
        let onset = struck + usize::from(is_put_off);
        let settled =
            if self.has_bit_errors() { struck - 1 } else { struck.midpoint(last).max(onset) };
        if settled == last && self.until_ns() > spans[last].1 {
            return None;
        }
        let steady_ns = (spans[last].1 - spans[settled].1).max(1) as f64;
        let wasted_share = (late_ns(last) - late_ns(settled)) / steady_ns;
        Some(late_ns(last) + self.until_ns().saturating_sub(spans[last].1) as f64 * wasted_share)
    }
}
