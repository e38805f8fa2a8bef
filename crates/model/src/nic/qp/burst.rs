//! A burst: the ordinary packets that a QP will send next, about which everything is decided at once.
//!
//! A RoCE QP that has no window and runs at line rate sends most of each message in full packets that
//! are new, ask for no ACK and wait for nothing but their port. That holds until the message ends, a
//! timer falls due, or something else happens to the QP. Such a packet touches only one cache line of its
//! QP. journal/181 has the measurements.

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use super::QueuePair;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::packet::Packet;
use crate::units::{Bytes, Time};

/// A longer message takes several bursts.
const MAX_BURST: Bytes = Bytes(1 << 30);

/// The bounds of a QP's burst. The default holds no packet.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Burst {
    /// The burst's packets start before this time.
    expires: Time,
    /// The burst's packets start within so many more bytes of the stream.
    left: i32,
    /// The receiver owes no ACK when a packet starts within so many more bytes.
    unowed: i32,
}

impl QueuePair {
    /// Plans a burst if the QP allows one. The QP must have no options, must have just sent a packet, and
    /// must be ready to send again as soon as its port is free. On a slowed link that does not show that the
    /// pacer allows the full rate, so the burst ends at the port's `next_rate_change`.
    #[inline(always)]
    pub(super) fn plan_burst(&mut self, next_rate_change: Time, fabric: &Fabric) {
        if self.rate_limiter.is_steady(fabric.full_frame()) {
            let next_timer = self.rate_limiter.next_tick().min(self.ack_overdue_at(fabric));
            self.burst = Burst {
                expires: next_timer.min(next_rate_change),
                left: self.send_queue.ordinary_bytes(fabric).min(MAX_BURST).0 as i32,
                unowed: self.bytes_until_ack_is_owed(fabric).min(MAX_BURST).0 as i32,
            };
        }
    }

    /// This must follow every change to the QP other than a packet of its burst.
    #[inline(always)]
    pub fn end_burst(&mut self) {
        self.burst.left = 0;
    }

    /// Returns whether the QP has a burst, which may have expired.
    #[inline(always)]
    pub fn has_burst(&self) -> bool {
        self.burst.left > 0
    }

    /// Returns whether a packet that starts `now` is in the QP's burst.
    #[inline(always)]
    pub fn is_in_burst(&self, now: Time) -> bool {
        self.has_burst() && now < self.burst.expires
    }

    /// Returns whether the QP's burst has no more than so many `packets` left.
    #[inline(always)]
    pub fn ends_burst_within(&self, packets: i32, fabric: &Fabric) -> bool {
        self.burst.left <= packets * fabric.full_span().0 as i32
    }

    /// Makes the next packet of the burst.
    #[inline(always)]
    pub fn continue_burst(&mut self, cx: &Context<'_>) -> Packet {
        debug_assert!(self.next_send_time::<true>(cx).0 <= cx.now, "a burst outlasted a limit");
        debug_assert_eq!(self.burst.unowed > 0, !self.awaits_ack(cx.fabric));
        let span = cx.fabric.full_span();
        self.restarted_at = select_unpredictable(self.burst.unowed > 0, cx.now, self.restarted_at);
        self.burst.left -= span.0 as i32;
        self.burst.unowed -= span.0 as i32;
        let offset = self.send_queue.take_ordinary_packet(span);
        self.rate_limiter.on_sent_steadily(cx.now);
        debug_assert!(!self.should_request_ack::<true>(offset, span, false, cx));
        let packet = self.data_packet(offset, cx.fabric.full_frame(), cx);
        Packet { ack_request: false, is_routine: true, ..packet }
    }
}
