//! A worker on which a sweep's runs keep crashing may be at fault, and must not work through the whole sweep. But so may
//! the sweep be, which must not hold up anybody else's runs. So the worker backs off from each sweep by itself.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::{Hash, clock};

const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF_DOUBLINGS: u32 = 8;
const FORGET_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Crashes {
    /// How many of each sweep's runs have crashed in a row, and when the last did.
    by_sweep: BTreeMap<Hash, (u32, Instant)>,
    /// Whether no run has been committed since the last crash.
    pub was_last: bool,
}

impl Crashes {
    pub fn note(&mut self, sweep: Hash) {
        self.by_sweep.retain(|_, &mut (_, at)| clock::since(at) < FORGET_AFTER);
        let earlier = self.by_sweep.get(&sweep).map_or(0, |it| it.0);
        self.by_sweep.insert(sweep, (earlier + 1, clock::now()));
        self.was_last = true;
    }

    pub fn note_success(&mut self, sweep: Hash) {
        self.by_sweep.remove(&sweep);
        self.was_last = false;
    }

    /// The sweeps of which it takes no run for now.
    pub fn avoided(&self) -> impl Iterator<Item = Hash> {
        let avoided = self.by_sweep.iter().filter(|&(_, &(crashes, at))| {
            clock::since(at) < INITIAL_BACKOFF * (1 << (crashes - 1).min(MAX_BACKOFF_DOUBLINGS))
        });
        avoided.map(|(&sweep, _)| sweep)
    }
}
