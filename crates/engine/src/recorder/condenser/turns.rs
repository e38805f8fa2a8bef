//! Which collectives of a series one connection has carried. Messages take turns on the QPs between two hosts,
//! so small collectives use each connection in a pattern that repeats.

use fabric_records::TransferRow;
use serde::{Deserialize, Serialize};

const PATTERN_BITS: u64 = u64::BITS as u64;

/// A set of places in a series, counted from the first that is in the set.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Turns {
    pub pattern: u64,
    /// After how many places the pattern repeats. It is chosen when the set outgrows the pattern's bits.
    pub period: u64,
    last: u64,
}

impl Turns {
    pub const FIRST: Self = Self { pattern: 1, period: PATTERN_BITS, last: 0 };

    #[inline]
    pub fn has(&self, place: u64) -> bool {
        place == self.last || (place < self.last && self.repeats_at(place))
    }

    fn repeats_at(&self, place: u64) -> bool {
        place
            .checked_rem(self.period)
            .is_some_and(|bit| TransferRow::pattern_has(self.pattern, bit))
    }

    /// Returns the set with `place` added, unless no pattern describes that.
    pub fn with(self, place: u64) -> Option<Self> {
        let last = self.last.max(place);
        if last < PATTERN_BITS {
            return Some(Self { pattern: self.pattern | 1 << place, last, ..self });
        }
        let is_right = |new: &Self, from: u64| {
            (from..=last).all(|it| new.repeats_at(it) == (it == place || self.has(it)))
        };
        if self.last >= PATTERN_BITS {
            return Some(Self { last, ..self }).filter(|it| is_right(it, place.min(self.last)));
        }
        let repeating = |period: u64| {
            let kept = u64::MAX >> PATTERN_BITS.saturating_sub(period);
            Self { pattern: self.pattern & kept, period, last }
        };
        (1..PATTERN_BITS).chain([place]).map(repeating).find(|it| is_right(it, 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_that_repeat_share_a_set_and_one_that_breaks_their_pattern_is_refused() {
        for (period, own) in [(1, &[0][..]), (4, &[0]), (7, &[0, 2, 5]), (64, &[0]), (128, &[0])] {
            let is_own = |place: &u64| own.contains(&(place % period));
            let places = Vec::from_iter((1..1000).filter(is_own));
            let all = places.iter().try_fold(Turns::FIRST, |all, &it| all.with(it)).unwrap();
            assert_eq!(Vec::from_iter((1..2000).filter(|&it| all.has(it))), places);
            assert!(all.with(all.last + 2 * period).is_none(), "{period}");
        }
    }
}
