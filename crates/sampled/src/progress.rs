//! How fast each part of the load moves in a window. Both engines are measured by this same code.

use std::collections::BTreeMap;

use fabric_measure::Loads;
use fabric_model::hand_over::{HandOver, UnderWay};
use fabric_model::ids::NodeId;
use fabric_model::record::Record;
use fabric_model::topology::Topology;
use fabric_model::units::{Duration, Time};
use fabric_model::workload::Message;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::parts::{Deliveries, Part, PartKind, Transfer};
use crate::span::Span;

/// What one part of the load did in a window.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The payload that arrived.
    pub bytes: i64,
    /// The time for which it was under way, summed over its [`Stream`]s.
    pub busy: Duration,
    /// Whether a message of it was still under way at the end.
    pub is_unfinished: bool,
}

impl Progress {
    /// Returns the picoseconds that a byte took, which is infinite if none arrived.
    pub fn pace(self) -> f64 {
        self.busy.as_picos() as f64 / self.bytes.max(0) as f64
    }
}

pub(crate) type ProgressByPart = BTreeMap<Part, Progress>;

/// The messages that are timed together, from the first posting to the last ACK: those of one rank of a job,
/// or any other message alone. Those of one read or write are timed to their last delivery. A rank's time includes its waits for other ranks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Stream {
    part: Part,
    member: u64,
}

#[derive(Default)]
struct StreamTotals {
    span: Option<Span>,
    bytes: i64,
    is_unfinished: bool,
}

/// Adds up the progress between two states of one engine. The engines differ in which bytes on the wire they count
/// as arrived, and that cancels only if both states are from the same.
pub(crate) struct ProgressMeter<'a> {
    loads: &'a Loads<'a>,
    topology: &'a Topology,
    start: Time,
    streams: FxHashMap<Stream, StreamTotals>,
    deliveries: Deliveries,
}

impl<'a> ProgressMeter<'a> {
    pub fn new(loads: &'a Loads<'a>, topology: &'a Topology, start: &HandOver) -> Self {
        let (streams, deliveries) = Default::default();
        let mut meter = Self { loads, topology, start: start.now, streams, deliveries };
        for (src, it) in under_way(start) {
            meter.stream(src, &it.message.message).bytes -= it.arrived.0 as i64;
        }
        meter
    }

    pub fn add(&mut self, records: &[Record]) {
        self.deliveries.add(records, self.loads);
        let topology = self.topology;
        for Transfer { src, message, span } in
            records.iter().filter_map(|it| Transfer::of(it, topology))
        {
            let totals = match span.until < self.start {
                true => self.stream(src, message),
                false => self.include(src, message, span),
            };
            totals.bytes += message.bytes.0 as i64;
        }
    }

    /// Leaves out the slices of these `records`, which ended before the start and which later records will count.
    pub fn discount(&mut self, records: &[Record]) {
        let topology = self.topology;
        for Transfer { src, message, .. } in
            records.iter().filter_map(|it| Transfer::of(it, topology))
        {
            self.stream(src, message).bytes -= message.bytes.0 as i64;
        }
    }

    /// Returns the ranks of jobs that are timed from the start, in order.
    ///
    /// One record of the fluid model stands for many slices. So a rank that is between two slices at the start is
    /// timed from the start there, and must be with packets too.
    pub fn ranks_under_way(&self) -> Vec<Stream> {
        let ranks = self.streams.iter().filter(|(stream, totals)| {
            matches!(stream.part.kind, PartKind::Job { .. })
                && totals.span.is_some_and(|it| it.from == self.start)
        });
        ranks.map(|(&stream, _)| stream).sorted().collect()
    }

    /// Has the ranks that [were under way](Self::ranks_under_way) in another meter timed from the start.
    pub fn with_ranks_under_way(mut self, ranks: &[Stream]) -> Self {
        for &rank in ranks {
            self.streams.entry(rank).or_default().span = Some(Span::at(self.start));
        }
        self
    }

    /// Returns the payload that has arrived from each rank of a job by the `end`, by tag.
    pub fn bytes_of_ranks(&self, end: &HandOver) -> BTreeMap<(u32, NodeId), i64> {
        let ended = self
            .streams
            .iter()
            .map(|(it, totals)| (it.part, NodeId(it.member as u32), totals.bytes));
        let others = under_way(end)
            .map(|(src, it)| (Part::of(&it.message.message, self.loads), src, it.arrived.0 as i64));
        let mut sums = BTreeMap::new();
        for (part, rank, bytes) in ended.chain(others) {
            if matches!(part.kind, PartKind::Job { .. }) {
                *sums.entry((part.tag, rank)).or_default() += bytes;
            }
        }
        sums
    }

    pub fn finish(mut self, end: &HandOver) -> ProgressByPart {
        for (src, it) in under_way(end) {
            let span = Span { from: it.posted_at, until: end.now };
            let totals = self.include(src, &it.message.message, span);
            totals.bytes += it.arrived.0 as i64;
            totals.is_unfinished |= !it.is_delivered;
        }
        let mut parts = ProgressByPart::new();
        for (stream, totals) in self.streams {
            let progress = parts.entry(stream.part).or_default();
            progress.bytes += totals.bytes;
            let cut = |span| {
                if totals.is_unfinished { span } else { self.deliveries.cut(stream.part, span) }
            };
            progress.busy += totals.span.map(cut).map(Span::length).unwrap_or_default();
            progress.is_unfinished |= totals.is_unfinished;
        }
        parts.retain(|_, progress| progress.busy > Duration::ZERO);
        parts
    }

    fn include(&mut self, src: NodeId, message: &Message, span: Span) -> &mut StreamTotals {
        let span = Span { from: span.from.max(self.start), ..span };
        let totals = self.stream(src, message);
        totals.span = Some(totals.span.map_or(span, |it| it.joined(span)));
        totals
    }

    fn stream(&mut self, src: NodeId, message: &Message) -> &mut StreamTotals {
        let part = Part::of(message, self.loads);
        let member = match part.kind {
            PartKind::Operation { .. } => 0,
            PartKind::Job { .. } => src.0.into(),
            PartKind::Messages => message.id.0,
        };
        self.streams.entry(Stream { part, member }).or_default()
    }
}

/// Returns each message on a QP with its sender, other than clear-to-sends.
fn under_way(state: &HandOver) -> impl Iterator<Item = (NodeId, &UnderWay)> {
    let all = state.hosts.iter().flat_map(|host| {
        host.qps.iter().flat_map(|qp| &qp.messages).map(|it| (host.runner.host(), it))
    });
    all.filter(|(_, it)| !it.message.message.id.is_clear_to_send())
}
