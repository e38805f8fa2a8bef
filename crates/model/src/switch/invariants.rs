//! The invariants of a switch. Its egress queues and its ingress PGs count the same bytes in two
//! ways, so each is a check on the other.

use std::collections::BTreeMap;

use super::Switch;
use super::port_priority_table::{PortPriority, QueueId};
use crate::fabric::Fabric;
use crate::ids::{NodeId, Priority, PrioritySet};
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::packet::Kind;
use crate::port::Port;
use crate::prefetch::prefetch_item;
use crate::units::Bytes;

/// What all the egress queues of a switch hold.
#[derive(Default)]
pub(super) struct QueueTotals {
    pub lossless: Bytes,
    pub lossy: Bytes,
    /// The part of `lossless` that is beyond its queue's limit.
    pub over_limit_bytes: Bytes,
}

/// The priorities whose packets are charged to an ingress PG.
pub(super) fn lossless_classes(fabric: &Fabric) -> PrioritySet {
    fabric.settings.priorities.lossless.or(PrioritySet::only(Priority::ESCAPE))
}

/// Names a queue or a PG in a message.
pub(super) fn named((port, priority): PortPriority) -> String {
    format!("port {}, priority {priority}", port.number())
}

impl Switch {
    #[inline]
    pub fn check_invariants(&mut self, fabric: &Fabric, id: NodeId, depth: CheckDepth) -> Checked {
        if depth == CheckDepth::Full {
            self.check_structure(fabric, id)?;
            self.check_packets(fabric, id)?;
            self.queues.include_idle_in_next_check();
            self.buffer.include_idle_in_next_check();
        }
        self.check_counters(fabric, id)?;
        if depth == CheckDepth::Full {
            self.check_laziness(fabric)?;
        }
        Ok(())
    }

    /// Checks that the ports' wakes are timed if the order of their departures matters.
    fn check_laziness(&self, fabric: &Fabric) -> Checked {
        let pausing =
            |link: &Port| PrioritySet::ALL.iter().filter(|&it| link.is_pausing(it)).count();
        invariant!(
            self.links().map(pausing).sum::<usize>()
                + usize::from(self.has_cbfc || fabric.takes_general_paths)
                == self.pausing_pgs as usize,
            "it is wrong about how many of its PGs are pausing"
        );
        invariant!(
            self.links().all(Port::is_plainness_current),
            "one of its ports is wrong about the packets for which it is plain"
        );
        invariant!(
            self.schedule.is_timed()
                || (self.pausing_pgs == 0 && !self.links().any(Port::has_control_frames)),
            "its ports are lazy, although the order of their departures matters"
        );
        Ok(())
    }

    #[inline(never)]
    fn check_counters(&mut self, fabric: &Fabric, id: NodeId) -> Checked {
        self.queues.in_use().iter().for_each(|(port, _)| prefetch_item(&self.ports, port.index()));
        let link = |(port, _): PortPriority| &self.ports[port.index()];
        let has_backlog = |queue: QueueId| link(queue).backlog.contains(queue.1);
        let queued = self.queues.check_counters(fabric, has_backlog)?;
        self.buffer.check_pgs(fabric, id, &queued, |port| &self.ports[port.index()])
    }

    /// Checks that the switch's tables fit its ports, and that its timers are in order.
    fn check_structure(&self, fabric: &Fabric, id: NodeId) -> Checked {
        let ports = fabric.topology.ports(id).len();
        invariant!(
            !fabric.topology.is_host(id) && self.ports.len() == ports,
            "its ports are not those of the topology"
        );
        invariant!(self.load_balancer.fits(fabric, id), "its load balancer's tables do not fit");
        invariant!(
            self.trimmer.as_ref().map(|it| it.has_ports(ports))
                == fabric.settings.switch.trimming.enabled.then_some(true),
            "its trimming thresholds are not those of its ports"
        );
        invariant!(
            self.fast_cnp.as_ref().map(|it| it.fits(ports))
                == fabric.fast_cnp_interval().map(|_| true),
            "its own CNPs do not fit its ports"
        );
        invariant!(self.path_log.iter().all(|log| log.fits(ports)), "its path log does not fit");
        self.buffer.check_structure(fabric, id)?;
        self.queues.check_sums(ports, fabric.switch_settings(id))?;
        invariant!(
            self.schedule.is_consistent(&self.ports)
                && self.pfc_timers.is_consistent()
                && self.changes.is_consistent()
                && self.rare_timer == self.next_rare_timer(),
            "its timers are out of order"
        );
        for port in self.pfc_timers.iter().map(|timer| timer.port) {
            invariant!(port.index() < ports, "it has a timer for a port that does not exist");
        }
        Ok(())
    }

    /// Checks that each ingress PG is charged for exactly the packets that came in by it.
    fn check_packets(&self, fabric: &Fabric, id: NodeId) -> Checked {
        let cell_ids =
            || self.port_ids().flat_map(|port| PrioritySet::ALL.iter().map(move |it| (port, it)));
        let mut by_ingress = BTreeMap::<PortPriority, Bytes>::new();
        let mut unexpedited = BTreeMap::<PortPriority, Bytes>::new();
        for queue in cell_ids() {
            let mut expedited_on_wire = Bytes::ZERO;
            for queued in self.queues.iter(queue) {
                let size = queued.size(fabric.switch_settings(id));
                if queued.is_expedited {
                    expedited_on_wire += queued.packet.frame() + fabric.settings.packet.gap;
                } else if lossless_classes(fabric).contains(queued.charged_to) {
                    *unexpedited.entry((queued.ingress, queued.charged_to)).or_default() += size;
                }
                invariant!(
                    queued.packet.priority == queue.1 && queued.ingress.index() < self.ports.len(),
                    "the queue of {} holds a packet that is wrongly labelled",
                    named(queue)
                );
                invariant!(
                    queued.packet.kind != Kind::Trimmed || queued.packet.is_valid_trimmed(fabric),
                    "the queue of {} holds a trimmed packet that no switch could have made",
                    named(queue)
                );
                if lossless_classes(fabric).contains(queued.charged_to) {
                    *by_ingress.entry((queued.ingress, queued.charged_to)).or_default() += size;
                }
            }
            invariant!(
                self.ports[queue.0.index()].expedited(queue.1) == expedited_on_wire,
                "the port of {} is wrong about how much of its queue is expedited",
                named(queue)
            );
        }
        for pg in cell_ids() {
            let charged = self.buffer.charged_to(pg).0;
            let queued = by_ingress.get(&pg).map_or(0, |bytes| bytes.0);
            invariant!(
                charged == queued,
                "{} is charged for {charged} B, but its packets in the queues take {queued} B",
                named(pg)
            );
            let rest = unexpedited.get(&pg).map_or(0, |bytes| bytes.0);
            invariant!(
                self.buffer.expedited(pg).0 == queued - rest,
                "the PG of {} is wrong about how much of it is expedited",
                named(pg)
            );
        }
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod fixture {
    use crate::ids::{PortId, Priority};
    use crate::node_tests::harness::{FRAME, NodeHarness};
    use crate::switch::port_priority_table::PortPriority;

    /// The PG of [`congested`] that has paused its peer.
    pub const PAUSING: PortPriority = (PortId(0), Priority::ROCE);
    /// The queue of [`congested`] that is over its limit.
    pub const FULL: PortPriority = (PortId(1), Priority::ROCE);
    /// A PG and a queue that [`congested`] has never used.
    pub const UNUSED: PortPriority = (PortId(3), Priority::ROCE);

    /// A switch with packets in its pool, in its headroom and in a lossy queue.
    pub fn congested() -> NodeHarness {
        let mut stage = NodeHarness::switch(|it| it.switch.queue_limit = Some(FRAME * 8));
        stage.receive_data(2, 2, 1).receive_data(9, 0, 1).receive_data_as(Priority::CNP, 2, 0, 1);
        stage
    }
}
