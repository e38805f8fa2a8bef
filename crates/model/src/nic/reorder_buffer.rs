//! Selective repeat at the receiver: the packets of a connection that came ahead of their turn.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::packet::MessageTrailer;
use crate::units::Bytes;

/// By offset: where each packet ends, and its trailer if it ends a message.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ReorderBuffer(BTreeMap<Bytes, (Bytes, Option<MessageTrailer>)>);

impl ReorderBuffer {
    pub fn insert(&mut self, offset: Bytes, end: Bytes, trailer: Option<MessageTrailer>) {
        self.0.insert(offset, (end, trailer));
    }

    /// Moves `expected` over the packets whose turn has come, and adds the messages that they
    /// complete to `completed`, with where each ends. Packets before `expected` were given up.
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
