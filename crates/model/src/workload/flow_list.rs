//! The messages of the flow files. There may be millions, so what several parties want to know
//! about them all is worked out once.

use std::ops::{Deref, Range};
use std::sync::OnceLock;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::incast::{Inflow, inflows};
use super::{Flow, HostIndex, Message};
use crate::ids::{MessageId, TagId};

/// Flows, in the order of their files.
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

/// What all of a [`FlowList`] comes to.
#[derive(Debug, Default)]
pub struct FlowTotals {
    /// Above every id.
    pub next_id: u64,
    pub(crate) payload: f64,
    pub(crate) has_dependencies: bool,
    /// By receiver.
    pub(super) inflows: Vec<Inflow>,
    is_tag_used: Vec<bool>,
}

/// Where each id is among the flows.
#[derive(Debug)]
enum Positions {
    /// Ids count up, as they do in most files.
    Counted(Range<u64>),
    /// Where each is first.
    Listed(FxHashMap<MessageId, usize>),
}

impl FlowList {
    /// What they come to.
    pub fn totals(&self) -> &FlowTotals {
        self.totals.get_or_init(|| FlowTotals::of(&self.flows))
    }

    /// Who has a part in which.
    pub fn index(&self) -> &HostIndex {
        self.index.get_or_init(|| HostIndex::of(self.iter().map(|it| (it.src, &it.after)), self))
    }

    /// Where the first flow with this `id` is.
    pub fn position(&self, id: MessageId) -> Option<usize> {
        match self.positions() {
            Positions::Counted(ids) => ids.contains(&id.0).then(|| (id.0 - ids.start) as usize),
            Positions::Listed(positions) => positions.get(&id).copied(),
        }
    }

    /// Where the first flow is that has the id of an earlier one.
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

/// The item at `index`, for which the list grows if it must.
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
