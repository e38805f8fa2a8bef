//! Faults that leave the paths of a fabric unequal, which the fluid model follows only roughly.
//!
//! They cost no timeout, so they only make its error larger. In a small fabric that error has no known bound. For the jobs of
//! halls it has been measured to be no larger than without them, within the limits that are set here. See `journal/1510-unequal-paths-in-halls.md`.

use std::collections::BTreeMap;

use fabric_measure::estimates::Width;
use fabric_model::Fabric;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::settings::{Balance, PathSelection};
use fabric_model::topology::{Tier, Topology};
use fabric_model::units::Time;
use fabric_model::workload::LoadKind;
use fabric_records::{Effect, Gap};
use itertools::Itertools;

use super::changes::peer_at;
use super::faults::last_end;
use super::waiting::names_delayed_by;
use super::{ANY_SPEED, Evidence, Gaps, windows};
use crate::span::Span;

/// If faults strike more than this share of the paths between two switches, windows do not answer for sprayed packets.
const MAX_SHARE_STRUCK: f64 = 0.25;

/// The halls whose errors were measured had at most so many faults, and their slow links kept this share of their rates.
const MAX_FAULTS_IN_HALLS: usize = 6;
const MIN_RATE_IN_HALLS: f64 = 0.25;

/// If a switch with a slow uplink is more oversubscribed than this, errors have been several times those of halls, and windows
/// have not shown that.
const MAX_OVERSUBSCRIPTION: f64 = 1.5;

/// The same holds under a scheme that reads telemetry, if more than this share of its uplinks is slow.
const MAX_SHARE_SLOWED: f64 = 0.125;

/// The share of a switch's capacity that reaches each switch at the top of the fabric.
type Reach = BTreeMap<NodeId, f64>;

pub(super) fn find(evidence: &Evidence<'_>, gaps: &mut Gaps) {
    let (experiment, mut found) = (evidence.experiment, Gaps::default());
    of_spraying(evidence, &mut found);
    of_telemetry(evidence, &mut found);
    // A few collisions decide a tail of reads or writes, and those have been off by a factor of two in halls too.
    let loads = experiment.fabric.loads.iter();
    let loads = loads.filter(|it| matches!(it.kind, LoadKind::Reads(_) | LoadKind::Writes(_)));
    let of_tails = names_delayed_by(loads.map(|it| it.tag.0), experiment);
    for gap in found.0 {
        gaps.0.push(gap.clone());
        if gap.effects.contains(&Effect::OutsideHalls) {
            let tags = of_tails.iter().filter(|it| gap.tags.is_empty() || gap.tags.contains(it));
            gaps.add_for(Gap::new(gap.reason, ANY_SPEED), tags.cloned().collect());
        }
    }
}

fn of_telemetry(evidence: &Evidence<'_>, gaps: &mut Gaps) {
    let (fabric, usage) = (&evidence.experiment.fabric, evidence.usage);
    let slows_traffic = |it: &Fault| {
        matches!(it.kind, FaultKind::SlowLink { peer, .. } if [it.node, peer].iter().all(|it| usage.busy_nodes.contains(it)))
            && it.from < last_end(evidence)
    };
    let takes_little = |it: Slowed| it.share <= MAX_SHARE_SLOWED && !it.is_oversubscribed;
    let is_measured = are_like_those_of_halls(fabric)
        && fabric.settings.has_one_path_per_qp()
        && slowed_switches(fabric, Time::NEVER).all(takes_little);
    gaps.add_if(
        fabric.needs.telemetry && fabric.faults.iter().any(slows_traffic),
        "telemetry does not show that a link is slow, so single packets in its queue decide the senders' rates",
        if is_measured { &[Effect::OutsideHalls] } else { ANY_SPEED },
    );
}

/// A switch that has a slow uplink.
struct Slowed {
    /// The share of its uplinks that are slow at any time.
    share: f64,
    /// See [`MAX_OVERSUBSCRIPTION`].
    is_oversubscribed: bool,
}

/// Returns the switches that have a slow uplink before the `end`.
fn slowed_switches(fabric: &Fabric, end: Time) -> impl Iterator<Item = Slowed> {
    let Fabric { topology, faults, .. } = fabric;
    let all = move || {
        faults
            .iter()
            .filter(move |it| matches!(it.kind, FaultKind::SlowLink { .. }) && it.from < end)
    };
    let ends = all().flat_map(|it| it.kind.links().map(|(peer, _)| [it.node, peer])).flatten();
    ends.unique().filter(|&it| !topology.is_host(it)).filter_map(move |switch| {
        let (up, down): (Vec<_>, Vec<_>) =
            topology.port_ids(switch).partition(|&it| leads_up((switch, it), topology));
        let is_slow = |&&port: &&_| all().any(|it| it.strikes(switch, port, topology));
        let share = up.iter().filter(is_slow).count() as f64 / up.len().max(1) as f64;
        let [up, down] = [up, down].map(|ports| {
            ports.iter().map(|&it| topology.outgoing(switch, it).cable.rate.as_bps()).sum::<f64>()
        });
        (share > 0.0)
            .then_some(Slowed { share, is_oversubscribed: down > MAX_OVERSUBSCRIPTION * up })
    })
}

fn leads_up(port @ (switch, _): (NodeId, PortId), topology: &Topology) -> bool {
    topology.tier(peer_at(port, topology)) > topology.tier(switch)
}

/// Returns whether a `fabric`, its scheme and its faults are like those on which the widths of halls were measured.
fn are_like_those_of_halls(fabric: &Fabric) -> bool {
    let Fabric { topology, faults, .. } = fabric;
    let is_like = |fault: &Fault| {
        let FaultKind::SlowLink { peer, .. } = fault.kind else { return true };
        let share = |port| fabric.share_of_rate(fault.node, port, [fault].into_iter());
        !topology.is_host(fault.node)
            && !topology.is_host(peer)
            && topology.port_ids(fault.node).all(|it| share(it) >= MIN_RATE_IN_HALLS)
    };
    Width::has_halls_like(topology.hosts().count() as u32, fabric.scheme.name())
        && faults.len() <= MAX_FAULTS_IN_HALLS
        && faults.iter().all(is_like)
}

/// The fluid model gives two leaves the capacity of the one that has less. If they have lost different paths, they have less
/// than that in common, and windows are too short to show it. Returns whether they always keep nearly all of it.
fn leaves_keep_common_paths(fabric: &Fabric) -> bool {
    let keep_enough = |(a, b): (&Reach, &Reach)| {
        let both = || a.iter().filter_map(|(top, &a)| Some([a, *b.get(top)?]));
        let common: f64 = both().map(|[a, b]| a.min(b)).sum();
        let [a, b] = [0, 1].map(|leaf| both().map(|it| it[leaf]).sum::<f64>());
        common >= (1.0 - MAX_SHARE_STRUCK) * a.min(b)
    };
    fabric.faults.iter().all(|Fault { from, .. }| {
        let in_force = Vec::from_iter(fabric.faults.iter().filter(|it| it.is_in_force(*from)));
        let leaves = fabric.topology.nodes().filter(|&it| fabric.topology.tier(it) == Tier::Leaf);
        let (mut known, mut kinds) = (BTreeMap::new(), Vec::new());
        for reach in leaves.map(|it| reach_of(it, &in_force, fabric, &mut known)) {
            if !kinds.contains(&reach) {
                kinds.push(reach);
            }
        }
        kinds.iter().cartesian_product(&kinds).all(keep_enough)
    })
}

/// Returns the reach of a `switch` while these faults are `in_force`, and adds it to those that are `known`.
fn reach_of(
    switch: NodeId,
    in_force: &[&Fault],
    fabric: &Fabric,
    known: &mut BTreeMap<NodeId, Reach>,
) -> Reach {
    if let Some(reach) = known.get(&switch) {
        return reach.clone();
    }
    let topology = &fabric.topology;
    let uplinks =
        Vec::from_iter(topology.port_ids(switch).filter(|&it| leads_up((switch, it), topology)));
    let mut reach = Reach::from_iter(uplinks.is_empty().then_some((switch, 1.0)));
    for &port in &uplinks {
        let kept = match in_force.iter().any(|it| it.cuts(switch, port, topology)) {
            true => 0.0,
            false => fabric.share_of_rate(switch, port, in_force.iter().copied()),
        };
        for (top, share) in reach_of(peer_at((switch, port), topology), in_force, fabric, known) {
            *reach.entry(top).or_default() += kept * share / uplinks.len() as f64;
        }
    }
    known.insert(switch, reach.clone());
    reach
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
    let (balance, path_selection) =
        (fabric.settings.routing.balance, fabric.settings.nic.path_selection);
    let avoids_queues = balance == Balance::AdaptivePacket
        || (balance == Balance::Ecmp && path_selection == PathSelection::Reps);
    let is_measured =
        avoids_queues && are_like_those_of_halls(fabric) && leaves_keep_common_paths(fabric);
    if usage.observed.sprays_unevenly {
        return gaps.add_if(true, reason, ANY_SPEED);
    }
    if slowed_switches(fabric, usage.end).any(|it| it.is_oversubscribed) {
        // The slowest path sets the pace of the fluid model, and packets partly avoid it. Loads that are ahead would meet
        // any other fault in unknown phases.
        let is_too_slow = is_measured
            && fabric.faults.iter().all(|it| matches!(it.kind, FaultKind::SlowLink { .. }));
        return gaps.add_if(
            true,
            reason,
            if is_too_slow { &[Effect::OutsideHalls, Effect::Better] } else { ANY_SPEED },
        );
    }
    let effects = if is_measured { &[Effect::OutsideHalls] } else { ANY_SPEED };
    let open = match share_of_uplinks_struck(fabric, usage.end) > MAX_SHARE_STRUCK {
        true => None,
        false if uneven.is_empty() => return,
        false => windows::disagreeing_during(&uneven, evidence),
    };
    match open {
        Some(tags) => gaps.add_for(Gap::new(reason, effects), names_delayed_by(tags, experiment)),
        None => gaps.add_if(true, reason, effects),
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
