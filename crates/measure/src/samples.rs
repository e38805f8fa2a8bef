//! Observations of one quantity, and their statistics. These are exact, in bounded memory.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{ExternalSorter, Sorted};
use itertools::Itertools;

const SIGN: u64 = 1 << 63;

/// Observations of the quantity `Q`. Infinite ones count like any other. Each statistic is `None`
/// if there are no observations.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Samples<Q> {
    keys: Sorted<1>,
    /// Further observations, of which only the counts are known. Each entry is a key, and how many of these
    /// observations are no greater.
    counted: Vec<(u64, usize)>,
    quantity: PhantomData<Q>,
}

/// Takes observations one at a time.
#[derive(Default)]
pub struct Sampler<Q> {
    keys: ExternalSorter<1>,
    quantity: PhantomData<Q>,
}

impl<Q: Into<f64>> Sampler<Q> {
    /// It adds to a sorter that is empty, or holds only other observations.
    pub fn on(keys: ExternalSorter<1>) -> Self {
        Self { keys, quantity: PhantomData }
    }

    /// Adds one observation.
    pub fn push(&mut self, observation: Q) {
        self.keys.push([key_of(observation.into())]);
    }

    /// The observations, ready for statistics.
    pub fn finish(self) -> Samples<Q> {
        Samples { keys: self.keys.sort(), counted: Vec::new(), quantity: PhantomData }
    }
}

impl<Q: From<f64> + Into<f64>> FromIterator<Q> for Samples<Q> {
    fn from_iter<I: IntoIterator<Item = Q>>(observations: I) -> Self {
        let mut samples =
            Self { keys: Sorted::default(), counted: Vec::new(), quantity: PhantomData };
        samples.add(observations);
        samples
    }
}

impl<Q: From<f64> + Into<f64>> Samples<Q> {
    /// The observations, smallest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Q> {
        let counted = self.counts().flat_map(|(key, count)| std::iter::repeat_n(key, count));
        let mut keys = self.keys.iter().map(|[key]| key).merge(counted);
        (0..self.len()).map(move |_| value_of(keys.next().expect("they were counted")).into())
    }

    fn len(&self) -> usize {
        self.keys.len().saturating_add(self.counted.last().map_or(0, |&(_, all)| all))
    }

    /// The key of each distinct observation that is only counted, and its count.
    fn counts(&self) -> impl Iterator<Item = (u64, usize)> {
        let each = |before: &mut _, &(key, up_to): &_| {
            Some((key, up_to - std::mem::replace(before, up_to)))
        };
        self.counted.iter().scan(0, each)
    }

    fn count_up_to(&self, key: u64) -> usize {
        let counted = &self.counted[..self.counted.partition_point(|it| it.0 <= key)];
        self.keys.count_up_to([key]).saturating_add(counted.last().map_or(0, |it| it.1))
    }

    /// The smallest observation that is at least as large as `percent` of them (nearest rank).
    pub fn percentile(&self, percent: f64) -> Option<Q> {
        let rank = nearest_rank(percent, self.len());
        // The least key with that many at or under it is that of an observation.
        let (mut low, mut high) = (0, u64::MAX);
        while low < high {
            let middle = low.midpoint(high);
            if self.count_up_to(middle) < rank { low = middle + 1 } else { high = middle }
        }
        (rank <= self.len()).then(|| value_of(low).into())
    }

    /// The smallest.
    pub fn min(&self) -> Option<Q> {
        self.percentile(0.0)
    }

    /// The largest.
    pub fn max(&self) -> Option<Q> {
        self.percentile(100.0)
    }

    /// The arithmetic mean.
    pub fn mean(&self) -> Option<Q> {
        let count = self.len();
        (count > 0).then(|| (self.iter().map(Q::into).sum::<f64>() / count as f64).into())
    }

    /// How many are infinite.
    pub fn infinite_count(&self) -> usize {
        let up_to = |value| self.count_up_to(key_of(value));
        up_to(f64::INFINITY) - up_to(f64::MAX)
    }

    /// Takes in the observations of `other`.
    pub(crate) fn pool(&mut self, other: Self) {
        self.merge_counts(other.counts());
        match self.keys.is_empty() {
            true => self.keys = other.keys,
            false => self.add(other.keys.iter().map(|[key]| value_of(key).into())),
        }
    }

    /// Adds observations that are `sorted`, each with how often it was made.
    pub(crate) fn add_counted(&mut self, sorted: &[(f64, u64)]) {
        self.merge_counts(sorted.iter().map(|&(value, count)| (key_of(value), count as usize)));
    }

    fn merge_counts(&mut self, sorted: impl Iterator<Item = (u64, usize)>) {
        let total = |all: &mut usize, (key, count)| {
            *all = all.saturating_add(count);
            Some((key, *all))
        };
        self.counted = self.counts().merge(sorted).scan(0, total).collect();
    }

    /// Adds observations. It sorts, so give it many at a time.
    pub(crate) fn add(&mut self, observations: impl IntoIterator<Item = Q>) {
        let mut sampler = Sampler::on(std::mem::take(&mut self.keys).reopen());
        observations.into_iter().for_each(|observation| sampler.push(observation));
        self.keys = sampler.finish().keys;
    }
}

/// Which of `count` observations, counting from 1 for the smallest, is this percentile.
pub fn nearest_rank(percent: f64, count: usize) -> usize {
    ((percent * count as f64 / 100.0).ceil() as usize).max(1)
}

/// Whether `count` observations are so few that this percentile is their maximum.
pub fn is_maximum(percent: f64, count: usize) -> bool {
    nearest_rank(percent, count) == count
}

/// At most `count` of the `items`, drawn at even steps through their total weight (systematic
/// sampling). Each has the weight that it now stands for, so the total is kept.
pub fn sample_by_weight<T>(items: Vec<(T, f64)>, count: usize) -> Vec<(T, f64)> {
    if items.len() <= count {
        return items;
    }
    let step = items.iter().map(|(_, weight)| weight).sum::<f64>() / count as f64;
    let mut position = 0.5;
    let mut sample = Vec::new();
    for (item, weight) in items {
        let next = position + weight / step;
        let draws = next.floor() - position.floor();
        if draws > 0.0 {
            sample.push((item, draws * step));
        }
        position = next;
    }
    sample
}

/// An integer that sorts as [`f64::total_cmp`] would sort the `value`.
fn key_of(value: f64) -> u64 {
    if value.is_sign_negative() { !value.to_bits() } else { value.to_bits() | SIGN }
}

fn value_of(key: u64) -> f64 {
    f64::from_bits(if key & SIGN == 0 { !key } else { key & !SIGN })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_exact_when_most_observations_are_on_disk() {
        let mut sampler = Sampler::on(ExternalSorter::within(800));
        (0..990).for_each(|k| sampler.push(f64::from(k * 7 % 990 - 10) / 4.0));
        (0..10).for_each(|_| sampler.push(f64::INFINITY));
        let samples = sampler.finish();

        let percentiles = [0.0, 50.0, 99.0, 99.1].map(|at| samples.percentile(at).unwrap());
        assert_eq!(percentiles, [-2.5, 122.25, 244.75, f64::INFINITY]);
        assert_eq!(samples.infinite_count(), 10);
        assert_eq!(Samples::<f64>::default().max(), None);
    }
}
