//! Moves a QP to another port or entropy value, when its path has failed.

use super::{QpAttrs, QueuePair};
use crate::context::Context;
use crate::ids::{NodeId, PortId};
use crate::nic::tx_port::TxPort;
use crate::packet::Packet;
use crate::random::mix;
use crate::record::Event;

impl QueuePair {
    /// Records the QP's path if that is no longer what it was `before`, and the run's paths are to be
    /// traced afterwards.
    #[cold]
    pub fn record_move(&self, before: QpAttrs, cx: &mut Context<'_>) {
        let QpAttrs { id: qp, port, entropy, .. } = self.attrs;
        let is_traced = cx.fabric.path_records().is_none() && !cx.fabric.nics_can_restart;
        if is_traced && (port, entropy) != (before.port, before.entropy) {
            cx.record(Event::QpMoved { qp, port, entropy });
        }
    }

    pub fn leave_dead_port(&mut self, tx_ports: &[TxPort], cx: &Context<'_>) {
        if !tx_ports[self.attrs.port.index()].link.is_usable() {
            self.try_another_path(tx_ports, cx);
        }
    }

    /// Looks for a better path if the QP's timer, which has just fired, shows that its path has failed.
    ///
    /// A sender cannot see a fault at the far end of a plane, and planes fail independently, so after
    /// a timeout the next plane is the best guess. The timer also fires between timeouts. The QP must
    /// not move then, or it would pass over planes without having sent anything on them.
    pub fn leave_failed_path(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        let has_timed_out = self.has_timed_out_at(cx.now);
        let has_retried_repeatedly = self.has_retried_repeatedly();
        if !has_timed_out && !has_retried_repeatedly {
            return;
        }
        let ports = self.ports_of_next_plane(tx_ports, cx);
        if ports.is_empty() {
            if has_retried_repeatedly {
                self.try_another_path(tx_ports, cx);
            }
        } else if has_timed_out && !self.is_queued {
            self.draw_path(&ports, cx);
            // The next request for credit may not be due until the QP has left this plane too.
            let QpAttrs { port, entropy, .. } = self.attrs;
            self.repeat_credit_request(entropy, &mut tx_ports[port.index()], cx);
        }
    }

    /// Tries several paths at once, if that is due. The timeouts before a last try may have been too
    /// few to visit every plane, and a plane may have recovered since, so that try uses them all.
    pub fn search_for_path(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        if self.is_idle() || !self.begin_search(cx) {
            return;
        }
        let mut ports = vec![self.attrs.port];
        if self.is_making_last_try(cx.now) {
            for port in self.ports_of_other_planes(tx_ports, cx) {
                if !ports.iter().any(|&tried| share_plane(tried, port, cx)) {
                    ports.push(port);
                }
            }
        }
        for port in ports {
            self.probe_paths(&mut tx_ports[port.index()], cx);
        }
    }

    /// Moves the QP to the path on which its search has been answered. An answer stays in its plane,
    /// so the port on which it has `arrived` shows which plane works.
    #[cold]
    pub fn move_to_answered_path(
        &mut self,
        arrived: PortId,
        answer: &Packet,
        tx_ports: &mut [TxPort],
        cx: &Context<'_>,
    ) {
        let QpAttrs { id, port: old, priority, .. } = self.attrs;
        let others = self.ports_of_other_planes(tx_ports, cx);
        let port = others.into_iter().find(|&port| share_plane(port, arrived, cx)).unwrap_or(old);
        self.take_path_of(port, answer, cx);
        if self.attrs.port != old {
            if std::mem::take(&mut self.is_queued) {
                tx_ports[old.index()].remove_qp(priority, id);
            }
            self.repeat_credit_request(self.attrs.entropy, &mut tx_ports[port.index()], cx);
        }
    }

    /// Returns the host's working ports that lead to the QP's receiver in other planes than the QP's.
    fn ports_of_other_planes(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let QpAttrs { port: current, dst, .. } = self.attrs;
        let topology = &cx.fabric.topology;
        if !topology.uses_all_planes() {
            return Vec::new();
        }
        let ports = topology.ports_towards(cx.node, dst);
        let is_usable = |port: PortId| tx_ports[port.index()].link.is_usable();
        ports.filter(|&port| is_usable(port) && !share_plane(port, current, cx)).collect()
    }

    /// Returns the host's working ports in the next plane that has any, taking the planes in turn.
    /// There are none if only the QP's own plane is left.
    fn ports_of_next_plane(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let mut ports = self.ports_of_other_planes(tx_ports, cx);
        let own_leaf = leaf_at(self.attrs.port, cx);
        let in_turn = |port: &&PortId| (leaf_at(**port, cx) < own_leaf, leaf_at(**port, cx));
        if let Some(&next) = ports.iter().min_by_key(in_turn) {
            ports.retain(|&port| share_plane(port, next, cx));
        }
        ports
    }

    /// Gives the QP a new UDP source port and any of the host's ports that works, as an application
    /// does when it reconnects. Nothing else gets a QP past a switch that accepts packets without
    /// pausing and never forwards them. A QP that is waiting in a port's queue stays where it is.
    fn try_another_path(&mut self, tx_ports: &[TxPort], cx: &Context<'_>) {
        let attrs = self.attrs;
        let topology = &cx.fabric.topology;
        let ports = topology.ports_towards(cx.node, attrs.dst);
        let ports: Vec<_> = ports.filter(|port| tx_ports[port.index()].link.is_usable()).collect();
        if !ports.is_empty() && !self.is_queued {
            self.draw_path(&ports, cx);
        }
    }

    /// Gives the QP one of these `ports` and a UDP source port, both drawn at random.
    fn draw_path(&mut self, ports: &[PortId], cx: &Context<'_>) {
        let draw = mix(u64::from(self.attrs.entropy) ^ cx.now.as_nanos() << 16);
        self.change_path(ports[draw as u32 as usize % ports.len()], (draw >> 48) as u16, cx);
    }
}

/// Returns the switch that a port of this host leads to.
fn leaf_at(port: PortId, cx: &Context<'_>) -> NodeId {
    cx.fabric.topology.ports(cx.node)[port.index()].peer
}

fn share_plane(a: PortId, b: PortId, cx: &Context<'_>) -> bool {
    cx.fabric.topology.in_one_network(leaf_at(a, cx), leaf_at(b, cx))
}
