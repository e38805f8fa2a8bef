//! Writes slices, instants and counters on tracks that are named by paths.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io::{self, Write};

use prost::Message;

use super::proto::{self, CounterDescriptor, TracePacket, TrackDescriptor, TrackEvent};
use crate::Span;

/// A track's name, and its position among those that share its parent.
pub(super) type PathSegment = (u32, String);

pub(super) struct TraceWriter<W> {
    out: W,
    /// All else is left out, and slices are cut to fit.
    span: Span,
    /// By parent, name and row. Perfetto shows rows as one track.
    tracks: HashMap<(Option<u64>, String, usize), u64>,
    /// The rows of each track of slices.
    rows: HashMap<u64, Rows>,
}

/// Gives each slice of a track the first row that is free at its start.
#[derive(Default)]
struct Rows {
    /// The rows that are in use, each with the end of its last slice.
    busy: BinaryHeap<Reverse<(u64, usize)>>,
    free: BinaryHeap<Reverse<usize>>,
}

impl Rows {
    fn take(&mut self, during: Span) -> usize {
        while let Some(&Reverse((_, row))) = self.busy.peek().filter(|it| it.0.0 <= during.start) {
            self.busy.pop();
            self.free.push(Reverse(row));
        }
        let row = self.free.pop().map_or(self.busy.len(), |Reverse(row)| row);
        self.busy.push(Reverse((during.end, row)));
        row
    }
}

impl<W: Write> TraceWriter<W> {
    pub fn new(out: W, span: Span) -> Self {
        Self { out, span, tracks: HashMap::new(), rows: HashMap::new() }
    }

    /// Slices on one track may overlap. They must come in order of start.
    pub fn slice(
        &mut self,
        path: &[PathSegment],
        during: Span,
        label: Label<'_>,
    ) -> io::Result<()> {
        let (from, until) = (during.start.max(self.span.start), during.end.min(self.span.end));
        if from >= until && !self.span.contains(&during.start) {
            return Ok(());
        }
        let first_row = self.track(path, 0, false)?;
        let row = self.rows.entry(first_row).or_default().take(from..until);
        let track = self.track(path, row, false)?;
        self.event(from, track, label.event(proto::TYPE_SLICE_BEGIN))?;
        self.event(until, track, TrackEvent { r#type: proto::TYPE_SLICE_END, ..<_>::default() })
    }

    pub fn instant(&mut self, path: &[PathSegment], at: u64, label: Label<'_>) -> io::Result<()> {
        if !self.span.contains(&at) {
            return Ok(());
        }
        let track = self.track(path, 0, false)?;
        self.event(at, track, label.event(proto::TYPE_INSTANT))
    }

    pub fn bytes(&mut self, path: &[PathSegment], at: u64, bytes: u64) -> io::Result<()> {
        if !self.span.contains(&at) {
            return Ok(());
        }
        let (track, counter_value) = (self.track(path, 0, true)?, Some(bytes as i64));
        let sample = TrackEvent { r#type: proto::TYPE_COUNTER, counter_value, ..<_>::default() };
        self.event(at, track, sample)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.out.flush()
    }

    /// The id of the track at the end of `path`, which is described on first use.
    fn track(&mut self, path: &[PathSegment], row: usize, is_counter: bool) -> io::Result<u64> {
        let ((rank, name), above) = path.split_last().expect("a path has a step");
        let parent_uuid = (!above.is_empty()).then(|| self.track(above, 0, false)).transpose()?;
        let fresh = self.tracks.len() as u64 + 1;
        let uuid = *self.tracks.entry((parent_uuid, name.clone(), row)).or_insert(fresh);
        if uuid == fresh {
            let track_descriptor = Some(TrackDescriptor {
                uuid,
                name: name.clone(),
                parent_uuid,
                counter: is_counter.then_some(CounterDescriptor { unit: proto::UNIT_SIZE_BYTES }),
                child_ordering: proto::ORDERING_EXPLICIT,
                sibling_order_rank: *rank as i32,
            });
            self.write(TracePacket { track_descriptor, ..TracePacket::default() })?;
        }
        Ok(uuid)
    }

    fn event(&mut self, at: u64, track_uuid: u64, event: TrackEvent) -> io::Result<()> {
        let track_event = Some(TrackEvent { track_uuid, ..event });
        self.write(TracePacket { timestamp: Some(at), track_event, ..TracePacket::default() })
    }

    fn write(&mut self, packet: TracePacket) -> io::Result<()> {
        let packet = TracePacket { trusted_packet_sequence_id: 1, ..packet };
        self.out.write_all(&proto::Trace { packet }.encode_to_vec())
    }
}

/// What a slice or an instant is called.
#[derive(Clone, Copy)]
pub(super) struct Label<'a> {
    pub category: &'a str,
    pub name: &'a str,
}

impl Label<'_> {
    fn event(self, r#type: i32) -> TrackEvent {
        let (categories, name) = (vec![self.category.to_owned()], self.name.to_owned());
        TrackEvent { r#type, categories, name, ..TrackEvent::default() }
    }
}
