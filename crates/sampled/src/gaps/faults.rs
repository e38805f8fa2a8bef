//! What the fluid model leaves out of each kind of fault.
//!
//! A link that goes down loses the packets on it, and routes can loop until they have converged. Whose packets those are is
//! luck, so not even a window rules a timeout out. But the settings bound what that can cost.

use fabric_measure::estimates::FLUID_TAIL_ERROR;
use fabric_model::Fabric;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::NodeId;
use fabric_model::topology::Tier;
use fabric_model::units::{Duration, Time};
use fabric_records::Effect;
use itertools::Itertools;

use super::usage::Usage;
use super::{ANY_SPEED, Gaps};
use crate::span::Span;

/// The time after a link has gone down or come back, for which traffic can stand still.
#[derive(Clone, Copy)]
pub(crate) struct Stall {
    at: Time,
    /// How long routes can be stale. The fluid model has about this much of the stall.
    pub stale: Duration,
    /// How long the watchdog can take to break a cycle of pauses that those routes have made.
    locked: Duration,
}

impl Stall {
    /// Returns the longest stall of a QP with this `rto`, whose last packet is lost at the last moment.
    pub fn span(self, rto: Duration) -> Span {
        Span { from: self.at, until: self.at + self.stale + self.locked + rto }
    }
}

fn cuts_links(fault: &Fault) -> bool {
    match fault.kind {
        FaultKind::LinkDown { peer: _, port: _ } | FaultKind::Crash | FaultKind::Isolate => true,
        FaultKind::SlowLink { peer: _, port: _, rate: _ } => false,
        // The fluid model refuses these.
        FaultKind::Freeze
        | FaultKind::PauseStorm
        | FaultKind::BitErrors { peer: _, port: _, ber: _ } => false,
    }
}

fn ends_of(fault: &Fault) -> impl Iterator<Item = NodeId> {
    [fault.node].into_iter().chain(fault.kind.links().map(|it| it.0))
}

/// Returns the longest timeout of any QP of the run.
fn longest_rto(fabric: &Fabric, usage: &Usage) -> Duration {
    usage.observed.timers.iter().map(|it| it.rto).max().unwrap_or(fabric.settings.nic.rto)
}

/// Returns the stalls of the faults that packets can meet, each with its fault. A packet run can last longer than the
/// fluid pass, and each stall lengthens it further.
fn stalls_by_fault<'a>(fabric: &'a Fabric, usage: &Usage) -> Vec<(Stall, &'a Fault)> {
    let (settings, rto) = (&fabric.settings, longest_rto(fabric, usage));
    let is_idle_host = |node| {
        fabric.topology.is_host(node)
            && fabric.topology.domain_of(node).is_none()
            && !usage.busy_nodes.contains(&node)
    };
    let faults = fabric.faults.iter().filter(|it| cuts_links(it) && !ends_of(it).any(is_idle_host));
    let changes = faults.flat_map(|it| [(it.from, it), (it.until, it)]).sorted_by_key(|it| it.0);
    // No packet meets a link that is down from the start, if the routes know of that at once.
    let changes =
        changes.filter(|it| it.0 > Time::ZERO || settings.routing.reconvergence > Duration::ZERO);
    let can_lock = !settings.priorities.lossless.is_empty();
    let locked = if can_lock { settings.watchdog.time_to_act() } else { Duration::ZERO };
    let mut end = Time::ZERO + usage.end.elapsed().scaled(FLUID_TAIL_ERROR);
    let stalls = changes.map_while(|(at, fault)| {
        let stall = Some(Stall { at, stale: settings.routing.reconvergence, locked })
            .filter(|_| at < end)?;
        end = end + stall.span(rto).length();
        Some((stall, fault))
    });
    stalls.collect()
}

/// Returns the stalls that packets can meet.
pub(crate) fn stalls(fabric: &Fabric, usage: &Usage) -> Vec<Stall> {
    stalls_by_fault(fabric, usage).into_iter().map(|it| it.0).collect()
}

pub(super) fn find(fabric: &Fabric, usage: &Usage, gaps: &mut Gaps) {
    let (settings, stalls) = (&fabric.settings, stalls_by_fault(fabric, usage));
    gaps.add_if(
        settings.max_paths_at_once() > 1.0 && sprays_unevenly(fabric, usage),
        "packets are sprayed over paths of unequal capacity or delay, which the fluid model merges",
        ANY_SPEED,
    );
    let strikes_hosts = |fault: &Fault| {
        ends_of(fault).any(|it| fabric.topology.is_host(it))
            || (fault.kind.links().is_none() && fabric.topology.tier(fault.node) == Tier::Leaf)
    };
    gaps.add_if(
        usage.observed.has_disconnected || stalls.iter().any(|it| strikes_hosts(it.1)),
        "a fault cuts hosts off, and luck decides how many timeouts that costs",
        &[Effect::Worse, Effect::Better, Effect::Drops, Effect::Undelivered],
    );
    if stalls.is_empty() {
        return;
    }
    let total = |rto| stalls.iter().map(|it| it.0.span(rto).length()).sum::<Duration>();
    let stall = Effect::Stall {
        longer_ns: total(longest_rto(fabric, usage)).as_nanos(),
        shorter_ns: stalls.iter().map(|it| it.0.stale.as_nanos()).sum(),
        count: Some(stalls.len() as u64),
    };
    let reason = "a link that fails loses packets, and luck decides whether they cost a timeout";
    gaps.add_if(true, reason, &[stall, Effect::Drops]);
    let reason = "routes can loop after a fault, which they never do in the fluid model";
    let can_lock = !settings.priorities.lossless.is_empty();
    gaps.add_if(can_lock, reason, &[Effect::Deadlocks, Effect::Pauses]);
    let lacks_room = fabric.worst_headroom_shortfall(|it| it.own.or(it.pool)).is_some()
        || settings.switch.queue_limit.is_some()
        || usage
            .observed
            .priorities
            .iter()
            .any(|&it| !settings.priorities.lossless.contains(it) && !settings.trims(it));
    gaps.add_if(lacks_room, reason, super::ANY_OVERFLOW);
    let may_give_up = usage.observed.timers.iter().any(|it| total(it.rto) >= it.give_up_after);
    gaps.add_if(
        may_give_up || (can_lock && !settings.watchdog.is_on()),
        "a fault can stall a QP until it gives up",
        &[Effect::Worse, Effect::Undelivered],
    );
}

/// The fluid model spreads sprayed bytes rightly if whole switches are missing, or all the links between one pair of them.
fn sprays_unevenly(fabric: &Fabric, usage: &Usage) -> bool {
    let of_links =
        || fabric.faults.iter().filter(|it| it.kind.links().is_some() && it.from < usage.end);
    let is_partial = |fault: &Fault| !matches!(fault.kind, FaultKind::LinkDown { port: None, .. });
    let in_order = of_links().sorted_by_key(|it| it.from);
    usage.observed.sprays_unevenly
        || of_links().any(is_partial)
        || in_order.tuple_windows().any(|(first, next)| next.from < first.until)
}
