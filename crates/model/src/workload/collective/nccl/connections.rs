//! What a rank keeps for the connections of its current stages.
//!
//! A connection's route and sizes are worked out once, when it is opened. It is stored at an index
//! that follows from its number, so a message finds it without a search.

use serde::{Deserialize, Serialize};

use super::SLOTS;
use super::pattern::{ConnectionId, Slicing};
use super::transport::{Leg, Path};
use crate::units::Time;

/// The most inbound connections that a rank has on one channel, which is in a tree.
const MAX_INBOUND_OF_CHANNEL: usize = 4;

/// The open connections of one rank, by their indexes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Connections {
    inbound: Vec<Option<Inbound>>,
    outbound: Vec<Option<Outbound>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Inbound {
    pub id: ConnectionId,
    pub thread_group: u32,
    /// The first leg of the connection's clear-to-sends.
    pub back: Leg,
    pub slices: u64,
    pub received: InOrderCount,
    pub consumed: u64,
    /// How many slices the sender has been cleared to send.
    pub cleared: u64,
    /// How many stripes of all slices have yet to arrive.
    missing: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Outbound {
    pub id: ConnectionId,
    pub thread_group: u32,
    /// The first leg of the connection's slices.
    pub leg: Leg,
    pub slices: u64,
    pub slicing: Slicing,
    pub cleared: InOrderCount,
    pub produced: u64,
    pub posted: u64,
    pub acked: InOrderCount,
    /// When each slice was produced that has not been posted yet, by its number modulo [`SLOTS`].
    produced_at: [Time; SLOTS as usize],
}

/// Counts the slices that are complete along with all before them. The messages of a connection may
/// end in any order, because they take different QPs.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct InOrderCount {
    pub complete: u64,
    /// One byte for each of the next [`SLOTS`] slices, lowest first, which says how many of its
    /// messages have ended. No window is larger than that.
    partial: u64,
}

impl InOrderCount {
    /// Counts one of the `messages` of `slice`.
    pub fn add(&mut self, slice: u64, messages: u8) {
        let index = slice.wrapping_sub(self.complete);
        // A slice is beyond the window if earlier ones came in a coarse unit, and were not counted here.
        if index < SLOTS {
            self.partial += 1 << (8 * index);
        }
        while self.partial as u8 == messages {
            self.partial >>= 8;
            self.complete += 1;
        }
    }
}

impl Inbound {
    /// Counts one stripe of so many `slices`, from `first` on.
    pub fn receive(&mut self, first: u64, slices: u32) {
        self.missing -= u64::from(slices);
        if slices == 1 {
            self.received.add(first, self.back.stripes);
        }
    }

    /// Returns whether everything has arrived, but in coarse units, which leave no steps to take.
    pub fn has_arrived_in_units(&self) -> bool {
        self.missing == 0 && self.received.complete < self.slices
    }
}

impl Outbound {
    /// Counts the clear-to-sends of so many `slices`, from `first` on.
    pub fn clear(&mut self, first: u64, slices: u32) {
        for slice in first..first + u64::from(slices) {
            self.cleared.add(slice, 1);
        }
    }

    /// Returns whether the send buffer, which holds a `window` of slices, can take another.
    pub fn has_room(&self, window: u64) -> bool {
        self.produced < self.acked.complete + window
    }

    pub fn produce(&mut self, now: Time) {
        self.produced_at[(self.produced % SLOTS) as usize] = now;
        self.produced += 1;
    }

    /// Returns when the next slice to post was produced, if it has been and is cleared to send.
    pub fn next_cleared(&self) -> Option<Time> {
        (self.posted < self.produced.min(self.cleared.complete))
            .then(|| self.produced_at[(self.posted % SLOTS) as usize])
    }
}

impl Connections {
    /// Makes room for `count` connections in each direction.
    pub fn new(count: u32) -> Self {
        Self { inbound: vec![None; count as usize], outbound: vec![None; count as usize] }
    }

    /// Opens `path` at its receiver, and returns its index.
    pub fn open_inbound(&mut self, path: &Path, thread_group: u32) -> u32 {
        let index = self.inbound_indexes(path.id).find(|&it| self.inbound[it].is_none());
        let index = index.expect("the pattern has counted its connections");
        let back = path.backwards(path.legs() - 1);
        self.inbound[index] = Some(Inbound {
            id: path.id,
            thread_group,
            back,
            slices: path.connection.slices,
            received: InOrderCount::default(),
            consumed: 0,
            cleared: path.cleared_at_start,
            missing: path.connection.slices * u64::from(back.stripes),
        });
        index as u32
    }

    /// Opens `path` at its sender, and returns its index. It replaces a connection of an earlier stage.
    pub fn open_outbound(&mut self, path: &Path, thread_group: u32) -> u32 {
        let index = self.index_of(path.id);
        self.outbound[index] = Some(Outbound {
            id: path.id,
            thread_group,
            leg: path.forwards(0),
            slices: path.connection.slices,
            slicing: path.connection.slicing,
            cleared: InOrderCount { complete: path.cleared_at_start, partial: 0 },
            produced: 0,
            posted: 0,
            acked: InOrderCount::default(),
            produced_at: [Time::ZERO; _],
        });
        index as u32
    }

    pub fn close_inbound(&mut self, index: u32) {
        self.inbound[index as usize] = None;
    }

    pub fn inbound(&mut self, index: u32) -> &mut Inbound {
        self.inbound[index as usize].as_mut().expect("the stage opened it")
    }

    pub fn outbound(&mut self, index: u32) -> &mut Outbound {
        self.outbound[index as usize].as_mut().expect("the stage opened it")
    }

    pub fn find_inbound(&mut self, id: ConnectionId) -> Option<&mut Inbound> {
        let has_id = |&at: &usize| matches!(self.inbound.get(at), Some(Some(it)) if it.id == id);
        let index = self.inbound_indexes(id).find(has_id)?;
        self.inbound[index].as_mut()
    }

    /// Returns the connection `id`, or else the one that its thread group has opened last.
    pub fn outbound_in_place_of(&mut self, id: ConnectionId) -> Option<&mut Outbound> {
        let index = self.index_of(id);
        self.outbound[index].as_mut()
    }

    /// Returns how many slices have been posted on the outbound connection at `index`.
    pub fn posted(&self, index: u32) -> u64 {
        self.outbound[index as usize].as_ref().map_or(0, |it| it.posted)
    }

    fn index_of(&self, id: ConnectionId) -> usize {
        (id.number % self.outbound.len() as u32) as usize
    }

    /// Returns where an inbound connection may be. Those of a tree's channel may have equal numbers,
    /// because they have different senders, so they share the channel's indexes.
    fn inbound_indexes(&self, id: ConnectionId) -> impl Iterator<Item = usize> + use<> {
        let first = self.index_of(id);
        (0..MAX_INBOUND_OF_CHANNEL).map(move |attempt| first ^ attempt)
    }
}
