//! A sampled run that does not surely pass is done again with every packet, if `max_exact_work` pays for that.
//!
//! The packet run then takes the estimate's place in the folder. It has checkpoints of its own, so a run that was killed in it
//! does not estimate again. See `journal/1381-going-on-until-it-is-known.md`.

use fabric_engine::{Attempts, Checkpoints, Placement, RunOutput};
use fabric_measure::{Metric, Metrics, Provenances, Requirement, RequirementStatus};
use fabric_model::Census;
use fabric_records::{Engine, Records, Run, Status, Summary};

use crate::budget::Budget;
use crate::cost::seconds_with_packets;
use crate::window::setup_of;
use crate::{Error, Simulation};

impl Simulation<'_> {
    /// Returns whether the sampled `run` is to be replaced by a packet run.
    pub(crate) fn needs_exact_run(&self, run: &Run, budget: Budget) -> Result<bool, Error> {
        let is_affordable = budget.work() <= self.experiment.fabric.settings.max_exact_work.0;
        if !is_affordable || run.summary.status != Status::Finished {
            return Ok(false);
        }
        let setup = setup_of(self.experiment, self.requirements.to_vec());
        let (metrics, sources) = Metrics::of(&run.summary, &Records::read(run)?, Some(&setup))?;
        Ok(is_open(self.requirements, &metrics, &sources))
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
        let is_of_drops = matches!(it.metric, Metric::Overflow | Metric::Drops);
        mark(it) == RequirementStatus::Fail
            && source.basis == Engine::Sampled
            && (is_of_drops || source.interval.is_some_and(|[low, high]| low == high))
    };
    (of_delivery || requirements.iter().any(|it| mark(it) != RequirementStatus::Pass))
        && !requirements.iter().any(is_shown)
}
