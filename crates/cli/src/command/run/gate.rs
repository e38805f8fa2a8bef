//! The exit code of `run`, which `--require` makes a gate for CI.

use fabric_bench::verdict::Grade;
use fabric_bench::{Results, Simulated, Status, Summary};

use crate::exit::{Exit, Failure};

/// What the exit code depends on.
#[derive(Clone, Copy)]
pub struct Ending {
    /// Whether every run has a result, which a deadlock is too. A run whose plug-in or model failed has none.
    pub is_complete: bool,
    /// Whether every run finished, or reached the time at which it was asked to stop.
    pub went_as_asked: bool,
    /// Whether a scheme that this command ran passes.
    pub passes: bool,
    /// Whether such a scheme has failed nothing, but lacks runs that another command planned.
    pub may_pass_later: bool,
}

impl Ending {
    /// The ending of a command, which `is_folder` if it resumed a folder alone.
    pub fn of(simulated: &Simulated, results: Option<&Results>, is_folder: bool) -> Self {
        let runs = || simulated.runs().iter().map(|run| &run.summary);
        let mut passing = results.iter().flat_map(|results| results.verdict().passing());
        // A folder that is resumed alone may lack runs that its command never began. One that `until`
        // stopped has a digest, and is not waited for.
        let missing = || {
            let all = results.iter().flat_map(|results| &results.verdict().scope.missing);
            all.filter(|run| run.digest.is_none())
        };
        let lacks_runs = is_folder
            && (missing().next().is_some()
                || results.is_some_and(|it| it.verdict().needs_more_seeds()));
        let has_failed_run =
            runs().any(|run| run.reason.as_deref() == Some(Summary::INVARIANT_VIOLATED));
        let mut schemes = results.iter().flat_map(|results| &results.verdict().schemes);
        Self {
            may_pass_later: schemes.any(|it| {
                it.grade == Grade::Unconfirmed
                    && missing().any(|run| run.scheme == it.scheme)
                    && runs().any(|run| run.scheme == it.scheme)
            }),
            is_complete: simulated.is_complete() && !lacks_runs && !has_failed_run,
            went_as_asked: runs().all(|run| {
                run.status == Status::Finished || run.reason.as_deref() == Some(Summary::TIME_LIMIT)
            }),
            // The verdict also covers the runs that earlier commands left in the folder.
            passes: passing.any(|it| runs().any(|run| run.scheme == it.scheme)),
        }
    }

    pub fn exit(self, is_gate: bool) -> Exit {
        match self {
            Self { is_complete: false, .. } => Exit::Incomplete,
            Self { passes: false, may_pass_later: true, .. } if is_gate => Exit::Incomplete,
            Self { passes: false, .. } if is_gate => Exit::Failed,
            Self { went_as_asked: false, .. } if !is_gate => Exit::Incomplete,
            _ => Exit::Done,
        }
    }
}

/// A gate without requirements would let everything through.
pub fn nothing_required() -> Failure {
    Failure::bad_input(
        "--require has nothing to check; add a [requirements] table, or give one as in --set \
         requirements.overflow=none",
    )
}
