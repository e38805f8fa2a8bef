//! DCQCN's parameters under the names and units of NVIDIA's "DCQCN CC Parameters".

use std::ops::RangeInclusive;

use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::dcqcn::Dcqcn;
use fabric_model::units::{Bytes, Duration, Rate};

/// The settings of the firmware that choose between DCQCN and a program, each with its value for DCQCN.
/// With the other value, DCQCN's parameters may have no effect.
pub(crate) const DCQCN_SWITCHES: [(&str, u32); 2] =
    [("ROCE_CC_LEGACY_DCQCN", 1), ("USER_PROGRAMMABLE_CC", 0)];

/// One of the parameters of DCQCN that a NIC stores as a whole number.
#[derive(Debug, Clone, PartialEq)]
pub struct Parameter {
    /// NVIDIA's name. `mlxconfig` spells it in capitals with the port, as in `RPG_TIME_RESET_P1`.
    pub name: &'static str,
    /// The key in a scenario's `[scheme.dcqcn]`.
    pub key: &'static str,
    /// What the NIC's number counts.
    pub unit: Unit,
    /// The scenario's value in that unit, which need not be whole.
    pub value: f64,
    /// The numbers that both the NIC and the model accept.
    pub range: RangeInclusive<u32>,
}

/// What the number in one of a NIC's parameters counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unit {
    /// Microseconds.
    Micros,
    /// Units of 64 bytes.
    Bytes64,
    /// Steps of the rate.
    Steps,
    /// Mb/s.
    Mbps,
    /// Mb/s, where 0 turns the feature off.
    MbpsOrOff,
    /// 0 for false and 1 for true.
    Flag,
    /// 1024ths.
    In1024ths,
    /// 1024ths of the complement. The NIC's g is the weight of the past, where the paper's is that of
    /// the newest sample.
    ComplementIn1024ths,
}

impl Unit {
    /// Returns the unit as a table or a comment shows it.
    pub fn label(self) -> &'static str {
        match self {
            Self::Micros => "µs",
            Self::Bytes64 => "64 B",
            Self::Steps => "steps",
            Self::Mbps => "Mb/s",
            Self::MbpsOrOff => "Mb/s; 0 is off",
            Self::Flag => "0 or 1",
            Self::In1024ths | Self::ComplementIn1024ths => "1/1024",
        }
    }

    /// Returns what the NIC's `number` stands for, as `--set` takes it for the parameter's key.
    pub fn in_scenario(self, number: f64) -> String {
        match self {
            Self::Micros => Duration::from_picos((number * 1e6).round() as u64).to_string(),
            Self::Bytes64 => Bytes((number * 64.0).round() as u64).to_string(),
            Self::Steps => number.to_string(),
            Self::MbpsOrOff if number == 0.0 => "none".to_owned(),
            Self::Mbps | Self::MbpsOrOff => Rate::from_mbps(number).to_string(),
            Self::Flag => (number != 0.0).to_string(),
            Self::In1024ths => format!("{:?}", number / 1024.0),
            // Twelve decimals hold every 1024th exactly, and hide the error of the subtraction.
            Self::ComplementIn1024ths => {
                format!("{:?}", ((1.0 - number / 1024.0) * 1e12).round() / 1e12)
            }
        }
    }
}

impl Parameter {
    /// Returns the nearest number that the NIC accepts.
    pub fn accepted(&self) -> u32 {
        // Zero turns a feature off, so a small value that is not zero must not become it.
        let is_off_at_zero = matches!(self.unit, Unit::Bytes64 | Unit::MbpsOrOff);
        let least = if is_off_at_zero && self.value > 0.0 { 1 } else { *self.range.start() };
        (self.value.round() as u32).clamp(least, *self.range.end())
    }

    /// Returns whether the NIC accepts the value as it is.
    pub fn is_exact(&self) -> bool {
        (self.value - f64::from(self.accepted())).abs() < 1e-9
    }
}

/// Returns the parameters of `scheme`, if they are those of NVIDIA's DCQCN.
pub fn dcqcn_of(scheme: &AnyScheme) -> Option<&Dcqcn> {
    match scheme {
        AnyScheme::Dcqcn(dcqcn) => Some(dcqcn),
        AnyScheme::DcqcnWindow(windowed) => Some(&windowed.0),
        _ => None,
    }
}

/// Returns whether `mlxconfig` can make a NIC run `scheme`, which it does by setting up DCQCN or by
/// turning that off.
pub fn can_run(scheme: &AnyScheme) -> bool {
    matches!(scheme, AnyScheme::Dcqcn(_) | AnyScheme::PfcOnly(_))
}

/// Returns the NIC's parameters for `dcqcn`.
pub fn parameters(dcqcn: &Dcqcn) -> [Parameter; 13] {
    use Unit::{Bytes64, ComplementIn1024ths, Flag, In1024ths, Mbps, MbpsOrOff, Micros, Steps};
    const MAX_PERIOD: u32 = 131_071;
    const ANY: u32 = u32::MAX;
    // Every field is named, so that a new one cannot be forgotten. A NIC always sends CNPs.
    let &Dcqcn {
        sends_cnps: _,
        cnp_interval,
        alpha_period,
        gain,
        initial_alpha,
        cut_period,
        clamp_target,
        rate_on_first_cnp,
        increase_period,
        increase_bytes,
        fast_recovery_steps,
        additive_increase,
        hyper_increase,
        min_rate,
    } = dcqcn;
    let micros = |time: Duration| time.ratio(Duration::from_micros(1));
    let mbps = |rate: Rate| rate.ratio(Rate::from_mbps(1.0));
    let first_rate = rate_on_first_cnp.map_or(0.0, mbps);
    [
        ("rpg_time_reset", "increase_period", Micros, micros(increase_period), 1..=MAX_PERIOD),
        ("rpg_byte_reset", "increase_bytes", Bytes64, increase_bytes.as_f64() / 64.0, 0..=32_767),
        ("rpg_threshold", "fast_recovery_steps", Steps, fast_recovery_steps.into(), 1..=31),
        ("rpg_ai_rate", "additive_increase", Mbps, mbps(additive_increase), 1..=ANY),
        ("rpg_hai_rate", "hyper_increase", Mbps, mbps(hyper_increase), 1..=ANY),
        ("rpg_min_rate", "min_rate", Mbps, mbps(min_rate), 1..=ANY),
        ("rate_to_set_on_first_cnp", "rate_on_first_cnp", MbpsOrOff, first_rate, 0..=ANY),
        ("rate_reduce_monitor_period", "cut_period", Micros, micros(cut_period), 1..=ANY),
        ("clamp_tgt_rate", "clamp_target", Flag, u8::from(clamp_target).into(), 0..=1),
        ("dce_tcp_g", "gain", ComplementIn1024ths, 1024.0 * (1.0 - gain), 0..=1023),
        ("dce_tcp_rtt", "alpha_period", Micros, micros(alpha_period), 1..=MAX_PERIOD),
        ("initial_alpha_value", "initial_alpha", In1024ths, 1024.0 * initial_alpha, 1..=1023),
        ("min_time_between_cnps", "cnp_interval", Micros, micros(cnp_interval), 0..=4095),
    ]
    .map(|(name, key, unit, value, range)| Parameter { name, key, unit, value, range })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn our_defaults_read_as_the_ones_that_nvidia_publishes() {
        let values = parameters(&Dcqcn::default()).map(|parameter| parameter.value);
        assert_eq!(values, [300, 32767, 1, 5, 50, 1, 0, 4, 0, 1019, 1, 1023, 4].map(f64::from));
    }
}
