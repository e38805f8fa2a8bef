//! Divides the load into the parts on which the two engines are compared.

use fabric_measure::Loads;
use fabric_model::ids::{NodeId, TagId};
use fabric_model::record::{Ending, Event, Record};
use fabric_model::topology::Topology;
use fabric_model::units::Time;
use fabric_model::workload::Message;
use fabric_records::LoadKind;
use rustc_hash::FxHashMap;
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
        let TagId(tag) = message.tag;
        Self { tag, kind: PartKind::of(message.id.0, loads) }
    }
}

impl PartKind {
    /// Returns the kind of the message with this `id`.
    pub fn of(id: u64, loads: &Loads<'_>) -> Self {
        match loads.owner(id) {
            Some((load, number)) if matches!(load.kind, LoadKind::Reads | LoadKind::Writes) => {
                Self::Operation { load: load.first_id, number }
            }
            Some((load, _)) => Self::Job { load: load.first_id },
            None => Self::Messages,
        }
    }
}

/// The latest delivery of each read and write. Their metrics end there, and the last ACK can come much later.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Deliveries(FxHashMap<PartKind, Time>);

impl Deliveries {
    pub fn add(&mut self, records: &[Record], loads: &Loads<'_>) {
        for record in records {
            if let Event::Delivered { id, .. } = record.event
                && let kind @ PartKind::Operation { .. } = PartKind::of(id.0, loads)
            {
                let latest = self.0.entry(kind).or_insert(record.at);
                *latest = record.at.max(*latest);
            }
        }
    }

    /// Ends the `span` of a `part` at its latest delivery, if it is a read or a write. Its ends are then whole nanoseconds, as
    /// in a run's tables.
    pub fn cut(&self, part: Part, span: Span) -> Span {
        let until =
            self.0.get(&part.kind).map_or(span.until, |&it| it.clamp(span.from, span.until));
        match part.kind {
            PartKind::Operation { .. } => Span::of_nanos(span.from.as_nanos(), until.as_nanos()),
            _ => span,
        }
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
