//! The cheap first look at a new candidate, whose estimate says whether a full run is worth its cost.
//!
//! Estimates only steer the search. An answer, its evidence and the worth of its changes all rest on
//! full runs. `journal/232-screening-candidates.md` says what each kind of look gains.

use fabric_records::Status;

use super::candidate::Candidate;
use super::correction::corrected;
use super::goal::Goal;
use super::scenario_file::edited;
use crate::certain_miss::{CERTAIN_MISS, can_forecast};
use crate::{Job, MeasuredRun};

/// A run that may stop at a miss takes no checkpoints, so none with more work than this is asked to.
/// That is about five minutes on one core.
const MAX_WORK_WITHOUT_CHECKPOINTS: f64 = 3e9;

/// A way to get a candidate's figures for less than a full run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Screen {
    /// A packet run that ends once it has certainly missed. If it does not, it is a full run.
    StopAtMiss,
    /// A fluid run, in place of a sampled one.
    Fluid,
}

impl Screen {
    /// The screen that suits a `candidate`, if any does.
    pub fn of(candidate: &Candidate, goal: &Goal) -> Option<Self> {
        let can_stop = candidate.can_stop
            && candidate.work <= MAX_WORK_WITHOUT_CHECKPOINTS
            && goal.requirements.iter().all(|it| can_forecast(it.metric));
        match candidate.has_fluid_estimates {
            true => Some(Self::Fluid),
            false => (can_stop && candidate.is_long()).then_some(Self::StopAtMiss),
        }
    }

    /// The job that stands in for a full `job`, or why that is refused.
    pub fn job(self, job: Job) -> Result<Job, String> {
        edited(job, |scenario| {
            match self {
                Self::StopAtMiss => scenario.insert("stop_at_miss".into(), true.into()),
                Self::Fluid => scenario
                    .insert("engine".into(), "fluid".into())
                    .and(scenario.remove("coverage")),
            };
        })
    }

    /// If the `run` of such a job is only an estimate, returns it as a finished run with exact figures,
    /// so that it is judged by those figures alone.
    pub fn estimate(self, run: &MeasuredRun) -> Option<MeasuredRun> {
        match self {
            Self::Fluid => Some(corrected(run, None)),
            Self::StopAtMiss if run.summary.reason.as_deref() == Some(CERTAIN_MISS) => {
                let mut estimate = run.clone();
                (estimate.summary.status, estimate.summary.reason) = (Status::Finished, None);
                Some(estimate)
            }
            Self::StopAtMiss => None,
        }
    }
}
