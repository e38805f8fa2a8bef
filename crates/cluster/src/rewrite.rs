//! Editing a server's or a cluster's file in place.

use crate::error::{At, Result};
use fabric_durable::AtomicFile;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;
use std::sync::Mutex;

/// Replaces the text of the file at `path`, whose owner and permissions stay.
pub(crate) fn rewrite(path: &Path, edit: impl FnOnce(&str) -> Result<String>) -> Result<()> {
    // A server has two tasks that edit its file.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().expect("nothing panics while it is locked");
    let real = path.canonicalize().at(path)?;
    let text = edit(&std::fs::read_to_string(&real).at(path)?)?;
    let write = || {
        let (before, staged) =
            (real.metadata()?, AtomicFile::private(&real)?.with(text.as_bytes())?);
        fchown(staged.file(), Some(before.uid()), Some(before.gid()))?;
        staged.file().set_permissions(before.permissions())?;
        staged.commit()
    };
    write().at(path)
}
