//! How a work request that only waits is told from one that a fault has stopped.
//!
//! Traffic can hold a message up for any time: in a queue, under a pause, behind a strict priority, for
//! want of a grant, or by crowding it out of a lossy queue. None of that may make a work request fail.
//! So while one is unfinished, its QP sends keepalives, whatever `nic.timeout_action` says. They also
//! make the receiver keep the part of the payload that it has, so they go even while ACKs arrive.
//!
//! The keepalive and its answer are [urgent](crate::packet::Urgent), so no traffic can stop them. But
//! they name the lossless priorities that the QP depends on, and share their fate under a fault. They
//! are discarded by a node that is frozen or sends a pause storm, by a port whose watchdog is dropping
//! such a priority (`port/urgent.rs`), and by a switch whose pause of it is stuck (`switch/urgent.rs`).
//! Bit errors strike a keepalive as often as the message's own packets (`link_errors.rs`). An answer
//! therefore shows that the message can still get through, and counts as progress. But a packet that is known
//! to be lost at every try may never fit anywhere, so its QP waits no longer than in a measuring run.

use super::QueuePair;
use super::congestion_wait::PATIENCE;
use super::probe::KEEPALIVE_AFTER;
use crate::context::Context;
use crate::ids::PrioritySet;
use crate::nic::tx_port::TxPort;
use crate::packet::QpProbe;
use crate::settings::QpTimers;
use crate::units::{Bytes, Duration, Time};

/// The RTO of a work request is at most this share of `nic.give_up_after`.
const MAX_RTO_SHARE: f64 = 0.25;

impl QueuePair {
    /// Returns whether the QP carries work requests that traffic can hold up. Urgent ones never wait.
    /// Nor is there any point in waiting for a slow receiver that has no room for one lossy packet.
    pub(super) fn keeps_requests_alive(&self, cx: &Context<'_>) -> bool {
        let nic = &cx.fabric.settings.nic;
        let may_never_fit = || {
            nic.receive_buffer < cx.fabric.largest_frame()
                && cx.fabric.least_receive_rate(self.attrs.dst).is_some()
                && !cx.is_lossless(self.attrs.priority)
        };
        self.has_work_requests && !self.attrs.is_urgent && !may_never_fit()
    }

    /// Returns the `timers` of a QP that carries work requests. Answered keepalives put off its last try,
    /// so its RTO must leave room for several tries, though it is not cut below two round trips.
    #[cold]
    pub(super) fn timers_of_requests(&self, timers: QpTimers) -> QpTimers {
        let max_rto = timers.give_up_after.scaled(MAX_RTO_SHARE).max(self.base_rtt() * 2);
        QpTimers { rto: timers.rto.min(max_rto), ..timers }
    }

    /// Returns whether the oldest request has made no progress for half of the QP's [`PATIENCE`]. The QP then
    /// probes whatever `nic.timeout_action` says, since resending cannot tell lost data from data that waits.
    pub(super) fn is_losing_patience(&self, cx: &Context<'_>) -> bool {
        self.has_work_requests
            && self.time_without_progress(cx).ratio(self.timers(cx).give_up_after) >= PATIENCE / 2.0
    }

    fn time_without_progress(&self, cx: &Context<'_>) -> Duration {
        let since = self.send_queue.oldest().map(|it| it.posted_at.max(self.last_progress_at()));
        since.map_or(Duration::ZERO, |since| cx.now - since)
    }

    /// Returns whether the oldest request has made no progress for so long that resending it is in vain.
    /// The QP knows that only while the answers to its probes keep making it go back.
    pub(super) fn has_run_out_of_patience(&self, cx: &Context<'_>) -> bool {
        let stalled_for = self.time_without_progress(cx);
        let give_up_after = self.timers(cx).give_up_after;
        cx.now - self.went_back_at < give_up_after
            && stalled_for.ratio(give_up_after) >= PATIENCE
            && stalled_for >= cx.fabric.time_to_drain_buffers()
    }

    /// Returns the time between the keepalives of a work request, if the QP sends any.
    pub(super) fn keepalive_period(&self, cx: &Context<'_>) -> Option<Duration> {
        let period = || cx.fabric.settings.nic.give_up_after.scaled(KEEPALIVE_AFTER);
        self.keeps_requests_alive(cx).then(|| period().max(Duration::from_nanos(1)))
    }

    /// Sends a keepalive if one is due, and returns when the next is.
    pub(super) fn keep_request_alive(
        &mut self,
        tx_port: &mut TxPort,
        cx: &mut Context<'_>,
    ) -> Time {
        let (Some(period), Some(oldest)) = (self.keepalive_period(cx), self.send_queue.oldest())
        else {
            return Time::NEVER;
        };
        let due_at = self.keepalive_sent_at.max(oldest.posted_at) + period;
        if due_at > cx.now {
            return due_at;
        }
        tx_port.add_probe(self.make_probe(QpProbe::Keepalive, cx));
        self.keepalive_sent_at = cx.now;
        cx.now + period
    }

    /// Returns the payload of the oldest request's largest packet.
    pub(super) fn payload_of_data(&self, cx: &Context<'_>) -> Bytes {
        let bytes = self.send_queue.oldest().map_or(Bytes::ZERO, |oldest| oldest.message.bytes);
        bytes.min(cx.fabric.settings.packet.payload)
    }

    /// Returns the lossless priorities among those of the QP's data, its ACKs and its grants.
    pub(super) fn lossless_priorities_in_use(&self, cx: &Context<'_>) -> PrioritySet {
        let settings = &cx.fabric.settings;
        let of_grants = self.credit_requester.as_ref().map(|_| settings.nic.cnp_priority);
        let in_use = [Some(self.attrs.priority), settings.nic.ack_priority, of_grants];
        PrioritySet::from(Vec::from_iter(in_use.into_iter().flatten()))
            .and(settings.priorities.lossless)
    }
}
