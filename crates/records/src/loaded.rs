//! A run's tables in memory, so that all who need them share one reading.

use rayon::prelude::*;

use crate::{Error, NodeRow, Records, Row, Run, memory_for_tables, parallel};

/// A long table may take this much memory for each node of the fabric, and at least so much.
const HELD_BYTES_PER_NODE: usize = 32 << 10;
const MIN_HELD_BYTES: usize = 1536 << 20;
/// Several tables are held at once, with their indexes, so each may take only one part in so many of the memory.
const MEMORY_DIVISOR: u64 = 16;

/// A way to have a table at hand.
pub(crate) trait ReadTable: Sized {
    fn load(run: &Run, max_bytes: usize) -> Result<Self, Error>;

    /// Reads the rows that `load` left on disk, if there are any.
    fn read_through(&self) -> Result<(), Error> {
        Ok(())
    }
}

impl Records {
    /// Reads the tables side by side, but for those that are too long to hold.
    pub fn read(run: &Run) -> Result<Self, Error> {
        let nodes = run.rows::<NodeRow>()?.row_count();
        let wanted = HELD_BYTES_PER_NODE.saturating_mul(nodes).max(MIN_HELD_BYTES);
        Self::read_within(run, wanted.min((memory_for_tables() / MEMORY_DIVISOR) as usize))
    }

    /// Reads the tables side by side. A long one stays on disk if it is over `max_bytes`.
    pub fn read_within(run: &Run, max_bytes: usize) -> Result<Self, Error> {
        let mut records = Self::read_tables(run, max_bytes)?;
        records.messages.set_slices_apart();
        Ok(records)
    }
}

/// All the rows of a table, in the order they were written.
#[derive(Debug)]
pub struct Table<R> {
    /// Row groups are read side by side, and joining them would copy every row.
    pub(crate) groups: Vec<Vec<R>>,
}

impl<R: Row> ReadTable for Table<R> {
    fn load(run: &Run, _: usize) -> Result<Self, Error> {
        run.table()
    }
}

impl<R> From<Vec<Vec<R>>> for Table<R> {
    fn from(groups: Vec<Vec<R>>) -> Self {
        Self { groups }
    }
}

impl<R> Table<R> {
    /// The rows.
    pub fn iter(&self) -> std::iter::Flatten<std::slice::Iter<'_, Vec<R>>> {
        self.groups.iter().flatten()
    }

    /// The rows, a group to a thread.
    pub fn par_iter(&self) -> impl ParallelIterator<Item = &R>
    where
        R: Sync,
    {
        self.groups.par_iter().flatten_iter()
    }

    /// Divides the rows into so many `shards`, side by side. Each shard has its rows in order, in pieces.
    pub fn shards(&self, shards: usize, shard_of: impl Fn(&R) -> usize + Sync) -> Vec<Vec<Vec<&R>>>
    where
        R: Sync,
    {
        let divided = parallel::map(&self.groups, |rows| {
            let mut pieces = vec![Vec::new(); shards];
            rows.iter().for_each(|row| pieces[shard_of(row)].push(row));
            pieces
        });
        let mut all = vec![Vec::new(); shards];
        for pieces in divided {
            all.iter_mut().zip(pieces).for_each(|(shard, piece)| shard.push(piece));
        }
        all
    }

    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.groups.iter().map(Vec::len).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl<'a, R> IntoIterator for &'a Table<R> {
    type Item = &'a R;
    type IntoIter = std::iter::Flatten<std::slice::Iter<'a, Vec<R>>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl Run {
    /// Reads a whole table.
    pub fn table<R: Row>(&self) -> Result<Table<R>, Error> {
        // Readers of one open file would move each other's place in it.
        let read = |group| self.rows::<R>()?.group(group);
        Ok(Table { groups: parallel::try_map(0..self.rows::<R>()?.group_count(), read)? })
    }
}
