//! Nodes that are built only when something reaches them.
//!
//! A small load on a large fabric leaves most nodes untouched. A node without a workload or a fault has no
//! timers, so its state at its first arrival is that at the start of the run.

use super::{AnyDevice, Node};
use crate::context::Context;
use crate::fabric::Fabric;
use crate::fault;
use crate::ids::NodeId;
use crate::record::Event;
use crate::units::{Bytes, Time};
use crate::workload::Workload;

impl Node {
    /// Does as [`Self::new`], but a node that has nothing to do by itself takes no memory until its first
    /// arrival. It cannot be given [work requests](Self::post_send) or [single faults](Self::schedule).
    pub fn lazy(fabric: &Fabric, id: NodeId, workload: Workload) -> Self {
        let is_idle = workload.is_empty()
            && !fabric.takes_general_paths
            && fabric.metered_host != Some(id)
            && fault::changes(&fabric.faults, id, &fabric.topology).next_time() == Time::NEVER;
        if is_idle {
            Self { id, device: AnyDevice::Idle, filter: None }
        } else {
            Self::new(fabric, id, workload)
        }
    }

    /// Builds the node, unless that has been done.
    #[inline(always)]
    pub(super) fn build(&mut self, fabric: &Fabric) {
        if matches!(self.device, AnyDevice::Idle) {
            self.build_now(fabric);
        }
    }

    #[cold]
    fn build_now(&mut self, fabric: &Fabric) {
        *self = Self::new(fabric, self.id, Workload::empty(self.id, &fabric.topology));
    }
}

/// Records the totals of a node that nothing has reached.
pub(super) fn finish(cx: &mut Context<'_>) {
    let (topology, settings) = (&cx.fabric.topology, &cx.fabric.settings);
    for port in topology.port_ids(cx.node) {
        cx.record(Event::PortTotals { port, totals: Box::default() });
    }
    let buffer = match topology.is_host(cx.node) {
        true => cx
            .fabric
            .least_receive_rate(cx.node)
            .map_or(Bytes::ZERO, |_| settings.nic.receive_buffer),
        false => cx.fabric.switch_settings(cx.node).buffer,
    };
    cx.record(Event::NodeTotals { buffer, peak_buffer: Bytes::ZERO, resent_packets: 0 });
}
