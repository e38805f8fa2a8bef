//! A queue whose oldest items need no allocation of their own.

use std::collections::VecDeque;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A queue that holds its first `N` items inline. So they can be prefetched with their owner, even after it has once had more.
#[derive(Debug, Clone)]
#[repr(C)]
pub(super) struct Fifo<T, const N: usize> {
    len: usize,
    #[expect(clippy::box_collection, reason = "it is rare, and must take little room")]
    later: Option<Box<VecDeque<T>>>,
    inline: [T; N],
}

impl<T: Copy + Default, const N: usize> Default for Fifo<T, N> {
    fn default() -> Self {
        Self { len: 0, later: None, inline: [T::default(); N] }
    }
}

impl<T: Copy, const N: usize> Fifo<T, N> {
    #[inline(always)]
    fn get(&self, place: usize) -> Option<&T> {
        match place {
            _ if place >= self.len => None,
            _ if place < N => Some(&self.inline[place]),
            _ => self.later.as_ref()?.get(place - N),
        }
    }

    #[inline]
    pub fn front(&self) -> Option<&T> {
        self.get(0)
    }

    #[inline]
    pub fn back(&self) -> Option<&T> {
        self.get(self.len.wrapping_sub(1))
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..).map_while(|place| self.get(place))
    }

    #[inline]
    pub fn push_back(&mut self, item: T) {
        match self.len {
            place if place < N => self.inline[place] = item,
            _ => self.later.get_or_insert_default().push_back(item),
        }
        self.len += 1;
    }

    /// Removes and returns the first item, if it `is_due`.
    #[inline]
    pub fn pop_front_if(&mut self, is_due: impl FnOnce(&T) -> bool) -> Option<T> {
        let item = *self.front().filter(|it| is_due(it))?;
        self.len -= 1;
        // The items move up, so a short queue touches only its first cache lines.
        for place in (1..N).take_while(|&it| it <= self.len) {
            self.inline[place - 1] = self.inline[place];
        }
        if self.len >= N {
            self.inline[N - 1] = self.later.as_mut()?.pop_front()?;
        }
        Some(item)
    }
}

impl<T: Copy + Serialize, const N: usize> Serialize for Fifo<T, N> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(to)
    }
}

impl<'de, T: Copy + Default + Deserialize<'de>, const N: usize> Deserialize<'de> for Fifo<T, N> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut fifo = Self::default();
        Vec::deserialize(from)?.into_iter().for_each(|item| fifo.push_back(item));
        Ok(fifo)
    }
}

#[cfg(test)]
mod tests {
    use fabric_model::random::Random;

    use super::*;

    #[test]
    fn items_keep_their_order_inline_beyond_that_and_in_a_checkpoint() {
        let (mut fifo, mut plain) = (Fifo::<u32, 3>::default(), VecDeque::new());
        let mut random = Random::new(1, "fifo", 0);
        for item in 0..5000 {
            match random.below(20) {
                0 => fifo = postcard::from_bytes(&postcard::to_stdvec(&fifo).unwrap()).unwrap(),
                1 => assert_eq!(fifo.pop_front_if(|_| false), None),
                2..10 => {
                    fifo.push_back(item);
                    plain.push_back(item);
                }
                _ => assert_eq!(fifo.pop_front_if(|_| true), plain.pop_front()),
            }
            assert!(fifo.iter().eq(&plain));
            assert_eq!((fifo.front(), fifo.back()), (plain.front(), plain.back()));
        }
    }
}
