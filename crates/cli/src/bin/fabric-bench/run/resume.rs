//! `run --resume`: finding the runs to go on with.

use std::path::Path;

use fabric_records::{Run, RunWriter};
use fabric_scenario::{Loader, Request, Scenario};

use super::args::Args;
use crate::exit::Failure;
use crate::folders::runs_in;

/// The folder to resume, if it was given instead of a scenario.
pub fn lone_folder(args: &Args) -> Result<Option<&Path>, Failure> {
    let folder = match (&args.what.scenario, &args.out) {
        (Some(folder), _) if args.recovery.resume && folder.is_dir() => folder,
        (None, Some(folder)) if args.recovery.resume && args.what.topology.is_none() => folder,
        _ => return Ok(None),
    };
    let files = [&args.what.topology, &args.what.flows, &args.what.faults];
    let changes_inputs = files.iter().any(|file| file.is_some())
        || !(args.what.schemes.is_empty()
            && args.what.sets.is_empty()
            && args.what.profile.is_none())
        || (args.what.seed.is_some() || args.seeds != 1)
        || args.out.as_ref().is_some_and(|out| out != folder);
    if changes_inputs {
        return Err(Failure::bad_input(
            "runs go on with the inputs in their folder; give it alone, or repeat the whole command",
        ));
    }
    Ok(Some(folder))
}

/// The runs in or below `folder`. None may be alive.
pub fn idle_runs(folder: &Path) -> Result<Vec<Run>, Failure> {
    let runs = runs_in(folder)?;
    runs.iter().try_for_each(|run| RunWriter::ensure_idle(&run.dir)).map_err(Failure::bad_input)?;
    Ok(runs)
}

/// The scenario that a run was begun with.
pub fn scenario_of(run: &Run) -> Result<Scenario, Failure> {
    let schemes = vec![run.summary.scheme.clone()];
    let request = Request { scenario: Some(run.scenario()), schemes, ..Request::default() };
    Ok(Loader::within(&run.dir).load(&request)?)
}
