//! Which runs a comparison is to have, for other processes to see.
//!
//! A run has no folder until it begins. Without its plan, a comparison that was stopped between two
//! runs would look complete. A comparison keeps its plan in a [`PlanFile`], and a sweep in its state.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::BufReader;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use fabric_durable::AtomicFile;
use fabric_records::{Run, open_plain, run_dir};
use serde::{Deserialize, Serialize};

use crate::sweep::SweepFolder;
use crate::{Batch, RunCounts};

/// The file is not hidden, so that a copy such as `cp -r out/* copy` has it.
const PREFIX: &str = "planned-";

/// A damaged plan could have more runs than fit in memory, so no more than these are listed.
const MAX_RUNS: usize = 1_000_000;

/// The runs of one command: each of some schemes on each of some seeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The schemes' labels.
    pub schemes: Vec<String>,
    /// The seeds.
    pub seeds: RangeInclusive<u64>,
    /// When its command asked for the runs, in microseconds since 1970, if their summaries say that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_unix_micros: Option<u64>,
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
    /// The plan that each point of a sweep's `batch` has.
    pub fn of_each_point(batch: &Batch) -> Option<Self> {
        let jobs = || batch.jobs.iter().map(|(job, _)| job);
        let seeds = jobs().map(|job| job.seed).min()?..=jobs().map(|job| job.seed).max()?;
        let schemes = BTreeSet::from_iter(jobs().map(|job| &job.label));
        Some(Self {
            schemes: schemes.into_iter().cloned().collect(),
            seeds,
            asked_unix_micros: None,
        })
    }

    /// The scheme and seed of each of its runs.
    pub fn runs(&self) -> impl Iterator<Item = (&str, u64)> {
        let on_seed = |seed| self.schemes.iter().map(move |scheme| (scheme.as_str(), seed));
        self.seeds.clone().take(MAX_RUNS).flat_map(on_seed).take(MAX_RUNS)
    }

    /// Whether a run with this scheme and seed, which was `asked` for at that time, is one of its own.
    /// A later command may have made another in its place, after the plan's runs were removed.
    pub fn owns(&self, scheme: &String, seed: u64, asked: Option<u64>) -> bool {
        self.has(scheme, seed) && self.asked_unix_micros.is_none_or(|own| asked <= Some(own))
    }

    fn has(&self, scheme: &String, seed: u64) -> bool {
        self.schemes.contains(scheme) && self.seeds.contains(&seed)
    }

    /// How many of its runs are not among the schemes and seeds that are `present`.
    pub fn missing<'a>(&self, present: impl Iterator<Item = (&'a String, u64)>) -> usize {
        let seeds = self.seeds.size_hint().0;
        let is_planned = |&(scheme, seed): &(&String, u64)| self.has(scheme, seed);
        self.schemes.len().saturating_mul(seeds).saturating_sub(present.filter(is_planned).count())
    }
}

/// The scheme and seed of each run that is to lie in or below `dir`, by the unfinished plans of which one
/// of these `runs` is part. Those lie in or below `dir` too, but a plan may lie above it.
pub fn planned_beside(runs: &[Run], dir: &Path) -> Vec<(String, u64)> {
    let real_dir = dir.canonicalize().unwrap_or_else(|_| dir.to_owned());
    let mut by_folder = BTreeMap::<PathBuf, Vec<&Run>>::new();
    for run in runs {
        let place = real_dir.join(run.dir.strip_prefix(dir).unwrap_or(&run.dir));
        if let Some(out) = place.ancestors().nth(2) {
            by_folder.entry(out.to_owned()).or_default().push(run);
        }
    }
    let mut planned = Vec::new();
    for (out, runs) in by_folder {
        let is_theirs = |plan: &Plan| {
            let mut summaries = runs.iter().map(|run| &run.summary);
            summaries.any(|it| plan.owns(&it.scheme, it.seed, it.asked_unix_micros))
        };
        let is_below = |&(scheme, seed): &(&str, u64)| {
            let homes = [run_dir(&out, scheme, seed), out.join(SweepFolder::RUNS)];
            homes.iter().any(|it| it.starts_with(&real_dir))
        };
        let of_comparisons = PlanFile::read_all(&out).into_iter().map(|(plan, _)| plan);
        for plan in of_comparisons.chain(of_unfinished_sweep(&out)).filter(is_theirs) {
            planned.extend(plan.runs().filter(is_below).map(|(it, seed)| (it.to_owned(), seed)));
        }
    }
    planned
}

/// The plan of each point of the sweep in `dir`, unless all the sweep's runs have a result.
fn of_unfinished_sweep(dir: &Path) -> Option<Plan> {
    #[derive(Deserialize)]
    struct State {
        progress: Option<RunCounts>,
        plan: Plan,
    }
    let State { progress, plan } = SweepFolder(dir.to_owned()).state().ok()??;
    progress.is_none_or(|counts| counts.done < counts.total).then_some(plan)
}

impl PlanFile {
    /// Returns `None` if the file cannot be made, which is no reason to stop the runs. It is named
    /// after the plan's runs, so a command that is repeated takes it over.
    pub fn write(dir: &Path, plan: &Plan) -> Option<Self> {
        let json = serde_json::to_vec(plan).ok()?;
        let runs = serde_json::to_vec(&Plan { asked_unix_micros: None, ..plan.clone() }).ok()?;
        let path = dir.join(format!("{PREFIX}{}.json", &blake3::hash(&runs).to_hex()[..16]));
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
            // Earlier versions hid the file.
            entry.file_name().to_str()?.trim_start_matches('.').strip_prefix(PREFIX)?;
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
