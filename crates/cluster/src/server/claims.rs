//! Workers that wait for work.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Server;
use super::limits::{check_limit, json_bytes};
use super::matching::{Match, Work};
use super::rendezvous::MAX_INVITATION_BYTES;
use crate::api::{Assignment, Claim, Invitation, OfferWindows, Role, WorkerStatus};
use crate::error::Result;
use crate::ledger::Loans;
use crate::{AttemptId, Hash};

pub(super) const LONG_POLL: Duration = Duration::from_secs(5);
/// Some work suits a worker only after a while, and nothing announces that.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A worker that none of the waiting work suits lets the others go first for this long.
const STAND_ASIDE_FOR: Duration = Duration::from_millis(125);
/// All the busy workers of a large cluster ask for work, so together they look for it only this often.
const BUSY_LOOK_EVERY: Duration = Duration::from_millis(2);

/// Workers wait here in turn, so that new work wakes one of them and not a thousand.
#[derive(Default)]
pub(super) struct Lines {
    idle: tokio::sync::Mutex<()>,
    /// For those that would have to lend a run's cores.
    busy: tokio::sync::Mutex<()>,
}

enum Wait<'a> {
    Matched(Box<Match>, SemaphorePermit<'a>),
    Invited((AttemptId, Invitation, Hash)),
    NothingSuits,
    /// No work waits, but a run may gain by moving to the next worker in line.
    NextInLine,
    /// A run that the worker would lend has left it, so it must ask again.
    Outdated,
}

impl Server {
    pub(super) async fn claim(self: Arc<Self>, claim: Claim) -> Result<Option<Assignment>> {
        let (Claim { worker, room, .. }, deadline) = (&claim, Instant::now() + LONG_POLL);
        let status = self.worker_status(*worker).await?;
        while let Ok(wait) = timeout_at(deadline, self.wait_for_work(&claim, &status)).await {
            let assignment = match wait {
                Wait::Matched(found, _turn) => self.assign(&claim, &status, *found).await?,
                Wait::Invited(slot) => self.send_to_rendezvous(slot).await?,
                Wait::NothingSuits => {
                    let busy =
                        if room.lenders.is_empty() { 0 } else { self.mirror().workers.len() };
                    sleep(STAND_ASIDE_FOR.max(BUSY_LOOK_EVERY * busy as u32)).await;
                    // The worker may have more room by now, and must say so.
                    let has_ended = |run| !self.mirror().queue.has(run);
                    if !room.too_large.is_empty() || room.held.iter().copied().any(has_ended) {
                        break;
                    }
                    None
                }
                Wait::NextInLine => None,
                Wait::Outdated => {
                    sleep(POLL_INTERVAL).await;
                    break;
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
        let is_idle = room.lenders.is_empty();
        let _first_in_line = if is_idle { &self.lines.idle } else { &self.lines.busy }.lock().await;
        let turn = self.admission.turn(&self.admission.claims).await;
        loop {
            {
                let mut mirror = self.mirror();
                if mirror.has_lost_a_lender(*worker, room) {
                    return Wait::Outdated;
                }
                if is_idle && let Some(slot) = mirror.invitation_for(*worker, status, room) {
                    return Wait::Invited(slot);
                }
                if is_idle && mirror.rendezvous_slots.will_want(*worker) {
                    return Wait::NothingSuits;
                }
                let servers = &self.list().clients;
                let place = (servers.range(..self.file.index()).count(), servers.len());
                if let Some(found) = mirror.find_work(place, *worker, status, room) {
                    return Wait::Matched(found.into(), turn);
                }
                let is_gathering = is_idle && mirror.rendezvous_slots.are_open();
                if is_gathering || mirror.has_work(is_idle) {
                    return Wait::NothingSuits;
                }
            }
            match is_idle {
                true => _ = timeout(POLL_INTERVAL, self.mirror_changed.notified()).await,
                false => sleep(POLL_INTERVAL).await,
            }
            if self.mirror().paces.has_any() {
                return Wait::NextInLine;
            }
        }
    }

    /// Returns `None` if another server has meanwhile handed the run out, or has lent a core as this one would.
    async fn assign(
        &self,
        &Claim { worker, claim, .. }: &Claim,
        status: &WorkerStatus,
        Match { work, sweep, is_interactive, threads, lenders, loans, work_done }: Match,
    ) -> Result<Option<Assignment>> {
        let may_borrow = async {
            let Some((runs, seen)) = loans else { return Ok(true) };
            self.ledger()?.put_loans(worker, &Loans { claim, runs }, seen).await
        };
        if let refused @ (Ok(false) | Err(_)) = may_borrow.await {
            if let Work::Attempt { run, .. } = work {
                self.mirror().queue.release(run);
            }
            return refused.map(|_| None);
        }
        let (attempt, begun) = match work {
            Work::Attempt { run, open_attempt_count } => {
                let (attempt, _counted) =
                    (AttemptId { worker, claim, run }, self.admission.load.count());
                let begun = self.begin(attempt, sweep, status, open_attempt_count).await;
                if begun.is_err()
                    || matches!(begun, Ok(None)) && self.mirror().queue.is_split(sweep)
                {
                    self.mirror().queue.release(run);
                }
                (attempt, begun?)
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
            lenders,
            work_done,
        }))
    }

    async fn send_to_rendezvous(
        &self,
        (attempt, invitation, partition): (AttemptId, Invitation, Hash),
    ) -> Result<Option<Assignment>> {
        Ok(self.job(attempt.run).await?.ok().map(|job| Assignment {
            attempt,
            job,
            role: Role::Follower(invitation),
            threads: 1,
            sweep: partition,
            is_interactive: false,
            lenders: Vec::new(),
            work_done: 0.0,
        }))
    }
}
