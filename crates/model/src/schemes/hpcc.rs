//! HPCC (Li et al., SIGCOMM 2019), Algorithm 1.
//!
//! Every ACK brings each hop's queue and byte count. The sender works out how full the busiest
//! link is and scales its window to match. The window is kept as a rate: W = rate × T.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::path_load::{PathLoad, Sample};
use super::{Ack, Needs, Path, Scheme, SendLimits, Trim, Tunable, Variables};
use crate::hardware::Need;
use crate::invalid::{Invalid, require_fraction, require_positive};
use crate::telemetry::Hop;
use crate::units::{Bytes, Duration, Rate, Time};

/// HPCC's parameters. The defaults are the paper's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Hpcc {
    /// η: the share of the busiest link to aim for.
    pub target_utilisation: f64,
    /// maxStage: how many round trips of additive steps come before a multiplicative increase.
    pub max_stage: u32,
    /// W_AI / T. The paper's 80 bytes in 13 µs are about 50 Mb/s.
    pub additive_increase: Rate,
    /// The lowest rate. The paper has none.
    pub min_rate: Rate,
}

impl Default for Hpcc {
    fn default() -> Self {
        Self {
            target_utilisation: 0.95,
            max_stage: 5,
            additive_increase: Rate::from_mbps(50.0),
            min_rate: Rate::from_mbps(1.0),
        }
    }
}

/// The state that HPCC keeps for each QP.
// The hops come last, so that a short path touches only the first cache lines.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub struct State {
    window: Window,
    /// The paper's U, the smoothed utilisation, and L, the previous ACK's telemetry.
    utilisation: PathLoad,
}

/// The state of the paper's function ComputeWind.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Window {
    pub rate: Rate,
    /// The reference window Wc, as a rate. Each ACK adjusts from this, and it is updated only once
    /// a round trip, so that the sender does not react several times to the same queue.
    pub reference: Rate,
    /// The paper's incStage: the number of additive increases in a row.
    stage: u32,
    /// The paper's lastUpdateSeq: the first ACK beyond this offset updates the reference.
    pub round_ends_at: Bytes,
}

impl Window {
    pub fn new(path: &Path) -> Self {
        let rate = path.line_rate;
        Self { rate, reference: rate, stage: 0, round_ends_at: Bytes::ZERO }
    }

    /// The paper's ComputeWind, for an ACK that has shown this `utilisation`.
    #[inline(always)]
    pub fn adjust(&mut self, law: &Hpcc, path: &Path, utilisation: f64, ack: &Ack<'_>) {
        let (target, may_rise) = (law.target_utilisation, self.stage >= law.max_stage);
        let scales = utilisation >= target || may_rise;
        // The factor is 1 unless it `scales`. A branch on that would often be mispredicted, and only after many divisions.
        let floor = if may_rise { 0.0 } else { target };
        let factor = target / if utilisation > floor { utilisation } else { floor };
        let rate = self.reference * factor + law.additive_increase;
        self.rate = rate.within(law.min_rate, path.line_rate);
        if ack.acked > self.round_ends_at {
            self.reference = self.rate;
            self.stage = if scales { 0 } else { self.stage + 1 };
            self.round_ends_at = ack.sent;
        }
    }

    /// Halves the window once in each round trip that has trims. The paper has no such case, but a
    /// trimmed packet brings back no telemetry, so a sender that loses most would hardly slow down.
    pub fn on_trim(&mut self, min_rate: Rate, path: &Path, trim: &Trim) {
        if trim.is_first_in_round_trip {
            self.reference = path.halved_for_trims(self.reference, min_rate);
            self.rate = self.rate.within(min_rate, self.reference);
        }
    }
}

/// Returns one hop's utilisation, as in lines 4 and 5 of the paper's MeasureInflight.
#[inline(always)]
fn utilisation(hop: &Hop, earlier: &Sample, base_rtt: Duration) -> f64 {
    let queued = hop.queued.min(earlier.queued).as_f64() / hop.rate.bytes_in(base_rtt);
    let sent = hop.sent.saturating_sub(earlier.sent).as_f64();
    queued + sent / hop.rate.bytes_in(hop.at - earlier.at)
}

/// Estimates one hop's utilisation from a single sample, which shows a queue but no sending rate. A
/// link with a queue is fully used. One without counts as half used, so that a multiplicative
/// increase at most doubles the window.
fn utilisation_by_queue(hop: &Hop, base_rtt: Duration) -> f64 {
    let queued = hop.queued.as_f64() / hop.rate.bytes_in(base_rtt);
    if hop.queued > Bytes::ZERO { queued + 1.0 } else { 0.5 }
}

impl Scheme for Hpcc {
    const NAME: &'static str = "hpcc";
    const SUMMARY: &'static str = "HPCC: a window set from per-hop telemetry in every ACK";
    const CAVEAT: Option<&'static str> = Some(
        "It follows the IETF draft and the authors' simulator, and was not checked against the paper.",
    );
    const HARDWARE: Need = Need {
        products: "We found no NIC that ships with it. Its authors built theirs on FPGAs, and it is \
                   an IETF draft (HPCC++). BlueField-3 can be programmed with a rate control of \
                   one's own.",
        source: "Li et al., SIGCOMM 2019, from memory, and NVIDIA's DOCA 3.0 documentation, \
                 \"DOCA PCC\"",
        ..Need::not_on_sale("custom NICs and per-hop telemetry in switches")
    };
    const TUNABLE: Tunable = &[
        ("target_utilisation", "0.85..1.0"),
        ("max_stage", "0..8"),
        ("additive_increase", "10Mbps..2Gbps:log"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        require_fraction(self.target_utilisation, "target_utilisation")?;
        require_positive(self.min_rate, "min_rate")
    }

    #[inline]
    fn needs(&self, _: Duration) -> Needs {
        Needs { telemetry: true, ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        State { window: Window::new(path), utilisation: PathLoad::full() }
    }

    #[inline(always)]
    fn on_ack(&self, state: &mut State, path: &Path, _: Time, ack: &Ack<'_>) {
        let Some(telemetry) = ack.telemetry else { return };
        if state.utilisation.is_new_path(telemetry) {
            let measure = |hop: &Hop| utilisation_by_queue(hop, path.base_rtt);
            if let Some(utilisation) = state.utilisation.change_path(telemetry, measure) {
                state.window.adjust(self, path, utilisation, ack);
            }
            return;
        }
        let measure = |hop: &Hop, earlier: &Sample| utilisation(hop, earlier, path.base_rtt);
        match state.utilisation.update(telemetry, path.base_rtt, measure) {
            Some(utilisation) => state.window.adjust(self, path, utilisation, ack),
            None => state.window.round_ends_at = ack.sent,
        }
    }

    fn on_trim(&self, state: &mut State, path: &Path, _: Time, trim: &Trim) {
        state.window.on_trim(self.min_rate, path, trim);
    }

    fn ignores_sent(&self, _: &Self::State) -> bool {
        true
    }

    #[inline]
    fn send_limits(&self, state: &State, path: &Path) -> SendLimits {
        SendLimits::windowed(state.window.rate, path)
    }

    fn variables(&self, state: &State, _: &Path, _: Time) -> Variables {
        let mut variables = vec![("reference_rate_bps", state.window.reference.as_bps())];
        variables.extend(state.utilisation.smoothed().map(|load| ("utilisation", load)));
        variables
    }
}

#[cfg(test)]
mod tests {
    use super::super::path_load::trace::{ack, ack_on_path, hop};
    use super::super::{AnyScheme, CcEvent, harness::SchemeHarness};
    use super::*;

    /// A QP whose first ACK, which has nothing to be compared with, brought `hops`.
    fn after_first_ack(hops: &[Hop]) -> SchemeHarness {
        let mut flow = SchemeHarness::new(AnyScheme::Hpcc(Hpcc::default()));
        ack(&mut flow, 1, hops).expect_gbps(100.0);
        flow.expect_window(125_000.0);
        flow
    }

    #[test]
    fn the_window_shrinks_to_fit_the_queue_that_both_acks_saw() {
        let mut flow = after_first_ack(&[hop(0, 0, 125_000)]);
        // U = min(125,000, 500,000) / 125,000 + 1 = 2, and 100 × 0.95 / 2 + 0.05 = 47.55.
        ack(&mut flow, 2, &[hop(10, 125_000, 500_000)]).expect_gbps(47.55);
        flow.expect_window(59_437.5);
    }

    #[test]
    fn each_round_trip_of_trims_halves_a_window_down_to_one_packet_without_any_ack() {
        let first = Trim { is_first_in_round_trip: true, ..Trim::default() };
        for name in ["hpcc", "hpcc-pint", "powertcp", "dctcp"] {
            let mut flow = SchemeHarness::new(AnyScheme::named(name).unwrap());
            for window in [62_500.0, 31_250.0, 15_625.0, 7812.5, 3906.25, 1953.125, 1000.0, 1000.0]
            {
                flow.deliver(CcEvent::Trim(&first)).expect_window(window);
                flow.deliver(CcEvent::Trim(&Trim::default())).expect_window(window);
            }
        }
    }

    #[test]
    fn a_sample_weighs_as_much_as_the_share_of_a_round_trip_that_it_covers() {
        let mut flow = after_first_ack(&[hop(0, 0, 125_000)]);
        // U = 0.9 × 1 + 0.1 × 2 = 1.1, and 95 / 1.1 + 0.05.
        ack(&mut flow, 2, &[hop(1, 12_500, 125_000)]).expect_gbps(86.413_636_4);
        // Three round trips weigh no more than one: U = 2.
        ack(&mut flow, 3, &[hop(31, 387_500, 125_000)]).expect_gbps(47.55);
    }

    #[test]
    fn one_queue_is_punished_once_a_round_trip() {
        let twice_full = |turn: u64| [hop(10 * turn, 125_000 * turn, 125_000)];
        let mut flow = after_first_ack(&twice_full(0));
        ack(&mut flow, 2, &twice_full(1)).expect_gbps(47.55);
        ack(&mut flow, 11, &twice_full(2)).expect_gbps(47.55);
        // Packet 12 is the first that left after the first ACK, so it moves the reference.
        ack(&mut flow, 12, &twice_full(3)).expect_gbps(47.55);
        ack(&mut flow, 13, &twice_full(4)).expect_gbps(22.636_25); // 47.55 × 0.475 + 0.05
    }

    #[test]
    fn spare_room_is_taken_in_five_small_steps_and_then_at_once() {
        let mut flow = after_first_ack(&[hop(0, 0, 125_000)]);
        ack(&mut flow, 20, &[hop(10, 125_000, 125_000)]).expect_gbps(47.55);
        // From here U = 1/2. The last is 47.8 × 0.95 / 0.5 + 0.05, and then steps begin again.
        for (round, gbps) in (2..).zip([47.6, 47.65, 47.7, 47.75, 47.8, 90.87, 90.92]) {
            let half_used = hop(10 * round, 62_500 * (round + 1), 0);
            ack(&mut flow, 20 * round, &[half_used]).expect_gbps(gbps);
        }
    }

    #[test]
    fn the_hop_that_is_busiest_for_its_rate_decides() {
        let slow = |hop| Hop { rate: Rate::from_gbps(25.0), ..hop };
        let mut flow = after_first_ack(&[hop(0, 0, 125_000), slow(hop(1, 0, 93_750))]);
        // The first has U = 2. The second has 93,750 / 31,250 + 1 = 4, and 95 / 4 + 0.05 = 23.8.
        let hops = [hop(10, 125_000, 125_000), slow(hop(11, 31_250, 93_750))];
        ack(&mut flow, 2, &hops).expect_gbps(23.8);
    }

    #[test]
    fn counters_from_another_path_are_not_compared() {
        let mut flow = after_first_ack(&[hop(0, 0, 125_000)]);
        ack_on_path(&mut flow, 2, 7, &[hop(10, 9_000_000, 125_000)]).expect_gbps(100.0);
        ack_on_path(&mut flow, 3, 7, &[hop(20, 9_125_000, 125_000)]).expect_gbps(47.55);
    }

    #[test]
    fn the_window_can_fall_under_one_packet() {
        let mut flow = after_first_ack(&[hop(0, 0, 23_625_000)]);
        // U = 189 + 1, so the rate is 95 / 190 + 0.05 = 0.55 Gb/s.
        ack(&mut flow, 2, &[hop(10, 125_000, 23_625_000)]).expect_window(687.5);
    }

    #[test]
    fn a_qp_whose_every_packet_takes_a_new_path_still_follows_the_load() {
        for name in ["hpcc", "powertcp"] {
            let mut flow = SchemeHarness::new(AnyScheme::named(name).unwrap());
            let mut turns = 1..;
            let mut gbps_after = |acks: usize, queued: u64| {
                for turn in turns.by_ref().take(acks) {
                    ack_on_path(&mut flow, 20 * turn, turn as u32, &[hop(10 * turn, 0, queued)]);
                }
                flow.send_limits.rate.as_bps() / 1e9
            };
            assert!(gbps_after(10, 2_000_000) < 1.0, "{name}");
            assert_eq!(gbps_after(100, 0), 100.0, "{name}");
        }
    }

    #[test]
    fn a_change_of_path_does_not_put_off_the_end_of_a_round() {
        // Two packets take each path, and all of them leave before the first is acknowledged.
        for name in ["hpcc", "powertcp"] {
            let mut flow = SchemeHarness::new(AnyScheme::named(name).unwrap());
            for turn in 0..100 {
                let full = hop(10 * turn, 125_000 * turn, 500_000);
                ack_on_path(&mut flow, turn + 1, turn as u32 / 2, &[full]);
            }
            assert!(flow.send_limits.rate < Rate::from_gbps(1.0), "{name}");
        }
    }
}
