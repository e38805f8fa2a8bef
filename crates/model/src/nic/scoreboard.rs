//! Selective repeat at the sender: which packets beyond `snd_una` are in flight, have arrived or
//! are lost. This is the equivalent of TCP's SACK scoreboard.
//!
//! A selective ACK is only a hint. After an RTO the QP clears its scoreboard and goes back to
//! `snd_una`, so a receiver is free to discard packets that it has acknowledged selectively.

use std::collections::{BTreeSet, VecDeque};
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use super::loss_detector::LossDetector;
use crate::fabric::Fabric;
use crate::ids::Priority;
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::prefetch::{prefetch, prefetch_beyond, prefetch_lines};
use crate::round_trips::UnloadedPaths;
use crate::units::{Bytes, Duration, Time};

/// The state of one QP's packets that have been sent and not cumulatively acknowledged.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(super) struct Scoreboard {
    /// The packets beyond the cumulative ACK, sorted by offset.
    packets: VecDeque<SentPacket>,
    /// The offset of the last of `packets`.
    newest_offset: Bytes,
    /// When the oldest packet in flight was sent, or [`Time::NEVER`] if that is not known. It saves
    /// sending a look at the packets.
    oldest_sent_at: Time,
    /// The bytes of the packets that are not known to have arrived or to be lost.
    in_flight: Bytes,
    /// First copies are sent in the order of `packets`. None before this index is still in flight.
    first_copies_from: u32,
    /// How far the packet that was last reported selectively lay beyond the first, which is only a hint for prefetching.
    #[serde(skip)]
    last_early: u16,
    /// Whether the next packet is a tail loss probe, which may be sent even if the congestion
    /// window is full.
    is_probing: bool,
    /// Whether the receiver is holding back its ACK, so that silence is no sign of loss.
    is_ack_deferred: bool,
    /// The offsets of the packets that count as lost and have not been resent yet.
    lost: BTreeSet<Bytes>,
    detector: Option<LossDetector>,
    /// The resent copies in flight, oldest first. One that has arrived or was trimmed is removed only
    /// when it reaches the front.
    resends: VecDeque<Resend>,
    /// When the scheme was last told of a loss. Losses of packets sent before this belong to the
    /// same congestion event, and are not reported again.
    reported_until: Time,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct SentPacket {
    offset: Bytes,
    /// When the copy of this packet that is in flight was sent, or [`Time::NEVER`] if that copy was trimmed.
    sent_at: Time,
    span: u32,
    has_arrived: bool,
    is_resent: bool,
}

impl SentPacket {
    fn span(&self) -> Bytes {
        Bytes(self.span.into())
    }

    fn is_trimmed(&self) -> bool {
        self.sent_at == Time::NEVER
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Resend {
    sent_at: Time,
    offset: Bytes,
    /// The offset of the last first copy that was sent before it.
    follows: Bytes,
}

/// A packet that the scoreboard has taken out of flight, because a switch trimmed it.
pub(super) struct TrimmedPacket {
    pub span: Bytes,
    /// Whether this is the first loss or trim of its round trip.
    pub is_first_in_round_trip: bool,
}

impl Scoreboard {
    pub fn new(priority: Priority, paths: UnloadedPaths, fabric: &Fabric) -> Self {
        Self {
            packets: VecDeque::new(),
            newest_offset: Bytes::ZERO,
            first_copies_from: 0,
            last_early: 0,
            resends: VecDeque::new(),
            oldest_sent_at: Time::NEVER,
            lost: BTreeSet::new(),
            in_flight: Bytes::ZERO,
            is_probing: false,
            is_ack_deferred: false,
            detector: LossDetector::new(priority, paths, fabric),
            reported_until: Time::ZERO,
        }
    }

    /// Returns the bytes that count against the congestion window: those not known to have arrived
    /// or to be lost. It is zero while a tail loss probe is due, so that the window cannot block
    /// the probe.
    pub fn in_flight(&self) -> Bytes {
        if self.is_probing { Bytes::ZERO } else { self.in_flight }
    }

    /// Returns the bytes that are not known to have arrived or to be lost.
    pub fn unresolved(&self) -> Bytes {
        self.in_flight
    }

    /// Notes whether the receiver is holding back its ACK. No tail loss probe is due while it is.
    pub fn set_ack_deferred(&mut self, is_deferred: bool) {
        self.is_ack_deferred = is_deferred;
    }

    /// Returns whether the next packet is a tail loss probe.
    pub fn is_probing(&self) -> bool {
        self.is_probing
    }

    pub fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    /// Returns how many packets wait to be resent.
    pub fn lost_packets(&self) -> usize {
        self.lost.len()
    }

    /// Returns the offset of the first lost packet, which the caller must now resend.
    #[inline(always)]
    pub fn take_lost(&mut self) -> Option<Bytes> {
        if self.lost.is_empty() { None } else { self.lost.pop_first() }
    }

    /// Notes that the packet at `offset`, which takes `span` bytes of the stream, has been sent.
    pub fn on_sent(&mut self, now: Time, offset: Bytes, span: Bytes, fabric: &Fabric) {
        self.is_probing = false;
        if self.newest_offset < offset || self.packets.is_empty() {
            return self.on_first_sent(now, offset, span);
        }
        if let Some(index) = self.index_of(offset, fabric.full_span()) {
            self.packets[index].sent_at = now;
            self.packets[index].is_resent = true;
            self.resends.push_back(Resend { sent_at: now, offset, follows: self.newest_offset });
            self.oldest_sent_at = Time::NEVER;
        }
        self.count_departure(now, span);
    }

    /// Does as [`Self::on_sent`], for a packet that lies beyond all others and is no tail loss probe.
    #[inline(always)]
    pub fn on_first_sent(&mut self, now: Time, offset: Bytes, span: Bytes) {
        debug_assert!(!self.is_probing && self.packets.back().is_none_or(|it| it.offset < offset));
        let (has_arrived, is_resent) = (false, false);
        self.packets.push_back(SentPacket {
            offset,
            sent_at: now,
            span: span.0 as u32,
            has_arrived,
            is_resent,
        });
        self.newest_offset = offset;
        self.count_departure(now, span);
    }

    #[inline(always)]
    fn count_departure(&mut self, now: Time, span: Bytes) {
        self.in_flight += span;
        if let Some(detector) = &mut self.detector {
            detector.on_sent(now);
        }
    }

    /// Notes an ACK, which says that the receiver has everything before `acked`. Returns how many of those bytes
    /// it acknowledges for the first time.
    #[inline(always)]
    pub fn on_ack(&mut self, now: Time, rtt: Duration, acked: Bytes) -> Bytes {
        if let Some(detector) = &mut self.detector {
            detector.on_ack(now, rtt);
        }
        self.is_probing = false;
        self.acknowledge(acked)
    }

    /// Notes that the last ACK reports the packet at `offset` selectively, and returns how many bytes that
    /// acknowledges for the first time. A full packet takes `full_span` bytes.
    #[inline(never)]
    pub fn on_early(&mut self, offset: Bytes, full_span: Bytes) -> Bytes {
        let Some(index) = self.index_of(offset, full_span) else { return Bytes::ZERO };
        self.last_early = index as u16;
        let packet = &mut self.packets[index];
        let before = *packet;
        packet.has_arrived = true;
        self.count_arrival(before)
    }

    /// Notes that the receiver has everything before `acked`, and returns how many of those bytes
    /// were not known to have arrived.
    #[inline(always)]
    pub fn acknowledge(&mut self, acked: Bytes) -> Bytes {
        if !self.lost.is_empty() {
            return self.acknowledge_among_losses(acked);
        }
        // Which packets have arrived already is unpredictable, so this loop does not branch on it.
        let (mut newly_acked, mut count, mut has_oldest) = (0, 0, false);
        while let Some(packet) = self.packets.pop_front_if(|packet| packet.offset < acked) {
            newly_acked += u64::from(select_unpredictable(packet.has_arrived, 0, packet.span));
            has_oldest |= !packet.has_arrived & (packet.sent_at == self.oldest_sent_at);
            count += 1;
        }
        self.first_copies_from = self.first_copies_from.saturating_sub(count);
        self.oldest_sent_at = select_unpredictable(has_oldest, Time::NEVER, self.oldest_sent_at);
        self.in_flight -= Bytes(newly_acked);
        Bytes(newly_acked)
    }

    #[inline(never)]
    fn acknowledge_among_losses(&mut self, acked: Bytes) -> Bytes {
        let mut newly_acked = Bytes::ZERO;
        while let Some(packet) = self.packets.pop_front_if(|packet| packet.offset < acked) {
            self.first_copies_from = self.first_copies_from.saturating_sub(1);
            newly_acked += self.count_arrival(packet);
        }
        newly_acked
    }

    /// Notes a NACK for the packet at `offset`, which had this timestamp, and marks that packet as
    /// lost. Returns `None` if the NACK is stale, because the packet has since arrived, been resent
    /// or been counted as lost.
    ///
    /// A trimmed packet overtakes data, so unlike an ACK its NACK says nothing about the packets
    /// that were sent before it.
    pub fn on_trim(
        &mut self,
        now: Time,
        offset: Bytes,
        stamp: u32,
        fabric: &Fabric,
    ) -> Option<TrimmedPacket> {
        let index = self.index_of(offset, fabric.full_span())?;
        let packet = &mut self.packets[index];
        let sent_at = packet.sent_at;
        let is_stale = packet.is_trimmed() || sent_at.as_nanos() as u32 != stamp;
        if is_stale || packet.has_arrived || !self.lost.insert(offset) {
            return None;
        }
        packet.sent_at = Time::NEVER;
        let span = packet.span();
        self.oldest_sent_at = Time::NEVER;
        self.in_flight -= span;
        if let Some(detector) = &mut self.detector {
            detector.on_nack(now);
        }
        let is_first_in_round_trip = self.on_loss(sent_at, now);
        Some(TrimmedPacket { span, is_first_in_round_trip })
    }

    /// Returns whether the oldest unacknowledged packet was trimmed and has not been resent yet.
    pub fn is_oldest_trimmed(&self) -> bool {
        self.packets.front().is_some_and(|it| it.is_trimmed() && !it.has_arrived)
    }

    /// Marks overdue packets as lost, and picks a tail loss probe if one is due. Returns whether the
    /// scheme should be told of a loss, and when to call this again if no packet or ACK comes first.
    #[inline(always)]
    pub fn find_losses(&mut self, now: Time, fabric: &Fabric) -> (bool, Time) {
        match self.next_deadline(fabric) {
            deadline if deadline > now => (false, deadline),
            _ => self.take_out_overdue(now, fabric),
        }
    }

    /// Returns when [`Self::find_losses`] will next have something to do, if no packet or ACK comes first.
    #[inline(always)]
    pub fn next_deadline(&mut self, fabric: &Fabric) -> Time {
        self.deadlines(fabric).map_or(Time::NEVER, |(_, lost_at, probe_at)| lost_at.min(probe_at))
    }

    /// Returns when the oldest packet in flight was sent, when it will count as lost, and when a tail loss probe
    /// is due. Returns `None` if there is no such packet, or no detector.
    #[inline(always)]
    fn deadlines(&mut self, fabric: &Fabric) -> Option<(Time, Time, Time)> {
        self.detector.as_ref()?;
        let sent_at = self.oldest_sent_at(fabric)?;
        let detector = self.detector.as_ref()?;
        let may_probe = !self.is_probing & !self.is_ack_deferred;
        let probe_at = select_unpredictable(may_probe, detector.probe_at(), Time::NEVER);
        Some((sent_at, detector.lost_at(sent_at, fabric), probe_at))
    }

    #[cold]
    fn take_out_overdue(&mut self, now: Time, fabric: &Fabric) -> (bool, Time) {
        let mut starts_round = false;
        while let Some((sent_at, lost_at, probe_at)) = self.deadlines(fabric) {
            if lost_at.min(probe_at) > now {
                return (starts_round, lost_at.min(probe_at));
            }
            if lost_at <= now {
                starts_round |= self.on_loss(sent_at, now);
            } else {
                self.detector.iter_mut().for_each(LossDetector::on_probe);
                self.is_probing = true;
            }
            self.lose_oldest(fabric);
        }
        (starts_round, Time::NEVER)
    }

    /// Notes that the packet sent at `sent_at` is lost, and returns whether to tell the scheme. A
    /// scheme is told of at most one loss in each round trip, as it is under go-back-N.
    fn on_loss(&mut self, sent_at: Time, now: Time) -> bool {
        let starts_round = sent_at >= self.reported_until;
        if starts_round {
            self.reported_until = now;
        }
        starts_round
    }

    /// Marks the packets in flight that were sent by `time` as lost, and returns whether there were any.
    pub fn lose_sent_by(&mut self, time: Time, fabric: &Fabric) -> bool {
        let before = self.in_flight;
        while self.oldest_sent_at(fabric).is_some_and(|at| at <= time) {
            self.lose_oldest(fabric);
        }
        self.in_flight < before
    }

    /// Marks the oldest packet in flight as lost.
    fn lose_oldest(&mut self, fabric: &Fabric) {
        let packet = self.oldest_in_flight(fabric).expect("a packet is in flight");
        if packet.is_resent {
            self.resends.pop_front();
        } else {
            self.first_copies_from += 1;
        }
        self.oldest_sent_at = Time::NEVER;
        self.in_flight -= packet.span();
        self.lost.insert(packet.offset);
    }

    /// See [`LossDetector::expects_loss`].
    pub fn expects_loss(&self) -> bool {
        self.detector.as_ref().is_some_and(LossDetector::expects_loss)
    }

    /// Counts every packet in flight as lost after an RTO, but remembers those that have arrived. Does
    /// nothing and returns false if none has, or if the oldest one had: the cumulative ACK would have
    /// passed that, so the receiver has restarted and lost what it reported.
    pub fn lose_all_in_flight(&mut self) -> bool {
        if self.packets.iter().position(|it| it.has_arrived).is_none_or(|index| index == 0) {
            return false;
        }
        self.lost.extend(self.packets.iter().filter(|it| !it.has_arrived).map(|it| it.offset));
        self.clear_flight();
        true
    }

    /// Forgets all packets, because the QP is going back to `snd_una`.
    pub fn reset(&mut self) {
        self.packets.clear();
        self.lost.clear();
        self.clear_flight();
    }

    /// Starts loading what every packet needs of the scoreboard into the CPU cache.
    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch_lines(self, 0..3);
    }

    /// Starts loading the place for the next packets into the CPU cache.
    #[inline(always)]
    pub fn prefetch_newest(&self) {
        let (older, newer) = self.packets.as_slices();
        let newest = if newer.is_empty() { older } else { newer };
        prefetch_beyond(newest, 0);
        prefetch_beyond(newest, 2);
    }

    /// Starts loading the oldest packets, which the next ACKs will need, into the CPU cache.
    #[inline(always)]
    pub fn prefetch_oldest(&self) {
        for index in [0, 2, 4, 7, 9, self.first_copies_from as usize + 2] {
            self.packets.get(index).map(|packet| &packet.offset).map(prefetch);
        }
        if self.last_early > 9 {
            for index in (usize::from(self.last_early) - 2..).step_by(2).take(6) {
                self.packets.get(index).map(|packet| &packet.offset).map(prefetch);
            }
        }
    }

    /// Notes that no packet is in flight.
    fn clear_flight(&mut self) {
        self.first_copies_from = self.packets.len() as u32;
        self.resends.clear();
        self.oldest_sent_at = Time::NEVER;
        self.in_flight = Bytes::ZERO;
        self.is_probing = false;
    }

    /// Checks the count of bytes in flight. `unacknowledged` is the distance from `snd_una` to
    /// `snd_nxt`.
    pub fn check_invariants(&self, unacknowledged: Bytes, depth: CheckDepth) -> Checked {
        invariant!(
            self.in_flight <= unacknowledged,
            "counts {} B in flight, but only {} B are unacknowledged",
            self.in_flight.0,
            unacknowledged.0
        );
        if depth == CheckDepth::Full {
            let is_in_flight =
                |it: &&SentPacket| !it.has_arrived && !self.lost.contains(&it.offset);
            let spans: Bytes = self.packets.iter().filter(is_in_flight).map(|it| it.span()).sum();
            invariant!(
                self.in_flight == spans,
                "counts {} B in flight, but its packets in flight take {} B",
                self.in_flight.0,
                spans.0
            );
            let is_forgotten = |it: &SentPacket| it.is_trimmed() && is_in_flight(&it);
            invariant!(
                !self.packets.iter().any(is_forgotten),
                "has a packet that was trimmed, and is not waiting to be resent"
            );
        }
        Ok(())
    }

    /// Takes an acknowledged packet out of the packets in flight or lost. Returns its size, or zero
    /// if it had been acknowledged before.
    #[inline(always)]
    fn count_arrival(&mut self, packet: SentPacket) -> Bytes {
        if packet.has_arrived {
            return Bytes::ZERO;
        }
        let is_oldest = packet.sent_at == self.oldest_sent_at;
        self.oldest_sent_at = select_unpredictable(is_oldest, Time::NEVER, self.oldest_sent_at);
        if self.lost.is_empty() || !self.lost.remove(&packet.offset) {
            self.in_flight -= packet.span();
        }
        packet.span()
    }

    /// Returns when the oldest packet in flight was sent.
    #[inline(always)]
    fn oldest_sent_at(&mut self, fabric: &Fabric) -> Option<Time> {
        if self.oldest_sent_at == Time::NEVER {
            self.oldest_sent_at = self.oldest_in_flight(fabric)?.sent_at;
        }
        Some(self.oldest_sent_at)
    }

    /// Returns the oldest packet in flight, which is then the first of the first copies or of `resends`.
    #[inline(never)]
    fn oldest_in_flight(&mut self, fabric: &Fabric) -> Option<SentPacket> {
        let is_over = |it: &SentPacket| it.has_arrived | it.is_resent | it.is_trimmed();
        let first_copy = loop {
            match self.packets.get(self.first_copies_from as usize) {
                Some(packet) if is_over(packet) => self.first_copies_from += 1,
                first => break first.copied(),
            }
        };
        while let Some(&Resend { sent_at, offset, follows }) = self.resends.front()
            && first_copy.is_none_or(|it| follows < it.offset)
        {
            match self.index_of(offset, fabric.full_span()).map(|index| self.packets[index]) {
                Some(it) if it.is_resent && !it.has_arrived && it.sent_at == sent_at => {
                    return Some(it);
                }
                _ => _ = self.resends.pop_front(),
            }
        }
        first_copy
    }

    #[inline(always)]
    fn index_of(&self, offset: Bytes, full_span: Bytes) -> Option<usize> {
        // Only the last packet of a message is not full, so the index is nearly known.
        let distance = offset.0.checked_sub(self.packets.front()?.offset.0)?;
        let guess = distance.div_ceil(full_span.0) as usize;
        let is_at = |&index: &usize| self.packets.get(index).is_some_and(|it| it.offset == offset);
        let search = || self.packets.binary_search_by_key(&offset, |packet| packet.offset).ok();
        (guess..guess + 2).find(is_at).or_else(search)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node_tests::harness::{NodeHarness, SPAN, time};

    #[test]
    fn a_window_counts_only_what_may_be_on_its_way_and_a_scheme_hears_of_one_loss_a_round() {
        let fabric = NodeHarness::host(&[], |_| {}).fabric;
        let paths = UnloadedPaths { base_rtt: fabric.base_rtt, has_link_loss: false };
        let mut scoreboard = Scoreboard::new(Priority::ROCE, paths, &fabric);
        (0..5).for_each(|number| scoreboard.on_sent(time(number), SPAN * number, SPAN, &fabric));
        let starts_round = |scoreboard: &mut Scoreboard, number: u64, left: u64| {
            let rtt = Duration::from_micros(10);
            assert_eq!(scoreboard.on_ack(time(left + 10), rtt, Bytes::ZERO), Bytes::ZERO);
            assert_eq!(scoreboard.on_early(SPAN * number, SPAN), SPAN);
            scoreboard.find_losses(time(left + 10), &fabric).0
        };
        assert!(starts_round(&mut scoreboard, 1, 1));
        assert_eq!(scoreboard.in_flight(), SPAN * 3);
        assert!(!starts_round(&mut scoreboard, 3, 3));
        assert_eq!(scoreboard.in_flight(), SPAN);
        assert_eq!(scoreboard.check_invariants(SPAN * 5, CheckDepth::Full), Ok(()));
        let corrupt = Scoreboard { in_flight: SPAN * 2, ..scoreboard.clone() };
        assert!(corrupt.check_invariants(SPAN * 5, CheckDepth::Full).is_err());
        assert!(corrupt.check_invariants(SPAN, CheckDepth::Counters).is_err());

        // The retransmissions are sent after the scheme was told of the loss, so losing the first
        // of them is a new loss.
        for at in [20, 21] {
            let offset = scoreboard.take_lost().unwrap();
            scoreboard.on_sent(time(at), offset, SPAN, &fabric);
        }
        assert!(starts_round(&mut scoreboard, 2, 21));
    }
}
