//! The buffer of a NIC that is slow or frozen: packets wait here, and it pauses its link when too
//! many do.

mod invariants;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::link_credit_sizes::LinkCreditSizes;
use crate::packet::Packet;
use crate::port::Port;
use crate::settings::Headroom;
use crate::units::{ByteTime, Bytes, Duration, Time};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct RxBuffer {
    /// None for a NIC that takes packets in at once when it is not frozen.
    byte_time: Option<ByteTime>,
    is_frozen: bool,
    packets: VecDeque<(PortId, Box<Packet>)>,
    /// How many of them, from the front, are expedited or were being taken in when others were.
    expedited_count: usize,
    /// When the first of them will have been taken in.
    next_done: Time,
    ports: Vec<PortOccupancy>,
    peak: Bytes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct PortOccupancy {
    headroom: Bytes,
    /// What a priority may hold beyond its headroom while it is served by link credits.
    watchdog_memory: Bytes,
    held: [Bytes; Priority::COUNT],
    /// The part of `held` that is expedited.
    expedited: [Bytes; Priority::COUNT],
}

impl RxBuffer {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let ports =
            (0..).map(PortId).zip(fabric.topology.ports(id)).map(|(port, link)| PortOccupancy {
                headroom: Headroom::Auto.on(link.cable, &fabric.settings, fabric.largest_frame()),
                watchdog_memory: LinkCreditSizes::at(id, port, fabric).watchdog_memory(),
                held: Default::default(),
                expedited: Default::default(),
            });
        Self {
            byte_time: fabric.settings.nic.receive_rate(id).map(|rate| rate.byte_time()),
            is_frozen: false,
            packets: VecDeque::new(),
            expedited_count: 0,
            next_done: Time::NEVER,
            ports: ports.collect(),
            peak: Bytes::ZERO,
        }
    }

    pub fn next_done(&self) -> Time {
        self.next_done
    }

    pub fn peak(&self) -> Bytes {
        self.peak
    }

    /// Whether a packet must wait here. A slow NIC is slow only with data.
    pub fn delays(&self, is_data: bool) -> bool {
        self.is_frozen || (is_data && self.byte_time.is_some())
    }

    pub fn set_frozen(&mut self, is_frozen: bool, cx: &Context<'_>) {
        if std::mem::replace(&mut self.is_frozen, is_frozen) != is_frozen {
            self.schedule_next(cx);
        }
    }

    pub fn add(
        &mut self,
        port: PortId,
        link: &mut Port,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) {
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
        if *held > capacity {
            link.set_pausing(packet.priority, true);
        }
        self.packets.push_back((port, packet));
        if self.packets.len() == 1 {
            self.schedule_next(cx);
        }
    }

    /// Whether what waits from `port` is within this `share` of the buffer. Up to all of it, the
    /// headroom is free, and the peer can safely be resumed.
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

    /// How much more may come from `port` on link credits.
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

    /// What waits from `port` and is not expedited.
    pub fn unexpedited(&self, port: PortId, priority: Priority) -> Bytes {
        let occupancy = &self.ports[port.index()];
        occupancy.held[priority.index()] - occupancy.expedited[priority.index()]
    }

    /// Moves the oldest packets from `port` forward, until no more than `baseline` is left behind.
    pub fn expedite(&mut self, port: PortId, priority: Priority, baseline: Bytes) {
        let mut at = self.expedited_count;
        while self.unexpedited(port, priority) > baseline {
            let (from, packet) = &self.packets[at];
            // The first packet is being taken in, so it keeps its place whoever sent it.
            if at == 0 || (*from, packet.priority) == (port, priority) {
                self.ports[from.index()].expedited[packet.priority.index()] += packet.frame();
                let entry = self.packets.remove(at).expect("it was just looked at");
                self.packets.insert(self.expedited_count, entry);
                self.expedited_count += 1;
            }
            at += 1;
        }
    }

    /// Removes the first packet, whether or not its time has come.
    pub fn take(&mut self, cx: &Context<'_>) -> Option<(PortId, Box<Packet>)> {
        let (port, packet) = self.packets.pop_front()?;
        let occupancy = &mut self.ports[port.index()];
        occupancy.held[packet.priority.index()] -= packet.frame();
        if self.expedited_count > 0 {
            self.expedited_count -= 1;
            occupancy.expedited[packet.priority.index()] -= packet.frame();
        }
        self.schedule_next(cx);
        Some((port, packet))
    }

    fn schedule_next(&mut self, cx: &Context<'_>) {
        self.next_done = match self.packets.front().filter(|_| !self.is_frozen) {
            None => Time::NEVER,
            Some((_, packet)) => {
                let time =
                    |byte_time| cx.fabric.settings.packet.time_on_link(packet.frame(), byte_time);
                cx.now + self.byte_time.map_or(Duration::ZERO, time)
            }
        };
    }
}
