//! Credit-based flow control (CBFC, section 5.2 of the Ultra Ethernet specification), in place of PFC's frames.
//!
//! The sender counts the credits that it has spent. The receiver tells it how far that count may go: to the credits
//! that have arrived, plus the limit, less those of the packets that it still holds.
//!
//! The rest of the model sees pauses. A sender that cannot pay for a full frame is *paused*, and a receiver that holds
//! so much is *pausing*. So the watchdog, the records and the promises are those of PFC. Wherever PFC would queue
//! a frame, a port with CBFC considers an update. The watchdog's own link credits let a sender go into debt.
//!
//! Sending a packet can set no timer. So a port that needs one says that it has a control frame, and sets the
//! timer when it is next served. `journal/1422-credit-based-flow-control.md` has the reasons.

use serde::{Deserialize, Serialize};

use super::Port;
use super::timer::{Action, PfcTimer};
use crate::context::Context;
use crate::control::Control;
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, PrioritySet};
use crate::packet::{Frame, PfcFrame};
use crate::settings::CbfcSettings;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Duration, Time};

/// Both ends of CBFC at one port. All counts are in credits.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Cbfc {
    priorities: PrioritySet,
    /// What a full frame costs.
    full_frame: u64,
    /// The most that the peer may have in use at each priority.
    limit: u64,
    channels: [Channel; Priority::COUNT],
    /// The priorities that have run out of credit, and have no timer yet for the start of their pause.
    exhausted: PrioritySet,
    /// The priorities whose update waits for a timer at `next_update_at`.
    deferred: PrioritySet,
    next_update_at: Time,
    /// Whether the peer's reset has yet to be answered.
    owes_answer: bool,
    sync: Sync,
}

/// The counts of one priority, which Ultra Ethernet calls a virtual channel.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Channel {
    /// As the sender: all that it has spent, and how far the peer lets that go.
    spent: u64,
    up_to: u64,
    /// As the sender: when its pause begins, unless more credit has come by then.
    pause_at: Time,
    /// As the receiver: all that has arrived, the part of it that takes memory, and the last `up_to` that it has sent.
    received: u64,
    held: u64,
    advertised: u64,
}

/// The state of the sender's next report of what it has spent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Sync {
    /// Nothing has been spent since the last, so an idle link has no events.
    #[default]
    Idle,
    NeedsTimer,
    Waiting,
    Due {
        is_reset: bool,
    },
}

impl Cbfc {
    /// Returns the state of a `port` of `node`, or `None` if the fabric does not use CBFC.
    pub fn new(node: NodeId, port: PortId, fabric: &Fabric) -> Option<Self> {
        let settings = fabric.settings.uses_cbfc().then_some(&fabric.settings)?;
        let link = fabric.topology.ports(node)[port.index()];
        let [limit, of_peer] = [(node, port), (link.peer, link.peer_port)]
            .map(|(node, port)| fabric.credit_limits(node)[port.index()].credits);
        let channel = Channel { up_to: of_peer, advertised: limit, ..Channel::default() };
        Some(Self {
            priorities: settings.priorities.lossless,
            full_frame: settings.cbfc.cost(fabric.largest_frame()),
            limit,
            channels: [channel; Priority::COUNT],
            ..Self::default()
        })
    }

    /// Whether the port must be served, to set a timer or to send a report.
    pub fn needs_service(&self) -> bool {
        !self.exhausted.is_empty() || matches!(self.sync, Sync::NeedsTimer | Sync::Due { .. })
    }

    /// Forgets what was waiting for a timer or to be sent, because the link has gone down. The counts stay.
    pub fn go_down(&mut self) {
        self.exhausted = PrioritySet::EMPTY;
        self.deferred = PrioritySet::EMPTY;
        self.owes_answer = false;
        self.sync = Sync::Idle;
    }

    fn can_send(&self, priority: Priority) -> bool {
        let channel = &self.channels[priority.index()];
        channel.spent + self.full_frame <= channel.up_to
    }
}

impl Port {
    /// Whether the link uses CBFC.
    #[inline(always)]
    pub fn has_cbfc(&self) -> bool {
        self.cold.cbfc.is_some()
    }

    /// Whether credits, and not PFC, keep `priority` lossless on this link.
    #[inline(always)]
    pub fn has_cbfc_for(&self, priority: Priority) -> bool {
        self.cold.cbfc.as_ref().is_some_and(|it| it.priorities.contains(priority))
    }

    fn cbfc_for(&mut self, priority: Priority) -> Option<&mut Cbfc> {
        self.cold.cbfc.as_deref_mut().filter(|it| it.priorities.contains(priority))
    }

    /// Sets the timers that sending has called for, and sends an update or a report if one is due. Returns whether
    /// the port is still idle.
    #[cold]
    #[inline(never)]
    pub(super) fn serve_cbfc(
        &mut self,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) -> bool {
        // A device wakes a port that has sent nothing at the time when it is free, which must not be past.
        self.free_at = cx.now;
        let cbfc = self.cold.cbfc.as_deref_mut().expect("the link uses CBFC");
        let (exhausted, channels, sync) =
            (std::mem::take(&mut cbfc.exhausted), cbfc.channels, cbfc.sync);
        if sync == Sync::NeedsTimer {
            cbfc.sync = Sync::Waiting;
            let at = cx.now + cx.fabric.period_of_reports();
            self.set_timer(at, Priority::default(), Action::SyncCredits, timers);
        }
        for priority in exhausted.iter() {
            match channels[priority.index()].pause_at {
                at if at > cx.now => self.set_timer(at, priority, Action::WaitForCredits, timers),
                _ => self.wait_for_credits(priority, timers, cx),
            }
        }
        if self.send_update(timers, cx) {
            return false;
        }
        let Sync::Due { is_reset } = sync else { return true };
        self.send_report(is_reset, cx);
        false
    }
}

/// The end that sends packets.
impl Port {
    /// Pays for a `frame` that is about to be sent, and stops its `priority` if a full one could not follow.
    #[cold]
    pub(super) fn spend_cbfc(&mut self, priority: Priority, frame: Bytes, cx: &Context<'_>) {
        // A port that is sending is not waiting. Tables round times down to nanoseconds, and must still show the
        // gap between two pauses.
        let pause_at = cx.now + self.time_for(frame, cx) + Duration::from_nanos(1);
        let was_paused = self.cold.pfc.paused_by_peer.contains(priority);
        let Some(cbfc) = self.cbfc_for(priority) else { return };
        cbfc.channels[priority.index()].spent += cx.fabric.settings.cbfc.cost(frame);
        if cbfc.sync == Sync::Idle {
            cbfc.sync = Sync::NeedsTimer;
        }
        let has_run_out = !was_paused && !cbfc.can_send(priority);
        if has_run_out {
            cbfc.channels[priority.index()].pause_at = pause_at;
            cbfc.exhausted.insert(priority);
        }
        self.has_control_frames |= cbfc.needs_service();
        if has_run_out {
            self.cold.pfc.paused_by_peer.insert(priority);
            self.update_blocked();
        }
    }

    /// Begins the pause of a `priority` that has run out of credit, if it is time and none has come since.
    pub(super) fn wait_for_credits(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let is_due = self
            .cbfc_for(priority)
            .is_some_and(|it| it.channels[priority.index()].pause_at <= cx.now);
        if is_due && self.cold.pfc.paused_by_peer.contains(priority) {
            self.request_credit(priority);
            self.begin_pause(priority, timers, cx);
        }
    }

    /// Obeys the peer's update.
    pub(super) fn receive_update(
        &mut self,
        up_to: &[(Priority, u64)],
        answers_reset: bool,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        for &(priority, up_to) in up_to {
            // Until a peer has had the reset, it may go by counts from before this node restarted.
            let is_stale = !answers_reset && self.cold.health.awaiting_first_pfc.contains(priority);
            let was_paused = self.cold.pfc.paused_by_peer.contains(priority);
            let Some(cbfc) = self.cbfc_for(priority).filter(|_| !is_stale) else { continue };
            cbfc.channels[priority.index()].up_to = up_to;
            if cbfc.can_send(priority) {
                self.obey_xon(priority, cx);
            } else if !was_paused {
                self.stop(priority, timers, cx);
            }
        }
    }

    /// Has the port report what it has spent when it is next served.
    pub(super) fn queue_report(&mut self, is_reset: bool) {
        if let Some(cbfc) = &mut self.cold.cbfc {
            cbfc.sync =
                Sync::Due { is_reset: is_reset || cbfc.sync == Sync::Due { is_reset: true } };
            self.has_control_frames = true;
        }
    }

    fn send_report(&mut self, is_reset: bool, cx: &mut Context<'_>) {
        let cbfc = self.cold.cbfc.as_deref_mut().expect("the link uses CBFC");
        cbfc.sync = Sync::Idle;
        let spent =
            cbfc.priorities.iter().map(|it| (it, cbfc.channels[it.index()].spent)).collect();
        let report = Frame::Control(Box::new(Control::CreditsSpent { spent, is_reset }));
        self.put_on_link(cx.fabric.settings.packet.pause, report, self.delay, cx);
    }
}

/// The end that receives packets.
impl Port {
    /// Counts a `frame` that has arrived. Its credits are returned, unless the device holds it.
    pub(super) fn receive_on_cbfc(&mut self, priority: Priority, frame: Bytes, cx: &Context<'_>) {
        if let Some(cbfc) = self.cbfc_for(priority) {
            cbfc.channels[priority.index()].received += cx.fabric.settings.cbfc.cost(frame);
            self.queue_pfc_frame(PrioritySet::only(priority));
        }
    }

    /// Keeps the credits of a `frame` that has just arrived, because it takes memory.
    pub fn hold_cbfc(&mut self, priority: Priority, frame: Bytes, cx: &Context<'_>) {
        if let Some(cbfc) = self.cbfc_for(priority) {
            cbfc.channels[priority.index()].held += cx.fabric.settings.cbfc.cost(frame);
        }
    }

    /// Returns the credits of a `frame` that has left the device's memory. The port must then be served.
    pub fn free_cbfc(&mut self, priority: Priority, frame: Bytes, cx: &Context<'_>) {
        if let Some(cbfc) = self.cbfc_for(priority) {
            cbfc.channels[priority.index()].held -= cx.fabric.settings.cbfc.cost(frame);
            self.queue_pfc_frame(PrioritySet::only(priority));
        }
    }

    /// Returns whether the device has room for another full frame of `priority`, if that has credits.
    #[inline(always)]
    pub fn has_room_by_cbfc(&self, priority: Priority) -> Option<bool> {
        let cbfc = self.cold.cbfc.as_deref().filter(|it| it.priorities.contains(priority))?;
        Some(cbfc.channels[priority.index()].held + cbfc.full_frame <= cbfc.limit)
    }

    /// Takes over the peer's counts. It sent them behind all the packets that they include, so any that have not
    /// arrived are lost, and their credits are free.
    pub(super) fn receive_report(&mut self, spent: &[(Priority, u64)], is_reset: bool) {
        for &(priority, spent) in spent {
            if let Some(cbfc) = self.cbfc_for(priority) {
                cbfc.channels[priority.index()].received = spent;
                cbfc.owes_answer |= is_reset;
                self.queue_pfc_frame(PrioritySet::only(priority));
            }
        }
    }

    /// Queues the updates that have waited for their spacing.
    pub(super) fn queue_deferred_updates(&mut self) {
        if let Some(cbfc) = &mut self.cold.cbfc {
            let deferred = std::mem::take(&mut cbfc.deferred);
            self.queue_pfc_frame(deferred);
        }
    }

    /// Takes the priorities that have credits out of the queued PFC frame, and sends an update for those whose counts
    /// have changed. Returns whether it has sent one.
    fn send_update(&mut self, timers: &mut TimerQueue<PfcTimer>, cx: &mut Context<'_>) -> bool {
        let (stopped, pausing, cold) = (self.xoff_wanted(), self.pausing, &mut *self.cold);
        let cbfc = cold.cbfc.as_deref_mut().expect("the link uses CBFC");
        let answers_reset = std::mem::take(&mut cbfc.owes_answer);
        let mut queued = cold.pfc_to_send.and(cbfc.priorities);
        cold.pfc_to_send = cold.pfc_to_send.without(queued);
        let (had_timer, mut changed) = (!cbfc.deferred.is_empty(), Vec::new());
        for priority in queued.iter() {
            let channel = &mut cbfc.channels[priority.index()];
            let up_to = match stopped.contains(priority) {
                false => (channel.received + cbfc.limit).saturating_sub(channel.held),
                true if pausing.contains(priority) && !answers_reset => channel.advertised,
                // A node in a pause storm takes all credit back.
                true => 0,
            };
            if !answers_reset && up_to > channel.advertised && cx.now < cbfc.next_update_at {
                cbfc.deferred.insert(priority);
                queued.remove(priority);
            } else if answers_reset || up_to != channel.advertised {
                channel.advertised = up_to;
                changed.push((priority, up_to));
            }
        }
        if !had_timer && !cbfc.deferred.is_empty() {
            let at = cbfc.next_update_at;
            self.set_timer(at, Priority::default(), Action::UpdateCredits, timers);
        }
        self.note_update(
            PfcFrame { pause: queued.and(stopped), resume: queued.without(stopped) },
            timers,
            cx,
        );
        let has_changed = !changed.is_empty();
        if has_changed {
            self.put_update_on_link(changed, answers_reset, cx);
        }
        has_changed
    }

    /// Tells the watchdog which priorities the peer's credits now stop, and which they do not.
    fn note_update(
        &mut self,
        frame: PfcFrame,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let mut begun = frame.pause;
        for priority in frame.pause.iter().filter(|&it| self.xoff_sent_at(it).is_some()) {
            begun.remove(priority);
        }
        self.note_pfc_sent(frame, timers, cx);
        for priority in begun.iter() {
            self.answer_request_later(priority, timers, cx);
        }
    }

    fn put_update_on_link(
        &mut self,
        up_to: Vec<(Priority, u64)>,
        answers_reset: bool,
        cx: &mut Context<'_>,
    ) {
        let (settings, byte_time) = (&cx.fabric.settings, self.cold.byte_time);
        let rate = cx.fabric.topology.ports(cx.node)[self.cold.id.index()].cable.rate;
        let cbfc = self.cold.cbfc.as_deref_mut().expect("the link uses CBFC");
        cbfc.next_update_at = cx.now + cx.fabric.spacing_of_updates(rate);
        // The engine counts on no frame crossing a link sooner than the smallest, and on the order of frames.
        let crossing = settings.packet.time_on_link(settings.packet.smallest_frame(), byte_time);
        self.free_at =
            cx.now + byte_time.times(CbfcSettings::ORDERED_SET * up_to.len().div_ceil(2) as u64);
        let update = Frame::Control(Box::new(Control::CreditsFreed { up_to, answers_reset }));
        self.deliver_frame(update, cx.now + crossing + self.delay, cx);
    }
}
