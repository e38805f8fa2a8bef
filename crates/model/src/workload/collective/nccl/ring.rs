//! NCCL's rings. Each channel is a ring that enters a server by one NIC, visits all its ranks, and
//! goes on to the next server. Different rings enter by different NICs.
//!
//! A channel works through its share of the buffer in *rounds* of one chunk for each rank. In a round
//! a rank first sends its own chunk, then passes on those that it receives, and finally receives one
//! that has been all the way round. A broadcast or a reduce uses the ring as a chain instead.

use smallvec::smallvec;

use super::Schedule;
use super::pattern::{Chunks, Connection, ConnectionId, Pattern, Slicing, Stage, Steps};
use crate::units::Bytes;
use crate::workload::collective::{Call, Communicator, Operation};

#[derive(Clone, Copy)]
pub(super) struct Ring<'a> {
    pub communicator: &'a Communicator,
    pub call: &'a Call,
    pub schedule: &'a Schedule,
}

impl Ring<'_> {
    /// Returns the local rank that `channel` visits first in `server`, and whether it then goes through
    /// the local ranks backwards.
    ///
    /// Under PXN, the last rank of a server sends by the NIC at which the ring entered. Without PXN it
    /// must use its own, so every second server is visited backwards, starting from that rail.
    fn start_in(&self, server: usize, channel: u32) -> (usize, bool) {
        let size = self.communicator.ranks_of(server).len();
        let entry = self.communicator.entry(server, self.schedule.rings.ring_of(channel));
        let is_backwards = !self.schedule.uses_pxn && server % 2 == 1;
        (if is_backwards { (entry + size - 1) % size } else { entry }, is_backwards)
    }

    /// Returns how many ranks come before `rank` in the ring of `channel`.
    fn position_of(&self, rank: usize, channel: u32) -> usize {
        let (server, local_rank) = self.communicator.place_of(rank);
        let size = self.communicator.ranks_of(server).len();
        let visited = match self.start_in(server, channel) {
            (first, false) => local_rank + size - first,
            (first, true) => first + size - local_rank,
        };
        self.communicator.ranks_before(server) + visited % size
    }

    /// Returns the rank that is `distance` further on than `rank` in the ring of `channel`.
    fn rank_after(&self, rank: usize, distance: usize, channel: u32) -> usize {
        self.rank_at(self.position_of(rank, channel) + distance, channel)
    }

    /// Returns the rank at `position` in the ring of `channel`, counted modulo its length.
    fn rank_at(&self, position: usize, channel: u32) -> usize {
        let position = position % self.communicator.ranks();
        let (server, visited) = self.communicator.place_of(self.communicator.rank_at(position));
        let ranks = self.communicator.ranks_of(server);
        let local_rank = match self.start_in(server, channel) {
            (first, false) => first + visited,
            (first, true) => first + ranks.len() - visited,
        };
        ranks[local_rank % ranks.len()] as usize
    }

    /// Returns whether `rank` is the last of the chain of a broadcast or a reduce, and so sends nothing.
    pub fn ends_chain(&self, rank: usize, channel: u32) -> bool {
        match self.call.operation {
            Operation::Broadcast => self.rank_after(rank, 1, channel) == self.call.root as usize,
            Operation::Reduce => rank == self.call.root as usize,
            _ => false,
        }
    }

    /// Returns how many chunks a rank sends in each round.
    pub fn chunks_per_round(&self) -> u64 {
        match self.call.operation.has_root() {
            true => 1,
            false => {
                u64::from(self.call.operation.phases()) * (self.communicator.ranks() as u64 - 1)
            }
        }
    }

    /// Returns how much of a channel's share one round covers.
    pub fn round_bytes(&self) -> Bytes {
        match self.call.operation.has_root() {
            true => self.schedule.chunk,
            false => self.schedule.chunk * self.communicator.ranks() as u64,
        }
    }

    fn rounds(&self) -> u64 {
        self.schedule.share(self.call.bytes, 0).0.div_ceil(self.round_bytes().0)
    }
}

impl Pattern for Ring<'_> {
    fn connections_per_rank(&self) -> u32 {
        self.schedule.channels.into()
    }

    fn max_slices(&self) -> u64 {
        self.rounds() * self.chunks_per_round() * self.schedule.slices_per_chunk
    }

    fn connection(&self, id: ConnectionId) -> Option<Connection> {
        let (channel, ranks) = (id.number, self.communicator.ranks());
        let share = self.schedule.share(self.call.bytes, channel);
        let position = self.position_of(id.sender(), channel);
        let chunks = (!self.call.operation.has_root()).then(|| Chunks {
            ranks: ranks as u32,
            first: position as u32,
            per_round: self.chunks_per_round() as u32,
            is_halved: self.schedule.slices_per_chunk == 2,
        });
        (!self.ends_chain(id.sender(), channel)).then(|| Connection {
            receiver: self.rank_at(position + 1, channel),
            channel: channel as u8,
            slices: self.schedule.max_slices,
            bytes: share.as_f64() * self.call.operation.bus_factor(ranks),
            slicing: Slicing { whole: share, round: self.round_bytes(), chunks },
        })
    }

    fn thread_groups_of(&self, id: ConnectionId, _: bool) -> [u32; 2] {
        [id.number; 2]
    }

    fn thread_groups(&self) -> u32 {
        self.schedule.channels.into()
    }

    fn stage(&self, rank: usize, channel: u32, index: u32) -> Option<Stage> {
        if index > 0 {
            return None;
        }
        let previous = self.rank_after(rank, self.communicator.ranks() - 1, channel);
        let from = |sender| match self.ends_chain(sender, channel) {
            true => smallvec![],
            false => smallvec![ConnectionId::new(sender, channel)],
        };
        let slices = self.schedule.slices_per_chunk as u32;
        let per_round = (self.chunks_per_round() as u32 + 1) * slices;
        let steps = match self.call.operation.has_root() {
            true => Steps::alike(self.schedule.max_slices),
            false => Steps::in_rounds(self.rounds(), per_round, slices),
        };
        Some(Stage { inbound: from(previous), outbound: from(rank), steps })
    }

    fn chain(&self) -> Vec<(ConnectionId, u32)> {
        let (root, ranks) = (self.call.root as usize, self.communicator.ranks() as u64);
        let from =
            |distance: u64| ConnectionId::new(self.rank_after(root, distance as usize, 0), 0);
        match self.call.operation {
            Operation::Broadcast => (0..ranks - 1).map(|hop| (from(hop), 0)).collect(),
            Operation::Reduce => (1..ranks).map(|hop| (from(hop), 0)).collect(),
            _ => (0..self.chunks_per_round())
                .map(|step| (from(step), (step * self.schedule.slices_per_chunk) as u32))
                .collect(),
        }
    }
}
