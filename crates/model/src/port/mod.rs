//! One end of a link. Switches and NICs use the same [`Port`].
//!
//! A port serialises frames onto its link, chooses which priority goes next, and runs PFC or CBFC and the
//! per-port part of the PFC watchdog. The queues belong to the device that owns the port, which
//! tells the port which priorities have something to send.

mod by_priority;
mod cbfc;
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
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

pub(crate) use timer::{PfcTimer, WatchdogRequest};

use crate::context::Context;
use crate::control::Control;
use crate::descriptor::{Class, Descriptor, Header};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::inboxes::Address;
use crate::packet::{Arrival, Frame, Packet};
use crate::record::{DropCause, PortTotals};
use crate::timer_queue::TimerQueue;
use crate::topology::Attachment;
use crate::units::{ByteTime, Bytes, Duration, Time};

/// The transmitter, the scheduler and the flow control of one end of a link. What an ordinary packet
/// needs of it fills one cache line.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Port {
    peer: Address,
    /// See [`Self::is_plain_for`].
    plain_for: Class,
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
    /// Whether the link has ever been down, or uses CBFC. Otherwise an arrival need only be counted.
    checks_arrivals: bool,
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
    /// See [`Fabric::takes_general_paths`].
    is_never_plain: bool,
    /// The priorities for which the next PFC frame must tell the peer XOFF or XON.
    pfc_to_send: PrioritySet,
    controls: VecDeque<Control>,
    urgent_packets: VecDeque<Box<Packet>>,
    pfc: pfc::State,
    /// Present if the link uses CBFC.
    cbfc: Option<Box<cbfc::Cbfc>>,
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
        let mut port = Self {
            peer: Address::of(attachment.peer, attachment.peer_port),
            plain_for: Class::NONE,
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
            checks_arrivals: fabric.settings.uses_cbfc(),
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
                is_never_plain: fabric.takes_general_paths,
                pfc: pfc::State::new(back.peer, id, fabric),
                cbfc: cbfc::Cbfc::new(back.peer, id, fabric).map(Box::new),
                ..ColdState::default()
            }),
        };
        port.update_plainness();
        port
    }

    /// Whether the port is *plain* for a `class` of packets. It is so for the ordinary packets of its usual priority, while
    /// its link is sound, of a usual rate and without CBFC, nothing is paused in either direction, and the watchdog is idle.
    /// Such a packet is only counted as it arrives, and only counted and timed as it leaves.
    #[inline(always)]
    pub fn is_plain_for(&self, class: Class) -> bool {
        self.plain_for == class
    }

    /// Whether `priority` has something to send, and no other has.
    #[inline(always)]
    pub fn has_only(&self, priority: Priority) -> bool {
        self.backlog == PrioritySet::only(priority)
    }

    /// Sets the backlog and the wake of a plain port, at which only `priority` may have something to send.
    #[inline(always)]
    pub fn set_sole_backlog(&mut self, priority: Priority, has_packets: bool) {
        let only = PrioritySet::only(priority);
        self.backlog = std::hint::select_unpredictable(has_packets, only, PrioritySet::EMPTY);
        self.is_wake_set = has_packets;
    }

    /// How long so many bytes on the wire take on the link of a plain port.
    #[inline(always)]
    pub fn plain_time_for(&self, on_wire: Bytes) -> Duration {
        Duration::from_picos(
            on_wire.0.wrapping_mul(self.exact_byte_time.map_or(0, u16::from).into()),
        )
    }

    /// Must follow every change to what [`Self::plain_class`] reads.
    fn update_plainness(&mut self) {
        self.plain_for = self.plain_class();
    }

    fn plain_class(&self) -> Class {
        let is_plain = self.blocked.or(self.refused).or(self.pausing).or(self.urgent).is_empty()
            && !self.checks_arrivals
            && !self.cold.is_never_plain
            && self.exact_byte_time.is_some()
            && self.usual_priority != Priority::ESCAPE;
        if is_plain { Class::ordinary(self.usual_priority) } else { Class::NONE }
    }

    /// Whether the port is right about the packets for which it is plain.
    pub fn is_plainness_current(&self) -> bool {
        self.plain_for == self.plain_class()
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

    /// Does as [`Self::is_idle`] with one branch for its caller.
    #[inline(always)]
    pub fn is_idle_unpredictably(&self, now: Time) -> bool {
        std::hint::select_unpredictable(self.is_wake_set, Time::NEVER, self.free_at) <= now
    }

    /// Whether a packet that finds the port idle `now` is the first of a burst.
    #[inline(always)]
    pub fn begins_burst(&self, now: Time) -> bool {
        (self.free_at < now) & self.backlog.is_empty()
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

    /// Sends a PFC frame, a control frame or an urgent packet if one waits, and says whether the port has had
    /// its turn. Under CBFC it may only have set timers.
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
        if !self.has_cbfc() || self.serve_cbfc(timers, cx) {
            self.send_first_control_frame(timers, cx);
        }
        let cold = &self.cold;
        let is_waiting = |cbfc: &cbfc::Cbfc| cbfc.needs_service() || !cold.pfc_to_send.is_empty();
        self.has_control_frames = !(cold.controls.is_empty() && cold.urgent_packets.is_empty())
            || cold.cbfc.as_deref().is_some_and(is_waiting);
        true
    }

    #[inline(always)]
    fn send_first_control_frame(
        &mut self,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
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

    /// Does as [`Self::choose`], when the device knows that only one priority has a packet that may be sent.
    #[inline(always)]
    pub fn choose_unopposed(&mut self) {
        self.is_contended = false;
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

    /// How long so many `bytes` take at the link's rate without faults.
    #[inline(always)]
    pub fn nominal_time_for(&self, bytes: Bytes) -> Duration {
        match self.exact_byte_time {
            Some(_) => self.plain_time_for(bytes),
            None => self.cold.byte_time.times(bytes),
        }
    }

    /// Takes up the rates that the faults of `fabric` give both ends of this link. The port is one of `node`.
    pub fn adopt_rates(&mut self, fabric: &Fabric, node: NodeId) {
        let link = fabric.topology.ports(node)[self.cold.id.index()];
        self.cold.rate_changes = rate_changes::RateChanges::of(node, self.cold.id, fabric);
        self.cold.peer_rate_changes =
            rate_changes::RateChanges::of(link.peer, link.peer_port, fabric);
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
        self.send(packet.into(), cx);
    }

    /// Does as [`Self::transmit`].
    #[inline(always)]
    pub fn send(&mut self, packet: Descriptor, cx: &mut Context<'_>) {
        debug_assert!(self.is_idle(cx.now), "two frames at once on one link");
        let on_wire = cx.fabric.settings.packet.on_wire(packet.header.frame());
        if self.is_plain_for(packet.header.class()) && !self.is_contended {
            self.send_plain(packet, on_wire, cx.now, cx);
        } else {
            self.send_with_care(packet, on_wire, cx);
        }
    }

    /// Starts sending a packet for which the port is plain, `at` a time when it is free. It must not have chosen the
    /// packet's priority over another.
    #[inline(always)]
    pub fn send_plain(
        &mut self,
        packet: Descriptor,
        on_wire: Bytes,
        at: Time,
        cx: &mut Context<'_>,
    ) {
        debug_assert!(self.free_at <= at && !self.is_contended);
        self.count_plain_departure(on_wire);
        self.free_at = at.after_short(self.plain_time_for(on_wire));
        self.deliver(packet, self.free_at.after_short(self.delay), cx);
    }

    #[cold]
    #[inline(never)]
    fn send_with_care(&mut self, packet: Descriptor, on_wire: Bytes, cx: &mut Context<'_>) {
        let priority = packet.header.priority();
        self.count_sent(priority, on_wire);
        if self.is_contended {
            self.charge_scheduler(packet.header, on_wire, cx);
        }
        if self.urgent.contains(priority) {
            self.spend_credit(priority, on_wire);
        }
        if self.checks_arrivals && self.has_cbfc() {
            self.spend_cbfc(priority, packet.header.frame(), cx);
        }
        let at = self.serialise(packet.header.frame(), cx) + self.delay;
        self.deliver(packet, at, cx);
    }

    /// Starts loading the place in the peer's inbox at which the next packet will be put.
    #[inline(always)]
    pub fn prefetch_peers_inbox(&self, cx: &Context<'_>) {
        cx.out.inboxes.prefetch_end(self.peer, 0..1);
    }

    /// Does likewise for so many `packets` that are well ahead. A leaf's inbox is filled by one host after another, each of
    /// which sends its packets far sooner than memory can answer.
    #[inline(always)]
    pub fn prefetch_leafs_inbox(&self, packets: usize, cx: &Context<'_>) {
        cx.out.inboxes.prefetch_end(self.peer, 24..24 + packets);
    }

    /// Has `packet` reach the peer `at` this time.
    #[inline(always)]
    fn deliver(&self, packet: Descriptor, at: Time, cx: &mut Context<'_>) {
        if let Err(packet) = cx.out.inboxes.put_packet(at, self.peer, packet) {
            self.deliver_frame(Frame::Packet(packet.open()), at, cx);
        }
    }

    /// Does likewise for a frame that is to be in no inbox.
    #[cold]
    #[inline(never)]
    fn deliver_frame(&self, frame: Frame, at: Time, cx: &mut Context<'_>) {
        let attachment = &cx.fabric.topology.ports(cx.node)[self.cold.id.index()];
        let (node, port) = (attachment.peer, attachment.peer_port);
        cx.out.arrivals.push(Arrival { at, node, port, frame });
    }

    /// Charges the priority of `packet` for having been chosen over another.
    #[cold]
    fn charge_scheduler(&mut self, packet: Header, on_wire: Bytes, cx: &Context<'_>) {
        self.is_contended = false;
        let settings = &cx.fabric.settings;
        if settings.strict_trimmed_priority() == Some(packet.priority()) {
            let on_link = self.time_for(packet.frame(), cx);
            self.cold.header_shaper.charge(cx.now, on_link);
        } else {
            let ready = self.backlog.without(self.blocked);
            self.cold.wfq.charge(packet.priority(), on_wire, ready, settings);
        }
    }

    /// Counts a packet that has arrived, and returns true. If its link failed while it crossed, its
    /// sender has been cut off, or the watchdog discards it, this records a drop and returns false.
    #[inline(always)]
    pub fn accept_packet(&mut self, packet: &Packet, cx: &mut Context<'_>) -> bool {
        if !self.accepts_every_arrival(cx.now) {
            return self.accept_packet_in_trouble(packet, cx);
        }
        self.count_received(packet.priority, cx.fabric.settings.packet.on_wire(packet.frame()));
        true
    }

    /// Does as [`Self::accept_packet`] for a packet that arrives `at` this time, if the port
    /// [`Self::accepts_every_arrival`]. Otherwise this does nothing, and returns false.
    #[inline(always)]
    pub fn try_accept(&mut self, packet: Header, at: Time, cx: &Context<'_>) -> bool {
        let on_wire = cx.fabric.settings.packet.on_wire(packet.frame());
        if self.is_plain_for(packet.class()) {
            self.count_plain_arrival(on_wire);
        } else if self.accepts_every_arrival(at) {
            std::hint::cold_path();
            self.count_received(packet.priority(), on_wire);
        } else {
            return false;
        }
        true
    }

    /// Does as [`Self::accept_packet`], and usually does not touch the packet.
    #[inline(always)]
    pub fn accept_descriptor(&mut self, packet: &Descriptor, cx: &mut Context<'_>) -> bool {
        if !self.accepts_every_arrival(cx.now) {
            return self.accept_packet_in_trouble(packet, cx);
        }
        let on_wire = cx.fabric.settings.packet.on_wire(packet.header.frame());
        self.count_received(packet.header.priority(), on_wire);
        true
    }

    /// Whether [`Self::accept_packet`] would accept any packet that arrives `now`, and only count it.
    #[inline(always)]
    pub fn accepts_every_arrival(&self, now: Time) -> bool {
        (!self.checks_arrivals || (self.is_arrival_intact(now) && !self.has_cbfc()))
            && self.refused.is_empty()
    }

    #[cold]
    fn accept_packet_in_trouble(&mut self, packet: &Packet, cx: &mut Context<'_>) -> bool {
        self.receive_on_cbfc(packet.priority, packet.frame(), cx);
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
        self.deliver_frame(frame, at, cx);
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
