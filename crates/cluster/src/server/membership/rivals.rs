//! Lists that were chosen before most disks were restored, and that turn up with an absent server.
//!
//! Their removals were proved for other files than the cluster has now. So the servers that are working
//! keep their own list, and choose a version of it that is later than both. Votes decide whether a list
//! is such a rival: if it does follow from this one, no majority will choose another successor.

use crate::members::Members;
use crate::replica::majority;
use crate::server::{Server, lock};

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
        let is_rival = if other > own {
            other.revives_a_server_of(own) || other.drops_a_server_of(own) && is_working()
        } else {
            own.revives_a_server_of(other)
        };
        if is_rival && self.check_members(other).is_ok() {
            *lock(&self.membership.rival) = Some(other.clone());
        }
        is_rival
    }

    pub(super) async fn overrule_rival(&self) {
        let (list, rival) = (self.list(), lock(&self.membership.rival).take());
        if let Some(rival) = rival.filter(|it| self.note_if_rival(it)) {
            tracing::warn!("version {} of the list may be from before a restore", rival.version);
            _ = self.agree_on(&list.members, list.members.overruling(&rival)).await;
        }
    }
}
