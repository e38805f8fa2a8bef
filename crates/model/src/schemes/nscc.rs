//! Network-signalled congestion control (Ultra Ethernet), as in the consortium's uet-htsim.
//!
//! A mark says that there is a queue now, and delay says how long it was. The window is cut only
//! when both agree. Increases are saved up and applied every few packets.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Ack, EcnDefaults, Needs, Path, Scheme, SendLimits, Trim, Tunable, Variables};
use crate::hardware::{Availability, Evidence, Need, NicFamily};
use crate::invalid::{Invalid, require, require_fraction};
use crate::settings::AckEvery;
use crate::units::{Bytes, Duration, Rate, Time};

/// Gains are quoted for 100 Gb/s and this round trip, and scaled to the fabric.
const REFERENCE_RTT: Duration = Duration::from_micros(12);

/// Switches that trim keep about one base round trip of data in a queue. The default target delay on
/// such a fabric is this share of that round trip, so that senders slow down before queues are full.
const TARGET_WITH_TRIMMING: f64 = 0.75;

/// NSCC's parameters, with uet-htsim's defaults. Gains
/// are for 100 Gb/s and 12 µs, and grow with the bandwidth-delay product (BDP).
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Nscc {
    /// target_qdelay: the queueing delay to aim for. Unset, it is the load's longest base round
    /// trip, or three quarters of it where switches trim packets.
    pub target_delay: Option<Duration>,
    /// The first and largest window, in BDPs.
    pub max_window_bdps: f64,
    /// The smallest window, in packets. At least 1.
    pub min_window_packets: f64,
    /// alpha: packets gained in an unmarked round trip, for each 12 µs under the target.
    pub proportional_gain: f64,
    /// fi: packets gained in an unmarked round trip over the target.
    pub fair_gain: f64,
    /// eta: packets gained in every base round trip.
    pub steady_gain: f64,
    /// fi_scale: bytes gained for each byte acknowledged, once the path has proved empty.
    pub fast_gain: f64,
    /// A whole window with less delay than this proves the path empty.
    pub fast_below: Duration,
    /// gamma: how much of the excess delay one cut takes away.
    pub decrease_gain: f64,
    /// The largest share of the window that one cut takes.
    pub max_decrease: f64,
    /// The weight of a sample in the average delay.
    pub delay_weight: f64,
    /// Saved increases are applied after this many packets, or a base round trip.
    pub adjust_after_packets: u32,
    /// qa_threshold: where switches do not trim, a delay of this many targets calls for a quick
    /// adaptation, as a loss does.
    pub quick_adapt_targets: f64,
    /// Whether that delay calls for one where switches trim too, as in uet-htsim.
    // Off by default, as in Ultra Ethernet's specification. It gains nothing, and is on only to
    // agree with uet-htsim. See journal/910-nscc-between-links-of-different-rates.md.
    pub adapts_to_delay_with_trimming: bool,
    /// 2^-qa_gate: it happens only if less than this share of the largest window got through.
    pub quick_adapt_below: f64,
}

impl Default for Nscc {
    fn default() -> Self {
        Self {
            target_delay: None,
            max_window_bdps: 1.5,
            min_window_packets: 1.0,
            proportional_gain: 4.0,
            fair_gain: 5.0,
            steady_gain: 0.15,
            fast_gain: 0.25,
            fast_below: Duration::from_micros(1),
            decrease_gain: 0.8,
            max_decrease: 0.5,
            delay_weight: 0.0125,
            adjust_after_packets: 8,
            quick_adapt_targets: 4.0,
            adapts_to_delay_with_trimming: false,
            quick_adapt_below: 0.125,
        }
    }
}

/// The state that NSCC keeps for each QP.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct State {
    /// The congestion window, in bytes.
    window: f64,
    /// The shortest round trip seen, which is this path's own base.
    min_rtt: Duration,
    average_delay: Duration,
    /// The sum of the increases that have not yet been applied, multiplied by the congestion
    /// window.
    saved: f64,
    acked_since_adjusting: Bytes,
    next_steady_gain: Time,
    next_cut: Time,
    /// The bytes that have been acknowledged in a row with almost no queueing delay.
    undelayed: Bytes,
    is_increasing_fast: bool,
    /// The end of the period over which quick adaptation measures the delivered bytes.
    period_ends: Option<Time>,
    acked_in_period: Bytes,
    has_lost: bool,
    /// The bytes still in flight from before the last quick adaptation. Their ECN marks describe
    /// congestion that has already been answered, so they are ignored.
    to_ignore: Bytes,
}

/// What quick adaptation needs to know of an ACK, or of the NACK of a trimmed packet.
struct Feedback {
    /// The bytes that it reports as delivered or as trimmed.
    answered: Bytes,
    /// Whether it reports an ECN mark or a trim.
    is_congested: bool,
    delay: Duration,
    in_flight: Bytes,
}

impl Nscc {
    /// QPs that share a queue aim for one delay, or those with short paths would yield to the others.
    #[inline]
    fn target(&self, path: &Path) -> Duration {
        match self.target_delay {
            Some(target) => target,
            None if path.is_trimmed => path.network_rtt.scaled(TARGET_WITH_TRIMMING),
            None => path.network_rtt,
        }
    }

    #[inline]
    fn max_window(&self, state: &State, path: &Path) -> f64 {
        self.max_window_bdps * slower_rate(path).bytes_in(state.min_rtt)
    }

    #[inline]
    fn set_window(&self, state: &mut State, path: &Path, window: f64) {
        let floor = self.min_window_packets * path.packet.as_f64();
        state.window = window.min(self.max_window(state, path)).max(floor);
    }

    /// Quick adaptation: under heavy congestion, sets the congestion window to the bytes delivered
    /// in the last period. Returns true if the feedback needs no further handling.
    #[inline]
    fn adapt_quickly(
        &self,
        state: &mut State,
        path: &Path,
        now: Time,
        feedback: &Feedback,
    ) -> bool {
        state.to_ignore = state.to_ignore.saturating_sub(feedback.answered);
        let is_handled = (feedback.is_congested && state.to_ignore > Bytes::ZERO)
            || self.end_period_if_due(state, path, now, feedback);
        if is_handled {
            state.saved = 0.0;
            state.acked_since_adjusting = Bytes::ZERO;
        }
        is_handled
    }

    /// Ends the period of quick adaptation if it is over. Returns whether that set the window.
    #[inline]
    fn end_period_if_due(
        &self,
        state: &mut State,
        path: &Path,
        now: Time,
        feedback: &Feedback,
    ) -> bool {
        if state.period_ends.is_some_and(|end| now <= end) {
            return false;
        }
        let target = self.target(path);
        let was_measuring = state.period_ends.replace(now + state.min_rtt + target).is_some();
        let achieved = std::mem::take(&mut state.acked_in_period).as_f64();
        let is_late = feedback.delay > target.scaled(self.quick_adapt_targets)
            && (!path.is_trimmed || self.adapts_to_delay_with_trimming);
        let is_starved = achieved < self.max_window(state, path) * self.quick_adapt_below;
        let adapts = was_measuring && (state.has_lost || is_late) && is_starved;
        if adapts {
            self.set_window(state, path, achieved);
            state.to_ignore = feedback.in_flight;
            state.has_lost = false;
        }
        adapts
    }

    #[inline]
    fn average_in(&self, state: &mut State, sample: Duration) {
        state.average_delay =
            state.average_delay.scaled(1.0 - self.delay_weight) + sample.scaled(self.delay_weight);
    }

    #[inline(always)]
    fn increase_under_target(&self, state: &mut State, path: &Path, delay: Duration, acked: Bytes) {
        let is_undelayed = delay < self.fast_below;
        state.undelayed = if is_undelayed { state.undelayed + acked } else { Bytes::ZERO };
        state.is_increasing_fast =
            is_undelayed && (state.is_increasing_fast || state.undelayed.as_f64() > state.window);
        if state.is_increasing_fast {
            let gain = self.fast_gain * scale(path) * acked.as_f64();
            self.set_window(state, path, state.window + gain);
        } else {
            let room = (self.target(path) - delay).ratio(REFERENCE_RTT);
            state.saved += scaled_packets(self.proportional_gain * room, path) * acked.as_f64();
        }
    }

    #[inline]
    fn decrease(&self, state: &mut State, path: &Path, now: Time) {
        state.is_increasing_fast = false;
        state.undelayed = Bytes::ZERO;
        let (average, target) = (state.average_delay, self.target(path));
        if average > target && now >= state.next_cut {
            let share = self.decrease_gain * (average - target).ratio(average);
            self.set_window(state, path, state.window * (1.0 - share.min(self.max_decrease)));
            state.next_cut = now + state.min_rtt;
        }
    }

    #[inline]
    fn apply_saved(&self, state: &mut State, path: &Path, now: Time) {
        let is_due = now >= state.next_steady_gain;
        if !is_due && state.acked_since_adjusting <= path.packet * self.adjust_after_packets.into()
        {
            return;
        }
        let mut window = state.window + state.saved / state.window;
        if is_due {
            window += scaled_packets(self.steady_gain, path);
            state.next_steady_gain = now + path.network_rtt;
        }
        self.set_window(state, path, window);
        state.saved = 0.0;
        state.acked_since_adjusting = Bytes::ZERO;
    }
}

/// Returns the rate from which the bandwidth-delay product (BDP) follows. A QP can use no more than
/// the slower of its two ends, so all senders that are as fast as their receiver get the same gains.
#[inline]
fn slower_rate(path: &Path) -> Rate {
    path.line_rate.within(Rate::default(), path.receiver_rate)
}

/// Returns the QP's bandwidth-delay product, divided by that of the reference fabric.
#[inline]
fn scale(path: &Path) -> f64 {
    slower_rate(path).bytes_in(path.network_rtt) / Rate::REFERENCE.bytes_in(REFERENCE_RTT)
}

/// Converts a gain from packets on the reference fabric to bytes on this one.
#[inline]
fn scaled_packets(packets: f64, path: &Path) -> f64 {
    packets * path.packet.as_f64() * scale(path)
}

impl Scheme for Nscc {
    const NAME: &'static str = "nscc";
    const SUMMARY: &'static str =
        "The window law of Ultra Ethernet's NSCC, set from marks and delay";
    const CAVEAT: Option<&'static str> = Some(
        "It follows uet-htsim, and was not checked against the specification. It is meant for \
         switches that trim packets and NICs that spray them, which are settings of their own.",
    );
    const HARDWARE: Need = Need {
        needs: "Ultra Ethernet or MRC NICs",
        availability: Availability::Special,
        products: "It is the default control of MRC, which is reported to run on ConnectX-8, Pollara \
                   400 and Thor Ultra. That is not plain RoCEv2, so ask the vendor for the firmware.",
        source: "OCP's specification of MRC 1.0, and a summary of arXiv 2605.04333",
        evidence: Evidence::SecondHand,
        nics: &[NicFamily::UltraEthernet],
    };
    const TUNABLE: Tunable = &[
        ("target_delay", "3us..100us:log"),
        ("max_window_bdps", "1.0..3.0"),
        ("proportional_gain", "0.5..16.0:log"),
        ("fair_gain", "0.5..16.0:log"),
        ("decrease_gain", "0.2..1.0"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        for (value, key) in [
            (self.max_window_bdps, "max_window_bdps"),
            (self.proportional_gain, "proportional_gain"),
            (self.fair_gain, "fair_gain"),
            (self.steady_gain, "steady_gain"),
            (self.fast_gain, "fast_gain"),
            (self.quick_adapt_targets, "quick_adapt_targets"),
            (self.quick_adapt_below, "quick_adapt_below"),
        ] {
            require((0.0..=1e6).contains(&value), key, "0 to 1e6")?;
        }
        require((1.0..=1e6).contains(&self.min_window_packets), "min_window_packets", "1 to 1e6")?;
        require(self.target_delay != Some(Duration::ZERO), "target_delay", "above 0")?;
        require_fraction(self.decrease_gain, "decrease_gain")?;
        require_fraction(self.max_decrease, "max_decrease")?;
        require_fraction(self.delay_weight, "delay_weight")
    }

    #[inline]
    fn needs(&self, base_rtt: Duration) -> Needs {
        let marking = Some(EcnDefaults::ultra_ethernet(base_rtt));
        Needs { marking, ack_every: Some(AckEvery::ULTRA_ETHERNET), ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        let mut state = State { min_rtt: path.base_rtt, ..State::default() };
        self.set_window(&mut state, path, f64::INFINITY);
        state
    }

    #[inline(always)]
    fn on_ack(&self, state: &mut State, path: &Path, now: Time, ack: &Ack<'_>) {
        state.min_rtt = state.min_rtt.min(ack.rtt);
        let (delay, target) = (ack.rtt - state.min_rtt, self.target(path));
        // A delay without an ECN mark comes from a queue that has since drained.
        let is_stale = !ack.is_marked && delay > target;
        let sample = if is_stale { state.min_rtt.scaled(0.25) } else { delay };
        self.average_in(state, sample);
        state.acked_in_period += ack.newly_acked;
        // Trimming leaves many holes below `sent`, and the packets between them have all been
        // answered. Without it there are few, and everything unacknowledged is counted.
        let in_flight =
            if path.is_trimmed { ack.in_flight } else { ack.sent.saturating_sub(ack.acked) };
        let feedback =
            Feedback { answered: ack.newly_acked, is_congested: ack.is_marked, delay, in_flight };
        if self.adapt_quickly(state, path, now, &feedback) {
            return;
        }
        state.acked_since_adjusting += ack.newly_acked;
        match (ack.is_marked, delay >= target) {
            (false, false) => self.increase_under_target(state, path, delay, ack.newly_acked),
            (false, true) => {
                state.saved += scaled_packets(self.fair_gain, path) * ack.newly_acked.as_f64();
            }
            (true, true) => self.decrease(state, path, now),
            // A mark with little delay means that a queue has only begun to form. NSCC leaves that
            // to load balancing.
            (true, false) => {}
        }
        self.apply_saved(state, path, now);
    }

    fn on_loss(&self, state: &mut State, path: &Path, _: Time) {
        state.has_lost = true;
        self.set_window(state, path, state.window - path.packet.as_f64());
    }

    fn on_trim(&self, state: &mut State, path: &Path, now: Time, trim: &Trim) {
        state.min_rtt = state.min_rtt.min(trim.rtt);
        // A trimmed packet overtakes the queue that was too full for it, so its own delay says
        // nothing. That queue holds about one base round trip of data.
        self.average_in(state, path.network_rtt);
        state.has_lost = true;
        let feedback = Feedback {
            answered: trim.bytes,
            is_congested: true,
            delay: Duration::ZERO,
            in_flight: trim.in_flight + trim.bytes,
        };
        if !self.adapt_quickly(state, path, now, &feedback) {
            self.set_window(state, path, state.window - trim.bytes.as_f64());
        }
    }

    fn ignores_sent(&self, _: &Self::State) -> bool {
        true
    }

    #[inline]
    fn send_limits(&self, state: &State, path: &Path) -> SendLimits {
        // NSCC sends only a packet that fits in the window whole.
        let window = state.window - path.packet.as_f64() + 1.0;
        SendLimits { window, ..SendLimits::paced(path.line_rate) }
    }

    fn variables(&self, state: &State, _: &Path, _: Time) -> Variables {
        vec![
            ("average_queueing_delay_ns", state.average_delay.as_nanos() as f64),
            ("min_rtt_ns", state.min_rtt.as_nanos() as f64),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::super::{
        AnyScheme, CcEvent,
        harness::{PATH, SchemeHarness},
    };
    use super::*;

    const MARKED: bool = true;
    const UNMARKED: bool = false;

    /// The target is 10 µs, the window starts at 187,500 bytes, and gains are scaled by 5/6. To be
    /// easy to follow, the average is the last sample and there is no steady gain.
    fn plain() -> Nscc {
        Nscc { delay_weight: 1.0, steady_gain: 0.0, ..Nscc::default() }
    }

    /// Acknowledges `packets`, of a sender that has ten more in flight.
    fn ack(
        flow: &mut SchemeHarness,
        packets: u64,
        is_marked: bool,
        delay_micros: u64,
    ) -> &SchemeHarness {
        let (newly_acked, rtt) = (Bytes(1000 * packets), Duration::from_micros(10 + delay_micros));
        let sent = Bytes(10_000);
        flow.deliver(CcEvent::Ack(&Ack { newly_acked, sent, is_marked, rtt, ..Ack::default() }))
    }

    #[track_caller]
    fn expect_cwnd(flow: &SchemeHarness, bytes: f64) {
        flow.expect_window(bytes - 999.0);
    }

    /// A QP cut by 0.8 × 30 / 40, or rather by the limit of a half, to 93,750 bytes.
    fn halved(nscc: Nscc) -> SchemeHarness {
        let mut flow = SchemeHarness::new(AnyScheme::Nscc(nscc));
        ack(&mut flow, 0, MARKED, 40);
        flow
    }

    #[test]
    fn a_cut_needs_both_a_mark_and_delay_and_comes_once_a_round_trip() {
        let mut flow = SchemeHarness::new(AnyScheme::Nscc(plain()));
        expect_cwnd(ack(&mut flow, 1, MARKED, 9), 187_500.0);
        expect_cwnd(ack(&mut flow, 1, MARKED, 20), 112_500.0); // 1 - 0.8 × 10 / 20 = 0.6
        expect_cwnd(ack(flow.at_micros(9), 1, MARKED, 20), 112_500.0);
        expect_cwnd(ack(flow.at_micros(10), 1, MARKED, 40), 56_250.0);
    }

    #[test]
    fn one_late_packet_hardly_moves_the_average() {
        expect_cwnd(&halved(Nscc::default()), 187_500.0);
    }

    #[test]
    fn room_under_the_target_is_saved_up_for_eight_packets() {
        let mut flow = halved(plain());
        expect_cwnd(ack(&mut flow, 8, UNMARKED, 4), 93_750.0);
        // 4 × 6/12 × 1,000 × 5/6 for each of 9,000 bytes, over 93,750.
        expect_cwnd(ack(&mut flow, 1, UNMARKED, 4), 93_910.0);
    }

    #[test]
    fn delay_without_a_mark_earns_a_fixed_increase() {
        // 5 × 1,000 × 5/6 for each of 9,000 bytes, over 93,750.
        expect_cwnd(ack(&mut halved(plain()), 9, UNMARKED, 20), 94_150.0);
    }

    #[test]
    fn every_base_round_trip_adds_a_little() {
        let mut flow = halved(Nscc { steady_gain: 0.15, ..plain() });
        expect_cwnd(ack(flow.at_micros(9), 1, MARKED, 0), 93_875.0); // 0.15 × 1,000 × 5/6
        expect_cwnd(ack(flow.at_micros(10), 1, MARKED, 0), 94_000.0);
    }

    #[test]
    fn a_whole_window_without_delay_starts_a_fast_increase() {
        let mut flow = halved(plain());
        expect_cwnd(ack(&mut flow, 96, UNMARKED, 0), 113_750.0); // 96,000 × 0.25 × 5/6
        expect_cwnd(ack(&mut flow, 6, UNMARKED, 0), 115_000.0);
    }

    #[test]
    fn a_starved_connection_takes_what_got_through_and_ignores_old_marks() {
        let mut flow = halved(plain());
        expect_cwnd(ack(flow.at_micros(21), 6, MARKED, 41), 6000.0);
        expect_cwnd(ack(flow.at_micros(22), 9, MARKED, 41), 6000.0);
        expect_cwnd(ack(flow.at_micros(23), 1, MARKED, 41), 3000.0);
    }

    #[test]
    fn where_switches_trim_delay_alone_calls_for_no_quick_adaptation() {
        for (adapts_to_delay_with_trimming, cwnd) in [(false, 46_875.0), (true, 6000.0)] {
            let nscc = AnyScheme::Nscc(Nscc { adapts_to_delay_with_trimming, ..plain() });
            let mut flow = SchemeHarness::on(Path { is_trimmed: true, ..PATH }, nscc);
            ack(&mut flow, 0, MARKED, 40);
            expect_cwnd(ack(flow.at_micros(21), 6, MARKED, 41), cwnd);
        }
    }

    #[test]
    fn windows_and_gains_follow_the_slower_of_the_two_ends() {
        let fast = Rate::from_gbps(400.0);
        for path in [Path { line_rate: fast, ..PATH }, Path { receiver_rate: fast, ..PATH }] {
            let mut flow = SchemeHarness::on(path, AnyScheme::Nscc(plain()));
            expect_cwnd(ack(&mut flow, 0, MARKED, 40), 93_750.0);
            expect_cwnd(ack(&mut flow, 9, UNMARKED, 20), 94_150.0);
        }
    }

    /// Reports one trimmed packet, of a sender that has two more in flight.
    fn trim(flow: &mut SchemeHarness) -> &SchemeHarness {
        let (bytes, in_flight, rtt) = (Bytes(1000), Bytes(2000), Duration::from_micros(10));
        flow.deliver(CcEvent::Trim(&Trim { bytes, in_flight, rtt, ..Trim::default() }))
    }

    #[test]
    fn each_trim_costs_its_packet_until_a_quick_adaptation_has_answered_them_all() {
        let mut flow = SchemeHarness::new(AnyScheme::Nscc(plain()));
        expect_cwnd(trim(&mut flow), 186_500.0);
        expect_cwnd(trim(&mut flow), 185_500.0);
        ack(&mut flow, 6, MARKED, 0);
        expect_cwnd(trim(flow.at_micros(21)), 6000.0);
        expect_cwnd(trim(&mut flow), 6000.0);
        expect_cwnd(trim(&mut flow), 6000.0);
        expect_cwnd(trim(&mut flow), 5000.0);
    }

    #[test]
    fn the_target_is_lower_where_switches_trim() {
        assert_eq!(plain().target(&PATH), Duration::from_micros(10));
        assert_eq!(plain().target(&Path { is_trimmed: true, ..PATH }), Duration::from_nanos(7500));
    }

    #[test]
    fn a_loss_costs_a_packet_and_calls_for_a_quick_adaptation() {
        let mut flow = halved(plain());
        expect_cwnd(flow.deliver(CcEvent::Loss), 92_750.0);
        expect_cwnd(ack(flow.at_micros(21), 0, UNMARKED, 0), 1000.0);
    }
}
