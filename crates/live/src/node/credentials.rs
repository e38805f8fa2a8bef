//! How two nodes prove that they belong to one fabric, run one law and know its token, without sending it.

use fabric_model::ids::NodeId;
use fabric_model::schemes::AnyScheme;

use super::wire::{Message, Nonce, Proof};
use crate::plan::{Identity, Plan};

#[derive(Clone)]
pub(super) struct Key {
    secret: [u8; 32],
    /// Depends on the options instead of the id, so that a machine without the id can ask for it.
    founding_secret: [u8; 32],
    identity: Identity,
}

impl Key {
    pub fn of(plan: &Plan) -> Self {
        let token = plan.token.as_deref().unwrap_or_default().as_bytes();
        // A fabric keeps its id when its plug-in is corrected, which each machine does by itself.
        let law = match &plan.fabric.scheme {
            law @ AnyScheme::Plugin(_) => postcard::to_stdvec(law).expect("it is plain data"),
            _ => Vec::new(),
        };
        let derive = |context, id: u128| {
            blake3::derive_key(context, &[&id.to_le_bytes(), token, &law].concat())
        };
        Self {
            secret: derive("fabric-bench live link 1", plan.id),
            founding_secret: derive("fabric-bench live founding 1", plan.fingerprint),
            identity: plan.identity(),
        }
    }

    /// What `from` says first when it calls `to`.
    pub fn hello(&self, from: NodeId, to: NodeId, nonce: Nonce) -> Message {
        Message::Hello { from, nonce, hello_proof: self.hello_proof(from, to, nonce) }
    }

    /// What `from` says to learn what the machine of `to` knows of the fabric's id.
    pub fn ask_identity(&self, from: NodeId, to: NodeId, nonce: Nonce) -> Message {
        Message::AskIdentity { from, nonce, proof: self.identity_proof(from, to, nonce, None) }
    }

    /// What `from` answers to the question with this `nonce`.
    pub fn tell_identity(
        &self,
        from: NodeId,
        to: NodeId,
        nonce: Nonce,
        is_under_way: bool,
    ) -> Message {
        let identity = match self.identity {
            Identity::Agreed(id) if is_under_way => Identity::UnderWay(id),
            identity => identity,
        };
        Message::Identity { identity, proof: self.identity_proof(from, to, nonce, Some(identity)) }
    }

    /// The proof that goes with an `answer`, or else with the question.
    pub fn identity_proof(
        &self,
        from: NodeId,
        to: NodeId,
        nonce: Nonce,
        answer: Option<Identity>,
    ) -> Proof {
        let said = postcard::to_stdvec(&(from, to, nonce, answer)).expect("it is plain data");
        Proof(blake3::keyed_hash(&self.founding_secret, &said).into())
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
