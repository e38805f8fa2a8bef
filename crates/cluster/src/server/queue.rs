//! The pending runs, and whose turn it is. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use crate::{AttemptId, Hash, SweepRequest, WorkerId};

/// Servers choose at the same time. Each looks this far into a sweep for a run that the others
/// will leave to it.
const LOOK_AHEAD: usize = 256;
/// A reservation normally ends within milliseconds, when the ledger's change comes back.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Queue {
    entries: HashMap<Hash, Entry>,
    sweep_queues: BTreeMap<Hash, SweepQueue>,
    /// When this server first saw each open attempt.
    open: BTreeMap<AttemptId, Instant>,
    /// Runs that this server is handing out.
    reserved: HashMap<Hash, Instant>,
    waiting: usize,
    waiting_since: Option<Instant>,
    turns: u64,
}

/// What a server needs in order to hand a run out.
#[derive(Debug, Clone, Default)]
pub(super) struct PendingRun {
    pub wanted_by: Vec<SweepRequest>,
    /// Oldest first. Any but the first is a backup attempt.
    pub open: Vec<AttemptId>,
    pub crashed_on: Vec<WorkerId>,
    /// It has ended in the ledger, and its record is on its way to the stores.
    pub is_ending: bool,
}

impl PendingRun {
    fn is_taken(&self) -> bool {
        self.is_ending || !self.open.is_empty()
    }
}

struct Entry {
    pending_run: PendingRun,
    is_taken: bool,
}

/// The pending runs of one sweep. Workers are shared fairly between these queues.
#[derive(Default)]
struct SweepQueue {
    owner: String,
    /// By position.
    waiting: BTreeSet<(usize, Hash)>,
    running: usize,
    last_turn: u64,
}

impl Queue {
    /// Takes in what the catalog and the ledger say of a run.
    pub fn set(&mut self, run: Hash, pending_run: Option<PendingRun>) {
        self.reserved.remove(&run);
        let before =
            self.entries.get(&run).map(|it| it.pending_run.open.clone()).unwrap_or_default();
        let after = pending_run.as_ref().map_or(&[][..], |pending_run| &pending_run.open);
        before.iter().filter(|id| !after.contains(id)).for_each(|id| _ = self.open.remove(id));
        after.iter().for_each(|&id| _ = self.open.entry(id).or_insert_with(Instant::now));
        self.replace(
            run,
            pending_run.map(|pending_run| Entry { is_taken: pending_run.is_taken(), pending_run }),
        );
    }

    /// The next run that `is_eligible`, for server `index` of `count`. The owner with the fewest
    /// runs under way goes first, and then likewise among that owner's sweeps. Ties go to whoever
    /// has waited longest.
    pub fn next(
        &self,
        index: usize,
        count: usize,
        is_eligible: impl Fn(Hash) -> bool,
    ) -> Option<Hash> {
        let mut owners = BTreeMap::<&str, (usize, u64)>::new();
        for sweep_queue in self.sweep_queues.values() {
            let (running, last_turn) = owners.entry(&sweep_queue.owner).or_default();
            (*running, *last_turn) =
                (*running + sweep_queue.running, sweep_queue.last_turn.max(*last_turn));
        }
        let sweep_queues = self
            .sweep_queues
            .values()
            .filter(|sweep_queue| sweep_queue.waiting.iter().any(|&(_, run)| is_eligible(run)));
        let sweep_queue = sweep_queues.min_by_key(|sweep_queue| {
            (owners[&*sweep_queue.owner], sweep_queue.running, sweep_queue.last_turn)
        })?;
        let first =
            || sweep_queue.waiting.iter().filter(|&&(_, run)| is_eligible(run)).take(LOOK_AHEAD);
        let own = first().find(|(at, _)| at % count == index);
        // From the far end, where the server whose runs those are is not looking.
        own.or_else(|| first().last()).map(|&(_, run)| run)
    }

    /// Keeps a run from this server's other callers until the ledger says who has it.
    pub fn reserve(&mut self, run: Hash) {
        self.reserved.insert(run, Instant::now());
        self.set_reserved(run, true);
    }

    pub fn release(&mut self, run: Hash) {
        if self.reserved.remove(&run).is_some() {
            self.set_reserved(run, false);
        }
    }

    /// For callers that hung up half-way.
    pub fn release_forgotten(&mut self) {
        let old = self.reserved.iter().filter(|(_, since)| since.elapsed() > RESERVATION_TIMEOUT);
        Vec::from_iter(old.map(|(&run, _)| run)).into_iter().for_each(|run| self.release(run));
    }

    /// The sweeps that have pending runs.
    pub fn sweeps(&self) -> Vec<Hash> {
        self.sweep_queues.keys().copied().collect()
    }

    /// Whether the run is pending.
    pub fn has(&self, run: Hash) -> bool {
        self.entries.contains_key(&run)
    }

    pub fn crashed_on(&self, run: Hash) -> &[WorkerId] {
        self.entries.get(&run).map_or(&[], |entry| &entry.pending_run.crashed_on)
    }

    pub fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.open.keys().copied()
    }

    pub fn attempts_of(&self, worker: WorkerId) -> impl Iterator<Item = AttemptId> {
        let first = AttemptId { worker, claim: 0, run: Hash::MIN };
        self.open.range(first..).map(|(&id, _)| id).take_while(move |id| id.worker == worker)
    }

    /// The open attempts at each run that is under way and not reserved, and how long the first
    /// has taken so far.
    pub fn under_way(&self) -> impl Iterator<Item = (&[AttemptId], Duration)> {
        let free = self.open.iter().filter(|(id, _)| !self.reserved.contains_key(&id.run));
        free.filter_map(|(id, since)| {
            let open = &self.entries.get(&id.run)?.pending_run.open;
            (open[0] == *id).then(|| (&open[..], since.elapsed()))
        })
    }

    pub fn is_backup_attempt(&self, id: AttemptId) -> bool {
        self.entries
            .get(&id.run)
            .is_some_and(|it| it.pending_run.open.iter().skip(1).any(|&it| it == id))
    }

    /// For how long there has always been a run waiting.
    pub fn backlog_age(&self) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// How many runs wait, and how many are under way.
    pub fn counts(&self) -> (usize, usize) {
        (self.waiting, self.entries.len() - self.waiting)
    }

    pub fn counts_of(&self, sweep: Hash) -> (usize, usize) {
        self.sweep_queues
            .get(&sweep)
            .map_or((0, 0), |sweep_queue| (sweep_queue.waiting.len(), sweep_queue.running))
    }

    fn set_reserved(&mut self, run: Hash, is_reserved: bool) {
        let Some(pending_run) = self.entries.get(&run).map(|entry| entry.pending_run.clone())
        else {
            return;
        };
        self.replace(
            run,
            Some(Entry { is_taken: is_reserved || pending_run.is_taken(), pending_run }),
        );
    }

    fn replace(&mut self, run: Hash, entry: Option<Entry>) {
        let old = self.entries.remove(&run);
        let old_requests = old.as_ref().map_or(&[][..], |old| &old.pending_run.wanted_by);
        for request in old_requests {
            let sweep_queue =
                self.sweep_queues.get_mut(&request.sweep).expect("a requested run is in its queue");
            if !sweep_queue.waiting.remove(&(request.position, run)) {
                sweep_queue.running -= 1;
            }
        }
        self.waiting -= usize::from(old.as_ref().is_some_and(|old| !old.is_taken));
        if let Some(entry) = entry {
            self.turns += 1;
            for request in &entry.pending_run.wanted_by {
                let sweep_queue = self.sweep_queues.entry(request.sweep).or_default();
                sweep_queue.owner.clone_from(&request.owner);
                if entry.is_taken {
                    (sweep_queue.running, sweep_queue.last_turn) =
                        (sweep_queue.running + 1, self.turns);
                } else {
                    sweep_queue.waiting.insert((request.position, run));
                }
            }
            self.waiting += usize::from(!entry.is_taken);
            self.entries.insert(run, entry);
        }
        for request in old_requests {
            if self.counts_of(request.sweep) == (0, 0) {
                self.sweep_queues.remove(&request.sweep);
            }
        }
        self.waiting_since =
            (self.waiting > 0).then(|| self.waiting_since.unwrap_or(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues a sweep, and gives its runs.
    fn submit(queue: &mut Queue, owner: &str, name: &str, runs: usize) -> Vec<Hash> {
        let add = |position| {
            let request =
                SweepRequest { sweep: Hash::of(name.as_bytes()), owner: owner.into(), position };
            let run = Hash::of(format!("{name} {position}").as_bytes());
            queue.set(run, Some(PendingRun { wanted_by: vec![request], ..PendingRun::default() }));
            run
        };
        (0..runs).map(add).collect()
    }

    fn take(queue: &mut Queue) -> Hash {
        let run = queue.next(0, 1, |_| true).unwrap();
        queue.reserve(run);
        run
    }

    #[test]
    fn a_single_run_goes_before_the_rest_of_a_large_sweep_even_on_one_worker() {
        let mut queue = Queue::default();
        submit(&mut queue, "ann", "large", 1000);
        let first = take(&mut queue);
        let single = submit(&mut queue, "bob", "single", 1);
        queue.set(first, None);

        assert_eq!(take(&mut queue), single[0]);
    }

    #[test]
    fn many_sweeps_get_an_owner_no_more_workers_than_one() {
        let mut queue = Queue::default();
        for name in ["a", "b", "c"] {
            submit(&mut queue, "ann", name, 100);
        }
        let bobs = submit(&mut queue, "bob", "d", 100);

        assert_eq!((0..60).filter(|_| bobs.contains(&take(&mut queue))).count(), 30);
        assert_eq!(queue.counts_of(Hash::of(b"a")), (90, 10));
    }

    #[test]
    fn servers_that_choose_at_once_choose_different_runs() {
        let mut queue = Queue::default();
        submit(&mut queue, "ann", "sweep", 10);

        assert_eq!(BTreeSet::from([0, 1, 2].map(|index| queue.next(index, 3, |_| true))).len(), 3);
    }

    #[test]
    fn a_run_that_could_not_be_handed_out_is_offered_again() {
        let mut queue = Queue::default();
        submit(&mut queue, "ann", "sweep", 1);
        let run = take(&mut queue);
        assert_eq!(queue.next(0, 1, |_| true), None);

        queue.release(run);
        assert_eq!(queue.next(0, 1, |_| true), Some(run));
    }
}
