//! Lists what a run has that could be to blame for a miss. Reruns then decide which of it is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::{Metric, deadlocks};
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::NodeId;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::{Balance, Recovery, TimeoutAction};
use fabric_model::workload::{Load, LoadKind, WriteStarts, Writes};
use fabric_records::Error;
use rustc_hash::FxHashSet;

use super::costs::Costs;
use super::{Context, Miss};
use crate::Cause;
use crate::inquiry::Suspect;
use crate::reruns::Removal;
use crate::waits::counts_congestion;

/// So many tables of `[switch.named]` are taken away one by one.
const MAX_SINGLE_TABLES: usize = 3;

/// The suspects, from the most exceptional to the most ordinary. If the figure is that of one `job`, the
/// other jobs of its tag are other loads.
pub(super) fn of(
    cx: &Context,
    miss: &Miss,
    job: Option<u32>,
    waits: &Costs,
) -> Result<Vec<Suspect>, Error> {
    let (fabric, summary, metric) = (cx.fabric, cx.run_index.summary, miss.requirement.metric);
    let (settings, is_congestion) = (&fabric.settings, counts_congestion(metric));
    let tag = match metric {
        // These two cover all loads together, whichever of them has the last or the most.
        Metric::LastDelivery | Metric::Undelivered => miss.requirement.load.as_deref(),
        Metric::VictimShare => Some("victim"),
        _ => miss.tag,
    };
    let other_loads = tag.and_then(|tag| other_loads(cx, metric, tag, job));
    let mut pairs = FxHashSet::default();
    let own_pair = |it: &fabric_records::MessageRow| {
        let joins_hosts = [it.src, it.dst].iter().all(|&end| fabric.topology.is_host(NodeId(end)));
        (joins_hosts && it.uses_network() && cx.is_under(&it.tag, tag)).then_some((it.src, it.dst))
    };
    cx.run_index
        .records
        .pick_from_messages_or_transfers(own_pair, |pair| _ = pairs.insert(pair))?;

    let goes_back = settings.nic.recovery == Recovery::GoBackN;
    let mut suspects = Vec::new();
    let mut add = |is_present: bool, cause, removal| {
        if is_present {
            let repeats_selectively =
                matches!(removal, Removal::Reordering | Removal::Collisions { .. });
            let repairs_drops = repeats_selectively && goes_back && summary.drops.total() > 0;
            suspects.push(Suspect { cause, removal, repairs_drops });
        }
    };
    let (slow_for_a_while, failures): (Vec<&Fault>, Vec<_>) =
        fabric.faults.iter().partition(|it| matches!(it.kind, FaultKind::SlowReceiver(_)));
    let has_faults = !failures.is_empty() || fabric.topology.cables().any(|it| it.loss > 0.0);
    add(has_faults, Cause::Fault, Removal::Faults);

    let is_limited = settings.switch.limits_headroom();
    add(is_limited && summary.drops.overflow > 0, Cause::Headroom, Removal::HeadroomLimits);

    for tables in named_tables(cx) {
        add(true, Cause::OddSwitch, Removal::NamedSwitches(tables));
    }

    // Needless resends make a run so erratic that taking any small trouble away can seem to help.
    add(may_time_out_early(cx)?, Cause::EarlyTimeouts, Removal::EarlyTimeouts);

    // A slow sender of the load holds up its ACKs, and a slow host elsewhere may pause its path.
    let ends = FxHashSet::from_iter(pairs.iter().flat_map(|&(src, dst)| [src, dst]));
    let slow = settings.nic.slow_receivers.iter().enumerate();
    let own = slow
        .clone()
        .filter(|(_, it)| ends.iter().any(|end| it.hosts.0.iter().any(|ids| ids.contains(end))));
    let mut own = Vec::from_iter(own.map(|(position, _)| position));
    if own.is_empty() && waits.amount(Cause::SlowReceiver) > 0.0 {
        own.extend(slow.map(|(position, _)| position));
    }
    add(!own.is_empty(), Cause::SlowReceiver, Removal::SlowReceivers(own));
    add(!slow_for_a_while.is_empty(), Cause::SlowReceiver, Removal::SlowReceiverFaults);

    let has_stragglers = has_stragglers(&fabric.loads);
    add(has_stragglers, Cause::Straggler, Removal::Stragglers);
    let has_flows = summary.loads.iter().any(|it| it.kind == fabric_records::LoadKind::Flows);
    let has_late_sender = has_flows && !has_stragglers && waits.amount(Cause::Straggler) > 0.0;
    add(has_late_sender, Cause::Straggler, Removal::LateSenders);

    let has_resent = cx.run_index.records.nodes.iter().any(|it| it.resent_packets > 0);
    let may_reorder = goes_back && settings.routing.balance.has_flowlets() && has_resent;
    add(may_reorder, Cause::Reordering, Removal::Reordering);

    // Pauses that began at a load's own bottleneck only move its queue upstream. And unlimited buffers
    // would meet any limit on pauses or drops, which explains nothing.
    let may_be_from_elsewhere =
        other_loads.is_some() || waits.amount(Cause::Pauses) > 0.0 || deadlocks(summary) > 0;
    let may_pause = summary.pause.frames > 0
        && may_be_from_elsewhere
        && (!is_congestion || metric == Metric::Deadlocks);
    add(may_pause, Cause::Pauses, Removal::Pauses);

    if let Some(removal) = collisions(cx, &pairs) {
        add(true, Cause::PathCollisions, removal);
    }

    // Other loads can change a figure that counts pauses only through the pauses that they cause.
    let cause = if counts_pauses(metric) { Cause::Pauses } else { Cause::OtherTraffic };
    if let Some(removal) = other_loads {
        add(true, cause, removal);
    }
    Ok(suspects)
}

fn counts_pauses(metric: Metric) -> bool {
    matches!(
        metric,
        Metric::PausedShare
            | Metric::PausedShareMax
            | Metric::LongestPause
            | Metric::PauseFrames
            | Metric::Deadlocks
    )
}

/// The groups of tables of `[switch.named]` that are taken away together. One table may help and another harm, so
/// those of the switches that paused and queued most are tried singly, and an import's many others as one.
fn named_tables(cx: &Context) -> Vec<Vec<String>> {
    let names = cx.fabric.settings.switch.named.keys();
    let mut congestion =
        BTreeMap::from_iter(names.map(|name| (name.as_str(), (false, 0u64, 0u64))));
    for port in
        cx.run_index.records.ports.iter().filter(|_| !cx.fabric.settings.switch.named.is_empty())
    {
        let switch = NodeId(port.node);
        let is_known = switch.index() < cx.fabric.topology.node_count();
        let Some(table) = is_known.then(|| cx.fabric.named_table(switch)).flatten() else {
            continue;
        };
        let (lacks_ecn, pauses, queue) = congestion.entry(table.name).or_default();
        *lacks_ecn |= port.peak_queue_bytes > 0 && cx.fabric.key_that_stops_ecn(switch).is_some();
        *pauses = pauses.saturating_add(port.pause_frames_sent);
        *queue = port.peak_queue_bytes.max(*queue);
    }
    let mut tables = Vec::from_iter(congestion);
    tables.sort_by_key(|it| Reverse(it.1));
    let mut names = tables.into_iter().map(|(name, _)| name.to_owned());
    let mut groups = Vec::from_iter(names.by_ref().take(MAX_SINGLE_TABLES).map(|it| vec![it]));
    groups.extend(Some(Vec::from_iter(names)).filter(|rest| !rest.is_empty()));
    groups
}

fn has_stragglers(loads: &[Load]) -> bool {
    loads.iter().any(|load| match &load.kind {
        LoadKind::Collective(job) => !job.stragglers.ranks.is_empty(),
        LoadKind::Job(job) => !job.stragglers.ranks.is_empty(),
        _ => false,
    })
}

/// Whether timeouts may have expired for packets that were not lost. That is certain if there are more
/// timeouts than drops, and possible if a round trip through the deepest queue outlasts a timeout.
fn may_time_out_early(cx: &Context) -> Result<bool, Error> {
    let (settings, records) = (&cx.fabric.settings, &cx.run_index.records);
    let mut timeouts = 0u64;
    records.port_priorities.for_each(|it| timeouts = timeouts.saturating_add(it.timeouts))?;
    let queueing_ns =
        records.ports.iter().map(|it| it.peak_queue_bytes as f64 * 8e9 / it.rate_bps as f64);
    let round_trip_ns = cx.fabric.base_rtt.as_nanos() as f64 + queueing_ns.fold(0.0, f64::max);
    let is_short =
        settings.nic.rto.min(settings.job_timers().rto).as_nanos() as f64 <= round_trip_ns;
    Ok(settings.nic.timeout_action == TimeoutAction::Resend
        && timeouts > 0
        && (is_short || timeouts > cx.run_index.summary.drops.total()))
}

/// The change that spreads the traffic between these `pairs` of hosts evenly, unless it is even already.
fn collisions(cx: &Context, pairs: &FxHashSet<(u32, u32)>) -> Option<Removal> {
    let fabric = cx.fabric;
    let has_choice = |&(src, dst): &(u32, u32)| {
        cx.cuts.between(src, dst).into_iter().any(|cut| cx.cuts.links(cut).len() > 1)
    };
    let mut levelled = fabric.topology.clone();
    levelled.level_uplinks();
    let is_even =
        fabric.settings.routing.balance == Balance::AdaptivePacket && levelled == fabric.topology;
    let by_nics = pairs
        .iter()
        .any(|&(src, dst)| fabric.topology.ports_towards(NodeId(src), NodeId(dst)).count() > 1);
    let may_collide = (by_nics || !is_even) && pairs.iter().any(has_choice);
    may_collide.then_some(Removal::Collisions { by_nics })
}

/// The change that leaves only the load with this `tag`, unless the run has no other.
fn other_loads(cx: &Context, metric: Metric, tag: &str, job: Option<u32>) -> Option<Removal> {
    let (loads, described) = (&cx.fabric.loads, &cx.run_index.summary.loads);
    let (listed, generated): (Vec<_>, Vec<_>) =
        described.iter().partition(|it| it.kind == fabric_records::LoadKind::Flows);
    let has_tag = |load: &Load| {
        let own = generated.iter().find(|it| it.first_id == load.first_id.0);
        own.is_some_and(|own| cx.is_under(tag, Some(&own.tag)))
    };
    // A job and its checkpoints stay or go together.
    let family = |position: usize| match &loads[position].kind {
        LoadKind::Writes(Writes { starts: WriteStarts::Checkpoints(it), .. }) => it.job as usize,
        _ => position,
    };
    let kept = match job {
        Some(job) => BTreeSet::from([job as usize]),
        None => (0..loads.len()).filter(|&it| has_tag(&loads[it])).map(family).collect(),
    };
    let loads = Vec::from_iter((0..loads.len()).filter(|&it| !kept.contains(&family(it))));
    let mut kept_flows = vec![tag.to_owned()];
    if metric == Metric::VictimShare {
        kept_flows.push("control".to_owned());
    }
    let has_others = !loads.is_empty() || listed.iter().any(|it| !kept_flows.contains(&it.tag));
    has_others.then(|| Removal::OtherLoads { judged: tag.to_owned(), loads, kept_flows })
}

/// The schemes to try in place of the run's own. `pfc-only` never leaves a link idle, `credit` keeps an
/// incast's queue short and its shares equal, and `hpcc-pint` keeps every queue short on any routing.
pub(super) fn other_schemes(cx: &Context, metric: Metric) -> Vec<&'static str> {
    let is_lossy = cx.run_index.summary.drops.lossy + cx.run_index.summary.trimmed_packets > 0;
    let wants_short_queues =
        counts_congestion(metric) || matches!(metric, Metric::Fairness | Metric::FairnessMin);
    let first = if wants_short_queues || is_lossy { "credit" } else { "pfc-only" };
    let is_other = |name: &&str| AnyScheme::named(name).as_ref() != Some(&cx.fabric.scheme);
    [first, "hpcc-pint"].into_iter().filter(is_other).collect()
}
