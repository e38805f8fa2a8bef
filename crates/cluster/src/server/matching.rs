//! Which work suits a worker that asks for some. It does no I/O.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use super::mirror::Mirror;
use super::offers::Offer;
use super::queue::Turn;
use crate::api::{Invitation, Room, WorkerStatus};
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
/// A run that fits only a worker that has left waits this long for it, which allows for a reboot or a requeue.
const WAIT_FOR_A_RETURN: Duration = Duration::from_secs(300);

/// What a worker is to be given. A run is reserved for it.
pub(super) struct Match {
    pub work: Work,
    pub sweep: Hash,
    pub is_interactive: bool,
    pub threads: usize,
    pub suspends: Vec<Hash>,
}

/// How much of the cluster an owner has.
struct Share {
    /// The runs under way.
    runs: usize,
    /// Those, and one for each core of their helpers.
    with_helpers: usize,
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
        worker: &WorkerStatus,
        room: &Room,
    ) -> Option<Match> {
        let takes = |turn: &Turn<'_>| self.has_room_for(turn, room);
        let leads = |turn: &Turn<'_>| takes(turn) && self.is_large_enough(turn, worker);
        let fresh = self.queue.next(place, leads, |run| self.is_eligible(run, worker));
        // A helper's memory says nothing of what a whole run needs, so a worker notes it under the run's key.
        let windows = self.offered().map(|turn| Turn { sweep: turn.run, ..turn });
        let windows = windows.filter(|turn| !room.held.contains(&turn.run) && takes(turn));
        let windows = windows.min_by_key(|it| {
            (!it.is_interactive, self.share_of(it.owner).with_helpers, self.offers[&it.run].served)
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
        let suspends = self.queue.victims(turn.owner, &room.suspendable);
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
        Some(Match { work, sweep, is_interactive, threads, suspends })
    }

    /// Whether any run or window waits, or with `only_interactive` any that may suspend another.
    pub fn has_work(&self, only_interactive: bool) -> bool {
        let counts = |turn: &Turn<'_>| !only_interactive || may_suspend(turn);
        self.offered().any(|it| counts(&it)) || self.queue.next((0, 1), counts, |_| true).is_some()
    }

    pub fn has_larger_worker_than(&self, worker: WorkerId) -> bool {
        let small = self.workers.get(&worker);
        let mut sizes = self.workers.values().map(|it| it.memory_bytes).chain(self.awaited_sizes());
        small.is_none_or(|small| sizes.any(|bytes| has_more_memory(bytes, small)))
    }

    /// Whether the next run of `sweep` fits none of the workers, and waits for one that has left.
    pub fn awaits_larger_worker(&self, sweep: Hash) -> bool {
        self.queue.next((0, 1), |it| it.sweep == sweep, |_| true).is_some_and(|turn| {
            !self.workers.is_empty()
                && !self.workers.values().any(|it| self.is_eligible(turn.run, it))
        })
    }

    /// Notes that a worker with so many `bytes` of memory was last seen `at` this time.
    pub fn note_departure(&mut self, bytes: u64, at: Instant) {
        self.departed.retain(|_, at| at.elapsed() < WAIT_FOR_A_RETURN);
        self.departed.insert(bytes, at);
    }

    /// The memory of the workers that have left, and that may be back soon.
    fn awaited_sizes(&self) -> impl Iterator<Item = u64> {
        let recent = self.departed.iter().filter(|(_, at)| at.elapsed() < WAIT_FOR_A_RETURN);
        recent.map(|(&bytes, _)| bytes)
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

    fn windows_go_first(&self, windows: &Turn<'_>, fresh: &Turn<'_>) -> bool {
        let [own, other] = [windows, fresh].map(|turn| self.share_of(turn.owner));
        let has_more = own.runs > other.runs || own.with_helpers > other.with_helpers;
        windows.is_interactive && !fresh.is_interactive && !has_more
    }

    fn share_of(&self, owner: &str) -> Share {
        let runs = self.queue.owners().get(owner).map_or(0, |&(running, _)| running);
        let is_own = |run: &&Hash| {
            self.queue.turn_of(**run, Duration::ZERO).is_some_and(|it| it.owner == owner)
        };
        let offers = self.offers.keys().filter(is_own).filter_map(|&run| self.offer_of(run));
        Share {
            runs,
            with_helpers: offers.map(|it| it.left.helping).fold(runs, usize::saturating_add),
        }
    }

    fn offered(&self) -> impl Iterator<Item = Turn<'_>> {
        let offers = self.offers.keys().filter_map(|&run| self.offer_of(run));
        let offers = offers.filter(|it| it.left.cores > 0);
        offers.filter_map(|it| self.queue.turn_of(it.left.attempt.run, it.since.elapsed()))
    }

    /// A run's offer, if its leader is still at work.
    fn offer_of(&self, run: Hash) -> Option<&Offer> {
        let offer = self.offers.get(&run).filter(|offer| offer.is_fresh())?;
        self.queue.pending(run)?.open.contains(&offer.left.attempt).then_some(offer)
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
    /// worker with no more memory than one on which it ran out, but not while a larger one may return.
    fn is_eligible(&self, run: Hash, worker: &WorkerStatus) -> bool {
        let Some(run) = self.queue.pending(run) else { return false };
        let is_too_small = |bytes| {
            let mut too_small = run.too_large_for.iter().filter_map(|id| self.workers.get(id));
            too_small.any(|small| !has_more_memory(bytes, small))
        };
        if is_too_small(worker.memory_bytes) && !self.awaited_sizes().all(is_too_small) {
            return false;
        }
        let is_suspect = |it: &WorkerStatus| {
            let mut crashes = run.crashed_on.iter().filter_map(|id| self.workers.get(id));
            crashes.any(|crash| crash.machine == it.machine) || is_too_small(it.memory_bytes)
        };
        let mut taking_runs = self.workers.values().filter(|it| it.trouble.is_none());
        !is_suspect(worker) || taking_runs.all(is_suspect)
    }

    /// Of the runs on other machines with the fewest attempts, the one with the longest to go.
    /// A sampled run gets none while its leader is at work, since they would take the cores of its helpers.
    fn run_for_backup_attempt(&self, idle: &WorkerStatus) -> Option<(Hash, usize)> {
        let candidates = self.queue.under_way().filter_map(|(open, taken)| {
            if taken < BACKUP_ATTEMPT_AFTER
                || open.len() >= MAX_OPEN_ATTEMPTS
                || self.offer_of(open[0].run).is_some()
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
            (tenths < TOO_FAR_TO_OVERTAKE).then(|| (open.len(), Reverse(left()), open[0].run))
        });
        candidates.min().map(|(open_attempt_count, _, run)| (run, open_attempt_count))
    }
}

/// Machines of one kind report slightly different sizes, and a run must not try each of them.
fn has_more_memory(bytes: u64, other: &WorkerStatus) -> bool {
    bytes.saturating_sub(other.memory_bytes) > other.memory_bytes / 16
}

fn may_suspend(turn: &Turn<'_>) -> bool {
    turn.is_interactive && turn.waited >= WAIT_FOR_A_FREE_CORE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SweepRequest;
    use crate::api::OfferWindows;
    use crate::config::KeyPair;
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

        let small = mirror.workers[&small].clone();
        assert!(mirror.find_work((0, 1), &small, &Room::default()).is_none());
        mirror.queue.set(second, None);
        assert!(mirror.find_work((0, 1), &small, &Room::default()).is_some());
    }

    fn wanted_by(owner: &str, is_interactive: bool) -> PendingRun {
        let sweep = Hash::of(owner.as_bytes());
        let request = SweepRequest { sweep, owner: owner.into(), position: 0, is_interactive };
        PendingRun { wanted_by: vec![request], ..PendingRun::default() }
    }

    #[test]
    fn an_interactive_runs_windows_share_the_free_cores_with_another_owners_sweep() {
        let (mut mirror, run) = (Mirror::default(), Hash::of(b"sampled"));
        let attempt = AttemptId { worker: WorkerId(1), claim: 0, run };
        mirror.queue.set(run, Some(PendingRun { open: vec![attempt], ..wanted_by("ann", true) }));
        let keys = KeyPair { certificate: String::new(), key: String::new() };
        let invitation = Invitation { address: ([127, 0, 0, 1], 1).into(), keys };
        let offer = OfferWindows { attempt, invitation, cores: 100, helping: 0 };
        mirror.offers.insert(run, Offer::after(None, offer));
        (0..3).for_each(|it| mirror.queue.set(Hash::of(&[it]), Some(wanted_by("bob", false))));

        let are_windows = [(); 7].map(|()| {
            let found = mirror.find_work((0, 1), &WorkerStatus::default(), &Room::default());
            matches!(found.unwrap().work, Work::Windows(..))
        });
        assert_eq!(are_windows, [false, true, false, true, false, true, true]);
    }

    #[test]
    fn a_run_waits_for_a_larger_worker_that_has_just_left_but_not_for_ever() {
        let (mut mirror, run, id) = (Mirror::default(), Hash::of(b"large"), WorkerId(1));
        let small = WorkerStatus { memory_bytes: 100, ..WorkerStatus::default() };
        mirror.workers.insert(id, small.clone());
        mirror
            .queue
            .set(run, Some(PendingRun { too_large_for: vec![id], ..wanted_by("ann", false) }));
        for (ago, waits) in [(Duration::ZERO, true), (WAIT_FOR_A_RETURN, false)] {
            mirror.note_departure(200, Instant::now() - ago);
            assert_eq!(mirror.has_larger_worker_than(id), waits);
            assert_eq!(mirror.awaits_larger_worker(Hash::of(b"ann")), waits);
            assert_eq!(mirror.find_work((0, 1), &small, &Room::default()).is_none(), waits);
        }
    }
}
