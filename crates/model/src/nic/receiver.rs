//! The receiving end of every connection to a host: ordering, ACKs, NAKs and CNPs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::recent_map::RecentMap;
use super::reorder_buffer::ReorderBuffer;
use crate::context::Context;
use crate::ids::{MessageId, NodeId, QpId};
use crate::packet::{Envelope, Kind, Packet, Probe};
use crate::record::Event;
use crate::schemes::Needs;
use crate::settings::Recovery;
use crate::units::{Bytes, Time};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Receiver {
    inbound: RecentMap<(NodeId, QpId), Inbound>,
    /// Messages announced as failed, of which a packet could still turn up.
    written_off: BTreeSet<MessageId>,
    /// The places of messages that a later one has passed. News of their failure may be slower.
    /// By the first place of each gap: where it ends.
    skipped: BTreeMap<((NodeId, QpId), u64), u64>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Inbound {
    /// Everything before this has arrived in order.
    expected: Bytes,
    /// Where the last message ended that was handed over or skipped. This survives a crash.
    settled: Bytes,
    /// The last packet beyond the present gap, or zero if there is no gap.
    last_stray: Bytes,
    /// Every message before this one has been handed over or skipped.
    next_sequence: u64,
    next_cnp: Time,
    /// Only under selective repeat, once a packet has come early.
    early: Option<Box<ReorderBuffer>>,
}

impl Inbound {
    /// When to send a CNP for a packet that has just arrived marked, if at all.
    fn book_cnp(&mut self, now: Time, needs: &Needs) -> Option<Time> {
        let interval = needs.cnp_interval?;
        let latest = if needs.remembers_marks { now + interval } else { now };
        let at = self.next_cnp.max(now);
        (at <= latest).then(|| {
            self.next_cnp = at + interval;
            at
        })
    }
}

/// What a data packet leads to.
#[derive(Default)]
pub(super) struct Reception {
    /// A CNP, and when it is due.
    pub cnp: Option<(Time, Box<Packet>)>,
    /// An ACK or a NAK.
    pub answer: Option<Box<Packet>>,
    /// The messages that it completed, and whose fate is news.
    pub delivered: Vec<Envelope>,
}

impl Receiver {
    /// Turns `packet` into its ACK and says so, if it is the next of a message and nothing more.
    #[inline(always)]
    pub fn receive_plain(&mut self, packet: &mut Packet, cx: &Context<'_>) -> bool {
        let inbound = self.inbound.get_or_default((packet.src, packet.connection));
        let is_plain = packet.offset == inbound.expected
            && packet.annex.is_none()
            && !packet.is_marked
            && inbound.early.is_none();
        if is_plain {
            inbound.advance(span(packet, cx));
            turn_round(packet, inbound.expected, cx);
        }
        is_plain
    }

    pub fn receive(&mut self, mut packet: Box<Packet>, cx: &mut Context<'_>) -> Reception {
        let inbound = self.inbound.get_or_default((packet.src, packet.connection));
        if packet.probe().is_some() {
            return Reception {
                answer: Some(inbound.answer_probe(packet, cx)),
                ..Reception::default()
            };
        }
        let mut cnp = None;
        if packet.is_marked
            && let Some(at) = inbound.book_cnp(cx.now, &cx.fabric.needs)
        {
            cnp = Some((at, Box::new(reply(Kind::Cnp, &packet, Bytes::ZERO, cx))));
        }
        let mut envelope = None;
        if let Some(annex) = &mut packet.annex {
            inbound.expected = inbound.expected.max(annex.skip_to);
            inbound.settled = inbound.settled.max(annex.skip_to);
            envelope = annex.envelope.take();
        }

        let span = span(&packet, cx);
        let mut delivered = Vec::new();
        if packet.offset == inbound.expected {
            inbound.advance(span);
            delivered.extend(envelope.map(|envelope| (envelope, inbound.expected)));
        } else if packet.offset > inbound.expected {
            if cx.fabric.settings.nic.recovery == Recovery::GoBackN {
                return Reception {
                    cnp,
                    answer: inbound.discard(&packet, cx),
                    delivered: Vec::new(),
                };
            }
            let early = inbound.early.get_or_insert_default();
            early.keep(packet.offset, packet.offset + span, envelope);
        }
        if let Some(early) = &mut inbound.early {
            early.release(&mut inbound.expected, &mut delivered);
        }

        let mut news = Vec::new();
        let (src, connection) = (packet.src, packet.connection);
        for (envelope @ Envelope { id, sequence, .. }, end) in delivered {
            if sequence > inbound.next_sequence && !cx.fabric.is_live {
                self.skipped.insert(((src, connection), inbound.next_sequence), sequence);
            }
            (inbound.next_sequence, inbound.settled) = (sequence + 1, end);
            cx.record(Event::Delivered { id, src, connection, sequence });
            news.extend((!self.written_off.remove(&id)).then_some(envelope));
        }
        let early = Some(packet.offset).filter(|&offset| offset > inbound.expected);
        turn_round(&mut packet, inbound.expected, cx);
        if early.is_some() {
            packet.annex.get_or_insert_default().early = early;
        }
        Reception { cnp, answer: Some(packet), delivered: news }
    }

    /// See [`crate::Node::warm`].
    #[inline(always)]
    pub fn warm(&self, step: usize) {
        match step {
            0 => crate::prefetch(&self.inbound),
            1 => self.inbound.warm(),
            _ => {}
        }
    }

    /// Everything before this has arrived on a connection.
    pub fn expected(&self, connection: (NodeId, QpId)) -> Bytes {
        self.inbound.get(&connection).map_or(Bytes::ZERO, |inbound| inbound.expected)
    }

    /// How much has arrived in order from each sender, over all its connections.
    pub fn arrived_by_sender(&self) -> BTreeMap<NodeId, Bytes> {
        let mut arrived = BTreeMap::new();
        for ((src, _), inbound) in self.inbound.iter() {
            *arrived.entry(src).or_default() += inbound.expected;
        }
        arrived
    }

    /// Forgets every message that was only partly received.
    pub fn crash(&mut self) {
        for inbound in self.inbound.values_mut() {
            let Inbound { settled, next_sequence, .. } = *inbound;
            *inbound = Inbound { expected: settled, settled, next_sequence, ..Inbound::default() };
        }
    }

    /// Accepts that a message has failed, unless it was in fact handed over.
    pub fn write_off(&mut self, envelope: &Envelope, connection: (NodeId, QpId)) -> bool {
        let next = self.inbound.get(&connection).map_or(0, |inbound| inbound.next_sequence);
        let gap = self.skipped.range((connection, 0)..=(connection, envelope.sequence)).next_back();
        gap.is_some_and(|(_, &end)| envelope.sequence < end)
            || (envelope.sequence >= next && self.written_off.insert(envelope.id))
    }
}

impl Inbound {
    /// Notes that the next `span` of the stream has come.
    #[inline(always)]
    fn advance(&mut self, span: Bytes) {
        (self.expected, self.last_stray) = (self.expected + span, Bytes::ZERO);
    }

    /// A loss probe gets an ACK if everything that was sent before it has arrived, and else a NAK.
    #[cold]
    fn answer_probe(&self, mut probe: Box<Packet>, cx: &Context<'_>) -> Box<Packet> {
        if probe.probe() == Some(Probe::Keepalive) {
            let (annex, priority) = (probe.annex.take(), probe.priority);
            *probe = Packet { annex, priority, ..reply(Kind::Ack, &probe, self.expected, cx) };
        } else if probe.offset > self.expected {
            let annex = probe.annex.take();
            *probe = Packet { annex, ..reply(Kind::Nak, &probe, self.expected, cx) };
        } else {
            turn_round(&mut probe, self.expected, cx);
        }
        probe
    }

    /// One NAK for a gap, and another each time the sender goes back and loses it again.
    fn discard(&mut self, stray: &Packet, cx: &Context<'_>) -> Option<Box<Packet>> {
        let is_news = self.last_stray <= self.expected || stray.offset <= self.last_stray;
        self.last_stray = stray.offset;
        is_news.then(|| Box::new(reply(Kind::Nak, stray, self.expected, cx)))
    }
}

/// What a data packet takes of its stream.
#[inline(always)]
fn span(data: &Packet, cx: &Context<'_>) -> Bytes {
    data.frame() - cx.fabric.data_header + cx.fabric.stream_overhead()
}

/// Makes a data packet into its ACK.
#[inline(always)]
fn turn_round(packet: &mut Packet, expected: Bytes, cx: &Context<'_>) {
    let telemetry = packet.telemetry.take();
    *packet = Packet { telemetry, ..reply(Kind::Ack, packet, expected, cx) };
}

#[inline(always)]
fn reply(kind: Kind, data: &Packet, offset: Bytes, cx: &Context<'_>) -> Packet {
    let settings = &cx.fabric.settings;
    let (frame, priority) = match kind {
        Kind::Cnp => (settings.packet.cnp, settings.nic.cnp_priority),
        _ => (cx.fabric.ack_frame, settings.nic.ack_priority.unwrap_or(data.priority)),
    };
    Packet {
        kind,
        src: data.dst,
        dst: data.src,
        offset,
        frame_bytes: frame.0 as u16,
        priority,
        ttl: Packet::FULL_TTL,
        telemetry: None,
        annex: None,
        ..*data
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::units::Duration;

    fn cnps_for_marks_at(micros: &[u64], remembers_marks: bool) -> Vec<u64> {
        let cnp_interval = Some(Duration::from_micros(50));
        let needs = Needs { cnp_interval, remembers_marks, ..Needs::default() };
        let mut inbound = Inbound::default();
        let marks = micros.iter().map(|&at| Time::ZERO + Duration::from_micros(at));
        marks.filter_map(|at| inbound.book_cnp(at, &needs)).map(|at| at.as_nanos() / 1000).collect()
    }

    #[test]
    fn marks_soon_after_a_cnp_are_forgotten_or_bring_one_more_when_its_interval_ends() {
        let marks = [10, 20, 30, 70, 300];
        assert_eq!(cnps_for_marks_at(&marks, false), [10, 70, 300]);
        assert_eq!(cnps_for_marks_at(&marks, true), [10, 60, 110, 300]);
    }
}
