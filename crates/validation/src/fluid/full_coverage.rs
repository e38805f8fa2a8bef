//! Runs with full coverage beside packet runs, and the widths of their intervals.

use fabric_measure::estimates::offset_at_full_coverage;
use fabric_measure::{Metric, MetricKey};
use fabric_model::random::Random;
use rayon::prelude::*;

use super::measured::{Measured, Variant};
use super::widths::{self, Observation};
use super::{Drawn, Theme};
use crate::Error;
use crate::scratch::on_threads;

/// The spans of a small scenario are one of these shares of its length.
const SHARES_OF_SPANS: [f64; 4] = [0.05, 0.1, 0.2, 0.4];

/// These have a width only at full coverage. Those of one kind share their row.
const FURTHER_KINDS: [&[Metric]; 2] = {
    use Metric::*;
    [
        &[PausedShare, PausedShareMax, VictimShare, Fairness, FairnessMin],
        &[Overflow, Drops, TrimmedPackets, PauseFrames],
    ]
};

/// Returns the run of a small scenario with full coverage. It would have only one span by default, so their length is drawn.
pub(super) fn of_small(drawn: &Drawn, packets: &Measured) -> Result<Measured, Error> {
    let end = packets.figures.get(&MetricKey::from(Metric::LastDelivery)).map(|it| it.figure.0);
    let share = SHARES_OF_SPANS[Random::new(drawn.number, "span", 0).below(SHARES_OF_SPANS.len())];
    let span_ns = end.filter(|it| it.is_finite()).map(|it| ((it * share) as u64).max(1));
    Measured::of(drawn, &Variant::full_coverage(span_ns))
}

/// Returns each figure of a `run` that has a width, beside those of the `packets`.
pub(super) fn observations(number: u64, packets: &[Measured], run: Measured) -> Vec<Observation> {
    let mut all = Observation::all(number, packets, &[run]);
    for Observation { key, packets, .. } in &mut all {
        packets.iter_mut().for_each(|it| *it += offset_at_full_coverage(key.metric));
    }
    all
}

/// Runs a mixed or a varied scenario for each of the `numbers`. One that is refused, or that has no spans, is left
/// out. `on_progress` gets the share of them that are done.
pub fn observe_small(
    numbers: std::ops::Range<u64>,
    threads: usize,
    on_progress: &(dyn Fn(f64) + Sync),
) -> Result<Vec<Observation>, Error> {
    let (numbers, done) = (Vec::from_iter(numbers), std::sync::atomic::AtomicUsize::new(0));
    let latency_ns = fabric_model::settings::SwitchSettings::default().latency.as_nanos();
    let observe = |&number: &u64| {
        let theme =
            if number.is_multiple_of(2) { Theme::of_intervals(number / 2) } else { Theme::Varied };
        let drawn = Drawn::of_theme(number, theme);
        let earlier = done.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        on_progress(earlier as f64 / numbers.len() as f64);
        if drawn.refusal()?.is_some() {
            return Ok(Vec::new());
        }
        let exact = |more| Measured::of(&drawn, &Variant::exact(latency_ns + more));
        let first = exact(0)?;
        let run = of_small(&drawn, &first)?;
        if run.estimation.is_none() {
            return Ok(Vec::new());
        }
        Ok(observations(number, &[first, exact(1)?, exact(2)?], run))
    };
    let all = on_threads(threads, || {
        numbers.par_iter().with_max_len(1).map(observe).collect::<Result<Vec<_>, Error>>()
    })?;
    Ok(all.concat())
}

/// Returns the table of widths at full coverage as CSV, given what was observed in `halls` and in `small` scenarios.
pub fn table(halls: &[Observation], small: &[Observation]) -> String {
    widths::table_of(halls, small, &[&widths::KINDS[..], &FURTHER_KINDS].concat())
}
