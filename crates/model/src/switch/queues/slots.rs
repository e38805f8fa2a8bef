//! The memory for all the packets that wait in one switch.
//!
//! A large switch has over a thousand queues. A ring buffer for each would spread the packets over
//! far more memory than the cache holds. So all queues share one array, and the slot that was freed
//! last is used first.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::descriptor::Descriptor;
use crate::ids::{PortId, Priority};
use crate::prefetch::{prefetch_if, prefetch_item};
use crate::settings::SwitchSettings;
use crate::switch::port_priority_table::PgId;
use crate::units::Bytes;

/// The end of a list.
pub(super) const NONE: u32 = u32::MAX;

/// The free slot that will be filled after so many others is prefetched.
const PREFETCH_DEPTH: usize = 4;

const ONLY_FILLED: &str = "the list of a queue holds only filled slots";

/// A packet in a queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::switch) struct QueuedPacket {
    pub packet: Descriptor,
    pub ingress: PortId,
    /// The priority that the packet came in on. It differs from the packet's own in the escape
    /// class.
    pub charged_to: Priority,
    /// Whether the watchdog has moved the packet to the front of its queue.
    pub is_expedited: bool,
    /// The next slot of its list.
    pub(super) next: u32,
}

impl QueuedPacket {
    #[inline(always)]
    pub fn new(packet: Descriptor, ingress: PortId) -> Self {
        Self::charged_to((ingress, packet.header.priority()), packet)
    }

    #[inline(always)]
    pub fn charged_to((ingress, charged_to): PgId, packet: Descriptor) -> Self {
        Self { packet, ingress, charged_to, is_expedited: false, next: NONE }
    }

    /// Returns the memory that the packet takes, in whole cells.
    #[inline(always)]
    pub fn size(&self, settings: &SwitchSettings) -> Bytes {
        settings.in_cells(self.packet.header.frame())
    }
}

/// Numbered slots.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(in crate::switch) struct Slots {
    all: Vec<Option<QueuedPacket>>,
    /// The numbers of the empty ones. Unlike a linked list, this lets a slot be filled without being read.
    free: Vec<u32>,
}

impl Slots {
    pub(super) fn all(&self) -> &[Option<QueuedPacket>] {
        &self.all
    }

    pub(super) fn free(&self) -> &[u32] {
        &self.free
    }

    /// Returns the packet in a slot, unless the `number` is [`NONE`].
    #[inline(always)]
    pub fn get(&self, number: u32) -> Option<&QueuedPacket> {
        self.all.get(number as usize)?.as_ref()
    }

    /// Puts a packet in a slot, and returns the slot's number.
    #[inline(always)]
    pub fn fill(&mut self, queued: QueuedPacket) -> u32 {
        let number = self.free.pop().unwrap_or_else(|| self.grow());
        // While queues grow, the free slots are ones that have long been unused.
        if let Some(&coming) = self.free.get(self.free.len().wrapping_sub(PREFETCH_DEPTH)) {
            self.prefetch(coming);
        }
        let empty = self.all[number as usize].replace(queued);
        debug_assert!(empty.is_none());
        std::mem::forget(empty);
        number
    }

    #[cold]
    fn grow(&mut self) -> u32 {
        self.all.push(None);
        self.all.len() as u32 - 1
    }

    /// Frees a slot. Returns its packet, and the number of the slot that followed it.
    #[inline(always)]
    pub fn take(&mut self, number: u32) -> (QueuedPacket, u32) {
        self.free.push(number);
        let queued = self.all[number as usize].take().expect(ONLY_FILLED);
        let next = queued.next;
        (QueuedPacket { next: NONE, ..queued }, next)
    }

    /// Starts loading the slots that will be filled next into the cache.
    #[inline(always)]
    pub fn prefetch_free(&self) {
        self.free.iter().rev().take(PREFETCH_DEPTH).for_each(|&number| self.prefetch(number));
    }

    /// Starts loading the packet of a slot into the cache if it is data, and the slot after it. The `number` may
    /// be [`NONE`].
    #[inline(always)]
    pub fn prefetch_data(&self, number: u32) {
        if let Some(queued) = self.get(number) {
            prefetch_if(queued.packet.header.is_data(), &*queued.packet);
            self.prefetch(queued.next);
        }
    }

    /// Starts loading a slot into the cache. The `number` may be [`NONE`].
    #[inline(always)]
    pub fn prefetch(&self, number: u32) {
        // As a signed number, `NONE` is near the array. An address that is not mapped would cost a page walk.
        prefetch_item(&self.all, number as i32 as usize);
    }
}

impl Index<u32> for Slots {
    type Output = QueuedPacket;

    #[inline(always)]
    fn index(&self, number: u32) -> &QueuedPacket {
        self.get(number).expect(ONLY_FILLED)
    }
}

impl IndexMut<u32> for Slots {
    #[inline(always)]
    fn index_mut(&mut self, number: u32) -> &mut QueuedPacket {
        self.all[number as usize].as_mut().expect(ONLY_FILLED)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn two_slots_fill_one_cache_line() {
        assert_eq!(size_of::<Option<super::QueuedPacket>>(), 32);
    }
}
