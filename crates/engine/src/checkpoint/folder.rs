//! A checkpoint store on the local disk. Each blob is a file named by its hash, and the file
//! `latest` lists the published checkpoints.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use blake3::Hash;
use fabric_durable::{AtomicFile, STAGING_PREFIX};
use fabric_records::open_plain;

use super::{BLOB_BYTES, CheckpointStore};

const LIST: &str = "latest";

/// The folder `checkpoints` inside a run folder. It is created when the first blob is stored.
pub struct CheckpointFolder(PathBuf);

impl CheckpointFolder {
    /// Returns the checkpoint folder of the run in `run_dir`.
    pub fn of(run_dir: &Path) -> Self {
        Self(run_dir.join("checkpoints"))
    }

    /// Returns whether the folder has been created.
    pub fn exists(&self) -> bool {
        self.0.is_dir()
    }

    /// Deletes the checkpoints, which are no longer needed once the run has a result. The folder goes
    /// too, unless it holds something of the user's.
    pub fn remove(self) {
        // If any of this fails, only disk space is lost.
        if self.0.is_symlink() {
            return;
        }
        if self.has_own_list() {
            _ = fs::remove_file(self.0.join(LIST));
        }
        _ = self.remove_blobs_except(&[]).and_then(|()| fs::remove_dir(&self.0));
    }

    /// A file is known to be a blob if its name is the hash of its contents.
    fn remove_blobs_except(&self, needed: &[Hash]) -> io::Result<()> {
        let needed: BTreeSet<_> = needed.iter().map(Hash::to_string).collect();
        for entry in fs::read_dir(&self.0)?.flatten() {
            let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
            let is_blob = || {
                Hash::from_hex(&name).is_ok_and(|hash| hash_of(&path).is_ok_and(|it| it == hash))
            };
            if name.starts_with(STAGING_PREFIX) || !needed.contains(&name) && is_blob() {
                _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    /// Returns whether `latest` lists checkpoints that are here. Training jobs write a file of that name too.
    fn has_own_list(&self) -> bool {
        let list = self.read(LIST).ok().and_then(|bytes| String::from_utf8(bytes).ok());
        list.is_some_and(|list| {
            list.is_empty() || list.lines().flat_map(Hash::from_hex).any(|hash| self.has(hash))
        })
    }

    /// Returns whether a file exists for the blob `hash`. Its contents are not verified.
    pub fn has(&self, hash: Hash) -> bool {
        self.0.join(hash.to_string()).exists()
    }

    /// Returns the size of the blob `hash`, or 0 if it has no file.
    pub fn bytes_of(&self, hash: Hash) -> u64 {
        self.0.join(hash.to_string()).metadata().map_or(0, |it| it.len())
    }

    /// Gives the checkpoints to the run in `run_dir`, which must be on the same disk and have none.
    pub fn move_to(self, run_dir: &Path) -> io::Result<()> {
        fs::rename(self.0, Self::of(run_dir).0)
    }

    /// Reads the file `name`. At most one blob's worth is read, so a huge file cannot exhaust the
    /// memory.
    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        open_plain(&self.0.join(name))?.take(BLOB_BYTES as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Creates the folder if need be. A link in its place could lead to anybody's files.
    fn create(&self) -> io::Result<()> {
        if self.0.is_symlink() {
            return Err(io::Error::other(format!("{} is a link", self.0.display())));
        }
        fabric_durable::create_dir_all(&self.0)
    }
}

impl CheckpointStore for CheckpointFolder {
    fn put(&self, hash: Hash, bytes: &[u8]) -> io::Result<()> {
        self.create()?;
        // Publishing syncs the folder once, for all the blobs of a checkpoint.
        AtomicFile::replacing(&self.0.join(hash.to_string()))?.with(bytes)?.commit_contents()
    }

    fn get(&self, hash: Hash) -> io::Result<Vec<u8>> {
        self.read(&hash.to_hex())
    }

    fn publish(&self, checkpoints: &[Hash], needed: &[Hash]) -> io::Result<()> {
        let list: String = checkpoints.iter().map(|hash| format!("{hash}\n")).collect();
        self.create()?;
        let path = self.0.join(LIST);
        if path.exists() && !self.has_own_list() {
            fabric_durable::set_aside(&path)?;
        }
        fabric_durable::write(&path, list.as_bytes())?;
        self.remove_blobs_except(needed)
    }

    fn published(&self) -> Vec<Hash> {
        let list = self.read(LIST).unwrap_or_default();
        list.split(|&byte| byte == b'\n').filter_map(|line| Hash::from_hex(line).ok()).collect()
    }
}

fn hash_of(path: &Path) -> io::Result<Hash> {
    Ok(blake3::Hasher::new().update_reader(open_plain(path)?)?.finalize())
}
