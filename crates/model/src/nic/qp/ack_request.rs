//! The sender's part of ACK coalescing (`nic.ack_every`): which packets set the AckReq bit, and
//! when the QP can count on an ACK.
//!
//! A receiver that coalesces ACKs has no timer. It answers when enough packets have arrived, when
//! a packet asks it to, or when one arrives long after its last ACK. So a QP must ask whenever it is
//! about to stop sending, and its own timers must run only while the receiver owes it an ACK.
//! journal/071 has the measurements.

use serde::{Deserialize, Serialize};

use super::QueuePair;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::units::{Bytes, Time};

/// A QP asks for this many ACKs in each congestion window, so that the window slides and the QP
/// does not stop and wait for a whole round trip.
const MIN_ACKS_PER_WINDOW: f64 = 4.0;
/// However small its window, a QP does not for that reason ask more often than once in this many
/// packets. The packet that fills the window asks in any case.
const MIN_PACKETS_PER_REQUEST: u64 = 4;

/// What a QP remembers of the ACKs that it has asked for.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct AckRequests {
    /// The bytes of the stream for which the receiver sends an ACK without being asked.
    interval: Bytes,
    /// The end of the furthest packet that has asked for an ACK.
    requested_up_to: Bytes,
    /// When a packet last asked for an ACK.
    requested_at: Time,
}

impl AckRequests {
    /// Returns the state of a new QP, or `None` if receivers acknowledge every packet.
    pub fn new(fabric: &Fabric) -> Option<Self> {
        let interval = fabric.full_span() * u64::from(fabric.ack_interval);
        (fabric.ack_interval > 1).then(|| Self { interval, ..Self::default() })
    }

    /// Returns whether every request has been answered, and too little is `in_flight` for the
    /// receiver to send an ACK without one.
    pub fn is_deferred(&self, snd_una: Bytes, in_flight: Bytes) -> bool {
        self.requested_up_to <= snd_una && in_flight < self.interval
    }
}

impl QueuePair {
    /// Returns whether the receiver is holding back the ACK of everything in flight, and will go
    /// on doing so until more packets arrive. The QP then has no reason to expect a reply.
    #[inline(always)]
    pub(super) fn is_ack_deferred(&self) -> bool {
        self.ack_requests.as_ref().is_some_and(|requests| {
            requests.is_deferred(self.send_queue.snd_una(), self.in_flight())
        })
    }

    /// Returns whether an ACK must arrive even if the QP sends nothing more, unless a packet is
    /// lost.
    #[inline(always)]
    pub(super) fn awaits_ack(&self) -> bool {
        self.send_queue.awaits_ack() && !self.is_ack_deferred()
    }

    /// Decides whether the packet that takes `span` bytes from `offset` sets AckReq. It `is_urgent`
    /// if it ends a message or is a retransmission. The send queue and the rate limiter must already
    /// have counted that packet.
    #[inline(never)]
    pub(super) fn should_request_ack(
        &mut self,
        offset: Bytes,
        span: Bytes,
        is_urgent: bool,
        cx: &Context<'_>,
    ) -> bool {
        let is_window_full = self.rate_limiter.ready_at(self.in_flight()) == Time::NEVER;
        let must_stop = is_window_full || self.lacks_credit();
        let Some(requests) = &mut self.ack_requests else { return true };

        let end = offset + span;
        let unrequested = end.saturating_sub(requests.requested_up_to);
        let share_of_window = (self.rate_limiter.window() / MIN_ACKS_PER_WINDOW)
            .max((span * MIN_PACKETS_PER_REQUEST).as_f64());
        let must_slide_window =
            share_of_window < requests.interval.as_f64() && unrequested.as_f64() >= share_of_window;

        // A slowly paced QP must still notice a dead path.
        let silence = cx.now - requests.requested_at.max(self.snd_una_moved_at);
        let is_overdue = silence >= cx.fabric.settings.max_ack_silence();

        // The first packet asks so that the scheme has a sample of the round trip early.
        let is_first = offset == Bytes::ZERO;
        let asks = is_first || is_urgent || must_stop || must_slide_window || is_overdue;
        if asks {
            requests.requested_up_to = requests.requested_up_to.max(end);
            requests.requested_at = cx.now;
        }
        asks
    }

    /// Returns the bytes that are not known to have arrived, or under selective repeat to be lost.
    #[inline(always)]
    pub(super) fn in_flight(&self) -> Bytes {
        self.scoreboard.as_ref().map_or(self.send_queue.in_flight(), |it| it.unresolved())
    }
}
