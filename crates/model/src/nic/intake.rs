//! The buffer of a NIC that is slow or frozen: packets wait here, and it pauses its link when too
//! many do.

mod invariants;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::Packet;
use crate::port::Port;
use crate::settings::Headroom;
use crate::units::{ByteTime, Bytes, Duration, Time};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Intake {
    /// None for a NIC that takes packets in at once when it is not frozen.
    byte_time: Option<ByteTime>,
    is_frozen: bool,
    waiting: VecDeque<(PortId, Box<Packet>)>,
    /// When the first of them will have been taken in.
    next_done: Time,
    inlets: Vec<Inlet>,
    peak: Bytes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Inlet {
    headroom: Bytes,
    held: [Bytes; Priority::COUNT],
}

impl Intake {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let inlets = fabric.topology.ports(id).iter().map(|port| Inlet {
            headroom: Headroom::Auto.on(port.cable, &fabric.settings, fabric.largest_frame()),
            held: Default::default(),
        });
        Self {
            byte_time: fabric.settings.nic.receive_rate(id).map(|rate| rate.byte_time()),
            is_frozen: false,
            waiting: VecDeque::new(),
            next_done: Time::NEVER,
            inlets: inlets.collect(),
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
            self.time_next(cx);
        }
    }

    pub fn add(
        &mut self,
        port: PortId,
        link: &mut Port,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) {
        let room = cx.fabric.settings.nic.receive_buffer;
        let inlet = &mut self.inlets[port.index()];
        let held = &mut inlet.held[packet.priority.index()];
        let headroom = if cx.is_lossless(packet.priority) { inlet.headroom } else { Bytes::ZERO };
        if *held + packet.frame() > room + headroom {
            return cx.drop_for_room(port, &packet);
        }
        *held += packet.frame();
        self.peak = self.peak.max(*held);
        if *held > room {
            link.set_pausing(packet.priority, true);
        }
        self.waiting.push_back((port, packet));
        if self.waiting.len() == 1 {
            self.time_next(cx);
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
        let room = cx.fabric.settings.nic.receive_buffer;
        self.inlets[port.index()].held[priority.index()] <= room.scaled(share)
    }

    /// Removes the first packet, whether or not its time has come.
    pub fn take(&mut self, cx: &Context<'_>) -> Option<(PortId, Box<Packet>)> {
        let (port, packet) = self.waiting.pop_front()?;
        self.inlets[port.index()].held[packet.priority.index()] -= packet.frame();
        self.time_next(cx);
        Some((port, packet))
    }

    fn time_next(&mut self, cx: &Context<'_>) {
        self.next_done = match self.waiting.front().filter(|_| !self.is_frozen) {
            None => Time::NEVER,
            Some((_, packet)) => {
                let time =
                    |byte_time| cx.fabric.settings.packet.time_on_link(packet.frame(), byte_time);
                cx.now + self.byte_time.map_or(Duration::ZERO, time)
            }
        };
    }
}
