//! How a switch deals with faults: links that fail, control frames, packets that need another
//! route, and its own crash.

use smallvec::SmallVec;

use super::Switch;
use super::pause_release::unexpedite;
use super::port_priority_table::QueueId;
use super::queues::QueuedPacket;
use crate::context::Context;
use crate::control::{Control, Lsa};
use crate::descriptor::Descriptor;
use crate::fault::FaultEvent;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::record::DropCause;
use crate::units::Bytes;

impl Switch {
    /// Applies every fault that starts or ends at this instant, and then advertises the links that
    /// are lost.
    pub(super) fn apply_changes(&mut self, cx: &mut Context<'_>) {
        while let Some(change) = self.changes.take_due(cx.now) {
            match change {
                FaultEvent::LinkDown(port) | FaultEvent::LinkUp(port) => {
                    self.ports[port.index()].apply_change(change, &mut self.pfc_timers, cx)
                }
                // A crash also takes all links down, which empties every queue, so only the routes
                // and the pipeline are left to reset.
                FaultEvent::Crash => {
                    self.router.crash();
                    if let Some(fast_cnp) = &mut self.fast_cnp {
                        fast_cnp.crash();
                    }
                    self.load_balancer.forget_groups();
                    for port in &mut self.ports {
                        port.lose_pipeline();
                    }
                }
                _ => {
                    for port in &mut self.ports {
                        port.apply_change(change, &mut self.pfc_timers, cx);
                    }
                }
            }
            if let FaultEvent::LinkDown(port) = change {
                self.flush_port(port, cx);
                self.settle_lost_credits(port, cx);
            }
        }
        self.originate_lsa(cx);
        for port in self.port_ids() {
            self.serve(port, cx);
        }
    }

    /// Handles a control frame: first the port does its part, and then the switch does the rest.
    pub(super) fn receive_control(&mut self, port: PortId, control: Control, cx: &mut Context<'_>) {
        self.catch_up_all(cx.now, cx);
        let link = &mut self.ports[port.index()];
        if !link.is_arrival_intact(cx.now) {
            return;
        }
        let was_usable = link.is_usable();
        link.receive_control(&control, &mut self.pfc_timers, cx);
        match control {
            Control::Hello { .. } => {
                for lsa in self.router.lsas() {
                    if link.joins_switches() {
                        link.send_control(Control::Lsa(lsa.clone()));
                    }
                }
                self.settle_lost_credits(port, cx);
            }
            Control::CreditReturn { priority, .. } => self.settle_credit((port, priority), cx),
            Control::Alive if !was_usable => self.originate_lsa(cx),
            Control::Lsa(lsa) => self.flood(&lsa, cx),
            Control::Probe(probe) => self.follow_probe(port, &probe, cx),
            Control::Cycle(cycle) => self.break_cycle(cycle, cx),
            Control::Alive
            | Control::KeepalivesStopped
            | Control::CreditRequest { .. }
            | Control::Credit { .. }
            | Control::CreditsFreed { .. }
            | Control::CreditsSpent { .. } => {}
        }
        self.serve(port, cx);
    }

    /// Drops all packets that are queued for a port whose link is down or whose peer is cut off.
    pub(super) fn flush_port(&mut self, port: PortId, cx: &mut Context<'_>) {
        for priority in PrioritySet::ALL.iter() {
            self.flush((port, priority), DropCause::CrashedOrCut, cx);
        }
    }

    /// Floods an LSA with the neighbours that this switch cannot reach, if those have changed.
    pub(super) fn originate_lsa(&mut self, cx: &mut Context<'_>) {
        let topology = &cx.fabric.topology;
        let peers = |is_usable| {
            let links = topology.ports(cx.node).iter().zip(&self.ports);
            links.filter(move |(_, port)| port.is_usable() == is_usable).map(|(to, _)| to.peer)
        };
        let mut lost: Vec<NodeId> =
            peers(false).filter(|&peer| topology.is_routing_node(peer)).collect();
        lost.sort_unstable();
        lost.dedup();
        lost.retain(|&peer| peers(true).all(|reached| reached != peer));
        if let Some(lsa) = self.router.originate_lsa(lost, cx) {
            self.flood(&lsa, cx);
        }
    }

    /// Floods an LSA to the neighbouring switches, unless it is known already. It goes on every
    /// parallel link, because any one of them may fail while it is on the way.
    fn flood(&mut self, lsa: &Lsa, cx: &mut Context<'_>) {
        if !self.router.learn(lsa, cx) {
            return;
        }
        for port in self.port_ids() {
            let link = &mut self.ports[port.index()];
            if link.joins_switches() {
                link.send_control(Control::Lsa(lsa.clone()));
                self.serve(port, cx);
            }
        }
        self.reroute_escapes(cx);
    }

    /// Chooses the egress port for a packet that is in the escape class, whose TTL has run out, or
    /// whose usual port has failed. If it must be dropped, this returns the port and the cause.
    pub(super) fn route_slow_path(
        &mut self,
        packet: &Descriptor,
        cx: &Context<'_>,
    ) -> Result<PortId, (PortId, DropCause)> {
        let topology = &cx.fabric.topology;
        let listed = SmallVec::<[PortId; 64]>::from_slice(match packet.priority {
            Priority::ESCAPE => self.router.escape_ports_to(packet.dst, cx),
            _ => self.router.ports_to(packet.dst, topology),
        });
        let link = |port: &PortId| &self.ports[port.index()];
        let mut usable: SmallVec<[PortId; 64]> =
            listed.iter().copied().filter(|port| link(port).is_usable()).collect();
        let is_last_hop =
            topology.route_target(packet.dst).is_behind(topology.route_target(cx.node));
        if usable.is_empty() && !is_last_hop && self.router.can_reach(packet.dst, cx) {
            let is_detour = |port: &PortId| {
                let peer = topology.ports(cx.node)[port.index()].peer;
                link(port).is_usable() && (link(port).joins_switches() || peer == packet.dst)
            };
            usable.extend(self.port_ids().filter(is_detour));
        }
        if usable.is_empty() {
            return Err((listed[0], DropCause::CrashedOrCut));
        }
        if usable.len() > 1 && self.load_balancer.is_reading_due(cx.now) {
            self.load_balancer.read_ports(&self.ports, &self.queues, cx);
        }
        let egress = self.load_balancer.pick(packet.header, (&usable, None), &self.ports, cx);
        let drops_expired = cx.fabric.settings.watchdog.is_timed();
        if drops_expired && packet.header.ttl() == 0 {
            Err((egress, DropCause::Ttl))
        } else if !link(&egress).accepts(packet.priority) && !packet.is_urgent() {
            Err((egress, DropCause::Watchdog))
        } else {
            Ok(egress)
        }
    }

    /// Drops every packet in a queue.
    pub(super) fn flush(&mut self, queue: QueueId, cause: DropCause, cx: &mut Context<'_>) {
        for queued in self.take_all(queue, cx) {
            self.discard(queue.0, queued, cause, cx);
        }
    }

    /// Drops a packet that has been taken out of its queue, and frees its memory. If the packet is
    /// lossy, `port` must be the port at which it was queued.
    pub(super) fn discard(
        &mut self,
        port: PortId,
        queued: QueuedPacket,
        cause: DropCause,
        cx: &mut Context<'_>,
    ) {
        cx.record_drop(port, &queued.packet, cause);
        let size = queued.size(cx.fabric.switch_settings(cx.node));
        self.release((queued.ingress, queued.charged_to), port, (queued.packet.header, size), cx);
    }

    /// Takes all packets out of a queue. They stay charged to their PGs, but no longer as over the
    /// queue's limit.
    pub(super) fn take_all(&mut self, queue: QueueId, cx: &mut Context<'_>) -> Vec<QueuedPacket> {
        let (port, priority) = queue;
        let (link, settings) = (&mut self.ports[port.index()], cx.fabric.switch_settings(cx.node));
        link.backlog.remove(priority);
        while let Some((ingress, size)) =
            self.queues.move_within_limit(queue, Bytes::MAX_INPUT, settings)
        {
            self.buffer.move_within_limit((ingress, priority), size, settings);
        }
        let mut all = Vec::new();
        while self.queues.bytes(queue) > Bytes::ZERO {
            let queued = self.queues.pop(queue, settings).queued;
            if queued.is_expedited {
                let pg = (queued.ingress, queued.charged_to);
                unexpedite(link, &mut self.buffer, pg, (priority, queued.packet.frame()), cx);
            }
            all.push(queued);
        }
        all
    }
}
