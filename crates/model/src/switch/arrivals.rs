//! How a switch routes the packets that arrive, and sends them on at once if it can.

use std::hint::cold_path;

use super::Switch;
use super::port_grades::EgressState;
use crate::context::Context;
use crate::device::{Device, Timers};
use crate::ids::{PortId, Priority};
use crate::inboxes::InboxEntry;
use crate::packet::Packet;
use crate::prefetch::prefetch;
use crate::units::{Bytes, Time};

/// A packet is prefetched when so many others are still before it.
const PREFETCH_AHEAD: usize = 14;
/// A packet is routed when so many others are still before it.
const ROUTE_AHEAD: usize = 5;
/// The size of the ring that holds those routes.
const RING: usize = (ROUTE_AHEAD + 1).next_power_of_two();

impl Switch {
    /// Takes the packets of these `entries`, which are in order, and handles them and the timers before the
    /// last of them. Their times count from `base`.
    ///
    /// Routing is a long chain of loads, which ends at a port that is seldom in the cache. Whether the packet
    /// must wait there is unpredictable, so the CPU cannot run ahead by itself. Packets are therefore routed
    /// a little before their turn.
    #[inline(never)]
    pub fn receive_all(&mut self, entries: &mut [InboxEntry], base: Time, cx: &mut Context<'_>) {
        let (mut egresses, mut timer) = ([None; RING], self.next_timer());
        entries.iter().take(PREFETCH_AHEAD).for_each(InboxEntry::prefetch);
        for (entry, egress) in entries.iter().take(ROUTE_AHEAD).zip(&mut egresses) {
            *egress = self.look_ahead(entry, cx);
        }
        for index in 0..entries.len() {
            entries.get(index + PREFETCH_AHEAD).map(InboxEntry::prefetch);
            if let Some(coming) = entries.get(index + ROUTE_AHEAD) {
                egresses[(index + ROUTE_AHEAD) % RING] = self.look_ahead(coming, cx);
            }
            let entry = &mut entries[index];
            let at = entry.at(base);
            while timer < at {
                let revision = self.router.revision();
                cx.move_to(timer);
                self.on_timer(cx);
                timer = self.next_timer();
                if self.router.revision() != revision {
                    egresses = [None; RING];
                }
            }
            cx.move_to(at);
            let packet = entry.take_packet();
            if self.forward(entry.port(), packet, egresses[index % RING], cx)
                == Timers::MayHaveChanged
            {
                timer = self.next_timer();
            }
        }
    }

    /// Returns the egress port of a packet that is yet to arrive, if the installed routes alone decide it.
    /// Starts loading what the packet will need into the cache.
    #[inline(always)]
    fn look_ahead(&self, entry: &InboxEntry, cx: &Context<'_>) -> Option<PortId> {
        let (packet, ingress) = (entry.packet()?, entry.port());
        let candidates = self.router.ports_to(packet.dst, &cx.fabric.topology);
        let egress = self.load_balancer.foresee(packet, candidates, cx);
        let port = egress.unwrap_or(ingress);
        self.prefetch_for_packet(packet);
        prefetch(&self.ports[ingress.index()]);
        prefetch(&self.ports[port.index()]);
        if self.buffer.held() > Bytes::ZERO {
            self.buffer.prefetch_pg((ingress, packet.priority));
            prefetch(self.queues.get((port, packet.priority)));
        }
        egress
    }

    /// Handles a packet that has arrived now. The installed routes lead it to `egress`, if that is known.
    #[inline(always)]
    pub(super) fn forward(
        &mut self,
        ingress: PortId,
        mut packet: Box<Packet>,
        egress: Option<PortId>,
        cx: &mut Context<'_>,
    ) -> Timers {
        if !self.ports[ingress.index()].accept_packet(&packet, cx) {
            return Timers::Unchanged;
        }
        packet.ttl = packet.ttl.saturating_sub(1);

        let mut egress = egress.unwrap_or_else(|| self.route(&packet, cx));
        let is_refused = !self.ports[egress.index()].accepts(packet.priority);
        if is_refused || packet.priority == Priority::ESCAPE || packet.ttl == 0 {
            cold_path();
            if self.load_balancer.is_reading_due(cx.now) {
                self.catch_up_all(cx.now, cx);
            }
            match self.route_slow_path(&packet, cx) {
                Ok(port) => egress = port,
                Err((port, cause)) => {
                    cx.record_drop(port, &packet, cause);
                    return Timers::Unchanged;
                }
            }
        }

        self.catch_up_port(egress, cx);
        if self.path_log.is_some() {
            self.log_path(&packet, (ingress, egress), cx);
        }

        if !packet.is_routine
            && (self.ports[egress.index()].sends_urgently(&packet)
                || self.ports[ingress.index()].is_pause_ignored_by(&packet))
        {
            cold_path();
            self.catch_up_all(cx.now, cx);
            self.forward_urgent(ingress, egress, packet, cx);
            return Timers::MayHaveChanged;
        }

        if self.ports[egress.index()].is_idle(cx.now) {
            if self.has_queue_limit {
                self.time_burst(ingress, egress, packet.frame(), cx);
            }
            let link = &mut self.ports[egress.index()];
            if !link.is_blocked(packet.priority) {
                self.transmitter.send(packet, (egress, link), Bytes::ZERO, cx);
                return Timers::Unchanged;
            }
        }
        self.enqueue(ingress, egress, packet, cx)
    }

    /// Chooses the egress port for `packet` by the installed routes.
    #[inline(always)]
    fn route(&mut self, packet: &Packet, cx: &mut Context<'_>) -> PortId {
        let topology = &cx.fabric.topology;
        if self.load_balancer.is_reading_due(cx.now)
            && self.router.ports_to(packet.dst, topology).len() > 1
        {
            self.catch_up_all(cx.now, cx);
        }
        let state = || EgressState { ports: &self.ports, queues: &self.queues };
        self.load_balancer.pick(packet, self.router.ports_to(packet.dst, topology), state, cx)
    }

    /// Notes when a burst begins at an idle `egress`, in order to report how fast a queue reached its limit.
    #[inline(always)]
    fn time_burst(&mut self, ingress: PortId, egress: PortId, frame: Bytes, cx: &Context<'_>) {
        let first_bit = cx.now - self.ports[ingress.index()].time_for(frame, cx);
        let port = &self.ports[egress.index()];
        let begins_burst = (port.free_at() < cx.now) & port.backlog.is_empty();
        self.queue_monitor.observe_arrival(egress, first_bit, begins_burst);
    }
}
