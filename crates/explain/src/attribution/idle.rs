//! Explains the time for which a message waited although even its bottleneck was free.
//!
//! A sender that has data, is not paused and sends less than its path can carry is either
//! recovering from a loss or held back by its scheme. The scheme is blamed only when the records
//! rule out the rest, and otherwise the time is left unexplained.

use fabric_measure::delivered_ns;
use fabric_measure::phrases::{counted, percent};
use fabric_measure::units::{Bytes, Nanos};
use fabric_model::schemes::{AnyScheme, CreditRules};
use fabric_records::DropCause;

use super::bottleneck::{BottleneckAnalysis, MAX_LINKS_EXAMINED};
use super::context::Context;
use super::costs::Costs;
use super::failures::{Losses, describe, fault_behind_drop, latest_fault};
use super::pause_origins::{of_transfer, slow_receiver};
use super::stale_routes;
use super::transfer::Transfer;
use super::usage::Resource;
use crate::run_index::Port;
use crate::{Cause, Reordering};

/// A loss that is noticed without a timeout costs about this many round trips.
const ROUND_TRIPS_PER_LOSS: f64 = 2.0;
/// Pauses build queues, to which a scheme reacts by slowing down. If they took at least this share
/// of the idle time, that time is put down to them as well.
const MIN_PAUSED_SHARE: f64 = 1.0 / 3.0;
/// The use of a link counts each message once. So if at least this share of the packets were sent
/// again for a reason that is not known, links that seem to have been free may have been full.
const MIN_RESENT_SHARE: f64 = 0.1;
/// If packets are spread over a cut, a queue on one of its links shows that they were spread
/// unevenly only if it takes at least this share of the transfer's time to drain.
const MIN_QUEUEING_SHARE: f64 = 0.25;

/// Adds the idle time to the `costs` that the bottleneck explains.
pub(super) fn add(analysis: &BottleneckAnalysis, losses: Losses, costs: &mut Costs) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let idle_ns = |costs: &Costs| transfer.excess_ns() - costs.total();
    add_recovery(analysis, losses, idle_ns(costs), costs);

    let (src, dst) = transfer.hosts();
    if !transfer.is_ack {
        if let Some(reordering) = losses.reordering {
            add_reordering(analysis, reordering, idle_ns(costs), costs);
        }
        add_blocked_acks(analysis, idle_ns(costs), costs);
        add_paused_acks(analysis, idle_ns(costs), costs);
    }
    // Under RCCC a new message starts at once, unless its speculative credit has been made small.
    let waits_for_credit = cx.fabric.needs.granting.is_some_and(|granting| {
        granting.rules == CreditRules::StreamOffsets || granting.speculative < cx.fabric.base_rtt
    });
    if waits_for_credit && transfer.latency_ns > 0.0 && !transfer.is_ack {
        let round_trip_ns = transfer.round_trip_ns;
        costs.add(Cause::Latency, idle_ns(costs).min(round_trip_ns), || {
            let (src, dst) = cx.pair((src, dst));
            format!("{src} waits a round trip of {} for credit from {dst}.", Nanos(round_trip_ns))
        });
    }

    let idle_ns = idle_ns(costs);
    let by_amount = |a: &Cause, b: &Cause| costs.amount(*a).total_cmp(&costs.amount(*b));
    let stall = [Cause::Pauses, Cause::SlowReceiver].into_iter().max_by(by_amount);
    if let Some(cause) = stall.filter(|&it| costs.amount(it) >= idle_ns * MIN_PAUSED_SHARE) {
        let example = costs.example(cause).to_owned();
        return costs.add(cause, idle_ns, || example);
    }
    let (cause, example) = match cause_of_idle_links(analysis) {
        (Cause::CongestionControl | Cause::Unknown, _)
            if losses.trimmed > 0 && !has_fault(analysis) =>
        {
            (Cause::CongestionControl, trimming(cx, transfer, losses.trimmed))
        }
        found @ (Cause::CongestionControl | Cause::Unknown, _) if losses.first.is_none() => {
            cause_of_resends(analysis, losses).unwrap_or(found)
        }
        // A loss can take longer to repair than was estimated, as when only a tail loss probe finds it.
        (Cause::Unknown, _) if losses.to_faults > 0 && costs.amount(Cause::Fault) > 0.0 => {
            (Cause::Fault, costs.example(Cause::Fault).to_owned())
        }
        found => found,
    };
    let (fault_ns, of_fault) = stale_routes::cost(cx, transfer, cause, idle_ns).unwrap_or_default();
    costs.add(Cause::Fault, fault_ns, || of_fault);
    costs.add(cause, idle_ns - fault_ns, || example);
}

/// Reordering costs the waits for a timeout, and the share of the remaining time that went on
/// sending data again.
fn add_reordering(
    analysis: &BottleneckAnalysis,
    reordering: Reordering,
    idle_ns: f64,
    costs: &mut Costs,
) {
    let timeout_ns = reordering.timeout_wait_ns as f64;
    let time_ns = timeout_ns + (analysis.length_ns() - timeout_ns) * reordering.resent_share();
    costs.add(Cause::Reordering, time_ns.min(idle_ns), || reordered(analysis, reordering));
}

fn reordered(analysis: &BottleneckAnalysis, reordering: Reordering) -> String {
    let (src, dst) = analysis.cx.pair(analysis.transfer.hosts());
    format!(
        "Message {} from {src} to {dst} was slow because {}. `routing.flowlet_gap` is {}; \
         try a longer gap, or selective repeat.",
        analysis.transfer.message.id,
        reordering.describe(),
        Nanos::from(analysis.cx.fabric.settings.routing.flowlet_gap.as_nanos())
    )
}

/// If much was sent again although nothing was lost, the links were fuller than they seem, and the
/// scheme slowed down because of those resends. Returns `None` if that is not so.
fn cause_of_resends(analysis: &BottleneckAnalysis, losses: Losses) -> Option<(Cause, String)> {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let reordering = losses.reordering.filter(|it| it.resent_share() >= MIN_RESENT_SHARE);
    if let Some(reordering) = reordering.filter(|_| !transfer.is_ack) {
        return Some((Cause::Reordering, reordered(analysis, reordering)));
    }
    let share = cx.needlessly_resent_share;
    (share >= MIN_RESENT_SHARE).then(|| {
        let example = format!(
            "No packet was lost, yet at least {} of the packets that hosts sent were resends. \
             Those follow from reordering, or from a retransmission timeout that is shorter than \
             the queueing delay, and the records do not show what they cost.",
            percent(share)
        );
        (Cause::Unknown, example)
    })
}

/// A sender with a window stops when a storm or a frozen node pauses the last link of its ACKs.
fn add_blocked_acks(analysis: &BottleneckAnalysis, idle_ns: f64, costs: &mut Costs) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let (src, dst) = transfer.hosts();
    let acks = Transfer { is_ack: true, ..transfer.clone() };
    let into_sender = cx.cuts.between(dst, src).into_iter().find(|cut| cut.is_inbound);
    if let Some(port_key) = into_sender.and_then(|cut| cx.cuts.links(cut).next()) {
        let paused = of_transfer(cx, &acks, port_key, |_| true);
        costs.add(Cause::Fault, paused.amount(Cause::Fault).min(idle_ns), || {
            let src = cx.node(src);
            format!("ACKs could not reach {src}. {}", paused.example(Cause::Fault))
        });
    }
}

/// A scheme that depends on prompt ACKs stops or slows down when pauses that began elsewhere
/// hold its ACKs up, although the path of its data is free.
fn add_paused_acks(analysis: &BottleneckAnalysis, idle_ns: f64, costs: &mut Costs) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    if !cx.fabric.needs.depends_on_prompt_acks() {
        return;
    }
    let acks = Transfer { is_ack: true, ..transfer.clone() };
    let (from, to) = acks.hosts();
    let [way_back, way_out] = [cx.cuts.between(from, to), cx.cuts.between(to, from)];
    let is_own = |port: Port| {
        way_back.iter().chain(&way_out).any(|&cut| cx.cuts.contains(cut, port.node, port.peer))
    };
    let paused_ns = |costs: &Costs| costs.amount(Cause::Pauses);
    let by_time = |a: &Costs, b: &Costs| paused_ns(a).total_cmp(&paused_ns(b));
    let of_cut = |&cut| {
        let links = cx.cuts.links(cut);
        let step = links.len().div_ceil(MAX_LINKS_EXAMINED).max(1);
        let links = links.step_by(step).map(|port_key| of_transfer(cx, &acks, port_key, is_own));
        let mut links = Vec::from_iter(links);
        links.sort_by(by_time);
        // ACKs that keep to one unknown link met at least the pauses of the least paused one.
        let typical = if transfer.path.is_empty() { links.len() / 2 } else { 0 };
        links.into_iter().nth(typical)
    };
    let worst = match &transfer.paused_ack_ports {
        Some(ports) => {
            ports.iter().map(|&port_key| of_transfer(cx, &acks, port_key, is_own)).max_by(by_time)
        }
        None => way_back.iter().filter_map(of_cut).max_by(by_time),
    };
    if let Some(worst) = worst {
        let example = || worst.example(Cause::Pauses).to_owned();
        costs.add(Cause::Pauses, paused_ns(&worst).min(idle_ns), example);
    }
}

fn add_recovery(analysis: &BottleneckAnalysis, losses: Losses, idle_ns: f64, costs: &mut Costs) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let Some((at_ns, node, first_cause)) = losses.first else { return };
    let count = losses.to_faults + losses.to_headroom + losses.to_overflow + losses.to_watchdog;
    let timeout_ns = cx.fabric.settings.nic.rto.as_nanos();
    let has_timed_out = transfer.span.length_ns() >= timeout_ns
        || delivered_ns(&transfer.message).is_none()
        || transfer.one_timeout_before_end(cx).is_some_and(|lost| at_ns <= lost.until_ns);
    let queueing_ns = transfer.deepest_queue.map_or(0.0, |(.., time_ns)| time_ns);
    let resending_ns = count as f64 * ROUND_TRIPS_PER_LOSS * (transfer.round_trip_ns + queueing_ns);
    let recovery_ns = if has_timed_out { idle_ns } else { idle_ns.min(resending_ns) };

    let (src, dst) = cx.pair(transfer.hosts());
    let lost = |packets, how: &str| {
        let timeout = has_timed_out
            .then(|| format!(" The retransmission timeout is {}.", Nanos::from(timeout_ns)));
        format!(
            "{src} and {dst} lost {} {how}.{}",
            counted(packets, "packet"),
            timeout.unwrap_or_default()
        )
    };
    let share = |packets| recovery_ns * packets as f64 / count as f64;
    let fault = || fault_behind_drop(cx, transfer.hosts(), node, at_ns);
    costs.add(Cause::Fault, share(losses.to_faults), || match fault() {
        Some(fault) if first_cause != DropCause::LinkError => {
            format!(
                "{} {}",
                describe(fault, cx.run_index),
                lost(losses.to_faults, "on failed links or nodes")
            )
        }
        _ => lost(losses.to_faults, "to errors on a link"),
    });
    if let Some(shortfall) = losses.shortfall {
        costs.add(Cause::Headroom, share(losses.to_headroom), || {
            format!("{} {shortfall}", lost(losses.to_headroom, "of a lossless priority"))
        });
    }
    match slow_receiver(cx, node) {
        Some(slowness) => costs.add(Cause::SlowReceiver, share(losses.to_overflow), || {
            format!("{slowness} {}", lost(losses.to_overflow, "at its full buffer"))
        }),
        None => costs.add(Cause::CongestionControl, share(losses.to_overflow), || {
            lost(losses.to_overflow, "because the scheme let a queue fill")
        }),
    }
    // A watchdog drops what stays paused, so the loss belongs to whatever began the pauses.
    let began = [Cause::Fault, Cause::SlowReceiver]
        .into_iter()
        .find(|&it| costs.amount(it) > costs.amount(Cause::Pauses));
    let cause = began.unwrap_or(Cause::Pauses);
    let origin = costs.example(cause).to_owned();
    costs.add(cause, share(losses.to_watchdog), || {
        format!("{origin} {}", lost(losses.to_watchdog, "to a PFC watchdog"))
            .trim_start()
            .to_owned()
    });
}

/// Whether a fault had begun by the end of the transfer, and so may have filled its queues.
fn has_fault(analysis: &BottleneckAnalysis) -> bool {
    latest_fault(analysis.cx.run_index, analysis.transfer.span.until_ns).is_some()
}

/// The use of a link counts each message once. So if packets were trimmed, a link that seems to
/// have been free may have carried their headers and their further copies.
fn trimming(cx: &Context, transfer: &Transfer, packets: u64) -> String {
    let (src, dst) = cx.pair(transfer.hosts());
    format!(
        "The scheme let a queue fill, and switches trimmed {} from {src} to {dst}, which \
         had to be sent again.",
        counted(packets, "packet")
    )
}

fn unexplained(cx: &Context, transfer: &Transfer, why: &str) -> (Cause, String) {
    let (src, dst) = cx.pair(transfer.hosts());
    let traffic = if transfer.is_ack { "An ACK" } else { "Traffic" };
    let example = format!(
        "{traffic} from {src} to {dst} was slower than the use of its links explains, \
         {why}."
    );
    (Cause::Unknown, example)
}

/// After a fault, and if its path is not known, a transfer may have waited on other links than
/// those that were examined. A deep queue on one link of a cut then shows that the links were not
/// all free. Returns `None` if there is no such doubt.
fn cause_on_unseen_links(analysis: &BottleneckAnalysis) -> Option<(Cause, String)> {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let unknown = |why| unexplained(cx, transfer, why);
    for occupancy in &analysis.occupancies {
        let Resource::Cut(cut) = occupancy.resource else { continue };
        if cx.cuts.links(cut).len() < 2 {
            continue;
        }
        let queue = transfer.queues_in_cuts.iter().find(|(known, ..)| *known == cut);
        let is_paused = |port: Port| {
            let egress = ((port.node, port.port), transfer.message.priority);
            !cx.run_index.pauses_during(egress, transfer.span).is_empty()
        };
        let is_flowlet =
            cx.fabric.settings.routing.balance.has_flowlets() && transfer.path.is_empty();
        if is_flowlet && queue.is_some_and(|&(_, port, _)| is_paused(port)) {
            return Some(unknown("and the records do not show which links its flowlets took"));
        }
        let is_long = |&(_, port, depth): &(_, Port, u64)| {
            let link = cx.run_index.link((port.node, port.port));
            let time_ns = link.map_or(0, |link| link.time_for(depth)) as f64;
            time_ns >= MIN_QUEUEING_SHARE * analysis.length_ns() && !is_paused(port)
        };
        let is_uneven = !transfer.is_ack && transfer.path.is_empty() && queue.is_some_and(is_long);
        let queue = queue
            .map(|&(_, port, depth)| format!("a queue of {} built at {port}", Bytes(depth as f64)));
        match (cx.capacity_lost(cut, transfer.span), queue) {
            (Some(loss), Some(queue)) if loss.is_lasting => {
                return Some((
                    Cause::Fault,
                    format!(
                        "{} Traffic moved to other links, and {queue}.",
                        describe(loss.fault, cx.run_index)
                    ),
                ));
            }
            (Some(loss), None) if loss.is_lasting => {
                return Some(unknown("and a fault has changed its path"));
            }
            (_, Some(queue)) if is_flowlet || is_uneven => {
                let mean = analysis.share_of_time(occupancy.total_ns());
                let cause = if occupancy.total_ns() < analysis.length_ns() / 2.0 {
                    Cause::PathCollisions
                } else {
                    Cause::Unknown
                };
                let name = cx.cuts.name(cut);
                return Some((
                    cause,
                    format!(
                        "Packets took many paths, and {queue}, while {name} were busy for {mean} \
                         of the time on average."
                    ),
                ));
            }
            _ => {}
        }
    }
    None
}

fn cause_of_idle_links(analysis: &BottleneckAnalysis) -> (Cause, String) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let (src, dst) = transfer.hosts();
    let unknown = |why| unexplained(cx, transfer, why);
    if let Some(found) = cause_on_unseen_links(analysis) {
        return found;
    }
    let Some(bottleneck) = analysis.bottleneck() else {
        return unknown("and its path is not known");
    };
    if transfer.is_ack || delivered_ns(&transfer.message).is_none() {
        return unknown("and the records do not show where its packets waited");
    }
    if matches!(cx.fabric.scheme, AnyScheme::PfcOnly(_)) {
        return unknown("and this scheme never holds a sender back");
    }
    let uncounted = match cx.run_index.summary.trimmed_packets {
        0 => "",
        _ => ", not counting packets that were trimmed",
    };
    let (src, dst) = cx.pair((src, dst));
    let example = format!(
        "{src} had data for {dst} for {}, but the scheme held it back: even the fullest \
         part of its path, {}, was in use for only {} of that time{uncounted}.",
        Nanos(analysis.length_ns()),
        cx.name(bottleneck.resource),
        analysis.share_of_time(bottleneck.total_ns())
    );
    (Cause::CongestionControl, example)
}
