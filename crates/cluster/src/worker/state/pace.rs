//! What a worker measures of one attempt, so that the servers can tell whether its run should move.

use std::time::{Duration, Instant};

use crate::api::{RunPace, WorkerPace};
use crate::{AttemptId, clock};

/// A run must have simulated for this long before its progress says what is left.
const MEASURE_FOR: Duration = Duration::from_millis(1500);
/// A process that has had no CPU time for this long is stalled.
const STALLED_AFTER: Duration = Duration::from_secs(10);
/// Replaying a checkpoint's log takes about this share of the time in which the run wrote it.
const REPLAY_SHARE: f64 = 0.05;
/// Every server hears of each new report, so figures that have changed by less than this share are kept.
const TOLERANCE: f64 = 0.05;

pub(super) struct Gauge {
    began: Instant,
    /// When it began to simulate, and how long it took to get there.
    started: Option<(Instant, Duration)>,
    pub useful_threads: usize,
    /// About how long its last checkpoint would take to reach another worker.
    pub transfer_time: Duration,
    pub share_done: f64,
    work_done: f64,
    /// Its process's CPU time, and when that last grew.
    cpu: (Duration, Instant),
    /// That CPU time when the work was last counted, and when that was.
    counted: Option<(Duration, Instant)>,
}

impl Gauge {
    pub fn new(work_done: f64) -> Self {
        let began = clock::now();
        Self {
            began,
            started: None,
            useful_threads: 1,
            transfer_time: Duration::ZERO,
            share_done: 0.0,
            work_done,
            cpu: (Duration::ZERO, began),
            counted: None,
        }
    }

    /// Leaves out the time for which the attempt has waited to start.
    pub fn restart(&mut self) {
        *self = Self::new(self.work_done);
    }

    pub fn note_progress(&mut self, share_done: f64) {
        self.share_done = share_done;
        self.started.get_or_insert((clock::now(), clock::since(self.began)));
    }

    pub fn note_cpu_time(&mut self, cpu: Duration) {
        if cpu != self.cpu.0 {
            self.cpu = (cpu, clock::now());
        }
        if self.started.is_some() {
            self.counted.get_or_insert((cpu, clock::now()));
        }
    }

    /// Counts the CPU time since the last call as work on a core of this `speed`. Returns how many cores that
    /// amounts to, if the run has been simulating for long enough to tell.
    pub fn count_work(&mut self, speed: f64) -> Option<f64> {
        let (before, since) = std::mem::replace(self.counted.as_mut()?, (self.cpu.0, clock::now()));
        let cpu = self.cpu.0.saturating_sub(before);
        self.work_done += cpu.as_secs_f64() * speed;
        let is_telling = clock::since(since) >= MEASURE_FOR / 2 && self.share_done < 1.0;
        is_telling.then(|| cpu.div_duration_f64(clock::since(since)))
    }

    /// For how long it has simulated.
    pub fn simulated(&self) -> Duration {
        self.started.map_or(Duration::ZERO, |(at, _)| clock::since(at))
    }

    /// Whether it has simulated for `times` as long as it took to start.
    pub fn has_run_for(&self, times: u32) -> bool {
        self.started.is_some_and(|(at, took)| clock::since(at) >= took * times)
    }

    /// About how long the run would stand still if it moved from cores of this `speed`.
    pub fn move_seconds(&self, speed: f64, threads: usize) -> f64 {
        let start = self.started.map_or(clock::since(self.began), |(_, took)| took).as_secs_f64();
        let replay = REPLAY_SHARE * self.work_done / (speed * threads.max(1) as f64);
        start.max(replay) + self.transfer_time.as_secs_f64()
    }

    pub fn pace(&self, attempt: AttemptId, threads: usize, speed: f64) -> RunPace {
        let is_measured = self.started.is_some_and(|(at, _)| clock::since(at) >= MEASURE_FOR);
        let work_left = self.work_done * (1.0 - self.share_done) / self.share_done;
        RunPace {
            attempt,
            threads,
            useful_threads: self.useful_threads,
            work_done: self.work_done,
            work_left: (is_measured && work_left.is_finite()).then_some(work_left),
            move_seconds: self.move_seconds(speed, threads),
            is_stalled: clock::since(self.cpu.1) >= STALLED_AFTER,
            would_restart: false,
            kind: 0,
        }
    }

    pub fn age(&self) -> Duration {
        clock::since(self.began)
    }
}

/// Whether the servers should hear of a `new` pace, after the one that was `told`.
pub(crate) fn is_news(told: &WorkerPace, new: &WorkerPace) -> bool {
    let differs = |a: f64, b: f64| (a - b).abs() > TOLERANCE * a.max(b);
    let exact = |it: &RunPace| (it.attempt, it.threads, it.useful_threads, it.is_stalled);
    let [left, done] = [|it: &RunPace| it.work_left.unwrap_or(0.0), |it: &RunPace| it.work_done];
    differs(told.speed, new.speed)
        || !told.runs.iter().map(exact).eq(new.runs.iter().map(exact))
        || std::iter::zip(&told.runs, &new.runs)
            .any(|(a, b)| differs(left(a), left(b)) || differs(done(a), done(b)))
}
