//! A hash table for what a NIC looks up for each packet or message, such as the QPs that send to it.
//!
//! It uses open addressing, and keeps each key beside its value. A lookup therefore usually touches one
//! cache line, whose address follows from the key alone and so can be prefetched.

use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::{NodeId, QpId};

/// The sending end of a QP, as its receiver knows it: the host, and the number that it gave the QP.
pub(crate) type RemoteQp = (NodeId, QpId);

/// A key that fits in one word.
pub(super) trait Key: Copy {
    fn to_word(self) -> u64;
    fn from_word(word: u64) -> Self;
}

impl Key for RemoteQp {
    #[inline(always)]
    fn to_word(self) -> u64 {
        u64::from(self.0.0) << u32::BITS | u64::from(self.1.0)
    }

    fn from_word(word: u64) -> Self {
        (NodeId((word >> u32::BITS) as u32), QpId(word as u32))
    }
}

/// The key of a free slot. Every other begins with the id of a node, and no node has this one.
const FREE: u64 = u64::MAX;
/// 2⁶⁴ divided by the golden ratio. Multiplying by it spreads consecutive keys evenly.
pub(super) const FIBONACCI: u64 = 0x9E37_79B9_7F4A_7C15;
/// A table with fewer slots than this grows until no keys collide. Most hosts have few QPs, and a
/// collision would cost each packet of its QP a cache miss and a mispredicted branch.
const MIN_SLOTS_FOR_COLLISIONS: usize = 64;

#[derive(Debug, Clone)]
pub(super) struct FlatMap<K, V> {
    /// At most half of these are in use.
    slots: Box<[Slot<V>]>,
    len: usize,
    keys: PhantomData<K>,
}

impl<K, V> Default for FlatMap<K, V> {
    fn default() -> Self {
        Self { slots: Box::default(), len: 0, keys: PhantomData }
    }
}

#[derive(Debug, Clone)]
#[repr(align(64))]
struct Slot<V> {
    key: u64,
    value: V,
}

impl<K: Key, V: Default> FlatMap<K, V> {
    /// The memory that each slot takes.
    #[cfg(test)]
    pub const SLOT_BYTES: usize = size_of::<Slot<V>>();

    #[inline(always)]
    pub fn get_or_default(&mut self, key: K) -> &mut V {
        let key = key.to_word();
        let mut index = self.home_of(key);
        if self.slots.get(index).is_none_or(|slot| slot.key != key) {
            index = self.find_or_insert(key);
        }
        &mut self.slots[index].value
    }

    #[inline(never)]
    fn find_or_insert(&mut self, key: u64) -> usize {
        self.find(key).unwrap_or_else(|_| self.insert(key))
    }

    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.slots[self.find(key.to_word()).ok()?].value)
    }

    /// Iterates over the entries, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        let used = self.slots.iter().filter(|slot| slot.key != FREE);
        used.map(|slot| (K::from_word(slot.key), &slot.value))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.slots.iter_mut().filter(|slot| slot.key != FREE).map(|slot| &mut slot.value)
    }

    /// Prefetches the slots in which `key` is most likely to be into the CPU's cache.
    #[inline(always)]
    pub fn prefetch(&self, key: K) {
        let home = self.home_of(key.to_word());
        self.slots.get(home).map(crate::prefetch);
        if self.slots.len() >= MIN_SLOTS_FOR_COLLISIONS {
            self.slots.get(home + 1).map(crate::prefetch);
        }
    }

    /// Does likewise for a `key` that is about to be looked up.
    #[inline(always)]
    pub fn prefetch_soon(&self, key: K) {
        if let slot @ Some(_) = self.slots.get(self.home_of(key.to_word())) {
            crate::prefetch::prefetch_soon(slot);
        }
    }

    /// Returns the index at which the search for `key` begins.
    #[inline(always)]
    fn home_of(&self, key: u64) -> usize {
        ((u128::from(key.wrapping_mul(FIBONACCI)) * self.slots.len() as u128) >> u64::BITS) as usize
    }

    /// Returns the index of `key`, or else that of the free slot at which the search has ended.
    #[inline(always)]
    fn find(&self, key: u64) -> Result<usize, usize> {
        let mut index = self.home_of(key);
        loop {
            match self.slots.get(index) {
                Some(slot) if slot.key == key => return Ok(index),
                Some(Slot { key: FREE, .. }) | None => return Err(index),
                Some(_) => index = (index + 1) & (self.slots.len() - 1),
            }
        }
    }

    /// Adds a `key` that is not in the table, and returns its index.
    #[cold]
    fn insert(&mut self, key: u64) -> usize {
        self.len += 1;
        if self.len * 2 > self.slots.len() {
            self.grow();
        }
        self.place(Slot { key, value: V::default() });
        while self.slots.len() < MIN_SLOTS_FOR_COLLISIONS && self.has_collision() {
            self.grow();
        }
        self.find(key).expect("the key has been placed")
    }

    fn has_collision(&self) -> bool {
        let mut slots = self.slots.iter().enumerate();
        slots.any(|(index, slot)| slot.key != FREE && self.home_of(slot.key) != index)
    }

    fn grow(&mut self) {
        let free = |_| Slot { key: FREE, value: V::default() };
        let larger = (0..self.slots.len().max(1) * 2).map(free).collect();
        for slot in std::mem::replace(&mut self.slots, larger) {
            if slot.key != FREE {
                self.place(slot);
            }
        }
    }

    fn place(&mut self, slot: Slot<V>) {
        let (Ok(index) | Err(index)) = self.find(slot.key);
        self.slots[index] = slot;
    }
}

impl<K: Key, V: Default + Serialize> Serialize for FlatMap<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut entries = Vec::from_iter(self.iter().map(|(key, value)| (key.to_word(), value)));
        entries.sort_unstable_by_key(|&(key, _)| key);
        entries.serialize(to)
    }
}

impl<'de, K: Key, V: Default + Deserialize<'de>> Deserialize<'de> for FlatMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (key, value) in Vec::<(u64, V)>::deserialize(from)? {
            *map.get_or_default(K::from_word(key)) = value;
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_an_ordinary_map_would(keys in prop::collection::vec((0..40u32, 0..9u32), 0..400)) {
            let (mut map, mut expected) = (FlatMap::<RemoteQp, u32>::default(), BTreeMap::new());
            for (src, qp) in keys {
                let qp = (NodeId(src), QpId(qp));
                prop_assert_eq!(map.get(&qp), expected.get(&qp));
                *map.get_or_default(qp) += 1;
                *expected.entry(qp).or_default() += 1;
            }
            prop_assert_eq!(BTreeMap::from_iter(map.iter().map(|(qp, &count)| (qp, count))), expected);
        }
    }
}
