//! Sends workers to the leader of a split run.
//!
//! A split run takes its turn in the queue like any other, and the worker that claims it becomes
//! its leader. Until the leader closes the rendezvous, every worker that comes free is sent to it
//! and no other run is handed out. So a stream of small runs cannot starve a split run, and two
//! split runs never hold half of the workers each.

use std::sync::Arc;
use std::time::Duration;

use super::Server;
use super::limits::{check_limit, json_bytes};
use crate::api::{CloseRendezvous, Invitation, Invite, Rendezvous, Room};
use crate::error::Result;
use crate::{AttemptId, Hash, WorkerId};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A worker that is sent may never arrive, and the leader turns away any that it does not need.
const OVERBOOKING: usize = 2;
/// An invitation holds a certificate and a key, and must fit in this many bytes.
pub(super) const MAX_INVITATION_BYTES: usize = 16 << 10;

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

    pub fn are_too_large_for(&self, room: &Room) -> bool {
        self.partition().is_some_and(|partition| room.too_large.contains(&partition))
    }

    /// The key under which a worker notes the memory of its partition. That says nothing of a sweep's other runs,
    /// or of a split into more parts.
    fn partition(&self) -> Option<Hash> {
        let Rendezvous { attempt, followers, .. } = self.rendezvous.as_ref()?;
        Some(Hash::of(format!("{} {followers}", attempt.run).as_bytes()))
    }

    fn offer(&mut self, worker: WorkerId, room: &Room) -> Option<(AttemptId, Invitation, Hash)> {
        let Rendezvous { attempt, followers, invitation } = self.rendezvous.as_ref()?;
        let is_new = attempt.worker != worker && !self.sent.contains(&worker);
        let has_room = self.sent.len() < followers.saturating_mul(OVERBOOKING);
        let fits = !self.are_too_large_for(room);
        let invitation = invitation.as_ref().filter(|_| is_new && has_room && fits)?;
        self.sent.push(worker);
        Some((*attempt, invitation.clone(), self.partition()?))
    }
}

impl Server {
    /// Waits until `worker` can be sent to the open rendezvous, or until none is open.
    pub(super) async fn wait_for_rendezvous_slot(
        &self,
        worker: WorkerId,
        room: &Room,
    ) -> Option<(AttemptId, Invitation, Hash)> {
        while self.mirror().rendezvous_slots.are_open() {
            if let Some(slot) = self.mirror().rendezvous_slots.offer(worker, room) {
                return Some(slot);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        None
    }

    pub(super) async fn invite(self: Arc<Self>, Invite(rendezvous): Invite) -> Result<usize> {
        check_limit("bytes in an invitation", json_bytes(&rendezvous), MAX_INVITATION_BYTES)?;
        self.ledger()?.renew_rendezvous(&rendezvous).await?;
        Ok(self.mirror().workers.len())
    }

    pub(super) async fn close_rendezvous(self: Arc<Self>, close: CloseRendezvous) -> Result<()> {
        self.ledger()?.close_rendezvous(close.attempt).await
    }
}
