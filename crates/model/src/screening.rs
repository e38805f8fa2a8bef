//! Checks on frames that come from another program. Nodes trust the ids in a frame, and use them
//! as indexes.

use crate::control::{Control, Probe};
use crate::fabric::Fabric;
use crate::ids::{NodeId, Priority};
use crate::packet::{Annex, Arrival, Frame, Kind, Packet};
use crate::parcel::Cargo;
use crate::units::Bytes;

impl Arrival {
    /// Whether it is for a port that exists, and names only what exists in `fabric`.
    pub fn is_well_formed(&self, fabric: &Fabric) -> bool {
        let topology = &fabric.topology;
        let exists = |node: NodeId| node.index() < topology.node_count();
        let has_port = |node, port: usize| exists(node) && port < topology.ports(node).len();
        let is_trail = |probe: &Probe| {
            !probe.trail.is_empty()
                && probe.trail.iter().all(|paused| has_port(paused.node, paused.port.index()))
        };
        has_port(self.node, self.port.index())
            && match &self.frame {
                Frame::Packet(packet) => is_sound(packet, self.node, fabric),
                Frame::Pfc(_) => true,
                Frame::Control(control) => match &**control {
                    Control::Hello { .. } | Control::Alive | Control::Silence => true,
                    Control::Probe(probe) => is_trail(probe),
                    Control::Cycle(cycle) => is_trail(cycle) && cycle.trail[0].node == self.node,
                    Control::Advert(advert) => (advert.lost.iter().chain([&advert.origin]))
                        .all(|&node| exists(node) && topology.is_anchor(node)),
                },
                Frame::Notice(_) => false,
            }
    }
}

fn is_sound(packet: &Packet, at: NodeId, fabric: &Fabric) -> bool {
    let topology = &fabric.topology;
    if !topology.is_host(packet.src) || !topology.is_host(packet.dst) {
        return false;
    }
    let least = if packet.kind == Kind::Data { fabric.data_header } else { Bytes(1) };
    let can_be_here = match topology.is_host(at) {
        true => packet.dst == at && packet.priority != Priority::ESCAPE,
        false => topology.leads_to(at, packet.dst),
    };
    let is_annex_sound = |annex: &Annex| {
        let mut watchers = annex.envelope.iter().flat_map(|envelope| &envelope.watchers);
        let slice_fits = match annex.cargo.as_deref() {
            Some(Cargo::Slice(slice)) => {
                slice.number < slice.count && slice.bytes.len() as u64 <= packet.frame().0
            }
            Some(Cargo::Load(_)) | None => true,
        };
        slice_fits && annex.skip_to <= Bytes::LARGEST && watchers.all(|&it| topology.is_host(it))
    };
    can_be_here
        && (least..=fabric.largest_frame()).contains(&packet.frame())
        && packet.ttl <= Packet::FULL_TTL
        && packet.own_priority() != Priority::ESCAPE
        && (packet.kind == Kind::Grant || packet.offset <= Bytes::LARGEST)
        && packet.annex.as_deref().is_none_or(is_annex_sound)
}
