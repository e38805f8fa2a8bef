//! TIMELY (Mittal et al., SIGCOMM 2015), Algorithm 1.
//!
//! The sender follows the slope of its round-trip time: it speeds up while delay falls, and slows
//! down in proportion as delay rises. Two thresholds overrule the slope. There is no window.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Ack, Needs, Path, Scheme, SendLimits, Trim, Tunable, Variables};
use crate::hardware::{Availability, Evidence, Need, NicFamily};
use crate::invalid::{Invalid, require, require_fraction, require_positive};
use crate::settings::AckEvery;
use crate::units::{Bytes, Duration, Rate, Time};

/// TIMELY's parameters. The defaults are the paper's, with its steps scaled from 10 to 100 Gb/s.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Timely {
    /// The rate is updated each time this much more is acknowledged; the paper uses 16 to 64 kB.
    /// Unset, it is updated once a round trip, as in the HPCC paper's comparison.
    pub segment: Option<Bytes>,
    /// α: the weight of the newest difference between round trips.
    pub gain: f64,
    /// β: how hard the rate is cut.
    pub decrease_factor: f64,
    /// The most of the rate that one update takes away. Algorithm 1 has no bound, and can go
    /// below zero; a half is the bound in eRPC's implementation.
    pub largest_cut: f64,
    /// T_low: under this round trip, the rate rises whatever the slope.
    pub low_rtt: Duration,
    /// T_high: over this round trip, the rate falls whatever the slope.
    pub high_rtt: Duration,
    /// minRTT: the difference between round trips that counts as a slope of 1.
    pub min_rtt: Duration,
    /// δ: what an increase adds. The paper has 10 Mb/s on links of 10 Gb/s.
    pub additive_increase: Rate,
    /// N × δ: what it adds in hyperactive increase.
    pub hyper_increase: Rate,
    /// How many increases in a row come before that.
    pub steps_before_hyper: u32,
    /// Whether hyperactive increase also applies under `low_rtt`, as in HPCC's ns-3.
    // Off by default, because the scheme follows the paper's Algorithm 1. Turn it on to compare
    // with ns-3. Its gain was not measured alone. journal/004-agreeing-with-hpcc-ns3.md covers the
    // profile that sets it.
    pub hyper_under_low_rtt: bool,
    /// The lowest rate. The paper has none.
    pub min_rate: Rate,
}

impl Default for Timely {
    fn default() -> Self {
        Self {
            segment: Some(Bytes(16_000)),
            gain: 0.875,
            decrease_factor: 0.8,
            largest_cut: 0.5,
            low_rtt: Duration::from_micros(50),
            high_rtt: Duration::from_micros(500),
            min_rtt: Duration::from_micros(20),
            additive_increase: Rate::from_mbps(100.0),
            hyper_increase: Rate::from_mbps(500.0),
            steps_before_hyper: 5,
            hyper_under_low_rtt: false,
            min_rate: Rate::from_mbps(50.0),
        }
    }
}

/// The state that TIMELY keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    rate: Rate,
    previous_rtt: Option<Duration>,
    /// The smoothed difference between round trips, as a share of minRTT.
    gradient: f64,
    increases_in_a_row: u32,
    /// The first ACK beyond this offset triggers the next update of the rate.
    update_after: Bytes,
}

impl Timely {
    /// The share of the rate to take away, or `None` for an increase.
    fn cut(&self, rtt: Duration, gradient: f64) -> Option<f64> {
        if rtt > self.high_rtt {
            return Some(self.decrease_factor * (1.0 - self.high_rtt.ratio(rtt)));
        }
        (rtt >= self.low_rtt && gradient > 0.0).then_some(self.decrease_factor * gradient)
    }

    fn step(&self, rtt: Duration, increases_in_a_row: u32) -> Rate {
        let may_hurry = self.hyper_under_low_rtt || rtt >= self.low_rtt;
        let is_hyper = may_hurry && increases_in_a_row >= self.steps_before_hyper;
        if is_hyper { self.hyper_increase } else { self.additive_increase }
    }
}

impl Scheme for Timely {
    const NAME: &'static str = "timely";
    const SUMMARY: &'static str = "TIMELY: a rate set from the slope of the round-trip time";
    const CAVEAT: Option<&'static str> = Some(
        "NICs must time round trips precisely. The paper's steps are scaled from 10 to 100 Gb/s, \
         and one cut takes at most half the rate by default.",
    );
    const HARDWARE: Need = Need {
        needs: "NICs that run TIMELY",
        availability: Availability::Special,
        products: "Intel's E810 offers TIMELY for RoCEv2. Its firmware is closed, so its variant \
                   may differ from this one.",
        source: "the README of Intel's irdma driver, `roce_timely_enable`",
        evidence: Evidence::Vendor,
        nics: &[NicFamily::E810],
    };
    const TUNABLE: Tunable = &[
        ("low_rtt", "10us..200us:log"),
        ("high_rtt", "50us..1ms:log"),
        ("min_rtt", "5us..100us:log"),
        ("gain", "0.02..1.0:log"),
        ("decrease_factor", "0.1..1.0"),
        ("additive_increase", "10Mbps..2Gbps:log"),
        ("hyper_increase", "50Mbps..5Gbps:log"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        require_fraction(self.gain, "gain")?;
        require_fraction(self.decrease_factor, "decrease_factor")?;
        require_fraction(self.largest_cut, "largest_cut")?;
        require(self.low_rtt <= self.high_rtt, "low_rtt", "no longer than `high_rtt`")?;
        require_positive(self.min_rtt, "min_rtt")?;
        require_positive(self.min_rate, "min_rate")
    }

    fn needs(&self, _: Duration) -> Needs {
        // The paper's NICs acknowledge whole segments.
        Needs { ack_every: self.segment.map(AckEvery::Bytes), ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        State {
            rate: path.line_rate,
            previous_rtt: None,
            gradient: 0.0,
            increases_in_a_row: 0,
            update_after: Bytes::ZERO,
        }
    }

    fn on_ack(&self, state: &mut State, path: &Path, _: Time, ack: &Ack<'_>) {
        if ack.acked <= state.update_after {
            return;
        }
        let segment_end = |segment| (ack.acked + segment).saturating_sub(Bytes(1));
        state.update_after = self.segment.map_or(ack.sent, segment_end);
        let Some(previous_rtt) = state.previous_rtt.replace(ack.rtt) else { return };
        let slope = ack.rtt.ratio(self.min_rtt) - previous_rtt.ratio(self.min_rtt);
        state.gradient = (1.0 - self.gain) * state.gradient + self.gain * slope;

        let streak = state.increases_in_a_row;
        let (rate, streak) = match self.cut(ack.rtt, state.gradient) {
            Some(cut) => (state.rate * (1.0 - cut.min(self.largest_cut)), 0),
            None => (state.rate + self.step(ack.rtt, streak), streak.saturating_add(1)),
        };
        state.rate = rate.within(self.min_rate, path.line_rate);
        state.increases_in_a_row = streak;
    }

    /// Trimming keeps round trips under `low_rtt`, so delay alone would never slow a sender. The
    /// paper has no such case, and we answer a round trip that has trims with the largest cut.
    fn on_trim(&self, state: &mut State, path: &Path, _: Time, trim: &Trim) {
        if trim.is_first_in_round_trip {
            let rate = state.rate * (1.0 - self.largest_cut);
            state.rate = rate.within(self.min_rate, path.line_rate);
            state.increases_in_a_row = 0;
        }
    }

    fn send_limits(&self, state: &State, _: &Path) -> SendLimits {
        SendLimits::paced(state.rate)
    }

    fn variables(&self, state: &State, _: &Path, _: Time) -> Variables {
        vec![("rtt_gradient", state.gradient)]
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AnyScheme, CcEvent, harness::SchemeHarness};
    use super::*;

    /// Acknowledges `kilobytes` in all, of a sender that has 100 more in flight.
    fn ack(flow: &mut SchemeHarness, kilobytes: u64, rtt_micros: u64) -> &SchemeHarness {
        let (acked, sent) = (Bytes(kilobytes * 1000), Bytes((kilobytes + 100) * 1000));
        let rtt = Duration::from_micros(rtt_micros);
        flow.deliver(CcEvent::Ack(&Ack { acked, sent, rtt, ..Ack::default() }))
    }

    /// Checks the rate after each update, given its round trip. The first only sets the baseline.
    #[track_caller]
    fn expect_trace(law: Timely, trace: &[(u64, f64)]) {
        let mut flow = SchemeHarness::new(AnyScheme::Timely(law));
        for (update, &(rtt_micros, gbps)) in (1..).zip(trace) {
            ack(&mut flow, update * 1000, rtt_micros).expect_gbps(gbps);
        }
    }

    #[test]
    fn rising_delay_cuts_in_proportion_to_its_smoothed_slope() {
        // 0.875 × 4 / 20 = 0.175 cuts 14%. An eighth of that slope lingers, and cuts 1.75%.
        expect_trace(Timely::default(), &[(100, 100.0), (104, 86.0), (104, 84.495)]);
    }

    #[test]
    fn the_thresholds_overrule_the_slope() {
        // 0.8 × (1 - 500 / 1000) = 40%, then 16% though delay falls; a rise to 49 µs is forgiven.
        let trace = [(1000, 100.0), (1000, 60.0), (625, 50.4), (10, 50.5), (49, 50.6)];
        expect_trace(Timely::default(), &trace);
    }

    #[test]
    fn a_steep_slope_cuts_no_more_than_is_allowed() {
        expect_trace(Timely::default(), &[(100, 100.0), (400, 50.0)]);
        let unbounded = Timely { largest_cut: 1.0, ..Timely::default() };
        expect_trace(unbounded, &[(100, 100.0), (400, 0.05)]);
    }

    #[test]
    fn the_sixth_increase_in_a_row_is_five_times_as_large() {
        let after_five = |rtt, last| {
            let steps = [60.1, 60.2, 60.3, 60.4, 60.5, last].map(|gbps| (rtt, gbps));
            [&[(1000, 100.0), (1000, 60.0)][..], &steps].concat()
        };
        expect_trace(Timely::default(), &after_five(100, 61.0));
        expect_trace(Timely::default(), &after_five(10, 60.6));
        let eager = Timely { hyper_under_low_rtt: true, ..Timely::default() };
        expect_trace(eager, &after_five(10, 61.0));
    }

    #[test]
    fn updates_come_once_a_segment_or_once_a_round_trip() {
        for (segment, due) in [(Some(Bytes(16_000)), 17), (None, 102)] {
            let mut flow =
                SchemeHarness::new(AnyScheme::Timely(Timely { segment, ..Timely::default() }));
            ack(&mut flow, 1, 1000);
            ack(&mut flow, due - 1, 1000).expect_gbps(100.0);
            ack(&mut flow, due, 1000).expect_gbps(60.0);
        }
    }
}
