//! DCQCN as NVIDIA describes it for its NICs, from ConnectX-4 on.
//!
//! The firmware is closed. This follows the vendor's description of its parameters: α tracks the
//! share of short periods that hold a CNP, cuts come on a fixed grid, and a timer and a byte
//! counter step the rate back towards a target. It is not the algorithm of the 2015 paper.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::powers::power;
use super::{Ack, EcnDefaults, Needs, Path, Scheme, SendLimits, Tunable, Variables};
use crate::hardware::{Availability, Evidence, Need, NicFamily};
use crate::invalid::{Invalid, require, require_fraction, require_positive};
use crate::settings::AckEvery;
use crate::units::{Bytes, Duration, Rate, Time};

/// DCQCN's parameters. The defaults are NVIDIA's, whose name for each is given.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Dcqcn {
    /// Whether receivers send CNPs. If not, every marked ACK counts as one, as in HPCC's ns-3.
    pub sends_cnps: bool,
    /// The least time between CNPs: `min_time_between_cnps`. See `nic.cnp_interval_scope`.
    pub cnp_interval: Duration,
    /// How often α is updated: `dce_tcp_rtt`.
    pub alpha_period: Duration,
    /// The weight of each period in α: 1 - `dce_tcp_g` / 1024.
    pub gain: f64,
    /// α at the first CNP: `initial_alpha_value` / 1024.
    pub initial_alpha: f64,
    /// How often the rate is cut while CNPs arrive: `rate_reduce_monitor_period`.
    pub cut_period: Duration,
    /// Whether every cut lowers the target, not only the first after an increase:
    /// `clamp_tgt_rate`.
    // Off by default, as in NVIDIA's description. Turn it on to model NICs that set it. No gain was
    // measured. journal/066-aliases-for-settings.md covers only its name; see
    // docs/schemes/dcqcn.md.
    pub clamp_target: bool,
    /// The rate that the first CNP sets at once, or 0 for none: `rate_to_set_on_first_cnp`.
    // Off by default, as in NVIDIA's description. Set it to model NICs that drop to a fixed rate at
    // once. No gain was measured. See docs/schemes/dcqcn.md, and
    // journal/bugs/zero-first-cnp-rate-is-exported-as-off.md for an incast that the lowest rate
    // slowed from 4.1 to 31.5 ms.
    pub rate_on_first_cnp: Option<Rate>,
    /// The time between increases: `rpg_time_reset`.
    pub increase_period: Duration,
    /// The bytes sent between further increases, or 0 for none: `rpg_byte_reset` × 64.
    pub increase_bytes: Bytes,
    /// How many increases leave the target alone: `rpg_threshold`.
    pub fast_recovery_steps: u32,
    /// What the next increase adds to the target: `rpg_ai_rate`.
    pub additive_increase: Rate,
    /// What each later one adds: `rpg_hai_rate`.
    pub hyper_increase: Rate,
    /// The lowest rate: `rpg_min_rate`.
    pub min_rate: Rate,
}

impl Default for Dcqcn {
    fn default() -> Self {
        Self {
            sends_cnps: true,
            cnp_interval: Duration::from_micros(4),
            alpha_period: Duration::from_micros(1),
            gain: 5.0 / 1024.0,
            initial_alpha: 1023.0 / 1024.0,
            cut_period: Duration::from_micros(4),
            clamp_target: false,
            rate_on_first_cnp: None,
            increase_period: Duration::from_micros(300),
            increase_bytes: Bytes(32_767 * 64),
            fast_recovery_steps: 1,
            additive_increase: Rate::from_mbps(5.0),
            hyper_increase: Rate::from_mbps(50.0),
            min_rate: Rate::from_mbps(1.0),
        }
    }
}

/// The state that DCQCN keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    rate: Rate,
    target: Rate,
    /// `None` while the QP has no rate limiter, when no timer runs. A CNP allocates one, and
    /// regaining the line rate releases it.
    congestion: Option<Congestion>,
    cut_at: Time,
    increase_at: Time,
    /// The number of rate increases since the last cut.
    stage: u32,
    sent_since_increase: Bytes,
}

/// The congestion estimate α. It is updated lazily, when it is needed, and not by a timer.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Congestion {
    /// The time of the first CNP, from which all of α's periods are counted.
    since: Time,
    alpha: f64,
    /// How many periods `alpha` accounts for.
    periods: u64,
    /// Whether a CNP has arrived in the period that follows the last one in `alpha`.
    was_notified: bool,
}

impl Congestion {
    #[inline]
    fn catch_up(&mut self, now: Time, law: &Dcqcn) {
        let periods = (now - self.since).as_picos() / law.alpha_period.as_picos();
        if periods > self.periods {
            let keep = 1.0 - law.gain;
            let first = keep * self.alpha + if self.was_notified { law.gain } else { 0.0 };
            self.alpha = first * power(keep, periods - self.periods - 1);
            self.periods = periods;
            self.was_notified = false;
        }
    }
}

impl Dcqcn {
    #[inline]
    fn cut(&self, state: &mut State, path: &Path, now: Time) {
        let congestion = state.congestion.as_mut().expect("a cut follows a CNP");
        congestion.catch_up(now, self);
        if self.clamp_target || state.stage > 0 {
            state.target = state.rate;
        }
        let rate = state.rate * (1.0 - congestion.alpha / 2.0);
        state.rate = rate.within(self.min_rate, path.line_rate);
        state.stage = 0;
        state.sent_since_increase = Bytes::ZERO;
        state.cut_at = Time::NEVER;
        state.increase_at = now + self.increase_period;
    }

    fn increase(&self, state: &mut State, path: &Path) {
        let step = match state.stage.cmp(&self.fast_recovery_steps) {
            std::cmp::Ordering::Less => Rate::default(),
            std::cmp::Ordering::Equal => self.additive_increase,
            std::cmp::Ordering::Greater => self.hyper_increase,
        };
        state.target = (state.target + step).within(self.min_rate, path.line_rate);
        state.rate = halfway(state.rate, state.target, path);
        state.stage = state.stage.saturating_add(1);
        if state.rate == path.line_rate {
            state.increase_at = Time::NEVER;
            // NVIDIA's NICs release the rate limiter at `rpg_max_rate`, so the next CNP is a first
            // CNP again. A cut that is still to come needs the limiter.
            if state.cut_at == Time::NEVER {
                *state = self.start(path);
            }
        }
    }
}

/// Refuses a very short period between increases. Each period costs every QP a tick, so the run
/// would be extremely slow.
pub(super) fn require_increase_period(period: Duration) -> Result<(), Invalid> {
    require(period >= Duration::from_micros(1), "increase_period", "1us or more")
}

/// Adds `bytes` to a byte `counter`, and returns how often it reaches its `period`. The counter starts
/// again after the packet that fills it, and the fluid engine reports many packets at once.
#[inline]
pub(super) fn count_bytes(counter: &mut Bytes, bytes: Bytes, period: Bytes, path: &Path) -> u32 {
    let mut periods = 0;
    *counter += bytes;
    while *counter >= period {
        let excess = (*counter - period).0;
        *counter = Bytes(excess - excess % path.packet.0);
        periods += 1;
    }
    periods
}

/// Returns the rate after an increase, which is halfway to `target`. Close to the line rate it
/// returns the line rate, because otherwise the gap would never close and the timer would run for
/// ever.
pub(super) fn halfway(rate: Rate, target: Rate, path: &Path) -> Rate {
    let rate = (rate + target) * 0.5;
    if rate.ratio(path.line_rate) > 1.0 - 1e-9 { path.line_rate } else { rate }
}

impl Scheme for Dcqcn {
    const NAME: &'static str = "dcqcn";
    const SUMMARY: &'static str = "DCQCN as NVIDIA describes it: ECN marks, CNPs, no window";
    const CAVEAT: Option<&'static str> = Some(
        "The firmware is closed, so this follows NVIDIA's description of its parameters. It \
              agrees with real NICs only in direction. Recent ones default to ZTR-RTT instead.",
    );
    // Tuning tries only values that a real NIC accepts: whole microseconds, Mb/s and 1024ths.
    const HARDWARE: Need = Need {
        needs: "RoCEv2 NICs and switches that mark ECN",
        availability: Availability::Standard,
        products: "NVIDIA's NICs have offered this variant since ConnectX-4. But NVIDIA now calls \
                   ZTR-RTT its default, whose law is not public, and Spectrum-X turns DCQCN off. \
                   Intel's E810 and AMD's Pollara 400 have a DCQCN of their own.",
        source: "NVIDIA's description of DCQCN's parameters, its overview of ZTR-RTT 1.0 and the \
                 Spectrum-X profiles of its NIC configuration operator, the README of Intel's irdma \
                 driver, and AMD's guide UG1801",
        evidence: Evidence::Vendor,
        nics: NicFamily::ALL,
    };
    const TUNABLE: Tunable = &[
        ("increase_period", "5us,10us,20us,55us,100us,300us,900us"),
        ("additive_increase", "5Mbps,20Mbps,50Mbps,150Mbps,500Mbps,1500Mbps"),
        ("hyper_increase", "50Mbps,150Mbps,500Mbps,1500Mbps,5Gbps"),
        ("cut_period", "4us,10us,25us,50us,100us"),
        ("alpha_period", "1us,4us,16us,55us"),
        ("gain", "0.0009765625,0.0048828125,0.015625,0.0625"),
        ("initial_alpha", "0.125,0.25,0.5,0.9990234375"),
        ("min_rate", "1Mbps,10Mbps,100Mbps,300Mbps,1Gbps"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        require_fraction(self.gain, "gain")?;
        require_fraction(self.initial_alpha, "initial_alpha")?;
        require_positive(self.alpha_period, "alpha_period")?;
        require_positive(self.cut_period, "cut_period")?;
        require_increase_period(self.increase_period)?;
        require_positive(self.hyper_increase, "hyper_increase")?;
        require_positive(self.min_rate, "min_rate")
    }

    fn needs(&self, _: Duration) -> Needs {
        let cnp_interval = self.sends_cnps.then_some(self.cnp_interval);
        let ack_every = Some(AckEvery::ROCE);
        Needs { marking: Some(EcnDefaults::ROCE), cnp_interval, ack_every, ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        State {
            rate: path.line_rate,
            target: path.line_rate,
            congestion: None,
            cut_at: Time::NEVER,
            increase_at: Time::NEVER,
            stage: 0,
            sent_since_increase: Bytes::ZERO,
        }
    }

    fn on_ack(&self, state: &mut State, path: &Path, now: Time, ack: &Ack<'_>) {
        if ack.is_marked && !self.sends_cnps {
            self.on_cnp(state, path, now);
        }
    }

    #[inline]
    fn on_cnp(&self, state: &mut State, path: &Path, now: Time) {
        let since = if let Some(congestion) = &mut state.congestion {
            congestion.catch_up(now, self);
            congestion.was_notified = true;
            congestion.since
        } else {
            let alpha = self.initial_alpha;
            state.congestion =
                Some(Congestion { since: now, alpha, periods: 0, was_notified: false });
            if let Some(rate) = self.rate_on_first_cnp.filter(|&rate| rate > Rate::default()) {
                state.rate = rate.within(self.min_rate, path.line_rate);
                state.target = state.rate;
            }
            now
        };
        let next_check = (Time::ZERO + (now - since)).next_multiple(self.cut_period);
        state.cut_at = since + next_check.elapsed();
    }

    #[inline]
    fn on_sent(&self, state: &mut State, path: &Path, _: Time, bytes: Bytes) {
        if !self.ignores_sent(state) {
            let counter = &mut state.sent_since_increase;
            for _ in 0..count_bytes(counter, bytes, self.increase_bytes, path) {
                self.increase(state, path);
            }
        }
    }

    #[inline]
    fn ignores_sent(&self, state: &State) -> bool {
        state.increase_at == Time::NEVER || self.increase_bytes == Bytes::ZERO
    }

    #[inline]
    fn on_tick(&self, state: &mut State, path: &Path, now: Time) {
        if now == state.cut_at {
            self.cut(state, path, now);
        } else {
            state.increase_at = now + self.increase_period;
            self.increase(state, path);
        }
    }

    #[inline]
    fn send_limits(&self, state: &State, _: &Path) -> SendLimits {
        SendLimits {
            next_tick: state.cut_at.min(state.increase_at),
            ..SendLimits::paced(state.rate)
        }
    }

    fn variables(&self, state: &State, _: &Path, now: Time) -> Variables {
        let mut variables = vec![("target_rate_bps", state.target.as_bps())];
        if let Some(mut congestion) = state.congestion.clone() {
            congestion.catch_up(now, self);
            variables.push(("alpha", congestion.alpha));
        }
        variables
    }
}

#[cfg(test)]
mod tests {
    use super::super::CcEvent::{self, Cnp, Sent};
    use super::super::{AnyScheme, harness::SchemeHarness};
    use super::*;

    /// α starts at 1, and moves half way to 0 or 1 once for each chance of a cut.
    fn halving() -> Dcqcn {
        let alpha_period = Duration::from_micros(4);
        Dcqcn { gain: 0.5, initial_alpha: 1.0, alpha_period, ..Dcqcn::default() }
    }

    fn notified_at_zero(law: Dcqcn) -> SchemeHarness {
        let mut flow = SchemeHarness::new(AnyScheme::Dcqcn(law));
        flow.deliver(Cnp);
        flow
    }

    #[test]
    fn the_first_cnp_about_halves_the_rate_one_period_later() {
        let mut flow = SchemeHarness::new(AnyScheme::Dcqcn(Dcqcn::default()));
        flow.at_micros(11).deliver(Cnp).expect_gbps(100.0);
        flow.at_micros(14).expect_gbps(100.0);
        // α = 1023/1024 × (1019/1024)⁴ = 0.979653708, and 100 × (1 - α/2) = 51.0173146.
        flow.at_micros(15).expect_gbps(51.017_314_6);
        flow.at_micros(314).expect_gbps(51.017_314_6);
    }

    #[test]
    fn the_cnps_of_one_period_make_one_cut_and_raise_alpha_once() {
        let mut flow = notified_at_zero(halving());
        flow.at_micros(4).expect_gbps(75.0); // α = 1/2
        flow.at_micros(5).deliver(Cnp).at_micros(7).deliver(Cnp).expect_gbps(75.0);
        flow.at_micros(8).expect_gbps(46.875); // α = 1/4 + 1/2, and 75 × 5/8
        // Two quiet periods leave α = 3/16. The next makes it 19/32, and 46.875 × 45/64.
        flow.at_micros(17).deliver(Cnp).at_micros(20).expect_gbps(32.958_984_375);
    }

    #[test]
    fn cuts_in_a_row_keep_the_target() {
        let mut flow = notified_at_zero(halving());
        flow.at_micros(5).deliver(Cnp).at_micros(307).expect_gbps(46.875);
        flow.at_micros(308).expect_gbps(73.4375); // (46.875 + 100) / 2
    }

    #[test]
    fn a_cut_after_an_increase_lowers_the_target() {
        let mut flow = notified_at_zero(halving());
        flow.at_micros(304).expect_gbps(87.5); // (75 + 100) / 2
        flow.at_micros(305).deliver(Cnp).at_micros(308).expect_gbps(65.625); // α = 0 + 1/2
        flow.at_micros(608).expect_gbps(76.5625); // (65.625 + 87.5) / 2
    }

    #[test]
    fn recovery_is_fast_then_additive_then_hyper() {
        let mut flow = notified_at_zero(Dcqcn { clamp_target: true, ..halving() });
        flow.at_micros(5).deliver(Cnp).at_micros(8).expect_gbps(46.875);
        flow.at_micros(308).expect_gbps(60.9375); // (46.875 + 75) / 2
        flow.at_micros(608).expect_gbps(67.971_25); // (60.9375 + 75.005) / 2
        flow.at_micros(908).expect_gbps(71.513_125); // (67.97125 + 75.055) / 2
        flow.at_micros(1208).expect_gbps(73.309_062_5); // (71.513125 + 75.105) / 2
    }

    #[test]
    fn bytes_sent_bring_an_increase_before_the_timer_does() {
        let mut flow = notified_at_zero(halving());
        flow.at_micros(10).deliver(Sent(Bytes(32_767 * 64 - 1))).expect_gbps(75.0);
        flow.deliver(Sent(Bytes(1))).expect_gbps(87.5);
    }

    #[test]
    fn a_recovered_connection_needs_no_timer() {
        let mut flow = notified_at_zero(Dcqcn::default());
        flow.at_micros(20_000).expect_gbps(100.0);
        assert_eq!(flow.send_limits.next_tick, Time::NEVER);
    }

    #[test]
    fn endless_cnps_stop_at_the_lowest_rate() {
        let mut flow = notified_at_zero(Dcqcn::default());
        (1..200).for_each(|micros| _ = flow.at_micros(micros).deliver(Cnp));
        flow.expect_gbps(0.001);
    }

    #[test]
    fn the_first_cnp_can_set_a_rate_at_once() {
        let rate_on_first_cnp = Some(Rate::from_gbps(40.0));
        let mut flow = notified_at_zero(Dcqcn { rate_on_first_cnp, ..halving() });
        flow.expect_gbps(40.0);
        flow.at_micros(304).expect_gbps(35.0); // Cut to 40 × 3/4, then half way back to 40.
    }

    #[test]
    fn a_first_rate_of_zero_is_off_as_it_is_on_a_nic() {
        let rate_on_first_cnp = Some(Rate::default());
        notified_at_zero(Dcqcn { rate_on_first_cnp, ..halving() }).expect_gbps(100.0);
    }

    #[test]
    fn a_marked_ack_counts_only_where_receivers_send_no_cnps() {
        for (sends_cnps, gbps) in [(true, 100.0), (false, 75.0)] {
            let mut flow = SchemeHarness::new(AnyScheme::Dcqcn(Dcqcn { sends_cnps, ..halving() }));
            flow.deliver(CcEvent::Ack(&Ack { is_marked: true, ..Ack::default() }));
            flow.at_micros(4).expect_gbps(gbps);
        }
    }

    #[test]
    fn a_qp_that_has_regained_its_line_rate_takes_its_next_cnp_for_its_first() {
        let mut flow = notified_at_zero(Dcqcn::default());
        flow.at_micros(20_001).deliver(Cnp).at_micros(20_005).expect_gbps(51.017_314_6);

        let rate_on_first_cnp = Some(Rate::from_gbps(40.0));
        let mut flow = notified_at_zero(Dcqcn { rate_on_first_cnp, ..halving() });
        flow.at_micros(1_000_000).expect_gbps(100.0);
        flow.deliver(Cnp).expect_gbps(40.0);
    }
}
