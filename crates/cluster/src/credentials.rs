//! What a server shows the others, and how it knows the token without holding it.
//!
//! The token leads by a one-way function to the [`HandOverKey`], and that by another to the hash in the
//! servers' files. A server calls with a [`Proof`] that it has the key of its certificate, so revoking
//! the certificate leaves nothing in its file that opens the cluster.

use std::collections::BTreeSet;
use std::path::Path;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use serde::{Deserialize, Serialize};

use crate::api::{ChangeToken, RequestId};
use crate::certificates::{Endorsement, Serial, certificates_in};
use crate::error::{Kind, Result};
use crate::members::MAX_SERVERS;
use crate::rewrite::rewrite;
use crate::server_client::ServerClient;
use crate::{ClusterFile, Hash, ServerFile};

/// Starts a `token` in a server's file that is only the hash.
const HASHED: &str = "hashed_";
/// Starts a bearer token that is a [`Proof`].
const PROOF: &str = "server.";

/// Lets a server whose certificate does not count hand over what it has saved. A server learns it from the
/// requests of users and of its peers, and keeps it in its folder. Nobody can ask for it, so a copy of a
/// server's file does not lead to it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HandOverKey(Hash);

impl HandOverKey {
    pub fn of(token: &[u8]) -> Self {
        Self(blake3::Hash::from(blake3::derive_key("fabric-bench: hand-over key", token)).into())
    }

    /// BLAKE3's hashes are compared in constant time.
    pub fn hash(self) -> blake3::Hash {
        blake3::hash(blake3::Hash::from(self.0).as_bytes())
    }

    /// Shows that the server whose certificate has this `serial` has the key. No other can pass that off as its own.
    pub fn answer(self, nonce: RequestId, serial: &Serial) -> Hash {
        let statement =
            serde_json::to_vec(&("a server's answer", nonce, serial)).expect("it is plain data");
        blake3::keyed_hash(blake3::Hash::from(self.0).as_bytes(), &statement).into()
    }
}

/// The bearer token that only lets a caller ask which certificates are revoked.
pub(crate) fn question_of(token_hash: blake3::Hash) -> String {
    let derived = blake3::derive_key("fabric-bench: a question", token_hash.as_bytes());
    format!("question.{}", blake3::Hash::from(derived))
}

/// Whether a `bearer` token is a server's.
pub(crate) fn is_proof(bearer: &str) -> bool {
    bearer.starts_with(PROOF)
}

/// What a server gives in place of the token.
#[derive(Serialize, Deserialize)]
pub(crate) struct Proof {
    /// Its signature of the token's hash, so that a new token also voids every proof that has been seen.
    signature: Option<Endorsement>,
    /// Its own authority and the endorsements of that, for servers whose list lacks it.
    joins: Option<(String, Vec<Endorsement>)>,
    pub key: Option<HandOverKey>,
}

/// The owner of a certificate, which may have been revoked.
#[derive(Clone)]
pub(crate) struct Signer {
    pub serial: Serial,
    /// Whose keys vouch for its authority, if that is not on the list.
    pub endorsers: Option<Vec<Serial>>,
}

impl Proof {
    pub fn parse(bearer: &[u8]) -> Option<Self> {
        serde_json::from_slice(&BASE64.decode(bearer.strip_prefix(PROOF.as_bytes())?).ok()?).ok()
    }

    /// Returns `None` unless the authorities of `own` lead to the certificate that has signed it.
    pub fn signer(&self, own: &ServerFile) -> Option<Signer> {
        let (signature, statement) = (self.signature.as_ref()?, own.statement());
        let (serial, all) = (signature.serial()?, own.clone().authorities().take()?);
        let trusted = BTreeSet::from_iter(certificates_in(&all));
        if signature.verify(&statement, &trusted).is_some() {
            return Some(Signer { serial, endorsers: None });
        }
        let (authority, endorsements) = self.joins.as_ref()?;
        signature.verify(&statement, &[authority.as_str()].into())?;
        let sound = endorsements.iter().take(MAX_SERVERS);
        let sound = sound.filter(|it| it.check(authority, &trusted).is_some());
        let endorsers = Vec::from_iter(sound.filter_map(Endorsement::serial));
        (!endorsers.is_empty()).then_some(Signer { serial, endorsers: Some(endorsers) })
    }
}

impl ServerFile {
    /// The cluster as this server calls it.
    pub fn as_caller(&self) -> ClusterFile {
        ClusterFile { token: self.bearer(None), ..self.cluster.clone() }
    }

    /// Calls the server of this file with its own credentials, which it trusts whatever its list.
    pub(crate) fn client_of_itself(&self) -> Result<ServerClient> {
        let itself = ClusterFile { servers: vec![self.own_addresses().api], ..self.as_caller() };
        Ok(ServerClient::to_each(&itself)?.remove(0))
    }

    /// The token, if the file has that itself and not just its hash.
    pub(crate) fn token(&self) -> Option<&str> {
        self.written_hash().is_none().then_some(&self.cluster.token)
    }

    pub(crate) fn token_hash(&self) -> blake3::Hash {
        self.written_hash().unwrap_or_else(|| HandOverKey::of(self.cluster.token.as_bytes()).hash())
    }

    fn written_hash(&self) -> Option<blake3::Hash> {
        self.cluster.token.strip_prefix(HASHED)?.parse().ok()
    }

    /// This file with another `token`, as a file has it.
    pub(crate) fn with_token(&self, token: &str) -> Self {
        Self {
            cluster: ClusterFile { token: token.to_owned(), ..self.cluster.clone() },
            ..self.clone()
        }
    }

    /// This file with only the token's hash, unless the server has no certificate to call with.
    pub(crate) fn without_token(mut self) -> Self {
        if self.serial().is_some() {
            self.cluster.token = format!("{HASHED}{}", self.token_hash());
        }
        self
    }

    /// What it shows. One whose file has the token shows that, which servers of earlier releases need.
    pub(crate) fn bearer(&self, key: Option<HandOverKey>) -> String {
        self.token().map_or_else(|| self.proof(key), str::to_owned)
    }

    pub(crate) fn proof(&self, key: Option<HandOverKey>) -> String {
        // A server that has the key has joined, and its endorsements would only lengthen its requests.
        let joins = self.joins.clone().filter(|_| key.is_none());
        let joins = joins.and_then(|it| Some((it.authority?, it.endorsements)));
        let proof = Proof { signature: self.sign(&self.statement()), joins, key };
        format!("{PROOF}{}", BASE64.encode(serde_json::to_vec(&proof).expect("it is plain data")))
    }

    fn statement(&self) -> Vec<u8> {
        format!("fabric-bench: a server's call\n{}", self.token_hash()).into()
    }
}

impl ChangeToken {
    /// The request for the server that has `file`, signed with the key in that.
    pub fn for_server(file: &ServerFile, token: &str) -> Self {
        Self { token: token.to_owned(), signature: file.sign(&Self::statement(file, token)) }
    }

    /// Whether the server that has `file`, and refuses the `revoked` certificates, may obey. One without a
    /// certificate has only the token to go by.
    pub fn is_signed_for(&self, file: &ServerFile, revoked: &BTreeSet<Serial>) -> bool {
        let all = file.clone().authorities().take().unwrap_or_default();
        let is_sound = |signature: &Endorsement| {
            signature.serial().is_some_and(|it| !revoked.contains(&it))
                && signature
                    .verify(&Self::statement(file, &self.token), &certificates_in(&all).collect())
                    .is_some()
        };
        file.serial().is_none() || self.signature.as_ref().is_some_and(is_sound)
    }

    fn statement(file: &ServerFile, token: &str) -> Vec<u8> {
        format!("fabric-bench: a new token\n{}\n{token}", file.token_hash()).into()
    }
}

/// Leaves only the token's hash in the server's file at `path`. Returns whether it had the token.
pub(crate) fn take_token_out_of(path: &Path) -> Result<bool> {
    let file = ServerFile::read(path)?;
    let (has_token, without) = (file.token().is_some(), file.without_token());
    if has_token && without.token().is_none() {
        set_token_in(path, &without.cluster.token)?;
    }
    Ok(has_token)
}

/// Sets `token` in a server's file or in `cluster.toml`. The rest of its text stays.
pub(crate) fn set_token_in(path: &Path, token: &str) -> Result<()> {
    let is_it = |line: &&str| line.parse::<toml::Table>().is_ok_and(|it| it.contains_key("token"));
    rewrite(path, |text| {
        let problem = format!("{}: `token` must be on a line of its own", path.display());
        let line = text.lines().find(is_it).ok_or(Kind::Invalid.because(problem))?;
        Ok(text.replace(line, &format!("token = \"{token}\"")))
    })
}
