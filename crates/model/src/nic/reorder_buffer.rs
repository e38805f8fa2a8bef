//! Selective repeat at the receiver: the packets of one QP that have arrived out of order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::packet::MessageTrailer;
use crate::units::Bytes;

/// The packets that wait beyond a gap.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ReorderBuffer {
    /// Maps the offset of each waiting packet to its end offset, and to its trailer if it is the
    /// last packet of a message.
    packets: BTreeMap<Bytes, (Bytes, Option<MessageTrailer>)>,
    /// The offsets of the packets that have arrived out of order, and that no ACK has reported yet.
    pub unreported: Vec<Bytes>,
    /// The end of the furthest waiting packet that set AckReq. Its sender counts on another ACK
    /// when everything up to there has arrived.
    pub requested_up_to: Bytes,
    /// Under go-back-N, which keeps no packets, the offset of the last one that arrived beyond the gap.
    pub last_discarded: Bytes,
}

impl ReorderBuffer {
    /// Keeps a packet, and returns whether it was not here already.
    pub fn insert(&mut self, offset: Bytes, end: Bytes, trailer: Option<MessageTrailer>) -> bool {
        self.packets.insert(offset, (end, trailer)).is_none()
    }

    pub fn contains(&self, offset: Bytes) -> bool {
        self.packets.contains_key(&offset)
    }

    /// Advances `rcv_nxt` over the waiting packets that are now in order, and adds the messages
    /// that they complete to `completed`, each with its end offset. Packets below `rcv_nxt` are
    /// discarded, because their sender has abandoned them.
    pub fn release(
        &mut self,
        rcv_nxt: &mut Bytes,
        completed: &mut impl Extend<(MessageTrailer, Bytes)>,
    ) {
        while let Some(first) = self.packets.first_entry().filter(|first| first.key() <= rcv_nxt) {
            let (offset, (end, trailer)) = first.remove_entry();
            if offset == *rcv_nxt {
                *rcv_nxt = end;
                completed.extend(trailer.map(|trailer| (trailer, end)));
            }
        }
    }
}
