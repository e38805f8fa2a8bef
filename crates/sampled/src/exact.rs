//! A sampled run that does not surely pass is done again with every packet, if `max_exact_work` pays for that.
//!
//! The packet run then takes the estimate's place in the folder. It has checkpoints of its own, so a run that was killed in it
//! does not estimate again. See `journal/1381-going-on-until-it-is-known.md`.
//!
//! A run skips its windows if it would go on with packets even after the best that they can show. A wrong guess about
//! that costs only time, since the packet run is exact. See `journal/2060-packets-for-what-is-unsure.md`.

use fabric_engine::{Attempts, Checkpoints, Placement, RunOutput};
use fabric_measure::estimates::{self, rests_on_few_operations};
use fabric_measure::{Metric, Metrics, Provenances, Requirement, RequirementStatus, Unit};
use fabric_model::Census;
use fabric_records::{Doubt, Engine, Estimate, Records, Run, Sampling, Status, Summary};

use crate::budget::Budget;
use crate::combine::FluidRun;
use crate::cost::seconds_with_packets;
use crate::gaps::{self, Evidence};
use crate::window::setup_of;
use crate::{Error, Simulation};

impl Simulation<'_> {
    /// Returns whether the sampled `run` is to be replaced by a packet run.
    pub(crate) fn needs_exact_run(&self, run: &Run, budget: Budget) -> Result<bool, Error> {
        if !self.may_go_on(&run.summary, budget) {
            return Ok(false);
        }
        let setup = setup_of(self.experiment, self.requirements.to_vec());
        let (metrics, sources) = Metrics::of(&run.summary, &Records::read(run)?, Some(&setup))?;
        Ok(is_open(self.requirements, &metrics, &sources))
    }

    /// Returns whether a `run` whose fluid pass has ended is to be replaced by a packet run, without its windows.
    pub(crate) fn skips_windows(
        &self,
        run: &FluidRun<'_>,
        evidence: &Evidence<'_>,
        budget: Budget,
    ) -> bool {
        if !self.may_go_on(run.summary, budget) {
            return false;
        }
        let sources = &sources_at_best(run, evidence);
        // Windows can show drops, and one from the start of the run has the exact times of a few reads or writes.
        let may_be_shown = |it: &Requirement| {
            let is_of_few = |tag| rests_on_few_operations(it.metric, tag, run.summary);
            run.metrics.mark(it, sources) != RequirementStatus::Pass
                && (is_of_drops(it) || run.tag_of(&it.key()).is_some_and(is_of_few))
        };
        !self.requirements.iter().any(may_be_shown)
            && (is_open(self.requirements, run.metrics, sources)
                || !gaps::inputs::are_validated(self.experiment))
    }

    /// Returns what one core would take for the packet run that may replace an estimate, or 0 if none may.
    pub(crate) fn seconds_of_exact_run(&self, summary: &Summary, budget: Budget) -> f64 {
        match self.may_go_on(summary, budget) {
            true => seconds_with_packets(self.experiment, &Census::of(self.experiment)),
            false => 0.0,
        }
    }

    /// Returns whether a packet run may replace the estimate that has this `summary`.
    fn may_go_on(&self, summary: &Summary, budget: Budget) -> bool {
        budget.work() <= self.experiment.fabric.settings.max_exact_work.0
            && summary.status == Status::Finished
    }

    /// Returns whether an earlier attempt has left a checkpoint of the packet run.
    pub(crate) fn has_begun_exact_run(&self) -> bool {
        self.with_exact_checkpoints(|checkpoints| checkpoints.is_some_and(|it| it.has_any()))
    }

    /// Does the packet run into an `output` whose tables are empty.
    pub(crate) fn exact_run(&self, output: RunOutput) -> Result<Summary, Error> {
        let Self { experiment, placement, control, observer, .. } = *self;
        // The estimate has left the run's share of the pool with one core.
        if let Placement::Shared(share) = placement {
            share.set_work_behind(0.0);
            share.expect(seconds_with_packets(experiment, &Census::of(experiment)));
            share.limit_to(fabric_engine::useful_threads(&experiment.fabric.topology));
        }
        self.with_exact_checkpoints(|checkpoints| {
            Ok(Attempts { experiment, placement, checkpoints, control, observer }.run(output)?)
        })
    }

    /// The checkpoints of the two engines have different keys, so neither is offered the other's.
    fn with_exact_checkpoints<T>(&self, work: impl FnOnce(Option<Checkpoints<'_>>) -> T) -> T {
        let key = &format!("{}-exact", self.checkpoints.map_or("", |it| it.key));
        work(self.checkpoints.map(|it| Checkpoints { key, ..it }))
    }
}

/// Returns what the figures of a `run` would rest on if windows agreed exactly with the fluid model, and answered every gap that they can.
fn sources_at_best(run: &FluidRun<'_>, evidence: &Evidence<'_>) -> Provenances {
    use Metric::*;
    let mut summary = Summary { engine: Some(Engine::Sampled), ..run.summary.clone() };
    summary.estimation.get_or_insert_default().gaps = gaps::of_pass(evidence);
    let confirmed = run.metrics.iter().filter_map(|(key, fluid)| {
        let doubt = match key.metric {
            Overflow | Drops | TrimmedPackets | Undelivered | Deadlocks | PausedShare
            | PausedShareMax | PauseFrames | LongestPause => None,
            metric if matches!(metric.unit(), Unit::Nanoseconds | Unit::GigabytesPerSecond) => {
                Some(Doubt { core: [fluid; 2], spread: 0.0, is_tested: true })
            }
            _ => return None,
        };
        let estimate = Estimate { fluid, figure: fluid, low: fluid, high: Some(fluid), doubt };
        fluid.is_finite().then(|| (key.to_string(), estimate))
    });
    summary.sampling =
        Some(Box::new(Sampling { estimates: confirmed.collect(), ..Sampling::default() }));
    let mut sources = run.sources.clone();
    estimates::apply(&summary, run.metrics.clone(), &mut sources);
    sources
}

fn is_of_drops(requirement: &Requirement) -> bool {
    matches!(requirement.metric, Metric::Overflow | Metric::Drops)
}

/// Returns whether packets could still change whether a run passes.
///
/// A failure takes a scheme out of the choice, so one that is only estimated must be confirmed. If packets have shown that the run
/// misses one of the `requirements`, no other mark can change that.
fn is_open(requirements: &[Requirement], metrics: &Metrics, sources: &Provenances) -> bool {
    let has_gap =
        |metric: Metric| sources.get(&metric.into()).is_some_and(|it| it.unbounded.is_some());
    let of_delivery = [Metric::Deadlocks, Metric::Undelivered].into_iter().any(has_gap);
    let mark = |it: &Requirement| metrics.mark(it, sources);
    // Only packets show that there are drops, and only they know a figure exactly.
    let is_shown = |it: &Requirement| {
        let Some(source) = sources.get(&it.key()).filter(|it| it.evidence.is_none()) else {
            return false;
        };
        mark(it) == RequirementStatus::Fail
            && source.basis == Engine::Sampled
            && (is_of_drops(it) || source.interval.is_some_and(|[low, high]| low == high))
    };
    (of_delivery || requirements.iter().any(|it| mark(it) != RequirementStatus::Pass))
        && !requirements.iter().any(is_shown)
}
