//! Keeps idle QPs as bytes.
//!
//! Most QPs of a large run are those of reads, writes and background traffic, and carry a message now and then. Such a
//! QP *sleeps* in between: it is serialised, which takes a quarter of the memory, and a later QP gets its slot. Its next
//! message wakes it unchanged, so no result depends on this. See `journal/1341-the-memory-of-estimates.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Nic, pool_key};
use crate::board::LinkId;
use crate::qp::Qp;
use crate::routing::Address;

/// In a pool, this bit and a QP's id take the place of its slot while it sleeps.
pub(super) const ASLEEP: u32 = 1 << 31;

/// No QP of a NIC sleeps while it has fewer slots than this.
pub(super) const MIN_SLOTS_TO_SLEEP: u32 = 32;

/// The sleeping QPs of one NIC, by id. Clones share their bytes.
pub(crate) type Sleepers = BTreeMap<u32, Sleeper>;

/// A QP that sleeps, with the few of its fields that are read meanwhile.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Sleeper {
    pub outline: Outline,
    state: Bytes,
}

/// What is known of a QP without waking it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub address: Address,
    pub link: LinkId,
    pub channel: u8,
    pub is_bundle: bool,
}

impl Outline {
    fn of(qp: &Qp) -> Self {
        Self { address: qp.address, link: qp.link, channel: qp.channel, is_bundle: qp.is_bundle() }
    }
}

impl Sleeper {
    pub fn awake(&self) -> Qp {
        postcard::from_bytes(&self.state).expect("these are the bytes of a QP")
    }
}

impl Nic {
    /// Returns whether [`Self::make_room`] would do anything.
    #[inline]
    pub fn lacks_room(&self) -> bool {
        self.qps.len() >= self.sleeps_at as usize && self.free_slots.is_empty()
    }

    /// Frees the slots of idle QPs, if the next QP would need a new one. No message may be waiting for a slot that it has been assigned.
    #[inline]
    pub fn make_room(&mut self) {
        if self.lacks_room() {
            self.put_idle_qps_to_sleep();
        }
    }

    #[inline(never)]
    fn put_idle_qps_to_sleep(&mut self) {
        let mut buffer = Vec::new();
        for qp in self.qps.iter_mut().filter(|qp| qp.can_sleep()) {
            let pool = self.pools.get_mut(pool_key(qp.address.dst, qp.priority, qp.channel));
            let Some(entry) = pool.and_then(|it| it.qps.iter_mut().find(|it| **it == qp.slot))
            else {
                continue;
            };
            *entry = ASLEEP | qp.id;
            buffer.clear();
            buffer = postcard::to_extend(qp, buffer).expect("a QP is plain data");
            let state = Bytes::copy_from_slice(&buffer);
            self.sleepers.insert(qp.id, Sleeper { outline: Outline::of(qp), state });
            (qp.is_open, qp.id) = (false, ASLEEP);
            self.free_slots.push(qp.slot);
        }
        let awake = (self.qps.len() - self.free_slots.len()) as u32;
        self.sleeps_at = MIN_SLOTS_TO_SLEEP.max(awake + awake / 2);
    }

    /// Returns the slot that the sleeper of a pool's `entry` has once it is awake.
    #[inline(never)]
    pub(super) fn wake_sleeper(&mut self, entry: u32) -> u32 {
        let sleeper = self.sleepers.remove(&(entry & !ASLEEP)).expect("its pool says it sleeps");
        let mut qp = sleeper.awake();
        qp.slot = self.free_slots.pop().unwrap_or(self.qps.len() as u32);
        self.put_in_slot(qp)
    }

    /// Iterates over all QPs whose slots no other has taken, and over those that sleep.
    pub fn outlines(&self) -> impl Iterator<Item = Outline> {
        let awake = self.qps.iter().filter(|qp| qp.id != ASLEEP).map(Outline::of);
        awake.chain(self.sleepers.values().map(|it| it.outline))
    }

    /// Returns the address of the QP with this `id`, unless it has been closed and its slot has gone to another.
    pub fn address_of(&self, id: u32) -> Option<Address> {
        // Until a slot is used again, only bundles keep a QP's slot from being its id.
        let (before, after) = self.qps.split_at(self.qps.len().min(id as usize));
        let awake = || after.iter().chain(before).find(|it| it.id == id && !it.is_bundle());
        self.sleepers.get(&id).map(|it| it.outline.address).or_else(|| Some(awake()?.address))
    }
}
