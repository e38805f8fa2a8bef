//! A pool of idle cores that concurrent runs share, so that the last runs of a batch can use the
//! cores of those that have finished.

use std::sync::{Arc, Mutex, MutexGuard};

/// A shared count of the cores that no run is using or waiting for. Clones refer to the same count.
#[derive(Debug, Clone, Default)]
pub struct SpareCores(Arc<Mutex<Counts>>);

#[derive(Debug, Default)]
struct Counts {
    spare: usize,
    /// The number of runs that want more cores than they have.
    borrowers: usize,
    /// The cores that those runs have borrowed.
    lent: usize,
}

/// The cores that a run has borrowed from a pool of spare cores. Dropping this returns them.
#[derive(Default)]
pub(crate) struct BorrowedCores {
    pool: SpareCores,
    taken: usize,
    /// The largest number of cores that the run may borrow.
    max: usize,
}

impl SpareCores {
    /// Adds `cores` to the pool.
    pub fn give(&self, cores: usize) {
        self.counts().spare += cores;
    }

    /// Removes up to `max` cores from the pool, and returns how many were removed.
    pub fn take(&self, max: usize) -> usize {
        let mut counts = self.counts();
        let cores = counts.spare.min(max);
        counts.spare -= cores;
        cores
    }

    /// Returns whether the pool has no core to spare.
    pub fn is_empty(&self) -> bool {
        self.counts().spare == 0
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl BorrowedCores {
    /// Registers a run that wants up to `max` cores of the `pool`.
    pub fn new(pool: &SpareCores, max: usize) -> Self {
        pool.counts().borrowers += usize::from(max > 0);
        Self { pool: pool.clone(), taken: 0, max }
    }

    pub fn max(&self) -> usize {
        self.max
    }

    /// Borrows spare cores, and returns how many. Each thread adds less speed than the one before, so no
    /// run takes more than an equal share.
    pub fn borrow_more(&mut self) -> usize {
        if self.taken == self.max {
            return 0;
        }
        let mut counts = self.pool.counts();
        let share = (counts.lent + counts.spare).div_ceil(counts.borrowers).min(self.max);
        let cores = share.saturating_sub(self.taken).min(counts.spare);
        self.taken += cores;
        counts.spare -= cores;
        counts.lent += cores;
        if self.taken == self.max {
            counts.remove_borrower(self.taken);
        }
        cores
    }
}

impl Counts {
    fn remove_borrower(&mut self, taken: usize) {
        self.borrowers -= 1;
        self.lent -= taken;
    }
}

impl Drop for BorrowedCores {
    fn drop(&mut self) {
        let mut counts = self.pool.counts();
        counts.spare += self.taken;
        if self.taken < self.max {
            counts.remove_borrower(self.taken);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_share_spare_cores_equally_and_leave_none_idle_that_one_could_use() {
        let pool = SpareCores::default();
        let [mut first, mut second, mut small] =
            [20, 20, 1].map(|max| BorrowedCores::new(&pool, max));
        pool.give(9);
        assert_eq!([first.borrow_more(), first.borrow_more(), small.borrow_more()], [3, 0, 1]);
        assert!(!pool.is_empty());
        assert_eq!([first.borrow_more(), second.borrow_more()], [1, 4]);
        assert!(pool.is_empty());
        drop((first, small));
        assert_eq!(second.borrow_more(), 5);
        drop(second);
        assert_eq!(pool.take(100), 9);
    }
}
