//! Where results go unless the user says, and finding runs again.

use std::path::{Path, PathBuf};

use fabric_records::Run;

use crate::exit::Failure;

/// The run in `dir`. A folder of runs is refused with the name of one.
pub fn one_run(dir: &Path) -> Result<Run, Failure> {
    Run::open(dir).map_err(|error| match Run::find(dir).as_deref() {
        Ok([first, ..]) => {
            Failure::bad_input(format!("{error}; name one run, such as {}", first.dir.display()))
        }
        _ => Failure::bad_input(error),
    })
}

/// Makes `results/<name>-<n>`, with a higher n than any other has, so that it is the [`latest_folder`].
pub fn fresh_folder(name: &str) -> Result<PathBuf, Failure> {
    let refuse = |error| {
        let problem = format!("cannot write to results/: {error}; use --out");
        Failure::bad_input_or_full_disk(problem, Some(&error))
    };
    fabric_durable::create_dir_all(Path::new("results")).map_err(refuse)?;
    let mut number = last_number(name).unwrap_or(0) + 1;
    loop {
        let dir = PathBuf::from(format!("results/{name}-{number}"));
        match std::fs::create_dir(&dir) {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => number += 1,
            made => {
                made.and_then(|()| fabric_durable::sync_name(&dir)).map_err(refuse)?;
                return Ok(dir);
            }
        }
    }
}

/// A scenario's name, made safe for a folder's.
pub fn folder_name(name: &str) -> String {
    name.replace(|c: char| !c.is_alphanumeric() && c != '_', "-")
}

/// The last of the folders `results/<name>-<n>`.
pub fn latest_folder(name: &str) -> Result<PathBuf, Failure> {
    let none = || Failure::bad_input(format!("there is no results/{name}-1 to resume; use --out"));
    last_number(name).map(|number| format!("results/{name}-{number}").into()).ok_or_else(none)
}

fn last_number(name: &str) -> Option<u64> {
    let number = |entry: &str| entry.strip_prefix(name)?.strip_prefix('-')?.parse::<u64>().ok();
    let entries = std::fs::read_dir("results").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| number(entry.file_name().to_str()?))
        .filter(|&it| it < u64::MAX / 2)
        .max()
}
