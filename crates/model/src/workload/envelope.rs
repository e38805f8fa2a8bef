//! What a network must tell the receiver of a message.

use serde::{Deserialize, Serialize};

use super::{CLEAR_TO_SEND_BYTES, ReadyMessage, Role};
use crate::ids::{MessageId, NodeId, Priority, TagId};
use crate::message::{ChannelKind, CompletionStatus, MAX_CHANNELS, Message, Outcome, Subscribers};

/// All that the receiver needs to know of a [`ReadyMessage`], in less than half of its room.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// The message's id.
    pub id: MessageId,
    pub(crate) subscribers: Subscribers,
    slices: u32,
    /// The receiver.
    pub dst: NodeId,
    tag: TagId,
    priority: Priority,
    /// See [`ReadyMessage::channel`].
    pub channel: u8,
    is_joined: bool,
}

impl ReadyMessage {
    /// Returns what its receiver needs to know.
    #[inline(always)]
    pub fn envelope(&self) -> Envelope {
        let Message { id, dst, priority, tag, .. } = self.message;
        Envelope {
            id,
            subscribers: self.subscribers.clone(),
            slices: self.slices(),
            dst,
            tag,
            priority,
            channel: self.channel,
            is_joined: self.is_joined(),
        }
    }
}

impl Envelope {
    /// See [`ReadyMessage::is_of_nccl`].
    #[inline]
    pub fn is_of_nccl(&self) -> bool {
        ChannelKind::of(self.channel) == ChannelKind::NcclData
    }

    /// Returns the whole message, which must be a clear-to-send.
    pub fn clear_to_send(&self) -> ReadyMessage {
        let Self { id, dst, tag, priority, channel, slices: count, .. } = *self;
        assert!(id.is_clear_to_send(), "only a clear-to-send has a known size");
        let message = Message { id, dst, bytes: CLEAR_TO_SEND_BYTES, priority, tag };
        let role = match self.is_joined {
            true => Role::JoinedClearToSends { count },
            false => Role::ClearToSends { count },
        };
        ReadyMessage { channel, role, ..ReadyMessage::new(message, CompletionStatus::Succeeded) }
    }

    #[inline(always)]
    pub(crate) fn outcome(&self) -> Outcome {
        let Self { id, slices, is_joined, .. } = *self;
        let (status, channel) = (CompletionStatus::Succeeded, self.channel % MAX_CHANNELS);
        Outcome { id, slices, is_joined, status, channel }
    }
}
