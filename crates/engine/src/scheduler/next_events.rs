//! The time of each node's next event, which tells the scheduler which nodes to run in a window.
//!
//! Nodes are grouped in blocks, and each block's minimum is kept, so that idle nodes are skipped a
//! block at a time.

use std::ops::Range;

use fabric_model::units::Time;

const BLOCK: usize = 16;

pub(super) struct NextEventTimes {
    /// The time of each node's next event, by its index in the scheduler.
    times: Vec<[Time; BLOCK]>,
    /// The earliest time in each block.
    firsts: Vec<Time>,
}

impl NextEventTimes {
    pub fn new(indices: usize) -> Self {
        let blocks = indices.div_ceil(BLOCK);
        Self { times: vec![[Time::NEVER; BLOCK]; blocks], firsts: vec![Time::NEVER; blocks] }
    }

    pub fn next_event(&self) -> Time {
        self.firsts.iter().copied().fold(Time::NEVER, Time::min)
    }

    /// Notes that the node at `index` has an event at `at`. An earlier event of that node takes
    /// precedence.
    #[inline]
    pub fn schedule(&mut self, index: usize, at: Time) {
        let time = &mut self.times[index / BLOCK][index % BLOCK];
        *time = at.min(*time);
        let first = &mut self.firsts[index / BLOCK];
        *first = at.min(*first);
    }

    /// Replaces the contents of `due` with the nodes in `indices` that have an event before `end`.
    /// Their times are cleared, so the caller must schedule them again after running them.
    pub fn take_due(&mut self, indices: &Range<usize>, end: Time, due: &mut Vec<usize>) {
        due.clear();
        for block in indices.start / BLOCK..indices.end.div_ceil(BLOCK) {
            if self.firsts[block] >= end {
                continue;
            }
            let times = &mut self.times[block];
            let mut bits = times.iter().rfold(0u32, |bits, &at| bits << 1 | u32::from(at < end));
            while bits != 0 {
                let offset = bits.trailing_zeros() as usize % BLOCK;
                bits &= bits - 1;
                if indices.contains(&(block * BLOCK + offset)) {
                    times[offset] = Time::NEVER;
                    due.push(block * BLOCK + offset);
                }
            }
            self.firsts[block] = times.iter().copied().fold(Time::NEVER, Time::min);
        }
    }
}
