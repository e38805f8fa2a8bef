//! `--threads`.

use std::num::NonZeroUsize;

/// How many cores `--threads` allows.
pub fn cores(threads: Option<NonZeroUsize>) -> usize {
    // The flag is only a ceiling, and a million threads could not be started.
    const MOST: usize = 1024;
    threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from).min(MOST)
}
