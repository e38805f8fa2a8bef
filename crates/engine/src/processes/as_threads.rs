//! Runs the protocol of the subprocesses on threads of this process, so that the fuzzer can corrupt
//! the messages between them.

use std::collections::BTreeMap;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use fabric_model::Experiment;
use fabric_records::Summary;

use super::ProcessExecutor;
use super::channel::Channel;
use super::protocol::{Assignment, Plan};
use super::sockets::{LAUNCHER, Sockets};
use super::subprocess::serve;
use super::sync_mode::SyncModeSelector;
use crate::barrier::BarrierState;
use crate::batcher::RecordBatcher;
use crate::control::{RunControl, RunOutput};
use crate::coordinator::Coordinator;
use crate::error::Error;
use crate::initial_state::InitialState;
use crate::partitioning::Partitioning;
use crate::recorder::Recorder;

/// For the fuzzer only: runs `experiment` in `partitions` partitions, with a thread in place of
/// each subprocess.
///
/// `pipe` is called for each direction of each channel, and returns the reading end and the writing
/// end.
#[doc(hidden)]
pub fn run_subprocesses_as_threads(
    experiment: &Experiment,
    partitions: usize,
    output: RunOutput,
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
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
    let recorder = Recorder::new(experiment, &output.writer, output.summary)?;
    let batcher = RecordBatcher::new(recorder, None, &pool);
    std::thread::scope(|scope| {
        let assignments = partitioning.split(InitialState::of_all_nodes(experiment)).into_iter();
        for (partition, (states, channels)) in assignments.zip(channels).enumerate() {
            let sockets = Sockets::over(&plan.tree, partition, channels);
            scope.spawn(move || serve(plan, Assignment { partition, states }, sockets, None));
        }
        let sync_mode = SyncModeSelector::new(plan);
        // This executor has no folder. It deletes a file in `dir` when it is dropped, and no file
        // can exist under this path.
        let dir = PathBuf::from("/dev/null");
        let mut executor = ProcessExecutor {
            experiment,
            root,
            heartbeats: None,
            sync_mode,
            subprocesses: Vec::new(),
            dir,
            should_stop: control.should_stop,
        };
        Coordinator {
            experiment,
            batcher,
            control,
            barrier: BarrierState::default(),
            stop_rule: None,
        }
        .coordinate(&mut executor)
    })
}
