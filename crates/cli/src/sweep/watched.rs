//! The runner of a sweep or a search, which has its output folder in its care.

use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};

use fabric_study::sweep::SweepLock;
use fabric_study::{Batch, BatchControl, Error, Key, Outcome, Progress, Runner};

use super::SweepHandle;
use super::submission::Submission;

/// Passes batches on to `runner`, while a second thread looks for a request to cancel that another
/// process leaves in the output folder.
pub(crate) struct WatchedRunner<'a> {
    pub runner: &'a dyn Runner,
    pub lock: &'a SweepLock<'a>,
    /// The second thread calls this each time that it has looked.
    pub on_poll: &'a (dyn Fn() + Sync),
    /// It is done once `runner` has accepted a batch.
    pub takeover: &'a Takeover<'a>,
    /// The file of the runner's cluster, if that is not this machine.
    pub cluster: Option<&'a Path>,
}

/// The step in which a command takes an earlier one's results out of the output folder.
pub(crate) struct Takeover<'a> {
    step: &'a (dyn Fn() -> Result<(), Error> + Sync),
    is_done: AtomicBool,
}

impl<'a> Takeover<'a> {
    pub fn new(step: &'a (dyn Fn() -> Result<(), Error> + Sync)) -> Self {
        Self { step, is_done: AtomicBool::new(false) }
    }

    pub fn is_done(&self) -> bool {
        self.is_done.load(Ordering::Relaxed)
    }

    /// Takes the step, unless that has been done.
    pub fn ensure(&self) -> Result<(), Error> {
        if !self.is_done() {
            (self.step)()?;
            self.is_done.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl Runner for WatchedRunner<'_> {
    fn run(&self, batch: &Batch, control: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
        let &Self { runner, lock, on_poll, takeover, cluster } = self;
        let dir = lock.dir();
        let submission = cluster.map(|cluster| Submission::new(runner.id_of(batch), cluster));
        let was_submitted = submission.as_ref().is_some_and(|it| it.path(dir).exists());
        let forget_submission = || submission.iter().for_each(|it| it.forget(dir));
        let should_stop = control.should_stop;
        // A runner first reports progress when it has accepted the batch.
        let begun = OnceLock::new();
        let on_progress = &|progress: &Progress<'_>| match begun.get_or_init(|| takeover.ensure()) {
            Ok(()) => (control.on_progress)(progress),
            Err(_) => should_stop.store(true, Ordering::Relaxed),
        };
        let control = &BatchControl { on_progress, should_stop };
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
            match &submission {
                Some(submission) => submission.record(dir)?,
                // This machine accepts every batch, but can take long to look for the results that it has.
                None => takeover.ensure()?,
            }
            runner.run(batch, control)
        });
        // After any other failure, the cluster may have the runs.
        if matches!(outcomes, Err(Error::Refused(_))) && begun.get().is_none() {
            if !was_submitted {
                forget_submission();
            }
            if !takeover.is_done() {
                lock.restore_state();
            }
        }
        let outcomes = outcomes?;
        if lock.is_cancelled() {
            runner.cancel(runner.id_of(batch))?;
            forget_submission();
        } else if !outcomes.iter().any(|it| matches!(it, Outcome::Pending)) {
            forget_submission();
        }
        begun.into_inner().transpose()?;
        // It was stopped while it waited for a cluster. A table of no runs must not replace another.
        if !takeover.is_done() && lock.has_reports() {
            return Err(Error::Stopped(0));
        }
        takeover.ensure().map(|()| outcomes)
    }

    fn id_of(&self, batch: &Batch) -> Key {
        self.runner.id_of(batch)
    }

    fn cancel(&self, batch: Key) -> Result<(), Error> {
        self.runner.cancel(batch)
    }
}

#[cfg(test)]
mod tests {
    use fabric_study::sweep::SweepFolder;

    use super::*;

    /// Ends before it has reported any progress.
    struct Ended;

    impl Runner for Ended {
        fn run(&self, _: &Batch, _: &BatchControl<'_>) -> Result<Vec<Outcome>, Error> {
            Err(Error::Stopped(0))
        }

        fn cancel(&self, _: Key) -> Result<(), Error> {
            Ok(())
        }
    }

    #[test]
    fn only_a_cluster_is_waited_for_before_the_earlier_results_are_removed() {
        let dir = tempfile::tempdir().unwrap();
        let folder = SweepFolder(dir.path().to_owned());
        let lock = &folder.lock().unwrap();
        let batch = Batch::default();
        let control = BatchControl { on_progress: &|_| (), should_stop: &Default::default() };
        for is_local in [true, false] {
            let takeover = &Takeover::new(&|| Ok(()));
            let cluster = (!is_local).then_some(Path::new("cluster.toml"));
            let runner = WatchedRunner { runner: &Ended, lock, on_poll: &|| (), takeover, cluster };
            assert!(runner.run(&batch, &control).is_err());
            assert_eq!(takeover.is_done(), is_local);
        }
    }
}
