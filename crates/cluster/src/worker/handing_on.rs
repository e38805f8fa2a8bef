//! When a worker hands a run on: it has the run store a checkpoint and end, so that any worker can go on from there.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use super::Worker;
use super::state::{Event, WorkerState, is_news};
use crate::api::{AwaitHeirs, Interrupt, Leave, WorkerPace};
use crate::error::{Error, Kind, Result};
use crate::process::{local, shutdown_signal};
use crate::{Cause, WorkerId};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A worker that is told to stop waits this long for its runs' checkpoints.
const MAX_TIME_TO_STOP: Duration = Duration::from_secs(120);
/// After SIGUSR1 it waits only this long, which fits into the minute of notice that Slurm is asked for.
const MAX_TIME_AFTER_NOTICE: Duration = Duration::from_secs(45);
/// It waits no longer once no server has answered a heartbeat for this long.
const MAX_SILENCE: Duration = Duration::from_secs(8);
const TIME_TO_LEAVE: Duration = Duration::from_secs(2);

impl Worker {
    /// Hands on the runs for which other workers are waiting.
    pub(super) async fn serve_heirs(&self, worker: WorkerId) -> Result<()> {
        loop {
            if self.told_pace().runs.is_empty() {
                self.pace_told.notified().await;
                continue;
            }
            let [except, kept] = self.state().leaving_and_staying();
            for id in self.client.call(&AwaitHeirs { worker, except, kept }).await? {
                self.handle(id, Event::HeirWaits);
            }
            // An attempt that has just ended here may still be open there.
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits for a reason to stop, and then hands every run on. A second SIGTERM or SIGINT ends that at once.
    ///
    /// SIGUSR1 counts as neither the first nor the second of those. Slurm's script passes every signal on as that one,
    /// since it cannot tell whether Slurm has signalled the worker too.
    pub(super) async fn stop_when_told(&self) -> Result<()> {
        let mut notice = signal(SignalKind::user_defined1()).map_err(local)?;
        let mut is_stopping = self.is_stopping.subscribe();
        let signalled = async {
            shutdown_signal().await?;
            self.stop();
            shutdown_signal().await
        };
        let noticed = async {
            notice.recv().await;
            self.stop();
            sleep(MAX_TIME_AFTER_NOTICE).await;
            tracing::warn!(
                "its notice has run out, so the worker gives up what the servers have yet to take"
            );
        };
        let handed_on = async {
            _ = is_stopping.wait_for(|&it| it).await;
            let began = Instant::now();
            while !self.tasks().is_empty()
                && began.elapsed() < MAX_TIME_TO_STOP
                && self.last_heard().elapsed() < MAX_SILENCE
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            signalled = signalled => signalled?,
            () = noticed => {}
            () = handed_on => {}
        }
        Ok(())
    }

    fn stop(&self) {
        self.is_stopping.send_replace(true);
        self.change(WorkerState::stop);
    }

    /// Stops the worker, since the path from which it starts its runs has another program now.
    pub(super) fn note_other_program(&self) -> Error {
        let path = fabric_engine::program::path().unwrap_or_default();
        let error = self.refusal.get_or_init(|| {
            Kind::OtherBuild.because(format!(
                "{} no longer starts this worker's build, {}; start the worker again",
                path.display(),
                fabric_study::BUILD
            ))
        });
        self.stop();
        error.clone()
    }

    /// Gives back the `lease` and every run. The split runs that it still follows must not count it as lost.
    pub(super) async fn leave(&self, lease: WorkerId) {
        let client = &self.client.with_retry_timeout(Duration::ZERO);
        let followed = self.state().followed();
        let released = followed.into_iter().map(|attempt| async move {
            let (cause, reason) = (Cause::Released, "one of its workers was told to stop".into());
            client.call(&Interrupt { attempt, cause, reason, partial_gang: None }).await
        });
        _ = timeout(TIME_TO_LEAVE, join_all(released)).await;
        self.drop_attempts(|_| true);
        _ = timeout(TIME_TO_LEAVE, client.call(&Leave { worker: lease })).await;
    }

    /// Measures the worker and its runs for the next heartbeat.
    pub(super) fn measure_pace(&self) {
        let (mut state, mut speed) = (self.state(), self.speed());
        let shares = state.count_work(speed.of_core());
        speed.update(&shares);
        state.speed = speed.of_thread();
        let pace = WorkerPace { speed: state.speed, runs: state.paces() };
        if is_news(&self.told_pace(), &pace) {
            *self.told_pace() = pace;
            self.pace_told.notify_one();
        }
    }
}
