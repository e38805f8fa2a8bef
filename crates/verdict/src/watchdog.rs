//! What the verdict says about a watchdog that has acted.
//!
//! No switch on sale has the lossless watchdog. Figures that it has shaped are therefore not those
//! of the hardware that a buyer would get, and the verdict must not leave that to the assumptions.

use fabric_measure::phrases::{counted, listed, listed_briefly};
use fabric_model::hardware::Hardware;
use fabric_records::{Summary, WatchdogCounts};
use serde::Serialize;

use super::{Grade, SchemeResult};

/// What a watchdog did, in one run or in several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct WatchdogActions {
    /// How often the lossless watchdog released a paused port.
    pub releases: u64,
    /// How many queues it moved to the escape class.
    pub escapes: u64,
    /// How often it cut off a peer that paused without end.
    pub cut_offs: u64,
    /// How many queues the dropping watchdog flushed.
    pub flushes: u64,
    /// How many queues the forwarding watchdog let ignore their pauses.
    pub forwards: u64,
    /// On how many cycles of pauses it acted that may or may not have been deadlocks.
    pub untested_cycles: u64,
}

impl WatchdogActions {
    /// What the watchdog did in the run with this `summary`.
    pub fn of(summary: &Summary) -> Self {
        let WatchdogCounts {
            storms, releases, escapes, flushes, forwards, untested_cycles, ..
        } = summary.watchdog;
        let is_lossless = summary.watchdog_action.as_deref() == Some("lossless");
        let cut_offs = if is_lossless { storms } else { 0 };
        Self { releases, escapes, cut_offs, flushes, forwards, untested_cycles }
    }

    /// Adds up what it did in several runs.
    pub fn sum(all: impl Iterator<Item = Self>) -> Self {
        all.fold(Self::default(), |sum, next| Self {
            releases: sum.releases.saturating_add(next.releases),
            escapes: sum.escapes.saturating_add(next.escapes),
            cut_offs: sum.cut_offs.saturating_add(next.cut_offs),
            flushes: sum.flushes.saturating_add(next.flushes),
            forwards: sum.forwards.saturating_add(next.forwards),
            untested_cycles: sum.untested_cycles.saturating_add(next.untested_cycles),
        })
    }

    /// How often the lossless watchdog did something that no switch on sale would have done.
    pub fn lossless_count(self) -> u64 {
        self.releases.saturating_add(self.escapes).saturating_add(self.cut_offs)
    }

    /// The `hardware` that a result needs, with the lossless watchdog if that acted.
    pub fn added_to(self, hardware: Hardware) -> Hardware {
        if self.lossless_count() > 0 { hardware.with_lossless_watchdog() } else { hardware }
    }

    /// What the lossless watchdog did, if it did anything.
    fn lossless_actions(self) -> Option<String> {
        let deeds = [
            (self.releases, format!("released a paused port {}", counted(self.releases, "time"))),
            (self.escapes, format!("moved {} to its escape class", counted(self.escapes, "queue"))),
            (self.cut_offs, format!("cut off a hung neighbour {}", counted(self.cut_offs, "time"))),
        ];
        listed(deeds.into_iter().filter(|(count, _)| *count > 0).map(|(_, deed)| deed))
    }
}

/// The sentences that are added to the verdict itself.
pub(super) fn caution(results: &[SchemeResult]) -> Option<String> {
    let sentences = [untested_caution(results), lossless_caution(results)];
    sentences.into_iter().flatten().reduce(|text, next| text + " " + &next)
}

fn untested_caution(results: &[SchemeResult]) -> Option<String> {
    let in_doubt = results
        .iter()
        .filter(|it| it.watchdog.untested_cycles > 0 && it.grade != Grade::Deadlocked);
    let schemes = listed_briefly(in_doubt.map(|result| &result.scheme))?;
    Some(format!(
        "A deadlock is not ruled out under {schemes}: a watchdog broke a cycle of pauses that could \
         not be tested."
    ))
}

fn lossless_caution(results: &[SchemeResult]) -> Option<String> {
    let helped = results.iter().filter(|it| it.watchdog.lossless_count() > 0);
    let schemes = listed_briefly(helped.map(|result| &result.scheme))?;
    Some(format!("The lossless watchdog acted under {schemes}, which no switch on sale would do."))
}

/// A note for each scheme under which a watchdog acted, and then how to see a real switch.
pub(super) fn notes(results: &[SchemeResult]) -> Vec<String> {
    let mut notes = Vec::new();
    for SchemeResult { scheme, watchdog, seeds, .. } in results {
        let over = match seeds.len() {
            0 | 1 => String::new(),
            count => format!(" over {count} seeds"),
        };
        if let Some(deeds) = watchdog.lossless_actions() {
            notes.push(format!("Under {scheme}, the lossless watchdog {deeds}{over}."));
        }
        if watchdog.flushes > 0 {
            let queues = counted(watchdog.flushes, "queue");
            notes.push(format!("Under {scheme}, the watchdog flushed {queues}{over}."));
        }
        if watchdog.forwards > 0 {
            let queues = counted(watchdog.forwards, "queue");
            notes.push(format!(
                "Under {scheme}, the watchdog let {queues} send while paused{over}."
            ));
        }
    }
    if lossless_caution(results).is_some() {
        notes.push(
            "A switch on sale would have let those pauses last, and flushed a queue that stayed \
             paused for 200 ms or more. To see that, add `--set watchdog.action=drop --set \
             watchdog.detection_time=200ms`."
                .to_owned(),
        );
    }
    notes
}
