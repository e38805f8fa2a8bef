//! The exact peaks of the buffer and of each PG, from counters that lazy ports leave too high.
//!
//! A counter that is not above its peak proves that there is no new one. One that is above it proves
//! nothing, and while queues grow nearly every arrival leaves it there. Having all ports catch up each
//! time would cost more than timers. So such an arrival is kept as a *candidate*, and each departure
//! that is handled late is taken off the candidates that it preceded. Once all ports have caught up, the
//! candidates are exact.

use std::hint::select_unpredictable;

use super::SharedBuffer;
use crate::settings::SwitchSettings;
use crate::switch::port_priority_table::PgId;
use crate::units::{Bytes, Time};

/// How many candidates may wait for all ports to catch up.
const CAPACITY: usize = 32;

/// The arrivals that may have set a peak, in order of time. There are none between time windows.
#[derive(Debug, Clone)]
pub(super) struct Candidates {
    len: usize,
    /// When the last one arrived, or zero if there is none.
    last_at: Time,
    /// The sum of all [`Candidate::left_before`].
    all_left: Bytes,
    /// When each arrived. The unused entries are never.
    times: Box<[Time; CAPACITY]>,
    entries: Box<[Candidate; CAPACITY]>,
}

#[derive(Debug, Clone, Copy, Default)]
struct Candidate {
    /// What the buffer seemed to hold, plus all the `left_before` until then, which had been taken off that already.
    held: Bytes,
    /// What is now known to have left before this candidate, and not before the previous one.
    left_before: Bytes,
    pg: PgId,
    /// What `pg` held, as far as is known. It is zero unless that may be a peak of the PG.
    shared_bytes: Bytes,
}

impl Default for Candidates {
    fn default() -> Self {
        let entries = Box::new([Candidate::default(); CAPACITY]);
        Self {
            len: 0,
            last_at: Time::ZERO,
            all_left: Bytes::ZERO,
            times: Box::new([Time::NEVER; CAPACITY]),
            entries,
        }
    }
}

impl Candidates {
    /// Returns whether a departure `at` this time preceded any candidate.
    #[inline(always)]
    pub fn come_after(&self, at: Time) -> bool {
        at < self.last_at
    }

    /// Takes a packet off what the buffer held for the candidates that [come after](Self::come_after) it.
    #[inline(always)]
    pub fn correct_held(&mut self, left_at: Time, size: Bytes) {
        let mut first = 0;
        for step in (0..CAPACITY.ilog2()).rev().map(|bit| 1 << bit) {
            first =
                select_unpredictable(self.times[first + step - 1] <= left_at, first + step, first);
        }
        self.entries[first].left_before += size;
        self.all_left += size;
    }

    /// Does likewise for the candidate of the packet's `pg`, which has this `number` if there is one.
    #[inline(always)]
    pub fn correct_pg(&mut self, pg: PgId, number: u8, left_at: Time, size: Bytes) {
        let number = usize::from(number) % CAPACITY;
        let entry = &mut self.entries[number];
        let applies = (entry.pg == pg) & (left_at < self.times[number]);
        entry.shared_bytes =
            entry.shared_bytes.saturating_sub(select_unpredictable(applies, size, Bytes::ZERO));
    }
}

impl SharedBuffer {
    /// Raises the peaks to the counters, which must be exact. `ingress` is the PG of the packet that was
    /// just charged.
    #[inline(always)]
    pub fn observe_peaks(&mut self, ingress: PgId, settings: &SwitchSettings) {
        self.peak = self.peak.max(self.held);
        let pg = self.pgs.occupied(ingress);
        pg.pool_peak = pg.pool_peak.max(pg.in_pool(settings));
    }

    /// Keeps the packet that was charged `now` as a candidate. Returns false if there is no room, or if
    /// its PG has a candidate already.
    #[inline(always)]
    pub fn add_candidate(&mut self, ingress: PgId, now: Time, settings: &SwitchSettings) -> bool {
        let number = self.candidates.len;
        if number >= CAPACITY {
            return false;
        }
        let held = self.held + self.candidates.all_left;
        let mut candidate = Candidate { held, ..Candidate::default() };
        let pg = self.pgs.occupied(ingress);
        if pg.in_pool(settings) > pg.pool_peak {
            let earlier = self.candidates.entries[..number].get(usize::from(pg.candidate));
            if earlier.is_some_and(|it| it.pg == ingress && it.shared_bytes > Bytes::ZERO) {
                return false;
            }
            (candidate.pg, candidate.shared_bytes) = (ingress, pg.shared_bytes);
            pg.candidate = number as u8;
        }
        let candidates = &mut self.candidates;
        (candidates.entries[number], candidates.times[number]) = (candidate, now);
        (candidates.len, candidates.last_at) = (number + 1, now);
        true
    }

    /// Raises the peaks to the candidates, now that all ports have caught up.
    #[inline(always)]
    pub fn settle_peaks(&mut self, settings: &SwitchSettings) {
        let Candidates { len, last_at, all_left, times, entries } = &mut self.candidates;
        let mut left = Bytes::ZERO;
        for (candidate, at) in entries[..std::mem::take(len)].iter().zip(&mut **times) {
            *at = Time::NEVER;
            left += candidate.left_before;
            self.peak = self.peak.max(candidate.held - left);
            let in_pool = candidate.shared_bytes.saturating_sub(settings.reserve);
            let pg = self.pgs.occupied(candidate.pg);
            pg.pool_peak = pg.pool_peak.max(in_pool);
        }
        (*last_at, *all_left) = (Time::ZERO, Bytes::ZERO);
    }
}
