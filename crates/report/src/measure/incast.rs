//! Fairness among messages that converge on one host.

use std::hash::BuildHasher;

use fabric_records::{Error, LongTable, MessageRow};
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;

use super::elapsed_ns;
use crate::units::Fairness;

/// The fewest different senders that make an incast out of messages that no read ties together.
const INCAST_SOURCES_MIN: usize = 8;

/// The sums from which Jain's index of some throughputs follows.
#[derive(Clone, Copy, Default)]
pub struct Shares {
    count: u64,
    sum: f64,
    sum_of_squares: f64,
}

impl Shares {
    pub fn add(&mut self, throughput: f64) {
        self.count += 1;
        self.sum += throughput;
        self.sum_of_squares += throughput * throughput;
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

/// The most counters that [`fairnesses`] takes. With fewer than messages it only sifts less well.
const COUNTERS_MAX: usize = 1 << 26;

struct Candidate {
    dst: u32,
    start_ns: u64,
    src: u32,
    throughput: f64,
}

/// The fairness of each incast in a load that declares none: messages that start together, for
/// one host. Only those count that are `is_loose`.
pub fn fairnesses(
    messages: &LongTable<MessageRow>,
    is_loose: impl Fn(&MessageRow) -> bool,
) -> Result<Vec<Fairness>, Error> {
    // Most messages start alone. Counting them by a hash rules those out, for a byte each.
    let counters = messages.len().min(COUNTERS_MAX).next_power_of_two();
    let counter_of = |message: &MessageRow| {
        let start_ns = message.start_ns.filter(|_| is_loose(message))?;
        Some((FxBuildHasher.hash_one((message.dst, start_ns)) as usize % counters, start_ns))
    };
    let (mut counts, mut candidates) = (vec![0_u8; counters], Vec::new());
    messages.for_each(|message| {
        if let Some((counter, _)) = counter_of(message) {
            counts[counter] = counts[counter].saturating_add(1);
        }
    })?;
    messages.for_each(|message @ &MessageRow { dst, src, .. }| {
        if let Some((counter, start_ns)) = counter_of(message)
            && usize::from(counts[counter]) >= INCAST_SOURCES_MIN
        {
            candidates.push(Candidate { dst, start_ns, src, throughput: throughput(message) });
        }
    })?;
    candidates.par_sort_by_key(|one| (one.dst, one.start_ns, one.src));
    Ok(candidates
        .chunk_by(|a, b| (a.dst, a.start_ns) == (b.dst, b.start_ns))
        .filter(|group| group.chunk_by(|a, b| a.src == b.src).count() >= INCAST_SOURCES_MIN)
        .filter_map(|group| {
            let mut shares = Shares::default();
            group.iter().for_each(|one| shares.add(one.throughput));
            shares.fairness()
        })
        .collect())
}
