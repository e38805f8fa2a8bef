//! Checks on frames and records that come from another program. Nodes and recorders trust the ids
//! in them, and use them as indexes.

use crate::control::{Control, PfcProbe};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::{Arrival, Frame, Kind, MessageTrailer, OutOfBandEvent, Packet, PacketExt};
use crate::record::{Ending, Event, Record, Waiting};
use crate::units::{Bytes, Time};
use crate::verbs::Payload;
use crate::{Experiment, ProgressCounters};

/// No run counts so far, and hundreds of such counts can be added up.
const MAX_COUNTED: u64 = u64::MAX >> 8;

impl Arrival {
    /// Whether it is for a port that exists, and names only what exists in `fabric`.
    pub fn is_well_formed(&self, fabric: &Fabric) -> bool {
        let topology = &fabric.topology;
        let exists = |node: NodeId| node.index() < topology.node_count();
        let has_port = |node, port: usize| exists(node) && port < topology.ports(node).len();
        let is_path = |probe: &PfcProbe| {
            !probe.path.is_empty()
                && probe.path.iter().all(|paused| has_port(paused.node, paused.port.index()))
        };
        let is_out_of_band = matches!(self.frame, Frame::OutOfBand(_));
        (if is_out_of_band {
            self.port == PortId::OUT_OF_BAND && self.at >= fabric.earliest_out_of_band_event()
        } else {
            has_port(self.node, self.port.index())
        }) && match &self.frame {
            Frame::Packet(packet) => {
                is_sound(packet, self.node, fabric) && is_stamped(packet, self.at)
            }
            Frame::Pfc(_) => true,
            Frame::Control(control) => match &**control {
                Control::Hello { .. } | Control::Alive | Control::KeepalivesStopped => true,
                Control::CreditRequest { priority, bytes }
                | Control::Credit { priority, bytes }
                | Control::CreditReturn { priority, still_wanted: bytes } => {
                    let is_lossless = fabric.settings.priorities.lossless.contains(*priority);
                    let is_escape = *priority == Priority::ESCAPE && !topology.is_host(self.node);
                    (is_lossless || is_escape) && *bytes <= Bytes::MAX_INPUT
                }
                Control::Probe(probe) => is_path(probe),
                Control::Cycle(cycle) => is_path(cycle) && cycle.path[0].node == self.node,
                Control::Lsa(advert) => (advert.lost.iter().chain([&advert.origin]))
                    .all(|&node| exists(node) && topology.is_routing_node(node)),
            },
            Frame::OutOfBand(event) => {
                topology.is_host(self.node)
                    && match &**event {
                        OutOfBandEvent::DependencyResolved(..) => true,
                        OutOfBandEvent::MessageAbandoned(trailer, _) => {
                            is_addressed(trailer, fabric)
                        }
                    }
            }
        }
    }
}

fn is_sound(packet: &Packet, at: NodeId, fabric: &Fabric) -> bool {
    let topology = &fabric.topology;
    if !topology.is_host(packet.src) || !topology.is_host(packet.dst) {
        return false;
    }
    // A smaller one would cross its next link sooner than the far end allows for.
    let smallest = fabric.settings.packet.smallest_frame();
    let least = if packet.kind == Kind::Data { fabric.data_header } else { smallest };
    let can_be_here = match topology.is_host(at) {
        true => packet.dst == at && packet.priority != Priority::ESCAPE,
        false => topology.leads_to(at, packet.dst),
    };
    let is_ext_sound = |ext: &PacketExt| {
        let fragment_fits = match ext.payload.as_deref() {
            Some(Payload::Fragment(fragment)) => {
                fragment.index < fragment.count && fragment.bytes.len() as u64 <= packet.frame().0
            }
            Some(Payload::Synthetic { .. }) | None => true,
        };
        fragment_fits
            && ext.skip_to <= Bytes::MAX_INPUT
            && ext.trailer.iter().all(|it| is_addressed(it, fabric))
    };
    can_be_here
        && (least..=fabric.largest_frame()).contains(&packet.frame())
        && packet.ttl <= Packet::INITIAL_TTL
        && packet.original_priority() != Priority::ESCAPE
        && match packet.kind {
            Kind::Data | Kind::Ack | Kind::Nak => packet.offset <= Bytes::MAX_INPUT,
            Kind::Cnp | Kind::Request => packet.offset == Bytes::ZERO,
            Kind::Grant => true,
        }
        && packet.ext.as_deref().is_none_or(is_ext_sound)
}

/// Whether it left before it arrives `at`, and switches wrote in it what a port could count.
fn is_stamped(packet: &Packet, at: Time) -> bool {
    let age = u64::from((at.as_nanos() as u32).wrapping_sub(packet.stamp));
    let mut hops = packet.telemetry.iter().flat_map(|telemetry| telemetry.hops());
    (packet.kind == Kind::Grant || age <= at.as_nanos())
        && hops.all(|hop| hop.sent.max(hop.queued).0 <= MAX_COUNTED)
}

/// Each message takes at least a byte of its stream, which bounds their numbers too.
fn is_addressed(trailer: &MessageTrailer, fabric: &Fabric) -> bool {
    trailer.sequence <= Bytes::MAX_INPUT.0
        && (fabric.has_dependencies || trailer.subscribers.is_empty())
        && trailer.subscribers.iter().all(|&host| fabric.topology.is_host(host))
}

impl Record {
    /// Whether it names only what exists in `experiment`, and so can be made into rows.
    pub fn is_well_formed(&self, experiment: &Experiment) -> bool {
        let topology = &experiment.fabric.topology;
        let exists = |node: NodeId| node.index() < topology.node_count();
        let has_port =
            |node, port: PortId| exists(node) && port.index() < topology.ports(node).len();
        let is_own = |port| has_port(self.node, port);
        let is_host = |node| topology.is_host(node);
        exists(self.node)
            && match self.event {
                Event::Ended { message, ending, .. } => {
                    is_host(self.node)
                        && is_host(message.dst)
                        && message.bytes <= Bytes::MAX_INPUT
                        && (message.tag.0 as usize) < experiment.tags.len()
                        && !matches!(ending, Ending::Unfinished(Waiting::ForResume(port)) if !is_own(port))
                }
                Event::Delivered { src, .. } | Event::Metered { src, .. } => is_host(src),
                Event::Dropped { port, .. }
                | Event::QueueSampled { port, .. }
                | Event::PortTotals { port, .. } => is_own(port),
                Event::PauseEnded { port, since, .. }
                | Event::WatchdogActed { port, since, .. } => is_own(port) && since <= self.at,
                Event::Watchdog { ref ports, .. } => {
                    ports.iter().all(|it| has_port(it.node, it.port))
                }
                Event::Blocked { ingress, egress, .. } => is_own(ingress) && is_own(egress),
                Event::BackedOff { .. } | Event::NodeTotals { .. } => true,
                // Only a replay has a tap, and it runs in one process.
                Event::FrameCaptured(_) => false,
            }
    }
}

impl ProgressCounters {
    /// Whether it can be added to others.
    pub fn is_plausible(&self) -> bool {
        let nodes = [
            self.busy_hosts,
            self.waiting_hosts,
            self.draining_hosts,
            self.nodes_with_pending_faults,
        ];
        let traffic =
            [self.out_of_band_events, self.transmissions, self.buffered.0, self.payload_sent.0];
        nodes.into_iter().chain(traffic).all(|count| count <= MAX_COUNTED)
    }
}
