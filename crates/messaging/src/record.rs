//! Reads what a fabric's record says of one host's messages, from the journals on disk.

use std::path::PathBuf;

use crate::journal::{self, Owner};
use crate::{Error, Note};

/// Returns a note for every message that `host` has received or accepted, from whichever of these
/// `copies` of its journal is furthest on. It changes no file.
///
/// A copy that does not exist is skipped. So is one that is damaged, unless no other can be read.
pub fn read_notes(copies: &[PathBuf], fabric_id: u128, host: u32) -> Result<Vec<Note>, Error> {
    let (mut best, mut failure) = (None::<(u64, Vec<Note>)>, None);
    for path in copies.iter().filter(|path| path.exists()) {
        match journal::read(path, Owner::new(fabric_id, host)) {
            Ok((ledger, _)) if best.as_ref().is_some_and(|(mark, _)| *mark >= ledger.mark) => {}
            Ok((ledger, _)) => best = Some((ledger.mark, ledger.notes())),
            Err(error) => failure = Some(error),
        }
    }
    match (best, failure) {
        (Some((_, notes)), _) => Ok(notes),
        (None, Some(error)) => Err(error),
        (None, None) => Ok(Vec::new()),
    }
}
