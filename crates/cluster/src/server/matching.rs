//! Which work suits a worker that asks for some. It does no I/O.

use std::cell::LazyCell;
use std::time::Duration;

use super::mirror::Mirror;
use super::moves::{Cores, NOTICEABLY_FASTER};
use super::offers::Offer;
use super::queue::Turn;
use super::shares::Borrower;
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
    reason: Reason,
}

#[derive(Clone, Copy, PartialEq)]
enum Reason {
    Run,
    /// The run needs the memory of all its lenders.
    LargeRun,
    Windows,
    Move,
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
        let Choice { turn, lenders, reason } = self.choose(place, id, worker, room)?;
        let (Turn { run, sweep, is_interactive, .. }, is_windows) =
            (turn, reason == Reason::Windows);
        // A run of the same sweep comes back on the cores that are left, and must not have to displace a third.
        let peer = lenders.first().filter(|&&(lender, _)| {
            let mut requests = self.queue.pending(lender).into_iter().flat_map(|it| &it.wanted_by);
            let is_peer = requests.any(|it| it.sweep == sweep);
            reason == Reason::Run && is_peer && room.held.contains(&lender)
        });
        let most = peer.map_or(usize::MAX, |&(_, threads)| (threads / 2).max(1));
        let (work, threads) = if is_windows {
            let offer = self.offers.get_mut(&run)?;
            let threads = offer.serve(worker.threads);
            (Work::Windows(offer.left.attempt, offer.left.invitation.clone()), threads)
        } else {
            let open_attempt_count = self.queue.pending(run)?.open.len();
            self.queue.reserve(run);
            let threads = self.cores_for_each_run(self.cores(), sweep, is_interactive).min(most);
            (Work::Attempt { run, open_attempt_count }, threads)
        };
        let mut cores = free_cores(room);
        let needed = lenders.into_iter().take_while(|&(_, more)| {
            let is_needed = cores < threads || reason == Reason::LargeRun;
            cores = cores.saturating_add(more);
            is_needed
        });
        let lenders = Vec::from_iter(needed.map(|(run, _)| run));
        let loans = (!lenders.is_empty()).then(|| {
            let for_windows_of = is_windows.then_some(run);
            let awaited_by = (reason == Reason::LargeRun).then_some(run);
            let mut all = self.lent.on(id, |run| !room.lenders.contains(run));
            all.extend(lenders.iter().map(|&run| Loan { run, for_windows_of, awaited_by }));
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
        let is_eligible = |run| self.is_eligible(run, worker);
        let may_begin = |turn: &Turn<'_>| self.may_begin(turn, worker, room);
        let fits = |turn: &Turn<'_>| may_begin(turn) && !room.too_large.contains(&turn.sweep);
        let shares =
            LazyCell::new(|| self.shares(|at, run| at == id && room.lenders.contains(&run)));
        let rivals = LazyCell::new(|| {
            let turns = self.queue.turns().filter(|it| fits(it) && is_eligible(it.run));
            Vec::from_iter(turns.map(|it| it.owner))
        });
        // What the work of a turn must borrow to begin here, if it can.
        let needs = |turn: &Turn<'_>, is_run: bool| {
            let borrower =
                || Borrower { turn: *turn, shares: shares.clone(), rivals: &rivals, room };
            let may_borrow = may_begin(turn)
                && turn.waited >= WAIT_FOR_A_FREE_CORE
                && !self.has_yet_to_leave(turn, room);
            match fits(turn) {
                true if room.lenders.is_empty() => Some(Vec::new()),
                true if may_borrow => Some(self.lenders(borrower())).filter(|it| !it.is_empty()),
                false if may_borrow && is_run => self.lenders_of_memory(borrower()),
                _ => None,
            }
        };
        let leads =
            |turn: &Turn<'_>| needs(turn, true).is_some() && self.is_good_enough(turn, worker);
        let just_left = room.ending.iter().find_map(|&run| self.queue.pending(run));
        let first = self.queue.next(place, just_left, leads, is_eligible);
        // A helper's memory says nothing of what a whole run needs, so a worker notes it under the run's key.
        let windows = self.offered().map(|turn| Turn { sweep: turn.run, ..turn });
        let windows =
            windows.filter(|it| !room.held.contains(&it.run) && needs(it, false).is_some());
        let windows = windows
            .min_by_key(|it| (!it.is_interactive, shares[it.owner], self.offers[&it.run].served));
        let fresh =
            first.filter(|fresh| windows.is_none_or(|it| !self.windows_go_first(&it, fresh)));

        let may_come = |turn: &Turn<'_>| fits(turn) && self.may_move_to(turn.run, worker, room);
        // The worker's speed may have changed since it asked.
        let speed = self.workers.get(&id).unwrap_or(worker).pace.speed / self.paces.slowdown(id);
        // An owner's windows can be done anywhere, so they keep no cores from that owner's run.
        let cores_for = |turn: &Turn<'_>| Cores {
            count: self
                .own_helpers(turn, room)
                .iter()
                .fold(free_cores(room), |sum, it| sum.saturating_add(it.1)),
            wanted_by: fresh.or(windows.filter(|it| it.owner != turn.owner)).map(|it| it.sweep),
        };
        let may_move = match room.lenders.is_empty() {
            true => fresh.is_none_or(|it| !it.is_urgent()),
            false => fresh.is_none() && !room.helping.is_empty(),
        };
        if may_move && let Some(turn) = self.run_to_move(id, speed, cores_for, may_come) {
            return Some(Choice {
                turn,
                lenders: self.own_helpers(&turn, room),
                reason: Reason::Move,
            });
        }
        if let Some(turn) = fresh {
            let (lenders, turn) = (needs(&turn, true)?, self.longest_of_sweep(turn, is_eligible));
            let reason = if fits(&turn) { Reason::Run } else { Reason::LargeRun };
            let lenders = if lenders.is_empty() { self.own_helpers(&turn, room) } else { lenders };
            return Some(Choice { turn, lenders, reason });
        }
        if let Some(turn) = windows {
            return Some(Choice { turn, lenders: needs(&turn, false)?, reason: Reason::Windows });
        }
        let own = Vec::from_iter(room.lenders.iter().copied().filter(|it| room.held.contains(it)));
        let (turn, lender) = self.runs_to_swap(speed, &own, may_come)?;
        Some(Choice {
            turn,
            lenders: vec![(lender, self.threads_of(lender))],
            reason: Reason::Move,
        })
    }

    /// Whether a `turn`'s sweep may have a run on a `worker` now, if its `room` has the cores and the memory.
    fn may_begin(&self, turn: &Turn<'_>, worker: &WorkerStatus, room: &Room) -> bool {
        let is_split = self.queue.is_split(turn.sweep);
        !(self.queue.is_set_aside(turn.sweep)
            || self.rendezvous_slots.is_deferred(turn.sweep)
            || is_split && !self.has_room_for_a_part(turn.owner, worker, room))
    }

    fn may_move_to(&self, run: Hash, worker: &WorkerStatus, room: &Room) -> bool {
        self.is_eligible(run, worker)
            && (!room.has_just_crashed || self.is_stalled(run))
            && !room.held.contains(&run)
            && !self.is_too_small(run, worker.memory_bytes)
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

    /// What a run would have, if the runs that it competes with for its owner's cores had all of the cluster's.
    pub fn even_share(&self, run: Hash) -> usize {
        let turn = self.queue.turn_of(run, Duration::ZERO).filter(|it| it.is_interactive);
        let (queued, running) =
            turn.map_or(self.queue.counts(), |it| self.queue.counts_of(it.sweep));
        (self.cores() / (queued + running).max(1)).max(1)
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

fn free_cores(room: &Room) -> usize {
    if room.lenders.is_empty() { room.more_cores.saturating_add(1) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::queue::PendingRun;

    #[test]
    fn an_owner_whose_run_fits_nowhere_stops_no_loans() {
        let mut mirror = Mirror::default();
        let runs = [("ann", 0), ("ann", 1), ("ann", 2), ("bob", 3)].map(|(owner, number)| {
            let attempt = AttemptId { worker: WorkerId(1), claim: 0, run: Hash::of(&[number]) };
            let pending =
                PendingRun { open: vec![attempt], ..PendingRun::of(owner, owner == "bob") };
            mirror.queue.set(attempt.run, Some(pending));
            attempt.run
        });
        mirror.queue.set(Hash::of(b"next"), Some(PendingRun::of("bob", true)));
        mirror.queue.set(Hash::of(b"large"), Some(PendingRun::of("cy", false)));
        crate::clock::advance(WAIT_FOR_A_FREE_CORE);

        let room =
            Room { lenders: runs.to_vec(), too_large: vec![Hash::of(b"cy")], ..Room::default() };
        let found = mirror.find_work((0, 1), WorkerId(1), &WorkerStatus::default(), &room);
        assert_eq!(found.unwrap().lenders, runs[..1]);
    }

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
