//! Virtual time, and the placement of nodes on threads, processes and machines.
//!
//! Nothing that a node sends arrives sooner than one link delay later, so nodes can live through a
//! *window* of that length without hearing from each other. Windows differ between placements;
//! nothing that is recorded does.
//!
//! From the top down:
//!
//! 1. [`run`] makes an `attempt`, and another from the last `checkpoint` if a process is lost.
//! 2. The `conductor` takes the run from one `stop` to the next. There it hands the nodes' records
//!    to the `clerk`, who saves them up for the `recorder` to turn into tables and a digest.
//! 3. It drives a `crew`, which is `threads`, `processes` or `machines`, as the [`Placement`] says.
//!    Each deals the nodes by a `partition`, and keeps the parts in step in its own way.
//! 4. A `shard` runs one part window by window, as far as `lookahead` allows. Its nodes start from
//!    an `origin`: a load, a snapshot, or another thread. At every stop it checks the invariants of
//!    the nodes that have run, and a `violation` ends the run.

mod attempt;
mod barrier;
mod batcher;
mod checkpoint;
mod coordinator;
mod executor;
mod initial_state;
mod lookahead;
mod machines;
mod partitioning;
mod pause_bound_check;
mod placement;
mod processes;
mod recorder;
mod replay;
mod scheduler;
mod spare_cores;
mod threads;
mod validator;
mod violation;
mod wire;

use std::sync::atomic::AtomicBool;

use fabric_model::Experiment;
use fabric_model::record::Record;
use fabric_records::{RunWriter, Summary};

pub use checkpoint::{CheckpointFolder, CheckpointStore, Checkpoints};
pub use machines::{Mesh, PeerConnection, serve_as_follower};
pub use partitioning::{lookahead_between_processes, useful_threads};
pub use placement::Placement;
pub use processes::{run_subprocesses_as_threads, serve_as_subprocess};
pub use recorder::initial_summary;
pub use replay::replay;
pub use spare_cores::SpareCores;

use attempt::Attempts;
use recorder::Recorder;

/// How a caller follows a run and stops it.
pub struct RunControl<'a> {
    /// Told from time to time what share of the payload has been sent.
    pub on_progress: &'a dyn Fn(f64),
    /// Once set, the run ends soon, as incomplete.
    pub should_stop: &'a AtomicBool,
}

/// The run folder that a run writes into.
pub struct RunOutput {
    /// Writes the folder's tables.
    pub writer: RunWriter,
    /// The summary that the folder was created with; see [`initial_summary`].
    pub summary: Summary,
}

/// Why a run could not be carried through. Its folder says `incomplete`.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The run folder could not be written.
    #[error(transparent)]
    Records(#[from] fabric_records::Error),
    /// A process could not be started, died or fell silent.
    #[error("{0}")]
    ProcessLost(String),
    /// It was stopped with too much still to do. Callers see only its summary.
    #[error("it has too many messages to list the unsent ones, so its tables are empty")]
    TooManyUnsentMessages,
    /// Another machine hung up or fell silent. The run can go on from a checkpoint, on a new mesh.
    #[error("{0}")]
    MachineLost(String),
    /// A node's state became impossible. Callers of [`run`] see only its summary.
    #[error("{0}")]
    InvariantViolated(String),
}

/// Runs `experiment` into a run folder that was begun with `outline`, and returns its summary.
pub fn run(
    experiment: &Experiment,
    placement: &Placement,
    RunOutput { writer, summary: initial_summary }: RunOutput,
    control: &RunControl<'_>,
) -> Result<Summary, Error> {
    Attempts { experiment, placement, checkpoints: None, control }.run(writer, initial_summary)
}

/// As [`run`], but starts from the last of `checkpoints`, if there is one, and takes more.
pub fn run_with_checkpoints(
    experiment: &Experiment,
    placement: &Placement,
    RunOutput { writer, summary: initial_summary }: RunOutput,
    control: &RunControl<'_>,
    checkpoints: Checkpoints<'_>,
) -> Result<Summary, Error> {
    Attempts { experiment, placement, checkpoints: Some(checkpoints), control }
        .run(writer, initial_summary)
}

/// Fills a run folder with what nodes wrote down elsewhere. `summary` says all but the totals.
pub fn write_records(
    experiment: &Experiment,
    records: Vec<Record>,
    RunOutput { writer, summary }: RunOutput,
) -> Result<(), Error> {
    let mut recorder = Recorder::new(experiment, &writer, summary)?;
    recorder.write(&Recorder::sort(&[vec![records]]))?;
    let summary = recorder.into_summary();
    Ok(writer.finish(&summary)?)
}
