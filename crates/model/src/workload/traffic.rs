//! A run's load as it is planned: small descriptions from which hosts make messages as they go.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Background, Collective, DependencyList, FlowList, Reads, Step};
use crate::ids::{MessageId, NodeId, Priority, TagId};
use crate::message::Message;
use crate::units::{Bytes, Duration};

/// Everything that a run sends. Message ids must not collide, and every pair of hosts that it
/// uses must be connected.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// The labels that [`TagId`]s refer to.
    pub tags: Vec<String>,
    /// Loads that generate their messages.
    pub loads: Vec<Load>,
    /// Messages listed one by one. Those that are due together start in this order. All of
    /// a scenario's runs share them.
    pub flows: Arc<FlowList>,
    /// What hosts do between those messages.
    pub steps: Vec<Step>,
}

/// A generator of messages.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// Its messages' label.
    pub tag: TagId,
    /// Its messages' priority.
    pub priority: Priority,
    /// The lowest id that it may give a message.
    pub first_id: MessageId,
    /// The hosts that send: ranks in order, storage servers, or background hosts.
    pub hosts: Vec<NodeId>,
    /// What they send.
    pub kind: LoadKind,
}

/// What the hosts of a [`Load`] send.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum LoadKind {
    /// One training job.
    Collective(Collective),
    /// Many servers answering one client at once.
    Reads(Reads),
    /// Messages at random times.
    Background(Background),
}

/// A message of a flow file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    /// Where it starts.
    pub src: NodeId,
    /// What it is.
    pub message: Message,
    /// Its start, counted from the last of `after` or else from the start of the run.
    pub delay: Duration,
    /// What must happen first. There is no cycle.
    pub after: DependencyList,
}

impl Load {
    /// How many reads or iterations it has, and how many ids each of them takes. Background
    /// traffic has none: its ids are open-ended, so they must come after all others.
    pub fn operations(&self) -> Option<(u64, u64)> {
        match &self.kind {
            LoadKind::Collective(job) => {
                Some((job.iterations().into(), job.ids_per_iteration(self.hosts.len())))
            }
            LoadKind::Reads(reads) => Some((reads.reads.len() as u64, reads.fan_in.into())),
            LoadKind::Background(_) => None,
        }
    }

    pub(super) fn message(&self, number: u64, dst: NodeId, bytes: Bytes) -> Message {
        let id = MessageId(self.first_id.0 + number);
        Message { id, dst, bytes, priority: self.priority, tag: self.tag }
    }
}
