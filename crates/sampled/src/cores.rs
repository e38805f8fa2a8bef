//! The cores of one run, which its windows share.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use fabric_engine::{Placement, SpareCores};

use crate::Error;

const NOT_POISONED: &str = "nothing panics while it is locked";

/// How often a window that waits looks whether another run has given up its cores.
const SPARE_CORES_INTERVAL: Duration = Duration::from_millis(200);

/// A counting semaphore, which grows as other runs end and returns their cores when it is dropped.
pub(crate) struct Cores {
    counts: Mutex<Counts>,
    freed: Condvar,
    spare: SpareCores,
    own: usize,
    /// The most cores that the run may grow to.
    pub max: usize,
}

struct Counts {
    all: usize,
    busy: usize,
}

/// Cores that are in use until this is dropped.
pub(crate) struct Lease<'a> {
    cores: &'a Cores,
    pub count: usize,
}

impl Cores {
    pub fn of(placement: &Placement) -> Result<Self, Error> {
        let (own, max, spare) = match placement {
            &Placement::Threads(threads) => (threads, threads, SpareCores::default()),
            Placement::Growing { threads, max_threads, spare } => {
                (*threads, *max_threads.max(threads), spare.clone())
            }
            _ => {
                let problem = "only the packet engine can split a run over processes or machines; \
                               leave out --processes";
                return Err(Error::Refused(problem.to_owned()));
            }
        };
        let counts = Mutex::new(Counts { all: own, busy: 0 });
        Ok(Self { counts, freed: Condvar::new(), spare, own, max })
    }

    /// Returns how many cores the run has by now.
    pub fn count(&self) -> usize {
        self.grown(self.counts.lock().expect(NOT_POISONED)).all
    }

    /// Waits until the `wanted` cores are free, or all if the run has fewer.
    pub fn lease(&self, wanted: usize) -> Lease<'_> {
        let mut counts = self.grown(self.counts.lock().expect(NOT_POISONED));
        let count = wanted.clamp(1, counts.all);
        while counts.busy + count > counts.all {
            let waited = self.freed.wait_timeout(counts, SPARE_CORES_INTERVAL);
            counts = self.grown(waited.expect(NOT_POISONED).0);
        }
        counts.busy += count;
        Lease { cores: self, count }
    }

    fn grown<'a>(&self, mut counts: MutexGuard<'a, Counts>) -> MutexGuard<'a, Counts> {
        counts.all += self.spare.take(self.max - counts.all);
        counts
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        self.spare.give(self.counts.get_mut().expect(NOT_POISONED).all - self.own);
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.cores.counts.lock().expect(NOT_POISONED).busy -= self.count;
        self.cores.freed.notify_all();
    }
}
