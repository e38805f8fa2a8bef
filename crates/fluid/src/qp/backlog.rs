//! The bytes that one QP has waiting in one queue.
//!
//! The bytes that join in one step are a *batch*. A large batch is spread evenly through all that joined the
//! queue in its step, and leaves bit by bit. A small one has a random place there and leaves whole, as a
//! train of packets would. Otherwise every queue would split it further, and each piece would cost a visit.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::board::{LinkId, PLACES, Position, QueueCell};
use crate::context::Context;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(align(64))]
pub(super) struct Backlog {
    pub held: u64,
    /// What the QP has offered the queue in this step.
    pub offered: u64,
    /// The oldest batch, unless nothing is held, and the others.
    first: Batch,
    later: VecDeque<Batch>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Batch {
    /// The position of the first byte that has not left, doubled, plus one if the batch is spread.
    place: u64,
    bytes: u32,
    /// The share of its packets that earlier queues have marked.
    marking: f32,
}

impl Batch {
    fn position(self) -> Position {
        self.place / 2
    }

    /// Returns how many of the bytes are before the `head` of the queue.
    #[inline]
    fn before(self, head: Position) -> u64 {
        let passed = head.saturating_sub(self.position());
        let length = if self.place % 2 == 1 { PLACES - self.position() % PLACES } else { 1 };
        match passed {
            0 => 0,
            _ if passed >= length => self.bytes.into(),
            _ => u64::from(self.bytes) * passed / length,
        }
    }
}

impl Backlog {
    /// Adds the `bytes` of a `step`, which have this `place` in it or else are spread.
    #[inline]
    pub fn join(&mut self, step: u64, place: Option<u64>, bytes: u64, marking: f32) {
        let place = step * PLACES * 2 + place.map_or(1, |it| it * 2);
        let batch = Batch { place, bytes: bytes.try_into().expect("a step is short"), marking };
        if self.held == 0 {
            self.first = batch;
        } else {
            self.later.push_back(batch);
        }
        self.held += bytes;
    }

    #[inline]
    pub fn position(&self) -> Option<Position> {
        (self.held > 0).then(|| self.first.position())
    }

    /// Returns the bytes that are before the `head` of the queue.
    #[inline]
    pub fn due(&self, head: Position) -> u64 {
        if self.position().is_none_or(|it| it >= head) {
            return 0;
        }
        let mut bytes = self.first.before(head);
        if head / PLACES > self.first.position() / PLACES {
            bytes += self
                .later
                .iter()
                .take_while(|it| it.position() < head)
                .map(|it| it.before(head))
                .sum::<u64>();
        }
        bytes
    }

    /// Removes the bytes that are before the `head` of the queue. Returns how many those are, and how many of them
    /// had a mark when they joined.
    #[inline]
    pub fn release(&mut self, head: Position) -> (u64, f32) {
        let (held, mut marked) = (self.held, 0.0);
        while self.position().is_some_and(|it| it < head) {
            let bytes = self.first.before(head);
            self.held -= bytes;
            marked += bytes as u32 as f32 * self.first.marking;
            if bytes < self.first.bytes.into() {
                self.first.place = head * 2 + 1;
                self.first.bytes -= bytes as u32;
            } else {
                self.first = self.later.pop_front().unwrap_or_default();
            }
        }
        (held - self.held, marked)
    }

    /// Returns whether the newest bytes are beyond the limit of their `queue`, at the start of a step.
    pub fn is_over_limit(&self, queue: &QueueCell, cx: &Context<'_>) -> bool {
        if self.held == 0 || cx.net.fabric.settings.switch.queue_limit.is_none() {
            return false;
        }
        let step = self.later.back().unwrap_or(&self.first).position() / PLACES;
        step >= queue.over_limit_step.get()
            || (step + 1 == cx.step.number && queue.joined.get() > queue.room.get())
    }

    /// Has the link `before` the `queue` served, if the bytes that crossed it call for a pause. Returns
    /// whether any are beyond the queue's limit.
    pub fn ask_for_pause(
        &self,
        before: LinkId,
        class: u8,
        queue: &QueueCell,
        cx: &mut Context<'_>,
    ) -> bool {
        let (ingress, is_over_limit) =
            (cx.board.queue(before, class), self.is_over_limit(queue, cx));
        if is_over_limit {
            ingress.forced_step.set(cx.step.number);
        }
        if is_over_limit
            || cx.net.above_xoff(cx.net.link(before), ingress.charged.get(), cx.board) > 0.0
        {
            cx.list(before);
        }
        is_over_limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_leaves_with_the_marks_with_which_it_joined() {
        let mut backlog = Backlog::default();
        backlog.join(1, None, 1000, 0.0);
        backlog.join(2, None, 1000, 0.5);
        assert_eq!(backlog.release(2 * PLACES), (1000, 0.0));
        assert_eq!(backlog.release(2 * PLACES + PLACES / 2), (500, 250.0));
        assert_eq!(backlog.release(Position::MAX), (500, 250.0));
    }
}
