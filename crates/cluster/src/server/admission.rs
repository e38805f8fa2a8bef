//! How much a server takes on at once. The rest waits without using the CPU, or is sent away.
//!
//! Heartbeats and the servers' own requests are never held back, so under any load they find at most
//! a few hundred requests ahead of them. If even that makes the ledger slow, the limits shrink until it is quick again.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::Server;
use crate::api::Call;
use crate::batcher::Load;
use crate::error::{Error, Kind, Result};
use crate::members::server_name;

/// Each of these fills at least one of the ledger's batches.
const CLAIMS_AT_ONCE: usize = 128;
const COMMITS_AT_ONCE: usize = 256;
const QUERIES_AT_ONCE: usize = 32;
/// A request that has waited this long for its turn is refused.
const MAX_WAIT: Duration = Duration::from_secs(8);
/// Refused callers stay away this long for each worker, so that they return at a fixed rate.
const BACKOFF_PER_WORKER: Duration = Duration::from_millis(3);
const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// The limits are halved for each of a server's heartbeats that takes this long, or fails.
const SLOW_HEARTBEAT: Duration = Duration::from_millis(400);
/// They are doubled for each that takes less than this.
const QUICK_HEARTBEAT: Duration = Duration::from_millis(100);
/// The limits shrink to no less than their full sizes over this.
const MAX_SHRINKAGE: u32 = 16;

pub(super) struct Admission {
    pub claims: Semaphore,
    pub commits: Semaphore,
    pub queries: Semaphore,
    /// Counts the claims and commits that have their turns.
    pub load: Load,
    /// How many permits one turn takes.
    shrinkage: AtomicU32,
}

impl Admission {
    /// Waits for a turn at one of the limits.
    pub async fn turn<'a>(&self, limit: &'a Semaphore) -> SemaphorePermit<'a> {
        limit.acquire_many(self.shrinkage.load(Relaxed)).await.expect("it is never closed")
    }

    /// Whether the ledger has lately been slow.
    pub fn is_strained(&self) -> bool {
        self.shrinkage.load(Relaxed) > 1
    }

    /// Adapts the limits to the time that the server's last heartbeat `took`, which is `None` if it failed.
    pub fn adapt(&self, took: Option<Duration>) {
        let before = self.shrinkage.load(Relaxed);
        let after = match took {
            Some(took) if took < QUICK_HEARTBEAT => before / 2,
            Some(took) if took < SLOW_HEARTBEAT => before,
            _ => before * 2,
        };
        self.shrinkage.store(after.clamp(1, MAX_SHRINKAGE), Relaxed);
    }
}

impl Default for Admission {
    fn default() -> Self {
        let [claims, commits, queries] =
            [CLAIMS_AT_ONCE, COMMITS_AT_ONCE, QUERIES_AT_ONCE].map(Semaphore::new);
        Self { claims, commits, queries, load: Load::default(), shrinkage: 1.into() }
    }
}

impl Server {
    /// Waits for a turn at one of the [`Admission`]'s limits, or says that the server is too busy.
    pub(super) async fn take_turn<'a>(&self, limit: &'a Semaphore) -> Result<SemaphorePermit<'a>> {
        let turn = timeout(MAX_WAIT, self.admission.turn(limit)).await;
        turn.map_err(|_| self.with_backoff(self.overloaded()))
    }

    /// Refuses a call of type `C` shortly before its caller would give up on the `answer`, and on its connection.
    pub(super) async fn in_time<C: Call>(
        &self,
        answer: impl Future<Output = Result<C::Reply>>,
    ) -> Result<C::Reply> {
        timeout(C::DEADLINE * 4 / 5, answer).await.map_err(|_| self.overloaded())?
    }

    fn overloaded(&self) -> Error {
        Kind::Unavailable.because(format!("{} is overloaded", server_name(self.file.index())))
    }

    /// Tells the caller how long to wait before it tries again.
    pub(super) fn with_backoff(&self, error: Error) -> Error {
        let backoff = MAX_BACKOFF.min(BACKOFF_PER_WORKER * self.mirror().workers.len() as u32);
        Error { retry_after_ms: Some(backoff.as_millis() as u32), ..error }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_limits_shrink_while_the_ledger_is_slow_but_never_close_and_then_grow_back() {
        let admission = Admission::default();
        let limit_after = |took: Option<Duration>, heartbeats| {
            (0..heartbeats).for_each(|_| admission.adapt(took));
            let turns = std::iter::from_fn(|| admission.turn(&admission.commits).now_or_never());
            Vec::from_iter(turns).len()
        };
        assert_eq!(limit_after(Some(SLOW_HEARTBEAT), 1), 128);
        assert_eq!(limit_after(Some(QUICK_HEARTBEAT), 9), 128);
        assert_eq!(limit_after(None, 9), 16);
        assert_eq!(limit_after(Some(Duration::ZERO), 4), 256);
    }
}
