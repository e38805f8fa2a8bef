//! Moves a QP to another port or entropy value, when its path has failed.

use super::{QpAttrs, QueuePair};
use crate::context::Context;
use crate::ids::{NodeId, PortId};
use crate::nic::tx_port::TxPort;
use crate::packet::Packet;
use crate::random::mix;
use crate::record::Event;

impl QueuePair {
    /// Records the QP's path if that is no longer what it was `before`. Switches record only data, so the
    /// way of its ACKs is traced from this.
    #[cold]
    pub fn record_move(&self, before: QpAttrs, cx: &mut Context<'_>) {
        let QpAttrs { id: qp, port, entropy, .. } = self.attrs;
        if !cx.fabric.nics_can_restart && (port, entropy) != (before.port, before.entropy) {
            cx.record(Event::QpMoved { qp, port, entropy });
        }
    }

    pub fn leave_dead_port(&mut self, tx_ports: &mut [TxPort], cx: &Context<'_>) {
        if !tx_ports[self.attrs.port.index()].link.is_usable() {
            self.try_another_path(tx_ports, cx);
        }
    }

    /// Looks for a better path if the QP's timer, which has just fired, shows that its path has failed.
    ///
    /// A sender cannot see a fault at the far end of a plane, and planes fail independently, so after
    /// a timeout the next plane is the best guess. The timer also fires between timeouts. The QP must
    /// not move then, or it would pass over planes or ports without having sent anything on them.
    pub fn leave_failed_path(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        let has_timed_out = self.has_timed_out_at(cx.now);
        let moved_at = self.path_search.as_ref().map(|it| it.moved_at);
        let has_tried_port =
            has_timed_out || tx_ports.len() == 1 || moved_at < Some(self.went_back_at);
        let has_retried_repeatedly = self.has_retried_repeatedly() && has_tried_port;
        if !has_timed_out && !has_retried_repeatedly {
            return;
        }
        let ports = self.ports_of_next_plane(tx_ports, cx);
        if ports.is_empty() {
            if has_retried_repeatedly {
                self.path_search.get_or_insert_default().moved_at = cx.now;
                self.try_another_path(tx_ports, cx);
            }
        } else if has_timed_out {
            self.draw_path(&ports, tx_ports, cx);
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
        let mut ports = self.working_ports(tx_ports, cx);
        if !self.is_making_last_try(cx.now) {
            let elsewhere = self.ports_of_other_planes(tx_ports, cx);
            ports.retain(|port| !elsewhere.contains(port));
        }
        ports.retain(|&port| port != self.attrs.port);
        ports.insert(0, self.attrs.port);
        self.probe_paths(&ports, tx_ports, cx);
    }

    /// Moves the QP to the path on which its search has been answered. An answer stays in its plane, so
    /// even if it is to an earlier search, the port on which it has `arrived` shows which plane works.
    #[cold]
    pub fn move_to_answered_path(
        &mut self,
        arrived: PortId,
        answer: &Packet,
        tx_ports: &mut [TxPort],
        cx: &Context<'_>,
    ) {
        let old = self.attrs.port;
        let mut working = self.working_ports(tx_ports, cx);
        working.retain(|&port| {
            port == arrived || cx.fabric.topology.share_plane(cx.node, port, arrived)
        });
        let mut preferred =
            self.port_searched_with(answer.entropy).into_iter().chain([old, arrived]);
        let port = preferred.find(|port| working.contains(port)).unwrap_or(old);
        self.take_path_of(port, answer, tx_ports, cx);
        if self.attrs.port != old {
            self.repeat_credit_request(self.attrs.entropy, &mut tx_ports[port.index()], cx);
        }
    }

    /// Moves the QP to this port of its host, with this entropy value. The caller must then schedule it.
    pub(super) fn move_to(
        &mut self,
        port: PortId,
        entropy: u16,
        tx_ports: &mut [TxPort],
        cx: &Context<'_>,
    ) {
        if port != self.attrs.port && std::mem::take(&mut self.is_queued) {
            tx_ports[self.attrs.port.index()].remove_qp(self.attrs.priority, self.attrs.id);
        }
        self.change_path(port, entropy, cx);
    }

    /// Does as [`Self::move_to`], for a QP that is in no other port's queue.
    pub(super) fn change_path(&mut self, port: PortId, entropy: u16, cx: &Context<'_>) {
        let rate_of = |port: PortId| cx.fabric.topology.ports(cx.node)[port.index()].cable.rate;
        let line_rate = rate_of(port);
        if port != self.attrs.port && !self.has_several_ports() {
            self.rate_limiter
                .set_receiver_rate(cx.fabric.receiver_rate((cx.node, port), self.attrs.dst));
        }
        if line_rate != rate_of(self.attrs.port) && !self.has_several_ports() {
            self.rate_limiter.restart(line_rate, cx.now, cx.fabric);
            let (base_rtt, timers) = (self.base_rtt(), self.timers(cx));
            if let Some(credit_requester) = &mut self.credit_requester {
                credit_requester.set_line_rate(line_rate, base_rtt, timers, cx.fabric);
            }
        }
        self.attrs.port = port;
        self.attrs.entropy = entropy;
        for selector in self.sprayer.iter_mut().flat_map(|it| it.selectors()) {
            selector.forget_paths();
        }
    }

    /// Returns the host's working ports that lead to the QP's receiver.
    fn working_ports(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let ports = cx.fabric.topology.ports_towards(cx.node, self.attrs.dst);
        ports.filter(|port| tx_ports[port.index()].link.is_usable()).collect()
    }

    /// Returns those of the working ports that are in other planes than the QP's.
    fn ports_of_other_planes(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let is_usable = |port: PortId| tx_ports[port.index()].link.is_usable();
        cx.fabric.topology.ports_of_other_planes(
            (cx.node, self.attrs.port),
            self.attrs.dst,
            is_usable,
        )
    }

    /// Returns the host's working ports in the next plane that has any, taking the planes in turn.
    /// There are none if only the QP's own plane is left.
    fn ports_of_next_plane(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let is_usable = |port: PortId| tx_ports[port.index()].link.is_usable();
        cx.fabric.topology.ports_of_next_plane(
            (cx.node, self.attrs.port),
            self.attrs.dst,
            is_usable,
        )
    }

    /// Gives the QP a new UDP source port and one of the host's ports that works, as an application does
    /// when it reconnects. Nothing else gets a QP past a switch that accepts packets without pausing and
    /// never forwards them. That switch may be the QP's leaf, so the QP takes another if it can.
    fn try_another_path(&mut self, tx_ports: &mut [TxPort], cx: &Context<'_>) {
        let mut ports = self.working_ports(tx_ports, cx);
        let has_other_leaf = |port: &PortId| leaf_at(*port, cx) != leaf_at(self.attrs.port, cx);
        if self.has_retried_repeatedly() && ports.iter().any(has_other_leaf) {
            ports.retain(has_other_leaf);
        }
        if !ports.is_empty() {
            self.draw_path(&ports, tx_ports, cx);
        }
    }

    /// Gives the QP one of these `ports` and a UDP source port, both drawn at random.
    fn draw_path(&mut self, ports: &[PortId], tx_ports: &mut [TxPort], cx: &Context<'_>) {
        let draw = mix(u64::from(self.attrs.entropy) ^ cx.now.as_nanos() << 16);
        self.move_to(ports[draw as u32 as usize % ports.len()], (draw >> 48) as u16, tx_ports, cx);
    }
}

/// Returns the switch that a port of this host leads to.
fn leaf_at(port: PortId, cx: &Context<'_>) -> NodeId {
    cx.fabric.topology.ports(cx.node)[port.index()].peer
}
