//! The files of an import: finding them, telling their kinds apart, and pointing at their mistakes.

use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::notes::{Notes, some_of};
use super::{dot, env_lists, lists, nccl, nic, sonic};

/// No configuration file is larger than this.
const MAX_BYTES: u64 = 64 << 20;

const KINDS: &str = "give SONiC's JSON or pg_profile_lookup.ini, a topology.dot, the output of `mlxconfig \
    query`, mlxconfig or mlnx_qos commands, NCCL's variables, or the lists that `config export` writes";

/// A file to import.
#[derive(Debug, Clone)]
pub struct InputFile {
    /// Its path, which errors quote. It may also say which switch the file is for.
    pub path: PathBuf,
    /// What it holds.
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
        let mut contents = Vec::new();
        File::open(&path)
            .and_then(|file| file.take(MAX_BYTES + 1).read_to_end(&mut contents))
            .map_err(|error| unreadable(&path, &error))?;
        let is_exported_nccl = is_nccl_file_of_export(&path)?;
        Ok(Self { path, contents, is_optional, is_exported_nccl })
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
    let has_name = name == "nccl.env" || name.starts_with("nccl-priority-");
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
    fn at(path: &Path, line: Option<usize>, problem: String, remedy: &str) -> Self {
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

/// Returns `text` without the characters that could end a comment or steer a terminal.
pub(super) fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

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

/// Returns the files that are of a known kind. Any other is an error, unless it is optional.
pub(super) fn recognise(files: &[InputFile], notes: &mut Notes) -> Result<Vec<Source>, Error> {
    let (mut sources, mut skipped, mut nvue) = (Vec::new(), Vec::new(), Vec::new());
    for &InputFile { ref path, ref contents, is_optional, is_exported_nccl } in files {
        let text = String::from_utf8_lossy(contents).trim_start_matches('\u{feff}').to_owned();
        let is_plausible = contents.len() as u64 <= MAX_BYTES && !contents.contains(&0);
        let has_nvue = lines_of(&text).any(|(_, line)| calls_nvue(line));
        nvue.extend(has_nvue.then(|| path.display()));
        if let Some(kind) = kind_of(&text).filter(|_| is_plausible) {
            sources.push(Source { path: path.clone(), text, kind, is_exported_nccl });
        } else if !has_nvue && is_optional {
            skipped.push(path.display());
        } else if !has_nvue {
            let problem = "this is no kind of configuration that can be imported";
            return Err(Error::at(path, Some(1), problem.to_owned(), KINDS));
        }
    }
    if sources.is_empty() {
        let problem = match files {
            [] => "there are no files to import".to_owned(),
            _ => format!(
                "nothing can be imported from {}",
                some_of(files.iter().map(|it| it.path.display()))
            ),
        };
        return Err(Error::of_all(problem, KINDS));
    }
    if !nvue.is_empty() {
        notes.left_out(format!("NVUE commands cannot be imported: {}.", some_of(nvue)));
    }
    if !skipped.is_empty() {
        notes.left_out(format!(
            "These files are of no kind that can be imported: {}.",
            some_of(skipped)
        ));
    }
    Ok(sources)
}

/// Returns whether `line` has an `nv set` command, perhaps after `sudo` or `ssh`.
fn calls_nvue(line: &str) -> bool {
    let starts_word =
        |before: &str| before.is_empty() || before.ends_with([' ', '\t', ';', '"', '\'']);
    line.match_indices("nv set ").any(|(at, _)| starts_word(&line[..at]))
}

fn kind_of(text: &str) -> Option<Kind> {
    type Test = fn(&str) -> bool;
    let tests: [(Kind, Test); 7] = [
        (Kind::Host, |text| !env_lists::variables(text).is_empty()),
        (Kind::Sonic, sonic::recognises),
        (Kind::Dot, dot::recognises),
        (Kind::List, lists::recognises),
        (Kind::Lookup, sonic::recognises_lookup),
        (Kind::Host, nic::recognises),
        (Kind::Host, nccl::recognises),
    ];
    tests.into_iter().find(|(_, recognises)| recognises(text)).map(|(kind, _)| kind)
}
