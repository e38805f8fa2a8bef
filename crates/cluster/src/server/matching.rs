//! Which work suits a worker that asks for some. It does no I/O.

use std::cmp::Reverse;
use std::time::Duration;

use super::mirror::Mirror;
use super::offers::Offer;
use super::queue::Turn;
use crate::api::{Invitation, Room, WorkerStatus};
use crate::ledger::Suspension;
use crate::{AttemptId, Hash, WorkerId};

/// An idle worker may start a backup attempt (speculative execution) at a run that is under way
/// elsewhere, but only once the run has taken this long.
const BACKUP_ATTEMPT_AFTER: Duration = Duration::from_secs(3);
/// The first attempt at a run, and at most two backup attempts.
const MAX_OPEN_ATTEMPTS: usize = 3;
/// Machines differ threefold, so nobody can overtake a run that is this many tenths done.
const TOO_FAR_TO_OVERTAKE: u8 = 7;
/// An interactive run is kept this long for the workers with the most cores.
const WAIT_FOR_A_LARGE_WORKER: Duration = Duration::from_millis(100);
/// It waits this long for a free core, before it suspends another run.
const WAIT_FOR_A_FREE_CORE: Duration = Duration::from_millis(250);

/// What a worker is to be given. A run is reserved for it.
pub(super) struct Match {
    pub work: Work,
    pub sweep: Hash,
    pub is_interactive: bool,
    pub threads: usize,
    pub suspends: Vec<Hash>,
    /// If there are any, all that the worker then has suspended, and the revision on which the choice rests.
    pub suspensions: Option<(Vec<Suspension>, i64)>,
}

pub(super) enum Work {
    Attempt { run: Hash, open_attempt_count: usize },
    Windows(AttemptId, Invitation),
}

impl Mirror {
    /// Finds work for a `worker`. `place` is this server's index among how many.
    ///
    /// An interactive run goes before an interactive run's windows, and those before a sweep's run
    /// and then its windows. But no windows go before the run of an owner who has a smaller share.
    /// Backup attempts come last.
    pub fn find_work(
        &mut self,
        place: (usize, usize),
        id: WorkerId,
        worker: &WorkerStatus,
        room: &Room,
    ) -> Option<Match> {
        let takes = |turn: &Turn<'_>| {
            !self.queue.is_set_aside(turn.sweep) && self.has_room_for(turn, id, room)
        };
        let leads = |turn: &Turn<'_>| takes(turn) && self.is_large_enough(turn, worker);
        let fresh = self.queue.next(place, leads, |run| self.is_eligible(run, worker));
        // A helper's memory says nothing of what a whole run needs, so a worker notes it under the run's key.
        let windows = self.offered().map(|turn| Turn { sweep: turn.run, ..turn });
        let windows = windows.filter(|turn| !room.held.contains(&turn.run) && takes(turn));
        let mut shares = None;
        let windows = windows.min_by_key(|it| {
            let shares = shares.get_or_insert_with(|| self.shares(|_, _| false));
            (!it.is_interactive, shares[it.owner], self.offers[&it.run].served)
        });
        let (turn, open_attempt_count) = match (fresh, windows) {
            (Some(fresh), None) => (fresh, Some(0)),
            (Some(fresh), Some(other)) if !self.windows_go_first(&other, &fresh) => {
                (fresh, Some(0))
            }
            (_, Some(windows)) => (windows, None),
            // Waiting work pre-empts backup attempts, even if it does not suit their workers.
            (None, None) if self.has_work(false) => return None,
            (None, None) => {
                let (run, count) = self.run_for_backup_attempt(worker)?;
                let turn = self.queue.turn_of(run, Duration::ZERO);
                (turn.filter(|turn| takes(turn) && !room.held.contains(&run))?, Some(count))
            }
        };
        let Turn { run, sweep, is_interactive, .. } = turn;
        let mut suspends = match room.suspendable.is_empty() {
            true => Vec::new(),
            false => self.victims(turn.owner, id, &room.suspendable).collect(),
        };
        let (work, threads) = if let Some(open_attempt_count) = open_attempt_count {
            self.queue.reserve(run);
            (
                Work::Attempt { run, open_attempt_count },
                self.cores_for_each_run(sweep, is_interactive),
            )
        } else {
            let offer = self.offers.get_mut(&run)?;
            let threads = offer.serve(worker.threads);
            (Work::Windows(offer.left.attempt, offer.left.invitation.clone()), threads)
        };
        suspends.truncate(threads);
        let suspensions = (!suspends.is_empty()).then(|| {
            let for_windows_of = matches!(work, Work::Windows(..)).then_some(run);
            let mut all = self.suspended.on(id, |run| !room.suspendable.contains(run));
            all.extend(suspends.iter().map(|&run| Suspension { run, for_windows_of }));
            (all, self.suspended.revision)
        });
        Some(Match { work, sweep, is_interactive, threads, suspends, suspensions })
    }

    /// Whether any run or window waits, or with `only_interactive` any that may suspend another.
    pub fn has_work(&self, only_interactive: bool) -> bool {
        let counts = |turn: &Turn<'_>| !only_interactive || may_suspend(turn);
        self.offered().any(|it| counts(&it)) || self.queue.next((0, 1), counts, |_| true).is_some()
    }

    /// For how long a run or a window has always been waiting for a core.
    pub fn backlog_age(&self) -> Duration {
        self.offered().map(|turn| turn.waited).fold(self.queue.backlog_age(), Duration::max)
    }

    /// Whether an attempt may offer windows. Only one at a run does, and a backup attempt only if the first is silent.
    pub fn may_offer(&self, id: AttemptId) -> bool {
        self.offer_of(id.run).is_none_or(|offer| offer.left.attempt == id)
    }

    /// A run's share of the cluster's cores.
    pub fn cores_for(&self, run: Hash) -> usize {
        let turn = self.queue.turn_of(run, Duration::ZERO);
        turn.map_or(1, |turn| self.cores_for_each_run(turn.sweep, turn.is_interactive))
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

    fn has_room_for(&self, turn: &Turn<'_>, worker: WorkerId, room: &Room) -> bool {
        let Room { too_large, suspendable, .. } = room;
        let has_core = suspendable.is_empty()
            || may_suspend(turn) && self.victims(turn.owner, worker, suspendable).next().is_some();
        has_core && !too_large.contains(&turn.sweep)
    }

    fn is_large_enough(&self, turn: &Turn<'_>, worker: &WorkerStatus) -> bool {
        !turn.is_interactive
            || turn.waited >= WAIT_FOR_A_LARGE_WORKER
            || self.workers.values().all(|it| it.threads <= 2 * worker.threads)
    }

    /// An interactive run shares the cores only with the rest of its sweep, and with other owners.
    fn cores_for_each_run(&self, sweep: Hash, is_interactive: bool) -> usize {
        let cores: usize = self.workers.values().map(|worker| worker.threads).sum();
        let (cores, (queued, running)) = match is_interactive {
            true => (cores / self.queue.owners().len().max(1), self.queue.counts_of(sweep)),
            false => (cores, self.queue.counts()),
        };
        (cores / (queued + running).max(1)).max(1)
    }

    /// Of the runs on other machines with the fewest attempts, the one with the longest to go.
    /// A sampled run gets none while its leader is at work, since they would take the cores of its helpers.
    fn run_for_backup_attempt(&self, idle: &WorkerStatus) -> Option<(Hash, usize)> {
        let candidates = self.queue.under_way().filter_map(|(open, taken)| {
            if taken < BACKUP_ATTEMPT_AFTER
                || open.len() >= MAX_OPEN_ATTEMPTS
                || self.offer_of(open[0].run).is_some()
                || !self.is_eligible(open[0].run, idle)
                || self.is_too_small(open[0].run, idle.memory_bytes)
            {
                return None;
            }
            let mut tenths = 0;
            for id in open {
                let worker =
                    self.workers.get(&id.worker).filter(|it| it.machine != idle.machine)?;
                let reported = worker.progress.iter().find(|(attempt, _)| attempt == id);
                tenths = tenths.max(reported.map_or(0, |&(_, tenths)| tenths));
            }
            let done = (f64::from(tenths) + 0.5) / 10.0;
            let left = || taken.mul_f64((1.0 - done) / done);
            (tenths < TOO_FAR_TO_OVERTAKE).then(|| (open.len(), Reverse(left()), open[0].run))
        });
        candidates.min().map(|(open_attempt_count, _, run)| (run, open_attempt_count))
    }
}

fn may_suspend(turn: &Turn<'_>) -> bool {
    turn.is_interactive && turn.waited >= WAIT_FOR_A_FREE_CORE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SweepRequest;
    use crate::server::queue::PendingRun;

    #[test]
    fn no_backup_attempt_begins_while_a_run_waits_for_a_larger_worker() {
        let (mut mirror, [first, second]) =
            (Mirror::default(), [b"1", b"2"].map(|it| Hash::of(it)));
        let [large, small] = [2, 1].map(|size| {
            let (machine, memory_bytes) = (size.to_string(), size as u64);
            let status = WorkerStatus { machine, memory_bytes, ..WorkerStatus::default() };
            mirror.workers.insert(WorkerId(size), status);
            WorkerId(size)
        });
        let pending = |position| {
            let request =
                SweepRequest { sweep: first, owner: "ann".into(), position, is_interactive: false };
            PendingRun { wanted_by: vec![request], ..PendingRun::default() }
        };
        let open = vec![AttemptId { worker: large, claim: 0, run: first }];
        mirror.queue.set(first, Some(PendingRun { open, ..pending(0) }));
        mirror.queue.set(second, Some(PendingRun { too_large_for: vec![small], ..pending(1) }));
        std::thread::sleep(BACKUP_ATTEMPT_AFTER);

        let status = mirror.workers[&small].clone();
        assert!(mirror.find_work((0, 1), small, &status, &Room::default()).is_none());
        mirror.queue.set(second, None);
        assert!(mirror.find_work((0, 1), small, &status, &Room::default()).is_some());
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
