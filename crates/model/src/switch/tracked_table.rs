//! One value for each port and priority, with a list of those that are in use.
//!
//! A large switch has over a thousand queues and as many PGs, and most are empty. The list lets the
//! invariant check at a barrier skip those.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use super::port_priority_table::{PortPriority, PortPriorityTable};
use crate::ids::Priority;
use crate::invariants::Checked;

/// Indexing mutably puts a cell on the list, and only [`Self::check_in_use`] takes one off. So a cell
/// that is not listed was found to be empty, and has not changed since.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct TrackedTable<T> {
    cells: PortPriorityTable<T>,
    in_use: Vec<PortPriority>,
    /// For each position in `cells`, whether it is in that list.
    is_listed: Vec<bool>,
}

impl<T: Clone> TrackedTable<T> {
    /// Gives every priority of each port that port's value.
    pub fn new(by_port: Vec<T>) -> Self {
        let is_listed = vec![false; by_port.len() * Priority::CLASSES];
        Self { cells: PortPriorityTable::new(by_port), in_use: Vec::new(), is_listed }
    }
}

impl<T> TrackedTable<T> {
    /// Starts loading every port's value for `priority` into the cache.
    pub fn prefetch(&self, priority: Priority) {
        self.cells.prefetch(priority);
        let ports = self.is_listed.len() / Priority::CLASSES;
        crate::prefetch(&self.is_listed[priority.index() * ports..][..ports]);
    }

    /// Whether the table has a cell for every priority of so many `ports`.
    pub fn is_for(&self, ports: usize) -> bool {
        self.cells.is_for(ports)
    }

    /// A cell that holds a packet, and so is listed already. Leaving out the test makes departures
    /// cheaper. A departure from any other cell would take its count of bytes below zero.
    #[inline(always)]
    pub fn occupied(&mut self, cell_id: PortPriority) -> &mut T {
        &mut self.cells[cell_id]
    }

    /// Calls `check` on each cell that has changed since the last call, or was in use then. `check`
    /// says whether the cell is still in use.
    #[inline(always)]
    pub fn check_in_use(
        &mut self,
        mut check: impl FnMut(PortPriority, &T) -> Result<bool, String>,
    ) -> Checked {
        for index in (0..self.in_use.len()).rev() {
            let cell_id = self.in_use[index];
            if !check(cell_id, &self.cells[cell_id])? {
                self.is_listed[self.cells.position(cell_id)] = false;
                self.in_use.swap_remove(index);
            }
        }
        Ok(())
    }

    /// Makes the next [`Self::check_in_use`] look at every cell.
    pub fn list_all(&mut self) {
        self.in_use = self.cells.cell_ids().collect();
        self.is_listed = vec![true; self.in_use.len()];
    }

    #[inline(never)]
    fn list(&mut self, cell_id: PortPriority) {
        self.is_listed[self.cells.position(cell_id)] = true;
        self.in_use.push(cell_id);
    }
}

impl<T> Index<PortPriority> for TrackedTable<T> {
    type Output = T;

    fn index(&self, cell_id: PortPriority) -> &T {
        &self.cells[cell_id]
    }
}

impl<T> IndexMut<PortPriority> for TrackedTable<T> {
    #[inline(always)]
    fn index_mut(&mut self, cell_id: PortPriority) -> &mut T {
        if !self.is_listed[self.cells.position(cell_id)] {
            self.list(cell_id);
        }
        &mut self.cells[cell_id]
    }
}
