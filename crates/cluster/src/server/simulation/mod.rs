//! A seeded simulation of the queue. The servers' choices, the ledger's rules, the workers' state machines and the
//! boards of windows are the real ones. Only the processes of runs, and the network between all these, are modelled.
//!
//! This file has the servers' side. All times are in seconds.

mod processes;
mod tests;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use jiff::Timestamp;

use super::matching::{Match, Work};
use super::mirror::Mirror;
use super::offers::Offer;
use super::queue::PendingRun;
use crate::api::{Assignment, Invitation, JobSpec, Rendezvous, Role, Room, WorkerStatus};
use crate::ledger::Loans;
use crate::{AttemptId, Cause, Hash, RunRecord, SweepRequest, WorkerId, clock};
use processes::{Gang, Windows};
use workers::Worker;

const STEP: f64 = 0.25;
const LEASE: f64 = 8.0;

/// What a run takes. Work is in seconds of a core whose speed is 1.
#[derive(Clone, Copy, Debug)]
struct Shape {
    kind: Kind,
    /// That of its packets, or of its fluid pass.
    work: f64,
    /// How many windows or spans it has, and the work of each.
    windows: (usize, f64),
    useful_threads: usize,
    megabytes: u64,
    /// What it takes to start, and to store its last checkpoint.
    start: f64,
    stop: f64,
}

#[derive(Clone, Copy, PartialEq, Debug)]
enum Kind {
    Packets,
    /// With so many followers.
    Split(usize),
    Sampled,
    /// After its windows it does so much more work with packets.
    GoesOn(f64),
    FullCoverage,
}

/// How far a run has got.
#[derive(Clone, Default)]
struct Progress {
    work: f64,
    windows: BTreeSet<usize>,
}

struct Run {
    record: RunRecord,
    wanted_by: Vec<SweepRequest>,
    shape: Shape,
    /// What its last checkpoint has.
    stored: Progress,
    commits: usize,
    seconds_on_cores: f64,
    /// When its first attempt began.
    began: Option<f64>,
    /// Whether its process has been killed since its last checkpoint. A few such kills rightly fail it.
    was_killed: bool,
}

struct World {
    seed: u64,
    rng: Rng,
    now: f64,
    mirror: Mirror,
    runs: BTreeMap<Hash, Run>,
    workers: BTreeMap<WorkerId, Worker>,
    /// What the processes of one attempt have in common.
    windows: BTreeMap<AttemptId, Windows>,
    gangs: BTreeMap<AttemptId, Gang>,
    /// Counts workers and claims.
    count: u64,
    faults_in_moves: usize,
    /// For each move, how many times faster its heir's cores are than those that it has left.
    gains: Vec<f64>,
}

impl Shape {
    fn packets(work: f64) -> Self {
        let (kind, windows) = (Kind::Packets, (0, 0.0));
        Self { kind, work, windows, useful_threads: 1, megabytes: 10, start: 0.5, stop: 0.25 }
    }
}

impl World {
    fn new(seed: u64) -> Self {
        clock::advance(Duration::ZERO);
        let (mirror, runs, workers, windows, gangs, count, faults_in_moves, gains) =
            Default::default();
        let (rng, now) = (Rng::with_seed(seed), 0.0);
        Self {
            seed,
            rng,
            now,
            mirror,
            runs,
            workers,
            windows,
            gangs,
            count,
            faults_in_moves,
            gains,
        }
    }

    /// Adds a run to a sweep, whose owner is the first word of its name. One of a `run` is interactive.
    fn submit(&mut self, sweep: &str, shape: Shape) -> Hash {
        let key = Hash::of(&self.runs.len().to_le_bytes());
        let record = RunRecord::new(key, "", "", 1, sweep);
        let (wanted_by, stored, commits, seconds_on_cores, began, was_killed) = Default::default();
        let run =
            Run { record, wanted_by, shape, stored, commits, seconds_on_cores, began, was_killed };
        self.runs.insert(key, run);
        self.ask_for(sweep, key);
        key
    }

    fn ask_for(&mut self, sweep: &str, key: Hash) {
        let (owner, rest) = sweep.split_once(' ').unwrap();
        let (position, is_interactive) = (self.runs.len(), rest.starts_with("run"));
        let sweep = Hash::of(sweep.as_bytes());
        let request = SweepRequest { sweep, owner: owner.into(), position, is_interactive };
        self.change(key, |run| run.wanted_by.push(request));
    }

    /// Changes a run's entry in the ledger, which the server then sees.
    fn change(&mut self, key: Hash, edit: impl FnOnce(&mut Run)) {
        let run = self.runs.get_mut(&key).unwrap();
        edit(run);
        let pending =
            PendingRun { wanted_by: run.wanted_by.clone(), ..PendingRun::after(&run.record) };
        assert!(pending.open.len() <= 2, "a run has one heir at most");
        self.mirror.queue.set(key, run.record.state.is_pending().then_some(pending));
    }

    fn end(&mut self, id: AttemptId, cause: Cause, reason: &str) {
        self.trace(id, format_args!("ends as {cause:?}: {reason}"));
        self.change(id.run, |run| run.record.interrupt(id, cause, reason));
        self.close_rendezvous(id);
    }

    fn close_rendezvous(&mut self, id: AttemptId) {
        if self.gangs.get_mut(&id).is_some_and(|it| std::mem::take(&mut it.is_open)) {
            self.mirror.rendezvous_slots.set(None);
        }
    }

    fn end_lease(&mut self, worker: WorkerId, cause: Cause) {
        self.mirror.workers.remove(&worker);
        self.mirror.lent.by_worker.remove(&worker);
        let left = Vec::from_iter(self.mirror.queue.attempts_of(worker));
        left.into_iter().for_each(|id| self.end(id, cause, "its lease has ended"));
    }

    fn step(&mut self) {
        self.now += STEP;
        clock::advance(Duration::from_secs_f64(STEP));
        self.mirror.note_usage(Duration::from_secs_f64(STEP));
        self.mirror.forget_paces_of_ended_runs();
        let mut ids = Vec::from_iter(self.workers.keys().copied());
        self.rng.shuffle(&mut ids);
        for id in ids {
            let mut worker = self.workers.remove(&id).unwrap();
            if self.step_worker(id, &mut worker) {
                self.workers.insert(id, worker);
            }
        }
    }

    fn run_for(&mut self, seconds: f64) {
        (0..(seconds / STEP) as usize).for_each(|_| self.step());
    }

    /// Does what a server does with a claim.
    fn claim(
        &mut self,
        worker: WorkerId,
        status: &WorkerStatus,
        room: &Room,
    ) -> Option<Assignment> {
        self.count += 1;
        if room.lenders.is_empty()
            && let Some((attempt, invitation, sweep)) =
                self.mirror.invitation_for(worker, status, room)
        {
            let (job, role) = (self.job(attempt.run), Role::Follower(invitation));
            let (is_interactive, lenders, work_done) = Default::default();
            let threads = 1;
            return Some(Assignment {
                attempt,
                job,
                role,
                threads,
                sweep,
                is_interactive,
                lenders,
                work_done,
            });
        }
        let Match { work, sweep, is_interactive, threads, work_done, lenders, loans } =
            self.mirror.find_work((0, 1), worker, status, room)?;
        if let Some((runs, _)) = loans {
            self.mirror.lent.by_worker.insert(worker, Loans { claim: self.count, runs });
        }
        let (attempt, role) = match work {
            Work::Windows(attempt, invitation) => (attempt, Role::Helper(invitation)),
            Work::Attempt { run, open_attempt_count } => {
                let attempt = AttemptId { worker, claim: self.count, run };
                let role = self.begin(attempt, sweep, status, open_attempt_count);
                self.mirror.queue.release(run);
                match role {
                    None if self.mirror.queue.is_split(sweep)
                        && self.runs[&run].record.may_begin(0) =>
                    {
                        return self.claim(worker, status, room);
                    }
                    role => (attempt, role?),
                }
            }
        };
        let names = Vec::from_iter(lenders.iter().map(|it| it.short()));
        let attempt_here = AttemptId { worker, ..attempt };
        self.trace(attempt_here, format_args!("{role:?} on {threads} cores, from {names:?}"));
        let job = self.job(attempt.run);
        Some(Assignment { attempt, job, role, threads, sweep, is_interactive, lenders, work_done })
    }

    fn begin(
        &mut self,
        id: AttemptId,
        sweep: Hash,
        worker: &WorkerStatus,
        open: usize,
    ) -> Option<Role> {
        let Run { record, shape, .. } = &self.runs[&id.run];
        let role = match open {
            _ if !record.may_begin(open) => return None,
            0 if record.attempts.is_empty() => Role::First,
            0 => Role::Successor,
            _ => Role::Heir,
        };
        if let Kind::Split(followers) = shape.kind {
            if self.mirror.queue.note_split(sweep) || self.mirror.rendezvous_slots.defer(sweep) {
                return None;
            }
            let invitation = Some(invitation(id));
            self.mirror.rendezvous_slots.set(Some(Rendezvous {
                attempt: id,
                followers,
                invitation,
            }));
            self.gangs.insert(id, Gang { is_open: true, ..Gang::default() });
        }
        let now = self.now;
        self.change(id.run, |run| {
            run.record.begin(id, worker, Timestamp::UNIX_EPOCH);
            run.began.get_or_insert(now);
        });
        Some(role)
    }

    /// Says what has happened, if seeds were asked for.
    fn trace(&self, id: AttemptId, what: std::fmt::Arguments<'_>) {
        if std::env::var_os("QUEUE_SEEDS").is_some() {
            let (sweep, run) = (&self.runs[&id.run].record.owner, id.run.short());
            println!("{:8.2} worker {}: {run} of {sweep}: {what}", self.now, id.worker.0);
        }
    }

    fn job(&self, run: Hash) -> JobSpec {
        let job = serde_json::json!({ "label": run, "seed": 1, "scenario": "", "inputs": {} });
        let mut job: JobSpec = serde_json::from_value(job).unwrap();
        if let Kind::Split(followers) = self.runs[&run].shape.kind {
            job.job_options.followers = followers;
        }
        job
    }
}

fn invitation(attempt: AttemptId) -> Invitation {
    Offer::of(attempt, 0).left.invitation
}
