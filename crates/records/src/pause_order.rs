//! A run's pauses, queue by queue. The table promises no order.

use crate::{Error, LongTable, PauseRow, Sorted};

/// Pauses in order of node, port, priority and then time.
pub struct PausesByQueue(Sorted<3>);

impl LongTable<PauseRow> {
    /// Sorts them, in bounded memory.
    pub fn by_queue(&self) -> Result<PausesByQueue, Error> {
        let mut sorter = self.sorter().with_room_for(self.len());
        self.for_each(|&PauseRow { node, port, priority, from_ns, until_ns }| {
            let queue = u64::from(node) << 24 | u64::from(port) << 8 | u64::from(priority);
            sorter.push([queue, from_ns, until_ns]);
        })?;
        Ok(PausesByQueue(sorter.sort()))
    }
}

impl PausesByQueue {
    /// The pauses.
    pub fn iter(&self) -> impl Iterator<Item = PauseRow> {
        self.0.iter().map(|[queue, from_ns, until_ns]| {
            let (node, port, priority) = ((queue >> 24) as u32, (queue >> 8) as u16, queue as u8);
            PauseRow { node, port, priority, from_ns, until_ns }
        })
    }
}
