//! What a capture on one link would show. A tap only watches: it changes nothing in a run.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::link_errors::LinkErrors;
use crate::packet::{Arrival, Frame, Kind};
use crate::record::Event;
use crate::units::Bytes;

/// A frame that has crossed the tapped link.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Sighting {
    /// From one host to another.
    Packet(Headers),
    /// An 802.1Qbb frame.
    Pfc {
        /// The priorities that are to stop.
        pause: PrioritySet,
        /// Those that may go on.
        resume: PrioritySet,
    },
    /// What neighbours tell each other about links, routes and long pauses.
    Control,
}

/// What a packet's headers say.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Headers {
    /// What it is for.
    pub kind: Kind,
    /// The host that sent it.
    pub src: NodeId,
    /// The host that it is for.
    pub dst: NodeId,
    /// As [`Fabric::connection_number`] gives it, the same in both directions.
    pub connection: u64,
    /// The UDP source port.
    pub entropy: u16,
    /// Data: where it starts in the connection's stream. ACK or NAK: what the receiver wants next.
    pub offset: Bytes,
    /// The whole frame, without preamble and gap.
    pub frame: Bytes,
    /// The class that it travels in on this link.
    pub priority: Priority,
    /// How many more switches it may cross.
    pub ttl: u8,
    /// Data: a switch marked it. ACK: the data was marked.
    pub is_marked: bool,
}

/// What is done to a node's arrivals before it sees them. Most nodes have nothing, and pay one
/// test for it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Inspection {
    tapped: Option<PortId>,
    errors: Option<LinkErrors>,
}

impl Inspection {
    pub fn of(node: NodeId, fabric: &Fabric) -> Option<Self> {
        let ends = fabric.tap.into_iter().flat_map(|(near, port)| {
            let link = fabric.topology.ports(near)[port.index()];
            [(near, port), (link.peer, link.peer_port)]
        });
        let tapped = ends.filter(|&(end, _)| end == node).map(|(_, port)| port).next_back();
        let errors = LinkErrors::of(node, fabric);
        (tapped.is_some() || errors.is_some()).then_some(Self { tapped, errors })
    }

    /// Whether `arrival` is lost on its link. The tap sees it either way.
    pub fn spoil(&mut self, arrival: &Arrival, cx: &mut Context<'_>) -> bool {
        if self.tapped == Some(arrival.port)
            && let Some(sighting) = sight(arrival, cx.fabric)
        {
            cx.record(Event::Sighted(Box::new(sighting)));
        }
        self.errors.as_mut().is_some_and(|errors| errors.spoil(arrival, cx))
    }
}

/// All that captures know of how frames are laid out in memory.
fn sight(arrival: &Arrival, fabric: &Fabric) -> Option<Sighting> {
    let packet = match &arrival.frame {
        Frame::Packet(packet) => packet,
        Frame::Pfc(pfc) => return Some(Sighting::Pfc { pause: pfc.pause, resume: pfc.resume }),
        Frame::Control(_) => return Some(Sighting::Control),
        Frame::Notice(_) => return None,
    };
    let sender = match packet.kind {
        Kind::Data | Kind::Request => packet.src,
        Kind::Ack | Kind::Nak | Kind::Cnp | Kind::Grant => packet.dst,
    };
    Some(Sighting::Packet(Headers {
        kind: packet.kind,
        src: packet.src,
        dst: packet.dst,
        connection: fabric.connection_number(sender, packet.connection),
        entropy: packet.entropy,
        offset: packet.offset,
        frame: packet.frame(),
        priority: packet.priority,
        ttl: packet.ttl,
        is_marked: packet.is_marked,
    }))
}
