//! The throughput that a tag's connections get while they have something to send.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_records::{Error, LongTable, MessageRow, Outcome};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::units::{Bytes, GigabitsPerSecond, Nanos};

/// What the messages with one tag got through, and in how long.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Throughput {
    /// The payload of all of them.
    pub offered: Bytes,
    /// The payload of those delivered.
    pub delivered: Bytes,
    /// The time for which a connection had one outstanding, summed over connections.
    pub busy: Nanos,
}

impl Throughput {
    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        Self {
            offered: Bytes(self.offered.0 + other.offered.0),
            delivered: Bytes(self.delivered.0 + other.delivered.0),
            busy: Nanos(self.busy.0 + other.busy.0),
        }
    }

    /// What one connection got while it was busy. Zero if none of the messages started.
    pub fn rate(&self) -> GigabitsPerSecond {
        GigabitsPerSecond(8.0 * self.delivered.0 / self.busy.0.max(1.0))
    }
}

/// That of the `messages` which are `is_loose`.
pub fn by_tag(
    messages: &LongTable<MessageRow>,
    is_loose: impl Fn(&MessageRow) -> bool,
    run_end_ns: u64,
) -> Result<BTreeMap<Arc<str>, Throughput>, Error> {
    // Tags are numbered as they come.
    let (mut tags, mut totals) = (FxHashMap::default(), Vec::<Throughput>::new());
    let mut outstanding = messages.pile().with_room_for(messages.len());
    messages.for_each(|message| {
        if !is_loose(message) {
            return;
        }
        let tag = tags.get(&message.tag).copied().unwrap_or_else(|| {
            totals.push(Throughput::default());
            *tags.entry(message.tag.clone()).or_insert(totals.len() as u32 - 1)
        });
        let Throughput { offered, delivered, .. } = &mut totals[tag as usize];
        offered.0 += message.bytes as f64;
        if message.outcome == Outcome::Delivered {
            delivered.0 += message.bytes as f64;
        }
        if let Some(from_ns) = message.start_ns {
            let connection = message.connection.unwrap_or(u64::MAX);
            let src_and_tag = u64::from(message.src) << u32::BITS | u64::from(tag);
            let until_ns = message.acked_ns.unwrap_or(run_end_ns);
            outstanding.push([connection, src_and_tag, from_ns, until_ns]);
        }
    })?;
    let (outstanding, mut busy) = (outstanding.sort(), vec![0; totals.len()]);
    let lines =
        outstanding.iter().chunk_by(|&[connection, src_and_tag, ..]| (connection, src_and_tag));
    for ((_, src_and_tag), line) in &lines {
        let intervals = line.map(|[.., from_ns, until_ns]| (from_ns, until_ns));
        busy[src_and_tag as u32 as usize] += busy_ns(intervals);
    }
    let throughput = |tag: usize| Throughput { busy: busy[tag].into(), ..totals[tag] };
    Ok(tags.into_iter().map(|(name, tag)| (name, throughput(tag as usize))).collect())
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
