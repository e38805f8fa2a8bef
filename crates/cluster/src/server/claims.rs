//! Workers that wait for work.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Server;
use super::limits::{check_limit, json_bytes};
use super::matching::{Match, Work};
use super::rendezvous::MAX_INVITATION_BYTES;
use crate::AttemptId;
use crate::api::{Assignment, Claim, OfferWindows, Role, WorkerStatus};
use crate::error::Result;
use crate::ledger::Suspensions;

const LONG_POLL: Duration = Duration::from_secs(5);
/// Some work suits a worker only after a while, and nothing announces that.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A worker that none of the waiting work suits lets the others go first for this long.
const STAND_ASIDE_FOR: Duration = Duration::from_millis(125);

/// Workers wait here in turn, so that new work wakes one of them and not a thousand.
#[derive(Default)]
pub(super) struct Lines {
    idle: tokio::sync::Mutex<()>,
    /// For those that would have to suspend a run.
    busy: tokio::sync::Mutex<()>,
}

enum Wait<'a> {
    Matched(Box<Match>, SemaphorePermit<'a>),
    RendezvousOpened,
    NothingSuits,
}

impl Server {
    pub(super) async fn claim(self: Arc<Self>, claim: Claim) -> Result<Option<Assignment>> {
        let (Claim { worker, room, .. }, deadline) = (&claim, Instant::now() + LONG_POLL);
        let status = self.worker_status(*worker).await?;
        while let Ok(wait) = timeout_at(deadline, self.wait_for_work(&claim, &status)).await {
            let assignment = match wait {
                Wait::Matched(found, _turn) => self.assign(&claim, &status, *found).await?,
                // The worker may have more room by now, and must say so.
                Wait::RendezvousOpened
                    if self.mirror().rendezvous_slots.are_too_large_for(room) =>
                {
                    sleep(STAND_ASIDE_FOR).await;
                    break;
                }
                Wait::RendezvousOpened => timeout_at(deadline, self.send_to_rendezvous(&claim))
                    .await
                    .unwrap_or(Ok(None))?,
                Wait::NothingSuits => {
                    sleep(STAND_ASIDE_FOR).await;
                    // The worker may have more room by now, and must say so.
                    let has_ended = |run| !self.mirror().queue.has(run);
                    if !room.too_large.is_empty() || room.held.iter().copied().any(has_ended) {
                        break;
                    }
                    None
                }
            };
            if assignment.is_some() || Instant::now() >= deadline {
                return Ok(assignment);
            }
        }
        Ok(None)
    }

    pub(super) async fn offer_windows(self: Arc<Self>, offer: OfferWindows) -> Result<usize> {
        check_limit("bytes in an invitation", json_bytes(&offer), MAX_INVITATION_BYTES)?;
        if self.mirror().may_offer(offer.attempt) {
            self.ledger()?.put_offer(&offer).await?;
        }
        Ok(self.mirror().cores_for(offer.attempt.run))
    }

    async fn wait_for_work(
        &self,
        Claim { worker, room, .. }: &Claim,
        status: &WorkerStatus,
    ) -> Wait<'_> {
        let is_idle = room.suspendable.is_empty();
        let _first_in_line = if is_idle { &self.lines.idle } else { &self.lines.busy }.lock().await;
        let turn = self.admission.turn(&self.admission.claims).await;
        loop {
            {
                let mut mirror = self.mirror();
                if is_idle && mirror.rendezvous_slots.are_open() {
                    return Wait::RendezvousOpened;
                }
                let servers = &self.list().clients;
                let place = (servers.range(..self.file.index()).count(), servers.len());
                if let Some(found) = mirror.find_work(place, *worker, status, room) {
                    return Wait::Matched(found.into(), turn);
                }
                if mirror.has_work(!is_idle) {
                    return Wait::NothingSuits;
                }
            }
            match is_idle {
                true => _ = timeout(POLL_INTERVAL, self.mirror_changed.notified()).await,
                false => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns `None` if another server has meanwhile handed the run out, or has suspended a run as this one would.
    async fn assign(
        &self,
        &Claim { worker, claim, .. }: &Claim,
        status: &WorkerStatus,
        Match { work, sweep, is_interactive, threads, suspends, suspensions }: Match,
    ) -> Result<Option<Assignment>> {
        let may_suspend = async {
            let Some((runs, seen)) = suspensions else { return Ok(true) };
            self.ledger()?.put_suspensions(worker, &Suspensions { claim, runs }, seen).await
        };
        if let refused @ (Ok(false) | Err(_)) = may_suspend.await {
            if let Work::Attempt { run, .. } = work {
                self.mirror().queue.release(run);
            }
            return refused.map(|_| None);
        }
        let (attempt, begun) = match work {
            Work::Attempt { run, open_attempt_count } => {
                let (attempt, _counted) =
                    (AttemptId { worker, claim, run }, self.admission.load.count());
                let begun = self.begin(attempt, &status.name, open_attempt_count).await;
                (attempt, begun.inspect_err(|_| self.mirror().queue.release(run))?)
            }
            Work::Windows(attempt, invitation) => {
                let job = self.job(attempt.run).await?.ok();
                (attempt, job.map(|job| (job, Role::Helper(invitation))))
            }
        };
        Ok(begun.map(|(job, role)| Assignment {
            attempt,
            job,
            role,
            threads,
            sweep,
            is_interactive,
            suspends,
        }))
    }

    async fn send_to_rendezvous(&self, claim: &Claim) -> Result<Option<Assignment>> {
        let slot = self.wait_for_rendezvous_slot(claim.worker, &claim.room).await;
        let Some((attempt, invitation, partition)) = slot else { return Ok(None) };
        Ok(self.job(attempt.run).await?.ok().map(|job| Assignment {
            attempt,
            job,
            role: Role::Follower(invitation),
            threads: 1,
            sweep: partition,
            is_interactive: false,
            suspends: Vec::new(),
        }))
    }
}
