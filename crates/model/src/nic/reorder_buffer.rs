//! Selective repeat at the receiver: the packets of one QP that have arrived out of order.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::packet::MessageTrailer;
use crate::prefetch::{prefetch, prefetch_start};
use crate::units::Bytes;

/// So many of the packets with the highest offsets are searched one by one.
const NEWEST_PACKETS: usize = 12;

/// The packets that wait beyond a gap.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(super) struct ReorderBuffer {
    /// The offset of each waiting packet, in ascending order, with the offset at which it ends.
    packets: VecDeque<(Bytes, Bytes)>,
    /// The offsets of the packets that have arrived out of order, and that no ACK has reported yet.
    pub unreported: SmallVec<[Bytes; 3]>,
    /// The end of the furthest waiting packet that set AckReq. Its sender counts on another ACK
    /// when everything up to there has arrived.
    pub requested_up_to: Bytes,
    /// Under go-back-N, which keeps no packets, the offset of the one that was sent last of those that
    /// arrived beyond the gap.
    pub last_discarded: Bytes,
    /// When that packet was sent, in whole nanoseconds.
    pub last_discarded_sent_ns: u64,
    /// The trailers of the waiting packets that end a message, by offset.
    trailers: BTreeMap<Bytes, MessageTrailer>,
}

impl ReorderBuffer {
    /// Keeps a packet, and returns whether it was not here already.
    #[inline(always)]
    pub fn insert(&mut self, offset: Bytes, end: Bytes, trailer: Option<MessageTrailer>) -> bool {
        let found = self.search(offset);
        match found {
            Ok(index) => {
                self.packets[index].1 = end;
                self.trailers.remove(&offset);
            }
            Err(index) if index == self.packets.len() => self.packets.push_back((offset, end)),
            Err(index) => self.packets.insert(index, (offset, end)),
        }
        if let Some(trailer) = trailer {
            self.trailers.insert(offset, trailer);
        }
        found.is_err()
    }

    /// Returns whether the packet at `rcv_nxt` can be handled as if there were no buffer.
    #[inline(always)]
    pub fn is_settled_at(&self, rcv_nxt: Bytes) -> bool {
        self.packets.is_empty()
            && self.unreported.is_empty()
            && self.requested_up_to <= rcv_nxt
            && self.last_discarded == Bytes::ZERO
    }

    /// Returns whether a waiting packet ends a message.
    #[inline(always)]
    pub fn has_trailers(&self) -> bool {
        !self.trailers.is_empty()
    }

    pub fn contains(&self, offset: Bytes) -> bool {
        self.search(offset).is_ok()
    }

    /// Starts loading what the next packet needs into the CPU cache.
    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch_start(self.packets.as_slices().0);
        self.packets.back().map(prefetch);
    }

    /// Returns the index of the packet at `offset`, or else the index at which it belongs.
    #[inline(always)]
    fn search(&self, offset: Bytes) -> Result<usize, usize> {
        // A packet has seldom been overtaken by many, and the newest are in the cache.
        for (index, &(other, _)) in self.packets.iter().enumerate().rev().take(NEWEST_PACKETS) {
            if other <= offset {
                return if other == offset { Ok(index) } else { Err(index + 1) };
            }
        }
        if self.packets.front().is_none_or(|&(first, _)| offset < first) {
            return Err(0);
        }
        self.packets.binary_search_by_key(&offset, |&(offset, _)| offset)
    }

    /// Advances `rcv_nxt` over the waiting packets that are now in order, and calls `complete` with
    /// the trailer and the end offset of each message that they complete. Packets below `rcv_nxt` are
    /// discarded, because their sender has abandoned them.
    #[inline(always)]
    pub fn release(
        &mut self,
        rcv_nxt: &mut Bytes,
        mut complete: impl FnMut(MessageTrailer, Bytes),
    ) {
        while let Some((offset, end)) = self.packets.pop_front_if(|first| first.0 <= *rcv_nxt) {
            let trailer =
                if self.trailers.is_empty() { None } else { self.trailers.remove(&offset) };
            if offset == *rcv_nxt {
                *rcv_nxt = end;
                if let Some(trailer) = trailer {
                    complete(trailer, end);
                }
            }
        }
    }
}
