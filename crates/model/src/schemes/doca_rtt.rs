//! The rate control of `rtt_template`, the example that NVIDIA gives with DOCA's programmable congestion control.
//!
//! A QP keeps one RTT probe under way, and changes its rate only when a probe is answered. CNPs and NAKs are only noted
//! until then. This is not ZTR-RTT, the default of NVIDIA's recent NICs, whose law is not public.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{EcnDefaults, Needs, Path, Scheme, SendLimits, Tunable, Variables};
use crate::hardware::{Availability, Evidence, Need, NicFamily};
use crate::invalid::{Invalid, require, require_fraction, require_positive};
use crate::settings::AckEvery;
use crate::units::{Bytes, Duration, Rate, Time};

/// A CNP or a very long round trip cuts this many times as much as a queue's delay does.
const CNP_CUTS: f64 = 2.0;
/// A very long round trip after a loss cuts this many times as much.
const LOSS_CUTS: f64 = 5.0;
/// The example's `INITIAL_MIN_RTT`. It is meant to be above every unloaded round trip.
const USUAL_INITIAL_MIN_RTT: Duration = Duration::from_micros(200);
/// The wait for an answer doubles at most so often. The limit only prevents overflow.
const MAX_DOUBLINGS: u32 = 16;

/// The parameters of NVIDIA's example. The defaults are those of DOCA's samples, version 3.6.1.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DocaRtt {
    /// `UPDATE_FACTOR`: the share of the rate that a delay beyond `delay_threshold` takes away. A CNP takes
    /// twice as much, and a loss five times.
    pub decrease: f64,
    /// `AI`: the share of the line rate that an answer adds if it shows no congestion.
    pub increase: f64,
    /// `BASE_RELATIVE_RTT`: by how much a round trip may exceed the shortest before the rate falls.
    pub delay_threshold: Duration,
    /// `MAX_DELAY`: a round trip this long counts as a CNP, even on an empty path.
    pub max_rtt: Duration,
    /// `NEW_FLOW_RATE`: the share of the line rate at which a QP starts.
    pub initial_share: f64,
    /// `MIN_RATE`: the lowest share of the line rate.
    pub min_share: f64,
    /// `INITIAL_MIN_RTT`: what stands for the shortest round trip until a shorter one is measured. Unset, it is the
    /// example's 200 µs, or the unloaded round trip if that is longer.
    pub initial_min_rtt: Option<Duration>,
    /// The shortest round trip is forgotten on about one in this many answers. Unset, it never is.
    pub forget_every: Option<u32>,
    /// `ABORT_TIME`: an unanswered probe is repeated after this time, which doubles with each repeat.
    pub probe_timeout: Duration,
    /// The least time between two CNPs from a receiver.
    pub cnp_interval: Duration,
}

impl Default for DocaRtt {
    fn default() -> Self {
        Self {
            decrease: 0.1,
            increase: 0.05,
            delay_threshold: Duration::from_micros(13),
            max_rtt: Duration::from_micros(150),
            initial_share: 1.0,
            min_share: 1.0 / 16_384.0,
            initial_min_rtt: None,
            forget_every: Some(256),
            probe_timeout: Duration::from_micros(300),
            cnp_interval: Duration::from_micros(4),
        }
    }
}

/// The state that the scheme keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    rate: Rate,
    min_rtt: Duration,
    /// The round trip of the last probe that was answered.
    last_rtt: Duration,
    probe: Probe,
    /// How many probes in a row have gone unanswered.
    timeouts: u32,
    has_had_cnp: bool,
    has_had_loss: bool,
}

/// Where a QP's RTT probe is.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Probe {
    /// It will follow the next data packet.
    Wanted,
    /// That packet left at this time, and the NIC has yet to be told of the probe.
    Due(Time),
    /// It left at this time.
    Sent(Time),
}

impl DocaRtt {
    fn initial_min_rtt(&self, base_rtt: Duration) -> Duration {
        self.initial_min_rtt.unwrap_or(USUAL_INITIAL_MIN_RTT.max(base_rtt))
    }

    /// Raises the default of `initial_min_rtt` to the real `round_trip`, if QPs are told a `base_rtt` that is too short.
    pub(crate) fn allow_for(&mut self, round_trip: Duration, base_rtt: Duration) {
        if round_trip > self.initial_min_rtt(base_rtt) {
            self.initial_min_rtt.get_or_insert(round_trip);
        }
    }

    /// Returns the parameters, with their values, that make every answer cut the rate on an empty path. A probe
    /// takes `rtt` there, and the QP has been told `base_rtt`.
    pub(crate) fn keys_too_low_for(
        &self,
        rtt: Duration,
        base_rtt: Duration,
    ) -> Vec<(&'static str, Duration)> {
        let initial = self.initial_min_rtt(base_rtt);
        let keys = [
            (rtt >= self.max_rtt).then_some(("max_rtt", self.max_rtt)),
            (rtt > initial + self.delay_threshold).then_some(("initial_min_rtt", initial)),
        ];
        keys.into_iter().flatten().collect()
    }

    /// Returns how many times `decrease` an answer takes from the rate, and forgets the signal that it acts on.
    fn cuts(&self, state: &mut State, rtt: Duration) -> Option<f64> {
        let is_very_long = rtt >= self.max_rtt;
        if is_very_long && std::mem::take(&mut state.has_had_loss) {
            return Some(LOSS_CUTS);
        }
        if std::mem::take(&mut state.has_had_cnp) || is_very_long {
            return Some(CNP_CUTS);
        }
        // The example takes all of a round trip for delay if it is the shortest so far.
        let delay = if rtt < state.min_rtt { rtt } else { rtt - state.min_rtt };
        state.min_rtt = state.min_rtt.min(rtt);
        (delay > self.delay_threshold).then_some(1.0)
    }
}

impl Scheme for DocaRtt {
    const NAME: &'static str = "doca-rtt";
    const SUMMARY: &'static str =
        "NVIDIA's open example of an RTT control: probes, CNPs, no window";
    const CAVEAT: Option<&'static str> = Some(
        "It is the example in NVIDIA's DOCA samples, and not ZTR-RTT, whose law is not public. Its \
         results do not predict ZTR-RTT's or Spectrum-X's.",
    );
    const HARDWARE: Need = Need {
        needs: "NICs that are programmed with NVIDIA's example",
        availability: Availability::Special,
        products: "BlueField-3 runs it once you build and load DOCA's PCC application. No NIC ships \
                   with it turned on.",
        source: "NVIDIA's DOCA samples 3.6.1, `applications/pcc`, and its documentation, \"DOCA PCC\"",
        evidence: Evidence::Vendor,
        nics: &[NicFamily::ConnectX],
    };
    const TUNABLE: Tunable = &[
        ("decrease", "0.01..0.19:log"),
        ("increase", "0.0001..0.1:log"),
        ("delay_threshold", "2us..100us:log"),
        ("max_rtt", "30us..3ms:log"),
        ("initial_share", "0.01..1.0:log"),
        ("min_share", "0.00006..0.01:log"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        let is_share = self.decrease > 0.0 && self.decrease * LOSS_CUTS <= 1.0;
        require(
            is_share,
            "decrease",
            "above 0 and at most 0.2, as a loss takes five times as much",
        )?;
        require_fraction(self.increase, "increase")?;
        require_fraction(self.initial_share, "initial_share")?;
        // The NIC counts rates in 2^-20 of its line rate.
        let is_rate = (1.0 / 1_048_576.0..=self.initial_share).contains(&self.min_share);
        require(is_rate, "min_share", "at least 0.000001 and at most `initial_share`")?;
        require(self.forget_every != Some(0), "forget_every", "at least 1, or \"none\"")?;
        require_positive(self.max_rtt, "max_rtt")?;
        let is_wait = self.probe_timeout > Duration::ZERO
            && self.probe_timeout <= Duration::from_millis(1000);
        require(is_wait, "probe_timeout", "above zero and at most 1s")
    }

    fn needs(&self, _: Duration) -> Needs {
        Needs {
            marking: Some(EcnDefaults::ROCE),
            cnp_interval: Some(self.cnp_interval),
            ack_every: Some(AckEvery::ROCE),
            ..Needs::default()
        }
    }

    fn start(&self, path: &Path) -> State {
        State {
            rate: path.line_rate * self.initial_share,
            min_rtt: self.initial_min_rtt(path.base_rtt),
            last_rtt: Duration::ZERO,
            probe: Probe::Wanted,
            timeouts: 0,
            has_had_cnp: false,
            has_had_loss: false,
        }
    }

    fn on_cnp(&self, state: &mut State, _: &Path, _: Time) {
        state.has_had_cnp = true;
    }

    fn on_loss(&self, state: &mut State, _: &Path, _: Time) {
        state.has_had_loss = true;
    }

    fn on_sent(&self, state: &mut State, _: &Path, now: Time, _: Bytes) {
        if state.probe == Probe::Wanted {
            state.probe = Probe::Due(now);
        }
    }

    fn ignores_sent(&self, state: &State) -> bool {
        matches!(state.probe, Probe::Sent(_))
    }

    fn take_rtt_request(state: &mut State) -> bool {
        let Probe::Due(at) = state.probe else { return false };
        state.probe = Probe::Sent(at);
        true
    }

    fn on_rtt(&self, state: &mut State, path: &Path, now: Time, rtt: Duration) {
        // The example has no random numbers, and takes the low bits of its clock for them.
        if self.forget_every.is_some_and(|every| now.as_nanos().is_multiple_of(every.into())) {
            state.min_rtt = self.initial_min_rtt(path.base_rtt);
        }
        let rate = match self.cuts(state, rtt) {
            Some(cuts) => state.rate * (1.0 - cuts * self.decrease),
            None => state.rate + path.line_rate * self.increase,
        };
        state.rate = rate.within(path.line_rate * self.min_share, path.line_rate);
        state.last_rtt = rtt;
        state.probe = Probe::Wanted;
        state.timeouts = 0;
    }

    fn on_tick(&self, state: &mut State, _: &Path, _: Time) {
        state.probe = Probe::Wanted;
        state.timeouts = (state.timeouts + 1).min(MAX_DOUBLINGS);
    }

    fn send_limits(&self, state: &State, _: &Path) -> SendLimits {
        let next_tick = match state.probe {
            Probe::Wanted => Time::NEVER,
            Probe::Due(at) | Probe::Sent(at) => at + self.probe_timeout * (1 << state.timeouts),
        };
        SendLimits { next_tick, ..SendLimits::paced(state.rate) }
    }

    fn variables(&self, state: &State, _: &Path, _: Time) -> Variables {
        let nanos = |time: Duration| time.as_picos() as f64 / 1000.0;
        vec![("probe_rtt_ns", nanos(state.last_rtt)), ("min_rtt_ns", nanos(state.min_rtt))]
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AnyScheme, CcEvent, harness::SchemeHarness};
    use super::*;

    /// A QP whose clock stands where the shortest round trip is not forgotten.
    fn flow(law: DocaRtt) -> SchemeHarness {
        let mut flow = SchemeHarness::new(AnyScheme::DocaRtt(law));
        flow.at_micros(1);
        flow
    }

    #[track_caller]
    fn expect_trace(flow: &mut SchemeHarness, trace: &[(u64, f64)]) {
        for &(rtt_micros, gbps) in trace {
            flow.deliver(CcEvent::Rtt(Duration::from_micros(rtt_micros))).expect_gbps(gbps);
        }
    }

    #[test]
    fn delay_beyond_the_threshold_takes_a_tenth_and_less_adds_a_twentieth_of_the_link() {
        let trace = [(10, 100.0), (24, 90.0), (24, 81.0), (23, 86.0), (150, 68.8)];
        expect_trace(&mut flow(DocaRtt::default()), &trace);
    }

    #[test]
    fn all_of_the_shortest_round_trip_so_far_counts_as_delay() {
        expect_trace(&mut flow(DocaRtt::default()), &[(20, 90.0), (20, 95.0), (19, 85.5)]);
    }

    #[test]
    fn cnps_cut_once_and_only_at_the_next_answer() {
        let mut flow = flow(DocaRtt::default());
        flow.deliver(CcEvent::Cnp).deliver(CcEvent::Cnp).expect_gbps(100.0);
        expect_trace(&mut flow, &[(10, 80.0), (10, 85.0)]);
    }

    #[test]
    fn a_loss_is_remembered_until_a_very_long_round_trip_and_leaves_a_cnp_for_the_next() {
        let mut flow = flow(DocaRtt::default());
        expect_trace(flow.deliver(CcEvent::Loss), &[(10, 100.0)]);
        expect_trace(flow.deliver(CcEvent::Cnp), &[(150, 50.0), (10, 40.0), (150, 32.0)]);
    }

    #[test]
    fn the_rate_stays_above_its_floor() {
        let mut flow = flow(DocaRtt { min_share: 0.7, ..DocaRtt::default() });
        expect_trace(&mut flow, &[(150, 80.0), (150, 70.0)]);
    }

    #[test]
    fn the_shortest_round_trip_is_forgotten_when_the_clocks_low_bits_are_zero() {
        let mut flow = flow(DocaRtt::default());
        expect_trace(&mut flow, &[(10, 100.0), (30, 90.0)]);
        // 32 µs are 125 × 256 ns.
        expect_trace(flow.at_micros(32), &[(30, 81.0)]);
        expect_trace(flow.at_micros(33), &[(30, 86.0)]);
    }

    #[test]
    fn one_probe_is_under_way_and_the_wait_for_its_answer_doubles() {
        let mut flow = flow(DocaRtt::default());
        let sent = [(1, true), (300, false), (301, true), (900, false), (901, true)];
        for (micros, has_probe) in sent {
            assert_eq!(flow.at_micros(micros).sends_with_probe(), has_probe, "at {micros} µs");
        }
        flow.deliver(CcEvent::Rtt(Duration::from_micros(10)));
        for (micros, has_probe) in [(902, true), (1201, false), (1202, true)] {
            assert_eq!(flow.at_micros(micros).sends_with_probe(), has_probe, "at {micros} µs");
        }
    }
}
