//! The sending end of one reliable connection.

mod probe;

use serde::{Deserialize, Serialize};

use super::outlet::Outlet;
use super::requests::{self, Requests};
use super::scoreboard::Scoreboard;
use super::stream::{Posted, Segment, Stream};
use super::throttle::Throttle;
use crate::context::Context;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::invariants::{CheckDepth, Checked};
use crate::packet::{Annex, Kind, Notice, Packet, Probe};
use crate::parcel::Parcel;
use crate::random::Random;
use crate::record::{Ending, Event, Posting};
use crate::schemes::{Ack, Signal};
use crate::settings::Recovery;
use crate::units::{Bytes, Duration, Time};
use crate::workload::Due;

/// A sender that keeps losing one packet waits up to 2 to this power round trips.
const MAX_DOUBLINGS: u32 = 8;

/// What stays the same for all of a connection's packets.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Heading {
    pub id: QpId,
    pub dst: NodeId,
    pub priority: Priority,
    pub port: PortId,
    pub entropy: u16,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Connection {
    pub heading: Heading,
    stream: Stream,
    throttle: Throttle,
    /// Only under selective repeat.
    scoreboard: Option<Box<Scoreboard>>,
    requests: Option<Box<Requests>>,
    /// The retransmission timer runs from here.
    waiting_since: Time,
    /// The last time that the receiver was heard to have got further, or that nothing was amiss.
    progress_at: Time,
    /// When the stream's acknowledged place last moved.
    acked_at: Time,
    /// How many times it has gone back since it last got further.
    setbacks: u32,
    /// When it last went back. A probe that left before then asked about packets since resent.
    went_back_at: Time,
    /// Whether its retransmission timer has ever run out, so that duplicates may be in flight.
    has_timed_out: bool,
    /// After repeated setbacks it sends nothing until this.
    quiet_until: Time,
    /// The round trip of the latest reply, or zero before the first.
    last_rtt: Duration,
    /// Whether the latest grant held it to about half its line rate or less. It is cleared when a
    /// message finds the connection idle, because the receiver has forgotten it by then.
    is_rationed: bool,
}

/// What a NIC's connections have sent.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub fresh_payload: Bytes,
    pub resent_packets: u64,
}

impl Connection {
    pub fn new(heading: Heading, cx: &Context<'_>) -> Self {
        let line_rate = cx.fabric.topology.ports(cx.node)[heading.port.index()].cable.rate;
        let is_selective = cx.fabric.settings.nic.recovery == Recovery::SelectiveRepeat;
        Self {
            heading,
            stream: Stream::default(),
            throttle: Throttle::new(line_rate, cx.fabric),
            scoreboard: is_selective
                .then(|| Box::new(Scoreboard::new(heading.priority, cx.fabric))),
            requests: Requests::new(line_rate, cx.fabric).map(Box::new),
            waiting_since: cx.now,
            progress_at: cx.now,
            acked_at: cx.now,
            setbacks: 0,
            went_back_at: Time::ZERO,
            has_timed_out: false,
            quiet_until: Time::ZERO,
            last_rtt: Duration::ZERO,
            is_rationed: false,
        }
    }

    pub fn post(&mut self, due: Due, cx: &mut Context<'_>) {
        if let Some(requests) = self.requests.as_ref().filter(|_| self.is_idle()) {
            let up_to = self.stream.sent() + requests.speculative;
            self.throttle.signal(cx.now, Signal::Grant(up_to), cx.fabric);
        }
        self.is_rationed &= !self.is_idle();
        self.stream.post(due.message, due.watchers, cx.now, cx.fabric);
        // A connection keeps its rate between messages, so this one may start out slow.
        self.throttle.catch_up(cx.now, cx.fabric);
        if self.is_rationed || self.throttle.is_backed_off(self.last_rtt) {
            self.note_backoff(cx);
        }
    }

    pub fn stream(&self) -> &Stream {
        &self.stream
    }

    /// Whether every message on it has ended.
    pub fn is_idle(&self) -> bool {
        self.stream.is_empty()
    }

    /// When it may next send if nothing changes, and when something may change by itself.
    #[inline(always)]
    pub fn outlook(&mut self, cx: &Context<'_>) -> (Time, Time) {
        let mut has_work = self.stream.has_unsent() && !self.lacks_credit();
        let mut in_flight = self.stream.in_flight();
        let mut deadline = Time::NEVER;
        if let Some(board) = &mut self.scoreboard {
            if board.find_losses(cx.now, cx.fabric) {
                self.throttle.signal(cx.now, Signal::Loss, cx.fabric);
            }
            has_work |= board.has_lost();
            (in_flight, deadline) = (board.in_flight(), board.next_deadline(cx.fabric));
        }
        if !has_work {
            return (Time::NEVER, deadline);
        }
        self.throttle.catch_up(cx.now, cx.fabric);
        let ready_at = self.throttle.ready_at(in_flight);
        (ready_at.max(self.quiet_until), self.throttle.next_tick().min(deadline))
    }

    /// Sends a request if it lacks credit and one is due, and says when to look again.
    pub fn ask_for_credit(&mut self, outlet: &mut Outlet, cx: &Context<'_>) -> Time {
        let lacks_credit = self.requests.is_some() && self.lacks_credit();
        let Some(requests) = self.requests.as_mut().filter(|_| lacks_credit) else {
            return Time::NEVER;
        };
        if let Some(demand) = requests.request(&self.stream, self.throttle.up_to(), cx.now) {
            let Heading { id, dst, entropy, .. } = self.heading;
            let blank = requests::control(Kind::Request, (dst, id), entropy, cx);
            let annex = Some(Box::new(Annex { demand, ..Annex::default() }));
            outlet.add_reply(Box::new(Packet { annex, ..blank }), cx);
        }
        requests.next_retry()
    }

    /// Makes the next packet, which [`Self::outlook`] has allowed.
    pub fn send(&mut self, tally: &mut Tally, cx: &mut Context<'_>) -> Box<Packet> {
        if self.stream.in_flight() == Bytes::ZERO {
            self.waiting_since = cx.now;
        }
        if !self.stream.awaits_ack() {
            self.progress_at = cx.now;
        }
        let segment = self.take_segment(cx);
        if segment.is_resent {
            tally.resent_packets += 1;
        } else {
            tally.fresh_payload += segment.payload;
        }
        let frame = segment.payload + cx.fabric.data_header;
        self.throttle.on_sent(cx.now, frame, segment.span, cx.fabric);
        let has_annex = segment.envelope.is_some() || segment.skip_to.is_some();
        let requests = self.requests.as_mut();
        let demand = requests.map(|it| it.tell(&self.stream, self.throttle.up_to(), cx.now));
        let annex = (has_annex || demand.is_some()).then(|| {
            let (envelope, skip_to) = (segment.envelope, segment.skip_to.unwrap_or_default());
            Box::new(Annex {
                envelope,
                skip_to,
                demand: demand.unwrap_or_default(),
                ..Annex::default()
            })
        });
        let packet = Packet {
            kind: Kind::Data,
            src: cx.node,
            dst: self.heading.dst,
            connection: self.heading.id,
            entropy: self.heading.entropy,
            offset: segment.offset,
            stamp: cx.now.as_nanos() as u32,
            frame_bytes: frame.0 as u16,
            priority: self.heading.priority,
            ttl: Packet::FULL_TTL,
            is_marked: false,
            telemetry: None,
            annex,
        };
        cx.out.spares.pack(packet, cx.fabric.needs.telemetry)
    }

    /// Takes in an ACK, a NAK, a CNP or a grant.
    pub fn on_reply(&mut self, reply: &Packet, cx: &mut Context<'_>) {
        if reply.kind == Kind::Grant {
            return self.on_grant(reply, cx);
        }
        if reply.probe() == Some(Probe::Keepalive) {
            return self.on_keepalive(cx);
        }
        let rtt = Duration::from_nanos((cx.now.as_nanos() as u32).wrapping_sub(reply.stamp).into());
        let mut newly_acked = self.stream.acknowledge(reply.offset, cx.fabric);
        if newly_acked > Bytes::ZERO {
            (self.waiting_since, self.progress_at, self.setbacks) = (cx.now, cx.now, 0);
            self.acked_at = cx.now;
        }
        // An answer to a packet that left after the last news can only say less if the receiver
        // has restarted. Any other that says less has been overtaken.
        let is_behind = reply.offset < self.stream.acked();
        match reply.kind {
            Kind::Ack | Kind::Nak if is_behind && cx.now - rtt > self.acked_at => {
                self.stream.forget_acks_beyond(reply.offset);
                self.go_back(cx);
                self.acked_at = cx.now;
            }
            Kind::Ack => {
                if let Some(board) = &mut self.scoreboard {
                    let early = reply.annex.as_ref().and_then(|annex| annex.early);
                    newly_acked = board.on_ack(cx.now, rtt, reply.offset, early);
                }
                // Where queues hold packets for longer than the timeout, senders resend what was
                // never lost, and then wait behind their own duplicates. The ACK of a packet that
                // left before the last progress shows that the path still drains. There are only so
                // many such packets, so a message that is truly stuck still fails.
                if self.has_timed_out && cx.now - rtt <= self.acked_at {
                    self.progress_at = cx.now;
                }
                let ack = Ack {
                    acked: self.stream.acked(),
                    newly_acked,
                    sent: self.stream.sent(),
                    is_marked: reply.is_marked,
                    rtt,
                    hops: Packet::FULL_TTL - reply.ttl,
                    telemetry: reply.telemetry.as_deref(),
                };
                self.throttle.signal(cx.now, Signal::Ack(&ack), cx.fabric);
            }
            Kind::Nak if !is_behind && self.shows_loss(reply, rtt, cx) => self.go_back(cx),
            Kind::Cnp => self.throttle.signal(cx.now, Signal::Cnp, cx.fabric),
            Kind::Nak | Kind::Data | Kind::Request | Kind::Grant => {}
        }
        self.last_rtt = rtt;
        if self.throttle.is_backed_off(rtt) {
            self.note_backoff(cx);
        }
        let mut is_partway = cx.fabric.is_live && newly_acked > Bytes::ZERO;
        while let Some(posted) = self.stream.take_acked() {
            record_ending(self.heading, &posted, Ending::Acked, cx);
            is_partway = false;
        }
        if is_partway {
            cx.out.moving.extend(self.stream.oldest().map(|oldest| oldest.message.id));
        }
    }

    /// Probes, resends or gives up if ACKs are overdue, and says when to ask again.
    pub fn check_on_acks(&mut self, outlet: &mut Outlet, cx: &mut Context<'_>) -> Time {
        let is_port_held = outlet.link.is_blocked(self.heading.priority);
        let settings = &cx.fabric.settings.nic;
        // Waiting for its turn at a working port is no reason for a message to fail.
        if !self.stream.awaits_ack() && !is_port_held && !self.lacks_credit() {
            self.progress_at = cx.now;
        }
        if self.waiting_since + settings.retransmit_timeout <= cx.now {
            self.waiting_since = cx.now;
            if !self.probe(outlet, cx) {
                if self.stream.in_flight() > Bytes::ZERO {
                    self.has_timed_out = true;
                    self.go_back(cx);
                }
                // A scheme may pace packets so far apart that the message would fail between two
                // tries.
                if self.stream.awaits_ack() {
                    self.throttle.skip_wait();
                }
            }
        }
        while let Some(oldest) = self.stream.oldest() {
            let deadline = oldest.start.max(self.progress_at) + settings.give_up_after;
            if deadline > cx.now {
                return deadline.min(self.waiting_since + settings.retransmit_timeout);
            }
            let posted = self.stream.abandon_oldest(cx.fabric).expect("there is an oldest");
            self.scoreboard.iter_mut().for_each(|board| board.forget());
            self.acked_at = cx.now;
            record_ending(self.heading, &posted, Ending::Failed, cx);
            let notice = Notice::Abandoned(posted.envelope(), Some((cx.node, self.heading.id)));
            cx.notify(self.heading.dst, notice);
        }
        Time::NEVER
    }

    /// Whether it has timed out on the same packet, or the same request, more than once.
    pub fn is_stuck(&self) -> bool {
        self.setbacks > 1 || self.requests.as_ref().is_some_and(|requests| requests.repeats > 1)
    }

    /// Loses its rate state, and its place within the messages that are not yet acknowledged.
    pub fn crash(&mut self, cx: &Context<'_>) {
        self.stream.forget_acks_beyond(Bytes::ZERO);
        self.stream.go_back(cx.fabric);
        let (stream, progress_at) = (std::mem::take(&mut self.stream), self.progress_at);
        *self = Self { stream, progress_at, ..Self::new(self.heading, cx) };
    }

    /// Checks its counts of bytes in flight. An `Err` goes on from "connection 0 to host 1".
    #[inline]
    pub fn check_invariants(&self, depth: CheckDepth) -> Checked {
        self.stream.check_invariants(depth)?;
        match &self.scoreboard {
            Some(board) => board.check_invariants(self.stream.in_flight(), depth),
            None => Ok(()),
        }
    }

    #[cfg(test)]
    pub fn corrupt_bytes_in_flight(&mut self) {
        self.stream.corrupt_bytes_in_flight();
    }

    /// Ends the run: writes down the messages that are still on it.
    pub fn finish(self, ending: Ending, cx: &mut Context<'_>) {
        let heading = self.heading;
        self.stream.into_posted().for_each(|posted| record_ending(heading, &posted, ending, cx));
    }

    /// Lost packets go before new ones.
    fn take_segment(&mut self, cx: &Context<'_>) -> Segment {
        let segment = match self.scoreboard.as_mut().and_then(|board| board.take_lost()) {
            Some(offset) => self.stream.repeat_segment(offset, cx.fabric),
            None => self.stream.take_segment(cx.fabric),
        };
        if let Some(board) = &mut self.scoreboard {
            board.on_sent(cx.now, segment.offset, segment.span);
        }
        segment
    }

    fn lacks_credit(&self) -> bool {
        (self.throttle.up_to()..self.stream.end()).contains(&self.stream.sent())
    }

    fn on_grant(&mut self, grant: &Packet, cx: &mut Context<'_>) {
        // Waiting in line at a receiver that answers is no reason for a message to fail.
        if !self.stream.awaits_ack() {
            self.progress_at = cx.now;
        }
        if let Some(requests) = &mut self.requests {
            let next_within = Duration::from_nanos(grant.stamp.into());
            requests.hear(next_within, cx);
            self.is_rationed = requests.is_rationed(next_within);
            if self.is_rationed {
                self.note_backoff(cx);
            }
        }
        self.throttle.signal(cx.now, Signal::Grant(grant.offset), cx.fabric);
    }

    /// Records a back-off for each message on the connection that does not have one yet, because
    /// those that wait their turn are held back as much as the one being sent.
    fn note_backoff(&mut self, cx: &mut Context<'_>) {
        for id in self.stream.mark_backed_off() {
            cx.record(Event::BackedOff { id, connection: self.heading.id });
        }
    }

    fn go_back(&mut self, cx: &Context<'_>) {
        self.went_back_at = cx.now;
        self.stream.go_back(cx.fabric);
        self.scoreboard.iter_mut().for_each(|board| board.forget());
        self.throttle.signal(cx.now, Signal::Loss, cx.fabric);
        // Resending at once can meet a full queue at the same point of its cycle for ever. A
        // second loss of the same packet therefore waits a random time, doubling as Ethernet did.
        if self.setbacks > 0 {
            let mut longest = cx.fabric.base_rtt * (1 << self.setbacks.min(MAX_DOUBLINGS));
            let oldest = self.stream.oldest();
            if oldest.is_some_and(|it| Parcel::ticket_of(it.message.id).is_some()) {
                // Hundreds of round trips would be a minute of a live client's time.
                longest = longest.min(cx.fabric.settings.nic.retransmit_timeout);
            }
            let mut random = Random::new(cx.now.as_nanos(), "setback", self.heading.entropy.into());
            self.quiet_until = cx.now + longest.scaled(random.unit());
        }
        self.setbacks += 1;
    }
}

fn record_ending(heading: Heading, posted: &Posted, ending: Ending, cx: &mut Context<'_>) {
    let posting =
        Posting { start: posted.start, connection: heading.id, sequence: posted.sequence };
    cx.record(Event::Ended { message: posted.message, posting: Some(posting), ending });
}
