//! Messages, and the dependencies between them. Workloads, packets and records all refer to these.

use serde::{Deserialize, Serialize, Serializer};

use crate::ids::{MessageId, NodeId, PortId, Priority, TagId};
use crate::units::Bytes;

/// An RDMA message that a host asks its NIC to send.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// The message's id, which is unique in the run.
    pub id: MessageId,
    /// The destination host, which is never the source.
    pub dst: NodeId,
    /// The size of the payload. An empty message still takes one packet.
    pub bytes: Bytes,
    /// The priority of the message's packets.
    pub priority: Priority,
    /// The label by which reports group messages.
    pub tag: TagId,
}

/// The most channels that a collective may have, which is NCCL's limit.
pub(crate) const MAX_CHANNELS: u8 = 64;

/// What a channel carries. Messages on different channels never share a QP, and each kind has a range
/// of the NIC's channel numbers to itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChannelKind {
    Plain,
    /// The slices of NCCL's collectives.
    NcclData,
    /// The messages by which NCCL's receivers let their senders send.
    ClearToSend,
}

impl ChannelKind {
    pub fn of(channel: u8) -> Self {
        match channel / MAX_CHANNELS {
            1 => Self::NcclData,
            2 => Self::ClearToSend,
            _ => Self::Plain,
        }
    }

    /// Returns the NIC's number for the channel of this kind that has this `index`.
    pub fn channel(self, index: u8) -> u8 {
        self as u8 * MAX_CHANNELS + index
    }
}

/// Identifies a step, by its index in [`crate::workload::Traffic::steps`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StepId(pub u32);

/// An occurrence that a flow or a step can wait for. The host where it occurs knows at once, and
/// other hosts are told by an out-of-band event after [`crate::Fabric::out_of_band_delay`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Dependency {
    /// The destination of this flow has received all of it.
    Delivered(MessageId),
    /// The source of this flow has received its last ACK. Only the source may wait for this.
    Acked(MessageId),
    /// This step has completed.
    Done(StepId),
}

/// How a message or a step ended. Failure is the greater value, so `max` combines the statuses of
/// several dependencies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum CompletionStatus {
    Succeeded,
    Failed,
}

/// How a message has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub id: MessageId,
    /// See [`crate::workload::ReadyMessage::slices`].
    pub slices: u32,
    /// See [`crate::workload::ReadyMessage::is_joined`].
    pub is_joined: bool,
    pub status: CompletionStatus,
    /// The index of the message's channel among those of its kind, or [`Self::UNKNOWN_CHANNEL`]. It only helps a rank to
    /// find the connection sooner.
    pub channel: u8,
}

impl Outcome {
    pub const UNKNOWN_CHANNEL: u8 = u8::MAX;

    /// Returns the outcome of a message that is not a coarse unit.
    pub fn of(id: MessageId, status: CompletionStatus) -> Self {
        Self { id, slices: 1, is_joined: false, status, channel: Self::UNKNOWN_CHANNEL }
    }
}

/// The hosts that wait for a dependency and must be told by an out-of-band event. The host where
/// the dependency occurs is not among them. Most messages have none, so the list takes one word.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "Box<[NodeId]>")]
pub(crate) struct Subscribers(Option<Box<Box<[NodeId]>>>);

impl Subscribers {
    #[inline]
    pub fn new() -> Self {
        Self(None)
    }
}

impl<T: Into<Box<[NodeId]>>> From<T> for Subscribers {
    fn from(hosts: T) -> Self {
        Self(Some(hosts.into()).filter(|it| !it.is_empty()).map(Box::new))
    }
}

impl std::ops::Deref for Subscribers {
    type Target = [NodeId];

    #[inline]
    fn deref(&self) -> &[NodeId] {
        self.0.as_deref().map_or(&[], |hosts| hosts)
    }
}

impl Serialize for Subscribers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

/// What an unfinished message was waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Waiting {
    /// The message's start time had not come.
    ForItsStart,
    /// The message depended on this other message.
    ForMessage(MessageId),
    /// The message depended on an earlier step of its collective or schedule.
    ForEarlierStep,
    /// This port of the sender was paused.
    ForResume(PortId),
    /// The message had been posted, but not all its packets had been acknowledged.
    ForAck,
    /// The message was being transferred inside a scale-up domain, or waited for a GPU there.
    ForScaleUp,
}
