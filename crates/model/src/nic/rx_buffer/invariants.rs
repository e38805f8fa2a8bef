//! Checks the invariants of a NIC's receive buffer.

use super::RxBuffer;
use crate::fabric::Fabric;
use crate::ids::{Priority, PrioritySet};
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::nic::tx_port::TxPort;
use crate::units::Bytes;

impl RxBuffer {
    /// Checks that no port holds more than it has room for, that a port over its XOFF threshold has
    /// paused its peer, and that an empty one has not.
    #[inline(never)]
    pub fn check_invariants(
        &self,
        tx_ports: &[TxPort],
        fabric: &Fabric,
        depth: CheckDepth,
    ) -> Checked {
        let capacity = fabric.settings.nic.receive_buffer;
        let mut total = Bytes::ZERO;
        for (occupancy, TxPort { link, .. }) in self.ports.iter().zip(tx_ports) {
            for (priority, &held) in PrioritySet::ALL.iter().zip(&occupancy.held) {
                let is_pausing = link.is_pausing(priority);
                let problem = if held > capacity + occupancy.headroom + occupancy.watchdog_memory {
                    "which is more than it has room for"
                } else if !is_pausing
                    && !link.has_room_by_cbfc(priority).unwrap_or(held <= capacity)
                {
                    "but has not paused its peer"
                } else if held == Bytes::ZERO
                    && is_pausing
                    && !link.has_credit_outstanding(priority)
                {
                    "but keeps its peer paused"
                } else {
                    total += held;
                    continue;
                };
                return Err(format!(
                    "its receive buffer holds {} B for port {}, priority {priority}, {problem}",
                    held.0,
                    link.id().number()
                ));
            }
        }
        invariant!(
            self.packets.is_empty() == (total == Bytes::ZERO),
            "its receive buffer counts {} B, but holds {} packets",
            total.0,
            self.packets.len()
        );
        if depth == CheckDepth::Full { self.check_packets(tx_ports.len()) } else { Ok(()) }
    }

    fn check_packets(&self, ports: usize) -> Checked {
        let mut by_port = vec![[Bytes::ZERO; Priority::COUNT]; ports];
        for (port, packet) in &self.packets {
            let counts = by_port.get_mut(port.index());
            let held = counts.and_then(|counts| counts.get_mut(packet.priority.index()));
            *held.ok_or("its receive buffer holds a packet that is wrongly labelled")? +=
                packet.frame();
        }
        let mut expedited = vec![[Bytes::ZERO; Priority::COUNT]; ports];
        for (port, packet) in self.packets.iter().take(self.expedited_count) {
            expedited[port.index()][packet.priority.index()] += packet.frame();
        }
        invariant!(
            self.expedited_count <= self.packets.len()
                && self.ports.iter().map(|occupancy| occupancy.expedited).eq(expedited),
            "it is wrong about how much of its receive buffer is expedited"
        );
        invariant!(
            self.ports.iter().map(|occupancy| occupancy.held).eq(by_port),
            "the counts of its receive buffer are not those of the packets in it"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fault::FaultEvent;
    use crate::node_tests::harness::{FRAME, NodeHarness};

    /// Returns a frozen NIC with two packets in its buffer, whose count of bytes is overwritten
    /// with `held`.
    fn counting(held: Bytes) -> NodeHarness {
        let mut stage = NodeHarness::host(&[], |it| it.nic.receive_buffer = FRAME * 10);
        stage.inject_fault(FaultEvent::Freeze).at(1).receive_data(2, 0, 0);
        let rx_buffer = stage.node.as_nic().rx_buffer.as_mut().unwrap();
        rx_buffer.ports[0].held[Priority::ROCE.index()] = held;
        stage
    }

    #[test]
    fn a_wrong_count_of_the_receive_buffer_is_caught() {
        counting(Bytes::ZERO)
            .assert_violation(CheckDepth::Counters, "counts 0 B, but holds 2 packets");
        counting(FRAME * 11).assert_violation(CheckDepth::Counters, "has not paused its peer");
        counting(FRAME * 1000).assert_violation(CheckDepth::Counters, "more than it has room for");
        counting(FRAME).assert_violation(CheckDepth::Full, "not those of the packets in it");
    }
}
