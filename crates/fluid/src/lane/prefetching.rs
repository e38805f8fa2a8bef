//! Works out what the visits of a lane will need, so that a [sweep](crate::sweep) can load it early. This affects only speed.

use fabric_model::prefetch;

use super::{Entry, Lane};
use crate::context::Context;

const MAX_PREFETCHED: u32 = 64;

/// In a lane with so few entries, it is not worth working out whose turn it is, or whose bytes move, in order to prefetch.
const FEW_ENTRIES: usize = 6;

impl Lane {
    /// Starts loading what the lane itself needs in this step. It `has_sent` already, or not.
    #[inline]
    pub fn prefetch(&self, has_sent: bool, cx: &Context<'_>) {
        if self.wakes_at >= cx.step.until {
            return;
        }
        prefetch(cx.board.link(if has_sent { self.reverse } else { self.link }));
        let is_wide = self.entries.len() <= FEW_ENTRIES || self.watching + self.bundles > 0;
        let in_turn = (self.turn.min(self.entries.len() as u32) as usize, self.looked_at as usize);
        prefetch(match in_turn {
            _ if is_wide => &self.entries[..],
            _ if has_sent => &self.entries[self.candidates()],
            (turn, count) => &self.entries[turn..self.entries.len().min(turn + count + 1)],
        });
    }

    /// Adds the slots of the QPs that this step is likely to visit to the `expected`.
    #[inline]
    pub fn expect_visits(&self, expected: &mut Vec<u32>, cx: &Context<'_>) {
        if self.wakes_at >= cx.step.until {
            return;
        }
        let (all, in_turn) = (self.entries.len(), self.looked_at.min(MAX_PREFETCHED) as usize + 1);
        if all <= FEW_ENTRIES {
            let is_likely = |it: &&Entry| it.wait.next_look() < cx.step.until;
            return self.entries.iter().filter(is_likely).for_each(|it| expected.push(it.qp));
        }
        let mut index = self.turn as usize;
        for position in 0..if self.watching + self.bundles > 0 { all } else { all.min(in_turn) } {
            index = if index < all { index } else { 0 };
            let Entry { wait, qp, is_bundle, .. } = &self.entries[index];
            index += 1;
            let has_turn = (position < in_turn) | (*is_bundle & self.has_steady_bundles());
            if (has_turn & (wait.sends_at < cx.step.until))
                || wait.watch.is_reached(self.class, cx, |queue| queue.next_head.get())
            {
                expected.push(*qp);
            }
        }
    }
}
