//! Certificates and their keys, and the settings of the two ends that use them.

use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

/// Why a certificate or a key cannot be made or used.
pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// A certificate and its key, as PEM.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyPair {
    /// The certificate.
    pub certificate: String,
    /// Its private key.
    pub key: String,
}

impl KeyPair {
    /// A certificate that nobody vouches for, and the SHA-256 by which a browser shows it.
    pub fn self_signed(host: &str) -> Result<(Self, String), Error> {
        // A handshake with the library's default, P-384, costs several times as much.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let made = rcgen::CertificateParams::new([host.to_owned()])?.self_signed(&key)?;
        let fingerprint = hex::encode(ring::digest::digest(&ring::digest::SHA256, made.der()));
        Ok((Self { certificate: made.pem(), key: key.serialize_pem() }, fingerprint))
    }

    /// The certificate as DER.
    pub fn certificate_der(&self) -> Result<Vec<u8>, Error> {
        Ok(CertificateDer::from_pem_slice(self.certificate.as_bytes())?.to_vec())
    }

    /// For a listener that shows this certificate, and asks its callers for none.
    pub fn for_server(&self) -> Result<ServerConfig, Error> {
        let chain = CertificateDer::pem_slice_iter(self.certificate.as_bytes());
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())?;
        let config = ServerConfig::builder_with_provider(cryptography().into());
        let config = config.with_safe_default_protocol_versions()?.with_no_client_auth();
        Ok(config.with_single_cert(chain.collect::<Result<_, _>>()?, key)?)
    }

    /// As [`Self::for_server`], but it sends no tickets for resuming a session. A caller that only writes
    /// would never read them. Closing a socket with something unread resets it, and that could lose the
    /// caller's last words.
    pub fn for_server_without_tickets(&self) -> Result<ServerConfig, Error> {
        let mut config = self.for_server()?;
        config.send_tls13_tickets = 0;
        Ok(config)
    }
}

/// For a caller that trusts this `certificate`, which is DER, and no other.
pub fn trusting_only(certificate: &[u8]) -> Result<ClientConfig, Error> {
    let mut trusted = RootCertStore::empty();
    trusted.add(certificate.into())?;
    let config = ClientConfig::builder_with_provider(cryptography().into());
    let config = config.with_safe_default_protocol_versions()?;
    Ok(config.with_root_certificates(trusted).with_no_client_auth())
}

/// The ciphers and signatures that every connection uses.
pub fn cryptography() -> CryptoProvider {
    #[expect(deprecated, reason = "the other provider needs more than a C compiler to build")]
    rustls::crypto::ring::default_provider()
}
