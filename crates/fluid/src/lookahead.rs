//! Spreads the prefetches of QPs over the visits before theirs.
//!
//! A core can wait for only about a dozen cache lines at a time. If it asked for all QPs of a NIC at once, it would stand still
//! until most had come, and then compute with no line under way. So each visit asks for one later QP.

use std::cell::Cell;

use fabric_model::prefetch_at;

use crate::qp::Qp;

#[derive(Default)]
pub(crate) struct Lookahead {
    /// The addresses of QPs, in about the order of their visits.
    addresses: Vec<usize>,
    /// How many of those have been prefetched.
    done: Cell<usize>,
}

impl Lookahead {
    pub fn clear(&mut self) {
        self.addresses.clear();
        self.done.set(0);
    }

    #[inline]
    pub fn extend(&mut self, slots: &[u32], qps: &[Qp]) {
        self.addresses
            .extend(slots.iter().map(|&it| qps.as_ptr().wrapping_add(it as usize).addr()));
    }

    /// Starts loading the next QP, if there is one.
    #[inline(always)]
    pub fn advance(&self) {
        if let Some(&address) = self.addresses.get(self.done.get()) {
            (0..Qp::HOT_LINES).for_each(|line| prefetch_at(address + line * 64));
            self.done.set(self.done.get() + 1);
        }
    }

    /// Starts loading those of the first `count` QPs that the visits have not reached.
    #[inline]
    pub fn advance_to(&self, count: usize) {
        (self.done.get()..count).for_each(|_| self.advance());
    }
}
