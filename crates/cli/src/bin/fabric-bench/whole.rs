//! Files that a full disk leaves whole or not at all.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use crate::exit::Failure;

pub fn write(path: &Path, contents: &[u8]) -> Result<(), Failure> {
    write_with(path, |mut file| {
        file.write_all(contents).map_err(|error| Failure::cannot_write(path, &error))
    })
}

/// The file gets its name only if `fill` succeeds.
pub fn write_with(
    path: &Path,
    fill: impl FnOnce(&File) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let refuse = |error| Failure::cannot_write(path, &error);
    // Renaming would put a plain file in the place of a device such as /dev/stdout.
    if path.symlink_metadata().is_ok_and(|present| !present.is_file()) {
        return Err(refuse(io::Error::other("it is not a plain file")));
    }
    let folder = path.parent().unwrap_or(Path::new("."));
    let staged = tempfile::Builder::new().make_in(folder, |path| File::create_new(path));
    let staged = staged.map_err(refuse)?;
    fill(staged.as_file())?;
    staged.persist(path).map(drop).map_err(|failure| refuse(failure.error))
}
