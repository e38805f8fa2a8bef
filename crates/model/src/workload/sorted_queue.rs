//! A priority queue for items that are mostly added in order.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// A queue that is kept sorted, least item first.
///
/// Most events of a workload are due a fixed time after they are made, so they are added in order.
/// Adding and removing one then takes a few instructions, where a heap would sift it through all levels.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SortedQueue<T>(VecDeque<T>);

impl<T> Default for SortedQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Ord> SortedQueue<T> {
    #[inline(always)]
    pub fn add(&mut self, item: T) {
        match self.0.back() {
            Some(last) if item < *last => self.insert(item),
            Some(_) => self.0.push_back(item),
            None => {
                // This returns to the start of the ring buffer, so that fewer cache lines are used.
                self.0.clear();
                self.0.push_back(item);
            }
        }
    }

    /// Adds `item`, unless the greatest item is equal to it.
    #[inline]
    pub fn add_unless_last(&mut self, item: T) {
        if self.0.back() != Some(&item) {
            self.add(item);
        }
    }

    #[inline(never)]
    fn insert(&mut self, item: T) {
        if item < self.0[0] {
            self.0.push_front(item);
        } else {
            self.0.insert(self.0.partition_point(|other| *other <= item), item);
        }
    }

    /// Starts loading the least item, or the place for it, into the CPU cache.
    #[inline]
    pub fn prefetch(&self) {
        crate::prefetch::prefetch_start(self.0.as_slices().0);
    }

    /// Starts loading all items into the CPU cache, unless they take more than so many `bytes`.
    #[inline]
    pub fn prefetch_all(&self, bytes: usize) {
        let (front, back) = self.0.as_slices();
        [front, back].into_iter().for_each(|items| crate::prefetch::prefetch_table(items, bytes));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn first(&self) -> Option<&T> {
        self.0.front()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    pub fn pop_first(&mut self) -> Option<T> {
        self.0.pop_front()
    }

    /// Removes and returns the least item, if it `is_due`.
    #[inline]
    pub fn pop_first_if(&mut self, is_due: impl FnOnce(&T) -> bool) -> Option<T> {
        self.0.pop_front_if(|item| is_due(item))
    }

    /// Removes and returns the least item that `matches`.
    pub fn remove(&mut self, matches: impl FnMut(&T) -> bool) -> Option<T> {
        self.0.remove(self.0.iter().position(matches)?)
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
