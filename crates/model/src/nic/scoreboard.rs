//! Selective repeat at the sender: which packets beyond `snd_una` are in flight, have arrived or
//! are lost. This is the equivalent of TCP's SACK scoreboard.
//!
//! A selective ACK is only a hint. After an RTO the QP clears its scoreboard and goes back to
//! `snd_una`, so a receiver is free to discard packets that it has acknowledged selectively.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::loss_detector::LossDetector;
use crate::fabric::Fabric;
use crate::ids::Priority;
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::prefetch::{prefetch, prefetch_start};
use crate::round_trips::UnloadedPaths;
use crate::units::{Bytes, Duration, Time};

const PREFETCHED_PACKETS: usize = 16;

/// The state of one QP's packets that have been sent and not cumulatively acknowledged.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
pub(super) struct Scoreboard {
    /// The packets beyond the cumulative ACK, sorted by offset.
    packets: VecDeque<SentPacket>,
    /// The offset of the last of `packets`.
    newest_offset: Bytes,
    /// First copies are sent in the order of `packets`. None before this index is still in flight.
    first_copies_from: usize,
    /// The resent copies in flight, oldest first. One that has arrived or was trimmed is removed only
    /// when it reaches the front.
    resends: VecDeque<Resend>,
    /// When the oldest packet in flight was sent, or [`Time::NEVER`] if that is not known. It saves
    /// sending a look at the packets.
    oldest_sent_at: Time,
    /// The offsets of the packets that count as lost and have not been resent yet.
    lost: BTreeSet<Bytes>,
    /// The bytes of the packets that are not known to have arrived or to be lost.
    in_flight: Bytes,
    /// Whether the next packet is a tail loss probe, which may be sent even if the congestion
    /// window is full.
    is_probing: bool,
    /// Whether the receiver is holding back its ACK, so that silence is no sign of loss.
    is_ack_deferred: bool,
    detector: LossDetector,
    /// The bytes of the stream that a full packet takes.
    full_span: Bytes,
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
            resends: VecDeque::new(),
            oldest_sent_at: Time::NEVER,
            lost: BTreeSet::new(),
            in_flight: Bytes::ZERO,
            is_probing: false,
            is_ack_deferred: false,
            detector: LossDetector::new(priority, paths, fabric),
            full_span: fabric.full_span(),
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

    /// Returns what [`Self::set_ack_deferred`] was last told.
    pub fn is_ack_deferred(&self) -> bool {
        self.is_ack_deferred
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
    pub fn take_lost(&mut self) -> Option<Bytes> {
        if self.lost.is_empty() { None } else { self.lost.pop_first() }
    }

    pub fn on_sent(&mut self, now: Time, offset: Bytes, span: Bytes) {
        if self.packets.is_empty() || self.newest_offset < offset {
            let (sent_at, span) = (now, span.0 as u32);
            self.packets.push_back(SentPacket {
                offset,
                sent_at,
                span,
                has_arrived: false,
                is_resent: false,
            });
            self.newest_offset = offset;
        } else if let Some(index) = self.index_of(offset) {
            self.packets[index].sent_at = now;
            self.packets[index].is_resent = true;
            self.resends.push_back(Resend { sent_at: now, offset, follows: self.newest_offset });
            self.oldest_sent_at = Time::NEVER;
        }
        self.in_flight += span;
        self.is_probing = false;
        self.detector.on_sent(now);
    }

    /// Notes an ACK, which says that the receiver has everything before `acked`, and also the
    /// packets at the offsets `early`. Returns how many bytes it acknowledges for the first time.
    pub fn on_ack(
        &mut self,
        now: Time,
        rtt: Duration,
        acked: Bytes,
        early: impl IntoIterator<Item = Bytes>,
    ) -> Bytes {
        self.detector.on_ack(now, rtt);
        self.is_probing = false;
        let mut newly_acked = self.acknowledge(acked);
        for offset in early {
            let Some(index) = self.index_of(offset) else { continue };
            newly_acked += self.count_arrival(self.packets[index]);
            self.packets[index].has_arrived = true;
        }
        newly_acked
    }

    /// Notes that the receiver has everything before `acked`, and returns how many of those bytes
    /// were not known to have arrived.
    pub fn acknowledge(&mut self, acked: Bytes) -> Bytes {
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
    pub fn on_trim(&mut self, now: Time, offset: Bytes, stamp: u32) -> Option<TrimmedPacket> {
        let index = self.index_of(offset)?;
        let packet = &mut self.packets[index];
        let sent_at = packet.sent_at;
        let is_stale = packet.is_trimmed() || sent_at.as_nanos() as u32 != stamp;
        if is_stale || packet.has_arrived || !self.lost.insert(offset) {
            return None;
        }
        packet.sent_at = Time::NEVER;
        self.oldest_sent_at = Time::NEVER;
        self.in_flight -= packet.span();
        self.detector.on_nack(now);
        let is_first_in_round_trip = self.detector.on_loss(sent_at, now);
        Some(TrimmedPacket { span: packet.span(), is_first_in_round_trip })
    }

    /// Returns whether the oldest unacknowledged packet was trimmed and has not been resent yet.
    pub fn is_oldest_trimmed(&self) -> bool {
        self.packets.front().is_some_and(|it| it.is_trimmed() && !it.has_arrived)
    }

    /// Marks overdue packets as lost, and picks a tail loss probe if one is due. Returns whether the
    /// scheme should be told of a loss, and when to call this again if no packet or ACK comes first.
    #[inline(always)]
    pub fn find_losses(&mut self, now: Time, fabric: &Fabric) -> (bool, Time) {
        match self.detector.reorder_window(fabric) {
            Some(window) => self.find_losses_beyond(window, now, fabric),
            None => (false, Time::NEVER),
        }
    }

    #[inline(never)]
    fn find_losses_beyond(&mut self, window: Duration, now: Time, fabric: &Fabric) -> (bool, Time) {
        let mut starts_round = false;
        while let Some(sent_at) = self.oldest_sent_at() {
            let lost_at = self.detector.lost_at(sent_at, window, fabric);
            let probe_at = self.probe_at(window);
            if lost_at.min(probe_at) > now {
                return (starts_round, lost_at.min(probe_at));
            }
            std::hint::cold_path();
            if lost_at <= now {
                starts_round |= self.detector.on_loss(sent_at, now);
            } else {
                self.detector.on_probe();
                self.is_probing = true;
            }
            self.lose_oldest();
        }
        (starts_round, Time::NEVER)
    }

    /// Marks the packets in flight that were sent by `time` as lost, and returns whether there were any.
    pub fn lose_sent_by(&mut self, time: Time) -> bool {
        let before = self.in_flight;
        while self.oldest_sent_at().is_some_and(|at| at <= time) {
            self.lose_oldest();
        }
        self.in_flight < before
    }

    /// Marks the oldest packet in flight as lost.
    fn lose_oldest(&mut self) {
        let packet = self.oldest_in_flight().expect("a packet is in flight");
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
        self.detector.expects_loss()
    }

    /// Returns when the next tail loss probe is due.
    #[inline(always)]
    fn probe_at(&self, window: Duration) -> Time {
        let may_probe = !self.is_probing && !self.is_ack_deferred;
        if may_probe { self.detector.probe_at(window) } else { Time::NEVER }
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

    /// Starts loading the oldest packets, which the next ACK will need, into the CPU cache.
    #[inline(always)]
    pub fn prefetch_oldest(&self) {
        let (oldest, _) = self.packets.as_slices();
        prefetch(&oldest[..oldest.len().min(PREFETCHED_PACKETS)]);
    }

    /// Starts loading the place for the next packet into the CPU cache.
    #[inline(always)]
    pub fn prefetch_newest(&self) {
        let (older, newer) = self.packets.as_slices();
        let newest = if newer.is_empty() { older } else { newer };
        prefetch_start(&newest[newest.len()..]);
    }

    /// Notes that no packet is in flight.
    fn clear_flight(&mut self) {
        self.first_copies_from = self.packets.len();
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
    fn count_arrival(&mut self, packet: SentPacket) -> Bytes {
        if packet.has_arrived {
            return Bytes::ZERO;
        }
        if packet.sent_at == self.oldest_sent_at {
            self.oldest_sent_at = Time::NEVER;
        }
        if self.lost.is_empty() || !self.lost.remove(&packet.offset) {
            self.in_flight -= packet.span();
        }
        packet.span()
    }

    /// Returns when the oldest packet in flight was sent.
    #[inline(always)]
    fn oldest_sent_at(&mut self) -> Option<Time> {
        if self.oldest_sent_at == Time::NEVER {
            self.oldest_sent_at = self.oldest_in_flight()?.sent_at;
        }
        Some(self.oldest_sent_at)
    }

    /// Returns the oldest packet in flight, which is then the first of the first copies or of `resends`.
    fn oldest_in_flight(&mut self) -> Option<SentPacket> {
        let is_over = |it: &&SentPacket| it.has_arrived || it.is_resent || it.is_trimmed();
        self.first_copies_from +=
            self.packets.range(self.first_copies_from..).take_while(is_over).count();
        let first_copy = self.packets.get(self.first_copies_from).copied();
        while let Some(&Resend { sent_at, offset, follows }) = self.resends.front()
            && first_copy.is_none_or(|it| follows < it.offset)
        {
            match self.index_of(offset).map(|index| self.packets[index]) {
                Some(it) if it.is_resent && !it.has_arrived && it.sent_at == sent_at => {
                    return Some(it);
                }
                _ => _ = self.resends.pop_front(),
            }
        }
        first_copy
    }

    fn index_of(&self, offset: Bytes) -> Option<usize> {
        // Only the last packet of a message is not full, so the index is nearly known.
        let distance = offset.0.checked_sub(self.packets.front()?.offset.0)?;
        let guess = distance.div_ceil(self.full_span.0) as usize;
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
        (0..5).for_each(|number| scoreboard.on_sent(time(number), SPAN * number, SPAN));
        let starts_round = |scoreboard: &mut Scoreboard, number: u64, left: u64| {
            let rtt = Duration::from_micros(10);
            let early = Some(SPAN * number);
            assert_eq!(scoreboard.on_ack(time(left + 10), rtt, Bytes::ZERO, early), SPAN);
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
            scoreboard.on_sent(time(at), offset, SPAN);
        }
        assert!(starts_round(&mut scoreboard, 2, 21));
    }
}
