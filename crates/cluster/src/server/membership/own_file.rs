//! Keeps the notes of [`crate::added`] and [`crate::revocation`] in this server's own file.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::SHARE_EVERY;
use crate::certificates::Serial;
use crate::error::Result;
use crate::members::{Members, server_name};
use crate::process::run_blocking;
use crate::replica::majority;
use crate::revocation;
use crate::server::Server;
use crate::{ServerFile, added};

impl Server {
    /// The first servers would go on alone if they all came back with old disks, unless their files name
    /// a later server. So they do not cease to be a majority before that is so.
    pub(super) async fn object_for_own_file(
        self: Arc<Self>,
        next: Members,
    ) -> Result<Option<String>> {
        let Some(founders) = self.file.founders().map(|it| it.indices()) else { return Ok(None) };
        if !founders.is_subset(&next.indices()) || founders.len() >= majority(next.servers.len()) {
            return Ok(None);
        }
        let (path, name) = (self.membership.own_file.clone(), server_name(self.file.index()));
        run_blocking(move || {
            let has_note = || ServerFile::read(&path).is_ok_and(|it| !it.added.is_empty());
            if !self.file.added.is_empty() || has_note() {
                return Ok(None);
            }
            Ok(added::note_in(&path, &next, false).err().map(|error| {
                format!(
                    "{name} cannot note the added servers in its file ({error}). Restart it with \
                     the {name}.toml that `add-server` has rewritten"
                )
            }))
        })
        .await
    }

    pub(super) async fn note_added_servers(&self) {
        let mut lists = self.lists();
        loop {
            let (path, list) =
                (self.membership.own_file.clone(), lists.borrow_and_update().clone());
            if list.members.version > 0
                && let Err(error) =
                    run_blocking(move || added::note_in(&path, &list.members, true)).await
            {
                tracing::warn!(
                    "cannot note the added servers in this server's file, so replace it with the one \
                     that `add-server` has rewritten: {error}"
                );
            }
            _ = lists.changed().await;
        }
    }

    /// The certificates that open nothing here: those that the store or this server's file has revoked.
    ///
    /// A caller that `has_key` has a server's disk, and a restore may have made it a member again. This server
    /// may be unable to catch up before that one has, so only the store decides then.
    pub(in crate::server) fn refused(&self, has_key: bool) -> BTreeSet<Serial> {
        match has_key {
            true => self.revoked(),
            false => &self.revoked() | &(&self.file.revoked - &self.reinstated()),
        }
    }

    /// The certificates that this server's file revokes, but whose removal a restore has undone. Until the
    /// server has caught up, a list that has their owners may only be old.
    fn reinstated(&self) -> BTreeSet<Serial> {
        let (list, replica) = (self.list(), self.replica());
        let standing = replica.standing();
        let known = &standing.memory.certificates;
        let in_use = list.members.servers.keys().filter_map(|index| known.get(index));
        in_use
            .filter(|it| standing.is_caught_up && self.file.revoked.contains(it))
            .cloned()
            .collect()
    }

    /// A certificate may be heard of later than its server's removal, so this does not wait for a new list.
    pub(super) async fn note_revocations(&self) {
        let mut noted = Default::default();
        loop {
            let now = (self.revoked(), self.reinstated());
            if noted != now {
                noted = now.clone();
                let path = self.membership.own_file.clone();
                let note = move || revocation::note_in(&path, &now.0, &now.1);
                if let Err(error) = run_blocking(note).await {
                    tracing::warn!(
                        "cannot note the revoked certificates in this server's file, so replace it with \
                         the one that `remove-server` has rewritten: {error}"
                    );
                }
            }
            self.sleep_unless_the_list_changes(SHARE_EVERY).await;
        }
    }
}
