//! The sending end of one queue pair (QP), with the reliable connected transport of RoCEv2.
//!
//! This file has the normal path: posting messages, making packets and processing ACKs. Timeouts
//! and go-back-N are in `retry`, `starvation` and `congestion_wait`, the alternative to resending is in `probe`, and the
//! search for a working path is in `path_search` and `plane_check`. The handling of grants is in
//! `credit`, and that of trimmed packets is in `trim`. The choice of a port for each packet is in
//! `spraying`. A work request that only waits is kept from failing by `keepalive`.
//! `scheduling` gives a QP its turn at a port, and `path_change` moves it to another path.
//! Packets in the middle of a message take the short path in `ordinary`, or at line rate that in `burst`.
//! The receiving end of a QP is in `nic/receiver.rs`.

mod ack_request;
mod burst;
mod congestion_wait;
mod credit;
mod hand_over;
mod keepalive;
mod ordinary;
mod path_change;
mod path_search;
mod payload;
mod plane_check;
mod probe;
mod retry;
mod scheduling;
mod spraying;
mod starvation;
mod trim;

use serde::{Deserialize, Serialize};

use super::completion_queue::{CompletionQueue, Cqe};
use super::credit_requester::CreditRequester;
use super::rate_limiter::RateLimiter;
use super::scoreboard::Scoreboard;
use super::send_queue::{Segment, SendQueue, Wqe};
use super::sprayer::Sprayer;
use super::tx_port::TxPort;
use crate::context::Context;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::message::ChannelKind;
use crate::packet::{CreditDemand, Kind, Packet, QpProbe};
use crate::prefetch::{prefetch, prefetch_lines};
use crate::record::{Ending, Event, Posting};
use crate::schemes::{Ack, CcEvent};
use crate::settings::{QpTimers, Recovery};
use crate::units::{Bytes, Duration, Time};
use crate::verbs::{Completion, WorkRequest};
use crate::workload::{CompletionStatus, ReadyMessage};
use ack_request::AckRequests;
use burst::Plan;
use path_search::PathSearch;
use plane_check::PlaneCheck;
use trim::TrimRecovery;

/// The attributes of a QP that address its packets and choose their path.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct QpAttrs {
    pub id: QpId,
    pub dst: NodeId,
    pub priority: Priority,
    /// The host's port that the QP sends on. It changes if the QP tries another path, and for
    /// each packet if the QP sprays over several ports.
    pub port: PortId,
    /// The UDP source port, which switches hash to choose a path. It changes along with `port`. If
    /// each packet has a value of its own, this is the first of the QP's range.
    pub entropy: u16,
    /// Whether the QP carries urgent work requests, so that all its packets are urgent.
    pub is_urgent: bool,
    /// What the QP carries, which decides its timers.
    pub kind: ChannelKind,
}

/// The sender's state for one QP.
///
/// `repr(C)` keeps the order of the fields, so that a packet of a burst touches only [`BURST_LINE`]. That
/// reaches from the end of the send queue to the start of the rate limiter.
///
/// The methods for each ACK have a parameter `OPTIONS`. It may be false only for a QP without
/// [`Self::has_options`], and the code for options is then compiled out.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(super) struct QueuePair {
    /// How far `snd_una` has moved back in all, because the receiver restarted. It is added to the
    /// offsets that the scheme sees, because schemes count their rounds by offsets that only grow.
    rewound: Bytes,
    /// When `snd_una` last moved, in either direction.
    snd_una_moved_at: Time,
    /// Unused unless receivers coalesce ACKs.
    ack_requests: AckRequests,
    /// When the QP's earliest pacing timer fires. A timer that fires at any other time is stale and is ignored.
    pub pacing_timer_at: Time,
    /// The QP sends no data before this time. It is set after repeated losses of the same packet,
    /// and when trims have starved the QP.
    backoff_until: Time,
    trim_recovery: TrimRecovery,
    /// How many times the QP has gone back to `snd_una` since `snd_una` last advanced.
    retry_count: u32,
    /// See [`Self::last_rtt`].
    last_rtt_ns: u32,
    /// Present only under selective repeat.
    scoreboard: Option<Box<Scoreboard>>,
    /// Present only if the scheme uses credit, and the QP is not urgent.
    credit_requester: Option<Box<CreditRequester>>,
    /// Present only if each packet has an entropy value of its own.
    sprayer: Option<Box<Sprayer>>,
    send_queue: SendQueue,
    pub attrs: QpAttrs,
    /// Whether the QP is in the round-robin queue of its port.
    pub is_queued: bool,
    /// Whether the QP is in its sender's queue of RTO timers.
    pub has_rto_timer: bool,
    /// Whether the QP is in its sender's list of those whose invariants are to be checked.
    pub is_unchecked: bool,
    /// Whether the QP has a scoreboard, a credit requester, a sprayer or work requests, or its
    /// receiver can restart.
    pub has_options: bool,
    /// Whether the QP has ever resent after an RTO, in which case duplicates may be in flight.
    has_timed_out: bool,
    /// Whether the latest grant held the QP to about half its line rate or less. It is cleared when
    /// a message is posted to an idle QP, because the receiver is no longer scheduling the QP by
    /// then.
    is_grant_limited: bool,
    /// Whether a work request has ever been posted to this QP. If not, the per-packet code need not
    /// look for one in the send queue.
    has_work_requests: bool,
    /// Whether every message in the send queue has been recorded as backed off.
    has_recorded_backoff: bool,
    plan: Plan,
    /// When the retransmission timer and the time without progress were last restarted together, as they
    /// usually are. See [`Self::rto_started_at`] and [`Self::last_progress_at`].
    restarted_at: Time,
    rate_limiter: RateLimiter,
    /// When the retransmission timer alone was last restarted.
    rto_restarted_at: Time,
    /// When the time without progress alone was last restarted.
    progress_noted_at: Time,
    /// Present only once the QP has tried several paths at once.
    path_search: Option<Box<PathSearch>>,
    /// Present only if the QP probes after an RTO, and could move to another plane.
    plane_check: Option<Box<PlaneCheck>>,
    /// The last time that a reply, such as the answer to a keepalive, showed that the QP's data can
    /// still get through. This puts off giving up as progress does, but says nothing about whether a
    /// packet was lost.
    kept_alive_at: Time,
    /// When the QP last went back to `snd_una`. A loss probe that was sent before then asked about
    /// packets that have since been resent, so its NAK is stale.
    went_back_at: Time,
    /// When the QP last sent a keepalive for its work requests, or to ask for more time.
    keepalive_sent_at: Time,
}

/// The one cache line of a [`QueuePair`] that a packet of a burst touches.
const BURST_LINE: usize = 3;
/// So many cache lines of a [`QueuePair`] hold what a packet or an ACK needs, unless the scheme's state is large.
const USUAL_LINES: usize = 8;

/// Totals of what all the QPs of a NIC have sent.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct SendCounters {
    /// The payload that has been sent for the first time.
    pub new_payload: Bytes,
    pub resent_packets: u64,
}

impl QueuePair {
    pub fn new(attrs: QpAttrs, cx: &Context<'_>) -> Self {
        let sprayer = Sprayer::new(attrs.id, attrs.dst, attrs.port, cx).map(Box::new);
        let port_rate = cx.fabric.topology.ports(cx.node)[attrs.port.index()].cable.rate;
        let line_rate = sprayer.as_ref().and_then(|it| it.line_rate(cx)).unwrap_or(port_rate);
        let paths = cx.fabric.unloaded_paths(cx.node, attrs.dst);
        let is_selective = cx.fabric.settings.nic.recovery == Recovery::SelectiveRepeat;
        let timers = cx.fabric.settings.timers_of(attrs.kind);
        let rates = (line_rate, cx.fabric.receiver_rate((cx.node, attrs.port), attrs.dst));
        let mut rate_limiter = RateLimiter::new(rates, paths.base_rtt, attrs.priority, cx.fabric);
        // Requests and grants may wait behind data, so an urgent QP has all its credit at once.
        if attrs.is_urgent {
            rate_limiter.signal(cx.now, CcEvent::Grant(Bytes::MAX_INPUT), cx.fabric);
        }
        let uses_credit = cx.fabric.needs.granting.is_some();
        Self {
            attrs,
            is_queued: false,
            has_rto_timer: false,
            is_unchecked: false,
            has_options: is_selective
                || uses_credit
                || sprayer.is_some()
                || cx.fabric.nics_can_restart,
            has_recorded_backoff: false,
            pacing_timer_at: Time::NEVER,
            send_queue: SendQueue::default(),
            rate_limiter,
            scoreboard: is_selective
                .then(|| Box::new(Scoreboard::new(attrs.priority, paths, cx.fabric))),
            credit_requester: CreditRequester::new(line_rate, paths.base_rtt, timers, cx.fabric)
                .filter(|_| !attrs.is_urgent)
                .map(Box::new),
            ack_requests: AckRequests::default(),
            plan: Plan::default(),
            sprayer,
            plane_check: PlaneCheck::new(attrs, cx).map(Box::new),
            restarted_at: Time::ZERO,
            rto_restarted_at: cx.now,
            progress_noted_at: cx.now,
            kept_alive_at: Time::ZERO,
            snd_una_moved_at: cx.now,
            rewound: Bytes::ZERO,
            retry_count: 0,
            trim_recovery: TrimRecovery::default(),
            went_back_at: Time::ZERO,
            has_timed_out: false,
            path_search: None,
            backoff_until: Time::ZERO,
            last_rtt_ns: 0,
            is_grant_limited: false,
            has_work_requests: false,
            keepalive_sent_at: cx.now,
        }
    }

    /// Appends a message to the send queue. `work_request` is `None` for a message of the workload.
    pub fn post(
        &mut self,
        ready: ReadyMessage,
        work_request: Option<Box<WorkRequest>>,
        cx: &mut Context<'_>,
    ) {
        if let Some(credit_requester) = &mut self.credit_requester
            && let Some(up_to) = credit_requester.on_post(&self.send_queue)
        {
            self.rate_limiter.signal(cx.now, CcEvent::Grant(up_to), cx.fabric);
        }
        self.is_grant_limited &= !self.is_idle();
        self.has_work_requests |= work_request.is_some();
        self.has_options |= self.has_work_requests;
        self.has_recorded_backoff = false;
        self.send_queue.post(ready, work_request, cx.now, cx.fabric);
        // A QP keeps its congestion-control state between messages, so a new message may be held
        // back from its start. If so, that is recorded now.
        self.rate_limiter.catch_up(cx.now, cx.fabric);
        if self.is_grant_limited || self.rate_limiter.is_backed_off(self.last_rtt()) {
            self.record_backoff(cx);
        }
    }

    fn timers(&self, cx: &Context<'_>) -> QpTimers {
        let timers = cx.fabric.settings.timers_of(self.attrs.kind);
        if self.has_work_requests { self.timers_of_requests(timers) } else { timers }
    }

    fn base_rtt(&self) -> Duration {
        self.rate_limiter.base_rtt()
    }

    /// Returns the round-trip time measured by the latest ACK, NAK or CNP, or zero before the first.
    fn last_rtt(&self) -> Duration {
        Duration::from_nanos(self.last_rtt_ns.into())
    }

    /// Returns when the retransmission timer was last restarted.
    fn rto_started_at(&self) -> Time {
        self.restarted_at.max(self.rto_restarted_at)
    }

    /// Returns the last time that an ACK advanced, or that the QP was waiting for a harmless reason such as
    /// its turn at the port. A message fails `nic.give_up_after` after this, or after it was posted
    /// if that is later.
    fn last_progress_at(&self) -> Time {
        self.restarted_at.max(self.progress_noted_at)
    }

    /// Starts loading what a packet of a burst needs into the CPU cache.
    #[inline(always)]
    pub fn prefetch_burst(&self) {
        prefetch_lines(self, BURST_LINE..BURST_LINE + 1);
    }

    /// Starts loading what [`Self::check_invariants`] reads into the CPU cache.
    #[inline(always)]
    pub fn prefetch_offsets(&self) {
        prefetch_lines(self, 1..BURST_LINE + 1);
    }

    /// Starts loading what any other packet or an ACK needs into the CPU cache.
    #[inline(always)]
    pub fn prefetch_all(&self) {
        prefetch_lines(self, 0..USUAL_LINES);
    }

    /// Does as [`Self::prefetch_all`], for a QP whose packets are ordinary and meet at most so many `hops` that add INT.
    #[inline(always)]
    pub fn prefetch_ordinary(&self, has_options: bool, hops: Option<u8>) {
        prefetch_lines(self, 0..1);
        prefetch_lines(self, 2..USUAL_LINES - 1);
        if has_options {
            prefetch_lines(self, 1..2);
        }
        if hops.is_none_or(|it| it > 1) {
            prefetch_lines(self, USUAL_LINES - 1..USUAL_LINES + 1);
        }
    }

    /// Follows [`Self::prefetch_all`] with the message that is being sent, and the next.
    #[inline(always)]
    pub fn prefetch_messages(&self) {
        self.send_queue.prefetch_messages();
    }

    /// Follows [`Self::prefetch_all`] with the QP's scoreboard and sprayer.
    #[inline(always)]
    pub fn prefetch_options(&self) {
        self.scoreboard.as_deref().map(Scoreboard::prefetch);
        self.sprayer.as_deref().map(prefetch);
    }

    /// Follows [`Self::prefetch_options`] with the place for the next packet in the scoreboard.
    #[inline(always)]
    pub fn prefetch_newest_packet(&self) {
        self.scoreboard.as_deref().map(Scoreboard::prefetch_newest);
    }

    /// Follows [`Self::prefetch_options`] with the packets that an ACK will cover.
    #[inline(always)]
    pub fn prefetch_oldest_packets(&self) {
        self.scoreboard.as_deref().map(Scoreboard::prefetch_oldest);
        prefetch(&self.rto_restarted_at);
    }

    /// Starts loading what the end of the oldest message needs into the CPU cache.
    #[inline(always)]
    pub fn prefetch_oldest_message(&self) {
        self.send_queue.prefetch_oldest();
    }

    /// Forgets what has been planned, before a change that [`Self::schedule`] may not follow.
    pub fn drop_plan(&mut self) {
        self.plan = Plan::default();
    }

    /// Returns whether every message that was posted to this QP has ended.
    pub fn is_idle(&self) -> bool {
        self.send_queue.is_empty()
    }

    /// Returns two times. The first is when the QP may send its next packet if nothing changes. The
    /// second is when a timer of its scheme or its loss detector expires, which may change the
    /// first. Either may be [`Time::NEVER`].
    ///
    /// This first runs those timers if they are overdue, so it needs `&mut self`.
    #[inline(always)]
    pub fn next_send_time(&mut self, cx: &Context<'_>) -> (Time, Time) {
        let mut has_work = self.send_queue.has_unsent() && !self.is_beyond_granted_offset();
        let mut in_flight = self.in_flight::<true>();
        let mut deadline = Time::NEVER;
        let is_ack_deferred = self.is_ack_deferred(in_flight, cx.fabric);
        if let Some(scoreboard) = &mut self.scoreboard {
            scoreboard.set_ack_deferred(is_ack_deferred);
            let has_found_loss;
            (has_found_loss, deadline) = scoreboard.find_losses(cx.now, cx.fabric);
            has_work |= scoreboard.has_lost();
            in_flight = scoreboard.in_flight();
            // If the receiver is holding back its ACK, only more packets can bring one.
            if self.trim_recovery.is_window_full(in_flight, cx.fabric) {
                has_work &= is_ack_deferred;
            }
            if has_found_loss {
                self.signal_unexplained_loss(cx);
            }
        }
        if !has_work || self.has_exhausted_its_account() {
            return (Time::NEVER, deadline);
        }
        self.rate_limiter.catch_up(cx.now, cx.fabric);
        let mut ready_at = self.rate_limiter.ready_at(in_flight);
        // A congestion window can shrink after a packet that did not ask for an ACK. No ACK would
        // then come to open the window, so one more packet may go, and that one asks.
        if ready_at == Time::NEVER && self.is_ack_deferred(self.in_flight::<true>(), cx.fabric) {
            ready_at = self.rate_limiter.paced_until();
        }
        (ready_at.max(self.backoff_until), self.rate_limiter.next_tick().min(deadline))
    }

    /// Makes the next data packet for `tx_port`. [`Self::next_send_time`] must have allowed it.
    #[inline(always)]
    pub fn send(
        &mut self,
        tx_port: &TxPort,
        counters: &mut SendCounters,
        cx: &mut Context<'_>,
    ) -> Box<Packet> {
        self.restart_timers_if_unowed(cx);
        let segment = self.take_segment(cx);
        if segment.is_resent {
            counters.resent_packets += 1;
        } else {
            counters.new_payload += segment.payload;
        }
        let frame = segment.payload + cx.fabric.data_header;
        let slack =
            self.sprayer.as_ref().map_or(Duration::ZERO, |it| it.slack(self.attrs.port, frame, cx));
        self.rate_limiter.on_sent_with_slack(cx.now, (frame, segment.span), slack, cx.fabric);
        let demand = self.spend_credit(segment.span, tx_port, cx.now);
        let ack_request = cx.fabric.ack_interval <= 1 || {
            let is_urgent = segment.is_last
                || segment.is_resent
                || self.rate_limiter.is_window_full(self.in_flight::<true>())
                || self.lacks_credit();
            self.should_request_ack((segment.offset, segment.span), is_urgent, cx)
        };
        let is_routine = !self.attrs.is_urgent;
        let packet =
            Packet { ack_request, is_routine, ..self.data_packet(segment.offset, frame, cx) };
        let mut packet = cx.out.packet_pool.allocate(packet, cx.fabric.needs.telemetry);
        if segment.is_last || demand.is_some() || self.send_queue.skip_to() > Bytes::ZERO {
            let message_end = segment.is_last.then(|| segment.offset + segment.span);
            self.add_extension(&mut packet, message_end, demand.unwrap_or_default());
        }
        if let Some(sprayer) = &mut self.sprayer {
            packet.entropy = sprayer.on_sent(self.attrs.port, self.attrs.entropy, cx).0;
        }
        self.add_optional_contents(&mut packet, cx.fabric);
        packet
    }

    /// Restarts the QP's timers before it sends, unless they are already timing an ACK that it is owed.
    #[inline(always)]
    fn restart_timers_if_unowed(&mut self, cx: &Context<'_>) {
        if !self.awaits_ack(cx.fabric) {
            self.restarted_at = cx.now;
        } else if self.send_queue.in_flight() == Bytes::ZERO {
            self.rto_restarted_at = cx.now;
        }
    }

    /// Gives a data packet its extension, with a trailer if it reaches a `message_end`.
    #[cold]
    fn add_extension(&self, packet: &mut Packet, message_end: Option<Bytes>, demand: CreditDemand) {
        packet.ends_message = message_end.is_some();
        let ext = packet.ext.insert(Box::default());
        ext.trailer = message_end.map(|end| self.send_queue.trailer_at(end));
        ext.skip_to = self.send_queue.skip_to();
        ext.demand = demand;
    }

    /// Returns a packet of this QP that is sent now, at `offset` in its stream of bytes, with no
    /// extension. Both data packets and probes are made from it.
    #[inline(always)]
    fn data_packet(&self, offset: Bytes, frame: Bytes, cx: &Context<'_>) -> Packet {
        Packet {
            kind: Kind::Data,
            src: cx.node,
            dst: self.attrs.dst,
            qp: self.attrs.id,
            entropy: self.attrs.entropy,
            offset,
            stamp: cx.now.as_nanos() as u32,
            frame_bytes: frame.0 as u16,
            priority: self.attrs.priority,
            ttl: Packet::INITIAL_TTL,
            is_marked: false,
            ack_request: true,
            coalesced: 0,
            early: [0; 4],
            is_routine: false,
            ends_message: false,
            telemetry: None,
            ext: None,
        }
    }

    /// Processes an ACK, a NAK, a CNP or a grant that has arrived on `port`, and adds the messages
    /// that it completes to `cq`.
    pub fn on_reply(
        &mut self,
        port: PortId,
        reply: &Packet,
        cq: &mut CompletionQueue,
        cx: &mut Context<'_>,
    ) {
        match reply.kind {
            Kind::Grant => return self.on_grant(reply, cx),
            Kind::TrimNack => return self.on_trim_nack(port, reply, cx),
            _ => {}
        }
        let rtt = reply.age(cx.now);
        match reply.probe() {
            Some(QpProbe::Keepalive) => return self.on_keepalive(reply, cx),
            Some(QpProbe::Path) => return self.note_sign_of_life(reply, rtt, cx),
            Some(QpProbe::NotReady) => return self.kept_alive_at = cx.now,
            Some(QpProbe::Plane) => return,
            Some(QpProbe::Rtt) => return self.on_rtt_answer(rtt, cx),
            Some(QpProbe::Loss) | None => {}
        }
        let newly_acked = self.on_feedback::<true>(reply.kind, port, reply, cx);
        if self.may_have_ended_a_message::<true>() {
            self.complete_acked(newly_acked, cq, cx);
        }
    }

    /// Processes an ACK without an extension that has arrived on `port`. If it may have ended a message, this
    /// returns the bytes that it has newly acknowledged, and the caller must go on with [`Self::complete_acked`].
    /// Otherwise the caller must [resume](Self::resume) the QP.
    #[inline(always)]
    pub fn on_ack<const OPTIONS: bool>(
        &mut self,
        port: PortId,
        ack: &Packet,
        cx: &mut Context<'_>,
    ) -> Option<Bytes> {
        self.plan.end_burst();
        let newly_acked = self.on_feedback::<OPTIONS>(Kind::Ack, port, ack, cx);
        if self.may_have_ended_a_message::<OPTIONS>() {
            return Some(newly_acked);
        }
        self.record_samples(cx);
        None
    }

    /// Processes a `reply` of this `kind`, which is an ACK, a NAK or a CNP, except that it ends no message.
    /// Returns how many bytes it acknowledges for the first time.
    #[inline(always)]
    fn on_feedback<const OPTIONS: bool>(
        &mut self,
        kind: Kind,
        port: PortId,
        reply: &Packet,
        cx: &mut Context<'_>,
    ) -> Bytes {
        let rtt = reply.age(cx.now);
        if OPTIONS {
            self.stop_speculating();
        }
        let mut newly_acked = self.send_queue.acknowledge(reply.offset, cx.fabric);
        if newly_acked > Bytes::ZERO {
            self.note_progress(cx.now);
        } else {
            self.note_sign_of_life(reply, rtt, cx);
        }
        // An ACK or NAK below `snd_una` is normally stale. But if it answers a packet that was sent
        // after `snd_una` last moved, the receiver has lost its state, so rewind to the offset that
        // it asks for.
        let is_below_snd_una = reply.offset < self.send_queue.snd_una();
        match kind {
            Kind::Ack | Kind::Nak if is_below_snd_una && cx.now - rtt > self.snd_una_moved_at => {
                self.rewind(reply.offset, cx);
            }
            Kind::Ack => {
                if OPTIONS && let Some(scoreboard) = &mut self.scoreboard {
                    newly_acked = scoreboard.on_ack(cx.now, rtt, reply.offset);
                    let span = cx.fabric.full_span();
                    reply.for_each_early(span, |at| newly_acked += scoreboard.on_early(at, span));
                    // While a lossy queue lets new packets through, their ACKs show which ones to
                    // resend. A timeout would forget that, and fill the queue with duplicates.
                    if newly_acked > Bytes::ZERO && !cx.is_lossless(self.attrs.priority) {
                        self.rto_restarted_at = cx.now;
                    }
                    if let Some(sprayer) = &mut self.sprayer {
                        sprayer.selector_of(port).on_ack(reply.entropy, reply.is_marked);
                    }
                }
                // If queues hold packets for longer than the RTO, a sender resends packets that
                // were never lost, and then waits behind its own duplicates. The ACK of a packet
                // that was sent before `snd_una` last moved shows that the path is still draining,
                // so it counts as progress. The number of such packets is finite, so a message that
                // is really stuck still fails.
                if self.has_timed_out && cx.now - rtt <= self.snd_una_moved_at {
                    self.progress_noted_at = cx.now;
                }
                let ack = Ack {
                    acked: self.send_queue.snd_una() + self.rewound,
                    newly_acked,
                    sent: self.send_queue.snd_nxt() + self.rewound,
                    in_flight: self.in_flight::<OPTIONS>(),
                    coalesced: reply.coalesced,
                    is_marked: reply.is_marked,
                    rtt,
                    host_time: reply.ext.as_ref().map_or(Duration::ZERO, |it| it.host_time),
                    hops: Packet::INITIAL_TTL - reply.ttl,
                    telemetry: reply.telemetry.as_deref(),
                };
                self.rate_limiter.signal(cx.now, CcEvent::Ack(&ack), cx.fabric);
            }
            Kind::Nak if !is_below_snd_una && self.shows_loss(reply, rtt, cx) => self.go_back(cx),
            Kind::Nak => self.on_harmless_nak(reply),
            Kind::Cnp => self.rate_limiter.signal(cx.now, CcEvent::Cnp, cx.fabric),
            _ => {}
        }
        self.last_rtt_ns = reply.age_in_nanos(cx.now);
        if !self.has_recorded_backoff && self.rate_limiter.is_backed_off(rtt) {
            self.record_backoff(cx);
        }
        newly_acked
    }

    /// Returns false if [`Self::complete_acked`] is sure to do nothing, and the QP has messages.
    #[inline(always)]
    fn may_have_ended_a_message<const OPTIONS: bool>(&self) -> bool {
        self.send_queue.may_have_acked_a_message() || (OPTIONS && self.has_work_requests)
    }

    /// Ends the messages that a reply has completed, which acknowledged so many bytes for the first time.
    #[inline(never)]
    pub fn complete_acked(
        &mut self,
        newly_acked: Bytes,
        cq: &mut CompletionQueue,
        cx: &mut Context<'_>,
    ) {
        let mut has_completed_any = false;
        while let Some(wqe) = self.send_queue.take_acked() {
            self.complete(&wqe, CompletionStatus::Succeeded, cq, cx);
            has_completed_any = true;
        }
        if self.has_work_requests && newly_acked > Bytes::ZERO && !has_completed_any {
            self.report_progress(cx);
        }
    }

    /// Tells the scheme, and the receiver if it grants credit, that a packet has been lost.
    fn signal_loss(&mut self, cx: &Context<'_>) {
        self.rate_limiter.signal(cx.now, CcEvent::Loss, cx.fabric);
        if let Some(credit_requester) = &mut self.credit_requester {
            credit_requester.on_loss();
        }
    }

    /// Restarts the QP's timers, and ends its retries, because `snd_una` has moved.
    #[inline(always)]
    fn note_progress(&mut self, now: Time) {
        self.restarted_at = now;
        self.snd_una_moved_at = now;
        if std::mem::take(&mut self.retry_count) > 0 {
            self.backoff_until = self.backoff_until.min(now);
        }
        self.trim_recovery.on_progress();
    }

    /// Checks the QP's offsets and its count of bytes in flight. The text of an error lacks a
    /// subject, and the caller puts "QP 0 to host 1" before it.
    #[inline]
    pub fn check_invariants(&self, depth: CheckDepth) -> Checked {
        self.send_queue.check_invariants(depth)?;
        if let Some(sprayer) = &self.sprayer {
            sprayer.check_invariants()?;
        }
        if let Some(account) = self.credit_account() {
            invariant!(account.is_consistent(), "has credit outside its limits: {account:?}");
        }
        match &self.scoreboard {
            Some(scoreboard) => scoreboard.check_invariants(self.send_queue.in_flight(), depth),
            None => Ok(()),
        }
    }

    #[cfg(test)]
    pub fn corrupt_bytes_in_flight(&mut self) {
        self.send_queue.corrupt_bytes_in_flight();
    }

    /// Records every message that is still in the send queue at the end of the run, with this
    /// `ending`.
    pub fn finish(mut self, ending: Ending, cx: &mut Context<'_>) {
        self.end_trace(cx);
        for wqe in self.send_queue.into_wqes() {
            record_ending(self.attrs, &wqe, ending, cx);
        }
    }

    /// Has the QP's rate and state recorded from now on.
    pub fn start_trace(&mut self, now: Time) {
        self.rate_limiter.start_trace(now);
    }

    /// Records the rest of the QP's trace, if it has one. The QP must not be used afterwards.
    pub fn end_trace(&mut self, cx: &mut Context<'_>) {
        self.rate_limiter.end_trace(cx.fabric);
        self.record_samples(cx);
    }

    /// Records the samples that have been taken since the last call, if the QP is traced.
    #[inline(always)]
    pub fn record_samples(&mut self, cx: &mut Context<'_>) {
        if let Some(samples) = self.rate_limiter.take_samples() {
            cx.record(Event::QpTraced { qp: self.attrs.id, dst: self.attrs.dst, samples });
        }
    }

    /// Chooses what to send next. Under selective repeat, lost packets go before new ones.
    #[inline(always)]
    fn take_segment(&mut self, cx: &Context<'_>) -> Segment {
        let Some(scoreboard) = &mut self.scoreboard else {
            return self.send_queue.take_segment(cx.fabric);
        };
        let segment = match scoreboard.take_lost() {
            Some(offset) => {
                std::hint::cold_path();
                if scoreboard.is_oldest_trimmed() {
                    self.rto_restarted_at = cx.now;
                }
                self.send_queue.resend_segment(offset, cx.fabric)
            }
            None => self.send_queue.take_segment(cx.fabric),
        };
        scoreboard.on_sent(cx.now, segment.offset, segment.span, cx.fabric);
        segment
    }

    /// Ends a message that has left the send queue: records it, and adds it to the completion queue.
    fn complete(
        &self,
        wqe: &Wqe,
        status: CompletionStatus,
        cq: &mut CompletionQueue,
        cx: &mut Context<'_>,
    ) {
        let ending = match status {
            CompletionStatus::Succeeded => Ending::Acked,
            CompletionStatus::Failed => Ending::Failed,
        };
        record_ending(self.attrs, wqe, ending, cx);
        if ending == Ending::Acked {
            cx.announce_ack(|| (self.attrs.dst, wqe.trailer()));
        }
        cq.push(Cqe::Sent {
            id: wqe.message.id,
            status,
            is_work_request: wqe.work_request.is_some(),
        });
    }

    /// Tells the application that the oldest message is getting through, if it is a work request.
    fn report_progress(&self, cx: &mut Context<'_>) {
        if let Some(request) = self.oldest_work_request() {
            cx.out.completions.push(Completion::Progress(request.id));
        }
    }

    /// Returns the oldest unfinished message, if an application posted it as a work request.
    fn oldest_work_request(&self) -> Option<&WorkRequest> {
        self.send_queue.oldest()?.work_request.as_deref()
    }

    /// Records that congestion control has slowed the QP down, for each of its messages that has no
    /// such record yet. Messages that wait in the send queue are delayed as much as the one being
    /// sent.
    #[cold]
    fn record_backoff(&mut self, cx: &mut Context<'_>) {
        self.has_recorded_backoff = true;
        for id in self.send_queue.mark_backed_off() {
            cx.record(Event::BackedOff { id, qp: self.attrs.id });
        }
    }
}

fn record_ending(attrs: QpAttrs, wqe: &Wqe, ending: Ending, cx: &mut Context<'_>) {
    let posting = Posting { start: wqe.posted_at, qp: attrs.id, sequence: wqe.sequence };
    cx.record(Event::Ended { message: wqe.message, posting: Some(posting), ending });
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;

    use super::*;
    use crate::prefetch::CACHE_LINE;

    #[test]
    fn a_packet_of_a_burst_touches_one_cache_line() {
        let start = offset_of!(QueuePair, send_queue) + SendQueue::BURST_OFFSET;
        let end = offset_of!(QueuePair, rate_limiter) + size_of::<Time>();
        assert_eq!(start / CACHE_LINE..end.div_ceil(CACHE_LINE), BURST_LINE..BURST_LINE + 1);
    }
}
