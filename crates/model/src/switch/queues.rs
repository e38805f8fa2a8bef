//! A switch's egress queues.
//!
//! Each is a ring buffer of descriptors, so the packets of a deep queue are read in the order of their addresses.

mod census;
mod invariants;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PgId, PortPriorityTable, QueueId};
use super::tracked_table::{Listing, Tracked, TrackedTable};
use crate::descriptor::Descriptor;
use crate::ids::{PortId, Priority};
use crate::prefetch::{prefetch, prefetch_beyond, prefetch_if};
use crate::settings::SwitchSettings;
use crate::units::Bytes;
use census::Censuses;

/// Using one place of a ring prefetches the one that is so many further on.
const PREFETCH_DISTANCE: usize = 3;
/// A queue that is empty at a barrier keeps room for at most so many packets.
const KEPT_CAPACITY: usize = 64;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Queues {
    queues: TrackedTable<Queue>,
    #[serde(skip)]
    censuses: Censuses,
}

/// One queue, in one cache line.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
pub(super) struct Queue {
    packets: VecDeque<QueuedPacket>,
    bytes: Bytes,
    /// How many packets at the tail are beyond the queue's limit, and their size.
    over_limit: u32,
    over_limit_bytes: Bytes,
    /// The greatest depth since the last sample. The `queue_monitor` keeps this and `is_sampled`.
    pub recent_peak: Bytes,
    pub is_sampled: bool,
    /// Whether the packet at the head is in a `census`.
    #[serde(skip)]
    is_counted: bool,
    is_listed: bool,
}

/// A packet in a queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct QueuedPacket {
    pub packet: Descriptor,
    pub ingress: PortId,
    /// The priority that the packet came in on. It differs from the packet's own in the escape
    /// class.
    pub charged_to: Priority,
    /// Whether the watchdog has moved the packet to the front of its queue.
    pub is_expedited: bool,
}

impl QueuedPacket {
    #[inline(always)]
    pub fn new(packet: Descriptor, ingress: PortId) -> Self {
        Self { charged_to: packet.header.priority(), packet, ingress, is_expedited: false }
    }

    /// Returns the memory that the packet takes, in whole cells.
    #[inline(always)]
    pub fn size(&self, settings: &SwitchSettings) -> Bytes {
        settings.in_cells(self.packet.header.frame())
    }
}

impl Queue {
    pub fn bytes(&self) -> Bytes {
        self.bytes
    }

    /// Whether a packet can leave with no more than [`Self::take_head`] and [`Self::shrink`].
    #[inline(always)]
    pub fn is_plain(&self) -> bool {
        self.over_limit == 0 && !self.is_counted
    }

    /// Adds a packet of this `size` at the tail.
    #[inline(always)]
    pub fn push(&mut self, queued: QueuedPacket, size: Bytes) {
        prefetch_after(self.packets.push_back_mut(queued));
        self.bytes.0 += size.0;
    }

    /// Counts the packet at the tail, which has this `size`, as beyond the queue's limit. Every packet that
    /// comes behind such a one must be counted so too.
    pub fn count_tail_over_limit(&mut self, size: Bytes) {
        self.over_limit += 1;
        self.over_limit_bytes += size;
    }

    /// Removes the packet at the head. The caller must then [shrink](Self::shrink) the queue.
    #[inline(always)]
    pub fn take_head(&mut self) -> QueuedPacket {
        self.packets.front().map(prefetch_after);
        self.packets.pop_front().expect("a queue with a backlog has a packet")
    }

    /// Stops counting a packet of this `size`, and returns what is left.
    #[inline(always)]
    pub fn shrink(&mut self, size: Bytes) -> Bytes {
        self.bytes -= size;
        self.bytes
    }

    /// Starts loading both ends of the ring into the cache.
    #[inline(always)]
    pub fn prefetch_ends(&self) {
        if let Some((head, tail)) = self.packets.front().zip(self.packets.back()) {
            prefetch(&head.ingress);
            prefetch_beyond(std::slice::from_ref(head), 1);
            prefetch_beyond(std::slice::from_ref(tail), 0);
        }
    }

    /// Starts loading what the next departures will stamp: the second packet, and the telemetry of the first.
    #[inline(always)]
    pub fn prefetch_for_stamps(&self) {
        if let Some(QueuedPacket { packet, .. }) = self.packets.get(1) {
            prefetch_if(packet.header.is_data(), &**packet);
        }
        if let Some(QueuedPacket { packet, .. }) = self.packets.front() {
            packet.header.prefetch_telemetry_of(packet);
        }
    }

    /// Gives back the memory of a burst that is over. The next packet is put at the start of the ring.
    fn tidy_if_empty(&mut self) {
        if self.packets.is_empty() {
            self.packets.clear();
            self.packets.shrink_to(KEPT_CAPACITY);
        }
    }

    /// Returns where the packets that are beyond the limit begin.
    fn first_over_limit(&self) -> usize {
        self.packets.len() - self.over_limit as usize
    }
}

#[inline(always)]
fn prefetch_after(queued: &QueuedPacket) {
    prefetch_beyond(std::slice::from_ref(queued), PREFETCH_DISTANCE - 1);
}

impl Tracked for Queue {
    fn is_listed(&mut self) -> &mut bool {
        &mut self.is_listed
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
        Self {
            queues: TrackedTable::new(PortPriorityTable::filled(ports, Queue::default())),
            censuses: Censuses::default(),
        }
    }

    #[inline(always)]
    pub fn get(&self, egress: QueueId) -> &Queue {
        &self.queues[egress]
    }

    #[inline(always)]
    pub fn get_mut(&mut self, egress: QueueId) -> &mut Queue {
        &mut self.queues[egress]
    }

    /// See [`TrackedTable::in_use`].
    pub fn in_use(&self) -> &[QueueId] {
        self.queues.in_use()
    }

    /// See [`TrackedTable::row`].
    #[inline(always)]
    pub fn row(&mut self, priority: Priority, ports: usize) -> (&mut [Queue], Listing<'_>) {
        self.queues.row(priority, ports)
    }

    /// Returns the bytes that are queued at one egress port with one priority.
    pub fn bytes(&self, egress: QueueId) -> Bytes {
        self.queues[egress].bytes
    }

    /// Adds a packet of this `size` at the front, behind those that are expedited already.
    pub fn push_expedited(&mut self, egress: QueueId, queued: QueuedPacket, size: Bytes) {
        let position = self.iter(egress).take_while(|it| it.is_expedited).count();
        self.count_inserted(egress, position, queued.ingress);
        let queue = &mut self.queues[egress];
        queue.packets.insert(position, QueuedPacket { is_expedited: true, ..queued });
        queue.bytes += size;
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
        let (mut removed, mut total, mut position) = (Vec::new(), Bytes::ZERO, 0);
        let is_wanted = |it: &QueuedPacket| (it.ingress, it.charged_to) == pg && !it.is_expedited;
        while total < bytes
            && let Some(passed) = self.queues[egress].packets.range(position..).position(is_wanted)
        {
            position += passed;
            let queue = &mut self.queues[egress];
            let is_over_limit = position >= queue.first_over_limit();
            let queued = queue.packets.remove(position).expect("it was just found");
            let size = queued.size(settings);
            if is_over_limit {
                queue.over_limit -= 1;
                queue.over_limit_bytes -= size;
            }
            queue.bytes -= size;
            total += size;
            self.count_removed(egress, position, queued.ingress);
            removed.push((queued, is_over_limit));
        }
        removed
    }

    /// Takes the packet at the head of a queue. That packet is never over the queue's limit.
    #[inline(always)]
    pub fn pop(&mut self, egress: QueueId, settings: &SwitchSettings) -> Popped {
        let queue = self.queues.occupied(egress);
        let queued = queue.take_head();
        let size = queued.size(settings);
        let (depth, is_over_limit) = (queue.shrink(size), queue.over_limit > 0);
        if queue.is_counted {
            self.count_removed(egress, 0, queued.ingress);
        }
        Popped { queued, size, depth, is_over_limit }
    }

    /// Returns the packet at the tail of a queue, if the queue holds any.
    pub fn last_mut(&mut self, egress: QueueId) -> Option<&mut QueuedPacket> {
        self.queues.occupied(egress).packets.back_mut()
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
        let queued = queue.packets.get(queue.first_over_limit())?;
        prefetch_after(queued);
        let (ingress, size) = (queued.ingress, queued.size(settings));
        (queue.bytes - queue.over_limit_bytes + size <= limit).then(|| {
            queue.over_limit -= 1;
            queue.over_limit_bytes -= size;
            (ingress, size)
        })
    }

    /// A queue's packets, from the head.
    pub fn iter(&self, egress: QueueId) -> impl Iterator<Item = &QueuedPacket> {
        self.queues[egress].packets.iter()
    }

    /// Iterates over the packets of all queues, in no order.
    pub fn all(&self) -> impl Iterator<Item = &QueuedPacket> {
        self.queues.in_use().iter().flat_map(|&queue| self.iter(queue))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_queue_fills_one_cache_line_and_a_packet_in_it_half_of_one() {
        assert_eq!((size_of::<super::Queue>(), size_of::<super::QueuedPacket>()), (64, 32));
    }
}
