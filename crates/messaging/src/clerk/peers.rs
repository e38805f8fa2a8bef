//! What offices say to each other: letters one way, receipts the other.

use std::mem;

use serde::{Deserialize, Serialize};

use super::courier::Due;
use super::recovery::Stage;
use super::{Clerk, Effect};
use crate::ledger::{Entry, Letter, Receipt, StreamId};
use crate::limits::{self, INBOX_BYTES};
use crate::protocol::Outcome;
use crate::{Parcel, frame};

/// A parcel that was given up is tried again this much sooner than one whose receipt is late. It is
/// not tried at once, since a transport without a link may give up at once.
const SOONER_IF_GIVEN_UP: u64 = 8;

/// A parcel holds its priority and one of these.
#[derive(Serialize, Deserialize)]
enum Contents {
    Letter {
        letter: Letter,
        /// The sender will send nothing below this again, so the receiver must not wait for it.
        floor: u64,
        /// How far the receiver once said that it had got.
        confirmed: u64,
    },
    Receipt(Receipt),
    /// Asks whether every letter before this sequence number has arrived.
    Query {
        sent: u64,
    },
    /// The answer if they have not. If they have, it is a plain receipt.
    Gap(Receipt),
}

impl Clerk {
    /// A parcel has come from `src`. One that cannot be used is as good as lost.
    pub fn handle_parcel(&mut self, src: u32, bytes: &[u8], now_ns: u64) {
        if self.stage != Stage::Serving {
            return self.keep_for_later(src, bytes);
        }
        let Some(((priority, contents), _)) = frame::decode(bytes) else { return };
        let stream = StreamId { peer: src, priority };
        if !self.is_open() || self.fault_in(stream).is_some() {
            return;
        }
        match contents {
            Contents::Letter { letter, floor, confirmed } => {
                self.handle_letter(stream, letter, floor, confirmed, now_ns);
            }
            Contents::Receipt(receipt) => self.handle_receipt(stream, receipt, now_ns),
            Contents::Query { sent } => {
                let receipt = self.ledger.inbox.receipt(stream);
                let answer = if receipt.next < sent { Contents::Gap } else { Contents::Receipt };
                self.send(stream, &answer(receipt));
            }
            Contents::Gap(receipt) => {
                self.handle_receipt(stream, receipt, now_ns);
                if let Some(courier) = self.couriers.get_mut(&stream) {
                    courier.handle_gap(now_ns);
                }
            }
        }
    }

    /// More of a parcel has crossed.
    pub fn handle_movement(&mut self, ticket: u64) {
        let stream = self.tickets.get(&ticket).map(|(stream, _)| stream);
        if let Some(courier) = stream.and_then(|stream| self.couriers.get_mut(stream)) {
            courier.handle_movement();
        }
    }

    /// The transport is done with a parcel. A lost receipt is made good when its sender asks.
    pub fn handle_sent(&mut self, ticket: u64, now_ns: u64, is_acked: bool) {
        let Some((stream, sequence)) = self.tickets.remove(&ticket) else { return };
        let wait_ns = self.config.resend_after_ns / if is_acked { 1 } else { SOONER_IF_GIVEN_UP };
        let pending = self.ledger.outbox.stream(stream).letter(sequence);
        let courier = self.couriers.get_mut(&stream).expect("it stays while it has parcels out");
        courier.handle_sent(pending.map(|_| now_ns.saturating_add(wait_ns)), is_acked);
    }

    /// Why there can be no such stream, if there cannot.
    pub(super) fn fault_in(&self, StreamId { peer, priority }: StreamId) -> Option<String> {
        if peer == self.config.host {
            Some(format!("host {peer} cannot send to itself"))
        } else if !self.config.hosts.contains(&peer) {
            Some(format!("there is no host {peer}"))
        } else {
            (priority > 7).then(|| format!("there is no priority {priority}; use 0 to 7"))
        }
    }

    /// The transport has acknowledged the parcel, so dropping it would cost its sender a timeout.
    fn keep_for_later(&mut self, src: u32, bytes: &[u8]) {
        self.is_wanted = true;
        if self.early_bytes < INBOX_BYTES {
            self.early_bytes += limits::weight(bytes);
            self.early_parcels.push((src, bytes.to_vec()));
        }
    }

    fn handle_letter(
        &mut self,
        stream: StreamId,
        letter: Letter,
        floor: u64,
        confirmed: u64,
        now_ns: u64,
    ) {
        if !letter.is_sound() || !self.check_confirmed(stream, confirmed) {
            return;
        }
        let Receipt { next, chain, .. } = self.ledger.inbox.receipt(stream);
        self.receipts_owed.insert(stream);
        let follows = letter.sequence == next && letter.previous == chain;
        let follows_failures = letter.sequence > next && letter.sequence == floor;
        if (follows || follows_failures) && self.ledger.inbox.has_room() {
            self.record(Entry::Received { stream, letter, at_ns: now_ns });
        }
    }

    fn handle_receipt(&mut self, id: StreamId, receipt: Receipt, now_ns: u64) {
        if !self.check_receipt(id, receipt) {
            return;
        }
        for _ in self.ledger.outbox.stream(id).floor()..receipt.next {
            self.end_oldest(id, Outcome::Delivered, now_ns);
            self.couriers.entry(id).or_default().handle_progress();
        }
    }

    fn end_oldest(&mut self, stream: StreamId, outcome: Outcome, now_ns: u64) {
        let letter = self.ledger.outbox.stream(stream).pending[0].letter.clone();
        self.record(Entry::Ended { stream, outcome, at_ns: now_ns });
        self.tell_outcome(&letter, outcome);
    }

    pub(super) fn give_up_overdue(&mut self, now_ns: u64) {
        let mut couriers = mem::take(&mut self.couriers);
        for (&id, courier) in &mut couriers {
            while let Some(oldest) = self.ledger.outbox.stream(id).pending.front()
                && oldest.mark <= self.witnessed_mark()
                && courier.waited_ns(oldest, now_ns) >= self.config.give_up_after_ns
            {
                self.end_oldest(id, Outcome::Failed, now_ns);
            }
        }
        couriers.retain(|&id, courier| !courier.is_idle(self.ledger.outbox.stream(id)));
        self.couriers = couriers;
    }

    pub(super) fn send_receipts(&mut self) {
        for stream in mem::take(&mut self.receipts_owed) {
            self.send(stream, &Contents::Receipt(self.ledger.inbox.receipt(stream)));
        }
    }

    pub(super) fn send_letters(&mut self, now_ns: u64) {
        let mut due = Vec::new();
        for (&id, courier) in &mut self.couriers {
            let stream = self.ledger.outbox.stream(id);
            let (floor, confirmed) = (stream.floor(), stream.confirmed);
            match courier.take_due(stream, now_ns, self.config.resend_after_ns) {
                Due::Query(sent) => due.push((id, sent - 1, Contents::Query { sent })),
                Due::Letters(sequences) => due.extend(sequences.map(|sequence| {
                    let letter = stream.letter(sequence).expect("only pending letters fall due");
                    (id, sequence, Contents::Letter { letter: letter.clone(), floor, confirmed })
                })),
            }
        }
        for (id, sequence, contents) in due {
            let ticket = self.send(id, &contents);
            self.tickets.insert(ticket, (id, sequence));
        }
    }

    fn send(&mut self, StreamId { peer: dst, priority }: StreamId, contents: &Contents) -> u64 {
        self.last_ticket += 1;
        let (ticket, bytes) = (self.last_ticket, frame::encode(&(priority, contents)));
        self.hold(self.ledger.mark, Effect::Parcel(Parcel { ticket, dst, priority, bytes }));
        ticket
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clerk::stories::Desk;
    use crate::ledger::Ledger;

    #[test]
    fn a_letter_whose_key_would_put_words_in_the_nics_mouth_is_dropped() {
        let mut clerk = Desk::new(0).clerk;
        for (key, received) in [("a 0 0\nacked 9", 0), ("a", 1)] {
            let stream = StreamId { peer: 0, priority: 3 };
            let letter = Ledger::default().outbox.next_letter(1, stream, key, &vec![].into());
            let contents = Contents::Letter { letter, floor: 0, confirmed: 0 };
            clerk.handle_parcel(1, &frame::encode(&(3_u8, contents)), 0);
            assert_eq!(clerk.ledger().inbox.last_position(), received);
        }
    }
}
