//! An array in bounded memory, for questions that keep something for every row of a long run.
//!
//! Items are a few integers each. An array that is too long lies in a file that has no name, and some
//! of its pages are cached.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use rustix::fs::{FallocateFlags, fallocate};
use zerocopy::IntoBytes;

use crate::scratch_dir;

const ITEMS_PER_PAGE: usize = 128;
/// The file's room was set aside and nobody else can reach it, so failing is as fatal as in memory.
const SOUND_DISK: &str = "the disk keeps what was put aside on it";

/// An array of a fixed length.
#[derive(Debug)]
pub struct ExternalVec<const N: usize>(Storage<N>);

#[derive(Debug)]
enum Storage<const N: usize> {
    Held(Vec<[u64; N]>),
    Paged(PagedFile<N>),
}

#[derive(Debug)]
struct PagedFile<const N: usize> {
    file: File,
    /// A page can be only in the slot that its number gives, modulo the number of slots.
    slots: Vec<Mutex<Page<N>>>,
}

#[derive(Debug)]
struct Page<const N: usize> {
    number: usize,
    is_dirty: bool,
    items: [[u64; N]; ITEMS_PER_PAGE],
}

impl<const N: usize> ExternalVec<N> {
    /// So many items of zeros, of which about `max_bytes` at most are in memory.
    pub fn zeroed(len: usize, max_bytes: usize) -> Self {
        let is_long = len > max_bytes / size_of::<[u64; N]>();
        // A full or read-only disk costs memory, but not the answer.
        let paged = is_long.then(|| PagedFile::zeroed(len, max_bytes).ok()).flatten();
        Self(paged.map_or_else(|| Storage::Held(vec![[0; N]; len]), Storage::Paged))
    }

    /// The `items`, of which about `max_bytes` at most are in memory.
    pub fn of(items: impl ExactSizeIterator<Item = [u64; N]>, max_bytes: usize) -> Self {
        let mut all = Self::zeroed(items.len(), max_bytes);
        for (index, item) in items.enumerate() {
            all.set(index, item);
        }
        all
    }

    /// The item at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> [u64; N] {
        match &self.0 {
            Storage::Held(items) => items[index],
            Storage::Paged(file) => file.with_page(index, |page, at| page.items[at]),
        }
    }

    /// Replaces the item at `index`.
    #[inline]
    pub fn set(&mut self, index: usize, item: [u64; N]) {
        match &mut self.0 {
            Storage::Held(items) => items[index] = item,
            Storage::Paged(file) => file.with_page(index, |page, at| {
                page.items[at] = item;
                page.is_dirty = true;
            }),
        }
    }

    /// The first index in `range` whose item is not `is_before`. Those that are must all come first.
    pub fn partition_point(
        &self,
        Range { mut start, mut end }: Range<usize>,
        is_before: impl Fn([u64; N]) -> bool,
    ) -> usize {
        while start < end {
            let middle = start.midpoint(end);
            if is_before(self.get(middle)) { start = middle + 1 } else { end = middle }
        }
        start
    }
}

impl<const N: usize> PagedFile<N> {
    const PAGE_BYTES: usize = ITEMS_PER_PAGE * size_of::<[u64; N]>();

    fn zeroed(len: usize, max_bytes: usize) -> io::Result<Self> {
        let file = tempfile::tempfile_in(scratch_dir())?;
        let bytes = len.div_ceil(ITEMS_PER_PAGE) * Self::PAGE_BYTES;
        fallocate(&file, FallocateFlags::empty(), 0, bytes as u64)?;
        let page = |number| Page { number, is_dirty: false, items: [[0; N]; ITEMS_PER_PAGE] };
        let slots = (0..(max_bytes / Self::PAGE_BYTES).max(1)).map(page).map(Mutex::new).collect();
        Ok(Self { file, slots })
    }

    /// Calls `visit` with the page that has the item at `index`, and with its place there.
    fn with_page<T>(&self, index: usize, visit: impl FnOnce(&mut Page<N>, usize) -> T) -> T {
        let number = index / ITEMS_PER_PAGE;
        let mut page = self.slots[number % self.slots.len()].lock().expect(SOUND_DISK);
        if page.number != number {
            let offset = |number| (number * Self::PAGE_BYTES) as u64;
            if std::mem::take(&mut page.is_dirty) {
                self.file
                    .write_all_at(page.items.as_bytes(), offset(page.number))
                    .expect(SOUND_DISK);
            }
            self.file.read_exact_at(page.items.as_mut_bytes(), offset(number)).expect(SOUND_DISK);
            page.number = number;
        }
        visit(&mut page, index % ITEMS_PER_PAGE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_on_disk_holds_what_one_in_memory_does() {
        const LEN: usize = 10_007;
        let (mut paged, mut plain) = (ExternalVec::<2>::zeroed(LEN, 7_000), vec![[0; 2]; LEN]);
        assert!(matches!(paged.0, Storage::Paged(_)));
        for step in 0..3 * LEN {
            let (written, read) = (step * step % LEN, step * 31 % LEN);
            plain[written] = [step as u64, written as u64];
            paged.set(written, plain[written]);
            assert_eq!(paged.get(read), plain[read]);
        }
    }
}
