//! A pool of idle cores that concurrent runs share, so that the last runs of a batch can use the
//! cores of those that have finished.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A shared count of the cores that no run is using or waiting for. Clones refer to the same count.
#[derive(Debug, Clone, Default)]
pub struct SpareCores(Arc<AtomicUsize>);

impl SpareCores {
    /// Adds `cores` to the pool.
    pub fn give(&self, cores: usize) {
        self.0.fetch_add(cores, Ordering::Relaxed);
    }

    /// Removes up to `max` cores from the pool, and returns how many were removed.
    pub fn take(&self, max: usize) -> usize {
        let rest = |spare: usize| (spare > 0).then(|| spare.saturating_sub(max));
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, rest).unwrap_or(0).min(max)
    }
}
