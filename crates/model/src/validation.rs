//! Validation of frames, records and counters that come from another process or from a checkpoint.
//!
//! Nodes and the engine trust the ids and sizes in these, and use them as indexes. So anything from
//! outside must pass these checks first, or a corrupt message could cause a panic or a wrong
//! result.

use crate::control::{Control, PfcProbe};
use crate::device::ProgressCounters;
use crate::experiment::Experiment;
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, PortId, Priority};
use crate::packet::{
    Arrival, Frame, Kind, MessageTrailer, OutOfBandEvent, Packet, PacketExt, TransferEvent,
    TransferStep,
};
use crate::record::{Ending, Event, OperationRecord, PathUse, Record, Waiting};
use crate::units::{Bytes, Time};
use crate::workload::LoadKind;

/// The largest counter that is accepted. No real run reaches it, and hundreds of such counters can
/// be added without overflow.
const MAX_COUNTED: u64 = u64::MAX >> 8;

impl Arrival {
    /// Returns whether a node can safely be given this arrival: it is for a port that exists, it
    /// names only nodes that exist in `fabric`, and its sizes and times are possible.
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
            self.port == PortId::OUT_OF_BAND
        } else {
            has_port(self.node, self.port.index())
        }) && match &self.frame {
            Frame::Packet(packet) => {
                is_valid_packet(packet, self.node, fabric)
                    && has_valid_timestamp_and_int(packet, self.at)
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
                Control::CreditsFreed { up_to: counts, .. }
                | Control::CreditsSpent { spent: counts, .. } => {
                    let lossless = fabric.settings.priorities.lossless;
                    fabric.settings.uses_cbfc()
                        && counts
                            .iter()
                            .all(|&(it, count)| lossless.contains(it) && count <= MAX_COUNTED)
                }
                Control::Probe(probe) => is_path(probe),
                Control::Cycle(cycle) => is_path(cycle) && cycle.path[0].node == self.node,
                Control::Lsa(advert) => (advert.lost.iter().chain([&advert.origin]))
                    .all(|&node| exists(node) && topology.is_routing_node(node)),
            },
            Frame::OutOfBand(event) => {
                let is_due = self.at >= fabric.earliest_out_of_band_event();
                topology.is_host(self.node)
                    && match &**event {
                        OutOfBandEvent::DependencyResolved(..) => is_due,
                        // A run with coarse units stays in one process, which leaves only clear-to-sends.
                        OutOfBandEvent::UnitEnded(outcome) => {
                            outcome.id.is_clear_to_send()
                                && outcome.slices == 1
                                && topology.domain_of(self.node).is_some()
                        }
                        OutOfBandEvent::MessageAbandoned(trailer, _)
                        | OutOfBandEvent::MessageAcked(trailer) => {
                            is_due && is_valid_trailer(trailer, fabric)
                        }
                        OutOfBandEvent::Transfer(event) => {
                            is_valid_transfer(event, self.node, fabric)
                        }
                    }
            }
        }
    }
}

fn is_valid_transfer(event: &TransferEvent, at: NodeId, fabric: &Fabric) -> bool {
    fabric.topology.share_domain(event.from, at)
        && match &event.step {
            TransferStep::Begin { trailer, bytes, .. } => {
                *bytes <= Bytes::MAX_INPUT && is_valid_trailer(trailer, fabric)
            }
            TransferStep::Abandon { trailer, .. } => is_valid_trailer(trailer, fabric),
            TransferStep::End | TransferStep::Ack(_) => true,
        }
}

fn is_valid_packet(packet: &Packet, at: NodeId, fabric: &Fabric) -> bool {
    let topology = &fabric.topology;
    if !topology.is_host(packet.src) || !topology.is_host(packet.dst) {
        return false;
    }
    // A smaller frame would cross its next link in less than the lookahead.
    let smallest = fabric.settings.packet.smallest_frame();
    let min_size = if packet.kind == Kind::Data { fabric.data_header } else { smallest };
    let can_be_here = match topology.is_host(at) {
        true => (packet.dst == at || packet.is_on_detour()) && packet.priority != Priority::ESCAPE,
        false => topology.leads_to(at, packet.dst),
    };
    let is_valid_ext = |ext: &PacketExt| {
        let fragment_fits = ext.payload.as_deref().is_none_or(|fragment| {
            fragment.index < fragment.count && fragment.bytes.len() as u64 <= packet.frame().0
        });
        fragment_fits
            && ext.skip_to <= Bytes::MAX_INPUT
            && ext.trailer.iter().all(|it| is_valid_trailer(it, fabric))
    };
    can_be_here
        && (min_size..=fabric.largest_frame()).contains(&packet.frame())
        && packet.ttl <= Packet::INITIAL_TTL
        && packet.original_priority() != Priority::ESCAPE
        && match packet.kind {
            Kind::Data | Kind::Ack | Kind::Nak => packet.offset <= Bytes::MAX_INPUT,
            Kind::Cnp | Kind::Request => packet.offset == Bytes::ZERO,
            Kind::Grant => true,
            Kind::Trimmed => packet.offset <= Bytes::MAX_INPUT && packet.is_valid_trimmed(fabric),
            Kind::TrimNack => packet.offset <= Bytes::MAX_INPUT && packet.trim_info().is_some(),
        }
        && packet.ext.as_deref().is_none_or(is_valid_ext)
}

impl Packet {
    /// Returns whether a switch of `fabric` could have made this trimmed packet: it has the size and
    /// the priority of one, was a data frame before, and has nothing left that a receiver could
    /// deliver.
    pub(crate) fn is_valid_trimmed(&self, fabric: &Fabric) -> bool {
        let settings = &fabric.settings.switch.trimming;
        let (Some(ext), Some(trim)) = (&self.ext, self.trim_info()) else { return false };
        let original = Bytes(trim.original_frame_bytes.into());
        settings.enabled
            && self.priority == settings.priority
            && (fabric.data_header..=fabric.largest_frame()).contains(&original)
            && self.frame() == original.min(settings.size)
            && ext.trailer.is_none()
            && ext.payload.is_none()
    }
}

/// Returns whether the packet's timestamp is no later than its arrival time `at`, and its INT holds
/// only counts that a port could have reached.
fn has_valid_timestamp_and_int(packet: &Packet, at: Time) -> bool {
    let age = packet.age(at).as_nanos();
    let mut hops = packet.telemetry.iter().flat_map(|telemetry| telemetry.hops());
    (packet.kind == Kind::Grant || age <= at.as_nanos())
        && hops.all(|hop| hop.sent.max(hop.queued).0 <= MAX_COUNTED)
}

/// Returns whether a trailer's sequence number and subscribers are possible. Each message takes at
/// least one byte of its QP's stream, so the limit on offsets bounds sequence numbers too.
fn is_valid_trailer(trailer: &MessageTrailer, fabric: &Fabric) -> bool {
    trailer.sequence <= Bytes::MAX_INPUT.0
        && (fabric.has_dependencies || trailer.subscribers.is_empty())
        && trailer.subscribers.iter().all(|&host| fabric.topology.is_host(host))
}

impl Record {
    /// Returns whether this record names only nodes, ports and tags that exist in `experiment`, so
    /// that it can safely be turned into rows.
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
                Event::SlicesEnded(ref slices) => {
                    is_host(self.node)
                        && is_host(slices.first.dst)
                        && (slices.first.tag.0 as usize) < experiment.tags.len()
                        && (1..=MAX_COUNTED).contains(&slices.count)
                        && slices.first.bytes <= Bytes::MAX_INPUT
                }
                Event::Tallied(ref tallied) => {
                    tallied.collectives.iter().all(|it| it.slices <= MAX_COUNTED)
                }
                Event::TalliedEarlier { .. } | Event::Misdelivered { .. } => is_host(self.node),
                Event::Delivered { src, .. } | Event::Metered { src, .. } => is_host(src),
                Event::QpTraced { dst, ref samples, .. } => {
                    let mut values = samples.iter().flat_map(|sample| &sample.changed);
                    is_host(dst) && values.all(|(_, value)| value.is_finite())
                }
                Event::OperationEnded(ref operation) => operation.is_well_formed(self, experiment),
                Event::Dropped { port, .. }
                | Event::QueueSampled { port, .. }
                | Event::QpMoved { port, .. }
                | Event::ArrivalsDiscarded { port, .. }
                | Event::PortTotals { port, .. } => is_own(port),
                Event::PauseEnded { port, since, .. }
                | Event::WatchdogActed { port, since, .. } => is_own(port) && since <= self.at,
                Event::Watchdog { ref ports, .. } => {
                    ports.iter().all(|it| has_port(it.node, it.port))
                }
                Event::PathUsed(PathUse { src, ingress, egress, from, until, bytes, .. }) => {
                    is_host(src)
                        && ingress.last_index().max(egress.last_index())
                            < topology.ports(self.node).len()
                        && from <= until.min(self.at)
                        && until - from <= PathUse::MAX_SPAN
                        && bytes <= Bytes::MAX_INPUT
                }
                Event::Trimmed(trims) => {
                    is_own(trims.port) && trims.from <= trims.until && trims.until <= self.at
                }
                Event::XoffSent { port, egress, .. } => {
                    is_own(port) && egress.last_index() < topology.ports(self.node).len()
                }
                Event::Blocked { ingress, egress, .. } => is_own(ingress) && is_own(egress),
                Event::Posted { dst, .. } => is_host(self.node) && is_host(dst),
                Event::Held { since, .. } => since <= self.at,
                Event::Cleared { first, .. } => first.0 < MessageId::COLLECTIVE_LIMIT,
                Event::Unlisted { tag, messages } => {
                    (tag.0 as usize) < experiment.tags.len() && messages <= MAX_COUNTED
                }
                Event::BackedOff { .. } | Event::NodeTotals { .. } => true,
                // Frames are captured only in a replay, which runs in a single process.
                Event::FrameCaptured(_) => false,
            }
    }
}

impl OperationRecord {
    /// Returns whether this is an operation of a rank on the node that made `record`, and whether its
    /// times are in order.
    fn is_well_formed(&self, record: &Record, experiment: &Experiment) -> bool {
        let Some(load) = experiment.fabric.loads.get(self.load as usize) else { return false };
        let LoadKind::Job(job) = &load.kind else { return false };
        let exists = |index: u32| (index as usize) < job.programs().of(self.rank).ops.len();
        load.hosts.get(self.rank as usize) == Some(&record.node)
            && self.iteration < job.iterations
            && exists(self.index)
            && self.waited_for.is_none_or(exists)
            && [self.ready, self.began, Some(record.at)].into_iter().flatten().is_sorted()
    }
}

impl ProgressCounters {
    /// Returns whether these counters are small enough to be added to others without overflow.
    pub fn is_plausible(&self) -> bool {
        let nodes = [
            self.busy_hosts,
            self.waiting_hosts,
            self.draining_hosts,
            self.nodes_with_pending_faults,
        ];
        let traffic = [self.out_of_band_events, self.transmissions, self.buffered.0, self.work.0];
        nodes.into_iter().chain(traffic).all(|count| count <= MAX_COUNTED)
    }
}
