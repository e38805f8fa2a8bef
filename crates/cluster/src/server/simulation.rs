//! A seeded simulation of runs that move. The servers' choices and the ledger's rules are the real ones. The workers
//! are modelled: they differ threefold in speed, and are killed, paused and stopped, most often in the middle of a move.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use jiff::Timestamp;

use super::matching::{Match, Work};
use super::mirror::Mirror;
use super::queue::PendingRun;
use crate::api::{RequestId, Room, RunPace, WorkerPace, WorkerStatus};
use crate::run::tests::result;
use crate::{AttemptId, Cause, Hash, RunRecord, State, SweepRequest, WorkerId};

/// All times are in seconds.
const STEP: f64 = 0.25;
const STEPS_IN_A_HEARTBEAT: u32 = 8;
const LEASE: f64 = 8.0;
const CHECKPOINT_EVERY: f64 = 10.0;
/// What it takes to store a checkpoint, and to start from one.
const STOP: f64 = 0.25;
const START: f64 = 0.5;

struct Run {
    record: RunRecord,
    request: SweepRequest,
    work: f64,
    /// The work in its last checkpoint.
    stored: f64,
    commits: usize,
    seconds_on_cores: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Inheriting,
    /// Each has the time at which it began.
    Starting(f64),
    Simulating(f64),
    Leaving(f64),
}

struct Held {
    id: AttemptId,
    phase: Phase,
    done: f64,
    stored_at: f64,
}

struct Worker {
    status: WorkerStatus,
    held: Vec<Held>,
    /// Since when it has been dead or paused, and when it wakes.
    away: Option<(f64, f64)>,
    is_stopping: bool,
}

struct World {
    rng: Rng,
    now: f64,
    mirror: Mirror,
    runs: BTreeMap<Hash, Run>,
    workers: BTreeMap<WorkerId, Worker>,
    /// Counts workers and claims.
    count: u64,
    faults_in_moves: usize,
}

impl World {
    fn new(seed: u64) -> Self {
        let (mirror, runs, workers) = Default::default();
        Self {
            rng: Rng::with_seed(seed),
            now: 0.0,
            mirror,
            runs,
            workers,
            count: 0,
            faults_in_moves: 0,
        }
    }

    /// Has up to four workers and a verdict of up to 16 runs, which differ up to eightfold.
    fn with_a_verdict(seed: u64) -> Self {
        let mut world = Self::new(seed);
        for _ in 0..world.rng.usize(2..=4) {
            let (threads, speed) = (world.rng.usize(1..=3), 3_f64.powf(world.rng.f64()));
            world.add_worker(threads, speed);
        }
        let spread = [1.1, 2.0, 8.0_f64][world.rng.usize(..3)];
        for _ in 0..world.rng.usize(2..=16) {
            let work = 300.0 * spread.powf(world.rng.f64());
            world.submit("ann", true, work);
        }
        world
    }

    fn add_worker(&mut self, threads: usize, speed: f64) {
        self.count += 1;
        let (id, pace) = (WorkerId(self.count as i64), WorkerPace { speed, runs: Vec::new() });
        let status = WorkerStatus { threads, pace, ..WorkerStatus::default() };
        self.mirror.note_worker(id, status.clone());
        self.workers
            .insert(id, Worker { status, held: Vec::new(), away: None, is_stopping: false });
    }

    fn submit(&mut self, owner: &str, is_interactive: bool, work: f64) {
        let position = self.runs.len();
        let key = Hash::of(&position.to_le_bytes());
        let request = PendingRun::of(owner, is_interactive).wanted_by.remove(0);
        let (record, request) =
            (RunRecord::new(key, "", "", 1, owner), SweepRequest { position, ..request });
        self.runs.insert(
            key,
            Run { record, request, work, stored: 0.0, commits: 0, seconds_on_cores: 0.0 },
        );
        self.change(key, |_| ());
    }

    /// Changes a run's entry in the ledger, which the server then sees.
    fn change(&mut self, key: Hash, edit: impl FnOnce(&mut Run)) {
        let run = self.runs.get_mut(&key).unwrap();
        edit(run);
        let open = run.record.open_attempts();
        assert!(open.len() <= 2, "a run has one heir at most");
        let (wanted_by, was_tried) = (vec![run.request.clone()], !run.record.attempts.is_empty());
        let pending = PendingRun { wanted_by, open, was_tried, ..PendingRun::default() };
        self.mirror.queue.set(key, run.record.state.is_pending().then_some(pending));
    }

    fn end(&mut self, id: AttemptId, cause: Cause) {
        self.change(id.run, |run| run.record.interrupt(id, cause, ""));
    }

    fn store(&mut self, held: &mut Held) {
        let run = self.runs.get_mut(&held.id.run).unwrap();
        if run.record.may_checkpoint(held.id) {
            assert!(held.done >= run.stored, "a checkpoint has replaced a later one");
            run.stored = held.done;
            run.record.forgive_attempts_before(held.id);
        }
        held.stored_at = self.now;
    }

    fn step(&mut self) {
        self.now += STEP;
        self.mirror.queue.age_by(Duration::from_secs_f64(STEP));
        self.mirror.note_usage(Duration::from_secs_f64(STEP));
        self.mirror.forget_paces_of_ended_runs();
        let mut ids = Vec::from_iter(self.workers.keys().copied());
        self.rng.shuffle(&mut ids);
        for id in ids {
            let mut worker = self.workers.remove(&id).unwrap();
            worker.away.take_if(|(_, until)| *until <= self.now);
            match worker.away {
                Some((since, _)) if self.now - since >= LEASE => self.end_lease(id),
                Some(_) => {}
                None => self.work(id, &mut worker),
            }
            if worker.is_stopping && worker.held.is_empty() {
                self.end_lease(id);
            } else {
                self.workers.insert(id, worker);
            }
        }
    }

    fn end_lease(&mut self, worker: WorkerId) {
        self.mirror.workers.remove(&worker);
        let lost = Vec::from_iter(self.mirror.queue.attempts_of(worker));
        lost.into_iter().for_each(|id| self.end(id, Cause::Lost));
    }

    fn work(&mut self, id: WorkerId, worker: &mut Worker) {
        let (speed, is_stopping) = (worker.status.pace.speed, worker.is_stopping);
        let busy = worker.held.iter().filter(|it| matches!(it.phase, Phase::Simulating(_))).count();
        let share = (worker.status.threads as f64 / busy as f64).min(1.0);
        worker.held.retain_mut(|held| self.advance(held, speed, share, is_stopping));
        if ((self.now / STEP) as u32 + id.0 as u32).is_multiple_of(STEPS_IN_A_HEARTBEAT) {
            self.send_heartbeat(id, worker);
        }
        if !is_stopping && self.mirror.workers.contains_key(&id) {
            self.claim(id, worker);
        }
    }

    /// Returns false once the attempt has ended.
    fn advance(&mut self, held: &mut Held, speed: f64, share: f64, is_stopping: bool) -> bool {
        let (id, now) = (held.id, self.now);
        let is_asked = self.mirror.queue.attempts_with_heirs(id.worker).any(|it| it == id);
        if (is_asked || is_stopping) && !matches!(held.phase, Phase::Leaving(_)) {
            held.phase = Phase::Leaving(now);
        }
        match held.phase {
            Phase::Inheriting => match self.mirror.queue.first_attempt(id.run) {
                Some(first) if first == id => {
                    (held.phase, held.done) = (Phase::Starting(now), self.runs[&id.run].stored);
                }
                Some(first) if self.mirror.has_waited_in_vain(id) => {
                    self.end(first, Cause::Released)
                }
                _ => {}
            },
            Phase::Starting(since) if now - since >= START => {
                (held.phase, held.stored_at) = (Phase::Simulating(now), now);
            }
            Phase::Leaving(since) if now - since >= STOP => {
                held.done = held.done.max(self.runs[&id.run].stored);
                self.store(held);
                self.end(id, Cause::Released);
                return false;
            }
            Phase::Starting(_) | Phase::Leaving(_) => {}
            Phase::Simulating(_) => {
                held.done += speed * share * STEP;
                self.runs.get_mut(&id.run).unwrap().seconds_on_cores += share * STEP;
                if held.done >= self.runs[&id.run].work {
                    self.change(id.run, |run| {
                        run.commits += usize::from(run.record.commit(id, result("")).is_ok());
                    });
                    return false;
                }
                if now - held.stored_at >= CHECKPOINT_EVERY {
                    self.store(held);
                }
            }
        }
        true
    }

    fn send_heartbeat(&mut self, id: WorkerId, worker: &mut Worker) {
        if !self.mirror.workers.contains_key(&id) {
            (worker.is_stopping, worker.held) = (true, Vec::new());
            return;
        }
        worker.held.retain(|it| self.runs[&it.id.run].record.open_attempts().contains(&it.id));
        let pace = |held: &Held| {
            let Phase::Simulating(since) = held.phase else { return None };
            // Progress is not in proportion to work.
            let left = (self.runs[&held.id.run].work - held.done) * (0.9 + 0.2 * self.rng.f64());
            Some(RunPace {
                attempt: held.id,
                threads: 1,
                useful_threads: 1,
                work_done: held.done,
                work_left: (self.now - since >= 1.5).then_some(left),
                move_seconds: START + 2.0 * STOP,
                is_stalled: false,
                would_restart: false,
                kind: RequestId::of(&held.id.run).0,
            })
        };
        worker.status.pace.runs = worker.held.iter().filter_map(pace).collect();
        self.mirror.note_worker(id, worker.status.clone());
    }

    fn claim(&mut self, id: WorkerId, worker: &mut Worker) {
        let staying = || worker.held.iter().filter(|it| !matches!(it.phase, Phase::Leaving(_)));
        let free = worker.status.threads.saturating_sub(worker.held.len());
        let lenders = staying().filter(|it| free == 0 && matches!(it.phase, Phase::Simulating(_)));
        let room = Room {
            held: worker.held.iter().map(|it| it.id.run).collect(),
            more_cores: free.saturating_sub(1),
            lenders: lenders.map(|it| it.id.run).collect(),
            ..Room::default()
        };
        // A server counts a lender's core as the borrower's at once. This model waits until the lender has gone.
        let is_lending = self
            .workers
            .values()
            .chain([&*worker])
            .any(|it| it.held.len() > it.status.threads && it.away.is_none());
        if free == 0 && (room.lenders.is_empty() || is_lending) {
            return;
        }
        let found = self.mirror.find_work((0, 1), id, &worker.status, &room);
        let Some(Match { work: Work::Attempt { run, open_attempt_count }, lenders, .. }) = found
        else {
            let has_waited = self.mirror.queue.turns().any(|it| it.waited.as_secs_f64() >= STEP);
            return assert!(free == 0 || !has_waited, "a core idles while a run waits");
        };
        if !self.runs[&run].record.may_begin(open_attempt_count) {
            return self.mirror.queue.release(run);
        }
        self.count += 1;
        let attempt = AttemptId { worker: id, claim: self.count, run };
        self.change(run, |run| run.record.begin(attempt, "", Timestamp::UNIX_EPOCH));
        for lender in
            worker.held.iter_mut().filter(|it| it.id.run == run || lenders.contains(&it.id.run))
        {
            lender.phase = Phase::Leaving(self.now);
        }
        worker.held.push(Held {
            id: attempt,
            phase: Phase::Inheriting,
            done: 0.0,
            stored_at: self.now,
        });
    }

    /// Strikes a worker now and then, and often one that has a part in a move. Another takes its place.
    fn strike(&mut self) {
        let is_moving = |held: &Held| {
            matches!(held.phase, Phase::Leaving(_))
                || self.runs[&held.id.run].record.open_attempts().len() > 1
        };
        let sound = self.workers.iter().filter(|(_, it)| it.away.is_none() && !it.is_stopping);
        let sound = Vec::from_iter(sound.map(|(&id, it)| (id, it.held.iter().any(is_moving))));
        let is_struck =
            |&(_, is_moving): &_| self.rng.u32(..if is_moving { 40 } else { 2000 }) == 0;
        let Some((id, is_moving)) = sound.into_iter().find(is_struck) else { return };
        self.faults_in_moves += usize::from(is_moving);
        let (worker, kind) = (self.workers.get_mut(&id).unwrap(), self.rng.u8(..4));
        match kind {
            0 => worker.is_stopping = true,
            1 => worker.away = Some((self.now, f64::INFINITY)),
            2 => worker.away = Some((self.now, self.now + LEASE + 1.0 + 20.0 * self.rng.f64())),
            _ => return worker.away = Some((self.now, self.now + (LEASE - 1.0) * self.rng.f64())),
        }
        let (threads, speed) = (worker.status.threads, 3_f64.powf(self.rng.f64()));
        self.add_worker(threads, speed);
    }

    fn run_to_the_end(&mut self, has_faults: bool) {
        while self.runs.values().any(|it| it.record.state.is_pending()) {
            assert!(self.now < 50_000.0, "the runs never end");
            self.step();
            if has_faults {
                self.strike();
            }
        }
    }

    /// No schedule ends sooner: the longest runs cannot have more than the fastest cores.
    fn best_possible(&self) -> f64 {
        let cores =
            self.workers.values().flat_map(|it| vec![it.status.pace.speed; it.status.threads]);
        let [mut speeds, mut works] =
            [Vec::from_iter(cores), self.runs.values().map(|it| it.work).collect()];
        [&mut speeds, &mut works].into_iter().for_each(|it| it.sort_by(|a, b| b.total_cmp(a)));
        let sum = |values: &[f64], count| values.iter().take(count).sum::<f64>();
        (1..=works.len()).map(|count| sum(&works, count) / sum(&speeds, count)).fold(0.0, f64::max)
    }
}

#[test]
fn every_run_is_committed_once_although_workers_fail_in_the_middle_of_moves() {
    let mut faults_in_moves = 0;
    for seed in 0..40 {
        let mut world = World::with_a_verdict(seed);
        (0..seed % 5).for_each(|_| world.submit("bob", seed % 2 == 0, 200.0));
        world.run_to_the_end(true);
        faults_in_moves += world.faults_in_moves;
        for run in world.runs.values() {
            assert_eq!((run.record.state, run.commits), (State::Finished, 1), "seed {seed}");
        }
    }
    assert!(faults_in_moves > 40, "{faults_in_moves}");
}

#[test]
fn a_verdict_takes_at_most_a_quarter_longer_than_the_best_schedule() {
    let mut ratios = Vec::from_iter((0..100).map(|seed| {
        let mut world = World::with_a_verdict(seed);
        let best = world.best_possible();
        world.run_to_the_end(false);
        let attempts = world.runs.values().map(|it| it.record.attempts.len()).sum::<usize>();
        (world.now / best, seed, attempts as f64 / world.runs.len() as f64)
    }));
    ratios.sort_by(|a, b| a.0.total_cmp(&b.0));
    println!(
        "ratio, seed and attempts for each run: the median {:.2?}, the worst {:.2?}",
        ratios[50],
        &ratios[95..]
    );
    assert!(ratios[99].0 <= 1.25);
}

#[test]
fn owners_get_equal_shares_over_a_minute() {
    for seed in 0..40 {
        let mut world = World::new(seed);
        let (owners, cores) =
            (&["ann", "bob", "cy"][..world.rng.usize(2..=3)], world.rng.usize(1..=7));
        (0..cores).for_each(|_| world.add_worker(1, 1.0));
        for owner in owners {
            let is_interactive = world.rng.bool();
            (0..world.rng.usize(cores..20)).for_each(|_| world.submit(owner, is_interactive, 1e6));
            (0..world.rng.u32(..200)).for_each(|_| world.step());
        }
        (0..120).for_each(|_| world.step());
        world.runs.values_mut().for_each(|it| it.seconds_on_cores = 0.0);
        (0..240).for_each(|_| world.step());
        for owner in owners {
            let runs = world.runs.values().filter(|it| it.request.owner == *owner);
            let seconds: f64 = runs.map(|it| it.seconds_on_cores).sum();
            let equal = 60.0 * cores as f64 / owners.len() as f64;
            assert!(
                (seconds - equal).abs() <= 12.0,
                "seed {seed}: {owner} has {seconds} of {equal}"
            );
        }
    }
}

#[test]
fn an_interactive_run_moves_to_a_faster_core_although_a_sweep_always_waits() {
    let mut world = World::new(1);
    world.add_worker(1, 1.0);
    world.submit("ann", true, 300.0);
    (0..4).for_each(|_| world.step());
    world.add_worker(1, 3.0);
    (0..100).for_each(|_| world.submit("bob", false, 9.0));
    while world.runs.values().any(|it| it.request.is_interactive && it.record.state.is_pending()) {
        world.step();
    }
    assert!(world.now < 125.0, "{}", world.now);
}
