//! Replaces many files of a fabric's folder, either all or none.
//!
//! Each new file is first written and synced beside the old one. The plan is the first to be written and the
//! first to be renamed, and that rename commits the upgrade. Until then the earlier build can still use the
//! folder. From then on, an upgrade that was cut short is finished by renaming the files that are left.
//! `fabric.json` is renamed last, so it shows whether any is.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::folder::{DIRECTORY, Folder, PLAN, STAGED, staged};
use crate::plan::Plan;

/// An upgrade that is not yet committed. Its files are removed if it is dropped.
pub(super) struct Staging<'a> {
    pub folder: &'a Folder,
    pub plan: &'a Plan,
}

impl<'a> Staging<'a> {
    /// Removes what an earlier try has left, and stages the `plan` of this `build`.
    pub fn begin(folder: &'a Folder, plan: &'a Plan, build: &str) -> Result<Self> {
        let staging = Self { folder, plan };
        staging.abandon()?;
        staging.write(&folder.path(PLAN), &plan.encode(build))?;
        Ok(staging)
    }

    /// Stages a file for `path`, which must be directly in the fabric's folder or in a node's.
    pub fn write(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        fabric_durable::write_private(&staged(path), bytes)
            .with_context(|| format!("cannot write {}", staged(path).display()))
    }

    /// Returns where the file is that `path` will be once the upgrade is committed.
    pub fn latest(&self, path: &Path) -> PathBuf {
        if staged(path).exists() { staged(path) } else { path.to_owned() }
    }

    pub fn commit(self) -> Result<()> {
        put_in_place(&staged(&self.folder.path(PLAN)))?;
        finish(self.folder, self.plan)
    }

    /// The plan goes last, since without it the others would pass for committed.
    fn abandon(&self) -> Result<()> {
        staged_files(self.folder, self.plan, PLAN)?.iter().try_for_each(|path| {
            fabric_durable::remove_file(path)
                .with_context(|| format!("cannot remove {}", path.display()))
        })
    }
}

impl Drop for Staging<'_> {
    fn drop(&mut self) {
        if !self.folder.has_unfinished_upgrade() {
            // The next try removes whatever this leaves.
            _ = self.abandon();
        }
    }
}

/// Puts the remaining files of a committed upgrade in place.
pub(super) fn finish(folder: &Folder, plan: &Plan) -> Result<()> {
    staged_files(folder, plan, DIRECTORY)?.iter().try_for_each(|path| put_in_place(path))
}

fn put_in_place(staged: &Path) -> Result<()> {
    fabric_durable::rename(staged, &staged.with_extension(""))
        .with_context(|| format!("cannot rename {}", staged.display()))
}

/// Lists every staged file, and ends with the one for the name `last` in the fabric's folder.
fn staged_files(folder: &Folder, plan: &Plan, last: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    let node_dirs = plan.fabric.topology.nodes().map(|id| folder.node(id));
    for dir in node_dirs.chain([folder.root().to_owned()]) {
        let listed = fs::read_dir(&dir).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        match listed {
            Ok(entries) => paths.extend(entries.iter().map(fs::DirEntry::path)),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error).context(format!("cannot read {}", dir.display())),
        }
    }
    paths.retain(|path| path.extension().is_some_and(|it| it == STAGED));
    paths.sort_by_key(|path| *path == staged(&folder.path(last)));
    Ok(paths)
}

#[cfg(test)]
mod tests {
    use fabric_model::ids::NodeId;

    use super::*;
    use crate::Options;

    #[test]
    fn an_upgrade_that_is_cut_short_is_undone_before_its_commit_and_finished_after_it() {
        for is_committed in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let folder = Folder::at(dir.path()).unwrap();
            let plan =
                Plan::make(&folder, &Options { build: "old", ..Options::default() }).unwrap();
            let file = folder.make_node_dir(NodeId(3)).unwrap().join("file");
            fs::write(&file, "old").unwrap();

            let staging = Staging::begin(&folder, &plan, "new").unwrap();
            staging.write(&file, b"new").unwrap();
            staging.write(&folder.path(DIRECTORY), plan.directory().as_bytes()).unwrap();
            if is_committed {
                put_in_place(&staged(&folder.path(PLAN))).unwrap();
            }
            std::mem::forget(staging);
            let can_start = |build| Plan::read(&folder, build).unwrap().ensure_can_start().is_ok();
            assert_eq!([can_start("old"), can_start("new")], [!is_committed, false]);

            crate::upgrade(&folder, "new").unwrap();
            assert!(can_start("new") && staged_files(&folder, &plan, PLAN).unwrap().is_empty());
            assert_eq!(fs::read_to_string(file).unwrap(), if is_committed { "new" } else { "old" });
        }
    }
}
