//! Makes the rows that a condensed run has not kept, for the commands that need them.

use std::num::NonZeroUsize;

use fabric_records::Run;
use fabric_study::{Error, RemadeFolder, usable_cores};

use crate::exit::{Failure, Outcome, eprint_line};

/// Does a `task` on `run` with all its rows. If this build cannot make them, the task gets what was stored,
/// and the command ends as incomplete.
pub fn with_all_rows(
    run: &Run,
    threads: Option<NonZeroUsize>,
    task: impl FnOnce(&Run) -> Outcome,
) -> Outcome {
    if run.summary.condensed.is_none() {
        return task(run);
    }
    let folder = RemadeFolder::new()?;
    crate::signals::remove_on_signal(folder.path());
    if !run.summary.can_resume() {
        eprint_line(format!(
            "{} keeps totals in place of its slices. Their rows need the run to be simulated again, which took \
         {:.0} s.",
            run.dir.display(),
            run.summary.wall_seconds.ceil()
        ));
    }
    match folder.fill(run, usable_cores(threads)) {
        Err(Error::Refused(why)) => {
            let why = match task(run) {
                Ok(_) => format!("only what was stored is shown: {why}"),
                Err(_) => why,
            };
            Err(Failure::incomplete(why))
        }
        remade => task(&remade?),
    }
}
