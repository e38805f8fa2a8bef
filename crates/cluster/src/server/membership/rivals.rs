//! Lists that were chosen before most disks were restored, and that turn up with an absent server.
//!
//! Their removals were proved for other files than the cluster has now. So the list that is in use stays,
//! and gets a version that is later than both. That is the one with which an operator has had most servers
//! go on, or else the later one if most of its servers are working, or else the earlier one if most of its are.
//! The servers that it lacks hand their results over: see [`super::departure`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::ServerList;
use crate::api::{Call, GetPeerStatus, PeerStatus};
use crate::error::Result;
use crate::members::Members;
use crate::replica::{Disk, majority};
use crate::server::{Server, lock};

/// Asks for a server's list, and whether it holds to that on an operator's word.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct GetUpheldList {}

impl Call for GetUpheldList {
    const PATH: &str = "/api/peer/upheld";
    const DEADLINE: Duration = Duration::from_secs(5);
    type Reply = (Members, bool);
}

impl Server {
    /// Whether `other` may be a rival of this server's list. It is then noted, and must not be taken up.
    pub(super) fn note_if_rival(&self, other: &Members) -> bool {
        let own = &self.list().members;
        let is_working = || {
            let replica = self.replica();
            replica.standing().is_caught_up
                && 1 + replica.partners(self.uptime()).count() >= majority(own.servers.len())
                && !self.membership.may_have_founded_again()
        };
        let is_in_use = || self.membership.has_gone_on.load(Relaxed) || is_working();
        let is_rival = if other > own {
            other.cannot_follow(own) || other.drops_a_server_of(own) && is_in_use()
        } else {
            own.cannot_follow(other)
        };
        if is_rival && self.check_members(other).is_ok() {
            *lock(&self.membership.rival) = Some(other.clone());
        }
        is_rival
    }

    /// Takes up the noted rival, or tries to overrule it. If it does follow from this server's list,
    /// no majority upholds that or votes for another successor.
    pub(super) async fn settle_with_rival(&self) {
        let (list, rival) = (self.list(), lock(&self.membership.rival).take());
        let Some(rival) = rival.filter(|it| self.note_if_rival(it)) else { return };
        tracing::warn!("version {} of the list may be from before a restore", rival.version);
        let own = &list.members;
        let theirs = self.statuses_of(&rival).await;
        let is_working =
            PeerStatus::most_have_stored(&rival, theirs.iter().filter(|it| it.is_caught_up));
        let answers = self.ask_each(Vec::from_iter(own.indices()), &GetUpheldList {}).await;
        let upholders = answers.values().filter(|(list, upholds)| *upholds && list == own);
        let is_caught_up = self.replica().standing().is_caught_up;
        let may_follow = rival.version > own.version && !rival.cannot_follow(own);
        // The operator's word may have come back with an old disk. So for servers that have just started, it
        // counts only if that lets them work, and not against servers that work already.
        let is_upheld = upholders.count() >= majority(own.servers.len())
            && (is_caught_up || answers.len() == own.servers.len() && !(may_follow && is_working));
        let companions = self.membership.stored.lock().await.gone_on.with.clone();
        let has_it = |index| answers.get(index).is_some_and(|it| it.0 == rival);
        let could_work = !is_caught_up && theirs.len() == rival.servers.len();
        if may_follow && !is_upheld && (is_working || could_work || companions.iter().any(has_it)) {
            self.replica().catch_up_again();
            _ = self.go_on_with(rival);
        } else if is_upheld && !is_caught_up {
            // They cannot vote until the rival's servers answer under their list. The majorities stay the same.
            _ = self.take_up(own.overruling(&rival));
        } else {
            _ = self.agree_on(own, own.overruling(&rival)).await;
        }
    }

    pub(super) async fn statuses_of(&self, members: &Members) -> Vec<PeerStatus> {
        let Ok(list) = ServerList::new(&self.list().file, members.clone()) else {
            return Vec::new();
        };
        let clients = Vec::from_iter(list.clients.values().map(|it| self.with_key(it)));
        let calls = clients.iter().map(|it| it.call_although_unhealthy(&GetPeerStatus {}));
        join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
    }

    pub(in crate::server) async fn get_upheld_list(
        self: Arc<Self>,
        _: GetUpheldList,
    ) -> Result<(Members, bool)> {
        let stored = self.membership.stored.lock().await;
        let members = self.list().members.clone();
        let may_have_successor = stored.votes.pending_after(members.version).is_some();
        Ok((members, !stored.gone_on.with.is_empty() && !may_have_successor))
    }

    /// Whether a server that this one has not heard could have a later list.
    fn misses_a_server(&self) -> bool {
        let added = self.file.added_after(&self.list().members);
        added.iter().any(|it| it.has_joined) || !self.replica().never_heard().is_empty()
    }

    /// Notes it on the disk if an operator has had this server go on without some others.
    pub(in crate::server) async fn note_going_on(&self) {
        let is_trusted = self.replica().standing().disk == Disk::Trusted;
        let is_rescued = self.replica().is_rescued();
        if (is_trusted || is_rescued) && self.misses_a_server() {
            self.keep_companions(self.servers_up().into_iter().collect()).await;
        }
    }

    /// The operator's word ends once every server has been heard under this list.
    pub(super) async fn forget_going_on(&self) {
        if self.membership.has_gone_on.load(Relaxed) && !self.misses_a_server() {
            self.keep_companions(BTreeSet::new()).await;
        }
    }

    async fn keep_companions(&self, servers: BTreeSet<usize>) {
        self.membership.has_gone_on.store(!servers.is_empty(), Relaxed);
        if let Err(error) = self.change_stored(move |stored| stored.keep_gone_on(servers)).await {
            tracing::warn!("cannot note whether the servers go on without some others: {error}");
        }
    }
}
