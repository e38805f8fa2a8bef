//! The throughput that a tag's connections get while they have something to send.

use std::collections::BTreeMap;
use std::sync::Arc;

use fabric_records::{Error, LongTable, MessageRow, Outcome};
use rayon::prelude::*;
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

/// Ordered by connection and then start.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Outstanding {
    line: Line,
    from_ns: u64,
    until_ns: u64,
}

/// The messages with one tag on one connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    connection: u64,
    src: u32,
    /// Tags are numbered as they come.
    tag: u32,
}

/// That of the `messages` which are `is_loose`.
pub fn by_tag(
    messages: &LongTable<MessageRow>,
    is_loose: impl Fn(&MessageRow) -> bool,
    run_end_ns: u64,
) -> Result<BTreeMap<Arc<str>, Throughput>, Error> {
    let (mut tags, mut totals) = (FxHashMap::default(), Vec::<Throughput>::new());
    let mut outstanding = messages.room_for_each();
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
        outstanding.extend(message.start_ns.map(|from_ns| Outstanding {
            line: Line {
                connection: message.connection.unwrap_or(u64::MAX),
                src: message.src,
                tag,
            },
            from_ns,
            until_ns: message.acked_ns.unwrap_or(run_end_ns),
        }));
    })?;
    outstanding.par_sort_unstable();
    let mut busy = vec![0; totals.len()];
    for intervals in outstanding.chunk_by(|a, b| a.line == b.line) {
        busy[intervals[0].line.tag as usize] += busy_ns(intervals);
    }
    let throughput = |tag: usize| Throughput { busy: busy[tag].into(), ..totals[tag] };
    Ok(tags.into_iter().map(|(name, tag)| (name, throughput(tag as usize))).collect())
}

/// The length of the union of intervals, which are in order of start.
fn busy_ns(intervals: &[Outstanding]) -> u64 {
    let (mut busy_ns, mut counted_until_ns) = (0, 0);
    for interval in intervals {
        busy_ns += interval.until_ns.saturating_sub(interval.from_ns.max(counted_until_ns));
        counted_until_ns = counted_until_ns.max(interval.until_ns);
    }
    busy_ns
}
