//! The folder in which a run's subprocesses have their files, one subfolder for each.

use std::fs::{self, DirEntry};
use std::path::Path;

use super::protocol::{ASSIGNMENT_FILE, PLAN_FILE, SOCKET_FILE};

/// Returns whether `dir` is a folder that holds nothing but what a run's subprocesses leave there.
pub fn is_left_by_subprocesses(dir: &Path) -> bool {
    holds_only(dir, |entry| {
        let is_partition = entry.file_name().to_string_lossy().parse::<usize>().is_ok();
        is_file_of(entry, &[PLAN_FILE]) || is_partition && is_of_one_subprocess(&entry.path())
    })
}

fn is_of_one_subprocess(dir: &Path) -> bool {
    let has = |name: &str| dir.join(name).exists();
    // The assignment is written first, and the process id by the time that it has gone.
    let is_begun = has(ASSIGNMENT_FILE) || has("pid") && has("log");
    holds_only(dir, |it| {
        is_begun && is_file_of(it, &[ASSIGNMENT_FILE, SOCKET_FILE, "log", "pid", "nodes"])
    })
}

fn holds_only(dir: &Path, is_ours: impl Fn(&DirEntry) -> bool) -> bool {
    !dir.is_symlink()
        && fs::read_dir(dir)
            .is_ok_and(|mut entries| entries.all(|it| it.is_ok_and(|it| is_ours(&it))))
}

fn is_file_of(entry: &DirEntry, names: &[&str]) -> bool {
    names.iter().any(|name| entry.file_name() == *name) && !entry.path().is_dir()
}
