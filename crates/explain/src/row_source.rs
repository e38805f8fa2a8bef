//! The messages, queue samples and recorded paths of any span of a run.
//!
//! A short run's are indexed once. A long run's would not fit in memory, so each question gets only
//! the rows that touch its own span of time, and a long span is taken a chunk at a time.

use std::sync::OnceLock;

use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::settings::RecordSettings;
use fabric_records::{
    Error, LongTable, MessageRow, PathRow, QueueRow, Records, Row, Summary, Table, parallel,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Analysis;
use super::depths::Depths;
use super::keys::Span;
use super::pause_trees::PauseTrees;
use super::qps::{self, Disruptions, PostedMessage, Qps};
use super::recorded_paths::{self, LOOKBACK_NS};
use super::run_index::RunIndex;

/// Each group takes several megabytes while it is read.
const GROUPS_AT_ONCE: usize = 4;
/// One row in this many is noted, to tell how many rows a span of time has.
const ROWS_PER_SIZE_SAMPLE: usize = 256;

/// The messages and queue samples that touch some span of time, and perhaps others.
pub(super) struct IndexedRows<'a> {
    pub qps: Qps<'a>,
    pub depths: Depths<'a>,
}

pub(super) struct RowSource<'a> {
    tables: &'a Tables<'a>,
    storage: Storage<'a>,
    /// Where each chunk but the first begins, in order.
    boundaries_ns: Vec<u64>,
}

enum Storage<'a> {
    InMemory(IndexedRows<'a>),
    Streamed {
        /// The messages that bear on other times than their own, and so are in every index of rows.
        resident_rows: ResidentRows,
        /// For each group of each table, the time that its rows cover.
        message_groups: Vec<Option<Span>>,
        queue_groups: Vec<Option<Span>>,
        path_groups: Vec<Option<Span>>,
    },
}

/// The first message of each QP decides its path. One that is acknowledged after another
/// has failed is the only sign that the other was over by then.
struct ResidentRows {
    rows: Vec<MessageRow>,
    /// The QP and sequence of each message that was never acknowledged.
    unacknowledged: FxHashSet<(u64, u64)>,
}

struct Tables<'a> {
    summary: &'a Summary,
    records: &'a Records,
    tracer: Option<Tracer<'a>>,
    disruptions: Disruptions,
    /// The transfers of a condensed run as messages, each with its number of slices.
    transfers: Table<(MessageRow, u64)>,
    sample_interval_ns: u64,
}

impl RowSource<'_> {
    /// Indexes a run and puts the `first` question to it, while other work is done `meanwhile`.
    /// The `second` question gets the results of both.
    pub fn analyse<F: Send, M: Send, T>(
        summary: &Summary,
        records: &Records,
        fabric: Option<&Fabric>,
        first: impl FnOnce(&Analysis) -> Result<F, Error> + Send,
        meanwhile: impl FnOnce() -> M + Send,
        second: impl FnOnce(&Analysis, F, M) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let recorded = fabric.map_or(RecordSettings::default(), |it| it.settings.records.clone());
        let (tracer, sample_interval_ns) =
            (fabric.and_then(Tracer::new), recorded.queue_interval.as_nanos());
        let (tables, posted) = (OnceLock::new(), OnceLock::new());
        let index = || {
            let disruptions = Disruptions::of(summary, records)?;
            let mut transfers = Vec::new();
            records.transfers.summarise(
                |rows| rows.iter().map(|it| (it.as_message(), it.slices)).collect(),
                |rows| transfers.push(rows),
            )?;
            let tables = tables.get_or_init(|| Tables {
                summary,
                records,
                tracer,
                disruptions,
                transfers: transfers.into(),
                sample_interval_ns,
            });
            let open =
                || match (records.messages.held(), records.queues.held(), records.paths.held()) {
                    (Some(messages), Some(queues), Some(paths)) => {
                        let storage =
                            Storage::InMemory(tables.index(messages, queues, paths, &posted));
                        Ok(RowSource { tables, storage, boundaries_ns: Vec::new() })
                    }
                    _ => tables.scan_groups(),
                };
            let (row_source, run_index) =
                parallel::join(open, || RunIndex::of(summary, records, fabric));
            let (row_source, run_index) = (row_source?, run_index?);
            let pause_trees = PauseTrees::of(&run_index, &row_source)?;
            let answer = first(&Analysis {
                run_index: &run_index,
                row_source: &row_source,
                pause_trees: &pause_trees,
            })?;
            Ok::<_, Error>((run_index, row_source, pause_trees, answer))
        };
        let (indexed, other) = parallel::join(index, meanwhile);
        let (run_index, row_source, pause_trees, answer) = indexed?;
        second(
            &Analysis { run_index: &run_index, row_source: &row_source, pause_trees: &pause_trees },
            answer,
            other,
        )
    }

    /// Which chunk a time is in.
    pub fn chunk_at(&self, at_ns: u64) -> usize {
        self.boundaries_ns.partition_point(|&boundary| boundary <= at_ns)
    }

    /// The parts of `span` that are in each chunk. No two share an instant.
    pub fn chunks_of(&self, span: Span) -> impl Iterator<Item = Span> {
        // Damaged records may end a span before it starts.
        let chunks = self.chunk_at(span.from_ns)..self.chunk_at(span.until_ns);
        let boundaries = self.boundaries_ns.get(chunks).unwrap_or_default();
        let starts = [span.from_ns].into_iter().chain(boundaries.iter().copied());
        let ends = boundaries.iter().map(|boundary| boundary - 1).chain([span.until_ns]);
        starts.zip(ends).map(|(from_ns, until_ns)| Span { from_ns, until_ns })
    }

    /// Answers the `questions`, side by side if that takes no more memory.
    pub fn each<Q: Sync, T: Send>(
        &self,
        questions: &[Q],
        answer: impl Fn(&Q) -> Result<T, Error> + Sync + Send,
    ) -> Result<Vec<T>, Error> {
        match self.storage {
            Storage::InMemory(_) => parallel::try_map(questions, answer),
            Storage::Streamed { .. } => questions.iter().map(answer).collect(),
        }
    }

    /// The same for two questions of different kinds.
    pub fn both<A: Send, B: Send>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self.storage {
            Storage::InMemory(_) => parallel::join(first, second),
            Storage::Streamed { .. } => (first(), second()),
        }
    }

    /// Calls `ask` with the indexed messages and queue samples that touch `span`.
    pub fn during<T>(
        &self,
        span: Span,
        ask: impl FnOnce(&IndexedRows<'_>) -> T,
    ) -> Result<T, Error> {
        let (resident_rows, message_groups, queue_groups, path_groups) = match &self.storage {
            Storage::InMemory(indexed) => return Ok(ask(indexed)),
            Storage::Streamed { resident_rows, message_groups, queue_groups, path_groups } => {
                (resident_rows, message_groups, queue_groups, path_groups)
            }
        };
        let (tables, records) = (self.tables, self.tables.records);
        let others =
            |row: &MessageRow| tables.message_span(row).filter(|_| !resident_rows.has(row));
        let (messages, queues) = parallel::join(
            || select(&records.messages, message_groups, others, span),
            || select(&records.queues, queue_groups, |row| tables.sample_span(row), span),
        );
        let mut messages = messages?;
        messages.push(resident_rows.rows.clone());
        let messages = Table::from(messages);
        let paths = tables.select_paths(path_groups, &messages, span)?;
        Ok(ask(&tables.index(&messages, &queues?.into(), &paths, &OnceLock::new())))
    }
}

impl Tables<'_> {
    /// `posted` is an empty place for what the index borrows.
    fn index<'a>(
        &'a self,
        messages: &'a Table<MessageRow>,
        queues: &'a Table<QueueRow>,
        paths: &'a Table<PathRow>,
        posted: &'a OnceLock<Vec<PostedMessage<'a>>>,
    ) -> IndexedRows<'a> {
        let trace = || {
            let posted =
                posted.get_or_init(|| qps::posted(self.summary, messages, &self.transfers));
            let paths = (paths, self.summary.path_records);
            Qps::of(posted, paths, self.records, &self.disruptions, self.tracer.as_ref())
        };
        let (qps, depths) = parallel::join(trace, || Depths::of(queues, self.sample_interval_ns));
        IndexedRows { qps, depths }
    }

    /// The recorded paths that bear on `span`: those that lead up to it, and those of the whole
    /// time of each of the `messages` that touches it.
    fn select_paths(
        &self,
        groups: &[Option<Span>],
        messages: &Table<MessageRow>,
        span: Span,
    ) -> Result<Table<PathRow>, Error> {
        let lately = span.with_lead(LOOKBACK_NS);
        let mut wanted = FxHashMap::default();
        for row in messages.iter().take_while(|_| !groups.is_empty()) {
            let own = self.message_span(row).filter(|own| own.touches(span));
            if let Some((connection, own)) = row.connection.zip(own) {
                let known = wanted.entry(connection).or_insert(lately);
                *known = known.hull(own);
            }
        }
        let if_wanted = |row: &PathRow| {
            let wanted = *wanted.get(&row.connection).unwrap_or(&lately);
            Some(recorded_paths::span_of(row)).filter(|own| own.touches(wanted))
        };
        let all = wanted.values().copied().fold(lately, Span::hull);
        Ok(select(&self.records.paths, groups, if_wanted, all)?.into())
    }

    /// Reads the three tables once, to learn where in them each time is.
    fn scan_groups(&self) -> Result<RowSource<'_>, Error> {
        let Records { messages, queues, paths, .. } = self.records;
        let of_messages = |rows: &[MessageRow]| {
            let first_messages =
                Vec::from_iter(rows.iter().filter(|row| is_first_on_qp(row)).cloned());
            let unacknowledged = rows.iter().filter(|row| row.acked_ns.is_none());
            let unacknowledged = unacknowledged.filter_map(|row| row.connection.zip(row.sequence));
            (
                extent(rows, |row| self.message_span(row)),
                (first_messages, Vec::from_iter(unacknowledged)),
            )
        };
        let of_queues = |rows: &[QueueRow]| extent(rows, |row| self.sample_span(row));
        let (messages, queues) = parallel::join(
            || map_groups(messages, &Vec::from_iter(0..messages.group_count()), of_messages),
            || map_groups(queues, &Vec::from_iter(0..queues.group_count()), of_queues),
        );
        let (extents, notable): (Vec<_>, Vec<_>) = messages?.into_iter().unzip();
        let (message_groups, message_sizes): (_, Vec<_>) = extents.into_iter().unzip();
        let (first_messages, unacknowledged): (Vec<_>, Vec<_>) = notable.into_iter().unzip();
        let resident_rows =
            ResidentRows::of(first_messages.concat(), unacknowledged.concat(), self.records)?;
        let (queue_groups, queue_sizes): (_, Vec<_>) = queues?.into_iter().collect();
        let of_paths = |rows: &[PathRow]| extent(rows, |row| Some(recorded_paths::span_of(row)));
        let paths = map_groups(paths, &Vec::from_iter(0..paths.group_count()), of_paths)?;
        let (path_groups, path_sizes): (_, Vec<_>) = paths.into_iter().collect();
        let size_samples =
            [message_sizes, queue_sizes, path_sizes].into_iter().flatten().flatten().collect();
        let storage =
            Storage::Streamed { resident_rows, message_groups, queue_groups, path_groups };
        let boundaries_ns = boundaries(size_samples, self.records.messages.max_bytes() / 2);
        Ok(RowSource { tables: self, storage, boundaries_ns })
    }

    fn message_span(&self, row: &MessageRow) -> Option<Span> {
        qps::span_of(row, self.summary)
    }

    fn sample_span(&self, row: &QueueRow) -> Option<Span> {
        Some(Span::at(row.at_ns).with_lead(self.sample_interval_ns))
    }
}

impl ResidentRows {
    /// It reads the messages again, unless all were acknowledged.
    fn of(
        first_messages: Vec<MessageRow>,
        unacknowledged: Vec<(u64, u64)>,
        records: &Records,
    ) -> Result<Self, Error> {
        let mut all =
            Self { rows: first_messages, unacknowledged: unacknowledged.into_iter().collect() };
        if !all.unacknowledged.is_empty() {
            records.messages.for_each(|row| {
                if all.follows_a_failure(row) {
                    all.rows.push(row.clone());
                }
            })?;
        }
        Ok(all)
    }

    fn has(&self, row: &MessageRow) -> bool {
        is_first_on_qp(row) || self.follows_a_failure(row)
    }

    fn follows_a_failure(&self, row: &MessageRow) -> bool {
        let before = row.connection.zip(row.sequence.and_then(|it| it.checked_sub(1)));
        row.acked_ns.is_some() && before.is_some_and(|it| self.unacknowledged.contains(&it))
    }
}

fn is_first_on_qp(row: &MessageRow) -> bool {
    row.sequence == Some(0)
}

/// When some rows begin, and how many bytes they take.
type RequirementStatus = (u64, usize);

/// The time that `rows` cover, and their size samples.
fn extent<R>(
    rows: &[R],
    span_of: impl Fn(&R) -> Option<Span>,
) -> (Option<Span>, Vec<RequirementStatus>) {
    let spans = || rows.iter().filter_map(&span_of);
    let size_samples = spans()
        .step_by(ROWS_PER_SIZE_SAMPLE)
        .map(|it| (it.from_ns, ROWS_PER_SIZE_SAMPLE * size_of::<R>()));
    (spans().reduce(Span::hull), size_samples.collect())
}

/// Times between which rows of about `max_bytes` begin.
fn boundaries(mut size_samples: Vec<RequirementStatus>, max_bytes: usize) -> Vec<u64> {
    size_samples.sort_unstable();
    let (mut boundaries_ns, mut bytes) = (Vec::new(), 0);
    for (at_ns, more) in size_samples {
        if bytes > max_bytes && Some(&at_ns) > boundaries_ns.last() {
            boundaries_ns.push(at_ns);
            bytes = 0;
        }
        bytes += more;
    }
    boundaries_ns
}

/// The rows that touch `span`, from a table whose groups cover these `extents`.
fn select<R: Row>(
    table: &LongTable<R>,
    extents: &[Option<Span>],
    span_of: impl Fn(&R) -> Option<Span> + Sync,
    span: Span,
) -> Result<Vec<Vec<R>>, Error> {
    let touches = |other: Option<Span>| other.is_some_and(|other| other.touches(span));
    let groups = Vec::from_iter((0..extents.len()).filter(|&group| touches(extents[group])));
    map_groups(table, &groups, |rows| {
        let mut wanted = Vec::from_iter(rows.iter().filter(|row| touches(span_of(row))).cloned());
        wanted.shrink_to_fit();
        wanted
    })
}

fn map_groups<R: Row, T: Send>(
    table: &LongTable<R>,
    groups: &[usize],
    summarise: impl Fn(&[R]) -> T + Sync,
) -> Result<Vec<T>, Error> {
    let summarise = |&group: &usize| Ok(summarise(&table.group(group)?));
    let some = |groups: &[usize]| parallel::map(groups, summarise);
    groups.chunks(GROUPS_AT_ONCE).flat_map(some).collect()
}
