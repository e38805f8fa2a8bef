//! The short path of a QP to which nothing unusual is happening, under any scheme.
//!
//! A packet is *ordinary* if it is new, full and not the last of its message, and its QP neither recovers from
//! a loss, nor needs credit, nor carries work requests. A turn on the general path finds out how many such
//! packets follow. Until they have been sent, or anything but an ACK or a pacing timer happens to the QP, only
//! what ACKs and time can change is looked at again: the window, the pacer and the deadlines.
//!
//! Everything here does what `scheduling` would, and debug builds check that it does. The parameter `SELECTIVE`
//! says whether the QP has a scoreboard. `journal/1120-a-nic-in-one-loop.md` has the measurements.

use std::hint::{cold_path, select_unpredictable};

use super::{QueuePair, SendCounters};
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::nic::tx_port::TxPort;
use crate::packet::Packet;
use crate::timer_queue::QpTimerQueue;
use crate::units::{Bytes, Time};

/// What the limits of a QP say about its next ordinary packet.
#[derive(Clone, Copy)]
struct Outlook {
    /// The two results of [`QueuePair::next_send_time`].
    ready_at: Time,
    next_check: Time,
    in_flight: Bytes,
    is_ack_deferred: bool,
}

impl QueuePair {
    /// Finds out how many ordinary packets follow, after the general path has dealt with the QP.
    #[inline(always)]
    pub(super) fn plan_ordinary_packets(&mut self, cx: &Context<'_>) {
        let has_usual_options = || {
            self.credit_requester.is_none()
                && !self.has_work_requests
                && !cx.fabric.nics_can_restart
                && self.scoreboard.as_ref().is_some_and(|it| !it.has_lost() && !it.is_probing())
                && self.sprayer.as_ref().is_none_or(|it| it.is_at_ease() && !it.suspects_a_port)
        };
        let is_ordinary = self.backoff_until <= cx.now
            && !cx.fabric.takes_general_paths
            && (!self.has_options || has_usual_options());
        let bytes =
            if is_ordinary { self.send_queue.ordinary_bytes(cx.fabric) } else { Bytes::ZERO };
        self.plan.begin(bytes);
    }

    /// Returns `None` if a timer is overdue or a rare limit applies, which only the general path can deal with.
    #[inline(always)]
    fn outlook<const SELECTIVE: bool>(&mut self, cx: &Context<'_>) -> Option<Outlook> {
        let in_flight = self.in_flight::<SELECTIVE>();
        let is_ack_deferred = self.is_ack_deferred(in_flight, cx.fabric);
        let mut next_check = self.rate_limiter.next_tick();
        if SELECTIVE && let Some(scoreboard) = &mut self.scoreboard {
            scoreboard.set_ack_deferred(is_ack_deferred);
            next_check = next_check.min(scoreboard.next_deadline(cx.fabric));
        }
        if next_check <= cx.now
            || self.send_queue.snd_nxt() >= self.rate_limiter.up_to()
            || (SELECTIVE && self.trim_recovery.is_window_full(in_flight, cx.fabric))
        {
            cold_path();
            return None;
        }
        let must_wait = self.rate_limiter.is_window_full(in_flight) & !is_ack_deferred;
        let ready_at =
            select_unpredictable(must_wait, Time::NEVER, self.rate_limiter.paced_until());
        debug_assert_eq!(self.next_send_time(cx), (ready_at.max(self.backoff_until), next_check));
        Some(Outlook { ready_at, next_check, in_flight, is_ack_deferred })
    }

    /// Does as [`Self::take_turn`] on the port at this index, if the QP's next packet is ordinary.
    #[inline(never)]
    pub(super) fn take_ordinary_turn<const SELECTIVE: bool>(
        &mut self,
        tx_ports: &mut [TxPort],
        counters: &mut SendCounters,
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        let Some(outlook) = self.outlook::<SELECTIVE>(cx) else {
            return self.take_any_turn(tx_ports, counters, pacing_timers, cx);
        };
        if outlook.ready_at <= cx.now {
            counters.new_payload.0 += cx.fabric.settings.packet.payload.0;
            let packet = self.make_ordinary_packet::<SELECTIVE>(outlook, cx);
            let tx_port = &mut tx_ports[self.attrs.port.index()];
            self.send_rtt_probe_if_asked(tx_port, cx);
            tx_port.link.send(packet, cx);
            tx_port.link.prefetch_leafs_inbox(1, cx);
            self.schedule_ordinarily::<SELECTIVE>(tx_ports, pacing_timers, cx);
            if !SELECTIVE && cx.fabric.ack_interval > 1 {
                self.plan_burst(tx_ports, cx);
            }
        } else {
            self.is_queued = false;
            self.resume(tx_ports, pacing_timers, cx);
        }
    }

    /// Does as [`Self::send`].
    #[inline(always)]
    fn make_ordinary_packet<const SELECTIVE: bool>(
        &mut self,
        outlook: Outlook,
        cx: &mut Context<'_>,
    ) -> Descriptor {
        let (now, fabric) = (cx.now, cx.fabric);
        let (frame, span) = (fabric.full_frame(), fabric.full_span());
        let is_unowed = outlook.is_ack_deferred | (self.send_queue.in_flight() == Bytes::ZERO);
        debug_assert_eq!(is_unowed, !self.awaits_ack(fabric));
        self.restarted_at = select_unpredictable(is_unowed, now, self.restarted_at);
        let offset = self.take_ordinary_packet(span);
        if SELECTIVE && let Some(scoreboard) = &mut self.scoreboard {
            scoreboard.on_first_sent(now, offset, span);
        }
        let mut entropy = self.attrs.entropy;
        if SELECTIVE && let Some(sprayer) = &mut self.sprayer {
            let slack;
            (entropy, slack) = sprayer.on_sent(self.attrs.port, entropy, cx);
            self.rate_limiter.on_sent_with_slack(now, (frame, span), slack, fabric);
        } else {
            self.rate_limiter.on_sent(now, frame, span, fabric);
        }
        let ack_request = fabric.ack_interval <= 1 || {
            let must_stop = self.rate_limiter.is_window_full(Bytes(outlook.in_flight.0 + span.0))
                | (self.send_queue.snd_nxt() >= self.rate_limiter.up_to());
            self.should_request_ack((offset, span), must_stop, cx)
        };
        let packet = Packet {
            entropy,
            ack_request,
            is_routine: true,
            ..self.data_packet(offset, frame, cx)
        };
        Descriptor::new(packet, |it| cx.out.packet_pool.allocate(it, fabric.needs.telemetry))
    }

    /// Does as [`Self::schedule`], for a QP that is in no port's queue, and whose last or next packet is ordinary.
    #[inline(always)]
    pub(super) fn schedule_ordinarily<const SELECTIVE: bool>(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut QpTimerQueue,
        cx: &mut Context<'_>,
    ) {
        let sprays = SELECTIVE && self.has_several_ports();
        let stalls_at = if sprays { self.next_stall_check(cx.fabric) } else { Time::NEVER };
        let outlook =
            if !sprays || stalls_at > cx.now { self.outlook::<SELECTIVE>(cx) } else { None };
        let Some(Outlook { ready_at, next_check, .. }) = outlook else {
            self.is_queued = false;
            return self.schedule(tx_ports, pacing_timers, cx);
        };
        if sprays {
            let choice = match &self.sprayer {
                Some(it) => it.choose_of_two(self.attrs.priority, ready_at, tx_ports, cx.now),
                None => None,
            };
            match choice {
                Some(port) => self.attrs.port = port,
                None => self.take_best_port(ready_at, tx_ports, cx),
            }
        }
        let tx_port = &mut tx_ports[self.attrs.port.index()];
        if !self.queue_if_ready(ready_at, tx_port, cx.now) {
            self.set_pacing_timer(ready_at.min(next_check).min(stalls_at), pacing_timers);
        }
    }
}
