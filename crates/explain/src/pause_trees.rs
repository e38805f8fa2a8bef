//! Follows each pause downstream to where it began. `journal/024-tracing-pauses.md` has the rules
//! that were tried.
//!
//! A switch pauses a link because what came in on it waits in one of the switch's queues. If that
//! queue has itself been paused, it only passes the pause on. If not, it is the origin. Each pause
//! is looked at halfway through, since what keeps a long one going need not be what set it off.
//! If the origin had no queue yet when such a pause began, it is held to cause that pause only from
//! halfway through.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;

use fabric_records::{Error, PathRow, PortRow, Summary, Tier};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::recorded_paths::LOOKBACK_NS;
use super::row_source::{IndexedRows, RowSource};
use super::run_index::{EgressQueue, Pause, PauseId, PortKey, RunIndex, Span};

/// An origin that causes no pause for this long has ended its episode.
const MAX_GAP_NS: u64 = 1_000_000;

/// A queue only passes pauses on if it was paused for one part in this many of the time that it
/// takes to drain.
const PAUSED_ONE_PART_IN: u64 = 20;

/// Enough to keep all threads busy.
const PAUSES_AT_ONCE: usize = 1 << 16;

/// Where pauses begin.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum PauseRoot {
    /// This queue was full, although free to send.
    Queue(EgressQueue),
    /// A host or a hung switch paused this egress queue, so there is no queue to follow.
    Peer(EgressQueue),
    /// Paused egress queues waited for each other. Cycles that hold at the same time count as one
    /// root.
    Cycle,
}

/// The pauses that spread from one root in one span of time. The report shows it as an episode.
pub struct PauseTree {
    /// Its position in [`PauseTrees::trees`].
    pub number: u32,
    pub root: PauseRoot,
    /// The root's egress queue, or the first egress queue of a cycle to be paused.
    pub origin: EgressQueue,
    pub span: Span,
    /// When the last pause that came straight from the root ended.
    pub root_until_ns: u64,
    pub paused_ns: u64,
}

/// Where a pause belongs.
#[derive(Clone, Copy)]
pub(super) struct TreePosition {
    /// Its [`PauseTree::number`].
    pub tree: u32,
    /// How many links the pauses had crossed, with this one.
    pub hops: NonZeroU16,
    /// Whether the pause began before its origin had a queue, so that something else set it off.
    is_taken_over: bool,
}

pub(super) struct PauseTrees {
    pub trees: Vec<PauseTree>,
    /// For each of [`RunIndex::pauses`], unless it could not be traced.
    tree_positions: Vec<Option<TreePosition>>,
}

/// What lies directly behind a pause.
#[derive(Clone, Copy)]
enum PauseReason {
    /// A [`PauseRoot::Queue`], of the pause's own priority.
    Queue {
        node: u32,
        port: u16,
        /// Whether that queue did not exist yet when the pause began.
        is_taken_over: bool,
    },
    /// The [`PauseRoot::Peer`] of its own egress queue.
    Peer,
    Cycle,
    /// This other pause had stopped the queue behind it.
    Pause(PauseId),
    Unknown,
}

impl PauseReason {
    /// The root, if a pause of `egress` came straight from one.
    fn root(self, egress: EgressQueue) -> Option<PauseRoot> {
        match self {
            Self::Queue { node, port, .. } => Some(PauseRoot::Queue(((node, port), egress.1))),
            Self::Peer => Some(PauseRoot::Peer(egress)),
            Self::Cycle => Some(PauseRoot::Cycle),
            Self::Pause(_) | Self::Unknown => None,
        }
    }
}

impl PauseTrees {
    pub fn of(run_index: &RunIndex, row_source: &RowSource) -> Result<Self, Error> {
        let mut reasons = reasons(run_index, row_source)?;
        mark_cycles(&mut reasons, run_index);
        let mut pause_trees = Self { trees: Vec::new(), tree_positions: vec![None; reasons.len()] };
        pause_trees.group_by_root(&reasons, run_index);
        pause_trees.assign_descendants(reasons);
        for (pause, tree_position) in run_index.pauses.iter().zip(&pause_trees.tree_positions) {
            let Some(tree_position) = tree_position else { continue };
            let tree = &mut pause_trees.trees[tree_position.tree as usize];
            tree.span.until_ns = tree.span.until_ns.max(pause.span.until_ns);
            tree.paused_ns += pause.span.length_ns();
        }
        Ok(pause_trees)
    }

    /// The pause tree that a pause belongs to, unless it could not be traced.
    pub fn tree_of(&self, position: PauseId) -> Option<&PauseTree> {
        self.tree_positions[position as usize]
            .map(|tree_position| &self.trees[tree_position.tree as usize])
    }

    /// Whether any of the pauses at these `positions` belongs to `tree`.
    pub fn has_any(&self, tree: &PauseTree, positions: &[PauseId]) -> bool {
        positions.iter().filter_map(|&it| self.tree_of(it)).any(|it| it.number == tree.number)
    }

    /// The pauses of `tree` in order, each with its [`TreePosition::hops`].
    pub fn pauses_of<'a>(
        &self,
        tree: &PauseTree,
        run_index: &'a RunIndex,
    ) -> impl Iterator<Item = (&'a Pause, u16)> {
        run_index.pauses.iter().zip(&self.tree_positions).filter_map(|(pause, tree_position)| {
            Some((pause, tree_position.filter(|it| it.tree == tree.number)?.hops.get()))
        })
    }

    /// For each pause tree, when pauses that came straight from its root were in force. The spans
    /// are in order, and do not overlap.
    pub fn first_hop_spans(&self, run_index: &RunIndex) -> Vec<Vec<Span>> {
        let mut spans = vec![Vec::<Span>::new(); self.trees.len()];
        for (pause, tree_position) in run_index.pauses.iter().zip(&self.tree_positions) {
            let Some(tree_position) = tree_position.filter(|it| it.hops == NonZeroU16::MIN) else {
                continue;
            };
            let spans = &mut spans[tree_position.tree as usize];
            let mut span = caused_part(pause, tree_position.is_taken_over, run_index);
            // Only a damaged table has a pause that ends before it begins, and `check` reports that.
            if span.until_ns < span.from_ns {
                continue;
            }
            // The caused part of an earlier pause can begin after this one does.
            let earlier = spans.partition_point(|it| it.until_ns < span.from_ns);
            let touching = earlier..spans.partition_point(|it| it.from_ns <= span.until_ns);
            span = spans.drain(touching).fold(span, Span::hull);
            spans.insert(earlier, span);
        }
        spans
    }

    /// Groups the pauses that come straight from a root.
    fn group_by_root(&mut self, reasons: &[PauseReason], run_index: &RunIndex) {
        let mut latest = FxHashMap::default();
        for (position, (&reason, pause)) in reasons.iter().zip(&run_index.pauses).enumerate() {
            let Pause { egress, span } = *pause;
            let Some(root) = reason.root(egress) else { continue };
            let is_taken_over = matches!(reason, PauseReason::Queue { is_taken_over: true, .. });
            let caused = caused_part(pause, is_taken_over, run_index);
            let fresh = self.trees.len() as u32;
            let tree = latest.entry(root).or_insert(fresh);
            let is_going_on =
                |it: &&mut PauseTree| span.with_lead(MAX_GAP_NS).from_ns <= it.root_until_ns;
            if let Some(known) = self.trees.get_mut(*tree as usize).filter(is_going_on) {
                known.span.from_ns = known.span.from_ns.min(caused.from_ns);
                known.root_until_ns = known.root_until_ns.max(span.until_ns);
            } else {
                let origin = match root {
                    PauseRoot::Queue(origin) | PauseRoot::Peer(origin) => origin,
                    PauseRoot::Cycle => egress,
                };
                *tree = fresh;
                self.trees.push(PauseTree {
                    number: fresh,
                    root,
                    origin,
                    span: caused,
                    root_until_ns: span.until_ns,
                    paused_ns: 0,
                });
            }
            self.tree_positions[position] =
                Some(TreePosition { tree: *tree, hops: NonZeroU16::MIN, is_taken_over });
        }
    }

    /// Gives each other pause the pause tree of the one behind it.
    fn assign_descendants(&mut self, mut reasons: Vec<PauseReason>) {
        let mut chain = Vec::new();
        for start in 0..reasons.len() {
            let mut position = start;
            // Taking each reason as it is followed means that no chain is walked twice.
            while let PauseReason::Pause(behind) =
                std::mem::replace(&mut reasons[position], PauseReason::Unknown)
            {
                chain.push(std::mem::replace(&mut position, behind as usize));
            }
            let mut tree_position = self.tree_positions[position];
            while let Some(position) = chain.pop() {
                tree_position =
                    tree_position.map(|it| TreePosition { hops: it.hops.saturating_add(1), ..it });
                self.tree_positions[position] = tree_position;
            }
        }
    }
}

/// The part of a pause that its origin is known to have caused. Traffic that was under way halfway
/// through can have had an effect on the paused port only a round trip later.
fn caused_part(pause: &Pause, is_taken_over: bool, run_index: &RunIndex) -> Span {
    if !is_taken_over {
        return pause.span;
    }
    let from_ns = halfway_ns(pause.span).saturating_add(lead_up(pause, run_index).length_ns());
    Span { from_ns: from_ns.min(pause.span.until_ns), ..pause.span }
}

fn halfway_ns(span: Span) -> u64 {
    span.from_ns + span.length_ns() / 2
}

/// Finds the pauses that wait for each other: those that a watchdog reported, those of the cycle
/// that ended the run, and those whose reasons go round. Where paths are in doubt, reasons can go
/// round by mistake, so that is believed only if the run is known to have deadlocked.
fn mark_cycles(reasons: &mut [PauseReason], run_index: &RunIndex) {
    for row in run_index.locked_ports() {
        let egress = ((row.node, row.port), row.priority);
        if let Some(&position) =
            run_index.pauses_during(egress, Span::at(row.paused_since_ns)).last()
            && run_index.link(egress.0).is_some()
        {
            reasons[position as usize] = PauseReason::Cycle;
        }
    }
    let Summary { cycle, simulated_time_ns, .. } = run_index.summary;
    let hops = Vec::from_iter(cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1)));
    for (reason, pause) in reasons.iter_mut().zip(&run_index.pauses) {
        let is_on_cycle = || {
            let link = run_index.link(pause.egress.0);
            link.is_some_and(|link| hops.contains(&(link.port.node, link.port.peer)))
        };
        if pause.span.until_ns >= *simulated_time_ns && is_on_cycle() {
            *reason = PauseReason::Cycle;
        }
    }
    let is_believed = fabric_measure::deadlocks(run_index.summary) > 0;
    let mut first_walks = vec![None; reasons.len()];
    for walk in 0..reasons.len() as PauseId {
        let mut position = walk as usize;
        while first_walks[position].is_none() {
            first_walks[position] = Some(walk);
            let PauseReason::Pause(behind) = reasons[position] else { break };
            position = behind as usize;
        }
        while let (true, PauseReason::Pause(behind)) =
            (first_walks[position] == Some(walk), reasons[position])
        {
            reasons[position] = if is_believed { PauseReason::Cycle } else { PauseReason::Unknown };
            position = behind as usize;
        }
    }
}

/// For each of [`RunIndex::pauses`].
fn reasons(run_index: &RunIndex, row_source: &RowSource) -> Result<Vec<PauseReason>, Error> {
    let mut chunks = BTreeMap::<_, (Span, Vec<PauseId>)>::new();
    let times = run_index.pauses.chunks(PAUSES_AT_ONCE).flat_map(|some| {
        some.par_iter().map(|pause| decisive_time(pause, run_index)).collect::<Vec<_>>()
    });
    for (position, when) in (0..).zip(times) {
        let Some(when) = when else { continue };
        let chunk = chunks.entry(row_source.chunk_at(when.until_ns));
        let (span, positions) = chunk.or_insert((when, Vec::new()));
        *span = span.hull(when).hull(lead_up(run_index.pause(position), run_index));
        positions.push(position);
    }
    let mut reasons = vec![PauseReason::Unknown; run_index.pauses.len()];
    for (span, positions) in chunks.into_values() {
        let found: Vec<_> = row_source.during(span, |indexed| {
            positions
                .par_iter()
                .map(|&position| reason(run_index.pause(position), run_index, indexed))
                .collect()
        })?;
        for (position, reason) in positions.into_iter().zip(found) {
            reasons[position as usize] = reason.unwrap_or(PauseReason::Unknown);
        }
    }
    Ok(reasons)
}

/// When the peer did what kept the pause going halfway through, which took effect a little later.
fn decisive_time(pause: &Pause, run_index: &RunIndex) -> Option<Span> {
    let link = run_index.link(pause.egress.0)?;
    let flight_ns =
        link.row.delay_ps / 1_000 + 2 * link.time_for(run_index.summary.full_frame_bytes);
    let halfway = Span::at(halfway_ns(pause.span));
    Some(halfway.with_lead(flight_ns + run_index.summary.pause_reaction_ns))
}

fn reason(pause: &Pause, run_index: &RunIndex, indexed: &IndexedRows) -> Option<PauseReason> {
    let (port_key, priority) = pause.egress;
    let (link, when) = (run_index.link(port_key)?, decisive_time(pause, run_index)?);
    if link.port.peer_tier == Tier::Host || run_index.hang_of(link.port.peer, when).is_some() {
        return Some(PauseReason::Peer);
    }
    let (queue, depth) = recorded_queue_behind(pause, &link.row, when, run_index, indexed)
        .or_else(|| queue_behind(pause.egress, link.port.peer, when, run_index, indexed))?;

    let lately = when.with_lead(run_index.link(queue)?.time_for(depth));
    let stops = run_index.pauses_during((queue, priority), lately).iter().copied();
    let stopped_ns = |&position: &PauseId| run_index.pause(position).span.overlap_ns(lately);
    let total_ns: u64 = stops.clone().map(|position| stopped_ns(&position)).sum();
    let longest = stops.max_by_key(stopped_ns);
    Some(match longest.filter(|_| total_ns * PAUSED_ONE_PART_IN >= lately.length_ns()) {
        Some(behind) => PauseReason::Pause(behind),
        None => {
            let is_taken_over = !was_fed_at_start(pause, queue, depth, run_index, indexed);
            PauseReason::Queue { node: queue.0, port: queue.1, is_taken_over }
        }
    })
}

/// From the last moment at which the data that set a pause off can have been sent, until the pause
/// took effect. In between, the data crossed the link, the XOFF came back and the port reacted.
fn lead_up(pause: &Pause, run_index: &RunIndex) -> Span {
    let summary = &run_index.summary;
    let round_trip_ns = run_index.link(pause.egress.0).map_or(0, |link| {
        2 * (link.row.delay_ps / 1_000) + summary.pipelines_ns(link.port.tier, link.port.peer_tier)
    });
    Span::at(pause.span.from_ns).with_lead(round_trip_ns + summary.pause_reaction_ns)
}

/// Whether the paused link was already feeding `queue` when the pause began. `depth` is that of the
/// queue halfway through the pause, and is zero if the queue is too shallow for samples to tell.
fn was_fed_at_start(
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
