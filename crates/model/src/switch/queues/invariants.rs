//! The invariants of a switch's egress queues.

use super::Queues;
use crate::fabric::Fabric;
use crate::ids::{PortId, PrioritySet};
use crate::invariants::{Checked, invariant};
use crate::settings::SwitchSettings;
use crate::switch::invariants::{QueueTotals, lossless_classes, named};
use crate::switch::port_priority_table::PortPriority;
use crate::units::Bytes;

impl Queues {
    /// Checks each queue's counters against each other and against its port, and adds them up. It tidies the empty ones.
    #[inline(always)]
    pub fn check_counters(
        &mut self,
        fabric: &Fabric,
        has_backlog: impl Fn(PortPriority) -> bool,
    ) -> Result<QueueTotals, String> {
        let lossless = lossless_classes(fabric);
        let mut totals = QueueTotals::default();
        self.queues.check_in_use(|cell_id, queue| {
            let (bytes, over_limit_bytes) = (queue.bytes.0, queue.over_limit_bytes.0);
            let has_packets = !queue.packets.is_empty();
            invariant!(
                has_packets == (bytes > 0),
                "the queue of {} counts {bytes} B, which its packets do not take",
                named(cell_id)
            );
            invariant!(
                has_packets == has_backlog(cell_id),
                "the scheduler of {} is wrong about whether its queue of {bytes} B is empty",
                named(cell_id)
            );
            // The packet at the head is always within the limit.
            invariant!(
                if queue.over_limit == 0 {
                    over_limit_bytes == 0
                } else {
                    (1..bytes).contains(&over_limit_bytes)
                },
                "the queue of {} counts {over_limit_bytes} of its {bytes} B as beyond its limit",
                named(cell_id)
            );
            if lossless.contains(cell_id.1) {
                totals.lossless += queue.bytes;
            } else {
                totals.lossy += queue.bytes;
            }
            totals.over_limit_bytes += Bytes(over_limit_bytes);
            queue.tidy_if_empty();
            Ok(has_packets)
        })?;
        Ok(totals)
    }

    pub fn include_idle_in_next_check(&mut self) {
        self.queues.list_all();
    }

    /// Checks that each queue's counters are the sums over its packets.
    pub fn check_sums(&self, ports: usize, settings: &SwitchSettings) -> Checked {
        invariant!(self.queues.is_for(ports), "its queues are not those of its ports");
        for priority in PrioritySet::ALL.iter() {
            for cell_id in (0..ports as u16).map(|port| (PortId(port), priority)) {
                let queue = &self.queues[cell_id];
                let sizes = || queue.packets.iter().map(|it| it.size(settings));
                let bytes: Bytes = sizes().sum();
                let over_limit_bytes: Bytes = sizes().rev().take(queue.over_limit as usize).sum();
                invariant!(
                    (bytes, over_limit_bytes) == (queue.bytes, queue.over_limit_bytes)
                        && queue.over_limit as usize <= queue.packets.len(),
                    "the queue of {} counts {} B with {} B beyond its limit, but its packets take \
                     {} B and {} B",
                    named(cell_id),
                    queue.bytes.0,
                    queue.over_limit_bytes.0,
                    bytes.0,
                    over_limit_bytes.0
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CheckDepth;
    use crate::switch::invariants::fixture::{FULL, UNUSED, congested};

    #[track_caller]
    fn is_caught(depth: CheckDepth, words: &str, corrupt: impl FnOnce(&mut Queues)) {
        let mut stage = congested();
        corrupt(&mut stage.node.as_switch().queues);
        stage.assert_violation(depth, words);
    }

    #[test]
    fn one_byte_too_many_in_any_counter_of_a_queue_is_caught_at_the_next_barrier() {
        let (depth, byte) = (CheckDepth::Counters, Bytes(1));
        is_caught(depth, "but its queues hold", |it| it.queues[FULL].bytes += byte);
        is_caught(depth, "beyond the limits of queues", |it| {
            it.queues[FULL].over_limit_bytes += byte
        });
        is_caught(depth, "port 4, priority 3 counts 1 B", |it| it.queues[UNUSED].bytes += byte);
    }

    #[test]
    fn a_packet_that_is_lost_or_doubled_is_caught_by_the_full_check() {
        is_caught(CheckDepth::Full, "but its packets take", |it| _ = it.queues[FULL].take_head());
        is_caught(CheckDepth::Full, "but its packets take", |it| {
            let packets = &mut it.queues[FULL].packets;
            packets.push_front(packets[0].clone());
        });
    }
}
