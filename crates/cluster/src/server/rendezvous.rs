//! Gathering the workers of a split run.
//!
//! The run takes its turn in the queue like any other, and the worker that gets it is its leader.
//! Until the leader closes the rendezvous, every worker that comes free is sent to it and no run is handed
//! out. So a stream of small runs cannot starve it, and two split runs never hold half each.

use std::sync::Arc;
use std::time::Duration;

use super::Server;
use super::runs::check_limit;
use crate::api::{CloseRendezvous, Invitation, Invite, Rendezvous};
use crate::error::Result;
use crate::ledger::json_bytes;
use crate::{AttemptId, WorkerId};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A worker that is sent may never arrive, and the leader turns away any that it does not need.
const OVERBOOKING: usize = 2;
/// It holds a certificate and a key.
const MAX_INVITATION_BYTES: usize = 16 << 10;

/// The open rendezvous, and the workers that this server has sent to it.
#[derive(Default)]
pub(super) struct RendezvousSlots {
    rendezvous: Option<Rendezvous>,
    sent: Vec<WorkerId>,
}

impl RendezvousSlots {
    pub fn set(&mut self, rendezvous: Option<Rendezvous>) {
        if self.rendezvous.as_ref().map(|it| it.attempt) != rendezvous.as_ref().map(|it| it.attempt)
        {
            self.sent.clear();
        }
        self.rendezvous = rendezvous;
    }

    pub fn are_open(&self) -> bool {
        self.rendezvous.is_some()
    }

    fn offer(&mut self, worker: WorkerId) -> Option<(AttemptId, Invitation)> {
        let Rendezvous { attempt, followers, invitation } = self.rendezvous.as_ref()?;
        let is_new = attempt.worker != worker && !self.sent.contains(&worker);
        let has_room = self.sent.len() < followers.saturating_mul(OVERBOOKING);
        let invitation = invitation.as_ref().filter(|_| is_new && has_room)?;
        self.sent.push(worker);
        Some((*attempt, invitation.clone()))
    }
}

impl Server {
    /// Waits until `worker` has a seat, or no rendezvous is open.
    pub(super) async fn wait_for_rendezvous_slot(
        &self,
        worker: WorkerId,
    ) -> Option<(AttemptId, Invitation)> {
        while self.mirror().rendezvous_slots.are_open() {
            if let Some(slot) = self.mirror().rendezvous_slots.offer(worker) {
                return Some(slot);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        None
    }

    pub(super) async fn invite(self: Arc<Self>, Invite(rendezvous): Invite) -> Result<usize> {
        check_limit("bytes in an invitation", json_bytes(&rendezvous), MAX_INVITATION_BYTES)?;
        self.ledger.renew_rendezvous(&rendezvous).await?;
        Ok(self.mirror().workers.len())
    }

    pub(super) async fn close_rendezvous(self: Arc<Self>, close: CloseRendezvous) -> Result<()> {
        self.ledger.close_rendezvous(close.attempt).await
    }
}
