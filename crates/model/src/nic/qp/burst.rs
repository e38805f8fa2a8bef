//! A burst: [ordinary](super::ordinary) packets about which everything is decided at once.
//!
//! A RoCE QP that has no window and runs at line rate sends most of each message in packets that ask for no
//! ACK and wait for nothing but their port. That holds until the message ends, a timer falls due, or something
//! else happens to the QP. Such a packet touches only one cache line of its QP. journal/181 has the measurements.

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use super::QueuePair;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::nic::tx_port::TxPort;
use crate::packet::Packet;
use crate::units::{Bytes, Time};

/// A longer message is planned in parts.
const MAX_PLAN: Bytes = Bytes(1 << 30);

/// The ordinary packets that a QP will send next. The default holds none.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Plan {
    /// They are a burst if they start before this time.
    burst_ends: Time,
    /// They start within so many more bytes of the stream.
    left: i32,
    /// The receiver owes no ACK when a packet of the burst starts within so many more bytes.
    unowed: i32,
}

impl Plan {
    /// Plans the packets that start within so many `bytes`, without a burst.
    #[inline(always)]
    pub fn begin(&mut self, bytes: Bytes) {
        *self = Self { left: bytes.min(MAX_PLAN).0 as i32, ..Self::default() };
    }

    #[inline(always)]
    pub fn has_packets(&self) -> bool {
        self.left > 0
    }

    #[inline(always)]
    pub fn end_burst(&mut self) {
        self.burst_ends = Time::ZERO;
    }
}

impl QueuePair {
    /// Makes the planned packets a burst, if the QP allows that. It must have no options, and must have just sent a
    /// packet. It then must be ready to send again as soon as its port is free. On a slowed link that does not show
    /// that the pacer allows the full rate, so the burst ends when the port's rate next changes.
    #[inline(always)]
    pub(super) fn plan_burst(&mut self, tx_ports: &[TxPort], cx: &Context<'_>) {
        let fabric = cx.fabric;
        if self.is_queued && self.rate_limiter.is_steady(fabric.full_frame()) {
            let next_rate_change = tx_ports[self.attrs.port.index()].link.next_rate_change(cx.now);
            let next_timer = self.rate_limiter.next_tick().min(self.ack_overdue_at(fabric));
            self.plan.burst_ends = next_timer.min(next_rate_change);
            self.plan.unowed = self.bytes_until_ack_is_owed(fabric).min(MAX_PLAN).0 as i32;
        } else {
            self.plan.end_burst();
        }
    }

    /// Returns whether a packet that starts `now` is in the QP's burst.
    #[inline(always)]
    pub fn is_in_burst(&self, now: Time) -> bool {
        now < self.plan.burst_ends && self.plan.has_packets()
    }

    /// Returns whether the QP has a burst, which may have expired.
    #[inline(always)]
    pub fn has_burst(&self) -> bool {
        self.plan.burst_ends > Time::ZERO
    }

    /// Returns whether no more than so many `packets` are planned.
    #[inline(always)]
    pub fn ends_plan_within(&self, packets: i32, fabric: &Fabric) -> bool {
        self.plan.left <= packets * fabric.full_span().0 as i32
    }

    /// Takes the next planned packet, of `span` bytes, from the send queue, and returns its offset.
    #[inline(always)]
    pub(super) fn take_ordinary_packet(&mut self, span: Bytes) -> Bytes {
        self.plan.left -= span.0 as i32;
        self.send_queue.take_ordinary_packet(span)
    }

    /// Makes the next packet of the burst.
    #[inline(always)]
    pub fn continue_burst(&mut self, cx: &Context<'_>) -> Packet {
        debug_assert!(self.next_send_time(cx).0 <= cx.now, "a burst outlasted a limit");
        debug_assert_eq!(self.plan.unowed > 0, !self.awaits_ack(cx.fabric));
        let span = cx.fabric.full_span();
        self.restarted_at = select_unpredictable(self.plan.unowed > 0, cx.now, self.restarted_at);
        self.plan.unowed -= span.0 as i32;
        let offset = self.take_ordinary_packet(span);
        self.rate_limiter.on_sent_steadily(cx.now);
        debug_assert!(!self.should_request_ack((offset, span), false, cx));
        let packet = self.data_packet(offset, cx.fabric.full_frame(), cx);
        Packet { ack_request: false, is_routine: true, ..packet }
    }
}
