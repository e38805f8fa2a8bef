//! A NIC through faults: links that die, freezes and crashes.
//!
//! A host's disk holds its messages with their numbers, and how many it has received on each
//! connection. A crash loses the rest. Its applications' clocks run on while it is down, so that the
//! messages of a host that never returns end as failed, like those addressed to it.

use super::Nic;
use super::grants::Grants;
use super::intake::Intake;
use crate::context::Context;
use crate::fault::Change;
use crate::ids::PortId;
use crate::port::{PfcTimer, WatchdogRequest};
use crate::record::DropCause;

impl Nic {
    pub(super) fn undergo(&mut self, change: Change, cx: &mut Context<'_>) {
        match change {
            Change::Cut(port) | Change::Mend(port) => {
                self.outlets[port.index()].link.apply_change(change, &mut self.pfc_timers, cx);
                self.leave_dead_ports(cx);
                self.settle_credits(port, cx);
            }
            Change::Crash => self.crash(cx),
            _ => self
                .outlets
                .iter_mut()
                .for_each(|outlet| outlet.link.apply_change(change, &mut self.pfc_timers, cx)),
        }
        if matches!(change, Change::Freeze | Change::Thaw) {
            let is_frozen = self.outlets.iter().any(|outlet| outlet.link.is_frozen());
            let intake =
                self.intake.get_or_insert_with(|| Box::new(Intake::new(cx.fabric, cx.node)));
            intake.set_frozen(is_frozen, cx);
        }
    }

    pub(super) fn on_pfc_timer(&mut self, timer: PfcTimer, cx: &mut Context<'_>) {
        let link = &mut self.outlets[timer.port.index()].link;
        match link.on_pfc_timer(timer, &mut self.pfc_timers, cx) {
            Some(WatchdogRequest::CutOff) => self.leave_dead_ports(cx),
            Some(WatchdogRequest::ReleasePeer) => self.relieve(timer.port, timer.priority, cx),
            Some(WatchdogRequest::AnswerCreditRequest) => {
                self.answer_credit_request(timer.port, timer.priority, cx)
            }
            Some(WatchdogRequest::Flush) | None => {}
        }
    }

    /// Drops the replies that wait for ports that are not usable, and moves connections off them.
    pub(super) fn leave_dead_ports(&mut self, cx: &mut Context<'_>) {
        for (port, outlet) in (0..).map(PortId).zip(&mut self.outlets) {
            if !outlet.link.is_usable() {
                for reply in outlet.clear() {
                    cx.record_drop(port, &reply, DropCause::CrashedOrCut);
                }
            }
        }
        self.sender.leave_dead_ports(&mut self.outlets, cx);
    }

    fn crash(&mut self, cx: &mut Context<'_>) {
        while let Some((port, packet)) = self.intake.as_mut().and_then(|intake| intake.take(cx)) {
            self.outlets[port.index()].link.set_pausing(packet.priority, false);
            cx.record_drop(port, &packet, DropCause::CrashedOrCut);
        }
        self.delayed.clear();
        self.grants = Grants::new(cx.fabric, cx.node).map(Box::new);
        self.receiver.crash();
        self.sender.crash(&mut self.outlets, cx);
    }
}
