//! Singly linked lists that share one allocation. Flow files need millions of very short lists, and
//! a `Vec` for each would be too slow.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::prefetch::prefetch;

/// Refers to one list in a [`ListArena`]. The default is the empty list.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ListHead(Option<NonZeroU32>);

/// The storage of many lists. Each element is an item and the rest of its list. A [`ListHead`] is
/// an index into this storage, plus one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct ListArena<T>(Vec<(T, ListHead)>);

impl<T> Default for ListArena<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy> ListArena<T> {
    pub fn with_capacity(items: usize) -> Self {
        Self(Vec::with_capacity(items))
    }

    /// Puts `item` at the front of `list`.
    pub fn add(&mut self, list: &mut ListHead, item: T) {
        self.0.push((item, *list));
        *list = ListHead(NonZeroU32::new(self.0.len() as u32));
    }

    /// Returns the first item of `list`, and advances `list` past it.
    pub fn next(&self, list: &mut ListHead) -> Option<T> {
        let (item, rest) = self.0[list.0?.get() as usize - 1];
        *list = rest;
        Some(item)
    }

    /// Starts loading the front of `list` into the cache.
    pub fn prefetch(&self, list: ListHead) {
        if let Some(front) = list.0 {
            prefetch(&self.0[front.get() as usize - 1]);
        }
    }

    pub fn iter(&self, mut list: ListHead) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || self.next(&mut list))
    }
}
