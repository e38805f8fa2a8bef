//! How a switch forwards [urgent](crate::packet::Urgent) packets, and when it withholds a keepalive
//! because the data that it watches is stuck.
//!
//! A watchdog ends every wait that no node on the path is to blame for. Without one, a healthy switch
//! can pause its neighbour for ever, because its packets from there wait for a fault or a deadlock
//! elsewhere. But a strict priority can cause a pause of any length too. So a keepalive that meets a
//! long pause follows it, even off its own path, until it finds packets that can move. In a deadlock
//! it finds none, and goes round until its TTL runs out. A pause that comes from a host is followed to
//! that host, which sends the keepalive back unless it is at fault. After a detour it retraces its
//! steps, because the data may be stuck further along its own path.

use std::cmp::Reverse;

use super::Switch;
use super::port_priority_table::PgId;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::ids::PortId;
use crate::packet::{Detour, Packet, Urgent};
use crate::units::Bytes;

/// A pause is long once it has lasted for this share of `nic.give_up_after`.
const LONG_PAUSE: f64 = 0.125;

/// Whether an ingress PG will let its peer send again.
enum Prospect {
    Drains,
    /// That depends on the node which has paused this port.
    WaitsFor(PortId),
}

impl Switch {
    /// Hands an urgent packet straight to its egress port. It meets no queue, so it is not marked.
    #[cold]
    pub(super) fn forward_urgent(
        &mut self,
        ingress: PortId,
        egress: PortId,
        mut packet: Descriptor,
        cx: &mut Context<'_>,
    ) {
        let egress = packet.edit(|packet| self.follow_pauses(ingress, egress, packet, cx));
        let Some(egress) = egress else { return };
        let port = &mut self.ports[egress.index()];
        self.transmitter.ecn_and_int.write(
            &mut packet,
            (egress, port),
            (Bytes::ZERO, cx.now),
            self.has_telemetry,
            cx,
        );
        port.send_urgent(packet.open());
        self.serve(egress, cx);
    }

    /// Returns the port by which an urgent packet goes on, or `None` if what it watches is stuck.
    /// `egress` is the port towards its destination.
    fn follow_pauses(
        &self,
        ingress: PortId,
        egress: PortId,
        packet: &mut Packet,
        cx: &Context<'_>,
    ) -> Option<PortId> {
        if cx.fabric.settings.watchdog.is_on() || !packet.is_urgent() {
            return Some(egress);
        }
        let Urgent { watched, detour, trail, .. } = packet.ext.as_mut()?.urgent.as_mut()?;
        let ttl = &mut packet.ttl;
        // A detour that ends well uses up none of the TTL.
        let refund = |ttl: u8, hops: u8| (ttl + hops).min(Packet::INITIAL_TTL);
        let topology = &cx.fabric.topology;
        let go_back = |port: PortId| {
            (!topology.is_host(topology.ports(cx.node)[port.index()].peer)).then_some(port)
        };
        let (ingress, judged) = match *detour {
            Detour::None => (ingress, None),
            Detour::Following(priority) => {
                return match self.prospect_of((ingress, priority), egress, cx) {
                    Prospect::Drains => {
                        (*detour, *ttl) = (Detour::Returning(priority), refund(*ttl, 1));
                        go_back(ingress)
                    }
                    Prospect::WaitsFor(port) => {
                        trail.push(ingress);
                        (*ttl > 0).then_some(port)
                    }
                };
            }
            Detour::Returning(priority) => {
                let entered_by = trail.pop().filter(|it| it.index() < self.ports.len())?;
                if !trail.is_empty() {
                    *ttl = refund(*ttl, 2);
                    return go_back(entered_by);
                }
                (*detour, *ttl) = (Detour::None, refund(*ttl, 1));
                (entered_by, Some(priority))
            }
        };
        for priority in watched.iter().filter(|&it| Some(it) > judged) {
            if let Prospect::WaitsFor(port) = self.prospect_of((ingress, priority), egress, cx)
                && port != egress
            {
                *detour = Detour::Following(priority);
                trail.push(ingress);
                return (*ttl > 0).then_some(port);
            }
        }
        Some(egress)
    }

    /// Judges `pg` by the queues that hold its packets, for a keepalive whose path goes on by `egress`.
    fn prospect_of(&self, pg: PgId, egress: PortId, cx: &Context<'_>) -> Prospect {
        let (ingress, priority) = pg;
        if !self.ports[ingress.index()].is_pausing(priority) {
            return Prospect::Drains;
        }
        let holds_pg =
            |&port: &PortId| self.queues.iter((port, priority)).any(|it| it.ingress == ingress);
        let mut awaited = None;
        for port in self.port_ids().filter(holds_pg) {
            let since = self.ports[port.index()].paused_since(priority);
            let paused_for = cx.now - since.unwrap_or(cx.now);
            if paused_for <= cx.fabric.settings.nic.give_up_after.scaled(LONG_PAUSE) {
                return Prospect::Drains;
            }
            // The PG may yet drain through a healthy node, so a host that is no slow receiver comes last.
            let peer = cx.fabric.topology.ports(cx.node)[port.index()].peer;
            let may_be_healthy =
                !cx.fabric.topology.is_host(peer) || cx.fabric.least_receive_rate(peer).is_some();
            awaited = awaited.max(Some((may_be_healthy, port == egress, Reverse(port))));
        }
        awaited.map_or(Prospect::Drains, |(.., Reverse(port))| Prospect::WaitsFor(port))
    }
}
