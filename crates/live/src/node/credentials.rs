//! How two nodes prove that they belong to one fabric, run one law and know its token, without sending it.
//!
//! The node that is dialled gives its proof first. If the connection comes from another machine, that proof
//! covers a certificate, and the dialler gives its own only under TLS with the holder of that certificate. So
//! whoever is on the path can neither read the connection nor stand in for one of its ends.

use std::io;
use std::net::SocketAddr;
use std::time::Duration as WallTime;

use fabric_model::ids::NodeId;
use fabric_model::schemes::AnyScheme;
use fabric_tls::ServerKey;

use super::wire::{Message, Nonce, Proof, Socket, protocol_error};
use crate::plan::Plan;

#[derive(Clone, Copy)]
pub(super) struct Key([u8; 32]);

/// What the end that has dialled remembers until it is challenged.
pub(super) struct Greeting {
    key: Key,
    ends: [NodeId; 2],
    nonce: Nonce,
}

impl Key {
    /// For every call between the nodes of a fabric.
    pub fn of(plan: &Plan) -> Self {
        Self::derive("fabric-bench live link 3", plan.id, plan)
    }

    /// Depends on the options instead of the id, so that a machine without the id can ask for it.
    pub fn for_founding(plan: &Plan) -> Self {
        Self::derive("fabric-bench live founding 3", plan.fingerprint, plan)
    }

    fn derive(context: &str, id: u128, plan: &Plan) -> Self {
        let token = plan.token.as_deref().unwrap_or_default().as_bytes();
        // A fabric keeps its id when its plug-in is corrected, which each machine does by itself.
        let law = match &plan.fabric.scheme {
            law @ AnyScheme::Plugin(_) => postcard::to_stdvec(law).expect("it is plain data"),
            _ => Vec::new(),
        };
        Self(blake3::derive_key(context, &[&id.to_le_bytes(), token, &law].concat()))
    }

    /// Begins a call from the first of the `ends` to the second, which is at `address`.
    pub fn dial(
        self,
        ends: [NodeId; 2],
        address: SocketAddr,
        uptime: WallTime,
    ) -> io::Result<(Socket, Greeting)> {
        let (mut socket, nonce) = (Socket::dial(address, uptime)?, crate::random());
        let hello_proof = self.hello_proof(ends, nonce);
        socket.put(&Message::Hello { from: ends[0], nonce, hello_proof });
        Ok((socket, Greeting { key: self, ends, nonce }))
    }

    /// Returns the proof that goes with a `Hello`. It could be a replay, so it obtains only a
    /// challenge. A caller without it must not get even that, because the challenge carries our own
    /// proof, against which guesses at the token could be tried offline.
    pub fn hello_proof(self, ends: [NodeId; 2], nonce: Nonce) -> Proof {
        self.proof(&("hello", ends, nonce))
    }

    /// Answers the `Hello` that had this `nonce`, and starts TLS if there is a `server_key`. Returns the
    /// proof that the dialler must now give.
    pub fn challenge(
        self,
        socket: &mut Socket,
        (ends, nonce): ([NodeId; 2], Nonce),
        server_key: Option<&ServerKey>,
    ) -> io::Result<Proof> {
        let nonces = [nonce, crate::random()];
        let certificate = server_key.map(ServerKey::certificate);
        let [proof, wanted] = self.proofs(ends, nonces, certificate);
        let certificate = certificate.map(Vec::from);
        socket.put(&Message::Challenge { nonce: nonces[1], proof, certificate });
        server_key.map_or(Ok(()), |key| socket.accept_tls(key)).map(|()| wanted)
    }

    /// What the end that was dialled and then the dialler show on the connection that has these
    /// nonces. They are good for no other connection, nor the other way.
    fn proofs(
        self,
        ends: [NodeId; 2],
        nonces: [Nonce; 2],
        certificate: Option<&[u8]>,
    ) -> [Proof; 2] {
        ["dialled", "dialler"].map(|role| self.proof(&(role, ends, nonces, certificate)))
    }

    fn proof(self, said: &impl serde::Serialize) -> Proof {
        let said = postcard::to_stdvec(said).expect("it is plain data");
        Proof(blake3::keyed_hash(&self.0, &said).into())
    }
}

impl Greeting {
    /// Checks that `message` is the other end's challenge, and starts TLS if that has a certificate. Returns
    /// the proof that must go with the next message.
    pub fn answer(self, socket: &mut Socket, message: Message) -> io::Result<Proof> {
        let Message::Challenge { nonce, proof, certificate } = message else {
            return Err(protocol_error("it has not begun with a challenge"));
        };
        let certificate = certificate.as_deref();
        let [wanted, ours] = self.key.proofs(self.ends, [self.nonce, nonce], certificate);
        if proof != wanted {
            return Err(protocol_error("it is no node of this fabric"));
        }
        certificate.map_or(Ok(()), |it| socket.connect_tls(it)).map(|()| ours)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    const ENDS: [NodeId; 2] = [NodeId(0), NodeId(1)];

    /// Whether a dialler gives its proof when a relay has made this `change` to a true challenge, and has
    /// put these bytes `behind` it.
    fn is_answered(change: impl FnOnce(&mut Option<Vec<u8>>), behind: &[u8]) -> bool {
        let (key, listener) = (Key([7; 32]), TcpListener::bind("127.0.0.1:0").unwrap());
        let (mut socket, greeting) =
            key.dial(ENDS, listener.local_addr().unwrap(), WallTime::ZERO).unwrap();
        let mut relay = listener.accept().unwrap().0;
        socket.flush().and(relay.read_exact(&mut [0])).unwrap();
        let mut certificate = Some(ServerKey::draw().unwrap().certificate().to_vec());
        let nonce = [1; 16];
        let [proof, _] = key.proofs(ENDS, [greeting.nonce, nonce], certificate.as_deref());
        change(&mut certificate);
        let body = postcard::to_stdvec(&Message::Challenge { nonce, proof, certificate }).unwrap();
        relay.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..], behind].concat()).unwrap();
        loop {
            socket.fill(&mut [0; 1024], WallTime::ZERO).unwrap();
            if let Some(challenge) = socket.take().unwrap() {
                return greeting.answer(&mut socket, challenge).is_ok();
            }
        }
    }

    #[test]
    fn a_relay_can_neither_replace_nor_remove_the_certificate_nor_add_clear_text() {
        let own = ServerKey::draw().unwrap().certificate().to_vec();
        assert!(is_answered(|_| {}, b""));
        assert!(!is_answered(|it| *it = Some(own), b""));
        assert!(!is_answered(|it| *it = None, b""));
        assert!(!is_answered(|_| {}, &[2, 0, 0, 0, 3, 0]));
    }
}
