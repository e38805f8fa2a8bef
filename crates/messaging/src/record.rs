//! Reads what a fabric's record says of one host's messages, from the journals on disk.

use std::path::PathBuf;

use crate::journal::{self, Owner};
use crate::{Error, HistoryEntry};

/// Returns an entry for every message that `host` has received or accepted, from whichever of these
/// `copies` of its journal is furthest on. It changes no file.
///
/// A copy that does not exist is skipped. So is one that is damaged, unless no other can be read.
/// One that the system fails to read is an error, because it may be the latest.
pub fn read_history(
    copies: &[PathBuf],
    fabric_id: u128,
    host: u32,
) -> Result<Vec<HistoryEntry>, Error> {
    let (mut best, mut failure) = (None::<(u64, Vec<HistoryEntry>)>, None);
    for path in copies.iter().filter(|path| !matches!(path.try_exists(), Ok(false))) {
        match journal::read(path, Owner::new(fabric_id, host)) {
            Ok((state, _)) if best.as_ref().is_some_and(|(lsn, _)| *lsn >= state.lsn) => {}
            Ok((state, _)) => best = Some((state.lsn, state.history())),
            Err(Error::Disk { path, problem }) => return Err(Error::Unreadable { path, problem }),
            Err(error) => failure = Some(error),
        }
    }
    match (best, failure) {
        (Some((_, history)), _) => Ok(history),
        (None, Some(error)) => Err(error),
        (None, None) => Ok(Vec::new()),
    }
}
