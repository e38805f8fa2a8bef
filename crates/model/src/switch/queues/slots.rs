//! The memory for all the packets that wait in one switch.
//!
//! A large switch has over a thousand queues. A ring buffer for each would spread the packets over
//! far more memory than the cache holds. So all queues share one array, and the slot that was freed
//! last is used first.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::ids::{PortId, Priority};
use crate::packet::Packet;
use crate::prefetch::{prefetch, prefetch_start};
use crate::settings::SwitchSettings;
use crate::units::Bytes;

/// The end of a list.
pub(super) const NONE: u32 = u32::MAX;

const ONLY_FILLED: &str = "the list of a queue holds only filled slots";

/// A packet in a queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::switch) struct QueuedPacket {
    pub packet: Box<Packet>,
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
    pub fn new(packet: Box<Packet>, ingress: PortId) -> Self {
        Self { charged_to: packet.priority, packet, ingress, is_expedited: false, next: NONE }
    }

    /// Returns the memory that the packet takes, in whole cells.
    #[inline(always)]
    pub fn size(&self, settings: &SwitchSettings) -> Bytes {
        settings.in_cells(self.packet.frame())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum Slot {
    Filled(QueuedPacket),
    Free { next: u32 },
}

/// Numbered slots. Those that are free form a list.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Slots {
    all: Vec<Slot>,
    first_free: u32,
}

impl Slots {
    pub fn new() -> Self {
        Self { all: Vec::new(), first_free: NONE }
    }

    pub fn all(&self) -> &[Slot] {
        &self.all
    }

    /// Returns the packet in a slot, unless the `number` is [`NONE`].
    #[inline(always)]
    pub fn get(&self, number: u32) -> Option<&QueuedPacket> {
        match self.all.get(number as usize)? {
            Slot::Filled(queued) => Some(queued),
            Slot::Free { .. } => None,
        }
    }

    pub fn first_free(&self) -> u32 {
        self.first_free
    }

    /// Puts a packet in a slot, and returns the slot's number.
    #[inline(always)]
    pub fn fill(&mut self, queued: QueuedPacket) -> u32 {
        if self.first_free == NONE {
            self.grow();
        }
        let number = self.first_free;
        let slot = &mut self.all[number as usize];
        let Slot::Free { next } = *slot else { unreachable!("the slot is in the free list") };
        *slot = Slot::Filled(queued);
        self.first_free = next;
        // While queues grow, the next free slot is one that has long been unused.
        self.prefetch(next);
        number
    }

    #[cold]
    fn grow(&mut self) {
        self.first_free = self.all.len() as u32;
        self.all.push(Slot::Free { next: NONE });
    }

    /// Frees a slot. Returns its packet, and the number of the slot that followed it.
    #[inline(always)]
    pub fn take(&mut self, number: u32) -> (QueuedPacket, u32) {
        let free = Slot::Free { next: std::mem::replace(&mut self.first_free, number) };
        let Slot::Filled(queued) = std::mem::replace(&mut self.all[number as usize], free) else {
            unreachable!("{ONLY_FILLED}")
        };
        let next = queued.next;
        (QueuedPacket { next: NONE, ..queued }, next)
    }

    /// Starts loading the packet of a slot into the cache, and the slot after it. The `number` may be
    /// [`NONE`].
    #[inline(always)]
    pub fn prefetch_packet(&self, number: u32) {
        if let Some(queued) = self.get(number) {
            prefetch(&*queued.packet);
            self.prefetch(queued.next);
        }
    }

    /// Starts loading a slot into the cache. The `number` may be [`NONE`].
    #[inline(always)]
    pub fn prefetch(&self, number: u32) {
        prefetch_start(&self.all[self.all.len().min(number as usize)..]);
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
        let Slot::Filled(queued) = &mut self.all[number as usize] else {
            unreachable!("{ONLY_FILLED}")
        };
        queued
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn four_slots_fill_one_cache_line() {
        assert_eq!(size_of::<super::Slot>(), 16);
    }
}
