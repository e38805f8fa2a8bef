//! The readers of files that the fuzzer cannot reach from outside.

use std::path::Path;

pub fn unpack_bundle(bundle: &Path, dir: &Path) -> Result<(), crate::Error> {
    crate::bundle::unpack(bundle, dir)
}

/// The term and index at which the etcd log in `dir` ends.
pub fn log_end(dir: &Path) -> std::io::Result<Option<(u64, u64)>> {
    Ok(crate::etcd::log_end(dir)?.map(|end| (end.term, end.index)))
}

/// All that a server makes of its settings before it listens.
pub fn prepare_server(file: crate::ServerFile, dir: &Path) -> Result<(), crate::Error> {
    crate::server::Server::new(file, dir).map(drop)
}
