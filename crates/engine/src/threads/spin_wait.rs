//! Busy-waiting for another thread. Most waits are shorter than the time that the kernel takes to
//! wake a sleeping thread, so a thread first spins, and then yields its core.

use std::sync::mpsc::{Receiver, TryRecvError};

/// The number of spins before a thread starts to yield, which take some tens of microseconds.
const SPINS: u32 = 1_000;
/// The number of yields before [`receive`] goes to sleep. They take about a millisecond, during
/// which any other thread that needs this core gets it.
const YIELDS: u32 = 2_000;
const SPINS_BETWEEN_HOUSEKEEPING: u32 = 256;

/// The state of one wait.
#[derive(Default)]
pub(super) struct SpinWait {
    iterations: u32,
}

impl SpinWait {
    /// Spins or yields once. Returns `true` when the wait has lasted long enough that the caller
    /// should do its housekeeping, such as seeing that it has a core of its own.
    pub fn wait(&mut self) -> bool {
        self.iterations = self.iterations.saturating_add(1);
        if self.iterations < SPINS {
            std::hint::spin_loop()
        } else {
            std::thread::yield_now()
        }
        self.iterations >= SPINS || self.iterations.is_multiple_of(SPINS_BETWEEN_HOUSEKEEPING)
    }
}

/// Returns the next message, or `None` if the sender has been dropped. It busy-waits first, and
/// sleeps only if the wait is long.
pub(super) fn receive<T>(receiver: &Receiver<T>) -> Option<T> {
    let mut spin_wait = SpinWait::default();
    while spin_wait.iterations < SPINS + YIELDS {
        match receiver.try_recv() {
            Err(TryRecvError::Empty) => _ = spin_wait.wait(),
            other => return other.ok(),
        }
    }
    receiver.recv().ok()
}
