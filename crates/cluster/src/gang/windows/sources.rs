//! Where a helper should get the state that its window starts from. It does no I/O.
//!
//! A state takes megabytes, and many windows share it. If the leader sent every copy, its network would limit the
//! run. So helpers pass states on, and the leader first sends those that no helper has.

use std::collections::HashMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::Hash;

/// More transfers at once would only make each slower, until all of them timed out.
const MAX_FROM_LEADER: usize = 4;
const MAX_FROM_HELPER: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Source {
    Leader,
    Helper(SocketAddr),
}

/// Who has which state, and how many each is sending, at one moment.
#[derive(Default)]
pub(super) struct Sources {
    holders: HashMap<Hash, Vec<SocketAddr>>,
    transfers: HashMap<Source, usize>,
}

impl Sources {
    pub fn add_holder(&mut self, state: Hash, helper: SocketAddr) {
        self.holders.entry(state).or_default().push(helper);
    }

    pub fn add_transfer(&mut self, from: Source) {
        *self.transfers.entry(from).or_default() += 1;
    }

    /// Whether any helper has this `state`.
    pub fn is_spread(&self, state: Hash) -> bool {
        self.holders.contains_key(&state)
    }

    /// Returns one that could send `state` now. It is the leader unless `may_be_helper`.
    pub fn free_for(&self, state: Hash, may_be_helper: bool) -> Option<Source> {
        let transfers = |source: &Source| self.transfers.get(source).copied().unwrap_or(0);
        let holders = self.holders.get(&state).filter(|_| may_be_helper).into_iter().flatten();
        let helper = holders.copied().map(Source::Helper).min_by_key(transfers);
        let leader = Some(Source::Leader).filter(|it| transfers(it) < MAX_FROM_LEADER);
        helper.filter(|it| transfers(it) < MAX_FROM_HELPER).or(leader)
    }
}
