//! Editing a server's or a cluster's file in place.

use crate::error::{At, Result};
use fabric_durable::AtomicFile;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;
use std::sync::Mutex;

/// Whether [`rewrite`] could replace the file at `path`.
pub(crate) fn can_rewrite(path: &Path) -> bool {
    path.canonicalize().and_then(|real| stage(&real, "")).is_ok()
}

/// Replaces the text of the file at `path`, whose owner and permissions stay.
pub(crate) fn rewrite(path: &Path, edit: impl FnOnce(&str) -> Result<String>) -> Result<()> {
    // A server has two tasks that edit its file.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().expect("nothing panics while it is locked");
    let real = path.canonicalize().at(path)?;
    let text = edit(&std::fs::read_to_string(&real).at(path)?)?;
    stage(&real, &text).and_then(AtomicFile::commit).at(path)
}

fn stage(real: &Path, text: &str) -> std::io::Result<AtomicFile> {
    let (before, staged) = (real.metadata()?, AtomicFile::private(real)?.with(text.as_bytes())?);
    fchown(staged.file(), Some(before.uid()), Some(before.gid()))?;
    staged.file().set_permissions(before.permissions())?;
    Ok(staged)
}
