//! A switch's egress queues, which are linked lists in one array of slots.
//!
//! A large switch has over a thousand queues. A ring buffer for each would spread the packets over
//! far more memory than the cache holds. So all queues share one array, and the slot that was freed
//! last is used first.

mod invariants;

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PgId, QueueId};
use super::tracked_table::TrackedTable;
use crate::ids::{PortId, Priority};
use crate::packet::Packet;
use crate::prefetch;
use crate::units::Bytes;

/// The end of a list.
const NONE: u32 = u32::MAX;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Queues {
    queues: TrackedTable<Queue>,
    slots: Vec<Slot>,
    first_free: u32,
}

/// A packet in a queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct QueuedPacket {
    pub packet: Box<Packet>,
    pub ingress: PortId,
    /// The priority that the packet came in on. It differs from the packet's own in the escape
    /// class.
    pub charged_to: Priority,
    /// The memory that the packet takes, in whole cells.
    pub size: Bytes,
    /// Whether the watchdog has moved the packet to the front of its queue.
    pub is_expedited: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(32))]
struct Slot {
    queued: Option<QueuedPacket>,
    next: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(32))]
struct Queue {
    head: u32,
    tail: u32,
    bytes: Bytes,
    /// The packets from here to the tail are beyond the queue's limit.
    first_over_limit: u32,
    over_limit_bytes: Bytes,
}

impl Queues {
    pub fn new(ports: usize) -> Self {
        let (bytes, over_limit_bytes) = (Bytes::ZERO, Bytes::ZERO);
        let empty =
            Queue { head: NONE, tail: NONE, bytes, first_over_limit: NONE, over_limit_bytes };
        Self { queues: TrackedTable::new(vec![empty; ports]), slots: Vec::new(), first_free: NONE }
    }

    /// Returns the bytes that are queued at one egress port with one priority.
    pub fn bytes(&self, egress: QueueId) -> Bytes {
        self.queues[egress].bytes
    }

    /// Adds a packet at the tail of a queue, and returns the new depth.
    /// If a packet is over the queue's limit, every packet
    /// behind it must be too.
    #[inline(always)]
    pub fn push(&mut self, egress: QueueId, queued: QueuedPacket, is_over_limit: bool) -> Bytes {
        let size = queued.size;
        let slot = self.fill_slot(queued, NONE);
        let queue = &mut self.queues[egress];
        match queue.head {
            NONE => queue.head = slot,
            _ => self.slots[queue.tail as usize].next = slot,
        }
        queue.tail = slot;
        queue.bytes += size;
        if is_over_limit {
            queue.over_limit_bytes += size;
            if queue.first_over_limit == NONE {
                queue.first_over_limit = slot;
            }
        }
        queue.bytes
    }

    /// Adds a packet at the front, behind those that are expedited already.
    pub fn push_expedited(&mut self, egress: QueueId, mut queued: QueuedPacket) {
        let (mut before, mut after) = (NONE, self.queues[egress].head);
        while let Some(Slot { queued: Some(QueuedPacket { is_expedited: true, .. }), next }) =
            self.slots.get(after as usize)
        {
            before = std::mem::replace(&mut after, *next);
        }
        queued.is_expedited = true;
        self.queues[egress].bytes += queued.size;
        let slot = self.fill_slot(queued, after);
        self.link(egress, before, slot);
        if after == NONE {
            self.queues[egress].tail = slot;
        }
    }

    /// Removes the oldest packets of an ingress `pg` that are not expedited, until they come to
    /// `bytes` or there are no more. Each comes with whether it was over the queue's limit.
    pub fn remove_oldest(
        &mut self,
        egress: QueueId,
        pg: PgId,
        bytes: Bytes,
    ) -> Vec<(QueuedPacket, bool)> {
        let (mut removed, mut total) = (Vec::new(), Bytes::ZERO);
        let (mut before, mut at) = (NONE, self.queues[egress].head);
        let mut is_over_limit = false;
        while at != NONE && total < bytes {
            is_over_limit |= at == self.queues[egress].first_over_limit;
            let slot = &mut self.slots[at as usize];
            let next = slot.next;
            let is_wanted =
                |it: &mut QueuedPacket| (it.ingress, it.charged_to) == pg && !it.is_expedited;
            let Some(queued) = slot.queued.take_if(is_wanted) else {
                before = std::mem::replace(&mut at, next);
                continue;
            };
            slot.next = std::mem::replace(&mut self.first_free, at);
            self.link(egress, before, next);
            let queue = &mut self.queues[egress];
            if queue.tail == at {
                queue.tail = before;
            }
            if queue.first_over_limit == at {
                queue.first_over_limit = next;
            }
            if is_over_limit {
                queue.over_limit_bytes -= queued.size;
            }
            queue.bytes -= queued.size;
            total += queued.size;
            removed.push((queued, is_over_limit));
            at = next;
        }
        removed
    }

    /// Makes `slot` follow `before`, or makes it the head if nothing is before it.
    fn link(&mut self, egress: QueueId, before: u32, slot: u32) {
        match before {
            NONE => self.queues[egress].head = slot,
            _ => self.slots[before as usize].next = slot,
        }
    }

    #[inline(always)]
    fn fill_slot(&mut self, queued: QueuedPacket, next: u32) -> u32 {
        let filled = Slot { queued: Some(queued), next };
        if self.first_free == NONE {
            self.slots.push(filled);
            self.slots.len() as u32 - 1
        } else {
            // A free slot owns nothing, and not dropping it saves checking that.
            let slot = &mut self.slots[self.first_free as usize];
            let emptied = std::mem::ManuallyDrop::new(std::mem::replace(slot, filled));
            // While queues grow, the next free slot is one that has long been unused.
            self.prefetch_slot(emptied.next);
            std::mem::replace(&mut self.first_free, emptied.next)
        }
    }

    /// Takes the packet at the head of a queue. That packet is never over the queue's limit.
    #[inline(always)]
    pub fn pop(&mut self, egress: QueueId) -> QueuedPacket {
        let queue = self.queues.occupied(egress);
        let slot = &mut self.slots[queue.head as usize];
        let queued = slot.queued.take().expect("a list holds only filled slots");
        let next = std::mem::replace(&mut slot.next, self.first_free);
        self.first_free = std::mem::replace(&mut queue.head, next);
        queue.bytes -= queued.size;
        queued
    }

    /// Returns the packet at the tail of a queue, if the queue holds any.
    pub fn last_mut(&mut self, egress: QueueId) -> Option<&mut QueuedPacket> {
        let Queue { head, tail, .. } = self.queues[egress];
        if head == NONE { None } else { self.slots[tail as usize].queued.as_mut() }
    }

    pub fn prefetch(&self, priority: Priority) {
        self.queues.prefetch(priority);
        self.prefetch_slot(self.first_free);
    }

    /// Starts loading a slot into the cache, unless `index` is [`NONE`].
    #[inline(always)]
    fn prefetch_slot(&self, index: u32) {
        if let Some(slot) = self.slots.get(index as usize) {
            prefetch(slot);
        }
    }

    /// Starts loading the packet at the head into the cache, and the slot after it.
    #[inline(always)]
    pub fn prefetch_head(&self, egress: QueueId) {
        if let Some(Slot { queued: Some(head), next }) =
            self.slots.get(self.queues[egress].head as usize)
        {
            prefetch(&*head.packet);
            self.prefetch_slot(*next);
        }
    }

    /// Counts a queue's first over-limit packet as within `limit`, if it now is. Returns its
    /// ingress port and its size, so that the buffer can move its charge.
    #[inline(always)]
    pub fn move_within_limit(&mut self, egress: QueueId, limit: Bytes) -> Option<(PortId, Bytes)> {
        // `occupied` is safe here, because nothing is changed unless the queue holds a packet.
        let queue = self.queues.occupied(egress);
        let slot = self.slots.get(queue.first_over_limit as usize)?;
        let QueuedPacket { ingress, size, .. } = *slot.queued.as_ref()?;
        (queue.bytes - queue.over_limit_bytes + size <= limit).then(|| {
            queue.over_limit_bytes -= size;
            queue.first_over_limit = slot.next;
            (ingress, size)
        })
    }

    /// A queue's packets, from the head.
    pub fn iter(&self, egress: QueueId) -> impl Iterator<Item = &QueuedPacket> {
        let slot = |at: u32| self.slots.get(at as usize);
        std::iter::successors(slot(self.queues[egress].head), move |before| slot(before.next))
            .filter_map(|slot| slot.queued.as_ref())
    }

    /// Iterates over the packets of all queues, in no order.
    pub fn all(&self) -> impl Iterator<Item = &QueuedPacket> {
        self.slots.iter().filter_map(|slot| slot.queued.as_ref())
    }
}
