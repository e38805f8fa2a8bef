//! Which of a folder's runs may stand side by side.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::Path;
use std::{fs, io};

use fabric_records::{Error, Run, Summary, read_plain};
use fabric_scenario::Resolved;
use toml::{Table, Value};

use crate::setup::load_scenario;
use crate::unless_read_failed;

/// The tables of a scenario that say what hosts and links there are. No variant may set them.
const HARDWARE_TABLES: [&str; 3] = ["topology", "servers", "storage"];

/// What every run in a comparison must have in common.
#[derive(PartialEq)]
struct Shared {
    version: String,
    build: Option<String>,
    /// The name, the profile, the [`HARDWARE_TABLES`], the load and the faults.
    scenario: Table,
    /// The files that those name.
    files: BTreeMap<OsString, Vec<u8>>,
}

/// Runs that may be compared.
#[derive(Default)]
struct Group {
    runs: Vec<Run>,
    /// `None` for a lone run whose inputs are missing or not understood.
    shared: Option<Shared>,
    /// For each label, its own settings and the seeds that it has.
    labels: BTreeMap<String, (Table, BTreeSet<u64>)>,
}

/// Sorts runs into groups that may be compared. Each joins the first that it fits.
///
/// They must be of the same version, build, profile, topology, servers, storage, load and faults. A label must mean the same settings
/// on every seed, and have each seed once.
///
/// # Errors
/// If a read of a run's inputs fails. To leave that run out could turn a miss into a pass.
pub fn comparable_groups(runs: impl IntoIterator<Item = Run>) -> Result<Vec<Vec<Run>>, Error> {
    let mut groups: Vec<Group> = Vec::new();
    for run in runs {
        let Some((shared, own)) = inputs(&run)? else {
            groups.push(Group { runs: vec![run], ..Group::default() });
            continue;
        };
        let Summary { scheme, seed, .. } = &run.summary;
        let fits = |group: &&mut Group| {
            let label = group.labels.get(scheme);
            label.is_none_or(|(settings, seeds)| !seeds.contains(seed) && *settings == own)
                && group.shared.as_ref() == Some(&shared)
        };
        let group = match groups.iter_mut().find(fits) {
            Some(group) => group,
            None => groups.push_mut(Group { shared: Some(shared), ..Group::default() }),
        };
        group.labels.entry(scheme.clone()).or_insert((own, BTreeSet::new())).1.insert(*seed);
        group.runs.push(run);
    }
    Ok(groups.into_iter().map(|group| group.runs).collect())
}

/// A run's resolved scenario in two parts. The second may differ between schemes.
fn inputs(run: &Run) -> Result<Option<(Shared, Table)>, Error> {
    let bytes = match read_plain(&run.scenario()) {
        // With hashes, the file was there when the run was opened.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !run.has_hashes() => {
            return Ok(None);
        }
        read => read.map_err(failed_read(&run.scenario()))?,
    };
    let files = input_files(run)?;
    let text = match String::from_utf8(bytes) {
        Ok(text) if fabric_scenario::is_resolved_by_earlier_version(&text) => resolve_again(run)?,
        text => text.ok(),
    };
    Ok(text.and_then(|text| split(&text, &run.summary, files)))
}

pub(crate) fn failed_read(path: &Path) -> impl Fn(io::Error) -> Error {
    |error| Error::Read(path.to_owned(), error.into())
}

/// Whether a `run` had the fabric and load of a `resolved` scenario, which may be of another scheme.
pub fn has_fabric_and_load(run: &Run, resolved: &Resolved) -> bool {
    let files = resolved.files.iter().map(|(name, bytes)| (name.into(), bytes.to_vec()));
    let planned = split(&resolved.toml, &run.summary, files.collect());
    inputs(run).ok().flatten().zip(planned).is_some_and(|((theirs, _), (ours, _))| theirs == ours)
}

/// Does the work of [`inputs`], for the `text` of a scenario and the `files` that it names.
fn split(
    text: &str,
    summary: &Summary,
    mut files: BTreeMap<OsString, Vec<u8>>,
) -> Option<(Shared, Table)> {
    // A plug-in belongs to its scheme, whose table names it by its hash.
    files.retain(|name, _| !name.as_encoded_bytes().ends_with(b".wasm"));
    // An earlier version may have written the same settings under their former names.
    let mut whole = fabric_scenario::canonical_table(text).ok()?;
    whole.retain(|key, _| !["seed", "schemes", "requirements"].contains(&key));
    let is_shared = |(key, value): &(String, Value)| {
        HARDWARE_TABLES.contains(&key.as_str()) || !value.is_table()
    };
    let (scenario, own) = whole.into_iter().partition(is_shared);
    let (version, build) = (summary.version.clone(), summary.build.clone());
    Some((Shared { version, build, scenario, files }, own))
}

/// Returns a run's scenario as this version resolves it, with the keys and the profile that an earlier
/// version left out.
fn resolve_again(run: &Run) -> Result<Option<String>, Error> {
    let scenario = unless_read_failed(load_scenario(run), run)?.ok();
    Ok(scenario.and_then(|it| Some(it.resolved(it.labels().first()?, run.summary.seed).toml)))
}

/// A run folder has a copy of each file that its scenario names, as `input-<n>`.
fn input_files(run: &Run) -> Result<BTreeMap<OsString, Vec<u8>>, Error> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(&run.dir).map_err(failed_read(&run.dir))? {
        let name = entry.map_err(failed_read(&run.dir))?.file_name();
        if name.as_encoded_bytes().starts_with(b"input-") {
            let path = run.dir.join(&name);
            files.insert(name, read_plain(&path).map_err(failed_read(&path))?);
        }
    }
    Ok(files)
}
