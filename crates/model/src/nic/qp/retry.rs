//! How a QP recovers from loss: the retransmission timeout (RTO), go-back-N with its random
//! back-off, and giving up on a message.

use super::QueuePair;
use crate::context::Context;
use crate::nic::completion_queue::CompletionQueue;
use crate::nic::send_queue::Wqe;
use crate::nic::tx_port::TxPort;
use crate::packet::{Kind, OutOfBandEvent, Packet};
use crate::random::Random;
use crate::settings::QpTimers;
use crate::units::{Bytes, Duration, Time};
use crate::workload::CompletionStatus;

/// A QP makes its last try when the time of this many base round trips is left.
const LAST_TRY_ROUND_TRIPS: u64 = 6;
/// That time is at least the first of these shares of `nic.give_up_after`, and at most the second.
const LAST_TRY_SHARES: [f64; 2] = [1.0 / 256.0, 1.0 / 16.0];
/// No QP waits for its pacer beyond the first RTO that expires after this share of `nic.give_up_after`.
const MAX_PACING_SHARE: f64 = 1.0 / 16.0;

impl QueuePair {
    /// Returns how long before a message's time is up its QP makes the last try. It is 3.9 ms by
    /// default, and does not depend on the RTO, which may be longer than all the time that there is.
    pub(super) fn last_try_margin(&self, cx: &Context<'_>) -> Duration {
        let [least, most] = LAST_TRY_SHARES.map(|it| self.timers(cx).give_up_after.scaled(it));
        (self.base_rtt() * LAST_TRY_ROUND_TRIPS).clamp(least, most)
    }

    /// Runs when the QP's RTO timer fires. If the RTO has expired, the QP sends probes or goes back
    /// to `snd_una`. Messages that have made no progress for `nic.give_up_after` fail, and are
    /// added to `cq`. Returns when the timer should fire next, which is never if no message is
    /// left.
    pub fn on_rto_timer(
        &mut self,
        tx_port: &mut TxPort,
        cq: &mut CompletionQueue,
        cx: &mut Context<'_>,
    ) -> Time {
        let is_port_blocked = tx_port.link.is_blocked(self.attrs.priority);
        // If the QP awaits no ACK, has credit and its port is not blocked, it is only waiting for
        // its pacer or its turn. That must not make a message fail.
        if !self.awaits_ack(cx.fabric) && !is_port_blocked && !self.lacks_credit() {
            self.progress_noted_at = cx.now;
            self.report_progress(cx);
        }
        let last_try_at = self.last_try_at(cx);
        let has_rto_expired = self.rto_started_at() + self.rto(cx) <= cx.now;
        if has_rto_expired || last_try_at <= cx.now {
            let is_plane_silent = self.is_plane_silent();
            self.rto_restarted_at = cx.now;
            if self.awaits_ack(cx.fabric) {
                self.suspect_ports();
            }
            // An outage can leave a scheme with a gap of minutes between packets, which only the ACK of the
            // next packet could correct. An RTO may be shorter than a gap that congestion calls for.
            // A client waits in wall time, so its message sends a packet at every RTO.
            let share = if self.oldest_work_request().is_some() { 0.0 } else { MAX_PACING_SHARE };
            let max_delay = cx.fabric.settings.nic.give_up_after.scaled(share);
            self.rate_limiter.end_pacing_delay_after(max_delay, cx.now);
            // A receiver that is holding back its ACK is not late.
            let is_held_back = self.send_queue.in_flight() > Bytes::ZERO
                && self.is_ack_deferred(self.in_flight::<true>(), cx.fabric);
            if self.is_waiting_to_resend() {
                self.rate_limiter.skip_pacing_delay();
            } else if !is_held_back && (is_plane_silent || !self.send_probes(tx_port, cx)) {
                if self.send_queue.in_flight() > Bytes::ZERO {
                    self.has_timed_out |= has_rto_expired;
                    tx_port.link.counters(self.attrs.priority).timeouts += 1;
                    for selector in self.sprayer.iter_mut().flat_map(|it| it.selectors()) {
                        selector.on_timeout(cx.now);
                    }
                    // A full lossy queue drops the missing packet again and again. Resending what has
                    // arrived behind it would only keep that queue full.
                    let is_lossy = !cx.is_lossless(self.attrs.priority);
                    if is_lossy
                        && self.scoreboard.as_mut().is_some_and(|it| it.lose_all_in_flight())
                    {
                        self.begin_retry(cx);
                    } else {
                        self.go_back(cx);
                    }
                }
                // A scheme may have cut the rate so far that the message would fail before the
                // pacer allowed a retransmission, so the retransmission does not wait for the
                // pacer.
                if self.send_queue.awaits_ack() {
                    self.rate_limiter.skip_pacing_delay();
                }
            }
        }
        if last_try_at <= cx.now {
            self.path_search.get_or_insert_default().last_try_at = Some(cx.now);
            self.send_last_keepalive(tx_port, cx);
            self.repeat_credit_request(self.attrs.entropy, tx_port, cx);
        }
        while let Some(oldest) = self.send_queue.oldest() {
            let deadline = self.deadline_of(oldest, cx);
            if deadline > cx.now {
                let next_check = self
                    .check_plane(tx_port, cx)
                    .min(self.keep_request_alive(tx_port, cx))
                    .min(self.ask_for_more_time(tx_port, cx));
                let next_try = (self.rto_started_at() + self.rto(cx)).min(self.last_try_at(cx));
                return deadline.min(next_try).min(next_check);
            }
            let wqe = self.send_queue.abandon_oldest(cx.fabric).expect("there is an oldest");
            if let Some(scoreboard) = &mut self.scoreboard {
                scoreboard.reset();
            }
            self.snd_una_moved_at = cx.now;
            self.complete(&wqe, CompletionStatus::Failed, cq, cx);
            let event =
                OutOfBandEvent::MessageAbandoned(wqe.trailer(), Some((cx.node, self.attrs.id)));
            cx.send_out_of_band(self.attrs.dst, event);
        }
        Time::NEVER
    }

    /// Returns when a QP that makes no progress cuts its RTO short for a last try, just before it gives
    /// up. Without that try, an outage could make a message fail although it ended almost a whole RTO
    /// before the message's time was up. Returns never once the try has been made, or if the QP counts
    /// its tries.
    fn last_try_at(&self, cx: &Context<'_>) -> Time {
        if self.timers(cx).counts_tries {
            return Time::NEVER;
        }
        let Some(oldest) = self.send_queue.oldest() else { return Time::NEVER };
        let deadline = self.deadline_of(oldest, cx);
        let margin = self.last_try_margin(cx);
        // A try that no answer could follow in time would only disturb what is in flight.
        if margin < self.base_rtt() && !self.has_retried_repeatedly() {
            return Time::NEVER;
        }
        // A QP that has just resent a trimmed packet has a working path, and is trying anyway.
        let is_resending_trims = self.trim_recovery.is_recovering && self.retry_count == 0;
        let is_needed =
            self.rto_started_at() + margin * (1 + u64::from(is_resending_trims)) < deadline;
        if is_needed { deadline - margin } else { Time::NEVER }
    }

    /// Returns when the message `wqe` fails, unless the QP makes progress first.
    fn deadline_of(&self, wqe: &Wqe, cx: &Context<'_>) -> Time {
        wqe.posted_at.max(self.stalled_since()) + self.timers(cx).give_up_after
    }

    /// Returns whether the QP's RTO expired at `time`, when its data or its repeated requests for
    /// credit had gone unanswered. The timer also fires between RTOs, and then this is false.
    pub fn has_timed_out_at(&self, time: Time) -> bool {
        let has_asked_in_vain = self.lacks_credit() && self.has_asked_for_credit_repeatedly();
        self.rto_started_at() == time && (self.went_back_at == time || has_asked_in_vain)
    }

    /// Returns whether the QP has retried the same packet, or the same request for credit, more
    /// than once. Its path is then probably broken.
    pub fn has_retried_repeatedly(&self) -> bool {
        self.retry_count > 1 || self.has_asked_for_credit_repeatedly()
    }

    fn has_asked_for_credit_repeatedly(&self) -> bool {
        self.credit_requester.as_ref().is_some_and(|it| it.retry_count > 1)
    }

    /// Goes back to `offset`, which is below `snd_una`, because the receiver has restarted and has
    /// lost the rest. Its request is news, so it counts as progress, and the QP resends at once. A
    /// request for what the QP no longer has does not count, since it could be repeated for ever.
    #[cold]
    pub(super) fn rewind(&mut self, offset: Bytes, cx: &Context<'_>) {
        let snd_una = self.send_queue.snd_una();
        self.send_queue.forget_acks_beyond(offset);
        if self.send_queue.snd_una() < snd_una {
            self.rewound += snd_una - self.send_queue.snd_una();
            self.note_progress(cx.now);
        }
        self.go_back(cx);
        self.snd_una_moved_at = cx.now;
    }

    /// Puts off giving up if a `reply` that has not advanced `snd_una` shows that the packet there
    /// can still arrive. There are two such replies:
    ///
    /// - On a lossless priority, one whose round trip `rtt` took a whole RTO. The QP then times out
    ///   only because its packets wait in queues, and those queues are draining.
    /// - After an RTO without progress, a selective ACK of a packet that is no smaller than the missing
    ///   one. A smaller packet might fit where that one never does, and the message would never end.
    #[inline(never)]
    pub(super) fn note_sign_of_life(&mut self, reply: &Packet, rtt: Duration, cx: &Context<'_>) {
        let (queue, snd_una) = (&self.send_queue, self.send_queue.snd_una());
        if reply.kind == Kind::Cnp || reply.offset < snd_una {
            return;
        }
        let rto = self.timers(cx).rto;
        let has_waited = rtt >= rto && cx.is_lossless(self.attrs.priority);
        let span_at = |offset| queue.resend_segment(offset, cx.fabric).span;
        let early = || reply.own_early(cx.fabric.full_span());
        let is_as_large =
            |at| (snd_una..queue.tail_offset()).contains(&at) && span_at(at) >= span_at(snd_una);
        if has_waited
            || (cx.now - self.last_progress_at() >= rto && early().is_some_and(is_as_large))
        {
            self.kept_alive_at = cx.now;
        }
    }

    /// Go-back-N: resumes sending from `snd_una`, and tells the scheme of the loss.
    pub(super) fn go_back(&mut self, cx: &Context<'_>) {
        self.send_queue.go_back(cx.fabric);
        if let Some(scoreboard) = &mut self.scoreboard {
            scoreboard.reset();
        }
        self.begin_retry(cx);
    }

    /// Tells the scheme of a loss at `snd_una`, counts the retry, and decides when it may begin.
    fn begin_retry(&mut self, cx: &Context<'_>) {
        self.drop_plan();
        self.went_back_at = cx.now;
        self.signal_loss(cx);
        // If every retry followed at once, it could reach a full queue at the same point of that
        // queue's cycle for ever. From the second loss of the same packet on, the QP therefore
        // waits for a random time whose range doubles, like Ethernet's binary exponential back-off.
        // Starved QPs spread their tries over a whole RTO, so that they no longer time out together.
        if self.retry_count > 0 {
            let usual = QpTimers::longest_backoff(self.base_rtt(), self.retry_count);
            let max_backoff = if self.is_starved(cx) { self.rto(cx) } else { usual };
            self.back_off_randomly(self.limit_backoff(max_backoff, cx), cx);
        }
        self.check_ports_before_resending(cx);
        self.retry_count += 1;
    }

    /// Returns `backoff`, but at most half of the time that the oldest message has left, so that a
    /// retry can still be answered. That message's work request may set a limit too.
    pub(super) fn limit_backoff(&self, backoff: Duration, cx: &Context<'_>) -> Duration {
        let Some(oldest) = self.send_queue.oldest() else { return backoff };
        let backoff = backoff.min((self.deadline_of(oldest, cx) - cx.now).scaled(0.5));
        let limit = oldest.work_request.as_ref().and_then(|it| it.max_retry_backoff);
        limit.map_or(backoff, |limit| backoff.min(limit))
    }

    /// Stops the QP from sending data for a random time of up to `max_backoff`.
    pub(super) fn back_off_randomly(&mut self, max_backoff: Duration, cx: &Context<'_>) {
        let mut random = Random::new(cx.now.as_nanos(), "setback", self.attrs.entropy.into());
        self.backoff_until = cx.now + max_backoff.scaled(random.unit());
    }

    /// Resets the QP after its host has crashed. The unfinished messages stay, with their
    /// deadlines, and are sent again from their first bytes. The congestion-control state starts
    /// afresh.
    pub fn crash(&mut self, cx: &Context<'_>) {
        self.send_queue.forget_acks_beyond(Bytes::ZERO);
        self.send_queue.go_back(cx.fabric);
        *self = Self {
            send_queue: std::mem::take(&mut self.send_queue),
            progress_noted_at: self.stalled_since(),
            // A QP that awaits no ACK is not counted as stalled, so the ACKs remain awaited.
            ack_requests: self.ack_requests,
            pacing_timer_at: self.pacing_timer_at,
            is_queued: self.is_queued,
            has_rto_timer: self.has_rto_timer,
            is_unchecked: self.is_unchecked,
            has_options: self.has_options,
            has_recorded_backoff: self.has_recorded_backoff,
            has_work_requests: self.has_work_requests,
            ..Self::new(self.attrs, cx)
        };
    }
}
