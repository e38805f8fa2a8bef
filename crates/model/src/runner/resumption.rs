//! How a host that replaces another takes up its predecessor's workload.
//!
//! A workload depends only on the time, and on which messages have arrived and have ended. So the
//! predecessor's records are enough to bring a fresh one to where it was. The messages that it had
//! released, and that have no record of an end, are posted again. Their receivers may have some of
//! them already, and acknowledge those without delivering them twice.
//!
//! Until it has those records, the NIC carries only work requests. It discards the last packet of
//! any other message, and answers that it is not ready. The sender resends that packet as it would
//! a lost one, and each such answer gives it the whole of `nic.give_up_after` again.

use std::collections::{BTreeMap, BTreeSet};

use super::WorkloadRunner;
use crate::context::Context;
use crate::ids::{MessageId, NodeId};
use crate::record::{Ending, Event, Record};
use crate::units::Time;
use crate::workload::{CompletionStatus, Outcome, Workload};

/// What the workload is told of a message.
#[derive(Clone, Copy)]
enum Replayed {
    Received(MessageId, CompletionStatus),
    Ended(MessageId, CompletionStatus),
}

/// The outcomes that the workload has yet to be told, by time and then in the order of adding.
#[derive(Default)]
struct Replay {
    queue: BTreeMap<(Time, u64), Replayed>,
    added: u64,
}

impl Replay {
    fn add(&mut self, at: Time, outcome: Replayed) {
        self.added += 1;
        self.queue.insert((at, self.added), outcome);
    }

    fn take_due(&mut self, by: Time) -> Option<(Time, Replayed)> {
        let ((at, _), outcome) =
            self.queue.first_entry().filter(|it| it.key().0 <= by)?.remove_entry();
        Some((at, outcome))
    }
}

impl Record {
    /// Returns the message, if this is a sender's record that one to `host` has failed.
    pub fn failed_message_to(&self, host: NodeId) -> Option<MessageId> {
        match self.event {
            Event::Ended { message, ending: Ending::Failed, .. } if message.dst == host => {
                Some(message.id)
            }
            _ => None,
        }
    }
}

impl WorkloadRunner {
    /// See [`crate::Node::learn_failure`].
    pub(crate) fn learn_failure(&mut self, id: MessageId, cx: &mut Context<'_>) {
        self.complete(Outcome::of(id, CompletionStatus::Failed), cx);
    }

    /// See [`crate::Node::resume`].
    pub(crate) fn resume(
        &mut self,
        mut workload: Workload,
        history: &[Record],
        cx: &mut Context<'_>,
    ) -> Vec<(MessageId, Time)> {
        let mut outcomes = Replay::default();
        let (mut endings, mut ended_operations) = (BTreeMap::new(), BTreeSet::new());
        let mut received = BTreeSet::new();
        for record in history {
            let at = record.at.min(cx.now);
            if let Some(id) = record.failed_message_to(cx.node)
                && received.insert(id)
            {
                outcomes.add(at, Replayed::Received(id, CompletionStatus::Failed));
            }
            match &record.event {
                &Event::Delivered { id, .. } if received.insert(id) => {
                    outcomes.add(at, Replayed::Received(id, CompletionStatus::Succeeded));
                }
                Event::Ended { message, ending: Ending::Acked, .. } => {
                    endings.insert(message.id, (at, CompletionStatus::Succeeded));
                }
                Event::Ended { message, ending: Ending::Failed, .. } => {
                    endings.insert(message.id, (at, CompletionStatus::Failed));
                }
                Event::OperationEnded(it) if !matches!(it.ending, Ending::Unfinished(_)) => {
                    ended_operations.insert(it.key());
                }
                _ => {}
            }
        }

        let (loads, mut unended, mut starts) = (&cx.fabric.loads, Vec::new(), Vec::new());
        loop {
            let (next_start, mut due) = (workload.next_start(), Vec::new());
            let now = match outcomes.take_due(next_start) {
                Some((at, Replayed::Received(id, status))) => {
                    workload.on_message_completed(at, Outcome::of(id, status), loads, &mut due);
                    at
                }
                Some((at, Replayed::Ended(id, status))) => {
                    workload.on_message_acked(at, Outcome::of(id, status), loads, &mut due);
                    at
                }
                None if next_start <= cx.now => {
                    workload.take_due(next_start, loads, &mut due);
                    next_start
                }
                None => break,
            };
            for ready in due {
                let id = ready.message.id;
                if let Some(&(at, status)) = endings.get(&id) {
                    outcomes.add(at.max(now), Replayed::Ended(id, status));
                } else {
                    starts.push((id, now));
                    unended.push(ready);
                }
            }
        }
        for operation in workload.take_ended_operations() {
            if !ended_operations.contains(&operation.key()) {
                cx.record(Event::OperationEnded(Box::new(operation)));
            }
        }
        self.workload = workload;
        let earlier = self.due.len();
        self.due.append(&mut unended);
        self.dispatch(earlier, cx);
        starts
    }
}
