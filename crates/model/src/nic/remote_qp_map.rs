//! A hash table with an entry for each QP that sends to a host.
//!
//! It uses open addressing, and keeps each key beside its value. A lookup therefore usually touches one
//! cache line, whose address follows from the key alone and so can be prefetched.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::{NodeId, QpId};

/// The sending end of a QP, as its receiver knows it: the host, and the number that it gave the QP.
pub(crate) type RemoteQp = (NodeId, QpId);

/// The key of a free slot. No fabric has a node with this id.
const FREE: u64 = u64::MAX;
/// 2⁶⁴ divided by the golden ratio. Multiplying by it spreads consecutive keys evenly.
const FIBONACCI: u64 = 0x9E37_79B9_7F4A_7C15;
/// A table with fewer slots than this grows until no keys collide. Most hosts have few QPs, and a
/// collision would cost each packet of its QP a cache miss and a mispredicted branch.
const MIN_SLOTS_FOR_COLLISIONS: usize = 64;

#[derive(Debug, Clone, Default)]
pub(super) struct RemoteQpMap<V> {
    /// At most half of these are in use.
    slots: Box<[Slot<V>]>,
    len: usize,
}

#[derive(Debug, Clone)]
#[repr(align(64))]
struct Slot<V> {
    key: u64,
    value: V,
}

#[inline(always)]
fn key_of((src, qp): RemoteQp) -> u64 {
    u64::from(src.0) << u32::BITS | u64::from(qp.0)
}

impl<V: Default> RemoteQpMap<V> {
    /// The memory that each slot takes.
    #[cfg(test)]
    pub const SLOT_BYTES: usize = size_of::<Slot<V>>();

    #[inline(always)]
    pub fn get_or_default(&mut self, qp: RemoteQp) -> &mut V {
        let key = key_of(qp);
        let index = self.find(key).unwrap_or_else(|_| self.insert(key));
        &mut self.slots[index].value
    }

    pub fn get(&self, &qp: &RemoteQp) -> Option<&V> {
        Some(&self.slots[self.find(key_of(qp)).ok()?].value)
    }

    /// Iterates over the entries, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (RemoteQp, &V)> {
        let used = self.slots.iter().filter(|slot| slot.key != FREE);
        used.map(|slot| {
            ((NodeId((slot.key >> u32::BITS) as u32), QpId(slot.key as u32)), &slot.value)
        })
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.slots.iter_mut().filter(|slot| slot.key != FREE).map(|slot| &mut slot.value)
    }

    /// Prefetches the slots in which `qp` is most likely to be into the CPU's cache.
    #[inline(always)]
    pub fn prefetch(&self, qp: RemoteQp) {
        let home = self.home_of(key_of(qp));
        self.slots.get(home).map(crate::prefetch);
        if self.slots.len() >= MIN_SLOTS_FOR_COLLISIONS {
            self.slots.get(home + 1).map(crate::prefetch);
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

impl<V: Default + Serialize> Serialize for RemoteQpMap<V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut entries = Vec::from_iter(self.iter());
        entries.sort_unstable_by_key(|&(qp, _)| qp);
        entries.serialize(to)
    }
}

impl<'de, V: Default + Deserialize<'de>> Deserialize<'de> for RemoteQpMap<V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (qp, value) in Vec::<(RemoteQp, V)>::deserialize(from)? {
            *map.get_or_default(qp) = value;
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
            let (mut map, mut expected) = (RemoteQpMap::<u32>::default(), BTreeMap::new());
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
