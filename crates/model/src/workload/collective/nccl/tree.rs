//! NCCL's tree all-reduce. Each channel sums its share of the buffer up a tree, and broadcasts the
//! result back down, a chunk at a time.
//!
//! The tree is a binary one over the servers, and the ranks of a server form a chain that hangs from
//! the rank with the channel's NIC. Half of the channels use a second tree, in which the inner servers
//! of the first are leaves, so that all NICs carry about the same.

use smallvec::SmallVec;

use super::Schedule;
use super::pattern::{Connection, ConnectionId, Pattern, Slicing, Stage, Steps};
use crate::workload::collective::{Call, Communicator, binary_tree};

/// On each channel a rank has a connection to its parent, and then one to each of up to three children.
const CONNECTIONS_PER_CHANNEL: u32 = 4;

pub(super) struct Tree<'a> {
    pub communicator: &'a Communicator,
    pub call: &'a Call,
    pub schedule: &'a Schedule,
}

impl Tree<'_> {
    fn is_on_second_tree(&self, channel: u32) -> bool {
        channel / self.schedule.rings.per_tree % 2 == 1
    }

    /// Returns the local rank that heads the chain of `channel` in `server`.
    fn entry(&self, server: usize, channel: u32) -> usize {
        self.communicator.entry(server, self.schedule.rings.ring_of(channel))
    }

    /// Returns the position of `server` in the tree of `channel`. The second tree is the first one
    /// mirrored or, for an odd number of servers, shifted by one.
    fn position_of(&self, server: usize, channel: u32) -> usize {
        let servers = self.communicator.servers();
        match (self.is_on_second_tree(channel), servers % 2) {
            (false, _) => server,
            (true, 0) => servers - 1 - server,
            (true, _) => (server + servers - 1) % servers,
        }
    }

    /// Returns the first rank of the chain in the server at `position`.
    fn head_at(&self, position: usize, channel: u32) -> usize {
        let servers = self.communicator.servers();
        let server = match (self.is_on_second_tree(channel), servers % 2) {
            (false, _) => position,
            (true, 0) => servers - 1 - position,
            (true, _) => (position + 1) % servers,
        };
        self.communicator.ranks_of(server)[self.entry(server, channel)] as usize
    }

    fn parent(&self, rank: usize, channel: u32) -> Option<usize> {
        let (server, local_rank) = self.communicator.place_of(rank);
        let ranks = self.communicator.ranks_of(server);
        if local_rank != self.entry(server, channel) {
            return Some(ranks[(local_rank + ranks.len() - 1) % ranks.len()] as usize);
        }
        let above =
            binary_tree::parent(self.position_of(server, channel), self.communicator.servers());
        above.map(|position| self.head_at(position, channel))
    }

    fn children(&self, rank: usize, channel: u32) -> SmallVec<[usize; 3]> {
        let (server, local_rank) = self.communicator.place_of(rank);
        let ranks = self.communicator.ranks_of(server);
        let (head, next) = (self.entry(server, channel), (local_rank + 1) % ranks.len());
        let mut children = SmallVec::from_iter((next != head).then_some(ranks[next] as usize));
        if local_rank == head {
            let position = self.position_of(server, channel);
            let below = binary_tree::children(position, self.communicator.servers());
            children.extend(below.map(|position| self.head_at(position, channel)));
        }
        children
    }

    /// Returns the connection to `child` from its `parent`.
    fn towards(&self, child: usize, parent: usize, channel: u32) -> ConnectionId {
        let index = self.children(parent, channel).iter().position(|&it| it == child);
        downwards(parent, index.expect("a rank is a child of its parent"), channel)
    }
}

fn upwards(sender: usize, channel: u32) -> ConnectionId {
    ConnectionId::new(sender, channel * CONNECTIONS_PER_CHANNEL)
}

fn downwards(sender: usize, child: usize, channel: u32) -> ConnectionId {
    ConnectionId::new(sender, channel * CONNECTIONS_PER_CHANNEL + 1 + child as u32)
}

impl Pattern for Tree<'_> {
    fn connections_per_rank(&self) -> u32 {
        u32::from(self.schedule.channels) * CONNECTIONS_PER_CHANNEL
    }

    fn max_slices(&self) -> u64 {
        self.schedule.share(self.call.bytes, 0).0.div_ceil(self.schedule.chunk.0)
    }

    fn connection(&self, id: ConnectionId) -> Option<Connection> {
        let channel = id.number / CONNECTIONS_PER_CHANNEL;
        let receiver = match id.number % CONNECTIONS_PER_CHANNEL {
            0 => self.parent(id.sender(), channel)?,
            edge => *self.children(id.sender(), channel).get(edge as usize - 1)?,
        };
        let share = self.schedule.share(self.call.bytes, channel);
        Some(Connection {
            receiver,
            channel: channel as u8,
            slices: self.schedule.max_slices,
            bytes: share.as_f64(),
            slicing: Slicing::pieces(share, self.schedule.chunk),
        })
    }

    fn thread_groups_of(&self, id: ConnectionId, _: bool) -> [u32; 2] {
        let summing = id.number / CONNECTIONS_PER_CHANNEL * 2;
        [summing + u32::from(!id.number.is_multiple_of(CONNECTIONS_PER_CHANNEL)), summing]
    }

    /// Each channel has one thread group that sums and one that broadcasts. At the root, the first
    /// does both.
    fn thread_groups(&self) -> u32 {
        2 * u32::from(self.schedule.channels)
    }

    fn chain(&self) -> Vec<(ConnectionId, u32)> {
        let ancestry = |rank| std::iter::successors(Some(rank), |&rank| self.parent(rank, 0));
        let deepest = (0..self.communicator.ranks()).max_by_key(|&rank| ancestry(rank).count());
        let ranks = Vec::from_iter(deepest.into_iter().flat_map(ancestry));
        let up = ranks.windows(2).map(|pair| upwards(pair[0], 0));
        let down = ranks.windows(2).rev().map(|pair| self.towards(pair[0], pair[1], 0));
        up.chain(down).map(|id| (id, 0)).collect()
    }

    fn stage(&self, rank: usize, thread_group: u32, index: u32) -> Option<Stage> {
        if index > 0 {
            return None;
        }
        let (channel, is_summing) = (thread_group / 2, thread_group.is_multiple_of(2));
        let children = self.children(rank, channel);
        let from_children = children.iter().map(|&child| upwards(child, channel)).collect();
        let to_children =
            (0..children.len()).map(|child| downwards(rank, child, channel)).collect();
        let (inbound, outbound) = match (self.parent(rank, channel), is_summing) {
            (None, true) => (from_children, to_children),
            (None, false) => return None,
            (Some(_), true) => (from_children, SmallVec::from_slice(&[upwards(rank, channel)])),
            (Some(parent), false) => {
                (SmallVec::from_slice(&[self.towards(rank, parent, channel)]), to_children)
            }
        };
        Some(Stage { inbound, outbound, steps: Steps::alike(self.schedule.max_slices) })
    }
}
