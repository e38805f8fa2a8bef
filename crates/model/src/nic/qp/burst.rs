//! A burst: the ordinary packets that a QP will send next, about which everything is decided at once.
//!
//! A RoCE QP that has no window and runs at line rate sends most of each message in full packets that
//! are new, ask for no ACK and wait for nothing but their port. That holds until the message ends, a
//! timer falls due, or something else happens to the QP. journal/181 has the measurements.

use serde::{Deserialize, Serialize};

use super::{QueuePair, SendCounters};
use crate::context::Context;
use crate::fabric::Fabric;
use crate::nic::tx_port::TxPort;
use crate::packet::Packet;
use crate::units::{Bytes, Time};

/// The bounds of a QP's burst. The default holds no packet.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Burst {
    /// The burst's packets start before this offset.
    end_offset: Bytes,
    /// The burst's packets start before this time.
    expires: Time,
}

impl QueuePair {
    /// Plans a burst if the QP allows one. The QP must have no options, must have just sent a packet, and
    /// must be ready to send again as soon as its port is free. On a slowed link that does not show that the
    /// pacer allows the full rate, so the burst ends at the port's `next_rate_change`.
    #[inline(always)]
    pub(super) fn plan_burst(&mut self, next_rate_change: Time, fabric: &Fabric) {
        if fabric.ack_interval > 1 && self.rate_limiter.is_steady(full_frame(fabric)) {
            self.burst = Burst {
                end_offset: self.send_queue.end_of_ordinary_packets(fabric),
                expires: self
                    .rate_limiter
                    .next_tick()
                    .min(self.ack_overdue_at(fabric))
                    .min(next_rate_change),
            };
        }
    }

    /// Returns whether a packet that starts `now` is in the QP's burst.
    #[inline(always)]
    pub fn is_in_burst(&self, now: Time) -> bool {
        self.send_queue.snd_nxt() < self.burst.end_offset && now < self.burst.expires
    }

    /// Sends the next packet of the burst, and queues the QP for its next turn.
    #[inline(always)]
    pub fn continue_burst(
        &mut self,
        tx_port: &mut TxPort,
        counters: &mut SendCounters,
        cx: &mut Context<'_>,
    ) {
        debug_assert!(self.next_send_time::<true>(cx).0 <= cx.now, "a burst outlasted a limit");
        let fabric = cx.fabric;
        self.restart_timers_if_unowed::<false>(cx);
        let offset = self.send_queue.take_ordinary_packet(fabric);
        self.rate_limiter.on_sent_steadily(cx.now);
        counters.new_payload += fabric.settings.packet.payload;
        debug_assert!(!self.should_request_ack::<true>(offset, fabric.full_span(), false, cx));
        let packet = Packet {
            ack_request: false,
            is_routine: true,
            ..self.data_packet(offset, full_frame(fabric), cx)
        };
        let packet = cx.out.packet_pool.allocate(packet, fabric.needs.telemetry);
        tx_port.link.transmit(packet, cx);
        tx_port.enqueue_qp(self.attrs);
    }
}

#[inline(always)]
fn full_frame(fabric: &Fabric) -> Bytes {
    fabric.settings.packet.payload + fabric.data_header
}
