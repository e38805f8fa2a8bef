//! Sends workers to the leader of a split run.
//!
//! A split run takes its turn in the queue like any other, and the worker that claims it becomes
//! its leader. Until the leader closes the rendezvous, every worker that comes free is sent to it
//! before it gets other work, and no other split run is handed out. So a stream of small runs cannot
//! starve a split run, and two split runs never hold half of the workers each.

use std::sync::Arc;

use super::Server;
use super::limits::{check_limit, json_bytes};
use super::mirror::Mirror;
use crate::api::{CloseRendezvous, Invitation, Invite, Rendezvous, Room, WorkerStatus};
use crate::error::Result;
use crate::{AttemptId, Hash, WorkerId};

/// A worker that is sent may never arrive, and the leader turns away any that it does not need.
const OVERBOOKING: usize = 2;
/// The parts of split runs hold no cores, so this bounds them: a worker has at most so many of each owner's for each thread.
const PARTS_PER_THREAD: usize = 2;
/// An invitation holds a certificate and a key, and must fit in this many bytes.
pub(super) const MAX_INVITATION_BYTES: usize = 16 << 10;

/// The open rendezvous, and the workers that this server has sent to it.
#[derive(Default)]
pub(super) struct RendezvousSlots {
    rendezvous: Option<Rendezvous>,
    sent: Vec<WorkerId>,
    /// The sweeps of other split runs, which wait until it closes.
    deferred: Vec<Hash>,
}

impl RendezvousSlots {
    pub fn set(&mut self, rendezvous: Option<Rendezvous>) {
        if self.rendezvous.as_ref().map(|it| it.attempt) != rendezvous.as_ref().map(|it| it.attempt)
        {
            self.sent.clear();
            self.deferred.clear();
        }
        self.rendezvous = rendezvous;
    }

    pub fn are_open(&self) -> bool {
        self.rendezvous.is_some()
    }

    /// Passes over a `sweep` of split runs for as long as the rendezvous is open. Returns false if none is.
    pub fn defer(&mut self, sweep: Hash) -> bool {
        self.deferred.extend(self.rendezvous.as_ref().map(|_| sweep));
        self.are_open()
    }

    pub fn is_deferred(&self, sweep: Hash) -> bool {
        self.deferred.contains(&sweep)
    }

    /// Whether a `worker` should stay free, because the leader will be listening in a moment.
    pub fn will_want(&self, worker: WorkerId) -> bool {
        let rendezvous = self.rendezvous.as_ref();
        rendezvous.is_some_and(|it| it.invitation.is_none() && it.attempt.worker != worker)
    }

    fn are_too_large_for(&self, room: &Room) -> bool {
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

impl Mirror {
    /// The split run that a worker should follow, with its invitation and the key of its partition.
    pub fn invitation_for(
        &mut self,
        id: WorkerId,
        worker: &WorkerStatus,
        room: &Room,
    ) -> Option<(AttemptId, Invitation, Hash)> {
        let run = self.rendezvous_slots.rendezvous.as_ref()?.attempt.run;
        let turn = self.queue.turn_of(run, Default::default());
        let has_room = turn.is_none_or(|it| self.has_room_for_a_part(it.owner, worker, room));
        has_room.then(|| self.rendezvous_slots.offer(id, room))?
    }

    pub fn has_room_for_a_part(&self, owner: &str, worker: &WorkerStatus, room: &Room) -> bool {
        let parts = room.parts.iter().filter_map(|&run| self.queue.pending(run));
        parts.filter(|it| it.is_wanted_by(owner)).count() < PARTS_PER_THREAD * worker.threads.max(1)
    }
}

impl Server {
    pub(super) async fn invite(self: Arc<Self>, Invite(rendezvous): Invite) -> Result<usize> {
        check_limit("bytes in an invitation", json_bytes(&rendezvous), MAX_INVITATION_BYTES)?;
        self.ledger()?.renew_rendezvous(&rendezvous).await?;
        Ok(self.mirror().workers.len())
    }

    pub(super) async fn close_rendezvous(self: Arc<Self>, close: CloseRendezvous) -> Result<()> {
        self.ledger()?.close_rendezvous(close.attempt).await
    }
}
