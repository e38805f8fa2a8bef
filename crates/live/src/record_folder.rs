//! Puts a fabric's record in the place of the earlier one, and of nothing else.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fabric_durable::{OutputError, Outputs, STAGING_PREFIX};

use crate::folder::{Folder, RECORD};

const OWNER: &str = "live down";
/// The owner of the page and the verdict that `report` makes of a record, which go with that record.
const OWNER_OF_REPORTS: &str = "report";

/// Where a record goes that an earlier build has written, if a new one may not take its place.
const EARLIER_RECORD: &str = "record-before-upgrade";

/// Has `write` make a run folder at the path that it is given, and makes that the fabric's record.
/// It fails with an [`OutputError`] if the earlier record has a file of a user's, or a changed one.
pub(crate) fn replace(folder: &Folder, write: impl FnOnce(&Path) -> Result<()>) -> Result<PathBuf> {
    let dir = folder.path(RECORD);
    check(&dir)?;
    let cannot_write = || format!("cannot write {}", dir.display());
    let staging = tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(folder.root());
    let staging = staging.with_context(cannot_write)?;
    let (new, earlier) = (staging.path().join(RECORD), staging.path().join("earlier"));
    write(&new)?;
    Outputs::new(&new, OWNER).adopt_all()?;

    // Writing may take long, and a user may have put something there meanwhile.
    check(&dir)?;
    match fs::rename(&dir, earlier) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        moved => moved.with_context(cannot_write)?,
    }
    fabric_durable::rename(&new, &dir).with_context(cannot_write)?;
    Ok(dir)
}

/// Moves the record to a name that is free.
pub(crate) fn set_aside(folder: &Folder) -> Result<()> {
    // The earlier build may have written another since an upgrade that was cut short.
    let numbered = (2..u32::MAX).map(|number| format!("{EARLIER_RECORD}-{number}"));
    let names = [EARLIER_RECORD.to_owned()].into_iter().chain(numbered);
    let free = names.map(|name| folder.path(&name)).find(|path| !path.exists());
    let (record, aside) =
        (folder.path(RECORD), free.context("no name is free for the earlier record")?);
    fabric_durable::rename(&record, &aside)
        .with_context(|| format!("cannot move {}", record.display()))
}

/// Fails as [`crate::gather()`] would, if the earlier record has a file of a user's, or a changed one.
pub fn check_record(folder: &Folder) -> Result<(), OutputError> {
    check(&folder.path(RECORD))
}

fn check(dir: &Path) -> Result<(), OutputError> {
    if dir.symlink_metadata().is_ok_and(|it| !it.is_dir()) {
        return Err(OutputError::Refused(dir.to_owned(), "is not a plain folder".into()));
    }
    let (record, reports) =
        (Outputs::new(dir, OWNER), Outputs::new(dir, OWNER_OF_REPORTS).written()?);
    record.check(&Vec::from_iter(record.names()?.into_iter().filter(|it| !reports.contains(it))))
}
