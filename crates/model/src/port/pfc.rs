//! Priority flow control (PFC, IEEE 802.1Qbb): sending XOFF and XON to the peer, and obeying the
//! peer's.
//!
//! An XOFF holds for a number of quanta and then expires, so a port that still has no room
//! refreshes it at half that time.

use serde::{Deserialize, Serialize};

use super::Port;
use super::by_priority::{ByPriority, Initial};
use super::timer::{Action, PfcTimer, WatchdogRequest};
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::packet::{Frame, PfcFrame};
use crate::record::{Event, PauseUnderWay, PriorityTotals};
use crate::settings::SharesOfRate;
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};

/// The PFC state of one port.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct State {
    /// The priorities that the peer has paused.
    pub paused_by_peer: PrioritySet,
    pub pauses: ByPriority<Pauses>,
    pub total_paused: Duration,
    pub pause_frames_sent: u64,
    times: Times,
}

/// The times of PFC on one link. Under heavy pauses a link has a PFC frame for each packet, so they are worked out once.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Times {
    /// From when this port has serialised a PFC frame until the peer is given it.
    delay: Duration,
    /// How much later than a PFC frame from the peer a packet arrives that was serialised at the same time.
    lead: Duration,
    /// From when this port is given a PFC frame until it obeys it.
    reaction: Duration,
    /// How long after its own XOFF this port repeats it, if pauses expire.
    refresh: Duration,
    /// How long the peer's XOFF holds, if pauses expire and the link has its nominal rates.
    hold: Duration,
}

/// The PFC state of one priority of a port.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Pauses {
    /// If the peer has paused the priority, when the pause began. A pause does not count
    /// while the port holds a link credit, or while the watchdog discards that priority.
    paused_since: Option<Time>,
    /// When the peer's XOFF expires, and when this port must refresh its own. Few timers are
    /// cancelled, so a timer that fires at any other time is out of date and is ignored.
    expires_at: Time,
    refresh_at: Time,
    /// When the peer last ended a pause.
    pub xon_received_at: Time,
    /// The counters of these names in [`PriorityTotals`].
    pfc_frames_sent: u64,
    pfc_frames_received: u64,
    paused: Duration,
    resumes: u64,
}

impl Initial for Pauses {
    const INITIAL: &Self = &Self {
        paused_since: None,
        expires_at: Time::ZERO,
        refresh_at: Time::ZERO,
        xon_received_at: Time::ZERO,
        pfc_frames_sent: 0,
        pfc_frames_received: 0,
        paused: Duration::ZERO,
        resumes: 0,
    };
}

impl State {
    /// Returns the state of a `port` of `node` that has had no pause.
    pub fn new(node: NodeId, port: PortId, fabric: &Fabric) -> Self {
        let (latency, pfc) = (fabric.latency(), &fabric.settings.pfc);
        let outgoing = fabric.topology.outgoing(node, port);
        let incoming = outgoing.reversed();
        let nominal =
            fabric.link_slowed_to(SharesOfRate { sender: 1.0, receiver: 1.0 }, node, port);
        let times = Times {
            delay: latency.fixed_for_pfc(outgoing),
            lead: latency.fixed(incoming) - latency.fixed_for_pfc(incoming),
            reaction: pfc.reaction - latency.pfc_reaction_on_link(incoming),
            refresh: pfc.hold_time(outgoing.cable.rate.byte_time()).unwrap_or_default().scaled(0.5),
            hold: nominal.pause_hold_time().unwrap_or_default(),
        };
        Self { times, ..Self::default() }
    }

    /// Adds the counters of PFC to the totals of `all` priorities.
    pub fn complete(&self, all: &mut Vec<PriorityTotals>) {
        for priority in PrioritySet::ALL.iter() {
            let Pauses { pfc_frames_sent, pfc_frames_received, paused, resumes, .. } =
                self.pauses[priority];
            if pfc_frames_sent + pfc_frames_received + resumes > 0 || paused > Duration::ZERO {
                let totals = PriorityTotals::find_or_add(all, priority);
                *totals = PriorityTotals {
                    pfc_frames_sent,
                    pfc_frames_received,
                    paused,
                    resumes,
                    ..*totals
                };
            }
        }
    }
}

impl Port {
    /// Whether this port has paused the peer's `priority` because it has no room.
    pub fn is_pausing(&self, priority: Priority) -> bool {
        self.pausing.contains(priority)
    }

    /// Starts loading the state that few packets need into the CPU cache.
    #[inline(always)]
    pub fn prefetch_cold(&self) {
        crate::prefetch(&*self.cold);
    }

    /// Follows [`Self::prefetch_cold`] with what a pause of the usual priority needs.
    #[inline(always)]
    pub fn prefetch_pauses(&self) {
        crate::prefetch(&self.cold.pfc.pauses[self.usual_priority]);
        self.cold.watchdog.prefetch(self.usual_priority);
    }

    /// When the peer paused `priority` at this port, if it is paused now.
    pub fn paused_since(&self, priority: Priority) -> Option<Time> {
        self.cold.pfc.pauses[priority].paused_since
    }

    /// See [`crate::Node::pauses_under_way`].
    pub fn pauses_under_way(&self) -> impl Iterator<Item = PauseUnderWay> {
        PrioritySet::ALL.iter().filter_map(|priority| {
            Some(PauseUnderWay {
                port: self.cold.id,
                priority,
                since: self.paused_since(priority)?,
            })
        })
    }

    /// Decides to send the peer XOFF or XON for `priority`. The frame leaves when the device next
    /// serves the port.
    pub fn set_pausing(&mut self, priority: Priority, is_pausing: bool) {
        if is_pausing != self.is_pausing(priority) {
            self.pausing.set(priority, is_pausing);
            self.update_plainness();
            self.cold.watchdog.xon_held.remove(priority);
            self.cold.watchdog.forget_timed_xons(priority);
            self.cold.credits.forget_baseline(priority);
            self.queue_pfc_frame(PrioritySet::only(priority).without(self.cold.watchdog.pfc_off));
        }
    }

    /// Queues a PFC frame for `priorities`. Whether it says XOFF or XON is decided when it is sent.
    pub(super) fn queue_pfc_frame(&mut self, priorities: PrioritySet) {
        if self.is_up() && !priorities.is_empty() {
            self.cold.pfc_to_send = self.cold.pfc_to_send.or(priorities);
            self.has_control_frames = true;
        }
    }

    /// The priorities for which a PFC frame that is sent now would say XOFF.
    pub(super) fn xoff_wanted(&self) -> PrioritySet {
        let watchdog = &self.cold.watchdog;
        self.pausing
            .without(watchdog.pfc_off)
            .or(self.cold.health.storming)
            .without(watchdog.xon_held)
    }

    /// Sends the queued PFC frame, and sets the timers that refresh its XOFFs.
    pub(super) fn send_pfc(&mut self, timers: &mut TimerQueue<PfcTimer>, cx: &mut Context<'_>) {
        let (pfc_to_send, xoff_wanted) =
            (std::mem::take(&mut self.cold.pfc_to_send), self.xoff_wanted());
        let resume = pfc_to_send.without(xoff_wanted);
        let frame = PfcFrame { pause: pfc_to_send.and(xoff_wanted), resume };
        self.cold.pfc.pause_frames_sent += u64::from(!frame.pause.is_empty());
        for priority in pfc_to_send.iter() {
            self.cold.pfc.pauses[priority].pfc_frames_sent += 1;
        }
        if cx.fabric.settings.pfc.expires {
            for priority in frame.pause.iter() {
                let at = cx.now + self.cold.pfc.times.refresh;
                self.cold.pfc.pauses[priority].refresh_at = at;
                self.set_timer(at, priority, Action::Refresh, timers);
            }
        }
        self.note_pfc_sent(frame, timers, cx);
        let delay = self.cold.pfc.times.delay;
        self.put_on_link(cx.fabric.settings.packet.pause, Frame::Pfc(frame), delay, cx);
    }

    /// Receives a PFC frame from the peer, and sets a timer to obey it after the PFC reaction time.
    ///
    /// A PFC frame can overtake a packet or a control frame, and so arrive at the same instant on
    /// the same port. This only counts and sets timers, so it makes no difference which is handled first.
    pub fn receive_pfc(
        &mut self,
        frame: PfcFrame,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let Times { lead, reaction, .. } = self.cold.pfc.times;
        // `intact_from` is in terms of packets, so ask when one sent with this frame would arrive.
        if !self.is_arrival_intact(cx.now + lead) {
            return;
        }
        let at = cx.now + reaction;
        for (priorities, action) in [(frame.pause, Action::Xoff), (frame.resume, Action::Xon)] {
            for priority in priorities.iter() {
                self.cold.pfc.pauses[priority].pfc_frames_received += 1;
                self.set_timer(at, priority, action, timers);
            }
        }
    }

    /// Handles a timer that is due. Afterwards the port may have a frame to send, and it may return
    /// a request that only the device can carry out.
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
            Action::Expire if state.pauses[priority].expires_at == cx.now => {
                self.obey_xon(priority, cx);
            }
            Action::Refresh if state.pauses[priority].refresh_at == cx.now => {
                self.queue_pfc_frame(self.xoff_wanted().and(PrioritySet::only(priority)));
            }
            Action::Expire | Action::Refresh => {}
            Action::CheckPause => return self.check_pause(priority, timers, cx),
            Action::CheckPausing => return self.check_pausing(priority, timers, cx),
            // If the peer had cut this node off, it counts the pause afresh and probes sooner than
            // the usual release would come. So a pause that is a probe period old is released now.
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
            Action::CheckCycle => self.check_cycle(priority, timers, cx),
            Action::WaitForCredits => self.wait_for_credits(priority, timers, cx),
            Action::UpdateCredits => self.queue_deferred_updates(),
            Action::SyncCredits => self.queue_report(false),
            Action::AnswerRequest => return Some(WatchdogRequest::AnswerCreditRequest),
        }
        None
    }

    /// If the timer that has `fired` was an XOFF's, cancels those for the expiry of earlier XOFFs, which the port
    /// would ignore.
    pub fn cancel_earlier_expiries(&self, fired: PfcTimer, timers: &mut TimerQueue<PfcTimer>) {
        if fired.action == Action::Xoff {
            let (expiry, expires_at) = (
                PfcTimer { action: Action::Expire, ..fired },
                self.cold.pfc.pauses[fired.priority].expires_at,
            );
            timers.cancel(|at, &timer| at < expires_at && timer == expiry);
        }
    }

    /// Stops `priority` and begins its pause.
    #[inline(always)]
    pub(super) fn stop(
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
    }

    /// Stops `priority`, now that the reaction time has passed since the peer's XOFF arrived.
    fn obey_xoff(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        self.stop(priority, timers, cx);
        if cx.fabric.settings.pfc.expires {
            let at = match self.has_nominal_rates() {
                true => cx.now + self.cold.pfc.times.hold,
                false => self.deadline(cx.now, |it| it.pause_hold_time().unwrap_or_default(), cx),
            };
            self.cold.pfc.pauses[priority].expires_at = at;
            self.set_timer(at, priority, Action::Expire, timers);
        }
    }

    /// Lets `priority` send again, because of an XON or because the XOFF has expired.
    pub(super) fn obey_xon(&mut self, priority: Priority, cx: &mut Context<'_>) {
        if self.cold.pfc.paused_by_peer.contains(priority) {
            self.cold.pfc.pauses[priority].xon_received_at = cx.now;
            self.cold.pfc.pauses[priority].resumes += 1;
        }
        self.cold.pfc.paused_by_peer.remove(priority);
        self.cold.watchdog.end_wait(priority);
        self.take_back(priority, cx);
        self.cold.health.awaiting_first_pfc.remove(priority);
        self.update_blocked();
        self.end_pause(priority, cx);
    }

    /// Starts timing a pause of `priority`, unless the port holds a link credit for it, or its
    /// watchdog discards it, ignores its pauses or has given up on it.
    pub(super) fn begin_pause(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let watchdog = &self.cold.watchdog;
        let untimed = self.cold.credits.held.or(watchdog.ignoring).or(watchdog.given_up);
        let is_waiting = self.accepts(priority) && !untimed.contains(priority);
        if is_waiting && self.paused_since(priority).is_none() {
            self.cold.pfc.pauses[priority].paused_since = Some(cx.now);
            // The peer cannot count these. It still has room while the last credits are on the link.
            self.cold.pfc.pause_frames_sent += u64::from(self.has_cbfc_for(priority));
            self.note_pause_begin(priority, cx);
            self.arm_pause_check(priority, timers, cx);
        }
    }

    pub(super) fn end_all_pauses(&mut self, cx: &mut Context<'_>) {
        if self.cold.pfc.pauses.is_untouched() && self.cold.watchdog.is_untouched() {
            return;
        }
        for priority in PrioritySet::ALL.iter() {
            self.cold.watchdog.end_wait(priority);
            self.end_pause(priority, cx);
        }
    }

    /// Stops timing the pause of `priority`, if there is one, and records it.
    pub(super) fn end_pause(&mut self, priority: Priority, cx: &mut Context<'_>) {
        if let Some(since) = self.cold.pfc.pauses[priority].paused_since.take() {
            self.note_pause_end(priority, since, cx);
            self.cold.pfc.total_paused += cx.now - since;
            self.cold.pfc.pauses[priority].paused += cx.now - since;
            cx.record(Event::PauseEnded { port: self.cold.id, priority, since });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schemes::AnyScheme;
    use crate::settings::Settings;
    use crate::topology::{Link, LinkProperties, Topology};
    use crate::units::Rate;
    use crate::{Experiment, Outbox};

    /// When a port is let go, in picoseconds, if its peer sends these pauses and then falls silent.
    fn released_after_pauses_at(micros: &[u64]) -> Vec<u64> {
        let cable = LinkProperties::new(Rate::REFERENCE, Duration::from_micros(1));
        let topology = Topology::new(&[false; 2], &[Link { a: NodeId(0), b: NodeId(1), cable }]);
        let scheme = AnyScheme::named("pfc-only").unwrap();
        let experiment = Experiment::new(topology, Settings::ideal(), scheme, <_>::default(), 1);
        let (fabric, node) = (&experiment.unwrap().fabric, NodeId(0));
        let cx = &mut Context { fabric, node, now: Time::ZERO, out: &mut Outbox::default() };
        let mut port = Port::new(PortId(0), &fabric.topology.ports(node)[0], fabric);
        let mut timers = TimerQueue::default();
        let pause = PfcFrame { pause: vec![Priority::ROCE].into(), ..PfcFrame::default() };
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
