//! Which work suits a worker that asks for some. It does no I/O.

use std::cell::LazyCell;
use std::time::Duration;

use super::mirror::Mirror;
use super::moves::NOTICEABLY_FASTER;
use super::offers::Offer;
use super::queue::Turn;
use crate::api::{Invitation, Room, WorkerStatus};
use crate::ledger::Loan;
use crate::{AttemptId, Hash, WorkerId};

/// An interactive run is kept this long for the workers that have the most cores, or the fastest.
const WAIT_FOR_A_BETTER_WORKER: Duration = Duration::from_millis(100);
/// Work waits this long for a free core, before it borrows one.
const WAIT_FOR_A_FREE_CORE: Duration = Duration::from_millis(250);

/// What a worker is to be given. A run is reserved for it.
pub(super) struct Match {
    pub work: Work,
    pub sweep: Hash,
    pub is_interactive: bool,
    pub threads: usize,
    pub work_done: f64,
    pub lenders: Vec<Hash>,
    /// If there are any, all the loans that the worker then has, and the revision on which the choice rests.
    pub loans: Option<(Vec<Loan>, i64)>,
}

pub(super) enum Work {
    Attempt { run: Hash, open_attempt_count: usize },
    Windows(AttemptId, Invitation),
}

struct Choice<'a> {
    turn: Turn<'a>,
    /// The runs that may lend it their cores, and how many each has.
    lenders: Vec<(Hash, usize)>,
    is_windows: bool,
}

impl Mirror {
    /// Finds work for a `worker`. `place` is this server's index among how many.
    ///
    /// An interactive run goes before an interactive run's windows, and those before a sweep's run
    /// and then its windows. But no windows go before the run of an owner who has a smaller share.
    /// A move leaves a core for the work that waits, so only an urgent run goes before it.
    pub fn find_work(
        &mut self,
        place: (usize, usize),
        id: WorkerId,
        worker: &WorkerStatus,
        room: &Room,
    ) -> Option<Match> {
        let Choice { turn, lenders, is_windows } = self.choose(place, id, worker, room)?;
        let Turn { run, sweep, is_interactive, .. } = turn;
        let (work, threads) = if is_windows {
            let offer = self.offers.get_mut(&run)?;
            let threads = offer.serve(worker.threads);
            (Work::Windows(offer.left.attempt, offer.left.invitation.clone()), threads)
        } else {
            let open_attempt_count = self.queue.pending(run)?.open.len();
            self.queue.reserve(run);
            let threads = self.cores_for_each_run(self.cores(), sweep, is_interactive);
            (Work::Attempt { run, open_attempt_count }, threads)
        };
        let mut borrowed = 0;
        let needed = lenders.into_iter().take_while(|&(_, more)| {
            borrowed += more;
            borrowed - more < threads
        });
        let lenders = Vec::from_iter(needed.map(|(run, _)| run));
        let loans = (!lenders.is_empty()).then(|| {
            let for_windows_of = is_windows.then_some(run);
            let mut all = self.lent.on(id, |run| !room.lenders.contains(run));
            all.extend(lenders.iter().map(|&run| Loan { run, for_windows_of }));
            (all, self.lent.revision)
        });
        let work_done = self.paces.work_done(run);
        Some(Match { work, sweep, is_interactive, threads, work_done, lenders, loans })
    }

    fn choose(
        &self,
        place: (usize, usize),
        id: WorkerId,
        worker: &WorkerStatus,
        room: &Room,
    ) -> Option<Choice<'_>> {
        let shares =
            LazyCell::new(|| self.shares(|at, run| at == id && room.lenders.contains(&run)));
        let lenders = |turn: &Turn<'_>| match room.lenders.is_empty() {
            true => Vec::new(),
            false => self.lenders(turn, shares.clone(), &room.lenders).collect(),
        };
        let fits = |turn: &Turn<'_>| {
            !(self.queue.is_set_aside(turn.sweep)
                || self.rendezvous_slots.is_deferred(turn.sweep)
                || room.too_large.contains(&turn.sweep))
        };
        let takes = |turn: &Turn<'_>| {
            let has_core = || turn.waited >= WAIT_FOR_A_FREE_CORE && !lenders(turn).is_empty();
            fits(turn) && (room.lenders.is_empty() || has_core())
        };
        let leads = |turn: &Turn<'_>| takes(turn) && self.is_good_enough(turn, worker);
        let just_left = room.ending.iter().find_map(|&run| self.queue.turn_of(run, Duration::ZERO));
        let is_eligible = |run| self.is_eligible(run, worker);
        let fresh = self.queue.next(place, just_left.map(|it| it.owner), leads, is_eligible);
        let fresh = fresh.map(|turn| self.longest_of_sweep(turn, is_eligible));
        // A helper's memory says nothing of what a whole run needs, so a worker notes it under the run's key.
        let windows = self.offered().map(|turn| Turn { sweep: turn.run, ..turn });
        let windows = windows.filter(|turn| !room.held.contains(&turn.run) && takes(turn));
        let windows = windows
            .min_by_key(|it| (!it.is_interactive, shares[it.owner], self.offers[&it.run].served));
        let fresh =
            fresh.filter(|fresh| windows.is_none_or(|it| !self.windows_go_first(&it, fresh)));
        let may_come = |turn: &Turn<'_>| {
            fits(turn)
                && is_eligible(turn.run)
                && (!room.has_just_crashed || self.is_stalled(turn.run))
                && !room.held.contains(&turn.run)
                && !self.is_too_small(turn.run, worker.memory_bytes)
        };
        // The worker's speed may have changed since it asked.
        let speed = self.workers.get(&id).unwrap_or(worker).pace.speed / self.paces.slowdown(id);
        let (waiting, free) = (fresh.or(windows), room.more_cores.saturating_add(1));
        if room.lenders.is_empty()
            && waiting.is_none_or(|it| !it.is_urgent())
            && let Some(turn) =
                self.run_to_move(id, speed, free, waiting.map(|it| it.sweep), may_come)
        {
            return Some(Choice { turn, lenders: Vec::new(), is_windows: false });
        }
        if let Some(turn) = waiting {
            return Some(Choice { turn, lenders: lenders(&turn), is_windows: fresh.is_none() });
        }
        let (turn, lender) = self.runs_to_swap(speed, &room.lenders, may_come)?;
        Some(Choice { turn, lenders: vec![(lender, self.threads_of(lender))], is_windows: false })
    }

    /// Whether any run or window waits for a worker that `is_idle`, or else may borrow a busy one's cores.
    pub fn has_work(&self, is_idle: bool) -> bool {
        let shares = LazyCell::new(|| self.shares(|_, _| false));
        let counts = |turn: Turn<'_>| {
            is_idle || turn.waited >= WAIT_FOR_A_FREE_CORE && self.may_borrow(&turn, &shares)
        };
        self.offered().chain(self.queue.turns()).any(counts)
    }

    /// Whether a run that a `worker` has offered as a lender has ended, or has gone elsewhere or back to the queue.
    pub fn has_lost_a_lender(&self, worker: WorkerId, room: &Room) -> bool {
        let is_gone = |&run: &Hash| {
            let open = self.queue.pending(run).map_or(&[][..], |it| &it.open);
            // A helper's run is not among those that are held.
            open.is_empty() || room.held.contains(&run) && open.iter().all(|id| id.worker != worker)
        };
        room.lenders.iter().any(is_gone)
    }

    /// Whether an attempt may offer windows.
    pub fn may_offer(&self, id: AttemptId) -> bool {
        self.offer_of(id.run).is_none_or(|offer| offer.left.attempt == id)
    }

    /// A run's share of the cluster's cores.
    pub fn cores_for(&self, run: Hash) -> usize {
        self.share_of(self.cores(), run)
    }

    /// A run's share of so many `cores`.
    pub fn share_of(&self, cores: usize, run: Hash) -> usize {
        let turn = self.queue.turn_of(run, Duration::ZERO);
        turn.map_or(1, |turn| self.cores_for_each_run(cores, turn.sweep, turn.is_interactive))
    }

    pub fn cores(&self) -> usize {
        self.workers.values().map(|worker| worker.threads).sum()
    }

    fn offered(&self) -> impl Iterator<Item = Turn<'_>> {
        let offers = self.offers.keys().filter_map(|&run| self.offer_of(run));
        let offers = offers.filter(|it| it.left.cores > 0);
        offers.filter_map(|it| self.queue.turn_of(it.left.attempt.run, it.since.elapsed()))
    }

    /// A run's offer, if its leader is still at work.
    pub fn offer_of(&self, run: Hash) -> Option<&Offer> {
        let offer = self.offers.get(&run).filter(|offer| offer.is_fresh())?;
        self.queue.pending(run)?.open.contains(&offer.left.attempt).then_some(offer)
    }

    fn is_good_enough(&self, turn: &Turn<'_>, worker: &WorkerStatus) -> bool {
        let is_better = |(&id, other): (&WorkerId, &WorkerStatus)| {
            other.threads > 2 * worker.threads
                || other.pace.speed > NOTICEABLY_FASTER * worker.pace.speed
                    && self.queue.attempts_of(id).count() < other.threads
        };
        !turn.is_interactive
            || turn.waited >= WAIT_FOR_A_BETTER_WORKER
            || !self.workers.iter().any(is_better)
    }

    /// An interactive run shares the cores only with the rest of its sweep, and with other owners.
    fn cores_for_each_run(&self, cores: usize, sweep: Hash, is_interactive: bool) -> usize {
        let (cores, (queued, running)) = match is_interactive {
            true => (cores / self.queue.owners().len().max(1), self.queue.counts_of(sweep)),
            false => (cores, self.queue.counts()),
        };
        (cores / (queued + running).max(1)).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::queue::PendingRun;

    #[test]
    fn an_interactive_runs_windows_share_the_free_cores_with_another_owners_sweep() {
        let (mut mirror, run) = (Mirror::default(), Hash::of(b"sampled"));
        let attempt = AttemptId { worker: WorkerId(1), claim: 0, run };
        mirror
            .queue
            .set(run, Some(PendingRun { open: vec![attempt], ..PendingRun::of("ann", true) }));
        mirror.offers.insert(run, Offer::of(attempt, 100));
        (0..3).for_each(|it| mirror.queue.set(Hash::of(&[it]), Some(PendingRun::of("bob", false))));

        let are_windows = [(); 7].map(|()| {
            let found =
                mirror.find_work((0, 1), WorkerId(2), &WorkerStatus::default(), &Room::default());
            matches!(found.unwrap().work, Work::Windows(..))
        });
        assert_eq!(are_windows, [false, true, false, true, false, true, true]);
    }
}
