//! Which queues hold packets of an ingress port. Every XOFF asks that, for `xoff_log.rs`.
//!
//! Counting every packet would slow down a switch that never pauses, and walking the queues for every XOFF
//! would take most of the time of one that often does. So a question counts the packets that have joined
//! since the last one, and only those are counted again as they leave.

use smallvec::SmallVec;

use super::Queues;
use crate::ids::PortId;
use crate::switch::port_priority_table::{PgId, QueueId};

/// A census for each queue, by its position in the table of queues. It grows as they are needed.
pub(super) type Censuses = Vec<Census>;

/// The packets at the front of one queue that have been counted.
#[derive(Debug, Clone, Default)]
pub(super) struct Census {
    total: usize,
    by_ingress: Vec<u32>,
}

impl Census {
    fn add(&mut self, ingress: PortId) {
        if self.by_ingress.len() <= ingress.index() {
            self.by_ingress.resize(ingress.index() + 1, 0);
        }
        self.by_ingress[ingress.index()] += 1;
        self.total += 1;
    }
}

impl Queues {
    /// Returns the ports, in order, whose queues of this `priority` hold packets from `ingress`.
    pub fn ports_holding(&mut self, (ingress, priority): PgId) -> SmallVec<[PortId; 16]> {
        let mut ports = SmallVec::<[PortId; 16]>::new();
        for index in 0..self.queues.in_use().len() {
            let queue = self.queues.in_use()[index];
            if queue.1 == priority
                && !self.queues[queue].packets.is_empty()
                && self.count_all(queue).get(ingress.index()).is_some_and(|&count| count > 0)
            {
                ports.push(queue.0);
            }
        }
        ports.sort_unstable();
        ports
    }

    /// Completes the census of a queue that is not empty, and returns its counts by ingress port.
    fn count_all(&mut self, egress: QueueId) -> &[u32] {
        let position = self.queues.position(egress);
        if self.censuses.len() <= position {
            self.censuses.resize(position + 1, Census::default());
        }
        let (census, queue) = (&mut self.censuses[position], self.queues.occupied(egress));
        queue.is_counted = true;
        queue.packets.range(census.total..).for_each(|queued| census.add(queued.ingress));
        &census.by_ingress
    }

    /// Returns the census of a queue, if it includes the packet that has so many others before it.
    fn census_with(&mut self, egress: QueueId, position: usize) -> Option<&mut Census> {
        self.censuses.get_mut(self.queues.position(egress)).filter(|it| position < it.total)
    }

    /// Counts a packet from `ingress` that is put at this `position` of a queue, if it goes ahead of a
    /// counted one.
    pub(super) fn count_inserted(&mut self, egress: QueueId, position: usize, ingress: PortId) {
        if let Some(census) = self.census_with(egress, position) {
            census.add(ingress);
        }
    }

    /// Stops counting a packet from `ingress` that has left this `position` of a queue.
    #[inline(never)]
    pub(super) fn count_removed(&mut self, egress: QueueId, position: usize, ingress: PortId) {
        let Some(census) = self.census_with(egress, position) else { return };
        census.by_ingress[ingress.index()] -= 1;
        census.total -= 1;
        if census.total == 0 {
            self.queues.occupied(egress).is_counted = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Priority;
    use crate::node_tests::harness::{FRAME, packet};
    use crate::packet::Kind;
    use crate::random::Random;
    use crate::settings::SwitchSettings;
    use crate::switch::queues::QueuedPacket;

    #[test]
    fn the_census_agrees_with_a_walk_of_the_queues_however_they_change() {
        let (mut queues, mut random) = (Queues::new(3), Random::new(1, "test", 0));
        let settings = &SwitchSettings::default();
        let size = settings.in_cells(FRAME);
        for _ in 0..20_000 {
            let [pg, queue] = [0; 2].map(|_| (PortId(random.below(3) as u16), Priority::ROCE));
            let queued = QueuedPacket::new(Box::new(packet(Kind::Data, (0, 1), 0)).into(), pg.0);
            match random.below(10) {
                0..3 => queues.get_mut(queue).push(queued, size),
                3 => queues.push_expedited(queue, queued, size),
                4 => _ = queues.remove_oldest(queue, pg, size * 2, settings),
                5..8 if queues.iter(queue).next().is_some() => _ = queues.pop(queue, settings),
                _ => {
                    let holds =
                        |&port: &PortId| queues.iter((port, pg.1)).any(|it| it.ingress == pg.0);
                    let expected = Vec::from_iter((0..3).map(PortId).filter(holds));
                    assert_eq!(queues.ports_holding(pg)[..], expected);
                }
            }
        }
    }
}
