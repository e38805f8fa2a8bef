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
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct AckRequests {
    /// The end of the furthest packet that has asked for an ACK.
    requested_up_to: Bytes,
    /// When a packet last asked for an ACK.
    requested_at: Time,
}

/// Returns the bytes of a stream for which the receiver sends an ACK without being asked.
#[inline(always)]
fn ack_interval(fabric: &Fabric) -> Bytes {
    Bytes(fabric.full_span().0 * u64::from(fabric.ack_interval))
}

impl QueuePair {
    /// Returns whether the receiver is holding back the ACK of the bytes `in_flight`, and will go
    /// on doing so until more packets arrive. The QP then has no reason to expect a reply.
    #[inline(always)]
    pub(super) fn is_ack_deferred(&self, in_flight: Bytes, fabric: &Fabric) -> bool {
        fabric.ack_interval > 1
            && (self.ack_requests.requested_up_to <= self.send_queue.snd_una())
                & (in_flight < ack_interval(fabric))
    }

    /// Returns how many more bytes may be sent under go-back-N while [`Self::is_ack_deferred`].
    pub(super) fn bytes_until_ack_is_owed(&self, fabric: &Fabric) -> Bytes {
        let in_flight = self.send_queue.in_flight();
        if self.is_ack_deferred(in_flight, fabric) {
            ack_interval(fabric) - in_flight
        } else {
            Bytes::ZERO
        }
    }

    /// Returns whether an ACK must arrive even if the QP sends nothing more, unless a packet is
    /// lost.
    #[inline(always)]
    pub(super) fn awaits_ack(&self, fabric: &Fabric) -> bool {
        self.send_queue.awaits_ack() && !self.is_ack_deferred(self.in_flight::<true>(), fabric)
    }

    /// Decides whether the packet that takes `span` bytes from `offset` sets AckReq, if receivers coalesce ACKs. It
    /// `is_urgent` if it ends a message, is a retransmission, or is the last that the QP's window or credit allows.
    /// The rate limiter must already have counted that packet.
    #[inline(always)]
    pub(super) fn should_request_ack(
        &mut self,
        (offset, span): (Bytes, Bytes),
        is_urgent: bool,
        cx: &Context<'_>,
    ) -> bool {
        let is_overdue = cx.now >= self.ack_overdue_at(cx.fabric);
        let requests = &mut self.ack_requests;

        let end = offset + span;
        let share_of_window = self.rate_limiter.window() / MIN_ACKS_PER_WINDOW;
        let interval = ack_interval(cx.fabric);
        let must_slide_window = share_of_window < interval.as_f64() && {
            let unrequested = end.saturating_sub(requests.requested_up_to);
            let least = span * MIN_PACKETS_PER_REQUEST;
            least < interval && unrequested >= least && unrequested.as_f64() >= share_of_window
        };

        // The first packet asks so that the scheme has a sample of the round trip early.
        let is_first = offset == Bytes::ZERO;
        let asks = is_first || is_urgent || must_slide_window || is_overdue;
        if asks {
            requests.requested_up_to = requests.requested_up_to.max(end);
            requests.requested_at = cx.now;
        }
        asks
    }

    /// Returns when a packet must ask for an ACK in any case, so that a slowly paced QP still notices a
    /// dead path.
    #[inline(always)]
    pub(super) fn ack_overdue_at(&self, fabric: &Fabric) -> Time {
        self.ack_requests.requested_at.max(self.snd_una_moved_at) + fabric.max_ack_silence
    }

    /// Returns the bytes that are not known to have arrived, or under selective repeat to be lost.
    #[inline(always)]
    pub(super) fn in_flight<const OPTIONS: bool>(&self) -> Bytes {
        match &self.scoreboard {
            Some(scoreboard) if OPTIONS => scoreboard.unresolved(),
            _ => self.send_queue.in_flight(),
        }
    }
}
