//! The sending half of a GPU's scale-up link.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::coarse::Units;
use super::fair_share::FairShare;
use super::{Outages, in_order, time_on_link};
use crate::context::Context;
use crate::ids::{NodeId, Priority, QpId};
use crate::invariants::{Checked, invariant};
use crate::message::{ChannelKind, copy_of};
use crate::packet::{MessageTrailer, TransferStep};
use crate::record::{Ending, Event, Posting, Waiting};
use crate::runner::Endings;
use crate::settings::QpCount;
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};
use crate::workload::{CompletionStatus, Message, Outcome, ReadyMessage, Subscribers};

/// The connections on which one GPU sends to the others of its domain.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Egress {
    link: FairShare<Transfer>,
    pub units: Units,
    /// A connection that was opened for a single message is removed when that message ends.
    connections: FxHashMap<QpId, Connection>,
    /// The long-lived connection for each destination, priority and channel.
    by_destination: FxHashMap<(NodeId, Priority, u8), QpId>,
    connections_opened: u32,
    unfinished_messages: usize,
    /// When to look for messages that have been suspended for too long.
    give_up_timers: TimerQueue<QpId>,
}

/// What has a share of the link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Transfer {
    /// The current message of a connection.
    Message(QpId),
    /// The coarse unit with this index.
    Unit(u32),
}

/// The messages for one destination, which are sent one after another.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Connection {
    dst: NodeId,
    /// How long a message may be suspended, which is as long as a QP on its channel would retry.
    give_up_after: Duration,
    /// The messages that have not been acknowledged, oldest first.
    messages: VecDeque<Posted>,
    /// How many of `messages` have been sent in full. The one after those is the current message.
    sent: usize,
    /// Whether the receiver has been told that the current message has begun.
    has_begun: bool,
    next_sequence: u64,
    /// Since when one of the two ends has been out of service, if one is.
    suspended_since: Option<Time>,
    /// The work that the current message had left when it was suspended. It is `None` if the message
    /// must be sent from its first byte.
    work_left: Option<Duration>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Posted {
    message: Message,
    subscribers: Subscribers,
    posting: Posting,
}

impl Posted {
    fn trailer(&self) -> MessageTrailer {
        let subscribers = copy_of(&self.subscribers);
        MessageTrailer { id: self.message.id, sequence: self.posting.sequence, subscribers }
    }
}

impl Egress {
    pub fn is_busy(&self) -> bool {
        self.unfinished_messages > 0 || !self.units.is_empty()
    }

    pub fn is_transferring(&self) -> bool {
        !self.link.is_empty()
    }

    #[inline]
    pub fn next_timer(&self) -> Time {
        self.link.next_finish().min(self.give_up_timers.next_time())
    }

    pub fn post(&mut self, ready: &ReadyMessage, outages: &Outages, cx: &mut Context<'_>) {
        let ReadyMessage { message, channel, .. } = *ready;
        let unused = QpId::scale_up(self.connections_opened);
        let qp = match cx.fabric.settings.nic.qps {
            QpCount::PerMessage => unused,
            QpCount::PerPair(_) => *self
                .by_destination
                .entry((message.dst, message.priority, channel))
                .or_insert(unused),
        };
        self.connections_opened += u32::from(qp == unused);
        let connection = self.connections.entry(qp).or_insert_with(|| Connection {
            dst: message.dst,
            give_up_after: cx.fabric.settings.timers_of(ChannelKind::of(channel)).give_up_after,
            messages: VecDeque::with_capacity(1),
            sent: 0,
            has_begun: false,
            next_sequence: 0,
            suspended_since: outages.separate(cx.node, message.dst).then_some(cx.now),
            work_left: None,
        });
        let posting = Posting { start: cx.now, qp, sequence: connection.next_sequence };
        connection.next_sequence += 1;
        let subscribers = copy_of(&ready.subscribers);
        connection.messages.push_back(Posted { message, subscribers, posting });
        self.unfinished_messages += 1;
        if connection.suspended_since.is_some() {
            self.give_up_timers.add(cx.now + connection.give_up_after, qp);
        } else if !connection.has_begun {
            connection.send_current(&mut self.link, cx);
        }
    }

    #[inline]
    pub fn post_unit(&mut self, ready: &ReadyMessage, cx: &Context<'_>) {
        if let Some((index, work)) = self.units.add(ready, cx) {
            self.link.add(cx.now, Transfer::Unit(index), work);
        }
    }

    /// Ends the transfers whose last byte leaves now, and starts the messages behind them.
    pub fn finish_transfers(&mut self, endings: &mut Endings, cx: &mut Context<'_>) {
        while let Some(transfer) = self.link.take_finished(cx.now) {
            let qp = match transfer {
                Transfer::Message(qp) => qp,
                Transfer::Unit(index) => {
                    if let Some((next, work)) = self.units.on_sent(index, endings, cx) {
                        self.link.add(cx.now, Transfer::Unit(next), work);
                    }
                    continue;
                }
            };
            let connection = self.connections.get_mut(&qp).expect("a transfer has a connection");
            let sequence = connection.messages[connection.sent].posting.sequence;
            cx.send_in_domain(connection.dst, qp, sequence, TransferStep::End);
            connection.sent += 1;
            connection.has_begun = false;
            connection.send_current(&mut self.link, cx);
        }
    }

    /// Handles an acknowledgement. One for a message that has been given up is ignored.
    pub fn on_ack(&mut self, qp: QpId, sequence: u64, endings: &mut Endings, cx: &mut Context<'_>) {
        let is_oldest =
            |it: &Connection| it.sent > 0 && it.messages[0].posting.sequence == sequence;
        if self.connections.get(&qp).is_some_and(is_oldest) {
            cx.announce_ack(|| {
                let Connection { dst, messages, .. } = &self.connections[&qp];
                (*dst, messages[0].trailer())
            });
            self.end_oldest(qp, CompletionStatus::Succeeded, endings, cx);
        }
    }

    /// Suspends the connections of which one end has gone out of service, and resumes those of which
    /// both are back.
    pub fn follow_outages(&mut self, outages: &Outages, cx: &mut Context<'_>) {
        for (&qp, connection) in in_order(&mut self.connections) {
            let is_separated = outages.separate(cx.node, connection.dst);
            if is_separated && connection.suspended_since.is_none() {
                connection.suspended_since = Some(cx.now);
                connection.work_left = self.link.remove(cx.now, Transfer::Message(qp));
                if !connection.messages.is_empty() {
                    self.give_up_timers.add(cx.now + connection.give_up_after, qp);
                }
            } else if !is_separated && connection.suspended_since.take().is_some() {
                connection.send_current(&mut self.link, cx);
            }
        }
    }

    /// Forgets how much has been sent to or from `crashed`. Its connections must be suspended.
    pub fn lose_progress(&mut self, crashed: NodeId, own: NodeId) {
        for connection in self.connections.values_mut() {
            if crashed == own || crashed == connection.dst {
                connection.work_left = None;
            }
        }
    }

    /// Fails the messages that have been suspended for too long, and tells their receivers.
    pub fn give_up(&mut self, endings: &mut Endings, cx: &mut Context<'_>) {
        while let Some(qp) = self.give_up_timers.take_due(cx.now) {
            while let Some(connection) = self.connections.get(&qp)
                && let Some(since) = connection.suspended_since
                && let Some(oldest) = connection.messages.front()
                && oldest.posting.start.max(since) + connection.give_up_after <= cx.now
            {
                let has_begun = connection.sent > 0 || connection.has_begun;
                let step = TransferStep::Abandon { trailer: oldest.trailer(), has_begun };
                cx.send_in_domain(connection.dst, qp, oldest.posting.sequence, step);
                self.end_oldest(qp, CompletionStatus::Failed, endings, cx);
            }
        }
    }

    fn end_oldest(
        &mut self,
        qp: QpId,
        status: CompletionStatus,
        endings: &mut Endings,
        cx: &mut Context<'_>,
    ) {
        let connection = self.connections.get_mut(&qp).expect("the connection is open");
        let Posted { message, posting, .. } =
            connection.messages.pop_front().expect("it has a message");
        if connection.sent > 0 {
            connection.sent -= 1;
        } else {
            connection.has_begun = false;
            connection.work_left = None;
        }
        if cx.fabric.settings.nic.qps == QpCount::PerMessage {
            self.connections.remove(&qp);
        }
        self.unfinished_messages -= 1;
        let ending = match status {
            CompletionStatus::Succeeded => Ending::Acked,
            CompletionStatus::Failed => Ending::Failed,
        };
        cx.record(Event::Ended { message, posting: Some(posting), ending });
        endings.push(Outcome::of(message.id, status));
    }

    /// Records the messages that are still unfinished at the end of the run.
    pub fn finish(self, cx: &mut Context<'_>) {
        self.units.finish(cx);
        for posted in in_order(self.connections).flat_map(|(_, it)| it.messages) {
            let ending = Ending::Unfinished(Waiting::ForScaleUp);
            cx.record(Event::Ended {
                message: posted.message,
                posting: Some(posted.posting),
                ending,
            });
        }
    }

    pub fn check_invariants(&self, is_peer: impl Fn(NodeId) -> bool) -> Checked {
        let connections = || self.connections.values();
        invariant!(
            connections().map(|it| it.messages.len()).sum::<usize>() == self.unfinished_messages,
            "it has miscounted its scale-up messages"
        );
        invariant!(
            connections().all(|it| is_peer(it.dst) && it.sent <= it.messages.len()),
            "one of its scale-up connections is corrupt"
        );
        let sending = in_order(&self.connections)
            .filter(|(_, it)| it.suspended_since.is_none() && it.sent < it.messages.len());
        let mut on_link =
            Vec::from_iter(self.link.keys().filter(|it| matches!(it, Transfer::Message(_))));
        on_link.sort_unstable();
        invariant!(
            sending.map(|(&qp, _)| Transfer::Message(qp)).eq(on_link)
                && self.give_up_timers.is_consistent(),
            "its scale-up link is not sending the messages that are ready"
        );
        Ok(())
    }
}

impl Connection {
    /// Starts or resumes the transfer of the current message, if there is one.
    fn send_current(&mut self, link: &mut FairShare<Transfer>, cx: &mut Context<'_>) {
        let Some(current) = self.messages.get(self.sent) else { return };
        let Posting { qp, sequence, .. } = current.posting;
        let bytes = current.message.bytes;
        if !std::mem::replace(&mut self.has_begun, true) {
            let step = TransferStep::Begin { trailer: current.trailer(), bytes };
            cx.send_in_domain(self.dst, qp, sequence, step);
        }
        let work = self.work_left.take().unwrap_or_else(|| time_on_link(bytes, cx));
        link.add(cx.now, Transfer::Message(qp), work);
    }
}
