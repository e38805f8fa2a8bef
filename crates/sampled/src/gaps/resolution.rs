//! What happens in less than a step of the fluid model or within one of its units, and so cannot be resolved by it.

use fabric_model::fault::FaultKind;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::Recovery;
use fabric_model::units::Duration;
use fabric_model::{Experiment, Fabric};
use fabric_records::{Effect, Gap};
use itertools::Itertools;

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
    gaps.add_if(
        usage.observed.slows_chains,
        "a chain of messages takes a step of the fluid model for each, and these links are faster than that",
        ANY_SPEED,
    );
    gaps.add_if(
        usage.observed.slows_grants,
        "a grant of credit takes a step of the fluid model, and these links are faster than that",
        &[Effect::Better],
    );
    gaps.add_if(
        matches!(fabric.scheme, AnyScheme::Timely(_)) && usage.has_queued(),
        "TIMELY follows the differences between single round trips, which the fluid model averages",
        ANY_SPEED,
    );
    if fabric.settings.routing.balance.has_flowlets() {
        of_flowlets(fabric, usage, gaps);
    }
}

fn of_flowlets(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    let routing = &fabric.settings.routing;
    // A QP's data and its ACKs each take an entry.
    gaps.add_if(
        2 * usage.observed.most_qps_at_a_leaf > routing.flowlet_entries as usize,
        "the fluid model ignores `routing.flowlet_entries`",
        ANY_SPEED,
    );
    let waits = usage.switches.iter().map(|switch| {
        switch.longest_drain
            + if switch.was_paused_by_switch { usage.longest_pause } else { Duration::ZERO }
    });
    let links = fabric.topology.directed_links().filter(|it| !it.from_host && !it.to_host);
    let Some((shortest, longest)) = links.map(|it| it.cable.delay).minmax().into_option() else {
        return;
    };
    let skew =
        waits.max().unwrap_or_default() + usage.observed.step + longest.saturating_sub(shortest);
    gaps.add_if(
        fabric.settings.nic.recovery == Recovery::GoBackN && skew.scaled(FABRIC_ERROR) > routing.flowlet_gap,
        "paths can differ by more than `routing.flowlet_gap`, and go-back-N discards a flowlet that overtakes another",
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
