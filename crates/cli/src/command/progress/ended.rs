//! Prints the figures of a scheme that has ended while the runs of others go on.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use fabric_bench::verdict::before_after::ComparedRun;
use fabric_bench::{Run, RunProgress, RunStage};

/// The verdict will measure each run again, so that is done now only if the verdict seems this far off, or has
/// kept the user waiting for so long.
const MIN_TIME_LEFT: Duration = Duration::from_secs(10);

/// Runs go seed by seed, so all schemes may end late. A run that has taken this long is shown without waiting for the rest.
const LONG_RUN: Duration = Duration::from_secs(60);

/// Measures and prints on a thread of its own. Dropping it stops that.
pub struct EndedSchemes {
    /// When each run under way began, by its id.
    starts: HashMap<usize, Duration>,
    by_scheme: HashMap<String, Ended>,
    /// The folders of each scheme that may be printed, and since when the first has waited.
    due: Vec<Vec<PathBuf>>,
    due_since: Option<Duration>,
    should_stop: Arc<AtomicBool>,
    /// The thread, and the channel for a scheme's new runs. Without a thread, nothing is printed.
    printer: Option<(JoinHandle<()>, Sender<Vec<PathBuf>>)>,
    /// It is taken when the thread is first needed.
    print: Option<Print>,
}

type Print = Box<dyn Fn(&str) + Send>;

/// The runs of one scheme that have ended.
#[derive(Default)]
struct Ended {
    in_batch: usize,
    unprinted: Vec<PathBuf>,
}

impl EndedSchemes {
    pub fn new(print: impl Fn(&str) + Send + 'static) -> Self {
        let (starts, by_scheme, due, due_since, should_stop) = Default::default();
        Self {
            starts,
            by_scheme,
            due,
            due_since,
            should_stop,
            printer: None,
            print: Some(Box::new(print)),
        }
    }

    pub fn begin_batch(&mut self) {
        self.by_scheme.values_mut().for_each(|it| it.in_batch = 0);
    }

    pub fn note_start(&mut self, run: &RunProgress<'_>, now: Duration) {
        self.starts.insert(run.id, now);
    }

    pub fn note_end(&mut self, run: &RunProgress<'_>, now: Duration) {
        let took = now - self.starts.remove(&run.id).unwrap_or(now);
        let ended = self.by_scheme.entry(run.scheme.to_owned()).or_default();
        ended.in_batch += 1;
        let Some(dir) = run.dir.filter(|_| run.stage == RunStage::Done) else { return };
        ended.unprinted.push(dir.to_owned());
        if ended.in_batch == run.runs_of_scheme || took >= LONG_RUN {
            self.due.push(std::mem::take(&mut ended.unprinted));
            self.due_since.get_or_insert(now);
        }
    }

    /// Has the schemes that have ended printed, if that is worth while in a batch with so much time `left`.
    pub fn print_if_due(&mut self, now: Duration, left: Option<Duration>) {
        let is_due = |since: &mut Duration| left.max(Some(now - *since)) >= Some(MIN_TIME_LEFT);
        if self.due_since.take_if(is_due).is_none() {
            return;
        }
        if let Some(print) = self.print.take() {
            self.printer = start_printer(print, self.should_stop.clone());
        }
        if let Some((_, folders)) = &self.printer {
            self.due.drain(..).for_each(|dirs| _ = folders.send(dirs));
        }
    }
}

fn start_printer(
    print: Print,
    should_stop: Arc<AtomicBool>,
) -> Option<(JoinHandle<()>, Sender<Vec<PathBuf>>)> {
    let (folders, received) = channel::<Vec<PathBuf>>();
    let thread = thread::Builder::new().spawn(move || {
        let mut known = HashMap::<String, Vec<ComparedRun>>::new();
        for dirs in received {
            let opened =
                dirs.iter().map(|dir| Run::open(dir).map(|it| it.stopped_by(&should_stop)));
            // The verdict will say what is wrong with a run that cannot be read.
            let Ok(runs) = opened.collect::<Result<Vec<_>, _>>() else { continue };
            let Ok(runs) = fabric_study::compared_runs(&runs) else { continue };
            let all = known.entry(runs[0].summary.scheme.clone()).or_default();
            all.extend(runs);
            if let Some(text) = fabric_report::ended_scheme(all) {
                print(&text);
            }
        }
    });
    Some((thread.ok()?, folders))
}

impl Drop for EndedSchemes {
    fn drop(&mut self) {
        self.should_stop.store(true, Ordering::Relaxed);
        if let Some((thread, folders)) = self.printer.take() {
            drop(folders);
            _ = thread.join();
        }
    }
}
