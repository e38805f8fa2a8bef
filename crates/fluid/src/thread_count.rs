//! How many threads a run uses. A step with little work is quicker on few threads, because every thread must
//! pass its barriers. This affects only speed.

use crate::clock::{Picos, SLOT};
use crate::shared::Count;

/// A thread should have this many events of workloads and steps of NICs in each step.
const WORK_PER_THREAD: u64 = 96;

/// Threads are given up only after they have had too little work in this many slots in a row.
const PATIENCE: u32 = 8;

/// One thread could do this much work in the time that a stall of the barrier takes.
const WORK_PER_STALL: u64 = 3000;

const HELD_WORK: u64 = 500_000;

#[derive(Debug, Clone, Copy)]
pub(crate) struct ThreadCount {
    pub threads: usize,
    /// In how many slots in a row they have had too little work.
    light_slots: u32,
    /// For how much more work the count may not rise, because threads have lacked cores.
    held_work: u64,
}

impl ThreadCount {
    pub const ONE: Self = Self { threads: 1, light_slots: 0, held_work: 0 };

    /// Adapts the count, up to the `most`, to a slot that had so much `work` in so many `steps`, and in which
    /// the barrier had so many `stalls`.
    pub fn adapt(&mut self, (work, steps): (u64, u64), stalls: u64, most: usize) {
        if stalls > 1 && stalls.saturating_mul(WORK_PER_STALL) > work {
            *self =
                Self { threads: self.threads.div_ceil(4), light_slots: 0, held_work: HELD_WORK };
            return;
        }
        self.held_work = self.held_work.saturating_sub(work);
        let most = if self.held_work > 0 { self.threads } else { most };
        let wanted = ((work / steps / WORK_PER_THREAD) as usize).next_power_of_two().min(most);
        self.light_slots = if wanted < self.threads { self.light_slots + 1 } else { 0 };
        if wanted > self.threads || self.light_slots >= PATIENCE {
            *self = Self { threads: wanted, light_slots: 0, ..*self };
        }
    }
}

/// One thread's view of the work in the current slot. All threads come to the same decisions.
#[derive(Debug, Default)]
pub(crate) struct Gauge {
    pub own_work: u64,
    steps: u64,
    /// The work of all threads before this slot.
    earlier: u64,
}

impl Gauge {
    /// Counts a step that began at `from`. If the `next` is in another slot, adds this thread's work to the
    /// `total` and returns true.
    pub fn ends_slot(&mut self, from: Picos, next: Picos, total: &Count) -> bool {
        self.steps += 1;
        let ends = next / SLOT > from / SLOT;
        if ends {
            total.add(std::mem::take(&mut self.own_work));
        }
        ends
    }

    /// Returns the work and the steps of the slot that has ended, once all threads have added to the `total`.
    pub fn take(&mut self, total: &Count) -> (u64, u64) {
        (
            total.get() - std::mem::replace(&mut self.earlier, total.get()),
            std::mem::take(&mut self.steps),
        )
    }
}
