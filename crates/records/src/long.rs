//! Tables that grow with every message or every microsecond. A long run's would not fit in memory.

use std::borrow::Cow;

use rayon::prelude::*;

use crate::loaded::ReadTable;
use crate::{Error, ExternalSorter, MessageRow, Row, Run, Table};

/// A sorter may take one part in so many of what a table may, for a table that is held and one that
/// is not. A dozen are made at once, and a short run's should not need the disk.
const SORTER_MEMORY_DIVISOR_HELD: usize = 4;
const SORTER_MEMORY_DIVISOR_STREAMED: usize = 32;

/// A table that is held in memory if it is short, and otherwise read again for each pass.
#[derive(Debug)]
pub struct LongTable<R> {
    run: Run,
    held: Option<Table<R>>,
    row_count: usize,
    group_count: usize,
    max_bytes: usize,
}

impl<R: Row> ReadTable for LongTable<R> {
    fn load(run: &Run, max_bytes: usize) -> Result<Self, Error> {
        if run.predates_table::<R>() {
            let held = Some(Table::from(Vec::new()));
            return Ok(Self { run: run.clone(), held, row_count: 0, group_count: 0, max_bytes });
        }
        let rows = run.rows::<R>()?;
        let (row_count, group_count) = (rows.row_count(), rows.group_count());
        // Once the messages must be streamed, holding the other tables would save little time.
        let is_short = run.summary.messages.total <= (max_bytes / size_of::<MessageRow>()) as u64;
        let fits = row_count <= max_bytes / size_of::<R>();
        let held = (is_short && fits).then(|| run.table()).transpose()?;
        Ok(Self { run: run.clone(), held, row_count, group_count, max_bytes })
    }

    fn read_through(&self) -> Result<(), Error> {
        (0..self.group_count).into_par_iter().try_for_each(|index| self.group(index).map(drop))
    }
}

impl<R: Row> LongTable<R> {
    /// The error for a table that does not agree with the rest of its run.
    pub fn inconsistency(&self, problem: String) -> Error {
        Error::Read(crate::folder::table_path(&self.run.dir, R::TABLE), problem.into())
    }

    /// All of it, if it is in memory.
    pub fn held(&self) -> Option<&Table<R>> {
        self.held.as_ref()
    }

    /// An empty sorter, for sorting something of each row.
    pub fn sorter<const N: usize>(&self) -> ExternalSorter<N> {
        let parts =
            self.held().map_or(SORTER_MEMORY_DIVISOR_STREAMED, |_| SORTER_MEMORY_DIVISOR_HELD);
        ExternalSorter::within(self.max_bytes / parts)
    }

    /// How much of it may be in memory.
    pub fn max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// How many rows its file says that it has.
    pub fn len(&self) -> usize {
        self.row_count
    }

    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    /// How many groups its rows come in.
    pub fn group_count(&self) -> usize {
        self.group_count
    }

    /// The rows of one group.
    pub fn group(&self, index: usize) -> Result<Cow<'_, [R]>, Error> {
        match &self.held {
            Some(table) => Ok(Cow::Borrowed(&table.groups[index])),
            None => self.run.rows::<R>()?.group(index).map(Cow::Owned),
        }
    }

    /// Goes through the rows in the order they were written.
    pub fn for_each(&self, mut visit: impl FnMut(&R)) -> Result<(), Error> {
        for at in 0..self.group_count {
            self.group(at)?.iter().for_each(&mut visit);
        }
        Ok(())
    }

    /// A place before the first row, for going through two tables together.
    pub fn start(&self) -> TableCursor<'_, R> {
        TableCursor { table: self, next_group: 0, group: Cow::Borrowed(&[]), next_row: 0 }
    }
}

/// A place in a [`LongTable`].
pub struct TableCursor<'a, R: Row> {
    table: &'a LongTable<R>,
    next_group: usize,
    group: Cow<'a, [R]>,
    next_row: usize,
}

impl<R: Row> TableCursor<'_, R> {
    /// Moves past the next row, if there is one and it `is_wanted`.
    pub fn next_if(&mut self, is_wanted: impl FnOnce(&R) -> bool) -> Result<Option<&R>, Error> {
        while self.next_row == self.group.len() && self.next_group < self.table.group_count {
            (self.group, self.next_row) = (self.table.group(self.next_group)?, 0);
            self.next_group += 1;
        }
        let row = self.group.get(self.next_row).filter(|row| is_wanted(row));
        self.next_row += usize::from(row.is_some());
        Ok(row)
    }
}
