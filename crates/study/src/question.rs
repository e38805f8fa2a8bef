//! What a search was asked, and the place of its answer in the output folder.
//!
//! A folder's answer is always to the question of the latest search of its kind. So a search that
//! was asked something else begins by moving the earlier answer into a folder `earlier-<n>`.
//! On a cluster, a search begins when the cluster has accepted its first runs.

use std::fmt::Debug;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use fabric_scenario::{Resolved, Scenario};

use crate::error::At;
use crate::reports;
use crate::search_state::{SearchKind, SearchState};
use crate::sweep::{SweepFolder, SweepLock};
use crate::{BUILD, Error, MEASURING, Planner};

/// All that decides a search's answer.
pub struct Question {
    state: SearchState,
    /// The files that were read.
    inputs: Vec<PathBuf>,
    /// Has the copies of those that the answer's scenario will name.
    resolved: Resolved,
}

impl Question {
    /// The question about a `scenario` that the `planner` has loaded. The `settings` are all else
    /// that the answer depends on.
    pub fn new(
        kind: SearchKind,
        planner: &Planner,
        scenario: &Scenario,
        settings: &dyn Debug,
        budget: Option<String>,
    ) -> Self {
        let (request, files) = planner.sources();
        let hashes = Vec::from_iter(files.iter().map(|(path, bytes)| (path, blake3::hash(bytes))));
        let asked = format!("{:?}", (BUILD, MEASURING, kind, request, hashes, settings));
        let question = Some(blake3::hash(asked.as_bytes()).to_string());
        Self {
            state: SearchState { budget, search: Some(kind), question },
            inputs: files.into_iter().map(|(path, _)| path).collect(),
            resolved: scenario.resolved(&scenario.labels()[0], scenario.seed()),
        }
    }

    /// The kind of search that answers it.
    pub fn kind(&self) -> SearchKind {
        self.state.search.expect("only earlier versions published no kind")
    }

    /// Refuses a folder in which the search would replace an input, or a file that is not its own.
    pub fn check(&self, dir: &Path) -> Result<(), Error> {
        let outputs = self.kind().outputs(dir).with_inputs(self.inputs.clone());
        outputs.check(self.kind().files())?;
        if self.kind() != SearchKind::Buffer {
            outputs.check_contents(&self.resolved.files)?;
        }
        reports::in_folder(dir).check(&[self.kind().page_of_runs()])?;
        SweepFolder(dir.to_owned()).check()
    }

    /// Publishes that this search has the folder, although the results there are not yet its own.
    pub fn announce(&self, dir: &Path, lock: &SweepLock<'_>) -> Result<(), Error> {
        lock.publish(&SearchState { question: latest_question(dir), ..self.state.clone() })
    }

    /// Sets aside the answer to any other question, removes the reports of any other command, and
    /// publishes that this search has begun.
    pub fn begin(&self, dir: &Path, lock: &SweepLock<'_>) -> Result<(), Error> {
        if latest_question(dir) != self.state.question {
            let stale = [reports::OF_SWEEP, &[self.kind().page_of_runs()]].concat();
            reports::in_folder(dir).remove(&stale)?;
            if self.kind().files().iter().any(|name| dir.join(name).exists()) {
                self.set_aside(dir)?;
            }
        }
        lock.publish(&self.state)
    }

    /// The copies of inputs are left in place as well, because other scenarios may name them.
    fn set_aside(&self, dir: &Path) -> Result<(), Error> {
        let outputs = self.kind().outputs(dir).with_inputs(self.inputs.clone());
        let mut names = outputs.written()?;
        // A user's file that already held what a copy should was used as it is, and has no receipt.
        let is_copy = |name: &PathBuf| name.to_string_lossy().starts_with("input-");
        let scenario =
            self.kind().files().get(1).map(|name| fabric_records::read_plain(&dir.join(name)));
        let scenario = scenario.and_then(Result::ok).unwrap_or_default();
        let scenario = String::from_utf8_lossy(&scenario);
        let is_named = |name: &PathBuf| scenario.contains(&format!("\"{}\"", name.display()));
        names.retain(|name| !is_copy(name));
        names.extend(outputs.names()?.into_iter().filter(|it| is_copy(it) && is_named(it)));

        let read = |name: PathBuf| {
            let path = dir.join(&name);
            Ok((name, fabric_records::read_plain(&path).at(&path)?))
        };
        let files = names.into_iter().map(read).collect::<Result<Vec<_>, Error>>()?;
        let earlier = new_folder_for_earlier(dir)?;
        let copied = self.kind().outputs(&earlier).write(&files);
        copied.inspect_err(|_| _ = fs::remove_dir(&earlier))?;
        Ok(outputs.remove(self.kind().files())?)
    }
}

fn latest_question(dir: &Path) -> Option<String> {
    SweepFolder(dir.to_owned()).state::<SearchState>().ok()??.question
}

/// Makes `dir/earlier-<n>`, for the first n that is free.
fn new_folder_for_earlier(dir: &Path) -> Result<PathBuf, Error> {
    let mut number = 1;
    loop {
        let folder = dir.join(format!("earlier-{number}"));
        match fs::create_dir(&folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
            made => {
                made.and_then(|()| fabric_durable::sync_name(&folder)).at(&folder)?;
                return Ok(folder);
            }
        }
    }
}

impl SearchKind {
    /// The kind of the search that was last begun in `dir`, if that was no sweep.
    pub fn latest_in(dir: &Path) -> Option<Self> {
        SweepFolder(dir.to_owned()).state::<SearchState>().ok()??.search
    }
}
