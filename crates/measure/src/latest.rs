//! Which of a folder's runs was asked for last. Its requirements hold for all of them.
//!
//! A run's summary says when it was asked for. The rest of this file is for the runs that do not say:
//! those of earlier versions, and those that were fetched from a cluster.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use fabric_durable::WriteTimes;
use fabric_records::{Error, Run};

use crate::comparable::{comparable_groups, failed_read};
use crate::setup::load_scenario;

/// The run that was asked for last.
///
/// # Errors
/// If a read fails. Another run's requirements could turn a miss into a pass.
pub fn latest_run(runs: &[Run]) -> Result<Option<&Run>, Error> {
    if runs.len() < 2 {
        return Ok(runs.first());
    }
    let mut receipts = Receipts::default();
    let times = runs.iter().map(|run| {
        let time = match run.summary.asked_unix_micros {
            Some(micros) => Some(UNIX_EPOCH + Duration::from_micros(micros)),
            None => match receipts.time_of(run)? {
                None => time_of_scenario(run)?,
                time => time,
            },
        };
        Ok((time, run))
    });
    let times = times.collect::<Result<Vec<_>, Error>>()?;
    if let Some(out) = receipts.private.filter(|_| !are_alike(runs)) {
        let problem =
            "you may not read its hidden list of outputs, which says which run is the latest";
        return Err(Error::Read(out, problem.into()));
    }
    Ok(times.into_iter().max_by_key(|&(time, _)| time).map(|(_, run)| run))
}

/// The times that earlier versions recorded in the receipts of a comparison's folder.
#[derive(Default)]
struct Receipts {
    by_folder: BTreeMap<PathBuf, WriteTimes>,
    /// A folder in which some run's time may be in receipts that this user may not read.
    private: Option<PathBuf>,
}

impl Receipts {
    fn time_of(&mut self, run: &Run) -> Result<Option<SystemTime>, Error> {
        // The path that was given may be `.`, or lead through a link.
        let dir = run.dir.canonicalize().map_err(failed_read(&run.dir))?;
        let scenario = dir.join(run.scenario().file_name().unwrap_or_default());
        let Some(out) = dir.ancestors().nth(2) else { return Ok(None) };
        let times = match self.by_folder.entry(out.to_owned()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(WriteTimes::read(out).map_err(|error| {
                let problem = format!("its hidden list of outputs gave: {error}");
                Error::Read(out.to_owned(), problem.into())
            })?),
        };
        match times.of(scenario.strip_prefix(out).unwrap_or(&scenario)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !run.has_hashes() => Ok(None),
            Ok(None) if times.has_private() => {
                self.private = Some(out.to_owned());
                Ok(None)
            }
            time => time.map_err(failed_read(&scenario)),
        }
    }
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
