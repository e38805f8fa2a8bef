//! Cores that runs have left, and that no run is waiting to begin on.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A count of them. Its clones share it.
#[derive(Debug, Clone, Default)]
pub struct SpareCores(Arc<AtomicUsize>);

impl SpareCores {
    /// Adds so many `cores`.
    pub fn give(&self, cores: usize) {
        self.0.fetch_add(cores, Ordering::Relaxed);
    }

    /// Takes up to `most` of them, and says how many it got.
    pub fn take(&self, max: usize) -> usize {
        let rest = |spare: usize| (spare > 0).then(|| spare.saturating_sub(max));
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, rest).unwrap_or(0).min(max)
    }
}
