//! One value for each port and priority.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::ids::{PortId, Priority, PrioritySet};

/// A port and a priority, which identify an egress queue or an ingress priority group.
pub(super) type PortPriority = (PortId, Priority);

/// An egress queue.
pub(super) type QueueId = PortPriority;

/// An ingress priority group (PG): the packets that came in at one port with one priority.
pub(super) type PgId = PortPriority;

/// A value for each port and priority. It is stored priority by priority, because only one or two
/// are in use, and their values then share cache lines.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct PortPriorityTable<T> {
    ports: usize,
    cells: Vec<T>,
}

impl<T: Clone> PortPriorityTable<T> {
    /// Gives every priority of each port that port's value.
    pub fn new(by_port: Vec<T>) -> Self {
        let ports = by_port.len();
        Self { ports, cells: by_port.into_iter().cycle().take(ports * Priority::CLASSES).collect() }
    }
}

impl<T> PortPriorityTable<T> {
    /// Returns the values of a `priority`. Naming the number of `ports` tells the compiler how many there are.
    #[inline(always)]
    pub fn row(&mut self, priority: Priority, ports: usize) -> &mut [T] {
        &mut self.cells[priority.index() * self.ports..][..ports]
    }

    /// Whether the table has a cell for every priority of so many `ports`.
    pub fn is_for(&self, ports: usize) -> bool {
        self.ports == ports && self.cells.len() == ports * Priority::CLASSES
    }

    /// Every port and priority.
    pub fn cell_ids(&self) -> impl Iterator<Item = PortPriority> + use<T> {
        let ports = (0..self.ports as u16).map(PortId);
        PrioritySet::ALL
            .iter()
            .flat_map(move |priority| ports.clone().map(move |it| (it, priority)))
    }

    /// Where the value of a port and priority is among all the values.
    #[inline(always)]
    pub fn position(&self, (port, priority): PortPriority) -> usize {
        priority.index() * self.ports + port.index()
    }
}

impl<T> Index<PortPriority> for PortPriorityTable<T> {
    type Output = T;

    fn index(&self, cell_id: PortPriority) -> &T {
        &self.cells[self.position(cell_id)]
    }
}

impl<T> IndexMut<PortPriority> for PortPriorityTable<T> {
    fn index_mut(&mut self, cell_id: PortPriority) -> &mut T {
        let position = self.position(cell_id);
        &mut self.cells[position]
    }
}
