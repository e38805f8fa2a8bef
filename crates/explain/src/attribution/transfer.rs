//! One message's part of a critical path, and what that would take on an empty fabric.

use fabric_measure::delivered_ns;
use fabric_model::ids::NodeId;
use fabric_model::units::Bytes;
use fabric_records::MessageRow;
use itertools::Itertools;
use smallvec::SmallVec;

use super::Context;
use super::failures::LossQuery;
use crate::keys::{PortKey, Span};
use crate::qps::QpTraffic;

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
        let latency = cx.fabric.latency();
        let rates = || {
            cables
                .iter()
                .enumerate()
                .map(|(hop, cable)| cable.rate.as_bps() * latency.share_at(hop) / 8e9)
        };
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
        // A NIC that sprays over its ports sends one message on all of them.
        let sprayed = cables
            .first()
            .and_then(|_| cx.fabric.latency().bps_over_ports(&cx.paths, hosts.into()));
        let of_pcie =
            cables.first().into_iter().flat_map(|_| hosts.map(|it| topology.pcie_limit(it)));
        let of_links = sprayed.map_or(slowest, |bps| bps / 8e9);
        let rate = of_pcie.flatten().map(|it| it.as_bps() / 8e9).fold(of_links, f64::min);
        (rate, latency_ns, latency_ns + ack_ns)
    }

    /// How much longer it took than on an empty fabric.
    pub fn excess_ns(&self) -> f64 {
        (self.span.length_ns() as f64 - self.serialisation_ns - self.latency_ns).max(0.0)
    }

    /// Asks for the drops between its hosts since its message was posted.
    pub fn loss_query(&self) -> LossQuery {
        // A slice starts only when its clear-to-send has arrived, which is at the end of that span.
        let from_ns = self.message.start_ns.unwrap_or(0).min(self.span.from_ns);
        LossQuery { hosts: self.hosts(), span: Span { from_ns, ..self.span } }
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
