//! A switch's egress queues, as linked lists in one store of packets.
//!
//! One store, reused newest first, stays in the cache where a thousand ring buffers would not.

mod invariants;

use serde::{Deserialize, Serialize};

use super::grid::{Grid, Lane};
use crate::ids::{PortId, Priority};
use crate::packet::Packet;
use crate::prefetch;
use crate::units::Bytes;

/// The end of a list.
const NONE: u32 = u32::MAX;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Queues {
    queues: Grid<Queue>,
    slots: Vec<Slot>,
    first_free: u32,
}

/// A packet in a queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Queued {
    pub packet: Box<Packet>,
    pub ingress: PortId,
    /// The priority that it came in on.
    pub charged_to: Priority,
    /// The memory that it takes.
    pub size: Bytes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(32))]
struct Slot {
    queued: Option<Queued>,
    next: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(32))]
struct Queue {
    head: u32,
    tail: u32,
    bytes: Bytes,
    /// The packets from here to the tail are beyond the queue's limit.
    first_parked: u32,
    parked: Bytes,
}

impl Queues {
    pub fn new(ports: usize) -> Self {
        let (bytes, parked) = (Bytes::ZERO, Bytes::ZERO);
        let empty = Queue { head: NONE, tail: NONE, bytes, first_parked: NONE, parked };
        Self { queues: Grid::new(vec![empty; ports]), slots: Vec::new(), first_free: NONE }
    }

    pub fn bytes(&self, egress: Lane) -> Bytes {
        self.queues[egress].bytes
    }

    /// Adds a packet at the tail. Once one is parked, all behind it must be.
    #[inline(always)]
    pub fn push(&mut self, egress: Lane, queued: Queued, is_parked: bool) {
        let size = queued.size;
        let filled = Slot { queued: Some(queued), next: NONE };
        let slot = if self.first_free == NONE {
            self.slots.push(filled);
            self.slots.len() as u32 - 1
        } else {
            let emptied = std::mem::replace(&mut self.slots[self.first_free as usize], filled);
            std::mem::replace(&mut self.first_free, emptied.next)
        };
        let queue = &mut self.queues[egress];
        match queue.head {
            NONE => queue.head = slot,
            _ => self.slots[queue.tail as usize].next = slot,
        }
        queue.tail = slot;
        queue.bytes += size;
        if is_parked {
            queue.parked += size;
            if queue.first_parked == NONE {
                queue.first_parked = slot;
            }
        }
    }

    /// Takes the packet at the head, which is never parked.
    #[inline(always)]
    pub fn pop(&mut self, egress: Lane) -> Queued {
        let queue = self.queues.occupied(egress);
        let slot = &mut self.slots[queue.head as usize];
        let queued = slot.queued.take().expect("a list holds only filled slots");
        let next = std::mem::replace(&mut slot.next, self.first_free);
        self.first_free = std::mem::replace(&mut queue.head, next);
        queue.bytes -= queued.size;
        queued
    }

    pub fn warm(&self, priority: Priority) {
        self.queues.warm(priority);
    }

    /// Starts loading the packet at the head into the cache, and the slot after it.
    #[inline(always)]
    pub fn warm_head(&self, egress: Lane) {
        if let Some(Slot { queued: Some(head), next }) =
            self.slots.get(self.queues[egress].head as usize)
        {
            prefetch(&*head.packet);
            self.slots.get(*next as usize).map(prefetch);
        }
    }

    /// Counts the first parked packet as within `limit` if it now is, and says whose it is.
    pub fn unpark(&mut self, egress: Lane, limit: Bytes) -> Option<(PortId, Bytes)> {
        // It changes nothing unless the queue has a parked packet.
        let queue = self.queues.occupied(egress);
        let slot = self.slots.get(queue.first_parked as usize)?;
        let Queued { ingress, size, .. } = *slot.queued.as_ref()?;
        (queue.bytes - queue.parked + size <= limit).then(|| {
            queue.parked -= size;
            queue.first_parked = slot.next;
            (ingress, size)
        })
    }

    /// A queue's packets, from the head.
    pub fn iter(&self, egress: Lane) -> impl Iterator<Item = &Queued> {
        let slot = |at: u32| self.slots.get(at as usize);
        std::iter::successors(slot(self.queues[egress].head), move |before| slot(before.next))
            .filter_map(|slot| slot.queued.as_ref())
    }
}
