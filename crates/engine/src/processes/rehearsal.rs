//! The processes of a run, played by threads, so that a fuzzer can come between them.

use std::collections::BTreeMap;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use fabric_model::Experiment;
use fabric_records::Summary;

use super::Launcher;
use super::channel::Channel;
use super::pace::Pace;
use super::post::{LAUNCHER, Post};
use super::protocol::{Plan, Share};
use super::worker::work;
use crate::clerk::Clerk;
use crate::conductor::Conductor;
use crate::origin::Origin;
use crate::partition::Partition;
use crate::recorder::Recorder;
use crate::stop::Stop;
use crate::{Error, RunControl, RunOutput};

/// Runs `experiment` in so many `parts`. `pipe` makes each socket: its reading end, and its
/// writing end.
#[doc(hidden)]
pub fn run_subprocesses_as_threads(
    experiment: &Experiment,
    parts: usize,
    RunOutput { writer, summary: outline }: RunOutput,
    control: &RunControl<'_>,
    mut pipe: impl FnMut() -> (UnixStream, UnixStream),
) -> Result<Summary, Error> {
    let partition = Partition::exactly(&experiment.fabric.topology, parts);
    let plan = &Plan::new(&experiment.fabric, &partition);
    let mut join = || {
        let (there, back) = (pipe(), pipe());
        (Channel::new(back.0, there.1), Channel::new(there.0, back.1))
    };
    let (root, to_launcher) = join();
    let mut channels = Vec::from_iter((0..partition.parts()).map(|_| BTreeMap::new()));
    channels[plan.tree.order[0]].insert(LAUNCHER, to_launcher);
    for part in 0..partition.parts() {
        for &peer in plan.tree.neighbours(part).range(part..) {
            let (near, far) = join();
            channels[part].insert(peer, near);
            channels[peer].insert(part, far);
        }
    }
    let helpers = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("one can start");
    let clerk = Clerk::new(Recorder::new(experiment, &writer, outline)?, None, &helpers);
    std::thread::scope(|scope| {
        let shares = partition.split(Origin::deal(experiment)).into_iter();
        for (part, (origins, channels)) in shares.zip(channels).enumerate() {
            let post = Post::over(&plan.tree, part, channels);
            scope.spawn(move || work(plan, Share { part, origins }, post));
        }
        // It has no folder, and nothing can be below this.
        let (pace, dir) = (Pace::new(plan), PathBuf::from("/dev/null"));
        let mut crew = Launcher {
            experiment,
            root,
            pace,
            workers: Vec::new(),
            dir,
            should_stop: control.should_stop,
        };
        Conductor { experiment, clerk, control, stop: Stop::default() }.conduct(&mut crew)
    })
}
