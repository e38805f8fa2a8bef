//! The receiving half of a GPU's scale-up link.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::fair_share::FairShare;
use super::fifos::{Fifo, Fifos};
use super::{Outages, in_order, latency, prefetch_map, time_on_link};
use crate::context::Context;
use crate::ids::{NodeId, QpId};
use crate::invariants::{Checked, invariant};
use crate::packet::{MessageTrailer, Receipt, TransferStep};
use crate::prefetch::prefetch_table;
use crate::record::{Event, Record};
use crate::settings::QpCount;
use crate::units::{Bytes, Duration, Time};

/// A connection to this GPU: its sender, and the number that the sender gave it.
pub(super) type RemoteQp = (NodeId, QpId);

/// The messages that other GPUs of the domain have begun to send to this one.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Ingress {
    /// The connections whose oldest message is being received.
    link: FairShare<RemoteQp>,
    /// A connection that was opened for a single message has an entry only while that is undelivered.
    connections: FxHashMap<RemoteQp, Connection>,
    messages: Fifos<Incoming>,
    /// The latest receipts, with their connections and sequence numbers. Those that are still on their way when
    /// the run ends become records.
    receipts: VecDeque<(Receipt, RemoteQp, u64)>,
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

impl Ingress {
    pub fn transfers(&self) -> usize {
        self.link.len()
    }

    #[inline]
    pub fn next_timer(&self) -> Time {
        self.link.next_finish()
    }

    pub fn prefetch_tables(&self, bytes: usize) {
        self.link.prefetch_all(bytes);
        self.messages.prefetch_all(bytes);
        prefetch_table(self.receipts.as_slices().0, bytes);
        prefetch_map(&self.connections, bytes);
    }

    pub fn begin(
        &mut self,
        from: RemoteQp,
        trailer: MessageTrailer,
        bytes: Bytes,
        is_tallied: bool,
        outages: &Outages,
        cx: &Context<'_>,
    ) {
        let idle = Connection { messages: Fifo::default(), state: State::Idle, is_tallied };
        let connection = self.connections.entry(from).or_insert(idle);
        if connection.state == State::Idle {
            connection.state = if outages.separate(cx.node, from.0) {
                State::Suspended { work_left: None }
            } else {
                self.link.add(cx.now, from, time_on_link(bytes, cx));
                State::Receiving
            };
        }
        self.messages.push(&mut connection.messages, Incoming { trailer, bytes, has_ended: false });
    }

    /// Notes that the newest message of a connection has been sent in full, and returns it if it is
    /// thereby delivered.
    pub fn end(&mut self, from: RemoteQp, cx: &mut Context<'_>) -> Option<MessageTrailer> {
        let connection = self.connections.get_mut(&from)?;
        self.messages.newest_mut(connection.messages)?.has_ended = true;
        (connection.state == State::AwaitingSender).then(|| self.deliver_oldest(from, cx))
    }

    /// Returns a message that is delivered now, because the link has had time for all of it.
    pub fn take_delivered(&mut self, cx: &mut Context<'_>) -> Option<MessageTrailer> {
        while let Some(from) = self.link.take_finished(cx.now) {
            let connection = self.connections.get_mut(&from).expect("a transfer has a connection");
            connection.state = State::AwaitingSender;
            if self.messages.oldest(connection.messages)?.has_ended {
                return Some(self.deliver_oldest(from, cx));
            }
        }
        None
    }

    /// Discards a message that its sender has given up, and returns false if that is too late,
    /// because it has been delivered. A sender gives up its oldest message first.
    pub fn abandon(&mut self, from: RemoteQp, sequence: u64, cx: &Context<'_>) -> bool {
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
                    let whole = time_on_link(oldest.expect("no connection is empty").bytes, cx);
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

    fn deliver_oldest(
        &mut self,
        from @ (src, qp): RemoteQp,
        cx: &mut Context<'_>,
    ) -> MessageTrailer {
        let (trailer @ MessageTrailer { id, sequence, .. }, is_tallied) =
            self.remove_oldest(from, cx);
        let receipt = is_tallied.then_some(Receipt { id, at: cx.now });
        if let Some(receipt) = receipt {
            self.forget_arrived_receipts(cx);
            self.receipts.push_back((receipt, from, sequence));
        } else {
            cx.record(Event::Delivered { id, src, qp, sequence });
        }
        cx.send_in_domain(src, qp, sequence, TransferStep::Ack(receipt));
        trailer
    }

    fn forget_arrived_receipts(&mut self, cx: &Context<'_>) {
        while self.receipts.pop_front_if(|it| it.0.at + latency(cx) < cx.now).is_some() {}
    }

    /// Records the deliveries of which the senders have not heard by the end of the run.
    pub fn finish(mut self, cx: &mut Context<'_>) {
        self.forget_arrived_receipts(cx);
        for (Receipt { id, at }, (src, qp), sequence) in self.receipts {
            let event = Event::Delivered { id, src, qp, sequence };
            cx.out.records.push(Record { at, node: cx.node, event });
        }
    }

    /// Removes the oldest message of a connection that is not on the link, and starts on the next. Returns
    /// also whether it is tallied.
    fn remove_oldest(&mut self, from: RemoteQp, cx: &Context<'_>) -> (MessageTrailer, bool) {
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
                self.link.add(cx.now, from, time_on_link(next.bytes, cx));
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
            receiving.map(|(&from, _)| from).eq(on_link),
            "its scale-up link is not receiving the messages that have begun"
        );
        Ok(())
    }
}
