//! A long call into the library, which Python can follow and interrupt.
//!
//! Python handles signals only on its main thread, and only when that holds the interpreter lock. So
//! the work is done on another thread, and the caller's thread takes the lock now and then.

use std::panic::resume_unwind;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use fabric_bench::{CancellationToken, Options, Result, Scenario, ScenarioBuilder};
use fabric_report::so_far::time_left;
use fabric_study::BatchPace;
use pyo3::prelude::*;

use crate::failure::exception;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The command does the same work on its main thread, whose stack has this size.
const STACK_BYTES: usize = 8 << 20;
const UNPOISONED: &str = "nothing panics while it is locked";

/// What the work uses to report to Python.
pub struct Call {
    token: CancellationToken,
    /// The share that is done, and words for the state of the runs.
    progress: Arc<Mutex<(f64, String)>>,
    warnings: Sender<String>,
}

impl Call {
    /// Does the `work` without the interpreter lock, and meanwhile calls the `observer`'s methods
    /// `progress` and `warn`. If one of them or a signal handler raises an exception, the work is
    /// cancelled, and the exception is raised once it has stopped.
    pub fn run<T: Send>(
        observer: &Bound<'_, PyAny>,
        work: impl FnOnce(&Self) -> Result<T> + Send,
    ) -> PyResult<T> {
        fabric_bench::command::raise_file_limit();
        let (python, token, progress) = (observer.py(), CancellationToken::new(), Arc::default());
        let (warnings, mut received) = channel();
        let call = Self { token: token.clone(), progress: Arc::clone(&progress), warnings };
        let mut follow = || loop {
            let received = &mut received;
            match python.detach(move || received.recv_timeout(POLL_INTERVAL)) {
                Ok(warning) => observer.call_method1("warn", (warning,))?,
                Err(RecvTimeoutError::Timeout) => {
                    let latest = progress.lock().expect(UNPOISONED).clone();
                    observer.call_method1("progress", latest)?
                }
                Err(RecvTimeoutError::Disconnected) => return PyResult::Ok(()),
            };
            python.check_signals()?;
        };
        thread::scope(|scope| {
            let worker = thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn_scoped(scope, move || work(&call))?;
            let followed = follow().inspect_err(|_| token.cancel());
            let outcome = python.detach(|| worker.join()).unwrap_or_else(|it| resume_unwind(it));
            fabric_bench::command::release_freed();
            followed.and_then(|()| outcome.map_err(exception))
        })
    }

    /// Adds to the `options` those by which Python follows and cancels the runs.
    pub fn followed(&self, options: Options) -> Options {
        let latest = self.progress.clone();
        let (began, pace) = (Instant::now(), Mutex::new(BatchPace::default()));
        options.cancellation(&self.token).on_progress(move |progress| {
            let left = pace.lock().expect(UNPOISONED).time_left(began.elapsed(), progress);
            let words = match (progress.step, left) {
                (Some(step), _) => step.to_owned(),
                (None, Some(left)) => {
                    format!("{}, {}", progress.counts, time_left(left.as_secs_f64()))
                }
                (None, None) => progress.counts.to_string(),
            };
            *latest.lock().expect(UNPOISONED) = (progress.fraction, words);
        })
    }

    /// Loads a scenario, and passes on its warnings.
    pub fn load(&self, builder: ScenarioBuilder) -> Result<Scenario> {
        builder.load().inspect(|scenario| self.warn(scenario.warnings()))
    }

    pub fn warn(&self, warnings: &[String]) {
        for warning in warnings {
            _ = self.warnings.send(warning.clone());
        }
    }
}
