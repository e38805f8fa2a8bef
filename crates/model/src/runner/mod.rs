//! Runs one host's workload, apart from the network that carries its messages.
//!
//! A [`WorkloadRunner`] says when a message is due, and is told when a message is done. It does all
//! the rest itself: it passes outcomes to the messages that wait for them (`dependencies`), carries
//! the messages that stay inside a scale-up domain (`scale_up`), and takes up the work of a host that
//! has been replaced (`resumption`). A packet-level host joins a runner to a NIC. Any other model of
//! the network can drive the same runner, and may ask it for `coarse` units.

mod coarse;
mod dependencies;
mod dilated;
mod resumption;
mod scale_up;

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::context::{Context, Outbox};
use crate::device::ProgressCounters;
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, QpId};
use crate::invariants::{Checked, invariant};
use crate::packet::{Arrival, Frame, HostEvent, MessageTrailer, OutOfBandEvent};
use crate::prefetch::{prefetch, prefetch_start};
use crate::record::{Ending, Event};
use crate::units::{Bytes, Time};
use crate::workload::{
    CompletionStatus, Counted, Dependency, Envelope, Outcome, ReadyMessage, SortedQueue, Workload,
};
use dependencies::{announce_failure, receiver_awaits_news, trailer_of};
pub(crate) use dilated::Shifts;
use scale_up::ScaleUpLink;

/// An event touches a line or two of each table, and one miss takes as long as several prefetches.
const PREFETCHED_BYTES_PER_EVENT: usize = 512;
const MIN_EVENTS_TO_PREFETCH: usize = 3;
/// The tables of a whole server must fit in a core's cache.
const MAX_PREFETCHED_BYTES: usize = 32 * 1024;

/// A runner keeps room for at most so many due messages between bursts.
const MAX_IDLE_ROOM: usize = 128;

/// The messages of this host that have ended, and of which its workload has not yet been told.
type Endings = SmallVec<[Outcome; 1]>;

/// One host's workload while it runs.
///
/// An engine that models the network in its own way drives one runner for each host:
///
/// 1. It calls [`Self::on_timer`] at [`Self::next_timer`].
/// 2. After every call, it sends the messages of [`Self::take_due`], and gives each of
///    [`Outbox::arrivals`] to [`Self::receive`] of the host that it is for.
/// 3. It calls [`Self::on_delivered`] at a message's destination when the last byte arrives. It ends
///    each message at its source, once, with [`Self::on_acked`] or [`Self::on_given_up`].
///    For speed, it may first try [`Self::count_arrival`] and [`Self::count_ack`].
/// 4. It ends the run with [`Self::finish`], or hands the runner to [`crate::Node::take_over`].
///
/// The times that one runner is given must never decrease, and must not pass its next timer. The runner
/// records the operations of jobs, and the messages that never reach the network. The records of all
/// other messages are the engine's to make. A fault stops computation and scale-up transfers by itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub struct WorkloadRunner {
    host: NodeId,
    is_coarse: bool,
    /// The least and the greatest host of its scale-up domain. Most others are told apart without a look at the topology.
    neighbours: RangeInclusive<NodeId>,
    /// The messages that the network has yet to take.
    due: Vec<ReadyMessage>,
    endings: Endings,
    /// Out-of-band events with equal timestamps arrive in an order that depends on how the nodes
    /// are partitioned. They wait here and are handled sorted by content, which keeps runs
    /// deterministic.
    out_of_band_events: SortedQueue<(Time, OutOfBandEvent)>,
    /// Those that are [`OutOfBandEvent::UnitEnded`] wait here instead, and the steps of transfers in `scale_up`.
    ended_units: SortedQueue<(Time, Outcome)>,
    out_of_band_events_handled: u64,
    /// The next timer of `scale_up`. It is kept here so that other events need not touch the link.
    scale_up_timer: Time,
    /// Present if the host is in a scale-up domain.
    scale_up: Option<Box<ScaleUpLink>>,
    /// The slices under way that were split from coarse units, each with the window of its connection.
    windows: FxHashMap<MessageId, u8>,
    workload: Workload,
}

impl WorkloadRunner {
    /// Creates the runner of `host` as it is at the start of a run.
    pub fn new(fabric: &Fabric, host: NodeId, workload: Workload) -> Self {
        let scale_up = ScaleUpLink::of(host, fabric).map(Box::new);
        let domain = fabric.topology.domain_of(host);
        let neighbours = domain.map_or(&[][..], |it| fabric.topology.hosts_of_domain(it)).iter();
        let (least, greatest) =
            neighbours.fold((host, host), |all, &it| (it.min(all.0), it.max(all.1)));
        Self {
            host,
            neighbours: least..=greatest,
            workload,
            due: Vec::new(),
            endings: Endings::new(),
            out_of_band_events: SortedQueue::default(),
            ended_units: SortedQueue::default(),
            out_of_band_events_handled: 0,
            scale_up_timer: scale_up.as_ref().map_or(Time::NEVER, |it| it.next_timer()),
            scale_up,
            is_coarse: false,
            windows: FxHashMap::default(),
        }
    }

    /// Returns the host whose workload this is.
    pub fn host(&self) -> NodeId {
        self.host
    }

    /// Returns the workload that it runs.
    pub fn workload(&self) -> &Workload {
        &self.workload
    }

    /// Returns when the runner next acts by itself, or [`Time::NEVER`].
    #[inline]
    pub fn next_timer(&self) -> Time {
        (self.out_of_band_events.next_time().min(self.ended_units.next_time()))
            .min(self.workload.next_start())
            .min(self.scale_up_timer)
    }

    /// Starts loading the runner's state into the CPU cache, some time before an event. Step 0 loads the runner
    /// itself, and step 1 follows the pointers that it holds. This affects only speed.
    #[inline]
    pub fn prefetch(&self, step: usize) {
        if step == 0 {
            return prefetch(self);
        }
        prefetch_start(&self.due);
        self.workload.prefetch();
        if let Some(link) = self.scale_up.as_deref()
            && (self.scale_up_timer != Time::NEVER || self.ended_units.len() > 0)
        {
            prefetch(link);
        }
    }

    /// Starts loading each table into the CPU cache that is not much larger than what the pending events and timers
    /// will touch. They would otherwise wait for its lines one by one. This affects only speed.
    #[inline]
    pub fn prefetch_tables(&self) {
        if let Some(link) = &self.scale_up
            && let events @ MIN_EVENTS_TO_PREFETCH.. =
                self.ended_units.len() + link.pending_steps() + self.workload.timers()
        {
            let bytes = (events * PREFETCHED_BYTES_PER_EVENT).min(MAX_PREFETCHED_BYTES);
            self.ended_units.prefetch_all(bytes);
            link.prefetch_tables(bytes);
            self.workload.prefetch_tables(bytes);
        }
    }

    /// Starts loading what the timers before `until` will need, and the messages that arrive or end on some `channels`. Those have
    /// one bit each, which is their number modulo 64. It reads what step 1 of [`Self::prefetch`] has loaded, and affects only speed.
    #[inline(always)]
    pub fn prefetch_due(&self, until: Time, mut channels: u64) {
        if self.scale_up_timer != Time::NEVER || self.ended_units.len() > 0 {
            self.prefetch_tables();
            for (_, unit) in self.ended_units.iter().take_while(|it| it.0 < until) {
                channels |= 1_u64.wrapping_shl(unit.channel.into());
            }
        }
        self.workload.prefetch_due(until, channels);
    }

    /// Starts loading what an `event` will need that is about to be [received](Self::receive_event). This affects only speed.
    #[inline(always)]
    pub fn prefetch_for(&self, event: &HostEvent) {
        if let OutOfBandEvent::UnitEnded(unit) = event.event {
            self.workload.prefetch_due(Time::ZERO, 1_u64.wrapping_shl(unit.channel.into()));
        }
    }

    /// Does what is due at `now`, which must be [`Self::next_timer`].
    pub fn on_timer(&mut self, fabric: &Fabric, now: Time, out: &mut Outbox) {
        self.act(fabric, now, out, |runner, cx| {
            runner.apply_faults(cx);
            runner.run_timers(|_, _| false, cx);
        });
    }

    /// Removes and returns the messages that are due, in the order in which they are to be posted.
    #[inline]
    pub fn take_due(&mut self) -> impl Iterator<Item = ReadyMessage> {
        self.due.drain(..)
    }

    /// Exchanges the list to which the runner appends its due messages with another `list`. An engine that lends one list to
    /// many runners in turn need not move their messages, and the runners then have no room of their own.
    #[inline(always)]
    pub fn swap_due(&mut self, list: &mut Vec<ReadyMessage>) {
        std::mem::swap(&mut self.due, list);
    }

    /// Takes an event that another host's runner has sent. It is handled at its own time, which must
    /// not have passed.
    ///
    /// # Panics
    /// If `arrival` is a frame of a link.
    pub fn receive(&mut self, arrival: Arrival) {
        let Frame::OutOfBand(event) = arrival.frame else { panic!("a workload has no links") };
        self.add_event(arrival.at, *event);
    }

    /// Does as [`Self::receive`], for one of [`Outbox::events`].
    #[inline]
    pub fn receive_event(&mut self, event: HostEvent) {
        self.add_event(event.at, event.event);
    }

    /// Tells the runner that all of a `message` to its host has arrived.
    pub fn on_delivered(
        &mut self,
        fabric: &Fabric,
        now: Time,
        message: &ReadyMessage,
        out: &mut Outbox,
    ) {
        self.on_arrival(fabric, now, &message.envelope(), out);
    }

    /// Does as [`Self::on_delivered`], for the message that has this `envelope`.
    pub fn on_arrival(
        &mut self,
        fabric: &Fabric,
        now: Time,
        envelope: &Envelope,
        out: &mut Outbox,
    ) {
        self.act(fabric, now, out, |runner, cx| {
            if envelope.subscribers.is_empty() && !fabric.receivers_learn_at_ack() {
                runner.complete(envelope.outcome(), cx);
            } else {
                let (id, subscribers) = (envelope.id, envelope.subscribers.clone());
                runner.deliver(&MessageTrailer { id, sequence: 0, subscribers }, cx);
            }
        });
    }

    /// Tells the runner that the last ACK of its own `message` has arrived.
    pub fn on_acked(
        &mut self,
        fabric: &Fabric,
        now: Time,
        message: &ReadyMessage,
        out: &mut Outbox,
    ) {
        self.act(fabric, now, out, |runner, cx| {
            cx.announce_ack(|| (message.message.dst, trailer_of(message)));
            runner.note_outcome(message.outcome(CompletionStatus::Succeeded));
        });
    }

    /// Takes the place of [`Self::on_arrival`] for most messages of rings, and is quicker.
    #[inline(always)]
    pub fn count_arrival(&mut self, now: Time, envelope: &Envelope) -> Counted {
        if !self.is_coarse || !envelope.subscribers.is_empty() {
            return Counted::No;
        }
        self.workload.count_in_ring::<false>(now, envelope.outcome())
    }

    /// Takes the place of [`Self::on_acked`] in the same way. A coarse runner has no split units, and its receivers do not wait
    /// for ACKs.
    #[inline(always)]
    pub fn count_ack(&mut self, now: Time, message: &ReadyMessage) -> Counted {
        if !self.is_coarse {
            return Counted::No;
        }
        self.workload.count_in_ring::<true>(now, message.outcome(CompletionStatus::Succeeded))
    }

    /// Must follow at once if a message [has let a `channel` go on](Counted::LetsGoOn).
    pub fn go_on(&mut self, fabric: &Fabric, now: Time, channel: u8, out: &mut Outbox) {
        self.act(fabric, now, out, |runner, cx| {
            let earlier = runner.due.len();
            runner.workload.advance_ring(now, channel, &fabric.loads, &mut runner.due);
            runner.dispatch(earlier, cx);
        });
    }

    /// Tells the runner that the network has given up on its own `message`. If only the ACKs were
    /// lost, the message `was_delivered`. Otherwise it must never be delivered.
    pub fn on_given_up(
        &mut self,
        fabric: &Fabric,
        now: Time,
        message: &ReadyMessage,
        was_delivered: bool,
        out: &mut Outbox,
    ) {
        self.act(fabric, now, out, |runner, cx| {
            if receiver_awaits_news(was_delivered, fabric) {
                announce_failure(message, cx);
            }
            runner.note_outcome(message.outcome(CompletionStatus::Failed));
        });
    }

    /// Returns this host's contribution to the run's progress counters, without what the network
    /// counts. The host `is_sending` if the network has unfinished messages of it.
    pub fn progress(&self, fabric: &Fabric, is_sending: bool) -> ProgressCounters {
        let scale_up = self.scale_up.as_deref();
        let is_sending = is_sending || scale_up.is_some_and(ScaleUpLink::is_busy);
        let has_more = !self.workload.is_done(&fabric.loads);
        let is_waiting = has_more && !is_sending && self.workload.next_start() == Time::NEVER;
        ProgressCounters {
            busy_hosts: u64::from(is_sending || has_more),
            waiting_hosts: u64::from(is_waiting),
            out_of_band_events: self.out_of_band_events_handled,
            draining_hosts: u64::from(scale_up.is_some_and(ScaleUpLink::is_transferring)),
            work: scale_up.map_or(Bytes::ZERO, |it| it.work),
            ..ProgressCounters::default()
        }
    }

    /// Ends the run: records the operations, transfers and messages that have not ended, except the
    /// messages that the network has taken.
    pub fn finish(self, fabric: &Fabric, now: Time, out: &mut Outbox) {
        let cx = &mut Context { fabric, node: self.host, now, out };
        if let Some(link) = self.scale_up {
            link.finish(cx);
        }
        for operation in self.workload.unfinished_operations(&fabric.loads) {
            cx.record(Event::OperationEnded(Box::new(operation)));
        }
        let unsent = self.workload.into_remaining(&fabric.loads);
        for (message, waiting) in unsent.listed {
            cx.record(Event::Ended { message, posting: None, ending: Ending::Unfinished(waiting) });
        }
        for (tag, messages) in unsent.unlisted {
            cx.record(Event::Unlisted { tag, messages });
        }
    }

    /// Takes a `step`, and then tells the workload of every message that has ended.
    #[inline(always)]
    fn act(
        &mut self,
        fabric: &Fabric,
        now: Time,
        out: &mut Outbox,
        step: impl FnOnce(&mut Self, &mut Context<'_>),
    ) {
        let cx = &mut Context { fabric, node: self.host, now, out };
        step(self, cx);
        self.report_endings(cx);
    }
}

/// The steps of which the public methods are made. A packet-level host takes them one by one, between
/// those of its NIC.
impl WorkloadRunner {
    #[inline(always)]
    pub(crate) fn add_event(&mut self, at: Time, event: OutOfBandEvent) {
        match event {
            OutOfBandEvent::Transfer(event) => {
                let link = self.scale_up.as_mut().expect("only a domain's hosts get its events");
                link.add_event(at, event);
                self.scale_up_timer = self.scale_up_timer.min(at);
            }
            OutOfBandEvent::UnitEnded(outcome) => self.ended_units.add((at, outcome)),
            event => self.add_other_event(at, event),
        }
    }

    #[inline(never)]
    fn add_other_event(&mut self, at: Time, event: OutOfBandEvent) {
        self.out_of_band_events.add((at, event));
    }

    #[inline]
    pub(crate) fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// Frees the room that a burst of due messages has taken. Every rank begins an all-to-all with thousands, and
    /// the ranks can then use the same memory in turn.
    #[inline]
    pub(crate) fn free_room_of_burst(&mut self) {
        if self.due.capacity() > MAX_IDLE_ROOM {
            self.due.shrink_to_fit();
        }
    }

    /// Applies the faults and repairs that are due in the host's scale-up domain.
    #[inline]
    pub(crate) fn apply_faults(&mut self, cx: &mut Context<'_>) {
        if self.scale_up_timer <= cx.now
            && let Some(link) = self.scale_up.as_mut().filter(|it| it.has_outages())
        {
            link.apply_changes(cx);
            self.scale_up_timer = link.next_timer();
        }
    }

    /// Does all else that is due. If a sender's NIC has given up on a message, only the receiver's NIC
    /// knows whether it `was_delivered`, which is asked with the message and the sender's QP.
    #[inline(always)]
    pub(crate) fn run_timers(
        &mut self,
        mut was_delivered: impl FnMut(&MessageTrailer, (NodeId, QpId)) -> bool,
        cx: &mut Context<'_>,
    ) {
        // The events of an instant are handled in the order of their contents, and then the timers.
        while let Some(event) = self.out_of_band_events.take_due(cx.now) {
            self.handle_out_of_band_event(event, &mut was_delivered, cx);
        }
        if self.scale_up_timer <= cx.now {
            self.handle_transfer_events(cx);
        }
        while let Some(outcome) = self.ended_units.take_due(cx.now) {
            self.out_of_band_events_handled += 1;
            self.complete(outcome, cx);
        }
        if self.scale_up_timer <= cx.now {
            self.run_scale_up_timers(cx);
        }
        if self.workload.next_start() <= cx.now {
            self.start_due(cx);
        }
    }

    #[inline(never)]
    fn start_due(&mut self, cx: &mut Context<'_>) {
        let earlier = self.due.len();
        self.workload.take_due(cx.now, &cx.fabric.loads, &mut self.due);
        if let Some(steps) = self.workload.completed_steps() {
            for (host, step, status) in steps.drain(..) {
                let event = OutOfBandEvent::DependencyResolved(Dependency::Done(step), status);
                cx.send_out_of_band(host, event);
            }
        }
        self.dispatch(earlier, cx);
    }

    /// Notes that a message of this host has ended. [`Self::report_endings`] must follow.
    pub(crate) fn end(&mut self, id: MessageId, status: CompletionStatus) {
        self.note_outcome(Outcome::of(id, status));
    }

    /// Does what [`Self::end`] does, for a message that may be a coarse unit.
    #[inline(always)]
    pub(crate) fn note_outcome(&mut self, outcome: Outcome) {
        // Nothing waits for the end of a clear-to-send at its source.
        if !outcome.id.is_clear_to_send() {
            self.endings.push(outcome);
        }
    }

    /// Tells the workload of the messages that have ended.
    #[inline]
    pub(crate) fn report_endings(&mut self, cx: &mut Context<'_>) {
        if !self.endings.is_empty() {
            self.report_all_endings(cx);
        }
    }

    #[inline(never)]
    fn report_all_endings(&mut self, cx: &mut Context<'_>) {
        // A message that becomes ready here may fail at once, which adds another ending.
        while !self.endings.is_empty() {
            let (loads, earlier) = (&cx.fabric.loads, self.due.len());
            if !self.windows.is_empty() {
                self.continue_split_units(cx.fabric);
            }
            for &outcome in &self.endings {
                self.workload.on_message_acked(cx.now, outcome, loads, &mut self.due);
            }
            self.endings.clear();
            self.dispatch(earlier, cx);
        }
    }

    pub(crate) fn check_invariants(&self, fabric: &Fabric, host: NodeId) -> Checked {
        invariant!(self.host == host, "its workload is that of another host");
        invariant!(
            self.out_of_band_events.iter().is_sorted() && self.ended_units.iter().is_sorted(),
            "its timers are out of order"
        );
        invariant!(
            self.scale_up_timer == self.scale_up.as_ref().map_or(Time::NEVER, |it| it.next_timer()),
            "the timer of its scale-up link is out of date"
        );
        invariant!(
            self.scale_up.is_some() == fabric.topology.domain_of(host).is_some(),
            "its scale-up link is not that of the topology"
        );
        self.scale_up.as_ref().map_or(Ok(()), |link| link.check_invariants(host, fabric))
    }
}
