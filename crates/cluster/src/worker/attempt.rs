//! One attempt, from the worker's side: get the inputs, watch the process, commit the result.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use fabric_engine::CheckpointFolder;
use tempfile::TempDir;

use super::Worker;
use super::cores::Cores;
use super::pace::Gauge;
use super::supervision::AttemptState;
use super::task::{AttemptFailure, BUNDLE, TASK, Task};
use crate::api::{Assignment, Blob, Commit, Deliver, Inherit, Interrupt, MAX_INLINE_BYTES, Role};
use crate::client::upload_again;
use crate::error::{At, Error, Kind, Result};
use crate::{AttemptId, Cause, RunResult};

/// A run whose input cannot be had is held this long, without a core, since it would be handed out again at once.
const WAIT_FOR_INPUT: Duration = Duration::from_secs(1);

impl Worker {
    pub(super) async fn make_attempt(
        &self,
        assignment: Assignment,
        cores: Cores,
        state: &AttemptState,
    ) {
        let attempt = assignment.attempt;
        if matches!(assignment.role, Role::Helper(_))
            && self.get_inputs(&assignment.job).await.is_err()
        {
            return;
        }
        if let Role::Follower(_) | Role::Helper(_) = assignment.role {
            // The attempt is the leader's, and so is saying how it ended.
            let cause = self.run_task(assignment, cores, state).await.err().map(|it| it.0);
            let partial_gang = state.partial_gang.get().copied();
            self.memory().refuse(state.sweep, partial_gang, cause == Some(Cause::OutOfMemory));
            if !state.is_helper && matches!(cause, Some(Cause::OutOfMemory | Cause::Crowded)) {
                self.give_partition_back(attempt).await;
            } else if cause == Some(Cause::OutOfMemory) {
                tracing::warn!(
                    "run {}: this worker has too little memory to help",
                    attempt.run.short()
                );
            }
            return;
        }
        match self.run_and_commit(assignment, cores, state).await {
            Ok(()) => self.crashes_in_a_row.store(0, Relaxed),
            Err(AttemptFailure(cause, reason)) => {
                state.is_running.store(false, Relaxed);
                tracing::warn!("run {}: {reason}", attempt.run.short());
                let may_be_at_fault = matches!(cause, Cause::Crashed | Cause::WorkerFault);
                self.crashes_in_a_row.fetch_add(may_be_at_fault.into(), Relaxed);
                if cause == Cause::MissingInput {
                    tokio::time::sleep(WAIT_FOR_INPUT).await;
                }
                let partial_gang = state.partial_gang.get().copied();
                _ = self.client.call(&Interrupt { attempt, cause, reason, partial_gang }).await;
            }
        }
    }

    async fn run_and_commit(
        &self,
        mut assignment: Assignment,
        cores: Cores,
        state: &AttemptState,
    ) -> Result<(), AttemptFailure> {
        let attempt = assignment.attempt;
        // The disk may have filled while the worker waited for this run.
        self.check_disk().map_err(|error| AttemptFailure(Cause::Released, error.message))?;
        let prepare = async {
            self.get_inputs(&assignment.job).await?;
            if matches!(assignment.role, Role::Heir) {
                while !self.client.call(&Inherit { attempt }).await? {}
                assignment.role = Role::Successor;
                *state.gauge() = Gauge::new(assignment.work_done);
                state.is_waiting.store(false, Relaxed);
            }
            Ok::<_, AttemptFailure>(())
        };
        tokio::select! {
            prepared = prepare => prepared?,
            left = state.told_to_leave() => return Err(left),
        }
        let (result, dir) = self.run_task(assignment, cores, state).await?;
        match self.commit(attempt, result, &dir.path().join(BUNDLE)).await {
            Err(error) if error.kind == Kind::Gone => Ok(()),
            committed => Ok(committed?),
        }
    }

    /// Says that this follower could not hold its partition, which its leader takes for a lost worker.
    async fn give_partition_back(&self, attempt: AttemptId) {
        let reason = format!("{} had too little memory for its partition", self.status.name);
        tracing::warn!("run {}: {reason}", attempt.run.short());
        // The leader's report may end this task first.
        let (client, cause) = (self.client.clone(), Cause::Crowded);
        let interrupt = Interrupt { attempt, cause, reason, partial_gang: None };
        let report = async move { client.call(&interrupt).await };
        _ = tokio::spawn(report).await;
    }

    /// A sampled run does a window on each core. So one that outgrows the worker's memory goes on from
    /// its checkpoint with half as many and a frugal allocator, and is too large only if that fails on one core.
    async fn run_task(
        &self,
        Assignment { attempt, job, role, is_interactive, .. }: Assignment,
        mut cores: Cores,
        state: &AttemptState,
    ) -> Result<(RunResult, Arc<TempDir>), AttemptFailure> {
        let (worker, inputs) = (self.status.name.clone(), self.inputs_dir());
        let (cluster, threads) = (self.cluster.borrow().clone(), cores.count().max(1));
        let max_threads =
            if is_interactive || state.is_helper { self.status.threads } else { threads };
        let too_few = self.memory().too_few_for(state.sweep);
        let mut task = Task {
            cluster,
            attempt,
            role,
            worker,
            job,
            inputs,
            threads,
            max_threads,
            lacked_memory: false,
            too_few,
        };
        let mut unsaved = None::<Arc<TempDir>>;
        loop {
            let dir = Arc::new(tempfile::tempdir_in(&self.scratch).at(&self.scratch)?);
            if let Some(last) = unsaved.take() {
                CheckpointFolder::of(last.path()).move_to(dir.path()).at(dir.path())?;
            }
            let json = serde_json::to_vec(&task).expect("a task is plain data");
            let private = fs::File::options().write(true).create_new(true).mode(0o600).clone();
            let file = private.open(dir.path().join(TASK));
            file.and_then(|mut it| it.write_all(&json)).at(dir.path())?;
            let Some(result) = self.supervise(&dir, &mut cores, state).await.transpose() else {
                tracing::warn!(
                    "run {} stays, since no server takes its checkpoint",
                    attempt.run.short()
                );
                (unsaved, task.threads) = (Some(dir), cores.count().max(1));
                continue;
            };
            let fewer = cores.count().clamp(task.threads, task.max_threads.max(task.threads)) / 2;
            let is_too_large = matches!(result, Err(AttemptFailure(Cause::OutOfMemory, _)));
            let can_shrink = fewer > 0 || !state.is_narrowed.load(Relaxed);
            if !(is_too_large && state.is_sampled.load(Relaxed) && can_shrink) {
                state.is_running.store(false, Relaxed);
                return Ok((result?, dir));
            }
            let fewer = fewer.max(1);
            tracing::info!(
                "run {} lacks memory, and goes on with {fewer} of its cores",
                attempt.run.short()
            );
            state.narrow(&mut cores, fewer);
            (task.threads, task.max_threads, task.role) = (fewer, fewer, Role::Successor);
            task.lacked_memory = true;
            task.cluster = self.cluster.borrow().clone();
        }
    }

    async fn commit(&self, attempt: AttemptId, result: RunResult, bundle: &Path) -> Result<()> {
        let (result, figures) = result.for_ledger();
        let is_small = figures.is_none() && bundle.metadata().at(bundle)?.len() <= MAX_INLINE_BYTES;
        let contents = Blob(if is_small { fs::read(bundle).at(bundle)? } else { Vec::new() });
        let deliver = &Deliver { commit: Commit { attempt, result }, bundle: contents };
        let (commit, figures, tries) = (&deliver.commit, figures.as_deref(), &AtomicU8::new(0));
        self.client
            .on_any_server(|server_client| async move {
                let committed = if is_small {
                    server_client.call(deliver).await
                } else {
                    server_client.upload_result(&commit.result, bundle, figures).await?;
                    server_client.call(commit).await
                };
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
