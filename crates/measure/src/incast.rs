//! Finds the messages that converge on one host, and measures the fairness among them.

mod staggered;

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use fabric_records::{Error, MessageRow, Records};
use itertools::Itertools;
use rustc_hash::FxBuildHasher;

use super::{delivered_ns, elapsed_ns};
use crate::Samples;
use crate::units::Fairness;
use staggered::{Burst, Start};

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

/// What makes one incast of small messages, of which enough start at each of several instants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SmallMessages {
    /// The instants that are so close together that their messages share the receiver's link from the start.
    ByWindow,
    /// Each instant, so that each can be asked whether it has filled a queue.
    ByInstant,
}

/// An incast that the load does not declare: messages that start together, for one host.
pub struct ListedIncast {
    /// That host.
    pub receiver: u32,
    /// From its first message's start to that of its last.
    pub starts_ns: RangeInclusive<u64>,
    /// The size from which a message that starts in that time belongs to it, unless it is an incast of small messages.
    pub min_bytes: Option<u64>,
    /// The instants at which enough senders start together for messages of any size to belong to it, in order.
    instants_ns: Vec<u64>,
    /// How many different hosts send.
    pub senders: u64,
    /// The throughputs of its messages.
    pub shares: JainSums,
    /// The same, for only the fastest message of each sender.
    pub shares_of_senders: JainSums,
}

impl ListedIncast {
    fn of(receiver: u32, min_bytes: Option<u64>, burst: Burst) -> Self {
        let Burst { mut starts, instants_ns } = burst;
        let starts_ns = starts[0].at_ns..=starts[starts.len() - 1].at_ns;
        starts.sort_by_key(|it| it.src);
        let (mut shares, mut shares_of_senders) = (JainSums::default(), JainSums::default());
        let mut senders = 0;
        for own in starts.chunk_by(|one, other| one.src == other.src) {
            senders += 1;
            let own =
                own.iter().map(|it| it.share).filter(|&bits| bits != NO_SHARE).map(f64::from_bits);
            if let Some(fastest) = own.inspect(|&it| shares.add(it)).reduce(f64::max) {
                shares_of_senders.add(fastest);
            }
        }
        Self { receiver, starts_ns, min_bytes, instants_ns, senders, shares, shares_of_senders }
    }

    /// Whether a message of its class and receiver belongs to it, if that starts then and has so many `bytes`. An incast of
    /// small messages lacks those that one of large messages has, so that is asked first.
    pub fn has(&self, start_ns: u64, bytes: u64) -> bool {
        self.starts_ns.contains(&start_ns)
            && (self.min_bytes.is_some_and(|it| bytes >= it)
                || self.instants_ns.binary_search(&start_ns).is_ok())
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
    for_each_incast_by_class(
        records,
        |it| is_standalone(it).then_some(0),
        SmallMessages::ByWindow,
        |_, it| visit(it),
    )
}

/// Finds the incasts among the messages of each class that use the network, and gives each with its class. Those of one
/// class, receiver and size come in order of time, and do not overlap.
pub fn for_each_incast_by_class(
    records: &Records,
    class_of: impl Fn(&MessageRow) -> Option<u32>,
    small: SmallMessages,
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
    let (mut candidates, mut place) = (messages.sorter(), 0);
    messages.for_each(|message @ &MessageRow { src, dst, bytes, .. }| {
        let Some((counter, (class_and_dst, start_ns))) = counter_of(message) else { return };
        let is_large = min_bytes.get(&dst).is_some_and(|&least| bytes >= least);
        if is_large || usize::from(counts[counter]) >= MIN_INCAST_SOURCES {
            place += 1;
            let bits = share(message).map_or(NO_SHARE, f64::to_bits);
            candidates.push([class_and_dst, start_ns, src.into(), place, bytes, bits]);
        }
    })?;

    for (both, rows) in &candidates.sort().iter().chunk_by(|&[it, ..]| it) {
        let (class, receiver) = ((both >> u32::BITS) as u32, both as u32);
        let least = min_bytes.get(&receiver).copied().unwrap_or(u64::MAX);
        let starts =
            rows.map(|[_, at_ns, src, _, bytes, share]| Start { at_ns, src, share, bytes });
        staggered::for_each_burst(starts, least, small, |burst, is_small| {
            visit(class, ListedIncast::of(receiver, (!is_small).then_some(least), burst));
        });
    }
    Ok(())
}
