//! Faults that leave the paths of a fabric unequal, which the fluid model follows only roughly.
//!
//! They cost no timeout, so they only make its error larger. That error has no known bound, unless windows have measured it.

use fabric_model::Fabric;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::topology::Topology;
use fabric_model::units::Time;
use fabric_records::Gap;
use itertools::Itertools;

use super::changes::peer_at;
use super::faults::last_end;
use super::waiting::names_delayed_by;
use super::{ANY_SPEED, Evidence, Gaps, windows};
use crate::span::Span;

/// If faults strike more than this share of the paths between two switches, windows do not answer for sprayed packets.
const MAX_SHARE_STRUCK: f64 = 0.25;

/// If a switch with a slow uplink is more oversubscribed than this, errors have been a factor of two, and windows have not shown that.
const MAX_OVERSUBSCRIPTION: f64 = 1.5;

pub(super) fn find(evidence: &Evidence<'_>, gaps: &mut Gaps) {
    let (fabric, usage) = (&evidence.experiment.fabric, evidence.usage);
    of_spraying(evidence, gaps);
    let slows_traffic = |it: &Fault| {
        matches!(it.kind, FaultKind::SlowLink { peer, .. } if [it.node, peer].iter().all(|it| usage.busy_nodes.contains(it)))
            && it.from < last_end(evidence)
    };
    gaps.add_if(
        fabric.needs.telemetry && fabric.faults.iter().any(slows_traffic),
        "telemetry does not show that a link is slow, so single packets in its queue decide the senders' rates",
        ANY_SPEED,
    );
}

/// Returns whether an oversubscribed switch has a slow uplink before the `end`.
fn slows_a_bottleneck(Fabric { topology, faults, .. }: &Fabric, end: Time) -> bool {
    let all = || {
        faults.iter().filter(|it| matches!(it.kind, FaultKind::SlowLink { .. }) && it.from < end)
    };
    let ends = all().flat_map(|it| it.kind.links().map(|(peer, _)| [it.node, peer])).flatten();
    ends.unique().filter(|&it| !topology.is_host(it)).any(|switch| {
        let (up, down): (Vec<_>, Vec<_>) =
            topology.port_ids(switch).partition(|&it| leads_up((switch, it), topology));
        let rate = |ports: &[PortId]| {
            ports.iter().map(|&it| topology.outgoing(switch, it).cable.rate.as_bps()).sum::<f64>()
        };
        up.iter().any(|&port| all().any(|it| it.strikes(switch, port, topology)))
            && rate(&down) > MAX_OVERSUBSCRIPTION * rate(&up)
    })
}

fn leads_up(port @ (switch, _): (NodeId, PortId), topology: &Topology) -> bool {
    topology.tier(peer_at(port, topology)) > topology.tier(switch)
}

/// The fluid model spreads sprayed bytes rightly if whole switches are missing, or one of many neighbours is out of reach.
/// If faults make the paths more unequal than that, windows can show that it is near enough.
fn of_spraying(evidence: &Evidence<'_>, gaps: &mut Gaps) {
    let Evidence { experiment, usage, .. } = *evidence;
    let faults = experiment.fabric.faults.iter();
    let of_links = faults.filter(|it| takes_capacity(it, usage.end));
    let span_of = |it: &Fault| Span { from: it.from, until: it.until };
    let is_partial = |fault: &&Fault| !matches!(fault.kind, FaultKind::LinkDown { port: None, .. });
    let mut uneven = Vec::from_iter(of_links.clone().filter(is_partial).map(span_of));
    let mut last_end = Time::ZERO;
    for fault in of_links.sorted_by_key(|it| it.from) {
        uneven.extend(
            (fault.from < last_end)
                .then(|| Span { until: fault.until.min(last_end), ..span_of(fault) }),
        );
        last_end = last_end.max(fault.until);
    }
    let reason =
        "packets are sprayed over paths of unequal capacity or delay, which the fluid model merges";
    let fabric = &experiment.fabric;
    if fabric.settings.max_paths_at_once() <= 1.0 {
        return;
    }
    if usage.observed.sprays_unevenly || slows_a_bottleneck(fabric, usage.end) {
        return gaps.add_if(true, reason, ANY_SPEED);
    }
    let open = match share_of_uplinks_struck(fabric, usage.end) > MAX_SHARE_STRUCK {
        true => None,
        false if uneven.is_empty() => return,
        false => windows::unanswered_during(&uneven, evidence),
    };
    match open {
        Some(tags) => gaps.add_for(Gap::new(reason, ANY_SPEED), names_delayed_by(tags, experiment)),
        None => gaps.add_if(true, reason, ANY_SPEED),
    }
}

/// Returns whether a `fault` cuts or slows some links between two neighbours before the `end`.
fn takes_capacity(fault: &Fault, end: Time) -> bool {
    matches!(fault.kind, FaultKind::LinkDown { .. } | FaultKind::SlowLink { .. })
        && fault.from < end
}

/// Returns the sum of the two largest shares of a switch's uplinks that faults of links strike before the `end`.
fn share_of_uplinks_struck(Fabric { topology, faults, .. }: &Fabric, end: Time) -> f64 {
    let of_links = || {
        faults
            .iter()
            .filter(|it| takes_capacity(it, end))
            .filter_map(|it| Some((it, it.kind.links()?.0)))
    };
    let ends = of_links().flat_map(|(fault, peer)| [fault.node, peer]).unique();
    let ends = ends.filter(|&it| !topology.is_host(it));
    let share = |node| {
        let is_up =
            |&port: &_| topology.tier(peer_at((node, port), topology)) >= topology.tier(node);
        let uplinks = Vec::from_iter(topology.port_ids(node).filter(is_up));
        let is_struck = |&&port: &&_| of_links().any(|it| it.0.strikes(node, port, topology));
        uplinks.iter().filter(is_struck).count() as f64 / uplinks.len().max(1) as f64
    };
    ends.map(share).k_largest_by(2, f64::total_cmp).sum()
}
