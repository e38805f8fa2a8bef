//! `run --resume`: telling a folder to resume from a command to repeat.

use std::path::Path;

use super::args::Args;
use crate::exit::Failure;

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
            && args.what.assignments().is_empty()
            && args.what.profile.is_none())
        || (args.what.seed.is_some() || args.seeds.is_some())
        || args.out.as_ref().is_some_and(|out| out != folder);
    if changes_inputs {
        return Err(Failure::bad_input(
            "runs go on with the inputs in their folder; give it alone, or repeat the whole command",
        ));
    }
    Ok(Some(folder))
}
