//! Shows that a new server's authority was made by somebody who has a server's file, and not just the token.
//!
//! Each authority's key is thrown away, so `add-server` signs the new authority with the servers' own keys.

use std::collections::BTreeSet;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use serde::{Deserialize, Serialize};
use serde_with::base64::Base64;
use serde_with::serde_as;
use webpki::{ALL_VERIFICATION_ALGS, EndEntityCert, KeyUsage, anchor_from_trusted_cert};

use crate::ServerFile;
use crate::config::cryptography;
use crate::members::Members;
use crate::revocation::Serial;

/// Why a new server is refused.
pub(crate) const UNSIGNED: &str = "no server's key has signed the new server's authority, or only \
    that of a removed one. Remove the new server, and make a new file with this version's `add-server`";

/// A signature by a server's key.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Endorsement {
    /// The certificate of the server that has signed, as PEM.
    signer: String,
    #[serde_as(as = "Base64")]
    signature: Vec<u8>,
}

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

impl Endorsement {
    pub fn serial(&self) -> Option<Serial> {
        Serial::of(&self.signer)
    }

    pub fn check(&self, authority: &str, trusted: &BTreeSet<&str>) -> Option<()> {
        self.verify(&statement(authority), trusted)
    }

    /// Returns `None` unless this signs `statement`, by a certificate of one of the `trusted` authorities.
    pub fn verify(&self, statement: &[u8], trusted: &BTreeSet<&str>) -> Option<()> {
        let parse = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).ok();
        let (signer, roots) =
            (parse(&self.signer)?, Vec::from_iter(trusted.iter().filter_map(|it| parse(it))));
        let roots = Vec::from_iter(roots.iter().filter_map(|it| anchor_from_trusted_cert(it).ok()));
        let signer = EndEntityCert::try_from(&signer).ok()?;
        ALL_VERIFICATION_ALGS
            .iter()
            .find(|&&it| signer.verify_signature(it, statement, &self.signature).is_ok())?;
        let (now, usage) = (UnixTime::now(), KeyUsage::client_auth());
        signer
            .verify_for_usage(ALL_VERIFICATION_ALGS, &roots, &[], now, usage, None, None)
            .ok()
            .map(drop)
    }
}

/// Cuts PEM text into its certificates, and leaves none of the text out.
pub(crate) fn certificates_in(pem: &str) -> impl Iterator<Item = &str> {
    pem.split_inclusive("-----END CERTIFICATE-----").map(str::trim).filter(|it| !it.is_empty())
}

fn statement(authority: &str) -> Vec<u8> {
    format!("fabric-bench: a new server's authority\n{}", authority.trim()).into()
}
