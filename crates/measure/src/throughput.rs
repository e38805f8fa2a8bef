//! The throughput that a tag's connections get while they have something to send.

use std::collections::BTreeMap;
use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, LongTable, MessageRow, Outcome};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::units::{Bytes, GigabitsPerSecond, Nanos};

/// What the messages with one tag got through, and in how long.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Throughput {
    /// The payload of all of them.
    pub offered: Bytes,
    /// The payload of those delivered.
    pub delivered: Bytes,
    /// The time for which a connection had one outstanding, summed over connections.
    pub busy: Nanos,
    /// How many of the messages were not delivered.
    pub undelivered: u64,
}

impl Throughput {
    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        Self {
            offered: Bytes(self.offered.0 + other.offered.0),
            delivered: Bytes(self.delivered.0 + other.delivered.0),
            busy: Nanos(self.busy.0 + other.busy.0),
            undelivered: self.undelivered + other.undelivered,
        }
    }

    /// What one connection got while it was busy. Zero if none of the messages started.
    pub fn rate(&self) -> GigabitsPerSecond {
        GigabitsPerSecond(8.0 * self.delivered.0 / self.busy.0.max(1.0))
    }
}

/// Measures each group of messages that `key_of` gives the same key. It leaves out messages that
/// have no key, and those inside a scale-up domain, whose far higher rate would hide the network's.
pub fn by_key<Key: Hash + Ord>(
    messages: &LongTable<MessageRow>,
    key_of: impl Fn(&MessageRow) -> Option<Key>,
    run_end_ns: u64,
) -> Result<BTreeMap<Key, Throughput>, Error> {
    by_key_until(messages, key_of, |message, _| message.acked_ns.unwrap_or(run_end_ns))
}

/// The same, as if each message had taken only its time alone on an empty fabric. No scheme does better.
pub fn ideal_by_key<Key: Hash + Ord>(
    messages: &LongTable<MessageRow>,
    key_of: impl Fn(&MessageRow) -> Option<Key>,
) -> Result<BTreeMap<Key, Throughput>, Error> {
    by_key_until(messages, key_of, |message, from_ns| from_ns.saturating_add(message.ideal_ns))
}

/// Does the work of [`by_key`]. `end_of` says until when a message with some start is outstanding.
fn by_key_until<Key: Hash + Ord>(
    messages: &LongTable<MessageRow>,
    key_of: impl Fn(&MessageRow) -> Option<Key>,
    end_of: impl Fn(&MessageRow, u64) -> u64,
) -> Result<BTreeMap<Key, Throughput>, Error> {
    // Groups are numbered as they come.
    let mut groups = FxHashMap::default();
    let mut totals = Vec::<Throughput>::new();
    let mut outstanding = messages.sorter().with_room_for(messages.len());
    messages.for_each(|message| {
        let Some(key) = key_of(message).filter(|_| message.uses_network()) else { return };
        let group = *groups.entry(key).or_insert_with(|| {
            totals.push(Throughput::default());
            totals.len() as u32 - 1
        });
        let Throughput { offered, delivered, undelivered, .. } = &mut totals[group as usize];
        offered.0 += message.bytes as f64;
        if message.outcome == Outcome::Delivered {
            delivered.0 += message.bytes as f64;
        } else {
            *undelivered += 1;
        }
        if let Some(from_ns) = message.start_ns {
            let connection = message.connection.unwrap_or(u64::MAX);
            let src_and_group = u64::from(message.src) << u32::BITS | u64::from(group);
            outstanding.push([connection, src_and_group, from_ns, end_of(message, from_ns)]);
        }
    })?;
    let (outstanding, mut busy) = (outstanding.sort(), vec![0; totals.len()]);
    let lines =
        outstanding.iter().chunk_by(|&[connection, src_and_group, ..]| (connection, src_and_group));
    for ((_, src_and_group), line) in &lines {
        let intervals = line.map(|[.., from_ns, until_ns]| (from_ns, until_ns));
        busy[src_and_group as u32 as usize] += busy_ns(intervals);
    }
    let throughput = |group: usize| Throughput { busy: busy[group].into(), ..totals[group] };
    Ok(groups.into_iter().map(|(key, group)| (key, throughput(group as usize))).collect())
}

/// The length of the union of intervals, which are in order of start.
fn busy_ns(intervals: impl Iterator<Item = (u64, u64)>) -> u64 {
    let (mut busy_ns, mut counted_until_ns) = (0, 0);
    for (from_ns, until_ns) in intervals {
        busy_ns += until_ns.saturating_sub(from_ns.max(counted_until_ns));
        counted_until_ns = counted_until_ns.max(until_ns);
    }
    busy_ns
}
