//! One host's write to storage, such as its shard of a checkpoint.
//!
//! The writer cuts its data into blocks, and itself sends every replica of each block to a storage
//! host. Storage hosts do not forward anything to each other.
//!
//! A GPU without a NIC hands each message to a *relay*, which is a GPU of its scale-up domain that has
//! one, as NCCL's PXN does. The relay sends it on, and tells the writer when it is acknowledged. Both
//! legs have ids of their own, so the relay needs no state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{MessageId, NodeId, Priority, TagId};
use crate::message::{ChannelKind, Message};
use crate::topology::Topology;
use crate::units::Bytes;
use crate::workload::collective::{CLEAR_TO_SEND_BYTES, Completion, CompletionKind, nic_of};
use crate::workload::{CompletionStatus, ReadyMessage};

/// Where and how hosts write.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Storage {
    /// The storage hosts, none of which is a writer.
    pub hosts: Vec<NodeId>,
    /// The largest message, which is above zero.
    pub block: Bytes,
    /// How many blocks of one write may be unacknowledged, which is at least 1.
    pub depth: u32,
    /// How many storage hosts each write spreads its blocks over, not counting replicas. This is at
    /// least 1.
    pub stripes: u32,
    /// How many different hosts get each block: from 1 to all of them.
    pub replicas: u32,
    /// The priority of the writes, if it is not that of their load.
    pub priority: Option<Priority>,
    /// The relay of each writer that needs one.
    pub relays: BTreeMap<NodeId, NodeId>,
}

impl Default for Storage {
    /// Returns the storage of a job that writes nothing.
    fn default() -> Self {
        let block = Bytes(4 << 20);
        Self {
            hosts: Vec::new(),
            block,
            depth: 8,
            stripes: 1,
            replicas: 1,
            priority: None,
            relays: BTreeMap::new(),
        }
    }
}

impl Storage {
    /// Gives a relay to each of the `writers` that has no link of its own to the storage hosts.
    pub fn add_relays(&mut self, writers: &[NodeId], topology: &Topology) {
        for &writer in writers {
            let relay = nic_of(writer, topology);
            if relay != writer && self.hosts.iter().any(|&host| !topology.connects(writer, host)) {
                self.relays.insert(writer, relay);
            }
        }
    }

    /// Returns the host from which the messages of `writer` enter the network.
    pub fn sender_for(&self, writer: NodeId) -> NodeId {
        self.relays.get(&writer).copied().unwrap_or(writer)
    }

    /// Returns how many message ids a write of `bytes` owns. Those of the messages to storage come
    /// first, and then those of the messages to a relay, if any writer has one.
    pub fn ids(&self, bytes: Bytes) -> u64 {
        self.messages(bytes).saturating_mul(if self.relays.is_empty() { 1 } else { 2 })
    }

    /// Returns where in the list of hosts the shard of `rank` begins. Successive ranks take successive
    /// hosts, so that a checkpoint loads all hosts evenly.
    pub fn offset_of(&self, rank: u32) -> u32 {
        (u64::from(rank) * u64::from(self.stripes) % self.hosts.len() as u64) as u32
    }

    /// Returns the host that gets the message `index` of a write that begins at `offset` in the list
    /// of hosts, which wraps round. The replicas of a block are consecutive messages.
    ///
    /// The replicas of a block lie as far apart in the list of hosts as they can, as they would be
    /// kept in different racks.
    pub fn host(&self, offset: u32, index: u64) -> NodeId {
        let (hosts, stripes) = (self.hosts.len() as u64, u64::from(self.stripes));
        let replicas = u64::from(self.replicas);
        let (block, replica) = (index / replicas, index % replicas);
        let first = (u64::from(offset) + block % stripes) % hosts;
        self.hosts[((first + replica * hosts / replicas) % hosts) as usize]
    }

    /// Returns how many messages a write of `bytes` takes, with its replicas.
    pub fn messages(&self, bytes: Bytes) -> u64 {
        bytes.0.div_ceil(self.block_size(bytes).0).saturating_mul(self.replicas.into())
    }

    /// Returns the most hosts that one write sends to. They get its first messages.
    pub fn hosts_per_write(&self) -> u64 {
        u64::from(self.stripes) * u64::from(self.replicas)
    }

    /// Returns the size of all but the last block of a write of `bytes`. A small write has smaller
    /// blocks, so that it too is spread over all its stripes.
    pub fn block_size(&self, bytes: Bytes) -> Bytes {
        self.block.min(Bytes(bytes.0.div_ceil(self.stripes.into()).max(1)))
    }
}

/// The state of one write, which posts a block whenever all replicas of an earlier one are acknowledged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Writer {
    pub host: NodeId,
    /// Where in the list of storage hosts the write begins.
    pub offset: u32,
    pub bytes: Bytes,
    pub first_id: MessageId,
    pub priority: Priority,
    pub tag: TagId,
    pub posted: u64,
    pub acks: BlockAcks,
    /// `Failed` once a message has failed. Those that are still to be posted then fail too.
    pub status: CompletionStatus,
}

/// Counts the blocks of one write whose replicas have all been acknowledged.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct BlockAcks {
    complete: u64,
    /// How many ACKs each of the other blocks has, if it has any.
    partial: BTreeMap<u64, u32>,
}

impl Writer {
    /// Appends to `ready` as many messages as the queue depth allows.
    pub fn post(&mut self, storage: &Storage, ready: &mut Vec<ReadyMessage>) {
        let blocks = self.acks.complete + u64::from(storage.depth);
        let limit =
            storage.messages(self.bytes).min(blocks.saturating_mul(storage.replicas.into()));
        for index in self.posted..limit {
            ready.push(ReadyMessage::new(self.first_leg(index, storage), self.status));
        }
        self.posted = limit;
    }

    /// Returns whether the message `id` is one that this write has posted.
    pub fn has_posted(&self, id: MessageId) -> bool {
        id.0.checked_sub(self.first_id.0).is_some_and(|index| index < self.posted)
    }

    /// Handles the last ACK or the failure of the message `id`, to storage or to the relay.
    pub fn on_acked(&mut self, id: MessageId, status: CompletionStatus, storage: &Storage) {
        let index = (id.0 - self.first_id.0) % storage.messages(self.bytes);
        let block = index / u64::from(storage.replicas);
        let acks = self.acks.partial.remove(&block).unwrap_or(0) + 1;
        if acks == storage.replicas {
            self.acks.complete += 1;
        } else {
            self.acks.partial.insert(block, acks);
        }
        self.status = self.status.max(status);
    }

    pub fn outcome(&self, storage: &Storage) -> Option<CompletionStatus> {
        let acked = self.acks.complete * u64::from(storage.replicas);
        (acked == storage.messages(self.bytes)).then_some(self.status)
    }

    /// Returns the messages that have not been handed to the NIC.
    pub fn remaining(&self, storage: &Storage) -> impl Iterator<Item = Message> {
        (self.posted..storage.messages(self.bytes)).map(|it| self.first_leg(it, storage))
    }

    /// Does the relay's part in this write, which may be in its initial state, and returns whether
    /// that is all that `completion` calls for. The relay's notice of an ACK is a small message that
    /// leaves no records, like a clear-to-send, and the writer takes it for the ACK itself.
    pub fn relay(
        &self,
        completion: Completion,
        storage: &Storage,
        ready: &mut Vec<ReadyMessage>,
    ) -> bool {
        let Completion { id, kind, status, .. } = completion;
        let index_to_relay = (id.0 - self.first_id.0).checked_sub(storage.messages(self.bytes));
        match (kind, index_to_relay) {
            _ if !storage.relays.contains_key(&self.host) => return false,
            (CompletionKind::Received, Some(index)) => {
                ready.push(ReadyMessage::new(self.message(index, storage), status));
            }
            (CompletionKind::Acked, None) => {
                let notice = Message {
                    id: id.clear_to_send(),
                    dst: self.host,
                    bytes: CLEAR_TO_SEND_BYTES,
                    priority: self.priority,
                    tag: self.tag,
                };
                let channel = ChannelKind::ClearToSend.channel(0);
                ready.push(ReadyMessage { channel, ..ReadyMessage::new(notice, status) });
            }
            // The relay has the block, but the writer waits until the storage host has it.
            (CompletionKind::Acked, Some(_)) => {}
            _ => return false,
        }
        true
    }

    /// Returns the message to storage that follows the message `id`, if that is one to the relay.
    pub fn next_leg(&self, id: MessageId, storage: &Storage) -> Option<Message> {
        let index = id.0.checked_sub(self.first_id.0)?.checked_sub(storage.messages(self.bytes))?;
        storage.relays.contains_key(&self.host).then(|| self.message(index, storage))
    }

    /// Returns the message `index` as the writer itself sends it, to storage or to its relay.
    fn first_leg(&self, index: u64, storage: &Storage) -> Message {
        let message = self.message(index, storage);
        let Some(&dst) = storage.relays.get(&self.host) else { return message };
        Message { id: MessageId(message.id.0 + storage.messages(self.bytes)), dst, ..message }
    }

    /// Returns the message `index` as it reaches its storage host.
    pub fn message(&self, index: u64, storage: &Storage) -> Message {
        let (block, size) = (index / u64::from(storage.replicas), storage.block_size(self.bytes));
        Message {
            id: MessageId(self.first_id.0 + index),
            dst: storage.host(self.offset, index),
            bytes: size.min(Bytes(self.bytes.0 - block * size.0)),
            priority: self.priority,
            tag: self.tag,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_byte_has_its_replicas_on_different_hosts(
            (hosts, stripes, replicas) in (1..20u32).prop_flat_map(|n| (Just(n), 1..=n, 1..=n)),
            bytes in 1..10_000u64,
            block in 1..5_000u64,
            offset: u32,
        ) {
            let hosts = (0..hosts).map(NodeId).collect();
            let storage =
                Storage { hosts, block: Bytes(block), stripes, replicas, ..Storage::default() };
            let writer = Writer {
                host: NodeId(100),
                offset,
                bytes: Bytes(bytes),
                first_id: MessageId(0),
                priority: Priority::default(),
                tag: TagId(0),
                posted: 0,
                acks: Default::default(),
                status: CompletionStatus::Succeeded,
            };
            let messages = Vec::from_iter(writer.remaining(&storage));
            let blocks = || messages.chunks(replicas as usize);
            prop_assert_eq!(blocks().map(|copies| copies[0].bytes.0).sum::<u64>(), bytes);
            for copies in blocks() {
                let holders = BTreeSet::from_iter(copies.iter().map(|it| it.dst));
                prop_assert_eq!(holders.len(), replicas as usize);
                prop_assert!(copies.iter().all(|it| it.bytes == copies[0].bytes));
                prop_assert!((1..=block).contains(&copies[0].bytes.0));
            }
        }
    }
}
