//! Removes the stored verdicts that runs are about to put out of date.
//!
//! `serve` checks a stored verdict against the runs that are there, but a browser or a script that opens
//! the file cannot. A command may also be killed at any moment. So before it begins a run, it removes
//! every verdict that covers that run, however far up that lies.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use fabric_records::{Run, read_plain};
use fabric_study::reports::{self, DESIGNS, PAGE, VERDICT};
use fabric_verdict::Scope;

use super::search::runs_in;
use crate::{Error, Result};

/// The verdicts and pages that have been removed, which can be put back if no run begins.
#[derive(Default)]
#[doc(hidden)]
pub struct Withdrawn {
    folders: Vec<Removed>,
    /// Names the reports that could not be removed.
    refusals: Vec<String>,
}

/// What was removed from one folder.
struct Removed {
    dir: PathBuf,
    /// Whether it is the folder into which the command writes its own report.
    is_own: bool,
    files: Vec<(&'static str, Vec<u8>)>,
}

impl Withdrawn {
    /// Removes the reports in `out`, and any others that cover one of the `runs`, which lie below it.
    /// Those others may be edited or another user's, which is no reason not to do the runs.
    pub(super) fn before(runs: &[&Path], out: &Path) -> Result<Self> {
        let mut withdrawn = Self::default();
        if runs.is_empty() {
            return Ok(withdrawn);
        }
        let scope = reports::stored_scope(out).unwrap_or_default();
        withdrawn.folders.push(Removed { is_own: true, ..Removed::take(out, &scope)? });
        let others = Self::covering(runs, out);
        withdrawn.folders.extend(others.folders);
        Ok(Self { refusals: others.refusals, ..withdrawn })
    }

    /// Removes only the verdicts that cover one of the `runs`, which are to lie below `out`, with their pages.
    pub fn covering(runs: &[&Path], out: &Path) -> Self {
        let mut withdrawn = Self::default();
        for (dir, scope) in covering(runs, out) {
            match Removed::take(&dir, &scope) {
                Ok(removed) => withdrawn.folders.push(removed),
                Err(error) => {
                    withdrawn
                        .refusals
                        .push(format!("a report that lacks these runs stays: {error}"));
                }
            }
        }
        withdrawn
    }

    /// Tells of the reports that are now out of date, and that this command does not make again.
    pub fn warnings(self) -> Vec<String> {
        let others = self.folders.iter().filter(|it| !it.is_own).map(|Removed { dir, files, .. }| {
            let dir = dir.display();
            let remedy = match files.iter().any(|&(name, _)| name == DESIGNS) {
                true => "its `run` command with --resume".to_owned(),
                false => format!("`fabric-bench report {dir}`"),
            };
            format!("the verdict in {dir} lacked these runs, and was removed; {remedy} makes it again")
        });
        others.chain(self.refusals).collect()
    }

    /// Puts the reports back, except where another command has written newer ones. The caller has a
    /// failure of its own to tell, so one here is ignored.
    pub fn restore(self) {
        for Removed { dir, files, .. } in self.folders {
            if ![VERDICT, DESIGNS, PAGE].iter().any(|name| dir.join(name).exists()) {
                _ = reports::in_folder(&dir).write(&files);
            }
        }
    }
}

impl Removed {
    /// Removes the reports in `dir`, and refuses any that were edited. If one of their runs is damaged
    /// they cannot be made again, so they are kept under other names.
    fn take(dir: &Path, scope: &Scope) -> Result<Self> {
        let read = |&name: &&'static str| Some((name, read_plain(&dir.join(name)).ok()?));
        let names = reports::of_verdict_in(dir);
        let files = Vec::from_iter(names.iter().filter_map(read));
        let outputs = reports::in_folder(dir);
        if !files.is_empty() && !are_runs_sound(dir, scope) {
            outputs.keep(names)?;
        }
        outputs.remove(names)?;
        Ok(Self { dir: dir.to_owned(), is_own: false, files })
    }
}

/// Whether no run is damaged, of those in the comparison `dir` and those further down that `scope` judged.
fn are_runs_sound(dir: &Path, scope: &Scope) -> bool {
    let Ok(present) = runs_in(dir, Error::InvalidInput) else { return false };
    let own = BTreeMap::from_iter(present.runs.iter().map(|run| (&run.dir, run)));
    let judged = scope.runs.iter().filter_map(|run| Some(dir.join(run.dir.as_ref()?)));
    let mut further_down = judged.filter(|it| !own.contains_key(it) && it.exists());
    let is_sound = |run: &Run| run.summary.can_resume() || run.verify().is_ok();
    present.runs.iter().all(is_sound)
        && further_down.all(|it| Run::open(&it).is_ok_and(|run| is_sound(&run)))
}

/// Each folder whose verdict covers one of the `runs`, with what that judged.
fn covering(runs: &[&Path], out: &Path) -> Vec<(PathBuf, Scope)> {
    let Some(real_out) = real_path(out) else { return Vec::new() };
    let runs = runs.iter().filter_map(|run| Some(real_out.join(run.strip_prefix(out).ok()?)));
    let mut below = BTreeMap::<PathBuf, Vec<String>>::new();
    for run in runs {
        for dir in run.ancestors() {
            let place = run.strip_prefix(dir).unwrap_or(&run).to_string_lossy().into_owned();
            below.entry(dir.to_owned()).or_default().push(place);
        }
    }
    let stored =
        below.into_iter().filter(|(dir, _)| dir.join(reports::of_verdict_in(dir)[0]).exists());
    let covering = stored.filter_map(|(dir, places)| {
        let scope = reports::stored_scope(&dir).unwrap_or_default();
        let covers = places.iter().map(String::as_str).any(scope.covering());
        covers.then_some((dir, scope))
    });
    covering.collect()
}

/// The path of `dir` from the root and without links. The folder need not exist, since a verdict
/// further up may be about the runs of one that was removed.
fn real_path(dir: &Path) -> Option<PathBuf> {
    let dir = std::path::absolute(dir).ok()?;
    let mut above = dir.ancestors();
    above.find_map(|it| Some(it.canonicalize().ok()?.join(dir.strip_prefix(it).ok()?)))
}
