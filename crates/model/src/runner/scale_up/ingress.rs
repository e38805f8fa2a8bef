//! The receiving half of a GPU's scale-up link.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::fair_share::FairShare;
use super::fifos::{Fifo, Fifos};
use super::{Outages, in_order, latency, prefetch_map, time_on_link};
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, QpId};
use crate::invariants::{Checked, invariant};
use crate::packet::{MessageTrailer, Receipt, TransferEvent, TransferStep};
use crate::prefetch::prefetch_table;
use crate::record::{Event, Record};
use crate::settings::QpCount;
use crate::units::{Bytes, Duration, Time};
use crate::workload::{SortedQueue, Subscribers};

/// A connection to this GPU: its sender, and the number that the sender gave it. It is ordered in that way, and takes
/// one word so that it is quick to compare and to hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct RemoteQp(u64);

impl RemoteQp {
    #[inline(always)]
    pub fn new(host: NodeId, qp: QpId) -> Self {
        Self(u64::from(host.0) << u32::BITS | u64::from(qp.0))
    }

    #[inline(always)]
    pub fn host(self) -> NodeId {
        NodeId((self.0 >> u32::BITS) as u32)
    }

    #[inline(always)]
    pub fn qp(self) -> QpId {
        QpId(self.0 as u32)
    }
}

/// The messages that other GPUs of the domain have begun to send to this one.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Ingress {
    /// The senders' events that are on their way here.
    notices: SortedQueue<(Time, Notice)>,
    /// The subscribers of those messages that have any, by the connection, the sequence number and the step that
    /// has named them.
    subscribers: BTreeMap<(RemoteQp, u64, Step), Subscribers>,
    /// The connections whose oldest message is being received.
    link: FairShare<RemoteQp>,
    /// A connection that was opened for a single message has an entry only while that is undelivered.
    connections: FxHashMap<RemoteQp, Connection>,
    messages: Fifos<Incoming>,
    /// The messages that have ended, in order. The workload has been told of the first `reported`. Those are kept
    /// for the domain's latency, because a receipt that is still on its way when the run ends becomes a record.
    reports: Vec<Report>,
    reported: usize,
}

/// A [`TransferEvent`] from a sender, as plain data. The two have the same order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Notice {
    from: RemoteQp,
    sequence: u64,
    step: Step,
    id: MessageId,
    bytes: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Step {
    Begin,
    BeginTallied,
    End,
    AbandonUnbegun,
    Abandon,
}

/// A message that has been delivered, or that its sender has given up.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Report {
    at: Time,
    pub from: RemoteQp,
    pub sequence: u64,
    id: MessageId,
    pub cause: Cause,
    is_tallied: bool,
}

/// What has ended a message.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Cause {
    /// The sender's last byte.
    End,
    /// Its share of this link, which was slower than the sender.
    Share,
    Abandonment {
        was_delivered: bool,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Connection {
    /// The messages that have begun and have not been delivered, oldest first.
    messages: Fifo,
    state: State,
    is_tallied: bool,
}

/// How far a connection has got with its oldest message.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum State {
    /// It has no message.
    Idle,
    /// The message has its share of the link.
    Receiving,
    /// The link has had time for the whole message, but the sender has not yet sent it all.
    AwaitingSender,
    /// One end is out of service. `work_left` is `None` if the message must be received from its
    /// first byte.
    Suspended { work_left: Option<Duration> },
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Incoming {
    id: MessageId,
    sequence: u64,
    bytes: Bytes,
    /// Whether the sender has sent the last byte.
    has_ended: bool,
}

/// The part of a [`Context`] that the receiving half needs while it is ahead of its host.
struct Clock<'a> {
    now: Time,
    node: NodeId,
    fabric: &'a Fabric,
}

impl Ingress {
    pub fn transfers(&self) -> usize {
        self.link.len()
    }

    pub fn pending_events(&self) -> usize {
        self.notices.len()
    }

    /// Takes a sender's `event`, which is due `at` this time.
    #[inline(always)]
    pub fn add_event(&mut self, at: Time, event: TransferEvent) {
        let (from, sequence) = (RemoteQp::new(event.from, event.qp), event.sequence);
        let (step, id, bytes) = match event.step {
            TransferStep::Begin { trailer, bytes, is_tallied } => {
                self.keep_subscribers((from, sequence, Step::Begin), trailer.subscribers);
                (if is_tallied { Step::BeginTallied } else { Step::Begin }, trailer.id, bytes)
            }
            TransferStep::Abandon { trailer, has_begun } => {
                self.keep_subscribers((from, sequence, Step::Abandon), trailer.subscribers);
                let step = if has_begun { Step::Abandon } else { Step::AbandonUnbegun };
                (step, trailer.id, Bytes::ZERO)
            }
            TransferStep::End => (Step::End, MessageId(0), Bytes::ZERO),
            TransferStep::Ack(_) => unreachable!("ACKs are for the sending half"),
        };
        self.notices.add((at, Notice { from, sequence, step, id, bytes }));
    }

    #[inline(always)]
    fn keep_subscribers(&mut self, key: (RemoteQp, u64, Step), subscribers: Subscribers) {
        if !subscribers.is_empty() {
            std::hint::cold_path();
            self.subscribers.insert(key, subscribers);
        }
    }

    /// Returns the time of the next event or timer.
    #[inline(always)]
    pub fn next_step(&self) -> Time {
        self.notices.next_time().min(self.link.next_finish())
    }

    /// Returns when the workload must next be told of a message.
    #[inline(always)]
    pub fn next_report(&self) -> Time {
        self.reports.get(self.reported).map_or(Time::NEVER, |it| it.at)
    }

    #[inline(always)]
    pub fn due_report(&self, now: Time) -> Option<&Report> {
        self.reports.get(self.reported).filter(|it| it.at <= now)
    }

    pub fn prefetch_tables(&self, bytes: usize) {
        self.notices.prefetch_all(bytes);
        self.link.prefetch_all(bytes);
        self.messages.prefetch_all(bytes);
        prefetch_table(&self.reports, bytes);
        prefetch_map(&self.connections, bytes);
    }

    /// Handles the events and timers before `until`, among which no outage may begin or end. Nothing else at this GPU
    /// can affect them, so the host need not have got so far. Returns the number of the events.
    #[inline(never)]
    pub fn run_before(&mut self, until: Time, outages: &Outages, cx: &Context<'_>) -> u64 {
        if self.next_step() >= until {
            return 0;
        }
        self.forget_reports_before(self.next_step() - latency(cx));
        let pending = self.notices.len();
        let cx = &mut Clock { now: Time::ZERO, node: cx.node, fabric: cx.fabric };
        loop {
            let finish = self.link.next_finish();
            let is_next = |&(at, _): &(Time, Notice)| at <= finish && at < until;
            if let Some((at, notice)) = self.notices.pop_first_if(is_next) {
                cx.now = at;
                match notice.step {
                    Step::Begin | Step::BeginTallied => self.begin(notice, outages, cx),
                    Step::End => self.finish_part(notice.from, Cause::End, cx),
                    Step::AbandonUnbegun | Step::Abandon => self.abandon(notice, cx),
                }
            } else if finish < until {
                cx.now = finish;
                let from = self.link.take_finished(finish).expect("a transfer has finished");
                self.finish_part(from, Cause::Share, cx);
            } else {
                return (pending - self.notices.len()) as u64;
            }
        }
    }

    #[inline(always)]
    fn begin(&mut self, notice: Notice, outages: &Outages, cx: &Clock<'_>) {
        let Notice { from, sequence, step, id, bytes } = notice;
        let is_tallied = step == Step::BeginTallied;
        let idle = Connection { messages: Fifo::default(), state: State::Idle, is_tallied };
        let connection = self.connections.entry(from).or_insert(idle);
        if matches!(connection.state, State::Idle) {
            connection.state = if outages.separate(cx.node, from.host()) {
                State::Suspended { work_left: None }
            } else {
                self.link.add(cx.now, from, time_on_link(bytes, cx.fabric));
                State::Receiving
            };
        }
        let message = Incoming { id, sequence, bytes, has_ended: false };
        self.messages.push(&mut connection.messages, message);
    }

    /// Notes that the sender has sent all of a connection's newest message, or that this link has had time for all
    /// of its oldest. The oldest is delivered once both have happened.
    #[inline(always)]
    fn finish_part(&mut self, from: RemoteQp, cause: Cause, cx: &Clock<'_>) {
        let Some(connection) = self.connections.get_mut(&from) else { return };
        let is_delivered = if matches!(cause, Cause::End) {
            let Some(newest) = self.messages.newest_mut(connection.messages) else { return };
            newest.has_ended = true;
            matches!(connection.state, State::AwaitingSender)
        } else {
            connection.state = State::AwaitingSender;
            self.messages.oldest(connection.messages).is_some_and(|it| it.has_ended)
        };
        if is_delivered {
            let Incoming { id, sequence, .. } =
                connection.remove_oldest(from, &mut self.messages, &mut self.link, cx);
            let (at, is_tallied) = (cx.now, connection.is_tallied);
            self.reports.push(Report { at, from, sequence, id, cause, is_tallied });
            self.close_if_done(from, cx);
        }
    }

    /// Discards a message that its sender has given up, unless it has been delivered. A sender gives up its oldest
    /// message first.
    #[cold]
    fn abandon(&mut self, Notice { from, sequence, step, id, .. }: Notice, cx: &Clock<'_>) {
        let mut was_delivered = step == Step::Abandon;
        if let Some(connection) = self.connections.get_mut(&from).filter(|_| was_delivered)
            && self.messages.oldest(connection.messages).is_some_and(|it| it.sequence == sequence)
        {
            was_delivered = false;
            self.link.remove(cx.now, from);
            connection.remove_oldest(from, &mut self.messages, &mut self.link, cx);
            self.subscribers.remove(&(from, sequence, Step::Begin));
            self.close_if_done(from, cx);
        }
        let cause = Cause::Abandonment { was_delivered };
        self.reports.push(Report { at: cx.now, from, sequence, id, cause, is_tallied: false });
    }

    /// Forgets a connection that was opened for a single message, which has ended.
    #[inline(always)]
    fn close_if_done(&mut self, from: RemoteQp, cx: &Clock<'_>) {
        if matches!(cx.fabric.settings.nic.qps, QpCount::PerMessage)
            && self.connections[&from].state == State::Idle
        {
            self.connections.remove(&from);
        }
    }

    /// Returns the message of the next report, which must be due. If that is a delivery, it is acknowledged.
    #[inline(always)]
    pub fn take_report(&mut self, cx: &mut Context<'_>) -> (MessageTrailer, Cause) {
        let Report { from, sequence, id, cause, is_tallied, .. } = self.reports[self.reported];
        self.reported += 1;
        let is_delivery = matches!(cause, Cause::End | Cause::Share);
        if is_delivery {
            let (src, qp) = (from.host(), from.qp());
            if !is_tallied {
                cx.record(Event::Delivered { id, src, qp, sequence });
            }
            let receipt = is_tallied.then_some(Receipt { id, at: cx.now });
            cx.send_in_domain(src, qp, sequence, TransferStep::Ack(receipt));
        }
        let mut subscribers = Subscribers::new();
        if !self.subscribers.is_empty() {
            let step = if is_delivery { Step::Begin } else { Step::Abandon };
            subscribers = self.subscribers.remove(&(from, sequence, step)).unwrap_or_default();
        }
        (MessageTrailer { id, sequence, subscribers }, cause)
    }

    /// Suspends the connections of which one end has gone out of service, and resumes those of which
    /// both are back.
    pub fn follow_outages(&mut self, outages: &Outages, cx: &Context<'_>) {
        for (&from, connection) in in_order(&mut self.connections) {
            match (connection.state, outages.separate(cx.node, from.host())) {
                (State::Receiving | State::AwaitingSender, true) => {
                    let work_left = self.link.remove(cx.now, from).or(Some(Duration::ZERO));
                    connection.state = State::Suspended { work_left };
                }
                (State::Suspended { work_left }, false) => {
                    let oldest = self.messages.oldest(connection.messages);
                    let whole =
                        time_on_link(oldest.expect("no connection is empty").bytes, cx.fabric);
                    self.link.add(cx.now, from, work_left.unwrap_or(whole));
                    connection.state = State::Receiving;
                }
                _ => {}
            }
        }
    }

    /// Forgets how much has been received from or by `crashed`. Its connections must be suspended.
    pub fn lose_progress(&mut self, crashed: NodeId, own: NodeId) {
        for (from, connection) in &mut self.connections {
            if (crashed == own || crashed == from.host()) && connection.state != State::Idle {
                connection.state = State::Suspended { work_left: None };
            }
        }
    }

    /// Drops the reports that the workload has had before this `time`, if they are at least half of all.
    #[inline(always)]
    fn forget_reports_before(&mut self, time: Time) {
        let old = self.reports[..self.reported].iter().take_while(|it| it.at < time);
        if self.reports.get(self.reports.len() / 2).is_some_and(|it| it.at < time) {
            self.reported -= self.reports.drain(..old.count()).len();
        }
    }

    /// Records the deliveries of which the senders have not heard by the end of the run.
    pub fn finish(self, cx: &mut Context<'_>) {
        let latency = latency(cx);
        for Report { at, from, sequence, id, is_tallied, .. } in self.reports {
            if is_tallied && at + latency >= cx.now {
                let event = Event::Delivered { id, src: from.host(), qp: from.qp(), sequence };
                cx.out.records.push(Record { at, node: cx.node, event });
            }
        }
    }

    pub fn check_invariants(&self, is_peer: impl Fn(NodeId) -> bool) -> Checked {
        invariant!(
            self.connections.iter().all(|(from, it)| is_peer(from.host())
                && self.messages.iter(it.messages).next().is_none() == (it.state == State::Idle)),
            "one of the scale-up connections to it is corrupt"
        );
        let receiving = in_order(&self.connections).filter(|(_, it)| it.state == State::Receiving);
        let mut on_link = Vec::from_iter(self.link.keys());
        on_link.sort_unstable();
        invariant!(
            receiving.map(|(&from, _)| from).eq(on_link)
                && self.notices.iter().is_sorted()
                && self.reported == self.reports.len(),
            "its scale-up link is not receiving the messages that have begun"
        );
        Ok(())
    }
}

impl Connection {
    /// Removes the oldest message, which must not be on the `link`, and starts on the next.
    #[inline(always)]
    fn remove_oldest(
        &mut self,
        from: RemoteQp,
        messages: &mut Fifos<Incoming>,
        link: &mut FairShare<RemoteQp>,
        cx: &Clock<'_>,
    ) -> Incoming {
        let oldest = *messages.pop(&mut self.messages).expect("the connection has a message");
        self.state = match (messages.oldest(self.messages), self.state) {
            (None, _) => State::Idle,
            (Some(_), State::Suspended { .. }) => State::Suspended { work_left: None },
            (Some(next), _) => {
                link.add(cx.now, from, time_on_link(next.bytes, cx.fabric));
                State::Receiving
            }
        };
        oldest
    }
}
