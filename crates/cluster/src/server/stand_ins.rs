//! Making up the copies of a server that stays away.
//!
//! The next server in each file's order stands in for it. That copy is surplus once the absent server is back
//! and has its own, and the scrub then removes it. See journal 1700.

use std::collections::BTreeSet;

use super::Server;
use crate::Hash;

impl Server {
    /// Which of the `files` that it lacks, and that are not of its share, this server is to hold for absent ones.
    ///
    /// A server that is nearly full stands in for nobody, so that new results still have room.
    pub(super) async fn stand_in_share(&self, mut files: BTreeSet<Hash>) -> BTreeSet<Hash> {
        let absent = self.replica().long_absent(self.uptime());
        if absent.is_empty() || self.store.is_nearly_full() {
            return BTreeSet::new();
        }
        let (placement, own) = (self.placement(), self.file.index());
        files.retain(|&file| placement.holders_of(file).iter().any(|it| absent.contains(it)));
        let (found, servers) = (self.find_copies(&files).await, self.mirror().servers.clone());
        let has_room =
            |it| it == own || servers.get(&it).is_none_or(|it| !it.is_nearly_full && !it.is_full);
        files.retain(|&file| {
            let usual = placement.holders_of(file);
            let can_hold = |server| {
                let may_take = usual.contains(&server) || has_room(server);
                found.has(file, server) || may_take && !absent.contains(&server)
            };
            found.of(file).next().is_some()
                && placement.holders_among(file, can_hold).contains(&own)
        });
        files
    }
}
