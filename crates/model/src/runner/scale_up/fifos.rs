//! First-in, first-out queues that share one allocation.
//!
//! A GPU has dozens of connections, and few messages under way. A ring buffer for each connection would
//! spread those over far more memory than the cache holds. Here the slot that was freed last is used first.

use serde::{Deserialize, Serialize};

/// The storage of many queues.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Fifos<T> {
    /// Each item, with the index of the next slot of its queue or of the free list.
    slots: Vec<(T, u32)>,
    /// It is the length of `slots` if none is free.
    first_free: u32,
}

/// Refers to one queue in [`Fifos`]. The default is an empty one.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Fifo {
    front: u32,
    back: u32,
    len: u32,
}

impl Fifo {
    pub fn len(self) -> u32 {
        self.len
    }

    pub fn is_empty(self) -> bool {
        self.len == 0
    }
}

impl<T> Default for Fifos<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), first_free: 0 }
    }
}

impl<T> Fifos<T> {
    /// Starts loading all slots into the CPU cache, unless they take more than so many `bytes`.
    pub fn prefetch_all(&self, bytes: usize) {
        crate::prefetch::prefetch_table(&self.slots, bytes);
    }

    #[inline]
    pub fn push(&mut self, fifo: &mut Fifo, item: T) {
        let index = self.first_free;
        if let Some(slot) = self.slots.get_mut(index as usize) {
            self.first_free = slot.1;
            slot.0 = item;
        } else {
            self.slots.push((item, 0));
            self.first_free += 1;
        }
        self.link(fifo, index);
    }

    /// Removes the oldest item of `fifo`, and returns it. It is dropped only when its slot is used again.
    #[inline]
    pub fn pop(&mut self, fifo: &mut Fifo) -> Option<&mut T> {
        let index = self.unlink(fifo)?;
        let (item, next) = &mut self.slots[index as usize];
        *next = std::mem::replace(&mut self.first_free, index);
        Some(item)
    }

    /// Moves the oldest item `from` one queue, if that has any, `to` the end of another.
    #[inline]
    pub fn transfer(&mut self, from: &mut Fifo, to: &mut Fifo) {
        if let Some(index) = self.unlink(from) {
            self.link(to, index);
        }
    }

    #[inline]
    pub fn oldest(&self, fifo: Fifo) -> Option<&T> {
        (!fifo.is_empty()).then(|| &self.slots[fifo.front as usize].0)
    }

    #[inline]
    pub fn newest_mut(&mut self, fifo: Fifo) -> Option<&mut T> {
        (!fifo.is_empty()).then(|| &mut self.slots[fifo.back as usize].0)
    }

    /// Iterates over the items of `fifo`, oldest first. It ends even if the links are corrupt.
    pub fn iter(&self, fifo: Fifo) -> impl Iterator<Item = &T> {
        let slot = |index: u32| self.slots.get(index as usize);
        let slots = std::iter::successors(slot(fifo.front), move |&&(_, next)| slot(next));
        slots.take(self.slots.len().min(fifo.len as usize)).map(|(item, _)| item)
    }

    #[inline]
    fn link(&mut self, fifo: &mut Fifo, index: u32) {
        if fifo.is_empty() {
            fifo.front = index;
        } else {
            self.slots[fifo.back as usize].1 = index;
        }
        fifo.back = index;
        fifo.len += 1;
    }

    #[inline]
    fn unlink(&self, fifo: &mut Fifo) -> Option<u32> {
        fifo.len = fifo.len.checked_sub(1)?;
        // The slot of an only item need not be in the cache.
        let next = if fifo.is_empty() { 0 } else { self.slots[fifo.front as usize].1 };
        Some(std::mem::replace(&mut fifo.front, next))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::random::Random;

    #[test]
    fn queues_keep_their_order_and_take_no_more_slots_than_they_ever_had_items() {
        let mut random = Random::new(1, "test", 0);
        let (mut fifos, mut queues) = (Fifos::default(), [Fifo::default(); 3]);
        let mut expected = [const { VecDeque::new() }; 3];
        let mut most = 0;
        for item in 0..2_000 {
            let one = random.below(3);
            let other = (one + 1) % 3;
            match random.below(3) {
                0 => {
                    fifos.push(&mut queues[one], item);
                    expected[one].push_back(item);
                }
                1 => assert_eq!(fifos.pop(&mut queues[one]).copied(), expected[one].pop_front()),
                _ => {
                    let [from, to] = queues.get_disjoint_mut([one, other]).unwrap();
                    fifos.transfer(from, to);
                    let moved = expected[one].pop_front();
                    expected[other].extend(moved);
                }
            }
            assert!(queues.iter().zip(&expected).all(|(&fifo, items)| fifos.iter(fifo).eq(items)));
            most = most.max(expected.iter().map(VecDeque::len).sum());
        }
        assert_eq!(fifos.slots.len(), most);
    }
}
