//! What happens to a frame between the link and the device: packet capture, and random loss.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::link_errors::LinkErrors;
use crate::packet::{Arrival, Frame, Kind};
use crate::record::Event;
use crate::tap::{CapturedFrame, Headers};

/// Captures or drops the frames that arrive at one node. A node with no captured or lossy link has
/// no filter, so it pays only for testing an `Option`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct IngressFilter {
    tapped: Option<PortId>,
    errors: Option<LinkErrors>,
}

impl IngressFilter {
    pub fn of(node: NodeId, fabric: &Fabric) -> Option<Self> {
        let ends = fabric.tap.into_iter().flat_map(|(near, port)| {
            let link = fabric.topology.ports(near)[port.index()];
            [(near, port), (link.peer, link.peer_port)]
        });
        let tapped = ends.filter(|&(end, _)| end == node).map(|(_, port)| port).next_back();
        let errors = LinkErrors::of(node, fabric);
        (tapped.is_some() || errors.is_some()).then_some(Self { tapped, errors })
    }

    /// See [`crate::Node::adopt_faults`].
    pub fn adopt_faults(&mut self, node: NodeId, fabric: &Fabric) {
        self.errors.iter_mut().for_each(|errors| errors.adopt_faults(node, fabric));
    }

    /// Returns whether the link has corrupted `arrival`. A capture records the frame either way.
    pub fn should_drop(&mut self, arrival: &Arrival, cx: &mut Context<'_>) -> bool {
        if self.tapped == Some(arrival.port)
            && let Some(frame) = capture(arrival, cx.fabric)
        {
            cx.record(Event::FrameCaptured(Box::new(frame)));
        }
        self.errors.as_mut().is_some_and(|errors| errors.should_drop(arrival, cx))
    }
}

/// Copies what a packet capture shows of a frame, so that captures need not know the layout of
/// `Packet`. Returns `None` for an out-of-band event, which is on no link.
fn capture(arrival: &Arrival, fabric: &Fabric) -> Option<CapturedFrame> {
    let packet = match &arrival.frame {
        Frame::Packet(packet) => packet,
        Frame::Pfc(pfc) => {
            return Some(CapturedFrame::Pfc { pause: pfc.pause, resume: pfc.resume });
        }
        Frame::Control(_) => return Some(CapturedFrame::Control),
        Frame::OutOfBand(_) => return None,
    };
    let sender = match packet.kind {
        Kind::Data | Kind::Request | Kind::Trimmed => packet.src,
        Kind::Ack | Kind::Nak | Kind::Cnp | Kind::Grant | Kind::TrimNack => packet.dst,
    };
    Some(CapturedFrame::Packet(Headers {
        kind: packet.kind,
        src: packet.src,
        dst: packet.dst,
        qp: fabric.qp_number(sender, packet.qp),
        entropy: packet.entropy,
        offset: packet.offset,
        frame: packet.frame(),
        priority: packet.priority,
        ttl: packet.ttl,
        is_marked: packet.is_marked,
        ack_request: packet.ack_request,
        is_probe: packet.probe().is_some(),
    }))
}
