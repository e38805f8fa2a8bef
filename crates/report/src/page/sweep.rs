//! A sweep's runs, as its page and its summary need them.

use fabric_measure::{Metrics, Provenances, Requirement};
use fabric_records::Engine;
use fabric_verdict::{
    Assessment, KEY_TO_ESTIMATES, RequirementStatus, Termination, WatchdogActions, overall_status,
    shortfall,
};

/// The runs of a sweep or a search.
#[derive(Clone, Debug, Default)]
pub struct Sweep {
    /// What heads the page, such as the scenario's name.
    pub title: String,
    /// The keys that were varied, such as `switch.buffer`.
    pub settings: Vec<String>,
    /// Schemes are shown in the order in which they first appear here. So are a setting's values,
    /// unless they are all quantities.
    pub runs: Vec<SweepRun>,
}

/// One run of a [`Sweep`].
#[derive(Clone, Debug, Default)]
pub struct SweepRun {
    /// The key by which its folder or a cluster knows it.
    pub key: String,
    /// The scheme's label.
    pub scheme: String,
    /// The seed. Runs that differ in nothing else make one point.
    pub seed: u64,
    /// Its ECN thresholds for each port speed, in words, if its scheme uses ECN.
    pub ecn: Option<String>,
    /// A value for each of [`Sweep::settings`], as the user wrote it, such as `32MB`.
    pub values: Vec<String>,
    /// Why it did not finish, or that it deadlocked or broke a promise. Its point is then never among the best.
    pub trouble: Option<String>,
    /// Whether it has no result, as when it has not run yet. Its `trouble` then says why.
    pub is_missing: bool,
    /// How it ended, if it has.
    pub termination: Option<Termination>,
    /// Its figures, if it has any.
    pub metrics: Metrics,
    /// What those figures were taken from.
    pub sources: Provenances,
    /// What its scenario requires, which a sweep may vary too.
    pub requirements: Vec<Requirement>,
    /// Those that it could no longer have met, if `stop_at_miss` stopped it.
    pub certain_misses: Vec<Requirement>,
    /// What its watchdog did.
    pub watchdog: WatchdogActions,
    /// How many lossless queues reached `switch.queue_limit`, at which a real switch drops packets.
    pub lossless_queues_at_limit: u64,
}

impl SweepRun {
    /// Whether its figures are those of its whole load. In a run that was stopped, all that was left counts as lost.
    pub(super) fn is_whole(&self) -> bool {
        !self.is_missing
            && matches!(self.termination, None | Some(Termination::Finished | Termination::Stuck))
    }

    /// Whether this one run passes, if it has a result and any requirements. One that `until` stopped has no result.
    pub fn status(&self) -> Option<RequirementStatus> {
        let run = [(&self.metrics, &self.sources)];
        let assessments =
            Vec::from_iter(self.requirements.iter().map(|it| Assessment::of(it, &run)));
        let was_stopped =
            matches!(self.termination, Some(Termination::Stopped | Termination::Interrupted));
        (!self.is_missing && !was_stopped && !assessments.is_empty())
            .then(|| overall_status(&run, &assessments, self.trouble.is_some()))
    }
}

impl Sweep {
    /// A sentence that counts the runs without a result, if there are any.
    pub fn shortfall(&self) -> Option<String> {
        shortfall(self.runs.iter().filter(|run| run.is_missing).count(), self.runs.len())
    }

    /// Says where the model did what no switch on sale would do.
    pub fn hardware_notes(&self) -> impl Iterator<Item = String> {
        [self.engine_note(), self.queue_limit_note(), self.watchdog_note()].into_iter().flatten()
    }

    /// The engine of each run that did not simulate every packet.
    pub(super) fn engines_of_estimates(&self) -> impl Iterator<Item = Engine> {
        self.runs.iter().filter_map(|run| {
            run.sources.values().map(|it| it.basis).filter(|it| !it.is_packet()).min()
        })
    }

    /// Says which runs did not simulate every packet, if any did not.
    fn engine_note(&self) -> Option<String> {
        let engines = Vec::from_iter(self.engines_of_estimates());
        let names =
            fabric_measure::phrases::listed(std::collections::BTreeSet::from_iter(&engines))?;
        Some(format!(
            "The figures of {} are {names} estimates. {KEY_TO_ESTIMATES} It is then neither met nor missed.",
            fabric_measure::phrases::counted(engines.len() as u64, "run")
        ))
    }

    /// Says in how many runs a lossless queue reached its limit, if one did in any.
    fn queue_limit_note(&self) -> Option<String> {
        let limited = self.runs.iter().filter(|run| run.lossless_queues_at_limit > 0).count();
        (limited > 0).then(|| {
            format!(
                "A real switch with this queue limit would have dropped packets in {limited} of {}, \
                 where the model pauses the senders. `--set switch.queue_limit=none` shows a real \
                 switch.",
                fabric_measure::phrases::counted(self.runs.len() as u64, "run")
            )
        })
    }

    /// Says in how many runs the lossless watchdog acted, if it did in any.
    fn watchdog_note(&self) -> Option<String> {
        let helped = self.runs.iter().filter(|run| run.watchdog.lossless_count() > 0).count();
        (helped > 0).then(|| {
            format!(
                "The lossless watchdog acted in {helped} of {}, which no switch on sale would do. \
                 The column `watchdog_actions` of sweep.csv says in which.",
                fabric_measure::phrases::counted(self.runs.len() as u64, "run")
            )
        })
    }
}
