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
            for &kept in asked.iter().filter(|id| wait.kept.contains(id)) {
                self.release_heir_of(kept).await?;
            }
            asked.retain(|id| !wait.except.contains(id) && !wait.kept.contains(id));
            if !asked.is_empty() || Instant::now() >= deadline {
                return Ok(asked);
            }
            sleep(2 * POLL_INTERVAL).await;
        }
    }

    /// A run that is stalled has nothing to lose by a move, so it keeps its heir.
    async fn release_heir_of(&self, kept: AttemptId) -> Result<()> {
        let heir = {
            let mirror = self.mirror();
            let heir = mirror.queue.pending(kept.run).and_then(|it| it.open.get(1).copied());
            heir.filter(|_| !mirror.is_stalled(kept.run))
        };
        let Some(heir) = heir else { return Ok(()) };
        let reason = "the run stays where it is, since no server takes its checkpoint";
        self.end_attempt(heir, Cause::Released, reason).await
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
