//! Carries out what the worker's state decides for one attempt: get the inputs, start and watch processes, tell the servers.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use fabric_engine::{CheckpointFolder, CheckpointStore};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::Worker;
use super::meter::Meter;
use super::processes::{TaskKind, TaskProcess};
use super::state::{Action, Event, Exit, Start};
use super::task::{AttemptFailure, BUNDLE, Instruction, Report, TASK, Task};
use crate::api::{Assignment, Blob, Commit, Deliver, Inherit, Interrupt, MAX_INLINE_BYTES, Role};
use crate::client::upload_again;
use crate::error::{At, Error, Kind, Result};
use crate::{AttemptId, Cause, RunResult};

const MEASURE_EVERY: Duration = Duration::from_millis(50);
/// A run whose input cannot be had is held this long, without a core, since it would be handed out again at once.
const WAIT_FOR_INPUT: Duration = Duration::from_secs(1);

type Actions = UnboundedReceiver<Action>;

impl Worker {
    pub(super) async fn make_attempt(&self, assignment: Assignment, mut actions: Actions) {
        let attempt = assignment.attempt;
        let mut next = tokio::select! {
            biased;
            action = actions.recv() => action,
            prepared = self.prepare(&assignment) => {
                self.handle(attempt, prepared.map_or_else(Event::Failed, |()| Event::Prepared));
                actions.recv().await
            }
        };
        let mut dir = None::<Arc<TempDir>>;
        while let Some(action) = next {
            let failure = match action {
                Action::Start(start) => {
                    match self.supervise(&assignment, start, &mut dir, &mut actions).await {
                        Ok(action) => {
                            next = action;
                            continue;
                        }
                        Err(error) => Some(error),
                    }
                }
                Action::Commit(result) => {
                    let dir = dir.as_ref().expect("a process has made the result");
                    match self.commit(attempt, *result, &dir.path().join(BUNDLE)).await {
                        Err(error) if error.kind != Kind::Gone => Some(error),
                        _ => return self.handle(attempt, Event::Committed),
                    }
                }
                Action::Interrupt(failure) => {
                    drop(dir);
                    return self.interrupt(attempt, failure).await;
                }
                Action::Forget(Cause::OutOfMemory) => {
                    let run = attempt.run.short();
                    return tracing::warn!("run {run}: this worker has too little memory to help");
                }
                Action::Forget(_) => return,
                Action::Tell(_) => None,
            };
            if let Some(error) = failure {
                self.handle(attempt, Event::Failed(error.into()));
            }
            next = actions.recv().await;
        }
    }

    async fn prepare(&self, assignment: &Assignment) -> Result<(), AttemptFailure> {
        let Assignment { attempt, ref job, ref role, .. } = *assignment;
        // A follower gets all that it needs from its leader.
        if matches!(role, Role::Follower(_)) {
            return Ok(());
        }
        // The disk may have filled while the worker waited for this run.
        self.check_disk().map_err(|error| AttemptFailure(Cause::Released, error.message))?;
        self.get_inputs(job).await?;
        while matches!(role, Role::Heir) && !self.client.call(&Inherit { attempt }).await? {}
        Ok(())
    }

    /// Has another process do the task, in a folder that takes the place of the last process's `dir`. Returns the
    /// action that ends that process.
    async fn supervise(
        &self,
        assignment: &Assignment,
        start: Start,
        dir: &mut Option<Arc<TempDir>>,
        actions: &mut Actions,
    ) -> Result<Option<Action>> {
        let (id, mut cluster) = (assignment.attempt, self.cluster.subscribe());
        let dir = dir.insert(self.write_task(assignment, start, dir.as_deref())?);
        let kind = TaskKind {
            sweep: assignment.sweep,
            threads: start.threads,
            servers: self.changes_of_servers.load(Relaxed),
            is_frugal: start.lacked_memory,
        };
        let idle = self.idle_processes().take(kind);
        let mut process = TaskProcess::with_task(dir, kind, idle).await.map_err(|error| {
            let has_gone = fabric_engine::program::script().is_some_and(|it| !it.exists());
            if has_gone { self.note_other_program() } else { error }
        })?;
        let mut meter = Meter::of(process.pid);
        let mut ticks = interval_at(Instant::now() + MEASURE_EVERY, MEASURE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let line = tokio::select! {
                biased;
                action = actions.recv() => {
                    let Some(Action::Tell(instruction)) = action else { return Ok(action) };
                    _ = process.tell(&instruction).await;
                    continue;
                }
                _ = cluster.changed() => {
                    let cluster = cluster.borrow().clone();
                    _ = process.tell(&Instruction::Servers(cluster)).await;
                    continue;
                }
                _ = ticks.tick() => {
                    if let Some(event) = meter.read() {
                        self.handle(id, event);
                    }
                    continue;
                }
                line = process.reports.next_line() => line.ok().flatten(),
            };
            let report = line.as_ref().and_then(|line| serde_json::from_str(line).ok());
            if line.is_some() && !process.is_of_this_build(report.as_ref()) {
                return Err(self.note_other_program());
            }
            match report {
                Some(Report::Note(note)) => tracing::info!("{note}"),
                Some(done @ Report::Done { is_staying: true, .. }) => {
                    self.idle_processes().add(kind, process);
                    self.handle(id, Event::Reported(done));
                    break;
                }
                Some(report) => {
                    if matches!(report, Report::StoppedUnsaved) {
                        self.server_is_full.notify_one();
                    }
                    self.handle(id, Event::Reported(report));
                }
                None => {
                    self.handle(id, self.wait_for_exit(process, &meter).await?);
                    break;
                }
            }
        }
        Ok(actions.recv().await)
    }

    /// Waits for a `process` that has stopped reporting.
    async fn wait_for_exit(&self, mut process: TaskProcess, meter: &Meter) -> Result<Event> {
        let is_foreign = !process.is_of_this_build(None);
        drop(process.reports);
        let ended = process.child.wait().await.at(&process.log)?;
        if is_foreign && ended.code().is_some() {
            return Err(self.note_other_program());
        }
        let how = match ended.signal() == Some(Signal::KILL.as_raw()) {
            true => Exit::Killed { is_by_kernel: meter.has_kernel_killed() },
            false => Exit::Otherwise,
        };
        let said = fs::read_to_string(&process.log).unwrap_or_default();
        let message = format!("its process ended with {ended} {}", said.trim());
        Ok(Event::Exited { how, message: message.trim().to_owned() })
    }

    /// Returns a new folder that has the task, and the checkpoints of the `last` folder.
    fn write_task(
        &self,
        Assignment { attempt, job, role, sweep, .. }: &Assignment,
        Start { threads, max_threads, is_repeat, lacked_memory }: Start,
        last: Option<&TempDir>,
    ) -> Result<Arc<TempDir>> {
        let dir = tempfile::tempdir_in(&self.scratch).at(&self.scratch)?;
        if let Some(last) = last.map(|it| CheckpointFolder::of(it.path())) {
            let run = attempt.run.short();
            match lacked_memory {
                true => tracing::info!(
                    "run {run} lacks memory, and goes on with {threads} of its cores"
                ),
                false => tracing::warn!("run {run} stays, and goes on from its last checkpoint"),
            }
            if !last.published().is_empty() {
                last.move_to(dir.path()).at(dir.path())?;
            }
        }
        let is_successor = is_repeat || matches!(role, Role::Heir);
        let task = Task {
            cluster: self.cluster.borrow().clone(),
            attempt: *attempt,
            role: if is_successor { Role::Successor } else { role.clone() },
            worker: self.status.name.clone(),
            job: job.clone(),
            inputs: self.inputs_dir(),
            threads,
            max_threads,
            lacked_memory,
            too_few: self.state().too_few_for(*sweep),
        };
        let json = serde_json::to_vec(&task).expect("a task is plain data");
        let private = fs::File::options().write(true).create_new(true).mode(0o600).clone();
        let file = private.open(dir.path().join(TASK));
        file.and_then(|mut it| it.write_all(&json)).at(dir.path())?;
        Ok(dir.into())
    }

    async fn interrupt(&self, attempt: AttemptId, AttemptFailure(cause, reason): AttemptFailure) {
        tracing::warn!("run {}: {reason}", attempt.run.short());
        if cause == Cause::MissingInput {
            tokio::time::sleep(WAIT_FOR_INPUT).await;
        }
        let partial_gang = self.state().get(attempt).and_then(|it| it.partial_gang);
        let (client, call) =
            (self.client.clone(), Interrupt { attempt, cause, reason, partial_gang });
        // A follower's report counts even if its leader's ends this task first.
        _ = tokio::spawn(async move { client.call(&call).await }).await;
    }

    async fn commit(&self, attempt: AttemptId, result: RunResult, bundle: &Path) -> Result<()> {
        let (result, figures) = result.for_ledger();
        let is_small = figures.is_none() && bundle.metadata().at(bundle)?.len() <= MAX_INLINE_BYTES;
        let contents = Blob(if is_small { fs::read(bundle).at(bundle)? } else { Vec::new() });
        let deliver = &Deliver { commit: Commit { attempt, result }, bundle: contents };
        let (commit, figures, tries) = (&deliver.commit, figures.as_deref(), &AtomicU8::new(0));
        self.client
            .on_any_server(|server_client| async move {
                let committed = async {
                    if is_small {
                        return server_client.call(deliver).await;
                    }
                    server_client.upload_result(&commit.result, bundle, figures).await?;
                    server_client.call(commit).await
                };
                let committed = committed.await;
                if committed.as_ref().is_err_and(|error| error.kind == Kind::DiskFull) {
                    self.server_is_full.notify_one();
                }
                // If a file is still missing after a few uploads, it is an input that is lost.
                let may_retry = |error: &Error| {
                    error.kind == Kind::MissingFile && tries.fetch_add(1, Relaxed) < 5
                };
                committed.map_err(|it| if may_retry(&it) { upload_again(it) } else { it })
            })
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_is_refused_says_nothing_against_the_run() {
        let AttemptFailure(cause, _) = Kind::Unauthorized.because("it has been changed").into();
        assert_eq!(cause, Cause::Released);
    }
}
