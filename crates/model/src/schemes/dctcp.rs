//! DCTCP (Alizadeh et al., SIGCOMM 2010), without slow start, as RDMA comparisons run it.
//!
//! Switches mark every packet that leaves more than K behind it. The sender tracks the share that
//! is marked, and cuts its window by half that share, at most once a window. The window is kept as
//! a rate, W = rate × T, so that the pacer can carry on where it falls under one packet.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Ack, EcnDefaults, Needs, Path, Scheme, SendLimits, Trim, Tunable, Variables};
use crate::hardware::{Availability, Evidence, Need, NicFamily};
use crate::invalid::{Invalid, require_fraction, require_positive};
use crate::settings::AckEvery;
use crate::units::{Bytes, Duration, Rate, Time};

/// DCTCP's parameters. K is a switch's setting: `switch.ecn.kmin` and `switch.ecn.kmax`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Dctcp {
    /// g: the weight of each window in α. The paper's is 1/16.
    pub gain: f64,
    /// α on a new QP. RFC 8257 has 1, so that the first cut halves the window.
    pub initial_alpha: f64,
    /// The rate gained in a round trip without a cut. Unset, the window gains a packet, as in TCP.
    pub additive_increase: Option<Rate>,
    /// Whether the window stops at what the line carries in T, as in HPCC's ns-3. Then a few
    /// senders cannot fill a queue to K.
    // Off by default, because the cap is ns-3's and not DCTCP's. Turn it on to compare with that
    // simulator, or if `tune` chooses it. Its gain was not measured alone.
    // journal/004-agreeing-with-hpcc-ns3.md covers the profile that sets it.
    pub caps_window: bool,
    /// The lowest W / T. TCP stops at whole packets, which is too much for a large incast.
    pub min_rate: Rate,
}

impl Default for Dctcp {
    fn default() -> Self {
        Self {
            gain: 1.0 / 16.0,
            initial_alpha: 1.0,
            additive_increase: None,
            caps_window: false,
            min_rate: Rate::from_mbps(50.0),
        }
    }
}

/// The state that DCTCP keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    /// The congestion window divided by the base RTT (W / T). It may be above the line rate.
    rate: Rate,
    alpha: f64,
    /// The first ACK beyond this offset ends the current observation window. It is `None` until the
    /// first ACK.
    round_ends_at: Option<Bytes>,
    acked_in_round: Bytes,
    marked_in_round: Bytes,
    /// The most bytes that have been in flight since the last round ended.
    max_in_flight: Bytes,
    /// `snd_nxt` at the last cut. No further cut is made until an ACK passes it.
    reduced_until: Option<Bytes>,
    /// `snd_nxt` at the last ACK.
    sent: Bytes,
}

impl Dctcp {
    /// Counts `ack` towards α, and says whether it begins a new round.
    fn observe(&self, state: &mut State, path: &Path, ack: &Ack<'_>) -> bool {
        state.acked_in_round += ack.newly_acked;
        if ack.is_marked {
            let unmarked = path.packet * u64::from(ack.coalesced);
            state.marked_in_round += ack.newly_acked.saturating_sub(unmarked);
        }
        if state.round_ends_at.is_some_and(|end| ack.acked <= end) {
            return false;
        }
        if state.round_ends_at.replace(ack.sent).is_some() {
            let acked = std::mem::take(&mut state.acked_in_round).max(Bytes(1));
            let share = std::mem::take(&mut state.marked_in_round).as_f64() / acked.as_f64();
            state.alpha = (1.0 - self.gain) * state.alpha + self.gain * share;
        }
        true
    }

    fn cut_once_a_window(&self, state: &mut State, share: f64) {
        if state.reduced_until.is_none() {
            state.rate = (state.rate * (1.0 - share)).within(self.min_rate, state.rate);
            state.reduced_until = Some(state.sent);
        }
    }

    fn increase(&self, state: &mut State, path: &Path) {
        let one_packet = Rate::of(path.packet.as_f64(), path.base_rtt);
        let raised = state.rate + self.additive_increase.unwrap_or(one_packet);
        // A congestion window that the sender does not fill says nothing about the fabric, so it
        // must not grow. It would otherwise grow without bound.
        let is_filled = state.max_in_flight.as_f64() >= state.rate.bytes_in(path.base_rtt);
        if is_filled && !self.caps_window {
            state.rate = raised;
        } else if state.rate < path.line_rate {
            state.rate = raised.within(self.min_rate, path.line_rate);
        }
    }
}

impl Scheme for Dctcp {
    const NAME: &'static str = "dctcp";
    const SUMMARY: &'static str = "DCTCP: a window cut by the share of packets that are marked";
    const CAVEAT: Option<&'static str> = Some(
        "It is DCTCP's window law on a RoCE connection, and not TCP: it starts at line rate without \
         slow start, and is paced.",
    );
    const HARDWARE: Need = Need {
        needs: "NICs that run DCTCP",
        availability: Availability::Special,
        products: "Intel's E810 offers DCTCP for RoCEv2. Its firmware is closed, so its variant \
                   may differ from this one.",
        source: "the README of Intel's irdma driver, `roce_dctcp_enable`",
        evidence: Evidence::Vendor,
        nics: &[NicFamily::E810],
    };
    const TUNABLE: Tunable = &[
        ("gain", "0.004..0.5:log"),
        ("initial_alpha", "0.125..1.0:log"),
        ("additive_increase", "20Mbps..5Gbps:log"),
        ("caps_window", "false,true"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        require_fraction(self.gain, "gain")?;
        require_fraction(self.initial_alpha, "initial_alpha")?;
        require_positive(self.min_rate, "min_rate")
    }

    fn needs(&self, _: Duration) -> Needs {
        // K at 100 Gb/s, from the HPCC paper.
        let step = Bytes(300_000);
        let marking = EcnDefaults { min: step, max: step, probability: 1.0 };
        // TCP's delayed ACKs cover two packets.
        let ack_every = Some(AckEvery::Packets(2));
        Needs { marking: Some(marking), ack_every, ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        State {
            rate: path.line_rate,
            alpha: self.initial_alpha,
            round_ends_at: None,
            acked_in_round: Bytes::ZERO,
            marked_in_round: Bytes::ZERO,
            max_in_flight: Bytes::ZERO,
            reduced_until: None,
            sent: Bytes::ZERO,
        }
    }

    fn on_ack(&self, state: &mut State, path: &Path, _: Time, ack: &Ack<'_>) {
        state.sent = ack.sent;
        let in_flight = ack.sent.saturating_sub(ack.acked) + ack.newly_acked;
        state.max_in_flight = state.max_in_flight.max(in_flight);
        let is_new_round = self.observe(state, path, ack);
        state.reduced_until = state.reduced_until.filter(|&end| ack.acked <= end);
        if ack.is_marked {
            self.cut_once_a_window(state, state.alpha / 2.0);
        }
        if is_new_round {
            if state.reduced_until.is_none() {
                self.increase(state, path);
            }
            state.max_in_flight = Bytes::ZERO;
        }
    }

    fn on_loss(&self, state: &mut State, _: &Path, _: Time) {
        self.cut_once_a_window(state, 0.5);
    }

    /// Only an ACK ends a window's one cut, and a sender whose packets are all trimmed gets none. So
    /// each round trip that has trims halves the window, whatever has been acknowledged.
    fn on_trim(&self, state: &mut State, path: &Path, _: Time, trim: &Trim) {
        if trim.is_first_in_round_trip {
            state.rate = path.halved_for_trims(state.rate, self.min_rate);
            state.reduced_until = Some(state.sent);
        }
    }

    fn send_limits(&self, state: &State, path: &Path) -> SendLimits {
        let rate = state.rate.within(self.min_rate, path.line_rate);
        SendLimits { rate, ..SendLimits::windowed(state.rate, path) }
    }

    fn variables(&self, state: &State, _: &Path, _: Time) -> Variables {
        vec![("alpha", state.alpha)]
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AnyScheme, CcEvent, harness::SchemeHarness};
    use super::*;

    #[test]
    fn a_coalesced_ack_counts_only_its_marked_packet_towards_alpha() {
        let law = Dctcp { gain: 1.0, ..Dctcp::default() };
        let path = Path {
            line_rate: Rate::REFERENCE,
            receiver_rate: Rate::REFERENCE,
            base_rtt: Duration::from_micros(10),
            network_rtt: Duration::from_micros(10),
            packet: Bytes(1000),
            is_trimmed: false,
        };
        let mut state = State { round_ends_at: Some(Bytes::ZERO), ..law.start(&path) };
        let (acked, coalesced) = (Bytes(4000), 3);
        let ack = Ack { acked, newly_acked: acked, coalesced, is_marked: true, ..Ack::default() };
        law.on_ack(&mut state, &path, Time::ZERO, &ack);
        assert_eq!(state.alpha, 0.25);
    }

    /// Acknowledges packet `number` of a sender that has `more` in flight.
    fn ack(flow: &mut SchemeHarness, number: u64, more: u64, is_marked: bool) -> &SchemeHarness {
        let (acked, sent) = (Bytes(number * 1000), Bytes((number + more) * 1000));
        let newly_acked = Bytes(1000);
        flow.deliver(CcEvent::Ack(&Ack { acked, newly_acked, sent, is_marked, ..Ack::default() }))
    }

    fn qp(law: Dctcp) -> SchemeHarness {
        SchemeHarness::new(AnyScheme::Dctcp(law))
    }

    #[test]
    fn marks_cut_once_a_window_by_half_the_smoothed_share() {
        let mut flow = qp(Dctcp::default());
        ack(&mut flow, 1, 2, true).expect_window(62_500.0);
        ack(&mut flow, 2, 2, false);
        ack(&mut flow, 3, 2, true).expect_window(62_500.0);
        // Three of four were marked: α = 15/16 + 3/64 = 63/64, which leaves 65/128.
        ack(&mut flow, 4, 2, true).expect_window(31_738.281_25);
        flow.expect_gbps(25.390_625);
    }

    #[test]
    fn a_round_trip_without_marks_adds_one_packet() {
        let mut flow = qp(Dctcp::default());
        ack(&mut flow, 1, 1, true);
        for (number, window) in (2..).zip([62_500.0, 63_500.0, 63_500.0, 64_500.0]) {
            ack(&mut flow, number, 1, false).expect_window(window);
        }
    }

    #[test]
    fn only_a_full_window_grows_past_the_line_rate() {
        let capped = Dctcp { caps_window: true, ..Dctcp::default() };
        ack(&mut qp(capped), 1, 124, false).expect_window(125_000.0);
        ack(&mut qp(Dctcp::default()), 1, 123, false).expect_window(125_000.0);
        let mut flow = qp(Dctcp::default());
        ack(&mut flow, 1, 124, false).expect_window(126_000.0);
        flow.expect_gbps(100.0);
        ack(&mut flow, 200, 10, false).expect_window(126_000.0);
    }

    #[test]
    fn losses_halve_the_window_once() {
        let mut flow = qp(Dctcp::default());
        ack(&mut flow, 1, 10, false);
        flow.deliver(CcEvent::Loss).deliver(CcEvent::Loss).expect_window(62_500.0);
    }

    #[test]
    fn endless_marks_leave_a_window_far_under_one_packet() {
        let mut flow = qp(Dctcp::default());
        (1..20).for_each(|number| _ = ack(&mut flow, number, 0, true));
        flow.expect_window(62.5);
    }
}
