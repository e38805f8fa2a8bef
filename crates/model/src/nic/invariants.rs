//! Checks the invariants of a NIC: its ports and timers here, its receive buffer in
//! `rx_buffer/invariants.rs`, and its QPs in `sender/invariants.rs`.

use super::Nic;
use crate::fabric::Fabric;
use crate::ids::NodeId;
use crate::invariants::{CheckDepth, Checked, invariant};

impl Nic {
    #[inline]
    pub fn check_invariants(&mut self, fabric: &Fabric, id: NodeId, depth: CheckDepth) -> Checked {
        if depth == CheckDepth::Full {
            self.check_structure(fabric, id)?;
        }
        if let Some(rx_buffer) = &self.rx_buffer {
            rx_buffer.check_invariants(&self.tx_ports, fabric, depth)?;
        }
        self.sender.check_invariants(self.tx_ports.len(), depth)
    }

    /// Checks that the NIC has the ports that the topology gives it, and that its timer queues are
    /// sound.
    #[inline(never)]
    fn check_structure(&self, fabric: &Fabric, id: NodeId) -> Checked {
        let ports = fabric.topology.ports(id).len();
        invariant!(
            fabric.topology.is_host(id) && self.tx_ports.len() == ports,
            "its ports are not those of the topology"
        );
        invariant!(
            self.changes.is_consistent() && self.pfc_timers.is_consistent(),
            "its timers are out of order"
        );
        invariant!(
            self.pfc_timers.iter().all(|timer| timer.port.index() < ports),
            "it has a timer for a port that does not exist"
        );
        Ok(())
    }
}
