//! Packet trimming: what a switch does with a lossy packet if `switch.trimming.enabled` is set.
//!
//! A data packet that finds its egress queue at the trimming threshold, or the buffer full, loses
//! its payload. Its headers wait at the same port, in the queue of the trimmed packets' priority.
//! They overtake the queued data, so the sender hears of the loss sooner than any ACK could tell it.
//! A trimmed packet that finds no room either is dropped like any other lossy packet.

use std::collections::BTreeMap;
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use super::Switch;
use super::queues::QueuedPacket;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::packet::{Kind, Packet, PacketExt, TrimInfo};
use crate::random::Random;
use crate::record::{Event, Trims};
use crate::settings::TrimSelection;
use crate::units::{Bytes, Time};

/// The trimming thresholds and counters of one switch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Trimmer {
    ports: Vec<PortTrimming>,
    /// The priorities whose data is trimmed.
    priorities: PrioritySet,
    /// For each priority, how deep any packet may make a queue.
    limits: [Bytes; Priority::CLASSES],
    /// Decides between the arriving packet and the last one in the queue.
    random: Random,
    /// The trims that have not been recorded yet, by port, priority, source and destination. A
    /// congested switch trims most of what it receives, so there is not a record for each.
    unrecorded: BTreeMap<(PortId, Priority, NodeId, NodeId), Trims>,
    /// The end of the interval in which those trims happened.
    interval_ends: Time,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct PortTrimming {
    threshold: Bytes,
    trimmed_packets: u64,
}

impl Trimmer {
    /// Returns the state of switch `id`, or `None` if switches do not trim.
    pub fn new(fabric: &Fabric, id: NodeId) -> Option<Self> {
        let ports = fabric.topology.ports(id).iter().map(|port| {
            let is_last_hop = fabric.topology.is_host(port.peer);
            let threshold = fabric.trimming_threshold(id, port.cable.rate, is_last_hop)?;
            Some(PortTrimming { threshold, trimmed_packets: 0 })
        });
        let ports = ports.collect::<Option<_>>()?;
        let random = Random::new(fabric.seed, "trimming", id.0.into());
        let (settings, mut limits) =
            (&fabric.settings.switch, [Bytes(u64::MAX); Priority::CLASSES]);
        let mut priorities = PrioritySet::EMPTY;
        for priority in PrioritySet::ALL.iter() {
            priorities.set(priority, fabric.settings.trims(priority));
            let own =
                settings.trimming.queue_limit.filter(|_| priority == settings.trimming.priority);
            let limit = &mut limits[priority.index()];
            *limit = settings.queue_limit.into_iter().chain(own).fold(*limit, Bytes::min);
        }
        let (unrecorded, interval_ends) = (BTreeMap::new(), Time::ZERO);
        Some(Self { ports, priorities, limits, random, unrecorded, interval_ends })
    }

    /// Returns how deep `packet` may make its queue at `egress`. The trimming threshold applies only to
    /// data, so the ACKs that share a queue with data still find room in it.
    #[inline(always)]
    pub fn max_depth_for(&self, packet: &Descriptor, egress: PortId) -> Bytes {
        self.max_depth(packet.header.priority(), has_payload(packet), egress)
    }

    /// Does the same for any packet of a `priority`. Whether it `has_payload` is unpredictable.
    #[inline(always)]
    pub fn max_depth(&self, priority: Priority, has_payload: bool, egress: PortId) -> Bytes {
        let limit = self.limits[priority.index()];
        let for_data = limit.min(self.ports[egress.index()].threshold);
        select_unpredictable(has_payload & self.priorities.contains(priority), for_data, limit)
    }

    fn can_trim(&self, packet: &Descriptor) -> bool {
        has_payload(packet) && self.priorities.contains(packet.header.priority())
    }

    /// Counts `packet`, which is about to be trimmed at `port`.
    fn count(&mut self, port: PortId, packet: &Packet, cx: &mut Context<'_>) {
        if cx.now >= self.interval_ends {
            self.flush(cx);
            self.interval_ends = cx.now + Trims::INTERVAL;
        }
        let Packet { priority, src, dst, .. } = *packet;
        let first = Trims { port, priority, src, dst, from: cx.now, until: cx.now, packets: 0 };
        let trims = self.unrecorded.entry((port, priority, src, dst)).or_insert(first);
        trims.until = cx.now;
        trims.packets += 1;
        self.ports[port.index()].trimmed_packets += 1;
    }

    /// Records the trims that have not been recorded yet.
    pub fn flush(&mut self, cx: &mut Context<'_>) {
        for trims in std::mem::take(&mut self.unrecorded).into_values() {
            cx.record(Event::Trimmed(trims));
        }
    }

    pub fn trimmed_packets(&self, port: PortId) -> u64 {
        self.ports[port.index()].trimmed_packets
    }

    /// Returns whether this state fits a switch with so many `ports`.
    pub fn has_ports(&self, ports: usize) -> bool {
        self.ports.len() == ports
    }
}

impl Switch {
    /// Queues a lossy packet on a switch that trims. If there is no room for it, a data packet is
    /// trimmed, and any other is dropped.
    #[inline(never)]
    pub(super) fn enqueue_or_trim(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Descriptor,
        cx: &mut Context<'_>,
    ) {
        let Err(mut refused) = self.try_enqueue_lossy(ingress, egress, packet, cx) else { return };
        let trimmer = self.trimmer.as_mut().expect("this switch trims");
        if !trimmer.can_trim(&refused.packet) {
            return cx.drop_for_room(egress, &refused.packet);
        }
        let settings = cx.fabric.switch_settings(cx.node);
        // Packets of one size take the same memory, so exchanging them changes no count.
        if cx.fabric.settings.switch.trimming.selection == TrimSelection::ArrivingOrLast
            && trimmer.random.below(2) == 0
            && let Some(last) = self.queues.last_mut((egress, refused.packet.priority))
            && last.size(settings) == refused.size(settings)
            && trimmer.can_trim(&last.packet)
        {
            std::mem::swap(last, &mut refused);
        }
        let QueuedPacket { mut packet, ingress, .. } = refused;
        trimmer.count(egress, &packet, cx);
        let peer = cx.fabric.topology.ports(cx.node)[egress.index()].peer;
        let is_last_hop = peer == packet.dst;
        packet.edit(|packet| trim(packet, is_last_hop, cx.fabric));
        if let Err(refused) = self.try_enqueue_lossy(ingress, egress, packet, cx) {
            cx.drop_for_room(egress, &refused.packet);
        }
    }

    /// Admits a lossy packet to the buffer and queues it, or hands it back if there is no room.
    fn try_enqueue_lossy(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Descriptor,
        cx: &mut Context<'_>,
    ) -> Result<(), QueuedPacket> {
        let settings = cx.fabric.switch_settings(cx.node);
        let (queue, trimmer) =
            ((egress, packet.priority), self.trimmer.as_ref().expect("this switch trims"));
        let (size, depth) = (settings.in_cells(packet.frame()), self.queues.bytes(queue));
        let is_admitted = depth + size <= trimmer.max_depth_for(&packet, egress)
            && self.admit_lossy((ingress, queue.1), egress, depth, size, cx);
        let queued = QueuedPacket::new(packet, ingress);
        if !is_admitted {
            return Err(queued);
        }
        self.push(queue, queued, false, cx);
        self.schedule.wake_for_work(egress, &mut self.ports[egress.index()], cx.now);
        Ok(())
    }
}

/// Returns whether `packet` is data. A probe travels as data, but has no payload to cut off.
#[inline(always)]
fn has_payload(packet: &Descriptor) -> bool {
    packet.header.is_data() && !(packet.header.is_special() && packet.probe().is_some())
}

/// Cuts off a data packet's payload, and with it everything that would let its receiver deliver a
/// message. A demand for credit is in the headers, so it stays.
fn trim(packet: &mut Packet, is_last_hop: bool, fabric: &Fabric) {
    let settings = &fabric.settings.switch.trimming;
    let trim = Some(TrimInfo { original_frame_bytes: packet.frame_bytes, is_last_hop });
    let ext = packet.ext.get_or_insert_default();
    **ext = PacketExt { trim, demand: ext.demand, ..PacketExt::default() };
    packet.kind = Kind::Trimmed;
    packet.frame_bytes = packet.frame().min(settings.size).0 as u16;
    packet.priority = settings.priority;
    packet.telemetry = None;
}
