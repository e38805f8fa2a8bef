//! What every node knows from the start and nobody changes.

use serde::{Deserialize, Serialize};

use crate::ecn::EcnTable;
use crate::fault::Fault;
use crate::ids::{NodeId, PortId, QpId};
use crate::latency::Latency;
use crate::schemes::{AnyScheme, Needs};
use crate::settings::{Settings, WindowCounts};
use crate::topology::{Cable, Topology};
use crate::units::{Bytes, Duration, Time};
use crate::workload::Load;

/// The configuration that all nodes share.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fabric {
    /// Nodes and links.
    pub topology: Topology,
    /// How they are configured.
    pub settings: Settings,
    /// The congestion control on every connection.
    pub scheme: AnyScheme,
    /// The loads that generate messages.
    pub loads: Vec<Load>,
    /// What goes wrong, and when. Each node acts only on what strikes it or its own links.
    pub faults: Vec<Fault>,
    /// The source of all randomness.
    pub seed: u64,
    /// The longest unloaded round trip, unless the settings give another.
    pub base_rtt: Duration,
    /// The bound that pauses are judged by. The watchdog's own is longer if links are too slow.
    pub promised_bound: Duration,
    /// How long news takes between hosts, outside the fabric.
    pub out_of_band_delay: Duration,
    /// What the scheme needs.
    pub needs: Needs,
    /// The ECN thresholds in force.
    pub ecn: EcnTable,
    /// Whether a NIC may be replaced by one that remembers nothing ([`crate::Node::restarted`]). If
    /// so, every data packet says where its QP's unfinished messages begin, and a packet of the
    /// workload also says when its message was posted. Frames do not grow.
    pub nics_can_restart: bool,
    /// A port, the frames on whose link are written down at both ends.
    pub tap: Option<(NodeId, PortId)>,
    /// What a data frame adds to its payload, telemetry included.
    pub(crate) data_header: Bytes,
    /// An ACK frame, telemetry included.
    pub(crate) ack_frame: Bytes,
    /// Whether any link loses packets at random.
    pub(crate) has_link_loss: bool,
    /// Whether any listed message or step waits for another.
    pub has_dependencies: bool,
    /// The one host that writes down how much each of its senders gets through.
    pub metered_host: Option<NodeId>,
}

impl Fabric {
    /// Returns the calculator of this fabric's unloaded latencies.
    pub fn latency(&self) -> Latency<'_> {
        Latency::new(&self.settings)
    }

    /// The least time that anything takes to cross `cable`: how far one end can run ahead.
    pub fn lookahead(&self, cable: Cable) -> Duration {
        self.latency().hop(cable, self.settings.packet.smallest_frame())
    }

    /// No host sends a notice before this. Without dependencies, the only news is of failure.
    pub fn earliest_out_of_band_event(&self) -> Time {
        if self.has_dependencies {
            Time::ZERO
        } else {
            Time::ZERO + self.settings.nic.give_up_after
        }
    }

    /// If packets wait and none has moved for this long, none ever will: every frame has landed,
    /// and every pause has been thought over and repeated.
    pub fn time_to_settle(&self) -> Duration {
        let Settings { pfc, nic, watchdog, .. } = &self.settings;
        let rescue = if watchdog.is_on() {
            watchdog.time_to_act() * 2 + watchdog.restoration()
        } else {
            Duration::ZERO
        };
        let exchange = |cable: Cable| {
            let crossing = self.latency().hop(cable, self.largest_frame());
            crossing * 4 + pfc.hold_time(cable.rate.byte_time()).unwrap_or_default()
        };
        self.topology.cables().map(exchange).max().unwrap_or_default()
            + pfc.reaction
            + nic.reaction
            + rescue
    }

    /// The largest frame that any link carries.
    pub fn largest_frame(&self) -> Bytes {
        let sizes = &self.settings.packet;
        (sizes.payload + self.data_header).max(self.ack_frame).max(sizes.cnp).max(sizes.pause)
    }

    /// The headroom of each port of `switch`, for each lossless priority.
    pub fn headrooms(&self, switch: NodeId) -> Vec<Bytes> {
        let rule = self.settings.switch.headroom;
        let alike = self.topology.ports(switch).chunk_by(|a, b| a.cable == b.cable);
        alike
            .flat_map(|ports| {
                let headroom = rule.on(ports[0].cable, &self.settings, self.largest_frame());
                std::iter::repeat_n(headroom, ports.len())
            })
            .collect()
    }

    /// What `switch` sets aside for its ports, which the shared pool cannot use.
    pub(crate) fn reserved_buffer(&self, switch: NodeId) -> Bytes {
        let reserve = self.settings.switch.reserve;
        let ports = self.headrooms(switch).into_iter();
        let each = ports.fold(0u64, |sum, headroom| sum.saturating_add((headroom + reserve).0));
        Bytes(each) * self.settings.priorities.lossless.iter().count() as u64
    }

    /// "0.125 on 100Gbps ports and 0.5 on 400Gbps ports", if any port's dynamic threshold is not
    /// `switch.alpha` as it is written.
    pub fn scaled_alphas(&self) -> Option<String> {
        let (switch, rates) = (&self.settings.switch, self.topology.switch_port_rates());
        let is_scaled = rates.iter().any(|&rate| switch.alpha_at(rate) != switch.alpha);
        let each = rates.iter().map(|&rate| format!("{} on {rate} ports", switch.alpha_at(rate)));
        (is_scaled && switch.xoff.is_none()).then(|| Vec::from_iter(each).join(" and "))
    }

    /// The most that one queue of `switch` can hold before PFC pauses its senders or, where no
    /// priority is lossless, before it drops. It leaves `queue_limit` out, and supposes that every
    /// other port feeds that queue and no other.
    pub fn max_queue_depth(&self, switch: NodeId) -> Bytes {
        let settings = &self.settings.switch;
        let pool = settings.buffer.saturating_sub(self.reserved_buffer(switch));
        if self.settings.priorities.lossless.is_empty() {
            return pool.scaled(settings.lossy_alpha / (1.0 + settings.lossy_alpha));
        }
        let ports = self.topology.ports(switch);
        let feeders = ports.len().saturating_sub(1) as u64;
        let from_pool = match settings.xoff {
            Some(xoff) => pool.min(xoff * feeders),
            None => {
                // The most is taken if ports fill one after another, each up to alpha times what it
                // leaves free. The port with the least alpha is taken for the egress.
                let kept =
                    || ports.iter().map(|port| 1.0 / (1.0 + settings.alpha_at(port.cable.rate)));
                pool.scaled(1.0 - kept().product::<f64>() / kept().fold(0.0, f64::max))
            }
        };
        from_pool + settings.reserve * feeders
    }

    /// For each port of `switch`: what the escape class may hold before it pauses, and its
    /// headroom. This is memory of its own, on top of `switch.buffer`, so that a watchdog which
    /// nobody can buy yet takes nothing from the pool that is being sized.
    pub(crate) fn escape_buffers(&self, switch: NodeId) -> impl Iterator<Item = (Bytes, Bytes)> {
        let allowance = self.settings.switch.in_cells(self.largest_frame()) * 2;
        let ports = self.topology.ports(switch).iter().zip(self.headrooms(switch));
        ports.map(move |(port, headroom)| {
            let is_used = self.has_escape_class() && !self.topology.is_host(port.peer);
            if is_used { (allowance, headroom) } else { (Bytes::ZERO, Bytes::ZERO) }
        })
    }

    pub(crate) fn has_escape_class(&self) -> bool {
        self.settings.watchdog.is_lossless() && !self.settings.priorities.lossless.is_empty()
    }

    /// What a packet takes of a connection's stream, and so of its window, beyond its payload.
    #[inline(always)]
    pub(crate) fn stream_overhead(&self) -> Bytes {
        match self.settings.nic.window_counts {
            WindowCounts::Wire => self.data_header + self.settings.packet.gap,
            WindowCounts::Payload => Bytes::ZERO,
        }
    }

    /// How much of its connection's stream a message of this size takes.
    pub fn stream_span(&self, message: Bytes) -> Bytes {
        let packets = message.0.div_ceil(self.settings.packet.payload.0).max(1);
        (message + self.stream_overhead() * packets).max(Bytes(1))
    }

    /// The number in the tables of one of `src`'s connections. It is unique in the run.
    pub fn qp_number(&self, src: NodeId, qp: QpId) -> u64 {
        u64::from(qp.0) * self.topology.node_count() as u64 + u64::from(src.0)
    }
}
