//! The share of an operation's duration for which a port on its paths paused its priority.
//!
//! An operation is a read, an iteration of a training job, or any other single message. Each share
//! depends only on one operation and on the pauses of one queue, and the metric is the largest of
//! them. Added traffic can therefore only add candidates to that maximum, even if it crosses the
//! same ports. `journal/056-metrics-that-cannot-be-diluted.md` has the alternatives.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use fabric_model::Fabric;
use fabric_model::settings::QpCount;
use fabric_records::{
    Error, MessageRow, NodeNames, PortRow, Records, Sorted, Summary, TransferRow,
};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::operation_intervals::OperationIntervals;
use super::pause_calendar::PauseCalendar;
use super::pause_history::{Interval, PauseHistory};
use super::paused_paths::PausedPaths;
use super::paused_queues::{Path, PausedQueue, PausedQueues};
use super::worst::WorstLoads;
use crate::{Figure, Metric, Provenance};

/// So many pauses are held in memory at once, or one for each so many bytes that a table may take.
const MIN_PAUSES_IN_MEMORY: usize = 1 << 18;
const BYTES_PER_PAUSE: usize = 128;

/// The scope of the figure for the whole run. The scope of a reported tag is its index plus one.
const WHOLE_RUN: usize = 0;

/// The largest share that has been found in one scope.
#[derive(Clone, Copy, Default)]
struct WorstQueue {
    share: f64,
    /// An index into the list of paused queues.
    queue: Option<usize>,
    /// The start and the end of the time that it is a share of.
    during_ns: (u64, u64),
}

/// Measures the worst operation of the run, and the worst operation of each reported load.
pub fn paused_shares<'a>(
    summary: &Summary,
    records: &Records,
    fabric: Option<&Fabric>,
    reported_tags: &'a BTreeSet<&'a str>,
) -> Result<WorstLoads<'a>, Error> {
    let paused = PausedQueues::of(records)?;
    let scopes = Vec::from_iter([None].into_iter().chain(reported_tags.iter().copied().map(Some)));
    let mut worst_queues = vec![WorstQueue::default(); scopes.len()];
    let mut least = worst_queues.clone();
    if !paused.all.is_empty() {
        let paths = PausedPaths::of(records, fabric, &paused)?;
        let [known, possible] = operations_on_paths(summary, records, &paths, &scopes)?;
        let raise = |worst_queues: &mut [WorstQueue], operations| {
            for_each_batch_of_queues(records, &paused, |histories| {
                find_worst_queues(operations, &paths, &paused, histories, worst_queues);
            })
        };
        raise(&mut least, &known)?;
        worst_queues.clone_from(&least);
        if !possible.is_empty() {
            raise(&mut worst_queues, &possible)?;
        }
    }
    // With one QP between two hosts, a connection carries every collective between its first and its last.
    if fabric.is_some_and(has_one_qp_per_connection) {
        least.clone_from(&worst_queues);
    }

    let names = NodeNames::from_rows(&records.nodes).with_ports(&records.ports);
    let mut worst = WorstLoads::new(reported_tags);
    for metric in [Metric::PausedShare, Metric::PausedShareMax] {
        for ((&tag, worst_queue), least) in scopes.iter().zip(&worst_queues).zip(&least) {
            worst.offer(metric, tag, 0.0, None, || None);
            let Some(index) = worst_queue.queue else { continue };
            let PausedQueue { port: &PortRow { node, port, .. }, priority, .. } = paused.all[index];
            worst.offer_from(metric, tag, worst_queue.share, || Provenance {
                load: tag.map(str::to_owned),
                part: Some(names.place(node, port)),
                port: Some((node, port)),
                priority: Some(priority),
                during_ns: Some(worst_queue.during_ns),
                interval: (least.share < worst_queue.share)
                    .then_some([least.share, worst_queue.share].map(Figure)),
                ..Provenance::default()
            });
        }
    }
    Ok(worst)
}

fn has_one_qp_per_connection(Fabric { settings, topology, .. }: &Fabric) -> bool {
    let mut hosts = topology.nodes().filter(|&it| topology.is_host(it));
    settings.nic.qps == QpCount::PerPair(1)
        && hosts.all(|it| settings.nccl.qps(&settings.nic, topology.ports(it).len()) <= 1)
}

/// Lists `[from_ns, until_ns, path, scope]` for each operation and each paused path that it uses. A second list
/// has the uses that a condensed run of an earlier version leaves open.
fn operations_on_paths(
    summary: &Summary,
    records: &Records,
    paths: &PausedPaths,
    scopes: &[Option<&str>],
) -> Result<[Sorted<4>; 2], Error> {
    let all = OperationIntervals::of(summary, records)?;
    let uses = |message: &MessageRow, own: Interval, Interval { from_ns, until_ns }| {
        let scope_of = |tag: &str| scopes.binary_search(&Some(tag)).ok();
        let (src, connection) =
            (message.src, message.connection.filter(|_| message.uses_network()));
        let mut taken =
            connection.into_iter().flat_map(move |it| paths.of_connection(src, it, own)).peekable();
        let scopes = taken.peek().map_or([None; 2], |_| {
            // The messages of a job of programs have the tags of their kinds of traffic, and not the job's.
            let job = all.loads.owner(message.id).filter(|(load, _)| *load.tag != *message.tag);
            [scope_of(&message.tag).or(Some(WHOLE_RUN)), job.and_then(|(it, _)| scope_of(&it.tag))]
        });
        taken.flat_map(move |path| {
            scopes.into_iter().flatten().map(move |it| [from_ns, until_ns, path as u64, it as u64])
        })
    };
    let of_messages = |rows: &[MessageRow]| {
        let mut found = FxHashSet::default();
        for message in rows.iter().filter(|it| it.uses_network()) {
            let Some(own) = Interval::of(message) else { continue };
            uses(message, own, all.interval_of(message.id).unwrap_or(own))
                .for_each(|it| _ = found.insert(it));
        }
        Vec::from_iter(found)
    };
    let of_transfers = |rows: &[TransferRow]| {
        let (mut known, mut possible) = (FxHashSet::default(), FxHashSet::default());
        for transfer in rows {
            let message = transfer.as_message();
            for (id, is_known) in all.collectives_of(transfer) {
                let Some(whole) = all.interval_of(id) else { continue };
                let found = if is_known { &mut known } else { &mut possible };
                let from_ns = transfer.start_ns.max(whole.from_ns);
                let own = Interval { from_ns, until_ns: transfer.acked_ns.min(whole.until_ns) };
                found.extend(uses(&message, own, whole));
            }
        }
        (Vec::from_iter(known), Vec::from_iter(possible))
    };
    let (mut operations, mut open) = (records.messages.sorter(), records.transfers.sorter());
    records.messages.summarise(of_messages, |found| operations.extend(found))?;
    records.transfers.summarise(of_transfers, |(known, possible)| {
        operations.extend(known);
        open.extend(possible);
    })?;
    Ok([operations.sort(), open.sort()])
}

/// Reads the pauses of the `paused` queues, as many queues at a time as fit in memory. In each call
/// of `visit`, the queues outside the batch have an empty history.
fn for_each_batch_of_queues(
    records: &Records,
    paused: &PausedQueues,
    mut visit: impl FnMut(&[PauseHistory]),
) -> Result<(), Error> {
    let mut pauses = records.pauses.sorter();
    records.pauses.for_each(|pause| {
        if let Some(&index) = paused.indices.get(&(pause.node, pause.port, pause.priority)) {
            pauses.push([index as u64, pause.from_ns, pause.until_ns]);
        }
    })?;
    let pauses = pauses.sort();
    let mut histories = vec![PauseHistory::default(); paused.all.len()];
    let mut in_memory = 0;
    for (index, of_queue) in &pauses.iter().chunk_by(|&[index, ..]| index as usize) {
        if in_memory >= MIN_PAUSES_IN_MEMORY.max(records.pauses.max_bytes() / BYTES_PER_PAUSE) {
            visit(&histories);
            histories.fill_with(PauseHistory::default);
            in_memory = 0;
        }
        for [_, from_ns, until_ns] in of_queue {
            histories[index].add(Interval { from_ns, until_ns });
            in_memory += 1;
        }
    }
    visit(&histories);
    Ok(())
}

/// Raises each scope's entry in `worst_queues` to the largest share of any of its `operations`.
fn find_worst_queues(
    operations: &Sorted<4>,
    paths: &PausedPaths,
    paused: &PausedQueues,
    histories: &[PauseHistory],
    worst_queues: &mut [WorstQueue],
) {
    let between_switches =
        histories.iter().enumerate().filter(|&(it, _)| paused.all[it].switches.is_some());
    let calendar = LazyCell::new(|| PauseCalendar::of(between_switches));
    for ((from_ns, until_ns), uses) in &operations.iter().dedup().chunk_by(|it| (it[0], it[1])) {
        let operation = Interval { from_ns, until_ns };
        let if_above = |queue: usize, to_beat| {
            let (share, end_ns) = histories[queue].share_above(operation, to_beat)?;
            Some((queue, WorstQueue { share, queue: Some(queue), during_ns: (from_ns, end_ns) }))
        };
        // For each scope, the queues between any switches that would raise its share, the most first.
        let mut candidates = FxHashMap::default();
        for [_, _, path, scope] in uses {
            let to_beat = worst_queues[scope as usize].share;
            let is_worse =
                |a: &(_, WorstQueue), b: &(_, WorstQueue)| b.1.share.total_cmp(&a.1.share);
            let worst = match paths.get(path as usize) {
                Path::Queues(queues) => {
                    queues.iter().filter_map(|&it| if_above(it, to_beat)).min_by(is_worse)
                }
                Path::Segment(segment, priority) => {
                    let all: &Vec<_> = candidates.entry(scope).or_insert_with(|| {
                        let queues = calendar.candidates(operation, to_beat).into_iter();
                        queues.filter_map(|it| if_above(it, to_beat)).sorted_by(is_worse).collect()
                    });
                    all.iter().copied().take_while(|(_, it)| it.share > to_beat).find(
                        |&(queue, _)| {
                            paused.all[queue].switches.is_some_and(|it| segment.has_link(it))
                                && paused.holds_up(queue, *priority)
                        },
                    )
                }
            };
            let Some((_, worst)) = worst else { continue };
            for scope in [scope as usize, WHOLE_RUN] {
                if worst.share > worst_queues[scope].share {
                    worst_queues[scope] = worst;
                }
            }
        }
    }
}
