//! Workers' leases and reports, and taking their runs back.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::sleep;

use super::Server;
use super::limits::{check_limit, check_name, check_result};
use super::mirror::Mirror;
use crate::api::{
    Blob, Commit, Heartbeat, Interrupt, Join, Leave, RequestId, WorkerPace, WorkerStatus,
};
use crate::error::{Kind, Result};
use crate::{AttemptId, Cause, WorkerId};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REASON_CHARS: usize = 2_000;
const MAX_THREADS: usize = 4096;
/// The limit on a worker's reason for taking no runs, which may quote a path.
const MAX_TROUBLE_BYTES: usize = 8 << 10;

impl Server {
    pub(super) async fn join(self: Arc<Self>, join: Join) -> Result<WorkerId> {
        let WorkerStatus { name, machine, threads, progress, trouble, pace, .. } = &join.status;
        check_name(name).and(check_name(machine))?;
        check_limit("threads", *threads, MAX_THREADS)?;
        check_report(progress, pace, trouble.as_deref())?;
        self.ledger()?.register_worker(&WorkerStatus { so_far: Vec::new(), ..join.status }).await
    }

    /// It fails if the worker's lease has run out.
    pub(super) async fn worker_status(&self, worker: WorkerId) -> Result<WorkerStatus> {
        let known = self.mirror().workers.get(&worker).cloned();
        match known {
            Some(status) => Ok(status),
            None => self.ledger()?.worker(worker).await,
        }
    }

    pub(super) async fn heartbeat(self: Arc<Self>, beat: Heartbeat) -> Result<Vec<AttemptId>> {
        self.in_time::<Heartbeat>(self.renew_and_compare(beat)).await
    }

    async fn renew_and_compare(&self, beat: Heartbeat) -> Result<Vec<AttemptId>> {
        let Heartbeat { worker, attempts, so_far, next_claim, lenders, trouble, pace } = beat;
        check_limit("lenders", lenders.len(), 2 * MAX_THREADS)?;
        check_report(&attempts, &pace, trouble.as_deref())?;
        self.ledger()?.renew(worker).await?;
        let status = self.worker_status(worker).await?;
        let held: Vec<_> = attempts.iter().map(|&(id, _)| id).collect();
        let (to_release, in_doubt) = self.mirror().compare(worker, &held, next_claim);
        for &id in &to_release {
            self.end_attempt(id, Cause::Released, "its worker never heard of it").await?;
        }
        let runs = Vec::from_iter(in_doubt.iter().map(|id| id.run));
        let slots = self.ledger()?.slots(&runs).await?;
        let records = slots.iter().filter_map(|slot| slot.run.as_ref());
        let open: Vec<_> = records.flat_map(|it| it.open_attempts()).collect();
        let ended = in_doubt.into_iter().filter(|id| !open.contains(id));

        let (left, seen) = {
            let known = &self.mirror().lent;
            (known.after_heartbeat(worker, &lenders, next_claim), known.revision)
        };
        if let Some(left) = left {
            self.ledger()?.put_loans(worker, &left, seen).await?;
        }
        let progress: Vec<_> = attempts.into_iter().filter(|&(_, tenths)| tenths > 0).collect();
        let so_far = crate::api::so_far_that_fits(so_far);
        if status.progress != progress
            || status.so_far != so_far
            || status.trouble != trouble
            || status.pace != pace
        {
            self.ledger()?
                .put_worker_status(
                    worker,
                    &WorkerStatus { progress, so_far, trouble, pace, ..status },
                )
                .await?;
        }
        Ok(ended.chain(to_release).collect())
    }

    pub(super) async fn commit(
        self: Arc<Self>,
        commit: Commit,
        bundle: Option<Blob>,
    ) -> Result<()> {
        let Commit { attempt, result } = commit;
        check_result(&result)?;
        let files = result.files();
        let _turn = self.take_turn(&self.admission.commits).await?;
        let _counted = self.admission.load.count();
        let committed = self.commit_result(attempt, result, bundle).await;
        if committed.as_ref().is_err_and(|error| error.kind == Kind::Gone) {
            let discard = self.replica().catalog.discard(RequestId::of(&attempt), files);
            self.write(vec![discard]).await?;
        }
        committed
    }

    pub(super) async fn interrupt(self: Arc<Self>, interrupt: Interrupt) -> Result<()> {
        if interrupt.cause.is_success() {
            return Err(Kind::Invalid.because("only a commit commits"));
        }
        let reason: String = interrupt.reason.chars().take(MAX_REASON_CHARS).collect();
        self.ledger()?.close_rendezvous(interrupt.attempt).await?;
        let Interrupt { attempt, mut cause, partial_gang, .. } = interrupt;
        if cause == Cause::MissingInput {
            let probes = join_all(Vec::from_iter(
                self.other_servers().map(|it| async move { it.probe().await }),
            ));
            let are_all_up = probes.await.iter().all(Result::is_ok);
            cause = if are_all_up { Cause::Crashed } else { Cause::Released };
        }
        if cause == Cause::OutOfMemory {
            let judged = self.mirror().judge_lack_of_memory(attempt, partial_gang);
            let Some(judged) = judged else {
                let reason = format!("{reason}, and no worker has more");
                return self.end_run(attempt, cause, &reason).await;
            };
            cause = judged;
        }
        self.end_attempt(attempt, cause, &reason).await
    }

    pub(super) async fn leave(self: Arc<Self>, Leave { worker }: Leave) -> Result<()> {
        let held: Vec<_> = self.mirror().queue.attempts_of(worker).collect();
        for id in held {
            self.end_attempt(id, Cause::Released, "its worker was told to stop").await?;
        }
        self.ledger()?.end_lease(worker).await
    }

    /// Every server ends the leases that have run out and their attempts, and the first one counts.
    /// They likewise clear the entries that a server which has died left in the ledger.
    pub(super) async fn tidy_ledger(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            self.mirror().note_usage(POLL_INTERVAL);
            if self.check_health().is_err() {
                continue;
            }
            let expired = self.mirror().leases.expired();
            if let Ok(ledger) = self.ledger() {
                join_all(expired.into_iter().map(|worker| ledger.end_lease(worker))).await;
            }
            let mut lost: Vec<_> = {
                let mut mirror = self.mirror();
                mirror.queue.release_forgotten();
                mirror.forget_paces_of_ended_runs();
                // An attempt begins only while its worker's key exists, and that key never returns.
                let attempts = mirror.queue.attempts();
                attempts.filter(|id| !mirror.workers.contains_key(&id.worker)).collect()
            };
            fastrand::shuffle(&mut lost);
            let record = |id| async move {
                let reason = "its worker's lease ran out: it was killed, stopped or cut off";
                _ = self.end_attempt(id, Cause::Lost, reason).await;
            };
            stream::iter(lost).for_each_concurrent(16, record).await;
            let left_over = self.mirror().left_over();
            _ = self.tidy(&left_over).await;
        }
    }
}

/// What a worker says goes into etcd, and from there into every server's memory. It holds at most
/// two attempts for each thread.
fn check_report(
    attempts: &[(AttemptId, u8)],
    pace: &WorkerPace,
    trouble: Option<&str>,
) -> Result<()> {
    let threads = pace.runs.iter().map(|it| it.threads).max().unwrap_or(0);
    check_limit("threads", threads, MAX_THREADS)?;
    check_limit("attempts", attempts.len().max(pace.runs.len()), 2 * MAX_THREADS)?;
    check_limit(
        "bytes in a reason for taking no runs",
        trouble.map_or(0, str::len),
        MAX_TROUBLE_BYTES,
    )
}

impl Mirror {
    /// Sets what a worker holds against what the ledger gives it. Gives the attempts that it has never
    /// heard of, and those that it holds and that may have ended.
    fn compare(
        &self,
        worker: WorkerId,
        held: &[AttemptId],
        next_claim: u64,
    ) -> (Vec<AttemptId>, Vec<AttemptId>) {
        let given: Vec<_> = self.queue.attempts_of(worker).collect();
        let unheard = given.iter().filter(|id| !held.contains(id) && id.claim < next_claim);
        (
            unheard.copied().collect(),
            held.iter().copied().filter(|id| !given.contains(id)).collect(),
        )
    }
}
