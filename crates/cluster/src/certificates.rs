//! The serial numbers of servers' certificates, and signatures by their keys.

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use serde_with::base64::Base64;
use serde_with::serde_as;
use std::collections::BTreeSet;
use webpki::{ALL_VERIFICATION_ALGS, EndEntityCert, KeyUsage, anchor_from_trusted_cert};

/// A certificate's serial number, which is a hash of its key.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Serial(#[serde_as(as = "Base64")] pub Vec<u8>);

impl Serial {
    pub fn of(pem: &str) -> Option<Self> {
        Self::of_der(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
    }

    pub fn of_der(der: &[u8]) -> Option<Self> {
        let certificate = CertificateDer::from(der);
        Some(Self(webpki::EndEntityCert::try_from(&certificate).ok()?.serial().into()))
    }
}

/// A signature by a server's key.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Endorsement {
    /// The certificate of the server that has signed, as PEM.
    pub signer: String,
    #[serde_as(as = "Base64")]
    pub signature: Vec<u8>,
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

pub(crate) fn statement(authority: &str) -> Vec<u8> {
    format!("fabric-bench: a new server's authority\n{}", authority.trim()).into()
}
