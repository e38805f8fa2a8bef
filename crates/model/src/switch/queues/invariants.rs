//! The invariants of a switch's egress queues.

use super::Queues;
use super::slots::NONE;
use crate::fabric::Fabric;
use crate::ids::{PortId, PrioritySet};
use crate::invariants::{Checked, invariant};
use crate::settings::SwitchSettings;
use crate::switch::invariants::{QueueTotals, lossless_classes, named};
use crate::switch::port_priority_table::PortPriority;
use crate::units::Bytes;

impl Queues {
    /// Checks each queue's counters against each other and against its port, and adds them up.
    #[inline(always)]
    pub fn check_counters(
        &mut self,
        fabric: &Fabric,
        has_backlog: impl Fn(PortPriority) -> bool,
    ) -> Result<QueueTotals, String> {
        let lossless = lossless_classes(fabric);
        let mut totals = QueueTotals::default();
        self.queues.check_in_use(|cell_id, queue| {
            let (bytes, over_limit_bytes) = (queue.bytes.0, self.over_limit_bytes[cell_id].0);
            let has_packets = queue.head != NONE;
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
                if queue.first_over_limit == NONE {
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
            Ok(has_packets)
        })?;
        Ok(totals)
    }

    pub fn include_idle_in_next_check(&mut self) {
        self.queues.list_all();
    }

    /// Checks that every slot is in exactly one list, and that a queue's counters are the sums over
    /// its list. Until this has passed, a list may have a cycle, and [`Self::iter`] may never end.
    pub fn check_lists(&self, ports: usize, settings: &SwitchSettings) -> Checked {
        invariant!(
            self.queues.is_for(ports) && self.over_limit_bytes.is_for(ports),
            "its queues are not those of its ports"
        );
        let mut is_listed = vec![false; self.slots.all().len()];
        let mut visit = |at: u32| match is_listed.get_mut(at as usize) {
            Some(seen @ false) => {
                *seen = true;
                Ok(&self.slots.all()[at as usize])
            }
            _ => Err("the lists of its queues are cross-linked".to_owned()),
        };
        for port in (0..ports as u16).map(PortId) {
            for cell_id in PrioritySet::ALL.iter().map(|priority| (port, priority)) {
                let queue = &self.queues[cell_id];
                let (mut bytes, mut over_limit_bytes) = (Bytes::ZERO, Bytes::ZERO);
                let mut at = queue.head;
                while at != NONE {
                    let Some(slot) = visit(at)? else {
                        return Err("a queue's list has an empty slot".to_owned());
                    };
                    bytes += slot.size(settings);
                    if at == queue.first_over_limit || over_limit_bytes > Bytes::ZERO {
                        over_limit_bytes += slot.size(settings);
                    }
                    invariant!(
                        (slot.next == NONE) == (at == queue.tail),
                        "the queue of {} does not end at its tail",
                        named(cell_id)
                    );
                    at = slot.next;
                }
                invariant!(
                    (bytes, over_limit_bytes) == (queue.bytes, self.over_limit_bytes[cell_id]),
                    "the queue of {} counts {} B with {} B beyond its limit, but its packets take \
                     {} B and {} B",
                    named(cell_id),
                    queue.bytes.0,
                    self.over_limit_bytes[cell_id].0,
                    bytes.0,
                    over_limit_bytes.0
                );
            }
        }
        for &at in self.slots.free() {
            invariant!(visit(at)?.is_none(), "a packet is in the list of free slots");
        }
        invariant!(is_listed.iter().all(|&seen| seen), "a slot is in none of its lists");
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
        is_caught(depth, "beyond the limits of queues", |it| it.over_limit_bytes[FULL] += byte);
        is_caught(depth, "port 4, priority 3 counts 1 B", |it| it.queues[UNUSED].bytes += byte);
    }

    #[test]
    fn a_list_that_never_ends_is_caught_by_the_full_check() {
        is_caught(CheckDepth::Full, "cross-linked", |it| {
            let head = it.queues[FULL].head;
            it.slots[head].next = head;
        });
    }
}
