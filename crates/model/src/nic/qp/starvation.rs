//! How a go-back-N QP on a lossy priority gets through a queue that other senders keep full.
//!
//! The receiver sends one NAK for a gap, so if the resent packet is dropped too, the QP hears nothing
//! until its RTO. The senders of an incast then time out together and meet in the same full queue
//! again, and the default `nic.give_up_after` has room for only 14 such tries. A QP that has made no
//! progress for long therefore tries more often, and at random times. journal/111 has the
//! measurements.

use super::QueuePair;
use crate::context::Context;
use crate::settings::QpTimers;
use crate::units::Duration;

/// A QP is starved once it has retried without progress for this share of `nic.give_up_after`.
const STARVED_AFTER: f64 = 0.25;
/// The short RTO is this share of `nic.give_up_after`. With the random wait before each try, a
/// starved QP then has about 128 tries left.
const SHORT_RTO_SHARE: f64 = 1.0 / 256.0;
/// `nic.rto` says how long a round trip may take, so the short RTO is at least this share of it.
const MIN_SHARE_OF_RTO: f64 = 1.0 / 16.0;

impl QueuePair {
    /// Returns whether the QP was starved when its RTO was last restarted. Lossless queues drop
    /// nothing, and selective repeat has tail loss probes, so neither can starve a QP in this way.
    pub(super) fn is_starved(&self, cx: &Context<'_>) -> bool {
        let timers = self.timers(cx);
        let starved_after = timers.give_up_after.scaled(STARVED_AFTER);
        self.retry_count > 0
            && !timers.counts_tries
            && self.scoreboard.is_none()
            && !cx.is_lossless(self.attrs.priority)
            && self.rto_started_at() >= self.stalled_since() + starved_after
    }

    /// Returns the RTO that now applies to the QP.
    pub(super) fn rto(&self, cx: &Context<'_>) -> Duration {
        let timers = self.timers(cx);
        if self.is_starved(cx) { short_rto(timers) } else { timers.rto }
    }
}

/// Returns the RTO of a QP that is running out of time. It is 4.2 ms by default.
fn short_rto(QpTimers { rto, give_up_after, .. }: QpTimers) -> Duration {
    give_up_after.scaled(SHORT_RTO_SHARE).clamp(rto.scaled(MIN_SHARE_OF_RTO), rto)
}
