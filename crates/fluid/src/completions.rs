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
    /// From the lowest bit: whether the message is acknowledged, its channel, and its joined unit. If these were fields, the
    /// processor would wait for their stores whenever a new completion is moved.
    rest: u32,
}

impl Completion {
    const CHANNEL_SHIFT: u32 = 1;
    const JOIN_SHIFT: u32 = 8;

    /// Returns the completion of a `message` on the QP in this `slot`.
    #[inline(always)]
    pub fn of(message: &Posted, slot: u32, at: Picos, is_acked: bool) -> Self {
        let join = message.join.map_or(0, |it| it.0.get());
        let channel = u32::from(message.ready.channel % 128);
        let rest = u32::from(is_acked) | channel << Self::CHANNEL_SHIFT | join << Self::JOIN_SHIFT;
        Self { at, qp: slot, rest }
    }

    #[inline(always)]
    pub fn is_acked(self) -> bool {
        self.rest & 1 == 1
    }

    /// Returns the low bits of the message's channel, which serve only to prefetch its connection.
    #[inline(always)]
    pub fn channel(self) -> u8 {
        self.rest as u8 >> Self::CHANNEL_SHIFT
    }

    /// Returns the joined unit that is likely to be concerned. This serves only to prefetch it: ACKs that have waited in paused
    /// queues can overtake each other, and each still ends the oldest message of its QP.
    #[inline(always)]
    pub fn join(self) -> Option<JoinId> {
        std::num::NonZeroU32::new(self.rest >> Self::JOIN_SHIFT).map(JoinId)
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Completions {
    pub timed: Timetable<Completion>,
    queued: Vec<QueuedAck>,
    /// The joined units, which end when all their pieces have.
    pub joins: Joins,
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
