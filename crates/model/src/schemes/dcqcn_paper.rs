//! DCQCN as its paper describes it (Zhu et al., SIGCOMM 2015, §3.1).
//!
//! Unlike the NICs' [`super::dcqcn`], every CNP cuts the rate at once and lowers the target, and
//! the timer and the byte counter keep separate counts of their increases.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::dcqcn::{count_bytes, halfway, require_increase_period};
use super::powers::power;
use super::{EcnDefaults, Needs, Path, Scheme, SendLimits, Tunable, Variables};
use crate::hardware::Need;
use crate::invalid::{Invalid, require_fraction, require_positive};
use crate::settings::AckEvery;
use crate::units::{Bytes, Duration, Rate, Time};

/// The parameters. The defaults are the paper's (Fig. 14), which were chosen for 40 Gb/s.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DcqcnPaper {
    /// N: the least time between a QP's CNPs. Marks within it bring one at its end.
    pub cnp_interval: Duration,
    /// K: α decays each time that this passes without a CNP.
    pub alpha_period: Duration,
    /// g: the weight of each CNP, or each period without one, in α.
    pub gain: f64,
    /// α at the first CNP.
    pub initial_alpha: f64,
    /// T: the time between the timer's increases.
    pub increase_period: Duration,
    /// B: the bytes sent between the byte counter's increases.
    pub increase_bytes: Bytes,
    /// F: the target stays until either count of increases reaches this.
    pub fast_recovery_steps: u32,
    /// R_AI: what an increase then adds to the target.
    pub additive_increase: Rate,
    /// R_HAI: what it adds for each step that both counts are past F. The paper gives no value;
    /// this is from the authors' simulator.
    pub hyper_increase: Rate,
    /// The lowest rate. The paper gives none; this is NVIDIA's `rpg_min_rate`.
    pub min_rate: Rate,
}

impl Default for DcqcnPaper {
    fn default() -> Self {
        Self {
            cnp_interval: Duration::from_micros(50),
            alpha_period: Duration::from_micros(55),
            gain: 1.0 / 256.0,
            initial_alpha: 1.0,
            increase_period: Duration::from_micros(55),
            increase_bytes: Bytes(10_000_000),
            fast_recovery_steps: 5,
            additive_increase: Rate::from_mbps(40.0),
            hyper_increase: Rate::from_mbps(200.0),
            min_rate: Rate::from_mbps(1.0),
        }
    }
}

/// The state that the paper's DCQCN keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    rate: Rate,
    target: Rate,
    /// α as it was just after the last CNP. The decay since then is applied at the next CNP.
    alpha: f64,
    last_cnp: Option<Time>,
    increase_at: Time,
    sent_since_increase: Bytes,
    timer_stage: u32,
    byte_stage: u32,
}

impl State {
    fn new(rate: Rate, target: Rate, alpha: f64) -> Self {
        Self {
            rate,
            target,
            alpha,
            last_cnp: None,
            increase_at: Time::NEVER,
            sent_since_increase: Bytes::ZERO,
            timer_stage: 0,
            byte_stage: 0,
        }
    }
}

impl DcqcnPaper {
    /// Returns α with its decay since the last CNP.
    fn alpha_at(&self, state: &State, now: Time) -> f64 {
        let quiet = state.last_cnp.map_or(Duration::ZERO, |last| now - last);
        let quiet_periods = quiet.as_picos() / self.alpha_period.as_picos();
        state.alpha * power(1.0 - self.gain, quiet_periods)
    }

    fn increase(&self, state: &mut State, path: &Path) {
        let fewer = state.timer_stage.min(state.byte_stage);
        let step = if state.timer_stage.max(state.byte_stage) < self.fast_recovery_steps {
            Rate::default()
        } else if fewer > self.fast_recovery_steps {
            self.hyper_increase * f64::from(fewer - self.fast_recovery_steps)
        } else {
            self.additive_increase
        };
        state.target = (state.target + step).within(self.min_rate, path.line_rate);
        state.rate = halfway(state.rate, state.target, path);
        if state.rate == path.line_rate {
            state.increase_at = Time::NEVER;
        }
    }
}

impl Scheme for DcqcnPaper {
    const NAME: &'static str = "dcqcn-paper";
    const SUMMARY: &'static str = "DCQCN as in its 2015 paper: a cut for every CNP, 50 µs apart";
    const CAVEAT: Option<&'static str> =
        Some("NVIDIA describes another variant for its NICs, which `dcqcn` follows.");
    const HARDWARE: Need = Need {
        products: "The paper's ConnectX-3 Pro ran it. NVIDIA describes another variant for every \
                   NIC since, which `dcqcn` follows.",
        source: "Zhu et al., SIGCOMM 2015, and NVIDIA's description of DCQCN's parameters",
        ..Need::not_on_sale("NICs that run the DCQCN of 2015")
    };
    const TUNABLE: Tunable = &[
        ("increase_period", "5us..900us:log"),
        ("additive_increase", "5Mbps..1500Mbps:log"),
        ("hyper_increase", "50Mbps..5Gbps:log"),
        ("cnp_interval", "4us..100us:log"),
        ("gain", "0.001..0.0625:log"),
        ("initial_alpha", "0.125..1.0:log"),
        ("fast_recovery_steps", "1..5"),
        ("min_rate", "1Mbps..1Gbps:log"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        require_fraction(self.gain, "gain")?;
        require_fraction(self.initial_alpha, "initial_alpha")?;
        require_positive(self.alpha_period, "alpha_period")?;
        require_increase_period(self.increase_period)?;
        require_positive(self.increase_bytes, "increase_bytes")?;
        require_positive(self.additive_increase, "additive_increase")?;
        require_positive(self.min_rate, "min_rate")
    }

    fn needs(&self, _: Duration) -> Needs {
        // Thresholds grow with a port's rate, so these are the paper's 5 and 200 kB at 40 Gb/s.
        let marking =
            Some(EcnDefaults { min: Bytes(12_500), max: Bytes(500_000), probability: 0.01 });
        let cnp_interval = Some(self.cnp_interval);
        let ack_every = Some(AckEvery::ROCE);
        Needs { marking, cnp_interval, remembers_marks: true, ack_every, ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        State::new(path.line_rate, path.line_rate, self.initial_alpha)
    }

    fn on_cnp(&self, state: &mut State, path: &Path, now: Time) {
        let alpha = self.alpha_at(state, now);
        let rate = (state.rate * (1.0 - alpha / 2.0)).within(self.min_rate, path.line_rate);
        *state = State {
            last_cnp: Some(now),
            increase_at: now + self.increase_period,
            ..State::new(rate, state.rate, (1.0 - self.gain) * alpha + self.gain)
        };
    }

    fn on_sent(&self, state: &mut State, path: &Path, _: Time, bytes: Bytes) {
        for _ in 0..count_bytes(&mut state.sent_since_increase, bytes, self.increase_bytes, path) {
            state.byte_stage = state.byte_stage.saturating_add(1);
            self.increase(state, path);
        }
    }

    fn on_tick(&self, state: &mut State, path: &Path, now: Time) {
        state.increase_at = now + self.increase_period;
        state.timer_stage = state.timer_stage.saturating_add(1);
        self.increase(state, path);
    }

    fn send_limits(&self, state: &State, _: &Path) -> SendLimits {
        SendLimits { next_tick: state.increase_at, ..SendLimits::paced(state.rate) }
    }

    fn variables(&self, state: &State, _: &Path, now: Time) -> Variables {
        vec![("target_rate_bps", state.target.as_bps()), ("alpha", self.alpha_at(state, now))]
    }
}

#[cfg(test)]
mod tests {
    use super::super::CcEvent::{Cnp, Sent};
    use super::super::{AnyScheme, harness::SchemeHarness};
    use super::*;

    /// Cut twice at time 0: the rate is 25 Gb/s and the target 50.
    fn cut_twice(law: DcqcnPaper) -> SchemeHarness {
        let mut flow = SchemeHarness::new(AnyScheme::DcqcnPaper(law));
        flow.deliver(Cnp).expect_gbps(50.0);
        flow.deliver(Cnp).expect_gbps(25.0);
        flow
    }

    #[test]
    fn the_timer_recovers_to_the_rate_before_the_last_cut_and_then_adds_to_it() {
        let mut flow = cut_twice(DcqcnPaper::default());
        flow.at_micros(54).expect_gbps(25.0);
        flow.at_micros(55).expect_gbps(37.5);
        flow.at_micros(220).expect_gbps(48.4375);
        flow.at_micros(275).expect_gbps(49.238_75); // (48.4375 + 50.04) / 2
    }

    #[test]
    fn hyper_increase_waits_for_both_the_timer_and_the_byte_counter() {
        let mut flow = cut_twice(DcqcnPaper { fast_recovery_steps: 0, ..DcqcnPaper::default() });
        flow.at_micros(110).expect_gbps(43.8); // Towards 50.04, then 50.08.
        flow.deliver(Sent(Bytes(10_000_000))).expect_gbps(47.04); // Towards 50.28.
        flow.deliver(Sent(Bytes(10_000_000))).expect_gbps(48.86); // Towards 50.68.
    }

    #[test]
    fn quiet_periods_soften_the_next_cut_and_a_cnp_hardens_the_one_after() {
        let mut flow = cut_twice(DcqcnPaper { gain: 0.5, ..DcqcnPaper::default() });
        flow.at_micros(120).deliver(Cnp).expect_gbps(38.281_25); // α = 1/4, and 43.75 × 7/8
        flow.deliver(Cnp).expect_gbps(26.318_359_4); // α = 5/8
    }

    #[test]
    fn a_recovered_connection_needs_no_timer() {
        let mut flow = cut_twice(DcqcnPaper::default());
        flow.at_micros(80_000).expect_gbps(100.0);
        assert_eq!(flow.send_limits.next_tick, Time::NEVER);
    }
}
