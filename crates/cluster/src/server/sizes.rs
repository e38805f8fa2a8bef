//! Which workers a run fits, and when it is known to fit none.
//!
//! A worker that has left may be back soon. Each server remembers the largest that it has seen, keeps that
//! in its folder for its next start, and tells the others of it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::Server;
use super::mirror::Mirror;
use crate::api::WorkerStatus;
use crate::error::At;
use crate::process::run_blocking;
use crate::{AttemptId, Cause, Hash};

/// A run waits this long for a worker that has left, which allows for a reboot or a requeue.
const WAIT_FOR_A_RETURN: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The file in a server's folder that has the memory of the largest worker, in bytes.
const LARGEST_WORKER: &str = "largest-worker";

/// When a worker with so many bytes of memory last left.
#[derive(Default)]
pub(super) struct Departures(BTreeMap<u64, Instant>);

impl Departures {
    pub fn note(&mut self, bytes: u64, at: Instant) {
        self.0.retain(|_, at| at.elapsed() < WAIT_FOR_A_RETURN);
        self.0.insert(bytes, at);
    }

    /// The memory of the largest that may be back soon.
    fn largest(&self) -> Option<u64> {
        self.0.iter().rfind(|(_, at)| at.elapsed() < WAIT_FOR_A_RETURN).map(|(&bytes, _)| bytes)
    }
}

impl Mirror {
    /// The most memory of the workers that this server sees, or has just seen leave.
    pub fn largest_worker_seen(&self) -> u64 {
        let present = self.workers.values().map(|it| it.memory_bytes);
        present.chain(self.departures.largest()).max().unwrap_or(0)
    }

    fn largest_worker(&self) -> u64 {
        let told = self.servers.values().map(|it| it.largest_worker_bytes);
        told.fold(self.largest_worker_seen(), u64::max)
    }

    /// How to record an attempt that needed more than its worker's memory, or `None` if no other attempt could do
    /// better. See [`crate::api::Interrupt::partial_gang`].
    pub fn judge_lack_of_memory(
        &self,
        id: AttemptId,
        partial_gang: Option<usize>,
    ) -> Option<Cause> {
        let worker = self.workers.get(&id.worker);
        if worker.is_none_or(|it| has_more_memory(self.largest_worker(), it)) {
            return Some(Cause::OutOfMemory);
        }
        // A worker drops a run a little after the ledger does, so even an idle cluster gets a second try.
        let is_first = self.queue.pending(id.run).is_none_or(|it| it.rests_until.is_none());
        let were_busy =
            partial_gang? < self.workers.len() && (is_first || !self.queue.was_alone(id));
        (were_busy || self.departures.largest().is_some()).then_some(Cause::TooFewFollowers)
    }

    /// Why none of the workers may take the next run of `sweep`.
    pub fn awaited_by(&self, sweep: Hash) -> Option<&'static str> {
        if self.queue.is_set_aside(sweep) {
            return Some("waiting until the servers can read the sweep's scenarios");
        }
        let run = self.queue.turns().find(|it| it.sweep == sweep)?.run;
        if self.queue.pending(run)?.is_resting() {
            return Some(
                "waiting for more workers, since those that were free could not hold the split run",
            );
        }
        let fits_none = !self.workers.values().any(|it| self.is_eligible(run, it));
        (fits_none && !self.workers.is_empty())
            .then_some("waiting a few minutes for a worker with more memory to come back")
    }

    /// Whether a worker with so many `bytes` has no more than one on which the `run` lacked memory.
    pub fn is_too_small(&self, run: Hash, bytes: u64) -> bool {
        let tried = self.queue.pending(run).into_iter().flat_map(|it| &it.too_large_for);
        tried.filter_map(|id| self.workers.get(id)).any(|small| !has_more_memory(bytes, small))
    }

    /// A worker that is too small gets a run only to fail it, once no larger one may return.
    ///
    /// A broken machine is always free, and would use up a sound run's tries in an instant. So a run goes back to
    /// a machine on which it crashed, or whose disk failed it, only when no other that is large enough takes runs.
    pub fn is_eligible(&self, run: Hash, worker: &WorkerStatus) -> bool {
        let Some(pending) = self.queue.pending(run).filter(|it| !it.is_resting()) else {
            return false;
        };
        if self.is_too_small(run, worker.memory_bytes) {
            return self.is_too_small(run, self.largest_worker());
        }
        let is_suspect = |it: &WorkerStatus| pending.failed_on.contains(&it.machine);
        let can_take =
            |it: &&WorkerStatus| it.trouble.is_none() && !self.is_too_small(run, it.memory_bytes);
        !is_suspect(worker) || self.workers.values().filter(can_take).all(is_suspect)
    }
}

impl Server {
    /// The largest worker that this server had seen before it started.
    pub(super) async fn recall_largest_worker(&self) -> Option<u64> {
        let text = tokio::fs::read_to_string(self.dir.join(LARGEST_WORKER)).await.ok()?;
        text.parse().ok().filter(|&bytes| bytes > 0)
    }

    pub(super) async fn keep_largest_worker(&self) {
        let mut kept = self.recall_largest_worker().await.unwrap_or(0);
        loop {
            sleep(POLL_INTERVAL).await;
            if self.check_health().is_err() {
                continue;
            }
            let (bytes, path) =
                (self.mirror().largest_worker_seen(), self.dir.join(LARGEST_WORKER));
            let write =
                move || fabric_durable::write(&path, bytes.to_string().as_bytes()).at(&path);
            if bytes != kept && run_blocking(write).await.is_ok() {
                kept = bytes;
            }
        }
    }
}

/// Machines of one kind report slightly different sizes, and a run must not try each of them.
fn has_more_memory(bytes: u64, other: &WorkerStatus) -> bool {
    bytes.saturating_sub(other.memory_bytes) > other.memory_bytes / 16
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkerId;
    use crate::api::{Room, ServerStatus};
    use crate::server::queue::PendingRun;

    const SMALL: WorkerId = WorkerId(100);
    const LARGE: WorkerId = WorkerId(200);
    const RUN: Hash = Hash::MIN;

    /// Each worker is a machine of its own, and has as many bytes as its id says.
    fn with_workers(workers: &[WorkerId], run: PendingRun) -> Mirror {
        let mut mirror = Mirror::default();
        for &id in workers {
            let (machine, memory_bytes) = (id.0.to_string(), id.0 as u64);
            mirror.workers.insert(id, WorkerStatus { machine, memory_bytes, ..Default::default() });
        }
        mirror.queue.set(RUN, Some(run));
        mirror
    }

    fn too_large() -> PendingRun {
        PendingRun { too_large_for: vec![SMALL], ..PendingRun::of("ann", false) }
    }

    fn attempt_on(worker: WorkerId) -> AttemptId {
        AttemptId { worker, claim: 0, run: RUN }
    }

    #[test]
    fn a_run_waits_for_a_larger_worker_that_has_just_left_but_not_for_ever() {
        let mut mirror = with_workers(&[SMALL], too_large());
        let small = mirror.workers[&SMALL].clone();
        for (ago, waits) in [(Duration::ZERO, true), (WAIT_FOR_A_RETURN, false)] {
            mirror.departures.note(200, Instant::now() - ago);
            assert_eq!(mirror.judge_lack_of_memory(attempt_on(SMALL), None).is_some(), waits);
            assert_eq!(mirror.awaited_by(Hash::of(b"ann")).is_some(), waits);
            assert_eq!(mirror.find_work((0, 1), SMALL, &small, &Room::default()).is_none(), waits);
        }
    }

    #[test]
    fn a_server_waits_for_a_larger_worker_that_only_another_has_seen() {
        let mut mirror = with_workers(&[SMALL], too_large());
        mirror.servers.insert(1, ServerStatus { largest_worker_bytes: 200, ..Default::default() });
        assert_eq!(mirror.judge_lack_of_memory(attempt_on(SMALL), None), Some(Cause::OutOfMemory));
    }

    #[test]
    fn a_run_that_crashed_on_the_only_worker_that_it_fits_waits_for_that_one() {
        let run = PendingRun { failed_on: vec![LARGE.0.to_string()], ..too_large() };
        let mirror = with_workers(&[SMALL, LARGE], run);
        let is_eligible = |id| mirror.is_eligible(RUN, &mirror.workers[&id]);
        assert_eq!([SMALL, LARGE].map(is_eligible), [false, true]);
    }

    #[test]
    fn a_split_run_is_too_large_only_if_no_more_followers_can_come() {
        let (id, again) = (attempt_on(LARGE), Some(Cause::TooFewFollowers));
        let run = PendingRun { open: vec![id], ..PendingRun::of("ann", false) };
        let mut mirror = with_workers(&[SMALL, LARGE], run.clone());
        let judge = |it: &Mirror| [Some(1), Some(2), None].map(|n| it.judge_lack_of_memory(id, n));
        assert_eq!(judge(&mirror), [again, None, None]);

        mirror.queue.set(RUN, Some(PendingRun { rests_until: Some(Instant::now()), ..run }));
        assert_eq!(judge(&mirror), [None; 3]);

        let other = AttemptId { run: Hash::of(b"other"), ..attempt_on(SMALL) };
        for entry in [Some(PendingRun { open: vec![other], ..PendingRun::default() }), None] {
            mirror.queue.set(other.run, entry);
            assert_eq!(judge(&mirror), [again, None, None]);
        }
        mirror.departures.note(100, Instant::now());
        assert_eq!(judge(&mirror), [again, again, None]);
    }
}
