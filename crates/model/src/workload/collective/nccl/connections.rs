//! What a rank keeps for the connections of its current stages. A connection's route and sizes are worked out
//! once, when it is opened.

use serde::{Deserialize, Serialize};

use super::SLOTS;
use super::pattern::Slicing;
use super::transport::{Leg, Path};
use crate::units::Time;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Inbound {
    /// The first leg of the connection's clear-to-sends.
    pub back: Leg,
    pub slices: u32,
    received: InOrderCount,
    pub consumed: u32,
    /// How many slices the sender has been cleared to send.
    pub cleared: u32,
    /// How many stripes of all slices have yet to arrive.
    missing: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Outbound {
    /// The first leg of the connection's slices.
    pub leg: Leg,
    cleared: InOrderCount,
    acked: InOrderCount,
    pub produced: u32,
    pub posted: u32,
    pub slices: u32,
    /// Whether a relay passes the slices on, and the receiver has not said that it has them all.
    pub is_unconfirmed: bool,
    pub slicing: Slicing,
    /// When each slice was produced that has not been posted yet, by its number modulo [`SLOTS`].
    produced_at: [Time; SLOTS as usize],
}

/// Counts the slices that are complete along with all before them. The messages of a connection may
/// end in any order, because they take different QPs.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct InOrderCount {
    complete: u32,
    /// For each of the next slices, how many of its messages have ended. No window is larger than this.
    partial: [u8; SLOTS as usize],
}

impl InOrderCount {
    /// Counts one of the `messages` of `slice`.
    #[inline]
    fn add(&mut self, slice: u32, messages: u8) {
        let (mut partial, index) =
            (u64::from_le_bytes(self.partial), slice.wrapping_sub(self.complete));
        // A slice is beyond the window if earlier ones came in a coarse unit, and were not counted here.
        if u64::from(index) < SLOTS {
            partial += 1 << (8 * index);
        }
        // Whether this completes a slice cannot be predicted, but it rarely completes two.
        let is_complete = u32::from(partial as u8 == messages);
        (partial, self.complete) = (partial >> (8 * is_complete), self.complete + is_complete);
        while partial as u8 == messages {
            partial >>= 8;
            self.complete += 1;
        }
        self.partial = partial.to_le_bytes();
    }
}

impl Inbound {
    pub fn open(path: &Path) -> Self {
        let back = path.backwards(path.legs() - 1);
        Self {
            back,
            slices: path.connection.slices,
            received: InOrderCount::default(),
            consumed: 0,
            cleared: path.cleared_at_start,
            missing: u64::from(path.connection.slices) * u64::from(back.stripes),
        }
    }

    /// Counts one stripe of so many `slices`, from `first` on. Returns whether there is then anything to consume.
    #[inline]
    pub fn receive(&mut self, first: u32, slices: u32) -> bool {
        self.missing -= u64::from(slices);
        if slices == 1 {
            self.received.add(first, self.back.stripes);
        }
        self.has_data() || self.missing == 0
    }

    /// Adds a `shift` to the numbers of all slices, of which the connection then has so many in all.
    pub fn renumber(&mut self, slices: u32, shift: u32) {
        let stripes = u64::from(self.back.stripes);
        self.missing += u64::from(slices - shift) * stripes;
        self.missing -= u64::from(std::mem::replace(&mut self.slices, slices)) * stripes;
        for count in [&mut self.received.complete, &mut self.consumed, &mut self.cleared] {
            *count += shift;
        }
    }

    pub fn has_data(&self) -> bool {
        self.consumed < self.received.complete
    }

    /// Returns whether everything has arrived, but in coarse units, which leave no steps to take.
    pub fn has_arrived_in_units(&self) -> bool {
        self.missing == 0 && self.received.complete < self.slices
    }
}

impl Outbound {
    pub fn open(path: &Path) -> Self {
        Self {
            leg: path.forwards(0),
            cleared: InOrderCount { complete: path.cleared_at_start, partial: [0; _] },
            acked: InOrderCount::default(),
            produced: 0,
            posted: 0,
            slices: path.connection.slices,
            is_unconfirmed: path.legs() > 1,
            slicing: path.connection.slicing,
            produced_at: [Time::ZERO; _],
        }
    }

    /// Counts the clear-to-sends of so many `slices`, from `first` on. Returns whether a slice waited for any.
    #[inline]
    pub fn clear(&mut self, first: u32, slices: u32) -> bool {
        let was_awaited = self.cleared.complete < self.produced;
        for slice in first..first + slices {
            self.cleared.add(slice, 1);
        }
        was_awaited
    }

    /// Adds a `shift` to the numbers of all slices, of which the connection then has so many in all.
    pub fn renumber(&mut self, slices: u32, shift: u32) {
        self.slices = slices;
        self.produced_at.rotate_right(shift as usize % SLOTS as usize);
        let Self { cleared, acked, produced, posted, .. } = self;
        for count in [&mut cleared.complete, &mut acked.complete, produced, posted] {
            *count += shift;
        }
    }

    /// Returns whether the sender knows that no slice has yet to cross the network.
    pub fn has_arrived(&self) -> bool {
        self.acked.complete == self.slices && !self.is_unconfirmed
    }

    /// Counts the ACK of one stripe of `slice`. Returns whether the send buffer was full before.
    #[inline]
    pub fn acknowledge(&mut self, slice: u32, window: u32) -> bool {
        let was_full = !self.has_room(window);
        self.acked.add(slice, self.leg.stripes);
        was_full
    }

    /// Returns whether the send buffer, which holds a `window` of slices, can take another.
    pub fn has_room(&self, window: u32) -> bool {
        self.produced < self.acked.complete + window
    }

    pub fn produce(&mut self, now: Time) {
        self.produced_at[self.produced as usize % SLOTS as usize] = now;
        self.produced += 1;
    }

    /// Returns when the next slice to post was produced, if it has been and is cleared to send.
    pub fn next_cleared(&self) -> Option<Time> {
        (self.posted < self.produced.min(self.cleared.complete))
            .then(|| self.produced_at[self.posted as usize % SLOTS as usize])
    }
}
