//! A priority queue for items that are mostly added in order.

use serde::{Deserialize, Serialize};

use crate::units::Time;

/// A queue that is kept sorted, least item first.
///
/// Most events of a workload are due a fixed time after they are made, so they are added in order.
/// Adding and removing one then takes a few instructions, where a heap would sift it through all levels.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SortedQueue<T> {
    items: Vec<T>,
    /// So many of the first `items` have been removed. They are dropped when their room is needed.
    removed: usize,
}

/// An item that belongs among so many of the greatest is compared with them one by one.
const NEAR_THE_END: usize = 8;

impl<T> Default for SortedQueue<T> {
    fn default() -> Self {
        Self { items: Vec::new(), removed: 0 }
    }
}

impl<T: Ord + Clone> SortedQueue<T> {
    #[inline(always)]
    pub fn add(&mut self, item: T) {
        if self.removed == self.items.len() {
            // This returns to the start of the list, so that fewer cache lines are used.
            self.items.clear();
            self.removed = 0;
        } else if self.items.len() == self.items.capacity() {
            self.make_room();
        }
        if self.items.last().is_none_or(|last| *last <= item) {
            self.items.push(item);
        } else {
            self.insert(item);
        }
    }

    /// Adds `item`, unless the greatest item is equal to it.
    #[inline(always)]
    pub fn add_unless_last(&mut self, item: T) {
        if self.as_slice().last() != Some(&item) {
            self.add(item);
        }
    }

    /// Moves the items to the start of the list, if that frees at least a quarter of it.
    #[inline(never)]
    fn make_room(&mut self) {
        if self.removed * 4 >= self.items.len() {
            self.items.drain(..std::mem::take(&mut self.removed));
        }
    }

    /// Adds an `item` that is less than the greatest.
    #[inline(never)]
    fn insert(&mut self, item: T) {
        let others = self.as_slice();
        if let Some(near) = others.len().checked_sub(NEAR_THE_END)
            && item < others[near]
        {
            let place = others[..near].partition_point(|it| *it <= item);
            if place == 0 && self.removed > 0 {
                self.removed -= 1;
                self.items[self.removed] = item;
            } else {
                self.items.insert(self.removed + place, item);
            }
            return;
        }
        self.items.push(item.clone());
        let items = &mut self.items[self.removed..];
        let mut place = items.len() - 1;
        while place > 0 && item < items[place - 1] {
            items[place] = items[place - 1].clone();
            place -= 1;
        }
        items[place] = item;
    }

    /// Returns the items in order.
    #[inline(always)]
    pub fn as_slice(&self) -> &[T] {
        self.items.get(self.removed..).unwrap_or_default()
    }

    /// Starts loading the least item, or the place for it, into the CPU cache.
    #[inline]
    pub fn prefetch(&self) {
        crate::prefetch::prefetch_start(self.as_slice());
    }

    /// Starts loading all items into the CPU cache, unless they take more than so many `bytes`.
    #[inline]
    pub fn prefetch_all(&self, bytes: usize) {
        crate::prefetch::prefetch_table(self.as_slice(), bytes);
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.items.len() - self.removed
    }

    #[inline(always)]
    pub fn first(&self) -> Option<&T> {
        self.items.get(self.removed)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.as_slice().iter()
    }

    #[inline(always)]
    pub fn pop_first(&mut self) -> Option<T> {
        self.pop_first_if(|_| true)
    }

    /// Removes and returns the least item, if it `is_due`.
    #[inline(always)]
    pub fn pop_first_if(&mut self, is_due: impl FnOnce(&T) -> bool) -> Option<T> {
        let item = self.first().filter(|it| is_due(it))?.clone();
        self.removed += 1;
        Some(item)
    }

    /// Removes and returns the least item that `matches`.
    pub fn remove(&mut self, matches: impl FnMut(&T) -> bool) -> Option<T> {
        let place = self.iter().position(matches)?;
        Some(self.items.remove(self.removed + place))
    }
}

impl<T: Ord + Clone> SortedQueue<(Time, T)> {
    /// Returns the time of the least item, or [`Time::NEVER`].
    #[inline(always)]
    pub fn next_time(&self) -> Time {
        self.first().map_or(Time::NEVER, |it| it.0)
    }

    /// Removes and returns the least item, if it is due by `now`.
    #[inline(always)]
    pub fn take_due(&mut self, now: Time) -> Option<T> {
        self.pop_first_if(|it| it.0 <= now).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn items_come_out_as_they_do_from_a_heap(actions: Vec<Option<u8>>) {
            let (mut queue, mut heap) = (SortedQueue::default(), BinaryHeap::new());
            for action in actions {
                match action {
                    Some(item) => {
                        queue.add(item);
                        heap.push(Reverse(item));
                    }
                    None => prop_assert_eq!(queue.pop_first().map(Reverse), heap.pop()),
                }
            }
            prop_assert!(queue.iter().is_sorted() && queue.len() == heap.len());
        }
    }
}
