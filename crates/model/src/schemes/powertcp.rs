//! PowerTCP (Addanki et al., NSDI 2022), with the control law of its authors' simulator.
//!
//! It reads HPCC's telemetry, but multiplies a hop's arrival rate by its queue plus its BDP, where
//! HPCC adds the sending rate to the queue. So it sees a queue start to grow, or to drain.
//! The window is kept as a rate: W = rate × T.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::path_load::{PathLoad, Sample};
use super::{Ack, Needs, Path, Scheme, SendLimits, Trim, Tunable, Variables};
use crate::hardware::Need;
use crate::invalid::{Invalid, require_fraction, require_positive};
use crate::telemetry::Hop;
use crate::units::{Bytes, Duration, Rate, Time};

/// PowerTCP's parameters. The defaults are those of the authors' simulator.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PowerTcp {
    /// γ: how far the window moves towards the one that the power calls for.
    pub gain: f64,
    /// β / T.
    pub additive_increase: Rate,
    /// The power to aim for, as a share of a full link's without a queue.
    pub target_power: f64,
    /// A hop's arrival rate counts as at least this share of its link's.
    pub min_arrival_share: f64,
    /// The lowest rate. The default is `hpcc`'s.
    pub min_rate: Rate,
}

impl Default for PowerTcp {
    fn default() -> Self {
        Self {
            gain: 0.9,
            additive_increase: Rate::from_mbps(150.0),
            target_power: 0.95,
            min_arrival_share: 0.5,
            min_rate: Rate::from_mbps(1.0),
        }
    }
}

/// The state that PowerTCP keeps for each QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    rate: Rate,
    /// The paper's W_old, as a rate. It is updated once a round trip.
    reference: Rate,
    round_ends_at: Bytes,
    /// The paper's normalised power Γ.
    power: PathLoad,
}

impl PowerTcp {
    /// Current times voltage, λ × (q + BT), over B × BT. `arrival_share` is λ / B.
    fn power(&self, hop: &Hop, arrival_share: f64, base_rtt: Duration) -> f64 {
        let voltage = 1.0 + hop.queued.as_f64() / hop.rate.bytes_in(base_rtt);
        arrival_share.max(self.min_arrival_share) * voltage
    }
}

/// The rate at which bytes reached a hop's queue since `earlier`, as a share of its link's rate.
fn arrival_share(hop: &Hop, earlier: &Sample) -> f64 {
    let arrived = (hop.sent + hop.queued).saturating_sub(earlier.sent + earlier.queued);
    arrived.as_f64() / hop.rate.bytes_in(hop.at - earlier.at)
}

impl Scheme for PowerTcp {
    const NAME: &'static str = "powertcp";
    const SUMMARY: &'static str = "PowerTCP: a window set from each hop's queue and arrival rate";
    const CAVEAT: Option<&'static str> = Some(
        "It follows the control law of the authors' simulator, and was not checked against the paper.",
    );
    const HARDWARE: Need = Need {
        products: "We found no NIC that ships with it. Its authors used a kernel module and a \
                   programmable switch.",
        source: "Addanki et al., NSDI 2022, from memory",
        ..Need::not_on_sale("custom NICs and per-hop telemetry in switches")
    };
    const TUNABLE: Tunable = &[
        ("gain", "0.2..1.0"),
        ("additive_increase", "10Mbps..2Gbps:log"),
        ("target_power", "0.85..1.0"),
    ];
    type State = State;

    fn validate(&self) -> Result<(), Invalid> {
        require_fraction(self.gain, "gain")?;
        require_fraction(self.target_power, "target_power")?;
        require_fraction(self.min_arrival_share, "min_arrival_share")?;
        require_positive(self.min_rate, "min_rate")
    }

    fn needs(&self, _: Duration) -> Needs {
        Needs { telemetry: true, ..Needs::default() }
    }

    fn start(&self, path: &Path) -> State {
        let rate = path.line_rate;
        State { rate, reference: rate, round_ends_at: Bytes::ZERO, power: PathLoad::full() }
    }

    fn on_ack(&self, state: &mut State, path: &Path, _: Time, ack: &Ack<'_>) {
        let Some(telemetry) = ack.telemetry else { return };
        // One ACK shows a queue but no arrival rate, so that counts as its floor.
        let by_queue = |hop: &Hop| self.power(hop, 0.0, path.base_rtt);
        let power = if state.power.is_new_path(telemetry) {
            let Some(power) = state.power.change_path(telemetry, by_queue) else { return };
            Some(power)
        } else if state.power.has_previous() {
            state.power.update(telemetry, path.base_rtt, |hop, earlier| {
                self.power(hop, arrival_share(hop, earlier), path.base_rtt)
            })
        } else {
            // Ignoring the first ACK, as HPCC does, would keep the reference at line rate for
            // another round trip.
            state.power.start_from(telemetry, by_queue)
        };
        let Some(power) = power else {
            state.round_ends_at = ack.sent;
            return;
        };
        let called_for = state.reference * (self.target_power / power) + self.additive_increase;
        let rate = called_for * self.gain + state.reference * (1.0 - self.gain);
        state.rate = rate.within(self.min_rate, path.line_rate);
        if ack.acked > state.round_ends_at {
            state.reference = state.rate;
            state.round_ends_at = ack.sent;
        }
    }

    /// A trimmed packet brings back no telemetry, so the window is halved once in each round trip
    /// that has trims. The paper has no such case.
    fn on_trim(&self, state: &mut State, path: &Path, _: Time, trim: &Trim) {
        if trim.is_first_in_round_trip {
            state.reference = path.halved_for_trims(state.reference, self.min_rate);
            state.rate = state.rate.within(self.min_rate, state.reference);
        }
    }

    fn send_limits(&self, state: &State, path: &Path) -> SendLimits {
        SendLimits::windowed(state.rate, path)
    }

    fn variables(&self, state: &State, _: &Path, _: Time) -> Variables {
        let mut variables = vec![("reference_rate_bps", state.reference.as_bps())];
        variables.extend(state.power.smoothed().map(|power| ("normalised_power", power)));
        variables
    }
}

#[cfg(test)]
mod tests {
    use super::super::path_load::trace::{ack, hop};
    use super::super::{AnyScheme, harness::SchemeHarness};
    use super::*;

    /// A QP at line rate that has last seen this queue.
    fn after_first_ack(queued: u64) -> SchemeHarness {
        let mut flow = SchemeHarness::new(AnyScheme::PowerTcp(PowerTcp::default()));
        ack(&mut flow, 1, &[hop(0, 0, 0)]).expect_gbps(100.0);
        // An ACK from the same instant has no rate either, and is only remembered.
        ack(&mut flow, 1, &[hop(0, 0, queued)]).expect_gbps(100.0);
        flow
    }

    #[test]
    fn the_first_ack_cuts_the_rate_by_the_queue_alone_and_moves_the_reference() {
        let mut flow = SchemeHarness::new(AnyScheme::PowerTcp(PowerTcp::default()));
        // Γ = 1/2 × 4, so the rate is 0.9 × (95 / 2 + 0.15) + 10.
        ack(&mut flow, 1, &[hop(0, 0, 0), hop(0, 0, 375_000)]).expect_gbps(52.885);
        // Γ is 2 again, and 0.9 × (52.885 × 0.475 + 0.15) + 5.2885 follows.
        ack(&mut flow, 2, &[hop(10, 0, 0), hop(10, 62_500, 375_000)]).expect_gbps(28.031_837_5);
    }

    #[test]
    fn one_queue_costs_more_while_it_grows_and_less_while_it_drains() {
        // The voltage is 2, and the current 2, 1 or 3/4. The rate is 0.9 × (95 / Γ + 0.15) + 10.
        for (queued_before, gbps) in [(0, 31.51), (125_000, 52.885), (156_250, 67.135)] {
            let mut flow = after_first_ack(queued_before);
            ack(&mut flow, 2, &[hop(10, 125_000, 125_000)]).expect_gbps(gbps);
        }
    }

    #[test]
    fn a_queue_that_gets_no_arrivals_still_counts() {
        let mut flow = after_first_ack(500_000);
        ack(&mut flow, 2, &[hop(10, 125_000, 375_000)]).expect_gbps(52.885); // Γ = 1/2 × 4
    }

    #[test]
    fn one_queue_is_punished_once_a_round_trip() {
        let mut flow = after_first_ack(125_000);
        // Packet 12 moves the reference, and 0.9 × (52.885 × 0.475 + 0.15) + 5.2885 follows.
        for (turn, (number, gbps)) in (1..).zip([(2, 52.885), (12, 52.885), (13, 28.031_837_5)]) {
            ack(&mut flow, number, &[hop(10 * turn, 125_000 * turn, 125_000)]).expect_gbps(gbps);
        }
    }
}
