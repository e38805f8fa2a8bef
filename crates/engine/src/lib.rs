//! A conservative parallel discrete-event simulator for the switches and NICs of `fabric-model`.
//!
//! # The problem
//!
//! A run on a fabric of a few thousand nodes has hundreds of millions of link transmissions. It
//! must be fast, and it must give exactly the same records on one thread, on many threads, in a
//! process for each node and on several machines, so that a result can be reproduced anywhere.
//!
//! # The option that was rejected
//!
//! ns-3 keeps one priority queue of events for the whole simulation and pops them in order of time.
//! Consecutive events then belong to different nodes, so almost every event misses the cache. That
//! design was built for this model too, and it was three times slower on one thread
//! (`journal/001-time-model.md`). It would also have needed a second mechanism for running in
//! parallel.
//!
//! # The design
//!
//! A frame takes at least a link's propagation delay, plus the time to serialise the smallest frame
//! and the latency of the nodes at the link's ends, to reach the other end. That time is the link's
//! *lookahead*. If all the neighbours of a node have reached time `t`, nothing that they have yet
//! to send can arrive before `t` plus the lookahead, which is the node's *safe time*. The node can
//! therefore process all its events before the safe time, a *time window*, without consulting any
//! other node, while its state stays in the cache. Each node has its own inbox of arrivals and its
//! own timers. There is no global event queue and no rollback.
//!
//! The nodes are divided into *partitions*, one for each thread, process or machine. The nodes of
//! one tier (hosts, leaves, spines or core switches) in one partition share a clock, and form a
//! *logical process* (LP). The same windows that make one thread fast keep the partitions in step:
//!
//! | [`Placement`] | How partitions synchronise |
//! |---|---|
//! | threads | The tiers take turns, and after each turn all threads exchange their clocks in shared memory. |
//! | processes | A spanning tree agrees on each window. While the fabric is busy, neighbours synchronise in pairs instead. |
//! | machines | After each window, every machine tells every other the time of its next event. |
//!
//! All partitions meet at a *barrier* at each multiple of 100 µs of simulated time, except where
//! nothing has happened since the last one. That time is an *epoch*. A very large or fast fabric has
//! barriers within an epoch too, as its wall time requires, so that it can be stopped soon. Only at a barrier does the engine
//! collect records, check invariants, report progress, take a checkpoint or end the run.
//!
//! # Why every placement gives the same result
//!
//! The windows depend on the placement, but nothing that a node can observe does. A node handles
//! its arrivals in order of time and port, wherever the windows begin and end. Barriers fall at the
//! same simulated times in every placement, so a run always ends at the same time. Records are
//! sorted by time and node before they are written. The *digest* in a run's summary is a hash of
//! the results, and the tests compare it between placements.
//!
//! # The modules, from the top down
//!
//! 1. [`run`] makes an `attempt`. If a process is lost, it makes another from the last
//!    `checkpoint`.
//! 2. The `coordinator` is the main loop. At each `barrier` it decides whether the run is over, and
//!    passes the nodes' records through the `batcher` to the `recorder`, which writes the tables.
//!    At the end, `deadlock` continues copies of the run to test the cycles on which a watchdog acted.
//! 3. An `executor` advances all nodes to the next barrier and returns a `barrier_report`. There
//!    are three: `threads`, `processes` and `machines`. Each divides the nodes by a `partitioning`.
//!    The last two exchange messages in the `wire` format, which the `validator` checks.
//! 4. A `scheduler` runs the LPs of one partition window by window, as far as the `lookahead`
//!    allows. It builds each node from an `initial_state`, and reports a broken invariant as a
//!    `violation`.

mod activity;
mod attempt;
mod background;
mod barrier;
mod barrier_report;
mod batcher;
mod checkpoint;
mod control;
mod coordinator;
mod deadlock;
mod error;
mod executor;
mod heartbeat;
mod horizon;
mod initial_state;
mod lookahead;
mod machines;
mod memory;
mod other_model;
mod partitioning;
mod pause_bound_check;
mod placement;
mod processes;
pub mod program;
mod recorder;
mod replay;
mod scheduler;
mod spare_cores;
mod threads;
mod validator;
mod violation;
mod wait_for;
mod window;
mod wire;

use fabric_model::Experiment;
use fabric_model::record::Record;
use fabric_records::Summary;

pub use activity::cpu_time_between_runs;
pub use attempt::Attempts;
pub use checkpoint::{CheckpointFolder, CheckpointStore, Checkpoints, to_exact_vec};
pub use control::observer::Observer;
pub use control::{RunControl, RunOutput};
pub use error::Error;
pub use fabric_forkjoin::LentCores;
pub use machines::{Mesh, PeerConnection, serve_as_follower};
pub use memory::{
    MemoryBounds, MemoryNeeds, Reservation, WindowMemory, is_any_run_in_memory, is_memory_short,
};
pub use other_model::{ModelRun, NetworkModel};
pub use partitioning::{lookahead_between_processes, useful_threads};
pub use placement::Placement;
pub use processes::{is_left_by_subprocesses, run_subprocesses_as_threads, serve_as_subprocess};
pub use recorder::initial_summary;
pub use replay::replay;
pub use spare_cores::{CoreShare, SpareCores, speedup};
pub use violation::catching_panics;
pub use window::{OpenWindow, WindowEnd, WindowEvent, run_window};

use recorder::Recorder;

/// Runs `experiment` into the run folder `output`, and returns the run's final summary.
///
/// A run that deadlocks, stalls or is cancelled is not an error: its summary gives the reason.
pub fn run(
    experiment: &Experiment,
    placement: &Placement,
    output: RunOutput,
    control: &RunControl<'_>,
) -> Result<Summary, Error> {
    Attempts { experiment, placement, checkpoints: None, control, observer: None }.run(output)
}

/// Runs `experiment` as [`run`] does, but resumes from the newest valid checkpoint in
/// `checkpoints`, if there is one, and takes new checkpoints as it goes.
pub fn run_with_checkpoints(
    experiment: &Experiment,
    placement: &Placement,
    output: RunOutput,
    control: &RunControl<'_>,
    checkpoints: Checkpoints<'_>,
) -> Result<Summary, Error> {
    Attempts { experiment, placement, checkpoints: Some(checkpoints), control, observer: None }
        .run(output)
}

/// Writes a run folder from `records` that nodes produced outside this engine, as those of a live
/// fabric do.
///
/// The summary in `output` must be complete, except for the totals that the records add up to.
pub fn write_records(
    experiment: &Experiment,
    records: Vec<Record>,
    output: RunOutput,
) -> Result<(), Error> {
    let mut recorder = Recorder::new(experiment, &output.writer, output.summary)?.with_all_rows();
    recorder.write(&Recorder::sort(&[vec![records]]), &mut |_, _| {})?;
    let summary = conclude_records(recorder)?;
    Ok(output.writer.finish(&summary)?)
}

/// Does as [`write_records`] with the successive epochs of records that `simulate` passes to its argument. They are not
/// held in memory, and are condensed if those of a whole run would be.
pub fn write_batches<T, E: From<Error>>(
    experiment: &Experiment,
    output: RunOutput,
    simulate: impl FnOnce(&mut dyn FnMut(Vec<Record>)) -> Result<T, E>,
) -> Result<T, E> {
    write_batches_as(|recorder| recorder.of_estimate(), experiment, output, simulate)
}

/// Does as [`write_batches`], but gives every message a row, as [`write_records`] does.
pub fn write_all_rows_of_batches<T, E: From<Error>>(
    experiment: &Experiment,
    output: RunOutput,
    simulate: impl FnOnce(&mut dyn FnMut(Vec<Record>)) -> Result<T, E>,
) -> Result<T, E> {
    write_batches_as(|recorder| recorder.with_all_rows(), experiment, output, simulate)
}

fn write_batches_as<T, E: From<Error>>(
    kind: fn(Recorder<'_>) -> Recorder<'_>,
    experiment: &Experiment,
    output: RunOutput,
    simulate: impl FnOnce(&mut dyn FnMut(Vec<Record>)) -> Result<T, E>,
) -> Result<T, E> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().map_err(Error::no_thread)?;
    let recorder =
        Recorder::new(experiment, &output.writer, output.summary).map_err(Error::from)?;
    let recorder = kind(recorder);
    let (mut batcher, mut written) = (batcher::RecordBatcher::new(recorder, None, &pool), Ok(()));
    let result = simulate(&mut |records| {
        if written.is_ok() {
            written = batcher.add(vec![records]);
        }
    })?;
    written.and_then(|()| batcher.flush())?;
    let recorder = batcher.take_recorder()?;
    drop(batcher);
    let summary = pool.install(|| conclude_records(recorder))?;
    pool.install(|| output.writer.finish(&summary)).map_err(Error::from)?;
    Ok(result)
}

fn conclude_records(mut recorder: Recorder<'_>) -> Result<fabric_records::Summary, Error> {
    let cycles = recorder.take_cycles();
    recorder.write_cycles(&deadlock::presume(cycles))?;
    Ok(recorder.into_summary())
}
