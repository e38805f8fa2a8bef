//! Gives [`Votes`] their network and their disk, so that most servers choose each next list.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::addition::AnnounceList;
use crate::api::{Call, ChangeMembers, GetPeerStatus};
use crate::error::{Error, Kind, Result};
use crate::members::{Change, Members, server_name};
use crate::replica::majority;
use crate::server::{Server, lock};
use crate::votes::{Ballot, Votes};

/// A proposer gets this long, and up to as long again, before another server finishes its work.
const TIME_TO_AGREE: Duration = Duration::from_secs(1);

/// Asks for a promise, or with a `proposal` to accept that as the list that follows `members`.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct Vote {
    members: Members,
    ballot: Ballot,
    proposal: Option<Members>,
}

/// Asks for a server's list, and for its votes on the next.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct GetVotes {}

impl Call for Vote {
    const PATH: &str = "/api/peer/vote";
    const DEADLINE: Duration = Duration::from_secs(5);
    type Reply = Votes;
}

impl Call for GetVotes {
    const PATH: &str = "/api/peer/votes";
    const DEADLINE: Duration = Duration::from_secs(5);
    type Reply = (Members, Votes);
}

impl Server {
    /// Adds a server, or begins to remove one.
    pub(in crate::server) async fn change_members(
        self: Arc<Self>,
        ChangeMembers(change): ChangeMembers,
    ) -> Result<Members> {
        self.share_with_peers().await;
        let members = self.list().members.clone();
        let Some(next) = members.with(&change)? else { return Ok(members) };
        self.check_proposal(&next)?;
        if let Change::Add { certificate: Some(serial), .. } = &change
            && self.revoked().contains(serial)
        {
            return Err(Kind::Invalid.because(crate::revocation::REVOKED));
        }
        // A new server joins etcd only once the others' members trust it, and only the last one waits.
        let up = self.ask_each(self.servers_up(), &GetPeerStatus {}).await;
        if let Some((&index, _)) = up.iter().find(|it| it.1.members_version < members.version) {
            let name = server_name(index);
            let problem = format!("{name} has yet to take up the last change of servers");
            return Err(Kind::Unavailable.because(problem));
        }
        if let Some(leaver) = next.leaving {
            self.check_may_remove(&members, leaver, &up)?;
        }
        if next.servers.len() > members.servers.len() {
            let answers =
                self.ask_each(up.into_keys().collect(), &AnnounceList(next.clone())).await;
            if let Some(objection) = answers.into_values().flatten().next() {
                return Err(Kind::Unavailable.because(objection));
            }
        }
        self.agree_on(&members, next).await
    }

    /// Has `next` chosen to follow `members`. If another list may have been chosen already, it has
    /// that one chosen, and fails.
    pub(super) async fn agree_on(&self, members: &Members, next: Members) -> Result<Members> {
        // This puts every earlier record in most stores of `members`, which most of `next` overlap.
        self.read_for_query().await?;
        let ballot = self.membership.stored.lock().await.votes.promised.next();
        let vote = |proposal| Vote { members: members.clone(), ballot, proposal };
        let earlier = self.win(vote(None)).await?;
        let chosen = earlier.pending_after(members.version).unwrap_or(&next).clone();
        self.win(vote(Some(chosen.clone()))).await?;
        self.take_up(chosen.clone())?;
        (chosen == next).then_some(chosen).ok_or_else(overtaken)
    }

    /// Returns the merged votes of a majority that has done as `vote` asks.
    async fn win(&self, vote: Vote) -> Result<Votes> {
        let (vote, servers) = (&vote, vote.members.indices());
        let ask = |index| async move { self.client_of(index)?.call_although_unhealthy(vote).await };
        let mut needed = majority(servers.len());
        let mut answers = FuturesUnordered::from_iter(servers.into_iter().map(ask));
        let (mut merged, mut problems) = (Votes::default(), Vec::new());
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(votes)
                    if (votes.version, votes.promised) == (vote.members.version, vote.ballot) =>
                {
                    merged.merge(votes);
                    needed -= 1;
                    if needed == 0 {
                        return Ok(merged);
                    }
                }
                Ok(later) => {
                    self.merge_votes(later).await;
                    return Err(overtaken());
                }
                Err(error) => problems.push(error.message),
            }
        }
        let problems = problems.join("; ");
        Err(Kind::Unavailable.because(format!("most servers must store the change: {problems}")))
    }

    pub(in crate::server) async fn vote(self: Arc<Self>, vote: Vote) -> Result<Votes> {
        let Vote { members, ballot, proposal } = vote;
        let version = members.version;
        self.take_up_from_caller(members)?;
        proposal.iter().try_for_each(|it| self.check_proposal(it))?;
        let list = self.list();
        if list.members.version != version {
            return Err(overtaken());
        }
        self.membership.has_seen_first_change.fetch_or(version == 0, Relaxed);
        *lock(&self.membership.checked_against) = list.members.indices();
        if !self.replica().standing().is_caught_up {
            let name = server_name(self.file.index());
            return Err(Kind::Unavailable.because(format!("{name} is catching up")));
        }
        let votes = self.change_stored(move |stored| {
            stored.keep_list(&list.members)?;
            stored.keep_votes(stored.votes.after(version, ballot, proposal))?;
            Ok(stored.votes.clone())
        });
        let votes = votes.await?;
        self.note_pending_change(&votes);
        Ok(votes)
    }

    pub(in crate::server) async fn get_votes(
        self: Arc<Self>,
        _: GetVotes,
    ) -> Result<(Members, Votes)> {
        let votes = self.membership.stored.lock().await.votes.clone();
        Ok((self.list().members.clone(), votes))
    }

    /// Takes over the list and the votes of a `peer` that this server is catching up from.
    pub(in crate::server) async fn copy_votes_of(&self, peer: usize) -> Result<()> {
        match self.client_of(peer)?.call_although_unhealthy(&GetVotes {}).await {
            Ok((members, votes)) => {
                self.take_up(members)?;
                self.merge_votes(votes).await;
                Ok(())
            }
            // A server of an earlier protocol knows no such request, and has never voted.
            Err(error) if error.kind == Kind::Invalid => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Brings to an end any choice whose proposer has gone, so that it cannot surprise a later one.
    pub(super) async fn finish_agreements(&self) {
        let mut before = Votes::default();
        loop {
            let votes = self.membership.stored.lock().await.votes.clone();
            let list = self.list();
            if let Some(next) =
                votes.pending_after(list.members.version).filter(|_| votes == before)
            {
                _ = self.agree_on(&list.members, next.clone()).await;
            }
            before = votes;
            self.settle_with_rival().await;
            sleep(TIME_TO_AGREE.mul_f64(1.0 + fastrand::f64())).await;
        }
    }

    async fn merge_votes(&self, votes: Votes) {
        let mut stored = self.membership.stored.lock().await;
        stored.votes.merge(votes);
        self.note_pending_change(&stored.votes);
    }

    fn note_pending_change(&self, votes: &Votes) {
        let mut replica = self.replica();
        if votes.pending_after(self.list().members.version).is_some() {
            replica.note_pending_change();
        }
    }
}

fn overtaken() -> Error {
    Kind::Unavailable.because("another change of servers was first")
}
