//! Sorting in bounded memory, for questions that need something of every row of a long run.
//!
//! Items are a few integers each, and are compared from the first. Once there are too many, they are
//! sorted and put aside as a batch, in a file that has no name. Reading merges the batches.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use rayon::prelude::*;
use zerocopy::IntoBytes;

use crate::scratch_dir;

const MAX_DEFAULT_BYTES: usize = 4 << 20;
/// However many batches there are, each is read at least so many items at a time.
const MIN_ITEMS_PER_READ: usize = 64;
const UNPOISONED: &str = "reading and writing a batch does not panic";

/// Items that are yet to be sorted.
#[derive(Clone, Debug)]
pub struct ExternalSorter<const N: usize> {
    held: Vec<[u64; N]>,
    max_held: usize,
    batches: Vec<Batch>,
}

/// The items of a [`ExternalSorter`], smallest first.
#[derive(Clone, Debug, Default)]
pub struct Sorted<const N: usize>(ExternalSorter<N>);

/// Sorted items in a file. All of a sorter's batches share one, and so do its clones.
#[derive(Clone, Debug)]
struct Batch {
    file: Arc<Mutex<File>>,
    offset: u64,
    len: usize,
}

impl<const N: usize> Default for ExternalSorter<N> {
    fn default() -> Self {
        Self::within(MAX_DEFAULT_BYTES)
    }
}

impl<const N: usize> ExternalSorter<N> {
    /// An empty sorter that holds no more than `max_bytes` in memory.
    pub fn within(max_bytes: usize) -> Self {
        let max_held = (max_bytes / size_of::<[u64; N]>()).max(1);
        Self { held: Vec::new(), max_held, batches: Vec::new() }
    }

    /// An empty sorter for a command that streams a run's tables, and has only a few sorters at a time.
    pub fn for_export() -> Self {
        Self::within((crate::memory_for_tables() / 16).min(256 << 20) as usize)
    }

    /// An empty sorter like this, ready for so many items. A list that had to grow would touch twice the memory.
    pub fn with_room_for(mut self, count: usize) -> Self {
        self.held.reserve_exact(count.min(self.max_held));
        self
    }

    /// Adds an item.
    pub fn push(&mut self, item: [u64; N]) {
        if self.held.len() >= self.max_held && self.spill().is_err() {
            // A full or read-only disk costs memory, but not the answer.
            self.max_held = usize::MAX;
        }
        self.held.push(item);
    }

    /// Puts the items in order.
    pub fn sort(mut self) -> Sorted<N> {
        self.held.par_sort_unstable_by(compare);
        Sorted(self)
    }

    #[cold]
    fn spill(&mut self) -> io::Result<()> {
        let file = match self.batches.last() {
            Some(batch) => batch.file.clone(),
            None => Arc::new(Mutex::new(tempfile::tempfile_in(scratch_dir())?)),
        };
        // On this thread alone. One that waits for others takes up their work, with its memory.
        self.held.sort_unstable_by(compare);
        let mut locked = file.lock().expect(UNPOISONED);
        let offset = locked.seek(SeekFrom::End(0))?;
        locked.write_all(self.held.as_bytes())?;
        drop(locked);
        self.batches.push(Batch { file, offset, len: self.held.len() });
        self.held.clear();
        Ok(())
    }
}

/// The same as `Ord::cmp`, which for arrays is a loop in a function of its own.
#[inline(always)]
fn compare<const N: usize>(a: &[u64; N], b: &[u64; N]) -> Ordering {
    let differing = (0..N - 1).find(|&at| a[at] != b[at]).unwrap_or(N - 1);
    a[differing].cmp(&b[differing])
}

impl<const N: usize> Extend<[u64; N]> for ExternalSorter<N> {
    fn extend<I: IntoIterator<Item = [u64; N]>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

impl<const N: usize> Sorted<N> {
    /// How many items there are.
    pub fn len(&self) -> usize {
        self.0.held.len() + self.0.batches.iter().map(|batch| batch.len).sum::<usize>()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The items, smallest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = [u64; N]> {
        let ExternalSorter { held, batches, .. } = &self.0;
        let share = batches.first().map_or(0, |batch| batch.len / batches.len());
        let per_read = share.max(MIN_ITEMS_PER_READ);
        let start = |items, batch| Reader { items, next: 0, batch, unread_from: 0, per_read };
        let readers = batches.iter().map(|batch| start(Cow::Borrowed(&[][..]), Some(batch)));
        let mut merged = readers.chain([start(Cow::Borrowed(held), None)]).kmerge();
        (0..self.len()).map(move |_| merged.next().expect("they were counted"))
    }

    /// How many items are no greater than `bound`.
    pub fn count_up_to(&self, bound: [u64; N]) -> usize {
        let in_batch = |batch: &Batch| {
            let (mut low, mut high) = (0, batch.len);
            while low < high {
                let middle = low.midpoint(high);
                if batch.read(middle, 1)[0] <= bound { low = middle + 1 } else { high = middle }
            }
            low
        };
        let held = self.0.held.partition_point(|item| *item <= bound);
        held + self.0.batches.iter().map(in_batch).sum::<usize>()
    }

    /// The sorter again, to add more to.
    pub fn reopen(self) -> ExternalSorter<N> {
        self.0
    }
}

impl<const N: usize> PartialEq for Sorted<N> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<const N: usize> BorshSerialize for Sorted<N> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.len().serialize(writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<const N: usize> BorshDeserialize for Sorted<N> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut sorter = ExternalSorter::default();
        for _ in 0..usize::deserialize_reader(reader)? {
            sorter.push(<[u64; N]>::deserialize_reader(reader)?);
        }
        Ok(sorter.sort())
    }
}

impl Batch {
    /// Up to `count` items. Nobody else can reach the file, so failing is as fatal as in memory.
    fn read<const N: usize>(&self, first: usize, count: usize) -> Vec<[u64; N]> {
        let mut items = vec![[0; N]; count.min(self.len - first)];
        let offset = self.offset + (first * size_of::<[u64; N]>()) as u64;
        let read = self.file.lock().expect(UNPOISONED).read_exact_at(items.as_mut_bytes(), offset);
        read.expect("the disk gives back what was put aside for sorting");
        items
    }
}

/// Goes through `items`, and then through the rest of a `batch`.
struct Reader<'a, const N: usize> {
    items: Cow<'a, [[u64; N]]>,
    next: usize,
    batch: Option<&'a Batch>,
    unread_from: usize,
    per_read: usize,
}

impl<const N: usize> Iterator for Reader<'_, N> {
    type Item = [u64; N];

    fn next(&mut self) -> Option<[u64; N]> {
        if self.next == self.items.len() {
            self.items = self.batch?.read(self.unread_from, self.per_read).into();
            (self.next, self.unread_from) = (0, self.unread_from + self.items.len());
        }
        let item = *self.items.get(self.next)?;
        self.next += 1;
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scrambled(count: u64) -> impl Iterator<Item = [u64; 2]> {
        (0..count).map(|k| [k * 7_919 % 101, k * 31 % 17])
    }

    #[test]
    fn a_sorter_that_outgrows_its_memory_still_sorts() {
        for count in [0, 1, 200, 201, 10_000] {
            let mut sorter = ExternalSorter::within(200 * 16);
            sorter.extend(scrambled(count));
            assert!(sorter.held.len() <= 200);
            let (sorted, expected) = (sorter.sort(), Vec::from_iter(scrambled(count).sorted()));

            assert_eq!(Vec::from_iter(sorted.iter()), expected);
            for bound in [[0, 0], [50, 8], [200, 0]] {
                assert_eq!(sorted.count_up_to(bound), expected.partition_point(|it| *it <= bound));
            }
        }
    }

    #[test]
    fn a_sorter_whose_disk_fails_keeps_the_rest_in_memory() {
        let (mut items, mut sorter) = (scrambled(1_000), ExternalSorter::within(160));
        sorter.extend(items.by_ref().take(55));
        // From now on its file can be read, but not written.
        let copy = tempfile::NamedTempFile::new().unwrap();
        let mut file = sorter.batches[0].file.lock().unwrap();
        file.rewind().and_then(|()| io::copy(&mut *file, &mut copy.as_file())).unwrap();
        *file = File::open(copy.path()).unwrap();
        drop(file);
        sorter.extend(items);

        assert_eq!((sorter.batches.len(), sorter.held.len()), (5, 950));
        assert!(sorter.sort().iter().eq(scrambled(1_000).sorted()));
    }

    #[test]
    fn a_clone_does_not_see_what_its_original_is_given() {
        let mut original = ExternalSorter::within(160);
        original.extend(scrambled(55));
        let mut clone = original.clone();
        original.extend([[1_000, 0]; 30]);
        clone.extend([[2_000, 0]; 30]);

        assert!(original.sort().iter().eq(scrambled(55).sorted().chain([[1_000, 0]; 30])));
        assert!(clone.sort().iter().eq(scrambled(55).sorted().chain([[2_000, 0]; 30])));
    }
}
