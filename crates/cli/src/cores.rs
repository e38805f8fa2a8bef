//! `--threads`.

use std::num::NonZeroUsize;

/// How many cores `--threads` allows.
pub fn cores(threads: Option<NonZeroUsize>) -> usize {
    threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from)
}
