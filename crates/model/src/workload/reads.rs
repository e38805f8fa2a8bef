//! Storage reads: many servers answer one client at the same instant.

use serde::{Deserialize, Serialize};

use super::{Load, Message};
use crate::ids::NodeId;
use crate::random::mix;
use crate::units::{Bytes, Time};

/// A series of reads, each answered by a random subset of the load's hosts.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// The reads, in order of time.
    pub reads: Vec<Read>,
    /// How many hosts their clients were drawn from.
    pub clients: usize,
    /// How many servers answer each read: from 1 to all of them.
    pub fan_in: u32,
    /// The size of each server's answer.
    pub bytes: Bytes,
    /// Whether the clients are among the load's hosts, which are then in ascending order. No host answers its own read.
    pub are_clients_servers: bool,
}

/// One read.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// When the servers start to send.
    pub at: Time,
    /// The host that receives the answers. It is not one of those that send them.
    pub client: NodeId,
    /// Random bits that choose the servers.
    pub draw: u64,
}

impl Reads {
    /// Yields those of the load's `hosts` that answer `read`.
    pub(super) fn servers_of(&self, read: &Read, hosts: &[NodeId]) -> impl Iterator<Item = NodeId> {
        let answers = move |position| self.place_of(position, read, hosts).is_some();
        (0..).zip(hosts).filter_map(move |(position, &host)| answers(position).then_some(host))
    }

    /// Returns the place, among the answers to `read`, of the one from the host at this `position`, if it sends one.
    fn place_of(&self, position: u64, read: &Read, hosts: &[NodeId]) -> Option<u64> {
        let place_at = |position| shuffled(position, hosts.len() as u64, read.draw);
        let client = self.are_clients_servers.then(|| hosts.binary_search(&read.client).ok());
        let of_client = client.flatten().map_or(u64::MAX, |it| place_at(it as u64));
        let place = Some(place_at(position)).filter(|&it| it != of_client)?;
        Some(place - u64::from(place > of_client)).filter(|&it| it < self.fan_in.into())
    }
}

/// Generates the answers of one storage server.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct StorageServer {
    position: u32,
    next_read: usize,
}

impl StorageServer {
    pub fn new(position: u32) -> Self {
        Self { position, next_read: 0 }
    }

    /// Returns this server's next answer and its start time, or `None` if it has no more.
    pub fn next(&mut self, load: &Load, plan: &Reads) -> Option<(Time, Message)> {
        loop {
            let (number, read) = (self.next_read as u64, plan.reads.get(self.next_read)?);
            self.next_read += 1;
            if let Some(place) = plan.place_of(self.position.into(), read, &load.hosts) {
                let number = number * u64::from(plan.fan_in) + place;
                return Some((read.at, load.message(number, read.client, plan.bytes)));
            }
        }
    }

    /// Returns how many more answers [`Self::next`] would give.
    pub fn count_remaining(&self, load: &Load, plan: &Reads) -> u64 {
        let (position, reads) = (u64::from(self.position), &plan.reads[self.next_read..]);
        if plan.are_clients_servers {
            let answers = |read: &&Read| plan.place_of(position, read, &load.hosts).is_some();
            return reads.iter().filter(answers).count() as u64;
        }
        let keys = reads.iter().map(|read| read.draw);
        count_shuffled_below(plan.fan_in.into(), position, load.hosts.len() as u64, keys)
    }
}

/// Returns the image of `position` under the permutation of `0..count` that `key` selects.
///
/// The servers whose image is below the fan-in answer a read. The permutation is a Feistel network
/// with cycle walking, so each server can compute its own image without computing the others'.
fn shuffled(mut position: u64, count: u64, key: u64) -> u64 {
    loop {
        [position] = encipher([position], count, [key]);
        if position < count {
            return position;
        }
    }
}

/// Returns for how many of the `keys` the [`shuffled`] image of `position` is below `limit`, which is at most `count`.
/// Each round waits for the one before, so this walks the cycles of several keys side by side.
fn count_shuffled_below(
    limit: u64,
    position: u64,
    count: u64,
    keys: impl Iterator<Item = u64>,
) -> u64 {
    const LANES: usize = 4;
    let (mut walks, mut below) = (Vec::from_iter(keys.map(|key| (position, key))), 0);
    while walks.len() >= LANES {
        let (whole, mut kept) = (walks.len() / LANES * LANES, 0);
        for first in (0..whole).step_by(LANES) {
            let lanes: [_; LANES] = std::array::from_fn(|lane| walks[first + lane]);
            let images = encipher(lanes.map(|it| it.0), count, lanes.map(|it| it.1));
            for (image, (_, key)) in images.into_iter().zip(lanes) {
                below += u64::from(image < limit);
                walks[kept] = (image, key);
                kept += usize::from(image >= count);
            }
        }
        walks.drain(kept..whole);
    }
    below + walks.iter().filter(|&&(at, key)| shuffled(at, count, key) < limit).count() as u64
}

/// Passes each of the `positions` once through the Feistel network that has its key, and is wide enough for `count`.
#[inline(always)]
fn encipher<const N: usize>(mut positions: [u64; N], count: u64, keys: [u64; N]) -> [u64; N] {
    let half = count.next_power_of_two().ilog2().div_ceil(2).max(1);
    let mask = (1 << half) - 1;
    for round in 0..6 {
        for (position, key) in positions.iter_mut().zip(keys) {
            let (left, right) = (*position >> half, *position & mask);
            *position = right << half | (left ^ mix(key ^ (right << 8 | round))) & mask;
        }
    }
    positions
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

        #[test]
        fn counting_many_keys_together_agrees_with_shuffling_for_each(
            count in 1..500u64,
            [position, limit]: [u64; 2],
            keys: Vec<u64>,
        ) {
            let (position, limit) = (position % count, 1 + limit % count);
            let alone = keys.iter().filter(|&&key| super::shuffled(position, count, key) < limit);
            let together = super::count_shuffled_below(limit, position, count, keys.iter().copied());
            prop_assert_eq!(together, alone.count() as u64);
        }
    }
}
