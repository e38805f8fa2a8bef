//! What endpoints say to each other: messages one way, receipts the other.

use std::mem;

use serde::{Deserialize, Serialize};

use super::retransmitter::{Due, Retransmitter};
use super::{Effect, Stage, StateMachine, WallClock};
use crate::limits::{self, INBOX_BYTES};
use crate::protocol::Outcome;
use crate::state::{Entry, Message, Receipt, StreamId};
use crate::{Datagram, DatagramKind, frame};

/// A datagram that was given up is tried again this much sooner than one whose receipt is late. It
/// is not tried at once, since a transport without a link may give up at once.
const GIVEN_UP_RETRY_DIVISOR: u64 = 8;

/// A datagram holds its priority and one of these.
#[derive(Serialize, Deserialize)]
enum Contents {
    Message {
        message: Message,
        /// The sender will send nothing below this again, so the receiver must not wait for it.
        floor: u64,
        /// How far the receiver once said that it had got.
        confirmed: u64,
    },
    Receipt(Receipt),
    /// Asks whether every message before this sequence number has arrived.
    Query {
        sent: u64,
    },
    /// The answer if they have not, and the inbox has room for them. Any other is a plain receipt.
    Gap(Receipt),
    /// A message has arrived, and its receipt waits for the receiver's disks. It confirms nothing.
    Storing,
}

impl StateMachine {
    /// The clock has skipped or hurried through time that the rest of the fabric had left behind,
    /// which must not count towards giving a message up.
    pub fn handle_clock_leap(&mut self) {
        self.retransmitters.values_mut().for_each(|it| it.patience.renew());
    }

    pub fn set_wall_clock(&mut self, wall_clock: WallClock) {
        self.wall_clock = Some(wall_clock);
    }

    pub(super) fn wall_clock(&self, now_ns: u64) -> WallClock {
        self.wall_clock.unwrap_or(WallClock { awake_ns: now_ns, unlinked_ns: 0 })
    }

    /// The transport has been replaced, and has dropped every datagram that it had.
    pub fn handle_transport_reset(&mut self, now_ns: u64) {
        for datagram_id in Vec::from_iter(self.in_transport.keys().copied()) {
            self.handle_sent(datagram_id, now_ns, false);
        }
    }

    /// A datagram has come from `src`. One that cannot be used is as good as lost.
    pub fn handle_datagram(&mut self, src: u32, bytes: &[u8], now_ns: u64) {
        if self.stage != Stage::Serving {
            return self.buffer_early_datagram(src, bytes);
        }
        let Some(((priority, contents), _)) = frame::decode(bytes) else { return };
        let stream = StreamId { peer: src, priority };
        if !self.is_open() || self.problem_with(stream).is_some() {
            return;
        }
        match contents {
            Contents::Message { message, floor, confirmed } => {
                self.handle_message(stream, message, floor, confirmed, now_ns);
            }
            Contents::Receipt(receipt) => self.handle_receipt(stream, receipt, now_ns),
            Contents::Query { sent } => {
                let receipt = self.state.inbox.receipt(stream);
                let wants_copies = receipt.next < sent && self.state.inbox.has_room();
                let answer = if wants_copies { Contents::Gap } else { Contents::Receipt };
                self.send(stream, &answer(receipt));
            }
            Contents::Storing => {
                if let Some(retransmitter) = self.retransmitters.get_mut(&stream) {
                    retransmitter.patience.renew();
                }
            }
            Contents::Gap(receipt) => {
                self.handle_receipt(stream, receipt, now_ns);
                if let Some(retransmitter) = self.retransmitters.get_mut(&stream) {
                    retransmitter.handle_gap(now_ns);
                }
            }
        }
    }

    /// More of a datagram has crossed.
    pub fn handle_send_progress(&mut self, datagram_id: u64) {
        let stream = self.in_transport.get(&datagram_id).map(|(stream, _)| stream);
        if let Some(retransmitter) = stream.and_then(|stream| self.retransmitters.get_mut(stream)) {
            retransmitter.handle_send_progress();
        }
    }

    /// The transport is done with a datagram. A lost receipt is made good when its sender asks.
    pub fn handle_sent(&mut self, datagram_id: u64, now_ns: u64, is_acked: bool) {
        let Some((stream, sequence)) = self.in_transport.remove(&datagram_id) else { return };
        let wait_ns =
            self.config.resend_after_ns / if is_acked { 1 } else { GIVEN_UP_RETRY_DIVISOR };
        let pending = self.state.outbox.stream(stream).message(sequence);
        let retransmitter =
            self.retransmitters.get_mut(&stream).expect("it stays while it has datagrams out");
        retransmitter.open_query.take_if(|id| *id == datagram_id);
        retransmitter.handle_sent(pending.map(|_| now_ns.saturating_add(wait_ns)), is_acked);
    }

    /// Why there can be no such stream, if there cannot.
    pub(super) fn problem_with(&self, StreamId { peer, priority }: StreamId) -> Option<String> {
        if peer == self.config.host {
            Some(format!("host {peer} cannot send to itself"))
        } else if !self.config.hosts.contains(&peer) {
            Some(format!("there is no host {peer}"))
        } else {
            (priority > 7).then(|| format!("there is no priority {priority}; use 0 to 7"))
        }
    }

    /// The transport has acknowledged the datagram, so dropping it would cost its sender a timeout.
    fn buffer_early_datagram(&mut self, src: u32, bytes: &[u8]) {
        self.is_needed = true;
        if self.early_bytes < INBOX_BYTES {
            self.early_bytes += limits::weight(bytes);
            self.early_datagrams.push((src, bytes.to_vec()));
            if let Some(stream) = self.stream_of_message(src, bytes) {
                self.uncommitted_arrivals.insert(stream, None);
            }
        }
    }

    /// The stream of the datagram that has come from `src`, if it holds a message.
    pub(super) fn stream_of_message(&self, src: u32, bytes: &[u8]) -> Option<StreamId> {
        let ((priority, Contents::Message { .. }), _) = frame::decode(bytes)? else { return None };
        Some(StreamId { peer: src, priority }).filter(|&it| self.problem_with(it).is_none())
    }

    fn handle_message(
        &mut self,
        stream: StreamId,
        message: Message,
        floor: u64,
        confirmed: u64,
        now_ns: u64,
    ) {
        if !message.is_valid() || !self.check_confirmed(stream, confirmed) {
            return;
        }
        let Receipt { next, chain, .. } = self.state.inbox.receipt(stream);
        self.receipts_owed.insert(stream);
        let follows = message.sequence == next && message.previous.matches(chain);
        let follows_failures = message.sequence > next && message.sequence == floor;
        if (follows || follows_failures) && self.state.inbox.has_room() {
            self.record(Entry::Received { stream, message, at_ns: now_ns });
            self.unseen.insert(self.state.inbox.last_position());
            self.uncommitted_arrivals.insert(stream, Some(self.state.lsn));
        }
    }

    fn handle_receipt(&mut self, id: StreamId, receipt: Receipt, now_ns: u64) {
        if !self.check_receipt(id, receipt) {
            return;
        }
        for _ in self.state.outbox.stream(id).floor()..receipt.next {
            self.end_oldest(id, Outcome::Delivered, now_ns);
            self.retransmitters.entry(id).or_default().handle_progress();
        }
    }

    fn end_oldest(&mut self, stream: StreamId, outcome: Outcome, now_ns: u64) {
        let message = self.state.outbox.stream(stream).pending[0].message.clone();
        self.record(Entry::Ended { stream, outcome, at_ns: now_ns });
        self.report_outcome(&message, outcome);
    }

    pub(super) fn give_up_overdue(&mut self, now_ns: u64) {
        let mut retransmitters = mem::take(&mut self.retransmitters);
        let (committed, wall) = (self.committed_lsn(), self.wall_clock(now_ns));
        for (&id, Retransmitter { patience, .. }) in &mut retransmitters {
            while patience
                .waited_ns(self.state.outbox.stream(id), committed, now_ns, wall)
                .is_some_and(|waited_ns| waited_ns >= self.config.give_up_after_ns)
            {
                self.end_oldest(id, Outcome::Failed, now_ns);
            }
        }
        retransmitters
            .retain(|&id, retransmitter| !retransmitter.is_idle(self.state.outbox.stream(id)));
        self.retransmitters = retransmitters;
    }

    pub(super) fn send_receipts(&mut self) {
        for stream in mem::take(&mut self.receipts_owed) {
            self.send(stream, &Contents::Receipt(self.state.inbox.receipt(stream)));
        }
    }

    pub(super) fn send_messages(&mut self, now_ns: u64) {
        let mut due = Vec::new();
        for (&id, retransmitter) in &mut self.retransmitters {
            let stream = self.state.outbox.stream(id);
            let (floor, confirmed) = (stream.floor(), stream.confirmed);
            match retransmitter.take_due(stream, now_ns, self.config.resend_after_ns) {
                Due::Query(sent) => due.push((id, sent - 1, Contents::Query { sent })),
                Due::Messages(sequences) => due.extend(sequences.map(|sequence| {
                    let message = stream.message(sequence).expect("only pending messages fall due");
                    (id, sequence, Contents::Message { message: message.clone(), floor, confirmed })
                })),
            }
        }
        for (id, sequence, contents) in due {
            let datagram_id = self.send(id, &contents);
            self.in_transport.insert(datagram_id, (id, sequence));
            if matches!(contents, Contents::Query { .. }) {
                self.retransmitters.entry(id).or_default().open_query = Some(datagram_id);
            }
        }
    }

    /// Tells a stream's sender at once that its message is being stored.
    pub(super) fn send_storing(&mut self, stream: StreamId) {
        self.send_after(0, stream, &Contents::Storing);
    }

    fn send(&mut self, stream: StreamId, contents: &Contents) -> u64 {
        self.send_after(self.state.lsn, stream, contents)
    }

    /// Sends a datagram once `lsn` is committed, and returns its id.
    fn send_after(&mut self, lsn: u64, stream: StreamId, contents: &Contents) -> u64 {
        let StreamId { peer: dst, priority } = stream;
        self.last_datagram_id += 1;
        let (datagram_id, bytes) = (self.last_datagram_id, frame::encode(&(priority, contents)));
        let kind = match contents {
            Contents::Message { .. } => DatagramKind::Data { priority },
            _ => DatagramKind::Control,
        };
        self.hold(lsn, Effect::Datagram(Datagram { datagram_id, dst, kind, bytes }));
        datagram_id
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::DurableState;
    use crate::state_machine::step_tests::TestEndpoint;

    #[test]
    fn a_message_whose_key_would_inject_a_reply_line_is_dropped() {
        let mut state_machine = TestEndpoint::new(0).state_machine;
        for (key, received) in [("a 0 0\nacked 9", 0), ("a", 1)] {
            let stream = StreamId { peer: 0, priority: 3 };
            let message =
                DurableState::default().outbox.next_message(1, stream, key, &vec![].into());
            let contents = Contents::Message { message, floor: 0, confirmed: 0 };
            state_machine.handle_datagram(1, &frame::encode(&(3_u8, contents)), 0);
            assert_eq!(state_machine.state().inbox.last_position(), received);
        }
    }
}
