//! Which hops of a route need a closer look. Most need none, and a branch for each would be unpredictable.

use serde::{Deserialize, Serialize};

/// Some of the first [`Self::EXACT`] hops of a route, and all later ones.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct HopSet(u8);

impl HopSet {
    /// The links between two hosts of a Clos with three tiers.
    const EXACT: usize = 6;

    /// Returns the hops of a route with these `links` that are `wanted`.
    #[inline(always)]
    pub fn of<T: Copy>(links: &[T], wanted: impl Fn(T) -> bool) -> Self {
        let mut bits = 0;
        // Most routes have all the links, and their loop is unrolled.
        if let Some(links) = links.first_chunk::<{ Self::EXACT }>() {
            for &link in links.iter().rev() {
                bits = 2 * bits + u8::from(wanted(link));
            }
        } else {
            for &link in links.iter().rev() {
                bits = 2 * bits + u8::from(wanted(link));
            }
        }
        Self(bits)
    }

    #[inline]
    fn bit(hop: usize) -> u8 {
        1 << hop.min(Self::EXACT)
    }

    #[inline]
    pub fn contains(self, hop: usize) -> bool {
        (self.0 | 1 << Self::EXACT) & Self::bit(hop) != 0
    }

    /// Returns whether a `hop` is the last that was [set](Self::set), if that is known.
    #[inline]
    pub fn ends_with(self, hop: usize) -> bool {
        hop < Self::EXACT && self.0 >> hop == 1
    }

    #[inline]
    pub fn set(&mut self, hop: usize, is_in: bool) {
        // One bit stands for all later hops, so it stays.
        let kept = self.0 & (!Self::bit(hop) | 1 << Self::EXACT);
        self.0 = kept | (Self::bit(hop) * u8::from(is_in));
    }

    /// Returns whether it has none but the later hops.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[inline]
    pub fn without_first(self) -> Self {
        Self(self.0 & !1)
    }

    /// Iterates over the hops, for a route of this `length`.
    #[inline]
    pub fn iter(self, length: usize) -> impl Iterator<Item = usize> {
        let (mut bits, mut later) = (self.0 & !(1 << Self::EXACT), Self::EXACT..length);
        std::iter::from_fn(move || match bits {
            0 => later.next(),
            _ => {
                let hop = bits.trailing_zeros() as usize;
                bits &= bits - 1;
                Some(hop)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_has_the_wanted_hops_and_all_that_are_beyond_its_bits() {
        for length in 0..10 {
            for wanted in 0..1 << length {
                let links = Vec::from_iter(0..length);
                let set = HopSet::of(&links, |it| wanted >> it & 1 == 1);
                let expected = (0..length).filter(|&it| it >= 6 || wanted >> it & 1 == 1);
                assert!(set.iter(length).eq(expected.clone()));
                assert!((0..length).filter(|&it| set.contains(it)).eq(expected));
            }
        }
    }

    #[test]
    fn no_hop_is_the_last_once_one_beyond_the_bits_has_been_set() {
        let mut set = HopSet::default();
        [1, 3].into_iter().for_each(|hop| set.set(hop, true));
        assert!(set.ends_with(3) && !set.ends_with(1));
        [(7, true), (8, true), (7, false)].into_iter().for_each(|(hop, is_in)| set.set(hop, is_in));
        assert!(!set.ends_with(3) && !set.ends_with(8));
    }
}
