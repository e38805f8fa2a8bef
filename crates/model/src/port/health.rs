//! How faults affect a port: its link goes down and comes up, or its own node freezes or sends a
//! pause storm.

use serde::{Deserialize, Serialize};

use super::{PfcTimer, Port};
use crate::context::Context;
use crate::control::Control;
use crate::fault::FaultEvent;
use crate::ids::{Priority, PrioritySet};
use crate::timer_queue::TimerQueue;
use crate::units::Time;

/// The faults that are in force at one port.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Health {
    /// How many faults keep the link down, the node frozen, and each priority in a pause storm. Faults
    /// may overlap, so these are counts and not flags.
    cuts: u32,
    freezes: u32,
    storms: [u32; Priority::CLASSES],
    /// The priorities whose count of storms is not zero.
    pub storming: PrioritySet,
    /// How often the link has gone down.
    pub outages: u32,
    /// A packet or control frame that arrives before this time was on its way while the link was
    /// down. It is lost, unless it was already in this node's pipeline when the link failed.
    intact_from: Time,
    /// The packets that arrive until this time had left the cable when the link last went down.
    pipeline_drains_at: Time,
    /// Whether the watchdog has cut off the peer. Only PFC and control frames then cross the link.
    pub is_cut_off: bool,
    /// The priorities for which the peer has sent no PFC frame since the link came up. Its headroom
    /// may still be full from before the outage, so they count as paused.
    pub awaiting_first_pfc: PrioritySet,
}

impl Health {
    /// Counts a storm on these `priorities` that `begins` or ends.
    fn count_storm(&mut self, priorities: PrioritySet, begins: bool) {
        for priority in priorities.iter() {
            let storms = &mut self.storms[priority.index()];
            *storms = if begins { *storms + 1 } else { *storms - 1 };
            self.storming.set(priority, *storms > 0);
        }
    }
}

impl Port {
    pub(super) fn is_up(&self) -> bool {
        self.cold.health.cuts == 0
    }

    /// Whether packets can cross the port's link, which needs the link to be up and the peer not to
    /// be cut off.
    pub fn is_usable(&self) -> bool {
        self.refused != PrioritySet::ALL
    }

    /// Whether a packet of `priority` may be queued for this port, even if it must then wait.
    pub fn accepts(&self, priority: Priority) -> bool {
        !self.refused.contains(priority)
    }

    /// Whether the link was up all the while that a packet or control frame that arrives `now` was
    /// on its way.
    #[inline(always)]
    pub fn is_arrival_intact(&self, now: Time) -> bool {
        !self.checks_arrivals || now >= self.cold.health.intact_from
    }

    /// Whether a packet that arrives `now` was already in this node's pipeline when its link went
    /// down. A failed link does not affect such a packet.
    #[cold]
    pub(super) fn was_in_pipeline_at_outage(&self, now: Time) -> bool {
        now <= self.cold.health.pipeline_drains_at
    }

    /// Loses the packets from this port that are in the node's pipeline, because the node has
    /// crashed. The link must be down already.
    pub fn lose_pipeline(&mut self) {
        self.cold.health.pipeline_drains_at = Time::ZERO;
    }

    /// Whether the port's own node is neither frozen nor sending a pause storm.
    pub fn is_healthy(&self) -> bool {
        self.cold.health.freezes == 0 && self.cold.health.storming.is_empty()
    }

    /// Whether the port's own node has stopped forwarding.
    pub fn is_frozen(&self) -> bool {
        self.cold.health.freezes > 0
    }

    /// Applies the start or the end of a fault to the port's link or to its node.
    pub fn apply_change(
        &mut self,
        change: FaultEvent,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        let (was_up, was_healthy) = (self.is_up(), self.is_healthy());
        let pausable = self.pausable(cx);
        let stormed = match change {
            FaultEvent::StartStorm | FaultEvent::EndStorm => PrioritySet::ALL,
            FaultEvent::StartStormOn(it) | FaultEvent::EndStormOn(it) => {
                pausable.and(PrioritySet::only(it))
            }
            _ => PrioritySet::EMPTY,
        };
        let health = &mut self.cold.health;
        match change {
            FaultEvent::LinkDown(_) => health.cuts += 1,
            FaultEvent::LinkUp(_) => health.cuts = health.cuts.saturating_sub(1),
            FaultEvent::Freeze => health.freezes += 1,
            FaultEvent::Unfreeze => health.freezes -= 1,
            FaultEvent::StartStorm | FaultEvent::StartStormOn(_) => {
                health.count_storm(stormed, true);
                self.hold_recent_xons(stormed, timers, cx);
            }
            FaultEvent::EndStorm | FaultEvent::EndStormOn(_) => health.count_storm(stormed, false),
            FaultEvent::Crash => {}
        }
        if change == FaultEvent::Freeze {
            self.stop_keepalives_if_frozen(cx);
        }
        self.queue_pfc_frame(pausable.and(stormed));
        match (was_up, self.is_up()) {
            (true, false) => self.go_down(cx),
            (false, true) => {
                let link = cx.fabric.topology.incoming(cx.node, self.cold.id);
                self.cold.health.intact_from = cx.now + cx.fabric.latency().fixed(link);
                self.cold.health.awaiting_first_pfc = self.pausable(cx);
                self.send_control(Control::Hello { is_answer: false });
            }
            // A peer that has cut this node off drops its packets. `Alive` is sent before any
            // packet, so the peer takes the node back in time.
            _ if self.is_healthy() && !was_healthy => {
                self.send_control(Control::Alive);
                self.release_peer_after_hang(timers, cx);
            }
            _ => {}
        }
        self.update_blocked();
    }

    /// Handles the part of a control frame that concerns only this port. The device handles the
    /// rest.
    pub fn receive_control(
        &mut self,
        control: &Control,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        match *control {
            Control::Hello { is_answer } => {
                self.queue_report(true);
                self.queue_pfc_frame(self.pausable(cx));
                if !is_answer {
                    // The link may have been down only at the peer's end, in which case the peer
                    // has forgotten the link credits that this end remembers.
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
            Control::CreditsFreed { ref up_to, answers_reset } => {
                self.receive_update(up_to, answers_reset, timers, cx);
            }
            Control::CreditsSpent { ref spent, is_reset } => self.receive_report(spent, is_reset),
            _ => {}
        }
    }

    /// Tells a neighbouring switch that this node's keepalives have stopped, if it is frozen.
    fn stop_keepalives_if_frozen(&mut self, cx: &Context<'_>) {
        if self.is_frozen() && self.joins_switches() && cx.fabric.settings.watchdog.is_lossless() {
            self.send_control(Control::KeepalivesStopped);
        }
    }

    /// Queues a control frame for the peer. If the link is down, the frame is dropped.
    pub fn send_control(&mut self, control: Control) {
        if !self.is_up() {
            return;
        }
        self.has_control_frames = true;
        // The watchdog's deadlines depend on some frames, so those go to the front. Otherwise a
        // flood of LSAs or forwarded probes could make a healthy node seem hung. Nothing overtakes
        // `Alive`, because a peer that has cut this node off drops its packets until that arrives.
        let front = self.cold.controls.iter().take_while(|it| **it == Control::Alive).count();
        match control {
            Control::Alive => {
                self.cold.controls.retain(|waiting| *waiting != Control::KeepalivesStopped);
                self.cold.controls.push_front(control);
            }
            Control::Probe(ref probe) if probe.path.len() == 1 => {
                self.cold.controls.insert(front, control);
            }
            Control::Credit { .. } => self.cold.controls.insert(front, control),
            _ => self.cold.controls.push_back(control),
        }
    }

    /// The transmit path reads cached sets of the priorities that may not be sent, and of those
    /// that may not even be queued. This recomputes them, so it must follow every change to the
    /// link's state, to a pause or to the watchdog's state.
    pub(super) fn update_blocked(&mut self) {
        self.urgent = self.urgent_priorities();
        let super::ColdState { health, pfc, watchdog, credits, .. } = &*self.cold;
        let is_dead = health.cuts > 0 || health.is_cut_off;
        self.refused = if is_dead { PrioritySet::ALL } else { watchdog.discarding };
        self.blocked = pfc
            .paused_by_peer
            .without(credits.spendable().or(watchdog.ignoring))
            .or(health.awaiting_first_pfc)
            .or(self.refused);
        if health.freezes > 0 {
            self.blocked = PrioritySet::ALL;
        }
        // A host does not know the escape class, and gets its packets under their original
        // priorities. So any pause from a host must stop the escape class too.
        if self.cold.has_host && !pfc.paused_by_peer.or(health.awaiting_first_pfc).is_empty() {
            self.blocked.insert(Priority::ESCAPE);
        }
        self.update_plainness();
    }

    /// The priorities on which PFC runs on this link.
    fn pausable(&self, cx: &Context<'_>) -> PrioritySet {
        let mut pausable = cx.fabric.settings.priorities.lossless;
        pausable.set(Priority::ESCAPE, cx.fabric.has_escape_class() && !self.cold.has_host);
        pausable
    }

    /// Resets all that the two ends of the link had agreed, because the link has gone down.
    fn go_down(&mut self, cx: &mut Context<'_>) {
        self.end_all_pauses(cx);
        if self.is_arrival_intact(cx.now) && !self.cold.health.is_cut_off {
            let link = cx.fabric.topology.incoming(cx.node, self.cold.id);
            self.cold.health.pipeline_drains_at =
                cx.now + cx.fabric.settings.receive_pipeline(link);
        }
        self.checks_arrivals = true;
        self.cold.health.intact_from = Time::NEVER;
        self.has_control_frames = false;
        let cold = &mut *self.cold;
        cold.health.outages += 1;
        cold.health.is_cut_off = false;
        cold.pfc.paused_by_peer = PrioritySet::EMPTY;
        cold.pfc_to_send = PrioritySet::EMPTY;
        cold.controls.clear();
        cold.urgent_packets.clear();
        cold.watchdog = Default::default();
        cold.credits.forget_exchanges();
        if let Some(cbfc) = &mut cold.cbfc {
            cbfc.go_down();
        }
    }
}
