//! Finds a run's incasts, and what happened at the queue of each.

use std::ops::RangeInclusive;

use fabric_measure::{ListedIncast, Loads, SmallMessages, delivered_ns, for_each_incast_by_class};
use fabric_model::units::Bytes;
use fabric_records::{DropCause, Error, LoadKind, MessageRow, Records, Tier};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::Analysis;
use crate::incast::{ByReceiver, Incast};
use crate::incast_pauses::IncastPauses;
use crate::incast_share::note_minor;
use crate::keys::PortKey;
use crate::run_index::RunIndex;

/// Back-offs, each as the position of its incast, its sender and its time. The time is zero if the
/// message started on a QP that was already slow.
type Backoffs = fabric_records::Sorted<3>;

/// A run's incasts in order of their start, and the time for which ports were paused because of
/// them.
pub(super) fn incasts(analysis: &Analysis, loads: &Loads) -> Result<(Vec<Incast>, u64), Error> {
    let run_index = analysis.run_index;
    let (mut incasts, backoffs) = find(run_index, loads)?;
    if incasts.is_empty() {
        return Ok((incasts, 0));
    }
    let by_receiver = by_receiver(&incasts);
    note_overlaps(&mut incasts, &by_receiver);
    note_full_queues(&mut incasts, &by_receiver, run_index)?;
    note_drops_and_trims(&mut incasts, &by_receiver, run_index)?;
    let pauses = IncastPauses::of(&incasts, &by_receiver, analysis)?;
    for (incast, first) in incasts.iter_mut().zip(&pauses.first) {
        incast.first_pause_after_ns = first.map(|(at_ns, _)| at_ns - incast.start_ns);
    }
    for (incast, doubt_ns) in incasts.iter_mut().zip(&pauses.first_in_doubt) {
        let deadline_ns = incast.deadline_after_ns().map_or(u64::MAX, |it| incast.start_ns + it);
        incast.lacks_records |= doubt_ns.is_some_and(|it| it < deadline_ns);
    }
    note_minor(&mut incasts, &by_receiver, &pauses, analysis)?;
    let paused_ns = pauses.paused_ns(&incasts, analysis);

    let mut backoffs = backoffs.iter().peekable();
    for (position, incast) in (0..).zip(&mut incasts) {
        let own = backoffs.peeking_take_while(|&[of, ..]| of == position);
        let first_of_each_sender = own.dedup_by(|[_, one, _], [_, other, _]| one == other);
        let start_ns = incast.start_ns;
        let after_ns = first_of_each_sender.map(|[.., at_ns]| at_ns.saturating_sub(start_ns));
        incast.count_backoffs(after_ns.collect());
    }
    incasts.retain(|incast| incast.senders > 1);
    for incast in &mut incasts {
        incast.receiver_name = run_index.names.of(incast.receiver);
    }
    incasts.sort_by_key(|incast| (incast.start_ns, incast.receiver));
    Ok((incasts, paused_ns))
}

/// What tells one incast's messages from another's.
#[derive(PartialEq, Eq, Hash)]
enum Key {
    Read { first_id: u64, read: u64 },
    Listed { receiver: u32, priority: u8, starts_ns: RangeInclusive<u64> },
}

/// Finds the incasts and their back-offs. A long run's messages do not fit in memory, so they are
/// joined with the back-offs by sorting both by message id.
fn find(run_index: &RunIndex, loads: &Loads) -> Result<(Vec<Incast>, Backoffs), Error> {
    const MESSAGE: u64 = 0;
    const BACKOFF: u64 = 1;
    let Records { messages, backoffs, .. } = run_index.records;
    let messages = messages.except_slices();
    let end_of = |row: &MessageRow| {
        delivered_ns(row).or(row.failed_ns).unwrap_or(run_index.summary.simulated_time_ns)
    };
    let (mut incasts, mut by_id) = (Vec::<Incast>::new(), messages.sorter());

    // Each priority has its own queues and pauses, so an incast has only one.
    let priority_of =
        |row: &MessageRow| loads.may_be_in_listed_incast(row).then_some(row.priority.into());
    let listed = listed_incasts(run_index, priority_of)?;
    let containing = |message: &MessageRow, start_ns: u64| {
        listed.get(&(message.dst, priority_of(message)?))?.iter().rev().find_map(|in_order| {
            let next = in_order.get(in_order.partition_point(|it| *it.starts_ns.end() < start_ns));
            next.filter(|it| it.has(start_ns, message.bytes))
        })
    };
    let has_reads = run_index.summary.loads.iter().any(|load| load.kind == LoadKind::Reads);
    if listed.is_empty() && !has_reads {
        return Ok((incasts, backoffs.sorter().sort()));
    }

    let mut positions = FxHashMap::default();
    let (mut first_id, mut last_id) = (u64::MAX, 0);
    messages.for_each(|message| {
        let Some(start_ns) = message.start_ns.filter(|_| message.uses_network()) else { return };
        // Each message of a read is from another server, so its senders are counted as they come.
        let (key, listed_senders) = match loads.owner(message.id) {
            Some((load, read)) if load.kind == LoadKind::Reads => {
                (Key::Read { first_id: load.first_id, read }, None)
            }
            _ => {
                let Some(found) = containing(message, start_ns) else { return };
                let (receiver, priority, starts_ns) =
                    (message.dst, message.priority, found.starts_ns.clone());
                (Key::Listed { receiver, priority, starts_ns }, Some(found.senders))
            }
        };
        let position = *positions.entry(key).or_insert_with(|| {
            let MessageRow { dst: receiver, priority, ref tag, .. } = *message;
            let (tag, ids) = (tag.clone(), (message.id, message.id));
            incasts.push(Incast { tag, receiver, priority, start_ns, ids, ..Incast::default() });
            incasts.len() - 1
        });
        let incast = &mut incasts[position];
        incast.cover(start_ns, end_of(message));
        incast.ids = (incast.ids.0.min(message.id), incast.ids.1.max(message.id));
        incast.networks.extend(run_index.networks_between(message.src, message.dst));
        incast.bytes = incast.bytes.saturating_add(message.bytes);
        incast.senders = listed_senders.unwrap_or(incast.senders + 1);
        (first_id, last_id) = (first_id.min(message.id), last_id.max(message.id));
        by_id.push([message.id, MESSAGE, position as u64, start_ns]);
    })?;
    backoffs.for_each(|backoff| {
        if (first_id..=last_id).contains(&backoff.id) {
            by_id.push([backoff.id, BACKOFF, backoff.at_ns, backoff.host.into()]);
        }
    })?;

    let mut joined = backoffs.sorter();
    for (message, backoff) in by_id.sort().iter().tuple_windows() {
        if let ([id, MESSAGE, position, start_ns], [same_id, BACKOFF, at_ns, sender]) =
            (message, backoff)
            && id == same_id
        {
            joined.push([position, sender, if at_ns > start_ns { at_ns } else { 0 }]);
        }
    }
    Ok((incasts, joined.sort()))
}

/// By receiver and priority, the incasts of small messages and then the others, each in order of time.
type Listed = FxHashMap<(u32, u32), [Vec<ListedIncast>; 2]>;

fn listed_incasts(
    run_index: &RunIndex,
    priority_of: impl Fn(&MessageRow) -> Option<u32> + Sync,
) -> Result<Listed, Error> {
    let mut listed = Listed::default();
    for_each_incast_by_class(
        run_index.records,
        priority_of,
        SmallMessages::ByInstant,
        |priority, found| {
            let is_large = found.min_bytes.is_some();
            listed.entry((found.receiver, priority)).or_default()[usize::from(is_large)]
                .push(found);
        },
    )?;
    Ok(listed)
}

/// Leaves out reads from a single server, which are no incasts.
fn by_receiver(incasts: &[Incast]) -> ByReceiver {
    let mut by_receiver = ByReceiver::default();
    let positions = (0..incasts.len()).filter(|&position| incasts[position].senders > 1);
    for position in positions.sorted_by_key(|&position| incasts[position].start_ns) {
        by_receiver.entry(incasts[position].receiver).or_default().push(position);
    }
    by_receiver
}

fn note_overlaps(incasts: &mut [Incast], by_receiver: &ByReceiver) {
    for positions in by_receiver.values() {
        let mut busy_until_ns = 0;
        for &position in positions {
            let incast = &mut incasts[position];
            incast.overlaps_earlier = incast.start_ns < busy_until_ns;
            busy_until_ns = busy_until_ns.max(incast.span().until_ns);
        }
    }
}

/// For each port that reached `switch.queue_limit`, the priorities whose queues may have been the first to.
/// The records give the time only for the port, so they are known by their peaks and samples.
fn first_full_priorities(run_index: &RunIndex) -> Result<FxHashMap<PortKey, Vec<u8>>, Error> {
    let RunIndex { summary, records, fabric, .. } = run_index;
    let frame = Bytes(summary.full_frame_bytes);
    let is_full = |node: u32, bytes: u64| {
        let fabric = fabric.filter(|it| (node as usize) < it.topology.node_count());
        let frame = fabric.map_or(frame, |it| {
            it.switch_settings(fabric_model::ids::NodeId(node)).in_cells(frame)
        });
        summary.queue_limit_bytes.is_some_and(|it| bytes.saturating_add(frame.0) > it)
    };
    let mut full = FxHashMap::<_, Vec<_>>::default();
    records.port_priorities.for_each(|queue| {
        if is_full(queue.node, queue.peak_queue_bytes) {
            full.entry((queue.node, queue.port)).or_default().push(queue.priority);
        }
    })?;
    if full.values().any(|priorities| priorities.len() > 1) {
        let mut first_ns = FxHashMap::default();
        records.queues.for_each(|it| {
            if is_full(it.node, it.peak_bytes) {
                let at_ns = first_ns.entry(((it.node, it.port), it.priority)).or_insert(it.at_ns);
                *at_ns = it.at_ns.min(*at_ns);
            }
        })?;
        for (&port, priorities) in &mut full {
            let sampled_ns = |&priority: &u8| *first_ns.get(&(port, priority)).unwrap_or(&u64::MAX);
            *priorities = priorities.iter().copied().min_set_by_key(sampled_ns);
        }
    }
    Ok(full)
}

fn note_full_queues(
    incasts: &mut [Incast],
    by_receiver: &ByReceiver,
    run_index: &RunIndex,
) -> Result<(), Error> {
    let full = first_full_priorities(run_index)?;
    for port in &run_index.records.ports {
        let Some((at_ns, positions)) = port.limit_reached_ns.zip(by_receiver.get(&port.peer))
        else {
            continue;
        };
        for &position in positions {
            let incast = &mut incasts[position];
            let port_key = (port.node, port.port);
            // The run folders of earlier versions have no peaks for each priority.
            let is_own = full.get(&port_key).is_none_or(|it| it.contains(&incast.priority));
            if is_own && incast.may_use((port_key, incast.priority), run_index) {
                let times = incast.queue_full_after_ns.into_iter().chain(incast.offset_of(at_ns));
                incast.queue_full_after_ns = times.min();
            }
        }
    }
    Ok(())
}

fn note_drops_and_trims(
    incasts: &mut [Incast],
    by_receiver: &ByReceiver,
    run_index: &RunIndex,
) -> Result<(), Error> {
    let records = run_index.records;
    let network_at = |port_key: PortKey, dst| {
        let at_host = run_index.link(port_key).filter(|link| link.port.tier == Tier::Host);
        run_index.network_to(dst, at_host.map_or(port_key.0, |link| link.port.peer))
    };
    let (mut drops, mut trims) = (FirstLosses::default(), FirstLosses::default());
    let of_drops = records.for_each_drop(|drop, cause| {
        if matches!(cause, DropCause::Overflow | DropCause::Lossy)
            && let Some(positions) = by_receiver.get(&drop.dst)
        {
            let network = network_at((drop.node, drop.port), drop.dst);
            drops.note(incasts, positions, (network, drop.priority), drop.from_ns);
        }
    })?;
    let of_trims = records.for_each_trim(|row| {
        if let Some(positions) = by_receiver.get(&row.dst) {
            // An incast may have started between the first and the last trim of a row.
            let class = (network_at((row.node, row.port), row.dst), row.priority);
            trims.note(incasts, positions, class, row.from_ns);
            trims.note(incasts, positions, class, row.until_ns);
        }
    })?;
    for positions in by_receiver.values() {
        let [of_drops, of_trims] = [&drops, &trims].map(|it| it.after_ns(incasts, positions));
        for ((&position, drop_ns), trim_ns) in positions.iter().zip(of_drops).zip(of_trims) {
            incasts[position].first_drop_after_ns = drop_ns;
            incasts[position].first_trim_after_ns = trim_ns;
        }
    }
    let unlisted = run_index.summary.condensed.as_ref().map(|it| it.unlisted_drops);
    let lists_overflows = unlisted.is_none_or(|it| it.overflow == 0 && it.lossy == 0);
    for incast in incasts {
        let until_ns = |first: Option<u64>| incast.start_ns + first.unwrap_or(incast.duration_ns);
        let has_drops = lists_overflows || of_drops.reaches(until_ns(incast.first_drop_after_ns));
        incast.lacks_records =
            !has_drops || !of_trims.reaches(until_ns(incast.first_trim_after_ns));
    }
    Ok(())
}

/// For each incast, network and priority, the first drop or trim before the next incast to its receiver
/// starts.
#[derive(Default)]
struct FirstLosses(FxHashMap<usize, FxHashMap<(u16, u8), u64>>);

impl FirstLosses {
    /// Notes a packet for the host whose incasts are at these `positions`. Its `class` is its network
    /// and its priority.
    fn note(&mut self, incasts: &[Incast], positions: &[usize], class: (u16, u8), at_ns: u64) {
        let started = positions.partition_point(|&it| incasts[it].start_ns <= at_ns);
        if let Some(&latest) = positions[..started].last() {
            let first_ns = self.0.entry(latest).or_default().entry(class).or_insert(at_ns);
            *first_ns = at_ns.min(*first_ns);
        }
    }

    /// The first loss during each of the incasts to one host, counted from its start. They are at these `positions`.
    fn after_ns(&self, incasts: &[Incast], positions: &[usize]) -> Vec<Option<u64>> {
        // Going backwards, this has the first loss of each class since the present incast started.
        let mut next_ns = FxHashMap::<(u16, u8), u64>::default();
        let mut all = Vec::from_iter(positions.iter().rev().map(|position| {
            next_ns.extend(self.0.get(position).into_iter().flatten());
            let incast = &incasts[*position];
            let own = incast.networks.iter().filter_map(|&it| next_ns.get(&(it, incast.priority)));
            incast.offset_of(*own.min()?)
        }));
        all.reverse();
        all
    }
}
