//! Counts how many slices had each slowdown.
//!
//! One pass cannot find an exact percentile without room for every distinct value (Munro and Paterson).
//! So slowdowns are exact while a run has few enough distinct ones, and otherwise all are rounded up.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_model::ids::TagId;
use fabric_records::{Error, Real, RunWriter, SlowdownRow, parallel};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::recorder::RECORDS_PER_TASK;
use crate::recorder::lookups::Lookups;

const MAX_EXACT: usize = 1 << 22;
/// The bits that rounding clears. It leaves 14 after the point, so it adds less than 0.007%.
const ROUNDED_BITS: u64 = (1 << (f64::MANTISSA_DIGITS - 1 - 14)) - 1;
/// Counts are merged when this many have been added, or as many as there were.
const MIN_UNMERGED: usize = 1 << 20;

/// Slices whose slowdowns may be compared.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Group {
    /// The first id of their load.
    pub load: u64,
    pub tag: u32,
    /// No slice is larger than ten to this power, and each is larger than a tenth of that.
    pub decade: u32,
}

impl Group {
    #[inline]
    pub fn decade_of(bytes: u64) -> u32 {
        bytes.saturating_sub(1).checked_ilog10().map_or(0, |it| it + 1)
    }

    pub fn max_bytes(self) -> u64 {
        10u64.saturating_pow(self.decade)
    }
}

/// The bits of a slowdown, which sort as it does, and how many slices had it.
type Count = (u64, u64);

/// Returns the count for so many `slices` that have this mean `slowdown`. A mean of several stands for none of
/// them exactly, so it is rounded at once.
#[inline]
pub(super) fn count(slowdown: f64, slices: u64) -> Count {
    let cleared = if slices > 1 { ROUNDED_BITS } else { 0 };
    (slowdown.to_bits().saturating_add(cleared) & !cleared, slices)
}

/// The slowdowns that one shard has found in one batch.
pub(super) type NewSlowdowns = FxHashMap<Group, Vec<Count>>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Slowdowns {
    counts: BTreeMap<Group, Vec<Count>>,
    /// How many counts there were when equal ones were last merged.
    merged: usize,
    are_rounded: bool,
}

impl Slowdowns {
    pub fn add(&mut self, new: NewSlowdowns) {
        for (group, mut counts) in new {
            self.counts.entry(group).or_default().append(&mut counts);
        }
    }

    pub fn compact_if_large(&mut self) {
        if self.len().saturating_sub(self.merged) > self.merged.max(MIN_UNMERGED) {
            self.compact();
        }
    }

    fn len(&self) -> usize {
        self.counts.values().map(Vec::len).sum()
    }

    fn compact(&mut self) {
        let cleared = if self.are_rounded { ROUNDED_BITS } else { 0 };
        self.counts.par_iter_mut().for_each(|(_, counts)| {
            for (bits, _) in counts.iter_mut() {
                *bits = bits.saturating_add(cleared) & !cleared;
            }
            counts.par_sort_unstable_by_key(|&(bits, _)| bits);
            counts.dedup_by(|next, kept| {
                kept.1 = kept.1.saturating_add(if next.0 == kept.0 { next.1 } else { 0 });
                next.0 == kept.0
            });
        });
        self.merged = self.len();
        if self.merged > MAX_EXACT && !self.are_rounded {
            self.are_rounded = true;
            self.compact();
        }
    }

    /// Writes the table, and returns whether its slowdowns are rounded.
    pub fn write(mut self, lookups: &Lookups<'_>, writer: &RunWriter) -> Result<bool, Error> {
        self.compact();
        for (group, counts) in self.counts {
            let rows = |counts: &[Count]| {
                let tag: Arc<str> = lookups.lend(|it| Arc::from(&*it.tag(TagId(group.tag))));
                let row = |&(bits, slices): &Count| SlowdownRow {
                    first_id: group.load,
                    tag: tag.clone(),
                    max_bytes: group.max_bytes(),
                    slowdown: Real(f64::from_bits(bits)),
                    slices,
                };
                counts.iter().map(row).collect()
            };
            for some in counts.chunks(MIN_UNMERGED) {
                writer.append(parallel::map(some.chunks(RECORDS_PER_TASK), rows))?;
            }
        }
        Ok(self.are_rounded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_distinct_slowdowns_are_rounded_up_by_less_than_a_ten_thousandth() {
        let group = Group { load: 0, tag: 0, decade: 6 };
        let exact = |rank: usize| 1.0 + rank as f64 / 1e6;
        let mut slowdowns = Slowdowns::default();
        for ranks in [0..MAX_EXACT, MAX_EXACT..MAX_EXACT + 1] {
            assert!(!slowdowns.are_rounded);
            let counts = ranks.map(|rank| (exact(rank).to_bits(), 1)).collect();
            slowdowns.add(NewSlowdowns::from_iter([(group, counts)]));
            slowdowns.compact();
        }

        assert!(slowdowns.are_rounded && slowdowns.len() < 50_000);
        let mut rank = 0;
        for &(bits, slices) in &slowdowns.counts[&group] {
            let (least, most) = (exact(rank), exact(rank + slices as usize - 1));
            assert!((most..least * 1.0001).contains(&f64::from_bits(bits)));
            rank += slices as usize;
        }
        assert_eq!(rank, MAX_EXACT + 1);
    }
}
