//! Reassembles the payloads of work requests from the fragments that packets carry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::receiver::RemoteQp;
use crate::context::Context;
use crate::units::Time;
use crate::verbs::Fragment;

/// The fragments of the messages that a NIC has begun to receive and has not yet delivered.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Reassembler {
    /// The key is the sender's QP and the message's sequence number on that QP.
    messages: BTreeMap<(RemoteQp, u64), PartialMessage>,
    /// When to look next for messages whose remaining fragments will never arrive.
    next_sweep_at: Time,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct PartialMessage {
    /// The fragments that have arrived, by their position in the message.
    fragments: BTreeMap<u64, Vec<u8>>,
    /// How many fragments the whole message has.
    count: u64,
    last_arrival_at: Time,
}

impl Reassembler {
    /// Stores a fragment that has arrived from `qp`.
    pub fn insert(&mut self, qp: RemoteQp, fragment: Fragment, cx: &Context<'_>) {
        // The rest of a message never arrives if its sender has died or given up. To bound the
        // memory, discard messages of which nothing has arrived for longer than a sender retries.
        if cx.now >= self.next_sweep_at {
            let timeout = cx.fabric.settings.nic.give_up_after * 2;
            self.messages.retain(|_, message| cx.now - message.last_arrival_at < timeout);
            self.next_sweep_at = cx.now + timeout;
        }
        let message = self.messages.entry((qp, fragment.sequence)).or_default();
        message.count = fragment.count;
        message.last_arrival_at = cx.now;
        message.fragments.insert(fragment.index, fragment.bytes);
    }

    /// Removes the fragments of a message that has just been delivered, and returns its payload.
    /// Returns `None` if the message has no payload, or if some of its fragments were discarded.
    pub fn take(&mut self, qp: RemoteQp, sequence: u64) -> Option<Vec<u8>> {
        let message = self.messages.remove(&(qp, sequence))?;
        let is_complete = message.fragments.len() as u64 == message.count;
        is_complete.then(|| message.fragments.into_values().collect::<Vec<_>>().concat())
    }
}
