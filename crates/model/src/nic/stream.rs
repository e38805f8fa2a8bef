//! A connection's messages laid end to end, and how far through them the sender is.
//!
//! Places in the stream are counted in the bytes that windows count. They stand in for RoCE's
//! packet sequence numbers: a message is always cut into the same packets.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::ids::MessageId;
use crate::invariants::{CheckDepth, Checked, invariant};
use crate::packet::Envelope;
use crate::units::{Bytes, Time};
use crate::workload::{Message, Watchers};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Stream {
    /// The messages that are not yet acknowledged.
    posted: VecDeque<Posted>,
    /// Which of them holds `next`; their number if all have been sent.
    cursor: usize,
    /// Where the oldest of them begins.
    begin: Bytes,
    acked: Bytes,
    next: Bytes,
    /// The furthest that `next` has been.
    furthest: Bytes,
    end: Bytes,
    /// Everything before this has been given up, and the receiver should not wait for it.
    abandoned: Bytes,
    next_sequence: u64,
}

/// A message on a connection.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Posted {
    pub message: Message,
    pub watchers: Watchers,
    pub start: Time,
    pub sequence: u64,
    has_backed_off: bool,
    ends_at: Bytes,
}

/// One packet's worth of the stream.
pub(super) struct Segment {
    pub offset: Bytes,
    pub payload: Bytes,
    /// What it takes of the stream.
    pub span: Bytes,
    pub is_resent: bool,
    /// If it ends a message.
    pub envelope: Option<Envelope>,
    /// If the receiver may still be waiting for something that was given up.
    pub skip_to: Option<Bytes>,
}

impl Posted {
    pub fn envelope(&self) -> Envelope {
        Envelope { id: self.message.id, sequence: self.sequence, watchers: self.watchers.clone() }
    }
}

impl Stream {
    pub fn post(&mut self, message: Message, watchers: Watchers, start: Time, fabric: &Fabric) {
        self.end += fabric.stream_span(message.bytes);
        let (sequence, ends_at, has_backed_off) = (self.next_sequence, self.end, false);
        if self.posted.capacity() == 0 {
            // Most of a flow file's connections never have two messages at once.
            self.posted.reserve_exact(1);
        }
        self.posted.push_back(Posted {
            message,
            watchers,
            start,
            sequence,
            has_backed_off,
            ends_at,
        });
        self.next_sequence += 1;
    }

    /// Starts loading the oldest message into the cache. It is usually the only one.
    pub fn warm(&self) {
        self.posted.front().map(|oldest| &oldest.ends_at).map(crate::prefetch);
    }

    /// Marks the messages that have not yet seen a back-off, and returns their ids. They are always
    /// the newest ones.
    pub fn mark_backed_off(&mut self) -> impl Iterator<Item = MessageId> {
        let unmarked = self.posted.iter().rev().take_while(|it| !it.has_backed_off).count();
        self.posted.range_mut(self.posted.len() - unmarked..).map(|posted| {
            posted.has_backed_off = true;
            posted.message.id
        })
    }

    pub fn oldest(&mut self) -> Option<&mut Posted> {
        self.posted.front_mut()
    }

    pub fn is_empty(&self) -> bool {
        self.posted.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        self.next < self.end
    }

    /// Whether anything has been sent, at any time, that is not acknowledged.
    pub fn awaits_ack(&self) -> bool {
        self.acked < self.furthest
    }

    pub fn acked(&self) -> Bytes {
        self.acked
    }

    pub fn sent(&self) -> Bytes {
        self.next
    }

    pub fn end(&self) -> Bytes {
        self.end
    }

    pub fn in_flight(&self) -> Bytes {
        self.next - self.acked
    }

    /// Cuts off the next packet. There must be something unsent.
    #[inline(always)]
    pub fn take_segment(&mut self, fabric: &Fabric) -> Segment {
        let segment = self.cut(&self.posted[self.cursor], self.next, fabric);
        self.next += segment.span;
        self.cursor += usize::from(segment.envelope.is_some());
        self.furthest = self.furthest.max(self.next);
        segment
    }

    /// The packet at `offset` once more. It must not have been acknowledged.
    pub fn repeat_segment(&self, offset: Bytes, fabric: &Fabric) -> Segment {
        let place = self.posted.partition_point(|posted| posted.ends_at <= offset);
        self.cut(&self.posted[place], offset, fabric)
    }

    /// Where the oldest message begins that is not wholly acknowledged.
    pub fn begin(&self) -> Bytes {
        self.begin
    }

    /// The message that holds `offset`, and how far into it that is.
    pub fn locate(&self, offset: Bytes) -> (&Posted, Bytes) {
        let place = self.posted.partition_point(|posted| posted.ends_at <= offset);
        let begin = place.checked_sub(1).map_or(self.begin, |before| self.posted[before].ends_at);
        (&self.posted[place], offset - begin)
    }

    #[inline(always)]
    fn cut(&self, posted: &Posted, offset: Bytes, fabric: &Fabric) -> Segment {
        let overhead = fabric.stream_overhead();
        let span = (posted.ends_at - offset).min(fabric.settings.packet.payload + overhead);
        let envelope = (offset + span == posted.ends_at).then(|| posted.envelope());
        let is_resent = offset < self.furthest;
        let skip_to = (self.abandoned == self.acked).then_some(self.abandoned);
        let skip_to = skip_to.filter(|&place| place > Bytes::ZERO);
        Segment { offset, payload: span - overhead, span, is_resent, envelope, skip_to }
    }

    /// Notes that the receiver has everything before `offset`, and returns how much of it is news.
    pub fn acknowledge(&mut self, offset: Bytes, fabric: &Fabric) -> Bytes {
        let news = offset.saturating_sub(self.acked);
        self.acked += news;
        if self.next < self.acked {
            self.go_back(fabric);
        }
        news
    }

    /// Removes the oldest message if all of it has been acknowledged.
    pub fn take_acked(&mut self) -> Option<Posted> {
        let posted = self.posted.pop_front_if(|oldest| oldest.ends_at <= self.acked)?;
        self.cursor -= 1;
        self.begin = posted.ends_at;
        Some(posted)
    }

    /// Sends again from the first byte that is not acknowledged.
    #[cold]
    pub fn go_back(&mut self, fabric: &Fabric) {
        // Only a forged ACK is beyond what was sent, or in the middle of a packet.
        self.acked = self.acked.min(self.furthest);
        self.cursor = self.posted.partition_point(|posted| posted.ends_at <= self.acked);
        if self.cursor < self.posted.len() {
            let into = self.locate(self.acked).1;
            self.acked -=
                into - into.rounded_down(fabric.settings.packet.payload + fabric.stream_overhead());
        }
        self.next = self.acked;
    }

    /// Takes back the ACKs beyond `offset`, because one end has crashed and forgotten that data.
    /// Those for whole messages stand.
    pub fn forget_acks_beyond(&mut self, offset: Bytes) {
        self.acked = self.acked.min(offset).max(self.begin);
    }

    /// Gives up the oldest message. Those behind it stay, so none is ever sent under two numbers.
    pub fn abandon_oldest(&mut self, fabric: &Fabric) -> Option<Posted> {
        self.abandoned = self.posted.front()?.ends_at;
        self.furthest = self.furthest.max(self.abandoned);
        self.acknowledge(self.abandoned, fabric);
        self.go_back(fabric);
        self.take_acked()
    }

    /// Checks that its offsets are in order, and that they agree with its messages.
    #[inline]
    pub fn check_invariants(&self, depth: CheckDepth) -> Checked {
        let Self { begin, acked, next, furthest, end, .. } = *self;
        invariant!(
            [begin, acked, next, furthest, end].is_sorted()
                && self.posted.is_empty() == (begin == end),
            "has offsets out of order: its {} messages take {}..{}, of which it has sent up to {}, \
             will send {} next, and has ACKs up to {}",
            self.posted.len(),
            begin.0,
            end.0,
            furthest.0,
            next.0,
            acked.0
        );
        if depth == CheckDepth::Full {
            let ends = || self.posted.iter().map(|posted| posted.ends_at);
            invariant!(
                [begin].into_iter().chain(ends()).is_sorted_by(|before, after| before < after)
                    && ends().next_back().unwrap_or(begin) == end
                    && ends().filter(|&ends_at| ends_at <= next).count() == self.cursor,
                "has offsets that are not those of its messages"
            );
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn corrupt_bytes_in_flight(&mut self) {
        self.acked = self.next + Bytes(1);
    }

    pub fn into_posted(self) -> impl Iterator<Item = Posted> {
        self.posted.into_iter()
    }
}
