//! Finds the messages that converge on one host, and measures the fairness among them.

use std::hash::BuildHasher;

use fabric_records::{Error, LongTable, MessageRow};
use itertools::Itertools;
use rustc_hash::FxBuildHasher;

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
    pub receiver: u32,
    pub start_ns: u64,
    pub senders: u64,
    pub shares: JainSums,
    /// The same, for only the fastest message of each sender.
    pub shares_of_senders: JainSums,
}

/// The fairness of each incast among the messages that are `is_standalone`.
pub fn fairnesses(
    messages: &LongTable<MessageRow>,
    is_standalone: impl Fn(&MessageRow) -> bool,
) -> Result<Samples<Fairness>, Error> {
    let mut fairnesses = Vec::new();
    for_each_listed_incast(messages, is_standalone, |it| fairnesses.extend(it.shares.fairness()))?;
    Ok(fairnesses.into_iter().collect())
}

/// Finds the incasts among the messages that are `is_standalone` and use the network.
pub fn for_each_listed_incast(
    messages: &LongTable<MessageRow>,
    is_standalone: impl Fn(&MessageRow) -> bool,
    mut visit: impl FnMut(ListedIncast),
) -> Result<(), Error> {
    for_each_incast_by_class(messages, |it| is_standalone(it).then_some(0), |_, it| visit(it))
}

/// Does so for the messages of each class on their own, and gives each incast with its class.
pub(crate) fn for_each_incast_by_class(
    messages: &LongTable<MessageRow>,
    class_of: impl Fn(&MessageRow) -> Option<u32>,
    mut visit: impl FnMut(u32, ListedIncast),
) -> Result<(), Error> {
    // Most messages start alone. Counting them by a hash rules those out, for a byte each.
    let counters = messages.len().min(MAX_COUNTERS).next_power_of_two();
    let counter_of = |message: &MessageRow| {
        let start_ns = message.start_ns.filter(|_| message.uses_network())?;
        let key = (u64::from(class_of(message)?) << u32::BITS | u64::from(message.dst), start_ns);
        Some((FxBuildHasher.hash_one(key) as usize % counters, key))
    };
    let (mut counts, mut candidates) = (vec![0_u8; counters], messages.sorter());
    messages.for_each(|message| {
        if let Some((counter, _)) = counter_of(message) {
            counts[counter] = counts[counter].saturating_add(1);
        }
    })?;
    let mut place = 0;
    messages.for_each(|message @ &MessageRow { src, .. }| {
        if let Some((counter, (class_and_dst, start_ns))) = counter_of(message)
            && usize::from(counts[counter]) >= MIN_INCAST_SOURCES
        {
            place += 1;
            let bits = share(message).map_or(NO_SHARE, f64::to_bits);
            candidates.push([class_and_dst, start_ns, src.into(), place, bits]);
        }
    })?;
    let candidates = candidates.sort();
    let groups = candidates.iter().chunk_by(|&[it, start_ns, ..]| (it, start_ns));
    for ((class_and_dst, start_ns), group) in &groups {
        let (mut shares, mut shares_of_senders) = (JainSums::default(), JainSums::default());
        let mut senders = 0;
        for (_, own) in &group.chunk_by(|&[_, _, src, ..]| src) {
            senders += 1;
            let own =
                own.map(|[.., bits]| bits).filter(|&bits| bits != NO_SHARE).map(f64::from_bits);
            if let Some(fastest) = own.inspect(|&it| shares.add(it)).reduce(f64::max) {
                shares_of_senders.add(fastest);
            }
        }
        if senders >= MIN_INCAST_SOURCES as u64 {
            let (class, receiver) = ((class_and_dst >> u32::BITS) as u32, class_and_dst as u32);
            visit(class, ListedIncast { receiver, start_ns, senders, shares, shares_of_senders });
        }
    }
    Ok(())
}
