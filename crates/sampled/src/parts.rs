//! Divides the load into the parts on which the two engines are compared.

use fabric_measure::Loads;
use fabric_model::ids::{NodeId, TagId};
use fabric_model::record::{Ending, Event, Record};
use fabric_model::topology::Topology;
use fabric_model::workload::Message;
use fabric_records::LoadKind;
use serde::{Deserialize, Serialize};

use crate::span::Span;

/// A part of the load, all of whose messages have one tag.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Part {
    pub tag: u32,
    pub kind: PartKind,
}

/// A load is known by its first message id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum PartKind {
    /// One read or write, whose time is a sample of a tail.
    Operation { load: u64, number: u64 },
    /// The traffic of one job, whose messages wait for each other.
    Job { load: u64 },
    /// Messages that are measured one by one.
    Messages,
}

impl Part {
    pub fn of(message: &Message, loads: &Loads<'_>) -> Self {
        let kind = match loads.owner(message.id.0) {
            Some((load, number)) if matches!(load.kind, LoadKind::Reads | LoadKind::Writes) => {
                PartKind::Operation { load: load.first_id, number }
            }
            Some((load, _)) => PartKind::Job { load: load.first_id },
            None => PartKind::Messages,
        };
        let TagId(tag) = message.tag;
        Self { tag, kind }
    }
}

/// One or more messages that have crossed the network, from their posting to their last ACK.
pub(crate) struct Transfer<'a> {
    pub src: NodeId,
    /// The first message, with the payload of all.
    pub message: &'a Message,
    pub span: Span,
}

impl<'a> Transfer<'a> {
    /// Returns the transfer that `record` ends, if it ends one.
    #[inline]
    pub fn of(record: &'a Record, topology: &Topology) -> Option<Self> {
        let (message, posting, acked) = match &record.event {
            Event::Ended { message, posting: Some(posting), ending: Ending::Acked } => {
                (message, posting, record.at)
            }
            Event::SlicesEnded(slices) => (&slices.first, &slices.posting, slices.acked),
            _ => return None,
        };
        let span = Span { from: posting.start, until: acked };
        let uses_network = !topology.share_domain(record.node, message.dst);
        uses_network.then_some(Self { src: record.node, message, span })
    }
}
