//! Who is calling, and what that opens.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;

use super::membership::{GetUpheldList, MergeRecords, OfferFiles, OfferRecords};
use super::routes::with_body_read;
use super::upgrade::GetStoreVersion;
use super::{Server, lock};
use crate::api::{
    Call, ChangeMembers, FILES, GetPeerStatus, HEALTH, HandCertificates, ShareMembers,
};
use crate::certificates::Serial;
use crate::credentials::{HandOverKey, Proof, Signer, question_of};
use crate::error::{Kind, Result};
use crate::members::Change;
use crate::revocation::REVOKED;
use crate::vetting::{ListRevoked, Revoked};
use crate::{Hash, ServerFile, endorsement};

/// Each server has two proofs for each of its starts, but whoever has a key can make any number.
const MAX_PROOFS_KEPT: usize = 256;
/// Starts the paths of the calls between servers, which do without a quorum.
const BETWEEN_SERVERS: &str = "/api/peer/";

/// What a caller may do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Access {
    /// It has a certificate that counts, or the token while this server can tell that it is the latest.
    All,
    /// It has a token that may have been changed since, for this server is not in touch with most others. It may
    /// make the calls of users and workers, which all need a quorum, and none of those between servers.
    User,
    /// It is about to send the token, and may ask which certificates are revoked.
    Question,
    /// It has the [`HandOverKey`]. It may tell its list of servers, and offer records and files.
    HandOver,
    /// It is a new server, and may ask to be added.
    Join,
    /// Its certificate does not count, for this reason. It may read the list, to learn that it must end.
    List(&'static str),
}

/// The signers of the proofs that have been checked against one list's authorities.
#[derive(Default)]
pub(super) struct CheckedProofs(Mutex<HashMap<Hash, Arc<Checked>>>);

struct Checked {
    signer: Option<Signer>,
    key: Option<HandOverKey>,
}

impl CheckedProofs {
    /// What a `bearer` token opens at the server that has this `file`, if it is a server's proof.
    /// `revoked` is given the [`HandOverKey`], if the caller has shown that.
    pub fn access(
        &self,
        bearer: &[u8],
        file: &ServerFile,
        revoked: impl FnOnce(Option<HandOverKey>) -> BTreeSet<Serial>,
    ) -> Option<Access> {
        let checked = self.check(bearer, file)?;
        let revoked = revoked(checked.key);
        let counts = |serial: &Serial| !revoked.contains(serial);
        Some(match &checked.signer {
            Some(Signer { serial, endorsers: None }) if counts(serial) => Access::All,
            _ if checked.key.is_some() => Access::HandOver,
            Some(Signer { serial, endorsers: Some(endorsers) }) if counts(serial) => {
                match endorsers.iter().any(counts) {
                    true => Access::Join,
                    false => Access::List(endorsement::UNSIGNED),
                }
            }
            _ => Access::List(REVOKED),
        })
    }

    fn check(&self, bearer: &[u8], file: &ServerFile) -> Option<Arc<Checked>> {
        let name = Hash::of(bearer);
        if let Some(checked) = lock(&self.0).get(&name) {
            return Some(checked.clone());
        }
        let proof = Proof::parse(bearer)?;
        let key = proof.key.filter(|it| it.hash() == file.token_hash());
        let checked = Arc::new(Checked { signer: proof.signer(file), key });
        (key.is_some() || checked.signer.is_some()).then_some(())?;
        let mut kept = lock(&self.0);
        if kept.len() >= MAX_PROOFS_KEPT {
            kept.clear();
        }
        Some(kept.entry(name).or_insert(checked).clone())
    }
}

impl Server {
    /// Returns `None` for a stranger.
    pub(super) fn access_of(&self, bearer: &[u8]) -> Option<Access> {
        let list = self.list();
        if self.note_hand_over_key(HandOverKey::of(bearer)) {
            // Where the files have the token itself, the servers call each other with that.
            let is_open =
                list.file.token().is_some() || self.replica().check(self.uptime()).is_ok();
            return Some(if is_open { Access::All } else { Access::User });
        }
        let revoked =
            |key: Option<_>| self.refused(key.is_some_and(|it| self.note_hand_over_key(it)));
        let is_question =
            || blake3::hash(bearer) == blake3::hash(question_of(list.file.token_hash()).as_bytes());
        list.proofs
            .access(bearer, &list.file, revoked)
            .or_else(|| is_question().then_some(Access::Question))
    }

    pub(super) async fn list_revoked(
        self: Arc<Self>,
        ListRevoked { nonce }: ListRevoked,
    ) -> Result<Revoked> {
        let proof =
            self.hand_over_key().zip(self.file.serial()).map(|(key, own)| key.answer(nonce, &own));
        let serials = self.refused(false);
        let trouble = self.check_health().err().map(|error| error.message);
        Ok(Revoked {
            serials,
            proof,
            trouble,
            is_caught_up: self.replica().standing().is_caught_up,
        })
    }
}

/// Refuses every request that its caller's [`Access`] does not open.
pub(super) async fn restrict(
    Extension(access): Extension<Access>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let path = request.uri().path();
    let is_upload = request.method() == Method::PUT && path.starts_with(FILES);
    let request = match (access, path) {
        (_, ListRevoked::PATH) => request,
        (Access::Question, _) => return Err(Kind::Unauthorized.because("that is not the token")),
        (Access::User, _) if !path.starts_with(BETWEEN_SERVERS) => request,
        (Access::All, _) | (_, HEALTH | GetPeerStatus::PATH | GetStoreVersion::PATH) => request,
        (
            Access::HandOver,
            ShareMembers::PATH
            | GetUpheldList::PATH
            | HandCertificates::PATH
            | OfferRecords::PATH
            | MergeRecords::PATH
            | OfferFiles::PATH,
        ) => request,
        (Access::HandOver, _) if is_upload => request,
        (_, ShareMembers::PATH) => {
            let question = serde_json::to_vec(&ShareMembers { known: None });
            let (request, _) = with_body_read(request).await?;
            request.map(|_| Body::from(question.expect("it is plain data")))
        }
        (Access::Join, ChangeMembers::PATH) => {
            let (request, body) = with_body_read(request).await?;
            let Ok(ChangeMembers(Change::Add { .. })) = serde_json::from_slice(&body) else {
                return Err(Kind::Invalid.because("a new server may only ask to be added"));
            };
            request
        }
        (Access::List(why), ChangeMembers::PATH) => return Err(Kind::Invalid.because(why)),
        (Access::User, _) => {
            return Err(
                Kind::Unavailable.because("it answers only other servers until it has caught up")
            );
        }
        // The caller may be right, and this server's list may be old.
        _ => return Err(Kind::Unavailable.because("the calling server is not on this one's list")),
    };
    Ok(next.run(request).await)
}
