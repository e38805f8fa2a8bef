//! Which of a folder's runs may stand side by side.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use fabric_durable::WriteTimes;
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

/// The run that was asked for last, as the commands recorded it in their output folders.
///
/// # Errors
/// If a read fails. Another run's requirements could turn a miss into a pass.
pub fn latest_run(runs: &[Run]) -> Result<Option<&Run>, Error> {
    if runs.len() < 2 {
        return Ok(runs.first());
    }
    let (mut times_by_folder, mut folder_in_doubt) = (BTreeMap::new(), None);
    let mut recorded = |run: &Run| {
        // The path that was given may be `.`, or lead through a link.
        let dir = run.dir.canonicalize().map_err(failed_read(&run.dir))?;
        let scenario = dir.join(run.scenario().file_name().unwrap_or_default());
        let Some(out) = dir.ancestors().nth(2) else { return Ok(None) };
        let times = match times_by_folder.entry(out.to_owned()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(WriteTimes::read(out).map_err(|error| {
                let problem = format!("its hidden list of outputs gave: {error}");
                Error::Read(out.to_owned(), problem.into())
            })?),
        };
        match times.of(scenario.strip_prefix(out).unwrap_or(&scenario)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !run.has_hashes() => Ok(None),
            Ok(None) if times.has_private() => {
                folder_in_doubt = Some(out.to_owned());
                Ok(None)
            }
            time => time.map_err(failed_read(&scenario)),
        }
    };
    let times = runs.iter().map(|run| match recorded(run)? {
        None => Ok((time_of_scenario(run)?, run)),
        time => Ok((time, run)),
    });
    let times = times.collect::<Result<Vec<_>, Error>>()?;
    if let Some(out) = folder_in_doubt.filter(|_| !are_alike(runs)) {
        let problem =
            "you may not read its hidden list of outputs, which says which run is the latest";
        return Err(Error::Read(out, problem.into()));
    }
    Ok(times.into_iter().max_by_key(|&(time, _)| time).map(|(_, run)| run))
}

/// Whether it is known not to matter which of the `runs` is the latest, because they are all comparable
/// and state the same requirements.
fn are_alike(runs: &[Run]) -> bool {
    let stated = |run| Some(load_scenario(run).ok()?.requirements().to_vec());
    let first = runs.first().and_then(stated);
    first.is_some()
        && runs.iter().all(|run| stated(run) == first)
        && comparable_groups(runs.to_vec()).is_ok_and(|groups| groups.len() == 1)
}

/// When the scenario of a run was written, if no command recorded that.
///
/// A copy of a folder may have later times, so a run that was simulated here is no later than it
/// began. A cluster may answer with a result that it made long ago, so that does not hold for its runs.
fn time_of_scenario(run: &Run) -> Result<Option<SystemTime>, Error> {
    let written = match fs::metadata(run.scenario()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        found => found.map_err(failed_read(&run.scenario()))?.modified().ok(),
    };
    let began = run.summary.began_unix_seconds.filter(|_| !run.summary.saved);
    let began = began.and_then(|it| UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(it).ok()?));
    Ok(written.into_iter().chain(began).min())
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

fn failed_read(path: &Path) -> impl Fn(io::Error) -> Error {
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
    files: BTreeMap<OsString, Vec<u8>>,
) -> Option<(Shared, Table)> {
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
