//! Checks that a connection's messages are delivered exactly once and in order, while their records pass.
//! The `check` crate does the same from the rows, where a run has them all.

use std::collections::VecDeque;

use fabric_model::ids::{MessageId, NodeId};
use fabric_model::record::{Ending, Posting};
use fabric_model::units::Time;
use fabric_model::workload::Message;
use serde::{Deserialize, Serialize};

/// A delivery of a message whose sender has not yet recorded its end.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Delivery {
    pub id: MessageId,
    pub sequence: u64,
    pub at: Time,
    pub host: NodeId,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct OrderCheck {
    unpaired: VecDeque<Delivery>,
    /// One more than the highest sequence number that has been delivered.
    next_delivery: u64,
    /// The same for the messages that were acknowledged.
    next_ack: u64,
    /// The same for the messages that have ended in any way.
    next_end: u64,
    /// How many messages have ended.
    pub ended: u64,
    /// How many came before those, and were checked by their sender.
    skipped: u64,
}

pub(super) const OUT_OF_TURN: &str = "deliveries that are repeated or out of order";

type Violation = Option<&'static str>;

impl OrderCheck {
    /// Starts loading the oldest delivery, or the place for the next, into the CPU cache.
    #[inline]
    pub fn prefetch(&self) {
        fabric_model::prefetch_start(self.unpaired.as_slices().0);
    }

    #[inline]
    pub fn deliver(&mut self, delivery: Delivery) -> Violation {
        let is_in_turn = delivery.sequence >= self.next_delivery;
        self.next_delivery = self.next_delivery.max(delivery.sequence.saturating_add(1));
        self.unpaired.push_back(delivery);
        (!is_in_turn).then_some(OUT_OF_TURN)
    }

    /// Skips the first so many `messages`, which their sender has checked. Returns one that has been delivered again.
    pub fn skip(&mut self, messages: u64) -> Option<MessageId> {
        (self.skipped, self.next_ack, self.next_end) = (messages, messages, messages);
        self.unpaired.iter().find(|it| it.sequence < messages).map(|it| it.id)
    }

    /// Takes the end of a message, and returns its delivery if it had one.
    #[inline]
    pub fn end(
        &mut self,
        message: &Message,
        posting: Posting,
        ending: Ending,
    ) -> (Option<Delivery>, Violation) {
        let delivery = match self.unpaired.iter().position(|it| it.id == message.id) {
            Some(0) => self.unpaired.pop_front(),
            position => position.and_then(|it| self.unpaired.remove(it)),
        };
        let (sequence, is_acked) = (posting.sequence, ending == Ending::Acked);
        let violation = match delivery {
            _ if is_acked && sequence < self.next_ack => Some("messages numbered out of turn"),
            Some(it) if it.host != message.dst => Some("deliveries to the wrong host"),
            Some(it) if it.sequence != sequence => {
                Some("deliveries under another connection or sequence")
            }
            Some(it) if it.at < posting.start => Some("deliveries before the start"),
            None if is_acked => Some("reported delivered but never received"),
            None if ending != Ending::Failed && sequence < self.next_delivery => Some("gaps"),
            _ => None,
        };
        if is_acked {
            self.next_ack = self.next_ack.max(sequence.saturating_add(1));
        }
        self.next_end = self.next_end.max(sequence.saturating_add(1));
        self.ended = self.ended.saturating_add(1);
        (delivery, violation)
    }

    /// Returns how many messages it has had, if each of them was delivered and acknowledged in turn. That number is then
    /// all that [`Self::after`] needs to go on.
    pub fn settled(&self) -> Option<u64> {
        let counts = [self.next_delivery, self.next_ack, self.ended.saturating_add(self.skipped)];
        (self.unpaired.is_empty() && counts == [self.next_end; 3]).then_some(self.next_end)
    }

    /// Returns the check of a connection that was [settled](Self::settled) after so many `messages`.
    pub fn after(messages: u64) -> Self {
        let mut check = Self { next_delivery: messages, ..Self::default() };
        check.skip(messages);
        check
    }

    /// Judges the connection once all its messages have ended.
    pub fn finish(&self) -> Violation {
        if self.ended.saturating_add(self.skipped) != self.next_end {
            Some("messages numbered out of turn")
        } else {
            (self.next_delivery > self.next_end).then_some("deliveries of unknown messages")
        }
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::{Priority, QpId, TagId};
    use fabric_model::record::Waiting;
    use fabric_model::units::Bytes;

    use super::*;

    /// Plays steps such as `d0` (message 0 is delivered), `w0` (to the wrong host), `a0` (acknowledged),
    /// `r1` (retired after one), `t2` (two were tallied), `f0` (failed) and `u0` (unfinished), and returns the first violation.
    fn first_violation(steps: &str) -> Violation {
        let mut check = OrderCheck::default();
        let found = steps.split(' ').find_map(|step| {
            let (kind, number) = step.split_at(1);
            let sequence = number.parse().unwrap();
            let (id, dst, at) = (MessageId(100 + sequence), NodeId(1), Time::ZERO);
            let ending = match kind {
                "d" => return check.deliver(Delivery { id, sequence, at, host: dst }),
                "w" => return check.deliver(Delivery { id, sequence, at, host: NodeId(2) }),
                "r" => {
                    assert_eq!(check.settled(), Some(sequence));
                    check = OrderCheck::after(sequence);
                    return None;
                }
                "t" => return check.skip(sequence).map(|_| OUT_OF_TURN),
                "a" => Ending::Acked,
                "f" => Ending::Failed,
                _ => Ending::Unfinished(Waiting::ForAck),
            };
            let message =
                Message { id, dst, bytes: Bytes(1), priority: Priority::default(), tag: TagId(0) };
            check.end(&message, Posting { start: at, qp: QpId(0), sequence }, ending).1
        });
        found.or(check.finish())
    }

    #[test]
    fn sound_histories_pass_even_with_failures() {
        for steps in ["d0 d1 a0 a1", "f0 d1 a1", "d0 f0 d1 u1 u2", "f0 d0 d1 a1", "d2 t2 u2 u3"] {
            assert_eq!(first_violation(steps), None, "{steps}");
        }
    }

    #[test]
    fn a_connection_that_was_retired_is_checked_as_before() {
        assert_eq!(first_violation("d0 a0 r1 d1 a1"), None);
        assert_eq!(first_violation("d0 a0 r1 d0"), Some(OUT_OF_TURN));
        assert_eq!(first_violation("d0 a0 r1 d2 a2"), Some("messages numbered out of turn"));
    }

    #[test]
    fn each_way_to_break_the_promise_is_found() {
        for (steps, violation) in [
            ("d0 d0 a0", "deliveries that are repeated or out of order"),
            ("d0 a0 d0", "deliveries that are repeated or out of order"),
            ("d1 d0 a0 a1", "deliveries that are repeated or out of order"),
            ("a0 d0", "reported delivered but never received"),
            ("w0 a0", "deliveries to the wrong host"),
            ("d1 u0 u1", "gaps"),
            ("d3 t2 u2 u3", "gaps"),
            ("d1 t2 u2", "deliveries that are repeated or out of order"),
            ("t2 u3", "messages numbered out of turn"),
            ("d1 a1", "messages numbered out of turn"),
            ("d0 a0 a0", "messages numbered out of turn"),
            ("d0 a0 d1", "deliveries of unknown messages"),
        ] {
            assert_eq!(first_violation(steps), Some(violation), "{steps}");
        }
    }
}
