//! The readers of files that the fuzzer cannot reach from outside.

use std::path::Path;

pub fn unpack_bundle(bundle: &Path, dir: &Path) -> Result<(), crate::Error> {
    crate::bundle::unpack(bundle, dir).map(drop)
}

/// All that a server makes of its settings before it listens.
pub fn prepare_server(file: crate::ServerFile, dir: &Path) -> Result<(), crate::Error> {
    let Some(members) = file.founders() else { return Ok(()) };
    crate::server::Server::new(
        file,
        &dir.join("server.toml"),
        members,
        dir,
        crate::server::Disk::Unverified,
    )
    .map(drop)
}
