//! How a NIC reacts to faults (links that fail, freezes and crashes) and to its ports' PFC timers.
//!
//! A crashed host is assumed to recover from its disk. The disk holds its unfinished outgoing
//! messages with their sequence numbers, and the number of messages that it has received on each
//! QP. Everything else is lost. The host's workload and its timeouts keep running while it is down,
//! so if it never returns, its messages end as failed, like the messages addressed to it.

use super::Nic;
use super::grant_scheduler::GrantScheduler;
use super::rx_buffer::RxBuffer;
use crate::context::Context;
use crate::fault::FaultEvent;
use crate::ids::PortId;
use crate::port::{PfcTimer, WatchdogRequest};
use crate::record::DropCause;
use crate::units::Time;

impl Nic {
    pub(super) fn undergo(&mut self, change: FaultEvent, cx: &mut Context<'_>) {
        match change {
            FaultEvent::LinkDown(port) | FaultEvent::LinkUp(port) => {
                self.tx_ports[port.index()].link.apply_change(change, &mut self.pfc_timers, cx);
                self.leave_dead_ports(cx);
                self.on_link_credits_settled(port, cx);
            }
            FaultEvent::Crash => self.crash(cx),
            _ => {
                for tx_port in &mut self.tx_ports {
                    tx_port.link.apply_change(change, &mut self.pfc_timers, cx);
                }
            }
        }
        if matches!(change, FaultEvent::Freeze | FaultEvent::Unfreeze) {
            let is_frozen = self.tx_ports.iter().any(|tx_port| tx_port.link.is_frozen());
            let rx_buffer =
                self.rx_buffer.get_or_insert_with(|| Box::new(RxBuffer::new(cx.fabric, cx.node)));
            rx_buffer.set_frozen(is_frozen, cx);
        }
    }

    pub(super) fn on_pfc_timer(&mut self, timer: PfcTimer, cx: &mut Context<'_>) {
        let link = &mut self.tx_ports[timer.port.index()].link;
        match link.on_pfc_timer(timer, &mut self.pfc_timers, cx) {
            Some(WatchdogRequest::CutOff) => self.leave_dead_ports(cx),
            Some(WatchdogRequest::ReleasePeer) => {
                self.release_before_bound(timer.port, timer.priority, cx)
            }
            Some(WatchdogRequest::AnswerCreditRequest) => {
                self.answer_link_credit_request(timer.port, timer.priority, cx)
            }
            _ => {}
        }
        self.leave_paused_ports(cx);
        // Under heavy pauses, each pause would otherwise wake the host once more.
        if self.ignores_needless_wakes() {
            self.tx_ports[timer.port.index()]
                .link
                .cancel_earlier_expiries(timer, &mut self.pfc_timers);
        }
    }

    /// Runs the PFC timers that are due, if that may spare the host the rest of its slow path. Without faults
    /// they come first in that.
    #[inline(always)]
    pub fn run_pfc_timers_early(&mut self, cx: &mut Context<'_>) {
        if self.is_slow_path_due(cx.now)
            && self.pfc_timers.next_time() <= cx.now
            && self.ignores_needless_wakes()
        {
            self.run_link_timers(cx);
            self.update_slow_path_timer();
        }
    }

    /// Whether nothing changes if the NIC is woken while nothing is due. The optional parts look at their work again
    /// whenever it wakes, and so do QPs that spray over its ports. A fault that is still to come may add such a part.
    #[inline(always)]
    fn ignores_needless_wakes(&self) -> bool {
        self.changes.next_time() == Time::NEVER
            && self.rx_buffer.is_none()
            && self.grant_scheduler.is_none()
            && self.throttle.is_none()
            && !(self.tx_ports.len() > 1 && self.sender.sprays_over_ports)
    }

    /// Moves the QPs that spray away from the ports that are paused.
    #[inline(always)]
    pub(super) fn leave_paused_ports(&mut self, cx: &mut Context<'_>) {
        if self.tx_ports.len() > 1 && cx.fabric.settings.nic.sprays_over_ports() {
            self.sender.leave_paused_ports(&mut self.tx_ports, cx);
        }
    }

    /// Drops the replies that are queued for unusable ports, and moves the QPs of those ports to
    /// working ones, if there are any.
    pub(super) fn leave_dead_ports(&mut self, cx: &mut Context<'_>) {
        for (port, tx_port) in (0..).map(PortId).zip(&mut self.tx_ports) {
            if !tx_port.link.is_usable() {
                for reply in tx_port.clear() {
                    cx.record_drop(port, &reply, DropCause::CrashedOrCut);
                }
            }
        }
        self.sender.leave_dead_ports(&mut self.tx_ports, cx);
    }

    /// See [`crate::Node::renew_deadlines`].
    pub fn renew_deadlines(&mut self, now: Time) {
        self.sender.renew_deadlines(now);
    }

    /// Discards everything that a host does not keep on its disk.
    fn crash(&mut self, cx: &mut Context<'_>) {
        while let Some((port, packet)) = self.rx_buffer.as_mut().and_then(|it| it.take(cx)) {
            let link = &mut self.tx_ports[port.index()].link;
            link.free_cbfc(packet.priority, packet.frame(), cx);
            link.set_pausing(packet.priority, false);
            cx.record_drop(port, &packet, DropCause::CrashedOrCut);
        }
        for tx_port in &mut self.tx_ports {
            tx_port.link.lose_pipeline();
            tx_port.edit_silences(std::mem::take);
        }
        self.delayed_replies.clear();
        self.grant_scheduler = GrantScheduler::new(cx.fabric, cx.node).map(Box::new);
        self.receiver.crash();
        self.sender.crash(&mut self.tx_ports, cx);
    }
}
