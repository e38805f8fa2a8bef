//! What a switch does if its links use credit-based flow control. `port/cbfc.rs` keeps the counts.
//!
//! A lossless packet is always queued, in memory that its credits have set aside, and its departure returns them. Every
//! departure may thus send an update, so the switch's wakes are always timed.

use super::Switch;
use super::port_priority_table::PgId;
use super::queues::QueuedPacket;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::ids::PortId;
use crate::topology::Route;
use crate::units::Bytes;

impl Switch {
    /// Does as [`Self::forward`].
    #[inline(never)]
    pub(super) fn forward_with_cbfc(
        &mut self,
        ingress: PortId,
        mut packet: Descriptor,
        route: Route,
        cx: &mut Context<'_>,
    ) {
        if self.ports[ingress.index()].accept_descriptor(&packet, cx) {
            packet.header.count_hop();
            self.forward_accepted::<true>(ingress, packet, route, cx);
        }
        self.serve(ingress, cx);
    }

    /// Queues a packet whose sender has paid credits for it. Its `egress` port must then be served.
    pub(super) fn enqueue_with_cbfc(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Descriptor,
        cx: &mut Context<'_>,
    ) {
        let (priority, frame) = (packet.header.priority(), packet.header.frame());
        let (pg, queue) = ((ingress, priority), (egress, priority));
        self.consider_cnp(egress, &packet, self.queues.bytes(queue), cx);
        if !self.buffer.admit_to_own_memory(pg, self.cells.taken_by(packet.header)) {
            return cx.drop_for_room(ingress, &packet);
        }
        self.push(queue, QueuedPacket::new(packet, ingress), false, cx);
        let link = &mut self.ports[ingress.index()];
        link.hold_cbfc(priority, frame, cx);
        if link.has_room_by_cbfc(priority) == Some(false) {
            self.pause(pg, cx);
        }
    }

    /// Returns the credits of a `frame` of `pg` whose memory has been freed.
    #[inline(never)]
    pub(super) fn return_credits(
        &mut self,
        pg @ (port, priority): PgId,
        frame: Bytes,
        cx: &mut Context<'_>,
    ) {
        self.ports[port.index()].free_cbfc(priority, frame, cx);
        self.resume_if_drained(pg, cx);
        self.serve(port, cx);
    }
}
