//! Starts rayon's global pool, which reads inputs and measures runs.
//!
//! Left to itself, rayon starts that pool at its first use, and panics if a thread is refused. It
//! allows only one try, so the threads are started first, and the pool is sized to those that could be.

use std::num::NonZeroUsize;
use std::sync::mpsc::{Sender, channel};
use std::thread::{self, JoinHandle};

use fabric_study::usable_cores;
use rayon::{ThreadBuilder, ThreadPoolBuilder};

use crate::args::Command;
use crate::command::cluster;
use crate::exit::Failure;

/// A command that is not told how many threads to use takes one for each core only if it could then
/// start so many more. It needs some for other work, as `serve` does for its requests.
const SPARE_THREADS: usize = 16;

/// Starts the pool if this `command` uses one. The commands of nodes and their clients should have none.
pub fn start_for(command: &Command) -> Result<(), Failure> {
    start(match command {
        Command::Run(args) => args.threads,
        Command::Compare(args) => args.threads,
        Command::Sweep(args) => args.runner.threads,
        Command::Advise(args) => args.runner.threads,
        Command::Tune(args) => args.runner.threads,
        Command::Buffer(args) => args.runner.threads,
        Command::Export(args) => args.threads(),
        Command::Calibrate(args) => args.threads,
        Command::Explain(args) => args.threads,
        Command::Validate(args) => args.threads(),
        Command::Live(args) if args.uses_global_pool() => None,
        Command::Describe(_)
        | Command::Config(_)
        | Command::Conformance(_)
        | Command::Report(_)
        | Command::Check { .. }
        | Command::Save(_)
        | Command::Runs(_)
        | Command::Cluster(cluster::Command::Server(_))
        | Command::Serve(_) => None,
        _ => return Ok(()),
    })
}

/// Starts the pool with at most so many `threads`, or else with as many as rayon would choose. If the system
/// allows fewer, it takes one, and leaves the others to the runs.
pub fn start(threads: Option<NonZeroUsize>) -> Result<(), Failure> {
    let from_environment = || std::env::var("RAYON_NUM_THREADS").ok()?.parse().ok();
    let wanted = match threads {
        Some(threads) => threads.get().min(usable_cores(None)),
        None => usable_cores(from_environment()),
    };
    let mut waiting = vec![waiting_thread().map_err(Failure::no_thread)?];
    let with_spare = wanted + if threads.is_none() && wanted > 1 { SPARE_THREADS } else { 0 };
    waiting.extend((1..with_spare).map_while(|_| waiting_thread().ok()));
    let kept = if waiting.len() < with_spare { 1 } else { wanted };
    let (senders, unwanted): (Vec<_>, Vec<_>) = waiting.drain(kept..).unzip();
    drop(senders);
    unwanted.into_iter().for_each(|thread| _ = thread.join());
    let pool = ThreadPoolBuilder::new().num_threads(waiting.len()).spawn_handler(|worker| {
        _ = waiting[worker.index()].0.send(worker);
        Ok(())
    });
    pool.build_global().map_err(Failure::no_thread)
}

/// Starts a thread that becomes the worker which is sent to it, or ends if the sender is dropped.
fn waiting_thread() -> std::io::Result<(Sender<ThreadBuilder>, JoinHandle<()>)> {
    let (sender, receiver) = channel::<ThreadBuilder>();
    let thread =
        thread::Builder::new().spawn(move || _ = receiver.recv().map(ThreadBuilder::run))?;
    Ok((sender, thread))
}
