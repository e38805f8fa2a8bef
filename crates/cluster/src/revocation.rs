//! Revoking the certificates of servers that have been removed.
//!
//! The first servers share an authority, so no authority can be dropped. Each server tells the others the
//! serial number of its certificate, and they refuse that number once the list has removed the server.
//! The servers' files name it too, since a server may come back with a disk from before the removal.

use std::collections::BTreeSet;
use std::path::Path;

use rcgen::{
    CertificateParams, CertificateRevocationListParams, Issuer, KeyIdMethod, RevokedCertParams,
};
use serde::Deserialize;
use toml::Spanned;

use crate::ServerFile;
use crate::certificates::Serial;
use crate::error::{At, Kind, Result};
use crate::rewrite::rewrite;

/// The certificate revocation list in a server's folder. etcd reads it for every new connection.
pub(crate) const LIST: &str = "revoked.crl";

/// Why a new server is refused.
pub(crate) const REVOKED: &str =
    "that is a removed server's certificate; make a new file with `add-server`";

impl ServerFile {
    /// Returns `None` if the server has no certificate of its own.
    pub(crate) fn serial(&self) -> Option<Serial> {
        let for_etcd = self.etcd.client.as_ref().filter(|_| self.runs_etcd());
        Serial::of(&self.tls.as_ref().or(for_etcd)?.certificate)
    }
}

/// Has the server's file at `path` name the `revoked` certificates too, and none that has been `reinstated`.
/// The rest of its text stays.
pub(crate) fn note_in(
    path: &Path,
    revoked: &BTreeSet<Serial>,
    reinstated: &BTreeSet<Serial>,
) -> Result<()> {
    #[derive(Deserialize)]
    struct Place {
        revoked: Option<Spanned<toml::Value>>,
    }
    let file = ServerFile::read(path)?;
    // An operator may have given all servers one certificate.
    let (mut notes, own) = (&file.revoked | revoked, file.serial());
    notes.retain(|it| !reinstated.contains(it) && Some(it) != own.as_ref());
    if notes == file.revoked {
        return Ok(());
    }
    let notes = toml::Value::try_from(notes).expect("they are strings");
    rewrite(path, |text| {
        let place = toml::from_str::<Place>(text)
            .map_err(|it| Kind::Invalid.because(format!("{}: {}", path.display(), it.message())))?;
        Ok(match place.revoked.map(|it| it.span()) {
            Some(span) => format!("{}{notes}{}", &text[..span.start], &text[span.end..]),
            None => format!("revoked = {notes}\n{text}"),
        })
    })
}

/// Writes the [`LIST`] in `dir`. No authority's key is left, and etcd checks no signature, so any key may sign.
pub(crate) fn write_list(dir: &Path, revoked: &BTreeSet<Serial>) -> Result<()> {
    let issuer = CertificateParams::default();
    let entry = |Serial(serial): &Serial| RevokedCertParams {
        serial_number: serial.clone().into(),
        revocation_time: issuer.not_before,
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: issuer.not_before,
        next_update: issuer.not_after,
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.iter().map(entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    let list = rcgen::KeyPair::generate().and_then(|key| list.signed_by(&Issuer::new(issuer, key)));
    let (list, path) = (list.map_err(|error| Kind::Local.because(error))?, dir.join(LIST));
    fabric_durable::write(&path, list.der()).at(&path)
}
