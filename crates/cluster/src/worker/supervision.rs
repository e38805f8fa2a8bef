//! Watching the process of one attempt: its reports, its memory and its CPU time.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use fabric_study::Recovery;
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::Worker;
use super::cores::Cores;
use super::handing_on::Loan;
use super::memory::Meter;
use super::pace::Gauge;
use super::processes::{TaskKind, TaskProcess};
use super::task::{AttemptFailure, Instruction, Report};
use crate::api::{Assignment, RequestId, Role};
use crate::error::At;
use crate::{Cause, Hash, RunResult};

const MEASURE_EVERY: Duration = Duration::from_millis(50);
const TURN_IS_OVER: &str = "it was handed on, since another run's turn had come";

/// What the rest of a worker knows of one of its attempts, and can ask of it.
pub(super) struct AttemptState {
    pub sweep: Hash,
    /// See [`crate::api::RunPace::kind`].
    pub kind: u64,
    pub is_interactive: bool,
    pub is_helper: bool,
    is_follower: bool,
    /// Whether it is an heir that waits for its run.
    pub is_waiting: AtomicBool,
    pub is_sampled: AtomicBool,
    /// Whether it leads a sampled run whose pass has begun.
    pub has_windows: AtomicBool,
    /// Whether it has had to begin again for want of memory.
    pub is_narrowed: AtomicBool,
    pub began: Instant,
    /// Whether it can store a checkpoint when it is asked to.
    has_checkpoints: AtomicBool,
    /// Whether it was to be handed on, and goes on here because no server has taken a checkpoint since.
    pub is_kept: AtomicBool,
    /// Whether it has its run to itself, so that an heir can take that over.
    pub is_whole: bool,
    /// See [`crate::api::Interrupt::partial_gang`].
    pub partial_gang: OnceLock<usize>,
    pub tenths: AtomicU8,
    pub so_far: watch::Sender<Option<fabric_records::SoFar>>,
    /// Whether its process has yet to end.
    pub is_running: AtomicBool,
    pub bytes: AtomicU64,
    /// The cores that it holds.
    pub threads: AtomicUsize,
    gauge: Mutex<Gauge>,
    loan: Mutex<Option<Loan>>,
    /// Whether it is to be handed on even if the run that has borrowed its cores ends first.
    pub owes_cores: AtomicBool,
    /// Whether it is to give its cores up as its windows end.
    pub is_finishing_windows: AtomicBool,
    /// See [`Report::PastCheckpoints`].
    is_past_checkpoints: AtomicBool,
    /// Why it is being handed on.
    leaving: watch::Sender<Option<&'static str>>,
    evicted: Notify,
    /// The cores that it has been given, and has yet to be told of.
    new_cores: Mutex<Vec<Cores>>,
    has_new_cores: Notify,
}

impl AttemptState {
    pub fn of(
        &Assignment { sweep, is_interactive, ref job, ref role, work_done, .. }: &Assignment,
        cores: &Cores,
    ) -> Self {
        let leads = !matches!(role, Role::Helper(_) | Role::Follower(_));
        Self {
            sweep,
            kind: RequestId::of(&(sweep, &job.label, &job.varied)).0,
            is_interactive,
            is_helper: matches!(role, Role::Helper(_)),
            is_follower: matches!(role, Role::Follower(_)),
            is_waiting: AtomicBool::new(matches!(role, Role::Heir)),
            is_sampled: AtomicBool::new(false),
            has_windows: AtomicBool::new(false),
            is_narrowed: AtomicBool::new(false),
            began: Instant::now(),
            has_checkpoints: AtomicBool::new(
                leads && job.job_options.checkpoint_every != Some(Recovery::NEVER),
            ),
            is_kept: AtomicBool::new(false),
            is_whole: leads && job.job_options.followers == 0,
            partial_gang: OnceLock::new(),
            tenths: AtomicU8::new(0),
            so_far: watch::Sender::new(None),
            is_running: AtomicBool::new(true),
            bytes: AtomicU64::new(0),
            threads: cores.count().into(),
            gauge: Mutex::new(Gauge::new(work_done)),
            loan: Mutex::default(),
            owes_cores: AtomicBool::new(false),
            is_finishing_windows: AtomicBool::new(false),
            is_past_checkpoints: AtomicBool::new(false),
            leaving: watch::Sender::new(None),
            evicted: Notify::new(),
            new_cores: Mutex::default(),
            has_new_cores: Notify::new(),
        }
    }

    /// Whether it is a helper that has no window, and only keeps its fabric for the next.
    pub fn is_idle(&self) -> bool {
        self.is_helper && self.threads.load(Relaxed) == 0
    }

    /// Whether it would use cores that are idle.
    pub fn can_grow(&self) -> bool {
        let can_move = self.is_whole && self.has_checkpoints();
        let has_use = self.has_windows.load(Relaxed)
            || can_move && self.threads.load(Relaxed) < self.gauge().useful_threads;
        self.is_interactive && has_use && !self.is_narrowed.load(Relaxed) && self.is_staying()
    }

    /// Leaves its next process only so many `threads` of its `cores`, and gives it no more later.
    pub fn narrow(&self, cores: &mut Cores, threads: usize) {
        self.is_narrowed.store(true, Relaxed);
        self.new_cores().clear();
        cores.keep_only(threads);
        self.threads.store(cores.count(), Relaxed);
        self.bytes.store(0, Relaxed);
    }

    pub fn give(&self, cores: Cores) {
        self.threads.fetch_add(cores.count(), Relaxed);
        self.new_cores().push(cores);
        self.has_new_cores.notify_one();
    }

    /// Adds the cores that it has been given to its `cores`, and counts them.
    fn take_new_cores(&self, cores: &mut Cores) -> usize {
        let before = cores.count();
        self.new_cores().drain(..).for_each(|more| cores.merge(more));
        self.threads.store(cores.count(), Relaxed);
        cores.count() - before
    }

    /// Takes in a report that changes neither its cores nor its outcome.
    fn note(&self, report: Report) {
        match report {
            Report::IsSampled => self.is_sampled.store(true, Relaxed),
            Report::CanGrow => self.has_windows.store(true, Relaxed),
            Report::PartialGang(size) => _ = self.partial_gang.set(size),
            Report::SoFar(figures) => _ = self.so_far.send_replace(Some(*figures)),
            Report::Share(done) => {
                self.tenths.store((done * 10.0) as u8, Relaxed);
                self.gauge().note_progress(done);
            }
            Report::Checkpointed { transfer_time, is_stored } => {
                self.gauge().transfer_time = transfer_time;
                self.is_kept.fetch_and(!is_stored, Relaxed);
            }
            Report::NoCheckpoints => self.has_checkpoints.store(false, Relaxed),
            Report::PastCheckpoints => self.is_past_checkpoints.store(true, Relaxed),
            Report::Note(note) => tracing::info!("{note}"),
            _ => {}
        }
    }

    fn new_cores(&self) -> MutexGuard<'_, Vec<Cores>> {
        self.new_cores.lock().expect("nothing panics while it is locked")
    }

    pub fn gauge(&self) -> MutexGuard<'_, Gauge> {
        self.gauge.lock().expect("nothing panics while it is locked")
    }

    pub fn loan(&self) -> MutexGuard<'_, Option<Loan>> {
        self.loan.lock().expect("nothing panics while it is locked")
    }

    pub fn can_lend(&self) -> bool {
        self.threads.load(Relaxed) > 0 && self.loan().is_none() && self.is_staying()
    }

    pub fn has_checkpoints(&self) -> bool {
        self.has_checkpoints.load(Relaxed)
    }

    /// Has its run store a checkpoint, if it takes any, and end. A helper just ends, and others do its windows.
    pub fn hand_on(&self, reason: &'static str) {
        if !self.is_leaving() {
            self.leaving.send_replace(Some(reason));
        }
    }

    /// Hands its run on as soon as that loses nothing. Work that has no checkpoint may outlast a turn, and would never
    /// end if every turn broke it off.
    pub fn end_turn(&self) {
        if !self.has_checkpoints() || self.is_kept.load(Relaxed) {
            return;
        }
        if self.has_windows.load(Relaxed) {
            self.is_finishing_windows.store(true, Relaxed);
        } else if !self.is_past_checkpoints.load(Relaxed) {
            self.hand_on(TURN_IS_OVER);
        }
    }

    /// Takes back the order to hand it on.
    fn keep(&self) {
        self.is_kept.store(true, Relaxed);
        self.is_finishing_windows.store(false, Relaxed);
        self.owes_cores.store(false, Relaxed);
        self.leaving.send_replace(None);
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.borrow().is_some()
    }

    fn is_staying(&self) -> bool {
        !self.is_leaving() && !self.is_finishing_windows.load(Relaxed)
    }

    /// Waits until it is to be handed on.
    pub async fn told_to_leave(&self) -> AttemptFailure {
        _ = self.leaving.subscribe().wait_for(Option::is_some).await;
        self.handed_on()
    }

    fn handed_on(&self) -> AttemptFailure {
        let after_windows = self.is_finishing_windows.load(Relaxed).then_some(TURN_IS_OVER);
        let reason = self.leaving.borrow().or(after_windows);
        let reason = reason.unwrap_or("its process was told to stop");
        AttemptFailure(Cause::Released, reason.to_owned())
    }
}

impl Worker {
    /// Has another process do the task in `dir`. Returns `None` if the run was to be handed on, and must go on here
    /// from the checkpoint in `dir`, since no server has taken that.
    pub(super) async fn supervise(
        &self,
        dir: &Arc<TempDir>,
        cores: &mut Cores,
        state: &AttemptState,
    ) -> Result<Option<RunResult>, AttemptFailure> {
        let kind = self.kind_of_task(state, cores);
        let (idle, mut cluster) = (self.idle_processes().take(kind), self.cluster.subscribe());
        let mut process = TaskProcess::with_task(dir, kind, idle).await?;
        let pid = process.pid;
        let mut ticks = interval_at(Instant::now() + MEASURE_EVERY, MEASURE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut is_told_to_stop, mut outcome, mut held) = (false, None, 0);
        // A follower has no partition until it has joined its gang, and the leader may yet turn it away.
        let (mut meter, mut is_joining) = (Meter::of(pid), state.is_follower);
        let (mut used, mut most_used, mut was_finishing) = (cores.count(), 1, false);
        loop {
            let line = tokio::select! {
                line = process.reports.next_line() => line.ok().flatten().unwrap_or_default(),
                _ = ticks.tick(), if !is_joining => {
                    most_used = most_used.max(used);
                    held = self.measure(&mut meter, most_used, state)?;
                    let is_finishing = state.is_finishing_windows.load(Relaxed);
                    if !std::mem::replace(&mut was_finishing, is_finishing) && is_finishing {
                        _ = process.tell(&Instruction::FinishWindows).await;
                    }
                    continue;
                }
                left = state.told_to_leave(), if !is_told_to_stop => {
                    if state.is_helper {
                        return Err(left);
                    }
                    _ = process.tell(&Instruction::HandOn).await;
                    is_told_to_stop = true;
                    continue;
                }
                () = state.has_new_cores.notified() => {
                    let more = state.take_new_cores(cores);
                    _ = process.tell(&Instruction::Cores(more)).await;
                    used += more;
                    continue;
                }
                _ = cluster.changed() => {
                    let cluster = cluster.borrow().clone();
                    _ = process.tell(&Instruction::Servers(cluster)).await;
                    continue;
                }
                () = state.evicted.notified(), if outcome.is_none() => return Err(crowded()),
            };
            match serde_json::from_str(&line) {
                Ok(Report::Threads { now, useful }) => {
                    (used, state.gauge().useful_threads) = (now, useful);
                }
                Ok(Report::Freed(count)) => used = used.saturating_sub(count),
                Ok(Report::MostlyWaiting) => (used, is_joining) = (0, false),
                Ok(Report::StoppedUnsaved) => return self.keep_if_possible(state).map(|()| None),
                Ok(Report::HandedOn) => return Err(state.handed_on()),
                Ok(Report::Done(result)) => outcome = Some(Ok(Some(*result))),
                Ok(Report::Failed(cause, reason)) => {
                    outcome = Some(Err(AttemptFailure(cause, reason)))
                }
                Ok(Report::Ready) => {
                    self.idle_processes().add(kind, process);
                    return outcome.expect("a process is ready only after its result");
                }
                Ok(other) => state.note(other),
                Err(_) => break,
            }
            cores.keep_only(used);
            state.threads.store(cores.count(), Relaxed);
        }
        drop(process.reports);
        let ended = process.child.wait().await.at(dir.path())?;
        outcome.unwrap_or_else(|| Err(self.explain_end(ended, &process.log, state, held)))
    }

    /// A split run's followers have gone by now, and a worker that is stopping keeps nothing.
    fn keep_if_possible(&self, state: &AttemptState) -> Result<(), AttemptFailure> {
        if !state.is_whole || *self.is_stopping.borrow() {
            return Err(state.handed_on());
        }
        state.keep();
        Ok(())
    }

    fn kind_of_task(&self, state: &AttemptState, cores: &Cores) -> TaskKind {
        TaskKind {
            sweep: state.sweep,
            threads: cores.count(),
            servers: self.members_version.load(Relaxed),
            is_frugal: state.is_narrowed.load(Relaxed),
        }
    }

    /// Does as [`Self::check_memory`], and looks at the attempt's pace and its loan.
    fn measure(
        &self,
        meter: &mut Meter,
        cores: usize,
        state: &AttemptState,
    ) -> Result<u64, AttemptFailure> {
        let (bytes, cpu_time) = meter.read();
        state.gauge().note_cpu_time(cpu_time);
        self.settle_loan(state);
        self.check_memory(bytes, cores, state)
    }

    /// Notes the `bytes` of an attempt's process, which has used at most so many `cores`, and returns what all the
    /// runs hold. If that is too much, the newest is given back: a helper first, and then a sweep's run.
    fn check_memory(
        &self,
        bytes: u64,
        cores: usize,
        state: &AttemptState,
    ) -> Result<u64, AttemptFailure> {
        let mut memory = self.memory();
        memory.note(state.sweep, if state.is_helper { bytes / cores as u64 } else { bytes });
        // A process that is ending has none, and the last figure says why it ended.
        if bytes > 0 {
            state.bytes.store(bytes, Relaxed);
        }
        if bytes > memory.limit {
            return Err(out_of_memory(memory.limit));
        }
        let running = self.running();
        let held = running.iter().map(|(_, it)| it.bytes.load(Relaxed)).sum();
        if running.len() > 1
            && held > memory.budget(held)
            && let Some((_, newest)) = running
                .iter()
                .max_by_key(|(_, it)| (it.is_idle(), it.is_helper, !it.is_interactive, it.began))
        {
            newest.is_running.store(false, Relaxed);
            newest.evicted.notify_one();
        }
        Ok(held)
    }

    /// Why a process has ended without a word, when all the runs `held` so many bytes.
    fn explain_end(
        &self,
        ended: ExitStatus,
        log: &Path,
        state: &AttemptState,
        held: u64,
    ) -> AttemptFailure {
        let bytes = state.bytes.load(Relaxed);
        let (mut memory, mut said) = (self.memory(), fs::read_to_string(log).unwrap_or_default());
        if ended.signal() == Some(Signal::KILL.as_raw()) {
            if held > bytes {
                memory.note_kill(held);
                return crowded();
            }
            if bytes > memory.limit / 2 {
                return out_of_memory(memory.limit);
            }
            said += &format!(
                "at {} MB, which is how the kernel ends one for want of memory",
                bytes / 1_000_000
            );
        }
        let reason = format!("its process ended with {ended} {}", said.trim());
        AttemptFailure(Cause::Crashed, reason.trim().to_owned())
    }
}

fn crowded() -> AttemptFailure {
    AttemptFailure(
        Cause::Crowded,
        "its worker had too little memory for it and its other runs".into(),
    )
}

fn out_of_memory(limit: u64) -> AttemptFailure {
    let reason = format!("it needs more memory than its worker's {} MB", limit / 1_000_000);
    AttemptFailure(Cause::OutOfMemory, reason)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::cores::FreeCores;

    #[test]
    fn the_end_of_a_turn_breaks_off_no_work_that_lacks_a_checkpoint() {
        let assignment = serde_json::json!({
            "attempt": { "worker": 1, "claim": 0, "run": Hash::MIN },
            "job": { "label": "dcqcn", "seed": 1, "scenario": "", "inputs": {} },
            "role": "First", "threads": 1, "sweep": Hash::MIN, "is_interactive": true,
            "lenders": [], "work_done": 0.0,
        });
        let assignment = serde_json::from_value(assignment).unwrap();
        let reports =
            [Report::Share(0.5), Report::CanGrow, Report::PastCheckpoints, Report::NoCheckpoints];
        let outcomes = reports.map(|report| {
            let state = AttemptState::of(&assignment, &FreeCores::new(1).take(1));
            state.note(report);
            state.end_turn();
            (state.is_leaving(), state.is_finishing_windows.load(Relaxed))
        });
        assert_eq!(outcomes, [(true, false), (false, true), (false, false), (false, false)]);
    }
}
