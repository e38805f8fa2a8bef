//! Selective repeat at the receiver: the packets of one QP that have arrived out of order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::packet::MessageTrailer;
use crate::units::Bytes;

/// Maps the offset of each waiting packet to its end offset, and to its trailer if it is the last
/// packet of a message.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ReorderBuffer(BTreeMap<Bytes, (Bytes, Option<MessageTrailer>)>);

impl ReorderBuffer {
    pub fn insert(&mut self, offset: Bytes, end: Bytes, trailer: Option<MessageTrailer>) {
        self.0.insert(offset, (end, trailer));
    }

    /// Advances `rcv_nxt` over the waiting packets that are now in order, and adds the messages
    /// that they complete to `completed`, each with its end offset. Packets below `rcv_nxt` are
    /// discarded, because their sender has abandoned them.
    pub fn release(&mut self, rcv_nxt: &mut Bytes, completed: &mut Vec<(MessageTrailer, Bytes)>) {
        while let Some(first) = self.0.first_entry().filter(|first| first.key() <= rcv_nxt) {
            let (offset, (end, trailer)) = first.remove_entry();
            if offset == *rcv_nxt {
                *rcv_nxt = end;
                completed.extend(trailer.map(|trailer| (trailer, end)));
            }
        }
    }
}
