//! How a QP waits out congestion that lasts longer than `nic.give_up_after`.
//!
//! That time is short so that a dead peer is soon given up, but congestion can hold data up for longer.
//! So a QP whose time is running out sends keepalives, and an answer gives it the whole time again.
//! A real NIC only counts its tries, which is what `nic.waits_while_answered = false` stands for. Work
//! requests have a rule of their own, which is in `keepalive`.

use super::QueuePair;
use super::probe::is_waiting_bounded;
use crate::context::Context;
use crate::nic::tx_port::TxPort;
use crate::packet::QpProbe;
use crate::units::{Duration, Time};

/// A QP's time is running out after this share of `nic.give_up_after`.
const RUNNING_OUT_AFTER: f64 = 0.75;
/// It then sends a keepalive after each such share. That makes eight, whatever `nic.rto` is, so the
/// loss of some does not fail its message.
const KEEPALIVE_EVERY: f64 = 1.0 / 32.0;
/// A QP waits for this many times `nic.give_up_after`. By default that is as long as a NIC retries
/// under NCCL's defaults, which are eight tries of 4.096 µs × 2²⁰.
pub(super) const PATIENCE: f64 = 34.0;

impl QueuePair {
    /// Returns how long the QP may be stalled before it asks whether its receiver answers, if it does.
    pub(super) fn time_until_running_out(&self, cx: &Context<'_>) -> Option<Duration> {
        let timers = self.timers(cx);
        (timers.waits_while_answered && !self.has_work_requests)
            .then(|| timers.give_up_after.scaled(RUNNING_OUT_AFTER))
    }

    /// Returns when the time of the oldest message begins to run out, if the QP then sends keepalives.
    fn running_out_at(&self, cx: &Context<'_>) -> Option<Time> {
        let since = self.send_queue.oldest()?.posted_at.max(self.stalled_since());
        Some(since + self.time_until_running_out(cx)?)
    }

    /// Returns whether the QP's time is running out, and an answer to a keepalive would renew it.
    ///
    /// An answer shows only that empty packets get through, so the wait must end. It lasts as long as
    /// [`PATIENCE`] says, or as the buffers take to drain. Only the second applies to data that may be
    /// deadlocked.
    pub(super) fn outwaits_congestion(&self, cx: &Context<'_>) -> bool {
        let Some(oldest) = self.send_queue.oldest() else { return false };
        let stalled_for = cx.now - oldest.posted_at.max(self.last_progress_at());
        let may_deadlock = cx.is_lossless(self.attrs.priority) && !is_waiting_bounded(cx);
        let patience = self.timers(cx).give_up_after.scaled(PATIENCE);
        self.running_out_at(cx).is_some_and(|at| at <= cx.now)
            && ((stalled_for < patience.min(Duration::MAX_INPUT) && !may_deadlock)
                || stalled_for < cx.fabric.time_to_drain_buffers().min(Duration::MAX_INPUT))
    }

    /// Gives the QP's messages their whole time again, as the answer to a keepalive does.
    pub fn renew_deadline(&mut self, now: Time) {
        self.kept_alive_at = now;
    }

    /// Sends a keepalive if the QP's time is running out and one is due, and returns when the next is.
    pub(super) fn ask_for_more_time(&mut self, tx_port: &mut TxPort, cx: &mut Context<'_>) -> Time {
        let Some(running_out_at) = self.running_out_at(cx) else { return Time::NEVER };
        let period = self.timers(cx).give_up_after.scaled(KEEPALIVE_EVERY);
        let due_at = running_out_at.max(self.keepalive_sent_at + period);
        if due_at > cx.now {
            return due_at;
        }
        if !self.outwaits_congestion(cx) {
            return Time::NEVER;
        }
        tx_port.add_probe(self.make_probe(QpProbe::Keepalive, cx));
        self.keepalive_sent_at = cx.now;
        cx.now + period
    }
}
