//! One message's part of a critical path, and what that would take on an empty fabric.

use fabric_measure::delivered_ns;
use fabric_model::ids::NodeId;
use fabric_model::units::Bytes;
use fabric_records::{Error, MessageRow};
use itertools::Itertools;
use smallvec::SmallVec;

use super::Context;
use super::cuts::Cut;
use super::failures::LossQuery;
use crate::depths::Depths;
use crate::qps::QpTraffic;
use crate::run_index::{Port, PortKey, Span};

/// A packet of a transfer may be dropped this many round trips before the transfer reaches the head
/// of its QP, because packets are still in flight then.
const ROUND_TRIPS_IN_FLIGHT: f64 = 16.0;

/// The time for which one message was on a critical path.
#[derive(Clone)]
pub(super) struct Transfer {
    pub message: MessageRow,
    /// From when the message reached the head of its QP until it was delivered.
    pub span: Span,
    /// The ports that it left by. Empty if each packet may take another path.
    pub path: SmallVec<[PortKey; 6]>,
    /// If the path of its ACKs is known, the ports on it that were ever paused.
    pub paused_ack_ports: Option<Box<[PortKey]>>,
    pub serialisation_ns: f64,
    /// Zero if it followed straight behind another message.
    pub latency_ns: f64,
    /// The round trip of its path without queues.
    pub round_trip_ns: f64,
    /// Whether this is the way back of the last ACK or of a clear-to-send, and not the data.
    pub is_ack: bool,
    /// The sampled queue on its way that takes longest to drain: its port, depth and that time.
    pub deepest_queue: Option<(Port, u64, f64)>,
    /// For each cut on its way that had a sampled queue, the port and depth of the deepest.
    pub queues_in_cuts: Vec<(Cut, Port, u64)>,
}

impl Transfer {
    /// The transfer of `message` during `span`, with what it would take on an empty fabric.
    pub fn of(cx: &Context, message: &MessageRow, span: Span) -> Self {
        let (bytes_per_ns, latency_ns, round_trip_ns) =
            match cx.cuts.scale_up_between(message.src, message.dst) {
                Some(scale_up) => {
                    let latency_ns = scale_up.latency.as_picos() as f64 / 1e3;
                    (scale_up.rate.as_bps() / 8e9, latency_ns, 2.0 * latency_ns)
                }
                None => Self::on_empty_network(cx, message),
            };
        Self {
            message: message.clone(),
            span,
            path: SmallVec::new(),
            paused_ack_ports: None,
            serialisation_ns: Self::bytes_of(cx, message) / bytes_per_ns,
            latency_ns,
            round_trip_ns,
            is_ack: false,
            deepest_queue: None,
            queues_in_cuts: Vec::new(),
        }
    }

    /// The way back during `span` of something small that answers `message`, such as its last ACK.
    pub fn of_reply(cx: &Context, message: &MessageRow, span: Span) -> Self {
        let data = Self::of(cx, message, span);
        let latency_ns = data.round_trip_ns - data.latency_ns;
        Self { is_ack: true, serialisation_ns: 0.0, latency_ns, ..data }
    }

    /// Returns the rate in bytes a nanosecond, the latency and the round trip of the message's path.
    fn on_empty_network(cx: &Context, message: &MessageRow) -> (f64, f64, f64) {
        let (topology, packet) = (&cx.fabric.topology, &cx.fabric.settings.packet);
        let hosts = [message.src, message.dst].map(NodeId);
        let is_host =
            |node: &NodeId| node.index() < topology.node_count() && topology.is_host(*node);
        let cables = match hosts {
            [src, dst] if hosts.iter().all(is_host) => cx.paths.between(src, dst),
            _ => SmallVec::new(),
        };
        let rates = || cables.iter().map(|cable| cable.rate.as_bps() / 8e9);
        let widths = cx.paths.widths(hosts.into(), &cables, cx.fabric.settings.max_paths_at_once());
        let slowest =
            rates().zip(widths).map(|(rate, width)| rate * width).fold(f64::INFINITY, f64::min);
        let ns_per_byte: f64 = rates().map(f64::recip).sum();
        let delay_ns = cx.fabric.latency().fixed_on_path(&cables).as_picos() as f64 / 1e3;
        // Every link but the slowest adds the time to store and forward one packet.
        let frame = cx.cuts.wire_bytes(Bytes(message.bytes).min(packet.payload).0);
        let latency_ns = delay_ns + frame * (ns_per_byte - slowest.recip());
        let reaction_ns = cx.fabric.settings.nic.reaction.as_nanos() as f64;
        let ack_ns = delay_ns + reaction_ns + (packet.ack + packet.gap).as_f64() * ns_per_byte;
        (slowest, latency_ns, latency_ns + ack_ns)
    }

    /// How much longer it took than on an empty fabric.
    pub fn excess_ns(&self) -> f64 {
        (self.span.length_ns() as f64 - self.serialisation_ns - self.latency_ns).max(0.0)
    }

    /// Asks for the drops that may have held it up.
    pub fn loss_query(&self, cx: &Context) -> LossQuery {
        // A slice starts only when its clear-to-send has arrived, which is at the end of that span.
        let posted_ns = self.message.start_ns.unwrap_or(0).min(self.span.from_ns);
        // Each ACK restarts the timer, so a timeout may be for a packet that was lost long before.
        let has_timed_out = self.span.length_ns() >= cx.fabric.settings.nic.rto.as_nanos();
        let lead_ns = if has_timed_out { u64::MAX } else { self.in_flight_ns() };
        let from_ns = self.span.with_lead(lead_ns).from_ns.max(posted_ns);
        let span = Span { from_ns, ..self.span };
        LossQuery { hosts: self.hosts(), span, earlier: self.one_timeout_before_end(cx) }
    }

    /// A QP delivers in order, so a long wait may be for the timeout of a packet of an earlier message,
    /// which the records do not show if it was a clear-to-send. Returns when that packet would have
    /// been lost, or `None` if the wait is too short to suggest a timeout.
    pub fn one_timeout_before_end(&self, cx: &Context) -> Option<Span> {
        let (margin_ns, timeout_ns) = (self.in_flight_ns(), cx.fabric.settings.nic.rto.as_nanos());
        let until_ns = (self.span.until_ns + margin_ns).checked_sub(timeout_ns)?;
        let lost = Span::at(until_ns).with_lead(2 * margin_ns + self.serialisation_ns as u64);
        (self.excess_ns() > margin_ns as f64 && until_ns < self.span.until_ns).then_some(lost)
    }

    fn in_flight_ns(&self) -> u64 {
        (ROUND_TRIPS_IN_FLIGHT * self.round_trip_ns) as u64
    }

    /// The host that sent, and the one that received.
    pub fn hosts(&self) -> (u32, u32) {
        let MessageRow { src, dst, .. } = self.message;
        if self.is_ack { (dst, src) } else { (src, dst) }
    }

    /// What it put on its links. A message that never arrived is taken to have sent nothing.
    pub fn delivered_bytes(&self, cx: &Context) -> f64 {
        Self::bytes_of(cx, &self.message)
    }

    fn bytes_of(cx: &Context, message: &MessageRow) -> f64 {
        delivered_ns(message).map_or(0.0, |_| cx.cuts.bytes_of(message))
    }

    /// Takes in the queue samples of `part`, which is some of its span.
    fn note_queues(&mut self, cx: &Context, depths: &Depths, part: Span) {
        let (src, dst) = self.hosts();
        let priority = self.message.priority;
        let queue_at = |port_key| {
            let (link, depth) =
                (cx.run_index.link(port_key)?, depths.depth((port_key, priority), part));
            (depth > 0).then(|| (link.port, depth, link.time_for(depth) as f64))
        };
        let mut on_the_way = Vec::from_iter(self.path.iter().copied().filter_map(queue_at));
        // The other links of a cut matter only if the path is in doubt.
        let is_in_doubt = self.path.is_empty() || !cx.outages.is_empty();
        for cut in cx.cuts.between(src, dst).into_iter().filter(|_| is_in_doubt) {
            let queues = cx.cuts.links(cut).filter_map(queue_at);
            let Some(queue @ (port, depth, _)) =
                queues.max_by_key(|&(port, depth, _)| (depth, port.node, port.port))
            else {
                continue;
            };
            match self.queues_in_cuts.iter_mut().find(|(known, ..)| *known == cut) {
                Some(known)
                    if (known.2, known.1.node, known.1.port) >= (depth, port.node, port.port) => {}
                Some(known) => *known = (cut, port, depth),
                None => self.queues_in_cuts.push((cut, port, depth)),
            }
            if self.path.is_empty() {
                on_the_way.push(queue);
            }
        }
        let all = on_the_way.into_iter().chain(self.deepest_queue);
        self.deepest_queue =
            all.max_by_key(|&(port, _, time_ns)| (time_ns as u64, port.node, port.port));
    }
}

/// The ports that carried at least half of a QP's data during `span`. If a fault moved the QP, the
/// ports that failed under it are included, because it may have waited for them.
pub(super) fn main_path(cx: &Context, qp: &QpTraffic, span: Span) -> SmallVec<[PortKey; 6]> {
    let has_failed = |&port_key: &PortKey| cx.outages.during(port_key, span).is_some();
    let shares = qp.recorded.share_by_port(span).into_iter();
    let used = shares.filter(|(port_key, share)| *share >= 0.5 || has_failed(port_key));
    let used: SmallVec<[_; 6]> =
        used.map(|(port_key, _)| port_key).chain(qp.path.iter().copied()).unique().collect();
    // A message that got stuck has no records further on, but the hash says where it was going.
    if used.iter().all(|port_key| qp.path_before_faults.contains(port_key)) {
        return qp.path_before_faults[..].into();
    }
    let failed = qp.path_before_faults.iter().copied().filter(has_failed);
    used.into_iter().chain(failed).unique().collect()
}

/// Fills in the queues that each of the `transfers` met.
pub(super) fn find_queues(cx: &Context, mut transfers: Vec<&mut Transfer>) -> Result<(), Error> {
    let Some(all) = transfers.iter().map(|it| it.span).reduce(Span::hull) else { return Ok(()) };
    for part in cx.row_source.chunks_of(all) {
        if !transfers.iter().any(|it| it.span.touches(part)) {
            continue;
        }
        cx.row_source.during(part, |indexed| {
            for transfer in transfers.iter_mut().filter(|it| it.span.touches(part)) {
                let from_ns = part.from_ns.max(transfer.span.from_ns);
                let until_ns = part.until_ns.min(transfer.span.until_ns);
                transfer.note_queues(cx, &indexed.depths, Span { from_ns, until_ns });
            }
        })?;
    }
    Ok(())
}
