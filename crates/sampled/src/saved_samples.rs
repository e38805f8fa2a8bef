//! Keeps the samples of finished windows with a run's checkpoints, so that a resumed run does not repeat them.

use std::sync::Mutex;
use std::time::Instant;

use fabric_engine::Checkpoints;

use crate::restart_points::{pack, unpack};
use crate::sample::{Sample, Window};

const NOT_POISONED: &str = "nothing panics while it is locked";

pub(crate) struct SavedSamples<'a> {
    checkpoints: Option<Checkpoints<'a>>,
    /// All the samples so far, and when they were last saved.
    state: Mutex<(Vec<Sample>, Instant)>,
}

impl<'a> SavedSamples<'a> {
    /// Reads what an earlier attempt has saved. This must come before the fluid pass takes a checkpoint.
    pub fn read(checkpoints: Option<Checkpoints<'a>>) -> Self {
        let saved = checkpoints.and_then(|it| unpack(&it.read_annex()?));
        Self { checkpoints, state: Mutex::new((saved.unwrap_or_default(), Instant::now())) }
    }

    pub fn get(&self, window: &Window) -> Option<Sample> {
        self.state.lock().expect(NOT_POISONED).0.iter().find(|it| it.window == *window).cloned()
    }

    /// Adds a sample, and saves all of them if a checkpoint is due.
    pub fn add(&self, sample: &Sample) {
        let Some(checkpoints) = self.checkpoints else { return };
        let (samples, saved_at) = &mut *self.state.lock().expect(NOT_POISONED);
        samples.push(sample.clone());
        if saved_at.elapsed() >= checkpoints.interval.unwrap_or(checkpoints.store.min_interval()) {
            // If this fails, only time is lost, and only after a crash.
            _ = checkpoints.write_annex(&pack(samples));
            *saved_at = Instant::now();
        }
    }
}
