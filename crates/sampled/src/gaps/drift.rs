//! How far a job can be ahead or behind with packets when a link changes, and what it can therefore meet.
//!
//! Both engines compute alike, so a job drifts only while it uses the network. The chance that a change hurts it is the mean,
//! over that drift, of the chance that it would be hurt at each time of the fluid pass. See `journal/1380-the-chance-of-a-stall.md`.

use std::ops::Range;

use fabric_model::units::{Duration, Time};
use serde::{Deserialize, Serialize};

use crate::span::Span;

/// No traffic is taken to be ahead or behind by more than this share of the time since the start.
pub(super) const MAX_DRIFT: f64 = 0.35;

/// The scale of a job's drift is the first share of its time on the network, and the second of all its time. The first is
/// half as large again as the mean error of the fluid model in halls.
const DRIFT_ON_NETWORK: f64 = 0.06;
const DRIFT_AT_ANY_TIME: f64 = 0.003;

const BINS: usize = 512;

/// Divides the time from the start until well after a change into equal bins.
#[derive(Clone, Copy)]
pub(super) struct Bins {
    change: Time,
    width: Duration,
}

/// A value for each of some [`Bins`]. It takes no memory while all are zero.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Series(Vec<f32>);

/// The bins in which some traffic has used the network.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct BusyBins([u64; BINS / 64]);

/// For each bin, the chance that a job is at that time of the fluid pass when the change comes.
pub(super) struct Drift(Vec<f32>);

impl Bins {
    /// Returns those of a change whose routes are `stale` for this time.
    pub fn around(stale: Span) -> Self {
        let all = stale.until.elapsed() + stale.from.elapsed().scaled(MAX_DRIFT);
        Self { change: stale.from, width: Duration::from_picos(all.as_picos() / BINS as u64 + 1) }
    }

    /// Returns the bins that a `span` touches.
    pub fn of(self, span: Span) -> Range<usize> {
        let [first, last] = [span.from, span.until]
            .map(|it| (it.elapsed().as_picos() / self.width.as_picos()) as usize);
        first.min(BINS)..(last + 1).min(BINS)
    }

    fn span(self, bin: usize) -> Span {
        let from = Time::ZERO + self.width * bin as u64;
        Span { from, until: from + self.width }
    }

    /// Returns the drift of traffic that was `busy` in these bins, and may be off by so much `more`.
    pub fn drift(self, busy: BusyBins, more: Duration) -> Drift {
        let bins: u32 = busy.0.iter().map(|it| it.count_ones()).sum();
        let scale = (self.width * bins.into()).scaled(DRIFT_ON_NETWORK)
            + self.change.elapsed().scaled(DRIFT_AT_ANY_TIME)
            + more;
        // This is Student's distribution with two degrees of freedom. One drift in 100 is over seven times the scale.
        let below = |at: Time| {
            let [at, change] = [at, self.change].map(|it| it.elapsed().as_picos() as f64);
            let scales = (at - change) / scale.as_picos().max(1) as f64;
            0.5 * scales / (1.0 + scales * scales).sqrt()
        };
        let spans = (0..BINS).map(|bin| self.span(bin));
        Drift(spans.map(|it| (below(it.until) - below(it.from)) as f32).collect())
    }
}

impl Series {
    /// Adds a `value` for the time of a `span`. Each bin has its mean.
    pub fn add(&mut self, value: f32, span: Span, bins: Bins) {
        for bin in bins.of(span).filter(|_| value > 0.0) {
            self.0.resize(BINS, 0.0);
            self.0[bin] += value * bins.span(bin).overlap(span).ratio(bins.width) as f32;
        }
    }

    pub fn at(&self, bin: usize) -> f32 {
        self.0.get(bin).copied().unwrap_or_default()
    }
}

impl BusyBins {
    pub const ALL: Self = Self([u64::MAX; BINS / 64]);

    /// Adds the part of a `span` that comes before the change.
    pub fn add(&mut self, span: Span, bins: Bins) {
        for bin in bins.of(Span { until: span.until.min(bins.change), ..span }) {
            self.0[bin / 64] |= 1 << (bin % 64);
        }
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

impl Drift {
    /// Returns the mean of a value that each bin has.
    pub fn mean(&self, of_bin: impl Fn(usize) -> f32) -> f32 {
        self.0.iter().enumerate().map(|(bin, chance)| chance * of_bin(bin)).sum()
    }

    /// Returns the chance of at least one event, if so many are `expected` at the time of each bin. Packets come in bursts,
    /// so that is far less than the mean number.
    pub fn chance_of_any(&self, expected: impl Fn(usize) -> f32) -> f32 {
        self.mean(|bin| -libm::expm1f(-expected(bin)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_counts_by_its_distance_in_units_of_the_time_on_the_network() {
        let millis = |from: u64, until: u64| Span::of_nanos(from * 1_000_000, until * 1_000_000);
        let bins = Bins::around(millis(100, 101));
        let chance = |burst, on_network| {
            let (mut series, mut busy) = (Series::default(), BusyBins::default());
            series.add(1000.0, burst, bins);
            busy.add(on_network, bins);
            bins.drift(busy, Duration::ZERO).chance_of_any(|bin| series.at(bin))
        };
        assert!(chance(millis(95, 105), millis(0, 5)) > 0.98);
        assert!(chance(millis(90, 95), millis(0, 5)) < 0.01);
        assert!((0.1..0.2).contains(&chance(millis(90, 95), millis(0, 100))));
    }
}
