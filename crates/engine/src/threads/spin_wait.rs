//! How a thread waits for another. Most waits are shorter than it takes to wake a sleeper.

use std::sync::mpsc::{Receiver, TryRecvError};

/// Some tens of microseconds.
const SPINS: u32 = 1_000;
/// About a millisecond more, in which any other thread that wants this core gets it.
const YIELDS: u32 = 2_000;
const SPINS_BETWEEN_HOUSEKEEPING: u32 = 256;

#[derive(Default)]
pub(super) struct SpinWait {
    iterations: u32,
}

impl SpinWait {
    /// Waits a moment. Now and then it says that it is time to see to other things.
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

/// The next message, unless its sender has gone. It sleeps only if that takes long.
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
