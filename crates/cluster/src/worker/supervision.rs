//! Watching the process of one attempt: its reports, its memory, and suspending it for another.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::sync::{Notify, OwnedSemaphorePermit, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::Worker;
use super::memory::Meter;
use super::processes::{TaskKind, TaskProcess};
use super::task::{AttemptFailure, Instruction, Report};
use crate::api::{Assignment, Role};
use crate::error::At;
use crate::{Cause, Hash, RunResult};

const MEASURE_EVERY: Duration = Duration::from_millis(50);

/// What the rest of a worker knows of one of its attempts, and can ask of it.
pub(super) struct AttemptState {
    pub sweep: Hash,
    pub is_interactive: bool,
    pub is_helper: bool,
    is_follower: bool,
    /// Whether it leads a sampled run.
    pub has_windows: AtomicBool,
    /// Whether it has had to begin again for want of memory.
    pub is_narrowed: AtomicBool,
    pub began: Instant,
    /// The other workers of a split run would take it for dead.
    is_split: bool,
    /// See [`crate::api::Interrupt::partial_gang`].
    pub partial_gang: OnceLock<usize>,
    pub tenths: AtomicU8,
    pub so_far: watch::Sender<Option<fabric_records::SoFar>>,
    /// Whether its process has yet to end.
    pub is_running: AtomicBool,
    pub bytes: AtomicU64,
    /// The cores that it holds.
    pub threads: AtomicUsize,
    is_suspended: watch::Sender<bool>,
    evicted: Notify,
    /// The cores that it has been given, and has yet to be told of.
    new_cores: Mutex<Cores>,
    has_new_cores: Notify,
}

/// The cores of an attempt: its own, or those of the attempts that are suspended for it.
#[derive(Default)]
pub(super) struct Cores {
    pub own: Option<OwnedSemaphorePermit>,
    pub borrowed: Vec<Suspension>,
}

/// Keeps an attempt's process stopped until it is dropped. The run loses nothing but that time.
pub(super) struct Suspension(Arc<AttemptState>);

impl AttemptState {
    pub fn of(
        &Assignment { sweep, is_interactive, ref job, ref role, .. }: &Assignment,
        cores: &Cores,
    ) -> Self {
        Self {
            sweep,
            is_interactive,
            is_helper: matches!(role, Role::Helper(_)),
            is_follower: matches!(role, Role::Follower(_)),
            has_windows: AtomicBool::new(false),
            is_narrowed: AtomicBool::new(false),
            began: Instant::now(),
            is_split: job.job_options.followers > 0,
            partial_gang: OnceLock::new(),
            tenths: AtomicU8::new(0),
            so_far: watch::Sender::new(None),
            is_running: AtomicBool::new(true),
            bytes: AtomicU64::new(0),
            threads: cores.count().into(),
            is_suspended: watch::Sender::new(false),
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
        self.is_interactive && self.has_windows.load(Relaxed) && !self.is_narrowed.load(Relaxed)
    }

    /// Leaves its next process only so many `threads` of its `cores`, and gives it no more later.
    pub fn narrow(&self, cores: &mut Cores, threads: usize) {
        self.is_narrowed.store(true, Relaxed);
        *self.new_cores() = Cores::default();
        cores.keep_only(threads);
        self.threads.store(cores.count(), Relaxed);
        self.bytes.store(0, Relaxed);
    }

    pub fn give(&self, cores: Cores) {
        self.threads.fetch_add(cores.count(), Relaxed);
        self.new_cores().merge(cores);
        self.has_new_cores.notify_one();
    }

    fn new_cores(&self) -> MutexGuard<'_, Cores> {
        self.new_cores.lock().expect("nothing panics while it is locked")
    }

    pub fn can_be_suspended(&self) -> bool {
        self.is_running.load(Relaxed)
            && !(self.is_interactive || self.is_split || self.is_idle() || self.is_suspended())
    }

    pub fn is_suspended(&self) -> bool {
        *self.is_suspended.borrow()
    }

    pub fn suspend(self: Arc<Self>) -> Suspension {
        self.is_suspended.send_replace(true);
        Suspension(self)
    }
}

impl Drop for Suspension {
    fn drop(&mut self) {
        self.0.is_suspended.send_replace(false);
    }
}

impl Cores {
    pub fn count(&self) -> usize {
        let borrowed: usize = self.borrowed.iter().map(|it| it.0.threads.load(Relaxed)).sum();
        borrowed + self.own.as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }

    fn merge(&mut self, Self { own, borrowed }: Self) {
        self.borrowed.extend(borrowed);
        match (&mut self.own, own) {
            (Some(own), Some(more)) => own.merge(more),
            (own @ None, more) => *own = more,
            (Some(_), None) => {}
        }
    }

    fn keep_only(&mut self, threads: usize) {
        if let Some(own) = &mut self.own {
            drop(own.split(own.num_permits().saturating_sub(threads)));
        }
        while self
            .borrowed
            .last()
            .is_some_and(|it| self.count() >= threads + it.0.threads.load(Relaxed))
        {
            self.borrowed.pop();
        }
    }
}

impl Worker {
    /// Has another process do the task in `dir`.
    pub(super) async fn supervise(
        &self,
        dir: &Arc<TempDir>,
        cores: &mut Cores,
        state: &AttemptState,
    ) -> Result<RunResult, AttemptFailure> {
        let servers = self.members_version.load(Relaxed);
        let kind = TaskKind {
            sweep: state.sweep,
            threads: cores.count(),
            servers,
            is_frugal: state.is_narrowed.load(Relaxed),
        };
        let (idle, mut cluster) = (self.idle_processes().take(kind), self.cluster.subscribe());
        let mut process = TaskProcess::with_task(dir, kind, idle).await?;
        let pid = process.pid;
        let mut ticks = interval_at(Instant::now() + MEASURE_EVERY, MEASURE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut is_suspended, mut outcome, mut held) = (state.is_suspended.subscribe(), None, 0);
        is_suspended.mark_changed();
        // A follower has no partition until it has joined its gang, and the leader may yet turn it away.
        let (mut meter, mut is_joining) = (Meter::of(pid), state.is_follower);
        let (mut used, mut most_used) = (cores.count(), 1);
        loop {
            let line = tokio::select! {
                line = process.reports.next_line() => line.ok().flatten().unwrap_or_default(),
                _ = ticks.tick(), if !is_joining => {
                    most_used = most_used.max(used);
                    held = self.check_memory(meter.bytes(), most_used, state)?;
                    continue;
                }
                _ = is_suspended.changed() => {
                    let signal = if *is_suspended.borrow() { Signal::STOP } else { Signal::CONT };
                    _ = Pid::from_raw(pid as i32).map(|pid| kill_process(pid, signal));
                    continue;
                }
                () = state.has_new_cores.notified() => {
                    let more = std::mem::take(&mut *state.new_cores());
                    _ = process.tell(&Instruction::Cores(more.count())).await;
                    used += more.count();
                    cores.merge(more);
                    state.threads.store(cores.count(), Relaxed);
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
                Ok(Report::Threads(count)) => used = count,
                Ok(Report::Freed(count)) => used = used.saturating_sub(count),
                Ok(Report::CanGrow) => state.has_windows.store(true, Relaxed),
                Ok(Report::MostlyWaiting) => (used, is_joining) = (0, false),
                Ok(Report::PartialGang(size)) => _ = state.partial_gang.set(size),
                Ok(Report::Tenths(done)) => state.tenths.store(done, Relaxed),
                Ok(Report::SoFar(figures)) => _ = state.so_far.send_replace(Some(*figures)),
                Ok(Report::Note(note)) => tracing::info!("{note}"),
                Ok(Report::Done(result)) => outcome = Some(Ok(*result)),
                Ok(Report::Failed(cause, reason)) => {
                    outcome = Some(Err(AttemptFailure(cause, reason)))
                }
                Ok(Report::Ready) => {
                    self.idle_processes().add(kind, process);
                    return outcome.expect("a process is ready only after its result");
                }
                Err(_) => break,
            }
            cores.keep_only(used);
            state.threads.store(cores.count(), Relaxed);
        }
        drop(process.reports);
        let ended = process.child.wait().await.at(dir.path())?;
        outcome.unwrap_or_else(|| Err(self.explain_end(ended, &process.log, state, held)))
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
