//! Points of a plot, thinned without losing a peak.

use std::cmp::{max_by, min_by};
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// Values over time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Series {
    at_ns: Vec<u64>,
    values: Vec<f32>,
}

impl Series {
    /// Of points in order of time, keeps the first, last, lowest and highest of each bucket: about
    /// `max_count` at most. A bucket is short in time, so that no value is held across a lull, and
    /// has few points, so that a burst can be zoomed into.
    ///
    /// It goes through the `points` twice, and holds none but those that it keeps.
    pub fn keeping_peaks<I>(points: impl Fn() -> I, max_count: usize) -> Self
    where
        I: Iterator<Item = (u64, f64)>,
    {
        let (mut series, buckets) = (Self::default(), max_count / 8);
        let Some((last_position, (last_ns, _))) = points().enumerate().last() else {
            return series;
        };
        let mut points = points().enumerate().peekable();
        let span_ns = points.peek().map_or(0, |(_, (first_ns, _))| last_ns - first_ns);
        let (max_ns, max_points) = (span_ns / buckets as u64, (last_position + 1) / buckets);
        while let Some(first @ (first_position, (from_ns, _))) = points.next() {
            let is_within = |&(position, (at_ns, _)): &(usize, (u64, f64))| {
                position - first_position <= max_points && at_ns - from_ns <= max_ns
            };
            let (mut last, mut lowest, mut highest) = (first, first, first);
            let by_value =
                |(_, (_, a)): &(_, (_, f64)), (_, (_, b)): &(_, (_, f64))| a.total_cmp(b);
            while let Some(point) = points.next_if(is_within) {
                (last, lowest, highest) =
                    (point, min_by(lowest, point, by_value), max_by(highest, point, by_value));
            }
            for (at_ns, value) in BTreeMap::from([first, last, lowest, highest]).into_values() {
                series.at_ns.push(at_ns);
                series.values.push(rounded(value));
            }
        }
        series
    }
}

/// To five significant digits, which is more than a plot shows and far less to write.
pub fn rounded(value: f64) -> f32 {
    format!("{value:.4e}").parse().unwrap_or(f32::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_spike_and_a_lone_dip_survive_among_a_hundred_thousand_points() {
        let mut points: Vec<_> = (0..100_000).map(|at_ns| (at_ns, 5.0)).collect();
        (points[31_337].1, points[31_338].1) = (900.0, 0.0);
        let series = Series::keeping_peaks(|| points.iter().copied(), 100);

        assert!(series.at_ns.len() <= 102);
        let spike = series.at_ns.iter().position(|&at_ns| at_ns == 31_337).unwrap();
        assert_eq!(series.values[spike..spike + 2], [900.0, 0.0]);
        assert_eq!((series.at_ns[0], series.at_ns.last()), (0, Some(&99_999)));
    }

    #[test]
    fn the_value_that_holds_through_a_lull_is_the_last_before_it() {
        let burst = |from_ns: u64| {
            (0..1_001).map(move |k| (from_ns + k, if k == 1_000 { 3.0 } else { (k % 7) as f64 }))
        };
        let series = Series::keeping_peaks(|| burst(0).chain(burst(1_000_000)), 100);

        let before_lull = series.at_ns.partition_point(|&at_ns| at_ns < 1_000_000) - 1;
        assert_eq!((series.at_ns[before_lull], series.values[before_lull]), (1_000, 3.0));
        assert_eq!(Series::keeping_peaks(std::iter::empty, 100), Series::default());
    }
}
