//! Lets the transfers of different traffic share a QP as their slices would.
//!
//! A coarse unit stands for many slices, of which only a window is posted at a time. So another collective's message does
//! not wait for the whole unit: each has one window in every round. A QP's bytes are not told apart, so this only moves the
//! offsets at which the messages end. See `journal/977-units-that-share-a-qp.md`.

use fabric_model::workload::ReadyMessage;

use super::{Posted, Qp};
use crate::board::TAG_BUCKETS;
use crate::context::Context;

impl Posted {
    /// Returns whether a `later` message takes turns with the slices of this one.
    #[inline]
    pub(super) fn yields_to(&self, later: &ReadyMessage) -> bool {
        self.ready.message.tag != later.message.tag && self.ready.window().is_some()
    }
}

impl Qp {
    /// Moves the newest message in among the units of other traffic that wait just before it.
    #[inline]
    pub fn interleave_newest(&mut self, cx: &Context<'_>) {
        let newest = self.messages.len() - 1;
        let yields = |it: &&Posted| it.yields_to(&self.messages[newest].ready);
        let waiting = self.messages.range(self.sending as usize..newest);
        let count = waiting.rev().take_while(yields).count();
        if count > 0 {
            self.interleave_from(newest - count, cx);
            self.renew_next();
        }
    }

    #[cold]
    fn interleave_from(&mut self, first: usize, cx: &Context<'_>) {
        let window_of = |it: &Posted| it.ready.window().map(|bytes| cx.net.on_wire(bytes));
        let mut new = self.messages.pop_back().expect("a message has been posted");
        let (bytes, own_window) = (cx.net.on_wire(new.ready.message.bytes), window_of(&new));
        let of_ring = new.ready.window_of_ring(&cx.net.fabric.loads).map(|it| cx.net.on_wire(it));
        let in_round = own_window.or(of_ring).unwrap_or(0);
        let mut from = first.checked_sub(1).map_or(0, |it| self.messages[it].end).max(self.sent);
        // Earlier messages that have moved in among a unit's slices take none of its window.
        let tag = self.messages[first].ready.message.tag;
        let earlier = self.messages.range(self.sending as usize..first);
        let moved_in: u64 = earlier
            .filter(|it| it.ready.message.tag != tag)
            .map(|it| cx.net.on_wire(it.ready.message.bytes).min(it.end - self.sent))
            .sum();
        let mut left = bytes;
        for index in first..self.messages.len() {
            let unit = &mut self.messages[index];
            let window = window_of(unit).expect("only units with a window yield");
            if of_ring.is_some() {
                cx.board.has_yielded_to_ring[unit.ready.message.tag.0 as usize % TAG_BUCKETS]
                    .set(true);
            }
            let rest = unit.end + (bytes - left) - from;
            // What the unit sends meanwhile. A message without a window waits only for the slices that have been posted.
            // A ring posts more at once than NCCL's window would let it, so the unit also has a turn for each such window.
            let meanwhile = match own_window {
                Some(own) => left.div_ceil(own) * window,
                None => (self.sent + moved_in + window)
                    .saturating_sub(from)
                    .max(of_ring.map_or(0, |own| left * window / own)),
            };
            if meanwhile < rest {
                new.end = from + meanwhile + left;
                new.window_of_others = window as u32;
                self.messages.range_mut(index..).for_each(|it| it.end += bytes);
                return self.messages.insert(index, new);
            }
            left -= (rest.saturating_sub(1) / window * in_round).min(left - 1);
            unit.end += bytes - left;
            unit.window_of_others = in_round as u32;
            from = unit.end;
        }
        self.messages.push_back(new);
    }
}
