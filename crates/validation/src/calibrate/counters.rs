//! Compares a rack's counters with those of a simulated test. Real counters run for an unknown time, so both
//! are divided by the bytes received.

use fabric_measure::Counters;
use fabric_records::{Records, Run};
use serde::Serialize;

use super::logs::Logs;
use crate::Error;

/// The counters that are compared. A `*` stands for every priority.
const COMPARED: [&str; 8] = [
    "rx_prio*_packets",
    "rx_prio*_pause",
    "tx_prio*_pause",
    "rx_prio*_pause_duration",
    "rx_prio*_discards",
    "np_ecn_marked_roce_packets",
    "np_cnp_sent",
    "out_of_sequence",
];

/// One counter, for each GB that was received.
#[derive(Debug, Serialize)]
pub struct CounterComparison {
    /// Its name.
    pub name: &'static str,
    /// On the rack.
    pub measured: f64,
    /// In the model.
    pub simulated: f64,
}

/// Returns nothing if either side has received no bytes.
pub(super) fn compare(logs: &Logs, run: &Run) -> Result<Vec<CounterComparison>, Error> {
    let totals = Counters::of(&Records::read(run)?)?.totals().into_values();
    let simulated = Vec::from_iter(totals.map(|it| (it.name, it.total as f64)));
    let measured = Vec::from_iter(logs.counters.clone());
    let sum = |counters: &[(String, f64)], name: &str| {
        let named =
            counters.iter().filter(|it| it.0.replace(|it: char| it.is_ascii_digit(), "*") == name);
        named.map(|it| it.1).reduce(|a, b| a + b)
    };
    let gigabytes =
        |counters| sum(counters, "rx_prio*_bytes").filter(|&it| it > 0.0).map(|it| it / 1e9);
    let comparison = |name| {
        Some(CounterComparison {
            name,
            measured: sum(&measured, name)? / gigabytes(&measured)?,
            simulated: sum(&simulated, name).unwrap_or(0.0) / gigabytes(&simulated)?,
        })
    };
    Ok(COMPARED.into_iter().filter_map(comparison).collect())
}
