//! A hash map that remembers its most recently used entry. Consecutive packets often belong to the
//! same QP, so most lookups need no hashing.

use std::hash::Hash;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct RecentMap<K: Eq + Hash, V> {
    /// The entries, in the order in which they were added.
    entries: Vec<(K, V)>,
    /// The index in `entries` of the most recently used entry.
    recent: usize,
    indexes: FxHashMap<K, usize>,
}

impl<K: Eq + Hash, V> Default for RecentMap<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), recent: 0, indexes: FxHashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, V: Default> RecentMap<K, V> {
    #[inline(always)]
    pub fn get_or_default(&mut self, key: K) -> &mut V {
        if self.entries.get(self.recent).is_none_or(|(recent, _)| *recent != key) {
            self.look_up(key);
        }
        &mut self.entries[self.recent].1
    }

    #[inline(never)]
    fn look_up(&mut self, key: K) {
        self.recent = *self.indexes.entry(key).or_insert_with(|| {
            self.entries.push((key, V::default()));
            self.entries.len() - 1
        });
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.indexes.get(key).map(|&index| &self.entries[index].1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.entries.iter().map(|(key, value)| (*key, value))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    /// Prefetches the most recently used entry into the CPU's cache.
    pub fn prefetch(&self) {
        self.entries.get(self.recent).map(crate::prefetch);
    }
}
