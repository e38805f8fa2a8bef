//! One value for each port and priority.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::ids::{PortId, Priority, PrioritySet};
use crate::invariants::Checked;

/// A port and a priority: an egress queue, or an ingress account.
pub(super) type Lane = (PortId, Priority);

/// Stored priority by priority, so that the one or two in use lie close together.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Grid<T> {
    ports: usize,
    cells: Vec<T>,
    /// The cells that may be in use. Indexing mutably lists a cell and only
    /// [`Self::check_in_use`] takes one off, so the invariant check can skip all the others.
    in_use: Vec<Lane>,
    /// For each cell, whether it is in that list.
    is_listed: Vec<bool>,
}

impl<T: Clone> Grid<T> {
    /// Gives every priority of each port that port's value.
    pub fn new(by_port: Vec<T>) -> Self {
        let ports = by_port.len();
        let cells = by_port.into_iter().cycle().take(ports * Priority::CLASSES).collect();
        Self { ports, cells, in_use: Vec::new(), is_listed: vec![false; ports * Priority::CLASSES] }
    }
}

impl<T> Grid<T> {
    /// Starts loading every port's value for `priority` into the cache.
    pub fn warm(&self, priority: Priority) {
        crate::prefetch(&self.cells[priority.index() * self.ports..][..self.ports]);
    }

    /// Whether it has a cell for every priority of so many `ports`.
    pub fn is_for(&self, ports: usize) -> bool {
        self.ports == ports && self.cells.len() == ports * Priority::CLASSES
    }

    /// Calls `check` on each cell that has changed since the last call or was in use then.
    /// `check` says whether the cell is still in use.
    #[inline(always)]
    pub fn check_in_use(
        &mut self,
        mut check: impl FnMut(Lane, &T) -> Result<bool, String>,
    ) -> Checked {
        for position in (0..self.in_use.len()).rev() {
            let lane = self.in_use[position];
            let cell = self.cell_of(lane);
            if !check(lane, &self.cells[cell])? {
                self.is_listed[cell] = false;
                self.in_use.swap_remove(position);
            }
        }
        Ok(())
    }

    /// A cell that holds a packet, and so is listed already. Leaving out the test makes departures
    /// cheaper. A departure from any other cell would take its count of bytes below zero.
    #[inline(always)]
    pub fn occupied(&mut self, lane: Lane) -> &mut T {
        let cell = self.cell_of(lane);
        &mut self.cells[cell]
    }

    /// Makes the next [`Self::check_in_use`] look at every cell.
    pub fn list_all(&mut self) {
        let ports = || (0..self.ports as u16).map(PortId);
        let of_priority = |priority| ports().map(move |port| (port, priority));
        self.in_use = PrioritySet::ALL.iter().flat_map(of_priority).collect();
        self.is_listed = vec![true; self.cells.len()];
    }

    #[inline(never)]
    fn list(&mut self, lane: Lane, cell: usize) {
        self.is_listed[cell] = true;
        self.in_use.push(lane);
    }

    #[inline(always)]
    fn cell_of(&self, (port, priority): Lane) -> usize {
        priority.index() * self.ports + port.index()
    }
}

impl<T> Index<Lane> for Grid<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self.cells[self.cell_of(lane)]
    }
}

impl<T> IndexMut<Lane> for Grid<T> {
    #[inline(always)]
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        let cell = self.cell_of(lane);
        if !self.is_listed[cell] {
            self.list(lane, cell);
        }
        &mut self.cells[cell]
    }
}
