//! Attempts at runs. The catalog says which runs are wanted, and the ledger who is attempting them.
//!
//! A run ends in a transaction of the ledger, which chooses one ending and holds its record. That
//! record is then written to the stores, by whichever server comes across it, and only after that is
//! anybody told. The run's entry then leaves the ledger.

use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

use super::Server;
use crate::api::{Blob, JobSpec, Rendezvous, RequestId, Role, WorkerStatus};
use crate::catalog::Sealed;
use crate::error::{Kind, Result};
use crate::etcd::Op;
use crate::ledger::{Fence, Ledger, Slot, keys};
use crate::{AttemptId, Cause, Hash, RunRecord, RunResult, State};

const MAX_TRIES: usize = 20;
const TIDIED_AT_ONCE: usize = 16;

impl Server {
    /// Opens an attempt, provided that the run has exactly `open_attempt_count` others open. A
    /// split run opens its rendezvous in the same transaction, and never has an heir.
    pub(super) async fn begin(
        &self,
        id: AttemptId,
        sweep: Hash,
        worker: &WorkerStatus,
        open_attempt_count: usize,
    ) -> Result<Option<(JobSpec, Role)>> {
        let ledger = self.ledger()?;
        let started = Timestamp::now();
        let slot = self.current_slot(&ledger, id.run).await?;
        let Some(wanted) = self.replica().catalog.wanted(id.run) else { return Ok(None) };
        let mut run = match slot.run.clone() {
            Some(run) => run,
            None => {
                let run = self.catalogued(&[id.run]).await?.pop().flatten();
                let Some(mut run) = run else { return Ok(None) };
                if run.result.as_ref().is_some_and(|it| it.is_metrics_only)
                    && self.replica().catalog.needs_tables(wanted.sweep, id.run)
                {
                    run.queue();
                }
                run.wanted_by.clear();
                run
            }
        };
        if !run.may_begin(open_attempt_count) {
            return Ok(None);
        }
        run.begin(id, worker, started);
        let job = match self.job(id.run).await {
            Err(error) if self.replica().catalog.wanted(id.run).is_none() => return Err(error),
            Err(error) => {
                tracing::warn!("cannot hand out run {}: {error}", id.run.short());
                self.mirror().queue.set_aside(id.run);
                return Ok(None);
            }
            Ok(Ok(job)) => job,
            Ok(Err(why)) => {
                run.interrupt(id, Cause::InvalidScenario, why);
                return self.put(&ledger, &slot, run, &[]).await.map(|_| None);
            }
        };
        // Another sweep may have planned the run, and shared a text that goes when it is forgotten.
        if open_attempt_count == 0 {
            run.inputs.clear();
        }
        run.inputs.extend(job.stored_files());
        let (mut fences, mut ops) = (vec![Fence::leased(id.worker)], Vec::new());
        let followers = job.job_options.followers;
        if followers > 0 {
            // Until now it was taken for a whole run, and the worker may have no room for a part.
            let is_news = self.mirror().queue.note_split(sweep);
            if is_news || open_attempt_count > 0 || self.mirror().rendezvous_slots.defer(sweep) {
                return Ok(None);
            }
            let rendezvous = Rendezvous { attempt: id, followers, invitation: None };
            let (fence, open) = ledger.open_rendezvous(&rendezvous).await?;
            fences.push(fence);
            ops.push(open);
        }
        // An earlier ledger may have had attempts at a run that was submitted before this one.
        let is_first = run.attempts.len() == 1 && wanted.first_asked_at > self.mirror().began_at;
        let role = match open_attempt_count {
            0 if is_first => Role::First,
            0 => Role::Successor,
            _ => Role::Heir,
        };
        Ok(ledger.put(&slot, run, &fences, ops).await?.map(|_| (job, role)))
    }

    pub(super) async fn check_may_checkpoint(&self, id: AttemptId) -> Result<()> {
        checkpointed_by(id, &mut self.ledger()?.slot(id.run).await?.run).map(drop)
    }

    /// An attempt has stored a checkpoint, so the losses before it no longer count against its run.
    pub(super) async fn note_progress(&self, id: AttemptId) -> Result<()> {
        self.change(id.run, &[], |run| {
            checkpointed_by(id, run)?.forgive_attempts_before(id);
            Ok(())
        })
        .await
    }

    /// Does nothing to an attempt that has ended.
    pub(super) async fn end_attempt(&self, id: AttemptId, cause: Cause, why: &str) -> Result<()> {
        self.change(id.run, &[], |run| {
            if let Some(run) = run {
                run.interrupt(id, cause, why);
            }
            Ok(())
        })
        .await
    }

    /// Does as [`Self::end_attempt`], and fails the run unless another attempt is under way.
    pub(super) async fn end_run(&self, id: AttemptId, cause: Cause, why: &str) -> Result<()> {
        self.change(id.run, &[], |run| {
            if let Some(run) = run.as_mut().filter(|run| run.open_attempts().contains(&id)) {
                run.interrupt(id, cause, why);
                run.give_up(why.to_owned());
            }
            Ok(())
        })
        .await
    }

    pub(super) async fn commit_result(
        &self,
        id: AttemptId,
        result: RunResult,
        bundle: Option<Blob>,
    ) -> Result<()> {
        let (ledger, request) = (self.ledger()?, RequestId::of(&id));
        let run = ledger.slot(id.run).await?.run;
        let mut earlier = None;
        if run.as_ref().is_some_and(|run| run.attempts.len() > 1) {
            self.read().await?;
            earlier = self.last_record(id.run).await?.and_then(|it| it.result);
        }
        let (take, mut result): (fn(&mut _, _, _) -> _, _) = match earlier {
            Some(earlier) => (RunRecord::remake, earlier.with_files_of(result)?),
            None => (RunRecord::commit, result),
        };
        let mut files = result.files();
        files.extend(run.iter().flat_map(RunRecord::files));
        self.replicate_with(files, Some((id.run, request)), bundle).await?.record_in(&mut result);
        self.change(id.run, &[Fence::leased(id.worker)], |run| match run {
            _ if self.replica().catalog.knows(id.run, request) => Ok(()),
            Some(run) => take(run, id, result.clone()),
            None => Err(Kind::Gone.because("the attempt has ended")),
        })
        .await
    }

    /// A run as it last ended, with its result even if that is lost.
    async fn last_record(&self, run: Hash) -> Result<Option<RunRecord>> {
        let last = self.replica().catalog.run(run).and_then(|entry| entry.record);
        Ok(self.stored_runs(Vec::from_iter(last)).await?.pop())
    }

    /// Takes out of the ledger those of `runs` that have ended, or that no sweep wants.
    pub(super) async fn tidy(&self, runs: &[Hash]) -> Result<Vec<Slot>> {
        let ledger = self.ledger()?;
        let slots = Vec::from_iter(runs.iter().map(|&run| self.current_slot(&ledger, run)));
        stream::iter(slots).buffered(TIDIED_AT_ONCE).try_collect().await
    }

    /// Lets `edit` change a run's entry, and starts again if another server got in between.
    async fn change(
        &self,
        key: Hash,
        fences: &[Fence],
        edit: impl Fn(&mut Option<RunRecord>) -> Result<()>,
    ) -> Result<()> {
        let ledger = self.ledger()?;
        for _ in 0..MAX_TRIES {
            let slot = self.current_slot(&ledger, key).await?;
            let mut run = slot.run.clone();
            edit(&mut run)?;
            let Some(run) = run.filter(|run| Some(run) != slot.run.as_ref()) else { return Ok(()) };
            if self.put(&ledger, &slot, run, fences).await? {
                return Ok(());
            }
        }
        Err(contended())
    }

    /// Returns a run's slot, which is empty unless the run is pending and wanted.
    ///
    /// The catalog is read after the slot. A result is shown only once its run's entry has gone, so a
    /// transaction on this slot cannot commit a second result in place of one that has been shown.
    async fn current_slot(&self, ledger: &Ledger, key: Hash) -> Result<Slot> {
        for _ in 0..MAX_TRIES {
            let slot = ledger.slot(key).await?;
            self.read().await?;
            let Some(mut run) = slot.run.clone() else { return Ok(slot) };
            let state = self.replica().catalog.run(key).map(|entry| {
                if entry.wanted_by.is_empty() { entry.listing.state } else { State::Queued }
            });
            match state {
                _ if !run.state.is_pending() => {
                    let ending = ledger.ending(key).await?;
                    let is_new = |id| !self.replica().catalog.knows(key, id);
                    if let Some(ending) = ending.filter(|it| is_new(it.record.id)) {
                        self.write(vec![ending]).await?;
                    }
                    ledger.clear(&slot).await?;
                }
                Some(State::Queued) => return Ok(slot),
                Some(State::Cancelled) => {
                    run.cancel();
                    self.put(ledger, &slot, run, &[]).await?;
                }
                _ => ledger.clear(&slot).await?,
            }
        }
        Err(contended())
    }

    /// Returns false if the slot has changed.
    async fn put(
        &self,
        ledger: &Ledger,
        slot: &Slot,
        mut run: RunRecord,
        fences: &[Fence],
    ) -> Result<bool> {
        if run.state.is_pending() {
            return Ok(ledger.put(slot, run, fences, Vec::new()).await?.is_some());
        }
        let ending = self.ending_of(&run).await?;
        let hold = Op::put(keys::ending(run.key), &ending.text);
        run.result = None;
        let Some(slot) = ledger.put(slot, run, fences, vec![hold]).await? else { return Ok(false) };
        self.write(vec![ending]).await?;
        // The stores have it, and any server clears an entry that is left over.
        _ = ledger.clear(&slot).await;
        Ok(true)
    }

    /// The record of how `run` has ended. Only a new result takes the place of an earlier one, even of one
    /// that is lost, since a sound copy of that may yet turn up.
    async fn ending_of(&self, run: &RunRecord) -> Result<Sealed> {
        if let Some(attempt) = run.committed_by() {
            return Ok(self.replica().catalog.commit(RequestId::of(&attempt), run));
        }
        let before = self.last_record(run.key).await?;
        let (id, catalog) = (RequestId::default(), &self.replica().catalog);
        Ok(match before.filter(|it| it.result.is_some()) {
            Some(before) if before.state.has_result() => {
                catalog.give_up_tables(id, &RunRecord { attempts: run.attempts.clone(), ..before })
            }
            Some(RunRecord { result, inputs, .. }) => {
                catalog.end(id, &RunRecord { result, inputs, ..run.clone() })
            }
            None => catalog.end(id, run),
        })
    }
}

fn checkpointed_by(id: AttemptId, run: &mut Option<RunRecord>) -> Result<&mut RunRecord> {
    let run = run.as_mut().filter(|it| it.may_checkpoint(id));
    run.ok_or(Kind::Gone.because("the attempt has ended, or has yet to inherit its run"))
}

fn contended() -> crate::Error {
    Kind::Unavailable.because("others keep changing the same run")
}
