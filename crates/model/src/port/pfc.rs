//! Priority flow control (IEEE 802.1Qbb): pausing the peer, and being paused by it.

use serde::{Deserialize, Serialize};

use super::Port;
use super::watchdog::WatchdogRequest;
use crate::context::Context;
use crate::ids::{PortId, Priority, PrioritySet};
use crate::packet::{Frame, PfcFrame};
use crate::record::Event;
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct State {
    /// The priorities that the peer has paused.
    pub paused_by_peer: PrioritySet,
    /// Those of them that keep packets waiting, and since when. A pause that the watchdog has
    /// answered by discarding the traffic does not.
    pub paused_since: [Option<Time>; Priority::CLASSES],
    /// Timers are never taken back. These two tell the current one from those it replaced.
    expires_at: [Time; Priority::CLASSES],
    refresh_at: [Time; Priority::CLASSES],
    /// When the peer last ended a pause.
    pub xon_received_at: [Time; Priority::CLASSES],
    pub total_paused: Duration,
    pub pause_frames_sent: u64,
}

/// Something that a port's flow control has to do later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PfcTimer {
    pub port: PortId,
    pub priority: Priority,
    action: Action,
    /// How often the link had gone down when this was set. Later, it means nothing.
    outages: u32,
}

/// `Xoff` comes before `Expire`, so that a repeat that lands at the last instant is in time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Action {
    Xoff,
    Xon,
    Expire,
    Refresh,
    /// See [`Port::check_pause`].
    CheckPause,
    /// See [`Port::check_pausing`].
    CheckPausing,
    /// See [`Port::release_peer_after_hang`].
    ReleaseAfterHang,
    /// See [`Port::check_keepalives`].
    CheckKeepalives,
    /// See [`Port::hold_xon_for`].
    EndTimedXon,
    /// See [`Port::check_credit`].
    CheckCredit,
    /// See [`Port::answer_request_later`].
    AnswerRequest,
}

impl Port {
    /// Whether this port has paused the peer's `priority` because it has no room.
    pub fn is_pausing(&self, priority: Priority) -> bool {
        self.pausing.contains(priority)
    }

    /// Since when the peer has kept `priority` waiting, if it does.
    pub fn paused_since(&self, priority: Priority) -> Option<Time> {
        self.cold.pfc.paused_since[priority.index()]
    }

    /// Decides to pause the peer or to let it go on. The frame goes when the port is next served.
    pub fn set_pausing(&mut self, priority: Priority, is_pausing: bool) {
        if is_pausing != self.is_pausing(priority) {
            self.pausing.set(priority, is_pausing);
            self.cold.watchdog.xon_held.remove(priority);
            self.cold.watchdog.forget_timed_xons(priority);
            self.cold.credits.forget_baseline(priority);
            self.queue_pfc_frame(PrioritySet::only(priority));
        }
    }

    /// Arranges to tell the peer where `priorities` stand.
    pub(super) fn queue_pfc_frame(&mut self, priorities: PrioritySet) {
        if self.is_up() && !priorities.is_empty() {
            self.cold.pfc_to_send = self.cold.pfc_to_send.or(priorities);
            self.has_control_frames = true;
        }
    }

    /// The priorities that the peer is to be told to stop.
    pub(super) fn xoff_wanted(&self) -> PrioritySet {
        let wanted = if self.cold.health.is_storming() { PrioritySet::ALL } else { self.pausing };
        wanted.without(self.cold.watchdog.xon_held)
    }

    pub(super) fn send_pfc(&mut self, timers: &mut TimerQueue<PfcTimer>, cx: &mut Context<'_>) {
        let (pfc_to_send, xoff_wanted) =
            (std::mem::take(&mut self.cold.pfc_to_send), self.xoff_wanted());
        let frame = PfcFrame {
            pause: pfc_to_send.and(xoff_wanted),
            resume: pfc_to_send.without(xoff_wanted),
        };
        self.cold.pfc.pause_frames_sent += u64::from(!frame.pause.is_empty());
        if let Some(hold) = cx.fabric.settings.pfc.hold_time(self.byte_time) {
            for priority in frame.pause.iter() {
                let at = cx.now + hold.scaled(0.5);
                self.cold.pfc.refresh_at[priority.index()] = at;
                self.set_timer(at, priority, Action::Refresh, timers);
            }
        }
        self.note_pfc_sent(frame, timers, cx);
        self.put_on_link(cx.fabric.settings.packet.pause, Frame::Pfc(Box::new(frame)), cx);
    }

    /// Takes in the peer's PFC frame, to be obeyed after the reaction time.
    pub fn receive_pfc(
        &self,
        frame: PfcFrame,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        if !self.is_arrival_intact(cx.now) {
            return;
        }
        let at = cx.now + cx.fabric.settings.pfc.reaction;
        for (priorities, action) in [(frame.pause, Action::Xoff), (frame.resume, Action::Xon)] {
            priorities.iter().for_each(|priority| self.set_timer(at, priority, action, timers));
        }
    }

    /// Acts on a timer. The port may have something to send afterwards, or need its device's help.
    pub fn on_pfc_timer(
        &mut self,
        PfcTimer { priority, action, outages, .. }: PfcTimer,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) -> Option<WatchdogRequest> {
        let state = &self.cold.pfc;
        match action {
            _ if outages != self.cold.health.outages => {}
            Action::Xoff => self.obey_xoff(priority, timers, cx),
            Action::Xon => self.obey_xon(priority, cx),
            Action::Expire if state.expires_at[priority.index()] == cx.now => {
                self.obey_xon(priority, cx);
            }
            Action::Refresh if state.refresh_at[priority.index()] == cx.now => {
                self.queue_pfc_frame(self.xoff_wanted().and(PrioritySet::only(priority)));
            }
            Action::Expire | Action::Refresh => {}
            Action::CheckPause => return self.check_pause(priority, timers, cx),
            Action::CheckPausing => return self.check_pausing(priority, timers, cx),
            // The peer may have cut this node off, and then counts the pause from when it returned.
            Action::ReleaseAfterHang => {
                return self.request_release_after(
                    cx.fabric.settings.watchdog.probe_period(),
                    priority,
                    cx,
                );
            }
            Action::CheckKeepalives => return self.check_keepalives(priority, cx),
            Action::EndTimedXon => self.end_timed_xon(priority),
            Action::CheckCredit => self.check_credit(priority, timers, cx),
            Action::AnswerRequest => return Some(WatchdogRequest::AnswerCreditRequest),
        }
        None
    }

    pub(super) fn set_timer(
        &self,
        at: Time,
        priority: Priority,
        action: Action,
        timers: &mut TimerQueue<PfcTimer>,
    ) {
        let outages = self.cold.health.outages;
        timers.add(at, PfcTimer { port: self.id, priority, action, outages });
    }

    fn obey_xoff(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let is_refresh = self.cold.pfc.paused_by_peer.contains(priority);
        self.cold.pfc.paused_by_peer.insert(priority);
        self.cold.health.awaiting_first_pfc.remove(priority);
        self.update_blocked();
        if !is_refresh {
            self.request_credit(priority);
        }
        self.begin_pause(priority, timers, cx);
        if let Some(hold) = cx.fabric.settings.pfc.hold_time(self.byte_time) {
            self.cold.pfc.expires_at[priority.index()] = cx.now + hold;
            self.set_timer(cx.now + hold, priority, Action::Expire, timers);
        }
    }

    fn obey_xon(&mut self, priority: Priority, cx: &mut Context<'_>) {
        if self.cold.pfc.paused_by_peer.contains(priority) {
            self.cold.pfc.xon_received_at[priority.index()] = cx.now;
        }
        self.cold.pfc.paused_by_peer.remove(priority);
        self.cold.health.awaiting_first_pfc.remove(priority);
        self.update_blocked();
        self.end_pause(priority, cx);
    }

    /// Starts the clock on a priority that is held, unless it has a link credit or its traffic is
    /// being discarded.
    pub(super) fn begin_pause(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let is_waiting = self.accepts(priority) && !self.cold.credits.held.contains(priority);
        if is_waiting && self.paused_since(priority).is_none() {
            self.cold.pfc.paused_since[priority.index()] = Some(cx.now);
            self.note_pause_begin(priority, cx);
            self.arm_pause_check(priority, timers, cx);
        }
    }

    pub(super) fn end_pause(&mut self, priority: Priority, cx: &mut Context<'_>) {
        if let Some(since) = self.cold.pfc.paused_since[priority.index()].take() {
            self.note_pause_end(priority, since, cx);
            self.cold.pfc.total_paused += cx.now - since;
            cx.record(Event::PauseEnded { port: self.id, priority, since });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{NodeId, PrioritySet};
    use crate::schemes::AnyScheme;
    use crate::topology::{Cable, Link, Topology};
    use crate::units::Rate;
    use crate::{Experiment, Outbox};

    /// When a port is let go, in picoseconds, if its peer sends these pauses and then falls silent.
    fn released_after_pauses_at(micros: &[u64]) -> Vec<u64> {
        let cable = Cable { rate: Rate::REFERENCE, delay: Duration::from_micros(1), loss: 0.0 };
        let topology = Topology::new(&[false; 2], &[Link { a: NodeId(0), b: NodeId(1), cable }]);
        let scheme = AnyScheme::named("pfc-only").unwrap();
        let experiment = Experiment::new(topology, <_>::default(), scheme, <_>::default(), 1);
        let (fabric, node) = (&experiment.unwrap().fabric, NodeId(0));
        let cx = &mut Context { fabric, node, now: Time::ZERO, out: &mut Outbox::default() };
        let mut port = Port::new(PortId(0), &fabric.topology.ports(node)[0], fabric);
        let mut timers = TimerQueue::default();
        let pause = PfcFrame { pause: vec![Priority::ROCE].into(), resume: PrioritySet::EMPTY };
        for &at in micros {
            cx.now = Time::ZERO + Duration::from_micros(at);
            port.receive_pfc(pause, &mut timers, cx);
        }
        while timers.next_time() != Time::NEVER {
            cx.now = timers.next_time();
            port.on_pfc_timer(timers.take_due(cx.now).unwrap(), &mut timers, cx);
        }
        cx.out.records.iter().map(|ended| ended.at.elapsed().as_picos()).collect()
    }

    /// The reaction time, and 65,535 quanta of 512 bits at 10 ps each.
    const RUNS_OUT: u64 = 614_400 + 65_535 * 512 * 10;

    #[test]
    fn a_pause_that_is_not_repeated_runs_out() {
        assert_eq!(released_after_pauses_at(&[0]), [RUNS_OUT]);
    }

    #[test]
    fn a_repeat_extends_a_pause_only_if_it_comes_in_time() {
        assert_eq!(released_after_pauses_at(&[0, 335]), [335_000_000 + RUNS_OUT]);
        assert_eq!(released_after_pauses_at(&[0, 336]), [RUNS_OUT, 336_000_000 + RUNS_OUT]);
    }
}
