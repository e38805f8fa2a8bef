//! The receiving end of every QP that sends to a host. It checks the order of data packets,
//! delivers complete messages, and answers with ACKs, NAKs and CNPs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::cnp_timer::CnpTimer;
use super::flat_map::{FlatMap, RemoteQp};
use super::reorder_buffer::ReorderBuffer;
use super::tx_port::TxPort;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, PortId};
use crate::packet::{Kind, MessageTrailer, Packet, QpProbe};
use crate::record::Event;
use crate::settings::{CnpScope, Recovery};
use crate::units::{Bytes, Time};

/// The most packets that one ACK reports selectively. Ultra Ethernet's ACK has a map of 64 bits.
const MAX_SELECTIVE_ACKS: usize = 64;

/// The receive state of all the QPs that send to one host.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Receiver {
    qps: FlatMap<RemoteQp, ReceiveState>,
    /// It is boxed so that what every packet touches of the NIC fits in fewer cache lines.
    cold: Box<ColdState>,
}

/// The part of a [`Receiver`] that a packet in the middle of a message does not touch unless it is
/// marked.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct ColdState {
    /// Messages that have been announced as failed, although their last packet could still arrive.
    /// If it does, the message is not announced a second time.
    known_failed: BTreeSet<MessageId>,
    /// The workload's messages that have been delivered, if NICs can restart. A restarted sender may
    /// post one of them again, on another QP.
    delivered: BTreeSet<MessageId>,
    /// Whether `delivered` still lacks what this NIC's predecessors delivered. Only a NIC of a live
    /// fabric restarts, and such a NIC is never saved.
    #[serde(skip)]
    awaits_history: bool,
    /// `None` if no sender can report a failure to this host, so that nothing would read it.
    skipped: Option<SkippedMessages>,
    /// Empty unless the interval between CNPs applies to the whole port.
    port_cnp_timers: BTreeMap<PortId, CnpTimer>,
}

/// The messages that were never delivered, although a later message on the same QP was. The
/// out-of-band event that reports such a failure may arrive after the later message, and the
/// receiver must then be able to tell that the failed message was not delivered.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct SkippedMessages {
    /// Maps a QP and the first sequence number of a gap to the first sequence number after the gap.
    gaps: BTreeMap<(RemoteQp, u64), u64>,
}

impl SkippedMessages {
    fn contains(&self, qp: RemoteQp, sequence: u64) -> bool {
        let gap = self.gaps.range((qp, 0)..=(qp, sequence)).next_back();
        gap.is_some_and(|(_, &end)| sequence < end)
    }
}

/// The receiver's state for one QP. Offsets are those of the sender's send queue.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct ReceiveState {
    /// The next offset expected, as in TCP. Everything before it has arrived in order or was
    /// abandoned.
    rcv_nxt: Bytes,
    /// The end of the last message that was delivered or skipped. After a crash, `rcv_nxt` returns
    /// to this.
    last_message_end: Bytes,
    /// The sequence number of the next message. All earlier ones have been delivered or skipped.
    next_sequence: u64,
    /// Unused if the interval between CNPs applies to the whole port.
    cnp_timer: CnpTimer,
    /// How many packets have been accepted since the last ACK.
    unacknowledged: u16,
    /// When the last ACK was sent.
    acknowledged_at: Time,
    /// Present once a packet has arrived out of order. Under go-back-N it lasts only as long as the gap.
    reorder_buffer: Option<Box<ReorderBuffer>>,
}

/// What [`Receiver::try_fast_path`] has done with a data packet.
pub(super) enum FastPath {
    /// It has accepted the packet, and turned it into an ACK.
    Acknowledged,
    /// It has accepted the packet, which a later ACK will cover.
    Coalesced,
    /// It has left the packet for [`Receiver::receive`].
    Declined,
}

/// What the NIC has to do after [`Receiver::receive`] has processed a data packet.
#[derive(Default)]
pub(super) struct ReceiveOutcome {
    /// An ACK or a NAK to send.
    pub response: Option<Box<Packet>>,
    /// The messages that the packet completed, except any that were already announced as failed.
    pub delivered: SmallVec<[MessageTrailer; 1]>,
    /// Whether the packet arrived beyond a gap.
    pub is_out_of_order: bool,
}

impl Receiver {
    pub fn new() -> Self {
        let cold = ColdState {
            known_failed: BTreeSet::new(),
            delivered: BTreeSet::new(),
            awaits_history: false,
            skipped: Some(SkippedMessages::default()),
            port_cnp_timers: BTreeMap::new(),
        };
        Self { qps: FlatMap::default(), cold: Box::new(cold) }
    }

    /// Stops remembering which messages were skipped. Only [`Self::accept_failure`] needs to know.
    pub fn stop_tracking_skipped_messages(&mut self) {
        self.cold.skipped = None;
    }

    /// While it `awaits` the deliveries of its predecessors, it completes no message of the workload.
    pub fn await_history(&mut self, awaits: bool) {
        self.cold.awaits_history = awaits;
    }

    /// Notes that this NIC's predecessor delivered a message.
    pub fn note_delivery(&mut self, id: MessageId) {
        self.cold.delivered.insert(id);
    }

    /// Handles a data packet without an extension that has arrived on `tx_port`, unless it has an ECN mark,
    /// may complete a message, or needs a NAK.
    #[inline(always)]
    pub fn try_fast_path(
        &mut self,
        packet: &mut Packet,
        tx_port: &mut TxPort,
        cx: &Context<'_>,
    ) -> FastPath {
        if packet.is_marked {
            return FastPath::Declined;
        }
        let state = self.qps.get_or_default((packet.src, packet.qp));
        if !state.is_next_and_alone(packet) {
            return state.try_reordering(packet, tx_port, cx.now, cx.fabric);
        }
        state.rcv_nxt += span(packet, cx.fabric);
        if state.defer_ack(packet, cx.now, cx.fabric) {
            return FastPath::Coalesced;
        }
        state.acknowledge(packet, cx.now, cx.fabric);
        FastPath::Acknowledged
    }

    /// Processes any data packet or probe.
    pub fn receive(&mut self, mut packet: Box<Packet>, cx: &mut Context<'_>) -> ReceiveOutcome {
        let state = self.qps.get_or_default((packet.src, packet.qp));
        if packet.probe().is_some() || (self.cold.awaits_history && ends_workload_message(&packet))
        {
            return ReceiveOutcome {
                response: Some(state.answer_without_accepting(packet, cx)),
                ..ReceiveOutcome::default()
            };
        }
        let mut trailer = None;
        if let Some(ext) = &mut packet.ext {
            state.rcv_nxt = state.rcv_nxt.max(ext.skip_to);
            state.last_message_end = state.last_message_end.max(ext.skip_to);
            trailer = ext.trailer.take();
        }

        let is_out_of_order = packet.offset > state.rcv_nxt;
        if cx.fabric.settings.nic.recovery == Recovery::GoBackN {
            if is_out_of_order {
                let response = state.discard(&packet, cx);
                return ReceiveOutcome { response, is_out_of_order, ..ReceiveOutcome::default() };
            }
            state.reorder_buffer.take_if(|_| packet.offset == state.rcv_nxt);
        }
        let mut delivered = SmallVec::<[_; 1]>::new();
        let is_urgent =
            state.place(&packet, trailer, |it, end| delivered.push((it, end)), cx.fabric);
        // A scheme must hear of each mark.
        let is_urgent = is_urgent
            || !delivered.is_empty()
            || (packet.is_marked && cx.fabric.needs.reads_marks_from_acks());

        let mut to_report = SmallVec::new();
        let Packet { src, qp, .. } = *packet;
        for (trailer @ MessageTrailer { id, sequence, .. }, end) in delivered.drain(..) {
            if sequence > state.next_sequence
                && let Some(skipped) = &mut self.cold.skipped
            {
                skipped.gaps.insert(((src, qp), state.next_sequence), sequence);
            }
            state.next_sequence = sequence + 1;
            state.last_message_end = end;
            let is_tracked = cx.fabric.nics_can_restart && is_of_workload(id);
            if is_tracked && !self.cold.delivered.insert(id) {
                continue;
            }
            cx.record(Event::Delivered { id, src, qp, sequence });
            to_report.extend((!self.cold.known_failed.remove(&id)).then_some(trailer));
        }
        let response = if state.answer(&mut packet, is_urgent, cx.now, cx.fabric) {
            Some(packet)
        } else {
            cx.out.packet_pool.recycle(packet);
            None
        };
        ReceiveOutcome { response, delivered: to_report, is_out_of_order }
    }

    /// Returns whether `packet` is data of which [`Self::receive`] would keep nothing, because it is a
    /// probe or a duplicate or, under go-back-N, lies beyond a gap.
    pub fn would_discard(&self, packet: &Packet, cx: &Context<'_>) -> bool {
        let state = self.qps.get(&(packet.src, packet.qp));
        let skip_to = packet.ext.as_ref().map_or(Bytes::ZERO, |ext| ext.skip_to);
        let expected = state.map_or(Bytes::ZERO, |state| state.rcv_nxt).max(skip_to);
        let early = state.and_then(|state| state.reorder_buffer.as_ref());
        let is_unwanted = match cx.fabric.settings.nic.recovery {
            Recovery::GoBackN => packet.offset != expected,
            Recovery::SelectiveRepeat => {
                packet.offset < expected || early.is_some_and(|it| it.contains(packet.offset))
            }
        };
        packet.kind == Kind::Data && (is_unwanted || packet.probe().is_some())
    }

    /// Returns a CNP and the time at which it is due, for a packet that has shown congestion and
    /// has arrived on `port`. Returns `None` if the interval between CNPs allows none.
    pub fn make_cnp(
        &mut self,
        port: PortId,
        packet: &Packet,
        cx: &Context<'_>,
    ) -> Option<(Time, Box<Packet>)> {
        let timer = match cx.fabric.settings.nic.cnp_interval_scope {
            CnpScope::Qp => &mut self.qps.get_or_default((packet.src, packet.qp)).cnp_timer,
            CnpScope::Port => self.cold.port_cnp_timers.entry(port).or_default(),
        };
        let at = timer.schedule(cx.now, &cx.fabric.needs)?;
        Some((at, Box::new(reply(Kind::Cnp, packet, Bytes::ZERO, cx))))
    }

    /// Prefetches the state of the QP of a `data` packet into the CPU's cache.
    #[inline(always)]
    pub fn prefetch(&self, data: &Packet) {
        self.qps.prefetch((data.src, data.qp));
    }

    /// Does likewise for a packet of `qp` that is about to be handled.
    #[inline(always)]
    pub fn prefetch_soon(&self, qp: RemoteQp) {
        self.qps.prefetch_soon(qp);
    }

    /// Prefetches what the delivery of a message needs.
    #[inline(always)]
    pub fn prefetch_completion(&self) {
        crate::prefetch(&*self.cold);
    }

    /// Follows [`Self::prefetch`]. `step` 0 loads the QP's reorder buffer, and step 1 what that points to.
    #[inline(always)]
    pub fn prefetch_options(&self, data: &Packet, step: usize) {
        match self.qps.get(&(data.src, data.qp)).and_then(|it| it.reorder_buffer.as_deref()) {
            Some(buffer) if step == 0 => crate::prefetch(buffer),
            Some(buffer) => buffer.prefetch(),
            None => {}
        }
    }

    /// Returns the next offset expected from `qp`. Everything before it has arrived or was
    /// abandoned.
    pub fn rcv_nxt(&self, qp: RemoteQp) -> Bytes {
        self.qps.get(&qp).map_or(Bytes::ZERO, |state| state.rcv_nxt)
    }

    /// Iterates over the sender of each QP, with the bytes that have arrived on it in order. The QPs are in no particular order.
    pub fn arrived_by_qp(&self) -> impl Iterator<Item = (NodeId, Bytes)> {
        self.qps.iter().map(|((src, _), state)| (src, state.rcv_nxt))
    }

    /// Forgets every partly received message, as a crash does. Delivered messages are remembered,
    /// so that none is delivered twice.
    pub fn crash(&mut self) {
        self.cold.port_cnp_timers.clear();
        for state in self.qps.values_mut() {
            let ReceiveState { last_message_end, next_sequence, .. } = *state;
            *state = ReceiveState {
                rcv_nxt: last_message_end,
                last_message_end,
                next_sequence,
                ..ReceiveState::default()
            };
        }
    }

    /// Does as [`Self::accept_failure`] where NICs can restart. The report names no QP, and may be a repeat.
    pub fn note_failure(&mut self, id: MessageId) -> bool {
        !self.cold.delivered.contains(&id) && self.cold.known_failed.insert(id)
    }

    /// Handles a sender's report that it has given up on a message, and returns whether to announce
    /// the message as failed. A message whose ACKs alone were lost has been delivered, and has not
    /// failed.
    pub fn accept_failure(&mut self, trailer: &MessageTrailer, qp: RemoteQp) -> bool {
        let next = self.qps.get(&qp).map_or(0, |state| state.next_sequence);
        self.cold.skipped.as_ref().is_some_and(|skipped| skipped.contains(qp, trailer.sequence))
            || (trailer.sequence >= next && self.cold.known_failed.insert(trailer.id))
    }
}

impl ReceiveState {
    /// Returns whether `packet` is in order, and no other is waiting.
    #[inline(always)]
    fn is_next_and_alone(&self, packet: &Packet) -> bool {
        packet.offset == self.rcv_nxt
            && self.reorder_buffer.as_deref().is_none_or(|it| it.is_settled_at(self.rcv_nxt))
    }

    /// Goes on with [`Receiver::try_fast_path`] for a packet that is out of order, or that others wait for.
    #[inline(never)]
    fn try_reordering(
        &mut self,
        packet: &mut Packet,
        tx_port: &mut TxPort,
        now: Time,
        fabric: &Fabric,
    ) -> FastPath {
        let is_out_of_order = packet.offset > self.rcv_nxt;
        let has_trailers = self.reorder_buffer.as_deref().is_some_and(ReorderBuffer::has_trailers);
        if fabric.settings.nic.recovery == Recovery::GoBackN || (has_trailers && !is_out_of_order) {
            return FastPath::Declined;
        }
        if is_out_of_order {
            tx_port.count_out_of_order(packet.priority);
        }
        let is_urgent = self.place(packet, None, |_, _| unreachable!("no message can end"), fabric);
        if self.answer(packet, is_urgent, now, fabric) {
            FastPath::Acknowledged
        } else {
            FastPath::Coalesced
        }
    }

    /// Puts a packet in its place in the stream, and calls `complete` with the trailer and the end of each
    /// message that is then whole. Returns whether the order of arrival calls for an ACK at once.
    #[inline(always)]
    fn place(
        &mut self,
        packet: &Packet,
        trailer: Option<MessageTrailer>,
        mut complete: impl FnMut(MessageTrailer, Bytes),
        fabric: &Fabric,
    ) -> bool {
        let expected = self.rcv_nxt;
        // A duplicate shows that the sender has missed an ACK.
        let mut is_urgent = packet.offset < expected;
        if packet.offset == expected {
            self.rcv_nxt += span(packet, fabric);
            if let Some(trailer) = trailer {
                complete(trailer, self.rcv_nxt);
            }
        } else if packet.offset > expected {
            is_urgent = self.keep(packet, trailer, fabric);
        }
        if let Some(buffer) = &mut self.reorder_buffer {
            buffer.release(&mut self.rcv_nxt, complete);
            is_urgent |=
                expected < buffer.requested_up_to && buffer.requested_up_to <= self.rcv_nxt;
        }
        is_urgent
    }

    /// Turns a packet that has been [placed](Self::place) into its ACK, unless that may be left to a later
    /// packet. Returns whether it has.
    #[inline(always)]
    fn answer(&mut self, packet: &mut Packet, is_urgent: bool, now: Time, fabric: &Fabric) -> bool {
        let early = Some(packet.offset).filter(|&offset| offset > self.rcv_nxt);
        if !is_urgent && self.defer_ack(packet, now, fabric) {
            if let (Some(buffer), Some(early)) = (&mut self.reorder_buffer, early) {
                buffer.unreported.push(early);
            }
            return false;
        }
        self.acknowledge(packet, now, fabric);
        if let Some(buffer) = &mut self.reorder_buffer {
            buffer.unreported.retain(|&mut at| at > self.rcv_nxt);
            packet.report_early(early, &buffer.unreported, fabric.full_span());
            buffer.unreported.clear();
        }
        true
    }

    /// Under selective repeat, keeps a packet that arrived beyond a gap, and returns whether it
    /// must be acknowledged at once.
    #[inline(always)]
    fn keep(&mut self, packet: &Packet, trailer: Option<MessageTrailer>, fabric: &Fabric) -> bool {
        let buffer = self.reorder_buffer.get_or_insert_default();
        let end = packet.offset + span(packet, fabric);
        let is_duplicate = !buffer.insert(packet.offset, end, trailer);
        if packet.ack_request {
            buffer.requested_up_to = buffer.requested_up_to.max(end);
        }
        // On a single path a gap is a loss, of which the sender should hear at once.
        let is_loss = fabric.settings.has_one_path_per_qp();
        is_duplicate || is_loss || buffer.unreported.len() + 1 >= MAX_SELECTIVE_ACKS
    }

    /// Returns whether the ACK of a packet that has just been accepted may be left to a later
    /// packet, and if so counts it.
    ///
    /// Packets that have already left their sender may arrive so slowly, because of pauses, that its
    /// RTO would expire before the next one that asks for an ACK. So an ACK is not deferred if the
    /// last one is old.
    #[inline(always)]
    fn defer_ack(&mut self, packet: &Packet, now: Time, fabric: &Fabric) -> bool {
        let may_wait = !packet.ack_request
            && self.unacknowledged + 1 < fabric.ack_interval
            && now - self.acknowledged_at < fabric.max_ack_silence;
        self.unacknowledged += u16::from(may_wait);
        may_wait
    }

    /// Turns a data packet into an ACK, which also covers the packets whose ACKs were deferred.
    #[inline(always)]
    fn acknowledge(&mut self, packet: &mut Packet, now: Time, fabric: &Fabric) {
        turn_into_ack(packet, self.rcv_nxt, fabric);
        packet.coalesced = std::mem::take(&mut self.unacknowledged);
        self.acknowledged_at = now;
    }

    /// Turns a probe into its answer. A loss probe gets an ACK if everything that was sent before
    /// it has arrived, and otherwise a NAK. Any other probe always gets an ACK. Data is
    /// told that the receiver is not ready.
    #[cold]
    fn answer_without_accepting(&self, mut probe: Box<Packet>, cx: &Context<'_>) -> Box<Packet> {
        if probe.probe().is_none() {
            *probe = reply(Kind::Ack, &probe, self.rcv_nxt, cx);
            probe.ext.get_or_insert_default().probe = Some(QpProbe::NotReady);
        } else if probe.overtakes_data() {
            let (ext, priority) = (probe.ext.take(), probe.priority);
            *probe = Packet { ext, priority, ..reply(Kind::Ack, &probe, self.rcv_nxt, cx) };
        } else if matches!(probe.probe(), Some(QpProbe::Path | QpProbe::Rtt)) {
            let ext = probe.ext.take();
            *probe = Packet { ext, ..reply(Kind::Ack, &probe, self.rcv_nxt, cx) };
        } else if probe.offset > self.rcv_nxt {
            let ext = probe.ext.take();
            *probe = Packet { ext, ..reply(Kind::Nak, &probe, self.rcv_nxt, cx) };
        } else {
            turn_into_ack(&mut probe, self.rcv_nxt, cx.fabric);
        }
        probe
    }

    /// Under go-back-N, discards a packet that arrived beyond a gap, and returns a NAK if one is
    /// due. The first packet beyond a gap causes a NAK. So does a packet whose offset is no higher
    /// than the one before, because the sender has then gone back and lost the missing packet
    /// again.
    ///
    /// A packet that has been overtaken has a lower offset too, but shows no such thing. The sender
    /// would take its NAK for another failed try, and double its back-off.
    fn discard(&mut self, packet: &Packet, cx: &Context<'_>) -> Option<Box<Packet>> {
        let gap = self.reorder_buffer.get_or_insert_default();
        let sent_ns = cx.now.as_nanos().saturating_sub(packet.age(cx.now).as_nanos());
        if gap.last_discarded > self.rcv_nxt && sent_ns < gap.last_discarded_sent_ns {
            return None;
        }
        gap.last_discarded_sent_ns = sent_ns;
        let previous = std::mem::replace(&mut gap.last_discarded, packet.offset);
        let needs_nak = previous <= self.rcv_nxt || packet.offset <= previous;
        needs_nak.then(|| Box::new(reply(Kind::Nak, packet, self.rcv_nxt, cx)))
    }
}

fn ends_workload_message(data: &Packet) -> bool {
    data.ext.as_ref().and_then(|ext| ext.trailer.as_ref()).is_some_and(|it| is_of_workload(it.id))
}

/// Returns whether the message is not a work request.
fn is_of_workload(id: MessageId) -> bool {
    id.0 < MessageId::LIMIT || id.is_clear_to_send()
}

/// Returns how many bytes of its sender's send queue a data packet takes.
#[inline(always)]
fn span(data: &Packet, fabric: &Fabric) -> Bytes {
    // Neither term can exceed 64 KiB.
    Bytes((data.frame() - fabric.data_header).0 + fabric.stream_overhead().0)
}

/// Turns a data packet into its ACK in place, which saves an allocation. The ACK echoes the
/// packet's ECN mark, timestamp and INT.
#[inline(always)]
fn turn_into_ack(packet: &mut Packet, rcv_nxt: Bytes, fabric: &Fabric) {
    packet.kind = Kind::Ack;
    std::mem::swap(&mut packet.src, &mut packet.dst);
    packet.offset = rcv_nxt;
    packet.frame_bytes = fabric.ack_frame.0 as u16;
    packet.priority = fabric.settings.nic.ack_priority.unwrap_or(packet.priority);
    packet.ttl = Packet::INITIAL_TTL;
    if packet.ext.is_some() {
        std::hint::cold_path();
        packet.ext = packet.ext_of_reply();
    }
}

/// Turns a trimmed packet into its NACK. The receiver need not remember it: if it has the packet
/// already, the sender ignores the NACK or sends a duplicate, which is acknowledged and discarded.
pub(super) fn turn_into_nack(mut packet: Box<Packet>, cx: &Context<'_>) -> Box<Packet> {
    let ext = packet.ext.take();
    *packet = Packet { ext, ..reply(Kind::TrimNack, &packet, packet.offset, cx) };
    packet
}

/// Returns a reply of this `kind` to the sender of `data`.
#[inline(always)]
fn reply(kind: Kind, data: &Packet, offset: Bytes, cx: &Context<'_>) -> Packet {
    let settings = &cx.fabric.settings;
    let (frame, priority) = match kind {
        Kind::Cnp => (settings.packet.cnp, settings.nic.cnp_priority),
        _ => (cx.fabric.ack_frame, settings.nic.ack_priority.unwrap_or(data.priority)),
    };
    data.reply(kind, offset, frame, priority)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_state_of_a_qp_fills_one_cache_line_with_its_key() {
        assert_eq!(super::FlatMap::<super::RemoteQp, super::ReceiveState>::SLOT_BYTES, 64);
    }
}
