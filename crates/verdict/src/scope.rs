//! What a verdict judged, and what it lacks.
//!
//! A verdict outlives the command that made it, and its runs may be resumed, deleted or joined by
//! others. So it names them, and whoever shows a stored verdict first compares those names with the
//! runs that are there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use fabric_measure::RequirementStatus;
use fabric_measure::phrases::counted;
use fabric_scenario::Requirement;
use serde::{Deserialize, Serialize};

/// The runs and the requirements that a verdict judged, and the runs that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    /// The runs that it judged, in order of scheme and seed.
    pub runs: Vec<NamedRun>,
    /// What it held all of them to.
    pub requirements: Vec<Requirement>,
    /// The runs that were asked for and have no result, in the same order.
    pub missing: Vec<NamedRun>,
    /// The runs in its folder that cannot be compared with those that it judged.
    pub left_out: Vec<NamedRun>,
    /// The [`JUDGING`](crate::JUDGING) that gave it. Earlier versions recorded none.
    #[serde(default)]
    pub judging: Option<String>,
}

/// One run in a [`Scope`].
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NamedRun {
    /// The scheme's label.
    pub scheme: String,
    /// The seed.
    pub seed: u64,
    /// Its digest, if it has one.
    pub digest: Option<String>,
    /// The hash of its `scenario.toml`, if it has a folder with hashes.
    pub scenario_hash: Option<String>,
    /// Its folder, relative to that of the verdict, if it has one there.
    pub dir: Option<String>,
    /// How many of the requirements it is sure to meet, if it was judged.
    pub met: Option<usize>,
    /// How many of the others are unsure, and so not known to be missed.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub unsure: usize,
    /// Whether its own scenario stopped it before its load had ended, as `until` does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_stopped: bool,
    /// Whether it passes, if it was judged. The verdicts of earlier versions do not say.
    #[serde(default)]
    pub mark: Option<RequirementStatus>,
}

/// What tells a run from another that has taken its place. The digest alone does not, because a run
/// with other requirements or on another chip can have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunIdentity<'a> {
    /// See [`NamedRun::digest`].
    pub digest: Option<&'a str>,
    /// See [`NamedRun::scenario_hash`].
    pub scenario_hash: Option<&'a str>,
}

impl Scope {
    /// Joins the scopes of the verdicts in some `folders`, each with its name, into that of a verdict beside them.
    pub fn of_folders(folders: impl Iterator<Item = (String, Self)>) -> Option<Self> {
        let from_above = |(name, mut scope): (String, Self)| {
            for run in scope.runs.iter_mut().chain(&mut scope.missing).chain(&mut scope.left_out) {
                run.dir = run.dir.take().map(|dir| format!("{name}/{dir}"));
            }
            scope
        };
        folders.map(from_above).reduce(|mut all, next| {
            all.runs.extend(next.runs);
            all.missing.extend(next.missing);
            all.left_out.extend(next.left_out);
            all
        })
    }

    /// Adds to the missing runs each of these schemes and seeds that was not judged.
    pub(crate) fn expect<'a>(&mut self, planned: impl IntoIterator<Item = (&'a str, u64)>) {
        let named = self.runs.iter().chain(&self.missing);
        let named = BTreeSet::from_iter(named.map(|run| (run.scheme.as_str(), run.seed)));
        let absent = BTreeSet::from_iter(planned.into_iter().filter(|run| !named.contains(run)));
        let name = |(scheme, seed): (&str, u64)| NamedRun {
            scheme: scheme.to_owned(),
            seed,
            ..NamedRun::default()
        };
        self.missing.extend(absent.into_iter().map(name));
        self.missing.sort();
    }

    /// A sentence that counts the missing runs, if there are any.
    pub fn shortfall(&self) -> Option<String> {
        let total = self.runs.len() + self.missing.len();
        let stopped = self.missing.iter().filter(|run| run.was_stopped).count();
        let of_stopped = (stopped > 0).then(|| {
            let all = counted(total as u64, "run");
            format!("As asked, {stopped} of {all} stopped before the load had ended, and so cannot be judged.")
        });
        let sentences =
            shortfall(self.missing.len() - stopped, total).into_iter().chain(of_stopped);
        sentences.reduce(|text, next| text + " " + &next)
    }

    /// All the runs that it names.
    pub fn named(&self) -> impl Iterator<Item = &NamedRun> {
        self.runs.iter().chain(&self.missing).chain(&self.left_out)
    }

    /// Returns a test of whether a run in a folder, which is relative to the verdict's, would be one
    /// of the verdict's comparison.
    ///
    /// A run lies in `COMPARISON/SCHEME/SEED`. A verdict is about the comparison in which it lies,
    /// and about those further down from which it took runs.
    pub fn covering(&self) -> impl Fn(&str) -> bool + '_ {
        let dirs = self.runs.iter().chain(&self.missing).filter_map(|run| run.dir.as_deref());
        let comparisons = BTreeSet::from_iter(dirs.map(comparison_of).chain([Path::new("")]));
        move |dir| comparisons.contains(comparison_of(dir))
    }

    /// Counts the runs that have changed since the verdict was made, which is out of date unless there
    /// are none. It is given the folder and the identity of each run that is now `present` below it.
    pub fn changes<'a>(
        &self,
        present: impl IntoIterator<Item = (&'a str, RunIdentity<'a>)>,
    ) -> usize {
        let (present, covers) = (BTreeMap::from_iter(present), self.covering());
        let known = BTreeSet::from_iter(self.named().filter_map(NamedRun::placed));
        let judged = self.runs.iter().filter_map(NamedRun::placed);
        let gone = judged.filter(|(dir, identity)| present.get(dir) != Some(identity));
        let results = present.iter().map(|(&dir, &identity)| (dir, identity));
        let new =
            results.filter(|run| run.1.digest.is_some() && covers(run.0) && !known.contains(run));
        BTreeSet::from_iter(gone.chain(new).map(|(dir, _)| dir)).len()
    }
}

impl NamedRun {
    /// Its folder and its identity, if it has a folder.
    pub fn placed(&self) -> Option<(&str, RunIdentity<'_>)> {
        let (digest, scenario_hash) = (self.digest.as_deref(), self.scenario_hash.as_deref());
        Some((self.dir.as_deref()?, RunIdentity { digest, scenario_hash }))
    }
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

fn comparison_of(run_dir: &str) -> &Path {
    Path::new(run_dir).ancestors().nth(2).unwrap_or(Path::new(""))
}

/// The sentence that leads any answer from runs of which some are `missing`.
pub fn shortfall(missing: usize, total: usize) -> Option<String> {
    let (all, verb) = (counted(total as u64, "run"), if missing == 1 { "has" } else { "have" });
    (missing > 0).then(|| format!("This is partial: {missing} of {all} {verb} no result so far."))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(dir: &str, digest: Option<&str>) -> NamedRun {
        NamedRun { dir: Some(dir.into()), digest: digest.map(Into::into), ..NamedRun::default() }
    }

    #[test]
    fn a_verdict_is_out_of_date_only_if_its_own_comparisons_have_other_results() {
        let scope = Scope {
            runs: vec![run("o/hpcc/seed-1", Some("a"))],
            missing: vec![run("o/hpcc/seed-2", None)],
            left_out: vec![run("o/swift/seed-1", Some("b"))],
            ..Scope::default()
        };
        let judged = ("o/hpcc/seed-1", Some("a"));
        for (present, changes) in [
            (vec![judged], 0),
            (vec![judged, ("o/hpcc/seed-2", None), ("o/swift/seed-1", Some("b"))], 0),
            (vec![judged, ("o/dctcp/seed-1", None), ("p/hpcc/seed-1", Some("c"))], 0),
            (vec![], 1),
            (vec![("o/hpcc/seed-1", Some("c"))], 1),
            (vec![judged, ("o/hpcc/seed-2", Some("c"))], 1),
            (vec![judged, ("o/dctcp/seed-1", Some("c")), ("dctcp/seed-1", Some("c"))], 2),
        ] {
            let runs = Vec::from_iter(present.iter().map(|&(dir, digest)| run(dir, digest)));
            assert_eq!(
                scope.changes(runs.iter().filter_map(NamedRun::placed)),
                changes,
                "{present:?}"
            );
        }
    }
}
