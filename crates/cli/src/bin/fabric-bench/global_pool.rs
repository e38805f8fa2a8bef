//! Starts rayon's global pool, which reads inputs and measures runs.
//!
//! Left to itself, rayon starts that pool at its first use, and panics if a thread is refused. It
//! allows only one try, so the threads are started first, and the pool is sized to those that could be.

use std::sync::mpsc::{Sender, channel};
use std::thread::{self, JoinHandle};

use rayon::{ThreadBuilder, ThreadPoolBuilder};

use crate::exit::Failure;

/// Starts the pool with so many `threads`, or else with as many as rayon would choose. If the system
/// allows fewer, it takes one, and leaves the others to the runs.
pub fn start(threads: Option<usize>) -> Result<(), Failure> {
    let from_environment = || std::env::var("RAYON_NUM_THREADS").ok()?.parse().ok();
    let wanted = threads.or_else(from_environment).filter(|&threads| threads > 0);
    let wanted = wanted.unwrap_or_else(|| fabric_study::usable_cores(None));
    let mut waiting = vec![waiting_thread().map_err(Failure::no_thread)?];
    waiting.extend((1..wanted).map_while(|_| waiting_thread().ok()));
    if waiting.len() < wanted {
        for (sender, thread) in waiting.drain(1..) {
            drop(sender);
            _ = thread.join();
        }
    }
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
