//! Compares a rack's counters with those of a simulated test. Real counters run for an unknown time, so both
//! are divided by the bytes received.

use fabric_measure::Counters;
use fabric_measure::phrases::counted;
use fabric_records::{Records, Run};
use serde::Serialize;
use std::collections::BTreeMap;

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

const RECEIVED: &str = "rx_prio*_bytes";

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

/// Reads `name: value`, if that counter is of use. A launcher's label or a path may stand before the name.
pub(super) fn read(line: &str) -> Option<(&str, f64)> {
    let (before, value) = line.rsplit_once(':')?;
    let value = value.trim().parse::<u64>().ok()?;
    let name = before.trim_end().rsplit(|it: char| !it.is_alphanumeric() && it != '_').next()?;
    let pattern = pattern_of(name);
    (pattern == RECEIVED || COMPARED.contains(&pattern.as_str())).then_some((name, value as f64))
}

fn pattern_of(name: &str) -> String {
    name.replace(|it: char| it.is_ascii_digit(), "*")
}

/// The values that were read for each counter's name.
pub(super) type Readings = BTreeMap<String, Vec<f64>>;

/// Returns a note if some counter was read on more or fewer NICs than the bytes by which it is divided.
pub(super) fn note_on_readings(readings: &Readings) -> Option<String> {
    let (bytes, of_bytes) = readings.iter().find(|it| pattern_of(it.0) == RECEIVED)?;
    let (name, own) = readings.iter().find(|it| it.1.len() != of_bytes.len())?;
    Some(format!(
        "The files have {} of `{name}` but {} of `{bytes}`. Give all counters for the same NICs.",
        counted(own.len() as u64, "reading"),
        of_bytes.len()
    ))
}

/// Returns nothing if either side has received no bytes.
pub(super) fn compare(readings: &Readings, run: &Run) -> Result<Vec<CounterComparison>, Error> {
    let totals = Counters::of(&Records::read(run)?)?.totals().into_values();
    let simulated = Vec::from_iter(totals.map(|it| (it.name, it.total as f64)));
    let measured =
        Vec::from_iter(readings.iter().map(|(name, all)| (name.clone(), all.iter().sum())));
    let sum = |counters: &[(String, f64)], name: &str| {
        let named = counters.iter().filter(|it| pattern_of(&it.0) == name);
        named.map(|it| it.1).reduce(|a, b| a + b)
    };
    let gigabytes = |counters| sum(counters, RECEIVED).filter(|&it| it > 0.0).map(|it| it / 1e9);
    let comparison = |name| {
        Some(CounterComparison {
            name,
            measured: sum(&measured, name)? / gigabytes(&measured)?,
            simulated: sum(&simulated, name).unwrap_or(0.0) / gigabytes(&simulated)?,
        })
    };
    Ok(COMPARED.into_iter().filter_map(comparison).collect())
}
