//! Each transfer split evenly over a pair's connections, as NCCL can split data over its QPs.
//!
//! A ring has one transfer under way between two ranks. Given whole transfers in turn, their
//! connections would only move it from one path to another.

use super::pattern::{BufferSlice, Indices, Pattern, Transfer};

/// A transfer's stripes are numbered in a row and fall due together, so the NIC, which gives
/// messages to connections in turn, puts each on its own.
pub(super) struct Striped {
    pub whole: Box<dyn Pattern>,
    pub stripes: u32,
}

impl Pattern for Striped {
    fn max_sends(&self) -> u32 {
        self.whole.max_sends() * self.stripes
    }

    fn sends(&self, rank: usize) -> u32 {
        self.whole.sends(rank) * self.stripes
    }

    fn transfer(&self, rank: usize, index: u32, buffer: BufferSlice) -> Transfer {
        let Transfer { to, data } = self.whole.transfer(rank, index / self.stripes, buffer);
        Transfer { to, data: data.part((index % self.stripes) as usize, self.stripes as usize) }
    }

    fn prerequisite_count(&self, rank: usize, index: u32) -> u32 {
        self.whole.prerequisite_count(rank, index / self.stripes) * self.stripes
    }

    fn dependents(&self, sender: usize, index: u32) -> Indices {
        let unlocked = self.whole.dependents(sender, index / self.stripes).into_iter();
        unlocked.flat_map(|next| next * self.stripes..(next + 1) * self.stripes).collect()
    }
}
