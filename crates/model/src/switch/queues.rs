//! A switch's egress queues, which are linked lists in one array of `slots`.

mod census;
mod invariants;
mod slots;

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PgId, PortPriorityTable, QueueId};
use super::tracked_table::{Listing, Tracked, TrackedTable};
use crate::ids::{PortId, Priority};
use crate::settings::SwitchSettings;
use crate::units::Bytes;
use census::Censuses;
use slots::NONE;
pub(super) use slots::{QueuedPacket, Slots};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Queues {
    queues: TrackedTable<Queue>,
    slots: Slots,
    /// How much of each queue is beyond its limit.
    over_limit_bytes: PortPriorityTable<Bytes>,
    #[serde(skip)]
    censuses: Censuses,
}

/// All that an ordinary packet needs of its queue, in half a cache line.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(32))]
pub(super) struct Queue {
    head: u32,
    tail: u32,
    bytes: Bytes,
    /// The packets from here to the tail are beyond the queue's limit.
    first_over_limit: u32,
    /// The greatest depth since the last sample. The `queue_monitor` keeps this and `is_sampled`.
    pub recent_peak: Bytes,
    pub is_sampled: bool,
    /// Whether the packet at the head is in a `census`.
    #[serde(skip)]
    is_counted: bool,
    is_listed: bool,
}

impl Queue {
    pub fn bytes(&self) -> Bytes {
        self.bytes
    }

    /// Whether a packet can leave without more ado than [`Self::take_head`] and [`Self::shrink`].
    #[inline(always)]
    pub fn is_plain(&self) -> bool {
        self.first_over_limit == NONE && !self.is_counted
    }

    /// Adds a packet of this `size` at the tail.
    #[inline(always)]
    pub fn push(&mut self, slots: &mut Slots, queued: QueuedPacket, size: Bytes) {
        let slot = slots.fill(queued);
        // Whether the queue is empty is unpredictable. If it is, the new slot is written in vain.
        let is_empty = self.head == NONE;
        let (before, next) = select_unpredictable(is_empty, (slot, NONE), (self.tail, slot));
        self.head = select_unpredictable(is_empty, slot, self.head);
        self.tail = slot;
        self.bytes.0 += size.0;
        slots[before].next = next;
    }

    /// Unlinks the packet at the head. The caller must then [shrink](Self::shrink) the queue.
    #[inline(always)]
    pub fn take_head(&mut self, slots: &mut Slots) -> QueuedPacket {
        let (queued, next) = slots.take(self.head);
        slots.prefetch(next);
        self.head = next;
        queued
    }

    /// Stops counting a packet of this `size`, and returns what is left.
    #[inline(always)]
    pub fn shrink(&mut self, size: Bytes) -> Bytes {
        self.bytes -= size;
        self.bytes
    }

    /// Starts loading the packet at the head into the cache, if it is data.
    #[inline(always)]
    pub fn prefetch_data_at_head(&self, slots: &Slots) {
        slots.prefetch_data(self.head);
    }
}

impl Tracked for Queue {
    fn is_listed(&mut self) -> &mut bool {
        &mut self.is_listed
    }
}

/// A queue that has been looked up in order to add a packet.
pub(super) struct OpenQueue<'a> {
    pub queue: &'a mut Queue,
    slots: &'a mut Slots,
}

impl OpenQueue<'_> {
    /// Adds a packet of this `size` at the tail.
    #[inline(always)]
    pub fn push(&mut self, queued: QueuedPacket, size: Bytes) {
        self.queue.push(self.slots, queued, size);
    }
}

/// A packet that has been taken from the head of its queue.
pub(super) struct Popped {
    pub queued: QueuedPacket,
    pub size: Bytes,
    /// What is left in the queue.
    pub depth: Bytes,
    /// Whether any of that counts as beyond the queue's limit.
    pub is_over_limit: bool,
}

impl Queues {
    pub fn new(ports: usize) -> Self {
        let empty = Queue {
            head: NONE,
            tail: NONE,
            bytes: Bytes::ZERO,
            first_over_limit: NONE,
            recent_peak: Bytes::ZERO,
            is_sampled: false,
            is_counted: false,
            is_listed: false,
        };
        Self {
            queues: TrackedTable::new(vec![empty; ports]),
            slots: Slots::default(),
            over_limit_bytes: PortPriorityTable::new(vec![Bytes::ZERO; ports]),
            censuses: Censuses::default(),
        }
    }

    pub fn get(&self, egress: QueueId) -> &Queue {
        &self.queues[egress]
    }

    /// Returns the bytes that are queued at one egress port with one priority.
    pub fn bytes(&self, egress: QueueId) -> Bytes {
        self.queues[egress].bytes
    }

    #[inline(always)]
    pub fn open(&mut self, egress: QueueId) -> OpenQueue<'_> {
        OpenQueue { queue: &mut self.queues[egress], slots: &mut self.slots }
    }

    /// Counts the packet at the tail, which has this `size`, as beyond its queue's limit. Every packet that
    /// comes behind such a one must be counted so too.
    pub fn count_tail_over_limit(&mut self, egress: QueueId, size: Bytes) {
        self.over_limit_bytes[egress] += size;
        let queue = self.queues.occupied(egress);
        if queue.first_over_limit == NONE {
            queue.first_over_limit = queue.tail;
        }
    }

    /// Adds a packet of this `size` at the front, behind those that are expedited already.
    pub fn push_expedited(&mut self, egress: QueueId, mut queued: QueuedPacket, size: Bytes) {
        let (mut before, mut after, mut position) = (NONE, self.queues[egress].head, 0);
        while let Some(&QueuedPacket { is_expedited: true, next, .. }) = self.slots.get(after) {
            before = std::mem::replace(&mut after, next);
            position += 1;
        }
        self.count_inserted(egress, position, queued.ingress);
        (queued.is_expedited, queued.next) = (true, after);
        self.queues[egress].bytes += size;
        let slot = self.slots.fill(queued);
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
        settings: &SwitchSettings,
    ) -> Vec<(QueuedPacket, bool)> {
        let (mut removed, mut total) = (Vec::new(), Bytes::ZERO);
        let (mut before, mut at, mut position) = (NONE, self.queues[egress].head, 0);
        let mut is_over_limit = false;
        while at != NONE && total < bytes {
            is_over_limit |= at == self.queues[egress].first_over_limit;
            let slot = &self.slots[at];
            if (slot.ingress, slot.charged_to) != pg || slot.is_expedited {
                before = std::mem::replace(&mut at, slot.next);
                position += 1;
                continue;
            }
            let (queued, next) = self.slots.take(at);
            self.count_removed(egress, position, before, queued.ingress);
            self.link(egress, before, next);
            let (queue, size) = (&mut self.queues[egress], queued.size(settings));
            if queue.tail == at {
                queue.tail = before;
            }
            if queue.first_over_limit == at {
                queue.first_over_limit = next;
            }
            if is_over_limit {
                self.over_limit_bytes[egress] -= size;
            }
            queue.bytes -= size;
            total += size;
            removed.push((queued, is_over_limit));
            at = next;
        }
        removed
    }

    /// Makes `slot` follow `before`, or makes it the head if nothing is before it.
    fn link(&mut self, egress: QueueId, before: u32, slot: u32) {
        match before {
            NONE => self.queues[egress].head = slot,
            _ => self.slots[before].next = slot,
        }
    }

    /// Takes the packet at the head of a queue. That packet is never over the queue's limit.
    #[inline(always)]
    pub fn pop(&mut self, egress: QueueId, settings: &SwitchSettings) -> Popped {
        let queue = self.queues.occupied(egress);
        let queued = queue.take_head(&mut self.slots);
        let size = queued.size(settings);
        let (depth, is_over_limit) = (queue.shrink(size), queue.first_over_limit != NONE);
        if queue.is_counted {
            self.count_removed(egress, 0, NONE, queued.ingress);
        }
        Popped { queued, size, depth, is_over_limit }
    }

    /// Returns the packet at the tail of a queue, if the queue holds any.
    pub fn last_mut(&mut self, egress: QueueId) -> Option<&mut QueuedPacket> {
        let Queue { head, tail, .. } = self.queues[egress];
        (head != NONE).then(|| &mut self.slots[tail])
    }

    /// Starts loading the slots that will be filled next into the cache.
    #[inline(always)]
    pub fn prefetch_free_slots(&self) {
        self.slots.prefetch_free();
    }

    /// Starts loading the slot at the head into the cache.
    #[inline(always)]
    pub fn prefetch_head(&self, egress: QueueId) {
        self.slots.prefetch(self.queues[egress].head);
    }

    /// Returns the queues of a `priority` at so many `ports`, and what changing them takes.
    #[inline(always)]
    pub fn lane(
        &mut self,
        priority: Priority,
        ports: usize,
    ) -> (&mut [Queue], Listing<'_>, &mut Slots) {
        let (queues, listing) = self.queues.row(priority, ports);
        (queues, listing, &mut self.slots)
    }

    /// Counts a queue's first over-limit packet as within `limit`, if it now is. Returns its
    /// ingress port and its size, so that the buffer can move its charge.
    #[inline(always)]
    pub fn move_within_limit(
        &mut self,
        egress: QueueId,
        limit: Bytes,
        settings: &SwitchSettings,
    ) -> Option<(PortId, Bytes)> {
        // `occupied` is safe here, because nothing is changed unless the queue holds a packet.
        let queue = self.queues.occupied(egress);
        let queued = self.slots.get(queue.first_over_limit)?;
        let (size, over_limit_bytes) = (queued.size(settings), &mut self.over_limit_bytes[egress]);
        (queue.bytes - *over_limit_bytes + size <= limit).then(|| {
            *over_limit_bytes -= size;
            queue.first_over_limit = queued.next;
            (queued.ingress, size)
        })
    }

    /// A queue's packets, from the head.
    pub fn iter(&self, egress: QueueId) -> impl Iterator<Item = &QueuedPacket> {
        let head = self.slots.get(self.queues[egress].head);
        std::iter::successors(head, |before| self.slots.get(before.next))
    }

    /// Iterates over the packets of all queues, in no order.
    pub fn all(&self) -> impl Iterator<Item = &QueuedPacket> {
        self.queues.in_use().iter().flat_map(|&queue| self.iter(queue))
    }
}
