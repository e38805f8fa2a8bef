//! What the fluid model leaves out of each kind of fault.
//!
//! A link that goes down loses the packets on it, and routes can loop until they have converged. Whose packets those are is
//! luck, so not even a window rules a timeout out. A load is therefore spared only if its [exposure](super::exposure) is
//! slight and no window has seen it wait. The settings bound what the others can lose.

use std::collections::BTreeSet;

use fabric_model::Fabric;
use fabric_model::fault::{FaultKind, dead_ports, lost_neighbours};
use fabric_model::ids::NodeId;
use fabric_model::settings::{QpTimers, RecordSettings};
use fabric_model::units::{Duration, Time};
use fabric_model::workload::LoadKind;
use fabric_records::{Effect, Gap};
use itertools::Itertools;

use super::changes::{self, Change, peer_at};
use super::exposure::{AtChange, ExposureMeter, loss_of, outages, time_to_recover};
use super::passage::seconds;
use super::stalls::{self, Delay, Hazard, MAX_CHANCE, Residence};
use super::waiting::{delayed_by, names_delayed_by};
use super::{ANY_OVERFLOW, ANY_SPEED, Evidence, Gaps, TAIL_ERROR, unequal_paths, windows};
use crate::span::Span;

/// Each retry of a packet would have to be lost at the very instant of another fault. That is allowed for so often.
const MAX_LOSSES_IN_A_ROW: u64 = 3;

/// A link that loses this share of its packets slows down all the traffic near it.
const MAX_LOSS: f32 = 1e-3;

const CUT_OFF: &str = "a fault cuts hosts off, and luck decides how many timeouts that costs";

/// This must follow the other gaps, because traffic that can be any amount late can meet a fault in any phase.
/// Returns the timeout that a load can meet, however unlikely that is.
pub(super) fn find(evidence: &Evidence<'_>, gaps: &mut Gaps) -> Duration {
    let Evidence { experiment, usage, .. } = *evidence;
    let (fabric, settings) = (&experiment.fabric, &experiment.fabric.settings);
    // Spans have packets on the unequal paths, but draw other bit errors than a packet run does.
    if evidence.seams.is_empty() {
        unequal_paths::find(evidence, gaps);
    }
    bit_errors(evidence, gaps);
    if are_within_first_span(evidence) {
        return Duration::ZERO;
    }
    let is_astray =
        gaps.0.iter().any(|it| it.tags.is_empty() && it.effects.contains(&Effect::Worse));
    let meter = evidence.meter.filter(|it| !is_astray && !has_valleys(it, fabric));
    let hazards = hazards(evidence, meter);
    let outage = outage(evidence);
    of_loads(evidence, meter, &hazards, gaps);

    let has_crossings = hazards.iter().any(|it| it.found.is_none_or(|it| !it.risks.is_empty()));
    let can_lock = hazards.iter().any(|it| it.locked > Duration::ZERO);
    let reason = "a link that fails loses packets, and luck decides whether they cost a timeout";
    gaps.add_if(!hazards.is_empty(), reason, &[Effect::Drops]);
    let reason = "routes can loop after a fault, which they never do in the fluid model";
    let is_lossless = !settings.priorities.lossless.is_empty();
    gaps.add_if(is_lossless && has_crossings, reason, &[Effect::Pauses]);
    gaps.add_if(can_lock, reason, &[Effect::Deadlocks]);
    let lacks_room = fabric.worst_headroom_shortfall(|it| it.own.or(it.pool)).is_some()
        || settings.switch.queue_limit.is_some()
        || (usage.observed.priorities.iter())
            .any(|&it| !settings.priorities.lossless.contains(it) && !settings.trims(it));
    gaps.add_if(has_crossings && lacks_room, reason, ANY_OVERFLOW);

    let longest_silence = |rto| {
        let stalls = hazards.iter().map(|it| it.span(rto).length());
        stalls.k_largest(MAX_LOSSES_IN_A_ROW as usize).sum::<Duration>()
    };
    let may_give_up = usage.observed.timers.iter().any(|&it| {
        let cut = outage.map(|span| (span.until + time_to_recover(it, fabric)) - span.from);
        longest_silence(it.rto) >= it.give_up_after.saturating_sub(cut.unwrap_or_default())
    });
    gaps.add_if(
        (may_give_up && outage.is_none()) || (can_lock && !settings.watchdog.is_on()),
        "a fault can stall a QP until it gives up",
        &[Effect::Worse, Effect::Undelivered],
    );
    // Only the faults of hosts are followed load by load.
    let has_other_cuts =
        usage.observed.has_disconnected && (outage.is_none() || !hazards.is_empty());
    gaps.add_if(
        has_other_cuts || (outage.is_some() && (meter.is_none() || may_give_up)),
        CUT_OFF,
        &[Effect::Worse, Effect::Better, Effect::Drops, Effect::Undelivered],
    );
    gaps.add_if(outage.is_some(), CUT_OFF, &[Effect::Drops]);
    if has_crossings { longest_rto(evidence) } else { Duration::ZERO }
}

/// Returns whether the run has full coverage, and no link fails or returns after its first span. That span is a packet run.
fn are_within_first_span(Evidence { experiment, samples, seams, .. }: &Evidence<'_>) -> bool {
    let Fabric { faults, settings, .. } = &experiment.fabric;
    let cuts = faults
        .iter()
        .filter(|it| !matches!(it.kind, FaultKind::SlowLink { .. } | FaultKind::BitErrors { .. }));
    let mut changes = cuts.flat_map(|it| [it.from, it.until]).filter(|&it| it != Time::NEVER);
    !seams.is_empty()
        && changes.all(|it| it + settings.routing.reconvergence < samples[0].window.span.until)
}

/// Returns whether the routes allow a cycle of pauses even when they have converged.
fn has_valleys(meter: &ExposureMeter<'_>, fabric: &Fabric) -> bool {
    let lost = meter.changes.iter().map(|change| {
        let dead = dead_ports(&fabric.faults, change.stale.from, &fabric.topology);
        Vec::from_iter(lost_neighbours(&dead, &fabric.topology).into_iter().sorted())
    });
    let from_start = dead_ports(&fabric.faults, Time::ZERO, &fabric.topology);
    let mut lost = lost.chain([lost_neighbours(&from_start, &fabric.topology)]).unique();
    lost.any(|it| !it.is_empty() && fabric.topology.has_valley_around(it.into_iter()))
}

/// Returns the longest timeout of any QP of the run.
fn longest_rto(Evidence { experiment, usage, .. }: &Evidence<'_>) -> Duration {
    let rtos = usage.observed.timers.iter().map(|it| it.rto);
    rtos.max().unwrap_or(experiment.fabric.settings.nic.rto)
}

/// Returns the hazards that packets can meet. A packet run can last longer than the fluid pass, and each stall
/// lengthens it further.
fn hazards<'a>(evidence: &Evidence<'a>, meter: Option<&'a ExposureMeter<'_>>) -> Vec<Hazard<'a>> {
    let fabric = &evidence.experiment.fabric;
    let is_lossless = !fabric.settings.priorities.lossless.is_empty();
    let locked = if is_lossless { fabric.settings.watchdog.time_to_act() } else { Duration::ZERO };
    let unknown = |stale| Hazard {
        stale,
        loses_packets: true,
        changes_routes: true,
        locked,
        found: None,
        residence: Residence::default(),
        seen_waiting: BTreeSet::new(),
    };
    let all = match (meter, evidence.meter) {
        (Some(meter), _) => {
            let changes = meter.changes.iter().zip(&meter.exposure.of_changes);
            Vec::from_iter(changes.map(|(change, found)| Hazard {
                loses_packets: change.loses_packets,
                changes_routes: change.changes_routes,
                locked: if can_lock(change, found, evidence) { locked } else { Duration::ZERO },
                found: Some(found),
                residence: Residence::new(found, change.stale, residence(change, evidence)),
                seen_waiting: windows::waiting_after(change.stale.from, evidence.samples),
                stale: change.stale,
            }))
        }
        (None, Some(meter)) => meter.changes.iter().map(|it| unknown(it.stale)).collect(),
        (None, None) => changes::stale_spans(fabric).into_iter().map(unknown).collect(),
    };
    let (mut end, rto) = (last_end(evidence), longest_rto(evidence));
    let met = all.into_iter().take_while(|it| {
        let is_met = it.stale.from < end;
        end = end + it.span(rto).length();
        is_met
    });
    met.collect()
}

/// Returns when a packet run ends at the latest, if it has no stall.
pub(super) fn last_end(evidence: &Evidence<'_>) -> Time {
    Time::ZERO + evidence.usage.end.elapsed().scaled(TAIL_ERROR)
}

/// Returns whether looping packets may lock the fabric. That takes data at a dead end. Packets rule it out if a window
/// has had all the time of the stale routes without coming near that, and the traffic at other times is too light.
fn can_lock(change: &Change<'_>, found: &AtChange, evidence: &Evidence<'_>) -> bool {
    let topology = &evidence.experiment.fabric.topology;
    let is_upper = |&&it: &&_| topology.tier(peer_at(it, topology)) <= topology.tier(it.0);
    let dead_ends = Vec::from_iter(change.ports.iter().filter(is_upper).map(|it| it.0));
    // Pauses are no sign of a loop if too little data can be in one.
    let suspects = if found.seen_lock < MAX_CHANCE { &[] } else { &dead_ends[..] };
    let is_calm = windows::is_calm(change.stale, suspects, evidence);
    change.changes_routes && found.has_detours && !(is_calm && found.unseen_lock < MAX_CHANCE)
}

/// Returns for how many seconds a packet can be on a link of the `change` or queued for it, if the queue is too short to be
/// sampled, and if it is at its peak.
fn residence(change: &Change<'_>, Evidence { experiment, usage, .. }: &Evidence<'_>) -> [f32; 2] {
    let (fabric, records) = (&experiment.fabric, &experiment.fabric.settings.records);
    let are_samples_rare = records.queue_interval > RecordSettings::default().queue_interval;
    [are_samples_rare, true].map(|is_at_peak| {
        let of_port = |&(node, port): &_| {
            let link = fabric.topology.outgoing(node, port);
            let peak = usage.waits.get(&(node, port)).copied().unwrap_or_default();
            let unsampled = link.cable.rate.byte_time().times(records.queue_floor);
            let queued = if is_at_peak { peak } else { peak.min(unsampled) };
            fabric.latency().hop(link, fabric.largest_frame()) + queued
        };
        seconds(change.ports.iter().map(of_port).sum()) / change.ports.len() as f32
    })
}

/// Returns the time from the first to the last fault of a host that has any traffic.
fn outage(evidence: &Evidence<'_>) -> Option<Span> {
    let Evidence { experiment, usage, .. } = *evidence;
    let is_busy = |host: &NodeId| {
        usage.observed.has_disconnected
            || usage.busy_nodes.contains(host)
            || experiment.fabric.topology.domain_of(*host).is_some()
    };
    let all = outages(&experiment.fabric).into_iter();
    all.filter(|it| is_busy(&it.0) && it.1.from < last_end(evidence))
        .map(|it| it.1)
        .reduce(Span::joined)
}

/// Adds the stalls of each load, and takes the bounds off the jobs that lose a host.
fn of_loads(
    evidence: &Evidence<'_>,
    meter: Option<&ExposureMeter<'_>>,
    hazards: &[Hazard<'_>],
    gaps: &mut Gaps,
) {
    let (experiment, fabric) = (evidence.experiment, &evidence.experiment.fabric);
    let reason = "a link that fails loses packets, and luck decides whether they cost a timeout";
    let Some(meter) = meter else {
        let delay = stalls::of_load(hazards, |_| true, longest_rto(evidence));
        return gaps.add_if(delay.count > 0, reason, &[delay.effect(None)]);
    };
    let (plain, cut_off) = (fabric.settings.plain_timers(), &meter.exposure.cut_off);
    let outage = outage(evidence);
    let outage_ns =
        outage.map_or(0, |it| ((it.until + time_to_recover(plain, fabric)) - it.from).as_nanos());
    let tags = 0..experiment.tags.len() as u32;
    let delayed = Vec::from_iter(tags.clone().map(|tag| delayed_by(tag, experiment)));
    for tag in tags {
        let is_punctual = meter.is_punctual[tag as usize];
        let are_own = |other: u32| delayed[other as usize].contains(&tag);
        let rto = if is_punctual { plain.rto } else { longest_rto(evidence) };
        let is_cut_off = is_punctual && cut_off.iter().any(|it| are_own(it.tag));
        let delay = stalls::of_load(hazards, are_own, rto);
        let delay = delay.and_either_way(if is_cut_off { outage_ns } else { 0 });
        if delay == Delay::default() {
            continue;
        }
        let operations = evidence.survey.filter(|_| is_punctual).and_then(|survey| {
            let load = fabric.loads.iter().filter(|it| it.tag.0 == tag).exactly_one().ok()?;
            let each = survey.operations_of(load.first_id.0).into_iter().map(|it| {
                let cut = if cut_off.contains(&it.part) { outage_ns } else { 0 };
                let delay = stalls::of_operation(hazards, &it, rto).and_either_way(cut);
                (it.span.length().as_nanos(), delay)
            });
            Some(Vec::from_iter(each)).filter(|it| !it.is_empty())
        });
        let effects = [delay.effect(operations.as_deref())];
        let gap = Gap::new(if is_cut_off { CUT_OFF } else { reason }, &effects);
        gaps.add_for(gap, vec![experiment.tags[tag as usize].clone()]);
    }
    // A job also needs the ranks that send only within their scale-up domains.
    let is_cut = |host| {
        let mates = fabric.topology.domain_of(host).map(|it| fabric.topology.hosts_of_domain(it));
        mates.unwrap_or(&[host]).iter().any(|it| meter.outages.contains_key(it))
    };
    let jobs = fabric.loads.iter().filter(|load| {
        matches!(load.kind, LoadKind::Job(_) | LoadKind::Collective(_))
            && outage.is_some()
            && load.hosts.iter().copied().any(is_cut)
    });
    let others = cut_off.iter().map(|it| it.tag).filter(|&it| !meter.is_punctual[it as usize]);
    let tags = names_delayed_by(jobs.map(|it| it.tag.0).chain(others), experiment);
    gaps.add_for(Gap::new(CUT_OFF, ANY_SPEED), tags);
}

/// A load is spared if it is unlikely to lose a packet that no later one reveals.
fn bit_errors(Evidence { experiment, usage, meter, .. }: &Evidence<'_>, gaps: &mut Gaps) {
    if !usage.observed.has_corruption {
        return;
    }
    let (fabric, reason) = (
        &experiment.fabric,
        "a link corrupts bits, and luck decides whether a lost packet costs a timeout",
    );
    let is_slight = fabric.topology.cables().all(|it| it.loss == 0.0)
        && fabric.faults.iter().filter_map(|it| loss_of(it, fabric)).all(|it| it < MAX_LOSS);
    let Some(meter) = meter.filter(|_| is_slight) else {
        let effects = [Effect::Worse, Effect::Better, Effect::Drops, Effect::Undelivered];
        return gaps.add_if(true, reason, &effects);
    };
    let timeouts = meter.exposure.corrupted.iter().flat_map(|(&tag, &timeouts)| {
        delayed_by(tag, experiment).into_iter().map(move |delayed| (delayed, timeouts))
    });
    let likely = timeouts.into_grouping_map().sum().into_iter().filter(|it| it.1 >= MAX_CHANCE);
    gaps.add_for(Gap::new(reason, ANY_SPEED), names_delayed_by(likely.map(|it| it.0), experiment));
    gaps.add_if(true, reason, &[Effect::Drops]);
    let has_few_tries = |it: &QpTimers| it.rto * MAX_LOSSES_IN_A_ROW >= it.give_up_after;
    gaps.add_if(usage.observed.timers.iter().any(has_few_tries), reason, &[Effect::Undelivered]);
}
