//! A port's part of the PFC watchdog, which times pauses at both ends of a link.
//!
//! The end that is paused probes its peer three times within the bound, and cuts off a peer that
//! does not answer. Under the `drop` action it instead discards the paused priority, as real
//! switches do, and under `forward` it ignores the pause. What else those two do depends on the chip.
//!
//! The end that pauses releases its peer for a moment before the bound is reached, if its device
//! can find room for what then comes. A port has no queues or buffer of its own, so it asks the
//! device for such things with a [`WatchdogRequest`].

use serde::{Deserialize, Serialize};

use super::by_priority::{ByPriority, Initial};
use super::timer::{Action, WatchdogRequest};
use super::{PfcTimer, Port};
use crate::context::Context;
use crate::control::{Control, PfcProbe};
use crate::hardware::StormHandler;
use crate::ids::{Priority, PrioritySet};
use crate::packet::{Packet, PfcFrame};
use crate::record::{DropCause, Event, Incident, PausedPort, WatchdogStep};
use crate::settings::WatchdogAction;
use crate::timer_queue::TimerQueue;
use crate::units::{Duration, Time};

/// The watchdog's state at one port.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct WatchdogState {
    /// Under the `drop` action, the priorities whose packets are thrown away.
    pub discarding: PrioritySet,
    /// Under the `forward` action, the priorities whose pauses are not obeyed.
    pub ignoring: PrioritySet,
    /// While either action is in force, the priorities on which this port does not pause its own peer.
    pub pfc_off: PrioritySet,
    /// At a NIC under either action, the priorities whose pause has been reported as a storm, and is not timed.
    pub given_up: PrioritySet,
    /// The priority whose pause led to the peer's being cut off.
    cut_off_for: Priority,
    /// The priorities for which the peer has been sent an XON that no XOFF may follow yet.
    pub xon_held: PrioritySet,
    /// If a PFC probe is unanswered, when the peer is to be cut off.
    answer_by: Option<Time>,
    /// When the peer's keepalives stopped, if they have.
    keepalives_stopped_at: Option<Time>,
    pause_times: ByPriority<PauseTimes>,
}

/// What the watchdog remembers about the pauses of one priority, in both directions.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct PauseTimes {
    /// Whether a timer is set for [`Port::check_pause`], and one for [`Port::check_pausing`].
    /// Pauses can be very frequent, so each check keeps one timer going and does not set one for
    /// each pause.
    has_pause_check: bool,
    has_pausing_check: bool,
    /// Whether a timer is set for [`Port::check_cycle`].
    has_cycle_check: bool,
    /// If this port has had a link credit since the peer's XOFF, when that XOFF took effect.
    on_credit_since: Option<Time>,
    /// The start of the latest pause that is known to be part of a cycle.
    in_cycle: Option<Time>,
    /// When the last pause ended, if it was a long one.
    long_pause_ended: Option<Time>,
    /// Whether the present pause follows a long one so closely that only the watchdog's release lay
    /// between them.
    is_continued: bool,
    /// When the peer was sent XOFF, unless it has been sent XON since. Refreshes do not count.
    xoff_sent_at: Option<Time>,
    /// When the peer was last sent an XON that ended a pause.
    xon_sent_at: Option<Time>,
    /// When the peer was last given a link credit.
    credited_at: Time,
    /// How many timed XONs the peer has had since the last ordinary one.
    timed_xons: u8,
    /// The start of a pause that has been recorded as longer than the bound.
    overrun: Option<Time>,
    /// If a timed XON is waiting to be sent, for how long the next XOFF is to be held back.
    xon_duration: Option<Duration>,
}

impl Initial for PauseTimes {
    const INITIAL: &Self = &Self {
        has_pause_check: false,
        has_pausing_check: false,
        has_cycle_check: false,
        on_credit_since: None,
        in_cycle: None,
        long_pause_ended: None,
        is_continued: false,
        xoff_sent_at: None,
        xon_sent_at: None,
        credited_at: Time::ZERO,
        timed_xons: 0,
        overrun: None,
        xon_duration: None,
    };
}

impl WatchdogState {
    /// Whether no priority has ever been paused in either direction.
    pub fn is_untouched(&self) -> bool {
        self.pause_times.is_untouched()
    }

    #[inline(always)]
    pub fn prefetch(&self, priority: Priority) {
        crate::prefetch(&self.pause_times[priority]);
    }

    /// Notes that `priority` no longer waits for an XON.
    pub fn end_wait(&mut self, priority: Priority) {
        self.pause_times[priority].on_credit_since = None;
    }

    pub fn forget_timed_xons(&mut self, priority: Priority) {
        self.pause_times[priority].timed_xons = 0;
    }
}

impl PauseTimes {
    /// Since when the peer has had neither an XON nor a link credit, if it is stopped.
    fn unreleased_since(&self) -> Option<Time> {
        self.xoff_sent_at.map(|xoff_sent_at| xoff_sent_at.max(self.credited_at))
    }
}

impl Port {
    /// Describes this port and its pause for a report, if `priority` is paused.
    fn as_paused(&self, priority: Priority, cx: &Context<'_>) -> Option<PausedPort> {
        self.paused_since(priority).map(|since| PausedPort {
            node: cx.node,
            port: self.cold.id,
            since,
        })
    }

    /// Describes this port for a PFC probe, if `priority` is waiting for an XON.
    pub fn as_waiting(&self, priority: Priority, cx: &Context<'_>) -> Option<PausedPort> {
        self.waiting_since(priority).map(|since| PausedPort {
            node: cx.node,
            port: self.cold.id,
            since,
        })
    }

    /// Since when `priority` has been waiting for an XON. A link credit ends a pause, but not this wait.
    fn waiting_since(&self, priority: Priority) -> Option<Time> {
        let pause_times = &self.cold.watchdog.pause_times[priority];
        pause_times.on_credit_since.or(self.paused_since(priority))
    }

    /// Whether `priority` has waited for long enough to be part of a deadlock. The ports of a cycle
    /// are released by the watchdog in turn, so such a release must not restart the count, or they
    /// would never all be stuck at once.
    pub fn is_stuck(&self, priority: Priority, cx: &Context<'_>) -> bool {
        self.waiting_since(priority).is_some_and(|since| {
            self.cold.watchdog.pause_times[priority].is_continued
                || cx.now - since >= cx.fabric.settings.watchdog.stuck_after()
        })
    }

    /// Whether a pause of `priority` at this port can be part of a cycle.
    fn can_be_in_cycle(&self, priority: Priority) -> bool {
        self.joins_switches() && priority != Priority::ESCAPE
    }

    /// Notes that a link credit is about to end the present pause of `priority`.
    ///
    /// The ports of a cycle can go on giving each other credit, so that each pause is too short to be
    /// probed although the cycle hardly moves. So a port on credit probes by a timer of its own.
    pub(super) fn note_credit(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let since = self.waiting_since(priority);
        let can_be_in_cycle = self.can_be_in_cycle(priority);
        let pause_times = &mut self.cold.watchdog.pause_times[priority];
        pause_times.on_credit_since = since;
        if can_be_in_cycle && !std::mem::replace(&mut pause_times.has_cycle_check, true) {
            self.set_timer(cx.now, priority, Action::CheckCycle, timers);
        }
    }

    /// Sends a PFC probe once in each probe period, for as long as `priority` is served by credit.
    pub(super) fn check_cycle(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let pause_times = &mut self.cold.watchdog.pause_times[priority];
        pause_times.has_cycle_check = pause_times.on_credit_since.is_some();
        if pause_times.has_cycle_check {
            self.send_probe(priority, cx);
            let at = cx.now + cx.fabric.settings.watchdog.probe_period();
            self.set_timer(at, priority, Action::CheckCycle, timers);
        }
    }

    fn send_probe(&mut self, priority: Priority, cx: &Context<'_>) {
        if let Some(port) = self.as_waiting(priority, cx) {
            let probe = PfcProbe { priority, sent_at: cx.now, path: vec![port] };
            self.send_control(Control::Probe(probe));
        }
    }

    pub(super) fn note_pause_begin(&mut self, priority: Priority, cx: &Context<'_>) {
        let ended = self.cold.watchdog.pause_times[priority].long_pause_ended.take();
        self.cold.watchdog.pause_times[priority].is_continued =
            ended.is_some_and(|ended| cx.now <= self.end_of_grace(ended, cx));
    }

    pub(super) fn note_pause_end(&mut self, priority: Priority, since: Time, cx: &mut Context<'_>) {
        self.record_if_overrun(priority, since, cx);
        let was_long = cx.now - since >= cx.fabric.settings.watchdog.stuck_after();
        self.cold.watchdog.pause_times[priority].long_pause_ended = was_long.then_some(cx.now);
    }

    /// Records, once for each pause, that the watchdog has not kept its bound.
    fn record_if_overrun(&mut self, priority: Priority, since: Time, cx: &mut Context<'_>) {
        // The tables have whole nanoseconds, and `check` must come to the same conclusion from them.
        let is_overrun = cx.now.as_nanos() - since.as_nanos() > cx.fabric.promised_bound.as_nanos();
        if is_overrun
            && cx.fabric.settings.watchdog.enforces_bound()
            && self.cold.watchdog.pause_times[priority].overrun.replace(since) != Some(since)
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
        cx.record(Event::WatchdogActed { step, port: self.cold.id, priority, since });
    }

    /// Records that the watchdog lets the peer send, although this port has no room for it.
    pub fn record_release(&self, step: WatchdogStep, priority: Priority, cx: &mut Context<'_>) {
        let since = self.cold.watchdog.pause_times[priority].unreleased_since();
        self.record_step(step, priority, since.unwrap_or(cx.now), cx);
    }

    /// When this port told its peer to stop, unless it has sent an XON since.
    pub(super) fn xoff_sent_at(&self, priority: Priority) -> Option<Time> {
        self.cold.watchdog.pause_times[priority].xoff_sent_at
    }

    /// Counts the peer's pause from now, because a link credit releases it.
    pub(super) fn restart_pausing_clock(&mut self, priority: Priority, cx: &Context<'_>) {
        self.cold.watchdog.pause_times[priority].credited_at = cx.now;
    }

    /// How many timed XONs the peer has had since the last ordinary one.
    pub fn timed_xons(&self, priority: Priority) -> u8 {
        self.cold.watchdog.pause_times[priority].timed_xons
    }

    /// Notes that the pause which began at `since` is part of a cycle, and returns whether that was
    /// not known before, of this pause or of a later one.
    pub fn note_cycle(&mut self, priority: Priority, since: Time) -> bool {
        let in_cycle = &mut self.cold.watchdog.pause_times[priority].in_cycle;
        let is_news = *in_cycle < Some(since);
        *in_cycle = (*in_cycle).max(Some(since));
        is_news
    }

    /// Sends the peer XON, and XOFF again after `time`. The device must have found room for all
    /// that the peer can send in that time, and for one frame more.
    pub fn send_timed_xon(&mut self, priority: Priority, time: Duration, cx: &mut Context<'_>) {
        self.record_release(WatchdogStep::TimedXon, priority, cx);
        self.cold.watchdog.pause_times[priority].timed_xons += 1;
        self.hold_xon_for(priority, time);
    }

    /// Sends an XON, and holds back the next XOFF for `time`.
    fn hold_xon_for(&mut self, priority: Priority, time: Duration) {
        self.cold.watchdog.xon_held.insert(priority);
        self.cold.watchdog.pause_times[priority].xon_duration = Some(time);
        self.queue_pfc_frame(PrioritySet::only(priority));
    }

    /// Ends a timed XON, by sending XOFF if the device still has no room.
    pub(super) fn end_timed_xon(&mut self, priority: Priority) {
        self.cold.watchdog.xon_held.remove(priority);
        self.queue_pfc_frame(self.xoff_wanted().and(PrioritySet::only(priority)));
    }

    /// Starts or stops timing this port's pauses of its peer, now that `frame` is being sent.
    #[inline(always)]
    pub(super) fn note_pfc_sent(
        &mut self,
        frame: PfcFrame,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let settings = &cx.fabric.settings.watchdog;
        for priority in frame.resume.or(frame.pause).iter() {
            let is_pause = frame.pause.contains(priority);
            if !is_pause {
                self.cold.credits.forget_request(priority);
            }
            let pause_times = &mut self.cold.watchdog.pause_times[priority];
            let xon_duration = pause_times.xon_duration.take();
            let was_pausing = pause_times.xoff_sent_at.is_some();
            pause_times.xoff_sent_at = is_pause.then(|| pause_times.xoff_sent_at.unwrap_or(cx.now));
            if !settings.is_lossless() {
                continue;
            }
            if !is_pause && was_pausing {
                pause_times.xon_sent_at = Some(cx.now);
            }
            if is_pause && !std::mem::replace(&mut pause_times.has_pausing_check, true) {
                let due = cx.now + settings.release_after();
                self.set_timer(due, priority, Action::CheckPausing, timers);
            }
            if let Some(time) = xon_duration {
                self.set_timer(cx.now + time, priority, Action::EndTimedXon, timers);
            }
        }
    }

    /// Holds back the XOFFs of a storm that is beginning, until each recent XON has lasted for two
    /// frames. A peer makes no progress in a shorter gap, so its two pauses would in effect be one,
    /// while the watchdog timed only the second.
    pub(super) fn hold_recent_xons(
        &mut self,
        stormed: PrioritySet,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let two_frames = self.time_for(cx.fabric.largest_frame(), cx) * 2;
        let resumed = stormed.without(self.pausing).without(self.cold.watchdog.xon_held);
        for priority in resumed.iter() {
            let pause_times = self.cold.watchdog.pause_times[priority];
            if let (Some(xon_sent_at), None) = (pause_times.xon_sent_at, pause_times.xoff_sent_at)
                && cx.now < xon_sent_at + two_frames
            {
                self.cold.watchdog.xon_held.insert(priority);
                self.set_timer(xon_sent_at + two_frames, priority, Action::EndTimedXon, timers);
            }
        }
    }

    /// Asks the device to release the peer if it has been paused for nearly the bound, and sets the
    /// timer for the next check.
    pub(super) fn check_pausing(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) -> Option<WatchdogRequest> {
        let settings = &cx.fabric.settings.watchdog;
        let pause_times = &mut self.cold.watchdog.pause_times[priority];
        pause_times.has_pausing_check = pause_times.xoff_sent_at.is_some();
        let due = pause_times.unreleased_since()? + settings.release_after();
        if cx.now < due {
            self.set_timer(due, priority, Action::CheckPausing, timers);
            return None;
        }
        // A node that is frozen or storming releases nobody, and its peers will cut it off. So it
        // checks less often, in case it recovers.
        let wait =
            if self.is_healthy() { settings.release_retry() } else { settings.stuck_after() };
        self.set_timer(cx.now + wait, priority, Action::CheckPausing, timers);
        self.request_release_after(settings.release_after(), priority, cx)
    }

    /// Asks the device to release the peer, if this node is healthy and has paused it for this
    /// `long`.
    pub(super) fn request_release_after(
        &self,
        long: Duration,
        priority: Priority,
        cx: &Context<'_>,
    ) -> Option<WatchdogRequest> {
        let since = self.cold.watchdog.pause_times[priority].unreleased_since()?;
        let is_overdue = self.xoff_wanted().contains(priority) && cx.now - since >= long;
        (is_overdue && self.may_release(cx)).then_some(WatchdogRequest::ReleasePeer)
    }

    /// Whether the watchdog may let a paused peer send, by an XON or by a link credit.
    pub(super) fn may_release(&self, cx: &Context<'_>) -> bool {
        self.is_healthy() && !cx.fabric.settings.watchdog.is_passive
    }

    /// Releases the peer when this node recovers from a freeze or a storm.
    ///
    /// A node that reports itself healthy is not cut off. If it could hang again at once, it could
    /// keep its peer paused for ever. So each recovery gives the peer a release that is long enough
    /// for a frame.
    pub(super) fn release_peer_after_hang(
        &mut self,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        if !cx.fabric.settings.watchdog.is_lossless() {
            return;
        }
        for priority in PrioritySet::ALL.iter() {
            if self.cold.watchdog.pause_times[priority].xoff_sent_at.is_none() {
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

    /// Sets the timer for [`Self::check_pause`], unless one is set already.
    pub(super) fn arm_pause_check(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let settings = &cx.fabric.settings.watchdog;
        let pause_times = &mut self.cold.watchdog.pause_times[priority];
        if settings.is_on() && !std::mem::replace(&mut pause_times.has_pause_check, true) {
            self.set_timer(cx.now + settings.probe_period(), priority, Action::CheckPause, timers);
        }
    }

    /// Checks a pause of this port. It probes the peer once in each probe period, and cuts the peer
    /// off if a probe goes unanswered. Under `drop` and `forward` a switch takes that action instead.
    ///
    /// No real NIC has a watchdog. So under those actions a NIC only waits, unless the bound is to be kept.
    pub(super) fn check_pause(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) -> Option<WatchdogRequest> {
        let settings = &cx.fabric.settings.watchdog;
        self.cold.watchdog.pause_times[priority].has_pause_check = false;
        if self.cold.watchdog.discarding.or(self.cold.watchdog.ignoring).contains(priority) {
            self.check_restoration(priority, timers, cx);
        }
        let port = self.as_paused(priority, cx)?;
        self.record_if_overrun(priority, port.since, cx);
        let (waited, period) = (cx.now - port.since, settings.probe_period());
        let only_times = settings.is_timed() && !cx.fabric.topology.is_host(cx.node);
        let is_unanswered = self.cold.watchdog.answer_by.is_some_and(|deadline| deadline <= cx.now);
        if only_times && waited >= period * 2 && (is_unanswered || !settings.is_passive) {
            return self.give_up_waiting(port, priority, timers, cx);
        }
        if !only_times && waited >= period && is_unanswered {
            if settings.is_lossless() {
                self.cut_off(port, priority, cx);
                return Some(WatchdogRequest::CutOff);
            }
            if settings.enforces_bound() {
                self.give_up_on_priority(port, priority, cx);
            }
            return None;
        }
        let next_probe = port.since + (Time::ZERO + waited).next_multiple(period).elapsed();
        let mut next_check = next_probe;
        if waited >= period && next_probe == cx.now + period {
            let deadline = self.end_of_grace(cx.now, cx);
            let deadline = *self.cold.watchdog.answer_by.get_or_insert(deadline);
            next_check = if only_times { next_probe } else { deadline };
            self.send_probe(priority, cx);
        }
        self.cold.watchdog.pause_times[priority].has_pause_check = true;
        self.set_timer(next_check, priority, Action::CheckPause, timers);
        None
    }

    /// Reports the peer as a pause storm, and stops exchanging packets with it until it answers
    /// again.
    fn cut_off(&mut self, port: PausedPort, priority: Priority, cx: &mut Context<'_>) {
        cx.record(Event::Watchdog { incident: Incident::Storm, priority, ports: vec![port] });
        self.cold.health.is_cut_off = true;
        self.cold.watchdog.cut_off_for = priority;
        self.update_blocked();
        self.end_all_pauses(cx);
    }

    /// Reports a NIC's pause of `priority` as a storm, and stops timing it. Its packets wait until the peer resumes
    /// them, and all other priorities go on.
    fn give_up_on_priority(&mut self, port: PausedPort, priority: Priority, cx: &mut Context<'_>) {
        cx.record(Event::Watchdog { incident: Incident::Storm, priority, ports: vec![port] });
        self.cold.watchdog.given_up.insert(priority);
        self.end_pause(priority, cx);
    }

    /// Takes back a `priority` that this NIC had given up on, if it had.
    #[inline(always)]
    pub(super) fn take_back(&mut self, priority: Priority, cx: &mut Context<'_>) {
        if self.cold.watchdog.given_up.contains(priority) {
            self.cold.watchdog.given_up.remove(priority);
            self.record_step(WatchdogStep::Restore, priority, cx.now, cx);
        }
    }

    /// Does what the watchdog of a real switch does. It either discards all packets of `priority` for this
    /// port, or sends them in spite of the pause.
    fn give_up_waiting(
        &mut self,
        port: PausedPort,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) -> Option<WatchdogRequest> {
        // A real watchdog has only a timer, and cannot tell a storm from a cycle. The report
        // can, because the probes have reported a cycle already if this pause is part of one.
        if self.cold.watchdog.pause_times[priority].in_cycle != Some(port.since) {
            cx.record(Event::Watchdog { incident: Incident::Storm, priority, ports: vec![port] });
        }
        let drops = cx.fabric.settings.watchdog.action == WatchdogAction::Drop;
        let step = if drops { WatchdogStep::Flush } else { WatchdogStep::Forward };
        self.record_step(step, priority, port.since, cx);
        self.cold.watchdog.discarding.set(priority, drops);
        self.cold.watchdog.ignoring.set(priority, !drops);
        if storm_handler(cx).turns_pfc_off() && !self.has_cbfc_for(priority) {
            self.set_pfc_off(priority, true);
        }
        self.update_blocked();
        self.end_pause(priority, cx);
        self.arm_pause_check(priority, timers, cx);
        drops.then_some(WatchdogRequest::Flush)
    }

    /// Turns this port's own pauses of `priority` off or on, and tells a peer for which that makes a difference.
    fn set_pfc_off(&mut self, priority: Priority, is_off: bool) {
        let wanted = self.xoff_wanted();
        self.cold.watchdog.pfc_off.set(priority, is_off);
        if self.xoff_wanted() != wanted {
            self.queue_pfc_frame(PrioritySet::only(priority));
        }
    }

    /// Discards a packet that has arrived if its priority is being discarded and the chip does that in both
    /// directions, and returns whether it did.
    ///
    /// An urgent packet is treated as in [`Self::send_urgent`]: only a priority that it watches stops it,
    /// and no drop is recorded.
    pub(super) fn discard_arrival(&mut self, packet: &Packet, cx: &mut Context<'_>) -> bool {
        let discarding = self.cold.watchdog.discarding;
        if discarding.is_empty() || !storm_handler(cx).discards_arrivals() {
            return false;
        }
        if packet.is_urgent() {
            return !discarding.and(packet.watched()).is_empty();
        }
        let is_discarded = discarding.contains(packet.priority);
        if is_discarded {
            self.count_discarded_arrival(packet.priority);
            cx.record_drop(self.cold.id, packet, DropCause::Watchdog);
        }
        is_discarded
    }

    /// Stops discarding `priority`, or ignoring its pauses, once the pause has been gone for the restoration time.
    fn check_restoration(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        let xon_received_at = self.cold.pfc.pauses[priority].xon_received_at;
        let is_restored = xon_received_at + cx.fabric.settings.watchdog.restoration() <= cx.now;
        if self.cold.pfc.paused_by_peer.contains(priority) || !is_restored {
            self.arm_pause_check(priority, timers, cx);
        } else {
            self.record_step(WatchdogStep::Restore, priority, cx.now, cx);
            self.cold.watchdog.discarding.remove(priority);
            self.cold.watchdog.ignoring.remove(priority);
            self.set_pfc_off(priority, false);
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

    /// Cuts off a peer whose keepalives have been missing for the hold time. A frozen switch that
    /// is sent little never pauses its neighbours, so probes alone would not find it.
    pub(super) fn check_keepalives(
        &mut self,
        priority: Priority,
        cx: &mut Context<'_>,
    ) -> Option<WatchdogRequest> {
        let since = self.cold.watchdog.keepalives_stopped_at?;
        let is_overdue = cx.now - since >= cx.fabric.settings.watchdog.hold_time();
        (is_overdue && self.is_usable()).then(|| {
            self.cut_off(PausedPort { node: cx.node, port: self.cold.id, since }, priority, cx);
            WatchdogRequest::CutOff
        })
    }

    /// Notes that the peer is healthy, and takes it back if it had been cut off.
    pub(super) fn on_alive(&mut self, timers: &mut TimerQueue<PfcTimer>, cx: &mut Context<'_>) {
        self.cold.watchdog.answer_by = None;
        self.cold.watchdog.keepalives_stopped_at = None;
        for priority in self.cold.watchdog.given_up.iter() {
            self.take_back(priority, cx);
            self.begin_pause(priority, timers, cx);
        }
        if std::mem::take(&mut self.cold.health.is_cut_off) {
            self.record_step(WatchdogStep::Restore, self.cold.watchdog.cut_off_for, cx.now, cx);
            self.update_blocked();
            for priority in self.cold.pfc.paused_by_peer.iter() {
                self.begin_pause(priority, timers, cx);
            }
        }
    }
}

fn storm_handler(cx: &Context<'_>) -> StormHandler {
    StormHandler::of(cx.fabric.switch_settings(cx.node).preset.as_deref())
}
