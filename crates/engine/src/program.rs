//! How the running command can be started again.
//!
//! That is normally its own executable. In the Python package the command is a script which loads a
//! shared library, and the executable is Python's.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

static SCRIPT: OnceLock<(PathBuf, Vec<OsString>)> = OnceLock::new();

/// Notes that the command was started as the script at this absolute `path`, with these `arguments`.
pub fn set_script(path: PathBuf, arguments: Vec<OsString>) {
    _ = SCRIPT.set((path, arguments));
}

/// Returns the script that started the command, if one did.
pub fn script() -> Option<&'static Path> {
    SCRIPT.get().map(|(path, _)| path.as_path())
}

/// Returns the file that starts the command.
pub fn path() -> io::Result<PathBuf> {
    script().map_or_else(std::env::current_exe, |path| Ok(path.to_owned()))
}

/// Returns the command's arguments, without its name.
pub fn arguments() -> Vec<OsString> {
    SCRIPT.get().map_or_else(|| std::env::args_os().skip(1).collect(), |(_, given)| given.clone())
}
