//! A server's files, each named by its checksum: `store/<two hex digits>/<hash>`.

mod late_marks;
mod records;

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use axum::body::Bytes;
use futures_util::{Stream, TryStreamExt};

use crate::Hash;
use crate::error::{At, Error, Kind, Result};
use crate::process::run_blocking;
use crate::transfer::{check_size, receive};
pub(crate) use records::{Contents, Records};

/// What is left for etcd, unless the disk is small or the operator says otherwise.
const KEEP_FREE_BYTES: u64 = 1 << 30;
/// So many inodes are left for records and for etcd, unless that is over a tenth of the disk's.
const KEEP_FREE_INODES: u64 = 20_000;
/// A store with less room than this is nearly full, unless that is over a tenth of its disk.
const LITTLE_ROOM_BYTES: u64 = 4 << 30;
const COUNT_AS_FULL_FOR: Duration = Duration::from_secs(5);
/// A large file is fsynced as it arrives, so that no fsync takes so long that the disk seems to hang.
const MAX_UNSYNCED_BYTES: usize = 32 << 20;

/// Every method may wait for the disk.
#[derive(Clone)]
pub(crate) struct Store {
    pub records: Records,
    pub dir: PathBuf,
    /// Each folder in this one is worth less than any file that the store is given.
    expendable: PathBuf,
    keep_free_bytes: Option<u64>,
    last_refusal: Arc<Mutex<Option<Instant>>>,
}

impl Store {
    pub fn open(dir: PathBuf, expendable: PathBuf, keep_free_bytes: Option<u64>) -> Result<Self> {
        let (records, last_refusal) = (Records(dir.join("records")), Arc::default());
        let store = Self { records, dir, expendable, keep_free_bytes, last_refusal };
        _ = fs::remove_dir_all(store.incoming());
        store.make_folders()?;
        Ok(store)
    }

    /// A folder on the store's disk, which a crash does not leave behind for long.
    pub fn scratch_folder(&self) -> Result<tempfile::TempDir> {
        tempfile::tempdir_in(self.incoming()).at(&self.dir)
    }

    /// Also repairs a store that was removed under a running server.
    pub fn make_folders(&self) -> Result<()> {
        let mut folders = subdirectories(&self.dir).chain([self.incoming()]);
        folders.try_for_each(|dir| fs::create_dir_all(&dir).at(&dir))?;
        self.dir.ancestors().take(2).try_for_each(sync)
    }

    pub fn path(&self, hash: Hash) -> PathBuf {
        let hex = hash.to_string();
        self.dir.join(&hex[..2]).join(hex)
    }

    /// It is 0 if the disk has few inodes left, whatever its free bytes.
    pub fn room_bytes(&self) -> Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir).at(&self.dir)?;
        if disk.f_favail < inodes_to_keep_free(&disk) {
            return Ok(0);
        }
        let a_tenth = disk.f_blocks * disk.f_frsize / 10;
        let keep_free = self.keep_free_bytes.unwrap_or(KEEP_FREE_BYTES.min(a_tenth));
        Ok((disk.f_bavail * disk.f_frsize).saturating_sub(keep_free))
    }

    /// Whether it has no room, or has just had to refuse a file.
    pub fn is_full(&self) -> bool {
        let refused = *self.last_refusal.lock().expect("nothing panics while it is locked");
        self.room_bytes().is_ok_and(|room| room == 0)
            || refused.is_some_and(|at| at.elapsed() < COUNT_AS_FULL_FOR)
    }

    /// How much is still free of the reserve that files must leave, from 0 to 1. Records go on using that up.
    pub fn share_of_reserve_left(&self) -> f64 {
        let Ok(disk) = rustix::fs::statvfs(&self.dir) else { return 1.0 };
        let shares = self.shares_of_reserve(&disk, disk.f_bavail * disk.f_frsize, disk.f_favail);
        shares.fold(1.0, f64::min)
    }

    /// How much of that reserve so many `bytes` in so many `files` take.
    pub fn share_of_reserve(&self, bytes: u64, files: u64) -> f64 {
        let Ok(disk) = rustix::fs::statvfs(&self.dir) else { return 0.0 };
        self.shares_of_reserve(&disk, bytes, files).fold(0.0, f64::max)
    }

    /// One for the bytes and one for the inodes, if any are kept. What an operator keeps free beyond the usual does not count.
    fn shares_of_reserve(
        &self,
        disk: &rustix::fs::StatVfs,
        bytes: u64,
        inodes: u64,
    ) -> impl Iterator<Item = f64> {
        let usual = KEEP_FREE_BYTES.min(disk.f_blocks * disk.f_frsize / 10);
        let kept = [
            (bytes, usual.min(self.keep_free_bytes.unwrap_or(usual))),
            (inodes, inodes_to_keep_free(disk)),
        ];
        kept.into_iter().filter(|it| it.1 > 0).map(|(amount, kept)| amount as f64 / kept as f64)
    }

    pub fn is_nearly_full(&self) -> bool {
        let Ok(disk) = rustix::fs::statvfs(&self.dir) else { return false };
        disk.f_favail < 2 * inodes_to_keep_free(&disk)
            || self
                .room_bytes()
                .is_ok_and(|room| is_little_room(room, disk.f_blocks * disk.f_frsize))
    }

    /// Checks and fsyncs a file, and only then gives it its name, in place of any damaged copy.
    pub async fn admit(&self, hash: Hash, chunks: impl Stream<Item = Result<Bytes>>) -> Result<()> {
        let path = self.path(hash);
        let admit = async {
            let staged = tempfile::NamedTempFile::new_in(self.incoming()).at(&self.dir)?;
            let mut unsynced = 0;
            let pace = |chunk: Bytes| {
                unsynced += chunk.len();
                let due = (unsynced >= MAX_UNSYNCED_BYTES).then(|| staged.path().to_owned());
                unsynced %= MAX_UNSYNCED_BYTES;
                async move {
                    if let Some(path) = due {
                        run_blocking(move || sync(&path)).await?;
                    }
                    // Other files arrive meanwhile, so the room that there was at the start says little.
                    self.make_room(chunk.len() as u64).map(|()| chunk)
                }
            };
            receive(chunks.and_then(pace), hash, staged.path()).await?;
            run_blocking(move || sync(staged.path()).and_then(|()| staged.persist(&path).at(&path)))
                .await
        };
        match admit.await {
            Err(Error { kind: Kind::DiskFull, .. }) => Err(self.refuse()),
            admitted => admitted.map(drop),
        }
    }

    /// Does as [`Self::admit`] for a file that is in memory, unless a sound copy is there.
    pub fn admit_contents(&self, contents: &[u8]) -> Result<()> {
        let hash = Hash::of(contents);
        if self.is_intact(hash) {
            return Ok(());
        }
        self.make_room(contents.len() as u64)?;
        let write = || -> io::Result<()> {
            let mut staged = tempfile::NamedTempFile::new_in(self.incoming())?;
            staged.write_all(contents)?;
            staged.as_file().sync_all()?;
            Ok(staged.persist(self.path(hash)).map(drop)?)
        };
        write()
            .at(&self.dir)
            .map_err(|it| if it.kind == Kind::DiskFull { self.refuse() } else { it })
    }

    /// Fails unless so many more bytes of a file can be taken. Checkpoints are removed to make room
    /// first, since those of a run could otherwise keep its own result out for ever.
    pub fn make_room(&self, bytes: u64) -> Result<()> {
        check_size(bytes)?;
        if bytes <= self.room_bytes()? {
            return Ok(());
        }
        for folder in fs::read_dir(&self.expendable).into_iter().flatten().flatten() {
            _ = fs::remove_dir_all(folder.path());
            if bytes <= self.room_bytes()? {
                return Ok(());
            }
        }
        Err(self.refuse())
    }

    fn refuse(&self) -> Error {
        *self.last_refusal.lock().expect("nothing panics while it is locked") =
            Some(Instant::now());
        Kind::DiskFull.because(format!("the disk is full under {}", self.dir.display()))
    }

    /// Makes an admitted file's name durable, and its age zero. It fails if the file has gone.
    pub fn confirm(&self, hash: Hash) -> Result<()> {
        let path = self.path(hash);
        let Ok(file) = fs::File::open(&path) else {
            return Err(Kind::MissingFile.because(format!("file {} has gone", hash.short())));
        };
        _ = file.set_modified(SystemTime::now());
        sync(path.parent().expect("a file is in a subdirectory"))
    }

    /// Reads it through.
    pub fn is_intact(&self, hash: Hash) -> bool {
        Hash::of_file(&self.path(hash)).is_ok_and(|found| found == hash)
    }

    pub fn remove(&self, hash: Hash) {
        _ = fs::remove_file(self.path(hash));
    }

    pub fn list(&self) -> Vec<Hash> {
        files_in(&self.dir).collect()
    }

    pub fn age(&self, hash: Hash) -> Option<Duration> {
        age_of(&self.path(hash))
    }

    fn incoming(&self) -> PathBuf {
        self.dir.join("incoming")
    }
}

/// Whether `dir` has a store's folders, or any of a store's files.
pub(crate) fn is_store(dir: &Path) -> bool {
    subdirectories(dir).all(|dir| dir.is_dir()) || files_in(dir).next().is_some()
}

/// Whether the store in `dir` holds any file.
pub(crate) fn has_files(dir: &Path) -> bool {
    files_in(dir).next().is_some()
}

pub(crate) fn files_in(dir: &Path) -> impl Iterator<Item = Hash> {
    let entries = subdirectories(dir).flat_map(|dir| fs::read_dir(dir).into_iter().flatten());
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

fn subdirectories(dir: &Path) -> impl Iterator<Item = PathBuf> {
    (0..=u8::MAX).map(|byte| dir.join(format!("{byte:02x}")))
}

/// A file from before the clock was put back seems to be from the future, by about as much.
fn age_of(path: &Path) -> Option<Duration> {
    let written = fs::metadata(path).ok()?.modified().ok()?;
    Some(written.elapsed().unwrap_or_else(|ahead| ahead.duration()))
}

fn sync(path: &Path) -> Result<()> {
    fabric_durable::sync(path).at(path)
}

/// A file system that makes inodes as it needs them says that it has none, so none are kept.
fn inodes_to_keep_free(disk: &rustix::fs::StatVfs) -> u64 {
    KEEP_FREE_INODES.min(disk.f_files / 10)
}

fn is_little_room(room_bytes: u64, disk_bytes: u64) -> bool {
    room_bytes < LITTLE_ROOM_BYTES.min(disk_bytes / 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_nearly_full_below_a_tenth_of_a_small_disk_or_4_gib_of_a_large_one() {
        for (disk, threshold) in [(10 << 30, 1 << 30), (40 << 30, 4 << 30), (4 << 40, 4 << 30)] {
            assert!(is_little_room(threshold - 1, disk));
            assert!(!is_little_room(threshold, disk));
        }
        // Some file systems do not say how large they are.
        assert!(!is_little_room(0, 0));
    }
}
