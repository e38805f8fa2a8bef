//! Follows each pause downstream to where it began. `journal/024-tracing-pauses.md` has the rules
//! that were tried.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use fabric_records::{Error, ExternalVec};
use rustc_hash::FxHashMap;

use super::keys::{EgressQueue, Span};
use super::pause_reasons::{PauseReason, PauseReasons, halfway_ns, lead_up};
use super::pauses::{Pause, PauseId};
use super::row_source::RowSource;
use super::run_index::RunIndex;

/// An origin that causes no pause for this long has ended its episode.
const MAX_GAP_NS: u64 = 1_000_000;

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
    /// Whether the pause began before its link fed its origin, so that something else set it off.
    is_taken_over: bool,
}

pub(super) struct PauseTrees {
    pub trees: Vec<PauseTree>,
    /// The [`TreePosition`] of each pause, unless it could not be traced.
    tree_positions: ExternalVec<1>,
}

/// For each tree and each of some times, the earliest start of those of its pauses that came straight
/// from its root and had not ended before that time.
pub(super) struct FirstHops(BTreeMap<(u32, u64), u64>);

impl FirstHops {
    /// The first moment in `span` at which such a pause was in force. `span` must begin at one of the times.
    pub fn first_in(&self, tree: &PauseTree, span: Span) -> Option<u64> {
        let mut later = self.0.range((tree.number, span.from_ns)..=(tree.number, u64::MAX));
        let (_, &from_ns) = later.next()?;
        (from_ns <= span.until_ns).then_some(from_ns.max(span.from_ns))
    }
}

impl TreePosition {
    /// Zero stands for none.
    fn pack(position: Option<Self>) -> [u64; 1] {
        [position.map_or(0, |Self { tree, hops, is_taken_over }| {
            u64::from(tree) << 32 | u64::from(is_taken_over) << 16 | u64::from(hops.get())
        })]
    }

    fn unpack([word]: [u64; 1]) -> Option<Self> {
        let hops = NonZeroU16::new(word as u16)?;
        Some(Self { tree: (word >> 32) as u32, hops, is_taken_over: word >> 16 & 1 == 1 })
    }
}

impl PauseRoot {
    /// The root, if the `reason` for a pause of `egress` is one.
    fn of(reason: PauseReason, egress: EgressQueue) -> Option<Self> {
        match reason {
            PauseReason::Queue { node, port, .. } => Some(Self::Queue(((node, port), egress.1))),
            PauseReason::Peer => Some(Self::Peer(egress)),
            PauseReason::Cycle => Some(Self::Cycle),
            PauseReason::Pause(_) | PauseReason::Unknown => None,
        }
    }
}

impl PauseTrees {
    pub fn of(run_index: &RunIndex, row_source: &RowSource) -> Result<Self, Error> {
        let reasons = PauseReasons::of(run_index, row_source)?;
        let mut pause_trees = Self { trees: Vec::new(), tree_positions: run_index.pauses.words() };
        pause_trees.group_by_root(&reasons, run_index);
        pause_trees.assign_descendants(reasons, run_index);
        for (id, pause) in run_index.pauses.iter() {
            let Some(position) = pause_trees.position_of(id) else { continue };
            let tree = &mut pause_trees.trees[position.tree as usize];
            tree.span.until_ns = tree.span.until_ns.max(pause.span.until_ns);
            tree.paused_ns += pause.span.length_ns();
        }
        Ok(pause_trees)
    }

    fn position_of(&self, id: PauseId) -> Option<TreePosition> {
        TreePosition::unpack(self.tree_positions.get(id))
    }

    /// The pause tree that a pause belongs to, unless it could not be traced.
    pub fn tree_of(&self, id: PauseId) -> Option<&PauseTree> {
        self.position_of(id).map(|position| &self.trees[position.tree as usize])
    }

    /// Whether any of these `pauses` belongs to `tree`.
    pub fn has_any(&self, tree: &PauseTree, pauses: impl Iterator<Item = (PauseId, Span)>) -> bool {
        pauses.filter_map(|(id, _)| self.position_of(id)).any(|it| it.tree == tree.number)
    }

    /// The pauses of `tree` in order, each with its [`TreePosition::hops`].
    pub fn pauses_of(
        &self,
        tree: &PauseTree,
        run_index: &RunIndex,
    ) -> impl Iterator<Item = (Pause, u16)> {
        run_index.pauses.ids().filter_map(|id| {
            let position = self.position_of(id).filter(|it| it.tree == tree.number)?;
            Some((run_index.pauses.get(id), position.hops.get()))
        })
    }

    /// Finds when each tree's root was first pausing its neighbours, after each of the sorted `times_ns`.
    pub fn first_hops(&self, times_ns: &[u64], run_index: &RunIndex) -> FirstHops {
        let mut starts = BTreeMap::new();
        for (id, pause) in run_index.pauses.iter() {
            let position = self.position_of(id).filter(|it| it.hops == NonZeroU16::MIN);
            let Some(TreePosition { tree, is_taken_over, .. }) = position else { continue };
            let Span { from_ns, until_ns } = caused_part(&pause, is_taken_over, run_index);
            // Only a damaged table has a pause that ends before it begins, and `check` reports that.
            if from_ns <= until_ns
                && let Some(&time_ns) =
                    times_ns[..times_ns.partition_point(|&it| it <= until_ns)].last()
            {
                let earliest = starts.entry((tree, time_ns)).or_insert(from_ns);
                *earliest = from_ns.min(*earliest);
            }
        }
        // A pause that lasts until one time also lasts until every earlier one.
        let mut later = None;
        for (&(tree, _), from_ns) in starts.iter_mut().rev() {
            if let Some((_, later_ns)) = later.filter(|&(other, _)| other == tree) {
                *from_ns = u64::min(*from_ns, later_ns);
            }
            later = Some((tree, *from_ns));
        }
        FirstHops(starts)
    }

    /// Groups the pauses that come straight from a root.
    fn group_by_root(&mut self, reasons: &PauseReasons, run_index: &RunIndex) {
        let mut latest = FxHashMap::default();
        for (id, pause @ Pause { egress, span }) in run_index.pauses.iter() {
            let reason = reasons.get(id);
            let Some(root) = PauseRoot::of(reason, egress) else { continue };
            let is_taken_over = matches!(reason, PauseReason::Queue { is_taken_over: true, .. });
            let caused = caused_part(&pause, is_taken_over, run_index);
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
            let position = TreePosition { tree: *tree, hops: NonZeroU16::MIN, is_taken_over };
            self.tree_positions.set(id, TreePosition::pack(Some(position)));
        }
    }

    /// Gives each other pause the pause tree of the one behind it.
    fn assign_descendants(&mut self, mut reasons: PauseReasons, run_index: &RunIndex) {
        let mut chain = Vec::new();
        for mut id in run_index.pauses.ids() {
            // Taking each reason as it is followed means that no chain is walked twice.
            while let PauseReason::Pause(behind) = reasons.get(id) {
                reasons.set(id, PauseReason::Unknown);
                chain.push(std::mem::replace(&mut id, behind));
            }
            let mut position = self.position_of(id);
            while let Some(id) = chain.pop() {
                position =
                    position.map(|it| TreePosition { hops: it.hops.saturating_add(1), ..it });
                self.tree_positions.set(id, TreePosition::pack(position));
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
