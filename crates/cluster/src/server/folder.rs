//! A server's folder says whose it is, so that a server touches nobody else's files.
//!
//! The mark is the cluster's key prefix. It is both at the top of the folder and in the store, so
//! it outlasts the loss of any part, and goes with a store that is moved alone.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use super::Disk;
use crate::earlier::EarlierLedger;
use crate::error::{At, Kind, Result};
use crate::process::single_threaded_runtime;
use crate::{Hash, ServerFile};

pub(super) const MARK_IN_STORE: &str = "store/cluster-id";
const MARKS: [&str; 2] = ["cluster-id", MARK_IN_STORE];
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Marks `dir` as this cluster's, and closes it to other users. It refuses another cluster's folder, and
/// one that holds files and was never a server's.
pub(super) fn claim(dir: &Path, file: &ServerFile, disk: Disk) -> Result<()> {
    let (prefix, paths) = (&file.etcd.prefix, MARKS.map(|name| dir.join(name)));
    let owners = paths.each_ref().map(|path| read_mark(path));
    if let Some(owner) = owners.iter().flatten().find(|&owner| owner != prefix) {
        return Err(Kind::Invalid.because(format!(
            "{} belongs to another cluster. Use that cluster's file, or another folder. To keep \
             its results under new keys, set `prefix = \"{owner}\"` in every server's new file",
            dir.display()
        )));
    }
    if !paths.iter().any(|path| path.exists()) {
        check_unmarked(dir, file, disk)?;
    }
    let text = format!("{prefix}\n{}\n", Hash::of(prefix.as_bytes()));
    // Any of these may be a mounted volume that belongs to root, and only its owner can close it.
    let user = rustix::process::geteuid().as_raw();
    for folder in ["", "store", "etcd", "pending"].map(|name| dir.join(name)) {
        if !folder.metadata().is_ok_and(|it| it.uid() != user) {
            fabric_durable::create_private_dir(&folder).at(&folder)?;
        }
    }
    for (path, _) in paths.iter().zip(owners).filter(|(_, owner)| owner.is_none()) {
        fabric_durable::write(path, text.as_bytes()).at(path)?;
    }
    Ok(())
}

/// Returns `None` for a mark that is missing or damaged, since that names no other cluster.
fn read_mark(path: &Path) -> Option<String> {
    let text = fs::read_to_string(path).ok()?;
    let (prefix, checksum) = text.trim_end().rsplit_once('\n')?;
    (checksum.parse::<Hash>().ok()? == Hash::of(prefix.as_bytes())).then(|| prefix.to_owned())
}

/// An earlier build left no mark. Its folders are known by the files that only a server writes.
fn check_unmarked(dir: &Path, file: &ServerFile, disk: Disk) -> Result<()> {
    let authority = fs::read_to_string(dir.join("trusted-ca.pem")).ok();
    let has_our_authority = authority.is_some() && authority.as_deref() == file.keys_for_etcd().0;
    let was_a_servers = dir.join("etcd/marks.json").exists()
        || dir.join("etcd/joining").exists()
        || crate::store::is_store(&dir.join("store"));
    let problem = if has_our_authority || !holds_files(dir) {
        return Ok(());
    } else if authority.is_some() {
        "belongs to another cluster, as its trusted-ca.pem shows. Use that cluster's file, or \
         another folder"
    } else if was_a_servers {
        if disk != Disk::Unverified || may_be_ours(dir, file)? {
            return Ok(());
        }
        "has an earlier build's files, and nothing shows that they are this cluster's. If they are, \
         as when its ledger is lost, start this server once with --trust-this-disk"
    } else {
        "is not empty, and is not a server's folder. Give the server a folder of its own"
    };
    Err(Kind::Invalid.because(format!("{} {problem}", dir.display())))
}

/// A server of an earlier build that used a team's etcd left only its store. That is this cluster's
/// if the ledger names one of its files, so this waits until etcd answers.
fn may_be_ours(dir: &Path, file: &ServerFile) -> Result<bool> {
    let here = BTreeSet::from_iter(crate::store::files_in(&dir.join("store")));
    if here.is_empty() {
        return Ok(true);
    }
    if file.runs_etcd() {
        return Ok(file.keys_for_etcd().0.is_none() || dir.join("etcd").exists());
    }
    let (etcd, runtime) = (EarlierLedger::client(file)?, single_threaded_runtime()?);
    loop {
        match runtime.block_on(EarlierLedger::files_in_use(&etcd)) {
            Ok(in_use) => return Ok(!in_use.is_disjoint(&here)),
            Err(error) => tracing::warn!("cannot tell yet whose {} is: {error}", dir.display()),
        }
        std::thread::sleep(RETRY_AFTER);
    }
}

/// Empty folders do not count, and neither do `lost+found` and hidden files, which no server writes.
fn holds_files(dir: &Path) -> bool {
    fs::read_dir(dir).into_iter().flatten().flatten().any(|entry| {
        let (name, path) = (entry.file_name(), entry.path());
        let is_ignored = name == "lost+found" || name.as_encoded_bytes().starts_with(b".");
        !is_ignored && (!path.is_dir() || holds_files(&path))
    })
}
