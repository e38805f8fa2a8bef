//! Which of a folder's runs may stand side by side.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::path::Path;

use fabric_records::{Error, Run, Summary, read_plain};
use fabric_scenario::{Fingerprint, Resolved, RunSettings};

use crate::setup::load_scenario;
use crate::unless_read_failed;

/// Runs that may be compared.
#[derive(Default)]
struct Group {
    runs: Vec<Run>,
    /// For each label, its inputs and the seeds that it has. It is empty for a lone run whose inputs are
    /// missing or not understood.
    labels: BTreeMap<String, (Fingerprint, BTreeSet<u64>)>,
}

impl Group {
    fn admits(&self, run: &Summary, inputs: Fingerprint) -> bool {
        let (first, own) = (&self.runs[0].summary, self.labels.get(&run.scheme));
        // Estimates check less than packets do, so they stand beside those only if one command asked for both.
        let is_asked_together = |other: &Run| {
            run.asked_unix_micros.is_some()
                && other.summary.asked_unix_micros == run.asked_unix_micros
        };
        let has_its_method = self.labels.values().any(|(theirs, _)| theirs.method == inputs.method);
        (has_its_method || self.runs.iter().any(is_asked_together))
            && (&first.version, &first.build) == (&run.version, &run.build)
            && self.labels.values().next().is_some_and(|(theirs, _)| theirs.shared == inputs.shared)
            && own.is_none_or(|(theirs, seeds)| *theirs == inputs && !seeds.contains(&run.seed))
    }

    fn add(&mut self, run: Run, inputs: Option<Fingerprint>) {
        if let Some(inputs) = inputs {
            let Summary { scheme, seed, .. } = &run.summary;
            self.labels.entry(scheme.clone()).or_insert((inputs, BTreeSet::new())).1.insert(*seed);
        }
        self.runs.push(run);
    }
}

/// Sorts runs into groups that may be compared. Each joins the first that it fits.
///
/// They must have the same version, build and [`Fingerprint::shared`], and the same [`Fingerprint::method`] unless one
/// command asked for them. A label must mean the same settings
/// on every seed, and have each seed once.
///
/// # Errors
/// If a read of a run's inputs fails. To leave that run out could turn a miss into a pass.
pub fn comparable_groups(runs: impl IntoIterator<Item = Run>) -> Result<Vec<Vec<Run>>, Error> {
    sort_into(Vec::new(), runs)
}

/// Does as [`comparable_groups`], but the first group begins with all the `leading` runs, which one command
/// asked for.
pub fn comparable_groups_led_by(
    leading: Vec<Run>,
    others: Vec<Run>,
) -> Result<Vec<Vec<Run>>, Error> {
    let mut first = Group::default();
    for run in leading {
        let inputs = inputs(&run)?;
        first.add(run, inputs);
    }
    sort_into(vec![first], others)
}

fn sort_into(
    mut groups: Vec<Group>,
    runs: impl IntoIterator<Item = Run>,
) -> Result<Vec<Vec<Run>>, Error> {
    for run in runs {
        let inputs = inputs(&run)?;
        let fits = |group: &&mut Group| inputs.is_some_and(|it| group.admits(&run.summary, it));
        match groups.iter_mut().find(fits) {
            Some(group) => group.add(run, inputs),
            None => groups.push_mut(Group::default()).add(run, inputs),
        }
    }
    Ok(groups.into_iter().map(|group| group.runs).collect())
}

/// The settings of a `run`, unless its resolved scenario is missing or not understood.
pub fn settings_of(run: &Run) -> Result<Option<RunSettings>, Error> {
    let hash_of = |name: &str| run.hash_of_input(name);
    Ok(resolved_text(run)?.and_then(|text| RunSettings::of(&text, hash_of)))
}

/// A run's scenario as this version resolves it, unless that is missing or not understood.
fn resolved_text(run: &Run) -> Result<Option<String>, Error> {
    let bytes = match read_plain(&run.scenario()) {
        // With hashes, the file was there when the run was opened.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !run.has_hashes() => {
            return Ok(None);
        }
        read => read.map_err(failed_read(&run.scenario()))?,
    };
    Ok(match String::from_utf8(bytes) {
        Ok(text) if fabric_scenario::is_resolved_by_earlier_version(&text) => resolve_again(run)?,
        text => text.ok(),
    })
}

/// The fingerprint of a run's resolved scenario, unless that is missing or not understood.
fn inputs(run: &Run) -> Result<Option<Fingerprint>, Error> {
    let Some(text) = resolved_text(run)? else { return Ok(None) };
    Fingerprint::of(&text, |name| match read_plain(&run.dir.join(name)) {
        // The name may be a tag that only looks like that of a file.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !run.lists_file(name) => Ok(None),
        read => read.map(Some).map_err(failed_read(&run.dir.join(name))),
    })
}

pub(crate) fn failed_read(path: &Path) -> impl Fn(io::Error) -> Error {
    |error| Error::Read(path.to_owned(), error.into())
}

/// Whether a `run` had the fabric and load of a `resolved` scenario, which may be of another scheme.
pub fn has_fabric_and_load(run: &Run, resolved: &Resolved) -> bool {
    let file = |name: &str| resolved.files.iter().find(|it| it.0 == name).map(|it| &it.1);
    let Ok(ours) = Fingerprint::of(&resolved.toml, |name| Ok::<_, Infallible>(file(name)));
    inputs(run).ok().flatten().zip(ours).is_some_and(|(theirs, ours)| theirs.shared == ours.shared)
}

/// Returns a run's scenario as this version resolves it, with the keys and the profile that an earlier
/// version left out.
fn resolve_again(run: &Run) -> Result<Option<String>, Error> {
    let scenario = unless_read_failed(load_scenario(run), run)?.ok();
    Ok(scenario.and_then(|it| Some(it.resolved(it.labels().first()?, run.summary.seed).toml)))
}
