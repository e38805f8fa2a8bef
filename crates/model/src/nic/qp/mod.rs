//! The sending end of one queue pair (QP), with the reliable connected transport of RoCEv2.
//!
//! This file has the normal path: posting messages, making packets and processing ACKs. Timeouts
//! and go-back-N are in `retry`, the alternative to resending is in `probe`, and the handling of
//! grants is in `credit`. The receiving end of a QP is in `nic/receiver.rs`.

mod payload;
mod probe;

use serde::{Deserialize, Serialize};

use super::completion_queue::{CompletionQueue, Cqe};
use super::credit_requester::{self, CreditRequester};
use super::rate_limiter::RateLimiter;
use super::scoreboard::Scoreboard;
use super::send_queue::{Segment, SendQueue, Wqe};
use super::tx_port::TxPort;
use crate::context::Context;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::invariants::{CheckDepth, Checked};
use crate::packet::{Kind, OutOfBandEvent, Packet, PacketExt, QpProbe};

use crate::random::Random;
use crate::record::{Ending, Event, Posting};
use crate::schemes::{Ack, CcEvent};
use crate::settings::Recovery;
use crate::units::{Bytes, Duration, Time};
use crate::verbs::{Completion, WorkRequest};
use crate::workload::{CompletionStatus, ReadyMessage};

/// A QP that keeps losing the same packet waits a random time before each retry. The longest wait
/// is 2 to this power base round trips.
const MAX_BACKOFF_DOUBLINGS: u32 = 8;

/// The attributes of a QP that address its packets and choose their path.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct QpAttrs {
    pub id: QpId,
    pub dst: NodeId,
    pub priority: Priority,
    /// The host's port that the QP sends on. It changes only if the QP tries another path.
    pub port: PortId,
    /// The UDP source port, which switches hash to choose a path. It changes along with `port`.
    pub entropy: u16,
}

/// The sender's state for one QP.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct QueuePair {
    pub attrs: QpAttrs,
    send_queue: SendQueue,
    rate_limiter: RateLimiter,
    /// Present only under selective repeat.
    scoreboard: Option<Box<Scoreboard>>,
    /// Present only if the scheme uses credit.
    credit_requester: Option<Box<CreditRequester>>,
    /// When the retransmission timer was last restarted.
    rto_started_at: Time,
    /// The last time that an ACK advanced, or that the QP was waiting for a harmless reason such as
    /// its turn at the port. A message fails `nic.give_up_after` after this, or after it was posted
    /// if that is later.
    last_progress_at: Time,
    /// When `snd_una` last moved, in either direction.
    snd_una_moved_at: Time,
    /// How many times the QP has gone back to `snd_una` since `snd_una` last advanced.
    retry_count: u32,
    /// When the QP last went back to `snd_una`. A loss probe that was sent before then asked about
    /// packets that have since been resent, so its NAK is stale.
    went_back_at: Time,
    /// Whether the QP has ever resent after an RTO, in which case duplicates may be in flight.
    has_timed_out: bool,
    /// The QP sends no data before this time. It is set after repeated losses of the same packet.
    backoff_until: Time,
    /// The round-trip time measured by the latest ACK, NAK or CNP, or zero before the first.
    last_rtt: Duration,
    /// Whether the latest grant held the QP to about half its line rate or less. It is cleared when
    /// a message is posted to an idle QP, because the receiver is no longer scheduling the QP by
    /// then.
    is_grant_limited: bool,
    /// Whether a work request has ever been posted to this QP. If not, the per-packet code need not
    /// look for one in the send queue.
    has_work_requests: bool,
}

/// Totals of what all the QPs of a NIC have sent.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct SendCounters {
    /// The payload that has been sent for the first time.
    pub new_payload: Bytes,
    pub resent_packets: u64,
}

impl QueuePair {
    pub fn new(attrs: QpAttrs, cx: &Context<'_>) -> Self {
        let line_rate = cx.fabric.topology.ports(cx.node)[attrs.port.index()].cable.rate;
        let is_selective = cx.fabric.settings.nic.recovery == Recovery::SelectiveRepeat;
        Self {
            attrs,
            send_queue: SendQueue::default(),
            rate_limiter: RateLimiter::new(line_rate, cx.fabric),
            scoreboard: is_selective.then(|| Box::new(Scoreboard::new(attrs.priority, cx.fabric))),
            credit_requester: CreditRequester::new(line_rate, cx.fabric).map(Box::new),
            rto_started_at: cx.now,
            last_progress_at: cx.now,
            snd_una_moved_at: cx.now,
            retry_count: 0,
            went_back_at: Time::ZERO,
            has_timed_out: false,
            backoff_until: Time::ZERO,
            last_rtt: Duration::ZERO,
            is_grant_limited: false,
            has_work_requests: false,
        }
    }

    /// Appends a message to the send queue. `work_request` is `None` for a message of the workload.
    pub fn post(
        &mut self,
        ready: ReadyMessage,
        work_request: Option<Box<WorkRequest>>,
        cx: &mut Context<'_>,
    ) {
        if let Some(credit_requester) = self.credit_requester.as_ref().filter(|_| self.is_idle()) {
            let up_to = self.send_queue.snd_nxt() + credit_requester.speculative_bytes;
            self.rate_limiter.signal(cx.now, CcEvent::Grant(up_to), cx.fabric);
        }
        self.is_grant_limited &= !self.is_idle();
        self.has_work_requests |= work_request.is_some();
        self.send_queue.post(ready, work_request, cx.now, cx.fabric);
        // A QP keeps its congestion-control state between messages, so a new message may be held
        // back from its start. If so, that is recorded now.
        self.rate_limiter.catch_up(cx.now, cx.fabric);
        if self.is_grant_limited || self.rate_limiter.is_backed_off(self.last_rtt) {
            self.record_backoff(cx);
        }
    }

    pub fn send_queue(&self) -> &SendQueue {
        &self.send_queue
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
        let mut has_work = self.send_queue.has_unsent() && !self.lacks_credit();
        let mut in_flight = self.send_queue.in_flight();
        let mut deadline = Time::NEVER;
        if let Some(scoreboard) = &mut self.scoreboard {
            if scoreboard.find_losses(cx.now, cx.fabric) {
                self.rate_limiter.signal(cx.now, CcEvent::Loss, cx.fabric);
            }
            has_work |= scoreboard.has_lost();
            (in_flight, deadline) = (scoreboard.in_flight(), scoreboard.next_deadline(cx.fabric));
        }
        if !has_work {
            return (Time::NEVER, deadline);
        }
        self.rate_limiter.catch_up(cx.now, cx.fabric);
        let ready_at = self.rate_limiter.ready_at(in_flight);
        (ready_at.max(self.backoff_until), self.rate_limiter.next_tick().min(deadline))
    }

    /// Queues a request for credit at `tx_port`, if the QP has run out of credit and a request is
    /// due. Returns when to call this again.
    pub fn request_credit_if_due(&mut self, tx_port: &mut TxPort, cx: &Context<'_>) -> Time {
        let lacks_credit = self.credit_requester.is_some() && self.lacks_credit();
        let Some(credit_requester) = self.credit_requester.as_mut().filter(|_| lacks_credit) else {
            return Time::NEVER;
        };
        if let Some(demand) =
            credit_requester.request_if_due(&self.send_queue, self.rate_limiter.up_to(), cx.now)
        {
            let QpAttrs { id, dst, entropy, .. } = self.attrs;
            let request = credit_requester::control_packet(Kind::Request, (dst, id), entropy, cx);
            let ext = Some(Box::new(PacketExt { demand, ..PacketExt::default() }));
            tx_port.add_reply(Box::new(Packet { ext, ..request }), cx);
        }
        credit_requester.next_retry()
    }

    /// Makes the next data packet. [`Self::next_send_time`] must have allowed it.
    pub fn send(&mut self, counters: &mut SendCounters, cx: &mut Context<'_>) -> Box<Packet> {
        if self.send_queue.in_flight() == Bytes::ZERO {
            self.rto_started_at = cx.now;
        }
        if !self.send_queue.awaits_ack() {
            self.last_progress_at = cx.now;
        }
        let segment = self.take_segment(cx);
        if segment.is_resent {
            counters.resent_packets += 1;
        } else {
            counters.new_payload += segment.payload;
        }
        let frame = segment.payload + cx.fabric.data_header;
        self.rate_limiter.on_sent(cx.now, frame, segment.span, cx.fabric);
        let has_ext = segment.trailer.is_some() || segment.skip_to.is_some();
        let credit_requester = self.credit_requester.as_mut();
        let demand = credit_requester
            .map(|it| it.make_demand(&self.send_queue, self.rate_limiter.up_to(), cx.now));
        let ext = (has_ext || demand.is_some()).then(|| {
            let (trailer, skip_to) = (segment.trailer, segment.skip_to.unwrap_or_default());
            Box::new(PacketExt {
                trailer,
                skip_to,
                demand: demand.unwrap_or_default(),
                ..PacketExt::default()
            })
        });
        let packet = Packet {
            kind: Kind::Data,
            src: cx.node,
            dst: self.attrs.dst,
            qp: self.attrs.id,
            entropy: self.attrs.entropy,
            offset: segment.offset,
            stamp: cx.now.as_nanos() as u32,
            frame_bytes: frame.0 as u16,
            priority: self.attrs.priority,
            ttl: Packet::INITIAL_TTL,
            is_marked: false,
            telemetry: None,
            ext,
        };
        cx.out.packet_pool.allocate(packet, cx.fabric.needs.telemetry)
    }

    /// Processes an ACK, a NAK, a CNP or a grant, and adds the messages that it completes to `cq`.
    pub fn on_reply(&mut self, reply: &Packet, cq: &mut CompletionQueue, cx: &mut Context<'_>) {
        if reply.kind == Kind::Grant {
            return self.on_grant(reply, cx);
        }
        if reply.probe() == Some(QpProbe::Keepalive) {
            return self.on_keepalive(cx);
        }
        let rtt = Duration::from_nanos((cx.now.as_nanos() as u32).wrapping_sub(reply.stamp).into());
        let mut newly_acked = self.send_queue.acknowledge(reply.offset, cx.fabric);
        if newly_acked > Bytes::ZERO {
            (self.rto_started_at, self.last_progress_at, self.retry_count) = (cx.now, cx.now, 0);
            self.snd_una_moved_at = cx.now;
        }
        // An ACK or NAK below `snd_una` is normally stale. But if it answers a packet that was sent
        // after `snd_una` last moved, the receiver has lost its state, so rewind to the offset that
        // it asks for.
        let is_below_snd_una = reply.offset < self.send_queue.snd_una();
        match reply.kind {
            Kind::Ack | Kind::Nak if is_below_snd_una && cx.now - rtt > self.snd_una_moved_at => {
                self.send_queue.forget_acks_beyond(reply.offset);
                self.go_back(cx);
                self.snd_una_moved_at = cx.now;
            }
            Kind::Ack => {
                if let Some(scoreboard) = &mut self.scoreboard {
                    let early = reply.ext.as_ref().and_then(|ext| ext.early);
                    newly_acked = scoreboard.on_ack(cx.now, rtt, reply.offset, early);
                }
                // If queues hold packets for longer than the RTO, a sender resends packets that
                // were never lost, and then waits behind its own duplicates. The ACK of a packet
                // that was sent before `snd_una` last moved shows that the path is still draining,
                // so it counts as progress. The number of such packets is finite, so a message that
                // is really stuck still fails.
                if self.has_timed_out && cx.now - rtt <= self.snd_una_moved_at {
                    self.last_progress_at = cx.now;
                }
                let ack = Ack {
                    acked: self.send_queue.snd_una(),
                    newly_acked,
                    sent: self.send_queue.snd_nxt(),
                    is_marked: reply.is_marked,
                    rtt,
                    hops: Packet::INITIAL_TTL - reply.ttl,
                    telemetry: reply.telemetry.as_deref(),
                };
                self.rate_limiter.signal(cx.now, CcEvent::Ack(&ack), cx.fabric);
            }
            Kind::Nak if !is_below_snd_una && self.shows_loss(reply, rtt, cx) => self.go_back(cx),
            Kind::Cnp => self.rate_limiter.signal(cx.now, CcEvent::Cnp, cx.fabric),
            Kind::Nak | Kind::Data | Kind::Request | Kind::Grant => {}
        }
        self.last_rtt = rtt;
        if self.rate_limiter.is_backed_off(rtt) {
            self.record_backoff(cx);
        }
        let mut has_completed_any = false;
        while let Some(wqe) = self.send_queue.take_acked() {
            self.complete(&wqe, CompletionStatus::Succeeded, cq, cx);
            has_completed_any = true;
        }
        if self.has_work_requests && newly_acked > Bytes::ZERO && !has_completed_any {
            self.report_progress(cx);
        }
    }

    /// Runs when the QP's RTO timer fires. If the RTO has expired, the QP sends probes or goes back
    /// to `snd_una`. Messages that have made no progress for `nic.give_up_after` fail, and are
    /// added to `cq`. Returns when the timer should fire next, which is never if no message is
    /// left.
    pub fn on_rto_timer(
        &mut self,
        tx_port: &mut TxPort,
        cq: &mut CompletionQueue,
        cx: &mut Context<'_>,
    ) -> Time {
        let is_port_blocked = tx_port.link.is_blocked(self.attrs.priority);
        let settings = &cx.fabric.settings.nic;
        // If the QP awaits no ACK, has credit and its port is not blocked, it is only waiting for
        // its pacer or its turn. That must not make a message fail.
        if !self.send_queue.awaits_ack() && !is_port_blocked && !self.lacks_credit() {
            self.last_progress_at = cx.now;
        }
        if self.rto_started_at + settings.rto <= cx.now {
            self.rto_started_at = cx.now;
            if !self.send_probes(tx_port, cx) {
                if self.send_queue.in_flight() > Bytes::ZERO {
                    self.has_timed_out = true;
                    self.go_back(cx);
                }
                // A scheme may have cut the rate so far that the message would fail before the
                // pacer allowed a retransmission, so the retransmission does not wait for the
                // pacer.
                if self.send_queue.awaits_ack() {
                    self.rate_limiter.skip_pacing_delay();
                }
            }
        }
        while let Some(oldest) = self.send_queue.oldest() {
            let deadline = oldest.posted_at.max(self.last_progress_at) + settings.give_up_after;
            if deadline > cx.now {
                return deadline.min(self.rto_started_at + settings.rto);
            }
            let wqe = self.send_queue.abandon_oldest(cx.fabric).expect("there is an oldest");
            self.scoreboard.iter_mut().for_each(|scoreboard| scoreboard.reset());
            self.snd_una_moved_at = cx.now;
            self.complete(&wqe, CompletionStatus::Failed, cq, cx);
            let event =
                OutOfBandEvent::MessageAbandoned(wqe.trailer(), Some((cx.node, self.attrs.id)));
            cx.send_out_of_band(self.attrs.dst, event);
        }
        Time::NEVER
    }

    /// Returns whether the QP has retried the same packet, or the same request for credit, more
    /// than once. Its path is then probably broken.
    pub fn has_retried_repeatedly(&self) -> bool {
        self.retry_count > 1
            || self
                .credit_requester
                .as_ref()
                .is_some_and(|credit_requester| credit_requester.retry_count > 1)
    }

    /// Resets the QP after its host has crashed. The unfinished messages stay, with their
    /// deadlines, and are sent again from their first bytes. The congestion-control state starts
    /// afresh.
    pub fn crash(&mut self, cx: &Context<'_>) {
        self.send_queue.forget_acks_beyond(Bytes::ZERO);
        self.send_queue.go_back(cx.fabric);
        *self = Self {
            send_queue: std::mem::take(&mut self.send_queue),
            last_progress_at: self.last_progress_at,
            has_work_requests: self.has_work_requests,
            ..Self::new(self.attrs, cx)
        };
    }

    /// Checks the QP's offsets and its count of bytes in flight. The text of an error lacks a
    /// subject, and the caller puts "QP 0 to host 1" before it.
    #[inline]
    pub fn check_invariants(&self, depth: CheckDepth) -> Checked {
        self.send_queue.check_invariants(depth)?;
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
    pub fn finish(self, ending: Ending, cx: &mut Context<'_>) {
        let attrs = self.attrs;
        self.send_queue.into_wqes().for_each(|wqe| record_ending(attrs, &wqe, ending, cx));
    }

    /// Chooses what to send next. Under selective repeat, lost packets go before new ones.
    fn take_segment(&mut self, cx: &Context<'_>) -> Segment {
        let segment = match self.scoreboard.as_mut().and_then(|scoreboard| scoreboard.take_lost()) {
            Some(offset) => self.send_queue.resend_segment(offset, cx.fabric),
            None => self.send_queue.take_segment(cx.fabric),
        };
        if let Some(scoreboard) = &mut self.scoreboard {
            scoreboard.on_sent(cx.now, segment.offset, segment.span);
        }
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
        cq.push(Cqe { id: wqe.message.id, status, is_work_request: wqe.work_request.is_some() });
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

    /// Returns whether the QP has data to send and has used up its credit. That is never so if the
    /// scheme does not use credit.
    fn lacks_credit(&self) -> bool {
        (self.rate_limiter.up_to()..self.send_queue.tail_offset())
            .contains(&self.send_queue.snd_nxt())
    }

    /// Processes a grant of credit from the receiver.
    fn on_grant(&mut self, grant: &Packet, cx: &mut Context<'_>) {
        // A grant shows that the receiver is alive. A QP that awaits no ACK is then only waiting
        // for its share of the receiver's link, which must not make a message fail.
        if !self.send_queue.awaits_ack() {
            self.last_progress_at = cx.now;
        }
        if let Some(credit_requester) = &mut self.credit_requester {
            let next_within = Duration::from_nanos(grant.stamp.into());
            credit_requester.on_grant(next_within, cx);
            self.is_grant_limited = credit_requester.is_grant_limited(next_within);
            if self.is_grant_limited {
                self.record_backoff(cx);
            }
        }
        self.rate_limiter.signal(cx.now, CcEvent::Grant(grant.offset), cx.fabric);
    }

    /// Records that congestion control has slowed the QP down, for each of its messages that has no
    /// such record yet. Messages that wait in the send queue are delayed as much as the one being
    /// sent.
    fn record_backoff(&mut self, cx: &mut Context<'_>) {
        for id in self.send_queue.mark_backed_off() {
            cx.record(Event::BackedOff { id, qp: self.attrs.id });
        }
    }

    /// Go-back-N: resumes sending from `snd_una`, and tells the scheme of the loss.
    fn go_back(&mut self, cx: &Context<'_>) {
        self.went_back_at = cx.now;
        self.send_queue.go_back(cx.fabric);
        self.scoreboard.iter_mut().for_each(|scoreboard| scoreboard.reset());
        self.rate_limiter.signal(cx.now, CcEvent::Loss, cx.fabric);
        // If every retry followed at once, it could reach a full queue at the same point of that
        // queue's cycle for ever. From the second loss of the same packet on, the QP therefore
        // waits for a random time whose range doubles, like Ethernet's binary exponential back-off.
        if self.retry_count > 0 {
            let mut max_backoff =
                cx.fabric.base_rtt * (1 << self.retry_count.min(MAX_BACKOFF_DOUBLINGS));
            if let Some(limit) = self.oldest_work_request().and_then(|it| it.max_retry_backoff) {
                max_backoff = max_backoff.min(limit);
            }
            let mut random = Random::new(cx.now.as_nanos(), "setback", self.attrs.entropy.into());
            self.backoff_until = cx.now + max_backoff.scaled(random.unit());
        }
        self.retry_count += 1;
    }
}

fn record_ending(attrs: QpAttrs, wqe: &Wqe, ending: Ending, cx: &mut Context<'_>) {
    let posting = Posting { start: wqe.posted_at, qp: attrs.id, sequence: wqe.sequence };
    cx.record(Event::Ended { message: wqe.message, posting: Some(posting), ending });
}
