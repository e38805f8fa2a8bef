//! Sender congestion control. A scheme is one file with a [`Scheme`], and one line at the foot of this.
//!
//! The scheme's own struct holds its parameters and is shared by all connections. Each connection
//! holds a [`Scheme::State`]. The NIC says what happened, then asks what the connection may send.

#[cfg(test)]
mod harness;
mod path_load;
mod registry;

use crate::invalid::Invalid;
use crate::pint::PintEncoding;
use crate::telemetry::Telemetry;
use crate::units::{Bytes, Duration, Rate, Time};

/// A control law. Its fields are its parameters, and `Default` gives their published values.
#[allow(unused_variables, reason = "the empty defaults name their arguments for implementers")]
pub trait Scheme {
    /// Its name on the command line.
    const NAME: &'static str;
    /// What it is, in a line.
    const SUMMARY: &'static str;
    /// What a buyer should know of how faithful it is, in a sentence. Every verdict repeats it.
    const CAVEAT: Option<&'static str> = None;
    /// The parameters that `tune` searches, each with its values as `sweep --vary` takes them. ECN
    /// thresholds are added if it needs marks.
    const TUNABLE: Tunable;
    /// What it remembers for one connection.
    type State;

    /// Refuses parameters that cannot work. Keys are relative to the scheme's table.
    fn validate(&self) -> Result<(), Invalid> {
        Ok(())
    }

    /// What it needs from switches and receivers, on a fabric with this unloaded round trip.
    fn needs(&self, base_rtt: Duration) -> Needs {
        Needs::default()
    }

    /// The state of a new connection.
    fn start(&self, path: &Path) -> Self::State;

    /// An ACK arrived.
    fn on_ack(&self, state: &mut Self::State, path: &Path, now: Time, ack: &Ack<'_>) {}

    /// A congestion notification arrived.
    fn on_cnp(&self, state: &mut Self::State, path: &Path, now: Time) {}

    /// The connection may send up to this place in its stream. Grants can come in any order.
    fn on_grant(&self, state: &mut Self::State, path: &Path, now: Time, up_to: Bytes) {}

    /// A packet was sent.
    fn on_sent(&self, state: &mut Self::State, path: &Path, now: Time, bytes: Bytes) {}

    /// A NAK or a timeout showed that a packet was lost.
    fn on_loss(&self, state: &mut Self::State, path: &Path, now: Time) {}

    /// The time in [`SendLimits::next_tick`] has come, and `now` is that time.
    ///
    /// Ticks are run only when the NIC next looks at the connection, so idle ones cost nothing.
    fn on_tick(&self, state: &mut Self::State, path: &Path, now: Time) {}

    /// What the connection may send now.
    fn send_limits(&self, state: &Self::State, path: &Path) -> SendLimits;
}

/// See [`Scheme::TUNABLE`].
pub type Tunable = &'static [(&'static str, &'static str)];

/// What a connection knows of its way through the fabric before it has sent anything.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Path {
    /// The rate of the sender's link.
    pub line_rate: Rate,
    /// The fabric's longest unloaded round trip: the papers' T.
    pub base_rtt: Duration,
    /// What a full packet takes of a window.
    pub packet: Bytes,
}

/// What an ACK tells the sender. Bytes are counted as windows count them.
#[derive(Debug, Clone, Copy, Default)]
pub struct Ack<'a> {
    /// All that the connection has had acknowledged.
    pub acked: Bytes,
    /// How much of that is news.
    pub newly_acked: Bytes,
    /// All that the connection has sent: the papers' snd_nxt.
    pub sent: Bytes,
    /// Whether a switch marked the packet.
    pub is_marked: bool,
    /// From the packet's first bit leaving to the ACK's arrival, in whole nanoseconds.
    pub rtt: Duration,
    /// How many switches the ACK crossed.
    pub hops: u8,
    /// What the switches wrote in the packet, if the scheme asked for it.
    pub telemetry: Option<&'a Telemetry>,
}

/// What a connection may send.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct SendLimits {
    /// The pace, counting every byte on the wire. Above zero.
    pub rate: Rate,
    /// A packet may go while fewer whole bytes than this are in flight. Above zero: a
    /// window under one packet lets one go at a time and leaves the rest to the pace.
    pub window: f64,
    /// A packet may go only if it starts before this place in the stream. See [`Needs::granting`].
    pub up_to: Bytes,
    /// When the scheme wants [`Scheme::on_tick`].
    pub next_tick: Time,
}

impl SendLimits {
    /// A pace without a window.
    pub fn paced(rate: Rate) -> Self {
        Self { rate, window: f64::INFINITY, up_to: Bytes(u64::MAX), next_tick: Time::NEVER }
    }

    /// A pace, and the window that it fills in one base round trip.
    pub fn windowed(rate: Rate, path: &Path) -> Self {
        Self { window: rate.bytes_in(path.base_rtt), ..Self::paced(rate) }
    }
}

/// What a scheme needs from the rest of the fabric.
#[derive(Debug, Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Needs {
    /// ECN marking, at these thresholds unless the scenario sets its own. ACKs echo the marks.
    pub marking: Option<EcnDefaults>,
    /// A CNP for a marked packet, but for each connection at most one in this time.
    pub cnp_interval: Option<Duration>,
    /// Whether marks within that time bring one more CNP at its end, instead of being forgotten.
    pub remembers_marks: bool,
    /// Grants from receivers, for which senders ask.
    pub granting: Option<GrantConfig>,
    /// Per-hop telemetry in every data packet, echoed in its ACK.
    pub telemetry: bool,
    /// Cuts that telemetry down to the load of the busiest hop, in this code.
    pub pint: Option<PintEncoding>,
}

impl Needs {
    /// Whether successive packets must cross the same hops, for their telemetry to be compared.
    pub fn has_per_hop_telemetry(&self) -> bool {
        self.telemetry && self.pint.is_none()
    }
}

/// How receivers grant their links. Amounts of credit are given as time at the sender's line rate.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct GrantConfig {
    /// The share of each link that is granted.
    pub link_share: f64,
    /// The most that one grant adds.
    pub packets: u16,
    /// How far beyond what it has sent a sender asks.
    pub ahead: Duration,
    /// What an idle connection grants itself when a message is posted.
    pub speculative: Duration,
    /// How long overdue a grant may be before the sender asks again.
    pub retry_after: Duration,
}

/// A scheme's default ECN thresholds for a 100 Gb/s port. Other ports' are in proportion to their
/// speed. The thresholds in force are in [`crate::Fabric::ecn`].
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct EcnDefaults {
    /// Kmin.
    pub min: Bytes,
    /// Kmax.
    pub max: Bytes,
    /// Pmax.
    pub probability: f64,
}

/// One of the things that [`Scheme`] has a method for.
#[derive(Debug, Clone, Copy)]
pub enum CcEvent<'a> {
    /// See [`Scheme::on_ack`].
    Ack(&'a Ack<'a>),
    /// See [`Scheme::on_cnp`].
    Cnp,
    /// See [`Scheme::on_grant`].
    Grant(Bytes),
    /// See [`Scheme::on_sent`].
    Sent(Bytes),
    /// See [`Scheme::on_loss`].
    Loss,
    /// See [`Scheme::on_tick`].
    Tick,
}

registry::register! {
    dcqcn::Dcqcn,
    dcqcn_paper::DcqcnPaper,
    dcqcn_window::DcqcnWindow,
    hpcc::Hpcc,
    hpcc_pint::HpccPint,
    timely::Timely,
    dctcp::Dctcp,
    swift::Swift,
    powertcp::PowerTcp,
    nscc::Nscc,
    credit::Credit,
    pfc_only::PfcOnly,
}
