//! A runner that obeys a request to cancel which another process leaves in the output folder.

use std::sync::atomic::Ordering;
use std::sync::mpsc::{RecvTimeoutError, channel};

use fabric_study::sweep::SweepLock;
use fabric_study::{Batch, BatchControl, Error, Key, Outcome, Runner};

use super::SweepHandle;

/// Passes batches on to `runner`, while a second thread looks for a request to cancel.
pub(crate) struct WatchedRunner<'a> {
    pub runner: &'a dyn Runner,
    pub lock: &'a SweepLock<'a>,
    /// The second thread calls this each time that it has looked.
    pub on_poll: &'a (dyn Fn() + Sync),
}

impl Runner for WatchedRunner<'_> {
    fn run(&self, batch: &Batch, control: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
        let (&Self { runner, lock, on_poll }, should_stop) = (self, control.should_stop);
        let look = || should_stop.fetch_or(lock.is_cancelled(), Ordering::Relaxed);
        look();
        let outcomes = std::thread::scope(|scope| {
            // Dropping the sender, however this closure ends, ends the second thread.
            let (_running, ended) = channel::<()>();
            let watch = move || {
                let interval = SweepHandle::POLL_INTERVAL;
                while ended.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                    look();
                    on_poll();
                }
            };
            let watcher = std::thread::Builder::new().spawn_scoped(scope, watch);
            watcher.map_err(fabric_engine::Error::no_thread)?;
            runner.run(batch, control)
        })?;
        if lock.is_cancelled() {
            runner.cancel(batch.id())?;
        }
        Ok(outcomes)
    }

    fn cancel(&self, batch: Key) -> Result<(), Error> {
        self.runner.cancel(batch)
    }
}
