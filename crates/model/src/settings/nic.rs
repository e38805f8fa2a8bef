//! The settings of a NIC: its queue pairs (QPs), acknowledgements, loss recovery and receive
//! buffer.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::recovery::Recovery;
use super::{AckEvery, HostList};
use crate::ids::{NodeId, Priority};
use crate::invalid::{Invalid, require, require_latency};
use crate::units::text::written_as_text;
use crate::units::{Bytes, Duration, ParseError, Rate};

/// A NIC's queue pairs, acknowledgements and retransmissions.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NicSettings {
    /// How many queue pairs carry the messages of one source, destination and priority. Messages
    /// use them in turn, and a collective splits each transfer among them. With "per-message", each
    /// message gets a new queue pair, and so starts with fresh congestion-control state. If the
    /// GPUs of `[servers]` have several ports and do not spray over them, the default is one for each
    /// port.
    pub qps: QpCount,
    /// The time from when a NIC schedules a packet until the packet reaches the cable. It applies
    /// to data, ACKs, NAKs and CNPs alike, but not to PFC frames, and it does not limit throughput.
    pub send_latency: Duration,
    /// The time from when a packet's last bit arrives until the NIC acts on it: delivers a message,
    /// answers, or tells congestion control. It applies to the same packets as `send_latency`.
    pub receive_latency: Duration,
    /// The share of its link's rate at which a NIC can send, from 0.25 to 1. It stands for the limits of
    /// PCIe and of memory, and `calibrate` fits it.
    pub efficiency: f64,
    /// How long a receiver takes to answer a packet with an ACK, NAK or CNP, in addition to
    /// `receive_latency` and `send_latency`. Unlike those, it delays no data and no delivery.
    // Off by default, and no reason is recorded. Set it to model a NIC that answers more slowly
    // than its two latencies imply. No gain was measured, and no journal entry covers it; see
    // docs/model.md.
    pub reaction: Duration,
    /// How much data one ACK covers: a number of packets, or a size. "auto" is what the NICs that
    /// run the scheme do, from every packet for HPCC to 256 packets for DCQCN under go-back-N. A
    /// message's last packet, and one that fills the sender's window, is always acknowledged at
    /// once.
    pub ack_every: AckEvery,
    /// The priority of ACKs and NAKs. Unset, they use the priority of the data, as in RoCE.
    // Off by default, because we know of no RoCEv2 NIC that can do it. Set it if pauses hold up
    // ACKs and the NICs have a class for them. With only Kestrel's reads, priority 6 cut HPCC's
    // read p99 from 9.95 to 6.53 ms, on one seed and before commit 578639dc. See
    // journal/095-a-kestrel-that-someone-would-build.md.
    pub ack_priority: Option<Priority>,
    /// The priority of congestion notification packets (CNPs), and of the requests and grants of a
    /// credit-based scheme.
    pub cnp_priority: Priority,
    /// Whether a scheme's `cnp_interval` applies to each queue pair, or to all those of a port
    /// together. Sources disagree on which of these NVIDIA's NICs do.
    pub cnp_interval_scope: CnpScope,
    /// Whether a paused NIC still sends ACKs, as in HPCC's ns-3. Those ACKs can overflow the
    /// switch's headroom.
    // Off by default, because it is a habit of ns-3 that can cause drops. Turn it on only to
    // compare with that simulator. It showed no gain in agreement: 1 of 111 figures missed, with it
    // or without. See journal/004-agreeing-with-hpcc-ns3.md.
    pub acks_ignore_pause: bool,
    /// Whether a change of rate applies at once to the packet that is waiting for the rate limiter.
    /// If false, that packet keeps its time, and the new rate applies from the next one.
    pub repace: bool,
    /// Which bytes a congestion window counts.
    pub window_counts: WindowCounts,
    /// The round-trip time that congestion control assumes for an unloaded path. Unset, each queue
    /// pair takes the longest unloaded round trip of its own paths.
    pub base_rtt: Option<Duration>,
    /// If false, every queue pair takes the longest round trip of the whole fabric, as in other
    /// simulators. The defaults of switches and of `dependencies.out_of_band_delay` then follow from
    /// the whole fabric too, and not from the paths that the load can use.
    pub base_rtt_per_qp: bool,
    /// Which serialisation times the default `base_rtt` counts at each link, in addition to the
    /// link's delay in both directions.
    pub base_rtt_counts: BaseRttCounts,
    /// How a queue pair chooses each packet's entropy value, which ECMP switches hash to choose a
    /// path. Any choice but "fixed" reorders packets, and so needs selective repeat.
    // Spraying is off by default, because standard RoCEv2 NICs lack it. Turn it on for NICs that
    // spray, if ECMP's collisions slow the load. A permutation under NSCC with trimming ended in
    // 1.56 ms with "oblivious" and 1.49 ms with "reps", against 6.57 ms, before commit
    // 578639dc. See journal/078-entropy-values.md.
    pub path_selection: PathSelection,
    /// How many entropy values a queue pair chooses from, unless `path_selection` is "fixed". Ultra
    /// Ethernet recommends 64 to 256.
    pub entropy_values: u32,
    /// Whether a queue pair that sprays uses all the ports and planes of its NIC, packet by packet.
    /// If false, it keeps to one port, as it does if `path_selection` is "fixed".
    pub sprays_over_planes: bool,
    /// How lost packets are recovered.
    // Selective repeat is off by default, because standard RoCEv2 NICs lack it. Turn it on for NICs
    // that have it, if packets are lost, sprayed or trimmed. With 1% loss on each of two links, it
    // cut a message's slowdown from 2.46 to 1.03, before commit 578639dc. See
    // journal/007-paths.md.
    pub recovery: Recovery,
    /// Under selective repeat, how long a packet may lag behind a later one before it is considered
    /// lost. Unset, the time depends on whether packets take different paths, and on whether losses
    /// are expected.
    pub reorder_window: Option<Duration>,
    /// The retransmission timeout: how long a sender waits for an ACK before it takes
    /// `timeout_action`. The default is 4.096 µs × 2¹⁴, which is a `timeout` of 14 in the verbs
    /// API. Collectives have `nccl.rto` instead, if that is set.
    pub rto: Duration,
    /// What a sender does when its `rto` expires.
    // Probing is off by default, because RoCEv2 NICs lack it. Turn it on if packets wait in queues
    // for longer than `rto`, as a live fabric does by default. In a 256-to-1 incast with an `rto`
    // of 220 µs, HPCC resent no packets instead of 11,698, before commit 578639dc. See
    // journal/054-probing-before-resending.md.
    pub timeout_action: TimeoutAction,
    /// How long a sender keeps retrying without progress before its message fails, if its receiver
    /// does not answer.
    pub give_up_after: Duration,
    /// Whether a sender whose receiver still answers goes on for 34 times `give_up_after`, or until all
    /// buffers could have drained. Set it to false for NICs that only count their tries, as real ones do.
    pub waits_while_answered: bool,
    /// How many bytes of one priority a slow receiver buffers before it pauses its link.
    pub receive_buffer: Bytes,
    /// Hosts that take packets in more slowly than their links bring them.
    // Off by default, so hosts keep up with their links. List hosts to see the pauses that a slow
    // one causes. It is an assumption about the hosts, and no gain was measured. See
    // docs/hardware.md, and journal/051-link-credits.md for the long pauses that it exposed.
    pub slow_receivers: Vec<SlowReceivers>,
}

impl Default for NicSettings {
    fn default() -> Self {
        Self {
            qps: QpCount::PerPair(1),
            send_latency: Duration::from_nanos(680),
            receive_latency: Duration::from_nanos(680),
            efficiency: 1.0,
            reaction: Duration::ZERO,
            ack_every: AckEvery::Auto,
            ack_priority: None,
            cnp_priority: Priority::CNP,
            cnp_interval_scope: CnpScope::Qp,
            acks_ignore_pause: false,
            repace: true,
            window_counts: WindowCounts::Wire,
            base_rtt: None,
            base_rtt_per_qp: true,
            base_rtt_counts: BaseRttCounts::Frames,
            path_selection: PathSelection::Fixed,
            entropy_values: 256,
            sprays_over_planes: true,
            recovery: Recovery::GoBackN,
            reorder_window: None,
            rto: Duration::from_nanos(4096 << 14),
            timeout_action: TimeoutAction::Resend,
            give_up_after: Duration::from_millis(1000),
            waits_while_answered: true,
            receive_buffer: Bytes(256 << 10),
            slow_receivers: Vec::new(),
        }
    }
}

/// Hosts that take packets in more slowly than their links bring them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SlowReceivers {
    /// The ids of the slow hosts.
    pub hosts: HostList,
    /// The rate at which each of these hosts drains its receive buffer.
    pub rate: Rate,
}

/// How a queue pair chooses each packet's entropy value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PathSelection {
    /// All packets have the same value, as in RoCEv2.
    Fixed,
    /// Packets take all the values in turn, whatever became of earlier packets.
    Oblivious,
    /// Recycled entropy packet spraying: a packet reuses a value that came back without an ECN
    /// mark, or takes a random one if there is none.
    Reps,
    /// uet-htsim's default. A packet reuses the oldest value that came back without a mark. If there
    /// is none, it takes the next value in turn that has not lately been marked or trimmed.
    Mixed,
}

/// Which CNPs must be a scheme's `cnp_interval` apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum CnpScope {
    /// Those of one queue pair, as in the DCQCN paper.
    Qp,
    /// All that a receiver sends on one port, so each of many senders hears only a share of them.
    Port,
}

/// What a sender does when its retransmission timer expires.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum TimeoutAction {
    /// The sender resends everything that is not acknowledged, as in RoCEv2.
    Resend,
    /// The sender queues an empty loss probe behind its data, and resends only if the receiver then
    /// reports a gap. An early timeout thus resends nothing, so `rto` may be shorter than the time
    /// that packets wait in queues.
    Probe,
}

/// Which bytes a congestion window counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum WindowCounts {
    /// Every byte on the wire counts, as it does for rates and telemetry.
    Wire,
    /// Only payload counts, as in HPCC's ns-3.
    Payload,
}

/// Which serialisation times the base round-trip time counts at each link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum BaseRttCounts {
    /// A full data frame and its ACK count.
    Frames,
    /// Only a full payload counts, as in HPCC's ns-3.
    Payload,
}

/// How many queue pairs carry the messages of one source, destination and priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum QpCount {
    /// A fixed number of queue pairs, which keep their congestion-control state from one message to
    /// the next.
    PerPair(u16),
    /// A new queue pair for each message.
    PerMessage,
}

impl QpCount {
    /// Returns the number of queue pairs over which a transfer between two hosts can be split. That
    /// is one if every message gets a queue pair of its own.
    pub fn per_pair(self) -> u16 {
        match self {
            Self::PerPair(count) => count,
            Self::PerMessage => 1,
        }
    }
}

const QP_COUNT_FORMS: &str = "1 to 65535, or \"per-message\"";

impl FromStr for QpCount {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text.parse() {
            Ok(count @ 1..) => Ok(Self::PerPair(count)),
            _ if text == "per-message" => Ok(Self::PerMessage),
            _ => Err(ParseError(format!(
                "`{text}` is not a number of queue pairs; write {QP_COUNT_FORMS}"
            ))),
        }
    }
}

impl fmt::Display for QpCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::PerPair(count) => count.fmt(f),
            Self::PerMessage => f.write_str("per-message"),
        }
    }
}

written_as_text!(
    QpCount,
    schemars::json_schema!({ "type": ["integer", "string"], "description": QP_COUNT_FORMS })
);

impl NicSettings {
    /// The least `efficiency`. A NIC that is slower still is better described by a slower link.
    pub const MIN_EFFICIENCY: f64 = 0.25;

    /// A NIC sends an XON once its receive buffer has drained to this share of `receive_buffer`.
    pub const XON_SHARE: f64 = 0.5;

    /// Returns whether each packet of a queue pair may take any port that leads to its receiver.
    #[inline(always)]
    pub fn sprays_over_ports(&self) -> bool {
        self.sprays_over_planes && self.path_selection != PathSelection::Fixed
    }

    /// Returns how many ports software sees in a NIC that has so many `ports`. One that sprays over
    /// them appears to have one, and a single queue pair fills it.
    pub fn visible_ports(&self, ports: usize) -> usize {
        if self.sprays_over_ports() { ports.min(1) } else { ports }
    }

    /// Returns the rate at which `host` drains its receive buffer, if it is a slow receiver.
    pub fn receive_rate(&self, host: NodeId) -> Option<Rate> {
        self.slow_receivers.iter().find(|slow| slow.hosts.contains(host)).map(|slow| slow.rate)
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require_latency(self.send_latency, "nic.send_latency")?;
        require_latency(self.receive_latency, "nic.receive_latency")?;
        require(
            (Self::MIN_EFFICIENCY..=1.0).contains(&self.efficiency),
            "nic.efficiency",
            "from 0.25 to 1",
        )?;
        let shortest = Duration::from_micros(1);
        require(self.rto >= shortest, "nic.rto", "at least 1us")?;
        let is_short = self.reorder_window.is_none_or(|window| window < self.rto);
        require(is_short, "nic.reorder_window", "shorter than `nic.rto`")?;
        require(self.give_up_after >= shortest, "nic.give_up_after", "at least 1us")?;
        require(self.base_rtt != Some(Duration::ZERO), "nic.base_rtt", "above 0")?;
        require((2..=1 << 16).contains(&self.entropy_values), "nic.entropy_values", "2 to 65536")?;
        let are_moving = self.slow_receivers.iter().all(|slow| slow.rate >= Rate::from_mbps(0.001));
        require(are_moving, "nic.slow_receivers", "a list whose rates are at least 1kbps")
    }
}
