//! What lies directly behind each pause.
//!
//! A switch pauses a link because what came in on it waits in one of the switch's queues. If that
//! queue has itself been paused, it only passes the pause on. If not, it is the origin. Each pause
//! is looked at halfway through, since what keeps a long one going need not be what set it off.
//! If the paused link had not fed the origin yet when such a pause began, the origin is held to cause
//! that pause only from halfway through.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fabric_records::{Error, ExternalVec, PathRow, PortRow, Summary, Tier};
use rayon::prelude::*;

use super::keys::{EgressQueue, PortKey, Span};
use super::pauses::{Pause, PauseId, queue_of, word_of};
use super::recorded_paths::LOOKBACK_NS;
use super::row_source::{IndexedRows, RowSource};
use super::run_index::RunIndex;
use super::xoffs::Xoffs;

/// A queue only passes pauses on if it was paused for one part in this many of the time that it
/// takes to drain.
const PAUSED_ONE_PART_IN: u64 = 20;

/// A long run's other rows are read again for each batch of so many pauses, which takes about 20 MB.
const PAUSES_AT_ONCE: usize = 1 << 18;

/// What lies directly behind a pause.
#[derive(Clone, Copy)]
pub(super) enum PauseReason {
    /// This queue, of the pause's own priority, was full although free to send.
    Queue {
        node: u32,
        port: u16,
        /// Whether the paused link had not fed that queue yet when the pause began.
        is_taken_over: bool,
    },
    /// A host or a hung switch sent the pause.
    Peer,
    Cycle,
    /// This other pause had stopped the queue behind it.
    Pause(PauseId),
    Unknown,
}

/// The reason for each pause. Each is one word, with its kind in the highest byte.
pub(super) struct PauseReasons(ExternalVec<1>);

impl PauseReasons {
    pub fn of(run_index: &RunIndex, row_source: &RowSource) -> Result<Self, Error> {
        let mut reasons = Self(run_index.pauses.words());
        let (all, xoffs) = (run_index.pauses.ids(), Xoffs::of(run_index.records)?);
        for first in all.clone().step_by(PAUSES_AT_ONCE) {
            let some = first..all.end.min(first + PAUSES_AT_ONCE);
            reasons.find(some, run_index, &xoffs, row_source)?;
        }
        mark_cycles(&mut reasons, run_index);
        Ok(reasons)
    }

    pub fn get(&self, id: PauseId) -> PauseReason {
        let [word] = self.0.get(id);
        let rest = word << 8 >> 8;
        match word >> 56 {
            0 => PauseReason::Unknown,
            1 => PauseReason::Peer,
            2 => PauseReason::Cycle,
            3 => PauseReason::Pause(rest as PauseId),
            _ => {
                let ((node, port), flag) = queue_of(rest);
                PauseReason::Queue { node, port, is_taken_over: flag == 1 }
            }
        }
    }

    pub fn set(&mut self, id: PauseId, reason: PauseReason) {
        let (kind, rest) = match reason {
            PauseReason::Unknown => (0, 0),
            PauseReason::Peer => (1, 0),
            PauseReason::Cycle => (2, 0),
            PauseReason::Pause(behind) => (3, behind as u64),
            PauseReason::Queue { node, port, is_taken_over } => {
                (4, word_of(((node, port), is_taken_over.into())))
            }
        };
        self.0.set(id, [kind << 56 | rest]);
    }

    fn find(
        &mut self,
        ids: Range<PauseId>,
        run_index: &RunIndex,
        xoffs: &Xoffs,
        row_source: &RowSource,
    ) -> Result<(), Error> {
        let times = ids.into_par_iter().filter_map(|id| {
            let pause = run_index.pauses.get(id);
            Some((id, decisive_time(&pause, run_index)?, lead_up(&pause, run_index)))
        });
        let mut chunks = BTreeMap::<_, (Span, Vec<PauseId>)>::new();
        for (id, when, lead_up) in times.collect::<Vec<_>>() {
            let chunk = chunks.entry(row_source.chunk_at(when.until_ns));
            let (span, ids) = chunk.or_insert((when, Vec::new()));
            *span = span.hull(when).hull(lead_up);
            ids.push(id);
        }
        for (span, ids) in chunks.into_values() {
            let found: Vec<_> = row_source.during(span, |indexed| {
                let of_pause = |&id| reason(&run_index.pauses.get(id), run_index, xoffs, indexed);
                ids.par_iter().map(of_pause).collect()
            })?;
            for (id, reason) in ids.into_iter().zip(found) {
                self.set(id, reason.unwrap_or(PauseReason::Unknown));
            }
        }
        Ok(())
    }
}

pub(super) fn halfway_ns(span: Span) -> u64 {
    span.from_ns + span.length_ns() / 2
}

/// Finds the pauses that wait for each other: those that a watchdog reported, those of the cycle
/// that ended the run, and those whose reasons go round. Where paths are in doubt, reasons can go
/// round by mistake, so that is believed only if the run is known to have deadlocked.
fn mark_cycles(reasons: &mut PauseReasons, run_index: &RunIndex) {
    for row in run_index.locked_ports() {
        let egress = ((row.node, row.port), row.priority);
        if let Some((id, _)) = run_index.pauses.during(egress, Span::at(row.paused_since_ns)).last()
            && run_index.link(egress.0).is_some()
        {
            reasons.set(id, PauseReason::Cycle);
        }
    }
    let Summary { cycle, simulated_time_ns, .. } = run_index.summary;
    let hops = Vec::from_iter(cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1)));
    for (id, pause) in run_index.pauses.iter() {
        let is_on_cycle = || {
            let link = run_index.link(pause.egress.0);
            link.is_some_and(|link| hops.contains(&(link.port.node, link.port.peer)))
        };
        if pause.span.until_ns >= *simulated_time_ns && is_on_cycle() {
            reasons.set(id, PauseReason::Cycle);
        }
    }
    let is_believed = fabric_measure::deadlocks(run_index.summary) > 0;
    let of_loop = if is_believed { PauseReason::Cycle } else { PauseReason::Unknown };
    let mut first_walks = run_index.pauses.words();
    for start in run_index.pauses.ids() {
        let (mut id, walk) = (start, [start as u64 + 1]);
        while first_walks.get(id) == [0] {
            first_walks.set(id, walk);
            let PauseReason::Pause(behind) = reasons.get(id) else { break };
            id = behind;
        }
        while first_walks.get(id) == walk
            && let PauseReason::Pause(behind) = reasons.get(id)
        {
            reasons.set(id, of_loop);
            id = behind;
        }
    }
}

/// When the peer did what kept the pause going halfway through, which took effect a little later.
fn decisive_time(pause: &Pause, run_index: &RunIndex) -> Option<Span> {
    let link = run_index.link(pause.egress.0)?;
    let flight_ns =
        link.row.delay_ps / 1_000 + 2 * link.time_for(run_index.summary.full_frame_bytes);
    let halfway = Span::at(halfway_ns(pause.span));
    Some(halfway.with_lead(flight_ns + run_index.summary.pause_reaction_ns))
}

fn reason(
    pause: &Pause,
    run_index: &RunIndex,
    xoffs: &Xoffs,
    indexed: &IndexedRows,
) -> Option<PauseReason> {
    let (port_key, priority) = pause.egress;
    let (link, when) = (run_index.link(port_key)?, decisive_time(pause, run_index)?);
    if link.port.peer_tier == Tier::Host
        || run_index.hang_of(link.port.peer, priority, when).is_some()
    {
        return Some(PauseReason::Peer);
    }
    let (queue, depth) = recorded_queue_behind(pause, &link.row, when, run_index, indexed)
        .or_else(|| queue_behind(pause.egress, link.port.peer, when, run_index, indexed))?;

    let lately = when.with_lead(run_index.link(queue)?.time_for(depth));
    let stops = run_index.pauses.during((queue, priority), lately);
    let stops = stops.map(|(id, span)| (id, span.overlap_ns(lately)));
    let total_ns: u64 = stops.clone().map(|(_, stopped_ns)| stopped_ns).sum();
    let longest = stops.max_by_key(|&(_, stopped_ns)| stopped_ns);
    Some(match longest.filter(|_| total_ns * PAUSED_ONE_PART_IN >= lately.length_ns()) {
        Some((behind, _)) => PauseReason::Pause(behind),
        None => {
            let recorded = xoffs.had_fed(&link.row, priority, pause.span.from_ns, queue.1);
            let is_taken_over = !recorded
                .unwrap_or_else(|| seems_fed_at_start(pause, queue, depth, run_index, indexed));
            PauseReason::Queue { node: queue.0, port: queue.1, is_taken_over }
        }
    })
}

/// From the last moment at which the data that set a pause off can have been sent, until the pause
/// took effect. In between, the data crossed the link, the XOFF came back and the port reacted.
pub(super) fn lead_up(pause: &Pause, run_index: &RunIndex) -> Span {
    let summary = &run_index.summary;
    let round_trip_ns = run_index.link(pause.egress.0).map_or(0, |link| {
        2 * (link.row.delay_ps / 1_000) + summary.pipelines_ns(link.port.tier, link.port.peer_tier)
    });
    Span::at(pause.span.from_ns).with_lead(round_trip_ns + summary.pause_reaction_ns)
}

/// Whether the paused link was already feeding `queue` when the pause began, in a run that did not
/// record that. `depth` is that of the queue halfway through the pause, and is zero if the queue is too
/// shallow for samples to tell.
fn seems_fed_at_start(
    pause: &Pause,
    queue: PortKey,
    depth: u64,
    run_index: &RunIndex,
    indexed: &IndexedRows,
) -> bool {
    let IndexedRows { qps, depths } = indexed;
    let lead_up = lead_up(pause, run_index);
    let was_empty = depth > 0 && depths.depth((queue, pause.egress.1), lead_up) == 0;
    let next_hop = qps.next_hops_after(pause.egress).iter().find(|next_hop| next_hop.out == queue);
    let was_unused =
        next_hop.is_some_and(|next_hop| !qps.is_in_use(next_hop, Span::at(lead_up.from_ns)));
    !was_empty && !was_unused
}

/// The deepest queue that the peer recorded the paused `link` to feed, and its depth. This returns
/// `None` if the ECMP hash gives the answer, or if the records show no queue that can be the reason.
/// They cover only data, so they show none for a link that carries only ACKs.
fn recorded_queue_behind(
    pause: &Pause,
    link: &PortRow,
    when: Span,
    run_index: &RunIndex,
    IndexedRows { qps, depths }: &IndexedRows,
) -> Option<(PortKey, u64)> {
    let rows = qps.recorded_at(link.peer).filter(|_| !qps.are_traced_at(when.until_ns))?;
    let priority = pause.egress.1;
    let lately = Span::at(pause.span.from_ns).with_lead(LOOKBACK_NS).hull(when);
    let entering = || rows.entering_by(((link.peer, link.peer_port), priority), lately);
    let deepest = depths.deepest(link.peer, priority, when);
    if deepest.is_some_and(|((_, port), _)| entering().any(|row| row.has_port(port))) {
        return deepest;
    }
    let fed = BTreeSet::from_iter(entering().flat_map(PathRow::ports)).into_iter();
    let fed =
        fed.map(|port| ((link.peer, port), depths.depth(((link.peer, port), priority), when)));
    deepest_of(fed, run_index).filter(|&(_, depth)| depth > 0 || deepest.is_none())
}

/// Queues that were too shallow to be sampled are told apart by their peaks in the whole run.
fn deepest_of(
    queues: impl Iterator<Item = (PortKey, u64)>,
    run_index: &RunIndex,
) -> Option<(PortKey, u64)> {
    let peak = |port_key| run_index.link(port_key).map(|link| link.row.peak_queue_bytes);
    queues.max_by(|a, b| a.1.cmp(&b.1).then_with(|| peak(a.0).cmp(&peak(b.0))))
}

/// The deepest queue of `switch` that `egress` feeds, and its depth. Where paths are in doubt, a
/// far deeper queue of that switch is taken instead.
fn queue_behind(
    egress: EgressQueue,
    switch: u32,
    when: Span,
    run_index: &RunIndex,
    IndexedRows { qps, depths }: &IndexedRows,
) -> Option<(PortKey, u64)> {
    let (next_hops, deepest) =
        (qps.next_hops_after(egress), depths.deepest(switch, egress.1, when));
    // Most links feed the deepest queue of all, which saves looking at the others.
    let to_deepest = next_hops
        .iter()
        .find(|next_hop| deepest.is_some_and(|(port_key, _)| port_key == next_hop.out));
    if to_deepest.is_some_and(|next_hop| qps.is_in_use(next_hop, when)) {
        return deepest;
    }
    let in_use = next_hops.iter().filter(|next_hop| qps.is_in_use(next_hop, when));
    let depths =
        in_use.map(|next_hop| (next_hop.out, depths.depth((next_hop.out, egress.1), when)));
    let fed = deepest_of(depths, run_index);
    if fed.is_some() && qps.are_traced_at(when.until_ns) {
        return fed;
    }
    fed.filter(|fed| deepest.is_none_or(|deepest| 2 * fed.1 >= deepest.1)).or(deepest)
}
