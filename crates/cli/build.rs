//! Notes the commit that the program is built from, for `--version`.
//!
//! It watches the sources, and not Git: a commit alone then rebuilds nothing, and the program goes on
//! naming the commit at which its sources last changed.

use std::path::{Path, PathBuf};
use std::process::Command;

const WORKSPACE: &str = "../..";

fn main() -> std::io::Result<()> {
    let workspace = Path::new(WORKSPACE);
    let mut sources =
        Vec::from(["Cargo.toml", "Cargo.lock", "scenarios"].map(|it| workspace.join(it)));
    for package in workspace.join("crates").read_dir()? {
        let parts = package?.path().read_dir().into_iter().flatten().flatten();
        sources.extend(parts.filter(|part| part.file_name() != "tests").map(|part| part.path()));
    }
    sources.iter().for_each(|path| println!("cargo::rerun-if-changed={}", path.display()));

    // A tarball has no history, and may have been unpacked in some other project's.
    if workspace.join(".git").exists()
        && let Some(commit) = git("rev-parse --short HEAD", &[])
        && let Some(changes) = git("--no-optional-locks status --porcelain --", &sources)
    {
        let changed = if changes.is_empty() { "" } else { " with changes" };
        println!("cargo::rustc-env=FABRIC_COMMIT={commit}{changed}");
    }
    Ok(())
}

fn git(words: &str, paths: &[PathBuf]) -> Option<String> {
    let output = Command::new("git").args(words.split(' ')).args(paths).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
