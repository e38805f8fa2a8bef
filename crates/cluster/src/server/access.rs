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
use crate::credentials::{HandOverKey, Proof, Signer};
use crate::error::{Kind, Result};
use crate::members::Change;
use crate::revocation::REVOKED;
use crate::{Hash, ServerFile, endorsement};

/// Each server has two proofs for each of its starts, but whoever has a key can make any number.
const MAX_PROOFS_KEPT: usize = 256;

/// What a caller may do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Access {
    /// It has the token, or a certificate that counts.
    All,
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
    has_key: bool,
}

impl CheckedProofs {
    /// What a `bearer` token opens at the server that has this `file`, if it is a server's proof.
    /// `revoked` is told whether the caller has shown the [`HandOverKey`].
    pub fn access(
        &self,
        bearer: &[u8],
        file: &ServerFile,
        revoked: impl FnOnce(bool) -> BTreeSet<Serial>,
    ) -> Option<Access> {
        let checked = self.check(bearer, file)?;
        let revoked = revoked(checked.has_key);
        let counts = |serial: &Serial| !revoked.contains(serial);
        Some(match &checked.signer {
            Some(Signer { serial, endorsers: None }) if counts(serial) => Access::All,
            _ if checked.has_key => Access::HandOver,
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
        let has_key = proof.key.is_some_and(|it| it.hash() == file.token_hash());
        let checked = Arc::new(Checked { signer: proof.signer(file), has_key });
        (has_key || checked.signer.is_some()).then_some(())?;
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
        if self.note_hand_over_key(HandOverKey::of(bearer)) {
            return Some(Access::All);
        }
        let list = self.list();
        list.proofs.access(bearer, &list.file, |has_key| self.refused(has_key))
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
        // The caller may be right, and this server's list may be old.
        _ => return Err(Kind::Unavailable.because("the calling server is not on this one's list")),
    };
    Ok(next.run(request).await)
}
