//! The exact peaks of the buffer and of each PG, from counters that lazy ports leave too high.
//!
//! A counter that is not above its peak proves that there is no new one. One that is above it proves
//! nothing, and while queues grow nearly every arrival leaves it there. Having all ports catch up each
//! time would cost more than timers. So such an arrival is kept as a *candidate*, and each departure
//! that is handled late is taken off the candidates that it preceded. Once all ports have caught up, the
//! candidates are exact.

use std::hint::select_unpredictable;

use super::{IngressPg, SharedBuffer};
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
    /// Keeps the packet that was charged `now` as a candidate, after which the buffer seems to have `held` so much.
    /// Returns false if there is no room, or if its PG has a candidate already.
    #[cold]
    #[inline(never)]
    pub fn add(
        &mut self,
        (id, pg): (PgId, &mut IngressPg),
        held: Bytes,
        reserve: Bytes,
        now: Time,
    ) -> bool {
        let number = self.len;
        if number >= CAPACITY {
            return false;
        }
        let mut candidate = Candidate { held: held + self.all_left, ..Candidate::default() };
        if pg.shared_bytes.saturating_sub(reserve) > pg.pool_peak {
            let earlier = self.entries[..number].get(usize::from(pg.candidate));
            if earlier.is_some_and(|it| it.pg == id && it.shared_bytes > Bytes::ZERO) {
                return false;
            }
            (candidate.pg, candidate.shared_bytes) = (id, pg.shared_bytes);
            pg.candidate = number as u8;
        }
        (self.entries[number], self.times[number]) = (candidate, now);
        (self.len, self.last_at) = (number + 1, now);
        true
    }

    /// Returns whether a departure `at` this time preceded any candidate.
    #[inline(always)]
    pub fn come_after(&self, at: Time) -> bool {
        at < self.last_at
    }

    /// Takes a packet off what the buffer held for the candidates that [come after](Self::come_after) it.
    #[cold]
    pub fn correct_held(&mut self, left_at: Time, size: Bytes) {
        let mut first = 0;
        for step in (0..CAPACITY.ilog2()).rev().map(|bit| 1 << bit) {
            first =
                select_unpredictable(self.times[first + step - 1] <= left_at, first + step, first);
        }
        self.entries[first].left_before += size;
        self.all_left += size;
    }

    /// Does that, and likewise for the candidate of the packet's `pg`, which has this `number` if there is one.
    #[cold]
    #[inline(never)]
    pub fn correct(&mut self, pg: PgId, number: u8, left_at: Time, size: Bytes) {
        self.correct_held(left_at, size);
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

    /// See [`Candidates::add`].
    #[inline(always)]
    pub fn add_candidate(&mut self, ingress: PgId, now: Time, settings: &SwitchSettings) -> bool {
        self.candidates.add((ingress, self.pgs.occupied(ingress)), self.held, settings.reserve, now)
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
