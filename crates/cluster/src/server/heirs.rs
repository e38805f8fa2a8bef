//! Handing a run on from one worker to another.
//!
//! A run that is to move gets a second attempt, its *heir*. That tells the first to store a checkpoint and end, and
//! the heir then goes on from there. Either may be lost at any point, and the run is left with the other.

use std::sync::Arc;

use tokio::time::{Instant, sleep};

use super::Server;
use super::claims::{LONG_POLL, POLL_INTERVAL};
use crate::api::{AwaitHeirs, Inherit};
use crate::error::Result;
use crate::{AttemptId, Cause};

impl Server {
    pub(super) async fn await_heirs(self: Arc<Self>, wait: AwaitHeirs) -> Result<Vec<AttemptId>> {
        let deadline = Instant::now() + LONG_POLL;
        loop {
            let mut asked = Vec::from_iter(self.mirror().queue.attempts_with_heirs(wait.worker));
            asked.retain(|id| !wait.except.contains(id));
            if !asked.is_empty() || Instant::now() >= deadline {
                return Ok(asked);
            }
            sleep(2 * POLL_INTERVAL).await;
        }
    }

    pub(super) async fn inherit(self: Arc<Self>, Inherit { attempt }: Inherit) -> Result<bool> {
        let deadline = Instant::now() + LONG_POLL;
        while Instant::now() < deadline {
            let first = self.mirror().queue.first_attempt(attempt.run);
            if first == Some(attempt) {
                return Ok(true);
            }
            if let Some(first) = first.filter(|_| self.mirror().has_waited_in_vain(attempt)) {
                let reason = "it did not hand the run on in time, so another worker took that over";
                self.end_attempt(first, Cause::Released, reason).await?;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(false)
    }
}
