//! Messages, and the dependencies between them. Workloads, packets and records all refer to these.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::{MessageId, NodeId, PortId, Priority, TagId};
use crate::units::Bytes;

/// What a host asks its NIC to send.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// Unique in the run.
    pub id: MessageId,
    /// Another host.
    pub dst: NodeId,
    /// Its payload. An empty message still takes a packet.
    pub bytes: Bytes,
    /// Its priority.
    pub priority: Priority,
    /// Its label.
    pub tag: TagId,
}

/// A step's position in [`crate::workload::Traffic::steps`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StepId(pub u32);

/// What a flow or a step can wait for. Other hosts than the one where it happens learn of it after
/// the notice delay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Dependency {
    /// A flow's destination has all of it.
    Delivered(MessageId),
    /// A flow's source has its last ACK. Only that host may wait for this.
    Acked(MessageId),
    /// A step is done.
    Done(StepId),
}

/// What became of a message that others wait for. The worse is the greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum CompletionStatus {
    Succeeded,
    Failed,
}

/// The hosts that wait for a dependency, other than the one where it happens.
pub(crate) type Subscribers = SmallVec<[NodeId; 4]>;

/// What an unfinished message was waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Waiting {
    /// Its start time.
    ForItsStart,
    /// The delivery of another message.
    ForMessage(MessageId),
    /// An earlier step of its collective or schedule.
    ForEarlierStep,
    /// The end of a pause on its sender's port.
    ForResume(PortId),
    /// Its packets to get through and be acknowledged.
    ForAck,
}
