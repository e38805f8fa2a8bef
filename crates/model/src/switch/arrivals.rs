//! The general path of a packet that has arrived: it is routed, and sent on at once if it can be. This path can take
//! any packet in any state. Most take the one in `express.rs` instead.

use std::hint::cold_path;

use super::Switch;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::ids::{PortId, Priority};
use crate::topology::Route;
use crate::units::Bytes;

impl Switch {
    /// Handles a packet that has arrived now, for which the installed table gave this `route`.
    #[inline(always)]
    pub(super) fn forward(
        &mut self,
        ingress: PortId,
        mut packet: Descriptor,
        route: Route,
        cx: &mut Context<'_>,
    ) {
        let link = &mut self.ports[ingress.index()];
        if !link.accepts_every_arrival(cx.now) && link.has_cbfc() {
            self.forward_with_cbfc(ingress, packet, route, cx);
        } else if link.accept_descriptor(&packet, cx) {
            packet.header.count_hop();
            self.forward_accepted::<false>(ingress, packet, route, cx);
        }
    }

    /// Goes on from [`Self::forward`], once the ingress port has counted the packet and its TTL is one less.
    /// Under `CBFC`, sending may leave the egress port with more to do.
    #[inline(never)]
    pub(super) fn forward_accepted<const CBFC: bool>(
        &mut self,
        ingress: PortId,
        packet: Descriptor,
        route: Route,
        cx: &mut Context<'_>,
    ) {
        let (header, priority) = (packet.header, packet.header.priority());

        let mut egress = route.port().unwrap_or_else(|| self.balance(&packet, route, cx));
        let is_refused = !self.ports[egress.index()].accepts(priority);
        if is_refused || priority == Priority::ESCAPE || header.ttl() == 0 {
            cold_path();
            if self.load_balancer.is_reading_due(cx.now) {
                self.catch_up_all(cx.now, cx);
            }
            match self.route_slow_path(&packet, cx) {
                Ok(port) => egress = port,
                Err((port, cause)) => return cx.record_drop(port, &packet, cause),
            }
        }

        self.catch_up_port(egress, cx);
        if self.path_log.is_some() {
            self.log_path(&packet, (ingress, egress), cx);
        }

        if header.is_special()
            && (self.ports[egress.index()].sends_urgently(&packet)
                || self.ports[ingress.index()].is_pause_ignored_by(&packet))
        {
            cold_path();
            self.catch_up_all(cx.now, cx);
            return self.forward_urgent(ingress, egress, packet, cx);
        }

        if CBFC && self.ports[ingress.index()].has_cbfc_for(priority) {
            self.enqueue_with_cbfc(ingress, egress, packet, cx);
        } else {
            self.send_or_enqueue(ingress, egress, packet, cx);
        }
        if CBFC {
            self.serve(egress, cx);
        }
    }

    #[inline(always)]
    fn send_or_enqueue(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Descriptor,
        cx: &mut Context<'_>,
    ) {
        let (header, priority) = (packet.header, packet.header.priority());
        if self.ports[egress.index()].is_idle(cx.now) {
            if self.has_queue_limit {
                let first_bit = cx.now - self.ports[ingress.index()].time_for(header.frame(), cx);
                let begins_burst = self.ports[egress.index()].begins_burst(cx.now);
                self.queue_monitor.observe_arrival(egress, first_bit, begins_burst);
            }
            let link = &mut self.ports[egress.index()];
            if !link.is_blocked(priority) {
                return self.transmitter.send(packet, (egress, link), Bytes::ZERO, cx);
            }
        }
        self.enqueue(ingress, egress, packet, cx);
    }

    /// Chooses the egress port for a `packet` whose `route` names no single one.
    #[inline(never)]
    fn balance(&mut self, packet: &Descriptor, route: Route, cx: &mut Context<'_>) -> PortId {
        let (dst, topology) = (packet.header.flow().dst(), &cx.fabric.topology);
        if self.load_balancer.is_reading_due(cx.now)
            && self.router.ports_to(dst, topology).len() > 1
        {
            self.catch_up_all(cx.now, cx);
            self.load_balancer.read_ports(&self.ports, &self.queues, cx);
        }
        let choice = (self.router.ports_to(dst, topology), route.group());
        self.load_balancer.pick(packet.header, choice, &self.ports, cx)
    }
}
