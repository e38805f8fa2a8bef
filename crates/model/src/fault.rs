//! Failures that are part of an experiment, and what each means to one node.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PortId};
use crate::timer_queue::TimerQueue;
use crate::topology::Topology;
use crate::units::Time;

/// Something that is wrong for a while. Faults may overlap.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When it begins.
    pub from: Time,
    /// When it ends; [`Time::NEVER`] if it does not.
    pub until: Time,
    /// The node that it strikes, or one end of the links.
    pub node: NodeId,
    /// What it does.
    pub kind: FaultKind,
}

/// What a [`Fault`] does to its node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// Its links to another node are cut.
    LinkDown {
        /// The other node.
        peer: NodeId,
        /// Only the link at this port of the fault's node, instead of all that join the two.
        port: Option<PortId>,
    },
    /// It loses its links and everything that is not on its disk.
    Crash,
    /// All its links are cut. It keeps its state.
    Isolate,
    /// It stops forwarding and sending. Its ports still pause their peers as they fill.
    Freeze,
    /// It pauses all its peers without end.
    PauseStorm,
}

/// A change in a node's circumstances. Those of one instant come in this order, so that a fault
/// that begins as another ends leaves no gap.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FaultEvent {
    /// One more cause keeps the link at this port down.
    LinkDown(PortId),
    /// The node loses everything that is not on its disk.
    Crash,
    /// One more cause keeps the node frozen.
    Freeze,
    /// One more cause keeps it pausing its peers.
    StartStorm,
    /// Undoes a `StartStorm`.
    EndStorm,
    /// Undoes a `Freeze`.
    Unfreeze,
    /// Undoes a `Cut`.
    LinkUp(PortId),
}

impl Fault {
    /// Whether it takes down the link at `port` of `node`.
    fn cuts(&self, node: NodeId, port: PortId, topology: &Topology) -> bool {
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

/// What `faults` will do to `node`. Both ends of a link see it go and return at the same instant.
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
