//! What each server makes sure of before another is added, and so counts towards majorities.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ServerList;
use crate::api::Call;
use crate::error::{Kind, Result};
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
        let list = ServerList::new(&self.file, next.clone())?;
        // Its address is not on the list yet, so it is shown nothing that opens the cluster.
        if let Some(newcomer) = next.newcomer.and_then(|index| list.clients.get(&index))
            && let Err(error) = newcomer.showing("".into()).probe().await
            && error.kind != Kind::Unauthorized
        {
            let name = server_name(self.file.index());
            return Ok(Some(format!("{name} cannot call the new server ({error})")));
        }
        self.object_for_own_file(next).await
    }
}
