//! Decides when a stream's messages are sent and retransmitted, by go-back-N.
//!
//! The transport keeps order unless something has failed, so a receiver takes only the message that
//! it expects, and a sender whose message is lost goes back to its oldest.
//!
//! A receipt can be late without any loss, if it waits in a queue or for the receiver's backups. So
//! a sender that hears nothing first sends a small query, and goes back only if the answer says
//! that a message is missing, or if the transport has given a datagram up.

use std::mem;
use std::ops::Range;

use super::patience::Patience;
use crate::limits::{self, WINDOW_BYTES};
use crate::state::Stream;

/// What a stream is to hand to the transport.
pub enum Due {
    /// The messages with these sequence numbers.
    Messages(Range<u64>),
    /// A query whether all messages before this sequence number have arrived.
    Query(u64),
}

#[derive(Debug, Default)]
pub struct Retransmitter {
    /// The first sequence number not sent since it last went back.
    next: u64,
    /// Datagrams that the transport is not done with.
    in_transport: usize,
    /// When a receipt is overdue.
    deadline_ns: Option<u64>,
    /// Whether a message is known or likely to be lost, so that there is no point in a query.
    has_lost: bool,
    pub patience: Patience,
    /// Whether the receiver has been queried, and has since neither confirmed a message nor asked
    /// for one again.
    is_owed_a_receipt: bool,
    /// The sequence number in the last query.
    queried: u64,
    /// The id of that query's datagram, until the transport is done with it.
    pub open_query: Option<u64>,
}

impl Retransmitter {
    pub fn is_idle(&self, stream: &Stream) -> bool {
        self.in_transport == 0 && stream.pending.is_empty()
    }

    /// The transport is done with a datagram. If its message is still pending, that needs a receipt
    /// by `deadline_ns`.
    pub fn handle_sent(&mut self, deadline_ns: Option<u64>, is_acked: bool) {
        self.has_lost |= !is_acked && deadline_ns.is_some();
        self.in_transport -= 1;
        self.deadline_ns = self.deadline_ns.into_iter().chain(deadline_ns).min();
    }

    /// The receiver has answered a query, and has room for an earlier message that it lacks.
    pub fn handle_gap(&mut self, now_ns: u64) {
        self.has_lost = true;
        self.is_owed_a_receipt = false;
        self.deadline_ns = Some(now_ns);
    }

    /// A message was confirmed, so the next is given its time afresh.
    pub fn handle_progress(&mut self) {
        self.patience.renew();
        self.deadline_ns = None;
        self.is_owed_a_receipt = false;
    }

    /// A message that is slow to cross is not stuck. But queries and later messages could go on
    /// crossing for ever to a receiver that will not take it.
    pub fn handle_send_progress(&mut self) {
        if !self.is_owed_a_receipt {
            self.patience.renew();
        }
    }

    /// What to hand to the transport now.
    pub fn take_due(&mut self, stream: &Stream, now_ns: u64, resend_after_ns: u64) -> Due {
        if self.deadline_ns.is_some_and(|at_ns| at_ns <= now_ns) {
            // Copies must not pile up behind a transport that is merely slow.
            if self.in_transport > 0 {
                return self.repeat_query(stream);
            }
            self.deadline_ns = None;
            self.is_owed_a_receipt = !mem::take(&mut self.has_lost) && self.next > stream.floor();
            if self.is_owed_a_receipt {
                self.in_transport += 1;
                self.queried = self.next;
                return Due::Query(self.queried);
            }
            self.next = 0;
        }
        if self.next <= stream.floor() {
            // All that was sent has ended. Messages that failed may still clog the transport.
            if self.in_transport > 0 && stream.confirmed < stream.floor() {
                return Due::Messages(0..0);
            }
            self.deadline_ns = None;
            self.has_lost = false;
            self.is_owed_a_receipt = false;
            self.next = stream.floor();
        }
        let mut weight = 0;
        let window = stream.pending.iter().take_while(|pending| {
            let has_room = weight < WINDOW_BYTES;
            weight += limits::weight(&pending.message.payload);
            has_room
        });
        let due = self.next..stream.floor() + window.count() as u64;
        self.next = due.end;
        self.in_transport += due.clone().count();
        if self.in_transport == 0 {
            self.deadline_ns.get_or_insert(now_ns.saturating_add(resend_after_ns));
        }
        Due::Messages(due)
    }

    /// A later message may take long to cross, and its progress does not count while a receipt is owed. So the
    /// receiver is asked again meanwhile, about the messages that the transport was done with at the last query.
    /// Queries go one at a time, since the time for which a disk holds one up does not count.
    fn repeat_query(&mut self, stream: &Stream) -> Due {
        self.is_owed_a_receipt &= self.queried > stream.floor();
        if !self.is_owed_a_receipt || self.open_query.is_some() {
            return Due::Messages(0..0);
        }
        self.deadline_ns = None;
        self.in_transport += 1;
        Due::Query(self.queried)
    }
}
