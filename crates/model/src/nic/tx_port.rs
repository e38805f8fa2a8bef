//! The transmit side of one port of a NIC: the replies and QPs that wait to send on it.
//!
//! The port chooses a priority. Within that priority, replies go first, and then the QPs take
//! turns. Urgent packets, and the QPs that make them, go before all priorities.

use std::collections::VecDeque;
use std::hint::{cold_path, select_unpredictable};

use serde::{Deserialize, Serialize};

use super::qp::QpAttrs;
use super::ring::Ring;
use super::silences::Silences;
use crate::context::Context;
use crate::descriptor::{Class, Descriptor};
use crate::ids::{NodeId, Priority, PrioritySet, QpId};
use crate::packet::{Kind, Packet};
use crate::port::Port;
use crate::record::PortTotals;
use crate::units::{Duration, Time};

/// One port of a NIC, with its transmit queues. What an ordinary packet needs besides the link fills one
/// cache line.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct TxPort {
    pub link: Port,
    /// The queue of `usual_priority`.
    usual: TxQueue,
    /// The priority of the last QP that had the port to itself. The short paths for it do not look for control
    /// frames after a packet, so under CBFC it is the escape class, which a NIC never sends.
    usual_priority: Priority,
    has_silences: bool,
    /// The packets of `usual_priority` that have arrived out of order, and that the link has yet to count.
    out_of_order: u32,
    cold: Box<ColdState>,
}

/// The part of a [`TxPort`] that an ordinary packet does not touch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct ColdState {
    /// The place of the usual priority is empty.
    queues: [TxQueue; Priority::CLASSES],
    /// Only a NIC that sprays over several ports has any.
    silences: Silences,
    /// The ACKs and NAKs that go before all other packets and ignore PFC. It is empty unless
    /// `nic.acks_ignore_pause` is set.
    unpausable_acks: VecDeque<Descriptor>,
    /// The urgent QPs that may send, in round-robin order.
    urgent_qps: VecDeque<QpId>,
    /// How many CNPs, credit requests and grants the port has sent.
    control_sent: u64,
}

/// What waits to be sent at one priority.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct TxQueue {
    /// Packets that are already made: ACKs, NAKs, CNPs, credit requests, grants and probes.
    replies: Ring<Option<Descriptor>>,
    /// The QPs that may send, in round-robin order. A QP makes its packet only when its turn comes.
    qps: Ring<QpId>,
}

impl TxQueue {
    #[inline(always)]
    fn is_empty(&self) -> bool {
        self.replies.is_empty() & self.qps.is_empty()
    }
}

/// What a port should send next: a packet that is already made, or the next packet of a QP.
pub(super) enum NextToSend {
    Reply(Descriptor),
    QueuePair(QpId),
}

impl TxPort {
    pub fn new(link: Port) -> Self {
        Self {
            usual_priority: if link.has_cbfc() { Priority::ESCAPE } else { Priority::ROCE },
            link,
            usual: TxQueue::default(),
            has_silences: false,
            out_of_order: 0,
            cold: Box::default(),
        }
    }

    #[inline(always)]
    fn queue(&self, priority: Priority) -> &TxQueue {
        if priority == self.usual_priority {
            &self.usual
        } else {
            cold_path();
            &self.cold.queues[priority.index()]
        }
    }

    #[inline(always)]
    fn link_and_queue(&mut self, priority: Priority) -> (&mut Port, &mut TxQueue) {
        if priority == self.usual_priority {
            (&mut self.link, &mut self.usual)
        } else {
            cold_path();
            (&mut self.link, &mut self.cold.queues[priority.index()])
        }
    }

    /// Makes `priority` the one whose queue is at hand. This affects only speed.
    fn make_usual(&mut self, priority: Priority) {
        if priority != self.usual_priority && !self.link.has_cbfc() {
            self.report_out_of_order();
            let queues = &mut self.cold.queues;
            std::mem::swap(&mut self.usual, &mut queues[self.usual_priority.index()]);
            std::mem::swap(&mut self.usual, &mut queues[priority.index()]);
            self.usual_priority = priority;
        }
    }

    /// Starts loading the heads of the usual queue into the CPU cache.
    #[inline(always)]
    pub fn prefetch_queue(&self, expects_replies: bool) {
        self.usual.qps.prefetch();
        if expects_replies {
            self.usual.replies.prefetch();
        }
    }

    /// Returns the QPs that wait in the usual queue.
    #[inline(always)]
    pub fn usual_qps(&self) -> &Ring<QpId> {
        &self.usual.qps
    }

    /// Queues a reply. If the port is not usable, the reply is discarded without being recorded as
    /// a drop.
    pub fn add_reply(&mut self, reply: Box<Packet>, cx: &Context<'_>) {
        if !self.link.is_usable() {
            return;
        }
        if self.link.sends_urgently(&reply) {
            return self.link.send_urgent(reply);
        }
        if cx.fabric.settings.nic.acks_ignore_pause && !reply.kind.is_control() {
            self.link.has_used_bypass = true;
            return self.cold.unpausable_acks.push_back(reply.into());
        }
        self.enqueue_packet(reply.into());
    }

    /// Queues a probe, or discards it if its priority is blocked, since the next RTO will bring
    /// another. A probe travels as data, so it ignores a pause only if it is sent urgently.
    pub fn add_probe(&mut self, probe: Box<Packet>) {
        if self.link.sends_urgently(&probe) {
            self.link.send_urgent(probe);
        } else if !self.link.is_blocked(probe.priority) {
            self.enqueue_packet(probe.into());
        }
    }

    #[inline(always)]
    fn enqueue_packet(&mut self, packet: Descriptor) {
        let priority = packet.header.priority();
        let (link, queue) = self.link_and_queue(priority);
        link.backlog.insert(priority);
        queue.replies.push(Some(packet));
    }

    /// Sends an ordinary `ack` if the port is idle, and otherwise queues it and sets the port's wake. The port must
    /// be usable, and must not [need scheduling](Self::needs_scheduling).
    #[inline(always)]
    pub fn answer(&mut self, ack: Descriptor, cx: &mut Context<'_>) {
        debug_assert!(!self.needs_scheduling());
        let is_blocked = self.link.is_blocked(ack.header.priority());
        if self.link.is_idle(cx.now) && !is_blocked {
            self.link.choose_unopposed();
            self.link.send(ack, cx);
        } else {
            self.enqueue_packet(ack);
            self.link.set_wake_if(!is_blocked);
        }
    }

    #[inline(always)]
    pub fn enqueue_qp(&mut self, QpAttrs { id, priority, is_urgent, .. }: QpAttrs) {
        if is_urgent {
            cold_path();
            self.link.has_used_bypass = true;
            return self.cold.urgent_qps.push_back(id);
        }
        let (link, queue) = self.link_and_queue(priority);
        link.backlog.insert(priority);
        queue.qps.push(id);
    }

    /// Takes a QP out of the queue, because it is moving to another port.
    pub fn remove_qp(&mut self, priority: Priority, id: QpId) {
        self.cold.urgent_qps.retain(|&waiting| waiting != id);
        let (link, queue) = self.link_and_queue(priority);
        queue.qps.retain(|&waiting| waiting != id);
        if queue.is_empty() {
            link.backlog.remove(priority);
        }
    }

    /// Takes all QPs out of the queues of the priorities that are blocked, and appends them to `qps`.
    pub fn take_blocked_qps(&mut self, qps: &mut Vec<QpId>) {
        for priority in self.link.backlog.iter() {
            let (link, queue) = self.link_and_queue(priority);
            if link.is_blocked(priority) {
                qps.extend(queue.qps.drain());
                if queue.is_empty() {
                    link.backlog.remove(priority);
                }
            }
        }
    }

    /// Returns how many QPs of this priority are waiting for their turn.
    #[inline(always)]
    pub fn waiting_qps(&self, priority: Priority) -> usize {
        self.queue(priority).qps.len()
    }

    #[inline(always)]
    pub fn send_reply(&mut self, reply: Descriptor, cx: &mut Context<'_>) {
        if !reply.header.counts_as_transmission() {
            self.count_control_packet(reply.header.priority(), reply.kind);
        }
        self.link.send(reply, cx);
    }

    #[cold]
    fn count_control_packet(&mut self, priority: Priority, kind: Kind) {
        self.cold.control_sent += 1;
        self.link.counters(priority).cnps_sent += u64::from(kind == Kind::Cnp);
    }

    /// Counts a packet that has arrived beyond a gap.
    #[inline(always)]
    pub fn count_out_of_order(&mut self, priority: Priority) {
        if priority == self.usual_priority && self.out_of_order < u32::MAX {
            self.out_of_order += 1;
        } else {
            cold_path();
            self.link.counters(priority).out_of_order_packets += 1;
        }
    }

    fn report_out_of_order(&mut self) {
        if let count @ 1.. = std::mem::take(&mut self.out_of_order) {
            self.link.counters(self.usual_priority).out_of_order_packets += u64::from(count);
        }
    }

    /// See [`Port::finish`].
    pub fn finish(&mut self, cx: &mut Context<'_>) -> PortTotals {
        self.report_out_of_order();
        self.link.finish(cx)
    }

    /// Returns how many data packets, ACKs and NAKs the port has sent.
    pub fn transmissions(&self) -> u64 {
        self.link.traffic().sent_packets - self.cold.control_sent
    }

    /// Returns whether any receiver has left a probe on this port unanswered.
    #[inline(always)]
    pub fn has_silences(&self) -> bool {
        self.has_silences
    }

    /// Returns whether the port is plain for `priority`, has its queue at hand, and has no silences.
    #[inline(always)]
    pub fn is_well_for(&self, priority: Priority) -> bool {
        self.link.is_plain_for(Class::ordinary(priority))
            && self.usual_priority == priority
            && !self.has_silences
    }

    /// See [`Silences::silent_for`].
    pub fn silent_for(&self, dst: NodeId, patience: Duration, now: Time) -> Duration {
        self.cold.silences.silent_for(dst, patience, now)
    }

    #[cold]
    pub fn edit_silences<T>(&mut self, edit: impl FnOnce(&mut Silences) -> T) -> T {
        let result = edit(&mut self.cold.silences);
        self.has_silences = !self.cold.silences.is_empty();
        result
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

    /// Returns whether nothing waits that goes before all priorities.
    #[inline(always)]
    fn has_only_packets(&self) -> bool {
        !self.link.has_control_frames() && !self.has_bypassing_work()
    }

    /// Returns whether the port has something to send, and no timer is set to send it.
    #[inline(always)]
    pub fn needs_scheduling(&self) -> bool {
        // Only the rare cases are decided by a branch.
        if !self.has_only_packets() {
            cold_path();
            return self.link.wake_time() == Time::NEVER;
        }
        self.link.has_packets_but_no_wake()
    }

    fn has_unpausable_ack(&self) -> bool {
        !self.cold.unpausable_acks.is_empty() && !self.link.is_frozen()
    }

    fn has_urgent_qp(&self) -> bool {
        !self.cold.urgent_qps.is_empty() && self.link.can_send_urgent()
    }

    /// Empties all the port's queues, and returns the replies that were in them.
    pub fn clear(&mut self) -> Vec<Packet> {
        self.link.backlog = PrioritySet::EMPTY;
        self.cold.urgent_qps.clear();
        let mut queues = std::mem::take(&mut self.cold.queues);
        queues[self.usual_priority.index()] = std::mem::take(&mut self.usual);
        let queued = queues.iter_mut().flat_map(|queue| queue.replies.drain().flatten());
        self.cold.unpausable_acks.drain(..).chain(queued).map(|it| *it.open()).collect()
    }

    /// Returns whether the usual priority may send, and nothing else is waiting. The port then has nothing to choose.
    #[inline(always)]
    pub fn has_only_usual(&self) -> bool {
        let (link, usual) = (&self.link, PrioritySet::only(self.usual_priority));
        link.backlog == usual && !link.is_blocked(self.usual_priority) && self.has_only_packets()
    }

    /// Sends the first reply of a port that [has only its usual priority](Self::has_only_usual) and is idle, and sets
    /// the wake if more is waiting. Returns whether there was a reply.
    #[inline(always)]
    pub fn send_usual_reply(&mut self, cx: &mut Context<'_>) -> bool {
        self.link.choose_unopposed();
        let Some(Some(reply)) = self.usual.replies.pop() else { return false };
        self.send_reply(reply, cx);
        self.link.set_sole_backlog(self.usual_priority, !self.usual.is_empty());
        true
    }

    /// Removes the first QP, after [`Self::send_usual_reply`] has found no reply.
    #[inline(always)]
    pub fn dequeue_usual_qp(&mut self) {
        self.usual.qps.pop();
        let is_last = self.usual.qps.is_empty();
        self.link.backlog = select_unpredictable(is_last, PrioritySet::EMPTY, self.link.backlog);
    }

    /// Returns the link, and the QPs that wait in the usual queue.
    #[inline(always)]
    pub fn round_robin(&mut self) -> (&mut Port, &mut Ring<QpId>) {
        (&mut self.link, &mut self.usual.qps)
    }

    /// Removes and returns what should be sent next, or `None` if every priority is empty or paused. No control
    /// frame may be waiting.
    pub fn dequeue(&mut self, cx: &Context<'_>) -> Option<NextToSend> {
        if self.has_bypassing_work() {
            return match self.has_urgent_qp() {
                true => self.cold.urgent_qps.pop_front().map(NextToSend::QueuePair),
                false => self.cold.unpausable_acks.pop_front().map(NextToSend::Reply),
            };
        }
        let priority = self.link.choose(cx)?;
        if !self.link.backlog.has_several() && self.queue(priority).replies.is_empty() {
            self.make_usual(priority);
        }
        let (link, queue) = self.link_and_queue(priority);
        let reply = queue.replies.pop().flatten().map(NextToSend::Reply);
        let next = reply.or_else(|| queue.qps.pop().map(NextToSend::QueuePair));
        if queue.is_empty() {
            link.backlog.remove(priority);
        }
        next
    }

    /// Does as [`Self::dequeue`] while the host has no data ready, so that only urgent QPs can have a turn.
    #[cold]
    pub fn dequeue_without_data(&mut self, cx: &Context<'_>) -> Option<NextToSend> {
        let has_no_reply = |&priority: &Priority| self.queue(priority).replies.is_empty();
        let only_data =
            PrioritySet::from(Vec::from_iter(self.link.backlog.iter().filter(has_no_reply)));
        self.link.backlog = self.link.backlog.without(only_data);
        let next = self.dequeue(cx);
        self.link.backlog = self.link.backlog.or(only_data);
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_port_adds_to_its_link_fills_one_cache_line() {
        assert_eq!(size_of::<TxPort>() - size_of::<Port>(), crate::prefetch::CACHE_LINE);
    }
}
