//! Lets the messages of an incast reach their receiver's switch in the order in which packets would.
//!
//! Bytes cross a whole route in the step in which they are sent. But with packets, senders at the receiver's own switch are
//! some microseconds ahead of the others. Their messages end first, while the queue is deepest, and a scheme that reads
//! telemetry leaves them the lowest rates for their next messages.
//!
//! So under such a scheme, a message from further away has a *lag*. It waits in its NIC for as long as it would take between
//! switches, and that time is taken off its latency. The slices of collectives and background messages do not start
//! together, and have none. See `journal/970-lags.md`.

use fabric_model::workload::{LoadKind, owner_of};

use super::Qp;
use crate::context::Context;

impl Qp {
    /// Returns the lag that the newest message would have if its NIC had no other.
    pub fn lag_of_newest(&self, cx: &Context<'_>) -> u32 {
        let newest = self.messages.back().expect("a message has been posted");
        let load = owner_of(&cx.net.fabric.loads, newest.ready.message.id);
        if load.is_some_and(|it| matches!(it.kind, LoadKind::Background(_))) {
            return 0;
        }
        u32::try_from(self.route.between_switches(newest.last_packet(cx.net))).unwrap_or(u32::MAX)
    }

    pub fn lag_newest(&mut self, lag: u32) {
        self.messages.back_mut().expect("a message has been posted").lag = lag;
        self.renew_next();
    }

    /// Cuts the lags of the messages that still wait for theirs to this `most`, or to as much as has passed.
    pub fn limit_lags(&mut self, most: u32, cx: &Context<'_>) {
        let newest_first = self.messages.iter_mut().rev();
        for message in newest_first.take_while(|it| it.sends_from() > cx.step.from) {
            let passed = cx.step.from.saturating_sub(message.posted_at) as u32;
            message.lag = message.lag.min(most.max(passed));
        }
        self.renew_next();
    }
}
