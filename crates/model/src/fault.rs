//! Fault injection. A [`Fault`] describes a failure for the whole fabric, and each node turns the
//! list of faults into the [`FaultEvent`]s that affect it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, PortId, Priority};
use crate::timer_queue::TimerQueue;
use crate::topology::Topology;
use crate::units::{Duration, Rate, Time};

/// The most by which a fault may divide a link's rate. The timers of PFC and of the watchdog are those of
/// the link's own rate, and a much slower frame would make a healthy peer miss them.
pub const MAX_SLOWDOWN: f64 = 16.0;

/// The lowest rate at which a fault or PCIe may let a host send or receive.
pub const MIN_HOST_RATE: Rate = Rate::from_gbps(0.001);

/// A failure that lasts for an interval of simulated time. Faults may overlap.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When the fault begins. That is [`Time::NEVER`] if it has been [put off](crate::Fabric::put_off_faults_from).
    pub from: Time,
    /// When the fault ends, or [`Time::NEVER`] if it is permanent.
    pub until: Time,
    /// The node that fails or, if links fail, the node at one of their ends.
    pub node: NodeId,
    /// The kind of failure.
    pub kind: FaultKind,
}

/// What a [`Fault`] does to its node.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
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
    PauseStorm {
        /// The one priority that it pauses. `None` means all that are lossless.
        priority: Option<Priority>,
    },
    /// The node's links to one neighbour stay up, but run at a lower rate in both directions.
    SlowLink {
        /// The neighbour at the other end of the links.
        peer: NodeId,
        /// The port of the one link that is slow. `None` means all links to `peer`.
        port: Option<PortId>,
        /// The rate of each.
        rate: Rate,
    },
    /// The node's links to one neighbour stay up, but corrupt bits in both directions.
    BitErrors {
        /// The neighbour at the other end of the links.
        peer: NodeId,
        /// The port of the one link that has errors. `None` means all links to `peer`.
        port: Option<PortId>,
        /// The probability that a bit is wrong after error correction.
        ber: f64,
    },
    /// The host takes packets in no faster than this rate.
    SlowReceiver(Rate),
    /// The host gives its NIC data no faster than this rate.
    SlowSender(Rate),
}

/// The failures of a scenario's `[failures]` table, and the one that a run has.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FailurePlan {
    /// Every kind of failure.
    pub kinds: Vec<FailureKind>,
    /// The index of the run's own among them.
    pub drawn: usize,
    /// When that begins.
    pub at: Time,
    /// What a job loses if a failure ends it.
    pub restart: Duration,
}

/// One kind of failure in a whole fabric.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FailureKind {
    /// What to call it, such as "crash (leaves)".
    pub name: String,
    /// How often it strikes any part in a year.
    pub per_year: f64,
    /// How long it lasts.
    pub lasts: Duration,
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
    /// A fault begins that makes the node pause this priority at all its neighbours.
    StartStormOn(Priority),
    /// The fault of one `StartStorm` ends.
    EndStorm,
    /// The fault of one `StartStormOn` of this priority ends.
    EndStormOn(Priority),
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

    /// Returns whether the fault has begun and not ended at `time`.
    pub fn is_in_force(&self, time: Time) -> bool {
        (self.from..self.until).contains(&time)
    }

    /// Returns whether this fault takes down the link at `port` of `node`.
    pub fn cuts(&self, node: NodeId, port: PortId, topology: &Topology) -> bool {
        matches!(self.kind, FaultKind::LinkDown { .. } | FaultKind::Crash | FaultKind::Isolate)
            && self.strikes(node, port, topology)
    }

    /// Returns the share of its own rate that this fault leaves the link at `port` of `node`, if it slows it.
    pub(crate) fn share_of_rate(
        &self,
        node: NodeId,
        port: PortId,
        topology: &Topology,
    ) -> Option<f64> {
        let FaultKind::SlowLink { rate, .. } = self.kind else { return None };
        self.strikes(node, port, topology)
            .then(|| rate.ratio(topology.ports(node)[port.index()].cable.rate))
    }

    /// Returns whether this fault strikes the link at `port` of `node`, or a node at either of its ends.
    pub fn strikes(&self, node: NodeId, port: PortId, topology: &Topology) -> bool {
        let link = topology.ports(node)[port.index()];
        let ends = [(node, port, link.peer), (link.peer, link.peer_port, node)];
        ends.into_iter().any(|(near, near_port, far)| {
            let is_named = |(peer, port): (NodeId, Option<PortId>)| {
                peer == far && port.is_none_or(|port| port == near_port)
            };
            near == self.node && self.kind.links().is_none_or(is_named)
        })
    }
}

impl FaultKind {
    /// Returns the neighbour and the port that a fault of links names. A fault of a node has neither.
    pub fn links(self) -> Option<(NodeId, Option<PortId>)> {
        match self {
            Self::LinkDown { peer, port }
            | Self::SlowLink { peer, port, .. }
            | Self::BitErrors { peer, port, .. } => Some((peer, port)),
            Self::Crash | Self::Isolate | Self::Freeze | Self::PauseStorm { .. } => None,
            Self::SlowReceiver(_) | Self::SlowSender(_) => None,
        }
    }

    /// Returns whether it leaves every link and node in service, so that no route changes.
    pub fn only_degrades(self) -> bool {
        matches!(
            self,
            Self::SlowLink { .. }
                | Self::BitErrors { .. }
                | Self::SlowReceiver(_)
                | Self::SlowSender(_)
        )
    }

    /// Returns the rate of a slow receiver.
    pub fn receive_rate(self) -> Option<Rate> {
        if let Self::SlowReceiver(rate) = self { Some(rate) } else { None }
    }

    /// Returns the rate of a slow sender.
    pub fn send_rate(self) -> Option<Rate> {
        if let Self::SlowSender(rate) = self { Some(rate) } else { None }
    }
}

/// Returns time zero and each time at which one of these `faults` begins or ends, in order. With each is the least
/// figure among the faults that are then in force. No figure may be negative.
pub(crate) fn least_in_force(mut faults: Vec<(&Fault, f64)>) -> Vec<(Time, Option<f64>)> {
    let mut times = Vec::from_iter(faults.iter().flat_map(|(it, _)| [it.from, it.until]));
    times.push(Time::ZERO);
    times.sort_unstable();
    times.dedup();
    times.retain(|&time| time != Time::NEVER);
    faults.sort_by_key(|(it, _)| Reverse(it.from));
    // Numbers that are not negative have the order of their bits.
    let mut begun = BinaryHeap::new();
    let least_at = |time| {
        while let Some((fault, figure)) = faults.pop_if(|(it, _)| it.from <= time) {
            begun.push(Reverse((figure.to_bits(), fault.until)));
        }
        while begun.peek().is_some_and(|&Reverse((_, until))| until <= time) {
            begun.pop();
        }
        (time, begun.peek().map(|&Reverse((bits, _))| f64::from_bits(bits)))
    };
    times.into_iter().map(least_at).collect()
}

/// Both ends of each of some links.
pub type Ports = FxHashSet<(NodeId, PortId)>;

/// Returns the ports whose links the `faults` have cut `at` that time.
pub fn dead_ports(faults: &[Fault], at: Time, topology: &Topology) -> Ports {
    let mut dead = Ports::default();
    for fault in faults.iter().filter(|it| it.is_in_force(at)) {
        let ports = topology.port_ids(fault.node).zip(topology.ports(fault.node));
        for (port, link) in ports.filter(|&(port, _)| fault.cuts(fault.node, port, topology)) {
            dead.extend([(fault.node, port), (link.peer, link.peer_port)]);
        }
    }
    dead
}

/// Returns the neighbours between which all links are `dead`. Routes change only for those.
pub fn lost_neighbours(dead: &Ports, topology: &Topology) -> Vec<(NodeId, NodeId)> {
    let peer_at = |node, port: PortId| topology.ports(node)[port.index()].peer;
    let mut lost = Vec::from_iter(dead.iter().map(|&(node, port)| (node, peer_at(node, port))));
    lost.retain(|&(node, peer)| {
        topology.port_ids(node).all(|it| peer_at(node, it) != peer || dead.contains(&(node, it)))
    });
    lost
}

/// Returns the events that `faults` cause at `node`. Both ends of a link see it go down, and come
/// up again, at the same instant.
pub(crate) fn changes(
    faults: &[Fault],
    node: NodeId,
    topology: &Topology,
) -> TimerQueue<FaultEvent> {
    let mut changes = TimerQueue::default();
    for fault in faults.iter().filter(|it| it.from != Time::NEVER) {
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
            FaultKind::PauseStorm { priority: None } => {
                add(FaultEvent::StartStorm, Some(FaultEvent::EndStorm))
            }
            FaultKind::PauseStorm { priority: Some(it) } => {
                add(FaultEvent::StartStormOn(it), Some(FaultEvent::EndStormOn(it)))
            }
            FaultKind::LinkDown { .. } | FaultKind::Isolate => {}
            // Ports and NICs look these up by the time of each frame.
            FaultKind::SlowLink { .. } | FaultKind::BitErrors { .. } => {}
            FaultKind::SlowReceiver(_) | FaultKind::SlowSender(_) => {}
        }
    }
    changes
}
