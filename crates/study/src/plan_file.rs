//! Which runs a comparison is to have, for other processes to see.
//!
//! A run has no folder until it begins. Without its plan, a comparison that was stopped between two
//! runs would look complete.

use std::fs::{self, File, TryLockError};
use std::io::BufReader;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use fabric_durable::AtomicFile;
use fabric_records::open_plain;
use serde::{Deserialize, Serialize};

const PREFIX: &str = ".planned-";

/// A damaged plan could have more runs than fit in memory, so no more than these are listed.
const MAX_RUNS: usize = 1_000_000;

/// The runs of one command: each of some schemes on each of some seeds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    /// The schemes' labels.
    pub schemes: Vec<String>,
    /// The seeds.
    pub seeds: RangeInclusive<u64>,
}

/// A file with a [`Plan`], in the folder of its runs. It is locked for as long as its command is
/// alive, and is removed once every run has a folder.
pub struct PlanFile {
    path: PathBuf,
    file: File,
    /// The folders that were made for it, innermost first.
    new_folders: Vec<PathBuf>,
}

impl Plan {
    /// The scheme and seed of each of its runs.
    pub fn runs(&self) -> impl Iterator<Item = (&str, u64)> {
        let on_seed = |seed| self.schemes.iter().map(move |scheme| (scheme.as_str(), seed));
        self.seeds.clone().take(MAX_RUNS).flat_map(on_seed).take(MAX_RUNS)
    }

    /// Whether this scheme and seed are among its runs.
    pub fn has(&self, scheme: &String, seed: u64) -> bool {
        self.schemes.contains(scheme) && self.seeds.contains(&seed)
    }

    /// How many of its runs are not among the schemes and seeds that are `present`.
    pub fn missing<'a>(&self, present: impl Iterator<Item = (&'a String, u64)>) -> usize {
        let seeds = self.seeds.size_hint().0;
        let is_planned = |&(scheme, seed): &(&String, u64)| self.has(scheme, seed);
        self.schemes.len().saturating_mul(seeds).saturating_sub(present.filter(is_planned).count())
    }
}

impl PlanFile {
    /// Returns `None` if the file cannot be made, which is no reason to stop the runs. It is named
    /// after the plan, so a command that is repeated takes it over.
    pub fn write(dir: &Path, plan: &Plan) -> Option<Self> {
        let json = serde_json::to_vec(plan).ok()?;
        let path = dir.join(format!("{PREFIX}{}", &blake3::hash(&json).to_hex()[..16]));
        let new_folders =
            dir.ancestors().take_while(|it| !it.exists()).map(Path::to_owned).collect();
        fabric_durable::create_dir_all(dir).ok()?;
        // It is locked before it has its name, so that nobody else can hold the lock.
        let staged = AtomicFile::replacing(&path).and_then(|it| it.with(&json)).ok()?;
        let file = staged.file().try_clone().ok()?;
        _ = file.try_lock();
        staged.commit().ok()?;
        Some(Self { path, file, new_folders })
    }

    /// Removes the file, and any folder that was made for it and has nothing else.
    pub fn remove(self) {
        _ = fs::remove_file(&self.path);
        _ = self.new_folders.iter().try_for_each(fs::remove_dir);
    }

    /// Each plan in `dir`, and whether its command is alive.
    pub fn read_all(dir: &Path) -> Vec<(Plan, bool)> {
        let read = |entry: fs::DirEntry| {
            entry.file_name().to_str()?.strip_prefix(PREFIX)?;
            let file = open_plain(&entry.path()).ok()?;
            let is_alive = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
            Some((serde_json::from_reader(BufReader::new(file)).ok()?, is_alive))
        };
        fs::read_dir(dir).into_iter().flatten().flatten().filter_map(read).collect()
    }
}

impl Drop for PlanFile {
    /// Closing is not enough, because a process that is being started holds a copy of the file.
    fn drop(&mut self) {
        _ = self.file.unlock();
    }
}
