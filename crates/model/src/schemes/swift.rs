//! Swift (Kumar et al., SIGCOMM 2020), Algorithm 1 and §3.5.
//!
//! The window grows while the round trip is under a target, and shrinks by how far it is over. A
//! window under one packet becomes a gap between packets. The paper's second window, which follows
//! delay inside hosts, is left out, so a packet's wait behind others at a slow receiver counts as the fabric's
//! delay. The receiver's time for the packet itself does not, since no window could shorten it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Ack, Needs, Path, Scheme, SendLimits, Trim, Tunable, Variables};
use crate::hardware::{Evidence, Need};
use crate::invalid::{Invalid, require, require_fraction};
use crate::units::{Duration, Rate, Time};

/// The base target that the Ultra Ethernet Consortium's simulator gives Swift.
const USUAL_BASE_TARGET: Duration = Duration::from_micros(20);

/// Swift's parameters. Windows are in packets. The paper does not give Google's values, so most
/// defaults are those of the Ultra Ethernet Consortium's simulator, uet-htsim.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Swift {
    /// The round trip to aim for, before hops and flow scaling. Unset, it is uet-htsim's 20 µs, or
    /// the queue pair's base round trip if that is longer.
    pub base_target: Option<Duration>,
    /// h: what each switch on the way adds to the target (uet-htsim, rounded).
    pub per_hop: Duration,
    /// fs_range: the most that a small window adds to the target (uet-htsim).
    pub scaling_range: Duration,
    /// fs_min_cwnd: the window that adds all of `scaling_range` (uet-htsim).
    pub scaling_min_window: f64,
    /// fs_max_cwnd: the window that adds none of it (uet-htsim).
    pub scaling_max_window: f64,
    /// ai: what the window gains in a round trip under the target. Our choice: with the 1 that
    /// uet-htsim guesses, one good ACK undoes the pacing of a window under a packet.
    pub additive_increase: f64,
    /// β: how much of the excess delay one cut takes away (uet-htsim).
    pub decrease_gain: f64,
    /// max_mdf: the largest share of the window that one cut takes (uet-htsim).
    pub max_decrease: f64,
    /// min_cwnd (the paper).
    pub min_window: f64,
    /// max_cwnd. Unset, it is what the link carries in the base target (our choice).
    pub max_window: Option<f64>,
    /// After this many losses with no ACK between, the window falls to its minimum (uet-htsim).
    pub reset_after_losses: u32,
}

impl Default for Swift {
    fn default() -> Self {
        Self {
            base_target: None,
            per_hop: Duration::from_micros(3),
            scaling_range: Duration::from_micros(100),
            scaling_min_window: 0.1,
            scaling_max_window: 100.0,
            additive_increase: 0.1,
            decrease_gain: 0.8,
            max_decrease: 0.5,
            min_window: 0.001,
            max_window: None,
            reset_after_losses: 5,
        }
    }
}

/// The state that Swift keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    /// The congestion window, in packets.
    window: f64,
    /// The latest RTT sample.
    rtt: Duration,
    /// When the congestion window was last cut: the paper's t_last_decrease.
    last_cut: Option<Time>,
    /// The number of losses since the last ACK: the paper's retransmit_cnt.
    losses: u32,
    /// The target delay at the latest ACK. It is kept only for traces.
    target: Option<Duration>,
}

impl Swift {
    fn base_target(&self, path: &Path) -> Duration {
        self.base_target.unwrap_or(USUAL_BASE_TARGET.max(path.base_rtt))
    }

    /// Returns the target delay (§3.5). The queue of N flows grows as √N while their windows shrink
    /// as 1/N, so a smaller window is given a higher target.
    fn target(&self, window: f64, hops: u8, path: &Path) -> Duration {
        let crowd = |window: f64| 1.0 / window.sqrt();
        let (fewest, most) = (crowd(self.scaling_max_window), crowd(self.scaling_min_window));
        let share = ((crowd(window) - fewest) / (most - fewest)).clamp(0.0, 1.0);
        self.base_target(path) + self.per_hop * hops.into() + self.scaling_range.scaled(share)
    }

    fn bounded(&self, window: f64, path: &Path) -> f64 {
        let in_base_target = || packets_in(self.base_target(path), path).max(1.0);
        window.min(self.max_window.unwrap_or_else(in_base_target)).max(self.min_window)
    }

    /// Keeps `share` of the window, unless it was cut within the last round trip.
    fn cut(&self, state: &mut State, path: &Path, now: Time, share: f64) {
        if state.last_cut.is_none_or(|last| now - last >= state.rtt) {
            state.window = self.bounded(state.window * share.max(1.0 - self.max_decrease), path);
            state.last_cut = Some(now);
        }
    }
}

fn packets_in(span: Duration, path: &Path) -> f64 {
    path.line_rate.bytes_in(span) / path.packet.as_f64()
}

impl Scheme for Swift {
    const NAME: &'static str = "swift";
    const SUMMARY: &'static str = "Swift: a window, even under a packet, that holds a target delay";
    const CAVEAT: Option<&'static str> = Some(
        "The paper gives no production values, so most defaults are uet-htsim's guesses. The \
              additive increase is our own, and the window for delay inside hosts is left out.",
    );
    const HARDWARE: Need = Need {
        products: "Intel has presented its E2200 IPU with Swift, under Google's Falcon transport. We \
                   found no RoCEv2 NIC that ships with it.",
        source: "press reports of Intel's talk at Hot Chips 2025",
        evidence: Evidence::Unconfirmed,
        ..Need::not_on_sale("NICs that run Swift")
    };
    const TUNABLE: Tunable = &[
        ("base_target", "10us..100us:log"),
        ("per_hop", "500ns..10us:log"),
        ("scaling_range", "10us..400us:log"),
        ("additive_increase", "0.02..2.0:log"),
        ("decrease_gain", "0.2..1.0"),
        ("max_decrease", "0.1..0.8"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        let require_packets =
            |count: f64, key| require((1e-6..=1e9).contains(&count), key, "0.000001 to 1e9");
        require_packets(self.scaling_min_window, "scaling_min_window")?;
        require_packets(self.scaling_max_window, "scaling_max_window")?;
        require_packets(self.additive_increase, "additive_increase")?;
        require_packets(self.min_window, "min_window")?;
        let is_ordered = self.scaling_max_window.sqrt() > self.scaling_min_window.sqrt();
        require(is_ordered, "scaling_max_window", "above `scaling_min_window`")?;
        let is_ordered = self.max_window.is_none_or(|most| (self.min_window..=1e9).contains(&most));
        require(is_ordered, "max_window", "from `min_window` to 1e9")?;
        require(self.base_target != Some(Duration::ZERO), "base_target", "above 0")?;
        require(self.per_hop <= Duration::from_millis(1000), "per_hop", "at most 1s")?;
        require(self.reset_after_losses > 0, "reset_after_losses", "above 0")?;
        require_fraction(self.decrease_gain, "decrease_gain")?;
        require_fraction(self.max_decrease, "max_decrease")
    }

    fn needs(&self, _: Duration) -> Needs {
        Needs { host_time: true, ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        let window = self.bounded(packets_in(path.base_rtt, path), path);
        State { window, rtt: path.base_rtt, last_cut: None, losses: 0, target: None }
    }

    fn on_ack(&self, state: &mut State, path: &Path, now: Time, ack: &Ack<'_>) {
        state.rtt = ack.rtt.max(Duration::from_nanos(1));
        state.losses = 0;
        let target = self.target(state.window, ack.hops, path);
        state.target = Some(target);
        let delay = state.rtt.saturating_sub(ack.host_time);
        if delay < target {
            let acked = ack.newly_acked.as_f64() / path.packet.as_f64();
            let gain = self.additive_increase * acked / state.window.max(1.0);
            state.window = self.bounded(state.window + gain, path);
        } else {
            let excess = (delay - target).ratio(delay);
            self.cut(state, path, now, 1.0 - self.decrease_gain * excess);
        }
    }

    fn on_loss(&self, state: &mut State, path: &Path, now: Time) {
        state.losses = state.losses.saturating_add(1);
        self.cut(state, path, now, 0.0);
        if state.losses >= self.reset_after_losses {
            state.window = self.min_window;
        }
    }

    /// A NACK shows that the path works, so trims cut the window but never reset it.
    fn on_trim(&self, state: &mut State, path: &Path, now: Time, trim: &Trim) {
        if trim.is_first_in_round_trip {
            self.cut(state, path, now, 0.0);
        }
    }

    fn send_limits(&self, state: &State, path: &Path) -> SendLimits {
        let window = state.window * path.packet.as_f64();
        let rate = if state.window < 1.0 { Rate::of(window, state.rtt) } else { path.line_rate };
        SendLimits { window, ..SendLimits::paced(rate.within(Rate::default(), path.line_rate)) }
    }

    fn variables(&self, state: &State, _: &Path, _: Time) -> Variables {
        Vec::from_iter(state.target.map(|target| ("target_delay_ns", target.as_nanos() as f64)))
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AnyScheme, CcEvent, harness::SchemeHarness};
    use super::*;
    use crate::units::Bytes;

    /// A target of 20 µs whatever the window, which starts at 125 packets of 1,000 bytes.
    fn fixed_target() -> Swift {
        Swift { scaling_range: Duration::ZERO, additive_increase: 1.0, ..Swift::default() }
    }

    fn start(swift: Swift) -> SchemeHarness {
        SchemeHarness::new(AnyScheme::Swift(swift))
    }

    fn ack_over(flow: &mut SchemeHarness, hops: u8, rtt_micros: u64) -> &SchemeHarness {
        let rtt = Duration::from_micros(rtt_micros);
        flow.deliver(CcEvent::Ack(&Ack { newly_acked: Bytes(1000), rtt, hops, ..Ack::default() }))
    }

    fn ack(flow: &mut SchemeHarness, rtt_micros: u64) -> &SchemeHarness {
        ack_over(flow, 0, rtt_micros)
    }

    #[test]
    fn under_the_target_a_window_of_acks_adds_one_packet() {
        let mut flow = start(fixed_target());
        ack(&mut flow, 19).expect_window(125_008.0); // 1,000 / 125 for each
        flow.expect_gbps(100.0);
    }

    #[test]
    fn a_cut_follows_the_excess_and_comes_once_a_round_trip() {
        let mut flow = start(fixed_target());
        ack(&mut flow, 25).expect_window(105_000.0); // 1 - 0.8 × 5 / 25 = 0.84
        ack(flow.at_micros(24), 25).expect_window(105_000.0);
        ack(flow.at_micros(25), 25).expect_window(88_200.0);
        // 1 - 0.8 × 180 / 200 = 0.28, but no cut takes more than half.
        ack(flow.at_micros(225), 200).expect_window(44_100.0);
    }

    #[test]
    fn each_hop_raises_the_target() {
        // 20 + 4 × 3 = 32 µs, and 1 - 0.8 × 8 / 40 = 0.84.
        ack_over(&mut start(fixed_target()), 4, 40).expect_window(105_000.0);
    }

    #[test]
    fn a_small_window_raises_the_target() {
        let (scaling_min_window, scaling_max_window) = (1.0, 16.0);
        let scaling_range = Duration::from_micros(30);
        let scaled =
            Swift { scaling_range, scaling_min_window, scaling_max_window, ..fixed_target() };
        // (1/√4 - 1/√16) / (1/√1 - 1/√16) = 1/3, so the target is 30 µs. 1 - 0.8 × 10 / 40 = 0.8.
        ack(&mut start(Swift { max_window: Some(4.0), ..scaled }), 40).expect_window(3200.0);
    }

    #[test]
    fn a_window_under_one_packet_is_paced_and_gains_a_whole_step_from_each_ack() {
        let mut flow =
            start(Swift { max_window: Some(1.0), additive_increase: 0.1, ..fixed_target() });
        // Half a packet in each 100 µs.
        ack(&mut flow, 100).expect_gbps(0.04);
        ack(flow.at_micros(200), 10).expect_window(600.0);
        flow.expect_gbps(0.48);
    }

    #[test]
    fn a_loss_halves_the_window_and_five_in_a_row_shut_it() {
        let mut flow = start(fixed_target());
        for _ in 0..4 {
            flow.deliver(CcEvent::Loss).expect_window(62_500.0);
        }
        flow.deliver(CcEvent::Loss).expect_window(1.0);
    }

    #[test]
    fn trims_halve_the_window_once_a_round_trip_and_never_shut_it() {
        let mut flow = start(fixed_target());
        let trim = Trim { is_first_in_round_trip: true, ..Trim::default() };
        for _ in 0..6 {
            flow.deliver(CcEvent::Trim(&trim)).expect_window(62_500.0);
        }
    }
}
