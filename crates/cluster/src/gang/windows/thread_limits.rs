//! How many threads a window may have on this machine.

use fabric_engine::{MemoryNeeds, useful_threads};
use fabric_model::{Census, Experiment};

#[derive(Clone, Copy)]
pub(super) struct ThreadLimits {
    /// With fewer, the windows on all cores would not fit in memory.
    pub min: usize,
    max: usize,
}

impl ThreadLimits {
    pub fn of(experiment: &Experiment) -> Self {
        let min = MemoryNeeds::of(experiment, &Census::of(experiment)).cores_per_window();
        Self { min, max: useful_threads(&experiment.fabric.topology).max(min) }
    }

    /// Returns the most threads that a window may come to have, if it begins with so many.
    pub fn most(self, threads: usize) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.max.min(cores).max(threads)
    }

    pub fn threads(self, wanted: usize, free_cores: usize) -> usize {
        wanted.clamp(self.min, self.max).min(free_cores)
    }
}
