//! Finds the messages that converge on one host, and measures the fairness among them.

mod staggered;

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use fabric_records::{Error, MessageRow, Records};
use itertools::Itertools;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::{delivered_ns, elapsed_ns};
use crate::Samples;
use crate::units::Fairness;

/// The fewest different senders that make an incast out of messages that no read ties together.
pub const MIN_INCAST_SOURCES: usize = 8;

/// The sums from which Jain's index of some throughputs follows.
#[derive(Clone, Copy, Default)]
pub struct JainSums {
    /// How many throughputs were added.
    pub count: u64,
    sum: f64,
    sum_of_squares: f64,
    has_undelivered: bool,
}

impl JainSums {
    /// Adds one throughput.
    pub fn add(&mut self, throughput: f64) {
        self.count += 1;
        self.has_undelivered |= throughput == 0.0;
        self.sum += throughput;
        self.sum_of_squares += throughput * throughput;
    }

    /// Whether any of the throughputs is zero, as that of an undelivered message is.
    pub fn has_undelivered(&self) -> bool {
        self.has_undelivered
    }

    /// `None` if there is nothing to compare: a lone message, or none that arrived.
    pub fn fairness(&self) -> Option<Fairness> {
        (self.count > 1 && self.sum > 0.0)
            .then(|| Fairness(self.sum * self.sum / (self.count as f64 * self.sum_of_squares)))
    }
}

/// Bytes a nanosecond from start to delivery; zero for a message that was not delivered.
pub fn throughput(message: &MessageRow) -> f64 {
    elapsed_ns(message, message.delivered_ns)
        .map_or(0.0, |elapsed_ns| message.bytes as f64 / elapsed_ns.max(1) as f64)
}

/// A message's [`throughput`], for comparing with others. An empty message that arrived has none.
pub fn share(message: &MessageRow) -> Option<f64> {
    (message.bytes > 0 || delivered_ns(message).is_none()).then(|| throughput(message))
}

/// Stands for no [`share`] among the bits of shares, and sorts after them.
pub const NO_SHARE: u64 = u64::MAX;

/// The most counters that [`for_each_listed_incast`] takes. With fewer than messages it only sifts
/// less well.
const MAX_COUNTERS: usize = 1 << 22;

/// An incast that the load does not declare: messages that start together, for one host.
pub struct ListedIncast {
    /// That host.
    pub receiver: u32,
    /// From its first message's start to that of its last.
    pub starts_ns: RangeInclusive<u64>,
    /// The size from which a message that starts in that time belongs to it. It is 0 if all start at one instant.
    pub min_bytes: u64,
    /// How many different hosts send.
    pub senders: u64,
    /// The throughputs of its messages.
    pub shares: JainSums,
    /// The same, for only the fastest message of each sender.
    pub shares_of_senders: JainSums,
}

impl ListedIncast {
    /// Takes the sender and the bits of the [`share`] of each message, in order of sender.
    fn of(
        receiver: u32,
        starts_ns: RangeInclusive<u64>,
        min_bytes: u64,
        messages: impl Iterator<Item = (u64, u64)>,
    ) -> Self {
        let (mut shares, mut shares_of_senders) = (JainSums::default(), JainSums::default());
        let mut senders = 0;
        for (_, own) in &messages.chunk_by(|&(src, _)| src) {
            senders += 1;
            let own = own.map(|it| it.1).filter(|&bits| bits != NO_SHARE).map(f64::from_bits);
            if let Some(fastest) = own.inspect(|&it| shares.add(it)).reduce(f64::max) {
                shares_of_senders.add(fastest);
            }
        }
        Self { receiver, starts_ns, min_bytes, senders, shares, shares_of_senders }
    }
}

/// The fairness of each incast among the messages that are `is_standalone`.
pub fn fairnesses(
    records: &Records,
    is_standalone: impl Fn(&MessageRow) -> bool,
) -> Result<Samples<Fairness>, Error> {
    let mut fairnesses = Vec::new();
    for_each_listed_incast(records, is_standalone, |it| fairnesses.extend(it.shares.fairness()))?;
    Ok(fairnesses.into_iter().collect())
}

/// Finds the incasts among the messages that are `is_standalone` and use the network.
pub(crate) fn for_each_listed_incast(
    records: &Records,
    is_standalone: impl Fn(&MessageRow) -> bool,
    mut visit: impl FnMut(ListedIncast),
) -> Result<(), Error> {
    for_each_incast_by_class(records, |it| is_standalone(it).then_some(0), |_, it| visit(it))
}

/// Finds the incasts among the messages of each class that use the network, and gives each with its class. Those whose
/// messages start at one instant come first, and the others are sought among the large messages that remain.
pub fn for_each_incast_by_class(
    records: &Records,
    class_of: impl Fn(&MessageRow) -> Option<u32>,
    mut visit: impl FnMut(u32, ListedIncast),
) -> Result<(), Error> {
    let (messages, min_bytes) =
        (records.messages.except_slices(), staggered::min_bytes(&records.ports));
    // Most messages start alone. Counting them by a hash rules those out, for a byte each.
    let counters = messages.len().min(MAX_COUNTERS).next_power_of_two();
    let counter_of = |message: &MessageRow| {
        let start_ns = message.start_ns.filter(|_| message.uses_network())?;
        let key = (u64::from(class_of(message)?) << u32::BITS | u64::from(message.dst), start_ns);
        Some((FxBuildHasher.hash_one(key) as usize % counters, key))
    };
    let mut counts = vec![0_u8; counters];
    messages.for_each(|message| {
        if let Some((counter, _)) = counter_of(message) {
            counts[counter] = counts[counter].saturating_add(1);
        }
    })?;
    let (mut together, mut large, mut place) = (messages.sorter(), messages.sorter(), 0);
    messages.for_each(|message @ &MessageRow { src, dst, bytes, .. }| {
        let Some((counter, (class_and_dst, start_ns))) = counter_of(message) else { return };
        place += 1;
        let row = [
            class_and_dst,
            start_ns,
            src.into(),
            place,
            share(message).map_or(NO_SHARE, f64::to_bits),
        ];
        if usize::from(counts[counter]) >= MIN_INCAST_SOURCES {
            together.push(row);
        }
        if min_bytes.get(&dst).is_some_and(|&least| bytes >= least) {
            large.push(row);
        }
    })?;

    let class = |class_and_dst: u64| (class_and_dst >> u32::BITS) as u32;
    let (together, mut instants) = (together.sort(), FxHashSet::default());
    for (instant @ (both, start_ns), group) in
        &together.iter().chunk_by(|&[it, start_ns, ..]| (it, start_ns))
    {
        let group = group.map(|[_, _, src, _, bits]| (src, bits));
        let incast = ListedIncast::of(both as u32, start_ns..=start_ns, 0, group);
        if incast.senders >= MIN_INCAST_SOURCES as u64 {
            instants.insert(instant);
            visit(class(both), incast);
        }
    }
    let large = large.sort();
    let others = large.iter().filter(|&[both, start_ns, ..]| !instants.contains(&(both, start_ns)));
    for (both, rows) in &others.chunk_by(|&[it, ..]| it) {
        let rows = Vec::from_iter(rows.map(|[_, start_ns, src, _, bits]| (start_ns, src, bits)));
        for starts in staggered::bursts(rows.iter().map(|it| (it.0, it.1))) {
            let later = &rows[rows.partition_point(|it| it.0 < *starts.start())..];
            let own = later
                .iter()
                .take_while(|it| starts.contains(&it.0))
                .map(|it| (it.1, it.2))
                .sorted();
            visit(
                class(both),
                ListedIncast::of(both as u32, starts, min_bytes[&(both as u32)], own),
            );
        }
    }
    Ok(())
}
