//! What happens in less than a step of the fluid model or within one of its units, and so cannot be resolved by it.

use fabric_model::fault::FaultKind;
use fabric_model::{Experiment, Fabric};
use fabric_records::{Effect, Gap};

use super::buffers::pool_of;
use super::usage::{SwitchUsage, Usage};
use super::waiting::names_delayed_by;
use super::{ANY_SPEED, FABRIC_ERROR, Gaps};
use crate::survey::MAX_TAGS;

/// A ring's units are larger than its slices, so other traffic on its QPs waits longer for them than with packets. A window
/// cannot show that, since it turns those units back into slices and inherits the lateness of the ranks.
pub(super) fn of_units(experiment: &Experiment, usage: &Usage, gaps: &mut Gaps) {
    let tags = (0..MAX_TAGS).take(experiment.tags.len());
    let tags = tags.filter(|&it| usage.observed.has_yielded_to_ring(it as usize));
    let reason =
        "sends share their QPs with a ring, which holds them up for longer in the fluid model";
    gaps.add_for(Gap::new(reason, &[Effect::Better]), names_delayed_by(tags, experiment));
}

pub(super) fn find(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    let (step, watchdog) = (usage.observed.step, &fabric.settings.watchdog);
    let mut slowdowns =
        fabric.faults.iter().filter(|it| matches!(it.kind, FaultKind::SlowLink { .. }));
    gaps.add_if(
        slowdowns.any(|it| it.until < it.from + step.scaled(FABRIC_ERROR)),
        "a link is slow for only a few steps, and the fluid model knows only its mean rate in each",
        ANY_SPEED,
    );
    let mut trunks = fabric.topology.directed_links().filter(|it| !it.from_host && !it.to_host);
    gaps.add_if(
        trunks.any(|it| it.cable.delay > step) && usage.has_queued(),
        "near and far senders can meet in a queue, and the fluid model's bytes cross a long cable at once",
        ANY_SPEED,
    );
    gaps.add_if(
        watchdog.is_on() && usage.longest_pause >= watchdog.release_after(),
        "the watchdog has released a port, and the fluid model lacks its link credits",
        ANY_SPEED,
    );
    gaps.add_if(
        usage.switches.iter().any(|it| it.has_paused && swings_past_xoff(it, fabric)),
        "an XOFF threshold is too low for the steps of the fluid model",
        ANY_SPEED,
    );
}

/// A pause begins up to a step late, and ends a step late. Returns whether the bytes of those two steps exceed all that one
/// priority group of a `switch` may hold.
fn swings_past_xoff(switch: &SwitchUsage, fabric: &Fabric) -> bool {
    let settings = fabric.switch_settings(switch.node);
    let dynamic = pool_of(switch, fabric).0 * settings.alpha / (1.0 + settings.alpha);
    2.0 * switch.step_bytes_of_port > settings.xoff.map_or(dynamic, |it| it.as_f64())
}
