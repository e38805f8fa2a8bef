//! A GPU's link to its scale-up domain, such as NVLink.
//!
//! A domain neither blocks, marks nor pauses, so its messages are not cut into packets. Each GPU
//! divides its sending rate equally among the connections that have something to send (`egress`), and
//! its receiving rate among those that have something for it (`ingress`). A node sees only its own
//! state, so the two ends exchange three events for a message of any size, each of which takes the
//! domain's latency:
//!
//! 1. `Begin`, when the sender starts on the message. The receiver then starts to spend its rate on it.
//! 2. `End`, when the sender has spent its rate on all of it. The message is delivered once both ends
//!    have, so the busier end decides, and a lone message takes the latency plus its size over the rate.
//! 3. `Ack`, on delivery.
//!
//! A `coarse` unit needs only one event. So does a clear-to-send, whose 64 bytes would have a link for
//! less than a nanosecond: it takes the latency, and no share of either link.
//!
//! Only deliveries and ACKs concern the workload. So the packet engine runs a link in *turns*: before the host
//! runs, the receiving half handles all that has been sent to it, and lists the deliveries. The sending half
//! catches up when a message is posted and when the turn ends. `journal/1300-a-link-that-runs-in-turns.md` has the measurements.
//!
//! A crash, a freeze or an isolation takes a GPU's link out of service, which all GPUs of the domain
//! see at once, as both ends of a cable do. Transfers to and from that GPU are suspended, and go on
//! when it is back, after a crash from their first bytes. No event is ever lost, so nothing is
//! retransmitted and nothing can be delivered twice. A message that has been suspended for
//! `nic.give_up_after` fails.
//!
//! While no such fault is to come, no message can fail. The slices of a condensed run then have no records: the `Ack`
//! says what was delivered, and the sender checks that and adds it to the [tally](crate::tally).

mod coarse;
mod egress;
mod fair_share;
mod fifos;
mod ingress;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::WorkloadRunner;
use crate::census::MAX_WORK_OF_SCALE_UP_TRANSFER;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::fault::{Fault, FaultKind};
use crate::ids::{DomainId, NodeId};
use crate::invariants::{Checked, invariant};
use crate::packet::{TransferEvent, TransferStep};
use crate::prefetch::prefetch;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Duration, Time};
use crate::workload::{Outcome, ReadyMessage, Role};
use egress::{Ack, Egress};
use ingress::{Cause, Ingress, RemoteQp};

/// Both directions of one GPU's scale-up link.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(super) struct ScaleUpLink {
    domain: DomainId,
    /// Whether a turn is under way, in which only deliveries and ACKs need timers.
    is_in_turn: bool,
    /// What the messages that have been posted count for in the run's progress.
    pub work: Bytes,
    outages: Outages,
    /// The changes that are still to happen to the GPUs of this domain.
    changes: TimerQueue<(OutageChange, NodeId)>,
    egress: Egress,
    ingress: Ingress,
}

/// The GPUs of the domain that are out of service, each with the number of faults that keep it so.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Outages(BTreeMap<NodeId, u32>);

impl Outages {
    /// Returns whether nothing can pass between `a` and `b`.
    fn separate(&self, a: NodeId, b: NodeId) -> bool {
        !self.0.is_empty() && (self.0.contains_key(&a) || self.0.contains_key(&b))
    }
}

/// Changes of one instant are handled in this order, so that consecutive faults leave no gap.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum OutageChange {
    Begin,
    /// An outage begins in which the GPU loses what it has partly sent or received.
    Crash,
    End,
}

impl ScaleUpLink {
    /// Returns the link of `host`, or `None` if that is in no domain.
    pub fn of(host: NodeId, fabric: &Fabric) -> Option<Self> {
        let mut link = Self {
            domain: fabric.topology.domain_of(host)?,
            is_in_turn: false,
            egress: Egress::default(),
            ingress: Ingress::default(),
            outages: Outages::default(),
            changes: TimerQueue::default(),
            work: Bytes::ZERO,
        };
        for fault in fabric.faults.iter().filter(|it| fabric.topology.share_domain(host, it.node)) {
            let begin = match fault.kind {
                _ if fault.from == Time::NEVER => continue,
                FaultKind::Crash => OutageChange::Crash,
                FaultKind::Freeze | FaultKind::Isolate => OutageChange::Begin,
                _ => continue,
            };
            link.changes.add(fault.from, (begin, fault.node));
            if fault.until != Time::NEVER {
                link.changes.add(fault.until, (OutageChange::End, fault.node));
            }
        }
        Some(link)
    }

    /// Returns whether `host` is in this link's domain.
    #[inline(always)]
    pub fn leads_to(&self, host: NodeId, fabric: &Fabric) -> bool {
        fabric.topology.domain_of(host) == Some(self.domain)
    }

    #[inline(always)]
    pub fn next_timer(&self) -> Time {
        let for_workload = self.egress.acks.next_time().min(self.ingress.next_report());
        if self.is_in_turn { for_workload } else { for_workload.min(self.next_own_timer()) }
    }

    #[inline(never)]
    fn next_own_timer(&self) -> Time {
        self.egress.next_timer().min(self.ingress.next_step()).min(self.changes.next_time())
    }

    /// Takes an `event` from another GPU, which is due `at` this time.
    #[inline(always)]
    pub fn add_event(&mut self, at: Time, event: TransferEvent) {
        if let TransferStep::Ack(receipt) = event.step {
            let (from, sequence) = (RemoteQp::new(event.from, event.qp), event.sequence);
            self.egress.acks.add((at, Ack { from, sequence, receipt }));
        } else {
            self.ingress.add_event(at, event);
        }
    }

    /// Returns how many transfers have a share of either direction.
    #[inline]
    fn transfers(&self) -> usize {
        self.egress.transfers() + self.ingress.transfers()
    }

    /// Returns how many events and timers are pending.
    #[inline]
    pub fn pending_steps(&self) -> usize {
        self.transfers() + self.egress.acks.len() + self.ingress.pending_events()
    }

    /// Starts loading each table into the CPU cache that takes at most so many `bytes`.
    pub fn prefetch_tables(&self, bytes: usize) {
        self.egress.prefetch_tables(bytes);
        self.ingress.prefetch_tables(bytes);
    }

    /// Returns whether any message that this GPU has posted is unfinished.
    pub fn is_busy(&self) -> bool {
        self.egress.is_busy()
    }

    /// Returns whether bytes are moving in either direction.
    pub fn is_transferring(&self) -> bool {
        self.transfers() > 0
    }

    /// Returns whether a GPU of the domain is out of service, or will be.
    pub fn has_outages(&self) -> bool {
        !self.outages.0.is_empty() || self.changes.next_time() != Time::NEVER
    }

    /// Sets whether coarse units are recorded, and forgets those that have not been.
    pub fn keep_totals(&mut self, keeps_totals: bool) {
        self.egress.units.keep_totals(keeps_totals);
    }

    /// Offers to `replace` each coarse unit that this GPU is sending.
    pub fn change_units(&mut self, replace: impl FnMut(Outcome) -> Option<ReadyMessage>) {
        self.egress.units.change(replace);
    }

    /// Replaces each coarse unit that this GPU is sending by the messages into which `separate` divides it, if any.
    pub fn separate_units(
        &mut self,
        separate: impl Fn(Outcome) -> Vec<ReadyMessage>,
        cx: &Context<'_>,
    ) {
        let mut others = Vec::new();
        self.egress.units.change(|unit| {
            let mut parts = separate(unit).into_iter();
            let first = parts.next();
            others.extend(parts);
            first
        });
        others.iter().for_each(|part| self.egress.post_unit(part, cx));
    }

    /// Begins to send a message. Returns whether that may have changed [`Self::next_timer`].
    #[inline(always)]
    pub fn post(&mut self, ready: &ReadyMessage, cx: &mut Context<'_>) -> bool {
        self.work += ready.message.bytes.min(MAX_WORK_OF_SCALE_UP_TRANSFER);
        if matches!(
            ready.role,
            Role::Slices { .. }
                | Role::Dilated { .. }
                | Role::ForRelay { .. }
                | Role::Joined { .. }
                | Role::JoinedStep { .. }
        ) {
            // The end of a unit concerns the workload.
            self.end_turn(cx.now, cx);
            self.egress.post_unit(ready, cx);
        } else if ready.message.id.is_clear_to_send()
            && self.arrives_unhindered(ready.message.dst, cx)
        {
            cx.announce_unit(ready.message.dst, latency(cx), ready.outcome(ready.status));
        } else {
            if self.is_in_turn {
                self.egress.catch_up(cx.now, cx);
            }
            self.egress.post(ready, &self.outages, self.has_outages(), cx);
        }
        !self.is_in_turn
    }

    /// Ends the turn, if one is under way, with all that is due before `until`.
    #[inline(always)]
    fn end_turn(&mut self, until: Time, cx: &mut Context<'_>) {
        if std::mem::take(&mut self.is_in_turn) {
            self.egress.catch_up(until, cx);
        }
    }

    /// Returns whether `dst` is sure to act on what leaves now as soon as the latency has passed. If not, a
    /// clear-to-send is sent like data, so that it can be suspended, given up and acknowledged.
    #[inline]
    fn arrives_unhindered(&self, dst: NodeId, cx: &Context<'_>) -> bool {
        !self.outages.separate(cx.node, dst)
            && self.changes.next_time() > cx.now + latency(cx)
            && !cx.fabric.receivers_learn_at_ack()
    }

    /// Applies the faults and repairs that are due.
    #[inline]
    pub fn apply_changes(&mut self, cx: &mut Context<'_>) {
        while self.changes.next_time() <= cx.now {
            self.apply_next_change(cx);
        }
    }

    #[cold]
    fn apply_next_change(&mut self, cx: &mut Context<'_>) {
        if let Some((change, host)) = self.changes.take_due(cx.now) {
            let faults = self.outages.0.entry(host).or_default();
            match change {
                OutageChange::Begin | OutageChange::Crash => *faults += 1,
                OutageChange::End if *faults > 1 => *faults -= 1,
                OutageChange::End => _ = self.outages.0.remove(&host),
            }
            self.egress.follow_outages(&self.outages, cx);
            self.ingress.follow_outages(&self.outages, cx);
            if change == OutageChange::Crash {
                self.egress.lose_progress(host, cx.node);
                self.ingress.lose_progress(host, cx.node);
            }
        }
    }

    pub fn finish(self, cx: &mut Context<'_>) {
        self.ingress.finish(cx);
        self.egress.finish(cx);
    }

    pub fn check_invariants(&self, host: NodeId, fabric: &Fabric) -> Checked {
        let is_peer = |other| fabric.topology.share_domain(host, other);
        invariant!(self.changes.is_consistent(), "its scale-up link's timers are out of order");
        self.egress.check_invariants(is_peer)?;
        self.ingress.check_invariants(is_peer)
    }
}

impl WorkloadRunner {
    /// Begins a turn that lasts `until` then, if the link has anything to do in it and nothing can interrupt its
    /// transfers. All earlier events must have been added. Returns whether [`Self::end_turn`] must follow.
    #[inline(always)]
    pub(crate) fn begin_turn(&mut self, until: Time, cx: &Context<'_>) -> bool {
        let Some(link) = self.scale_up.as_deref_mut().filter(|_| self.scale_up_timer < until)
        else {
            return false;
        };
        link.is_in_turn = !link.has_outages() && link.egress.can_catch_up();
        if link.is_in_turn {
            self.out_of_band_events_handled += link.ingress.run_before(until, &link.outages, cx);
            self.scale_up_timer = link.next_timer();
        }
        link.is_in_turn
    }

    /// Ends the turn that was begun with this time `until`.
    #[inline(always)]
    pub(crate) fn end_turn(&mut self, until: Time, cx: &mut Context<'_>) {
        if let Some(link) = &mut self.scale_up {
            link.end_turn(until, cx);
            self.scale_up_timer = link.next_timer();
        }
    }

    /// Handles the ACKs that are due, and the deliveries that other GPUs' events cause, in the order of their
    /// senders, connections and messages.
    #[inline(always)]
    pub(super) fn handle_transfer_events(&mut self, cx: &mut Context<'_>) {
        while let Some(link) = self.scale_up.as_deref_mut() {
            if !link.is_in_turn && link.ingress.next_step() <= cx.now {
                let until = cx.now + Duration::from_picos(1);
                self.out_of_band_events_handled +=
                    link.ingress.run_before(until, &link.outages, cx);
            }
            let (now, report) = (cx.now, link.ingress.due_report(cx.now));
            let report = report.filter(|it| !matches!(it.cause, Cause::Share));
            let report = report.map(|it| (it.from, it.sequence));
            let is_next = |&(at, Ack { from, sequence, .. }): &(Time, Ack)| {
                at <= now && report.is_none_or(|it| (from, sequence) < it)
            };
            while let Some((_, ack)) = link.egress.acks.pop_first_if(is_next) {
                self.out_of_band_events_handled += 1;
                link.egress.on_ack(ack, &mut self.endings, cx);
            }
            if report.is_none() {
                self.scale_up_timer = link.next_timer();
                return;
            }
            self.take_report(cx);
        }
    }

    /// Ends the transfers that are complete now, and fails those that have been suspended too long.
    #[inline(never)]
    pub(super) fn run_scale_up_timers(&mut self, cx: &mut Context<'_>) {
        if let Some(link) = self.scale_up.as_mut().filter(|it| !it.is_in_turn) {
            link.egress.finish_transfers(&mut self.endings, cx);
            link.egress.give_up(&mut self.endings, cx);
        }
        while self.scale_up.as_ref().is_some_and(|it| it.ingress.next_report() <= cx.now) {
            self.take_report(cx);
        }
        self.update_scale_up_timer();
    }

    /// Tells the workload of the next message that the receiving half has finished with.
    #[inline(never)]
    fn take_report(&mut self, cx: &mut Context<'_>) {
        let Some(link) = &mut self.scale_up else { return };
        match link.ingress.take_report(cx) {
            (trailer, Cause::Abandonment { was_delivered }) => {
                self.on_abandonment(&trailer, was_delivered, cx);
            }
            (trailer, _) => self.deliver(&trailer, cx),
        }
    }

    #[inline(always)]
    pub(super) fn update_scale_up_timer(&mut self) {
        self.scale_up_timer = self.scale_up.as_ref().map_or(Time::NEVER, |it| it.next_timer());
    }
}

/// Returns whether a `fault` takes a GPU of any domain out of service.
pub(super) fn stops_a_gpu(fault: &Fault, fabric: &Fabric) -> bool {
    matches!(fault.kind, FaultKind::Crash | FaultKind::Freeze | FaultKind::Isolate)
        && fabric.topology.domain_of(fault.node).is_some()
}

/// Starts loading a hash map into the CPU cache, unless it takes more than so many `bytes`.
fn prefetch_map<K, V>(map: &FxHashMap<K, V>, bytes: usize) {
    if map.capacity() * size_of::<(K, V)>() <= bytes {
        map.keys().for_each(prefetch);
    }
}

/// Iterates over the entries of a hash map by their keys, so that its own order affects nothing.
fn in_order<K: Ord, V>(map: impl IntoIterator<Item = (K, V)>) -> impl Iterator<Item = (K, V)> {
    let mut entries = Vec::from_iter(map);
    entries.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    entries.into_iter()
}

#[inline(always)]
fn latency(cx: &Context<'_>) -> Duration {
    cx.fabric.topology.scale_up().expect("there is a domain").latency
}

/// Returns how long `bytes` take if they have a scale-up link to themselves.
#[inline(always)]
fn time_on_link(bytes: Bytes, fabric: &Fabric) -> Duration {
    fabric.topology.scale_up().expect("there is a domain").time_to_send(bytes)
}
