//! One run of a folder, as it was at the last look.

use crate::source::{Durability, RunEntry};
use fabric_cluster::State;
use fabric_records::{ProgressFile, Run, Status, Summary};
use fabric_study::{BUILD, Key, LocalRunner, MeasuredRun};
use fabric_verdict::RunIdentity;
use jiff::Timestamp;
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

/// A run, as it was when the index was made.
pub struct IndexedRun {
    pub entry: RunEntry,
    /// Its summary, or all that a sweep has kept of it.
    pub file: PathBuf,
    digest: Option<String>,
    scenario_hash: Option<String>,
    pub asked_unix_micros: Option<u64>,
    pub is_of_other_build: bool,
    /// The id of the folder two levels up, where its report is.
    pub sweep: Option<String>,
    /// What searches look in.
    pub text: String,
}

impl IndexedRun {
    /// `None` if the file has gone.
    pub fn read(root: &Path, file: PathBuf) -> Option<Self> {
        // First, so that a run that ends meanwhile is not taken for dead.
        let so_far = run_folder(&file).and_then(ProgressFile::read);
        let (when, home) = (changed(&file)?, run_folder(&file).unwrap_or(&file));
        let (summary, scenario_hash) = read_summary(&file).unwrap_or_else(|why| {
            let reason = Some(format!("its summary cannot be read: {why}"));
            (Summary { reason, ..Summary::default() }, None)
        });
        let (state, reason) = match summary.status {
            Status::Finished => (State::Finished, None),
            Status::Incomplete if so_far.is_some() => (State::Running, None),
            Status::Incomplete => (State::Incomplete, summary.reason.clone()),
        };
        let id = id_of(home, root)?;
        let sweep = home.ancestors().nth(2).and_then(|dir| id_of(dir, root));
        let varied = LocalRunner::varied(home).unwrap_or_default();
        let text =
            format!("{} {varied} {} {id} seed={}", summary.scenario, summary.scheme, summary.seed)
                .to_lowercase();
        let entry = RunEntry {
            durability: Durability::of(&summary),
            highlights: None,
            name: summary.scenario,
            varied,
            scheme: summary.scheme,
            seed: summary.seed,
            origin: sweep.as_ref().unwrap_or(&id).clone(),
            so_far: so_far.filter(|_| state == State::Running),
            id,
            when,
            state,
            reason,
        };
        let is_of_other_build = summary.build.is_some_and(|it| it != BUILD);
        let Summary { digest, asked_unix_micros, .. } = summary;
        Some(Self {
            entry,
            file,
            digest,
            scenario_hash,
            asked_unix_micros,
            is_of_other_build,
            sweep,
            text,
        })
    }

    /// Whether a sweep has stored figures of it that other code took.
    pub fn is_measured_otherwise(&self) -> bool {
        let stored = run_folder(&self.file).unwrap_or(&self.file).with_extension("json");
        MeasuredRun::read_stored(&stored).is_ok_and(|measured| !measured.is_current())
    }

    /// The key of its job, if it is a sweep's.
    pub fn key(&self) -> Option<Key> {
        Key::from_hex(run_folder(&self.file).unwrap_or(&self.file).file_stem()?.to_str()?).ok()
    }

    pub fn identity(&self) -> RunIdentity<'_> {
        RunIdentity { digest: self.digest.as_deref(), scenario_hash: self.scenario_hash.as_deref() }
    }

    /// Orders runs, and marks where a page ends.
    pub fn sort_key(&self) -> (Timestamp, &str) {
        (self.entry.when, &self.entry.id)
    }
}

/// The folder of the run that has this file, unless a sweep kept only its figures.
pub fn run_folder(file: &Path) -> Option<&Path> {
    file.parent().filter(|_| file.ends_with(SUMMARY))
}

/// Returns a run's summary, and the hash of its scenario if it has a folder.
fn read_summary(file: &Path) -> Result<(Summary, Option<String>), Box<dyn Error>> {
    let Some(dir) = run_folder(file) else {
        return Ok((MeasuredRun::read_stored(file)?.summary, None));
    };
    // A list shows nothing but the summary, and hashing the inputs of every run in it would be slow.
    let run = Run::open_unverified(dir)?;
    run.verify_summary()?;
    let scenario_hash = run.scenario_hash().map(str::to_owned);
    Ok((run.summary, scenario_hash))
}

/// When a plain file last changed. Anything else, such as a link, counts as absent.
pub fn changed(path: &Path) -> Option<Timestamp> {
    path.symlink_metadata().ok().filter(fs::Metadata::is_file)?.modified().ok()?.try_into().ok()
}

pub const SUMMARY: &str = "summary.json";

/// A path below the root as people and addresses give it.
pub fn id_of(path: &Path, root: &Path) -> Option<String> {
    let below = path.strip_prefix(root).ok()?.to_string_lossy();
    Some(if below.is_empty() { ".".into() } else { below.into_owned() })
}
