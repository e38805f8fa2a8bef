//! Asking for work: for any run while a core is free, and for one that may borrow a core while none is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fabric_study::BUILD;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::sleep;

use super::state::WorkerState;
use super::{AttemptTask, Worker};
use crate::WorkerId;
use crate::api::{Assignment, Claim, Room};
use crate::error::Result;

const LOOK_FOR_LENDERS_EVERY: Duration = Duration::from_millis(100);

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
            while !self.state().has_free_core() {
                self.core_is_free.notified().await;
            }
            match self.claim(worker, WorkerState::free_room).await? {
                Some(assignment) => self.begin(assignment),
                None => {
                    self.clear_unused();
                    self.change(WorkerState::share_idle_cores);
                }
            }
        }
    }

    pub(super) async fn pull_runs_while_busy(self: &Arc<Self>, worker: WorkerId) -> Result<()> {
        loop {
            if self.tasks().is_empty() {
                self.attempt_begun.notified().await;
            }
            if self.state().room_by_lending().is_none() {
                sleep(LOOK_FOR_LENDERS_EVERY).await;
            } else if let Some(work) = self.claim(worker, WorkerState::room_by_lending).await? {
                self.begin(work);
            }
        }
    }

    /// Nothing may wait between this and [`Self::begin`], or a heartbeat could disown the attempt.
    async fn claim(
        &self,
        worker: WorkerId,
        room: fn(&WorkerState) -> Option<Room>,
    ) -> Result<Option<Assignment>> {
        self.wait_for_disk().await;
        let claim = self.client.on_any_server(|server_client| async move {
            let Some(room) = room(&self.state()) else { return Ok(None) };
            let open = OpenClaim::new(self);
            server_client.call(&Claim { build: BUILD.into(), worker, claim: open.1, room }).await
        });
        claim.await
    }

    fn begin(self: &Arc<Self>, assignment: Assignment) {
        if !self.change(|state| state.begin(&assignment)) {
            return;
        }
        let (id, this) = (assignment.attempt, self.clone());
        let inputs = assignment.job.stored_files().into_values().collect();
        let (actions, to_do) = unbounded_channel();
        let task = tokio::spawn(async move {
            this.make_attempt(assignment, to_do).await;
            this.drop_attempts(|&other| other == id);
        });
        self.tasks().insert(id, AttemptTask { handle: task.abort_handle(), actions, inputs });
        self.attempt_begun.notify_one();
    }
}
