//! DCQCN's parameters under the names and units of NVIDIA's "DCQCN CC Parameters".

use fabric_model::Fabric;
use fabric_model::schemes::AnyScheme;
use fabric_model::schemes::dcqcn::Dcqcn;
use fabric_model::units::{Duration, Rate};

use crate::text_table;

/// What to set on NICs and switches, if the scheme is the one that NVIDIA's NICs run.
pub(super) fn settings(fabric: &Fabric) -> Option<String> {
    let AnyScheme::Dcqcn(dcqcn) = &fabric.scheme else { return None };
    let rows = parameters(dcqcn).into_iter().zip(parameters(&Dcqcn::default()));
    let rows = rows.map(|((name, value, unit), (_, usual, _))| {
        let whole = value.round();
        let is_exact = (value - whole).abs() < 1e-6;
        let value = if is_exact { whole.to_string() } else { format!("{whole} (from {value:.2})") };
        vec![name.to_owned(), value, usual.round().to_string(), unit.to_owned()]
    });
    let header = ["parameter", "value", "NVIDIA's default", "unit"].map(str::to_owned);
    Some(format!(
        "{}\nmlxconfig spells these in capitals with the port, as in RPG_TIME_RESET_P1.\n\
         On the switches: {}.",
        text_table(header.into(), rows),
        fabric.ecn,
    ))
}

fn parameters(dcqcn: &Dcqcn) -> [(&'static str, f64, &'static str); 13] {
    let micros = |time: Duration| time.ratio(Duration::from_micros(1));
    let mbps = |rate: Rate| rate.ratio(Rate::from_mbps(1.0));
    [
        ("rpg_time_reset", micros(dcqcn.increase_period), "µs"),
        ("rpg_byte_reset", dcqcn.increase_bytes.as_f64() / 64.0, "64 B"),
        ("rpg_threshold", dcqcn.fast_recovery_steps.into(), "steps"),
        ("rpg_ai_rate", mbps(dcqcn.additive_increase), "Mb/s"),
        ("rpg_hai_rate", mbps(dcqcn.hyper_increase), "Mb/s"),
        ("rpg_min_rate", mbps(dcqcn.min_rate), "Mb/s"),
        ("rate_to_set_on_first_cnp", dcqcn.rate_on_first_cnp.map_or(0.0, mbps), "Mb/s; 0 is off"),
        ("rate_reduce_monitor_period", micros(dcqcn.cut_period), "µs"),
        ("clamp_tgt_rate", u8::from(dcqcn.clamp_target).into(), "0 or 1"),
        // The NIC's g is the weight of the past, where the paper's is that of the news.
        ("dce_tcp_g", 1024.0 * (1.0 - dcqcn.gain), "1/1024"),
        ("dce_tcp_rtt", micros(dcqcn.alpha_period), "µs"),
        ("initial_alpha_value", (1024.0 * dcqcn.initial_alpha).min(1023.0), "1/1024"),
        ("min_time_between_cnps", micros(dcqcn.cnp_interval), "µs"),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn our_defaults_read_as_the_ones_that_nvidia_publishes() {
        let values = parameters(&Dcqcn::default()).map(|(_, value, _)| value);
        assert_eq!(values, [300, 32767, 1, 5, 50, 1, 0, 4, 0, 1019, 1, 1023, 4].map(f64::from));
    }
}
