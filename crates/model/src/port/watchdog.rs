//! A port's part of the watchdog: timing pauses, at both ends.
//!
//! The end that is paused probes its peer three times within the bound. A peer that does not answer
//! is cut off. The end that pauses lets a few packets in before the bound is up, if its device can
//! find room for them. What needs the queues is left to the device, through an [`WatchdogRequest`].

use serde::{Deserialize, Serialize};

use super::pfc::Action;
use super::{PfcTimer, Port};
use crate::context::Context;
use crate::control::{Control, PfcProbe};
use crate::ids::{Priority, PrioritySet};
use crate::packet::PfcFrame;
use crate::record::{Event, Incident, PausedPort, WatchdogStep};
use crate::settings::WatchdogAction;
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};

/// What a port asks of its device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum WatchdogRequest {
    /// It has cut off its peer, and takes no more packets.
    CutOff,
    /// It has begun to discard the timer's priority, whose queue must be flushed.
    Flush,
    /// It has paused its peer for nearly the bound. See [`Port::send_timed_xon`].
    ReleasePeer,
    /// Its peer has asked for a link credit, and nothing more is on its way in.
    AnswerCreditRequest,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct WatchdogState {
    /// Under the `drop` action, the priorities whose packets are thrown away.
    pub discarding: PrioritySet,
    /// The priorities that are let in for a moment, although there is no room for them to go on.
    pub xon_held: PrioritySet,
    /// When the peer's time to answer a probe runs out, if it has yet to.
    answer_by: Option<Time>,
    /// When the peer's keepalives stopped, if they have.
    keepalives_stopped_at: Option<Time>,
    pause_times: [PauseTimes; Priority::CLASSES],
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct PauseTimes {
    /// One timer at a time serves each of the two checks, however many pauses come and go.
    has_pause_check: bool,
    has_pausing_check: bool,
    /// The start of a pause that is known to be part of a cycle.
    in_cycle: Option<Time>,
    /// When the last pause ended, if it was a long one.
    long_pause_ended: Option<Time>,
    /// Whether the present pause follows a long one so closely that only a pass lay between.
    is_continued: bool,
    /// When the peer was told to stop, unless it has been told to go on since.
    xoff_sent_at: Option<Time>,
    /// When the peer was last given a link credit.
    credited_at: Time,
    /// How many timed XONs the peer has had since the last ordinary one.
    timed_xons: u8,
    /// The start of a pause that has been recorded as longer than the bound.
    overrun: Option<Time>,
    /// How long the pass is to last whose resume has yet to be sent.
    xon_duration: Option<Duration>,
}

impl WatchdogState {
    pub fn forget_timed_xons(&mut self, priority: Priority) {
        self.pause_times[priority.index()].timed_xons = 0;
    }
}

impl PauseTimes {
    /// Since when the peer has had neither an XON nor a link credit, if it is stopped.
    fn unreleased_since(&self) -> Option<Time> {
        self.xoff_sent_at.map(|xoff_sent_at| xoff_sent_at.max(self.credited_at))
    }
}

impl Port {
    /// This port as an entry of a report, if `priority` is paused.
    pub fn as_paused(&self, priority: Priority, cx: &Context<'_>) -> Option<PausedPort> {
        self.paused_since(priority).map(|since| PausedPort { node: cx.node, port: self.id, since })
    }

    /// Whether `priority` has been paused for long. A pass does not start the count afresh, or
    /// ports that are given theirs in turn would never all be stuck at once.
    pub fn is_stuck(&self, priority: Priority, cx: &Context<'_>) -> bool {
        self.paused_since(priority).is_some_and(|since| {
            self.cold.watchdog.pause_times[priority.index()].is_continued
                || cx.now - since >= cx.fabric.settings.watchdog.stuck_after()
        })
    }

    pub(super) fn note_pause_begin(&mut self, priority: Priority, cx: &Context<'_>) {
        let pause_times = &mut self.cold.watchdog.pause_times[priority.index()];
        let is_recent = |ended| cx.now - ended <= cx.fabric.settings.watchdog.grace();
        pause_times.is_continued = pause_times.long_pause_ended.take().is_some_and(is_recent);
    }

    pub(super) fn note_pause_end(&mut self, priority: Priority, since: Time, cx: &mut Context<'_>) {
        self.record_if_overrun(priority, since, cx);
        let was_long = cx.now - since >= cx.fabric.settings.watchdog.stuck_after();
        self.cold.watchdog.pause_times[priority.index()].long_pause_ended =
            was_long.then_some(cx.now);
    }

    /// Records, once for each pause, that the lossless watchdog has not kept its bound.
    fn record_if_overrun(&mut self, priority: Priority, since: Time, cx: &mut Context<'_>) {
        // The tables have whole nanoseconds, and `check` must come to the same conclusion from them.
        let is_overrun = cx.now.as_nanos() - since.as_nanos() > cx.fabric.promised_bound.as_nanos();
        if is_overrun
            && cx.fabric.settings.watchdog.is_lossless()
            && self.cold.watchdog.pause_times[priority.index()].overrun.replace(since)
                != Some(since)
        {
            self.record_step(WatchdogStep::Overrun, priority, since, cx);
        }
    }

    /// Records what the watchdog has done about a pause of this port that began at `since`.
    pub fn record_step(
        &self,
        step: WatchdogStep,
        priority: Priority,
        since: Time,
        cx: &mut Context<'_>,
    ) {
        cx.record(Event::WatchdogActed { step, port: self.id, priority, since });
    }

    /// Records that the watchdog lets the peer send, although this port has no room for it.
    pub fn record_release(&self, step: WatchdogStep, priority: Priority, cx: &mut Context<'_>) {
        let since = self.cold.watchdog.pause_times[priority.index()].unreleased_since();
        self.record_step(step, priority, since.unwrap_or(cx.now), cx);
    }

    /// When this port told its peer to stop, unless it has sent an XON since.
    pub(super) fn xoff_sent_at(&self, priority: Priority) -> Option<Time> {
        self.cold.watchdog.pause_times[priority.index()].xoff_sent_at
    }

    /// Counts the peer's pause from now, because a link credit releases it.
    pub(super) fn restart_pausing_clock(&mut self, priority: Priority, cx: &Context<'_>) {
        self.cold.watchdog.pause_times[priority.index()].credited_at = cx.now;
    }

    /// How many timed XONs the peer has had since the last ordinary one.
    pub fn timed_xons(&self, priority: Priority) -> u8 {
        self.cold.watchdog.pause_times[priority.index()].timed_xons
    }

    /// Notes that the present pause is part of a cycle, and says whether that is news.
    pub fn note_cycle(&mut self, priority: Priority) -> bool {
        let since = self.paused_since(priority);
        std::mem::replace(&mut self.cold.watchdog.pause_times[priority.index()].in_cycle, since)
            != since
    }

    /// Resumes the peer for `time`, and then pauses it again. The device must have found room for
    /// all that can be sent in that time and one frame more.
    pub fn send_timed_xon(&mut self, priority: Priority, time: Duration, cx: &mut Context<'_>) {
        self.record_release(WatchdogStep::TimedXon, priority, cx);
        self.cold.watchdog.pause_times[priority.index()].timed_xons += 1;
        self.hold_xon_for(priority, time);
    }

    /// Sends an XON, and holds back the next XOFF for `time`.
    fn hold_xon_for(&mut self, priority: Priority, time: Duration) {
        self.cold.watchdog.xon_held.insert(priority);
        self.cold.watchdog.pause_times[priority.index()].xon_duration = Some(time);
        self.queue_pfc_frame(PrioritySet::only(priority));
    }

    pub(super) fn end_timed_xon(&mut self, priority: Priority) {
        self.cold.watchdog.xon_held.remove(priority);
        self.queue_pfc_frame(self.xoff_wanted().and(PrioritySet::only(priority)));
    }

    pub(super) fn note_pfc_sent(
        &mut self,
        frame: PfcFrame,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let settings = &cx.fabric.settings.watchdog;
        if !settings.is_lossless() {
            return;
        }
        for priority in frame.resume.or(frame.pause).iter() {
            let is_pause = frame.pause.contains(priority);
            if !is_pause {
                self.cold.credits.forget_request(priority);
            }
            let pause_times = &mut self.cold.watchdog.pause_times[priority.index()];
            let mut xon_duration = pause_times.xon_duration.take();
            // A storm that returns must not cut an ordinary release short either.
            if !is_pause && xon_duration.is_none() && self.cold.health.has_ever_hung {
                self.cold.watchdog.xon_held.insert(priority);
                xon_duration = Some(
                    self.byte_time.times(cx.fabric.largest_frame() + cx.fabric.settings.packet.gap)
                        * 2,
                );
            }
            pause_times.xoff_sent_at = is_pause.then(|| pause_times.xoff_sent_at.unwrap_or(cx.now));
            if is_pause && !std::mem::replace(&mut pause_times.has_pausing_check, true) {
                let due = cx.now + settings.relieve_after();
                self.set_timer(due, priority, Action::CheckPausing, timers);
            }
            if let Some(time) = xon_duration {
                self.set_timer(cx.now + time, priority, Action::EndTimedXon, timers);
            }
        }
    }

    /// Raises the alarm if the peer has been told to stop for nearly the bound.
    pub(super) fn check_pausing(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) -> Option<WatchdogRequest> {
        let settings = &cx.fabric.settings.watchdog;
        let pause_times = &mut self.cold.watchdog.pause_times[priority.index()];
        pause_times.has_pausing_check = pause_times.xoff_sent_at.is_some();
        let due = pause_times.unreleased_since()? + settings.relieve_after();
        if cx.now < due {
            self.set_timer(due, priority, Action::CheckPausing, timers);
            return None;
        }
        // A node that is not well is its peers' business, until it is.
        let wait = if self.is_healthy() { settings.relief_retry() } else { settings.stuck_after() };
        self.set_timer(cx.now + wait, priority, Action::CheckPausing, timers);
        self.request_release_after(settings.relieve_after(), priority, cx)
    }

    /// Raises the alarm if the peer has been stopped for this `long` by a node that is well.
    pub(super) fn request_release_after(
        &self,
        long: Duration,
        priority: Priority,
        cx: &Context<'_>,
    ) -> Option<WatchdogRequest> {
        let since = self.cold.watchdog.pause_times[priority.index()].unreleased_since()?;
        let is_overdue = self.xoff_wanted().contains(priority) && cx.now - since >= long;
        (is_overdue && self.is_healthy()).then_some(WatchdogRequest::ReleasePeer)
    }

    /// A node that says it is well again escapes being cut off, so it must really release its peer,
    /// however soon it relapses. A release too short for a frame has not been one.
    pub(super) fn release_peer_after_hang(
        &mut self,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        for priority in PrioritySet::ALL.iter() {
            if self.cold.watchdog.pause_times[priority.index()].xoff_sent_at.is_none() {
                continue;
            }
            if self.is_pausing(priority) {
                self.set_timer(cx.now, priority, Action::ReleaseAfterHang, timers);
                self.answer_request_later(priority, timers, cx);
            } else {
                self.hold_xon_for(priority, self.time_for(cx.fabric.largest_frame(), cx) * 2);
            }
        }
    }

    pub(super) fn arm_pause_check(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let settings = &cx.fabric.settings.watchdog;
        let pause_times = &mut self.cold.watchdog.pause_times[priority.index()];
        if settings.is_on() && !std::mem::replace(&mut pause_times.has_pause_check, true) {
            self.set_timer(cx.now + settings.probe_period(), priority, Action::CheckPause, timers);
        }
    }

    /// Probes the peer if it has kept `priority` waiting for long, or gives up on it.
    pub(super) fn check_pause(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) -> Option<WatchdogRequest> {
        let settings = &cx.fabric.settings.watchdog;
        self.cold.watchdog.pause_times[priority.index()].has_pause_check = false;
        if self.cold.watchdog.discarding.contains(priority) {
            self.check_discarding(priority, timers, cx);
        }
        let port = self.as_paused(priority, cx)?;
        self.record_if_overrun(priority, port.since, cx);
        let (waited, period) = (cx.now - port.since, settings.probe_period());
        let flushes =
            settings.action == WatchdogAction::Drop && !cx.fabric.topology.is_host(cx.node);
        if flushes && waited >= period * 2 {
            self.begin_discarding(port, priority, timers, cx);
            return Some(WatchdogRequest::Flush);
        }
        let deadline = self.cold.watchdog.answer_by.filter(|_| !flushes && waited >= period);
        if deadline.is_some_and(|deadline| deadline <= cx.now) {
            self.cut_off(port, priority, cx);
            return Some(WatchdogRequest::CutOff);
        }
        let next_probe = port.since + (Time::ZERO + waited).next_multiple(period).elapsed();
        let mut next_check = next_probe;
        if waited >= period && next_probe == cx.now + period {
            let deadline = *self.cold.watchdog.answer_by.get_or_insert(cx.now + settings.grace());
            next_check = if flushes { next_probe } else { deadline };
            self.send_control(Control::Probe(PfcProbe {
                priority,
                sent_at: cx.now,
                path: vec![port],
            }));
        }
        self.cold.watchdog.pause_times[priority.index()].has_pause_check = true;
        self.set_timer(next_check, priority, Action::CheckPause, timers);
        None
    }

    fn cut_off(&mut self, port: PausedPort, priority: Priority, cx: &mut Context<'_>) {
        cx.record(Event::Watchdog { incident: Incident::Storm, priority, ports: vec![port] });
        self.cold.health.is_cut_off = true;
        self.update_blocked();
        PrioritySet::ALL.iter().for_each(|priority| self.end_pause(priority, cx));
    }

    fn begin_discarding(
        &mut self,
        port: PausedPort,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        // A timer cannot tell a storm from a cycle. Only our probes can, for the report.
        if self.cold.watchdog.pause_times[priority.index()].in_cycle != Some(port.since) {
            cx.record(Event::Watchdog { incident: Incident::Storm, priority, ports: vec![port] });
        }
        self.record_step(WatchdogStep::Flush, priority, port.since, cx);
        self.cold.watchdog.discarding.insert(priority);
        self.update_blocked();
        self.end_pause(priority, cx);
        self.arm_pause_check(priority, timers, cx);
    }

    /// A shipping watchdog goes back to PFC once the pause has been gone for the restoration time.
    fn check_discarding(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        let xon_received_at = self.cold.pfc.xon_received_at[priority.index()];
        let is_restored = xon_received_at + cx.fabric.settings.watchdog.restoration() <= cx.now;
        if self.cold.pfc.paused_by_peer.contains(priority) || !is_restored {
            self.arm_pause_check(priority, timers, cx);
        } else {
            self.record_step(WatchdogStep::Restore, priority, cx.now, cx);
            self.cold.watchdog.discarding.remove(priority);
            self.update_blocked();
        }
    }

    pub(super) fn on_keepalives_stopped(
        &mut self,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        self.cold.watchdog.keepalives_stopped_at.get_or_insert(cx.now);
        let at = cx.now + cx.fabric.settings.watchdog.hold_time();
        self.set_timer(at, Priority::default(), Action::CheckKeepalives, timers);
    }

    /// Cuts off a peer that has hung, even if too little has been sent to it to make it pause.
    pub(super) fn check_keepalives(
        &mut self,
        priority: Priority,
        cx: &mut Context<'_>,
    ) -> Option<WatchdogRequest> {
        let since = self.cold.watchdog.keepalives_stopped_at?;
        let is_overdue = cx.now - since >= cx.fabric.settings.watchdog.hold_time();
        (is_overdue && self.is_usable()).then(|| {
            self.cut_off(PausedPort { node: cx.node, port: self.id, since }, priority, cx);
            WatchdogRequest::CutOff
        })
    }

    pub(super) fn on_alive(&mut self, timers: &mut TimerQueue<PfcTimer>, cx: &mut Context<'_>) {
        (self.cold.watchdog.answer_by, self.cold.watchdog.keepalives_stopped_at) = (None, None);
        if std::mem::take(&mut self.cold.health.is_cut_off) {
            self.record_step(WatchdogStep::Restore, Priority::default(), cx.now, cx);
            self.update_blocked();
            for priority in self.cold.pfc.paused_by_peer.iter() {
                self.begin_pause(priority, timers, cx);
            }
        }
    }
}
