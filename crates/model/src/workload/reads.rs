//! Storage reads: many servers answer one client at the same instant.

use serde::{Deserialize, Serialize};

use super::{Load, Message};
use crate::ids::NodeId;
use crate::random::mix;
use crate::units::{Bytes, Time};

/// A series of reads, each answered by a random subset of the load's hosts.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// In order of time.
    pub reads: Vec<Read>,
    /// How many servers answer each read: from 1 to all of them.
    pub fan_in: u32,
    /// What each of them sends.
    pub bytes: Bytes,
}

/// One read.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// When its servers start.
    pub at: Time,
    /// Where they send. It is not one of the servers.
    pub client: NodeId,
    /// Random bits that choose the servers.
    pub draw: u64,
}

/// One server's progress through the reads.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct StorageServer {
    position: u32,
    next_read: usize,
}

impl StorageServer {
    pub fn new(position: u32) -> Self {
        Self { position, next_read: 0 }
    }

    /// This server's next answer, and when it starts.
    pub fn next(&mut self, load: &Load, plan: &Reads) -> Option<(Time, Message)> {
        loop {
            let (number, read) = (self.next_read as u64, plan.reads.get(self.next_read)?);
            self.next_read += 1;
            let place = shuffled(self.position.into(), load.hosts.len() as u64, read.draw);
            if place < plan.fan_in.into() {
                let number = number * u64::from(plan.fan_in) + place;
                return Some((read.at, load.message(number, read.client, plan.bytes)));
            }
        }
    }
}

/// Where `position` lands in the permutation of `0..count` that `key` selects.
///
/// A Feistel network lets each server find its own place without drawing everyone else's.
fn shuffled(mut position: u64, count: u64, key: u64) -> u64 {
    let half = count.next_power_of_two().ilog2().div_ceil(2).max(1);
    let mask = (1 << half) - 1;
    loop {
        for round in 0..6 {
            let (left, right) = (position >> half, position & mask);
            position = right << half | (left ^ mix(key ^ (right << 8 | round))) & mask;
        }
        if position < count {
            return position;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn every_server_gets_its_own_place(count in 1..500u64, key: u64) {
            let mut places: Vec<_> = (0..count).map(|at| super::shuffled(at, count, key)).collect();
            places.sort_unstable();
            prop_assert_eq!(places, (0..count).collect::<Vec<_>>());
        }
    }
}
