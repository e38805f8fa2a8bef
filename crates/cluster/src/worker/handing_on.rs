//! When a worker hands a run on: it has the run store a checkpoint and end, so that any worker can go on from there.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::Worker;
use super::supervision::AttemptState;
use crate::WorkerId;
use crate::api::{AwaitHeirs, RunPace, WorkerPace};
use crate::error::Result;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A run that may be short shares its lender's cores for this long, or for as long as the lender's move would take.
const SHARE_FOR: Duration = Duration::from_secs(2);
/// A lender first simulates for this many times as long as it took to start, so that it gets on however often it moves.
const RUN_FOR_STARTS: u32 = 4;
/// A worker that is told to stop waits this long for its runs' checkpoints.
const MAX_TIME_TO_STOP: Duration = Duration::from_secs(120);
/// It waits no longer once no server has answered a heartbeat for this long.
const MAX_SILENCE: Duration = Duration::from_secs(8);

/// That another run uses an attempt's cores.
#[derive(Clone, Copy)]
pub(super) struct Loan {
    /// When the lender is to be handed on, if the worker is still overbooked then.
    due: Instant,
}

impl Worker {
    /// Lends an attempt's cores. A borrower that `may_be_short` shares them at first, which costs less than a move.
    pub(super) fn lend(&self, lender: &AttemptState, may_be_short: bool) {
        let threads = lender.threads.load(Relaxed);
        let move_seconds = lender.gauge().move_seconds(self.speed().of_thread(), threads);
        let shared = Duration::try_from_secs_f64(move_seconds).unwrap_or_default().max(SHARE_FOR);
        let due = Instant::now() + if may_be_short { shared } else { Duration::ZERO };
        *lender.loan() = Some(Loan { due });
        lender.owes_cores.fetch_or(!may_be_short, Relaxed);
    }

    /// Ends an attempt's loan if the worker is no longer overbooked, and hands its run on if that is due.
    pub(super) fn settle_loan(&self, state: &AttemptState) {
        let mut loan = state.loan();
        loan.take_if(|_| !self.cores.is_overbooked());
        let is_due =
            state.owes_cores.load(Relaxed) || loan.is_some_and(|it| it.due <= Instant::now());
        if state.is_helper {
            state.is_finishing_windows.store(is_due && loan.is_some(), Relaxed);
        } else if is_due && state.gauge().has_run_for(RUN_FOR_STARTS) {
            state.end_turn();
        }
    }

    /// Hands on the runs for which other workers are waiting.
    pub(super) async fn serve_heirs(&self, worker: WorkerId) -> Result<()> {
        loop {
            if self.told_pace().runs.is_empty() {
                self.pace_told.notified().await;
                continue;
            }
            let except = Vec::from_iter(self.attempts().iter().filter_map(|(&id, held)| {
                (held.state.is_leaving() || !held.state.is_running.load(Relaxed)).then_some(id)
            }));
            let kept = Vec::from_iter(
                self.attempts()
                    .iter()
                    .filter(|it| it.1.state.is_kept.load(Relaxed))
                    .map(|it| *it.0),
            );
            let asked = self.client.call(&AwaitHeirs { worker, except, kept }).await?;
            let asked = asked.iter().filter_map(|id| Some(self.attempts().get(id)?.state.clone()));
            for held in asked.filter(|it| !it.is_kept.load(Relaxed)) {
                held.hand_on("it was handed on to a worker that will end it sooner");
            }
            // An attempt that has just ended here may still be open there.
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Hands every run on, and waits until their checkpoints and results are on the servers.
    pub(super) async fn hand_all_on(&self) {
        let began = Instant::now();
        self.drop_attempts_where(|state| {
            !state.has_checkpoints() && state.is_running.load(Relaxed)
        });
        self.running().iter().for_each(|(_, it)| it.hand_on("its worker was told to stop"));
        while !self.attempts().is_empty()
            && began.elapsed() < MAX_TIME_TO_STOP
            && self.last_heard().elapsed() < MAX_SILENCE
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Measures the worker and its runs for the next heartbeat.
    pub(super) fn measure_pace(&self) {
        let (attempts, mut speed) = (self.attempts(), self.speed());
        let held = attempts.iter().map(|(&id, held)| (id, &*held.state));
        let held =
            Vec::from_iter(held.filter(|(_, it)| it.is_running.load(Relaxed) && it.is_whole));
        let shares = Vec::from_iter(held.iter().filter_map(|(_, state)| {
            let share = state.gauge().count_work(speed.of_core())?;
            // The threads of other runs also wait for each other, or for helpers.
            let is_telling = state.threads.load(Relaxed) == 1 && !state.has_windows.load(Relaxed);
            (is_telling && !self.cores.is_overbooked()).then_some(share)
        }));
        speed.update(&shares);
        // An heir that waits would seem stalled, and its pace would take the place of the run's.
        let runs = held.iter().filter(|(_, it)| !it.is_waiting.load(Relaxed));
        let runs = runs.filter(|(_, it)| it.gauge().age() >= SHARE_FOR / 2);
        let runs = runs.map(|(id, it)| {
            let pace = it.gauge().pace(*id, it.threads.load(Relaxed), speed.of_thread());
            let work_left = pace.work_left.filter(|_| !it.is_kept.load(Relaxed));
            RunPace { work_left, would_restart: !it.has_checkpoints(), kind: it.kind, ..pace }
        });
        let pace = WorkerPace { speed: speed.of_thread(), runs: runs.collect() };
        if super::pace::is_news(&self.told_pace(), &pace) {
            *self.told_pace() = pace;
            self.pace_told.notify_one();
        }
    }
}
