//! Our own flow files: CSV with a header, whose columns are found by name.

use std::ops::Range;
use std::sync::Arc;

use fabric_model::ids::{MessageId, NodeId, Priority, TagId};
use fabric_model::topology::Topology;
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::{Dependency, DependencyList, Flow, Message};
use rayon::prelude::*;

use super::{FlowCollector, FlowFile, priority_of, start};
use crate::csv_table::{CsvTable, Naming, find_header};
use crate::error::Error;
use crate::inputs::is_csv;
use crate::loads::Tags;
use crate::node_names;
use crate::source::Source;
use crate::token::whole_in_any_form;
use crate::topology::reach;

const COLUMNS: [&str; 8] = ["id", "src", "dst", "bytes", "start_ns", "priority", "after", "tag"];
const REQUIRED: [&str; 4] = ["src", "dst", "bytes", "start_ns"];

type Table<'a> = CsvTable<'a, { COLUMNS.len() }>;

/// Rows are parsed in parallel, in chunks of about this many bytes.
const CHUNK_BYTES: usize = 1 << 16;
const SHORTEST_ROW: &str = "0,1,0,0";

/// One chunk of rows, and the slots that the collector has set aside for its flows. Flows are parsed
/// straight into their slots, because one thread would take longer to copy them there than all
/// threads take to parse them.
struct ChunkSlots<'a> {
    span: Range<usize>,
    flows: &'a mut [Flow],
    offsets: &'a mut [usize],
}

/// What the rows of one chunk held, up to the first error.
#[derive(Default)]
struct ParsedChunk {
    count: usize,
    has_ids: bool,
    tags: Tags,
    error: Option<Error>,
}

/// Whether a file has a header with every required column, whatever title comes before it.
pub(super) fn has_whole_header(source: &Arc<Source>) -> bool {
    !has_count(source) && find_header(source, &REQUIRED, REQUIRED.len()).is_some()
}

pub(super) fn recognises(source: &Arc<Source>) -> bool {
    is_csv(source) || (!has_count(source) && find_header(source, &COLUMNS, 2).is_some())
}

/// HPCC's files begin with a count and then their records, and may end with a line that names their fields.
fn has_count(source: &Arc<Source>) -> bool {
    let mut lines = source.lines();
    let Some(Ok(count)) = lines.next().map(|line| line.text.parse::<u64>()) else { return false };
    let header = find_header(source, &REQUIRED, REQUIRED.len()).filter(|_| count > 0);
    header.is_none_or(|(start, _)| {
        let mut above = lines.take_while(|line| line.offset() < start);
        above.any(|line| line.words().take(2).all(|word| word.text.parse::<f64>().is_ok()))
    })
}

/// Returns whether the header names any column only in another spelling.
pub(super) fn has_inexact_names(source: &Arc<Source>) -> bool {
    let table = Table::open(source, COLUMNS, &REQUIRED, Naming::Exact, true, &mut Vec::new());
    table.is_ok_and(|it| it.ignores_other_spellings)
}

pub(super) fn read(
    source: &Arc<Source>,
    file: &FlowFile,
    is_stored: bool,
    collector: &mut FlowCollector,
) -> Result<(), Error> {
    let naming = if file.exact_columns == Some(true) { Naming::Exact } else { Naming::AnySpelling };
    let table = Table::open(source, COLUMNS, &REQUIRED, naming, is_stored, collector.warnings)?;
    let spans = split(source.text(), table.body.start);
    let sizes: Vec<_> = spans.par_iter().map(|it| max_rows(&source.text()[it.clone()])).collect();
    let (first, topology) = (collector.flows.len(), collector.topology);
    let parse = |slots: ChunkSlots<'_>| {
        let mut parsed = ParsedChunk::default();
        parsed.error = parsed.fill(slots, &table, file, topology).err();
        parsed
    };
    let parsed_chunks: Vec<_> =
        split_into_chunks(spans, &sizes, collector).into_par_iter().map(parse).collect();

    let (mut chunk_start, mut end) = (first, first);
    for (ParsedChunk { count, has_ids, tags, error }, size) in parsed_chunks.into_iter().zip(sizes)
    {
        let tags: Vec<_> = Vec::from(tags).iter().map(|tag| collector.tags.id(tag)).collect();
        for position in chunk_start..chunk_start + count {
            if position != end {
                collector.flows.swap(position, end);
                collector.offsets.swap(position, end);
            }
            let message = &mut collector.flows[end].message;
            message.tag = tags[message.tag.0 as usize];
            if !has_ids {
                message.id = collector.next_id;
            }
            let message = *message;
            collector.admit(message).map_err(|error| error.at(&collector.location_of(end)))?;
            end += 1;
        }
        error.map_or(Ok(()), Err)?;
        chunk_start += size;
    }
    collector.flows.truncate(end);
    collector.offsets.truncate(end);
    Ok(())
}

/// No more sound rows than this are in `text`. Most often there are just so many.
fn max_rows(text: &str) -> usize {
    let is_break = |byte: u8| (byte == b'\n') | (byte == b'\r');
    let with_earlier = text.bytes().zip(text.bytes().skip(1));
    let later_lines = with_earlier.filter(|&(earlier, byte)| is_break(earlier) & !is_break(byte));
    let lines = usize::from(!text.starts_with(['\r', '\n'])) + later_lines.count();
    lines.min(text.len() / SHORTEST_ROW.len())
}

/// Sets aside slots at the end of the `collector`, for chunks of these `sizes`.
fn split_into_chunks<'a>(
    spans: Vec<Range<usize>>,
    sizes: &[usize],
    FlowCollector { flows, offsets, .. }: &'a mut FlowCollector,
) -> Vec<ChunkSlots<'a>> {
    let (first, total) = (flows.len(), sizes.iter().sum());
    let (id, priority, tag) = (MessageId(0), Priority::default(), TagId(0));
    let message = Message { id, dst: NodeId(0), bytes: Bytes::ZERO, priority, tag };
    let blank =
        |_| Flow { src: NodeId(0), message, delay: Duration::ZERO, after: DependencyList::new() };
    rayon::join(
        || flows.par_extend((0..total).into_par_iter().map(blank)),
        || offsets.par_extend(rayon::iter::repeat_n(0, total)),
    );
    let (mut flows, mut offsets) = (&mut flows[first..], &mut offsets[first..]);
    let slots = |(span, &size)| {
        let (flows, offsets) = flows.split_off_mut(..size).zip(offsets.split_off_mut(..size))?;
        Some(ChunkSlots { span, flows, offsets })
    };
    spans.into_iter().zip(sizes).map_while(slots).collect()
}

/// Cuts `text` between rows, from `start` on. A line break may be within quotes, so a file with
/// any stays whole.
fn split(text: &str, mut start: usize) -> Vec<Range<usize>> {
    let least = if text[start..].contains('"') { text.len() } else { CHUNK_BYTES };
    let mut spans = Vec::new();
    while start < text.len() {
        let from = text.ceil_char_boundary(start + least);
        let end = text[from..].find('\n').map_or(text.len(), |distance| from + distance);
        spans.push(std::mem::replace(&mut start, end)..end);
    }
    spans
}

impl ParsedChunk {
    fn fill(
        &mut self,
        slots: ChunkSlots<'_>,
        table: &Table<'_>,
        file: &FlowFile,
        topology: &Topology,
    ) -> Result<(), Error> {
        table.for_each_row(slots.span, |fields @ [id, ..], offset| {
            let flow = flow(fields, table, file, topology, &mut self.tags)?;
            reach::check_pair(topology, flow.src, flow.message.dst)?;
            (slots.flows[self.count], slots.offsets[self.count]) = (flow, offset);
            self.has_ids = id.is_some();
            self.count += 1;
            Ok(())
        })
    }
}

/// Without an `id` column, its id is left at 0.
fn flow(
    [id, fields @ ..]: [Option<&str>; COLUMNS.len()],
    table: &Table<'_>,
    file: &FlowFile,
    topology: &Topology,
    tags: &mut Tags,
) -> Result<Flow, Error> {
    let [src, dst, bytes, start_ns, class, after, tag] = fields.map(Option::unwrap_or_default);
    // A comma in `after` may be meant to separate ids, so it is never taken for part of one.
    let message_id = |text| whole_in_any_form(text, "a message's id").map(MessageId);
    let host = |text| node_names::read_field(text, "a host's id", topology);

    let mut flow = Flow {
        src: host(src)?,
        message: Message {
            id: MessageId(table.whole(id.unwrap_or("0"), "a message's id")?),
            dst: host(dst)?,
            bytes: Bytes(table.whole(bytes, "a number of bytes")?),
            priority: if class.is_empty() {
                file.priority
            } else {
                priority_of(table.whole(class, "a priority")?)?
            },
            tag: tags.id(if tag.is_empty() { &file.tag } else { tag }),
        },
        delay: match start_ns {
            "" if !after.is_empty() => Duration::ZERO,
            _ => start(&table.number(start_ns)?, "ns")?,
        },
        after: after
            .split_ascii_whitespace()
            .map(|id| message_id(id).map(Dependency::Delivered))
            .collect::<Result<_, _>>()?,
    };
    flow.after.sort_unstable();
    flow.after.dedup();
    Ok(flow)
}
