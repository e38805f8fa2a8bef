//! How long a port waits for its peer.

use super::Port;
use crate::context::Context;
use crate::fabric::SlowestLink;
use crate::settings::SharesOfRate;
use crate::units::{Duration, Time};

impl Port {
    /// Returns when a wait ends that begins at `from`. Its `length` is that on the link at its slowest during
    /// that very wait, so a fault at another time has no effect on it.
    pub(super) fn deadline(
        &self,
        from: Time,
        length: impl Fn(SlowestLink<'_>) -> Duration,
        cx: &Context<'_>,
    ) -> Time {
        let mut until = from;
        loop {
            let shares = SharesOfRate {
                sender: self.cold.peer_rate_changes.least_share(from, until),
                receiver: self.cold.rate_changes.least_share(from, until),
            };
            let needed = from + length(cx.fabric.link_slowed_to(shares, cx.node, self.cold.id));
            // A longer wait may meet a slower rate.
            if needed <= until || self.has_nominal_rates() {
                return needed;
            }
            until = needed;
        }
    }

    /// Whether both ends of the link send at its cable's rate throughout the run.
    pub(super) fn has_nominal_rates(&self) -> bool {
        self.cold.rate_changes.is_empty() && self.cold.peer_rate_changes.is_empty()
    }

    /// Returns by when a healthy peer has answered a PFC probe that was queued at `from`.
    pub(super) fn end_of_grace(&self, from: Time, cx: &Context<'_>) -> Time {
        let watchdog = &cx.fabric.settings.watchdog;
        self.deadline(from, |link| watchdog.grace(link.round_trip_of_watchdog()), cx)
    }
}
