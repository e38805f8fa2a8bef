//! A worker's cores. A run may borrow busy ones, and the worker is then overbooked until that run or its lender ends.

use tokio::sync::watch;

/// Counts the cores that no attempt holds, which are fewer than none while the worker is overbooked.
#[derive(Clone)]
pub(super) struct FreeCores(watch::Sender<isize>);

/// The cores of one attempt. They are free again when this is dropped.
pub(super) struct Cores {
    count: usize,
    free: FreeCores,
}

impl FreeCores {
    pub fn new(count: usize) -> Self {
        Self(watch::Sender::new(count as isize))
    }

    pub fn count(&self) -> usize {
        usize::try_from(*self.0.borrow()).unwrap_or(0)
    }

    pub fn is_overbooked(&self) -> bool {
        *self.0.borrow() < 0
    }

    pub async fn wait_for_one(&self) {
        _ = self.0.subscribe().wait_for(|&free| free > 0).await;
    }

    /// Takes so many, even if they are not free.
    pub fn take(&self, count: usize) -> Cores {
        self.0.send_modify(|free| *free -= count as isize);
        Cores { count, free: self.clone() }
    }
}

impl Cores {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn merge(&mut self, mut more: Self) {
        self.count += std::mem::take(&mut more.count);
    }

    pub fn keep_only(&mut self, count: usize) {
        let spare = self.count.saturating_sub(count);
        if spare > 0 {
            self.count = count;
            self.free.0.send_modify(|free| *free += spare as isize);
        }
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        self.keep_only(0);
    }
}
