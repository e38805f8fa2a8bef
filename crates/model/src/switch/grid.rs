//! One value for each port and priority.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::ids::{PortId, Priority, PrioritySet};
use crate::invariants::{CheckDepth, Checked};

/// A port and a priority: an egress queue, or an ingress account.
pub(super) type Lane = (PortId, Priority);

/// Stored priority by priority, so that the one or two in use lie close together.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Grid<T> {
    ports: usize,
    cells: Vec<T>,
    /// For each priority, bit `port % 64` is set if that cell may be in use. Every mutable access
    /// sets it and only [`Self::check_in_use`] clears it, so the invariant check can skip the rest.
    in_use: [u64; Priority::CLASSES],
}

impl<T: Clone> Grid<T> {
    /// Gives every priority of each port that port's value.
    pub fn new(by_port: Vec<T>) -> Self {
        let ports = by_port.len();
        let cells = by_port.into_iter().cycle().take(ports * Priority::CLASSES).collect();
        Self { ports, cells, in_use: [0; Priority::CLASSES] }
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

    /// Calls `check` on each cell that has changed since the last call or was in use then, or on all
    /// cells if the `depth` is full. `check` says whether the cell is still in use.
    #[inline]
    pub fn check_in_use(
        &mut self,
        depth: CheckDepth,
        mut check: impl FnMut(Lane, &T) -> Result<bool, String>,
    ) -> Checked {
        if depth == CheckDepth::Full {
            self.in_use = [u64::MAX; Priority::CLASSES];
        }
        for priority in PrioritySet::ALL.iter() {
            let mut unvisited = std::mem::take(&mut self.in_use[priority.index()]);
            while unvisited != 0 {
                let bit = unvisited.trailing_zeros();
                unvisited &= unvisited - 1;
                let mut port = bit as usize;
                while port < self.ports {
                    let lane = (PortId(port as u16), priority);
                    let is_in_use = check(lane, &self[lane])?;
                    self.in_use[priority.index()] |= u64::from(is_in_use) << bit;
                    port += 64;
                }
            }
        }
        Ok(())
    }
}

impl<T> Index<Lane> for Grid<T> {
    type Output = T;

    fn index(&self, (port, priority): Lane) -> &T {
        &self.cells[priority.index() * self.ports + port.index()]
    }
}

impl<T> IndexMut<Lane> for Grid<T> {
    fn index_mut(&mut self, (port, priority): Lane) -> &mut T {
        self.in_use[priority.index()] |= 1 << (port.0 % 64);
        &mut self.cells[priority.index() * self.ports + port.index()]
    }
}
