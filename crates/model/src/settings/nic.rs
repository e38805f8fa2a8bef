//! A NIC's connections, acknowledgements and retries.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::HostList;
use crate::ids::{NodeId, Priority};
use crate::invalid::{Invalid, require};
use crate::units::text::written_as_text;
use crate::units::{Bytes, Duration, ParseError, Rate};

/// Connections, acknowledgements and retries.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NicSettings {
    /// How many connections carry the messages of one source, destination and priority, in turn.
    /// A collective splits each transfer among them.
    /// With "per-message", each message opens its own and so starts at line rate.
    pub qps: QpCount,
    /// How long a receiver takes to answer a packet with an ACK, NAK or CNP.
    pub reaction: Duration,
    /// The priority of ACKs and NAKs. Unset, it is that of the data, as in RoCE.
    pub ack_priority: Option<Priority>,
    /// The priority of CNPs, and of requests and grants of credit.
    pub cnp_priority: Priority,
    /// Whether a paused NIC still sends ACKs, as in HPCC's ns-3. This can overflow headroom.
    pub acks_ignore_pause: bool,
    /// Whether a change of rate also moves the packet that is waiting for the pacer.
    pub repace: bool,
    /// Whether windows count whole frames or only payload.
    pub window_counts: WindowCounts,
    /// The round trip that schemes take as unloaded. By default, the fabric's longest.
    pub base_rtt: Option<Duration>,
    /// What the longest round trip counts at each link, beside its delay both ways.
    pub base_rtt_counts: BaseRttCounts,
    /// How lost packets are made good.
    pub recovery: Recovery,
    /// Under selective repeat, how far a packet may fall behind a later one before it is taken for
    /// lost. By default that follows from how paths are chosen and whether losses are expected.
    pub reorder_window: Option<Duration>,
    /// How long a sender waits for an ACK before it goes back. The default is 4.096 µs × 2¹⁴.
    pub rto: Duration,
    /// What a sender does when that time has passed.
    pub timeout_action: TimeoutAction,
    /// How long a sender retries without progress before a message fails.
    pub give_up_after: Duration,
    /// What a slow receiver holds of one priority before it pauses its link.
    pub receive_buffer: Bytes,
    /// Hosts that take packets in more slowly than their links bring them.
    pub slow_receivers: Vec<SlowReceivers>,
}

impl Default for NicSettings {
    fn default() -> Self {
        Self {
            qps: QpCount::PerPair(1),
            reaction: Duration::ZERO,
            ack_priority: None,
            cnp_priority: Priority::CNP,
            acks_ignore_pause: false,
            repace: true,
            window_counts: WindowCounts::Wire,
            base_rtt: None,
            base_rtt_counts: BaseRttCounts::Frames,
            recovery: Recovery::GoBackN,
            reorder_window: None,
            rto: Duration::from_nanos(4096 << 14),
            timeout_action: TimeoutAction::Resend,
            give_up_after: Duration::from_millis(1000),
            receive_buffer: Bytes(256 << 10),
            slow_receivers: Vec::new(),
        }
    }
}

/// Hosts that take packets in more slowly than their links bring them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SlowReceivers {
    /// Their ids.
    pub hosts: HostList,
    /// How fast each empties its receive buffer.
    pub rate: Rate,
}

/// How lost packets are made good.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Recovery {
    /// The receiver discards what follows a gap, and the sender resends it all, as in RoCEv2.
    GoBackN,
    /// The receiver keeps what follows a gap, and the sender resends only what is missing.
    SelectiveRepeat,
}

/// What a sender does when its retransmission timer expires.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum TimeoutAction {
    /// It resends everything that is not acknowledged, as in RoCEv2.
    Resend,
    /// It sends an empty packet behind its data, and resends only if the receiver then reports a
    /// gap. The timeout may then be shorter than the time that packets wait in queues.
    Probe,
}

/// What a window counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum WindowCounts {
    /// Everything on the wire, as rates and telemetry do.
    Wire,
    /// Only payload, as in HPCC's ns-3.
    Payload,
}

/// What the base round trip counts at each link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum BaseRttCounts {
    /// A full data frame and its ACK.
    Frames,
    /// Only a full payload, as in HPCC's ns-3.
    Payload,
}

/// How messages share connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum QpCount {
    /// This many for each source, destination and priority. They keep their rate state.
    PerPair(u16),
    /// A fresh one for each message.
    PerMessage,
}

impl QpCount {
    /// How many a pair of hosts keeps open, counting those of single messages as one.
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
                "`{text}` is not a number of connections; write {QP_COUNT_FORMS}"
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
    /// How fast `host` takes packets in, if it is slow.
    pub fn receive_rate(&self, host: NodeId) -> Option<Rate> {
        self.slow_receivers.iter().find(|slow| slow.hosts.contains(host)).map(|slow| slow.rate)
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        let shortest = Duration::from_micros(1);
        require(self.rto >= shortest, "nic.rto", "at least 1us")?;
        let is_short = self.reorder_window.is_none_or(|window| window < self.rto);
        require(is_short, "nic.reorder_window", "shorter than `nic.rto`")?;
        require(self.give_up_after >= shortest, "nic.give_up_after", "at least 1us")?;
        require(self.base_rtt != Some(Duration::ZERO), "nic.base_rtt", "above 0")?;
        let are_moving = self.slow_receivers.iter().all(|slow| slow.rate >= Rate::from_mbps(0.001));
        require(are_moving, "nic.slow_receivers", "a list whose rates are at least 1kbps")
    }
}
