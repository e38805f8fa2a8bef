//! The pending runs, and whose turn it is. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use crate::{AttemptId, Cause, Hash, RunRecord, SweepRequest, WorkerId, clock};

/// Servers choose at the same time. Each looks this far into a sweep for a run that the others
/// will leave to it.
const LOOK_AHEAD: usize = 256;
/// A reservation normally ends within milliseconds, when the ledger's change comes back.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(3);
/// A sweep whose jobs cannot be read is passed over for this long.
const SET_ASIDE_FOR: Duration = Duration::from_secs(5);
/// An owner's usage fades with this time constant, so that shares even out within a minute.
const USAGE_FADES_IN: Duration = Duration::from_secs(20);
/// An owner keeps a core until they are ahead by this many core-seconds. Two owners then take turns of about 10 s
/// at a core that cannot be divided.
pub(super) const USAGE_MARGIN: f64 = 5.0;
/// Workers that have joined a split run do nothing else while it gathers the rest. So one that had too few rests for twice as many
/// seconds after each attempt.
const MAX_REST_DOUBLINGS: usize = 6;

#[derive(Default)]
pub(super) struct Queue {
    entries: HashMap<Hash, Entry>,
    sweep_queues: BTreeMap<Hash, SweepQueue>,
    /// When this server first saw each open attempt.
    open: BTreeMap<AttemptId, Instant>,
    /// When it last saw one end.
    last_ended: Option<Instant>,
    /// Runs that this server is handing out.
    reserved: HashMap<Hash, Instant>,
    waiting: usize,
    /// How many runs have an heir.
    moves: usize,
    turns: u64,
    /// The core-seconds that each owner has had lately.
    usage: BTreeMap<String, f64>,
}

/// What a server needs in order to hand a run out.
#[derive(Debug, Clone, Default)]
pub(super) struct PendingRun {
    pub wanted_by: Vec<SweepRequest>,
    /// Oldest first. A second one is the heir of the first.
    pub open: Vec<AttemptId>,
    /// The machines on which it has crashed, or whose disks have failed it.
    pub failed_on: Vec<String>,
    /// The workers that have too little memory for it.
    pub too_large_for: Vec<WorkerId>,
    /// If its last attempt had too few followers, when the next may begin.
    pub rests_until: Option<Instant>,
    /// It has ended in the ledger, and its record is on its way to the stores.
    pub is_ending: bool,
    /// See [`RunRecord::was_tried`].
    pub was_tried: bool,
    /// How many heirs it has had.
    pub moves: usize,
}

impl PendingRun {
    /// What follows from the attempts in a run's entry in the ledger. It lacks the sweeps that want it.
    pub fn after(run: &RunRecord) -> Self {
        let doublings = run.streak_of(Cause::TooFewFollowers).min(MAX_REST_DOUBLINGS);
        Self {
            wanted_by: Vec::new(),
            open: run.open_attempts(),
            failed_on: run.failed_on(),
            too_large_for: run.workers_of(Cause::OutOfMemory),
            rests_until: (doublings > 0)
                .then(|| clock::now() + Duration::from_secs(1 << doublings)),
            is_ending: !run.state.is_pending(),
            was_tried: run.was_tried(),
            moves: run.attempts.iter().filter(|it| it.heir_of.is_some()).count(),
        }
    }

    pub fn is_wanted_by(&self, owner: &str) -> bool {
        self.wanted_by.iter().any(|it| it.owner == owner)
    }

    /// The run of a sweep that is named after its `owner`.
    #[cfg(test)]
    pub fn of(owner: &str, is_interactive: bool) -> Self {
        let sweep = Hash::of(owner.as_bytes());
        let request = SweepRequest { sweep, owner: owner.into(), position: 0, is_interactive };
        Self { wanted_by: vec![request], ..Self::default() }
    }

    pub fn is_resting(&self) -> bool {
        self.rests_until.is_some_and(|until| clock::now() < until)
    }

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
    is_interactive: bool,
    /// Whether this server has found that its runs are split.
    is_split: bool,
    /// Since when one of its runs has always been waiting.
    waiting_since: Option<Instant>,
    /// By position.
    waiting: BTreeSet<(usize, Hash)>,
    running: BTreeSet<Hash>,
    last_turn: u64,
    set_aside_at: Option<Instant>,
}

/// A run that a worker could be given, and the sweep whose turn that would be.
#[derive(Clone, Copy)]
pub(super) struct Turn<'a> {
    pub run: Hash,
    pub sweep: Hash,
    pub owner: &'a str,
    pub is_interactive: bool,
    /// Whether the run has had no attempt, and so may well be short.
    pub is_new: bool,
    pub waited: Duration,
}

impl Turn<'_> {
    /// Whether somebody may be expecting its result within seconds.
    pub fn is_urgent(&self) -> bool {
        self.is_interactive && self.is_new
    }
}

impl Queue {
    /// Takes in what the catalog and the ledger say of a run.
    pub fn set(&mut self, run: Hash, pending_run: Option<PendingRun>) {
        self.reserved.remove(&run);
        let before =
            self.entries.get(&run).map(|it| it.pending_run.open.clone()).unwrap_or_default();
        let after = pending_run.as_ref().map_or(&[][..], |pending_run| &pending_run.open);
        for id in before.iter().filter(|id| !after.contains(id)) {
            self.open.remove(id);
            self.last_ended = Some(clock::now());
        }
        self.moves = self.moves + usize::from(after.len() > 1) - usize::from(before.len() > 1);
        after.iter().for_each(|&id| _ = self.open.entry(id).or_insert_with(clock::now));
        self.replace(
            run,
            pending_run.map(|pending_run| Entry { is_taken: pending_run.is_taken(), pending_run }),
        );
    }

    /// The next run that `is_eligible`, for server `index` of `count`. A sweep is passed over unless
    /// `takes_sweep` accepts its first run.
    ///
    /// The owner with the fewest runs under way goes first, and then likewise among that owner's sweeps. Ties go to
    /// an urgent run, then to the owner with the least usage, and then to whoever has waited longest.
    ///
    /// A run counts as under way until its result is committed. So that a run which was handed on does not take
    /// its core back in that gap, it counts as under way too if the core is one that another owner's run has `just_left`,
    /// and that owner keeps the core for a whole turn.
    pub fn next(
        &self,
        (index, count): (usize, usize),
        just_left: Option<&PendingRun>,
        takes_sweep: impl Fn(&Turn<'_>) -> bool,
        is_eligible: impl Fn(Hash) -> bool,
    ) -> Option<Turn<'_>> {
        let turns = self.turns().map(|turn| (turn, &self.sweep_queues[&turn.sweep]));
        let turns = turns.filter(|(turn, queue)| {
            takes_sweep(turn) && queue.waiting.iter().any(|&(_, run)| is_eligible(run))
        });
        let owners = self.owners();
        let (turn, queue) = turns.min_by_key(|(turn, queue)| {
            let (running, last_turn) = owners[turn.owner];
            let is_returning =
                !turn.is_new && just_left.is_some_and(|it| !it.is_wanted_by(turn.owner));
            let margin = if is_returning { USAGE_MARGIN } else { 0.0 };
            let usage = (self.usage_of(turn.owner) + margin) as u64;
            let of_owner = (running + usize::from(is_returning), !turn.is_urgent(), usage);
            (of_owner, !turn.is_interactive, last_turn, queue.running.len(), queue.last_turn)
        })?;
        let first = || queue.waiting.iter().filter(|&&(_, run)| is_eligible(run)).take(LOOK_AHEAD);
        let own = first().find(|(at, _)| at % count == index);
        // From the far end, where the server whose runs those are is not looking.
        own.or_else(|| first().last()).map(|&(_, run)| Turn { run, ..turn })
    }

    /// The first waiting run of each sweep.
    pub fn turns(&self) -> impl Iterator<Item = Turn<'_>> {
        self.sweep_queues.iter().filter_map(|(&sweep, queue)| {
            let SweepQueue { ref owner, is_interactive, waiting_since, ref waiting, .. } = *queue;
            let (run, waited) = (waiting.first()?.1, clock::since(waiting_since?));
            let is_new = !self.pending(run)?.was_tried;
            Some(Turn { run, sweep, owner, is_interactive, is_new, waited })
        })
    }

    /// Counts the cores that each owner has had for the time that has `passed`.
    pub fn note_usage(&mut self, cores: Vec<(String, usize)>, passed: Duration) {
        let kept = (-passed.div_duration_f64(USAGE_FADES_IN)).exp();
        self.usage.values_mut().for_each(|usage| *usage *= kept);
        for (owner, cores) in cores {
            *self.usage.entry(owner).or_default() += cores as f64 * passed.as_secs_f64();
        }
        self.usage.retain(|_, usage| *usage > 0.01);
    }

    /// The core-seconds that an `owner` has had lately.
    pub fn usage_of(&self, owner: &str) -> f64 {
        self.usage.get(owner).copied().unwrap_or(0.0)
    }

    /// The turn on which a run that is under way gets more cores, after it has `waited` for them.
    pub fn turn_of(&self, run: Hash, waited: Duration) -> Option<Turn<'_>> {
        let requests = self.pending(run)?.wanted_by.iter();
        let SweepRequest { sweep, ref owner, is_interactive, .. } =
            *requests.min_by_key(|request| !request.is_interactive)?;
        Some(Turn { run, sweep, owner, is_interactive, is_new: false, waited })
    }

    /// The owner of each sweep that has runs waiting.
    pub fn waiting_owners(&self) -> impl Iterator<Item = &str> {
        self.sweep_queues.values().filter(|it| !it.waiting.is_empty()).map(|it| &*it.owner)
    }

    /// Whether no other attempt has been open since this one began.
    pub fn was_alone(&self, id: AttemptId) -> bool {
        let is_later = |&began: &Instant| self.last_ended.is_none_or(|ended| ended <= began);
        self.open.len() == 1 && self.open.get(&id).is_some_and(is_later)
    }

    /// How many runs each owner has under way, and their last turn.
    pub fn owners(&self) -> BTreeMap<&str, (usize, u64)> {
        let mut owners = BTreeMap::<&str, (usize, u64)>::new();
        for queue in self.sweep_queues.values() {
            let (running, last_turn) = owners.entry(&queue.owner).or_default();
            *running += queue.running.len();
            *last_turn = queue.last_turn.max(*last_turn);
        }
        owners
    }

    /// For how long a sweep has had runs waiting and none under way.
    pub fn stalled_for(&self, sweep: Hash) -> Option<Duration> {
        let queue = self.sweep_queues.get(&sweep).filter(|queue| queue.running.is_empty())?;
        Some(clock::since(queue.waiting_since?))
    }

    /// Keeps a run from this server's other callers until the ledger says who has it.
    pub fn reserve(&mut self, run: Hash) {
        self.reserved.insert(run, clock::now());
        self.set_reserved(run, true);
    }

    pub fn release(&mut self, run: Hash) {
        if self.reserved.remove(&run).is_some() {
            self.set_reserved(run, false);
        }
    }

    /// Releases a run whose job cannot be read now. Its sweeps would otherwise always come first, and hold up the rest.
    pub fn set_aside(&mut self, run: Hash) {
        self.release(run);
        for request in self.entries.get(&run).into_iter().flat_map(|it| &it.pending_run.wanted_by) {
            if let Some(queue) = self.sweep_queues.get_mut(&request.sweep) {
                queue.set_aside_at = Some(clock::now());
            }
        }
    }

    pub fn is_set_aside(&self, sweep: Hash) -> bool {
        let at = self.sweep_queues.get(&sweep).and_then(|it| it.set_aside_at);
        at.is_some_and(|at| clock::since(at) < SET_ASIDE_FOR)
    }

    /// Notes that a sweep's runs are split, and returns whether that is news.
    pub fn note_split(&mut self, sweep: Hash) -> bool {
        let queue = self.sweep_queues.get_mut(&sweep);
        queue.is_some_and(|it| !std::mem::replace(&mut it.is_split, true))
    }

    pub fn is_split(&self, sweep: Hash) -> bool {
        self.sweep_queues.get(&sweep).is_some_and(|it| it.is_split)
    }

    /// For callers that hung up half-way.
    pub fn release_forgotten(&mut self) {
        let old =
            self.reserved.iter().filter(|(_, since)| clock::since(**since) > RESERVATION_TIMEOUT);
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

    pub fn pending(&self, run: Hash) -> Option<&PendingRun> {
        self.entries.get(&run).map(|entry| &entry.pending_run)
    }

    pub fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.open.keys().copied()
    }

    pub fn attempts_of(&self, worker: WorkerId) -> impl Iterator<Item = AttemptId> {
        let first = AttemptId { worker, claim: 0, run: Hash::MIN };
        self.open.range(first..).map(|(&id, _)| id).take_while(move |id| id.worker == worker)
    }

    /// The attempts of a `worker` whose runs are to move.
    pub fn attempts_with_heirs(&self, worker: WorkerId) -> impl Iterator<Item = AttemptId> {
        let has_heir = |id: &AttemptId| {
            self.pending(id.run)
                .is_some_and(|it| matches!(it.open[..], [first, _, ..] if first == *id))
        };
        self.attempts_of(worker).filter(has_heir)
    }

    /// How many runs have an heir.
    pub fn moves(&self) -> usize {
        self.moves
    }

    pub fn is_waiting(&self, run: Hash) -> bool {
        self.entries.get(&run).is_some_and(|it| !it.is_taken)
    }

    pub fn first_attempt(&self, run: Hash) -> Option<AttemptId> {
        self.pending(run)?.open.first().copied()
    }

    /// Whether an attempt is open, and its run is neither moving nor about to.
    pub fn is_settled(&self, id: AttemptId) -> bool {
        !self.reserved.contains_key(&id.run)
            && self.pending(id.run).is_some_and(|it| it.open == [id])
    }

    /// For how long this server has known of an open attempt.
    pub fn age_of(&self, id: AttemptId) -> Option<Duration> {
        self.open.get(&id).map(|&it| clock::since(it))
    }

    /// The runs of a `sweep` that wait, in order, and those that are under way.
    pub fn runs_of(&self, sweep: Hash) -> [Vec<Hash>; 2] {
        self.sweep_queues.get(&sweep).map_or_else(Default::default, |queue| {
            [queue.waiting.iter().map(|it| it.1).collect(), queue.running.iter().copied().collect()]
        })
    }

    pub fn running_of(&self, sweep: Hash) -> impl Iterator<Item = Hash> {
        self.sweep_queues.get(&sweep).into_iter().flat_map(|queue| queue.running.iter().copied())
    }

    /// How many runs wait, and how many are under way.
    pub fn counts(&self) -> (usize, usize) {
        (self.waiting, self.entries.len() - self.waiting)
    }

    pub fn counts_of(&self, sweep: Hash) -> (usize, usize) {
        self.sweep_queues
            .get(&sweep)
            .map_or((0, 0), |sweep_queue| (sweep_queue.waiting.len(), sweep_queue.running.len()))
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
                sweep_queue.running.remove(&run);
            }
        }
        self.waiting -= usize::from(old.as_ref().is_some_and(|old| !old.is_taken));
        if let Some(entry) = entry {
            self.turns += 1;
            for request in &entry.pending_run.wanted_by {
                let sweep_queue = self.sweep_queues.entry(request.sweep).or_default();
                sweep_queue.owner.clone_from(&request.owner);
                sweep_queue.is_interactive = request.is_interactive;
                if entry.is_taken {
                    sweep_queue.running.insert(run);
                    sweep_queue.last_turn = self.turns;
                } else {
                    if sweep_queue.waiting.is_empty() {
                        sweep_queue.waiting_since = Some(clock::now());
                    }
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
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues a sweep, and gives its runs.
    fn submit(queue: &mut Queue, owner: &str, name: &str, runs: usize) -> Vec<Hash> {
        let add = |position| {
            let request = SweepRequest {
                sweep: Hash::of(name.as_bytes()),
                owner: owner.into(),
                position,
                is_interactive: name.starts_with("run"),
            };
            let run = Hash::of(format!("{name} {position}").as_bytes());
            queue.set(run, Some(PendingRun { wanted_by: vec![request], ..PendingRun::default() }));
            run
        };
        (0..runs).map(add).collect()
    }

    fn next(queue: &Queue, index: usize, count: usize) -> Option<Hash> {
        queue.next((index, count), None, |_| true, |_| true).map(|turn| turn.run)
    }

    fn take(queue: &mut Queue) -> Hash {
        let run = next(queue, 0, 1).unwrap();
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

        assert_eq!(BTreeSet::from([0, 1, 2].map(|index| next(&queue, index, 3))).len(), 3);
    }

    #[test]
    fn a_run_that_could_not_be_handed_out_is_offered_again() {
        let mut queue = Queue::default();
        submit(&mut queue, "ann", "sweep", 1);
        let run = take(&mut queue);
        assert_eq!(next(&queue, 0, 1), None);

        queue.release(run);
        assert_eq!(next(&queue, 0, 1), Some(run));
    }
}
