//! Chooses the runs that share a folder's verdict.
//!
//! The choice follows from what is in the folder, so it can be made again when that has changed. Some
//! runs lead, and those that are comparable with them join, latest first. All are held to the
//! requirements of the latest among them, except in the answer to a command that states others.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};

use fabric_measure::{comparable_groups_led_by, latest_run};
use fabric_records::Run;
use fabric_study::planned_beside;
use fabric_verdict::{NamedRun, Scope};

use super::search::{Present, runs_below, runs_in};
use crate::{Error, Result};

/// Which runs lead the choice in a folder.
#[derive(Clone)]
pub(super) enum Lead {
    /// Those in these folders, which one command asked for with these schemes and seeds. Others join
    /// only from the places in which a command makes runs.
    Planned(Vec<PathBuf>, Vec<(String, u64)>),
    /// The latest of those in these folders. If none of them is there, it is the latest of the folder's own runs, or else of all.
    LatestOf(HashSet<PathBuf>),
    /// The one in this folder. Its requirements hold even if it is not the latest.
    Like(PathBuf),
}

/// The runs that one verdict covers.
pub(super) struct Selection {
    pub runs: Vec<Run>,
    /// The run whose requirements all of them are held to.
    pub judged_by: Run,
    /// The first of the runs that lead.
    pub first: Run,
    /// The other runs in their folder.
    left_out: Vec<Run>,
    /// The schemes and seeds that the commands which made the runs had planned.
    pub planned: Vec<(String, u64)>,
    /// What the verdict must say of the other runs in their folder.
    pub notes: Vec<String>,
}

impl Lead {
    fn search(&self, dir: &Path) -> Result<Present> {
        match self {
            Self::Planned(..) => runs_in(dir, Error::Incomplete),
            Self::LatestOf(_) | Self::Like(_) => runs_below(dir),
        }
    }

    /// The leading runs among those that are `present` in `dir`.
    fn among(&self, present: &[Run], dir: &Path) -> Result<Vec<Run>> {
        Ok(match self {
            Self::Planned(folders, _) => {
                let by_dir: HashMap<_, _> = present.iter().map(|run| (&run.dir, run)).collect();
                folders.iter().filter_map(|it| by_dir.get(it).copied().cloned()).collect()
            }
            Self::LatestOf(folders) => {
                let named = present.iter().filter(|run| folders.contains(&run.dir));
                let mut named = Vec::from_iter(named.cloned());
                if named.is_empty() {
                    named.extend(present.iter().filter(|run| is_own(run, dir)).cloned());
                }
                let candidates = if named.is_empty() { present } else { &named };
                Vec::from_iter(latest_run(candidates).map_err(Error::incomplete)?.cloned())
            }
            Self::Like(like) => {
                let is_meant = |run: &&Run| run.dir.canonicalize().ok() == like.canonicalize().ok();
                let run = present.iter().find(is_meant).ok_or_else(|| {
                    let (like, dir) = (like.display(), dir.display());
                    Error::InvalidInput(format!("{like} is not one of the runs in {dir}"))
                })?;
                vec![run.clone()]
            }
        })
    }

    /// Whether the runs in `dir` are still as a verdict with this `scope` found them.
    pub fn is_current(&self, scope: &Scope, dir: &Path) -> Result<bool> {
        let present = Vec::from_iter(self.search(dir)?.runs.iter().map(|run| named(run, dir)));
        Ok(scope.changes(present.iter().filter_map(NamedRun::placed)) == 0)
    }
}

impl Selection {
    pub fn of(dir: &Path, lead: &Lead) -> Result<Self> {
        Self::among(lead.search(dir)?, dir, lead)
    }

    fn among(present: Present, dir: &Path, lead: &Lead) -> Result<Self> {
        let Present { runs: mut others, forbidden, broken_links } = present;
        let leading = lead.among(&others, dir)?;
        let Some(first) = leading.first().cloned() else {
            return Err(Error::Incomplete(format!("its runs are gone from {}", dir.display())));
        };
        let leading_dirs = BTreeSet::from_iter(leading.iter().map(|run| run.dir.clone()));
        others.retain(|run| !leading_dirs.contains(&run.dir));
        others.sort_by_key(|run| Reverse(run.summary.asked_unix_micros));

        let (mut runs, left_out) = join(leading, others)?;
        // A command's own runs stay in the order in which it named their schemes.
        let own = if matches!(lead, Lead::Planned(..)) { leading_dirs.len() } else { 0 };
        let own = own.min(runs.len());
        runs[own..].sort_by_key(|run| (run.summary.scheme.clone(), run.summary.seed));
        let judged_by = match lead {
            Lead::Like(_) => first.clone(),
            _ => latest_run(&runs).map_err(Error::incomplete)?.unwrap_or(&first).clone(),
        };
        let mut planned = planned_beside(&runs, dir);
        if let Lead::Planned(_, asked) = lead {
            planned.extend(asked.iter().cloned());
        }
        let mut notes = notes_on_left_out(&runs, &left_out);
        notes.extend(note_on("in these folders", "you may not read them", &forbidden));
        notes.extend(note_on("behind these links", "they cannot be followed", &broken_links));
        Ok(Self { runs, judged_by, first, left_out, planned, notes })
    }

    /// Adds to the `scope` of the verdict on these runs what only their folder `dir` shows.
    pub fn complete(&self, scope: &mut Scope, dir: &Path) {
        let places: HashMap<_, _> =
            self.runs.iter().map(|it| ((&it.summary.scheme, it.summary.seed), it)).collect();
        for run in scope.runs.iter_mut().chain(&mut scope.missing) {
            if let Some(found) = places.get(&(&run.scheme.clone(), run.seed)) {
                let NamedRun { digest, scenario_hash, dir, .. } = named(found, dir);
                *run = NamedRun { digest, scenario_hash, dir, ..run.clone() };
            }
        }
        scope.left_out = self.left_out.iter().map(|run| named(run, dir)).collect();
        scope.left_out.sort();
    }
}

/// Whether `run` is where a command that was given `dir`, or the folder above it, makes its runs. Any deeper run is
/// another command's.
fn is_own(run: &Run, dir: &Path) -> bool {
    run.dir.ancestors().take(3).any(|it| it == dir)
}

/// The runs in `dir` that stand for it as a side of `compare`.
pub(crate) struct RunsOfSide {
    pub runs: Vec<Run>,
    /// The run whose requirements its verdict holds all of them to.
    pub judged_by: Run,
    /// How many other runs of the side cannot share that verdict.
    pub left_out: usize,
}

impl RunsOfSide {
    /// Takes the latest comparable runs among the folder's own, or else among all that are not in the folders `made_here`.
    pub fn of(dir: &Path, made_here: &[PathBuf]) -> Result<Self> {
        let mut present = runs_below(dir)?;
        let has_own = present.runs.iter().any(|run| is_own(run, dir));
        let is_made_here = |run: &Run| {
            let place = run.dir.canonicalize().unwrap_or_default();
            made_here.iter().any(|it| it.canonicalize().is_ok_and(|it| place.starts_with(it)))
        };
        present.runs.retain(|run| if has_own { is_own(run, dir) } else { !is_made_here(run) });
        let lead = Lead::LatestOf(HashSet::new());
        let Selection { runs, judged_by, left_out, .. } = Selection::among(present, dir, &lead)?;
        Ok(Self { runs, judged_by, left_out: left_out.len() })
    }
}

/// Divides the runs into the `leading` ones with the `others` that are comparable with them, and the rest.
fn join(mut leading: Vec<Run>, others: Vec<Run>) -> Result<(Vec<Run>, Vec<Run>)> {
    let (others, mut left_out): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|run| run.summary.build == leading[0].summary.build);
    if !others.is_empty() {
        let groups = comparable_groups_led_by(leading, others);
        let mut groups = groups.map_err(Error::incomplete)?;
        leading = groups.remove(0);
        left_out.extend(groups.into_iter().flatten());
    }
    Ok((leading, left_out))
}

fn named(run: &Run, dir: &Path) -> NamedRun {
    NamedRun {
        scheme: run.summary.scheme.clone(),
        seed: run.summary.seed,
        digest: run.summary.digest.clone(),
        scenario_hash: run.scenario_hash().map(str::to_owned),
        dir: run.dir.strip_prefix(dir).ok().map(|it| it.to_string_lossy().into_owned()),
        ..NamedRun::default()
    }
}

fn notes_on_left_out(runs: &[Run], left_out: &[Run]) -> Vec<String> {
    const REMEDY: &str = "`fabric-bench report DIR --like RUN` reports on them.";
    let build = &runs[0].summary.build;
    let foreign = left_out.iter().filter(|run| run.summary.build != *build).count();
    let mut notes = Vec::new();
    if let unlike @ 1.. = left_out.len() - foreign {
        notes.push(format!(
            "Runs in this folder that had other inputs, or repeat a seed, are left out: {unlike}. {REMEDY}"
        ));
    }
    if foreign > 0 {
        notes.push(format!(
            "Runs in this folder that another build made are left out, because builds may give \
             other results: {foreign}. {REMEDY}"
        ));
    }
    if build.is_none() && runs.len() > 1 {
        notes
            .push("These runs do not say which build made them, so they may be of several.".into());
    }
    notes
}

/// Names the `paths` that could not be searched, if there are any.
fn note_on(place: &str, reason: &str, paths: &[PathBuf]) -> Option<String> {
    let names = Vec::from_iter(paths.iter().map(|it| it.display().to_string())).join(", ");
    (!paths.is_empty())
        .then(|| format!("Any runs {place} are left out, because {reason}: {names}."))
}
