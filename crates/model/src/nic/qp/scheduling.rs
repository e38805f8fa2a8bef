//! A QP's turns at its port: sending one packet, and then waiting in the port's queue or for a timer.

use super::{QpAttrs, QueuePair, SendCounters};
use crate::context::Context;
use crate::ids::PortId;
use crate::nic::tx_port::TxPort;
use crate::packet::{Kind, Packet};
use crate::timer_queue::QpTimerQueue;
use crate::units::Bytes;

impl QueuePair {
    /// Sends one packet on the QP's idle port, which has just dequeued it, and schedules the QP again.
    /// Its limits may have tightened while it waited, in which case it sends nothing.
    #[inline(always)]
    pub fn take_turn(
        &mut self,
        tx_ports: &mut [TxPort],
        counters: &mut SendCounters,
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        if self.has_options {
            self.take_turn_with::<true>(tx_ports, counters, pacing_timers, cx);
        } else {
            self.take_turn_with::<false>(tx_ports, counters, pacing_timers, cx);
        }
    }

    /// Processes an ACK without an extension that has arrived on `port`, and schedules the QP. Returns the QP's
    /// port. If the ACK may have ended a message, this instead also returns the bytes that it has newly
    /// acknowledged, and the caller must go on with [`Self::complete_acked`].
    #[inline(always)]
    pub fn take_ack<const OPTIONS: bool>(
        &mut self,
        port: PortId,
        ack: &Packet,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) -> (PortId, Option<Bytes>) {
        self.end_burst();
        let newly_acked = self.on_feedback::<OPTIONS>(Kind::Ack, port, ack, cx);
        if self.may_have_ended_a_message::<OPTIONS>() {
            return (self.attrs.port, Some(newly_acked));
        }
        self.record_samples(cx);
        if !self.is_queued {
            self.schedule_with::<OPTIONS>(tx_ports, pacing_timers, cx);
        }
        (self.attrs.port, None)
    }

    /// Queues the QP at its port, if it may send as soon as that port is free. Otherwise, sets its
    /// pacing timer for the next time at which that could change.
    ///
    /// This must follow every change to the QP other than its own turns, and so it also ends a burst.
    #[inline(always)]
    pub fn schedule(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        self.end_burst();
        if self.is_queued {
            return;
        }
        if self.has_options {
            self.schedule_with_options(tx_ports, pacing_timers, cx);
        } else {
            self.schedule_with::<false>(tx_ports, pacing_timers, cx);
        }
    }

    #[inline(never)]
    fn schedule_with_options(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        self.schedule_with::<true>(tx_ports, pacing_timers, cx);
    }

    #[inline(never)]
    fn take_turn_with<const OPTIONS: bool>(
        &mut self,
        tx_ports: &mut [TxPort],
        counters: &mut SendCounters,
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        let (ready_at, _) = self.next_send_time::<OPTIONS>(cx);
        let may_send = ready_at <= cx.now;
        if may_send {
            let tx_port = &mut tx_ports[self.attrs.port.index()];
            let packet = self.send::<OPTIONS>(tx_port, counters, cx);
            self.send_rtt_probe_if_asked(tx_port, cx);
            tx_port.link.transmit(packet, cx);
        }
        self.schedule_with::<OPTIONS>(tx_ports, pacing_timers, cx);
        self.end_burst();
        if !OPTIONS && cx.fabric.ack_interval > 1 && may_send && self.is_queued {
            let link = &tx_ports[self.attrs.port.index()].link;
            self.plan_burst(link.next_rate_change(cx.now), cx.fabric);
        }
    }

    /// Does as [`Self::schedule`], for a QP that is in no port's queue.
    #[inline(always)]
    fn schedule_with<const OPTIONS: bool>(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        let (ready_at, next_tick) = match OPTIONS && self.has_several_ports() {
            true => self.next_send_time_and_port(tx_ports, cx),
            false => self.next_send_time::<OPTIONS>(cx),
        };
        let QpAttrs { id, port, .. } = self.attrs;
        let tx_port = &mut tx_ports[port.index()];
        self.is_queued = ready_at <= cx.now.max(tx_port.link.free_at());
        if self.is_queued {
            return tx_port.enqueue_qp(self.attrs);
        }
        let mut pacing_timer_at = ready_at.min(next_tick);
        if OPTIONS && self.credit_requester.is_some() {
            pacing_timer_at = pacing_timer_at.min(self.request_credit_if_due(tx_port, cx));
        }
        if pacing_timer_at < self.pacing_timer_at {
            self.pacing_timer_at = pacing_timer_at;
            pacing_timers.add(pacing_timer_at, id);
        }
    }
}
