//! Very many short lists, which share one allocation.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::prefetch::prefetch;

/// One list of some [`Chains`]. By default it is empty.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Chain(Option<NonZeroU32>);

/// Each item, with the rest of its list. A [`Chain`] counts them from 1.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Chains<T>(Vec<(T, Chain)>);

impl<T> Default for Chains<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy> Chains<T> {
    pub fn with_capacity(items: usize) -> Self {
        Self(Vec::with_capacity(items))
    }

    /// Puts `item` at the front of `chain`.
    pub fn add(&mut self, chain: &mut Chain, item: T) {
        self.0.push((item, *chain));
        *chain = Chain(NonZeroU32::new(self.0.len() as u32));
    }

    /// Takes the item at the front of `chain`.
    pub fn next(&self, chain: &mut Chain) -> Option<T> {
        let (item, rest) = self.0[chain.0?.get() as usize - 1];
        *chain = rest;
        Some(item)
    }

    /// Starts loading the front of `chain` into the cache.
    pub fn prefetch(&self, chain: Chain) {
        chain.0.inspect(|front| prefetch(&self.0[front.get() as usize - 1]));
    }

    pub fn iter(&self, mut chain: Chain) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || self.next(&mut chain))
    }
}
