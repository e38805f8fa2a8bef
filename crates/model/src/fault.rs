//! Fault injection. A [`Fault`] describes a failure for the whole fabric, and each node turns the
//! list of faults into the [`FaultEvent`]s that affect it.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PortId};
use crate::timer_queue::TimerQueue;
use crate::topology::Topology;
use crate::units::Time;

/// A failure that lasts for an interval of simulated time. Faults may overlap.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When the fault begins.
    pub from: Time,
    /// When the fault ends, or [`Time::NEVER`] if it is permanent.
    pub until: Time,
    /// The node that fails or, if links fail, the node at one of their ends.
    pub node: NodeId,
    /// The kind of failure.
    pub kind: FaultKind,
}

/// What a [`Fault`] does to its node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// The node's links to one neighbour go down.
    LinkDown {
        /// The neighbour at the other end of the links.
        peer: NodeId,
        /// The port, at the fault's node, of the one link that fails. `None` means all links to
        /// `peer`.
        port: Option<PortId>,
    },
    /// The node's links go down, and it loses all state that is not on its disk.
    Crash,
    /// All the node's links go down, but it keeps its state.
    Isolate,
    /// The node stops forwarding and sending. Its ports still send XOFF as their buffers fill.
    Freeze,
    /// The node sends XOFF to all its neighbours continuously.
    PauseStorm,
}

/// The beginning or the end of a fault, as one node sees it.
///
/// Faults may overlap, so a node counts beginnings and ends, and recovers when they balance. Events
/// of the same instant are handled in the order of these variants, with beginnings first, so a
/// fault that begins just as another ends leaves no gap.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FaultEvent {
    /// A fault begins that keeps the link at this port down.
    LinkDown(PortId),
    /// The node loses everything that is not on its disk.
    Crash,
    /// A fault begins that keeps the node frozen.
    Freeze,
    /// A fault begins that makes the node pause all its neighbours.
    StartStorm,
    /// The fault of one `StartStorm` ends.
    EndStorm,
    /// The fault of one `Freeze` ends.
    Unfreeze,
    /// The fault of one `LinkDown` at this port ends.
    LinkUp(PortId),
}

impl Fault {
    /// Returns whether a host with this fault makes no progress on its computation.
    pub(crate) fn stops_computation(&self) -> bool {
        matches!(self.kind, FaultKind::Crash | FaultKind::Freeze)
    }

    /// Returns whether this fault takes down the link at `port` of `node`.
    pub fn cuts(&self, node: NodeId, port: PortId, topology: &Topology) -> bool {
        let link = topology.ports(node)[port.index()];
        let ends = [(node, port, link.peer), (link.peer, link.peer_port, node)];
        ends.into_iter().any(|(near, near_port, far)| {
            near == self.node
                && match self.kind {
                    FaultKind::LinkDown { peer, port } => {
                        peer == far && port.is_none_or(|port| port == near_port)
                    }
                    FaultKind::Crash | FaultKind::Isolate => true,
                    FaultKind::Freeze | FaultKind::PauseStorm => false,
                }
        })
    }
}

/// Returns the events that `faults` cause at `node`. Both ends of a link see it go down, and come
/// up again, at the same instant.
pub(crate) fn changes(
    faults: &[Fault],
    node: NodeId,
    topology: &Topology,
) -> TimerQueue<FaultEvent> {
    let mut changes = TimerQueue::default();
    for fault in faults {
        let mut add = |begin, end: Option<FaultEvent>| {
            changes.add(fault.from, begin);
            if let Some(end) = end.filter(|_| fault.until != Time::NEVER) {
                changes.add(fault.until, end);
            }
        };
        let ports = (0..topology.ports(node).len() as u16).map(PortId);
        for port in ports.filter(|&port| fault.cuts(node, port, topology)) {
            add(FaultEvent::LinkDown(port), Some(FaultEvent::LinkUp(port)));
        }
        match fault.kind {
            _ if fault.node != node => {}
            FaultKind::Crash => add(FaultEvent::Crash, None),
            FaultKind::Freeze => add(FaultEvent::Freeze, Some(FaultEvent::Unfreeze)),
            FaultKind::PauseStorm => add(FaultEvent::StartStorm, Some(FaultEvent::EndStorm)),
            FaultKind::LinkDown { .. } | FaultKind::Isolate => {}
        }
    }
    changes
}
