//! What it takes to split a run over several workers, and to go on from a checkpoint.

use std::net::SocketAddr;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_with::base64::Base64;
use serde_with::serde_as;

use crate::config::KeyPair;
use crate::{AttemptId, Hash};

/// The most workers that can join the one that takes a run. Each is connected to every other.
pub const MAX_FOLLOWERS: usize = 63;

/// How a job is to be run. These options change no result, so they are not part of the job's key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOptions {
    /// How many workers should join the leader. With 0, the run is not split. Stored jobs have the name `guests`.
    #[serde(rename = "guests")]
    pub followers: usize,
    /// The wall time between checkpoints, whatever they cost.
    pub checkpoint_every: Option<Duration>,
    /// Whether to store only what it takes to make the run's tables again, and its figures.
    #[serde(default)]
    pub is_metrics_only: bool,
    /// How many schemes the verdict that waits for the run compares, if one does. The worker then analyses a large run for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schemes_compared: Option<usize>,
}

/// What a worker is to a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Role {
    /// It is the first to try it.
    First,
    /// Others have tried, and may have left checkpoints.
    Successor,
    /// The run is moving to this worker, which becomes its successor when the present one has handed it on.
    Heir,
    /// The worker simulates some of the nodes of a split run that another worker leads.
    Follower(Invitation),
    /// The worker simulates some of the windows of a sampled run that another worker leads.
    Helper(Invitation),
}

/// Say how many more cores a sampled run's windows could use. It replaces the run's last offer. The answer is
/// the run's share of the cluster's cores.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OfferWindows {
    /// The attempt.
    pub attempt: AttemptId,
    /// Where to get the windows.
    pub invitation: Invitation,
    /// How many cores they could use.
    pub cores: usize,
    /// How many cores of helpers they have.
    #[serde(default)]
    pub helping: usize,
    /// Whether the run waits for them. Otherwise its fluid pass is under way.
    #[serde(default)]
    pub is_awaited: bool,
}

/// How other workers reach the one that leads a split run or a sampled run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    /// Where the leader listens.
    pub address: SocketAddr,
    /// Made for this attempt. Its workers all show it, and trust no other.
    pub keys: KeyPair,
}

impl std::fmt::Debug for Invitation {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "an invitation to {}", self.address)
    }
}

/// A split run whose leader is waiting for followers. A cluster has at most one at a time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rendezvous {
    /// The leader's attempt.
    pub attempt: AttemptId,
    /// How many followers it wants.
    pub followers: usize,
    /// Absent until the leader is listening.
    pub invitation: Option<Invitation>,
}

/// Keep a rendezvous open for a few more seconds. The answer is how many workers the cluster has.
#[derive(Serialize, Deserialize)]
pub struct Invite(pub Rendezvous);

/// The leader has its followers, or will wait no longer.
#[derive(Serialize, Deserialize)]
pub struct CloseRendezvous {
    /// The leader's attempt.
    pub attempt: AttemptId,
}

/// One blob of a checkpoint.
#[serde_as]
#[derive(Deserialize)]
pub struct Blob(#[serde_as(as = "Base64")] pub Vec<u8>);

/// Base64 has nothing to escape, and searching it for that would be a server's largest cost.
impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let json = RawValue::from_string(format!("\"{}\"", BASE64_STANDARD.encode(&self.0)));
        json.expect("it is a string").serialize(serializer)
    }
}

/// Keep a blob on this server.
#[derive(Serialize, Deserialize)]
pub struct PutBlob {
    /// The run.
    pub run: Hash,
    /// The blob.
    pub blob: Blob,
}

/// Read this server's copy of a blob.
#[derive(Serialize, Deserialize)]
pub struct GetBlob {
    /// The run.
    pub run: Hash,
    /// The blob's hash.
    pub blob: Hash,
}

/// Replace this server's list of a run's checkpoints. If the answer names blobs that the server
/// lacks, nothing has changed. If it is `null`, the server is busy with other runs' checkpoints.
#[derive(Serialize, Deserialize)]
pub struct PublishCheckpoints {
    /// Whose they are.
    pub attempt: AttemptId,
    /// Newest first.
    pub checkpoints: Vec<Hash>,
    /// All of their blobs.
    pub needed: Vec<Hash>,
    /// For how long the run has gone on since a server last got a checkpoint of it, unless it has stopped.
    #[serde(default)]
    pub unsaved: Option<Duration>,
}

/// Read this server's list of a run's checkpoints.
#[derive(Serialize, Deserialize)]
pub struct ListCheckpoints {
    /// The run.
    pub run: Hash,
}
