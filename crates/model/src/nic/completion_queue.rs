//! The completion queue (CQ), through which a NIC reports the messages that it has sent and received.

use serde::{Deserialize, Serialize};

use crate::ids::MessageId;
use crate::packet::MessageTrailer;
use crate::workload::CompletionStatus;

/// What has happened to messages, and has not yet been reported. All the QPs of a NIC share one
/// queue. The host polls it after each packet and each timer, so it is empty between events.
pub(super) type CompletionQueue = Vec<Cqe>;

/// A completion queue entry.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Cqe {
    /// One of this NIC's messages has been acknowledged in full, or has failed.
    Sent {
        id: MessageId,
        status: CompletionStatus,
        /// True if an application posted the message as a work request, and false if the workload did.
        is_work_request: bool,
    },
    /// A message from another host has been delivered.
    Received(MessageTrailer),
}
