//! Asking for work: for any run while a core is free, and for one that may borrow a core while none is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fabric_study::BUILD;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::cores::Cores;
use super::supervision::AttemptState;
use super::{RunningAttempt, Worker};
use crate::WorkerId;
use crate::api::{Assignment, Claim, Role, Room};
use crate::error::Result;

/// A worker whose runs keep crashing may be at fault, and must not work through the whole queue.
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF_DOUBLINGS: u32 = 8;
/// A run that is younger than this is not worth an offer of its cores, since many end as soon.
const LEND_AFTER: Duration = Duration::from_millis(400);

/// The numbers of a worker's claims.
#[derive(Default)]
pub(super) struct Claims {
    next: u64,
    unanswered: BTreeSet<u64>,
}

/// A claim whose answer is awaited, until this is dropped.
struct OpenClaim<'a>(&'a Worker, u64);

impl Claims {
    pub fn first_unanswered(&self) -> u64 {
        self.unanswered.first().copied().unwrap_or(self.next)
    }
}

impl<'a> OpenClaim<'a> {
    fn new(worker: &'a Worker) -> Self {
        let claims = &mut *worker.claims();
        claims.unanswered.insert(claims.next);
        claims.next += 1;
        Self(worker, claims.next - 1)
    }
}

impl Drop for OpenClaim<'_> {
    fn drop(&mut self) {
        self.0.claims().unanswered.remove(&self.1);
    }
}

impl Worker {
    pub(super) async fn pull_runs(self: &Arc<Self>, worker: WorkerId) -> Result<()> {
        loop {
            let slot =
                self.attempt_slots.clone().acquire_owned().await.expect("it is never closed");
            self.cores.wait_for_one().await;
            let room = || (self.cores.count() > 0).then(|| self.room());
            let Some(assignment) = self.claim(worker, room).await? else {
                self.clear_unused();
                self.share_idle_cores();
                continue;
            };
            let cores = self.cores.take(assignment.threads.min(self.cores.count()).max(1));
            self.begin(assignment, cores, Some(slot));
        }
    }

    pub(super) async fn pull_runs_while_busy(self: &Arc<Self>, worker: WorkerId) -> Result<()> {
        loop {
            if self.running().is_empty() {
                self.attempt_begun.notified().await;
            }
            if self.room_by_lending().is_none() {
                sleep(LEND_AFTER / 4).await;
                continue;
            }
            let claim = self.claim(worker, || self.room_by_lending());
            let Some(assignment) = claim.await? else { continue };
            let is_new = matches!(assignment.role, Role::First | Role::Helper(_));
            let mut available = self.cores.count();
            for (run, state) in self.running() {
                let is_needed = assignment.lenders.contains(&run) && available < assignment.threads;
                if is_needed && state.can_lend() {
                    self.lend(&state, is_new && assignment.is_interactive);
                    available += state.threads.load(Relaxed);
                }
            }
            let cores = self.cores.take(assignment.threads.min(available).max(1));
            self.begin(assignment, cores, None);
        }
    }

    /// Gives the cores for which there is no other work to the runs that can grow.
    fn share_idle_cores(&self) {
        let running = self.running();
        let growing = || running.iter().map(|it| &it.1).filter(|it| it.can_grow());
        while self.cores.count() > 0
            && let Some(state) = growing().min_by_key(|it| it.threads.load(Relaxed))
        {
            state.give(self.cores.take(1));
        }
    }

    fn room(&self) -> Room {
        let (mut held, mut sweeps, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (run, state) in self.running() {
            held.extend((!state.is_helper).then_some(run));
            // A helper's memory is noted for each core.
            let count = if state.is_helper { state.threads.load(Relaxed) } else { 1 };
            sweeps.extend(std::iter::repeat_n(state.sweep, count));
            bytes += state.bytes.load(Relaxed);
        }
        let attempts = self.attempts();
        let ending = attempts.iter().filter(|(_, it)| !it.state.is_running.load(Relaxed));
        Room {
            held,
            too_large: self.memory().too_large(&sweeps, bytes),
            more_cores: self.cores.count().saturating_sub(1),
            lenders: Vec::new(),
            has_just_crashed: self.crashes_in_a_row.load(Relaxed) > 0,
            ending: ending.filter(|(_, it)| !it.state.is_leaving()).map(|(id, _)| id.run).collect(),
        }
    }

    /// Returns `None` if a core is free, or if no run can lend any. Sweeps' runs come first, and then the newest.
    fn room_by_lending(&self) -> Option<Room> {
        let mut running = self.running();
        running.retain(|(_, state)| state.can_lend() && state.began.elapsed() >= LEND_AFTER);
        running.sort_by_key(|(_, it)| (it.is_interactive, std::cmp::Reverse(it.began)));
        let lenders = Vec::from_iter(running.into_iter().map(|(run, _)| run));
        (self.cores.count() == 0 && !lenders.is_empty()).then(|| Room { lenders, ..self.room() })
    }

    /// Nothing may wait between this and [`Self::begin`], or a heartbeat could disown the attempt.
    async fn claim(
        &self,
        worker: WorkerId,
        room: impl Fn() -> Option<Room>,
    ) -> Result<Option<Assignment>> {
        if let Some(doublings) = self.crashes_in_a_row.load(Relaxed).checked_sub(1) {
            sleep(INITIAL_BACKOFF * (1 << doublings.min(MAX_BACKOFF_DOUBLINGS))).await;
        }
        self.wait_for_disk().await;
        let room = &room;
        let claim = self.client.on_any_server(|server_client| async move {
            let (Some(room), open) = (room(), OpenClaim::new(self)) else { return Ok(None) };
            server_client.call(&Claim { build: BUILD.into(), worker, claim: open.1, room }).await
        });
        claim.await
    }

    fn begin(
        self: &Arc<Self>,
        assignment: Assignment,
        cores: Cores,
        slot: Option<OwnedSemaphorePermit>,
    ) {
        let id = assignment.attempt;
        // A helper gets more cores in this way. Two servers can also each send a follower to the same leader.
        if let Some(RunningAttempt { state, .. }) = self.attempts().get(&id) {
            if state.is_helper {
                state.give(cores);
            }
            return;
        }
        // A part of an earlier attempt would hold its memory until the next heartbeat.
        self.drop_attempts(|other| other.run == id.run);
        let (state, this) = (Arc::new(AttemptState::of(&assignment, &cores)), self.clone());
        // A helper has no result to wait with.
        let (shared, slot) = (state.clone(), slot.filter(|_| !state.is_helper));
        let inputs = assignment.job.stored_files().into_values().collect();
        let task = tokio::spawn(async move {
            this.make_attempt(assignment, cores, &shared).await;
            this.attempts().remove(&id);
            drop(slot);
        });
        self.attempts().insert(id, RunningAttempt { task: task.abort_handle(), state, inputs });
        self.attempt_begun.notify_one();
    }
}
