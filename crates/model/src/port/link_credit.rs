//! Link credits, by which the lossless watchdog serves a port that stays paused.
//!
//! PFC shares a congested link equally among the ingress ports of each switch, so a host that is
//! several hops away gets a share that shrinks at every hop. It also lets in a whole headroom at a
//! time, which a slow receiver may need longer than the bound to drain. Link credits cure both:
//!
//! 1. A node that has paused its peer for nearly the bound gives it credit for one frame.
//! 2. The peer sends that much although it is paused, and then returns the credit.
//! 3. To get its room back, the node *expedites* as many bytes of that ingress port's oldest packets:
//!    they go to the front of their queues. No flow is reordered, as a flow has one ingress port.
//! 4. An egress port that has expedited packets and is itself paused requests credit for them, and
//!    the next node goes on from step 2 as soon as it has room.
//!
//! Expedited packets go before all others at every hop, and each paused port adds only about one
//! frame of them in each period. So every port is served in time if the slowest link or receiver can
//! carry one frame for each waiting port in that period.
//!
//! This file has both ends of the exchange. The room and the queues belong to the device.

use serde::{Deserialize, Serialize};

use super::timer::Action;
use super::{PfcTimer, Port};
use crate::context::Context;
use crate::control::Control;
use crate::ids::{Priority, PrioritySet};
use crate::link_credit_sizes::LinkCreditSizes;
use crate::record::WatchdogStep;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Duration, Time};

/// The state of one priority. Sizes are bytes on the wire, unless they say otherwise.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct State {
    /// As the sender: what is left of the credit that this port holds.
    unspent: Bytes,
    /// As the sender: how much is expedited at the front of the queue.
    expedited: Bytes,
    /// As the receiver: how much credit the peer has asked for.
    requested: Bytes,
    /// As the receiver: whether the peer has yet to return a credit.
    is_outstanding: bool,
    /// As the receiver: the bytes of buffer that the peer's packets may take without being
    /// expedited. It is set by the first credit of a pause, and lasts until the ordinary XON.
    baseline: Option<Bytes>,
}

/// The state of all priorities. Most ports never need it, so it is allocated on first use.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct LinkCredits {
    /// The priorities for which this port holds a credit that it has yet to return.
    pub held: PrioritySet,
    states: Option<Box<[State; Priority::CLASSES]>>,
}

impl LinkCredits {
    fn get(&self, priority: Priority) -> State {
        self.states.as_ref().map_or_else(State::default, |states| states[priority.index()])
    }

    fn get_mut(&mut self, priority: Priority) -> &mut State {
        &mut self.states.get_or_insert_default()[priority.index()]
    }

    /// The priorities that may be sent although the peer has paused them.
    pub fn spendable(&self) -> PrioritySet {
        self.matching(|state| state.unspent > Bytes::ZERO)
    }

    fn matching(&self, is_member: impl Fn(&State) -> bool) -> PrioritySet {
        let mut set = PrioritySet::EMPTY;
        if let Some(states) = &self.states {
            for (priority, state) in PrioritySet::ALL.iter().zip(&**states) {
                set.set(priority, is_member(state));
            }
        }
        set
    }

    /// Forgets the peer's request, because an XON lets the peer send those packets anyway.
    pub fn forget_request(&mut self, priority: Priority) {
        if self.states.is_some() {
            self.get_mut(priority).requested = Bytes::ZERO;
        }
    }

    /// Ends the service by credit, because the port has drained and resumes its peer.
    pub fn forget_baseline(&mut self, priority: Priority) {
        if self.states.is_some() {
            self.get_mut(priority).baseline = None;
        }
    }

    /// Forgets all that the two ends had told each other, because the link has been down.
    pub fn forget_exchanges(&mut self) {
        self.held = PrioritySet::EMPTY;
        for state in self.states.iter_mut().flat_map(|states| states.iter_mut()) {
            *state =
                State { expedited: state.expedited, baseline: state.baseline, ..State::default() };
        }
    }
}

/// The end that sends packets.
impl Port {
    /// How much is expedited at the front of the queue of `priority`.
    pub fn expedited(&self, priority: Priority) -> Bytes {
        self.cold.credits.get(priority).expedited
    }

    /// Counts `bytes` more as expedited, and requests credit for them if the peer has paused them.
    pub fn add_expedited(&mut self, priority: Priority, bytes: Bytes) {
        self.cold.credits.get_mut(priority).expedited += bytes;
        self.update_blocked();
        self.request_credit(priority);
    }

    /// Counts `bytes` of expedited packets as having left their queue.
    pub fn remove_expedited(&mut self, priority: Priority, bytes: Bytes) {
        self.cold.credits.get_mut(priority).expedited -= bytes;
        self.update_blocked();
    }

    /// The priorities that go before all others: those with credit or with expedited packets.
    pub(super) fn urgent_priorities(&self) -> PrioritySet {
        self.cold.credits.matching(|state| state.unspent + state.expedited > Bytes::ZERO)
    }

    /// Asks for credit if expedited packets are paused. A port that holds a credit asks when it
    /// returns that instead.
    pub(super) fn request_credit(&mut self, priority: Priority) {
        let bytes = self.expedited(priority);
        let is_paused =
            self.cold.pfc.paused_by_peer.without(self.cold.credits.held).contains(priority);
        if bytes == Bytes::ZERO || !is_paused {
            return;
        }
        // A request states the whole need, so it replaces one that has not left yet.
        self.cold.controls.retain(
            |it| !matches!(it, Control::CreditRequest { priority: other, .. } if *other == priority),
        );
        self.send_control(Control::CreditRequest { priority, bytes });
    }

    /// Lets `priority` send until it has spent `bytes`. The last frame may exceed them.
    pub(super) fn receive_credit(
        &mut self,
        priority: Priority,
        bytes: Bytes,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &mut Context<'_>,
    ) {
        self.note_credit(priority, timers, cx);
        self.cold.credits.held.insert(priority);
        self.cold.credits.get_mut(priority).unspent = bytes;
        self.update_blocked();
        self.end_pause(priority, cx);
        self.check_credit_later(priority, timers, cx);
    }

    #[cold]
    pub(super) fn spend_credit(&mut self, priority: Priority, bytes: Bytes) {
        let state = self.cold.credits.get_mut(priority);
        state.unspent = state.unspent.saturating_sub(bytes);
        self.update_blocked();
    }

    /// Returns the credit once it is spent, or if there is nothing that could spend it.
    pub(super) fn check_credit(
        &mut self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        if !self.cold.credits.held.contains(priority) {
            return;
        }
        let can_send = self.backlog.without(self.blocked).contains(priority);
        if can_send && self.cold.credits.spendable().contains(priority) {
            return self.check_credit_later(priority, timers, cx);
        }
        self.cold.credits.held.remove(priority);
        let state = self.cold.credits.get_mut(priority);
        state.unspent = Bytes::ZERO;
        let still_wanted = state.expedited;
        self.update_blocked();
        self.send_control(Control::CreditReturn { priority, still_wanted });
        if self.cold.pfc.paused_by_peer.contains(priority) {
            self.begin_pause(priority, timers, cx);
        }
    }

    /// A release that is shorter than a full frame does not count as one, so a credit is held for
    /// at least that long. One nanosecond is added, because the tables round times down to those.
    fn check_credit_later(
        &self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        let at = cx.now + self.time_for(cx.fabric.largest_frame(), cx) + Duration::from_nanos(1);
        self.set_timer(at, priority, Action::CheckCredit, timers);
    }
}

/// The end that receives packets, and has paused its peer.
impl Port {
    /// The sizes of credits on this port's link.
    pub fn credit_sizes(&self, cx: &Context<'_>) -> LinkCreditSizes {
        LinkCreditSizes::at(cx.node, self.cold.id, cx.fabric)
    }

    /// Whether the peer may still send on a credit. Until it has returned that, an XON could let in
    /// more than the headroom holds.
    pub fn has_credit_outstanding(&self, priority: Priority) -> bool {
        self.cold.credits.get(priority).is_outstanding
    }

    /// The bytes of buffer that the peer's packets may take without being expedited, if the peer
    /// has had a credit during this pause.
    pub fn credit_baseline(&self, priority: Priority) -> Option<Bytes> {
        self.cold.credits.get(priority).baseline
    }

    /// How much credit the peer has asked for, if it can be given any now.
    #[inline(always)]
    pub fn requested_credit(&self, priority: Priority, cx: &Context<'_>) -> Option<Bytes> {
        let requested = self.cold.credits.get(priority).requested;
        (requested > Bytes::ZERO && self.can_give_credit(priority, cx)).then_some(requested)
    }

    /// Whether the peer is stopped and none of its packets is on the link. Only then is the room
    /// that is free in the headroom really free.
    pub fn can_give_credit(&self, priority: Priority, cx: &Context<'_>) -> bool {
        self.may_release(cx)
            && self.xoff_wanted().contains(priority)
            && !self.has_credit_outstanding(priority)
            && self.quiet_from(priority, cx).is_some_and(|quiet_from| quiet_from <= cx.now)
    }

    /// Gives the peer credit for `bytes`, for which the device has found room. Its packets now take
    /// `unexpedited` bytes of buffer besides those that are expedited already.
    pub fn give_credit(
        &mut self,
        priority: Priority,
        bytes: Bytes,
        unexpedited: Bytes,
        cx: &mut Context<'_>,
    ) {
        self.record_release(WatchdogStep::LinkCredit, priority, cx);
        let state = self.cold.credits.get_mut(priority);
        state.is_outstanding = true;
        state.requested = Bytes::ZERO;
        state.baseline = Some(state.baseline.map_or(unexpedited, |old| old.min(unexpedited)));
        self.restart_pausing_clock(priority, cx);
        self.send_control(Control::Credit { priority, bytes });
    }

    pub(super) fn receive_credit_request(
        &mut self,
        priority: Priority,
        bytes: Bytes,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        // Without an XOFF in force the request has crossed an XON, which has answered it. Under CBFC
        // the peer stops by itself, perhaps before this port has been served and has noted that.
        let is_stopped = self.has_cbfc_for(priority) && self.is_pausing(priority);
        if is_stopped || self.xoff_sent_at(priority).is_some() {
            self.cold.credits.get_mut(priority).requested = bytes;
            self.answer_request_later(priority, timers, cx);
        }
    }

    pub(super) fn receive_credit_return(&mut self, priority: Priority, still_wanted: Bytes) {
        let state = self.cold.credits.get_mut(priority);
        state.is_outstanding = false;
        state.requested = still_wanted;
    }

    /// Has the device look at the peer's request, if there is one, as soon as the link is quiet.
    pub(super) fn answer_request_later(
        &self,
        priority: Priority,
        timers: &mut TimerQueue<PfcTimer>,
        cx: &Context<'_>,
    ) {
        if self.cold.credits.get(priority).requested > Bytes::ZERO
            && let Some(quiet_from) = self.quiet_from(priority, cx)
        {
            self.set_timer(quiet_from.max(cx.now), priority, Action::AnswerRequest, timers);
        }
    }

    /// When the last packet will have arrived that the peer sent before it obeyed the XOFF.
    fn quiet_from(&self, priority: Priority, cx: &Context<'_>) -> Option<Time> {
        Some(self.deadline(self.xoff_sent_at(priority)?, |link| link.round_trip_of_pause(), cx))
    }
}
