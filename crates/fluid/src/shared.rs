//! Numbers that all threads can reach.
//!
//! In any one phase of a step a number belongs to one thread, or is only read, or has writers that only add or store equal
//! values. Barriers separate the phases. So relaxed atomics suffice, and their order changes no result.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use serde::{Deserialize, Serialize};

macro_rules! shared {
    ($name:ident, $atomic:ty, $value:ty, $encode:expr, $decode:expr) => {
        #[derive(Debug, Default, Serialize, Deserialize)]
        pub(crate) struct $name($atomic);

        impl $name {
            #[inline]
            pub fn get(&self) -> $value {
                $decode(self.0.load(Relaxed))
            }

            #[inline]
            pub fn set(&self, value: $value) {
                self.0.store($encode(value), Relaxed);
            }
        }

        impl Clone for $name {
            fn clone(&self) -> Self {
                Self(self.0.load(Relaxed).into())
            }
        }
    };
}

shared!(Flag, AtomicBool, bool, std::convert::identity, std::convert::identity);
shared!(Real, AtomicU32, f32, f32::to_bits, f32::from_bits);
shared!(ShortCount, AtomicU32, u32, std::convert::identity, std::convert::identity);
shared!(Count, AtomicU64, u64, std::convert::identity, std::convert::identity);

/// One flag for each link. All of them fit into a core's first cache.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Flags(Vec<Count>);

impl Flags {
    pub fn new(count: usize) -> Self {
        Self(vec![Count::default(); count.div_ceil(64).next_power_of_two()])
    }

    pub fn has_size(&self, count: usize) -> bool {
        self.0.len() == count.div_ceil(64).next_power_of_two()
    }

    #[inline]
    pub fn get(&self, index: u32) -> bool {
        self.0[index as usize / 64].get() >> (index % 64) & 1 == 1
    }

    /// Returns a function that does as [`Self::get`], and keeps the place of the flags in registers.
    #[inline(always)]
    pub fn reader(&self) -> impl Fn(u32) -> bool {
        let words = &self.0[..];
        // The number of words is a power of two, so this mask changes no index. It spares each a check of bounds.
        let mask = words.len().checked_sub(1).expect("there is a word");
        move |index| words[(index as usize / 64) & mask].get() >> (index % 64) & 1 == 1
    }

    /// Clears all flags, and iterates over the indexes of those that were set. No other thread may be using them.
    pub fn take_all(&self) -> impl Iterator<Item = u32> {
        let words = (0..).step_by(64).zip(&self.0).filter(|it| it.1.get() != 0);
        words.flat_map(|(first, word)| {
            let bits = word.0.swap(0, Relaxed);
            (0..64).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| first + bit)
        })
    }

    /// Gives a flag this `value`, and returns whether this call was the one that changed it.
    #[inline]
    pub fn change_to(&self, index: u32, value: bool) -> bool {
        let (word, bit) = (&self.0[index as usize / 64].0, 1 << (index % 64));
        self.get(index) != value
            && match value {
                true => word.fetch_or(bit, Relaxed) & bit == 0,
                false => word.fetch_and(!bit, Relaxed) & bit != 0,
            }
    }
}

impl Count {
    #[inline]
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    /// Does as [`Self::add`] in far less time, if no other thread writes the number in this phase.
    #[inline]
    pub fn add_alone(&self, amount: u64) {
        self.set(self.get().wrapping_add(amount));
    }

    #[inline]
    pub fn lower_to(&self, value: u64) {
        if value < self.get() {
            self.0.fetch_min(value, Relaxed);
        }
    }

    #[inline]
    pub fn raise_to(&self, value: u64) {
        if value > self.get() {
            self.0.fetch_max(value, Relaxed);
        }
    }

    /// Does as [`Self::raise_to`], and returns whether this call was the one that raised it.
    pub fn is_raised_to(&self, value: u64) -> bool {
        value > self.get() && self.0.fetch_max(value, Relaxed) < value
    }
}

/// A sum of bytes that holds the number of the step or round that it last counted for, so nobody has to clear it.
/// It has only the low bits of that number, so it must [expire](Self::expire) before those come round again.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stamped(Count);

impl Stamped {
    const BITS: u32 = 38;
    const BYTES: u64 = (1 << Self::BITS) - 1;

    /// Adds `bytes` to the sum that has this `stamp`, which replaces any older one.
    #[inline]
    pub fn add(&self, stamp: u64, bytes: u64) {
        _ = self.0.0.fetch_update(Relaxed, Relaxed, |old| Some(Self::after(old, stamp, bytes)));
    }

    /// Does as [`Self::add`], if no other thread writes the sum in this phase.
    #[inline]
    pub fn add_alone(&self, stamp: u64, bytes: u64) {
        self.0.set(Self::after(self.0.get(), stamp, bytes));
    }

    #[inline]
    fn after(word: u64, stamp: u64, bytes: u64) -> u64 {
        stamp << Self::BITS | (Self::bytes_of(word, stamp) + bytes)
    }

    /// Every sum must be given to [`Self::expire`] whenever a run enters another period of so many steps.
    pub const PERIOD: u64 = 1 << (u64::BITS - Self::BITS - 2);

    /// Clears the sum, unless it has the stamp that is `kept`.
    pub fn expire(&self, kept: Option<u64>) {
        if kept.is_none_or(|it| self.get(it) == 0) {
            self.0.set(0);
        }
    }

    #[inline]
    pub fn get(&self, stamp: u64) -> u64 {
        Self::bytes_of(self.0.get(), stamp)
    }

    #[inline]
    fn bytes_of(word: u64, stamp: u64) -> u64 {
        let bytes = word ^ stamp << Self::BITS;
        std::hint::select_unpredictable(bytes <= Self::BYTES, bytes, 0)
    }
}
