//! When a switch's ports send their queued packets.
//!
//! A busy port with more to send has a *wake* for the end of its frame. Usually wakes are *lazy*: the
//! port sends nothing until a packet is routed to it, or its state is read, or the time window ends. It
//! then *catches up*, and sends all that was due, each packet at its own time. That gives the same
//! frames as timers would, because a departure changes nothing outside its port but the buffer's
//! counters, which it lowers whatever the order. Until all ports have caught up those counters are
//! too high, which is safe for admission, and which `buffer/peaks.rs` corrects for.
//!
//! Order does matter if a departure may send XON, or if a control frame waits, since that sets timers.
//! The wakes are then *timed*, until the end of a window in which that is over.
//! `journal/1000-a-switch-whose-ports-catch-up.md` has the measurements.

use std::hint::{cold_path, select_unpredictable};

use serde::{Deserialize, Serialize};

use super::Switch;
use super::ecn_and_int::EcnAndInt;
use super::pause_release::unexpedite;
use super::port_priority_table::{PgId, QueueId};
use super::queues::{Popped, QueuedPacket};
use crate::context::Context;
use crate::descriptor::{Descriptor, Header};
use crate::device::Device;
use crate::ids::{PortId, Priority, PrioritySet};
use crate::packet::Packet;
use crate::port::Port;
use crate::units::{Bytes, Time};

/// What every packet passes as it leaves, whether it has waited or not.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Transmitter {
    pub ecn_and_int: EcnAndInt,
    pub transmissions: u64,
}

impl Transmitter {
    /// Marks and counts a `packet` that is about to leave, with the arguments of [`EcnAndInt::write`].
    #[inline(always)]
    pub fn prepare(
        &mut self,
        packet: &mut Descriptor,
        port: (PortId, &mut Port),
        depth_and_time: (Bytes, Time),
        stamps: bool,
        cx: &Context<'_>,
    ) {
        self.transmissions += u64::from(packet.header.counts_as_transmission());
        self.ecn_and_int.write(packet, port, depth_and_time, stamps, cx);
    }

    /// Marks `packet` and starts sending it on an idle port. `depth` is what it leaves behind in its queue.
    #[inline(always)]
    pub fn send(
        &mut self,
        mut packet: Descriptor,
        (port, link): (PortId, &mut Port),
        depth: Bytes,
        cx: &mut Context<'_>,
    ) {
        self.prepare(&mut packet, (port, link), (depth, cx.now), cx.fabric.needs.telemetry, cx);
        if packet.header.priority() == Priority::ESCAPE && !link.joins_switches() {
            cold_path();
            packet.edit(Packet::leave_escape_class);
        }
        link.send(packet, cx);
    }
}

impl Switch {
    /// Sends all that `port` was due to send before now.
    #[inline(always)]
    pub(super) fn catch_up_port(&mut self, port: PortId, cx: &mut Context<'_>) {
        if self.ports[port.index()].wake_time() < cx.now {
            while self.send_late(port, cx) < cx.now {}
        }
    }

    /// Sends all that any port was due to send before `until`, which makes the buffer's counters exact.
    #[inline(always)]
    pub(super) fn catch_up_all(&mut self, until: Time, cx: &mut Context<'_>) {
        if self.schedule.first_lazy() < until {
            self.send_all_before(until, cx);
        }
    }

    #[inline(never)]
    fn send_all_before(&mut self, until: Time, cx: &mut Context<'_>) {
        for group in 0..self.schedule.begin_pass() {
            let mut due = self.schedule.take_lazy(group, &self.ports, until);
            if !due.is_empty() {
                due = self.catch_up_express(due, until, cx);
            }
            while !due.is_empty() {
                for port in due {
                    let wake = self.send_late(port, cx);
                    self.schedule.note_next(&mut due, port, wake, until);
                }
            }
        }
        self.buffer.settle_peaks(cx.fabric.switch_settings(cx.node));
    }

    /// Handles a lazy wake of `port` as of its own time, and returns the time of the port's next one.
    #[inline(never)]
    fn send_late(&mut self, port: PortId, cx: &mut Context<'_>) -> Time {
        let link = &mut self.ports[port.index()];
        debug_assert!(!self.schedule.is_timed() && !link.has_control_frames());
        let now = std::mem::replace(&mut cx.now, link.free_at());
        link.wake();
        if let Some(priority) = link.choose(cx) {
            self.dequeue((port, priority), cx);
        }
        cx.now = now;
        self.ports[port.index()].set_wake_for_packets()
    }

    /// Has all ports catch up, and then send in order of time.
    #[inline(always)]
    pub(super) fn time_wakes(&mut self, cx: &mut Context<'_>) {
        if !self.schedule.is_timed() {
            cold_path();
            self.catch_up_all(cx.now, cx);
            self.schedule.make_timed(&self.ports, cx.now);
        }
    }

    /// Returns when the switch will next act if nothing arrives, by a timer or by a lazy wake.
    #[inline]
    pub fn next_event(&self) -> Time {
        self.next_timer().min(self.schedule.first_lazy())
    }

    /// Ends a time window, whose arrivals the switch has had. Only after this may its state be
    /// read. Timed wakes become lazy, if the order of departures has ceased to matter.
    #[inline(always)]
    pub fn end_window(&mut self, until: Time, cx: &mut Context<'_>) {
        self.run_timers(until, cx);
        self.catch_up_all(until, cx);
        let has_control_frames = |port: PortId| self.ports[port.index()].has_control_frames();
        if self.schedule.is_timed()
            && self.pausing_pgs == 0
            && !self.schedule.waiting().any(has_control_frames)
        {
            self.schedule.make_lazy();
        }
    }

    /// Starts the port's next frame if the port is idle, and sets a wake for the one after that. The
    /// port must have caught up.
    #[inline(never)]
    pub(super) fn serve(&mut self, port: PortId, cx: &mut Context<'_>) {
        let link = &mut self.ports[port.index()];
        if link.is_idle(cx.now)
            && !link.send_control_frame(&mut self.pfc_timers, cx)
            && let Some(priority) = link.choose(cx)
        {
            self.dequeue((port, priority), cx);
        }
        if self.ports[port.index()].has_control_frames() {
            self.time_wakes(cx);
        }
        self.schedule.wake_for_work(port, &mut self.ports[port.index()], cx.now);
    }

    /// Sends the packet at the head of a queue, frees its memory, and moves the packets that are
    /// now within the queue's limit out of their headroom.
    #[inline(always)]
    fn dequeue(&mut self, queue @ (egress, priority): QueueId, cx: &mut Context<'_>) {
        let link = &mut self.ports[egress.index()];
        let Popped { queued, size, depth, is_over_limit } =
            self.queues.pop(queue, cx.fabric.switch_settings(cx.node));
        let QueuedPacket { packet, ingress, charged_to, is_expedited, .. } = queued;
        if is_expedited {
            cold_path();
            unexpedite(
                link,
                &mut self.buffer,
                (ingress, charged_to),
                (priority, packet.header.frame()),
                cx,
            );
        }
        let emptied = select_unpredictable(
            depth == Bytes::ZERO,
            PrioritySet::only(priority),
            PrioritySet::EMPTY,
        );
        link.backlog = link.backlog.without(emptied);
        let header = packet.header;
        self.transmitter.send(packet, (egress, link), depth, cx);
        self.release((ingress, charged_to), egress, (header, size), cx);
        if is_over_limit {
            self.move_within_limit(queue, cx);
        }
    }

    #[inline(never)]
    fn move_within_limit(&mut self, queue @ (_, priority): QueueId, cx: &mut Context<'_>) {
        let settings = cx.fabric.switch_settings(cx.node);
        let limit = settings.queue_limit.expect("packets are beyond it");
        while let Some((ingress, size)) = self.queues.move_within_limit(queue, limit, settings) {
            self.buffer.move_within_limit((ingress, priority), size, settings);
            self.resume_if_drained((ingress, priority), cx);
        }
    }

    /// Frees the memory of a packet that has left its queue at `egress`, which may resume its PG's peer.
    #[inline(always)]
    pub(super) fn release(
        &mut self,
        pg: PgId,
        egress: PortId,
        (header, size): (Header, Bytes),
        cx: &mut Context<'_>,
    ) {
        let settings = cx.fabric.switch_settings(cx.node);
        if cx.is_lossless(pg.1) {
            self.buffer.release(pg, size, cx.now, settings);
            if self.pausing_pgs > 0 {
                match self.has_cbfc {
                    true => self.return_credits(pg, header.frame(), cx),
                    false => self.resume_if_drained(pg, cx),
                }
            }
        } else {
            self.buffer.release_lossy((egress, pg.1), size, cx.now, settings);
        }
    }

    /// Sends XON if a PG that has paused its peer has drained far enough. Otherwise the room that
    /// was just freed may allow a link credit.
    #[inline(always)]
    pub(super) fn resume_if_drained(&mut self, pg @ (port, priority): PgId, cx: &mut Context<'_>) {
        // Most paused PGs still use their headroom, which rules XON out.
        if self.ports[port.index()].is_pausing(priority)
            && (self.has_used_credits || self.has_cbfc || !self.buffer.is_sure_to_pause(pg))
        {
            self.consider_resuming(pg, cx);
        }
    }

    #[inline(never)]
    fn consider_resuming(&mut self, pg @ (port, _): PgId, cx: &mut Context<'_>) {
        if self.buffer.shares_port_headroom(pg) {
            self.resume_all_within_allowance(port, cx);
        } else {
            self.resume_unless_held(pg, false, cx);
        }
    }

    /// Does as [`Self::resume_if_drained`] for a PG that is pausing, but sends no XON if it `is_held`.
    #[inline(always)]
    pub(super) fn resume_unless_held(
        &mut self,
        pg @ (port, priority): PgId,
        is_held: bool,
        cx: &mut Context<'_>,
    ) {
        let link = &mut self.ports[port.index()];
        let has_drained = match self.has_cbfc && link.has_cbfc_for(priority) {
            true => link.has_room_by_cbfc(priority) == Some(true),
            false => self.buffer.may_resume(pg, cx.fabric.switch_settings(cx.node)),
        };
        if !is_held && has_drained && !link.has_credit_outstanding(priority) {
            self.buffer.return_borrowed(pg);
            link.set_pausing(priority, false);
            self.pausing_pgs -= 1;
            self.serve(port, cx);
        } else if self.has_used_credits {
            self.answer_credit_request(pg, cx);
        }
    }
}
