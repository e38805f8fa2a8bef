//! The notes in a server's file of the servers that were added after it.
//!
//! The list of servers is in the stores. If the first servers all come back with old disks, only
//! their files can tell them that the cluster has grown. So each file names the later servers, which a server
//! then asks for the list before it counts majorities by an earlier one.

use std::path::Path;

use serde::Serialize;

use crate::ServerFile;
use crate::config::AddedServer;
use crate::error::Result;
use crate::members::Members;
use crate::rewrite::rewrite;

impl ServerFile {
    /// The servers that this file names, and that `members` knows nothing of.
    pub(crate) fn added_after(&self, members: &Members) -> Vec<AddedServer> {
        self.added.iter().filter(|it| !members.knows(it.number - 1)).cloned().collect()
    }
}

/// Has the server's file at `path` name every later server of `members`. The rest of its text stays.
pub(crate) fn note_in(path: &Path, members: &Members, has_joined: bool) -> Result<()> {
    #[derive(Serialize)]
    struct Notes {
        added: Vec<AddedServer>,
    }
    let file = ServerFile::read(path)?;
    let last = if file.joins.is_some() { file.number } else { file.cluster.servers.len() };
    let authority = file.cluster.with(members).authority;
    let later = members.servers.range(last..).map(|(index, addresses)| AddedServer {
        number: index + 1,
        url: addresses.api.clone(),
        authority: authority.clone(),
        has_joined,
    });
    let is_noted = |it: &AddedServer| {
        file.added.iter().any(|noted| {
            noted.number == it.number && noted.url == it.url && noted.has_joined >= has_joined
        })
    };
    let added = Vec::from_iter(later.filter(|it| !is_noted(it)));
    if added.is_empty() {
        return Ok(());
    }
    let notes = toml::to_string(&Notes { added }).expect("the settings are plain");
    rewrite(path, |text| Ok(format!("{text}\n{notes}")))
}
