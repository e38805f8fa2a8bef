//! Divides one direction of a GPU's scale-up link equally among the transfers that use it.
//!
//! This is processor sharing, the limit of round robin as packets become small. It needs an event
//! only when a transfer joins or leaves, because all transfers progress alike: one *virtual time*
//! counts the service that each has had, and a transfer finishes at a virtual time that is known
//! when it joins. All arithmetic is in whole picoseconds, and no work is lost to rounding.

use serde::{Deserialize, Serialize};

use crate::units::{Duration, Time};
use crate::workload::SortedQueue;

/// The transfers that share one direction of a link, each known by a key of type `K`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct FairShare<K: Ord> {
    /// When the next transfer will finish if none joins or leaves, or [`Time::NEVER`].
    next_finish: Time,
    /// Each transfer, after the virtual time at which it finishes.
    transfers: SortedQueue<(u64, K)>,
    virtual_time: u64,
    /// The link's time that has not yet been added to `virtual_time`, because it does not divide by
    /// the number of transfers.
    remainder: u64,
    /// The time to which `virtual_time` and `remainder` apply.
    updated_at: Time,
}

impl<K: Ord> Default for FairShare<K> {
    fn default() -> Self {
        Self {
            next_finish: Time::NEVER,
            transfers: SortedQueue::default(),
            virtual_time: 0,
            remainder: 0,
            updated_at: Time::ZERO,
        }
    }
}

impl<K: Ord + Copy> FairShare<K> {
    pub fn len(&self) -> usize {
        self.transfers.len()
    }

    /// See [`SortedQueue::prefetch_all`].
    pub fn prefetch_all(&self, bytes: usize) {
        self.transfers.prefetch_all(bytes);
    }

    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.transfers.iter().map(|&(_, key)| key)
    }

    /// Adds a transfer that would take `work` if it had the link to itself.
    #[inline(always)]
    pub fn add(&mut self, now: Time, key: K, work: Duration) {
        self.update(now);
        self.transfers.add((self.virtual_time.saturating_add(work.as_picos()), key));
        self.find_next_finish();
    }

    /// Removes the transfer `key`, if it is present, and returns the work that it had left.
    pub fn remove(&mut self, now: Time, key: K) -> Option<Duration> {
        self.update(now);
        let (finish, _) = self.transfers.remove(|&(_, other)| other == key)?;
        self.find_next_finish();
        Some(Duration::from_picos(finish.saturating_sub(self.virtual_time)))
    }

    #[inline]
    pub fn next_finish(&self) -> Time {
        self.next_finish
    }

    /// Removes and returns a transfer that has finished by `now`.
    #[inline(always)]
    pub fn take_finished(&mut self, now: Time) -> Option<K> {
        if self.next_finish > now {
            return None;
        }
        self.update(now);
        let (_, key) = self.transfers.pop_first()?;
        self.find_next_finish();
        Some(key)
    }

    #[inline(always)]
    fn find_next_finish(&mut self) {
        self.next_finish = self.transfers.first().map_or(Time::NEVER, |&(finish, _)| {
            let each = finish.saturating_sub(self.virtual_time);
            let all = each.saturating_mul(self.transfers.len() as u64);
            self.updated_at + Duration::from_picos(all.saturating_sub(self.remainder))
        });
    }

    #[inline(always)]
    fn update(&mut self, now: Time) {
        let elapsed = (now - self.updated_at).as_picos();
        self.updated_at = now;
        if self.transfers.len() == 0 {
            self.virtual_time = 0;
            self.remainder = 0;
            return;
        }
        let service = elapsed.saturating_add(self.remainder);
        let count = self.transfers.len() as u64;
        self.virtual_time = self.virtual_time.saturating_add(service / count);
        self.remainder = service % count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(picos: u64) -> Time {
        Time::ZERO + Duration::from_picos(picos)
    }

    fn finishes(link: &mut FairShare<u8>) -> Vec<(u8, Time)> {
        let next = || {
            let now = Some(link.next_finish()).filter(|&it| it != Time::NEVER)?;
            Some((link.take_finished(now)?, now))
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_short_transfer_takes_half_of_the_link_from_a_long_one() {
        let mut link = FairShare::default();
        link.add(at(0), 1, Duration::from_picos(1000));
        link.add(at(100), 2, Duration::from_picos(10));
        assert_eq!(finishes(&mut link), [(2, at(120)), (1, at(1010))]);
    }

    #[test]
    fn the_last_transfer_ends_when_all_the_work_is_done_however_the_shares_round() {
        let mut link = FairShare::default();
        for key in 0..7 {
            link.add(at(u64::from(key) * 11), key, Duration::from_picos(101));
        }
        assert_eq!(finishes(&mut link).last(), Some(&(6, at(707))));
    }
}
