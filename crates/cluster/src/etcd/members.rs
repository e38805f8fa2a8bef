//! etcd's list of members.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_with::{DisplayFromStr, serde_as};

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
#[serde_as]
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct MemberStatus {
    header: Header,
    leader: Option<String>,
    /// How much of the log it knows to be committed.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default)]
    pub raft_index: u64,
    /// How much of it is in its database. Unlike the committed part, that is on its own disk too.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default, rename = "raftAppliedIndex")]
    pub applied_index: u64,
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

    /// Whether a member answers at `peer_url`, which it does once it has loaded its data, and needs
    /// no quorum for.
    pub async fn answers_at(&self, peer_url: &str) -> bool {
        let url = format!("{}/version", peer_url.trim_end_matches('/'));
        self.http.get(url).timeout(super::DEADLINE).send().await.is_ok()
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

    pub async fn move_member(&self, id: &str, peer_url: &str) -> Result<()> {
        let request = json!({"ID": id, "peerURLs": [peer_url]});
        self.post::<IgnoredAny>("cluster/member/update", &request).await.map(drop)
    }

    /// Only the leader takes this.
    pub async fn hand_leadership_to(&self, id: &str) -> Result<()> {
        let request = json!({"targetID": id});
        self.post::<IgnoredAny>("maintenance/transfer-leadership", &request).await.map(drop)
    }

    pub async fn promote(&self, id: &str) -> Result<()> {
        self.post::<IgnoredAny>("cluster/member/promote", &json!({"ID": id})).await.map(drop)
    }
}
