//! The interface that each of NCCL's algorithms implements.
//!
//! Data moves in *slices* over *connections*, each of which leads from one rank to another on one
//! channel. The work of a rank is divided into *thread groups*, which run independently. A thread
//! group goes through *stages*, in each of which it has fixed connections. In each *step* of a stage
//! it takes a slice from every inbound connection, puts a slice on every outbound one, or does both.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::units::Bytes;

/// Describes who sends what to whom in one operation. Nothing is stored, because a large ring has
/// hundreds of millions of slices.
pub(super) trait Pattern {
    /// Returns how many numbers each rank has for its outbound connections.
    fn connections_per_rank(&self) -> u32;
    /// Returns the most slices that any connection carries.
    fn max_slices(&self) -> u64;
    /// Returns the connection `id`, or `None` if its sender does not use that number.
    fn connection(&self, id: ConnectionId) -> Option<Connection>;
    /// Returns the thread group that uses the connection `id` at its sender or, if it `is_inbound`, at its
    /// receiver. The second one does so on a rank that lacks the first.
    fn thread_groups_of(&self, id: ConnectionId, is_inbound: bool) -> [u32; 2];
    /// Returns how many thread groups each rank has.
    fn thread_groups(&self) -> u32;
    /// Returns stage number `index` of a thread group of `rank`, or `None` if it has no more.
    fn stage(&self, rank: usize, thread_group: u32, index: u32) -> Option<Stage>;
    /// Returns a long series of slices, of which each passes on the data of the one before. It is empty
    /// if no slice does.
    fn chain(&self) -> Vec<(ConnectionId, u32)> {
        Vec::new()
    }
}

/// Identifies a connection by its sender, and by a number among that rank's outbound connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ConnectionId {
    pub sender: u32,
    pub number: u32,
}

impl ConnectionId {
    pub fn new(sender: usize, number: u32) -> Self {
        Self { sender: sender as u32, number }
    }

    pub fn sender(self) -> usize {
        self.sender as usize
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Connection {
    pub receiver: usize,
    pub channel: u8,
    pub slices: u32,
    /// The size of all slices together, without the protocol's flags. It may be off by rounding.
    pub bytes: f64,
    pub slicing: Slicing,
}

/// How the data of a connection is cut into slices. It is first cut into *rounds* of equal size, and a
/// remainder.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Slicing {
    pub whole: Bytes,
    pub round: Bytes,
    /// How each round is cut further. Without this, a round is one slice.
    pub chunks: Option<Chunks>,
}

/// How a ring cuts a round into one chunk for each rank, and in which order one rank sends them.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Chunks {
    pub ranks: u32,
    /// The chunk that is sent first. Each later one is the one before it, modulo `ranks`.
    pub first: u32,
    /// How many chunks are sent in a round, which is below twice the ranks.
    pub per_round: u32,
    /// Whether a chunk travels as two slices.
    pub is_halved: bool,
}

impl Slicing {
    /// Returns the slicing of `whole` into slices of `size`, and a remainder.
    pub fn pieces(whole: Bytes, size: Bytes) -> Self {
        Self { whole, round: size, chunks: None }
    }

    /// Returns the size of a slice, without the protocol's flags.
    #[inline]
    pub fn bytes(&self, slice: u32) -> Bytes {
        let Some(Chunks { ranks, first, per_round, is_halved }) = self.chunks else {
            return piece(self.whole, slice.into(), self.round);
        };
        let number = slice >> u8::from(is_halved);
        let round = piece(self.whole, (number / per_round).into(), self.round);
        let owner = (first + 2 * ranks - number % per_round) % ranks;
        let chunk = part(round, owner.into(), ranks.into());
        if is_halved { part(chunk, (slice % 2).into(), 2) } else { chunk }
    }

    /// Returns the sum of what these `slices` take, if one whose [`Self::bytes`] are so many takes `size_of` that.
    #[inline]
    pub fn sum(&self, mut slices: Range<u32>, size_of: impl Fn(Bytes) -> Bytes) -> Bytes {
        let Some(Chunks { ranks, first, per_round, is_halved }) =
            self.chunks.filter(|_| slices.len() > 2)
        else {
            return slices.map(|it| size_of(self.bytes(it))).sum();
        };
        let (halves, mut sum) = (u32::from(is_halved), Bytes::ZERO);
        while !slices.is_empty() {
            let number = slices.start >> halves;
            let round = piece(self.whole, (number / per_round).into(), self.round);
            let (least, longer) = (round.0 / u64::from(ranks), round.0 % u64::from(ranks));
            // The slices of a round have at most four sizes: by the length of their chunk, and by their half of it.
            let mut counts = [[0; 2]; 2];
            let mut owner = (first + 2 * ranks - number % per_round) % ranks;
            let left_of_round =
                ((per_round - number % per_round) << halves) - (slices.start & halves);
            for slice in slices.by_ref().take(left_of_round as usize) {
                let half = slice & halves;
                counts[usize::from(u64::from(owner) < longer)][half as usize] += 1;
                if half == halves {
                    owner = owner.checked_sub(1).unwrap_or(ranks - 1);
                }
            }
            for (chunk, counts) in (least..).zip(counts) {
                for (half, count) in (0..).zip(counts).filter(|it| it.1 > 0) {
                    sum +=
                        size_of(Bytes((chunk + u64::from(halves) * (1 - half)) >> halves)) * count;
                }
            }
        }
        sum
    }
}

#[derive(Debug, Clone, Default)]
pub(super) struct Stage {
    pub inbound: SmallVec<[ConnectionId; 3]>,
    pub outbound: SmallVec<[ConnectionId; 3]>,
    pub steps: Steps,
}

/// The steps that are left of a stage.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Steps {
    left: u64,
    per_round: u32,
    /// How many steps at the start of a round only send. As many at its end only receive.
    one_way: u32,
    taken_of_round: u32,
    /// How many of the last steps only send or, if it is negative, only receive.
    surplus_sends: i32,
}

impl Steps {
    /// Returns `count` steps, each of which both receives and sends.
    pub fn alike(count: u32) -> Self {
        Self::in_rounds(count.into(), 1, 0)
    }

    pub fn in_rounds(rounds: u64, per_round: u32, one_way: u32) -> Self {
        Self {
            left: rounds * u64::from(per_round),
            per_round,
            one_way,
            taken_of_round: 0,
            surplus_sends: 0,
        }
    }

    /// Returns steps that both receive and send until one of the two counts is used up.
    pub fn uneven(receives: u32, sends: u32) -> Self {
        Self {
            surplus_sends: sends.wrapping_sub(receives) as i32,
            ..Self::alike(receives.max(sends))
        }
    }

    /// Returns what the next step does, if there is one.
    pub fn next(&self) -> Option<Step> {
        let (left, surplus) = (self.left as i64, i64::from(self.surplus_sends));
        (left > 0).then_some(Step {
            receives: self.taken_of_round >= self.one_way && left > surplus,
            sends: self.taken_of_round + self.one_way < self.per_round && left > -surplus,
        })
    }

    pub fn advance(&mut self) {
        self.left -= 1;
        self.taken_of_round += 1;
        if self.taken_of_round == self.per_round {
            self.taken_of_round = 0;
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Step {
    pub receives: bool,
    pub sends: bool,
}

/// Returns the size of one of `count` equal parts of `whole`. If it does not divide evenly, the first
/// few parts are one byte longer.
pub(super) fn part(whole: Bytes, index: u64, count: u64) -> Bytes {
    Bytes(whole.0 / count + u64::from(index < whole.0 % count))
}

/// Returns the size of piece `index`, if `whole` is cut into pieces of `size` and a remainder.
pub(super) fn piece(whole: Bytes, index: u64, size: Bytes) -> Bytes {
    whole.saturating_sub(size * index).min(size)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_sum_of_some_slices_is_that_of_their_sizes(
            (whole, round) in (0..5_000u64, 1..700u64),
            (ranks, first, phases, is_halved) in (2..9u32, 0..9u32, 1..3u32, any::<bool>()),
            (start, count) in (0..200u32, 0..90u32),
        ) {
            let chunks = Chunks { ranks, first: first % ranks, per_round: phases * (ranks - 1), is_halved };
            let slicing = Slicing { whole: Bytes(whole), round: Bytes(round), chunks: Some(chunks) };
            let size_of = |it: Bytes| Bytes(it.0 * it.0 + 1);
            let one_by_one = (start..start + count).map(|it| size_of(slicing.bytes(it))).sum();
            prop_assert_eq!(slicing.sum(start..start + count, size_of), one_by_one);
        }
    }
}
