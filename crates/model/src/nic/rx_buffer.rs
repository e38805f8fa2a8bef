//! The receive buffer of a NIC that is slow or frozen.
//!
//! A healthy NIC processes each packet as it arrives, and needs no buffer. In a slow or frozen one,
//! packets wait in a single queue. When the packets of one port and priority exceed
//! `nic.receive_buffer`, the NIC sends an XOFF, and headroom holds what is still on its way.
//! `xon.rs` decides when the peer may send again.

mod invariants;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::receiver::Receiver;
use crate::context::Context;
use crate::fabric::{Fabric, HostRates};
use crate::ids::{NodeId, PortId, Priority};
use crate::link_credit_sizes::LinkCreditSizes;
use crate::packet::{Kind, Packet};
use crate::port::Port;
use crate::settings::Headroom;
use crate::units::{Bytes, Time};

/// The packets that a NIC has received and not yet processed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct RxBuffer {
    /// How fast the host takes packets in. It is `None` if the host is never slow, and the NIC needs
    /// this buffer only because it has been frozen.
    rates: Option<HostRates>,
    is_frozen: bool,
    /// The waiting packets, in the order in which they will be processed, with their ingress ports.
    packets: VecDeque<(PortId, Box<Packet>)>,
    /// How many packets at the front of `packets` have been expedited; see [`Self::expedite`]. This
    /// includes the packet that was being processed when others were moved up behind it.
    expedited_count: usize,
    /// When the NIC will have processed the first packet, or never if it is frozen or has none.
    next_done: Time,
    /// When it began to process that packet.
    begun_at: Time,
    ports: Vec<PortOccupancy>,
    /// The most that any one port and priority has held.
    peak: Bytes,
}

/// How much of the buffer one port uses, and how far it may exceed `nic.receive_buffer`.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct PortOccupancy {
    /// Room for the packets of a lossless priority that arrive after an XOFF has been sent. Under CBFC, it
    /// is the rest of what the credits promise.
    headroom: Bytes,
    /// What a priority may hold beyond its headroom while the lossless watchdog gives its peer link
    /// credits.
    watchdog_memory: Bytes,
    /// The bytes that are waiting, for each priority.
    held: [Bytes; Priority::COUNT],
    /// The part of `held` that has been expedited.
    expedited: [Bytes; Priority::COUNT],
}

impl RxBuffer {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let headroom = |port: PortId| {
            if fabric.settings.uses_cbfc() {
                let promised = fabric.credit_limits(id)[port.index()].memory;
                return promised.saturating_sub(fabric.settings.nic.receive_buffer);
            }
            Headroom::Auto.on(
                fabric.topology.incoming(id, port),
                &fabric.settings_like(fabric.topology.ports(id)[port.index()].peer),
                fabric.largest_frame(),
            )
        };
        let ports = fabric.topology.port_ids(id).map(|port| PortOccupancy {
            headroom: headroom(port),
            watchdog_memory: LinkCreditSizes::at(id, port, fabric).watchdog_memory(),
            held: Default::default(),
            expedited: Default::default(),
        });
        Self {
            rates: HostRates::of_receiving(id, fabric),
            is_frozen: false,
            packets: VecDeque::new(),
            expedited_count: 0,
            next_done: Time::NEVER,
            begun_at: Time::ZERO,
            ports: ports.collect(),
            peak: Bytes::ZERO,
        }
    }

    pub fn adopt_rates(&mut self, fabric: &Fabric, id: NodeId) {
        self.rates = HostRates::of_receiving(id, fabric);
    }

    pub fn next_done(&self) -> Time {
        self.next_done
    }

    pub fn peak(&self) -> Bytes {
        self.peak
    }

    /// Returns whether a packet has to wait in this buffer. A frozen NIC holds every packet, but a
    /// slow one holds only data that is not urgent, and that it will keep or cannot yet judge.
    pub fn delays(&self, packet: &Packet, receiver: &Receiver, cx: &Context<'_>) -> bool {
        let is_slow = |rates: &HostRates| !self.packets.is_empty() || rates.is_limited(cx.now);
        self.is_frozen
            || (self.rates.as_ref().is_some_and(is_slow)
                && packet.waits_at_slow_receiver()
                && !(self.packets.is_empty() && receiver.would_discard(packet, cx)))
    }

    /// Returns whether the first packet has been processed. What makes a NIC slow is writing to its
    /// host's memory, so a packet that `receiver` discards takes no time once its turn has come.
    pub fn is_done_with_first(&self, receiver: &Receiver, cx: &Context<'_>) -> bool {
        let first = self.packets.front().filter(|_| !self.is_frozen);
        first.is_some_and(|(_, it)| self.next_done <= cx.now || receiver.would_discard(it, cx))
    }

    pub fn set_frozen(&mut self, is_frozen: bool, cx: &Context<'_>) {
        if std::mem::replace(&mut self.is_frozen, is_frozen) != is_frozen {
            self.schedule_next(cx);
        }
    }

    /// Queues a packet that has arrived on `port`, or drops it if there is no room. Pauses the peer
    /// if the packet takes its priority over `nic.receive_buffer`.
    pub fn add(
        &mut self,
        port: PortId,
        link: &mut Port,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) {
        // An urgent packet takes no buffer, so a frozen NIC cannot keep it.
        if packet.is_urgent() || link.is_pause_ignored_by(&packet) {
            return;
        }
        let capacity = cx.fabric.settings.nic.receive_buffer;
        let occupancy = &mut self.ports[port.index()];
        let held = &mut occupancy.held[packet.priority.index()];
        let headroom =
            if cx.is_lossless(packet.priority) { occupancy.headroom } else { Bytes::ZERO };
        let is_on_credit = link.credit_baseline(packet.priority).is_some();
        let extra = if is_on_credit { occupancy.watchdog_memory } else { Bytes::ZERO };
        if *held + packet.frame() > capacity + headroom + extra {
            return cx.drop_for_room(port, &packet);
        }
        *held += packet.frame();
        self.peak = self.peak.max(*held);
        link.hold_cbfc(packet.priority, packet.frame(), cx);
        if !link.has_room_by_cbfc(packet.priority).unwrap_or(*held <= capacity) {
            link.set_pausing(packet.priority, true);
        }
        self.packets.push_back((port, packet));
        if self.packets.len() == 1 {
            self.schedule_next(cx);
        }
    }

    /// Returns whether the bytes that wait from `port` at `priority` are within this `share` of
    /// `nic.receive_buffer`. With a share of 1 or less, that means that the headroom is free, so an
    /// XON is safe.
    pub fn is_within(
        &self,
        share: f64,
        port: PortId,
        priority: Priority,
        cx: &Context<'_>,
    ) -> bool {
        let capacity = cx.fabric.settings.nic.receive_buffer;
        self.ports[port.index()].held[priority.index()] <= capacity.scaled(share)
    }

    /// Returns how many more bytes the buffer can take from `port` at `priority` on link credit.
    pub fn room_for_link_credit(
        &self,
        port: PortId,
        priority: Priority,
        cx: &Context<'_>,
    ) -> Bytes {
        let occupancy = &self.ports[port.index()];
        let limit =
            cx.fabric.settings.nic.receive_buffer + occupancy.headroom + occupancy.watchdog_memory;
        limit - occupancy.held[priority.index()]
    }

    /// Returns the bytes from `port` at `priority` that are waiting and have not been expedited.
    pub fn unexpedited(&self, port: PortId, priority: Priority) -> Bytes {
        let occupancy = &self.ports[port.index()];
        occupancy.held[priority.index()] - occupancy.expedited[priority.index()]
    }

    /// Moves the oldest packets from `port` at `priority` ahead of other traffic, until at most
    /// `baseline` bytes of them are left behind.
    ///
    /// The baseline is what was waiting when the first link credit of this pause was given.
    /// Expediting as many bytes as have arrived since then frees the room for the next link credit,
    /// however much other ports and priorities have queued. Moving the oldest packets keeps each
    /// QP's packets in order.
    pub fn expedite(&mut self, port: PortId, priority: Priority, baseline: Bytes) {
        let mut at = self.expedited_count;
        while self.unexpedited(port, priority) > baseline {
            let (from, packet) = &self.packets[at];
            // The first packet is already being processed, so it stays first, whichever port it is
            // from.
            if at == 0 || (*from, packet.priority) == (port, priority) {
                self.ports[from.index()].expedited[packet.priority.index()] += packet.frame();
                let entry = self.packets.remove(at).expect("it was just looked at");
                self.packets.insert(self.expedited_count, entry);
                self.expedited_count += 1;
            }
            at += 1;
        }
    }

    /// Removes the first packet, even if the time to process it has not passed, as after a crash.
    pub fn take(&mut self, cx: &Context<'_>) -> Option<(PortId, Box<Packet>)> {
        let (port, mut packet) = self.packets.pop_front()?;
        if cx.fabric.needs.host_time && packet.kind == Kind::Data && self.begun_at < cx.now {
            packet.ext.get_or_insert_default().host_time = cx.now - self.begun_at;
        }
        let occupancy = &mut self.ports[port.index()];
        occupancy.held[packet.priority.index()] -= packet.frame();
        if self.expedited_count > 0 {
            self.expedited_count -= 1;
            occupancy.expedited[packet.priority.index()] -= packet.frame();
        }
        self.schedule_next(cx);
        Some((port, packet))
    }

    /// Starts processing the first packet, and works out when that will be done.
    fn schedule_next(&mut self, cx: &Context<'_>) {
        self.begun_at = cx.now;
        self.next_done = match self.packets.front().filter(|_| !self.is_frozen) {
            None => Time::NEVER,
            Some((_, packet)) => {
                let time =
                    |byte_time| cx.fabric.settings.packet.time_on_link(packet.frame(), byte_time);
                self.rates.as_ref().map_or(cx.now, |rates| rates.done_at(cx.now, time))
            }
        };
    }
}
