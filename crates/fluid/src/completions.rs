//! The ends of messages that a sender has yet to learn of.
//!
//! A message's last ACK waits in the queues of its way back. That wait is known in advance unless a queue is
//! being paused. Such an ACK is followed from queue to queue instead.

use serde::{Deserialize, Serialize};

use crate::board::PLACES;
use crate::clock::Picos;
use crate::context::Context;
use crate::joins::{JoinId, Joins};
use crate::qp::Posted;
use crate::routing::Hops;
use crate::timetable::{Timed, Timetable};

/// The end of a QP's oldest message, of which its sender learns at a known time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Completion {
    pub at: Picos,
    /// The slot of the QP.
    pub qp: u32,
    /// The joined unit of which the message is a piece. It serves only to prefetch that.
    pub join: Option<JoinId>,
    pub is_acked: bool,
    /// The message's channel, which serves only to prefetch its connection.
    pub channel: u8,
}

impl Completion {
    /// Returns the completion of a `message` on the QP in this `slot`.
    #[inline(always)]
    pub fn of(message: &Posted, slot: u32, at: Picos, is_acked: bool) -> Self {
        Self { at, qp: slot, join: message.join, is_acked, channel: message.ready.channel }
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Completions {
    pub timed: Timetable<Completion>,
    queued: Vec<QueuedAck>,
    /// The joined units, which end when all their pieces have.
    pub joins: Box<Joins>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct QueuedAck {
    /// The completion as it will be if the ACK waits no longer.
    completion: Completion,
    /// The links that the ACK has yet to cross, the next one last.
    links: Hops,
    class: u8,
    /// The step in which it joined the queue of the next link.
    joined: u64,
}

impl Completions {
    #[inline]
    pub fn add(&mut self, new: Completion) {
        self.timed.add(new);
    }

    /// Adds a `completion` that is delayed by as long as its ACK waits at these `links`.
    pub fn add_behind_queues(
        &mut self,
        completion: Completion,
        links: &Hops,
        class: u8,
        cx: &Context<'_>,
    ) {
        let links = links.iter().rev().copied().collect();
        self.queued.push(QueuedAck { completion, links, class, joined: cx.step.number });
    }

    /// Moves the queued ACKs on at the end of a step, and returns whether any still wait.
    #[inline]
    pub fn settle(&mut self, cx: &Context<'_>) -> bool {
        if !self.queued.is_empty() {
            let mut queued = std::mem::take(&mut self.queued);
            for ack in queued.extract_if(.., |ack| ack.advance(cx)) {
                self.add(ack.completion);
            }
            self.queued = queued;
        }
        !self.queued.is_empty()
    }

    #[inline]
    pub fn next_time(&self) -> Picos {
        self.timed.next_time()
    }
}

impl Timed for Completion {
    #[inline(always)]
    fn at(&self) -> Picos {
        self.at
    }

    #[inline(always)]
    fn is_after(&self, other: &Self) -> bool {
        self.at > other.at
    }
}

impl QueuedAck {
    /// Crosses the links that let the ACK pass in this step, and returns whether those are all.
    fn advance(&mut self, cx: &Context<'_>) -> bool {
        while let Some(&link) = self.links.last() {
            if let Some(queue) = cx.board.congested(link, self.class) {
                let is_behind = queue.passing.get() < 0.5
                    && queue.head.get() < self.joined * PLACES + PLACES / 2;
                if is_behind || queue.is_paused.get() {
                    self.completion.at += cx.net.step;
                    return false;
                }
                self.completion.at += queue.wait_ahead.get() as u64;
            }
            self.links.pop();
            self.joined = cx.step.number;
        }
        true
    }
}
