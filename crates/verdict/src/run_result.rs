//! One run, as far as a verdict needs it.

use fabric_explain::{Diagnoses, Diagnosis};
use fabric_measure::{Metrics, Provenances};
use fabric_model::hardware::Hardware;
use fabric_records::{Engine, Status, Summary};
use fabric_scenario::{Metric, Requirement};

use crate::watchdog::WatchdogActions;

/// The reason in the summary of a run that `stop_at_miss` has stopped.
pub const CERTAIN_MISS: &str = "certain miss";

/// One run, as far as a verdict needs it.
#[derive(Clone, Debug, PartialEq)]
pub struct RunResult {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Whether `--seeds auto` asked for it, so that the number of seeds depends on the results.
    pub has_auto_seeds: bool,
    /// Its digest, if it has one.
    pub digest: Option<String>,
    /// The engine that its figures rest on.
    pub basis: Engine,
    /// The share of its traffic that had packets.
    pub coverage: f64,
    /// How it ended.
    pub termination: Termination,
    /// Its figures.
    pub metrics: Metrics,
    /// What those figures were taken from.
    pub sources: Provenances,
    /// Why it missed each requirement that it missed.
    pub diagnoses: Diagnoses,
    /// The promises that it broke, by name.
    pub broken_promises: Vec<String>,
    /// What the watchdog did.
    pub watchdog: WatchdogActions,
    /// How many lossless queues reached `switch.queue_limit`, at which a real switch drops packets.
    pub lossless_queues_at_limit: u64,
    /// Whether no priority was lossless, so that nothing could be paused.
    pub is_pfc_off: bool,
    /// The hardware that its scheme and settings need, if its scenario could be read.
    pub hardware: Option<Hardware>,
    /// How many kinds of failure the seeds of its scenario take in turn.
    pub kinds_of_failure: usize,
}

/// How a run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Termination {
    /// Every message was delivered or failed.
    Finished,
    /// The fabric stopped for good. That is a result, and the scheme fails.
    Stuck,
    /// A pause exceeded a bound that the load makes impossible to promise, and the run was stopped.
    Refused,
    /// The model broke one of its own invariants, as it would again, so the run has no figures.
    InvariantViolated,
    /// The setting `until` stopped it. That stops the slow seeds, so the others would flatter the scheme.
    Stopped,
    /// The setting `stop_at_miss` stopped it, once it had certainly missed a requirement.
    StoppedAtMiss,
    /// It was stopped from outside, which says nothing about the scheme.
    Interrupted,
}

impl Termination {
    /// How the run with this `summary` ended.
    pub fn of(summary: &Summary) -> Self {
        match (summary.status, summary.reason.as_deref()) {
            (Status::Finished, _) => Self::Finished,
            (Status::Incomplete, Some("deadlock" | "stalled")) => Self::Stuck,
            (Status::Incomplete, Some(Summary::BOUND_TOO_TIGHT)) => Self::Refused,
            (Status::Incomplete, Some(Summary::INVARIANT_VIOLATED)) => Self::InvariantViolated,
            (Status::Incomplete, Some(Summary::TIME_LIMIT)) => Self::Stopped,
            (Status::Incomplete, Some(CERTAIN_MISS)) => Self::StoppedAtMiss,
            (Status::Incomplete, _) => Self::Interrupted,
        }
    }

    /// Whether the run came to an end of its own, by which its scheme can be judged.
    pub fn is_result(self) -> bool {
        !matches!(self, Self::Stopped | Self::StoppedAtMiss | Self::Interrupted)
    }
}

impl RunResult {
    /// A run that has been measured and checked.
    pub fn new(
        summary: &Summary,
        metrics: Metrics,
        sources: Provenances,
        diagnoses: Diagnoses,
        broken_promises: Vec<String>,
    ) -> Self {
        let (scheme, seed) = (summary.scheme.clone(), summary.seed);
        let watchdog = WatchdogActions::of(summary);
        let is_pfc_off = summary.lossless_priorities.is_empty();
        Self {
            scheme,
            seed,
            has_auto_seeds: summary.auto_seeds,
            digest: summary.digest.clone(),
            basis: summary.basis(),
            coverage: summary.coverage(),
            termination: Termination::of(summary),
            metrics,
            sources,
            diagnoses,
            broken_promises,
            watchdog,
            lossless_queues_at_limit: 0,
            is_pfc_off,
            hardware: None,
            kinds_of_failure: 0,
        }
    }

    /// Also if a watchdog broke the deadlock: switches that can be bought do that by dropping.
    pub fn has_deadlocked(&self) -> bool {
        self.termination == Termination::Stuck || self.metrics.get(Metric::Deadlocks) > Some(0.0)
    }

    /// Why it missed this `requirement`, if it did and its records were examined.
    pub(crate) fn diagnosis(&self, requirement: &Requirement) -> Option<&Diagnosis> {
        let found = self.diagnoses.iter().find(|(missed, _)| {
            missed.key() == requirement.key() && missed.written == requirement.written
        });
        found.map(|(_, diagnosis)| diagnosis)
    }
}
