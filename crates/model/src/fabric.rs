//! The read-only configuration of a run, which every node is given with each call.

mod capacity;
mod host_rates;
mod in_force;
mod later_faults;
mod mixed_switches;
mod probed_paths;
mod slowest_link;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub(crate) use host_rates::HostRates;
pub use in_force::{InForce, PortGroup, describe_ecn};
pub(crate) use probed_paths::ProbedPaths;
pub use slowest_link::SlowestLink;

use crate::ecn::EcnTable;
use crate::fault::{FailurePlan, Fault, FaultKind};
use crate::hardware::Hardware;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::latency::Latency;
use crate::path_lengths::LeafDistances;
use crate::record::PathRecords;
use crate::round_trips::{RoundTrips, UnloadedPaths};
use crate::schemes::{AnyScheme, Needs, Path};
use crate::settings::{
    CollectiveSchedule, PathSelection, QpCount, ReceiverLearns, RecordSettings, Settings,
};
use crate::topology::{DirectedLink, Topology};
use crate::units::{Bytes, Duration, Rate, Time};
use crate::workload::{Load, LoadKind, TracedPair};

/// The configuration that all nodes share. It does not change once a run has started.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fabric {
    /// The nodes and the links between them.
    pub topology: Topology,
    /// The settings of switches, NICs and links.
    pub settings: Settings,
    /// The congestion-control scheme that every QP uses, with its parameters.
    pub scheme: AnyScheme,
    /// The generators of traffic: training jobs, storage reads and background traffic.
    pub loads: Vec<Load>,
    /// The faults that are injected. Each node acts only on those that affect it or its own links.
    pub faults: Vec<Fault>,
    /// The failure rates from which the last of those was drawn, if it was. Only a verdict reads them.
    pub failures: Option<FailurePlan>,
    /// The seed from which every random stream of the run is derived.
    pub seed: u64,
    /// The longest base RTT that a QP of the run's traffic can have. It sizes what all QPs share, such
    /// as the thresholds of switches. A QP's own is in [`Self::unloaded_paths`].
    pub base_rtt: Duration,
    /// The longest pause that the scenario allows, by which the run is judged. The bound in
    /// [`Self::settings`], which sets the watchdog's timers, is longer if the links are too slow.
    pub promised_bound: Duration,
    /// How long an out-of-band event takes from one host to another.
    pub out_of_band_delay: Duration,
    /// The features that the scheme needs from switches and receivers.
    pub needs: Needs,
    /// How many packets a receiver accepts before it sends an ACK that nobody has asked for. This
    /// is `nic.ack_every`, resolved for the scheme and the size of its packets.
    pub ack_interval: u16,
    /// The ECN thresholds in force, except on switches that have their own; see [`Self::ecn_at`].
    pub ecn: EcnTable,
    /// The settings of each switch, unless all have `settings.switch`.
    pub(crate) mixed_switches: Option<Box<mixed_switches::MixedSwitches>>,
    /// Whether a NIC may be replaced by one that remembers nothing ([`crate::Node::restarted`]). If
    /// so, every data packet says where its QP's unfinished messages begin, and a packet of the
    /// workload also says when its message was posted. Frames do not grow.
    pub nics_can_restart: bool,
    /// Whether every node is built at once, wakes its ports in order of time, and takes each event by the general
    /// path. That is several times slower and must change no result. No scenario can set this, and only tests do.
    pub takes_general_paths: bool,
    /// The port whose link is being captured, if any. The nodes at both ends of that link record
    /// every frame that they receive on it.
    pub tap: Option<(NodeId, PortId)>,
    /// The bytes that a data frame adds to its payload, including in-band telemetry (INT).
    pub(crate) data_header: Bytes,
    /// The size of an ACK frame, including the INT that it echoes.
    pub(crate) ack_frame: Bytes,
    /// What each packet adds to its payload in a QP's byte stream, and therefore in the congestion
    /// window. That is nothing unless windows count bytes on the wire.
    pub(crate) stream_overhead: Bytes,
    /// The result of [`Settings::max_ack_silence`], which both ends of a QP need for every packet.
    pub(crate) max_ack_silence: Duration,
    /// Whether any link that the traffic can use loses packets at random.
    pub(crate) has_link_loss: bool,
    /// Whether any fault corrupts bits.
    pub(crate) has_bit_errors: bool,
    /// Present if each QP has a base RTT of its own.
    pub(crate) leaf_distances: Option<LeafDistances>,
    /// Present under `doca-rtt`, whose parameters must suit the paths.
    pub(crate) probed_paths: Option<ProbedPaths>,
    /// Whether any message or step of a flow file waits for another.
    pub has_dependencies: bool,
    /// Whether hosts record [`crate::record::Event::Posted`].
    pub(crate) records_postings: bool,
    /// The senders and receivers between which a flow file keeps a connection for several messages.
    pub connected_pairs: BTreeSet<(NodeId, NodeId)>,
    /// The receiver of the largest incast, if there is an incast. This host records the throughput
    /// of each of its senders, so that the report can show how fairly they share its link.
    pub metered_host: Option<NodeId>,
    /// The QPs that are traced unless `records.trace_from` or `records.trace_to` names others.
    pub(crate) traced_pairs: Vec<TracedPair>,
}

impl Fabric {
    /// Returns `nic.qps` as it holds from `src` to `dst`. A connection that a flow file keeps is never
    /// split into a QP for each message.
    #[inline]
    pub fn qps_between(&self, src: NodeId, dst: NodeId) -> QpCount {
        match self.settings.nic.qps {
            QpCount::PerMessage if self.connected_pairs.contains(&(src, dst)) => {
                QpCount::PerPair(1)
            }
            qps => qps,
        }
    }

    /// Replaces the faults that are injected.
    pub fn set_faults(&mut self, faults: Vec<Fault>) {
        self.has_bit_errors =
            faults.iter().any(|it| matches!(it.kind, FaultKind::BitErrors { .. }));
        self.faults = faults;
    }

    /// Returns the hardware that the scheme and the settings need, and what of that the switch
    /// preset is not known to offer.
    pub fn hardware(&self) -> Hardware {
        let mut settings = self.settings.clone();
        settings.switch.fast_cnp.enabled = self.fast_cnp_interval().is_some();
        Hardware::of(self.scheme.hardware(), &settings).held_to_chip(
            &settings,
            &self.topology,
            self.excess_capacity(),
        )
    }

    /// Returns the least time between a switch's CNPs to one QP, or `None` if switches send none. They
    /// do not if the scheme has no use for them.
    pub fn fast_cnp_interval(&self) -> Option<Duration> {
        let (fast_cnp, of_receivers) = (&self.settings.switch.fast_cnp, self.needs.cnp_interval?);
        fast_cnp.enabled.then(|| fast_cnp.interval.unwrap_or(of_receivers))
    }

    /// Says which switches, if any, have more or faster ports than their chips.
    pub fn excess_capacity(&self) -> Option<String> {
        let topology = &self.topology;
        let total = |node| topology.capacity(node);
        let switches = topology.nodes().filter(|&it| !topology.is_host(it));
        let chips = switches.filter_map(|it| Some((it, self.switch_settings(it).capacity?)));
        let mut over = chips.filter(|&(switch, capacity)| total(switch) > capacity);
        let (first, capacity) = over.next()?;
        Some(format!(
            "the ports of {} add up to {}, but the chip has {capacity}; switches that \
             could not be built from it: {}",
            topology.name(first),
            total(first),
            1 + over.count()
        ))
    }

    /// Returns whether a new QP from `src` to `dst` is traced, if `src` already traces QPs to the
    /// hosts `earlier`.
    pub(crate) fn traces(&self, src: NodeId, dst: NodeId, earlier: &[NodeId]) -> bool {
        let RecordSettings { trace_from, trace_to, .. } = &self.settings.records;
        if trace_from.is_none() && trace_to.is_none() {
            let is_first = |to: NodeId| to == dst && !earlier.contains(&dst);
            let mut own = self.traced_pairs.iter().filter(|pair| pair.src == src);
            return own.any(|pair| pair.dst.map_or(earlier.is_empty(), is_first));
        }
        trace_from.as_ref().is_none_or(|hosts| hosts.contains(src))
            && trace_to.as_ref().is_none_or(|hosts| hosts.contains(dst))
            && earlier.len() < RecordSettings::MAX_TRACED_PER_HOST
    }

    /// Returns the calculator of this fabric's unloaded latencies.
    pub fn latency(&self) -> Latency<'_> {
        Latency::new(&self.settings)
    }

    /// Returns what a QP from `src` to `dst` knows of its paths before it has sent anything.
    pub fn unloaded_paths(&self, src: NodeId, dst: NodeId) -> UnloadedPaths {
        let round_trips = self.round_trips();
        let paths =
            match self.leaf_distances.as_ref().and_then(|it| round_trips.between((src, dst), it)) {
                Some(length) => round_trips.of(length),
                None => {
                    UnloadedPaths { base_rtt: self.base_rtt, has_link_loss: self.has_link_loss }
                }
            };
        UnloadedPaths { has_link_loss: paths.has_link_loss || self.has_bit_errors, ..paths }
    }

    /// Returns what the scheme knows of a QP that `src` has on this `port`.
    pub fn path_of_qp(
        &self,
        (src, port): (NodeId, PortId),
        dst: NodeId,
        priority: Priority,
    ) -> Path {
        let uses = |&other: &_| other == port || self.settings.nic.sprays_over_ports();
        let ports = self.topology.ports_towards(src, dst).filter(uses);
        let rates = ports.map(|port| self.topology.ports(src)[port.index()].cable.rate);
        Path {
            line_rate: rates.fold(Rate::default(), |sum, rate| sum + rate),
            receiver_rate: self.receiver_rate((src, port), dst),
            base_rtt: self.unloaded_paths(src, dst).base_rtt,
            network_rtt: self.base_rtt,
            packet: self.stream_span(self.settings.packet.payload),
            is_trimmed: self.settings.trims(priority),
        }
    }

    /// Returns the rate at which `dst` can take in the packets of one QP that `src` has on this `port`.
    /// It is that of the fastest link that they can reach, or of all of them if packets take many paths.
    pub fn receiver_rate(&self, (src, port): (NodeId, PortId), dst: NodeId) -> Rate {
        let Self { topology, settings, .. } = self;
        let links = topology.ports(dst);
        if let [only] = links {
            return only.cable.rate;
        }
        let own = topology.ports(src)[port.index()];
        let reached = topology.ports_towards(dst, src).map(|it| links[it.index()]).filter(|link| {
            settings.nic.sprays_over_ports() || topology.in_one_network(own.peer, link.peer)
        });
        let is_spread = settings.max_paths_at_once() > 1.0;
        let rates = reached.map(|link| link.cable.rate.as_bps());
        let bps = rates.reduce(|a, b| if is_spread { a + b } else { a.max(b) });
        bps.map_or(own.cable.rate, Rate::from_bps)
    }

    /// Returns the longest base RTT between any two hosts, whether or not the run's traffic joins them.
    pub fn longest_base_rtt(&self) -> Duration {
        let round_trips = self.round_trips();
        let length = self.leaf_distances.as_ref().map(|it| round_trips.of_all_hosts(it));
        length.map_or(self.base_rtt, |it| round_trips.of(it).base_rtt)
    }

    /// Returns how long the longest unloaded round trip really takes, whatever `nic.base_rtt` tells the schemes.
    pub fn longest_round_trip(&self) -> Duration {
        let round_trips = self.round_trips();
        let length = match &self.leaf_distances {
            Some(distances) => round_trips.of_all_hosts(distances),
            None => round_trips.of_fabric(),
        };
        self.latency().round_trip(length.round_trip)
    }

    fn round_trips(&self) -> RoundTrips<'_> {
        let frames = (self.data_header, self.ack_frame);
        RoundTrips { topology: &self.topology, settings: &self.settings, frames }
    }

    /// Returns the least time that any frame takes to cross `link`. This is the lookahead of
    /// parallel simulation: the node that receives may safely run this far ahead of the sender.
    pub fn lookahead(&self, link: DirectedLink) -> Duration {
        let latency = self.latency();
        latency.serialisation(link.cable, self.settings.packet.smallest_frame())
            + latency.fixed_for_pfc(link)
    }

    /// Returns a time before which no host sends an out-of-band event. If no message depends on
    /// another, such events only report failures, and a message fails only when its
    /// QP gives up. The exception is a job's computation, which fails without that wait if
    /// its host goes down for ever, and takes the messages that follow it along.
    pub fn earliest_out_of_band_event(&self) -> Time {
        let loses_a_host = |fault: &Fault| {
            fault.stops_computation()
                && fault.until == Time::NEVER
                && self.topology.is_host(fault.node)
        };
        let can_fail_at_once = self.faults.iter().any(loses_a_host)
            && self.loads.iter().any(|load| matches!(load.kind, LoadKind::Job(_)));
        if self.has_dependencies || self.receivers_learn_at_ack() || can_fail_at_once {
            Time::ZERO
        } else {
            Time::ZERO + self.settings.earliest_give_up()
        }
    }

    /// Returns whether a receiver's workload learns how a message ended from its sender, out of band,
    /// and not from the delivery.
    pub fn receivers_learn_at_ack(&self) -> bool {
        self.settings.dependencies.receiver_learns == ReceiverLearns::AtAck
    }

    /// Returns whether the messages that are acknowledged inside a scale-up domain enter the digest as a
    /// [`crate::fold::Fold`]. They do in a packet run of NCCL's collectives, where they are most of the messages.
    pub fn folds_transfers(&self) -> bool {
        self.settings.has_all_packets()
            && self.settings.nccl.schedule != CollectiveSchedule::Ideal
            && self.settings.records.digest_in_order != Some(true)
            && !self.receivers_learn_at_ack()
            && self.loads.iter().any(Load::is_of_collectives)
    }

    /// Returns how long the fabric must stand still before it counts as deadlocked. In this time
    /// every frame in flight arrives, every XOFF is reconsidered and refreshed, all credits that are
    /// free or lost come back, and the watchdog acts. So if packets are queued and none has moved for this long, none ever will.
    pub fn time_to_settle(&self) -> Duration {
        let Settings { pfc, nic, watchdog, .. } = &self.settings;
        let rescue = if watchdog.is_on() {
            watchdog.time_to_act() * 2 + watchdog.restoration()
        } else {
            Duration::ZERO
        };
        let exchange = |link: SlowestLink<'_>| {
            let for_credits = self.settings.uses_cbfc().then(|| {
                self.period_of_reports() + self.spacing_of_updates(link.incoming.cable.rate)
            });
            link.longest_crossing() * 4
                + link.pause_hold_time().unwrap_or_default()
                + for_credits.unwrap_or_default()
        };
        self.slowest_links().map(exchange).max().unwrap_or_default()
            + pfc.reaction
            + nic.reaction
            + rescue
    }

    /// Returns which packets' ports switches record, or `None` if they record none.
    ///
    /// Under ECMP without faults, [`crate::ecmp::Tracer`] computes every path after the run, so
    /// nothing need be recorded. A switch of the live fabric loses what it has not yet written when
    /// it is killed, so its records could not be relied on.
    pub fn path_records(&self) -> Option<PathRecords> {
        let balance = self.settings.routing.balance;
        if self.nics_can_restart {
            None
        } else if balance.is_per_packet()
            || self.settings.nic.path_selection != PathSelection::Fixed
        {
            Some(PathRecords::Congested)
        } else {
            let is_asked = self.settings.records.paths == Some(true);
            (is_asked || balance.has_flowlets() || !self.faults.is_empty())
                .then_some(PathRecords::All)
        }
    }

    /// Returns the size of the largest frame that any link carries.
    pub fn largest_frame(&self) -> Bytes {
        let sizes = &self.settings.packet;
        (sizes.payload + self.data_header).max(self.ack_frame).max(sizes.cnp).max(sizes.pause)
    }

    /// Describes the dynamic threshold's alpha at each link rate, as in "0.125 on 100Gbps ports and
    /// 0.5 on 400Gbps ports". Returns `None` if all ports use `switch.alpha` as it is written, or
    /// if the XOFF threshold is static.
    pub fn scaled_alphas(&self) -> Option<String> {
        let mut is_scaled = false;
        let in_force = self.in_force(|switch, port| {
            let settings = Some(self.switch_settings(switch)).filter(|it| it.xoff.is_none())?;
            let alpha = settings.alpha_at(port.cable.rate);
            is_scaled |= alpha != settings.alpha;
            Some(alpha)
        });
        let each = in_force.iter().map(|it| format!("{} on {}", it.value, it.ports));
        is_scaled.then(|| Vec::from_iter(each).join(" and "))
    }

    /// Returns the depth above which a port of `switch` of this `rate` trims lossy data, or `None` if
    /// switches do not trim. It always leaves room for one full frame.
    pub fn trimming_threshold(
        &self,
        switch: NodeId,
        rate: Rate,
        is_last_hop: bool,
    ) -> Option<Bytes> {
        let switch = self.switch_settings(switch);
        let trimming = Some(&switch.trimming).filter(|it| it.enabled)?;
        let frame = switch.in_cells(self.largest_frame());
        let factor = if is_last_hop { trimming.last_hop_factor } else { 1.0 };
        let depth = match trimming.threshold {
            Some(threshold) => threshold.as_f64() * factor,
            None => {
                let bytes = rate.bytes_in(trimming.base_rtt.unwrap_or(self.base_rtt))
                    * trimming.threshold_bdps
                    * factor;
                (bytes / frame.as_f64()).ceil() * frame.as_f64()
            }
        };
        Some(Bytes(depth as u64).max(frame))
    }

    /// Describes the trimming thresholds in force, as in "180kB on 100Gbps ports between switches
    /// and 270kB on 100Gbps ports to hosts". Returns `None` if switches do not trim.
    pub fn trimming_thresholds(&self) -> Option<String> {
        let mut each = Vec::new();
        for (is_last_hop, place) in [(false, "between switches"), (true, "to hosts")] {
            let in_force = self.in_force(|switch, port| {
                self.trimming_threshold(switch, port.cable.rate, is_last_hop)
                    .filter(|_| self.topology.is_host(port.peer) == is_last_hop)
            });
            each.extend(in_force.iter().map(|it| format!("{} on {} {place}", it.value, it.ports)));
        }
        (!each.is_empty()).then(|| each.join(" and "))
    }

    /// Returns the XOFF threshold and the headroom of the escape class at each port of `switch`.
    ///
    /// This memory is in addition to `switch.buffer`. No real switch has this watchdog, so it must
    /// not take anything from a buffer that the user is trying to size.
    pub(crate) fn escape_buffers(&self, switch: NodeId) -> impl Iterator<Item = (Bytes, Bytes)> {
        let allowance = self.switch_settings(switch).in_cells(self.largest_frame()) * 2;
        let ports = self.topology.ports(switch).iter().zip(self.headrooms(switch));
        ports.map(move |(port, headroom)| {
            let is_used = self.has_escape_class() && !self.topology.is_host(port.peer);
            if is_used { (allowance, headroom) } else { (Bytes::ZERO, Bytes::ZERO) }
        })
    }

    /// Returns whether the lossless watchdog is in use, and so may move packets to the escape
    /// class.
    pub(crate) fn has_escape_class(&self) -> bool {
        self.settings.watchdog.is_lossless() && !self.settings.priorities.lossless.is_empty()
    }

    /// Returns what each packet adds to its payload in a QP's byte stream, and therefore in the
    /// congestion window. That is nothing unless windows count bytes on the wire.
    #[inline(always)]
    pub(crate) fn stream_overhead(&self) -> Bytes {
        self.stream_overhead
    }

    /// Returns how many bytes of its QP's stream a full packet takes.
    #[inline(always)]
    pub(crate) fn full_span(&self) -> Bytes {
        // Neither term can exceed 64 KiB.
        Bytes(self.settings.packet.payload.0 + self.stream_overhead.0)
    }

    /// Returns the size of a full data frame.
    #[inline(always)]
    pub(crate) fn full_frame(&self) -> Bytes {
        Bytes(self.settings.packet.payload.0 + self.data_header.0)
    }

    /// Returns how many bytes of its QP's stream a message of this size takes. An empty message
    /// takes at least one, so that it can be acknowledged.
    pub fn stream_span(&self, message: Bytes) -> Bytes {
        let packets = message.0.div_ceil(self.settings.packet.payload.0).max(1);
        (message + self.stream_overhead() * packets).max(Bytes(1))
    }

    /// Returns a number for `src`'s QP that is unique in the whole run. Tables show it in their
    /// `connection` column.
    pub fn qp_number(&self, src: NodeId, qp: QpId) -> u64 {
        u64::from(qp.0) * self.topology.node_count() as u64 + u64::from(src.0)
    }
}
