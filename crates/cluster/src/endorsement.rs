//! Shows that a new server's authority was made by somebody who has a server's file, and not just the token.
//!
//! Each authority's key is thrown away, so `add-server` signs the new authority with the servers' own keys.

use std::collections::BTreeSet;

use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;

use crate::ServerFile;
use crate::certificates::{Endorsement, certificates_in, statement};
use crate::config::cryptography;
use crate::members::Members;

/// Why a new server is refused.
pub(crate) const UNSIGNED: &str = "no server's key has signed the new server's authority, or only \
    that of a removed one. Remove the new server, and make a new file with this version's `add-server`";

impl ServerFile {
    /// Returns `None` if the file has no key that can sign.
    pub(crate) fn endorse(&self, authority: &str) -> Option<Endorsement> {
        self.sign(&statement(authority))
    }

    pub(crate) fn sign(&self, statement: &[u8]) -> Option<Endorsement> {
        let (pair, provider) = (self.tls.as_ref().or(self.etcd.client.as_ref())?, cryptography());
        let key = PrivateKeyDer::from_pem_slice(pair.key.as_bytes()).ok()?;
        let schemes = provider.signature_verification_algorithms.supported_schemes();
        let signer = provider.key_provider.load_private_key(key).ok()?.choose_scheme(&schemes)?;
        let signature = signer.sign(statement).ok()?;
        Some(Endorsement { signer: pair.certificate.clone(), signature })
    }

    /// Whether this file names each authority of `members`, or one from which endorsements lead to it.
    pub(crate) fn can_vouch_for(&self, members: &Members) -> bool {
        self.first_unvouched(members).is_none()
    }

    /// Returns `members` with the endorsements that this file needs to vouch for them, if its key can give those.
    pub(crate) fn endorse_all(&self, mut members: Members) -> Option<Members> {
        while let Some(authority) = self.first_unvouched(&members).map(str::to_owned) {
            members.endorsements.push(self.endorse(&authority)?);
            if self.first_unvouched(&members) == Some(&authority) {
                return None;
            }
        }
        Some(members)
    }

    fn first_unvouched<'a>(&self, members: &'a Members) -> Option<&'a str> {
        let own = self.clone().authorities().take();
        let named = self.added.iter().map(|it| &it.authority).chain([&own]).flatten();
        let mut trusted = BTreeSet::from_iter(named.flat_map(|it| certificates_in(it)));
        members.authorities.iter().flat_map(|it| certificates_in(it)).find(|&authority| {
            let is_sound = |it: &Endorsement| it.check(authority, &trusted).is_some();
            let is_endorsed =
                trusted.contains(authority) || members.endorsements.iter().any(is_sound);
            trusted.insert(authority);
            !is_endorsed
        })
    }
}
