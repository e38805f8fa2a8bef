//! Which work suits a worker that asks for some. It does no I/O.

use std::time::{Duration, Instant};

use super::mirror::Mirror;
use super::queue::Turn;
use crate::api::{Invitation, OfferWindows, Room, WorkerStatus};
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

/// A sampled run's offer of windows, less those for which this server has sent workers.
pub(super) struct Offer {
    pub left: OfferWindows,
    pub since: Instant,
}

/// What a worker is to be given. A run is reserved for it.
pub(super) struct Match {
    pub work: Work,
    pub sweep: Hash,
    pub is_interactive: bool,
    pub threads: usize,
    pub suspends: Vec<Hash>,
}

pub(super) enum Work {
    Attempt { run: Hash, open_attempt_count: usize },
    Windows(AttemptId, Invitation),
}

impl Mirror {
    /// Finds work for a `worker`. `place` is this server's index among how many.
    ///
    /// An interactive run goes before an interactive run's windows, and those before a sweep's run
    /// and then its windows. Backup attempts come last.
    pub fn find_work(
        &mut self,
        place: (usize, usize),
        worker: &WorkerStatus,
        room: &Room,
    ) -> Option<Match> {
        let takes = |turn: &Turn<'_>| self.has_room_for(turn, room);
        let leads = |turn: &Turn<'_>| takes(turn) && self.is_large_enough(turn, worker);
        let fresh = self.queue.next(place, leads, |run| self.is_eligible(run, worker));
        let windows = self.offered().filter(|turn| !room.held.contains(&turn.run) && takes(turn));
        let windows = windows.max_by_key(|turn| (turn.is_interactive, turn.waited));
        let (turn, open_attempt_count) = match (fresh, windows) {
            (Some(fresh), None) => (fresh, Some(0)),
            (Some(fresh), Some(other)) if fresh.is_interactive >= other.is_interactive => {
                (fresh, Some(0))
            }
            (_, Some(windows)) => (windows, None),
            (None, None) => {
                let (run, count) = self.run_for_backup_attempt(worker)?;
                let turn = self.queue.turn_of(run, Duration::ZERO);
                (turn.filter(|turn| takes(turn) && !room.held.contains(&run))?, Some(count))
            }
        };
        let Turn { run, sweep, is_interactive, .. } = turn;
        let suspends = self.queue.victims(turn.owner, &room.suspendable);
        let (work, threads) = if let Some(open_attempt_count) = open_attempt_count {
            self.queue.reserve(run);
            (
                Work::Attempt { run, open_attempt_count },
                self.cores_for_each_run(sweep, is_interactive),
            )
        } else {
            let offer = &mut self.offers.get_mut(&run)?.left;
            let threads = offer.windows.min(worker.threads).max(1);
            offer.windows -= threads;
            (Work::Windows(offer.attempt, offer.invitation.clone()), threads)
        };
        Some(Match { work, sweep, is_interactive, threads, suspends })
    }

    /// Whether any run or window waits, or with `only_interactive` any that may suspend another.
    pub fn has_work(&self, only_interactive: bool) -> bool {
        let counts = |turn: &Turn<'_>| !only_interactive || may_suspend(turn);
        self.offered().any(|it| counts(&it)) || self.queue.next((0, 1), counts, |_| true).is_some()
    }

    pub fn has_larger_worker_than(&self, worker: WorkerId) -> bool {
        let small = self.workers.get(&worker);
        small.is_none_or(|small| self.workers.values().any(|it| has_more_memory(it, small)))
    }

    fn offered(&self) -> impl Iterator<Item = Turn<'_>> {
        let offers = self.offers.values().filter(|it| it.left.windows > 0);
        let offers = offers.filter(|it| self.is_first_attempt(it.left.attempt));
        offers.filter_map(|it| self.queue.turn_of(it.left.attempt.run, it.since.elapsed()))
    }

    /// Whether an attempt is under way, and is no backup attempt.
    pub fn is_first_attempt(&self, id: AttemptId) -> bool {
        self.queue.pending(id.run).is_some_and(|run| run.open.first() == Some(&id))
    }

    fn has_room_for(&self, turn: &Turn<'_>, Room { too_large, suspendable, .. }: &Room) -> bool {
        let has_core = suspendable.is_empty()
            || may_suspend(turn) && !self.queue.victims(turn.owner, suspendable).is_empty();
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

    /// A broken machine is always free, and would use up a sound run's tries in an instant. So a run
    /// goes back to a machine on which it crashed only when no other takes runs. The same holds for a
    /// worker with no more memory than one on which it ran out.
    fn is_eligible(&self, run: Hash, worker: &WorkerStatus) -> bool {
        let Some(run) = self.queue.pending(run) else { return false };
        let is_suspect = |it: &WorkerStatus| {
            let mut crashes = run.crashed_on.iter().filter_map(|id| self.workers.get(id));
            let mut too_small = run.too_large_for.iter().filter_map(|id| self.workers.get(id));
            crashes.any(|crash| crash.machine == it.machine)
                || too_small.any(|small| !has_more_memory(it, small))
        };
        let mut taking_runs = self.workers.values().filter(|it| it.trouble.is_none());
        !is_suspect(worker) || taking_runs.all(is_suspect)
    }

    /// Of the runs on other machines with the fewest attempts, the one with the longest to go.
    fn run_for_backup_attempt(&self, idle: &WorkerStatus) -> Option<(Hash, usize)> {
        let candidates = self.queue.under_way().filter_map(|(open, taken)| {
            if taken < BACKUP_ATTEMPT_AFTER
                || open.len() >= MAX_OPEN_ATTEMPTS
                || !self.is_eligible(open[0].run, idle)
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
            (tenths < TOO_FAR_TO_OVERTAKE)
                .then(|| (open.len(), std::cmp::Reverse(left()), open[0].run))
        });
        candidates.min().map(|(open_attempt_count, _, run)| (run, open_attempt_count))
    }
}

/// Machines of one kind report slightly different sizes, and a run must not try each of them.
fn has_more_memory(one: &WorkerStatus, other: &WorkerStatus) -> bool {
    one.memory_bytes.saturating_sub(other.memory_bytes) > other.memory_bytes / 16
}

fn may_suspend(turn: &Turn<'_>) -> bool {
    turn.is_interactive && turn.waited >= WAIT_FOR_A_FREE_CORE
}
