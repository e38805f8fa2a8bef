//! Reads what a fabric's record says of one host's messages, from the journals on disk.

use std::path::{Path, PathBuf};

use crate::journal::{self, Owner};
use crate::state::DurableState;
use crate::{Error, HistoryEntry, upgraded_lsn};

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
    Ok(latest(copies, fabric_id, host)?.map(|(_, state)| state.history()).unwrap_or_default())
}

/// Returns the copy that [`read_history`] would read. Of several that are equally far on, it is the first.
pub fn latest_copy(
    copies: &[PathBuf],
    fabric_id: u128,
    host: u32,
) -> Result<Option<PathBuf>, Error> {
    Ok(latest(copies, fabric_id, host)?.map(|(path, _)| path.clone()))
}

/// Returns, in the present format, the journal that commit 9a084fb left at `path`. It changes no file.
///
/// That version kept the history elsewhere, as `rows` that each have the LSN from which they are true.
pub fn journal_with_history(
    path: &Path,
    fabric_id: u128,
    host: u32,
    rows: Vec<(u64, HistoryEntry)>,
) -> Result<Vec<u8>, Error> {
    let owner = Owner::new(fabric_id, host);
    let (mut state, _) = journal::read(path, owner)?;
    let reached = state.lsn;
    let true_rows = rows.into_iter().filter(|&(lsn, _)| upgraded_lsn(lsn) <= reached);
    state.prepend_history(true_rows.map(|(_, entry)| entry));
    Ok(journal::encode(owner, &state))
}

fn latest(
    copies: &[PathBuf],
    fabric_id: u128,
    host: u32,
) -> Result<Option<(&PathBuf, DurableState)>, Error> {
    let (mut best, mut failure) = (None::<(_, DurableState)>, None);
    for path in copies.iter().filter(|path| !matches!(path.try_exists(), Ok(false))) {
        match journal::read(path, Owner::new(fabric_id, host)) {
            Ok((state, _)) if best.as_ref().is_some_and(|(_, best)| best.lsn >= state.lsn) => {}
            Ok((state, _)) => best = Some((path, state)),
            Err(Error::Disk { path, problem }) => return Err(Error::Unreadable { path, problem }),
            Err(error) => failure = Some(error),
        }
    }
    match (best, failure) {
        (None, Some(error)) => Err(error),
        (best, _) => Ok(best),
    }
}
