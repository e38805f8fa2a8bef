//! Group commit: requests that arrive together share one round trip or one fsync.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

use crate::error::{Kind, Result};

/// A batch that hangs, as one may during an election, holds up the next for only this long.
const MAX_WAIT_FOR_A_BATCH: Duration = Duration::from_millis(250);

/// A run waits for about fourteen batches, and for the whole time between two at each. So a server is held
/// back only if it could save over 700 runs a second.
const INTERVAL_PER_REQUEST: Duration = Duration::from_micros(100);

/// How many workers' requests a server is working on. The more there are, the longer a batch may
/// wait to fill, since none of them would be answered sooner.
#[derive(Clone, Default)]
pub(crate) struct Load(Arc<AtomicU32>);

/// Counts one request in a [`Load`], until it is dropped.
pub(crate) struct Counted(Load);

impl Load {
    pub fn count(&self) -> Counted {
        self.0.fetch_add(1, Relaxed);
        Counted(self.clone())
    }

    pub fn requests(&self) -> u32 {
        self.0.load(Relaxed)
    }

    /// The least time between the starts of two batches.
    pub fn interval(&self) -> Duration {
        INTERVAL_PER_REQUEST * self.requests()
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

/// Waits until the next batch may start. Even a timer that is due would take up to a millisecond.
pub(crate) async fn pause(last_began: Instant, interval: Duration) {
    if last_began.elapsed() < interval {
        sleep_until(last_began + interval).await;
    }
}

/// Collects items while a batch is under way, and makes them the next. So batches grow with the
/// load, and an item costs less the busier the server is.
pub(crate) struct Batcher<I, O> {
    /// `None` while no batch is under way.
    waiting: Mutex<Option<Waiting<I, O>>>,
    /// The least time between the starts of two batches.
    interval: Box<dyn Fn() -> Duration + Send + Sync>,
    /// How many of these items, from the first on, may go in one batch.
    fitting: fn(&[I]) -> usize,
}

struct Waiting<I, O> {
    items: Vec<I>,
    replies: Vec<oneshot::Sender<Result<O>>>,
}

impl<I: Send + 'static, O: Send + 'static> Batcher<I, O> {
    pub fn paced_by(load: &Load, fitting: fn(&[I]) -> usize) -> Arc<Self> {
        let load = load.clone();
        Self::new(move || load.interval(), fitting)
    }

    pub fn new(
        interval: impl Fn() -> Duration + Send + Sync + 'static,
        fitting: fn(&[I]) -> usize,
    ) -> Arc<Self> {
        Arc::new(Self { waiting: Mutex::new(None), interval: Box::new(interval), fitting })
    }

    /// Has `work` done on a batch that begins after this call, and returns the answer for `item`.
    /// Every caller must give the same `work`. It is done even if the caller is dropped.
    pub async fn add<F: Future<Output = Result<Vec<O>>> + Send + 'static>(
        self: &Arc<Self>,
        item: I,
        work: impl Fn(Vec<I>) -> F + Send + 'static,
    ) -> Result<O> {
        let (reply, answer) = oneshot::channel();
        let is_first = {
            let mut waiting = self.waiting();
            let is_first = waiting.is_none();
            let waiting = waiting.get_or_insert(Waiting { items: Vec::new(), replies: Vec::new() });
            waiting.items.push(item);
            waiting.replies.push(reply);
            is_first
        };
        if is_first {
            tokio::spawn(self.clone().drain(work));
        }
        answer.await.map_err(|_| Kind::Unavailable.because("a request was left unanswered"))?
    }

    async fn drain<F: Future<Output = Result<Vec<O>>> + Send + 'static>(
        self: Arc<Self>,
        work: impl Fn(Vec<I>) -> F,
    ) {
        while let Some(Waiting { items, replies }) = self.next_batch() {
            let (began, outcome) = (Instant::now(), work(items));
            let answer = async move {
                match outcome.await {
                    Ok(answers) => {
                        replies.into_iter().zip(answers).for_each(|(to, it)| _ = to.send(Ok(it)));
                    }
                    Err(error) => {
                        replies.into_iter().for_each(|to| _ = to.send(Err(error.clone())))
                    }
                }
            };
            _ = timeout(MAX_WAIT_FOR_A_BATCH, tokio::spawn(answer)).await;
            pause(began, (self.interval)()).await;
        }
    }

    fn next_batch(&self) -> Option<Waiting<I, O>> {
        let mut waiting = self.waiting();
        waiting.take_if(|waiting| waiting.items.is_empty());
        let Waiting { items, replies } = waiting.as_mut()?;
        let count = (self.fitting)(items).clamp(1, items.len());
        Some(Waiting {
            items: items.drain(..count).collect(),
            replies: replies.drain(..count).collect(),
        })
    }

    fn waiting(&self) -> MutexGuard<'_, Option<Waiting<I, O>>> {
        self.waiting.lock().expect("nothing panics while it is locked")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn items_that_arrive_together_share_batches_and_each_gets_its_own_answer() {
        let batcher = Batcher::new(|| Duration::ZERO, |_| 4);
        let work = |items: Vec<usize>| async move {
            match items.contains(&9) {
                true => Err(Kind::Local.because("it failed")),
                false => Ok(Vec::from_iter(items.iter().map(|&item| (item, items.len())))),
            }
        };
        let answers = join_all((0..10).map(|item| batcher.add(item, work))).await;

        let expected = (0..10).map(|item| (item < 8).then_some((item, 4)));
        assert!(answers.into_iter().map(Result::ok).eq(expected));
    }
}
