//! NCCL's sends and receives, of which an all-to-all and a gather are sets.
//!
//! The sends are ordered in *rounds*, in each of which every rank sends to one peer and receives from
//! another. The first rounds stay inside the server. The others go through the servers at the
//! distances 1, 3, 6, 10 and so on, and through all the ranks of each. Only some rounds run at once.

use smallvec::smallvec;

use super::Schedule;
use super::pattern::{Connection, ConnectionId, Pattern, Slicing, Stage, Steps, part};
use crate::units::Bytes;
use crate::workload::collective::{Call, Communicator, Operation};

pub(super) struct Direct<'a> {
    pub communicator: &'a Communicator,
    pub call: &'a Call,
    pub schedule: &'a Schedule,
}

impl Direct<'_> {
    fn rounds(&self) -> u32 {
        self.communicator.ranks() as u32 - 1
    }

    fn channels(&self) -> u32 {
        self.schedule.channels.into()
    }

    /// Returns the rank that `rank` sends to in `round` or, if `is_inbound`, the one that it receives from.
    fn peer(&self, rank: usize, round: u32, is_inbound: bool) -> usize {
        let (size, offsets) = (self.communicator.group_size(), self.communicator.group_offsets());
        let (server, local_rank) = self.communicator.place_of(rank);
        let position = self.communicator.ranks_before(server) + local_rank;
        let shifted = |from: usize, by: usize, count: usize| match is_inbound {
            true => (from + count - by) % count,
            false => (from + by) % count,
        };
        // NCCL's own first round, in which a rank copies to itself, sends nothing.
        let turn = round as usize + 1;
        let group = shifted(position / size, offsets[turn / size] as usize, offsets.len());
        self.communicator.rank_at(group * size + shifted(position % size, turn % size, size))
    }

    /// Returns the receiver of a connection, its bytes, and the size of its slices.
    fn transfer(&self, id: ConnectionId) -> (usize, Bytes, Bytes) {
        let receiver = self.peer(id.sender(), id.number / self.channels(), false);
        let for_receiver = match self.call.operation {
            Operation::Send => self.call.bytes,
            Operation::Gather => {
                part(self.call.bytes, id.sender.into(), self.communicator.ranks() as u64)
            }
            _ => part(self.call.bytes, receiver as u64, self.communicator.ranks() as u64),
        };
        let chunk = match self.communicator.share_server(id.sender(), receiver) {
            true => self.schedule.scale_up_chunk,
            false => self.schedule.chunk,
        };
        (receiver, self.schedule.share(for_receiver, id.number % self.channels()), chunk)
    }
}

/// Returns the most that a rank sends to one peer.
pub(super) fn bytes_per_peer(call: &Call, ranks: usize) -> Bytes {
    if call.operation == Operation::Send { call.bytes } else { part(call.bytes, 0, ranks as u64) }
}

impl Pattern for Direct<'_> {
    fn connections_per_rank(&self) -> u32 {
        self.rounds() * self.channels()
    }

    fn max_slices(&self) -> u64 {
        let share = self.schedule.share(bytes_per_peer(self.call, self.communicator.ranks()), 0);
        share.0.div_ceil(self.schedule.chunk.min(self.schedule.scale_up_chunk).0)
    }

    fn connection(&self, id: ConnectionId) -> Option<Connection> {
        let (receiver, bytes, chunk) = self.transfer(id);
        match self.call.operation {
            Operation::Send if id.sender != self.call.root => return None,
            Operation::Gather if receiver != self.call.root as usize => return None,
            _ => {}
        }
        let (channel, slices) =
            ((id.number % self.channels()) as u8, bytes.0.div_ceil(chunk.0).max(1) as u32);
        let slicing = Slicing::pieces(bytes, chunk);
        Some(Connection { receiver, channel, slices, bytes: bytes.as_f64(), slicing })
    }

    fn thread_groups_of(&self, id: ConnectionId, is_inbound: bool) -> [u32; 2] {
        [2 * id.number % self.thread_groups() + u32::from(is_inbound); 2]
    }

    /// Each channel of each round that runs at once has one thread group to send and one to receive.
    fn thread_groups(&self) -> u32 {
        2 * self.schedule.concurrent_rounds * self.channels()
    }

    fn stage(&self, rank: usize, thread_group: u32, index: u32) -> Option<Stage> {
        let number = index * self.thread_groups() / 2 + thread_group / 2;
        let round = Some(number / self.channels()).filter(|&round| round < self.rounds())?;
        let is_inbound = thread_group % 2 == 1;
        let sender = if is_inbound { self.peer(rank, round, true) } else { rank };
        let id = ConnectionId::new(sender, number);
        let Some(Connection { slices, .. }) = self.connection(id) else {
            return Some(Stage::default());
        };
        let steps = Steps::alike(slices);
        Some(match is_inbound {
            true => Stage { inbound: smallvec![id], steps, ..Stage::default() },
            false => Stage { outbound: smallvec![id], steps, ..Stage::default() },
        })
    }
}
