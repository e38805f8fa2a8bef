//! The sending half of a GPU's scale-up link.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::coarse::Units;
use super::fair_share::FairShare;
use super::fifos::{Fifo, Fifos};
use super::ingress::RemoteQp;
use super::{Outages, prefetch_map, time_on_link};
use crate::context::Context;
use crate::ids::{MessageId, NodeId, Priority, QpId, TagId};
use crate::invariants::{Checked, invariant};
use crate::message::ChannelKind;
use crate::packet::{MessageTrailer, Receipt, TransferStep};
use crate::prefetch::prefetch_table;
use crate::record::{Ending, Event, Posting, Waiting};
use crate::runner::Endings;
use crate::settings::QpCount;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Duration, Time};
use crate::workload::{CompletionStatus, Message, Outcome, ReadyMessage, SortedQueue, Subscribers};

/// The connections on which one GPU sends to the others of its domain.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Egress {
    /// The ACKs that are on their way here.
    pub acks: SortedQueue<(Time, Ack)>,
    link: FairShare<Transfer>,
    pub units: Units,
    connections: Connections,
    messages: Messages,
    /// The long-lived connection for each destination, priority and channel, which are packed into one word.
    by_destination: FxHashMap<u64, QpId>,
    unfinished_messages: usize,
    /// When to look for messages that have been suspended for too long.
    give_up_timers: TimerQueue<QpId>,
}

/// A [`TransferStep::Ack`], with the other fields of its event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Ack {
    /// The receiver, and the connection to it.
    pub from: RemoteQp,
    pub sequence: u64,
    pub receipt: Option<Receipt>,
}

/// What has a share of the link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Transfer {
    /// The current message of a connection.
    Message(QpId),
    /// The coarse unit with this index.
    Unit(u32),
}

/// The open connections, in order of id. One that was opened for a single message is closed when that ends.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Connections {
    /// How many connections came before the first of `open`.
    closed: u32,
    open: VecDeque<Connection>,
}

/// The messages for one destination, which are sent one after another.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
struct Connection {
    dst: NodeId,
    priority: Priority,
    /// A message may be suspended for as long as a QP of this kind would retry.
    kind: ChannelKind,
    /// The messages that have been sent in full, and have not been acknowledged.
    sent: Fifo,
    /// The other messages. The oldest is the current one.
    unsent: Fifo,
    /// Whether the receiver has been told that the current message has begun.
    has_begun: bool,
    /// Whether its acknowledged messages go to the tally, and have no records.
    is_tallied: bool,
    next_sequence: u64,
    /// Since when one of the two ends has been out of service, or [`Time::NEVER`].
    suspended_since: Time,
    /// The work that the current message had left when it was suspended. It is `None` if the message
    /// must be sent from its first byte.
    work_left: Option<Duration>,
}

/// The unfinished messages of all connections.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Messages {
    queues: Fifos<Posted>,
    /// The subscribers of those that have any, by connection and sequence number.
    subscribers: BTreeMap<(QpId, u64), Subscribers>,
}

/// What a connection does not know of a message.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Posted {
    id: MessageId,
    bytes: Bytes,
    start: Time,
    tag: TagId,
}

impl Messages {
    /// Returns the trailer of the message `id`, which has this place on a connection.
    #[inline(always)]
    fn trailer(&self, id: MessageId, place @ (_, sequence): (QpId, u64)) -> MessageTrailer {
        let mut subscribers = Subscribers::new();
        if !self.subscribers.is_empty() {
            subscribers = self.subscribers.get(&place).cloned().unwrap_or_default();
        }
        MessageTrailer { id, sequence, subscribers }
    }
}

impl Egress {
    pub fn is_busy(&self) -> bool {
        self.unfinished_messages > 0 || !self.units.is_empty()
    }

    pub fn transfers(&self) -> usize {
        self.link.len()
    }

    #[inline]
    pub fn next_timer(&self) -> Time {
        self.link.next_finish().min(self.give_up_timers.next_time())
    }

    pub fn prefetch_tables(&self, bytes: usize) {
        self.acks.prefetch_all(bytes);
        self.link.prefetch_all(bytes);
        if !self.units.is_empty() {
            self.units.prefetch_all(bytes);
        }
        let (front, back) = self.connections.open.as_slices();
        [front, back].into_iter().for_each(|open| prefetch_table(open, bytes));
        self.messages.queues.prefetch_all(bytes);
        prefetch_map(&self.by_destination, bytes);
    }

    /// Begins to send a message, which `may_fail` if an outage has begun or will.
    pub fn post(
        &mut self,
        ready: &ReadyMessage,
        outages: &Outages,
        may_fail: bool,
        cx: &mut Context<'_>,
    ) {
        let ReadyMessage { message, channel, .. } = *ready;
        let unused = QpId::scale_up(self.connections.closed + self.connections.open.len() as u32);
        let qp = match cx.fabric.settings.nic.qps {
            QpCount::PerMessage => unused,
            QpCount::PerPair(_) => {
                let class = u16::from_be_bytes([message.priority.into(), channel]);
                let key = u64::from(message.dst.0) << u16::BITS | u64::from(class);
                *self.by_destination.entry(key).or_insert(unused)
            }
        };
        if qp == unused {
            let is_suspended = outages.separate(cx.node, message.dst);
            self.connections.open.push_back(Connection {
                dst: message.dst,
                priority: message.priority,
                kind: ChannelKind::of(channel),
                sent: Fifo::default(),
                unsent: Fifo::default(),
                has_begun: false,
                is_tallied: !may_fail
                    && ChannelKind::of(channel) == ChannelKind::NcclData
                    && cx.out.tally.as_ref().is_some_and(|it| it.takes_transfers),
                next_sequence: 0,
                suspended_since: if is_suspended { cx.now } else { Time::NEVER },
                work_left: None,
            });
        }
        let connection = self.connections.get_mut(qp).expect("the connection is open");
        if !ready.subscribers.is_empty() {
            let place = (qp, connection.next_sequence);
            self.messages.subscribers.insert(place, ready.subscribers.clone());
        }
        let Message { id, bytes, tag, .. } = message;
        let posted = Posted { id, bytes, start: cx.now, tag };
        if connection.is_suspended() {
            self.give_up_timers.add(cx.now + connection.give_up_after(cx), qp);
        } else if connection.unsent.is_empty() {
            connection.send(qp, posted, &self.messages, &mut self.link, cx);
        }
        self.messages.queues.push(&mut connection.unsent, posted);
        connection.next_sequence += 1;
        self.unfinished_messages += 1;
    }

    #[inline]
    pub fn post_unit(&mut self, ready: &ReadyMessage, cx: &Context<'_>) {
        if let Some((index, work)) = self.units.add(ready, cx) {
            self.link.add(cx.now, Transfer::Unit(index), work);
        }
    }

    /// Returns whether no timer concerns the workload, so that [`Self::catch_up`] may run them late.
    pub fn can_catch_up(&self) -> bool {
        self.units.is_empty() && self.give_up_timers.next_time() == Time::NEVER
    }

    /// Ends the transfers whose last byte leaves before `until`, each at its own time. Whether one ends before
    /// or after another joins in the same instant changes no share.
    #[inline(always)]
    pub fn catch_up(&mut self, until: Time, cx: &mut Context<'_>) {
        if self.link.next_finish() < until {
            self.finish_messages_before(until, cx);
        }
    }

    #[inline(never)]
    fn finish_messages_before(&mut self, until: Time, cx: &mut Context<'_>) {
        while self.link.next_finish() < until {
            let cx = &mut Context { now: self.link.next_finish(), out: cx.out, ..*cx };
            match self.link.take_finished(cx.now) {
                Some(Transfer::Message(qp)) => self.finish_message(qp, cx),
                _ => unreachable!("a link with units does not catch up"),
            }
        }
    }

    /// Ends the transfers whose last byte leaves now, and starts the messages behind them.
    pub fn finish_transfers(&mut self, endings: &mut Endings, cx: &mut Context<'_>) {
        while let Some(transfer) = self.link.take_finished(cx.now) {
            match transfer {
                Transfer::Message(qp) => self.finish_message(qp, cx),
                Transfer::Unit(index) => {
                    if let Some((next, work)) = self.units.on_sent(index, endings, cx) {
                        self.link.add(cx.now, Transfer::Unit(next), work);
                    }
                }
            }
        }
    }

    #[inline(always)]
    fn finish_message(&mut self, qp: QpId, cx: &mut Context<'_>) {
        let connection = self.connections.get_mut(qp).expect("a transfer has a connection");
        cx.send_in_domain(connection.dst, qp, connection.current_sequence(), TransferStep::End);
        self.messages.queues.transfer(&mut connection.unsent, &mut connection.sent);
        connection.has_begun = false;
        if !connection.unsent.is_empty() {
            connection.send_current(qp, &self.messages, &mut self.link, cx);
        }
    }

    /// Handles an acknowledgement. One for a message that has been given up is ignored.
    #[inline(never)]
    pub fn on_ack(&mut self, ack: Ack, endings: &mut Endings, cx: &mut Context<'_>) {
        let Ack { from, sequence, receipt } = ack;
        let (from, qp) = (from.host(), from.qp());
        if let Some(receipt) = receipt {
            self.on_receipt((from, qp, sequence), receipt, endings, cx);
        } else if let Some(connection) = self.connections.get_mut(qp)
            && let Some(oldest) = self.messages.queues.oldest(connection.sent)
            && connection.oldest_sequence() == sequence
        {
            cx.announce_ack(|| (connection.dst, self.messages.trailer(oldest.id, (qp, sequence))));
            self.end_oldest(qp, CompletionStatus::Succeeded, endings, cx);
        }
    }

    /// Handles the acknowledgement of a tallied message. Each delivery makes one, and none is lost or overtaken. So
    /// delivery is exactly once and in order if each is for the oldest message that its connection has sent.
    #[inline(always)]
    fn on_receipt(
        &mut self,
        (from, qp, sequence): (NodeId, QpId, u64),
        receipt: Receipt,
        endings: &mut Endings,
        cx: &mut Context<'_>,
    ) {
        let is_in_turn = self.connections.get_mut(qp).is_some_and(|connection| {
            let is_oldest = |it: &Posted| it.id == receipt.id && it.start <= receipt.at;
            (connection.dst, connection.oldest_sequence()) == (from, sequence)
                && self.messages.queues.oldest(connection.sent).is_some_and(is_oldest)
        });
        if !is_in_turn {
            return cx.record(Event::Misdelivered { id: receipt.id });
        }
        let (message, posting) = self.remove_oldest(qp, cx);
        let tally = cx.out.tally.as_mut().expect("a tally lasts for the whole run");
        tally.add(cx.node, &message, [posting.start, receipt.at, cx.now], &cx.fabric.loads);
        endings.push(Outcome::of(message.id, CompletionStatus::Succeeded));
    }

    /// Suspends the connections of which one end has gone out of service, and resumes those of which
    /// both are back.
    pub fn follow_outages(&mut self, outages: &Outages, cx: &mut Context<'_>) {
        for (qp, connection) in self.connections.ids().zip(&mut self.connections.open) {
            let is_separated = outages.separate(cx.node, connection.dst);
            if is_separated && !connection.is_suspended() {
                connection.suspended_since = cx.now;
                connection.work_left = self.link.remove(cx.now, Transfer::Message(qp));
                if !connection.is_idle() {
                    self.give_up_timers.add(cx.now + connection.give_up_after(cx), qp);
                }
            } else if !is_separated && connection.is_suspended() {
                connection.suspended_since = Time::NEVER;
                connection.send_current(qp, &self.messages, &mut self.link, cx);
            }
        }
    }

    /// Forgets how much has been sent to or from `crashed`. Its connections must be suspended.
    pub fn lose_progress(&mut self, crashed: NodeId, own: NodeId) {
        for connection in &mut self.connections.open {
            if crashed == own || crashed == connection.dst {
                connection.work_left = None;
            }
        }
    }

    /// Fails the messages that have been suspended for too long, and tells their receivers.
    pub fn give_up(&mut self, endings: &mut Endings, cx: &mut Context<'_>) {
        while let Some(qp) = self.give_up_timers.take_due(cx.now) {
            while let Some(connection) = self.connections.get_mut(qp)
                && let queues = &self.messages.queues
                && let Some(oldest) =
                    queues.oldest(connection.sent).or(queues.oldest(connection.unsent))
                && let since = oldest.start.max(connection.suspended_since)
                && since + connection.give_up_after(cx) <= cx.now
            {
                let has_begun = !connection.sent.is_empty() || connection.has_begun;
                let sequence = connection.oldest_sequence();
                let trailer = self.messages.trailer(oldest.id, (qp, sequence));
                let step = TransferStep::Abandon { trailer, has_begun };
                cx.send_in_domain(connection.dst, qp, sequence, step);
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
        let (message, posting) = self.remove_oldest(qp, cx);
        let ending = match status {
            CompletionStatus::Succeeded => Ending::Acked,
            CompletionStatus::Failed => Ending::Failed,
        };
        cx.record(Event::Ended { message, posting: Some(posting), ending });
        endings.push(Outcome::of(message.id, status));
    }

    #[inline(always)]
    fn remove_oldest(&mut self, qp: QpId, cx: &Context<'_>) -> (Message, Posting) {
        let connection = self.connections.get_mut(qp).expect("the connection is open");
        if connection.sent.is_empty() {
            self.messages.queues.transfer(&mut connection.unsent, &mut connection.sent);
            connection.has_begun = false;
            connection.work_left = None;
        }
        let sequence = connection.oldest_sequence();
        let oldest = *self.messages.queues.pop(&mut connection.sent).expect("it has a message");
        let (message, posting) = connection.describe(oldest, (qp, sequence));
        if !self.messages.subscribers.is_empty() {
            self.messages.subscribers.remove(&(qp, sequence));
        }
        if cx.fabric.settings.nic.qps == QpCount::PerMessage {
            self.connections.close_oldest_if_idle();
        }
        self.unfinished_messages -= 1;
        (message, posting)
    }

    /// Records the messages that are still unfinished at the end of the run.
    pub fn finish(mut self, cx: &mut Context<'_>) {
        std::mem::take(&mut self.units).finish(cx);
        for (qp, connection) in self.connections.ids().zip(&self.connections.open) {
            if connection.is_tallied && !connection.is_idle() {
                cx.record(Event::TalliedEarlier { qp, messages: connection.oldest_sequence() });
            }
        }
        for (message, posting) in self.unfinished() {
            let ending = Ending::Unfinished(Waiting::ForScaleUp);
            cx.record(Event::Ended { message, posting: Some(posting), ending });
        }
    }

    pub fn check_invariants(&self, is_peer: impl Fn(NodeId) -> bool) -> Checked {
        invariant!(
            self.unfinished().count() == self.unfinished_messages,
            "it has miscounted its scale-up messages"
        );
        invariant!(
            self.connections.open.iter().all(|it| is_peer(it.dst)),
            "one of its scale-up connections is corrupt"
        );
        let sending = (self.connections.ids().zip(&self.connections.open))
            .filter(|(_, it)| !it.is_suspended() && !it.unsent.is_empty());
        let mut on_link =
            Vec::from_iter(self.link.keys().filter(|it| matches!(it, Transfer::Message(_))));
        on_link.sort_unstable();
        invariant!(
            sending.map(|(qp, _)| Transfer::Message(qp)).eq(on_link)
                && self.give_up_timers.is_consistent()
                && self.acks.iter().is_sorted(),
            "its scale-up link is not sending the messages that are ready"
        );
        Ok(())
    }

    /// Iterates over the messages that have not ended, connection by connection.
    fn unfinished(&self) -> impl Iterator<Item = (Message, Posting)> {
        self.connections.ids().zip(&self.connections.open).flat_map(|(qp, connection)| {
            let fifos = [connection.sent, connection.unsent].into_iter();
            let numbered = fifos
                .flat_map(|it| self.messages.queues.iter(it))
                .zip(connection.oldest_sequence()..);
            numbered.map(move |(&posted, sequence)| connection.describe(posted, (qp, sequence)))
        })
    }
}

impl Connections {
    #[inline]
    fn get_mut(&mut self, qp: QpId) -> Option<&mut Connection> {
        self.open.get_mut(qp.index_from(QpId::scale_up(self.closed).0))
    }

    fn ids(&self) -> impl Iterator<Item = QpId> + use<> {
        (self.closed..=u32::MAX).take(self.open.len()).map(QpId::scale_up)
    }

    fn close_oldest_if_idle(&mut self) {
        while self.open.pop_front_if(|it| it.is_idle()).is_some() {
            self.closed += 1;
        }
    }
}

impl Connection {
    fn is_idle(&self) -> bool {
        self.sent.is_empty() && self.unsent.is_empty()
    }

    /// Returns the sequence number of the oldest message that has not been sent in full.
    fn current_sequence(&self) -> u64 {
        self.next_sequence - u64::from(self.unsent.len())
    }

    /// Returns the sequence number of the oldest unfinished message.
    fn oldest_sequence(&self) -> u64 {
        self.current_sequence() - u64::from(self.sent.len())
    }

    /// Returns all that is known of a message that was `posted` at this place of the connection.
    #[inline(always)]
    fn describe(&self, posted: Posted, (qp, sequence): (QpId, u64)) -> (Message, Posting) {
        let (Posted { id, bytes, start, tag }, &Self { dst, priority, .. }) = (posted, self);
        (Message { id, dst, bytes, priority, tag }, Posting { start, qp, sequence })
    }

    fn is_suspended(&self) -> bool {
        self.suspended_since != Time::NEVER
    }

    fn give_up_after(&self, cx: &Context<'_>) -> Duration {
        cx.fabric.settings.timers_of(self.kind).give_up_after
    }

    /// Starts or resumes the transfer of the current message, if there is one.
    #[inline(never)]
    fn send_current(
        &mut self,
        qp: QpId,
        messages: &Messages,
        link: &mut FairShare<Transfer>,
        cx: &mut Context<'_>,
    ) {
        if let Some(&current) = messages.queues.oldest(self.unsent) {
            self.send(qp, current, messages, link, cx);
        }
    }

    #[inline(always)]
    fn send(
        &mut self,
        qp: QpId,
        Posted { id, bytes, .. }: Posted,
        messages: &Messages,
        link: &mut FairShare<Transfer>,
        cx: &mut Context<'_>,
    ) {
        if !std::mem::replace(&mut self.has_begun, true) {
            let sequence = self.current_sequence();
            let trailer = messages.trailer(id, (qp, sequence));
            let step = TransferStep::Begin { trailer, bytes, is_tallied: self.is_tallied };
            cx.send_in_domain(self.dst, qp, sequence, step);
        }
        let work = self.work_left.take().unwrap_or_else(|| time_on_link(bytes, cx.fabric));
        link.add(cx.now, Transfer::Message(qp), work);
    }
}
