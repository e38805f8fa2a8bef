//! Lets a QP settle as soon as it has sent, if it presumes that its bytes will meet no queue.
//!
//! That is so for most visits of a large run. The last phase of the step then reads only the QP's links, to see that none of them
//! is congested. If one is, the QP takes its presumption back and settles as any other does, so no result depends on this.

use fabric_model::{prefetch, prefetch_lines};

use super::Qp;
use crate::clock::Picos;
use crate::context::Context;

impl Qp {
    /// Lets the bytes of this step arrive, if that is all that they do on clear links and the last bytes found those clear.
    /// It then returns before when the QP cannot send again.
    #[inline]
    pub fn presume(&mut self, cx: &mut Context<'_>) -> Option<Picos> {
        if self.reads_acks {
            return None;
        }
        let was_clear =
            !self.meets_congestion & (self.queueing == 0.0) & self.transit.looks_clear();
        let is_plain = self.recovery.is_none()
            & self.credit.is_none()
            & (self.corruption == 0.0)
            & !self.starts_flowlet;
        let only_moves = (self.sent_in_step > 0) & (self.arriving == self.sending);
        if !(was_clear & is_plain & only_moves)
            || cx.net.may_be_late(self.unloaded_round_trip(cx.net))
        {
            return None;
        }
        let bytes = std::mem::take(&mut self.sent_in_step);
        debug_assert_eq!(bytes, self.pacer.bytes);
        self.arrived += bytes;
        cx.arrived_bytes += bytes;
        Some(self.sends_at(cx))
    }

    /// Starts loading what [`Self::confirm`] needs.
    #[inline]
    pub fn prefetch_links(&self) {
        prefetch(&self.route.data);
    }

    /// Returns whether the QP has presumed rightly. If not, it is ready to settle.
    #[inline]
    pub fn confirm(&mut self, cx: &mut Context<'_>) -> bool {
        let is_clear = cx.board.is_clear(&self.route.data) & cx.board.is_clear(&self.route.acks);
        if !is_clear {
            prefetch_lines(self, 1..Self::HOT_LINES + 1);
            self.sent_in_step = self.pacer.bytes;
            self.arrived -= self.sent_in_step;
            cx.arrived_bytes -= self.sent_in_step;
        }
        is_clear
    }
}
