//! Keeps the notes of [`crate::added`] in this server's own file.

use std::sync::Arc;

use crate::error::Result;
use crate::members::{Members, server_name};
use crate::process::run_blocking;
use crate::replica::majority;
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
}
