//! The sender's side of credit: telling the receiver what it wants, and asking again.
//!
//! Every data packet carries the [`CreditDemand`]. Only a connection that is out of credit sends a
//! request, if it wants more than it has said or if a grant is overdue.

use serde::{Deserialize, Serialize};

use super::rate_limiter::BACKED_OFF_SHARE;
use super::send_queue::SendQueue;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, QpId};
use crate::packet::{CreditDemand, Kind, Packet};
use crate::units::{Bytes, Duration, Rate, Time};

/// Unanswered requests are at most this share of `nic.give_up_after` apart.
const MAX_TIMEOUT_SHARE: f64 = 1.0 / 16.0;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct CreditRequester {
    /// What an idle connection may send unasked.
    pub speculative_bytes: Bytes,
    /// How far beyond what it has sent it asks.
    request_ahead_bytes: Bytes,
    /// What a full packet takes of the stream.
    packet: Bytes,
    /// How long a full grant takes to send.
    grant_time: Duration,
    min_timeout: Duration,
    max_timeout: Duration,
    /// The most that it has asked for.
    max_requested: Bytes,
    /// When it last told or heard anything, and how long it lets the receiver be silent.
    last_contact: Time,
    timeout: Duration,
    /// How long it will wait for an answer to its next repeated request.
    retry_timeout: Duration,
    /// How often it has asked again since it last heard anything.
    pub retry_count: u32,
}

impl CreditRequester {
    /// A new connection's, if the scheme needs credit.
    pub fn new(line_rate: Rate, fabric: &Fabric) -> Option<Self> {
        let (granting, nic) = (fabric.needs.granting?, &fabric.settings.nic);
        let packet = fabric.settings.packet.payload + fabric.stream_overhead();
        let in_whole_packets =
            |span| Bytes((line_rate.bytes_in(span).ceil() as u64).next_multiple_of(packet.0));
        let max_timeout = nic.give_up_after.scaled(MAX_TIMEOUT_SHARE).min(nic.rto);
        let max_timeout = max_timeout.max(Duration::from_micros(1));
        let min_timeout = granting.retry_after.min(max_timeout);
        Some(Self {
            speculative_bytes: in_whole_packets(granting.speculative),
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

    /// What to write in a packet that leaves `now`, having been granted `up_to`.
    pub fn make_demand(&mut self, send_queue: &SendQueue, up_to: Bytes, now: Time) -> CreditDemand {
        // The last packet may run past the credit, and the next grant pays for that. Anything
        // further was given up, or was sent on credit that has been forgotten.
        let held = up_to.max(send_queue.snd_nxt().saturating_sub(self.packet));
        let wanted = self.wanted(send_queue);
        (self.max_requested, self.last_contact) = (self.max_requested.max(wanted), now);
        CreditDemand { held, wanted }
    }

    /// Notes a grant, which promised the next within this time.
    pub fn on_grant(&mut self, next_within: Duration, cx: &Context<'_>) {
        // However long the line, it must hear from the receiver again before it would give up.
        let at_most = cx.fabric.settings.nic.give_up_after.scaled(0.5);
        self.timeout = self.min_timeout + (next_within * 2).min(at_most);
        (self.last_contact, self.retry_timeout, self.retry_count) = (cx.now, self.min_timeout, 0);
    }

    /// Whether grants this far apart hold it to about half its line rate or less. A receiver's
    /// promise has a turn to spare.
    pub fn is_grant_limited(&self, next_within: Duration) -> bool {
        next_within >= self.grant_time + self.grant_time.scaled(1.0 / BACKED_OFF_SHARE)
    }

    /// For a connection that is out of credit: what to send in a request, if one is due.
    pub fn request_if_due(
        &mut self,
        send_queue: &SendQueue,
        up_to: Bytes,
        now: Time,
    ) -> Option<CreditDemand> {
        if self.wanted(send_queue) <= self.max_requested {
            if now < self.next_retry() {
                return None;
            }
            self.retry_timeout = (self.retry_timeout * 2).min(self.max_timeout);
            self.timeout = self.retry_timeout;
            self.retry_count = self.retry_count.saturating_add(1);
        }
        Some(self.make_demand(send_queue, up_to, now))
    }

    pub fn next_retry(&self) -> Time {
        self.last_contact + self.timeout
    }

    fn wanted(&self, send_queue: &SendQueue) -> Bytes {
        send_queue.tail_offset().min(send_queue.snd_nxt() + self.request_ahead_bytes)
    }
}

/// A request or a grant with nothing in it yet. They travel as CNPs do.
pub(super) fn control_packet(
    kind: Kind,
    (dst, qp): (NodeId, QpId),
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
        telemetry: None,
        ext: None,
    }
}
