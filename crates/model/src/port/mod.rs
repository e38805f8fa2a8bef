//! One end of a link. Switches and NICs use the same [`Port`].
//!
//! A port serialises frames onto its link, chooses which priority goes next, and runs PFC and the
//! per-port part of the PFC watchdog. The queues belong to the device that owns the port, which
//! tells the port which priorities have something to send.

mod counters;
mod deadlines;
mod header_shaper;
mod health;
mod link_credit;
mod pfc;
mod rate_changes;
mod timer;
mod urgent;
mod watchdog;
mod wfq;

use std::collections::VecDeque;
use std::hint::cold_path;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

pub(crate) use timer::{PfcTimer, WatchdogRequest};

use crate::context::Context;
use crate::control::Control;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::packet::{Frame, Packet};
use crate::record::{DropCause, PortTotals};
use crate::timer_queue::TimerQueue;
use crate::topology::Attachment;
use crate::units::{ByteTime, Bytes, Duration, Time};

/// The transmitter, the scheduler and the flow control of one end of a link. What an ordinary packet
/// needs of it fills one cache line.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Port {
    peer: NodeId,
    peer_port: PortId,
    /// The time from when a packet has been serialised until the peer acts on it.
    delay: Duration,
    /// The time for one byte in whole picoseconds, if that is exact, so that a frame can be timed
    /// with one multiplication.
    exact_byte_time: Option<NonZeroU16>,
    /// When the last bit leaves of the frame that is being sent.
    free_at: Time,
    /// Whether the device has a timer for `free_at`, to send the next frame. A port with nothing
    /// more to send needs no timer, which saves an event for most packets.
    is_wake_set: bool,
    /// The priorities that have something to send.
    pub backlog: PrioritySet,
    /// Whether the device has ever queued something that goes before all priorities. Until then it
    /// need not look at those queues.
    pub has_used_bypass: bool,
    /// The priorities that may not be sent now, because they are paused, the link is down or the
    /// node is frozen.
    blocked: PrioritySet,
    /// The priorities whose packets may not even be queued for this port, because its link is down,
    /// its peer is cut off, or the watchdog is discarding them.
    refused: PrioritySet,
    /// The priorities on which this port has paused its peer, because the device has no room for
    /// them.
    pausing: PrioritySet,
    /// The priorities that go before all others, because they have a link credit or expedited packets.
    urgent: PrioritySet,
    /// Whether a PFC frame, a control frame or an urgent packet is waiting to be sent.
    has_control_frames: bool,
    /// Whether the link has ever been down. Until then every arrival is intact.
    has_had_outage: bool,
    /// Whether the packet that is about to be sent was chosen over another priority, and must be
    /// charged to the weighted scheduler or to the shaper of trimmed packets.
    is_contended: bool,
    /// The priority that has had the most packets, whose packets are counted only in `traffic`.
    usual_priority: Priority,
    traffic: counters::TrafficCounters,
    /// State that few packets need. It is boxed so that the rest of the port fits in fewer cache
    /// lines.
    cold: Box<ColdState>,
}

/// The part of a [`Port`] that an ordinary packet does not touch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct ColdState {
    id: PortId,
    byte_time: ByteTime,
    rate_changes: rate_changes::RateChanges,
    peer_rate_changes: rate_changes::RateChanges,
    has_host: bool,
    /// The priorities for which the next PFC frame must tell the peer XOFF or XON.
    pfc_to_send: PrioritySet,
    controls: VecDeque<Control>,
    urgent_packets: VecDeque<Box<Packet>>,
    pfc: pfc::State,
    health: health::Health,
    watchdog: watchdog::WatchdogState,
    credits: link_credit::LinkCredits,
    wfq: wfq::WfqScheduler,
    header_shaper: header_shaper::HeaderShaper,
    counters: counters::PriorityCounters,
}

impl Port {
    pub fn new(id: PortId, attachment: &Attachment, fabric: &Fabric) -> Self {
        let topology = &fabric.topology;
        let back = topology.ports(attachment.peer)[attachment.peer_port.index()];
        let has_host = topology.is_host(attachment.peer) || topology.is_host(back.peer);
        let byte_time = attachment.cable.rate.byte_time();
        let rate_changes = rate_changes::RateChanges::of(back.peer, id, fabric);
        let peer_rate_changes =
            rate_changes::RateChanges::of(attachment.peer, attachment.peer_port, fabric);
        Self {
            peer: attachment.peer,
            peer_port: attachment.peer_port,
            delay: fabric.latency().fixed(topology.incoming(attachment.peer, attachment.peer_port)),
            exact_byte_time: (byte_time.whole_picos())
                .filter(|_| fabric.settings.packet.clock_tick.is_none() && rate_changes.is_empty()),
            free_at: Time::ZERO,
            is_wake_set: false,
            backlog: PrioritySet::EMPTY,
            blocked: PrioritySet::EMPTY,
            refused: PrioritySet::EMPTY,
            pausing: PrioritySet::EMPTY,
            urgent: PrioritySet::EMPTY,
            has_control_frames: false,
            has_had_outage: false,
            has_used_bypass: false,
            is_contended: false,
            usual_priority: Priority::ROCE,
            traffic: counters::TrafficCounters::default(),
            cold: Box::new(ColdState {
                id,
                byte_time,
                rate_changes,
                peer_rate_changes,
                has_host,
                ..ColdState::default()
            }),
        }
    }

    pub fn id(&self) -> PortId {
        self.cold.id
    }

    pub fn free_at(&self) -> Time {
        self.free_at
    }

    /// Whether a frame could start now without overtaking one that is waiting for the port's timer.
    pub fn is_idle(&self, now: Time) -> bool {
        !self.is_wake_set && self.free_at <= now
    }

    /// Whether the port has a frame that it is allowed to send.
    pub fn has_work(&self) -> bool {
        self.has_control_frames || !self.backlog.without(self.blocked).is_empty()
    }

    /// Whether a PFC frame, a control frame or an urgent packet is waiting to be sent.
    pub fn has_control_frames(&self) -> bool {
        self.has_control_frames
    }

    /// Whether a packet of `priority` may not be sent now, even if the port is idle.
    pub fn is_blocked(&self, priority: Priority) -> bool {
        self.blocked.contains(priority)
    }

    /// Whether both ends of this port's link are switches.
    pub fn joins_switches(&self) -> bool {
        !self.cold.has_host
    }

    /// Sends a PFC frame, a control frame or an urgent packet if one waits, and says whether it did.
    /// The port must be idle.
    #[inline(always)]
    pub fn send_control_frame(
        &mut self,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) -> bool {
        self.has_control_frames && self.send_waiting_control_frame(timers, cx)
    }

    #[cold]
    fn send_waiting_control_frame(
        &mut self,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) -> bool {
        if !self.cold.pfc_to_send.is_empty() {
            self.send_pfc(timers, cx);
        } else if let Some(control) = self.cold.controls.pop_front() {
            self.put_on_link(
                cx.fabric.settings.packet.pause,
                Frame::Control(Box::new(control)),
                self.delay,
                cx,
            );
        } else if let Some(packet) = self.cold.urgent_packets.pop_front() {
            self.transmit(packet, cx);
        }
        self.has_control_frames =
            !(self.cold.controls.is_empty() && self.cold.urgent_packets.is_empty());
        true
    }

    /// Returns the time for which the device must set a timer to send the port's next frame, unless
    /// the device has set one already.
    pub fn set_wake(&mut self) -> Option<Time> {
        (!std::mem::replace(&mut self.is_wake_set, true)).then_some(self.free_at)
    }

    /// Sets the port's wake if it has a packet that it may send, and otherwise clears it. Returns
    /// [`Self::wake_time`]. Which it will be is unpredictable, so this does not branch.
    #[inline(always)]
    pub fn set_wake_for_packets(&mut self) -> Time {
        self.is_wake_set = !self.backlog.without(self.blocked).is_empty();
        self.wake_time()
    }

    /// Sets the port's wake if it `has_work`. That is unpredictable, so this does not branch.
    #[inline(always)]
    pub fn set_wake_if(&mut self, has_work: bool) {
        self.is_wake_set |= has_work;
    }

    /// When the device's timer for this port's next frame is due, or never if there is none.
    pub fn wake_time(&self) -> Time {
        std::hint::select_unpredictable(self.is_wake_set, self.free_at, Time::NEVER)
    }

    /// Notes that the device's timer for this port has fired.
    pub fn wake(&mut self) {
        self.is_wake_set = false;
    }

    /// Whether the port has a packet that it may send, and the device has no timer for it.
    pub fn has_packets_but_no_wake(&self) -> bool {
        !self.is_wake_set & !self.backlog.without(self.blocked).is_empty()
    }

    /// Does as [`Self::wake`] if the port is free `now`. That is unpredictable, so this does not branch.
    pub fn wake_if_free(&mut self, now: Time) {
        self.is_wake_set &= self.free_at > now;
    }

    /// Chooses the priority that sends next. Urgent priorities go first, then strict ones, and the
    /// rest share the link by weight. Trimmed packets are strict only within their shaper's limit.
    #[inline(always)]
    pub fn choose(&mut self, cx: &Context<'_>) -> Option<Priority> {
        let ready = self.backlog.without(self.blocked);
        if !ready.has_several() {
            self.is_contended = false;
            return ready.highest();
        }
        self.choose_among(ready, cx)
    }

    #[inline(never)]
    fn choose_among(&mut self, mut ready: PrioritySet, cx: &Context<'_>) -> Option<Priority> {
        let shaped = cx.fabric.settings.strict_trimmed_priority();
        if let Some(shaped) = shaped
            && self.cold.header_shaper.must_yield(cx)
        {
            ready = ready.without(PrioritySet::only(shaped));
        }
        let strict = cx.fabric.settings.priorities.strict.or(PrioritySet::only(Priority::ESCAPE));
        let strict = ready.and(self.urgent).highest().or(ready.and(strict).highest());
        self.is_contended = strict.is_none() || strict == shaped;
        strict.or_else(|| self.cold.wfq.choose(ready))
    }

    /// How long `frame` takes on this link.
    #[inline(always)]
    pub fn time_for(&self, frame: Bytes, cx: &Context<'_>) -> Duration {
        let sizes = &cx.fabric.settings.packet;
        match self.exact_byte_time {
            Some(picos) => Duration::from_picos(sizes.on_wire(frame).0 * u64::from(picos.get())),
            None if self.cold.rate_changes.is_empty() => {
                sizes.time_on_link(frame, self.cold.byte_time)
            }
            None => self
                .cold
                .rate_changes
                .stretched(sizes.time_on_link(frame, self.cold.byte_time), cx.now),
        }
    }

    /// The first time after `now` at which a fault changes the rate of this port.
    #[inline(always)]
    pub fn next_rate_change(&self, now: Time) -> Time {
        match self.exact_byte_time {
            Some(_) => Time::NEVER,
            None => self.cold.rate_changes.next_after(now),
        }
    }

    /// Starts sending `packet`. The port must be idle.
    #[inline(always)]
    pub fn transmit(&mut self, packet: Box<Packet>, cx: &mut Context<'_>) {
        let on_wire = cx.fabric.settings.packet.on_wire(packet.frame());
        self.count_sent(packet.priority, on_wire);
        if self.is_contended {
            self.charge_scheduler(&packet, on_wire, cx);
        }
        if !self.urgent.is_empty() && self.urgent.contains(packet.priority) {
            cold_path();
            self.spend_credit(packet.priority, on_wire);
        }
        let at = self.serialise(packet.frame(), cx) + self.delay;
        cx.send_packet(at, (self.peer, self.peer_port), packet.into());
    }

    /// Charges the priority of `packet` for having been chosen over another.
    #[cold]
    fn charge_scheduler(&mut self, packet: &Packet, on_wire: Bytes, cx: &Context<'_>) {
        self.is_contended = false;
        let settings = &cx.fabric.settings;
        if settings.strict_trimmed_priority() == Some(packet.priority) {
            let on_link = self.time_for(packet.frame(), cx);
            self.cold.header_shaper.charge(cx.now, on_link);
        } else {
            let ready = self.backlog.without(self.blocked);
            self.cold.wfq.charge(packet.priority, on_wire, ready, settings);
        }
    }

    /// Counts a packet that has arrived, and returns true. If its link failed while it crossed, its
    /// sender has been cut off, or the watchdog discards it, this records a drop and returns false.
    #[inline(always)]
    pub fn accept_packet(&mut self, packet: &Packet, cx: &mut Context<'_>) -> bool {
        if !self.accepts_every_arrival(cx.now) {
            return self.accept_packet_in_trouble(packet, cx);
        }
        self.count_arrival(packet, cx);
        true
    }

    /// Does as [`Self::accept_packet`], while the port [`Self::accepts_every_arrival`].
    #[inline(always)]
    pub fn count_arrival(&mut self, packet: &Packet, cx: &Context<'_>) {
        self.count_received(packet.priority, cx.fabric.settings.packet.on_wire(packet.frame()));
    }

    /// Whether [`Self::accept_packet`] would accept any packet that arrives `now`.
    #[inline(always)]
    pub fn accepts_every_arrival(&self, now: Time) -> bool {
        self.is_arrival_intact(now) && self.refused.is_empty()
    }

    #[cold]
    fn accept_packet_in_trouble(&mut self, packet: &Packet, cx: &mut Context<'_>) -> bool {
        let is_link_working = self.is_arrival_intact(cx.now) && self.is_usable();
        if !is_link_working && !self.was_in_pipeline_at_outage(cx.now) {
            cx.record_drop(self.cold.id, packet, DropCause::CrashedOrCut);
            return false;
        }
        self.count_received(packet.priority, cx.fabric.settings.packet.on_wire(packet.frame()));
        !self.discard_arrival(packet, cx)
    }

    /// Records the pauses that are still open at the end of the run, and returns the totals that
    /// the port keeps. The device adds those of its queues.
    pub fn finish(&mut self, cx: &mut Context<'_>) -> PortTotals {
        self.end_all_pauses(cx);
        self.record_discarded_arrivals(cx);
        PortTotals {
            traffic: self.traffic(),
            pause_frames_sent: self.cold.pfc.pause_frames_sent,
            paused: self.cold.pfc.total_paused,
            by_priority: self.totals_by_priority(cx),
            ..PortTotals::default()
        }
    }

    /// Starts sending a frame that is no packet. It arrives `delay` after it has been serialised.
    fn put_on_link(&mut self, size: Bytes, frame: Frame, delay: Duration, cx: &mut Context<'_>) {
        let at = self.serialise(size, cx) + delay;
        cx.out.add_frame(at, (self.peer, self.peer_port), frame);
    }

    /// Occupies the link with a frame of this `size`, and returns when its last bit leaves.
    #[inline(always)]
    fn serialise(&mut self, size: Bytes, cx: &Context<'_>) -> Time {
        debug_assert!(self.is_idle(cx.now), "two frames at once on one link");
        self.free_at = cx.now + self.time_for(size, cx);
        self.free_at
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_port_fills_one_cache_line() {
        assert_eq!(size_of::<super::Port>(), 64);
    }
}
