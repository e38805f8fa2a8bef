//! The receiving half of a GPU's scale-up link.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::fair_share::FairShare;
use super::fifos::{Fifo, Fifos};
use super::{Outages, in_order, latency, prefetch_map, time_on_link};
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, QpId};
use crate::invariants::{Checked, invariant};
use crate::packet::{MessageTrailer, Receipt, TransferEvent, TransferStep};
use crate::prefetch::prefetch_table;
use crate::record::{Event, Record};
use crate::settings::QpCount;
use crate::units::{Bytes, Duration, Time};
use crate::workload::SortedQueue;

/// A connection to this GPU: its sender, and the number that the sender gave it.
pub(super) type RemoteQp = (NodeId, QpId);

/// The messages that other GPUs of the domain have begun to send to this one.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Ingress {
    /// The senders' events that are on their way here.
    pub events: SortedQueue<(Time, TransferEvent)>,
    pub events_handled: u64,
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

/// A message that has been delivered, or that its sender has given up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Report {
    at: Time,
    pub from: RemoteQp,
    pub trailer: MessageTrailer,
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

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Incoming {
    trailer: MessageTrailer,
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

    /// Returns the time of the next event or timer.
    #[inline(always)]
    pub fn next_step(&self) -> Time {
        self.events.next_time().min(self.link.next_finish())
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
        self.events.prefetch_all(bytes);
        self.link.prefetch_all(bytes);
        self.messages.prefetch_all(bytes);
        prefetch_table(&self.reports, bytes);
        prefetch_map(&self.connections, bytes);
    }

    /// Handles the events and timers before `until`, among which no outage may begin or end. Nothing else at this GPU
    /// can affect them, so the host need not have got so far.
    #[inline(never)]
    pub fn run_before(&mut self, until: Time, outages: &Outages, cx: &Context<'_>) {
        if self.next_step() < until {
            self.forget_reports_before(self.next_step() - latency(cx));
        }
        let cx = &mut Clock { now: Time::ZERO, node: cx.node, fabric: cx.fabric };
        loop {
            let finish = self.link.next_finish();
            if let Some((at, event)) = self.events.pop_first_if(|it| it.0 <= finish && it.0 < until)
            {
                cx.now = at;
                self.handle(event, outages, cx);
            } else if finish < until {
                cx.now = finish;
                let from = self.link.take_finished(finish).expect("a transfer has finished");
                self.on_received(from, cx);
            } else {
                return;
            }
        }
    }

    #[inline(always)]
    fn handle(&mut self, event: TransferEvent, outages: &Outages, cx: &Clock<'_>) {
        let from = (event.from, event.qp);
        self.events_handled += 1;
        match event.step {
            TransferStep::Begin { trailer, bytes, is_tallied } => {
                let idle = Connection { messages: Fifo::default(), state: State::Idle, is_tallied };
                let connection = self.connections.entry(from).or_insert(idle);
                if connection.state == State::Idle {
                    connection.state = if outages.separate(cx.node, from.0) {
                        State::Suspended { work_left: None }
                    } else {
                        self.link.add(cx.now, from, time_on_link(bytes, cx.fabric));
                        State::Receiving
                    };
                }
                let message = Incoming { trailer, bytes, has_ended: false };
                self.messages.push(&mut connection.messages, message);
            }
            TransferStep::End => {
                if let Some(connection) = self.connections.get_mut(&from)
                    && let Some(newest) = self.messages.newest_mut(connection.messages)
                {
                    newest.has_ended = true;
                    if connection.state == State::AwaitingSender {
                        self.deliver_oldest(from, Cause::End, cx);
                    }
                }
            }
            TransferStep::Abandon { trailer, has_begun } => {
                let was_delivered = has_begun && !self.abandon(from, event.sequence, cx);
                let cause = Cause::Abandonment { was_delivered };
                self.reports.push(Report { at: cx.now, from, trailer, cause, is_tallied: false });
            }
            TransferStep::Ack(_) => unreachable!("ACKs are for the sending half"),
        }
    }

    /// Notes that the link has had time for all of a connection's oldest message.
    #[inline(always)]
    fn on_received(&mut self, from: RemoteQp, cx: &Clock<'_>) {
        let connection = self.connections.get_mut(&from).expect("a transfer has a connection");
        connection.state = State::AwaitingSender;
        if self.messages.oldest(connection.messages).is_some_and(|it| it.has_ended) {
            self.deliver_oldest(from, Cause::Share, cx);
        }
    }

    /// Returns the message of the next report, which must be due. If that is a delivery, it is acknowledged.
    #[inline(always)]
    pub fn take_report(&mut self, cx: &mut Context<'_>) -> (MessageTrailer, Cause) {
        let Report { from: (src, qp), ref mut trailer, cause, is_tallied, .. } =
            self.reports[self.reported];
        self.reported += 1;
        let MessageTrailer { id, sequence, .. } = *trailer;
        if matches!(cause, Cause::End | Cause::Share) {
            if !is_tallied {
                cx.record(Event::Delivered { id, src, qp, sequence });
            }
            let receipt = is_tallied.then_some(Receipt { id, at: cx.now });
            cx.send_in_domain(src, qp, sequence, TransferStep::Ack(receipt));
        }
        let subscribers = std::mem::take(&mut trailer.subscribers);
        (MessageTrailer { id, sequence, subscribers }, cause)
    }

    /// Discards a message that its sender has given up, and returns false if that is too late,
    /// because it has been delivered. A sender gives up its oldest message first.
    #[cold]
    fn abandon(&mut self, from: RemoteQp, sequence: u64, cx: &Clock<'_>) -> bool {
        let oldest = self.connections.get(&from).and_then(|it| self.messages.oldest(it.messages));
        let is_undelivered = oldest.is_some_and(|it| it.trailer.sequence == sequence);
        if is_undelivered {
            self.link.remove(cx.now, from);
            self.remove_oldest(from, cx);
        }
        is_undelivered
    }

    /// Suspends the connections of which one end has gone out of service, and resumes those of which
    /// both are back.
    pub fn follow_outages(&mut self, outages: &Outages, cx: &Context<'_>) {
        for (&from, connection) in in_order(&mut self.connections) {
            match (connection.state, outages.separate(cx.node, from.0)) {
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
        for (&(src, _), connection) in &mut self.connections {
            if (crashed == own || crashed == src) && connection.state != State::Idle {
                connection.state = State::Suspended { work_left: None };
            }
        }
    }

    #[inline(always)]
    fn deliver_oldest(&mut self, from: RemoteQp, cause: Cause, cx: &Clock<'_>) {
        let (trailer, is_tallied) = self.remove_oldest(from, cx);
        self.reports.push(Report { at: cx.now, from, trailer, cause, is_tallied });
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
        for Report { at, from: (src, qp), trailer, is_tallied, .. } in self.reports {
            if is_tallied && at + latency >= cx.now {
                let event =
                    Event::Delivered { id: trailer.id, src, qp, sequence: trailer.sequence };
                cx.out.records.push(Record { at, node: cx.node, event });
            }
        }
    }

    /// Removes the oldest message of a connection that is not on the link, and starts on the next. Returns
    /// also whether it is tallied.
    #[inline(always)]
    fn remove_oldest(&mut self, from: RemoteQp, cx: &Clock<'_>) -> (MessageTrailer, bool) {
        let connection = self.connections.get_mut(&from).expect("the connection has a message");
        let is_tallied = connection.is_tallied;
        let oldest = self.messages.pop(&mut connection.messages).expect("no connection is empty");
        let subscribers = std::mem::take(&mut oldest.trailer.subscribers);
        let trailer = MessageTrailer { subscribers, ..oldest.trailer };
        match (self.messages.oldest(connection.messages), connection.state) {
            (None, _) if cx.fabric.settings.nic.qps == QpCount::PerMessage => {
                self.connections.remove(&from);
            }
            (None, _) => connection.state = State::Idle,
            (Some(_), State::Suspended { .. }) => {
                connection.state = State::Suspended { work_left: None };
            }
            (Some(next), _) => {
                self.link.add(cx.now, from, time_on_link(next.bytes, cx.fabric));
                connection.state = State::Receiving;
            }
        }
        (trailer, is_tallied)
    }

    pub fn check_invariants(&self, is_peer: impl Fn(NodeId) -> bool) -> Checked {
        invariant!(
            self.connections.iter().all(|(from, it)| is_peer(from.0)
                && self.messages.iter(it.messages).next().is_none() == (it.state == State::Idle)),
            "one of the scale-up connections to it is corrupt"
        );
        let receiving = in_order(&self.connections).filter(|(_, it)| it.state == State::Receiving);
        let mut on_link = Vec::from_iter(self.link.keys());
        on_link.sort_unstable();
        invariant!(
            receiving.map(|(&from, _)| from).eq(on_link)
                && self.events.iter().is_sorted()
                && self.reported == self.reports.len(),
            "its scale-up link is not receiving the messages that have begun"
        );
        Ok(())
    }
}
