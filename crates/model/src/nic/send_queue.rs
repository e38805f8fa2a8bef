//! A connection's messages laid end to end, and how far through them the sender is.
//!
//! Places in the stream are counted in the bytes that windows count. They stand in for RoCE's
//! packet sequence numbers: a message is always cut into the same packets.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::ids::MessageId;
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::packet::MessageTrailer;
use crate::units::{Bytes, Time};
use crate::verbs::WorkRequest;
use crate::workload::{Message, ReadyMessage, Subscribers};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct SendQueue {
    /// The messages that are not yet acknowledged.
    wqes: VecDeque<Wqe>,
    /// Which of them holds `next`; their number if all have been sent.
    cursor: usize,
    /// Where the oldest of them begins.
    head_offset: Bytes,
    snd_una: Bytes,
    snd_nxt: Bytes,
    /// The furthest that `next` has been.
    snd_max: Bytes,
    tail_offset: Bytes,
    /// Everything before this has been given up, and the receiver should not wait for it.
    abandoned_until: Bytes,
    next_sequence: u64,
}

/// A message on a connection.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Wqe {
    pub message: Message,
    pub subscribers: Subscribers,
    pub posted_at: Time,
    pub sequence: u64,
    /// The request that an application posted, or `None` for a message of the workload.
    pub work_request: Option<Box<WorkRequest>>,
    has_backed_off: bool,
    end_offset: Bytes,
}

/// One packet's worth of the stream.
pub(super) struct Segment {
    pub offset: Bytes,
    pub payload: Bytes,
    /// What it takes of the stream.
    pub span: Bytes,
    pub is_resent: bool,
    /// If it ends a message.
    pub trailer: Option<MessageTrailer>,
    /// If the receiver may still be waiting for something that was given up.
    pub skip_to: Option<Bytes>,
}

impl Wqe {
    pub fn trailer(&self) -> MessageTrailer {
        MessageTrailer {
            id: self.message.id,
            sequence: self.sequence,
            subscribers: self.subscribers.clone(),
        }
    }
}

impl SendQueue {
    pub fn post(
        &mut self,
        ready: ReadyMessage,
        work_request: Option<Box<WorkRequest>>,
        posted_at: Time,
        fabric: &Fabric,
    ) {
        let ReadyMessage { message, subscribers, .. } = ready;
        self.tail_offset += fabric.stream_span(message.bytes);

        if self.wqes.capacity() == 0 {
            // Most of a flow file's connections never have two messages at once.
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
    }

    /// Starts loading the oldest message into the cache. It is usually the only one.
    pub fn prefetch(&self) {
        self.wqes.front().map(|oldest| &oldest.end_offset).map(crate::prefetch);
    }

    /// Marks the messages that have not yet seen a back-off, and returns their ids. They are always
    /// the newest ones.
    pub fn mark_backed_off(&mut self) -> impl Iterator<Item = MessageId> {
        let unmarked = self.wqes.iter().rev().take_while(|it| !it.has_backed_off).count();
        self.wqes.range_mut(self.wqes.len() - unmarked..).map(|wqe| {
            wqe.has_backed_off = true;
            wqe.message.id
        })
    }

    pub fn oldest(&self) -> Option<&Wqe> {
        self.wqes.front()
    }

    pub fn is_empty(&self) -> bool {
        self.wqes.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        self.snd_nxt < self.tail_offset
    }

    /// Whether anything has been sent, at any time, that is not acknowledged.
    pub fn awaits_ack(&self) -> bool {
        self.snd_una < self.snd_max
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

    pub fn in_flight(&self) -> Bytes {
        self.snd_nxt - self.snd_una
    }

    /// Cuts off the next packet. There must be something unsent.
    #[inline(always)]
    pub fn take_segment(&mut self, fabric: &Fabric) -> Segment {
        let segment = self.segment_at(&self.wqes[self.cursor], self.snd_nxt, fabric);
        self.snd_nxt += segment.span;
        self.cursor += usize::from(segment.trailer.is_some());
        self.snd_max = self.snd_max.max(self.snd_nxt);
        segment
    }

    /// The packet at `offset` once more. It must not have been acknowledged.
    pub fn resend_segment(&self, offset: Bytes, fabric: &Fabric) -> Segment {
        let index = self.wqes.partition_point(|wqe| wqe.end_offset <= offset);
        self.segment_at(&self.wqes[index], offset, fabric)
    }

    /// Where the oldest message begins that is not wholly acknowledged.
    pub fn head_offset(&self) -> Bytes {
        self.head_offset
    }

    /// The message that holds `offset`, and how far into it that is.
    pub fn locate(&self, offset: Bytes) -> (&Wqe, Bytes) {
        let index = self.wqes.partition_point(|wqe| wqe.end_offset <= offset);
        let head_offset =
            index.checked_sub(1).map_or(self.head_offset, |before| self.wqes[before].end_offset);
        (&self.wqes[index], offset - head_offset)
    }

    #[inline(always)]
    fn segment_at(&self, wqe: &Wqe, offset: Bytes, fabric: &Fabric) -> Segment {
        let overhead = fabric.stream_overhead();
        let span = (wqe.end_offset - offset).min(fabric.settings.packet.payload + overhead);
        let trailer = (offset + span == wqe.end_offset).then(|| wqe.trailer());
        let is_resent = offset < self.snd_max;
        let skip_to = (self.abandoned_until == self.snd_una).then_some(self.abandoned_until);
        let skip_to = skip_to.filter(|&offset| offset > Bytes::ZERO);
        Segment { offset, payload: span - overhead, span, is_resent, trailer, skip_to }
    }

    /// Notes that the receiver has everything before `offset`, and returns how much of it is news.
    pub fn acknowledge(&mut self, offset: Bytes, fabric: &Fabric) -> Bytes {
        let newly_acked = offset.saturating_sub(self.snd_una);
        self.snd_una += newly_acked;
        if self.snd_nxt < self.snd_una {
            self.go_back(fabric);
        }
        newly_acked
    }

    /// Removes the oldest message if all of it has been acknowledged.
    pub fn take_acked(&mut self) -> Option<Wqe> {
        let wqe = self.wqes.pop_front_if(|oldest| oldest.end_offset <= self.snd_una)?;
        self.cursor -= 1;
        self.head_offset = wqe.end_offset;
        Some(wqe)
    }

    /// Sends again from the first byte that is not acknowledged.
    #[cold]
    pub fn go_back(&mut self, fabric: &Fabric) {
        // Only a forged ACK is beyond what was sent, or in the middle of a packet.
        self.snd_una = self.snd_una.min(self.snd_max);
        self.cursor = self.wqes.partition_point(|wqe| wqe.end_offset <= self.snd_una);
        if self.cursor < self.wqes.len() {
            let into = self.locate(self.snd_una).1;
            self.snd_una -=
                into - into.rounded_down(fabric.settings.packet.payload + fabric.stream_overhead());
        }
        self.snd_nxt = self.snd_una;
    }

    /// Takes back the ACKs beyond `offset`, because one end has crashed and forgotten that data.
    /// Those for whole messages stand.
    pub fn forget_acks_beyond(&mut self, offset: Bytes) {
        self.snd_una = self.snd_una.min(offset).max(self.head_offset);
    }

    /// Gives up the oldest message. Those behind it stay, so none is ever sent under two numbers.
    pub fn abandon_oldest(&mut self, fabric: &Fabric) -> Option<Wqe> {
        self.abandoned_until = self.wqes.front()?.end_offset;
        self.snd_max = self.snd_max.max(self.abandoned_until);
        self.acknowledge(self.abandoned_until, fabric);
        self.go_back(fabric);
        self.take_acked()
    }

    /// Checks that its offsets are in order, and that they agree with its messages.
    #[inline]
    pub fn check_invariants(&self, depth: CheckDepth) -> Checked {
        let Self { head_offset, snd_una, snd_nxt, snd_max, tail_offset, .. } = *self;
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
                    && ends().filter(|&end_offset| end_offset <= snd_nxt).count() == self.cursor,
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
