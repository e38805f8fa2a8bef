//! Writes batches of records while the simulation goes on.
//!
//! Much of a batch can be written by only one thread, so a run that stopped for it would leave its other cores idle.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use fabric_forkjoin::LentCores;
use rayon::ThreadPoolBuilder;

use crate::batcher::Batch;
use crate::error::Error;
use crate::recorder::Recorder;

/// Batches differ, so each borrows enough cores for this many times the work of the last.
const SLACK: f64 = 1.5;

/// The channels to a thread that writes batches, and gives the recorder back after each.
pub(crate) struct Background<'a> {
    orders: Sender<Order<'a>>,
    /// Each comes with the time that it took, times its threads.
    written: Receiver<(Result<Recorder<'a>, Error>, Duration)>,
    /// The threads that it has besides the simulation's, unless it borrows some.
    own_threads: Option<usize>,
    /// When the last batch began, and the work that it was.
    began: Instant,
    work: Duration,
}

struct Order<'a> {
    batch: Batch<'a>,
    threads: usize,
    /// It is set back to zero when the batch has been written.
    lent: LentCores,
}

impl<'a> Background<'a> {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        own_threads: Option<usize>,
    ) -> Result<Self, Error>
    where
        'a: 'scope,
    {
        let ((orders, to_write), (done, written)) = (channel::<Order<'a>>(), channel());
        let mut pools = BTreeMap::new();
        let mut write = move |batch: Batch<'a>, threads| match pools.entry(threads) {
            Entry::Occupied(pool) => batch.write(pool.get()),
            Entry::Vacant(place) => {
                let pool = ThreadPoolBuilder::new().num_threads(threads).build();
                batch.write(place.insert(pool.map_err(Error::no_thread)?))
            }
        };
        let serve = move || {
            to_write.into_iter().all(|Order { batch, threads, lent }| {
                let (began, recorder) = (Instant::now(), write(batch, threads));
                lent.set(0);
                done.send((recorder, began.elapsed() * threads as u32)).is_ok()
            })
        };
        thread::Builder::new().spawn_scoped(scope, serve).map_err(Error::no_thread)?;
        Ok(Self { orders, written, own_threads, began: Instant::now(), work: Duration::ZERO })
    }

    /// Begins to write a `batch`, once the last has been [waited for](Self::wait). If that takes all the cores of the
    /// `lender`, it waits for this one too, and returns the recorder.
    pub fn write(
        &mut self,
        batch: Batch<'a>,
        lender: Option<&(usize, LentCores)>,
    ) -> Option<Result<Recorder<'a>, Error>> {
        let (cores, lent) = lender.cloned().unwrap_or((1, LentCores::default()));
        let period = std::mem::replace(&mut self.began, Instant::now()).elapsed();
        let threads = self.own_threads.unwrap_or(threads_to_keep_up(self.work, period, cores));
        lent.set(threads);
        _ = self.orders.send(Order { batch, threads, lent });
        (self.own_threads.is_none() && threads == cores).then(|| self.wait()).flatten()
    }

    /// Returns the recorder when the batch under way has been written, unless the thread has panicked.
    pub fn wait(&mut self) -> Option<Result<Recorder<'a>, Error>> {
        let recorder;
        (recorder, self.work) = self.written.recv().ok()?;
        Some(recorder)
    }
}

/// Returns how many of so many `cores` should write batches, if one that is this much `work` comes in each `period`. It is
/// a power of two or all of them, since each number gets a pool of its own.
fn threads_to_keep_up(work: Duration, period: Duration, cores: usize) -> usize {
    let busy = work.as_secs_f64() / period.as_secs_f64().max(f64::MIN_POSITIVE);
    ((SLACK * busy).ceil() as usize).min(cores).next_power_of_two().min(cores)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_borrow_one_core_until_they_keep_the_simulation_waiting() {
        let period = Duration::from_millis(100);
        let threads = |millis| threads_to_keep_up(Duration::from_millis(millis), period, 6);
        assert_eq!([0, 50, 100, 200, 400, 9000].map(threads), [1, 1, 2, 4, 6, 6]);
    }
}
