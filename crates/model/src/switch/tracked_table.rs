//! One value for each port and priority, with a list of those that are in use.
//!
//! A large switch has over a thousand queues and as many PGs, and most are empty. The list lets the
//! invariant check at a barrier skip those.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PortPriority, PortPriorityTable};
use crate::ids::{PortId, Priority};
use crate::invariants::Checked;
use crate::prefetch::prefetch;

/// A check prefetches the cell that it will come to after so many others.
const PREFETCH_AHEAD: usize = 16;

/// Indexing mutably puts a cell on the list, and only [`Self::check_in_use`] takes one off. So a cell
/// that is not listed was found to be empty, and has not changed since.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct TrackedTable<T> {
    cells: PortPriorityTable<T>,
    in_use: Vec<PortPriority>,
}

/// A cell that has room for the table's flag, which saves a look at another cache line.
pub(super) trait Tracked: Clone {
    /// Whether the cell is in the list of those in use. It must be false in a new cell.
    fn is_listed(&mut self) -> &mut bool;
}

impl<T> TrackedTable<T> {
    pub fn new(cells: PortPriorityTable<T>) -> Self {
        Self { cells, in_use: Vec::new() }
    }
}

impl<T: Tracked> TrackedTable<T> {
    /// Whether the table has a cell for every priority of so many `ports`.
    pub fn is_for(&self, ports: usize) -> bool {
        self.cells.is_for(ports)
    }

    /// Lists the cells that may be in use, in no particular order.
    pub fn in_use(&self) -> &[PortPriority] {
        &self.in_use
    }

    /// Where a cell is among all the cells.
    pub fn position(&self, cell_id: PortPriority) -> usize {
        self.cells.position(cell_id)
    }

    /// A cell that holds a packet, and so is listed already. Leaving out the test makes departures
    /// cheaper. A departure from any other cell would take its count of bytes below zero.
    #[inline(always)]
    pub fn occupied(&mut self, cell_id: PortPriority) -> &mut T {
        &mut self.cells[cell_id]
    }

    /// Returns the cells of a `priority` for so many `ports`. The caller must list any that it changes, unless that is
    /// [occupied](Self::occupied).
    #[inline(always)]
    pub fn row(&mut self, priority: Priority, ports: usize) -> (&mut [T], Listing<'_>) {
        (self.cells.row(priority, ports), Listing { priority, in_use: &mut self.in_use })
    }

    /// Calls `check` on each cell that has changed since the last call, or was in use then. `check`
    /// says whether the cell is still in use, and may tidy it.
    #[inline(always)]
    pub fn check_in_use(
        &mut self,
        mut check: impl FnMut(PortPriority, &mut T) -> Result<bool, String>,
    ) -> Checked {
        self.in_use.iter().rev().take(PREFETCH_AHEAD).for_each(|&it| prefetch(&self.cells[it]));
        for index in (0..self.in_use.len()).rev() {
            if let Some(&coming) = self.in_use.get(index.wrapping_sub(PREFETCH_AHEAD)) {
                prefetch(&self.cells[coming]);
            }
            let cell_id = self.in_use[index];
            let cell = match self.cells.has_row(cell_id.1) {
                true => &mut self.cells[cell_id],
                // Checking a copy keeps the row from being allocated.
                false => &mut self.cells[cell_id].clone(),
            };
            if check(cell_id, cell)? {
                *self.cells[cell_id].is_listed() = true;
            } else {
                *cell.is_listed() = false;
                self.in_use.swap_remove(index);
            }
        }
        Ok(())
    }

    /// Makes [`Self::check_in_use`], which must follow at once, look at every cell.
    pub fn list_all(&mut self) {
        self.in_use = self.cells.cell_ids().collect();
    }
}

impl<T> Index<PortPriority> for TrackedTable<T> {
    type Output = T;

    fn index(&self, cell_id: PortPriority) -> &T {
        &self.cells[cell_id]
    }
}

impl<T: Tracked> IndexMut<PortPriority> for TrackedTable<T> {
    #[inline(always)]
    fn index_mut(&mut self, cell_id: PortPriority) -> &mut T {
        let cell = &mut self.cells[cell_id];
        Listing { priority: cell_id.1, in_use: &mut self.in_use }.list(cell_id.0, cell);
        cell
    }
}

/// Puts the cells of one priority on their table's list.
pub(super) struct Listing<'a> {
    priority: Priority,
    in_use: &'a mut Vec<PortPriority>,
}

impl Listing<'_> {
    /// Lists the `cell` of a `port`, unless it is listed.
    #[inline(always)]
    pub fn list(&mut self, port: PortId, cell: &mut impl Tracked) {
        if !*cell.is_listed() {
            list(cell, (port, self.priority), self.in_use);
        }
    }
}

#[cold]
#[inline(never)]
fn list(cell: &mut impl Tracked, cell_id: PortPriority, in_use: &mut Vec<PortPriority>) {
    *cell.is_listed() = true;
    in_use.push(cell_id);
}
