//! A hash table in which the place of a key can be prefetched, which the standard one does not allow.

use fabric_model::prefetch;
use serde::{Deserialize, Serialize};

/// The key of a free place.
const FREE: u64 = u64::MAX;

/// It probes linearly, and nothing is ever removed.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Directory<V> {
    /// Their number is 0 or a power of two, and at least a quarter of them are free.
    places: Box<[(u64, V)]>,
    len: u32,
}

impl<V: Default> Directory<V> {
    /// Returns the first place to look for a `key`. The golden ratio spreads consecutive keys evenly.
    #[inline(always)]
    fn home(&self, key: u64) -> usize {
        (((key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * self.places.len() as u64) >> 32)
            as usize
    }

    /// Returns the place of a `key`, or else where it would be put.
    #[inline(always)]
    fn find(&self, key: u64) -> Result<usize, usize> {
        let mut place = self.home(key);
        loop {
            match self.places.get(place) {
                Some(&(found, _)) if found == key => return Ok(place),
                Some((FREE, _)) | None => return Err(place),
                Some(_) => place = (place + 1) & (self.places.len() - 1),
            }
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, key: u64) {
        self.places.get(self.home(key)).inspect(|it| prefetch(*it));
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        self.find(key).ok().map(|place| &mut self.places[place].1)
    }

    #[inline(always)]
    pub fn get_or_insert_with(&mut self, key: u64, new: impl FnOnce() -> V) -> &mut V {
        let place = self.find(key).unwrap_or_else(|_| self.add(key, new()));
        &mut self.places[place].1
    }

    /// Adds a `key` that is missing, and returns its place.
    #[cold]
    fn add(&mut self, key: u64, value: V) -> usize {
        assert!(key != FREE, "a key has a bit that is clear");
        if (self.len as usize + 1) * 4 > self.places.len() * 3 {
            let places =
                (0..(self.places.len() * 2).max(2)).map(|_| (FREE, V::default())).collect();
            let earlier = std::mem::replace(self, Self { places, len: 0 }).places;
            for (key, value) in earlier.into_iter().filter(|it| it.0 != FREE) {
                self.add(key, value);
            }
        }
        let (Ok(place) | Err(place)) = self.find(key);
        self.places[place] = (key, value);
        self.len += 1;
        place
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_keeps_its_value_while_the_table_grows() {
        let (mut table, key) = (Directory::default(), |it: u64| ((it % 37) << 16) | (it / 37));
        for number in 0..1000 {
            assert_eq!(table.get_mut(key(number)), None);
            assert_eq!(*table.get_or_insert_with(key(number), || number), number);
            assert_eq!(*table.get_or_insert_with(key(number / 2), || 0), number / 2);
        }
        assert!((0..1000).all(|it| table.get_mut(key(it)).is_some_and(|value| *value == it)));
    }
}
