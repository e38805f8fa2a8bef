//! Divides the time for which a message waited although even its bottleneck was free.
//!
//! The records show whether its packets were dropped or sent again meanwhile, and whether its ACKs were
//! paused. The rest is reported as time on idle links.

use fabric_measure::units::Nanos;
use fabric_records::DropCause;

use super::bottleneck::BottleneckAnalysis;
use super::costs::Costs;
use super::failures::{Losses, fault_behind_drop};
use super::outages::describe;
use super::pause_origins::of_transfer;
use super::transfer::Transfer;
use crate::{Cause, Reordering};

/// Adds the idle time to the `costs` that the bottleneck explains.
pub(super) fn add(analysis: &BottleneckAnalysis, losses: Losses, costs: &mut Costs) {
    let transfer = analysis.transfer;
    let idle_ns = |costs: &Costs| transfer.excess_ns() - costs.total();
    // The resends of data do not hold up a reply, but a clear-to-send can time out.
    let is_relevant = |it: &Reordering| !transfer.is_ack || it.timeout_wait_ns > 0;
    if let Some(reordering) = losses.reordering.filter(is_relevant) {
        add_reordering(analysis, reordering, idle_ns(costs), costs);
    }
    if !transfer.is_ack {
        add_paused_acks(analysis, idle_ns(costs), costs);
    }
    let (wait, example) = after_drops(analysis, losses).unwrap_or_else(|| idle_links(analysis));
    costs.add(wait, idle_ns(costs), || example);
}

/// Reordering takes the waits for a timeout, and the share of the remaining time that went on
/// sending data again.
fn add_reordering(
    analysis: &BottleneckAnalysis,
    reordering: Reordering,
    idle_ns: f64,
    costs: &mut Costs,
) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let timeout_ns = reordering.timeout_wait_ns as f64;
    let time_ns = timeout_ns + (analysis.length_ns() - timeout_ns) * reordering.resent_share();
    costs.add(Cause::Reordering, time_ns.min(idle_ns), || {
        let (src, dst) = cx.pair(transfer.hosts());
        format!(
            "Message {} from {src} to {dst} was slow because {}. `routing.flowlet_gap` is {}.",
            transfer.message.id,
            reordering.describe(),
            Nanos::from(cx.fabric.settings.routing.flowlet_gap.as_nanos())
        )
    });
}

/// Adds the time for which the path of the ACKs was paused, if that path is known and the scheme
/// waits for them.
fn add_paused_acks(analysis: &BottleneckAnalysis, idle_ns: f64, costs: &mut Costs) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    if !cx.fabric.needs.depends_on_prompt_acks() {
        return;
    }
    let acks = Transfer { is_ack: true, ..transfer.clone() };
    let ports = transfer.paused_ack_ports.iter().flatten();
    let paused = ports.map(|&port| of_transfer(cx, &acks, port, |it| analysis.is_on_the_way(it)));
    if let Some(worst) = paused.max_by(|a, b| a.total().total_cmp(&b.total())) {
        costs.add_scaled(&worst, (idle_ns / worst.total()).min(1.0));
    }
}

/// Describes the wait of a transfer whose hosts lost packets to a fault or for want of headroom.
fn after_drops(analysis: &BottleneckAnalysis, losses: Losses) -> Option<(Cause, String)> {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let (src, dst) = cx.pair(transfer.hosts());
    let timeout_ns = cx.timers_of(transfer.message.id).rto.as_nanos();
    let timeout = (transfer.span.length_ns() >= timeout_ns)
        .then(|| format!(" The retransmission timeout is {}.", Nanos::from(timeout_ns)));
    let lost = |packets, how: &str| {
        let timeout = timeout.as_deref().unwrap_or_default();
        format!("{src} and {dst} lost {packets} {how}.{timeout}")
    };
    if let Some((at_ns, node, cause)) = losses.first_to_fault {
        let fault = fault_behind_drop(cx, transfer.hosts(), node, at_ns);
        let example = match fault.filter(|_| cause != DropCause::LinkError) {
            Some(fault) => {
                let lost = lost(losses.to_faults, "on failed links or nodes");
                format!("{} {lost}", describe(fault, cx.run_index))
            }
            None => lost(losses.to_faults, "to errors on a link"),
        };
        return Some((Cause::Fault, example));
    }
    let example = |it| format!("{} {it}", lost(losses.to_headroom, "of a lossless priority"));
    losses.shortfall.map(|shortfall| (Cause::Headroom, example(shortfall)))
}

fn idle_links(analysis: &BottleneckAnalysis) -> (Cause, String) {
    let BottleneckAnalysis { cx, transfer, .. } = *analysis;
    let (src, dst) = cx.pair(transfer.hosts());
    let length = Nanos(analysis.length_ns());
    match analysis.bottleneck().filter(|_| !transfer.is_ack) {
        Some(bottleneck) => {
            let example = format!(
                "{src} had data for {dst} for {length}, and the fullest part of its path, {}, was \
                 in use for {} of that time, not counting what was sent again.",
                cx.name(bottleneck.resource),
                analysis.share_of_time(bottleneck.total_ns())
            );
            (Cause::CongestionControl, example)
        }
        None => {
            let example = format!("The records do not show where {src} waited {length} for {dst}.");
            (Cause::Unknown, example)
        }
    }
}
