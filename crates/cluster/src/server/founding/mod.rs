//! When a server joins the others' etcd, and when it founds a new one. It does no I/O.
//!
//! No member ever starts from an earlier log, so none can forget a vote. The ledger holds nothing
//! that matters, so a wrong step here costs only the attempts that were under way. If two etcds are
//! founded at once, every server ends in the one of the higher generation.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::MemberState;

/// Members that are running get this long to elect a leader. Work must resume within 15 s.
const TIME_TO_ELECT: Duration = Duration::from_secs(8);
/// Each server waits this much longer than the one before it, so that one founds and the rest join.
const STAGGER: Duration = Duration::from_secs(2);
/// A member gets this long to follow a quorum that the others have.
const TIME_TO_FOLLOW: Duration = Duration::from_secs(15);
/// Both times double with each step that has not helped, in case etcd is only slow to start.
const MAX_DOUBLINGS: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Step {
    Stay,
    /// Become a new member of this generation, through that server's member.
    Join {
        generation: u64,
        server: usize,
    },
    /// Become the only member of a generation that is later than this one.
    Found {
        after: u64,
    },
}

#[derive(Default)]
pub(super) struct Founding {
    latest_generation: u64,
    /// Since when this server has been in touch with most, and has had no member that works.
    trouble_since: Option<Duration>,
    steps_in_vain: u32,
}

impl Founding {
    /// `partners` are the other servers that are in touch, with what each has just said. They are
    /// `None` unless server `index` is one of a majority that has caught up.
    pub fn next(
        &mut self,
        index: usize,
        own: MemberState,
        partners: Option<&BTreeMap<usize, Option<MemberState>>>,
        now: Duration,
    ) -> Step {
        let Some(partners) = partners else {
            self.trouble_since = None;
            return Step::Stay;
        };
        let all = || partners.values().flatten().chain([&own]);
        self.latest_generation =
            all().filter_map(|it| it.generation).fold(self.latest_generation, u64::max);
        let is_spoilt =
            |generation| all().any(|it| it.is_spoilt && it.generation == Some(generation));
        let sound = |state: &MemberState| state.generation.filter(|&it| !is_spoilt(it));
        let working = |state: &MemberState| sound(state).filter(|_| state.has_quorum);
        let best = partners.iter().filter_map(|(&at, it)| Some((working(it.as_ref()?)?, at))).max();
        if working(&own).is_some_and(|own| best.is_none_or(|(best, _)| best <= own)) {
            (self.trouble_since, self.steps_in_vain) = (None, 0);
            return Step::Stay;
        }

        let waited = now.saturating_sub(*self.trouble_since.get_or_insert(now));
        let patience = 1 << self.steps_in_vain.min(MAX_DOUBLINGS);
        let (step, wait) = match best {
            Some((generation, server)) => {
                let may_follow = sound(&own).is_some_and(|own| own >= generation);
                let wait = if may_follow { TIME_TO_FOLLOW * patience } else { Duration::ZERO };
                (Step::Join { generation, server }, wait)
            }
            None => {
                let may_elect =
                    all().any(|it| sound(it).is_some()) || partners.values().any(Option::is_none);
                let turn = STAGGER * partners.range(..index).count() as u32;
                let wait = if may_elect { TIME_TO_ELECT * patience + turn } else { turn };
                (Step::Found { after: self.latest_generation }, wait)
            }
        };
        if waited < wait {
            return Step::Stay;
        }
        self.trouble_since = None;
        // A member that never ran, as when another server was joining, says nothing of etcd's speed.
        self.steps_in_vain += u32::from(sound(&own).is_some() && !own.has_quorum);
        step
    }
}

#[cfg(test)]
mod simulation;
