//! Keeps a command that waits from being left with servers that have all been removed.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use super::Client;
use crate::ClusterFile;
use crate::members::Members;

const ASK_EVERY: Duration = Duration::from_secs(1);

pub(super) struct KnownServers {
    in_use: ClusterFile,
    /// The latest list that a server has given.
    members: Members,
    ask_at: Instant,
}

impl KnownServers {
    pub fn new(in_use: ClusterFile) -> Self {
        Self { in_use, members: Members::default(), ask_at: Instant::now() }
    }

    /// Moves `client` to the cluster's list whenever a server that it uses has been removed. Until then
    /// it keeps to its file, which may name a tunnel or only some of the servers.
    pub async fn follow(&mut self, client: &Client) -> Infallible {
        loop {
            tokio::time::sleep_until(self.ask_at.into()).await;
            let before = self.in_use.with(&self.members);
            let members = self.ask(client, &before).await;
            self.ask_at = Instant::now() + ASK_EVERY;
            let Some(members) = members.filter(|it| *it > self.members && !it.servers.is_empty())
            else {
                continue;
            };
            let now = self.in_use.with(&members);
            let is_removed = |url| before.servers.contains(url) && !now.servers.contains(url);
            if self.in_use.servers.iter().any(is_removed) && client.move_to(&now).is_ok() {
                self.in_use = now;
            }
            self.members = members;
        }
    }

    /// If the servers in use are silent, and some are among the `listed` ones, it asks the rest of those.
    async fn ask(&self, client: &Client, listed: &ClusterFile) -> Option<Members> {
        let once =
            async |client: &Client| client.with_retry_timeout(Duration::ZERO).members().await.ok();
        match once(client).await {
            None if self.in_use.servers.iter().any(|url| listed.servers.contains(url)) => {
                once(&Client::new(listed).ok()?).await
            }
            members => members,
        }
    }
}
