//! How two nodes prove that they belong to one fabric and know its token, without sending it.

use fabric_model::ids::NodeId;
use serde::{Deserialize, Serialize};

use super::wire::Message;
use crate::lineage::Kin;
use crate::plan::Plan;

pub(super) type Nonce = [u8; 16];

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Proof([u8; 32]);

impl PartialEq for Proof {
    /// Hashes compare in constant time.
    fn eq(&self, other: &Self) -> bool {
        blake3::Hash::from(self.0) == blake3::Hash::from(other.0)
    }
}

#[derive(Clone)]
pub(super) struct Key {
    secret: [u8; 32],
    kin: Kin,
}

impl Key {
    pub fn of(plan: &Plan, kin: Kin) -> Self {
        let token = plan.token.as_deref().unwrap_or_default().as_bytes();
        let secret = [&plan.id.to_le_bytes(), token].concat();
        Self { secret: blake3::derive_key("fabric-bench live link 1", &secret), kin }
    }

    /// What `from` says first when it calls `to`.
    pub fn hello(&self, from: NodeId, to: NodeId, nonce: Nonce) -> Message {
        let hello_proof = self.hello_proof(from, to, nonce);
        Message::Hello { from, nonce, hello_proof, kin: self.kin.tags() }
    }

    /// Whether a caller that shows this `kin` may belong to this fabric.
    pub fn admits(&self, kin: &[u32]) -> bool {
        self.kin.admits(kin)
    }

    /// Returns the proof that goes with a `Hello`. It could be a replay, so it obtains only a
    /// challenge. A caller without it must not get even that, because the challenge carries our own
    /// proof, against which guesses at the token could be tried offline.
    pub fn hello_proof(&self, from: NodeId, to: NodeId, nonce: Nonce) -> Proof {
        self.proof(from, to, [nonce, nonce])
    }

    /// What `from` shows `to` on the connection that has these nonces, the dialler's first. It is
    /// good for no other connection, nor the other way.
    pub fn proof(&self, from: NodeId, to: NodeId, nonces: [Nonce; 2]) -> Proof {
        let said = [&from.0.to_le_bytes(), &to.0.to_le_bytes(), nonces.as_flattened()].concat();
        Proof(blake3::keyed_hash(&self.secret, &said).into())
    }
}
