//! What each server makes sure of before another is added, and so counts towards majorities.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ServerList;
use crate::api::{Call, ShareMembers};
use crate::error::Result;
use crate::members::{Members, server_name};
use crate::server::Server;

/// Tells a server of a list that is about to be proposed. The answer is its objection, if it has one.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct AnnounceList(pub Members);

impl Call for AnnounceList {
    const PATH: &str = "/api/peer/announce";
    const DEADLINE: Duration = Duration::from_secs(5);
    type Reply = Option<String>;
}

impl Server {
    pub(in crate::server) async fn object_to_list(
        self: Arc<Self>,
        AnnounceList(next): AnnounceList,
    ) -> Result<Option<String>> {
        self.check_proposal(&next)?;
        let (now, list) = (self.list(), ServerList::new(&self.file, next.clone())?);
        let share = ShareMembers { known: Some(now.members.clone()) };
        if let Some(newcomer) = next.newcomer.and_then(|index| list.clients.get(&index))
            && let Err(error) = self.with_key(newcomer).call_although_unhealthy(&share).await
        {
            let name = server_name(self.file.index());
            return Ok(Some(format!("{name} cannot call the new server ({error})")));
        }
        self.object_for_own_file(next).await
    }
}
