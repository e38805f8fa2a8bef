//! How a thread waits for another. Most waits are shorter than it takes to wake a sleeper.

use std::sync::mpsc::{Receiver, TryRecvError};

/// Some tens of microseconds.
const SPINS: u32 = 1_000;
/// About a millisecond more, in which any other thread that wants this core gets it.
const YIELDS: u32 = 2_000;
const SPINS_BETWEEN_CHORES: u32 = 256;

#[derive(Default)]
pub(super) struct Patience {
    turns: u32,
}

impl Patience {
    /// Waits a moment. Now and then it says that it is time to see to other things.
    pub fn wait(&mut self) -> bool {
        self.turns = self.turns.saturating_add(1);
        if self.turns < SPINS {
            std::hint::spin_loop()
        } else {
            std::thread::yield_now()
        }
        self.turns >= SPINS || self.turns.is_multiple_of(SPINS_BETWEEN_CHORES)
    }
}

/// The next message, unless its sender has gone. It sleeps only if that takes long.
pub(super) fn receive<T>(receiver: &Receiver<T>) -> Option<T> {
    let mut patience = Patience::default();
    while patience.turns < SPINS + YIELDS {
        match receiver.try_recv() {
            Err(TryRecvError::Empty) => _ = patience.wait(),
            other => return other.ok(),
        }
    }
    receiver.recv().ok()
}
