//! The figures of the runs that a list shows.
//!
//! A sweep stores each run's figures, but `run` leaves only tables, and measuring those can take
//! seconds. One thread does that in the background, and a page has the figures when it next renews.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};

use fabric_study::MeasuredRun;
use jiff::Timestamp;

use super::indexed_run::{IndexedRun, run_folder};
use crate::highlights::Highlights;

/// Measuring a run with more messages takes too much memory to do unasked. Its own page does it.
const MAX_MESSAGES: u64 = 2_000_000;

/// A run's folder, and when its summary last changed.
type Version = (PathBuf, Timestamp);

/// An entry is `None` while its run waits to be measured, and if it cannot be.
type Cache = Mutex<HashMap<Version, Option<Highlights>>>;

pub struct Measurer {
    cache: Arc<Cache>,
    queue: mpsc::Sender<Version>,
}

impl Measurer {
    /// Starts the thread, which ends when this is dropped.
    pub fn start() -> std::io::Result<Self> {
        let (cache, (queue, waiting)) = (Arc::<Cache>::default(), mpsc::channel::<Version>());
        let results = cache.clone();
        std::thread::Builder::new().spawn(move || {
            for version in waiting {
                let highlights = measure(&version.0);
                results
                    .lock()
                    .expect("nothing panics while it is locked")
                    .insert(version, highlights);
            }
        })?;
        Ok(Self { cache, queue })
    }

    /// Returns the run's figures if they are at hand, and otherwise has them measured.
    pub fn highlights(&self, run: &IndexedRun) -> Option<Highlights> {
        run.entry.durability?;
        let folder = run_folder(&run.file);
        let stored = folder.map_or(run.file.clone(), |folder| folder.with_extension("json"));
        if let Ok(measured) = MeasuredRun::read_stored(&stored) {
            return Some(Highlights::of(&measured));
        }
        let version = (folder?.to_owned(), run.entry.when);
        let mut cache = self.cache.lock().expect("nothing panics while it is locked");
        let entry = cache.entry(version.clone()).or_insert_with(|| {
            _ = self.queue.send(version);
            None
        });
        entry.clone()
    }
}

fn measure(folder: &Path) -> Option<Highlights> {
    let run = super::open(folder).ok().filter(|run| run.summary.messages.total <= MAX_MESSAGES)?;
    Some(Highlights::of(&MeasuredRun::of(&run).ok()?))
}
