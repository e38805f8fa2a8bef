//! A port through faults: its link going down and coming up, and its own node freezing or storming.

use serde::{Deserialize, Serialize};

use super::{PfcTimer, Port};
use crate::context::Context;
use crate::control::Control;
use crate::fault::Change;
use crate::ids::{Priority, PrioritySet};
use crate::timer_queue::TimerQueue;
use crate::units::Time;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Health {
    /// How many faults keep the link down, the node frozen, and the node storming.
    cuts: u32,
    freezes: u32,
    storms: u32,
    /// Whether the node has ever frozen or stormed.
    pub has_ever_hung: bool,
    /// How often the link has gone down.
    pub outages: u32,
    /// The watchdog has given up on the peer. Only PFC and control frames still pass.
    pub is_cut_off: bool,
    /// The peer may have no room for these, and has not said since the link came up.
    pub awaiting_first_pfc: PrioritySet,
}

impl Health {
    pub fn is_storming(&self) -> bool {
        self.storms > 0
    }
}

impl Port {
    pub(super) fn is_up(&self) -> bool {
        self.cold.health.cuts == 0
    }

    /// Whether packets can cross its link: it is up, and the peer has not been cut off.
    pub fn is_usable(&self) -> bool {
        self.refused != PrioritySet::ALL
    }

    /// Whether a packet of `priority` may be queued for it, even if it must wait.
    pub fn accepts(&self, priority: Priority) -> bool {
        !self.refused.contains(priority)
    }

    /// Whether a frame that ends now has come whole, over a link that stayed up.
    pub fn is_arrival_intact(&self, now: Time) -> bool {
        now >= self.intact_from
    }

    /// Whether its own node forwards, and pauses only when it must.
    pub fn is_healthy(&self) -> bool {
        self.cold.health.freezes + self.cold.health.storms == 0
    }

    /// Whether its own node has stopped forwarding.
    pub fn is_frozen(&self) -> bool {
        self.cold.health.freezes > 0
    }

    /// Applies a change to its link, or to the whole of its node.
    pub fn apply_change(
        &mut self,
        change: Change,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        let (was_up, was_healthy) = (self.is_up(), self.is_healthy());
        let health = &mut self.cold.health;
        match change {
            Change::Cut(_) => health.cuts += 1,
            Change::Mend(_) => health.cuts = health.cuts.saturating_sub(1),
            Change::Freeze => health.freezes += 1,
            Change::Thaw => health.freezes -= 1,
            Change::StartStorm => health.storms += 1,
            Change::EndStorm => health.storms -= 1,
            Change::Crash => {}
        }
        health.has_ever_hung |= matches!(change, Change::Freeze | Change::StartStorm);
        if change == Change::Freeze {
            self.stop_keepalives_if_frozen(cx);
        }
        if matches!(change, Change::StartStorm | Change::EndStorm) {
            self.queue_pfc_frame(self.pausable(cx));
        }
        match (was_up, self.is_up()) {
            (true, false) => self.go_down(cx),
            (false, true) => {
                self.intact_from = cx.now + self.delay;
                self.cold.health.awaiting_first_pfc = self.pausable(cx);
                self.send_control(Control::Hello { is_answer: false });
            }
            // This goes ahead of any packet, so a peer that had cut it off loses none.
            _ if self.is_healthy() && !was_healthy => {
                self.send_control(Control::Alive);
                self.release_peer_after_hang(timers, cx);
            }
            _ => {}
        }
        self.update_blocked();
    }

    /// Does the port's own part about a control frame from its peer.
    pub fn receive_control(
        &mut self,
        control: &Control,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        match *control {
            Control::Hello { is_answer } => {
                self.queue_pfc_frame(self.pausable(cx));
                if !is_answer {
                    // In a live fabric the link may have been down only at the peer's end.
                    self.cold.credits.forget_exchanges();
                    self.update_blocked();
                    self.send_control(Control::Hello { is_answer: true });
                }
                self.stop_keepalives_if_frozen(cx);
            }
            Control::Probe(ref probe) if probe.path.len() == 1 && self.is_healthy() => {
                self.send_control(Control::Alive);
            }
            Control::KeepalivesStopped => self.on_keepalives_stopped(timers, cx),
            Control::Alive => self.on_alive(timers, cx),
            Control::CreditRequest { priority, bytes } => {
                self.receive_credit_request(priority, bytes, timers, cx);
            }
            Control::Credit { priority, bytes } => self.receive_credit(priority, bytes, timers, cx),
            Control::CreditReturn { priority, still_wanted } => {
                self.receive_credit_return(priority, still_wanted);
            }
            _ => {}
        }
    }

    fn stop_keepalives_if_frozen(&mut self, cx: &Context<'_>) {
        if self.is_frozen() && self.joins_switches() && cx.fabric.settings.watchdog.is_lossless() {
            self.send_control(Control::KeepalivesStopped);
        }
    }

    /// Queues a control frame. None outlives its link.
    pub fn send_control(&mut self, control: Control) {
        if !self.is_up() {
            return;
        }
        self.has_control_frames = true;
        // A flood of adverts or probes must not make a healthy node seem dead.
        match control {
            Control::Alive => {
                self.cold.controls.retain(|waiting| *waiting != Control::KeepalivesStopped);
                self.cold.controls.push_front(control);
            }
            Control::Probe(ref probe) if probe.path.len() == 1 => {
                self.cold.controls.push_front(control);
            }
            Control::Credit { .. } => self.cold.controls.push_front(control),
            _ => self.cold.controls.push_back(control),
        }
    }

    /// Works out again which priorities may not be sent, and which may not even be queued.
    pub(super) fn update_blocked(&mut self) {
        self.urgent = self.urgent_priorities();
        let super::ColdState { health, pfc, watchdog, credits, .. } = &*self.cold;
        let is_dead = health.cuts > 0 || health.is_cut_off;
        self.refused = if is_dead { PrioritySet::ALL } else { watchdog.discarding };
        self.blocked = pfc
            .paused_by_peer
            .without(credits.spendable())
            .or(health.awaiting_first_pfc)
            .or(self.refused);
        if health.freezes > 0 {
            self.blocked = PrioritySet::ALL;
        }
        // A host knows no escape class, so any pause of its must hold that too.
        if self.cold.has_host && !pfc.paused_by_peer.or(health.awaiting_first_pfc).is_empty() {
            self.blocked.insert(Priority::ESCAPE);
        }
    }

    /// The priorities that one end of this link can ask the other to stop.
    fn pausable(&self, cx: &Context<'_>) -> PrioritySet {
        let mut pausable = cx.fabric.settings.priorities.lossless;
        pausable.set(Priority::ESCAPE, cx.fabric.has_escape_class() && !self.cold.has_host);
        pausable
    }

    fn go_down(&mut self, cx: &mut Context<'_>) {
        PrioritySet::ALL.iter().for_each(|priority| self.end_pause(priority, cx));
        (self.intact_from, self.has_control_frames) = (Time::NEVER, false);
        let cold = &mut *self.cold;
        cold.health.outages += 1;
        cold.health.is_cut_off = false;
        (cold.pfc.paused_by_peer, cold.pfc_to_send) = (PrioritySet::EMPTY, PrioritySet::EMPTY);
        cold.controls.clear();
        cold.watchdog = Default::default();
        cold.credits.forget_exchanges();
    }
}
