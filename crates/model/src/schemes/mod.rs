//! Congestion control at the sender.
//!
//! Each scheme is one file that implements [`Scheme`], and one line in the list at the end of this
//! file; `docs/adding-a-scheme.md` has an example. The scheme's own struct holds its parameters and
//! is shared by all queue pairs (QPs). Each QP holds a [`Scheme::State`]. The NIC tells the scheme
//! about each event, and then asks it for the QP's [`SendLimits`]. The NIC does the pacing and the
//! retransmission.

pub mod conformance;
mod controller;
#[cfg(test)]
mod harness;
mod path_load;
pub mod plugin;
mod powers;
mod registry;

use crate::hardware::Need;
use crate::invalid::Invalid;
use crate::pint::PintEncoding;
use crate::settings::AckEvery;
use crate::telemetry::Telemetry;
use crate::units::{Bytes, Duration, Rate, Time};
use controller::{BuiltIn, PluggedIn};
pub use controller::{Controller, Task};

/// A congestion-control algorithm. The fields of the implementing type are its parameters, and
/// `Default` gives their published values.
#[allow(unused_variables, reason = "the empty defaults name their arguments for implementers")]
pub trait Scheme {
    /// The scheme's name on the command line and in scenarios.
    const NAME: &'static str;
    /// A description of the scheme in one line.
    const SUMMARY: &'static str;
    /// A sentence on how faithful this model is to real implementations. Every verdict repeats it.
    const CAVEAT: Option<&'static str> = None;
    /// The hardware that runs the scheme, and whether that is on sale. Verdicts use it to name the
    /// best scheme that can be bought.
    const HARDWARE: Need = Need::not_on_sale("NICs that run it");
    /// The parameters that `tune` searches, each with its range in the notation of `sweep --vary`.
    /// The ECN thresholds are added if the scheme uses ECN.
    const TUNABLE: Tunable;
    /// The state that the scheme keeps for each QP.
    type State;

    /// Refuses parameters that cannot work. Keys are relative to the scheme's table.
    fn validate(&self) -> Result<(), Invalid> {
        Ok(())
    }

    /// Returns what the scheme needs from switches and receivers, if QPs have at most this base RTT.
    fn needs(&self, base_rtt: Duration) -> Needs {
        Needs::default()
    }

    /// Returns the state of a new QP.
    fn start(&self, path: &Path) -> Self::State;

    /// Called when an ACK arrives.
    fn on_ack(&self, state: &mut Self::State, path: &Path, now: Time, ack: &Ack<'_>) {}

    /// Called when a congestion notification packet (CNP) arrives.
    fn on_cnp(&self, state: &mut Self::State, path: &Path, now: Time) {}

    /// Called when the receiver grants credit up to the offset `up_to` in the QP's stream. Grants
    /// can arrive in any order.
    fn on_grant(&self, state: &mut Self::State, path: &Path, now: Time, up_to: Bytes) {}

    /// Called when a packet has been sent, which took `bytes` of the congestion window.
    fn on_sent(&self, state: &mut Self::State, path: &Path, now: Time, bytes: Bytes) {}

    /// Returns whether [`Self::on_sent`] would do nothing in this `state`. The NIC then leaves out
    /// those calls until the next event of another kind. This affects only speed.
    fn ignores_sent(&self, state: &Self::State) -> bool {
        false
    }

    /// Returns whether the scheme has asked for an RTT probe since the last call. The NIC asks after
    /// [`Self::on_sent`], unless [`Self::ignores_sent`] then holds, and sends the probe behind that packet.
    fn take_rtt_request(state: &mut Self::State) -> bool {
        false
    }

    /// Called when an RTT probe is answered after this `rtt`. A probe or its answer can be lost.
    fn on_rtt(&self, state: &mut Self::State, path: &Path, now: Time, rtt: Duration) {}

    /// Called when a NAK or a retransmission timeout shows that a packet was lost.
    fn on_loss(&self, state: &mut Self::State, path: &Path, now: Time) {}

    /// Called when a NACK shows that a switch has trimmed a packet, once for each such packet. A
    /// NACK that comes after the QP has already counted its packet as lost is not reported.
    ///
    /// By default a trim counts as a loss, of which a scheme hears at most one in each round trip.
    /// A scheme that uses CNPs also gets one of those, because receivers treat a trimmed packet as
    /// marked.
    fn on_trim(&self, state: &mut Self::State, path: &Path, now: Time, trim: &Trim) {
        if trim.is_first_in_round_trip {
            self.on_loss(state, path, now);
        }
    }

    /// Called for the timer that [`SendLimits::next_tick`] asked for, with `now` equal to that
    /// time.
    ///
    /// The NIC runs overdue ticks only when it next uses the QP, so an idle QP costs nothing.
    fn on_tick(&self, state: &mut Self::State, path: &Path, now: Time) {}

    /// Returns the rate and the congestion window that now apply to the QP.
    fn send_limits(&self, state: &Self::State, path: &Path) -> SendLimits;

    /// Returns the scheme's own variables as they stand at `now`, for the trace of a QP. The NIC
    /// adds the rate, the window and the feedback that the QP has had.
    fn variables(&self, state: &Self::State, path: &Path, now: Time) -> Variables {
        Vec::new()
    }
}

/// The name and the value of each variable. A name ends in its unit, which is `_bps`, `_bytes` or
/// `_ns`, unless the value is a plain number.
pub type Variables = Vec<(&'static str, f64)>;

/// See [`Scheme::TUNABLE`].
pub type Tunable = &'static [(&'static str, &'static str)];

/// What a QP knows about its path before it has sent anything.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Path {
    /// The rate of the sender's link, or of all its links if the QP sprays over them.
    pub line_rate: Rate,
    /// The rate of the receiver's link, or of all those over which the QP's packets are spread.
    pub receiver_rate: Rate,
    /// The longest unloaded round trip of the QP's own paths, which the papers call T.
    pub base_rtt: Duration,
    /// The longest `base_rtt` of any QP of the run. A figure on which all QPs that share a queue must
    /// agree, such as a target for its delay, should follow from this.
    pub network_rtt: Duration,
    /// The bytes that a full packet takes of the congestion window.
    pub packet: Bytes,
    /// Whether switches trim this QP's packets when a queue is full.
    pub is_trimmed: bool,
}

impl Path {
    /// Halves a window that is kept as a `rate`, but not below `min_rate` or one packet. A sender
    /// that trims had slowed further than that would leave the link idle once the others finished.
    pub(crate) fn halved_for_trims(&self, rate: Rate, min_rate: Rate) -> Rate {
        let one_packet = Rate::of(self.packet.as_f64(), self.base_rtt);
        (rate * 0.5).within(one_packet, rate).within(min_rate, rate)
    }
}

/// What an ACK tells the sender. Byte counts include headers if the congestion window does; see the
/// setting `nic.window_counts`.
#[derive(Debug, Clone, Copy, Default)]
pub struct Ack<'a> {
    /// All the bytes of this QP that have been acknowledged so far. It never falls: bytes that a
    /// restarted receiver has lost count again when they are resent, both here and in `sent`.
    pub acked: Bytes,
    /// The bytes that this ACK acknowledges for the first time.
    pub newly_acked: Bytes,
    /// Where the next packet begins: `snd_nxt`. Going back lowers it, but never below `acked`.
    pub sent: Bytes,
    /// The bytes that are still in flight. Under selective repeat that leaves out the packets which
    /// are known to have arrived or to be lost.
    pub in_flight: Bytes,
    /// How many full packets this ACK covers besides the one that caused it. None of them had an ECN
    /// mark, if the scheme reads marks from ACKs.
    pub coalesced: u16,
    /// Whether the packet that caused this ACK had an ECN mark.
    pub is_marked: bool,
    /// The time from the packet's first bit leaving to the ACK's arrival, in whole nanoseconds.
    pub rtt: Duration,
    /// The part of `rtt` in which a slow receiver took this packet in, without its wait behind others. It is zero
    /// unless the scheme asks for it; see [`Needs::host_time`].
    pub host_time: Duration,
    /// How many switches the ACK crossed.
    pub hops: u8,
    /// The in-band telemetry (INT) that switches wrote in the packet, if the scheme asked for it.
    pub telemetry: Option<&'a Telemetry>,
}

/// What the NACK of a trimmed packet tells the sender. Byte counts are like those of an [`Ack`].
#[derive(Debug, Clone, Copy, Default)]
pub struct Trim {
    /// The bytes that the packet took of the congestion window. They are no longer in flight.
    pub bytes: Bytes,
    /// The bytes that are still in flight.
    pub in_flight: Bytes,
    /// Whether the packet was trimmed at the port that leads to its receiver.
    pub is_last_hop: bool,
    /// Whether the packet had an ECN mark from an earlier switch.
    pub is_marked: bool,
    /// The time from the packet's first bit leaving to the NACK's arrival. A trimmed packet
    /// overtakes queued data, so this says little about the depth of queues.
    pub rtt: Duration,
    /// Whether the packet was sent after the QP's last loss or trim that had this set.
    pub is_first_in_round_trip: bool,
}

/// The limits that a scheme sets on what a QP may send.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct SendLimits {
    /// The pacing rate, which counts every byte on the wire. It must be above zero.
    pub rate: Rate,
    /// The congestion window in bytes, which must be above zero. A packet may be sent while fewer
    /// whole bytes than this are in flight. So a window smaller than a packet allows one packet at
    /// a time, and the pacing rate does the rest.
    pub window: f64,
    /// The credit limit: a packet may be sent only if it starts before this offset in the QP's
    /// stream. See [`Needs::granting`].
    pub up_to: Bytes,
    /// When [`Scheme::on_tick`] is next to be called, or [`Time::NEVER`].
    pub next_tick: Time,
}

impl SendLimits {
    /// Returns limits with this pacing rate and no congestion window.
    #[inline]
    pub fn paced(rate: Rate) -> Self {
        Self { rate, window: f64::INFINITY, up_to: Bytes(u64::MAX), next_tick: Time::NEVER }
    }

    /// Returns limits with this pacing rate, and a congestion window of what that rate sends in one
    /// base RTT.
    #[inline]
    pub fn windowed(rate: Rate, path: &Path) -> Self {
        Self { window: rate.bytes_in(path.base_rtt), ..Self::paced(rate) }
    }
}

/// What a scheme needs from the rest of the fabric.
#[derive(Debug, Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Needs {
    /// If set, switches mark packets with ECN, and ACKs echo the marks. These thresholds apply
    /// unless the scenario sets its own.
    pub marking: Option<EcnDefaults>,
    /// Whether the ports that lead to hosts never mark.
    pub skips_last_hop_marks: bool,
    /// If set, receivers answer a marked packet with a CNP, but send at most one in this time to
    /// each QP, or on each port; see `nic.cnp_interval_scope`.
    pub cnp_interval: Option<Duration>,
    /// Whether a mark that arrives within `cnp_interval` of the last CNP causes another CNP at the
    /// end of the interval. Otherwise it is ignored.
    pub remembers_marks: bool,
    /// How much one ACK covers on the NICs that run this scheme, which applies if `nic.ack_every` is
    /// "auto". Unset, the scheme needs an ACK for every packet.
    pub ack_every: Option<AckEvery>,
    /// Whether a slow receiver says in each ACK how long it took for the packet itself.
    pub host_time: bool,
    /// If set, senders request credit and receivers grant it.
    pub granting: Option<GrantConfig>,
    /// Whether every data packet collects in-band telemetry (INT), which its ACK echoes.
    pub telemetry: bool,
    /// If set, the INT holds only the utilisation of the busiest hop, in this encoding.
    pub pint: Option<PintEncoding>,
}

impl Needs {
    /// Returns whether a sender stops or slows down when its ACKs are late. Schemes that make do
    /// with the rare ACKs of a RoCE NIC have no window and measure no delay with them.
    pub fn depends_on_prompt_acks(&self) -> bool {
        self.ack_every != Some(AckEvery::ROCE)
    }

    /// Returns whether the scheme learns of ECN marks from ACKs, and not from CNPs.
    pub fn reads_marks_from_acks(&self) -> bool {
        self.marking.is_some() && self.cnp_interval.is_none()
    }

    /// Returns whether packets carry an INT entry for each hop. Senders compare the entries of
    /// successive packets, so those packets must take the same path.
    #[inline]
    pub fn has_per_hop_telemetry(&self) -> bool {
        self.telemetry && self.pint.is_none()
    }
}

/// How receivers grant credit under a receiver-driven scheme. Amounts of credit are given as time
/// at the sender's line rate.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct GrantConfig {
    /// What credit pays for, and who is granted it.
    pub rules: CreditRules,
    /// The fraction of its link rate that a receiver grants.
    pub link_share: f64,
    /// The most packets that one grant adds.
    pub packets: u16,
    /// How much credit a sender requests beyond what it has already sent.
    pub ahead: Duration,
    /// How much an idle QP may send without a grant when a message is posted.
    pub speculative: Duration,
    /// How long a grant may be overdue before the sender repeats its request.
    pub retry_after: Duration,
}

/// The two kinds of receiver-driven credit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum CreditRules {
    /// A grant lets a QP send up to an offset in its stream, so a retransmission needs no credit. A
    /// receiver grants only what is asked for.
    StreamOffsets,
    /// Every packet that is sent or resent is paid for from a balance, as in Ultra Ethernet. A
    /// receiver that nobody is asking goes on granting to the QPs that it has served.
    Rccc {
        /// See [`rccc::Rccc::queues_repeatedly`].
        queues_repeatedly: bool,
    },
}

/// A scheme's default ECN thresholds for a 100 Gb/s port. They are scaled in proportion to the rate
/// of other ports. The thresholds in force are in [`crate::Fabric::ecn`].
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct EcnDefaults {
    /// Kmin, the queue depth at which marking begins.
    pub min: Bytes,
    /// Kmax, the queue depth above which every packet is marked.
    pub max: Bytes,
    /// Pmax, the marking probability at Kmax.
    pub probability: f64,
}

impl EcnDefaults {
    /// The thresholds in common use with RoCE NICs, from the HPCC paper.
    const ROCE: Self = Self { min: Bytes(400_000), max: Bytes(1_600_000), probability: 0.2 };

    /// Returns Ultra Ethernet's thresholds: marking rises from none at a fifth of the
    /// bandwidth-delay product to all at four fifths.
    #[inline]
    fn ultra_ethernet(base_rtt: Duration) -> Self {
        let bdp = Bytes(Rate::REFERENCE.bytes_in(base_rtt) as u64);
        Self { min: bdp.scaled(0.2), max: bdp.scaled(0.8), probability: 1.0 }
    }
}

/// An event that the NIC reports to congestion control.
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
    /// See [`Scheme::on_trim`].
    Trim(&'a Trim),
    /// See [`Scheme::on_tick`].
    Tick,
    /// See [`Scheme::on_rtt`].
    Rtt(Duration),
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
    rccc::Rccc,
    pfc_only::PfcOnly,
    doca_rtt::DocaRtt,
}
