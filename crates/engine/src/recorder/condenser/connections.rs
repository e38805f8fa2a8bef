//! What a shard keeps about each of its senders' connections.

use fabric_model::ids::{NodeId, QpId};
use fabric_model::record::{Event, Record};
use fabric_model::units::{Bytes, Time};
use fabric_model::{prefetch, prefetch_start};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::order::OrderCheck;
use super::paths::UsedPorts;
use super::transfers::Transfer;
use crate::recorder::lookups::Lookup;

/// A connection's sender, and the number that the sender gave it.
type Key = (NodeId, QpId);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Connections {
    indices: FxHashMap<Key, u32>,
    all: Vec<Connection>,
    /// How many messages each retired connection has had, in blocks of a sender's consecutive numbers.
    retired: FxHashMap<(NodeId, u32), [u8; RETIRED_PER_BLOCK as usize]>,
}

const RETIRED_PER_BLOCK: u32 = 32;

/// Returns the block of [`Connections::retired`] that a connection belongs in, and its place there.
fn block_of((src, qp): Key) -> ((NodeId, u32), usize) {
    ((src, qp.0 / RETIRED_PER_BLOCK), (qp.0 % RETIRED_PER_BLOCK) as usize)
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Connection {
    pub order: OrderCheck,
    /// The transfer that is open for each series.
    pub transfers: Vec<Transfer>,
    /// Whether a back-off has been kept since a transfer was last closed.
    pub has_backed_off: bool,
    pub ports: UsedPorts,
    /// When timeouts moved it to another path, in order.
    pub moves: Vec<Time>,
    /// The receiver and the size of its last slice, and the ideal time of that in nanoseconds.
    #[serde(skip)]
    last_ideal: Option<((NodeId, Bytes), u64)>,
}

impl Connections {
    /// What so many records need is prefetched at once.
    pub const PREFETCHED_RECORDS: usize = 64;

    #[inline]
    pub fn get(&mut self, key: Key) -> &mut Connection {
        let index = self.index_of(key);
        &mut self.all[index]
    }

    #[inline]
    fn index_of(&mut self, key: Key) -> usize {
        let add = || {
            let (block, place) = block_of(key);
            let messages = self.retired.get(&block).map_or(0, |it| it[place]);
            let order = OrderCheck::after(messages.into());
            self.all.push(Connection { order, ..Connection::default() });
            self.all.len() as u32 - 1
        };
        *self.indices.entry(key).or_insert_with(add) as usize
    }

    /// Starts loading the records at the first `positions` into the CPU cache, and what their connections keep. Each
    /// step would otherwise wait for a miss, because a run has far more connections than the cache holds.
    pub fn prefetch(&self, records: &[&Record], positions: &[usize]) {
        let positions = &positions[..positions.len().min(Self::PREFETCHED_RECORDS)];
        positions.iter().for_each(|&position| prefetch(records[position]));
        let index_of = |&position: &usize| {
            let key = match *records[position] {
                Record { event: Event::Delivered { src, qp, .. }, .. } => (src, qp),
                Record { node, event: Event::Ended { posting, .. }, .. } => (node, posting?.qp),
                _ => return None,
            };
            let index = *self.indices.get(&key)? as usize;
            prefetch(&self.all[index]);
            Some(index)
        };
        for index in Vec::from_iter(positions.iter().filter_map(index_of)) {
            let Connection { order, transfers, .. } = &self.all[index];
            order.prefetch();
            match &transfers[..] {
                [only] => prefetch(only),
                several => prefetch_start(&several[several.len() / 2..]),
            }
        }
    }

    /// Calls `visit` with each connection, in order of key.
    pub fn for_each(&mut self, mut visit: impl FnMut(&mut Connection)) {
        self.in_order().into_iter().for_each(|(_, index)| visit(&mut self.all[index as usize]));
    }

    fn in_order(&self) -> Vec<(Key, u32)> {
        let mut indices = Vec::from_iter(self.indices.iter().map(|(&key, &index)| (key, index)));
        indices.sort_unstable();
        indices
    }

    /// Gives `take` each connection whose messages have all ended well, in order of key, and keeps one byte of it. With that its
    /// order is still checked if it has more messages.
    pub fn retire(&mut self, mut take: impl FnMut(Connection)) {
        let (indices, mut all) = (self.in_order(), std::mem::take(&mut self.all));
        self.indices = FxHashMap::default();
        for (key, index) in indices {
            let connection = std::mem::take(&mut all[index as usize]);
            let settled = connection.order.settled().filter(|_| connection.moves.is_empty());
            if let Some(messages) = settled.and_then(|it| u8::try_from(it).ok()) {
                let (block, place) = block_of(key);
                self.retired.entry(block).or_default()[place] = messages;
                take(connection);
            } else {
                self.indices.insert(key, self.all.len() as u32);
                self.all.push(connection);
            }
        }
    }

    /// Iterates over the connections, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Key, &Connection)> {
        self.indices.iter().map(|(&key, &index)| (key, &self.all[index as usize]))
    }

    /// Returns whether a state that was read from a checkpoint is possible.
    pub fn is_valid(&self) -> bool {
        self.indices.values().all(|&index| (index as usize) < self.all.len())
    }
}

impl Connection {
    /// Returns how many nanoseconds a slice of so many `bytes` takes alone. Most are as large as the one before.
    #[inline]
    pub fn ideal(
        &mut self,
        (src, dst): (NodeId, NodeId),
        bytes: Bytes,
        lookup: &mut Lookup<'_>,
    ) -> u64 {
        match self.last_ideal {
            Some((slice, ideal)) if slice == (dst, bytes) => ideal,
            _ => self.last_ideal.insert(((dst, bytes), lookup.ideal(src, dst, bytes).1)).1,
        }
    }
}
