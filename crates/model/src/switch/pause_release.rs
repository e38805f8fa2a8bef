//! How a switch releases a peer that it has paused for nearly the watchdog's bound.
//!
//! Most long pauses end by themselves soon afterwards, so the switch first sends a timed XON, with
//! room that it borrows from the shared pool. That is plain PFC, and changes no queue's order. But
//! it does not make the port drain any sooner, so a port that stays paused is then served by link
//! credits, which `port/link_credit.rs` describes.

use super::Switch;
use super::buffer::SharedBuffer;
use super::port_priority_table::{PgId, PortPriority};
use super::queues::QueuedPacket;
use crate::context::Context;
use crate::ids::{PortId, Priority, PrioritySet};
use crate::packet::Packet;
use crate::port::Port;
use crate::settings::{arrivals_within, round_trip_of_pause};
use crate::units::Bytes;

/// How many timed XONs one pause is given before it is served by link credits.
const MAX_TIMED_XONS: u8 = 2;

/// A timed XON lasts a whole round trip only if the pool could afford this many for every port
/// that draws on it.
const LONG_XONS_PER_PORT: u64 = 2;

impl Switch {
    /// Lets the peer of `pg` send a little, if there is room for that.
    pub(super) fn release_peer(&mut self, pg @ (port, priority): PgId, cx: &mut Context<'_>) {
        let link = &self.ports[port.index()];
        let may_send_xon = !link.has_cbfc_for(priority)
            && link.credit_baseline(priority).is_none()
            && link.timed_xons(priority) < MAX_TIMED_XONS;
        if may_send_xon && self.send_timed_xon(pg, cx) {
            return;
        }
        let link = &self.ports[port.index()];
        if !link.can_give_credit(priority, cx) {
            return;
        }
        let sizes = link.credit_sizes(cx);
        self.buffer.begin_credits(pg, sizes.watchdog_memory());
        let needed = sizes.room_for(sizes.frame);
        if self.buffer.free_headroom(pg) >= needed || self.buffer.borrow_from_pool(pg, needed, 1) {
            self.give_credit(pg, sizes.frame, cx);
        } else {
            self.expedite(pg, cx);
        }
    }

    /// Resumes the peer for a moment if the pool can lend the room, and says whether it could.
    fn send_timed_xon(&mut self, pg @ (port, priority): PgId, cx: &mut Context<'_>) -> bool {
        let (settings, frame) = (&*cx.fabric.settings_like(cx.node), cx.fabric.largest_frame());
        let incoming = cx.fabric.topology.incoming(cx.node, port);
        let ports_in_slice = self.ports.len().div_ceil(settings.switch.slices.into());
        let shares = ports_in_slice as u64 * LONG_XONS_PER_PORT;
        let link = &mut self.ports[port.index()];
        let frame_time = link.time_for(frame, cx);
        // A long XON lasts as long as an ordinary release. A short one lets two frames through, and
        // is all that a port gets while it still has room on loan.
        let long = (round_trip_of_pause(incoming, settings, frame), shares);
        let long = (!self.buffer.has_borrowed(pg)).then_some(long);
        for (time, shares) in long.into_iter().chain([(frame_time * 2, 1)]) {
            // The XOFF that ends the release may wait for a frame, as may the peer's last frame.
            let exposed = time + frame_time * 2 + link.time_for(settings.packet.pause, cx);
            if self.buffer.borrow_from_pool(
                pg,
                arrivals_within(exposed, incoming.cable, settings, frame),
                shares,
            ) {
                link.send_timed_xon(priority, time, cx);
                return true;
            }
        }
        false
    }

    /// Grants as much of the peer's request for credit as there is room for. It borrows nothing,
    /// so that the pool is left for the ports that would otherwise overrun the bound.
    #[cold]
    pub(super) fn answer_credit_request(&mut self, pg: PgId, cx: &mut Context<'_>) {
        self.has_used_credits = true;
        let (port, priority) = pg;
        let link = &self.ports[port.index()];
        let Some(requested) = link.requested_credit(priority, cx) else { return };
        let sizes = link.credit_sizes(cx);
        self.buffer.begin_credits(pg, sizes.watchdog_memory());
        if let Some(credit) = sizes.answer(requested, self.buffer.free_headroom(pg)) {
            self.give_credit(pg, credit, cx);
            self.serve(port, cx);
        }
    }

    fn give_credit(&mut self, pg @ (port, priority): PgId, bytes: Bytes, cx: &mut Context<'_>) {
        self.has_used_credits = true;
        let unexpedited = self.buffer.unexpedited(pg);
        self.ports[port.index()].give_credit(priority, bytes, unexpedited, cx);
    }

    /// Expedites as much as the peer of `pg` has sent on credit and has not left yet.
    pub(super) fn expedite(&mut self, pg @ (port, priority): PgId, cx: &mut Context<'_>) {
        let Some(baseline) = self.ports[port.index()].credit_baseline(priority) else {
            return;
        };
        let excess = |switch: &Self| switch.buffer.unexpedited(pg).saturating_sub(baseline);
        self.buffer.reclassify_over_limit(pg);
        if excess(self) == Bytes::ZERO {
            return;
        }
        // Packets that have escaped are the older ones, and a queue that is not paused frees room
        // sooner than one that is.
        let mut queues: Vec<PortPriority> = (self.port_ids())
            .flat_map(|egress| [(egress, Priority::ESCAPE), (egress, priority)])
            .filter(|&queue| self.queues.bytes(queue) > Bytes::ZERO)
            .collect();
        queues.sort_by_key(|&(egress, class)| {
            (class != Priority::ESCAPE, self.ports[egress.index()].is_blocked(class))
        });
        let settings = cx.fabric.switch_settings(cx.node);
        for queue in queues {
            if excess(self) == Bytes::ZERO {
                break;
            }
            for (queued, was_over_limit) in
                self.queues.remove_oldest(queue, pg, excess(self), settings)
            {
                if was_over_limit {
                    self.buffer.move_within_limit(pg, queued.size(settings), settings);
                }
                self.push_expedited(queue.0, queued, cx);
            }
            if self.queues.bytes(queue) == Bytes::ZERO {
                self.ports[queue.0.index()].backlog.remove(queue.1);
            }
            self.serve(queue.0, cx);
        }
    }

    /// Puts a packet at the front of its queue at `egress`, behind those that are expedited already.
    fn push_expedited(&mut self, egress: PortId, mut queued: QueuedPacket, cx: &mut Context<'_>) {
        let link = &mut self.ports[egress.index()];
        // A host gives credit only for its own priorities, and knows no escape class.
        if queued.packet.priority == Priority::ESCAPE && !link.joins_switches() {
            queued.packet.edit(Packet::leave_escape_class);
        }
        let queue @ (_, priority) = (egress, queued.packet.priority);
        link.backlog.insert(priority);
        link.add_expedited(priority, queued.packet.frame() + cx.fabric.settings.packet.gap);
        let size = queued.size(cx.fabric.switch_settings(cx.node));
        self.buffer.add_expedited((queued.ingress, queued.charged_to), size);
        self.queues.push_expedited(queue, queued, size);
        self.queue_monitor.observe(queue, self.queues.get_mut(queue), cx);
    }

    /// Goes on serving a PG whose link credit has been returned, or was lost with its link.
    pub(super) fn settle_credit(&mut self, pg: PgId, cx: &mut Context<'_>) {
        self.expedite(pg, cx);
        self.resume_if_drained(pg, cx);
    }

    /// Goes on serving every PG of `port` that had link credits, after its link has been down.
    pub(super) fn settle_lost_credits(&mut self, port: PortId, cx: &mut Context<'_>) {
        for priority in PrioritySet::ALL.iter() {
            if self.ports[port.index()].credit_baseline(priority).is_some() {
                self.settle_credit((port, priority), cx);
            }
        }
    }
}

/// Stops counting a packet of `pg` as expedited, because it has left the queue of a `priority` at `link`.
#[cold]
pub(super) fn unexpedite(
    link: &mut Port,
    buffer: &mut SharedBuffer,
    pg: PgId,
    (priority, frame): (Priority, Bytes),
    cx: &Context<'_>,
) {
    link.remove_expedited(priority, cx.fabric.settings.packet.on_wire(frame));
    buffer.remove_expedited(pg, cx.fabric.switch_settings(cx.node).in_cells(frame));
}
