//! Finds what packets can do in a run that the fluid model does not show.
//!
//! An interval holds only for what that model simulates. So each way of losing a packet, waiting for a timeout or locking
//! up must be ruled out, or else it is a [`Gap`], which takes the ends off the intervals that it can move.
//!
//! | Module | Looks at |
//! |---|---|
//! | `settings` | Every setting, and a plug-in's handlers |
//! | `faults` | Every fault |
//! | `buffers` | Whether a switch can run out of room |
//! | `cuts` | What an unlucky ECN mark can cost |
//! | `resolution` | What happens in less than a step |
//! | `windows` | What packets did in the windows, and the fluid model did not |
//!
//! See `journal/530-gaps.md`.

mod buffers;
mod cuts;
mod faults;
mod resolution;
mod settings;
mod usage;
pub(crate) mod windows;

use fabric_measure::estimates::FLUID_TAIL_ERROR;
use fabric_model::Experiment;
use fabric_model::units::Duration;
use fabric_records::{Effect, Estimation, Gap};

pub(crate) use faults::{Stall, stalls};
pub(crate) use usage::Usage;

/// The effects of a gap that changes how traffic moves, and loses none.
const ANY_SPEED: &[Effect] = &[Effect::Worse, Effect::Better];

/// The effects of packets that are dropped for want of room.
const ANY_OVERFLOW: &[Effect] =
    &[Effect::Worse, Effect::Better, Effect::Overflow, Effect::Undelivered];

/// Returns what is left open by the fluid pass of an `experiment`, which has had this `usage` of the fabric.
pub(crate) fn of_pass(experiment: &Experiment, usage: &Usage) -> Estimation {
    let mut gaps = Gaps::default();
    faults::find(&experiment.fabric, usage, &mut gaps);
    buffers::find(&experiment.fabric, usage, &mut gaps);
    cuts::find(&experiment.fabric, usage, &mut gaps);
    settings::find(experiment, usage, &mut gaps);
    resolution::find(&experiment.fabric, usage, &mut gaps);
    gaps.add_if(
        experiment.fabric.settings.until.is_some_and(|it| may_last(it, usage, &gaps)),
        "packets may not have finished at the time in `until`",
        &[Effect::Worse, Effect::Undelivered],
    );
    Estimation {
        step_ns: usage.observed.step.as_nanos(),
        step_bytes: usage.switches.iter().map(|it| it.step_bytes as u64).max().unwrap_or(0),
        gaps: gaps.0,
        waiting: Default::default(),
    }
}

/// Returns whether a packet run can last as long as `until`, given these other `gaps`.
fn may_last(until: Duration, usage: &Usage, gaps: &Gaps) -> bool {
    let more = gaps.0.iter().flat_map(|gap| &gap.effects).map(|effect| match *effect {
        Effect::Stall { longer_ns: ns, .. } | Effect::Luck { ns, .. } => ns as f64,
        Effect::Worse => f64::INFINITY,
        _ => 0.0,
    });
    let end = (usage.end + usage.observed.step).as_nanos() as f64;
    end * FLUID_TAIL_ERROR + more.sum::<f64>() >= until.as_nanos() as f64
}

#[derive(Default)]
struct Gaps(Vec<Gap>);

impl Gaps {
    fn add_if(&mut self, applies: bool, reason: &str, effects: &[Effect]) {
        if applies {
            self.0.push(Gap::new(reason, effects));
        }
    }

    /// Adds the gap of a setting that the fluid model does not read, if that `is_in_use`.
    fn ignored_if(&mut self, is_in_use: bool, key: &str) {
        self.add_if(is_in_use, &format!("the fluid model ignores `{key}`"), ANY_SPEED);
    }
}
