//! Collectives in the layout of nccl-tests.
//!
//! The model moves no real data and has no memory to copy, so `#wrong` and the in-place columns
//! are `N/A`.

use std::collections::BTreeMap;

use fabric_measure::text::printable;
use fabric_measure::units::Nanos;
use fabric_measure::{Collective, Series, Traffic, bus_bandwidth};
use fabric_verdict::Comparison;
use itertools::Itertools;

const HEADER: &str = "\
#                                                    out-of-place                  in-place
#       size       count   type  redop  root      time   algbw   busbw #wrong  time algbw busbw #wrong
#        (B)  (elements)                          (us)  (GB/s)  (GB/s)         (us) (GB/s) (GB/s)";
const FLOAT_BYTES: u64 = 4;

/// Each scheme's collectives in the layout of nccl-tests, if there are any, with no final newline.
pub fn compared(comparison: &Comparison) -> Option<String> {
    let mut lines = Vec::new();
    for variant in &comparison.variants {
        for (series, sizes) in &variant.traffic.collectives {
            let engine = if variant.is_estimated() { ", estimated" } else { "" };
            lines.push(printable(format!("# {}: {series}{engine}", variant.scheme)));
            lines.extend(sizes.iter().map(|(&bytes, results)| match results.time.mean() {
                Some(Nanos::NEVER) | None if variant.was_stopped() => {
                    format!("# {bytes:10} B had not ended when the run was stopped")
                }
                _ => row(series, bytes, results),
            }));
            lines.extend(choices(sizes));
        }
    }
    (!lines.is_empty()).then(|| format!("{HEADER}\n{}", lines.join("\n")))
}

/// One run's collectives, each as nccl-tests would print it, or `None` if it has none. Scripts find
/// the number of ranks by counting the `Rank` lines.
pub fn nccl_tests(traffic: &Traffic, is_estimated: bool) -> Option<String> {
    let mut lines = Vec::new();
    let made = if is_estimated { "estimated" } else { "simulated" };
    for (series, sizes) in &traffic.collectives {
        lines.push(printable(format!("# {series}, {made} by fabric-bench")));
        lines.extend((0..series.ranks).map(|rank| format!("#  Rank {rank:2}")));
        lines.push(HEADER.to_owned());
        lines.extend(sizes.iter().map(|(&bytes, results)| row(series, bytes, results)));
        lines.extend(choices(sizes));
        let bus = sizes.iter().map(|(&bytes, results)| Figures::of(bytes, results).bus);
        lines
            .push(format!("# Avg bus bandwidth    : {:.4}", bus.sum::<f64>() / sizes.len() as f64));
    }
    (!lines.is_empty()).then(|| lines.join("\n"))
}

/// Returns comments that say what NCCL chose, one for each run of sizes for which it chose the same.
fn choices(sizes: &BTreeMap<u64, Collective>) -> Vec<String> {
    let chosen = Vec::from_iter(sizes.iter().filter(|(_, it)| !it.choices.is_empty()));
    let comment = |alike: &[(&u64, &Collective)]| {
        let ((first, results), (last, _)) = (alike[0], alike[alike.len() - 1]);
        let sizes =
            if first == last { format!("at {first}") } else { format!("from {first} to {last}") };
        printable(format!("#   NCCL's choice {sizes} B: {}", results.choices.iter().join("; or ")))
    };
    chosen.chunk_by(|a, b| a.1.choices == b.1.choices).map(comment).collect()
}

/// nccl-tests works out its bandwidths, in GB/s, from the mean time.
struct Figures {
    time: Nanos,
    algorithm: f64,
    bus: f64,
}

impl Figures {
    fn of(bytes: u64, results: &Collective) -> Self {
        let time = results.time.mean().unwrap_or(Nanos::NEVER);
        let [algorithm, bus] = [1.0, results.bus_factor].map(|it| bus_bandwidth(bytes, it, time).0);
        Self { time, algorithm, bus }
    }
}

fn row(series: &Series, bytes: u64, results: &Collective) -> String {
    let Figures { time, algorithm, bus } = Figures::of(bytes, results);
    // The collectives that divide the buffer among the ranks count one rank's part of it.
    let is_divided =
        ["all-gather", "reduce-scatter", "all-to-all", "gather"].contains(&series.name.as_str());
    let parts = if is_divided { series.ranks.max(1) } else { 1 };
    let root =
        if ["broadcast", "reduce", "gather"].contains(&series.name.as_str()) { 0 } else { -1 };
    let count = bytes / FLOAT_BYTES / u64::from(parts);
    let redop = if series.name.contains("reduce") { "sum" } else { "none" };
    let micros = if time == Nanos::NEVER { "N/A".into() } else { format!("{:.1}", time.0 / 1e3) };
    format!(
        "{bytes:12} {count:11}  float {redop:>6} {root:5} {micros:>9} {algorithm:7.2} {bus:7.2}    \
         N/A   N/A   N/A   N/A    N/A"
    )
}
