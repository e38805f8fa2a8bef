//! A queue that takes three words, so that the two of a port's priority share a cache line with the rest of
//! its state. Its size is a power of two, which makes a turn of the round robin about half as costly as in a
//! `VecDeque`.

use serde::{Deserialize, Serialize};

/// A first-in, first-out queue. A free slot owns nothing.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Ring<T> {
    slots: Box<[T]>,
    /// How many items have been removed and added in all, modulo 2³².
    head: u32,
    tail: u32,
}

impl<T: Default> Ring<T> {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.tail.wrapping_sub(self.head) as usize
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.head == self.tail
    }

    #[inline(always)]
    fn index_of(&self, count: u32) -> usize {
        count as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline(always)]
    pub fn push(&mut self, item: T) {
        if self.len() == self.slots.len() {
            self.grow();
        }
        let index = self.index_of(self.tail);
        // Forgetting what was there saves checking that it owns nothing.
        std::mem::forget(std::mem::replace(&mut self.slots[index], item));
        self.tail = self.tail.wrapping_add(1);
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<T> {
        if self.is_empty() {
            return None;
        }
        let index = self.index_of(self.head);
        self.head = self.head.wrapping_add(1);
        Some(std::mem::take(&mut self.slots[index]))
    }

    /// Passes the first item to `turn`, and moves it to the back if that returns true, until it returns false. `turn`
    /// is also given the item so many places `ahead`, if there is one. The queue must not be empty.
    #[inline(always)]
    pub fn take_turns(&mut self, ahead: usize, mut turn: impl FnMut(T, Option<T>) -> bool)
    where
        T: Copy,
    {
        let (len, mut head) = (self.len(), self.head as usize);
        let slots = &mut self.slots[..];
        assert!(len > 0 && !slots.is_empty());
        let mask = slots.len() - 1;
        while let item = slots[head & mask]
            && turn(item, (ahead < len).then(|| slots[(head + ahead) & mask]))
        {
            slots[(head + len) & mask] = item;
            head += 1;
        }
        (self.head, self.tail) = (head as u32, (head + len) as u32);
    }

    /// Returns the item that has so many `others` before it.
    #[inline(always)]
    pub fn get(&self, others: usize) -> Option<&T> {
        let index = self.index_of(self.head.wrapping_add(others as u32));
        self.slots.get(index).filter(|_| others < self.len())
    }

    /// Removes all items, first to last.
    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.pop())
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        for _ in 0..self.len() {
            if let Some(item) = self.pop().filter(&keep) {
                self.push(item);
            }
        }
    }

    /// Starts loading the first slot into the CPU cache.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.slots
            .get(self.index_of(self.head)..)
            .filter(|it| !it.is_empty())
            .map(crate::prefetch::prefetch_start);
    }

    #[cold]
    fn grow(&mut self) {
        let (len, size) = (self.len(), (self.slots.len() * 2).max(4));
        let items = self.drain().chain(std::iter::repeat_with(T::default));
        self.slots = items.take(size).collect();
        (self.head, self.tail) = (0, len.try_into().expect("no memory holds 2³² items"));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_holds_what_an_ordinary_queue_would(
            start in prop_oneof![Just(0), Just(u32::MAX - 2)],
            steps in prop::collection::vec(0..40u8, 0..200),
        ) {
            let mut ring = Ring { slots: vec![0; 4].into(), head: start, tail: start };
            let mut expected = VecDeque::new();
            for step in steps {
                match step {
                    0 => {
                        ring.retain(|it| it % 2 == 0);
                        expected.retain(|it| it % 2 == 0);
                    }
                    1..5 if !expected.is_empty() => {
                        let mut turns = 0..step;
                        ring.take_turns(1, |first, second| {
                            assert_eq!((first, second), (expected[0], expected.get(1).copied()));
                            turns.next().inspect(|_| expected.rotate_left(1)).is_some()
                        });
                    }
                    1..15 => prop_assert_eq!(ring.pop(), expected.pop_front()),
                    _ => {
                        ring.push(step);
                        expected.push_back(step);
                    }
                }
                prop_assert_eq!((ring.len(), ring.get(2)), (expected.len(), expected.get(2)));
            }
            prop_assert_eq!(VecDeque::from_iter(ring.drain()), expected);
        }
    }
}
