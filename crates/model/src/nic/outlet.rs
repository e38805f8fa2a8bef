//! A NIC's port, with what waits to leave by it. Replies go before data of the same priority.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::ids::{Priority, PrioritySet, QpId};
use crate::packet::Packet;
use crate::port::Port;
use crate::prefetch::{prefetch, prefetch_start};
use crate::units::Time;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Outlet {
    pub link: Port,
    /// ACKs that go first and ignore pauses, if the settings ask for that.
    unstoppable: VecDeque<Box<Packet>>,
    control_sent: u64,
    lines: Box<[Line; Priority::COUNT]>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
struct Line {
    replies: VecDeque<Box<Packet>>,
    connections: VecDeque<QpId>,
}

/// What is to leave next.
pub(super) enum Turn {
    Reply(Box<Packet>),
    Connection(QpId),
}

impl Outlet {
    pub fn new(link: Port) -> Self {
        Self { link, unstoppable: VecDeque::new(), control_sent: 0, lines: Default::default() }
    }

    /// See [`crate::Node::warm`].
    #[inline(always)]
    pub fn warm(&self, step: usize, priority: Priority) {
        let line = &self.lines[priority.index()];
        match step {
            1 => prefetch(line),
            2 => {
                prefetch_start(line.replies.as_slices().0);
                prefetch_start(line.connections.as_slices().0);
            }
            _ => {}
        }
    }

    /// Queues a reply. None is made for a port that is not usable.
    #[inline(always)]
    pub fn add_reply(&mut self, reply: Box<Packet>, cx: &Context<'_>) {
        if !self.link.is_usable() {
            return;
        }
        if cx.fabric.settings.nic.acks_ignore_pause && !reply.kind.is_control() {
            return self.unstoppable.push_back(reply);
        }
        self.link.backlog.insert(reply.priority);
        self.lines[reply.priority.index()].replies.push_back(reply);
    }

    /// Queues a probe, unless its priority is blocked: the next timeout will bring another. Unlike
    /// an ACK it never ignores a pause, since it travels as data.
    pub fn add_probe(&mut self, probe: Box<Packet>) {
        if self.link.is_blocked(probe.priority) {
            return;
        }
        self.link.backlog.insert(probe.priority);
        self.lines[probe.priority.index()].replies.push_back(probe);
    }

    pub fn add_connection(&mut self, priority: Priority, id: QpId) {
        self.link.backlog.insert(priority);
        self.lines[priority.index()].connections.push_back(id);
    }

    #[inline(always)]
    pub fn send_reply(&mut self, reply: Box<Packet>, cx: &mut Context<'_>) {
        self.control_sent += u64::from(reply.kind.is_control());
        self.link.transmit(reply, cx);
    }

    /// How many data packets, ACKs and NAKs it has sent.
    pub fn transmissions(&self) -> u64 {
        self.link.traffic().sent_packets - self.control_sent
    }

    pub fn has_work(&self) -> bool {
        self.link.has_work() || self.has_unstoppable()
    }

    /// Whether it has work, and nobody is coming back for it.
    #[inline(always)]
    pub fn needs_serving(&self) -> bool {
        self.link.wake_time() == Time::NEVER && self.has_work()
    }

    fn has_unstoppable(&self) -> bool {
        !self.unstoppable.is_empty() && !self.link.is_frozen()
    }

    /// Empties every line, and returns the replies that waited.
    pub fn clear(&mut self) -> Vec<Packet> {
        self.link.backlog = PrioritySet::EMPTY;
        let lines = std::mem::take(&mut *self.lines).into_iter();
        self.unstoppable
            .drain(..)
            .chain(lines.flat_map(|line| line.replies))
            .map(|it| *it)
            .collect()
    }

    #[inline(always)]
    pub fn next_turn(&mut self, cx: &Context<'_>) -> Option<Turn> {
        if self.has_unstoppable() {
            return self.unstoppable.pop_front().map(Turn::Reply);
        }
        let priority = self.link.choose(cx)?;
        let line = &mut self.lines[priority.index()];
        let reply = line.replies.pop_front().map(Turn::Reply);
        let turn = reply.or_else(|| line.connections.pop_front().map(Turn::Connection));
        if line.replies.is_empty() && line.connections.is_empty() {
            self.link.backlog.remove(priority);
        }
        turn
    }
}
