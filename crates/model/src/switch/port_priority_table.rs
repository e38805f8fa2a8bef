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

/// The number of a row that does not exist. Its cells would lie beyond all others.
const NO_ROW: u8 = u8::MAX;

/// A value for each port and priority. Only one or two priorities are in use, so each has a row of its own, which
/// takes memory only once it has been borrowed mutably.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct PortPriorityTable<T> {
    ports: u16,
    /// The number of each priority's row in `cells`.
    rows: [u8; Priority::CLASSES],
    cells: Vec<T>,
    /// The first value of each port, or one for all ports.
    initial: Box<[T]>,
}

impl<T: Clone> PortPriorityTable<T> {
    /// Gives every priority of each port that port's value.
    pub fn new(by_port: Vec<T>) -> Self {
        let (ports, rows) = (by_port.len() as u16, [NO_ROW; _]);
        Self { ports, rows, cells: Vec::new(), initial: by_port.into() }
    }

    /// Gives every priority of so many `ports` one `value`.
    pub fn filled(ports: usize, value: T) -> Self {
        Self { ports: ports as u16, ..Self::new(vec![value]) }
    }

    /// Returns the values of a `priority`. Naming the number of `ports` tells the compiler how many there are.
    #[inline(always)]
    pub fn row(&mut self, priority: Priority, ports: usize) -> &mut [T] {
        if !self.has_row(priority) {
            self.add_row(priority);
        }
        let start = self.place((PortId(0), priority));
        &mut self.cells[start..][..ports]
    }

    #[cold]
    #[inline(never)]
    fn add_row(&mut self, priority: Priority) {
        self.rows[priority.index()] = self.row_count() as u8;
        self.cells.reserve_exact(self.ports.into());
        self.cells.extend(self.initial.iter().cycle().take(self.ports.into()).cloned());
    }
}

impl<T> PortPriorityTable<T> {
    /// Whether any value of a `priority` may have changed.
    #[inline(always)]
    pub fn has_row(&self, priority: Priority) -> bool {
        self.rows[priority.index()] != NO_ROW
    }

    fn row_count(&self) -> usize {
        self.rows.iter().filter(|&&row| row != NO_ROW).count()
    }

    #[inline(always)]
    fn place(&self, (port, priority): PortPriority) -> usize {
        usize::from(self.rows[priority.index()]) * usize::from(self.ports) + port.index()
    }

    /// Whether the table has a value for every priority of so many `ports`.
    pub fn is_for(&self, ports: usize) -> bool {
        let count = self.row_count();
        usize::from(self.ports) == ports
            && [1, ports].contains(&self.initial.len())
            && self.cells.len() == ports * count
            && (0..count as u8).all(|row| self.rows.contains(&row))
    }

    /// Every port and priority.
    pub fn cell_ids(&self) -> impl Iterator<Item = PortPriority> + use<T> {
        let ports = (0..self.ports).map(PortId);
        PrioritySet::ALL
            .iter()
            .flat_map(move |priority| ports.clone().map(move |it| (it, priority)))
    }

    /// Where the value of a port and priority is among all the values.
    #[inline(always)]
    pub fn position(&self, (port, priority): PortPriority) -> usize {
        priority.index() * usize::from(self.ports) + port.index()
    }
}

impl<T> Index<PortPriority> for PortPriorityTable<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, cell_id: PortPriority) -> &T {
        self.cells.get(self.place(cell_id)).unwrap_or_else(|| {
            std::hint::cold_path();
            &self.initial[if self.initial.len() == 1 { 0 } else { cell_id.0.index() }]
        })
    }
}

impl<T: Clone> IndexMut<PortPriority> for PortPriorityTable<T> {
    #[inline(always)]
    fn index_mut(&mut self, cell_id: PortPriority) -> &mut T {
        if !self.has_row(cell_id.1) {
            self.add_row(cell_id.1);
        }
        let place = self.place(cell_id);
        &mut self.cells[place]
    }
}
