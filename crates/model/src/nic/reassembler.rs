//! Reassembles the payloads of work requests from the fragments that packets carry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::flat_map::RemoteQp;
use crate::context::Context;
use crate::units::Time;
use crate::verbs::Fragment;

/// The fragments of the messages that a NIC has begun to receive and has not yet delivered.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Reassembler {
    qps: BTreeMap<RemoteQp, PartialMessages>,
    /// When to look next for messages whose remaining fragments will never arrive.
    next_sweep_at: Time,
}

/// What has arrived of one QP's undelivered messages.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct PartialMessages {
    by_sequence: BTreeMap<u64, PartialMessage>,
    /// When the QP's latest fragment or keepalive arrived.
    heard_at: Time,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct PartialMessage {
    /// The fragments that have arrived, by their position in the message.
    fragments: BTreeMap<u64, Vec<u8>>,
    /// How many fragments the whole message has.
    count: u64,
}

impl Reassembler {
    /// Stores a fragment that has arrived from `qp`.
    pub fn insert(&mut self, qp: RemoteQp, fragment: Fragment, cx: &Context<'_>) {
        // The rest of a message never arrives if its sender has died or given up. To bound the
        // memory, discard the messages of a QP that has been silent for longer than a sender retries.
        if cx.now >= self.next_sweep_at {
            let timeout = cx.fabric.settings.nic.give_up_after * 2;
            self.qps.retain(|_, partial| cx.now - partial.heard_at < timeout);
            self.next_sweep_at = cx.now + timeout;
        }
        let partial = self.qps.entry(qp).or_default();
        partial.heard_at = cx.now;
        let message = partial.by_sequence.entry(fragment.sequence).or_default();
        message.count = fragment.count;
        message.fragments.insert(fragment.index, fragment.bytes);
    }

    /// Keeps the fragments of `qp` for longer, because a keepalive shows that the rest may still come.
    pub fn note_keepalive(&mut self, qp: RemoteQp, now: Time) {
        if let Some(partial) = self.qps.get_mut(&qp) {
            partial.heard_at = now;
        }
    }

    /// Removes the fragments of a message that has just been delivered, and returns its payload.
    /// Returns `None` if the message has no payload, or if some of its fragments were discarded.
    pub fn take(&mut self, qp: RemoteQp, sequence: u64) -> Option<Vec<u8>> {
        let messages = &mut self.qps.get_mut(&qp)?.by_sequence;
        // Messages are delivered in order, so the sender has given up any earlier one.
        *messages = messages.split_off(&sequence);
        let message = messages.remove(&sequence)?;
        let is_complete = message.fragments.len() as u64 == message.count;
        is_complete.then(|| message.fragments.into_values().collect::<Vec<_>>().concat())
    }
}
