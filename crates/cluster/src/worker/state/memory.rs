//! How much memory a worker's runs may use, and which sweeps' runs would not fit.
//!
//! Nothing tells beforehand what a run will need. So the worker measures its runs, and expects the
//! next of a sweep to need as much as the largest so far.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::{Hash, clock};

/// The share of the limit that runs may fill together. Up to the second share, the run that must go for that can store
/// a checkpoint. The rest is for what they take between two looks.
const USABLE_SHARE: f64 = 0.9;
const EXHAUSTED_SHARE: f64 = 0.97;
/// Other programs may have had the memory, so what a lack of it has suggested is tried again.
const KEEP_LEARNT_LIMIT_FOR: Duration = Duration::from_secs(600);
const MAX_SWEEPS: usize = 256;

pub(super) struct Memory {
    /// The least of the machine's memory, its control group's limit and the operator's.
    pub limit: u64,
    /// What the machine had left at the last look.
    available: u64,
    /// What the runs held when the kernel last killed one of them, and when that was.
    learnt_limit: Option<(u64, Instant)>,
    /// The most that any run of each sweep has held.
    peaks: BTreeMap<Hash, u64>,
    /// The partitions of split runs and the windows of sampled runs that did not fit, and when. If a
    /// partition's gang was partial, this also has the gang's size.
    refused: BTreeMap<Hash, (Instant, Option<usize>)>,
}

impl Memory {
    pub fn new(limit: u64) -> Self {
        let (peaks, refused) = Default::default();
        Self { limit, available: limit, learnt_limit: None, peaks, refused }
    }

    /// Notes that one of a `sweep`'s runs holds so many `bytes`, and that so many are `available` besides.
    pub fn note(&mut self, sweep: Hash, bytes: u64, available: u64) {
        if self.peaks.len() >= MAX_SWEEPS {
            self.peaks.clear();
        }
        let peak = self.peaks.entry(sweep).or_default();
        (*peak, self.available) = (bytes.max(*peak), available);
    }

    pub fn peak_of(&self, sweep: Hash) -> u64 {
        self.peaks.get(&sweep).copied().unwrap_or(0)
    }

    /// Keeps the worker out of another's run for a while, since it could not hold this `part` even alone. After a
    /// `partial_gang`, it may still join a larger one.
    pub fn refuse(&mut self, part: Hash, partial_gang: Option<usize>) {
        self.refused.retain(|_, (at, _)| is_recent(*at));
        self.refused.insert(part, (clock::now(), partial_gang));
    }

    /// The parts of runs that it takes in no gang.
    pub fn refused(&self) -> impl Iterator<Item = Hash> {
        let refused =
            self.refused.iter().filter(|(_, (at, gang))| is_recent(*at) && gang.is_none());
        refused.map(|(&part, _)| part)
    }

    /// The size up to which a gang leaves the worker too much of this `partition`, or 0. A claim that was
    /// made before a refusal may still send the worker to a full gang.
    pub fn too_few_for(&self, partition: Hash) -> usize {
        let refusal = self.refused.get(&partition).filter(|(at, _)| is_recent(*at));
        refusal.map_or(0, |&(_, partial_gang)| partial_gang.unwrap_or(usize::MAX))
    }

    pub fn note_kill(&mut self, held: u64) {
        self.learnt_limit = Some((held, clock::now()));
    }

    /// What the runs may hold together, when they have `held` and other programs have theirs.
    pub fn budget(&self, held: u64) -> u64 {
        (self.ceiling(held) * USABLE_SHARE) as u64
    }

    pub fn is_exhausted(&self, held: u64) -> bool {
        held as f64 > self.ceiling(held) * EXHAUSTED_SHARE
    }

    fn ceiling(&self, held: u64) -> f64 {
        let learnt = self.learnt_limit.filter(|&(_, at)| is_recent(at)).map_or(u64::MAX, |it| it.0);
        self.limit.min(learnt).min(held.saturating_add(self.available)) as f64
    }

    /// The sweeps of which one more run would not fit beside runs that hold so much and are `expected` to hold so
    /// much, and by how many bytes. Any run may try a worker that is empty.
    pub fn lacking(&self, expected: u64, held: u64) -> Vec<(Hash, u64)> {
        let free = self.budget(held) as i128 - i128::from(expected);
        let lacking = self.peaks.iter().map(|(&sweep, &peak)| {
            (sweep, (i128::from(peak) - free).clamp(0, expected.into()) as u64)
        });
        lacking.filter(|&(_, bytes)| bytes > 0).collect()
    }
}

fn is_recent(at: Instant) -> bool {
    clock::since(at) < KEEP_LEARNT_LIMIT_FOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_worker_refuses_only_a_partition_that_did_not_fit_alone_in_a_full_gang() {
        let (mut memory, partition) = (Memory::new(100), Hash::of(b"partition"));
        memory.note(partition, 200, 1000);
        assert_eq!((memory.lacking(0, 0), memory.refused().count()), (vec![], 0));
        memory.refuse(partition, Some(2));
        assert_eq!((memory.refused().count(), memory.too_few_for(partition)), (0, 2));
        memory.refuse(partition, None);
        assert_eq!(Vec::from_iter(memory.refused()), [partition]);
        assert_eq!(memory.too_few_for(partition), usize::MAX);
    }
}
