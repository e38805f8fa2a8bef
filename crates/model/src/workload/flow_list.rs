//! The messages that flow files list. There may be millions, and all the runs of a scenario share
//! them, so totals and indexes are computed once and cached.

use std::ops::{Deref, Range};
use std::sync::OnceLock;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::incast::{IncomingTraffic, inflows};
use super::{Flow, HostIndex, Message};
use crate::ids::{MessageId, TagId};

/// The flows of a scenario, in the order of their files.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FlowList {
    flows: Vec<Flow>,
    #[serde(skip)]
    totals: OnceLock<FlowTotals>,
    #[serde(skip)]
    positions: OnceLock<Positions>,
    #[serde(skip)]
    index: OnceLock<HostIndex>,
}

/// Totals over all the flows of a [`FlowList`].
#[derive(Debug, Default)]
pub struct FlowTotals {
    /// One more than the highest message id.
    pub next_id: u64,
    pub(crate) payload: f64,
    pub(crate) has_dependencies: bool,
    /// The flows to each host, indexed by node id.
    pub(super) inflows: Vec<IncomingTraffic>,
    is_tag_used: Vec<bool>,
}

/// A map from message ids to indexes in the list of flows.
#[derive(Debug)]
enum Positions {
    /// The ids are consecutive, as they are in most files, so an index is found by subtraction.
    Counted(Range<u64>),
    /// The index of the first flow with each id.
    Listed(FxHashMap<MessageId, usize>),
}

impl FlowList {
    /// Returns the totals over all flows.
    pub fn totals(&self) -> &FlowTotals {
        self.totals.get_or_init(|| FlowTotals::of(&self.flows))
    }

    /// Returns the index of which host sends each flow, and which hosts wait for it.
    pub fn index(&self) -> &HostIndex {
        self.index.get_or_init(|| HostIndex::of(self.iter().map(|it| (it.src, &it.after)), self))
    }

    /// Returns the index of the first flow with this `id`.
    pub fn position(&self, id: MessageId) -> Option<usize> {
        match self.positions() {
            Positions::Counted(ids) => ids.contains(&id.0).then(|| (id.0 - ids.start) as usize),
            Positions::Listed(positions) => positions.get(&id).copied(),
        }
    }

    /// Returns the index of the first flow that repeats the id of an earlier one.
    pub fn first_duplicate(&self) -> Option<usize> {
        match self.positions() {
            Positions::Listed(positions) if positions.len() < self.len() => {
                (0..self.len()).find(|&at| positions[&self[at].message.id] != at)
            }
            _ => None,
        }
    }

    fn positions(&self) -> &Positions {
        self.positions.get_or_init(|| {
            let ids = || self.flows.iter().map(|flow| flow.message.id);
            let first = ids().next().map_or(0, |id| id.0);
            let counted = first..first + self.len() as u64;
            if ids().eq(counted.clone().map(MessageId)) {
                Positions::Counted(counted)
            } else {
                Positions::Listed(ids().zip(0..self.len()).rev().collect())
            }
        })
    }
}

impl FlowTotals {
    fn of(flows: &[Flow]) -> Self {
        let (mut totals, mut sources) = (Self::default(), Vec::<Vec<_>>::new());
        for flow @ &Flow { message: Message { id, dst, bytes, tag, .. }, .. } in flows {
            totals.next_id = totals.next_id.max(id.0.saturating_add(1));
            totals.payload += bytes.as_f64();
            totals.has_dependencies |= !flow.after.is_empty();
            *grown_to(&mut totals.is_tag_used, tag.0 as usize) = true;
            grown_to(&mut sources, dst.index()).push(flow.src);
        }
        Self { inflows: inflows(sources), ..totals }
    }

    /// Whether any flow has this `tag`.
    pub fn has_tag(&self, tag: TagId) -> bool {
        self.is_tag_used.get(tag.0 as usize) == Some(&true)
    }
}

/// Returns the item at `index`, first extending the list with default values if it is too short.
pub(super) fn grown_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

impl From<Vec<Flow>> for FlowList {
    fn from(flows: Vec<Flow>) -> Self {
        Self { flows, ..Self::default() }
    }
}

impl Deref for FlowList {
    type Target = [Flow];

    fn deref(&self) -> &[Flow] {
        &self.flows
    }
}

impl PartialEq for FlowList {
    fn eq(&self, other: &Self) -> bool {
        self.flows == other.flows
    }
}
