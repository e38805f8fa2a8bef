//! Asking a cluster how it is.

use futures_util::future::join_all;

use super::Client;
use crate::api::{ClusterStatus, GetPeerStatus, GetStatus, warning_of_lack};
use crate::error::Result;
use crate::members::server_name;

impl Client {
    /// The cluster's status, with a warning for each server that lacks files. During an upgrade most servers
    /// may refuse this build, or not know to ask the others. So each is asked from here, and an error names them too.
    pub async fn status(&self) -> Result<ClusterStatus> {
        let mut status = self.call(&GetStatus {}).await;
        if status.as_ref().is_ok_and(|it| it.warnings.is_empty()) {
            return status;
        }
        let servers = self.server_clients.borrow().clone();
        let peers =
            join_all(servers.iter().map(|it| it.call_although_unhealthy(&GetPeerStatus {}))).await;
        for peer in peers.into_iter().flatten().filter(|it| it.lacks_files) {
            let name = server_name(peer.number.saturating_sub(1));
            let warning = warning_of_lack(&name);
            match &mut status {
                Ok(ClusterStatus { servers, warnings, .. }) => {
                    let is_news =
                        !servers.iter().any(|it| it.name == name) && !warnings.contains(&warning);
                    warnings.extend(is_news.then_some(warning));
                }
                Err(error) => error.message += &format!("; {warning}"),
            }
        }
        status
    }
}
