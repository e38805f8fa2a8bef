//! Handing runs to workers, and taking them back.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Server;
use super::limits::{check_limit, check_name, check_result};
use super::mirror::Mirror;
use crate::api::{
    Assignment, Blob, Claim, Commit, Heartbeat, Interrupt, Join, Leave, RequestId, Role,
    WorkerStatus,
};
use crate::error::{Kind, Result};
use crate::{AttemptId, Cause, Hash, WorkerId};

const LONG_POLL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An idle worker may start a backup attempt (speculative execution) at a run that is under way
/// elsewhere, but only once the run has taken this long.
const BACKUP_ATTEMPT_AFTER: Duration = Duration::from_secs(3);
/// The first attempt at a run, and at most two backup attempts.
const MAX_OPEN_ATTEMPTS: usize = 3;
/// Machines differ threefold, so nobody can overtake a run that is this many tenths done.
const TOO_FAR_TO_OVERTAKE: u8 = 7;
/// Backup attempts are pre-empted once new runs have waited this long for a worker.
const PREEMPT_BACKUPS_AFTER: Duration = Duration::from_secs(1);
const MAX_REASON_CHARS: usize = 2_000;
const MAX_THREADS: usize = 4096;
/// The limit on a worker's reason for taking no runs, which may quote a path.
const MAX_TROUBLE_BYTES: usize = 8 << 10;

impl Server {
    pub(super) async fn join(self: Arc<Self>, join: Join) -> Result<WorkerId> {
        let WorkerStatus { name, machine, threads, progress, trouble, .. } = &join.status;
        check_name(name).and(check_name(machine))?;
        check_limit("threads", *threads, MAX_THREADS)?;
        check_report(progress, trouble.as_deref())?;
        self.ledger()?.register_worker(&join.status).await
    }

    pub(super) async fn claim(self: Arc<Self>, claim: Claim) -> Result<Option<Assignment>> {
        let Claim { worker, claim, .. } = claim;
        let deadline = Instant::now() + LONG_POLL;
        let status = self.worker_status(worker).await?;
        while let Ok(slot) = timeout_at(deadline, self.wait_for_rendezvous_slot(worker)).await {
            if let Some((attempt, invitation)) = slot
                && let Ok(job) = self.job(attempt.run).await?
            {
                let role = Role::Follower(invitation);
                return Ok(Some(Assignment { attempt, job, role, threads: 1 }));
            }
            let Ok(work) = timeout_at(deadline, self.wait_for_work(&status)).await else { break };
            let Some((run, open_attempt_count, _turn)) = work else { continue };
            let (attempt, _counted) =
                (AttemptId { worker, claim, run }, self.admission.load.count());
            let begun = self.begin(attempt, &status.name, open_attempt_count).await;
            if let Some((job, role)) = begun.inspect_err(|_| self.mirror().queue.release(run))? {
                let threads = self.mirror().cores_for_each_run();
                return Ok(Some(Assignment { attempt, job, role, threads }));
            }
        }
        Ok(None)
    }

    /// It fails if the worker's lease has run out.
    async fn worker_status(&self, worker: WorkerId) -> Result<WorkerStatus> {
        let known = self.mirror().workers.get(&worker).cloned();
        match known {
            Some(status) => Ok(status),
            None => self.ledger()?.worker(worker).await,
        }
    }

    /// A run, now reserved, and how many attempts it has open; or `None` once a rendezvous opens.
    async fn wait_for_work(
        &self,
        worker: &WorkerStatus,
    ) -> Option<(Hash, usize, tokio::sync::SemaphorePermit<'_>)> {
        let _first_in_line = self.idle_workers.lock().await;
        let turn = self.admission.claims.acquire().await.expect("it is never closed");
        loop {
            {
                let mut mirror = self.mirror();
                if mirror.rendezvous_slots.are_open() {
                    return None;
                }
                let is_eligible = |run| mirror.is_eligible(run, worker);
                let fresh =
                    mirror.queue.next(self.file.index(), self.server_clients.len(), is_eligible);
                let work =
                    fresh.map(|run| (run, 0)).or_else(|| mirror.run_for_backup_attempt(worker));
                if let Some((run, open_attempt_count)) = work {
                    mirror.queue.reserve(run);
                    return Some((run, open_attempt_count, turn));
                }
            }
            _ = timeout(POLL_INTERVAL, self.mirror_changed.notified()).await;
        }
    }

    pub(super) async fn heartbeat(self: Arc<Self>, beat: Heartbeat) -> Result<Vec<AttemptId>> {
        let Heartbeat { worker, attempts, next_claim, trouble } = beat;
        check_report(&attempts, trouble.as_deref())?;
        self.ledger()?.renew(worker).await?;
        let status = self.worker_status(worker).await?;
        let held: Vec<_> = attempts.iter().map(|&(id, _)| id).collect();
        let (to_release, in_doubt) = self.mirror().compare(worker, &held, next_claim);
        for &(id, reason) in &to_release {
            self.end_attempt(id, Cause::Released, reason).await?;
        }
        let runs = Vec::from_iter(in_doubt.iter().map(|id| id.run));
        let slots = self.ledger()?.slots(&runs).await?;
        let records = slots.iter().filter_map(|slot| slot.run.as_ref());
        let open: Vec<_> = records.flat_map(|it| it.open_attempts()).collect();
        let ended = in_doubt.into_iter().filter(|id| !open.contains(id));

        let progress: Vec<_> = attempts.into_iter().filter(|&(_, tenths)| tenths > 0).collect();
        if status.progress != progress || status.trouble != trouble {
            self.ledger()?
                .put_worker_status(worker, &WorkerStatus { progress, trouble, ..status })
                .await?;
        }
        Ok(ended.chain(to_release.into_iter().map(|(id, _)| id)).collect())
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
        if interrupt.cause == Cause::Committed {
            return Err(Kind::Invalid.because("only a commit commits"));
        }
        let reason: String = interrupt.reason.chars().take(MAX_REASON_CHARS).collect();
        self.ledger()?.close_rendezvous(interrupt.attempt).await?;
        self.end_attempt(interrupt.attempt, interrupt.cause, &reason).await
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
fn check_report(attempts: &[(AttemptId, u8)], trouble: Option<&str>) -> Result<()> {
    check_limit("attempts", attempts.len(), 2 * MAX_THREADS)?;
    check_limit(
        "bytes in a reason for taking no runs",
        trouble.map_or(0, str::len),
        MAX_TROUBLE_BYTES,
    )
}

impl Mirror {
    fn cores_for_each_run(&self) -> usize {
        let (queued, running) = self.queue.counts();
        let cores: usize = self.workers.values().map(|worker| worker.threads).sum();
        (cores / (queued + running).max(1)).max(1)
    }

    /// A broken machine is always free, and would use up a sound run's tries in an instant. So a run
    /// goes back to a machine on which it crashed only when no other takes runs.
    fn is_eligible(&self, run: Hash, worker: &WorkerStatus) -> bool {
        let crashes = || self.queue.crashed_on(run).iter().filter_map(|id| self.workers.get(id));
        let is_suspect = |it: &WorkerStatus| crashes().any(|crash| crash.machine == it.machine);
        let mut taking_runs = self.workers.values().filter(|it| it.trouble.is_none());
        !is_suspect(worker) || taking_runs.all(is_suspect)
    }

    /// Of the runs on other machines with the fewest attempts, the one with the longest to go.
    fn run_for_backup_attempt(&self, idle: &WorkerStatus) -> Option<(Hash, usize)> {
        let candidates = self.queue.under_way().filter_map(|(open, taken)| {
            if taken < BACKUP_ATTEMPT_AFTER
                || open.len() >= MAX_OPEN_ATTEMPTS
                || !self.is_eligible(open[0].run, idle)
            {
                return None;
            }
            let mut tenths = 0;
            for id in open {
                let worker =
                    self.workers.get(&id.worker).filter(|it| it.machine != idle.machine)?;
                let reported = worker.progress.iter().find(|(attempt, _)| attempt == id);
                tenths = tenths.max(reported.map_or(0, |&(_, tenths)| tenths));
            }
            let done = (f64::from(tenths) + 0.5) / 10.0;
            let left = || taken.mul_f64((1.0 - done) / done);
            (tenths < TOO_FAR_TO_OVERTAKE)
                .then(|| (open.len(), std::cmp::Reverse(left()), open[0].run))
        });
        candidates.min().map(|(open_attempt_count, _, run)| (run, open_attempt_count))
    }

    /// Sets what a worker holds against what the ledger gives it. Gives the attempts to end, with
    /// the reason, and those that it holds and that may have ended.
    fn compare(
        &self,
        worker: WorkerId,
        held: &[AttemptId],
        next_claim: u64,
    ) -> (Vec<(AttemptId, &'static str)>, Vec<AttemptId>) {
        let given: Vec<_> = self.queue.attempts_of(worker).collect();
        let has_backlog = self.queue.backlog_age() > PREEMPT_BACKUPS_AFTER;
        let to_release = given.iter().filter_map(|&id| match held.contains(&id) {
            false if id.claim < next_claim => Some((id, "its worker never heard of it")),
            true if has_backlog && self.queue.is_backup_attempt(id) => {
                Some((id, "a backup attempt was pre-empted by new work"))
            }
            _ => None,
        });
        (to_release.collect(), held.iter().copied().filter(|id| !given.contains(id)).collect())
    }
}
