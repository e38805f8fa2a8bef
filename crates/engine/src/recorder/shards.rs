//! Divides a batch of records into shards, each of which has state of its own and can be handled on
//! its own thread.

use fabric_model::prefetch;
use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_records::parallel;
use rayon::prelude::*;

use super::RECORDS_PER_TASK;

/// The number of shards. It is fixed, because their state is saved in checkpoints.
pub(super) const SHARDS: usize = 32;

/// A record is prefetched so many records before its turn.
const RECORDS_AHEAD: usize = 12;

/// For each task's part of a batch, the positions in the batch of each shard's records, and then of all others.
pub(super) struct Shards(Vec<[Vec<u32>; SHARDS + 1]>);

/// Iterates over `records` and prefetches the next ones. In order of time they lie far apart in memory.
pub(crate) fn prefetching<'r>(records: &[&'r Record]) -> impl Iterator<Item = &'r Record> {
    records.iter().enumerate().map(|(position, &record)| {
        records.get(position + RECORDS_AHEAD).inspect(|&&later| prefetch(later));
        record
    })
}

/// Returns the shard that a `key` belongs to.
#[inline]
pub(super) fn shard_of(key: u64) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SHARDS.ilog2())) as usize
}

impl Shards {
    /// Gives each of the `records` to the shards whose bits `shards_of` sets.
    pub fn of(records: &[&Record], shards_of: impl Fn(&Record) -> u32 + Sync) -> Self {
        let divide = |(task, records): (usize, &[&Record])| {
            let mut shards = std::array::from_fn(|_| Vec::with_capacity(records.len() / SHARDS));
            for (position, record) in ((task * RECORDS_PER_TASK) as u32..).zip(records) {
                let mut bits = shards_of(record);
                if bits == 0 {
                    shards[SHARDS].push(position);
                }
                while bits != 0 {
                    shards[bits.trailing_zeros() as usize].push(position);
                    bits &= bits - 1;
                }
            }
            shards
        };
        Self(parallel::map(records.chunks(RECORDS_PER_TASK).enumerate(), divide))
    }

    /// Iterates over the positions of one shard's records, in order.
    pub fn positions(&self, shard: usize) -> impl Iterator<Item = usize> {
        self.0.iter().flat_map(move |task| &task[shard]).map(|&position| position as usize)
    }

    /// Iterates over the positions of the records that no shard has, in order.
    pub fn other_positions(&self) -> impl Iterator<Item = usize> {
        self.positions(SHARDS)
    }
}

/// The times that one shard has found, each with the position of its record. They are in order of position.
pub(super) type FoundTimes = Vec<(usize, Time)>;

/// A time, or none, for each record of a batch.
pub(super) struct RecordTimes(Vec<Vec<Time>>);

impl RecordTimes {
    /// Merges what the shards have `found` for so many `records`. If shards wrote into one list themselves, they
    /// would contend for every cache line of it.
    pub fn merge(records: usize, found: &[&FoundTimes]) -> Self {
        let of_task = |first: usize| {
            let mut times = vec![Time::NEVER; RECORDS_PER_TASK.min(records - first)];
            for own in found {
                let later = &own[own.partition_point(|it| it.0 < first)..];
                for &(position, time) in
                    later.iter().take_while(|it| it.0 < first + RECORDS_PER_TASK)
                {
                    times[position - first] = time;
                }
            }
            times
        };
        Self((0..records).into_par_iter().step_by(RECORDS_PER_TASK).map(of_task).collect())
    }

    #[inline]
    pub fn get(&self, position: usize) -> Option<Time> {
        let time = self.0[position / RECORDS_PER_TASK][position % RECORDS_PER_TASK];
        (time != Time::NEVER).then_some(time)
    }
}
