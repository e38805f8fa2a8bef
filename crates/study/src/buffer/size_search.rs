//! The sizes that have been tried for one scheme, and which to try next.
//!
//! More buffer is not always better: pauses come later and queues grow longer. So this is no
//! bisection. It tries the whole range, and then looks closer under the highest interval that passes.

use std::collections::BTreeMap;

use fabric_model::units::Bytes;

use crate::values::rounded;

/// The search ends when a size that fails is within this ratio of the answer.
const PRECISION: f64 = 1.05;

/// Each round cuts the gap into this many parts, whose runs are done in parallel.
const PARTS: u32 = 4;

/// Each size, and why it will not do, if it will not.
#[derive(Debug, Default)]
pub struct SizeSearch(pub BTreeMap<Bytes, Option<String>>);

impl SizeSearch {
    /// The ends of the highest unbroken interval of sizes that pass.
    pub fn passing(&self) -> Option<(Bytes, Bytes)> {
        let from_top = self.0.iter().rev().skip_while(|(_, failure)| failure.is_some());
        let mut sizes =
            from_top.take_while(|(_, failure)| failure.is_none()).map(|(&size, _)| size);
        let largest = sizes.next()?;
        Some((sizes.last().unwrap_or(largest), largest))
    }

    /// The size just under the answer, and why it will not do.
    pub fn just_under(&self) -> Option<(Bytes, &str)> {
        let (&size, failure) = self.0.range(..self.passing()?.0).next_back()?;
        Some((size, failure.as_deref()?))
    }

    /// Nothing, once the answer is known.
    pub(super) fn next(&self, smallest: Bytes, largest: Bytes) -> Vec<Bytes> {
        if self.0.is_empty() {
            let halves = std::iter::successors(Some(largest), |size| Some(Bytes(size.0 / 2)));
            let between =
                halves.skip(1).map(|size| round(size.as_f64())).take_while(|&size| size > smallest);
            return [largest]
                .into_iter()
                .chain(between)
                .chain((smallest < largest).then_some(smallest))
                .collect();
        }
        let (Some((fails, _)), Some((passes, _))) = (self.just_under(), self.passing()) else {
            return Vec::new();
        };
        let gap = passes.as_f64() / fails.as_f64();
        let at =
            |part: u32| round(fails.as_f64() * libm::pow(gap, f64::from(part) / f64::from(PARTS)));
        (1..PARTS).map(at).filter(|size| gap > PRECISION && !self.0.contains_key(size)).collect()
    }
}

fn round(size: f64) -> Bytes {
    Bytes(rounded(size, 3) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ends of what passes, in MB, when searching from 1 to 64 MB.
    fn search(passes: impl Fn(f64) -> bool) -> Option<(f64, f64)> {
        let (mut search, megabytes) = (SizeSearch::default(), |size: Bytes| size.as_f64() / 1e6);
        loop {
            let sizes = search.next(Bytes(1_000_000), Bytes(64_000_000));
            if sizes.is_empty() {
                return search
                    .passing()
                    .map(|(smallest, largest)| (megabytes(smallest), megabytes(largest)));
            }
            let failure = |size| (size, (!passes(megabytes(size))).then(String::new));
            search.0.extend(sizes.into_iter().map(failure));
        }
    }

    #[test]
    fn a_threshold_is_found_to_within_five_percent() {
        let (smallest, largest) = search(|size| size >= 11.0).unwrap();
        assert!((11.0..=11.55).contains(&smallest) && largest == 64.0, "{smallest}");
    }

    #[test]
    fn a_lucky_size_under_one_that_fails_is_not_the_answer() {
        let (smallest, _) = search(|size| size >= 20.0 || (3.0..9.0).contains(&size)).unwrap();
        assert!((20.0..=21.0).contains(&smallest), "{smallest}");
    }

    #[test]
    fn the_answer_is_found_although_the_largest_sizes_fail() {
        assert_eq!(search(|size| (4.0..20.0).contains(&size)), Some((4.0, 16.0)));
        assert_eq!(search(|_| false), None);
    }
}
