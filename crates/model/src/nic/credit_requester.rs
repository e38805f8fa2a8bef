//! The sender's side of receiver-driven congestion control (the schemes `credit` and `rccc`):
//! telling the receiver how much a QP wants to send, and asking again if no grant comes.
//!
//! Every data packet carries the QP's current [`CreditDemand`], so a QP that is sending needs no
//! other request. A QP that has run out of credit sends a separate request packet if it wants more
//! than it has asked for, or if a grant is overdue. The receiver's side is in `grant_scheduler.rs`.

use serde::{Deserialize, Serialize};

use super::credit_account::CreditAccount;
use super::rate_limiter::BACKED_OFF_SHARE;
use super::send_queue::SendQueue;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, QpId};
use crate::packet::{CreditDemand, Kind, Packet};
use crate::schemes::CreditRules;
use crate::settings::QpTimers;
use crate::units::{Bytes, Duration, Rate, Time};

/// The wait between unanswered requests grows to at most this share of `nic.give_up_after`, so that
/// a QP asks many times before its message fails.
const MAX_TIMEOUT_SHARE: f64 = 1.0 / 16.0;

/// One QP's state for requesting credit. Offsets and sizes are in the bytes of its send queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct CreditRequester {
    /// Present under RCCC. Otherwise the QP's credit is an offset, which its scheme keeps.
    pub account: Option<CreditAccount>,
    /// Under RCCC, whether the QP has something to send of which the receiver cannot know: a new
    /// message after it had sent all the others, or a packet that was lost and not trimmed.
    has_unannounced_work: bool,
    /// How much an idle QP may send of a new message before its first grant arrives.
    speculative_bytes: Bytes,
    /// How far beyond `snd_nxt` the QP asks for credit.
    request_ahead_bytes: Bytes,
    /// How many bytes of the send queue a full packet takes.
    packet: Bytes,
    /// How long the QP needs to send one full grant at line rate.
    grant_time: Duration,
    /// The limits of `retry_timeout`.
    min_timeout: Duration,
    max_timeout: Duration,
    /// The highest offset up to which the QP has asked for credit.
    max_requested: Bytes,
    /// When the QP last sent a demand or received a grant.
    last_contact: Time,
    /// How long after `last_contact` a QP without credit repeats its request.
    timeout: Duration,
    /// The wait after a repeated request. It doubles with each repeat, and a grant resets it.
    retry_timeout: Duration,
    /// How many times the QP has repeated its request since it last received a grant.
    pub retry_count: u32,
}

/// What a QP has still to send, from which its demand is worked out.
#[derive(Clone, Copy)]
pub(super) struct Backlog<'a> {
    pub send_queue: &'a SendQueue,
    /// How many packets wait to be resent by selective repeat.
    pub lost_packets: usize,
    /// The offset in the send queue at which the credit of the `credit` scheme runs out.
    pub up_to: Bytes,
}

impl CreditRequester {
    /// Returns the state for a new QP, or `None` if the scheme does not use credit.
    pub fn new(
        line_rate: Rate,
        base_rtt: Duration,
        timers: QpTimers,
        fabric: &Fabric,
    ) -> Option<Self> {
        let granting =
            fabric.needs.granting.and_then(|_| fabric.scheme.needs(base_rtt).granting)?;
        let packet = fabric.settings.packet.payload + fabric.stream_overhead();
        let in_whole_packets =
            |span| Bytes((line_rate.bytes_in(span).ceil() as u64).next_multiple_of(packet.0));
        // Under RCCC the RTO brings a request of its own, so it need not limit this wait.
        let longest = match granting.rules {
            CreditRules::StreamOffsets => timers.rto,
            CreditRules::Rccc { .. } => timers.rto.max(granting.retry_after),
        };
        let max_timeout = timers.give_up_after.scaled(MAX_TIMEOUT_SHARE).min(longest);
        let max_timeout = max_timeout.max(Duration::from_micros(1));
        let min_timeout = granting.retry_after.min(max_timeout);
        let in_bytes = |span| Bytes(line_rate.bytes_in(span) as u64);
        let (account, speculative_bytes) = match granting.rules {
            CreditRules::StreamOffsets => (None, in_whole_packets(granting.speculative)),
            CreditRules::Rccc { .. } => {
                let account = CreditAccount::new(in_bytes(granting.ahead), packet);
                (Some(account), in_bytes(granting.speculative))
            }
        };
        Some(Self {
            account,
            has_unannounced_work: false,
            speculative_bytes,
            request_ahead_bytes: in_whole_packets(granting.ahead).max(packet),
            packet,
            grant_time: line_rate.byte_time().times(packet * granting.packets.into()),
            min_timeout,
            max_timeout,
            max_requested: Bytes::ZERO,
            last_contact: Time::ZERO,
            timeout: min_timeout,
            retry_timeout: min_timeout,
            retry_count: 0,
        })
    }

    /// Scales how much the QP asks for to another `line_rate`. It keeps the credit that it has.
    pub fn set_line_rate(
        &mut self,
        line_rate: Rate,
        base_rtt: Duration,
        timers: QpTimers,
        fabric: &Fabric,
    ) {
        let Some(new) = Self::new(line_rate, base_rtt, timers, fabric) else { return };
        self.speculative_bytes = new.speculative_bytes;
        self.request_ahead_bytes = new.request_ahead_bytes;
        self.grant_time = new.grant_time;
        if let Some((account, new)) = self.account.as_mut().zip(new.account) {
            account.take_limit_of(&new);
        }
    }

    /// Notes that a message is about to be posted to `send_queue`. An idle QP may send some of it
    /// without a grant. Returns the offset up to which it may, if its credit is an offset.
    pub fn on_post(&mut self, send_queue: &SendQueue) -> Option<Bytes> {
        let Some(account) = &mut self.account else {
            return send_queue.is_empty().then(|| send_queue.snd_nxt() + self.speculative_bytes);
        };
        if send_queue.is_empty() {
            account.start_speculating(self.speculative_bytes);
        }
        self.has_unannounced_work |= !send_queue.has_unsent();
        None
    }

    /// Notes that a packet has been lost without a trace, so that the receiver cannot know that the
    /// QP has more to send.
    pub fn on_loss(&mut self) {
        self.has_unannounced_work = true;
    }

    /// Returns the demand to put in a packet that is sent `now`, and notes that it has been sent.
    /// `sharers` is the number of QPs that are waiting for the link, including this one.
    pub fn make_demand(&mut self, backlog: Backlog<'_>, sharers: usize, now: Time) -> CreditDemand {
        let Backlog { send_queue, lost_packets, up_to } = backlog;
        self.last_contact = now;
        if let Some(account) = &self.account {
            self.has_unannounced_work = false;
            let unsent = send_queue.tail_offset() - send_queue.snd_nxt();
            return account.demand(unsent + self.packet * lost_packets as u64, sharers);
        }
        // A packet may end beyond the credit, and the next grant pays for that excess. If `snd_nxt`
        // is more than a packet beyond the credit, the bytes before it were abandoned, or were sent
        // on credit that a crash has erased, so the receiver need not grant them.
        let held = up_to.max(send_queue.snd_nxt().saturating_sub(self.packet));
        let wanted = self.wanted(send_queue);
        self.max_requested = self.max_requested.max(wanted);
        CreditDemand { held, wanted }
    }

    /// Notes a grant, in which the receiver said that the next one will come within `next_within`.
    pub fn on_grant(&mut self, next_within: Duration, timers: QpTimers, cx: &Context<'_>) {
        // However many senders the receiver serves, the QP must hear from it again before its
        // message would fail, so the wait is capped.
        let at_most = timers.give_up_after.scaled(0.5);
        self.timeout = self.min_timeout + (next_within * 2).min(at_most);
        self.last_contact = cx.now;
        self.retry_timeout = self.min_timeout;
        self.retry_count = 0;
    }

    /// Returns whether grants that come `next_within` apart hold the QP to about half its line rate
    /// or less. The receiver's estimate includes one spare grant time, which is allowed for here.
    pub fn is_grant_limited(&self, next_within: Duration) -> bool {
        next_within >= self.grant_time + self.grant_time.scaled(1.0 / BACKED_OFF_SHARE)
    }

    /// For a QP that has run out of credit, returns the demand to send in a request packet, or
    /// `None` if it has already asked for all that it wants and it is too early to ask again.
    ///
    /// Under RCCC a trimmed packet is no reason to ask at once. The receiver has seen
    /// its header, and grants to the QP unasked as soon as its link has room.
    pub fn request_if_due(&mut self, backlog: Backlog<'_>, now: Time) -> Option<CreditDemand> {
        let has_news = match self.account {
            Some(_) => self.has_unannounced_work,
            None => self.wanted(backlog.send_queue) > self.max_requested,
        };
        if !has_news {
            if now < self.next_retry() {
                return None;
            }
            self.retry_timeout = (self.retry_timeout * 2).min(self.max_timeout);
            self.timeout = self.retry_timeout;
            self.retry_count = self.retry_count.saturating_add(1);
        }
        Some(self.make_demand(backlog, 1, now))
    }

    /// Returns when a QP without credit should repeat its request.
    pub fn next_retry(&self) -> Time {
        self.last_contact + self.timeout
    }

    /// Returns the offset up to which the QP wants credit.
    fn wanted(&self, send_queue: &SendQueue) -> Bytes {
        send_queue.tail_offset().min(send_queue.snd_nxt() + self.request_ahead_bytes)
    }
}

/// Returns a request or a grant packet without its demand or offset. Both kinds have the size and
/// the priority of a CNP.
pub(super) fn control_packet(
    kind: Kind,
    dst: NodeId,
    qp: QpId,
    entropy: u16,
    cx: &Context<'_>,
) -> Packet {
    Packet {
        kind,
        src: cx.node,
        dst,
        qp,
        entropy,
        offset: Bytes::ZERO,
        stamp: 0,
        frame_bytes: cx.fabric.settings.packet.cnp.0 as u16,
        priority: cx.fabric.settings.nic.cnp_priority,
        ttl: Packet::INITIAL_TTL,
        is_marked: false,
        ack_request: false,
        coalesced: 0,
        early: [0; 4],
        is_routine: false,
        ends_message: false,
        telemetry: None,
        ext: None,
    }
}
