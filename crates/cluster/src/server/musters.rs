//! Gathering the workers of a split run.
//!
//! The run takes its turn in the queue like any other, and the worker that gets it is its host.
//! Until the host closes the muster, every worker that comes free is sent to it and no run is handed
//! out. So a stream of small runs cannot starve it, and two split runs never hold half each.

use std::sync::Arc;
use std::time::Duration;

use super::Server;
use super::runs::check_limit;
use crate::api::{CloseMuster, Invitation, Invite, Muster};
use crate::error::Result;
use crate::ledger::json_bytes;
use crate::{AttemptId, WorkerId};

const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// A worker that is sent may never arrive, and the host turns away any that it does not need.
const OVERBOOKING: usize = 2;
/// It holds a certificate and a key.
const LONGEST_INVITATION: usize = 16 << 10;

/// The open muster, and the workers that this server has sent to it.
#[derive(Default)]
pub(super) struct Seats {
    muster: Option<Muster>,
    sent: Vec<WorkerId>,
}

impl Seats {
    pub fn set(&mut self, muster: Option<Muster>) {
        if self.muster.as_ref().map(|it| it.attempt) != muster.as_ref().map(|it| it.attempt) {
            self.sent.clear();
        }
        self.muster = muster;
    }

    pub fn are_open(&self) -> bool {
        self.muster.is_some()
    }

    fn offer(&mut self, worker: WorkerId) -> Option<(AttemptId, Invitation)> {
        let Muster { attempt, guests, invitation } = self.muster.as_ref()?;
        let is_new = attempt.worker != worker && !self.sent.contains(&worker);
        let has_room = self.sent.len() < guests.saturating_mul(OVERBOOKING);
        let invitation = invitation.as_ref().filter(|_| is_new && has_room)?;
        self.sent.push(worker);
        Some((*attempt, invitation.clone()))
    }
}

impl Server {
    /// Waits until `worker` has a seat, or no muster is open.
    pub(super) async fn wait_for_seat(&self, worker: WorkerId) -> Option<(AttemptId, Invitation)> {
        while self.mirror().seats.are_open() {
            if let Some(seat) = self.mirror().seats.offer(worker) {
                return Some(seat);
            }
            tokio::time::sleep(LOOK_AGAIN).await;
        }
        None
    }

    pub(super) async fn invite(self: Arc<Self>, Invite(muster): Invite) -> Result<usize> {
        check_limit("bytes in an invitation", json_bytes(&muster), LONGEST_INVITATION)?;
        self.ledger.renew_muster(&muster).await?;
        Ok(self.mirror().workers.len())
    }

    pub(super) async fn close_muster(self: Arc<Self>, close: CloseMuster) -> Result<()> {
        self.ledger.close_muster(close.attempt).await
    }
}
