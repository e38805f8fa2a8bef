//! The transmit side of one port of a NIC: the replies and QPs that wait to send on it.
//!
//! The port chooses a priority. Within that priority, replies go first, and then the QPs take
//! turns. Urgent packets, and the QPs that make them, go before all priorities.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::qp::QpAttrs;
use super::silences::Silences;
use crate::context::Context;
use crate::ids::{Priority, PrioritySet, QpId};
use crate::packet::{Kind, Packet};
use crate::port::Port;
use crate::prefetch::{prefetch, prefetch_start};
use crate::units::Time;

/// One port of a NIC, with its transmit queues.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct TxPort {
    pub link: Port,
    /// Only a NIC that sprays over several ports reads this.
    pub silences: Silences,
    queues: [TxQueue; Priority::COUNT],
    /// The ACKs and NAKs that go before all other packets and ignore PFC. It is empty unless
    /// `nic.acks_ignore_pause` is set.
    unpausable_acks: VecDeque<Box<Packet>>,
    /// The urgent QPs that may send, in round-robin order.
    urgent_qps: VecDeque<QpId>,
    /// How many CNPs, credit requests and grants the port has sent.
    control_sent: u64,
}

/// What waits to be sent at one priority.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
struct TxQueue {
    /// Packets that are already made: ACKs, NAKs, CNPs, credit requests, grants and probes.
    replies: VecDeque<Box<Packet>>,
    /// The QPs that may send, in round-robin order. A QP makes its packet only when its turn comes.
    qps: VecDeque<QpId>,
}

/// What a port should send next: a packet that is already made, or the next packet of a QP.
pub(super) enum NextToSend {
    Reply(Box<Packet>),
    QueuePair(QpId),
}

impl TxPort {
    pub fn new(link: Port) -> Self {
        Self {
            link,
            unpausable_acks: VecDeque::new(),
            urgent_qps: VecDeque::new(),
            control_sent: 0,
            queues: Default::default(),
            silences: Silences::default(),
        }
    }

    /// See [`crate::Node::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self, step: usize, priority: Priority) {
        let queue = &self.queues[priority.index()];
        match step {
            1 => {
                prefetch(&self.link);
                prefetch(queue);
            }
            2 => {
                prefetch_start(queue.qps.as_slices().0);
                prefetch_start(queue.replies.as_slices().0);
            }
            _ => {
                if let Some(reply) = queue.replies.front() {
                    prefetch(&**reply);
                }
            }
        }
    }

    /// Returns the QPs that wait at this `priority`, in order.
    #[inline(always)]
    pub fn waiting(&self, priority: Priority) -> impl Iterator<Item = QpId> {
        self.queues[priority.index()].qps.iter().copied()
    }

    /// Returns the QP of this `priority` that has so many `others` before it.
    #[inline(always)]
    pub fn waiting_qp(&self, priority: Priority, others: usize) -> Option<QpId> {
        self.queues[priority.index()].qps.get(others).copied()
    }

    /// Queues a reply. If the port is not usable, the reply is discarded without being recorded as
    /// a drop.
    #[inline(always)]
    pub fn add_reply(&mut self, reply: Box<Packet>, cx: &Context<'_>) {
        if !self.link.is_usable() {
            return;
        }
        if self.link.sends_urgently(&reply) {
            return self.link.send_urgent(reply);
        }
        if cx.fabric.settings.nic.acks_ignore_pause && !reply.kind.is_control() {
            self.link.has_used_bypass = true;
            return self.unpausable_acks.push_back(reply);
        }
        self.link.backlog.insert(reply.priority);
        self.queues[reply.priority.index()].replies.push_back(reply);
    }

    /// Queues a probe, or discards it if its priority is blocked, since the next RTO will bring
    /// another. A probe travels as data, so it ignores a pause only if it is sent urgently.
    pub fn add_probe(&mut self, probe: Box<Packet>) {
        if self.link.sends_urgently(&probe) {
            return self.link.send_urgent(probe);
        }
        if self.link.is_blocked(probe.priority) {
            return;
        }
        self.link.backlog.insert(probe.priority);
        self.queues[probe.priority.index()].replies.push_back(probe);
    }

    #[inline(always)]
    pub fn enqueue_qp(&mut self, QpAttrs { id, priority, is_urgent, .. }: QpAttrs) {
        if is_urgent {
            std::hint::cold_path();
            self.link.has_used_bypass = true;
            return self.urgent_qps.push_back(id);
        }
        self.link.backlog.insert(priority);
        self.queues[priority.index()].qps.push_back(id);
    }

    /// Takes a QP out of the queue, because it is moving to another port.
    pub fn remove_qp(&mut self, priority: Priority, id: QpId) {
        self.urgent_qps.retain(|&waiting| waiting != id);
        let queue = &mut self.queues[priority.index()];
        queue.qps.retain(|&waiting| waiting != id);
        if queue.replies.is_empty() && queue.qps.is_empty() {
            self.link.backlog.remove(priority);
        }
    }

    /// Takes all QPs out of the queues of the priorities that are blocked, and appends them to `qps`.
    pub fn take_blocked_qps(&mut self, qps: &mut Vec<QpId>) {
        for priority in self.link.backlog.iter() {
            let queue = &mut self.queues[priority.index()];
            if self.link.is_blocked(priority) {
                qps.extend(queue.qps.drain(..));
                if queue.replies.is_empty() {
                    self.link.backlog.remove(priority);
                }
            }
        }
    }

    /// Returns how many QPs of this priority are waiting for their turn.
    pub fn waiting_qps(&self, priority: Priority) -> usize {
        self.queues[priority.index()].qps.len()
    }

    #[inline(always)]
    pub fn send_reply(&mut self, reply: Box<Packet>, cx: &mut Context<'_>) {
        if reply.kind.is_control() {
            self.control_sent += 1;
            self.link.counters(reply.priority).cnps_sent += u64::from(reply.kind == Kind::Cnp);
        }
        self.link.transmit(reply, cx);
    }

    /// Returns how many data packets, ACKs and NAKs the port has sent.
    pub fn transmissions(&self) -> u64 {
        self.link.traffic().sent_packets - self.control_sent
    }

    #[inline(always)]
    pub fn has_work(&self) -> bool {
        self.link.has_work() || self.has_bypassing_work()
    }

    /// Returns whether something may be sent that goes before all priorities.
    #[inline(always)]
    fn has_bypassing_work(&self) -> bool {
        // If this were inlined, the compiler would load the queues before testing the flag.
        #[cold]
        #[inline(never)]
        fn look(port: &TxPort) -> bool {
            port.has_unpausable_ack() || port.has_urgent_qp()
        }
        self.link.has_used_bypass && look(self)
    }

    /// Returns whether the port has something to send, and no timer is set to send it.
    #[inline(always)]
    pub fn needs_scheduling(&self) -> bool {
        // Only the rare cases are decided by a branch.
        if self.link.has_control_frames() || self.has_bypassing_work() {
            std::hint::cold_path();
            return self.link.wake_time() == Time::NEVER;
        }
        self.link.has_packets_but_no_wake()
    }

    #[inline(always)]
    fn has_unpausable_ack(&self) -> bool {
        !self.unpausable_acks.is_empty() && !self.link.is_frozen()
    }

    #[inline(always)]
    fn has_urgent_qp(&self) -> bool {
        !self.urgent_qps.is_empty() && self.link.can_send_urgent()
    }

    /// Empties all the port's queues, and returns the replies that were in them.
    pub fn clear(&mut self) -> Vec<Packet> {
        self.link.backlog = PrioritySet::EMPTY;
        self.urgent_qps.clear();
        let queues = std::mem::take(&mut self.queues).into_iter();
        self.unpausable_acks
            .drain(..)
            .chain(queues.flat_map(|queue| queue.replies))
            .map(|it| *it)
            .collect()
    }

    /// Returns the QP whose turn is next, if nothing waits at the port but QPs of one priority that may send.
    #[inline(always)]
    pub fn undisputed_qp(&self) -> Option<QpId> {
        let priority = self.link.backlog.highest()?;
        let queue = &self.queues[priority.index()];
        let is_disputed = self.link.backlog.has_several()
            || self.link.is_blocked(priority)
            || self.link.has_control_frames()
            || self.has_bypassing_work()
            || !queue.replies.is_empty();
        if is_disputed { None } else { queue.qps.front().copied() }
    }

    /// Removes the [`Self::undisputed_qp`], which has this `priority`. The caller must queue it again.
    #[inline(always)]
    pub fn dequeue_undisputed_qp(&mut self, priority: Priority, cx: &Context<'_>) {
        self.link.choose(cx);
        self.queues[priority.index()].qps.pop_front();
    }

    /// Removes and returns what should be sent next, or `None` if every priority is empty or
    /// paused.
    #[inline(always)]
    pub fn dequeue(&mut self, cx: &Context<'_>) -> Option<NextToSend> {
        if self.has_bypassing_work() {
            return match self.has_urgent_qp() {
                true => self.urgent_qps.pop_front().map(NextToSend::QueuePair),
                false => self.unpausable_acks.pop_front().map(NextToSend::Reply),
            };
        }
        let priority = self.link.choose(cx)?;
        let queue = &mut self.queues[priority.index()];
        let reply = queue.replies.pop_front().map(NextToSend::Reply);
        let next = reply.or_else(|| queue.qps.pop_front().map(NextToSend::QueuePair));
        if queue.replies.is_empty() && queue.qps.is_empty() {
            self.link.backlog.remove(priority);
        }
        next
    }
}
