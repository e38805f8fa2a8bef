//! What work a worker asks for: any run while a core is free, and one that may borrow a core while none is.

use std::cmp::Reverse;
use std::time::Duration;

use super::{Attempt, Part, Phase, WorkerState};
use crate::api::Room;
use crate::{Hash, clock};

/// A run that is younger than this is not worth an offer of its cores, since many end as soon.
const LEND_AFTER: Duration = Duration::from_millis(400);
/// Results wait for the cluster without a core, but a worker has at most so many whole runs for each thread.
const RUNS_PER_THREAD: usize = 2;

impl WorkerState {
    pub fn has_free_core(&self) -> bool {
        let runs = self.attempts.values().filter(|it| {
            it.part == Part::Whole || it.phase == (Phase::Ending { has_result: true })
        });
        !self.is_stopping && self.free_cores() > 0 && runs.count() < RUNS_PER_THREAD * self.threads
    }

    /// What it can take on its free cores, if it has any.
    pub fn free_room(&self) -> Option<Room> {
        self.has_free_core().then(|| self.room())
    }

    /// What it can take by lending, if no core is free and a run can lend any. Helpers come first, then sweeps' runs,
    /// and then the newest.
    pub fn room_by_lending(&self) -> Option<Room> {
        if self.is_stopping || self.free_cores() > 0 {
            return None;
        }
        let lenders = self.live().filter(|(_, it)| it.can_lend());
        let mut lenders =
            Vec::from_iter(lenders.filter(|(_, it)| clock::since(it.began) >= LEND_AFTER));
        lenders
            .sort_by_key(|(_, it)| (it.part != Part::Helper, it.is_interactive, Reverse(it.began)));
        let lenders = Vec::from_iter(lenders.into_iter().map(|(id, _)| id.run));
        (!lenders.is_empty()).then(|| Room { lenders, ..self.room() })
    }

    /// Gives the cores for which there is no other work to the runs that can grow.
    pub fn share_idle_cores(&mut self) {
        for _ in 0..self.free_cores() {
            let growing = self.attempts.values_mut().filter(|it| it.can_grow());
            let Some(smallest) = growing.min_by_key(|it| it.cores) else { break };
            smallest.give(1);
        }
        self.top_up_spans();
        self.let_spans_use(self.free_cores());
    }

    fn room(&self) -> Room {
        let runs_where = |is_so: fn(&Attempt) -> bool| {
            Vec::from_iter(self.live().filter(|(_, it)| is_so(it)).map(|(id, _)| id.run))
        };
        let helpers = self.live().filter(|(_, it)| it.part == Part::Helper && it.can_lend());
        let with_results = self.attempts.iter();
        let with_results =
            with_results.filter(|(_, it)| it.phase == (Phase::Ending { has_result: true }));
        let refused = Vec::from_iter(self.memory.refused().chain(self.crashes.avoided()));
        let mut lacking = self.lacking();
        lacking.retain(|it| !refused.contains(&it.0));
        Room {
            held: runs_where(|it| it.part != Part::Helper),
            parts: runs_where(|it| matches!(it.part, Part::Leader | Part::Follower)),
            helping: helpers.map(|(id, it)| (id.run, it.cores)).collect(),
            too_large: refused.into_iter().chain(lacking.iter().map(|it| it.0)).collect(),
            holders: if lacking.is_empty() { Vec::new() } else { self.holders() },
            lacking,
            more_cores: self.free_cores().saturating_sub(1),
            lenders: Vec::new(),
            lending: self.lending(),
            has_just_crashed: self.crashes.was_last,
            ending: with_results.map(|(id, _)| id.run).collect(),
        }
    }

    /// See [`Room::lacking`].
    pub(super) fn lacking(&self) -> Vec<(Hash, u64)> {
        // A run that waits for its lenders takes their place, so it needs only what they do not free.
        let expected = self.live().map(|(_, it)| {
            let lenders = self.live().filter(|(id, _)| it.awaits.contains(&id.run));
            let freed = lenders.map(|(_, lender)| self.expected_bytes(lender)).sum();
            self.expected_bytes(it).saturating_sub(freed)
        });
        self.memory.lacking(expected.sum(), self.held_bytes())
    }

    /// See [`Room::holders`]. Room is made for one run at a time.
    fn holders(&self) -> Vec<(Hash, u64)> {
        if self.live().any(|(_, it)| !it.awaits.is_empty()) {
            return Vec::new();
        }
        let mut holders = Vec::from_iter(self.live().filter(|(_, it)| it.can_lend_memory()));
        holders.sort_by_key(|(_, it)| {
            (it.part != Part::Helper, !it.has_checkpoints, Reverse(it.began))
        });
        holders.into_iter().map(|(id, it)| (id.run, self.expected_bytes(it))).collect()
    }

    /// What an `attempt` will hold once it has grown.
    fn expected_bytes(&self, attempt: &Attempt) -> u64 {
        let count = if attempt.part == Part::Helper { attempt.cores as u64 } else { 1 };
        attempt.bytes.max(count * self.memory.peak_of(attempt.sweep))
    }
}
