//! A QP's turns at its port: sending one packet, and then waiting in the port's queue or for a timer. Most
//! packets take the short path in `ordinary` instead of the general one here.

use super::{QueuePair, SendCounters};
use crate::context::Context;
use crate::nic::tx_port::TxPort;
use crate::timer_queue::QpTimerQueue;
use crate::units::Time;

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
        if !self.plan.has_packets() {
            self.take_any_turn(tx_ports, counters, pacing_timers, cx);
        } else if self.has_options {
            self.take_ordinary_turn::<true>(tx_ports, counters, pacing_timers, cx);
        } else {
            self.take_ordinary_turn::<false>(tx_ports, counters, pacing_timers, cx);
        }
    }

    #[inline(never)]
    pub(super) fn take_any_turn(
        &mut self,
        tx_ports: &mut [TxPort],
        counters: &mut SendCounters,
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        if self.next_send_time(cx).0 <= cx.now {
            let tx_port = &mut tx_ports[self.attrs.port.index()];
            let packet = self.send(tx_port, counters, cx);
            self.send_rtt_probe_if_asked(tx_port, cx);
            tx_port.link.transmit(packet, cx);
        }
        self.is_queued = false;
        self.schedule(tx_ports, pacing_timers, cx);
    }

    /// Queues the QP at its port, if it may send as soon as that port is free. Otherwise, sets its
    /// pacing timer for the next time at which that could change.
    ///
    /// This must follow every change to the QP, except that [`Self::resume`] will do after an ACK or a timer.
    #[inline(never)]
    pub fn schedule(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        if !self.is_queued {
            let (ready_at, next_check) = match self.has_several_ports() {
                true => self.next_send_time_and_port(tx_ports, cx),
                false => self.next_send_time(cx),
            };
            let tx_port = &mut tx_ports[self.attrs.port.index()];
            if !self.queue_if_ready(ready_at, tx_port, cx.now) {
                let next_request = self.request_credit_if_due(tx_port, cx);
                self.set_pacing_timer(ready_at.min(next_check).min(next_request), pacing_timers);
            }
        }
        self.plan_ordinary_packets(cx);
    }

    /// Does as [`Self::schedule`], after nothing but the passing of time or an ACK that has ended no message.
    #[inline(always)]
    pub fn resume(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        if self.has_options {
            self.resume_with_options(tx_ports, pacing_timers, cx);
        } else {
            self.resume_as::<false>(tx_ports, pacing_timers, cx);
        }
    }

    #[inline(never)]
    fn resume_with_options(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        self.resume_as::<true>(tx_ports, pacing_timers, cx);
    }

    #[inline(always)]
    pub fn resume_as<const OPTIONS: bool>(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        if self.is_queued {
        } else if self.plan.has_packets() {
            self.schedule_ordinarily::<OPTIONS>(tx_ports, pacing_timers, cx);
        } else {
            self.schedule(tx_ports, pacing_timers, cx);
        }
    }

    /// Queues the QP if it is `ready_at` a time by which its port is not free, and returns whether it has.
    #[inline(always)]
    pub(super) fn queue_if_ready(
        &mut self,
        ready_at: Time,
        tx_port: &mut TxPort,
        now: Time,
    ) -> bool {
        self.is_queued = ready_at <= now.max(tx_port.link.free_at());
        if self.is_queued {
            tx_port.enqueue_qp(self.attrs);
        }
        self.is_queued
    }

    /// Sets the QP's pacing timer, unless it has an earlier one.
    #[inline(always)]
    pub(super) fn set_pacing_timer(&mut self, at: Time, pacing_timers: &mut QpTimerQueue) {
        if at < self.pacing_timer_at {
            self.pacing_timer_at = at;
            pacing_timers.add(at, self.attrs.id);
        }
    }
}
