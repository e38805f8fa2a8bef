//! The sender's side of credit: telling the receiver what it wants, and asking again.
//!
//! Every data packet carries the [`Demand`]. Only a connection that is out of credit sends a
//! request, if it wants more than it has said or if a grant is overdue.

use serde::{Deserialize, Serialize};

use super::stream::Stream;
use super::throttle::BACKED_OFF;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, QpId};
use crate::packet::{Demand, Kind, Packet};
use crate::units::{Bytes, Duration, Rate, Time};

/// Unanswered requests are at most this share of `nic.give_up_after` apart.
const LONGEST_WAIT: f64 = 1.0 / 16.0;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Requests {
    /// What an idle connection may send unasked.
    pub speculative: Bytes,
    /// How far beyond what it has sent it asks.
    ahead: Bytes,
    /// What a full packet takes of the stream.
    packet: Bytes,
    /// How long a full grant takes to send.
    turn: Duration,
    shortest_wait: Duration,
    longest_wait: Duration,
    /// The most that it has asked for.
    told: Bytes,
    /// When it last told or heard anything, and how long it lets the receiver be silent.
    last_contact: Time,
    patience: Duration,
    /// How long it will wait for an answer to its next repeated request.
    backoff: Duration,
    /// How often it has asked again since it last heard anything.
    pub repeats: u32,
}

impl Requests {
    /// A new connection's, if the scheme needs credit.
    pub fn new(line_rate: Rate, fabric: &Fabric) -> Option<Self> {
        let (granting, nic) = (fabric.needs.granting?, &fabric.settings.nic);
        let packet = fabric.settings.packet.payload + fabric.stream_overhead();
        let in_whole_packets =
            |span| Bytes((line_rate.bytes_in(span).ceil() as u64).next_multiple_of(packet.0));
        let longest_wait = nic.give_up_after.scaled(LONGEST_WAIT).min(nic.retransmit_timeout);
        let longest_wait = longest_wait.max(Duration::from_micros(1));
        let shortest_wait = granting.retry_after.min(longest_wait);
        Some(Self {
            speculative: in_whole_packets(granting.speculative),
            ahead: in_whole_packets(granting.ahead).max(packet),
            packet,
            turn: line_rate.byte_time().times(packet * granting.packets.into()),
            shortest_wait,
            longest_wait,
            told: Bytes::ZERO,
            last_contact: Time::ZERO,
            patience: shortest_wait,
            backoff: shortest_wait,
            repeats: 0,
        })
    }

    /// What to write in a packet that leaves `now`, having been granted `up_to`.
    pub fn tell(&mut self, stream: &Stream, up_to: Bytes, now: Time) -> Demand {
        // The last packet may run past the credit, and the next grant pays for that. Anything
        // further was given up, or was sent on credit that has been forgotten.
        let held = up_to.max(stream.sent().saturating_sub(self.packet));
        let wanted = self.wanted(stream);
        (self.told, self.last_contact) = (self.told.max(wanted), now);
        Demand { held, wanted }
    }

    /// Notes a grant, which promised the next within this time.
    pub fn hear(&mut self, next_within: Duration, cx: &Context<'_>) {
        // However long the line, it must hear from the receiver again before it would give up.
        let at_most = cx.fabric.settings.nic.give_up_after.scaled(0.5);
        self.patience = self.shortest_wait + (next_within * 2).min(at_most);
        (self.last_contact, self.backoff, self.repeats) = (cx.now, self.shortest_wait, 0);
    }

    /// Whether grants this far apart hold it to about half its line rate or less. A receiver's
    /// promise has a turn to spare.
    pub fn is_rationed(&self, next_within: Duration) -> bool {
        next_within >= self.turn + self.turn.scaled(1.0 / BACKED_OFF)
    }

    /// For a connection that is out of credit: what to send in a request, if one is due.
    pub fn request(&mut self, stream: &Stream, up_to: Bytes, now: Time) -> Option<Demand> {
        if self.wanted(stream) <= self.told {
            if now < self.next_retry() {
                return None;
            }
            self.backoff = (self.backoff * 2).min(self.longest_wait);
            self.patience = self.backoff;
            self.repeats = self.repeats.saturating_add(1);
        }
        Some(self.tell(stream, up_to, now))
    }

    pub fn next_retry(&self) -> Time {
        self.last_contact + self.patience
    }

    fn wanted(&self, stream: &Stream) -> Bytes {
        stream.end().min(stream.sent() + self.ahead)
    }
}

/// A request or a grant with nothing in it yet. They travel as CNPs do.
pub(super) fn control(
    kind: Kind,
    (dst, connection): (NodeId, QpId),
    entropy: u16,
    cx: &Context<'_>,
) -> Packet {
    Packet {
        kind,
        src: cx.node,
        dst,
        connection,
        entropy,
        offset: Bytes::ZERO,
        stamp: 0,
        frame_bytes: cx.fabric.settings.packet.cnp.0 as u16,
        priority: cx.fabric.settings.nic.cnp_priority,
        ttl: Packet::FULL_TTL,
        is_marked: false,
        telemetry: None,
        annex: None,
    }
}
