//! Attributes the time for which a port was paused to where the pauses began.

use std::collections::BTreeMap;

use fabric_measure::units::{GigabitsPerSecond, Nanos};
use fabric_records::Tier;

use super::Context;
use super::costs::Costs;
use super::failures::latest_fault;
use super::outages::describe;
use super::transfer::Transfer;
use crate::Cause;
use crate::keys::{EgressQueue, PortKey, Span};
use crate::pause_trees::{PauseRoot, PauseTree};
use crate::run_index::Port;

/// What an episode of pauses began with.
pub(super) enum RootKind {
    /// More came for this port than its link carries.
    Overload(Port),
    /// This host takes data in slowly. The sentence says how slowly.
    SlowReceiver(u32, String),
    /// The cause is the same whatever traffic the pauses hold up.
    Other(Cause, String),
}

impl RootKind {
    pub fn of(cx: &Context, tree: &PauseTree) -> Self {
        let untraced =
            || Self::Other(Cause::Unknown, "The pauses could not be traced to an origin.".into());
        let Some(port) = cx.run_index.link(tree.origin.0).map(|link| link.port) else {
            return untraced();
        };
        match tree.root {
            PauseRoot::Queue(_) => Self::Overload(port),
            PauseRoot::Cycle => {
                let at = Nanos::from(tree.span.from_ns);
                let deadlock = format!(
                    "At {at}, paused ports began to wait for each other in a cycle through {port}."
                );
                match latest_fault(cx.run_index, tree.span.from_ns) {
                    Some(fault) => Self::Other(
                        Cause::Fault,
                        format!("{} {deadlock}", describe(fault, cx.run_index)),
                    ),
                    None => Self::Other(Cause::Pauses, deadlock),
                }
            }
            PauseRoot::Peer(_) => {
                match cx.run_index.hang_of(port.peer, tree.origin.1, tree.span).or_else(|| {
                    cx.run_index.fault_of(
                        port.peer,
                        fabric_records::FaultKind::SlowReceiver,
                        tree.span,
                    )
                }) {
                    Some(fault) => Self::Other(Cause::Fault, describe(fault, cx.run_index)),
                    None if port.peer_tier == Tier::Host => slow_receiver(cx, port.peer)
                        .map_or_else(untraced, |it| Self::SlowReceiver(port.peer, it)),
                    None => untraced(),
                }
            }
        }
    }
}

/// Says how slowly `host` takes data in, if it is slow.
pub(super) fn slow_receiver(cx: &Context, host: u32) -> Option<String> {
    let rate = cx.fabric.receive_rate(fabric_model::ids::NodeId(host))?;
    let host = cx.node(host);
    Some(format!("{host} takes data in at only {}.", GigabitsPerSecond(rate.as_bps() / 1e9)))
}

/// For how long `egress` was paused during `span` by each episode. `None` stands for the pauses
/// that could not be traced.
pub(super) fn paused_by<'a>(
    cx: &Context<'a>,
    egress: EgressQueue,
    span: Span,
) -> Vec<(Option<&'a PauseTree>, u64)> {
    let mut by_tree = BTreeMap::new();
    for (position, paused) in cx.run_index.pauses.during(egress, span) {
        let tree = cx.pause_trees.tree_of(position);
        let (_, time_ns) = by_tree.entry(tree.map(|it| it.number)).or_insert((tree, 0));
        *time_ns += paused.overlap_ns(span);
    }
    by_tree.into_values().collect()
}

/// The time for which `port_key` was paused during a transfer. Pauses that began at a port for
/// which `is_own` holds are left out: they only move the queue of the transfer's own bottleneck
/// upstream.
pub(super) fn of_transfer(
    cx: &Context,
    transfer: &Transfer,
    port_key: PortKey,
    is_own: impl Fn(Port) -> bool,
) -> Costs {
    let message = &transfer.message;
    let ack_priority = cx.fabric.settings.nic.ack_priority.filter(|_| transfer.is_ack);
    let priority = ack_priority.map_or(message.priority, u8::from);
    let mut costs = Costs::default();
    for (tree, time_ns) in paused_by(cx, (port_key, priority), transfer.span) {
        let held_up = |origin: String| {
            let port =
                cx.run_index.link(port_key).map(|link| link.port.to_string()).unwrap_or_default();
            let (src, dst) = cx.pair(transfer.hosts());
            // The records do not say which of their possible paths the ACKs took.
            let place = match transfer.is_ack {
                true => format!("On a path that ACKs can take from {src} back to {dst}"),
                false => format!("On the way from {src} to {dst}"),
            };
            format!(
                "{place}, {port} was paused for {} out of {}. {origin}",
                Nanos::from(time_ns),
                Nanos::from(transfer.span.length_ns())
            )
        };
        let time_ns = time_ns as f64;
        match tree.map(|tree| RootKind::of(cx, tree)) {
            Some(RootKind::Overload(port)) if is_own(port) => {}
            Some(RootKind::Overload(port)) => costs.add(Cause::Pauses, time_ns, || {
                let traffic = if transfer.is_ack { "those ACKs do" } else { "this traffic does" };
                held_up(format!("The pauses began at {port}, which {traffic} not cross."))
            }),
            Some(RootKind::SlowReceiver(host, slowness)) => {
                let job = cx.job_of(message.id);
                if [message.src, message.dst].contains(&host)
                    || job.is_some_and(|(load, ..)| load.hosts.iter().any(|it| it.0 == host))
                {
                    costs.add(Cause::SlowReceiver, time_ns, || slowness);
                } else {
                    costs.add(Cause::Pauses, time_ns, || {
                        held_up(format!(
                            "The pauses began at a receiver of other traffic. {slowness}"
                        ))
                    });
                }
            }
            Some(RootKind::Other(cause, origin)) => costs.add(cause, time_ns, || held_up(origin)),
            None => costs.add(Cause::Unknown, time_ns, || {
                held_up("The pauses could not be traced to an origin.".into())
            }),
        }
    }
    costs
}
