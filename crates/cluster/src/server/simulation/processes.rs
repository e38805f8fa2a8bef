//! A model of the process of each kind of run, and of each part in one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::super::offers::Offer;
use super::{Kind, Progress, STEP, Shape, World, invitation};
use crate::api::{Assignment, OfferWindows, Role};
use crate::gang::windows::{Board, News, Request, Taker, Ticket};
use crate::worker::state::{Action, Event, Exit, Start};
use crate::worker::task::{AttemptFailure, Instruction, Report};
use crate::{AttemptId, Cause, Hash, WorkerId, clock};

const CHECKPOINT_EVERY: f64 = 10.0;
/// A process has all its memory this long after it has started to simulate.
const GROWS_FOR: f64 = 3.0;
const THREAD_SCALING: f64 = 0.7;
const FEW_SPANS: usize = 6;
const GATHER_FOR: f64 = 5.0;
const MAX_SILENCE: f64 = 5.0;
const HELPER_STAYS_FOR: f64 = 30.0;
const HELPER_IDLES_FOR: f64 = 10.0;

pub(super) struct Process {
    shape: Shape,
    role: Role,
    began: f64,
    threads: usize,
    pub busy_threads: usize,
    cpu_seconds: f64,
    /// When it has built its fabric, once it has its followers.
    ready_at: Option<f64>,
    work: f64,
    /// The work that it has done since its last checkpoint is that of so many seconds.
    unsaved_seconds: f64,
    should_stop: bool,
    should_end_turn: bool,
    /// When it will have stored its last checkpoint.
    stopped_at: Option<f64>,
    /// Each with the work that it has left.
    windows: Vec<(Ticket, usize, f64)>,
    /// When a helper last got cores, and last had a window.
    given_at: Option<f64>,
    busy_at: f64,
}

/// Those of one attempt.
pub(super) struct Windows {
    board: Board<usize>,
    posted: usize,
    done: BTreeSet<usize>,
}

#[derive(Default)]
pub(super) struct Gang {
    pub is_open: bool,
    /// When each member was last heard.
    pub heard: BTreeMap<WorkerId, f64>,
    /// Whether one asks to leave, and whether at once.
    pub leaver: Option<bool>,
}

impl Process {
    pub fn hear(&mut self, instruction: &Instruction) {
        match *instruction {
            Instruction::Cores(more) => (self.threads, self.given_at) = (self.threads + more, None),
            Instruction::Idle(_) => {}
            Instruction::HandOn => self.should_stop = true,
            Instruction::EndTurn(is_so) => self.should_end_turn = is_so,
            _ => {}
        }
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Whether it leads a run whose fluid pass or packets have far to go.
    pub fn leads_a_long_run(&self) -> bool {
        self.leads() && self.shape.work - self.work > 60.0 * self.threads as f64
    }

    fn leads(&self) -> bool {
        !matches!(self.role, Role::Helper(_) | Role::Follower(_))
    }
}

impl Shape {
    /// The work of the pass after which a window is known. A sampled run has a third of them before its pass ends.
    fn known_after(&self, window: usize) -> f64 {
        let share = (window + 1) as f64 / self.windows.0 as f64;
        self.work * if self.kind == Kind::FullCoverage { share } else { (3.0 * share).min(1.0) }
    }

    fn all_work(&self) -> f64 {
        self.work + if let Kind::GoesOn(more) = self.kind { more } else { 0.0 }
    }
}

impl World {
    pub(super) fn start_process(&mut self, assignment: &Assignment, start: Start) -> Process {
        // A leader that begins again does without followers.
        if let Some(gang) = self.gangs.get_mut(&assignment.attempt).filter(|_| start.is_repeat) {
            gang.heard = BTreeMap::from([(assignment.attempt.worker, self.now)]);
        }
        let (run, threads) = (&self.runs[&assignment.attempt.run], start.threads);
        if let (Role::Heir, Some(left)) = (&assignment.role, self.mirror.paces.get(run.record.key))
            && let [Some(from), Some(to)] =
                [left.attempt, assignment.attempt].map(|it| self.mirror.workers.get(&it.worker))
            && !left.is_stalled
        {
            let threads = (threads as f64 / left.threads as f64).powf(THREAD_SCALING);
            self.gains.push(threads * to.pace.speed / from.pace.speed);
        }
        Process {
            shape: run.shape,
            role: assignment.role.clone(),
            began: self.now,
            threads,
            busy_threads: 1,
            cpu_seconds: 0.0,
            ready_at: None,
            work: run.stored.work,
            unsaved_seconds: 0.0,
            should_stop: false,
            should_end_turn: false,
            stopped_at: None,
            windows: Vec::new(),
            given_at: None,
            busy_at: self.now,
        }
    }

    /// Ends a process for an `action`, or for a fault. Checks that it loses no more work than is promised.
    pub(super) fn end_process(&mut self, id: AttemptId, process: Process, action: Option<&Action>) {
        if let Some(Windows { board, .. }) = self.windows.get_mut(&id) {
            process.windows.iter().for_each(|it| board.lose(it.0, clock::now()));
        }
        if !process.leads() {
            return;
        }
        let (lost, seed) = (process.unsaved_seconds, self.seed);
        let has_windows = self.windows.remove(&id).is_some_and(|it| it.board.helping() > 0)
            || !process.windows.is_empty();
        match action {
            Some(Action::Interrupt(AttemptFailure(Cause::Released, reason))) => {
                assert_eq!(lost, 0.0, "seed {seed}: {reason}");
                assert!(
                    !(has_windows && reason.contains("turn")),
                    "seed {seed}: a turn loses windows"
                );
            }
            _ => assert!(lost <= CHECKPOINT_EVERY + STEP, "seed {seed}: {lost} s are lost"),
        }
    }

    /// A thread of the process has this `share` of a core of this `speed`.
    pub(super) fn step_process(
        &mut self,
        id: AttemptId,
        process: &mut Process,
        worker: WorkerId,
        speed: f64,
        share: f64,
    ) -> Vec<Event> {
        let (shape, age, mut reports) = (process.shape, self.now - process.began, Vec::new());
        process.cpu_seconds += process.busy_threads.max(1) as f64 * share * STEP;
        if process.ready_at.is_none() && self.has_gathered(id, process, worker) {
            process.ready_at = Some(self.now + shape.start - STEP);
            self.begin_process(id, process, &mut reports);
        }
        let is_ready = process.ready_at.is_some_and(|it| it <= self.now);
        if is_ready && process.stopped_at.is_none() {
            self.runs.get_mut(&id.run).unwrap().seconds_on_cores +=
                process.busy_threads as f64 * share * STEP;
        }
        let is_alive = match process.role {
            Role::Helper(_) => !is_ready || self.help(id, process, speed * share, &mut reports),
            Role::Follower(_) => self.follow(id, process, worker),
            _ if self.is_held_up(id, process, &mut reports) || !is_ready => true,
            _ => {
                self.lead(id, process, speed * share, &mut reports);
                true
            }
        };
        let gang = self.gangs.get_mut(&id).filter(|_| process.leads());
        reports.extend(
            gang.and_then(|it| it.leaver.take()).map(|at_once| Report::FollowerLeaves { at_once }),
        );
        let grown = (age / (shape.start + GROWS_FOR)).min(1.0);
        let bytes = (shape.megabytes as f64 * 1e6 * grown) as u64;
        let cpu_time = Duration::from_secs_f64(process.cpu_seconds);
        let mut events = Vec::from_iter(reports.into_iter().map(Event::Reported));
        events.push(match is_alive {
            true => Event::Measured { bytes, cpu_time, available: u64::MAX },
            false => Event::Exited { how: Exit::Otherwise, message: String::new() },
        });
        events
    }

    fn has_gathered(&mut self, id: AttemptId, process: &Process, worker: WorkerId) -> bool {
        let (Some(gang), Kind::Split(followers)) = (self.gangs.get_mut(&id), process.shape.kind)
        else {
            return true;
        };
        let wanted = (followers + 1).min(self.mirror.workers.len());
        let has_room =
            gang.heard.keys().filter(|&&it| it != id.worker && it != worker).count() < followers;
        if gang.is_open && (process.leads() || has_room) {
            gang.heard.insert(worker, self.now);
        }
        let has_waited = self.now - process.began >= GATHER_FOR || process.should_stop;
        if process.leads() && (gang.heard.len() >= wanted || has_waited) {
            // One that has gone meanwhile fails to connect, and the leader does without it.
            gang.heard.retain(|_, heard| self.now - *heard <= STEP);
            let has_task =
                |it: &super::Worker| it.tasks.get(&id).is_some_and(|it| it.process.is_some());
            gang.heard.retain(|it, _| *it == worker || self.workers.get(it).is_some_and(has_task));
            self.close_rendezvous(id);
            for (&other, follower) in &mut self.workers {
                if self.gangs[&id].heard.contains_key(&other) {
                    follower.state.handle(id, Event::Reported(Report::MostlyWaiting));
                }
            }
        }
        !self.gangs[&id].is_open && self.gangs[&id].heard.contains_key(&worker)
    }

    fn begin_process(&mut self, id: AttemptId, process: &mut Process, reports: &mut Vec<Report>) {
        let Shape { kind, useful_threads: useful, work, .. } = process.shape;
        if matches!(kind, Kind::Split(_)) {
            process.busy_threads = 0;
            return reports.push(Report::MostlyWaiting);
        }
        if !process.leads() {
            return;
        }
        let useful = if kind == Kind::Packets { useful } else { 256 };
        process.threads = process.threads.min(useful);
        reports.extend((kind != Kind::Packets).then_some(Report::IsSampled));
        reports.push(Report::Threads { now: process.threads, useful });
        if kind != Kind::Packets && process.work <= work {
            let (mut board, done) = (Board::new(1), self.runs[&id.run].stored.windows.clone());
            board.has_spans = kind == Kind::FullCoverage;
            self.windows.insert(id, Windows { board, posted: 0, done });
            reports.push(Report::WindowsBegin);
        }
    }

    /// Returns whether it goes on.
    fn follow(&mut self, id: AttemptId, process: &Process, worker: WorkerId) -> bool {
        let gang = self.gangs.get_mut(&id).unwrap();
        gang.heard.entry(worker).and_modify(|heard| *heard = self.now);
        gang.leaver = gang
            .leaver
            .max((process.should_stop || process.should_end_turn).then_some(process.should_stop));
        let leader = self.workers.get(&id.worker).filter(|it| {
            it.tasks.get(&id).is_some_and(|it| it.process.is_some())
                && it.away.is_none_or(|(since, _)| self.now - since < MAX_SILENCE)
        });
        gang.is_open || gang.heard.contains_key(&worker) && leader.is_some()
    }

    /// Whether a split run waits for a follower that is silent.
    fn is_held_up(&mut self, id: AttemptId, process: &Process, reports: &mut Vec<Report>) -> bool {
        let Some(gang) = self.gangs.get_mut(&id).filter(|_| process.ready_at.is_some()) else {
            return false;
        };
        gang.heard.insert(id.worker, self.now);
        let silence = gang.heard.values().map(|it| self.now - it).fold(0.0, f64::max);
        if silence >= MAX_SILENCE {
            reports.push(Report::Failed(Cause::Lost, "a follower is silent".into()));
        }
        silence > STEP
    }

    fn lead(
        &mut self,
        id: AttemptId,
        process: &mut Process,
        speed: f64,
        reports: &mut Vec<Report>,
    ) {
        let shape = process.shape;
        if process.should_stop {
            process.busy_threads = process.busy_threads.min(1);
            if *process.stopped_at.get_or_insert(self.now + shape.stop - STEP) <= self.now {
                self.store(id, process, reports);
                reports.push(Report::HandedOn);
            }
            return;
        }
        let is_waiting =
            self.windows.contains_key(&id) && self.lead_windows(id, process, speed, reports);
        let has_windows = self.windows.contains_key(&id);
        let end = if has_windows { shape.work } else { shape.all_work() };
        let threads = if is_waiting { 0 } else { process.threads.min(shape.useful_threads) };
        process.work = end.min(process.work + speed * (threads as f64).powf(THREAD_SCALING) * STEP);
        process.busy_threads =
            if self.gangs.contains_key(&id) { 0 } else { threads + process.windows.len() };
        process.unsaved_seconds += STEP;
        if process.work >= end && !has_windows {
            let result = crate::run::tests::result("").into();
            return reports.push(Report::Done { result, is_staying: false });
        }
        // Progress is not in proportion to work.
        let left = (end - process.work) * (0.9 + 0.2 * self.rng.f64());
        reports.push(Report::Share(process.work / (process.work + left).max(1e-9)));
        if process.unsaved_seconds >= CHECKPOINT_EVERY {
            self.store(id, process, reports);
        }
    }

    /// Returns whether the pass waits, or has ended.
    fn lead_windows(
        &mut self,
        id: AttemptId,
        process: &mut Process,
        speed: f64,
        reports: &mut Vec<Report>,
    ) -> bool {
        let (shape, now) = (process.shape, clock::now());
        self.do_windows(id, process, speed);
        let Windows { board, posted, done } = self.windows.get_mut(&id).unwrap();
        if done.len() == shape.windows.0 && process.work >= shape.work {
            self.windows.remove(&id);
            process.windows.clear();
            reports.push(Report::WindowsEnd);
            return false;
        }
        while *posted < shape.windows.0 && shape.known_after(*posted) <= process.work {
            if !done.contains(posted) {
                board.add(*posted, Hash::MIN, shape.windows.1, now);
            }
            *posted += 1;
        }
        board.totals.pass_ended = (process.work >= shape.work).then_some(now);
        board.is_awaited =
            process.work >= shape.work || board.has_spans && board.backlog() >= FEW_SPANS;
        board.is_closing = process.should_end_turn;
        process.should_stop |= board.is_drained(now);
        while process.windows.len() < process.threads
            && let Some((ticket, window)) = board.take(Taker::Leader(1), now)
        {
            process.windows.push((ticket, window, shape.windows.1));
        }
        let (cores, helping, is_awaited) = (board.wanted(now), board.helping(), board.is_awaited);
        let offer =
            OfferWindows { attempt: id, invitation: invitation(id), cores, helping, is_awaited };
        if self.mirror.may_offer(id) {
            let earlier = self.mirror.offers.remove(&id.run);
            self.mirror.offers.insert(id.run, Offer::after(earlier, offer));
        }
        is_awaited
    }

    fn do_windows(&mut self, id: AttemptId, process: &mut Process, speed: f64) {
        let Some(Windows { board, done, .. }) = self.windows.get_mut(&id) else {
            return process.windows.clear();
        };
        process.windows.retain_mut(|(ticket, window, left)| {
            *left -= speed * STEP;
            let is_needed =
                board.hear(*ticket, &News::Simulating { threads: ticket.threads }, clock::now());
            if is_needed && *left <= 0.0 && board.finish(*ticket, clock::now()) {
                done.insert(*window);
            }
            is_needed && *left > 0.0
        });
    }

    /// Returns whether it goes on.
    fn help(
        &mut self,
        id: AttemptId,
        process: &mut Process,
        speed: f64,
        reports: &mut Vec<Report>,
    ) -> bool {
        self.do_windows(id, process, speed);
        if std::mem::take(&mut process.should_end_turn) {
            process.given_at = Some(f64::NEG_INFINITY);
        }
        let is_staying = self.now - *process.given_at.get_or_insert(self.now) < HELPER_STAYS_FOR;
        let address = ([127, 0, 0, 1], 1).into();
        let request = Request { address, free_cores: 1, has_start: Some(Hash::MIN) };
        while is_staying
            && process.windows.len() < process.threads
            && let Some(Windows { board, .. }) = self.windows.get_mut(&id)
            && let Some((ticket, window)) = board.take(Taker::Helper(&request), clock::now())
        {
            process.windows.push((ticket, window, process.shape.windows.1));
        }
        process.busy_threads = process.windows.len();
        reports.push(Report::Freed(process.threads - process.busy_threads));
        process.threads = process.busy_threads;
        if process.threads > 0 {
            process.busy_at = self.now;
        }
        self.now - process.busy_at < HELPER_IDLES_FOR + process.shape.start
    }

    fn store(&mut self, id: AttemptId, process: &mut Process, reports: &mut Vec<Report>) {
        let (run, shape) = (self.runs.get_mut(&id.run).unwrap(), process.shape);
        let windows = self.windows.get(&id).map_or(&run.stored.windows, |it| &it.done).clone();
        let mut work = process.work;
        if shape.kind == Kind::FullCoverage {
            // Its checkpoint has the pass only as far as the spans have been joined.
            let joined = (0..).take_while(|it| windows.contains(it)).count();
            work = shape.work * joined as f64 / shape.windows.0 as f64;
        }
        if run.record.may_checkpoint(id) {
            assert!(work >= run.stored.work, "a checkpoint has replaced a later one");
            (run.stored, run.was_killed) = (Progress { work, windows }, false);
            run.record.forgive_attempts_before(id);
        }
        process.unsaved_seconds = 0.0;
        let transfer_time = Duration::from_secs_f64(2.0 * shape.stop);
        reports.push(Report::Checkpointed { transfer_time, is_stored: true });
    }
}
