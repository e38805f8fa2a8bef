//! The messages and queue samples of any stretch of a run.
//!
//! A short run's are indexed once. A long run's would not fit in memory, so each question gets only
//! the rows that touch its own stretch of time, and a long stretch is taken a chapter at a time.

use std::sync::OnceLock;

use fabric_model::Fabric;
use fabric_model::ecmp::Tracer;
use fabric_model::settings::RecordSettings;
use fabric_records::{Error, LongTable, MessageRow, QueueRow, Records, Row, Summary, Table};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::Inquiry;
use super::blame::Blame;
use super::depths::Depths;
use super::flows::{self, Carried, Flows, Troubles};
use super::scene::{Scene, Span};

/// Each group takes several megabytes while it is read.
const GROUPS_AT_ONCE: usize = 4;
/// One row in this many is noted, to tell how many rows a stretch of time has.
const ROWS_PER_MARK: usize = 256;

/// All that bears on some stretch of time, and perhaps more.
pub(super) struct Evidence<'a> {
    pub flows: Flows<'a>,
    pub depths: Depths<'a>,
}

pub(super) struct Archive<'a> {
    source: &'a Source<'a>,
    stock: Stock<'a>,
    /// Where each chapter but the first begins, in order.
    cuts_ns: Vec<u64>,
}

enum Stock<'a> {
    Whole(Evidence<'a>),
    Shelved {
        /// The messages that bear on other times than their own, and so are in all evidence.
        landmarks: Landmarks,
        /// For each group of each table, the time that its rows cover.
        message_groups: Vec<Option<Span>>,
        queue_groups: Vec<Option<Span>>,
    },
}

/// The first message of each connection decides its path. One that is acknowledged after another
/// has failed is the only sign that the other was over by then.
struct Landmarks {
    rows: Vec<MessageRow>,
    /// The connection and sequence of each message that was never acknowledged.
    unacknowledged: FxHashSet<(u64, u64)>,
}

struct Source<'a> {
    summary: &'a Summary,
    records: &'a Records,
    tracer: Option<Tracer<'a>>,
    troubles: Troubles,
    sample_interval_ns: u64,
}

impl Archive<'_> {
    /// Indexes a run and puts the `first` question to it, while other work is done `meanwhile`.
    /// The `second` question gets the results of both.
    pub fn inquire<F: Send, M: Send, T>(
        summary: &Summary,
        records: &Records,
        fabric: Option<&Fabric>,
        first: impl FnOnce(&Inquiry) -> Result<F, Error> + Send,
        meanwhile: impl FnOnce() -> M + Send,
        second: impl FnOnce(&Inquiry, F, M) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let recorded = fabric.map_or(RecordSettings::default(), |it| it.settings.records.clone());
        let (tracer, sample_interval_ns) =
            (fabric.and_then(Tracer::new), recorded.queue_interval.as_nanos());
        let (source, carried) = (OnceLock::new(), OnceLock::new());
        let index = || {
            let troubles = Troubles::of(records)?;
            let source = source.get_or_init(|| Source {
                summary,
                records,
                tracer,
                troubles,
                sample_interval_ns,
            });
            let open = || match records.messages.held().zip(records.queues.held()) {
                Some((messages, queues)) => {
                    let stock = Stock::Whole(source.index(messages, queues, &carried));
                    Ok(Archive { source, stock, cuts_ns: Vec::new() })
                }
                None => source.shelve(),
            };
            let (archive, scene) = rayon::join(open, || Scene::of(summary, records, fabric));
            let (archive, scene) = (archive?, scene?);
            let blame = Blame::of(&scene, &archive)?;
            let answer = first(&Inquiry { scene: &scene, archive: &archive, blame: &blame })?;
            Ok::<_, Error>((scene, archive, blame, answer))
        };
        let (indexed, other) = rayon::join(index, meanwhile);
        let (scene, archive, blame, answer) = indexed?;
        second(&Inquiry { scene: &scene, archive: &archive, blame: &blame }, answer, other)
    }

    /// Which chapter a time is in.
    pub fn chapter_at(&self, at_ns: u64) -> usize {
        self.cuts_ns.partition_point(|&cut| cut <= at_ns)
    }

    /// The parts of `span` that are in each chapter. No two share an instant.
    pub fn by_chapter(&self, span: Span) -> impl Iterator<Item = Span> {
        // Damaged records may end a span before it starts.
        let chapters = self.chapter_at(span.from_ns)..self.chapter_at(span.until_ns);
        let cuts = self.cuts_ns.get(chapters).unwrap_or_default();
        let starts = [span.from_ns].into_iter().chain(cuts.iter().copied());
        let ends = cuts.iter().map(|cut| cut - 1).chain([span.until_ns]);
        starts.zip(ends).map(|(from_ns, until_ns)| Span { from_ns, until_ns })
    }

    /// Answers the `questions`, side by side if that takes no more memory.
    pub fn each<Q: Sync, T: Send>(
        &self,
        questions: &[Q],
        answer: impl Fn(&Q) -> Result<T, Error> + Sync + Send,
    ) -> Result<Vec<T>, Error> {
        match self.stock {
            Stock::Whole(_) => questions.par_iter().map(answer).collect(),
            Stock::Shelved { .. } => questions.iter().map(answer).collect(),
        }
    }

    /// The same for two questions of different kinds.
    pub fn both<A: Send, B: Send>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self.stock {
            Stock::Whole(_) => rayon::join(first, second),
            Stock::Shelved { .. } => (first(), second()),
        }
    }

    /// Lends `ask` what bears on `span`.
    pub fn during<T>(&self, span: Span, ask: impl FnOnce(&Evidence<'_>) -> T) -> Result<T, Error> {
        let (landmarks, message_groups, queue_groups) = match &self.stock {
            Stock::Whole(evidence) => return Ok(ask(evidence)),
            Stock::Shelved { landmarks, message_groups, queue_groups } => {
                (landmarks, message_groups, queue_groups)
            }
        };
        let (source, records) = (self.source, self.source.records);
        let others = |row: &MessageRow| source.message_span(row).filter(|_| !landmarks.has(row));
        let (messages, queues) = rayon::join(
            || select(&records.messages, message_groups, others, span),
            || select(&records.queues, queue_groups, |row| source.sample_span(row), span),
        );
        let mut messages = messages?;
        messages.push(landmarks.rows.clone());
        Ok(ask(&source.index(&messages.into(), &queues?.into(), &OnceLock::new())))
    }
}

impl Source<'_> {
    /// `carried` is an empty place for what the evidence borrows.
    fn index<'a>(
        &self,
        messages: &'a Table<MessageRow>,
        queues: &'a Table<QueueRow>,
        carried: &'a OnceLock<Vec<Carried<'a>>>,
    ) -> Evidence<'a> {
        let trace = || {
            let carried = carried.get_or_init(|| flows::carried(self.summary, messages));
            Flows::of(carried, self.records, &self.troubles, self.tracer.as_ref())
        };
        let (flows, depths) = rayon::join(trace, || Depths::of(queues, self.sample_interval_ns));
        Evidence { flows, depths }
    }

    /// Reads both tables once, to learn where in them each time is.
    fn shelve(&self) -> Result<Archive<'_>, Error> {
        let Records { messages, queues, .. } = self.records;
        let of_messages = |rows: &[MessageRow]| {
            let openers = Vec::from_iter(rows.iter().filter(|row| is_opener(row)).cloned());
            let unacknowledged = rows.iter().filter(|row| row.acked_ns.is_none());
            let unacknowledged = unacknowledged.filter_map(|row| row.connection.zip(row.sequence));
            (extent(rows, |row| self.message_span(row)), (openers, Vec::from_iter(unacknowledged)))
        };
        let of_queues = |rows: &[QueueRow]| extent(rows, |row| self.sample_span(row));
        let (messages, queues) = rayon::join(
            || map_groups(messages, &Vec::from_iter(0..messages.group_count()), of_messages),
            || map_groups(queues, &Vec::from_iter(0..queues.group_count()), of_queues),
        );
        let (extents, notable): (Vec<_>, Vec<_>) = messages?.into_iter().unzip();
        let (message_groups, message_marks): (_, Vec<_>) = extents.into_iter().unzip();
        let (openers, unacknowledged): (Vec<_>, Vec<_>) = notable.into_iter().unzip();
        let landmarks = Landmarks::of(openers.concat(), unacknowledged.concat(), self.records)?;
        let (queue_groups, queue_marks): (_, Vec<_>) = queues?.into_iter().collect();
        let marks = message_marks.into_iter().chain(queue_marks).flatten().collect();
        let stock = Stock::Shelved { landmarks, message_groups, queue_groups };
        let cuts_ns = cuts(marks, self.records.messages.max_bytes() / 2);
        Ok(Archive { source: self, stock, cuts_ns })
    }

    fn message_span(&self, row: &MessageRow) -> Option<Span> {
        flows::span_of(row, self.summary)
    }

    fn sample_span(&self, row: &QueueRow) -> Option<Span> {
        Some(Span::at(row.at_ns).with_lead(self.sample_interval_ns))
    }
}

impl Landmarks {
    /// It reads the messages again, unless all were acknowledged.
    fn of(
        openers: Vec<MessageRow>,
        unacknowledged: Vec<(u64, u64)>,
        records: &Records,
    ) -> Result<Self, Error> {
        let mut all = Self { rows: openers, unacknowledged: unacknowledged.into_iter().collect() };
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
        is_opener(row) || self.follows_a_failure(row)
    }

    fn follows_a_failure(&self, row: &MessageRow) -> bool {
        let before = row.connection.zip(row.sequence.and_then(|it| it.checked_sub(1)));
        row.acked_ns.is_some() && before.is_some_and(|it| self.unacknowledged.contains(&it))
    }
}

fn is_opener(row: &MessageRow) -> bool {
    row.sequence == Some(0)
}

/// When some rows begin, and how many bytes they take.
type RequirementStatus = (u64, usize);

/// The time that `rows` cover, and their marks.
fn extent<R>(
    rows: &[R],
    span_of: impl Fn(&R) -> Option<Span>,
) -> (Option<Span>, Vec<RequirementStatus>) {
    let spans = || rows.iter().filter_map(&span_of);
    let marks =
        spans().step_by(ROWS_PER_MARK).map(|it| (it.from_ns, ROWS_PER_MARK * size_of::<R>()));
    (spans().reduce(Span::hull), marks.collect())
}

/// Times between which rows of about `max_bytes` begin.
fn cuts(mut marks: Vec<RequirementStatus>, max_bytes: usize) -> Vec<u64> {
    marks.sort_unstable();
    let (mut cuts_ns, mut bytes) = (Vec::new(), 0);
    for (at_ns, more) in marks {
        if bytes > max_bytes && Some(&at_ns) > cuts_ns.last() {
            cuts_ns.push(at_ns);
            bytes = 0;
        }
        bytes += more;
    }
    cuts_ns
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
    digest: impl Fn(&[R]) -> T + Sync,
) -> Result<Vec<T>, Error> {
    let digest = |&group: &usize| Ok(digest(&table.group(group)?));
    let some = |groups: &[usize]| groups.par_iter().map(digest).collect::<Vec<_>>();
    groups.chunks(GROUPS_AT_ONCE).flat_map(some).collect()
}
