//! When each of a shard's nodes next has something to do. Idle ones are skipped a block at a time.

use std::ops::Range;

use fabric_model::units::Time;

const BLOCK: usize = 16;

pub(super) struct NextEventTimes {
    /// By the nodes' places.
    times: Vec<[Time; BLOCK]>,
    /// The earliest of each block.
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

    /// Notes that the node at `place` has something to do at `at`, if not before.
    #[inline]
    pub fn schedule(&mut self, index: usize, at: Time) {
        let time = &mut self.times[index / BLOCK][index % BLOCK];
        *time = at.min(*time);
        let first = &mut self.firsts[index / BLOCK];
        *first = at.min(*first);
    }

    /// Lists in `due` those `places` that have something to do before `end`, and forgets them.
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
