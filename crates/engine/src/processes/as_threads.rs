//! The processes of a run, played by threads, so that a fuzzer can come between them.

use std::collections::BTreeMap;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use fabric_model::Experiment;
use fabric_records::Summary;

use super::ProcessExecutor;
use super::channel::Channel;
use super::protocol::{Assignment, Plan};
use super::router::{LAUNCHER, Router};
use super::subprocess::serve;
use super::sync_mode::SyncModeSelector;
use crate::barrier::BarrierState;
use crate::batcher::RecordBatcher;
use crate::coordinator::Coordinator;
use crate::initial_state::InitialState;
use crate::partitioning::Partitioning;
use crate::recorder::Recorder;
use crate::{Error, RunControl, RunOutput};

/// Runs `experiment` in so many `parts`. `pipe` makes each socket: its reading end, and its
/// writing end.
#[doc(hidden)]
pub fn run_subprocesses_as_threads(
    experiment: &Experiment,
    partitions: usize,
    RunOutput { writer, summary: initial_summary }: RunOutput,
    control: &RunControl<'_>,
    mut pipe: impl FnMut() -> (UnixStream, UnixStream),
) -> Result<Summary, Error> {
    let partitioning = Partitioning::exactly(&experiment.fabric.topology, partitions);
    let plan = &Plan::new(&experiment.fabric, &partitioning);
    let mut join = || {
        let (there, back) = (pipe(), pipe());
        (Channel::new(back.0, there.1), Channel::new(there.0, back.1))
    };
    let (root, to_launcher) = join();
    let mut channels = Vec::from_iter((0..partitioning.partitions()).map(|_| BTreeMap::new()));
    channels[plan.tree.top_down[0]].insert(LAUNCHER, to_launcher);
    for partition in 0..partitioning.partitions() {
        for &peer in plan.tree.neighbours(partition).range(partition..) {
            let (near, far) = join();
            channels[partition].insert(peer, near);
            channels[peer].insert(partition, far);
        }
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("one can start");
    let batcher =
        RecordBatcher::new(Recorder::new(experiment, &writer, initial_summary)?, None, &pool);
    std::thread::scope(|scope| {
        let assignments = partitioning.split(InitialState::of_all_nodes(experiment)).into_iter();
        for (partition, (states, channels)) in assignments.zip(channels).enumerate() {
            let router = Router::over(&plan.tree, partition, channels);
            scope.spawn(move || serve(plan, Assignment { partition, states }, router));
        }
        // It has no folder, and nothing can be below this.
        let (sync_mode, dir) = (SyncModeSelector::new(plan), PathBuf::from("/dev/null"));
        let mut executor = ProcessExecutor {
            experiment,
            root,
            sync_mode,
            subprocesses: Vec::new(),
            dir,
            should_stop: control.should_stop,
        };
        Coordinator { experiment, batcher, control, barrier: BarrierState::default() }
            .coordinate(&mut executor)
    })
}
