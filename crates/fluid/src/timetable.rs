//! What a host expects, in order of time.

use fabric_model::prefetch_start;
use serde::{Deserialize, Serialize, Serializer};

use crate::clock::{NEVER, Picos};

/// An item of a [`Timetable`].
pub(crate) trait Timed {
    fn at(&self) -> Picos;

    /// Returns whether this comes after an `other` that was added later.
    fn is_after(&self, other: &Self) -> bool;
}

/// A list whose new items belong near its end. The items that have been taken stay in their places until room is needed, so
/// that each can be read without being moved.
#[derive(Debug, Clone, Deserialize)]
#[serde(from = "Vec<T>", bound = "T: Timed + Deserialize<'de>")]
pub(crate) struct Timetable<T> {
    items: Vec<T>,
    taken: usize,
    /// The time of the first item that has not been taken.
    next_time: Picos,
}

impl<T> Default for Timetable<T> {
    fn default() -> Self {
        Self { items: Vec::new(), taken: 0, next_time: NEVER }
    }
}

impl<T: Timed> From<Vec<T>> for Timetable<T> {
    fn from(items: Vec<T>) -> Self {
        Self { next_time: items.first().map_or(NEVER, T::at), items, taken: 0 }
    }
}

impl<T: Timed + Serialize> Serialize for Timetable<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<T: Timed> Timetable<T> {
    #[inline(always)]
    pub fn add(&mut self, new: T) {
        if self.items.len() == self.items.capacity() {
            self.make_room();
        }
        self.next_time = self.next_time.min(new.at());
        let later = self.iter().rev().take_while(|it| it.is_after(&new)).count();
        self.items.insert(self.items.len() - later, new);
    }

    /// Moves the items to the start of the list, if that frees at least half of it.
    #[inline(never)]
    fn make_room(&mut self) {
        if self.taken * 2 >= self.items.len() {
            self.items.drain(..std::mem::take(&mut self.taken));
        }
    }

    #[inline(always)]
    pub fn next_time(&self) -> Picos {
        self.next_time
    }

    /// Takes the first item, which there must be.
    #[inline(always)]
    pub fn take(&mut self) -> &T {
        self.taken += 1;
        self.next_time = self.items.get(self.taken).map_or(NEVER, T::at);
        &self.items[self.taken - 1]
    }

    #[inline(always)]
    pub fn iter(&self) -> std::slice::Iter<'_, T> {
        self.items[self.taken..].iter()
    }

    #[inline(always)]
    pub fn before(&self, until: Picos) -> impl Iterator<Item = &T> {
        let items = if self.next_time < until { &self.items[self.taken..] } else { &[] };
        items.iter().take_while(move |it| it.at() < until)
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&T) -> bool) {
        self.items.drain(..std::mem::take(&mut self.taken));
        self.items.retain(is_kept);
        self.next_time = self.items.first().map_or(NEVER, T::at);
    }

    /// Starts loading the first `COUNT` items, if any is due before `until`.
    #[inline(always)]
    pub fn prefetch_first<const COUNT: usize>(&self, until: Picos) {
        if self.next_time < until {
            let items = &self.items[self.taken..];
            for index in (0..COUNT).step_by((64 / size_of::<T>()).max(1)) {
                prefetch_start(&items[index.min(items.len() - 1)..]);
            }
        }
    }

    /// Starts loading the last items and the place of the next.
    #[inline(always)]
    pub fn prefetch_end(&self) {
        let near = |count: usize| &self.items[self.items.len().saturating_sub(count)..];
        prefetch_start(near(0));
        prefetch_start(near(64 / size_of::<T>()));
        prefetch_start(near(128 / size_of::<T>()));
    }
}
