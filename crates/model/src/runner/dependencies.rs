//! Messages that depend on other messages. The workload decides what may start, and this file
//! passes it the outcomes that it waits for, whether they happen at this host or come from another as
//! out-of-band events.

use super::WorkloadRunner;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, QpId};
use crate::packet::{MessageTrailer, OutOfBandEvent};
use crate::record::{Ending, Event};
use crate::units::{Duration, Time};
use crate::workload::{CompletionStatus, Dependency, Outcome, ReadyMessage, Role, launch_of};

/// Returns whether a receiver's workload still waits for a message on which the sender has given up,
/// and which `was_delivered` or not.
pub(super) fn receiver_awaits_news(was_delivered: bool, fabric: &Fabric) -> bool {
    !was_delivered || fabric.receivers_learn_at_ack()
}

/// Records that a message starts, unless it belongs to a collective. A live fabric keeps every row, so it
/// has no use for this.
fn record_posting(&ReadyMessage { message, role, .. }: &ReadyMessage, cx: &mut Context<'_>) {
    if matches!(role, Role::Plain | Role::ForRelay { .. })
        && !cx.fabric.nics_can_restart
        && launch_of(&cx.fabric.loads, message.id).is_none()
    {
        cx.record(Event::Posted { id: message.id, dst: message.dst });
    }
}

/// Records since when a slice has been ready, or that it is cleared to send.
#[inline(always)]
fn record_waits(&ReadyMessage { message, role, .. }: &ReadyMessage, cx: &mut Context<'_>) {
    if let Role::Held { since } = role {
        if !tally_beginning(message.id, since, cx) {
            cx.record(Event::Held { id: message.id, since });
        }
    } else if let Role::ClearToSend { first, messages } = role
        && !tally_beginning(first, cx.now, cx)
    {
        cx.record(Event::Cleared { first, messages });
    }
}

/// Has the tally note that this host has worked on the slice `id` `since` then, and returns whether it did.
#[inline(always)]
fn tally_beginning(id: MessageId, since: Time, cx: &mut Context<'_>) -> bool {
    let tally = cx.out.tally.as_mut();
    tally.is_some_and(|it| it.begin((cx.now, cx.node), id, since, &cx.fabric.loads))
}

impl WorkloadRunner {
    /// Handles the delivery of a message to this host.
    #[inline(always)]
    pub(crate) fn deliver(&mut self, trailer: &MessageTrailer, cx: &mut Context<'_>) {
        if !cx.fabric.receivers_learn_at_ack() {
            self.resolve_incoming_message(trailer, CompletionStatus::Succeeded, cx);
        }
    }

    /// Handles a sender's report that it has given up on a message, which `was_delivered` or not.
    pub(super) fn on_abandonment(
        &mut self,
        trailer: &MessageTrailer,
        was_delivered: bool,
        cx: &mut Context<'_>,
    ) {
        if receiver_awaits_news(was_delivered, cx.fabric) {
            self.resolve_incoming_message(trailer, CompletionStatus::Failed, cx);
        }
    }

    /// Announces that a message to this host has been delivered or has failed. Other hosts that
    /// wait for the message get an out-of-band event, and this host starts its own messages that
    /// waited.
    #[inline(always)]
    fn resolve_incoming_message(
        &mut self,
        trailer: &MessageTrailer,
        status: CompletionStatus,
        cx: &mut Context<'_>,
    ) {
        for &host in trailer.subscribers.iter() {
            cx.send_out_of_band(
                host,
                OutOfBandEvent::DependencyResolved(Dependency::Delivered(trailer.id), status),
            );
        }
        self.complete(Outcome::of(trailer.id, status), cx);
    }

    /// Tells the workload of the `outcome` of a message to this host.
    #[inline(never)]
    pub(super) fn complete(&mut self, outcome: Outcome, cx: &mut Context<'_>) {
        let (loads, earlier) = (&cx.fabric.loads, self.due.len());
        self.workload.on_message_completed(cx.now, outcome, loads, &mut self.due);
        self.dispatch(earlier, cx);
    }

    #[inline(never)]
    pub(super) fn handle_out_of_band_event(
        &mut self,
        event: OutOfBandEvent,
        was_delivered: &mut impl FnMut(&MessageTrailer, (NodeId, QpId)) -> bool,
        cx: &mut Context<'_>,
    ) {
        self.out_of_band_events_handled += 1;
        match event {
            OutOfBandEvent::DependencyResolved(dependency, status) => {
                self.workload.on_dependency_resolved(cx.now, dependency, status)
            }
            OutOfBandEvent::UnitEnded(_) | OutOfBandEvent::Transfer(_) => {
                unreachable!("these have queues of their own")
            }
            OutOfBandEvent::MessageAbandoned(trailer, qp) => {
                let was_delivered = qp.is_some_and(|qp| was_delivered(&trailer, qp));
                self.on_abandonment(&trailer, was_delivered, cx);
            }
            OutOfBandEvent::MessageAcked(trailer) => {
                self.resolve_incoming_message(&trailer, CompletionStatus::Succeeded, cx);
            }
        }
    }

    /// Must follow every call of the workload, which has appended its messages to the `earlier` ones that
    /// were due. Records the operations of jobs that have ended, and leaves due only what is for the network.
    #[inline(always)]
    pub(super) fn dispatch(&mut self, earlier: usize, cx: &mut Context<'_>) {
        if self.workload.has_ended_operations() {
            self.record_operations(cx);
        }
        if self.due.len() > earlier {
            self.dispatch_messages(earlier, cx);
        }
    }

    #[inline(never)]
    fn record_operations(&mut self, cx: &mut Context<'_>) {
        for operation in self.workload.take_ended_operations() {
            cx.record(Event::OperationEnded(Box::new(operation)));
        }
    }

    /// Gives the scale-up domain its messages. A message that depended on a failed one fails too, without
    /// being sent, and its destination is told so out of band.
    #[inline(never)]
    fn dispatch_messages(&mut self, earlier: usize, cx: &mut Context<'_>) {
        let is_unit = |it: &ReadyMessage| !it.is_single() && (it.slices() > 1 || it.is_joined());
        if !self.is_coarse && self.due[earlier..].iter().any(is_unit) {
            self.split_due(earlier, cx);
        }
        let mut kept = earlier;
        for index in earlier..self.due.len() {
            let ready @ &ReadyMessage { message, .. } = &self.due[index];
            if let Role::ClearToSends { count: 0 } = ready.role {
                cx.announce_unit(message.dst, Duration::ZERO, ready.outcome(ready.status));
                continue;
            }
            if ready.status == CompletionStatus::Failed {
                cx.record(Event::Ended { message, posting: None, ending: Ending::Failed });
                self.endings.push(ready.outcome(CompletionStatus::Failed));
                announce_failure(ready, cx);
                continue;
            }
            record_waits(ready, cx);
            match &mut self.scale_up {
                Some(link)
                    if self.neighbours.contains(&message.dst)
                        && link.leads_to(message.dst, cx.fabric) =>
                {
                    if link.post(ready, cx) {
                        self.scale_up_timer = link.next_timer();
                    }
                }
                _ => {
                    if cx.fabric.records_postings {
                        record_posting(ready, cx);
                    }
                    if kept < index {
                        self.due.swap(kept, index);
                    }
                    kept += 1;
                }
            }
        }
        self.due.truncate(kept);
    }
}

/// Tells the destination of a `message` that its workload must stop waiting for it.
pub(super) fn announce_failure(message: &ReadyMessage, cx: &mut Context<'_>) {
    let event = match message.slices() {
        1 if !message.is_joined() => OutOfBandEvent::MessageAbandoned(trailer_of(message), None),
        _ => OutOfBandEvent::UnitEnded(message.outcome(CompletionStatus::Failed)),
    };
    cx.send_out_of_band(message.message.dst, event);
}

/// Returns what the receiver must know of a `message` that is on no QP.
pub(super) fn trailer_of(message: &ReadyMessage) -> MessageTrailer {
    let subscribers = message.subscribers.clone();
    MessageTrailer { id: message.message.id, sequence: 0, subscribers }
}
