//! The send queue of a QP: its unfinished messages, and how far they have been sent and
//! acknowledged.
//!
//! The messages are laid end to end in one byte stream, and a packet is identified by its offset in
//! that stream. Offsets take the place of RoCE's packet sequence numbers (PSNs), which works
//! because a message is always cut into the same packets. They count the same bytes as congestion
//! windows do, so they include each packet's headers if `nic.window_counts` says so.
//!
//! The offsets have TCP's names, and `head_offset <= snd_una <= snd_nxt <= snd_max <= tail_offset`
//! always holds.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::ids::MessageId;
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::packet::MessageTrailer;
use crate::prefetch::{prefetch, prefetch_beyond};
use crate::units::{Bytes, Time};
use crate::verbs::WorkRequest;
use crate::workload::{Message, ReadyMessage, Subscribers};

/// The unfinished messages of one QP, and its offsets in them.
///
/// A packet in the middle of a message needs only the fields from `oldest_end` on, and one of a burst only the last.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct SendQueue {
    /// The messages that are not yet fully acknowledged, oldest first.
    wqes: VecDeque<Wqe>,
    /// The index in `wqes` of the message that contains `snd_nxt`, or the length of `wqes` if
    /// everything has been sent.
    cursor: u32,
    /// The offset at which the oldest message in `wqes` begins.
    head_offset: Bytes,
    /// The offset at which the newest message ends.
    tail_offset: Bytes,
    /// The sequence number that the next message will get.
    next_sequence: u64,
    /// The offset at which the oldest message ends. It saves most ACKs a look at that message.
    oldest_end: Bytes,
    /// The end of the last message that was abandoned. The receiver must not wait for anything
    /// before it.
    abandoned_until: Bytes,
    /// The offset at which the message at `cursor` ends, or `tail_offset` if everything has been sent.
    cursor_end: Bytes,
    /// The highest value that `snd_nxt` has gone back from. A packet below it is a retransmission.
    went_back_from: Bytes,
    /// The first offset that has not been acknowledged.
    snd_una: Bytes,
    /// The offset of the next packet to send. Go-back-N moves it back to `snd_una`.
    snd_nxt: Bytes,
}

/// A work queue entry (WQE): one message in a send queue.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Wqe {
    pub message: Message,
    /// The other hosts that wait for this message to be delivered.
    pub subscribers: Subscribers,
    pub posted_at: Time,
    /// The position of the message among all those of its QP, from 0.
    pub sequence: u64,
    /// The request that an application posted, or `None` for a message of the workload.
    pub work_request: Option<Box<WorkRequest>>,
    /// Whether it has been recorded that congestion control slowed this message down.
    has_backed_off: bool,
    end_offset: Bytes,
}

/// The part of a message that one packet carries.
pub(super) struct Segment {
    pub offset: Bytes,
    pub payload: Bytes,
    /// How many bytes of the stream the packet takes: its payload, and its headers if offsets count
    /// them.
    pub span: Bytes,
    pub is_resent: bool,
    /// Whether this is the last packet of its message.
    pub is_last: bool,
}

impl Segment {
    /// Returns the packet at `offset`, in a message that ends at `message_end`.
    #[inline(always)]
    fn at(offset: Bytes, message_end: Bytes, is_resent: bool, fabric: &Fabric) -> Self {
        let rest = message_end - offset;
        let span = rest.min(fabric.full_span());
        let payload = span - fabric.stream_overhead();
        Self { offset, payload, span, is_resent, is_last: span == rest }
    }
}

impl Wqe {
    /// Returns what the receiver needs to know in order to deliver this message.
    pub fn trailer(&self) -> MessageTrailer {
        MessageTrailer {
            id: self.message.id,
            sequence: self.sequence,
            subscribers: self.subscribers.clone(),
        }
    }
}

impl SendQueue {
    /// Where the fields begin that a packet of a burst needs.
    #[cfg(test)]
    pub const BURST_OFFSET: usize = std::mem::offset_of!(Self, snd_nxt);

    pub fn post(
        &mut self,
        ready: ReadyMessage,
        work_request: Option<Box<WorkRequest>>,
        posted_at: Time,
        fabric: &Fabric,
    ) {
        let ReadyMessage { message, subscribers, .. } = ready;
        self.tail_offset += fabric.stream_span(message.bytes);

        if self.wqes.is_empty() {
            self.oldest_end = self.tail_offset;
            // This returns to the start of the ring buffer, so that fewer cache lines are used.
            self.wqes.clear();
            // With a flow file, most QPs never hold two messages at once, so do not allocate room
            // for more.
            self.wqes.reserve_exact(1);
        }
        self.wqes.push_back(Wqe {
            message,
            subscribers,
            posted_at,
            sequence: self.next_sequence,
            work_request,
            has_backed_off: false,
            end_offset: self.tail_offset,
        });
        self.next_sequence += 1;
        if self.cursor as usize + 1 == self.wqes.len() {
            self.cursor_end = self.tail_offset;
        }
    }

    /// Marks as backed off the messages that are not marked yet, and returns their ids. Each call
    /// marks all messages, so the unmarked ones are always the newest.
    pub fn mark_backed_off(&mut self) -> impl Iterator<Item = MessageId> {
        let unmarked = self.wqes.iter().rev().take_while(|it| !it.has_backed_off).count();
        self.wqes.range_mut(self.wqes.len() - unmarked..).map(|wqe| {
            wqe.has_backed_off = true;
            wqe.message.id
        })
    }

    /// Makes the newest message stand for the rest of one of so many `bytes`, which another engine
    /// `posted_at` an earlier time.
    pub fn backdate_newest(&mut self, bytes: Bytes, posted_at: Time) {
        let newest = self.wqes.back_mut().expect("a message has been posted");
        newest.message.bytes = bytes;
        newest.posted_at = posted_at;
    }

    /// Returns each message, oldest first, with the offset at which it ends.
    pub fn with_end_offsets(&self) -> impl Iterator<Item = (&Wqe, Bytes)> {
        self.wqes.iter().map(|wqe| (wqe, wqe.end_offset))
    }

    /// Returns how many messages have been posted.
    pub fn posted(&self) -> u64 {
        self.next_sequence
    }

    pub fn oldest(&self) -> Option<&Wqe> {
        self.wqes.front()
    }

    pub fn is_empty(&self) -> bool {
        self.wqes.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        self.snd_nxt < self.cursor_end
    }

    /// Returns whether any packet has been sent and is not acknowledged. Unlike
    /// [`Self::in_flight`], this still counts the packets that were sent before the QP went back.
    pub fn awaits_ack(&self) -> bool {
        self.snd_una < self.snd_max()
    }

    /// Returns the highest value that `snd_nxt` has had.
    #[inline(always)]
    fn snd_max(&self) -> Bytes {
        self.snd_nxt.max(self.went_back_from)
    }

    pub fn snd_una(&self) -> Bytes {
        self.snd_una
    }

    pub fn snd_nxt(&self) -> Bytes {
        self.snd_nxt
    }

    pub fn tail_offset(&self) -> Bytes {
        self.tail_offset
    }

    /// Returns the bytes between `snd_una` and `snd_nxt`.
    #[inline(always)]
    pub fn in_flight(&self) -> Bytes {
        self.snd_nxt - self.snd_una
    }

    /// Returns the packet at `snd_nxt`, and advances `snd_nxt`. [`Self::has_unsent`] must be true.
    #[inline(always)]
    pub fn take_segment(&mut self, fabric: &Fabric) -> Segment {
        let is_resent = self.snd_nxt < self.went_back_from;
        let segment = Segment::at(self.snd_nxt, self.cursor_end, is_resent, fabric);
        self.snd_nxt += segment.span;
        if segment.is_last {
            std::hint::cold_path();
            self.move_cursor(self.cursor as usize + 1);
        }
        segment
    }

    /// Returns within how many bytes from `snd_nxt` the packets that start are ordinary: new, full, not the last
    /// of their message, and with nothing for the receiver to skip.
    #[inline(always)]
    pub fn ordinary_bytes(&self, fabric: &Fabric) -> Bytes {
        let is_ordinary = self.snd_nxt >= self.went_back_from && self.skip_to() == Bytes::ZERO;
        let end = self.cursor_end.saturating_sub(fabric.full_span());
        if is_ordinary { end.saturating_sub(self.snd_nxt) } else { Bytes::ZERO }
    }

    /// Does as [`Self::take_segment`] for an ordinary packet, which takes `span` bytes, and returns its offset.
    #[inline(always)]
    pub fn take_ordinary_packet(&mut self, span: Bytes) -> Bytes {
        let offset = self.snd_nxt;
        // The packet ends within its message, so this cannot overflow.
        self.snd_nxt.0 += span.0;
        offset
    }

    /// Starts loading the two oldest messages into the CPU cache.
    #[inline(never)]
    pub fn prefetch_oldest(&self) {
        self.wqes.iter().take(2).for_each(prefetch);
    }

    /// Starts loading the message that is being sent, and the next or its place, into the CPU cache.
    #[inline(never)]
    pub fn prefetch_messages(&self) {
        let cursor = self.cursor as usize;
        self.wqes.get(cursor).map(prefetch);
        match (self.wqes.get(cursor + 1), self.wqes.as_slices()) {
            (Some(next), _) => prefetch(next),
            (None, (newest, []) | (_, newest)) if self.wqes.capacity() > 0 => {
                prefetch_beyond(newest, 0)
            }
            _ => {}
        }
    }

    #[inline(never)]
    fn move_cursor(&mut self, index: usize) {
        self.cursor = index.try_into().expect("no memory holds 2³² messages");
        self.cursor_end = self.wqes.get(index).map_or(self.tail_offset, |wqe| wqe.end_offset);
    }

    /// Returns the offset at which the receiver should continue, if it may still be waiting for an
    /// abandoned message. Otherwise returns zero.
    #[inline(always)]
    pub fn skip_to(&self) -> Bytes {
        if self.abandoned_until == self.snd_una { self.abandoned_until } else { Bytes::ZERO }
    }

    /// Returns the packet at `offset` again, for selective repeat. That packet must not have been
    /// acknowledged.
    pub fn resend_segment(&self, offset: Bytes, fabric: &Fabric) -> Segment {
        Segment::at(offset, self.locate(offset).0.end_offset, offset < self.snd_max(), fabric)
    }

    /// Returns the trailer of the message that ends at `end_offset`.
    pub fn trailer_at(&self, end_offset: Bytes) -> MessageTrailer {
        // It is the message just before the cursor, unless its last packet is resent selectively.
        let latest = self.wqes.get((self.cursor as usize).wrapping_sub(1));
        let wqe = latest.filter(|wqe| wqe.end_offset == end_offset);
        wqe.unwrap_or_else(|| self.locate(end_offset - Bytes(1)).0).trailer()
    }

    /// Returns the offset at which the oldest unfinished message begins.
    pub fn head_offset(&self) -> Bytes {
        self.head_offset
    }

    /// Returns the message that contains `offset`, and how far into that message the offset lies.
    pub fn locate(&self, offset: Bytes) -> (&Wqe, Bytes) {
        let index = self.wqes.partition_point(|wqe| wqe.end_offset <= offset);
        let message_start =
            index.checked_sub(1).map_or(self.head_offset, |before| self.wqes[before].end_offset);
        (&self.wqes[index], offset - message_start)
    }

    /// Advances `snd_una` to the `offset` of a cumulative ACK, and returns how far it moved.
    #[inline(always)]
    pub fn acknowledge(&mut self, offset: Bytes, fabric: &Fabric) -> Bytes {
        let newly_acked = offset.saturating_sub(self.snd_una);
        self.snd_una = self.snd_una.max(offset);
        if self.snd_nxt < self.snd_una {
            self.go_back(fabric);
        }
        newly_acked
    }

    /// Returns false if [`Self::take_acked`] is sure to find nothing.
    #[inline(always)]
    pub fn may_have_acked_a_message(&self) -> bool {
        self.snd_una >= self.oldest_end
    }

    /// Removes and returns the oldest message, if all of it has been acknowledged.
    pub fn take_acked(&mut self) -> Option<Wqe> {
        let wqe = self.wqes.pop_front_if(|oldest| oldest.end_offset <= self.snd_una)?;
        self.cursor -= 1;
        self.head_offset = wqe.end_offset;
        // The message at the cursor need not be read, because its end is known.
        self.oldest_end = if self.cursor == 0 { self.cursor_end } else { self.wqes[0].end_offset };
        Some(wqe)
    }

    /// Moves `snd_nxt` to `snd_una`, so that everything unacknowledged is sent again.
    #[cold]
    pub fn go_back(&mut self, fabric: &Fabric) {
        // A forged ACK can lie beyond what was sent, or in the middle of a packet. Move `snd_una`
        // back to the start of a packet that was sent, so that messages are still cut in the same
        // places.
        self.went_back_from = self.snd_max();
        self.snd_una = self.snd_una.min(self.went_back_from);
        self.move_cursor(self.wqes.partition_point(|wqe| wqe.end_offset <= self.snd_una));
        if (self.cursor as usize) < self.wqes.len() {
            let into_message = self.locate(self.snd_una).1;
            self.snd_una -= into_message
                - into_message
                    .rounded_down(fabric.settings.packet.payload + fabric.stream_overhead());
        }
        self.snd_nxt = self.snd_una;
    }

    /// Moves `snd_una` back to `offset`, because one end has crashed and lost the data beyond it.
    /// Messages that have already completed stay completed.
    pub fn forget_acks_beyond(&mut self, offset: Bytes) {
        self.snd_una = self.snd_una.min(offset).max(self.head_offset);
    }

    /// Gives up the oldest message, and returns it. Later messages keep their offsets and sequence
    /// numbers, so that no message is ever sent under two different numbers.
    pub fn abandon_oldest(&mut self, fabric: &Fabric) -> Option<Wqe> {
        self.abandoned_until = self.wqes.front()?.end_offset;
        self.went_back_from = self.went_back_from.max(self.abandoned_until);
        self.acknowledge(self.abandoned_until, fabric);
        self.go_back(fabric);
        self.take_acked()
    }

    /// Checks that the offsets are in order, and that they agree with the messages in the queue.
    #[inline]
    pub fn check_invariants(&self, depth: CheckDepth) -> Checked {
        let Self { head_offset, snd_una, snd_nxt, tail_offset, .. } = *self;
        let snd_max = self.snd_max();
        invariant!(
            [head_offset, snd_una, snd_nxt, snd_max, tail_offset].is_sorted()
                && self.wqes.is_empty() == (head_offset == tail_offset),
            "has offsets out of order: its {} messages take {}..{}, of which it has sent up to {}, \
             will send {} next, and has ACKs up to {}",
            self.wqes.len(),
            head_offset.0,
            tail_offset.0,
            snd_max.0,
            snd_nxt.0,
            snd_una.0
        );
        if depth == CheckDepth::Full {
            let ends = || self.wqes.iter().map(|wqe| wqe.end_offset);
            invariant!(
                [head_offset]
                    .into_iter()
                    .chain(ends())
                    .is_sorted_by(|before, after| before < after)
                    && ends().next_back().unwrap_or(head_offset) == tail_offset
                    && ends().filter(|&end_offset| end_offset <= snd_nxt).count()
                        == self.cursor as usize
                    && ends().nth(self.cursor as usize).unwrap_or(tail_offset) == self.cursor_end,
                "has offsets that are not those of its messages"
            );
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn corrupt_bytes_in_flight(&mut self) {
        self.snd_una = self.snd_nxt + Bytes(1);
    }

    pub fn into_wqes(self) -> impl Iterator<Item = Wqe> {
        self.wqes.into_iter()
    }
}
