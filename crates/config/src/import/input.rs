//! The files of an import: reading them, and pointing at their mistakes.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};

use super::notes::printable;

/// No configuration file is larger than this.
pub(super) const MAX_BYTES: u64 = 64 << 20;

/// A file to import.
#[derive(Debug, Clone)]
pub struct InputFile {
    /// Its path, which errors quote. It may also say which switch the file is for.
    pub path: PathBuf,
    /// Its text, in UTF-8.
    pub contents: Vec<u8>,
    /// Whether to skip it if it is of no known kind, as befits a file that was only found in a folder.
    pub is_optional: bool,
    /// Whether it is one of the files of NCCL's variables that `config export` writes, in its place.
    pub is_exported_nccl: bool,
}

impl InputFile {
    /// Reads these files, and all those below these folders in the order of their names.
    pub fn read_all(paths: &[PathBuf]) -> Result<Vec<Self>, Error> {
        let mut files = Vec::new();
        for path in paths {
            let is_hidden = |name: &std::ffi::OsStr| name.as_encoded_bytes().starts_with(b".");
            let entries = walkdir::WalkDir::new(path).follow_links(true).sort_by_file_name();
            for entry in
                entries.into_iter().filter_entry(|it| it.depth() == 0 || !is_hidden(it.file_name()))
            {
                let entry = entry.map_err(|error| {
                    let path = error.path().unwrap_or(path).to_owned();
                    unreadable(
                        &path,
                        &error.into_io_error().unwrap_or(io::Error::other("it links to itself")),
                    )
                })?;
                let is_named = entry.depth() == 0;
                if entry.file_type().is_file() || (is_named && !entry.file_type().is_dir()) {
                    let is_optional = !is_named || is_part_of_export(path)?;
                    files.push(Self::read(entry.into_path(), is_optional)?);
                }
            }
        }
        Ok(files)
    }

    fn read(path: PathBuf, is_optional: bool) -> Result<Self, Error> {
        let contents = match fabric_opener::read_text(&path, MAX_BYTES) {
            // A folder may well hold a large log or a damaged archive.
            Err(error) if is_optional && !error.is_failed_read => String::new(),
            read => read.map_err(|error| {
                Error::at(
                    &path,
                    error.line(),
                    format!("cannot read it: {}", error.problem),
                    error.remedy,
                )
            })?,
        };
        let is_exported_nccl = is_nccl_file_of_export(&path)?;
        Ok(Self { path, contents: contents.into_bytes(), is_optional, is_exported_nccl })
    }
}

/// Returns whether `config export` wrote the folder of `path`. It adds files that are only for people, and
/// a shell's `*` names those too.
fn is_part_of_export(path: &Path) -> Result<bool, Error> {
    for folder in path.ancestors().skip(1).take(2) {
        if is_export(folder)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether `path` is one of the files of NCCL's variables that `config export` writes, in its place.
fn is_nccl_file_of_export(path: &Path) -> Result<bool, Error> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let has_name = name == "nccl.env" || name == "nccl.conf" || name.starts_with("nccl-priority-");
    path.parent().filter(|_| has_name).map_or(Ok(false), is_export)
}

/// Returns whether `config export` wrote `folder`. That changes the scenario, so it is never guessed.
fn is_export(folder: &Path) -> Result<bool, Error> {
    for path in ["notes.md", "rounded.toml"].map(|name| folder.join(name)) {
        if !path.try_exists().map_err(|error| unreadable(&path, &error))? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn unreadable(path: &Path, error: &io::Error) -> Error {
    Error::at(path, None, format!("cannot read it: {error}"), "check the path")
}

/// A mistake in the files. It prints as `path:LINE: problem; remedy`.
#[derive(Debug, Clone)]
pub struct Error {
    /// The file and the line, unless the files are wrong only together.
    place: Option<String>,
    pub(super) problem: String,
    remedy: String,
}

impl Error {
    pub(super) fn at(path: &Path, line: Option<usize>, problem: String, remedy: &str) -> Self {
        let line = line.map(|line| format!(":{line}")).unwrap_or_default();
        Self {
            place: Some(format!("{}{line}", path.display())),
            problem,
            remedy: remedy.to_owned(),
        }
    }

    pub(super) fn of_all(problem: impl Into<String>, remedy: &str) -> Self {
        Self { place: None, problem: problem.into(), remedy: remedy.to_owned() }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = self.place.as_ref().map(|place| format!("{place}: ")).unwrap_or_default();
        f.write_str(&printable(&format!("{place}{}; {}", self.problem, self.remedy)))
    }
}

impl std::error::Error for Error {}

/// What a file holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// Some or all tables of a `config_db.json`, or a JSON patch to one.
    Sonic,
    /// A `pg_profile_lookup.ini`.
    Lookup,
    Dot,
    /// A list of cables or of switches, in CSV.
    List,
    /// Any mixture of the output of `mlxconfig query`, `mlxconfig` and `mlnx_qos` commands, and NCCL's
    /// variables.
    Host,
}

/// A file of a known kind.
#[derive(Debug)]
pub(super) struct Source {
    pub path: PathBuf,
    pub text: String,
    pub kind: Kind,
    /// As [`InputFile::is_exported_nccl`].
    pub is_exported_nccl: bool,
}

impl Source {
    pub fn error(&self, line: usize, problem: impl Into<String>, remedy: &str) -> Error {
        Error::at(&self.path, Some(line), problem.into(), remedy)
    }

    /// Returns a `value` of this `line` for a note. If a shell would have expanded it or removed escapes, its place follows.
    pub fn quote(&self, value: &str, line: usize) -> String {
        match value.contains(['$', '`', '\\']) {
            true => format!("{value:.40} ({}:{line})", self.path.display()),
            false => format!("{value:.40}"),
        }
    }

    /// Returns the line of the last of these `pieces`, each of which is sought after the one before. The
    /// parsers of JSON and DOT keep no positions, so a mistake that is found later is located in this way.
    pub fn line_of(&self, pieces: &[&str]) -> usize {
        let mut offset = 0;
        for piece in pieces {
            offset += self.text[offset..].find(piece).unwrap_or(0);
        }
        1 + self.text[..offset].matches('\n').count()
    }
}

/// Iterates over the lines that are neither blank nor comments, with their numbers.
pub(super) fn lines_of(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let lines = (1..).zip(text.lines().map(str::trim));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
}
