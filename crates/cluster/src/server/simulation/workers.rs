//! Workers around the real [`WorkerState`], and the faults that strike them.

use std::collections::BTreeMap;

use super::processes::Process;
use super::{LEASE, STEP, World};
use crate::api::{Assignment, Role, WorkerPace, WorkerStatus};
use crate::worker::state::{Action, Event, Exit, WorkerState, is_news};
use crate::worker::task::AttemptFailure;
use crate::{AttemptId, Cause, WorkerId};

const STEPS_IN_A_HEARTBEAT: u32 = 8;
/// A worker has stopped within this time, and the time in which its runs start and store their checkpoints.
const TIME_TO_STOP: f64 = 2.0;

pub(super) struct Worker {
    pub status: WorkerStatus,
    pub state: WorkerState,
    pub tasks: BTreeMap<AttemptId, Task>,
    /// Since when it has been dead or paused, and when it wakes.
    pub away: Option<(f64, f64)>,
    /// By when it must have stopped, once it has been told to.
    pub stops_by: Option<f64>,
}

pub(super) struct Task {
    pub assignment: Assignment,
    is_prepared: bool,
    pub process: Option<Process>,
    /// What it is telling the servers.
    call: Option<Action>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    Stop,
    Kill,
    /// For so long.
    Pause(f64),
    /// Of one of its processes, by the kernel or by somebody else.
    KillProcess {
        is_by_kernel: bool,
    },
}

impl World {
    pub(super) fn add_worker(&mut self, threads: usize, speed: f64, megabytes: u64) -> WorkerId {
        self.count += 1;
        let (id, pace) = (WorkerId(self.count as i64), WorkerPace { speed, runs: Vec::new() });
        let (machine, memory_bytes) = (id.0.to_string(), megabytes * 1_000_000);
        let status = WorkerStatus { threads, pace, machine, memory_bytes, ..Default::default() };
        self.mirror.note_worker(id, status.clone());
        let (state, tasks) = (WorkerState::new(threads, memory_bytes, speed), BTreeMap::new());
        self.workers.insert(id, Worker { status, state, tasks, away: None, stops_by: None });
        id
    }

    pub(super) fn strike(&mut self, id: WorkerId, fault: Fault) {
        let mut worker = self.workers.remove(&id).unwrap();
        match fault {
            Fault::Stop => {
                let shapes = worker.tasks.keys().map(|it| self.runs[&it.run].shape);
                let slowest = shapes.map(|it| it.start + it.stop).fold(0.0, f64::max);
                worker.stops_by = Some(self.now + TIME_TO_STOP + slowest);
                worker.state.stop();
            }
            Fault::Kill => worker.away = Some((self.now, f64::INFINITY)),
            Fault::Pause(seconds) => worker.away = Some((self.now, self.now + seconds)),
            Fault::KillProcess { is_by_kernel } => {
                let mut tasks =
                    worker.tasks.iter_mut().filter(|it| !self.runs[&it.0.run].was_killed);
                if let Some((&id, process)) =
                    tasks.find_map(|(id, it)| Some((id, it.process.take()?)))
                {
                    self.runs.get_mut(&id.run).unwrap().was_killed = true;
                    self.end_process(id, process, None);
                    let how = Exit::Killed { is_by_kernel: Some(is_by_kernel) };
                    worker.state.handle(id, Event::Exited { how, message: "killed".into() });
                }
            }
        }
        self.carry_out(&mut worker);
        self.workers.insert(id, worker);
    }

    /// Returns false once the worker has gone for good.
    pub(super) fn step_worker(&mut self, id: WorkerId, worker: &mut Worker) -> bool {
        worker.away.take_if(|(_, until)| *until <= self.now);
        let has_lost_lease = worker.away.is_some_and(|(since, _)| self.now - since >= LEASE);
        if has_lost_lease || worker.stops_by.is_some() && worker.tasks.is_empty() {
            worker.state.forget(|_| true);
            self.carry_out(worker);
            self.end_lease(id, if has_lost_lease { Cause::Lost } else { Cause::Released });
            return false;
        }
        if worker.away.is_some() {
            return true;
        }
        // A split run stands still while another of its workers does.
        let is_late = worker.stops_by.is_some_and(|it| self.now > it);
        let is_held_up = self.workers.values().any(|it| it.away.is_some());
        worker.stops_by = worker.stops_by.map(|it| it + if is_held_up { STEP } else { 0.0 });
        assert!(!is_late, "seed {}: a worker takes too long to stop", self.seed);

        self.step_tasks(id, worker);
        if ((self.now / STEP) as u32 + id.0 as u32).is_multiple_of(STEPS_IN_A_HEARTBEAT) {
            self.send_heartbeat(id, worker);
        }
        for asked in Vec::from_iter(self.mirror.queue.attempts_with_heirs(id)) {
            worker.state.handle(asked, Event::HeirWaits);
        }
        self.carry_out(worker);
        while self.pull(id, worker) {}
        true
    }

    fn step_tasks(&mut self, worker_id: WorkerId, worker: &mut Worker) {
        let processes = worker.tasks.values().filter_map(|it| it.process.as_ref());
        let busy = processes.map(|it| it.busy_threads).sum::<usize>();
        let share = (worker.status.threads as f64 / busy as f64).min(1.0);
        for id in Vec::from_iter(worker.tasks.keys().copied()) {
            let Some(task) = worker.tasks.get_mut(&id) else { continue };
            let events = match (task.call.take(), &mut task.process) {
                (Some(call), _) => {
                    self.answer(id, call, &mut worker.state);
                    worker.state.forget(|&other| other == id);
                    Vec::new()
                }
                (None, Some(process)) => {
                    self.step_process(id, process, worker_id, worker.state.speed, share)
                }
                (None, None) if !task.is_prepared && self.may_start(&task.assignment) => {
                    task.is_prepared = true;
                    vec![Event::Prepared]
                }
                (None, None) => Vec::new(),
            };
            events.into_iter().for_each(|event| worker.state.handle(id, event));
            self.carry_out(worker);
        }
    }

    fn may_start(&mut self, &Assignment { attempt, ref role, .. }: &Assignment) -> bool {
        let first = self.mirror.queue.first_attempt(attempt.run);
        if !matches!(role, Role::Heir) || first == Some(attempt) {
            return true;
        }
        if let Some(first) = first.filter(|_| self.mirror.has_waited_in_vain(attempt)) {
            self.end(first, Cause::Released, "it did not hand the run on in time");
        }
        false
    }

    fn answer(&mut self, id: AttemptId, call: Action, state: &mut WorkerState) {
        match call {
            Action::Commit(result) => {
                self.change(id.run, |run| {
                    run.commits += usize::from(run.record.commit(id, *result).is_ok());
                });
                state.handle(id, Event::Committed);
            }
            Action::Interrupt(AttemptFailure(cause, reason)) => {
                self.end(id, cause, &reason);
                if cause == Cause::OutOfMemory
                    && self.mirror.judge_lack_of_memory(id, None).is_none()
                {
                    self.change(id.run, |run| run.record.give_up(reason));
                }
            }
            _ => {}
        }
    }

    fn carry_out(&mut self, worker: &mut Worker) {
        for (id, task) in worker.tasks.extract_if(.., |&id, _| worker.state.get(id).is_none()) {
            task.process.into_iter().for_each(|process| self.end_process(id, process, None));
        }
        for (id, action) in worker.state.take_actions() {
            let task = worker.tasks.get_mut(&id).unwrap();
            if let Action::Tell(instruction) = action {
                task.process.iter_mut().for_each(|process| process.hear(&instruction));
                continue;
            }
            if let Some(process) = task.process.take() {
                self.end_process(id, process, Some(&action));
            }
            match action {
                Action::Start(start) => {
                    task.process = Some(self.start_process(&task.assignment, start))
                }
                call => task.call = Some(call),
            }
        }
    }

    fn send_heartbeat(&mut self, id: WorkerId, worker: &mut Worker) {
        let speed = worker.state.speed;
        worker.state.forget(|it| !self.runs[&it.run].record.open_attempts().contains(it));
        worker.state.count_work(speed);
        let pace = WorkerPace { speed, runs: worker.state.paces() };
        if is_news(&worker.status.pace, &pace) {
            worker.status.pace = pace;
            self.mirror.note_worker(id, worker.status.clone());
        }
        let lent = &mut self.mirror.lent;
        let left = lent.after_heartbeat(id, &worker.state.lending(), self.count + 1);
        lent.by_worker.extend(left.map(|left| (id, left)));
    }

    /// Returns whether it has got work, and could take more.
    fn pull(&mut self, id: WorkerId, worker: &mut Worker) -> bool {
        let Some(room) = worker.state.free_room().or_else(|| worker.state.room_by_lending()) else {
            return false;
        };
        let Some(assignment) = self.claim(id, &worker.status, &room) else {
            let is_held_back = !room.lenders.is_empty();
            let has_waited = self.mirror.queue.turns().any(|it| {
                it.waited.as_secs_f64() >= 2.0 * STEP
                    && !room.too_large.contains(&it.sweep)
                    && !self.mirror.queue.is_split(it.sweep)
                    && self.mirror.is_eligible(it.run, &worker.status)
            });
            assert!(
                is_held_back || !has_waited,
                "seed {}: a core idles while a run waits",
                self.seed
            );
            worker.state.share_idle_cores();
            self.carry_out(worker);
            return false;
        };
        let (attempt, is_new) = (assignment.attempt, worker.state.begin(&assignment));
        if is_new {
            let task = Task { assignment, is_prepared: false, process: None, call: None };
            worker.tasks.insert(attempt, task);
        }
        self.carry_out(worker);
        room.lenders.is_empty()
    }
}
