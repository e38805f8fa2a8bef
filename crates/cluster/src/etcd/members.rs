//! etcd's list of members.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::Etcd;
use crate::error::Result;

#[derive(Deserialize)]
pub(crate) struct Member {
    #[serde(rename = "ID")]
    pub id: String,
    #[serde(rename = "peerURLs")]
    pub peer_urls: Vec<String>,
    /// A learner gets the log, and has no vote.
    #[serde(default, rename = "isLearner")]
    pub is_learner: bool,
}

#[derive(Deserialize)]
struct Members {
    members: Vec<Member>,
}

/// What a member says of itself.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct MemberStatus {
    header: Header,
    leader: Option<String>,
    #[serde(default)]
    pub is_learner: bool,
}

#[derive(Deserialize)]
struct Header {
    member_id: String,
}

impl MemberStatus {
    pub fn id(&self) -> &str {
        &self.header.member_id
    }

    pub fn is_leader(&self) -> bool {
        self.leader.as_deref() == Some(self.id())
    }
}

impl Etcd {
    pub async fn status(&self) -> Result<MemberStatus> {
        self.post("maintenance/status", &json!({})).await
    }

    pub async fn members(&self) -> Result<Vec<Member>> {
        Ok(self.post::<Members>("cluster/member/list", &json!({})).await?.members)
    }

    /// Gives the members, with the new one.
    pub async fn add_learner(&self, peer_url: &str) -> Result<Vec<Member>> {
        let request = json!({"peerURLs": [peer_url], "isLearner": true});
        Ok(self.post::<Members>("cluster/member/add", &request).await?.members)
    }

    pub async fn remove_member(&self, id: &str) -> Result<()> {
        self.post::<IgnoredAny>("cluster/member/remove", &json!({"ID": id})).await.map(drop)
    }

    pub async fn promote(&self, id: &str) -> Result<()> {
        self.post::<IgnoredAny>("cluster/member/promote", &json!({"ID": id})).await.map(drop)
    }
}
