//! Finds how many threads make a run fastest, as it goes.
//!
//! That depends on how busy the fabric is, how short its cables are and who else uses the machine,
//! and all of these can change. So from time to time it tries another number for a moment, and
//! keeps the faster. A trial that loses time puts off the next in proportion.

use std::time::Duration;

/// The shortest time over which a speed is measured.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(20);
/// A new team is not timed at first, while its threads wake up and fill their caches.
const WARM_UP: Duration = Duration::from_millis(8);
/// How many times as long as a trial lost it waits before the next: usually, and if the fabric has
/// since become [`LOAD_CHANGE_FACTOR`] times busier or quieter.
const BACKOFF_FACTOR: u32 = 60;
const SHORT_BACKOFF_FACTOR: u32 = 8;
const LOAD_CHANGE_FACTOR: f64 = 3.0;
/// Speeds differ this much by chance, and too few threads cost more than too many.
const MIN_GAIN_FOR_FEWER_THREADS: f64 = 1.15;
/// A thread that gets less than this share of a core is in another's way, and holds up the rest.
const STARVED_BELOW: f64 = 0.7;
/// Threads that are at work for this share of the time can hardly be beaten by fewer.
const BUSY_ABOVE: f64 = 0.45;
/// Transmissions a second that one thread might match. A slower team tries a single thread first,
/// and half its size next.
const SINGLE_THREAD_SPEED: f64 = 2e7;

/// What a team has done in some stretches of simulated time.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Sample {
    pub epochs: u64,
    pub transmissions: u64,
    pub wall: Duration,
    pub usage: CpuUsage,
}

/// How some threads spent their time.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct CpuUsage {
    /// How long they had a core in all, whether they worked or waited.
    pub cpu_time: Duration,
    /// The same for whichever had least in each stretch.
    pub min_cpu_time: Duration,
    /// In all, without their waiting.
    pub busy_time: Duration,
}

impl CpuUsage {
    /// With that of `other` threads in the same stretch.
    pub fn with_other_threads(self, other: Self) -> Self {
        Self { min_cpu_time: self.min_cpu_time.min(other.min_cpu_time), ..self.followed_by(other) }
    }

    /// With that of the same threads in a `later` stretch.
    fn followed_by(self, later: Self) -> Self {
        Self {
            cpu_time: self.cpu_time + later.cpu_time,
            min_cpu_time: self.min_cpu_time + later.min_cpu_time,
            busy_time: self.busy_time + later.busy_time,
        }
    }
}

impl Sample {
    /// Each stretch counts a little, so that one in which only timers run has a speed too.
    fn work(&self) -> f64 {
        (self.transmissions + self.epochs * 10) as f64
    }

    fn speed(&self) -> f64 {
        self.work() / self.wall.as_secs_f64()
    }

    fn work_per_epoch(&self) -> f64 {
        self.work() / self.epochs as f64
    }
}

pub(super) struct ThreadTuner {
    max_threads: usize,
    threads: usize,
    time_since_resize: Duration,
    sample: Sample,
    /// During a trial: the team before it, and its last shift.
    baseline: Option<(usize, Sample)>,
    tries_more: bool,
    /// How often a trial of fewer threads has failed in a row, and one of more.
    failures: [u32; 2],
    /// What the last trial cost, how busy the fabric was then, and how long ago that is.
    trial_cost: Duration,
    work_per_epoch: f64,
    time_since_trial: Duration,
}

impl ThreadTuner {
    /// For a run that begins on `team` threads, and is to go on with at `most` so many.
    pub fn new(threads: usize, max_threads: usize) -> Self {
        Self {
            max_threads,
            threads,
            time_since_resize: Duration::ZERO,
            sample: Sample::default(),
            baseline: None,
            tries_more: false,
            failures: [0; 2],
            trial_cost: Duration::ZERO,
            work_per_epoch: 1.0,
            time_since_trial: Duration::ZERO,
        }
    }

    pub fn max_threads(&self) -> usize {
        self.max_threads
    }

    /// Allows so many more threads. A team that had nearly all it was allowed is to take them now.
    pub fn allow_more(&mut self, extra: usize) -> Option<usize> {
        let threads =
            self.baseline.map_or(self.threads, |(baseline, _)| baseline.max(self.threads));
        let was_full = threads * 4 >= self.max_threads * 3;
        self.max_threads += extra;
        was_full.then(|| {
            let Self { max_threads, trial_cost, work_per_epoch, .. } = *self;
            *self = Self { trial_cost, work_per_epoch, ..Self::new(max_threads, max_threads) };
            max_threads
        })
    }

    /// Takes note of one stretch, and says if the next should have another team. The last change
    /// of team took `changeover`.
    pub fn observe(&mut self, epoch: Sample, resize_time: Duration) -> Option<usize> {
        self.time_since_resize += epoch.wall;
        if self.time_since_resize < WARM_UP && self.threads <= self.max_threads {
            return None;
        }
        let sample = &mut self.sample;
        sample.epochs += epoch.epochs;
        sample.transmissions += epoch.transmissions;
        sample.wall += epoch.wall;
        sample.usage = sample.usage.followed_by(epoch.usage);
        let threads = if self.threads > self.max_threads {
            self.max_threads
        } else if sample.wall < MIN_SAMPLE_TIME.max(resize_time * 2) {
            return None;
        } else {
            match self.baseline.take() {
                Some(baseline) => self.finish_trial(baseline, resize_time),
                None => self.consider_trial(),
            }
        };
        self.sample = Sample::default();
        if threads == self.threads {
            return None;
        }
        (self.threads, self.time_since_resize) = (threads, Duration::ZERO);
        Some(threads)
    }

    fn finish_trial(
        &mut self,
        (baseline, before): (usize, Sample),
        resize_time: Duration,
    ) -> usize {
        let gain = self.sample.speed() / before.speed();
        let failures = &mut self.failures[usize::from(self.threads > baseline)];
        // If the fabric changed during the trial, that proved nothing, and the next comes soon.
        (self.work_per_epoch, self.time_since_trial) = (before.work_per_epoch(), Duration::ZERO);
        if gain >= if self.threads > baseline { 1.0 } else { MIN_GAIN_FOR_FEWER_THREADS } {
            // The load may have eased during the trial, so fewer must win the return match too.
            (*failures, self.trial_cost, self.tries_more) = (0, Duration::ZERO, true);
            return self.threads;
        }
        *failures += 1;
        self.tries_more = self.threads < baseline;
        self.trial_cost = self.time_since_resize.mul_f64((1.0 - gain).max(0.0)) + resize_time * 2;
        baseline
    }

    fn consider_trial(&mut self) -> usize {
        self.time_since_trial += self.sample.wall;
        let change = self.sample.work_per_epoch() / self.work_per_epoch;
        let CpuUsage { cpu_time, min_cpu_time, busy_time } = self.sample.usage;
        let cores = cpu_time.div_duration_f64(self.sample.wall);
        let is_starved = min_cpu_time < self.sample.wall.mul_f64(STARVED_BELOW);
        let has_load_changed = !(1.0 / LOAD_CHANGE_FACTOR..LOAD_CHANGE_FACTOR).contains(&change);
        let is_busy = busy_time > self.sample.wall.mul_f64(self.threads as f64 * BUSY_ABOVE);
        let is_efficient = self.threads > 1 && is_busy && !is_starved;
        let backoff = match (has_load_changed || is_starved, is_efficient) {
            (true, _) => SHORT_BACKOFF_FACTOR,
            (false, true) => BACKOFF_FACTOR.min(SHORT_BACKOFF_FACTOR << self.failures[1].min(3)),
            (false, false) => BACKOFF_FACTOR,
        };
        let is_best_possible =
            self.threads == self.max_threads && (is_efficient || self.max_threads == 1);
        if is_best_possible || self.time_since_trial < self.trial_cost * backoff {
            return self.threads;
        }
        if has_load_changed {
            (self.tries_more, self.failures) = (change > 1.0, [0; 2]);
        }
        self.baseline = Some((self.threads, self.sample));
        let may_grow = self.threads < self.max_threads && !is_starved;
        let tries_more = self.threads == 1 || (may_grow && (self.tries_more || is_efficient));
        // The boldest step comes first, then smaller ones, then the boldest again.
        let attempt = self.failures[usize::from(tries_more)] % 3;
        if tries_more {
            let step = (self.threads as f64 * change.max(1.0)) as usize;
            return self.threads + (step.min(self.max_threads - self.threads) >> attempt).max(1);
        }
        let is_slow = self.sample.speed() < SINGLE_THREAD_SPEED;
        match attempt {
            0 if is_starved => (cores as usize).clamp(1, self.threads - 1),
            0 if is_slow => 1,
            _ => {
                self.threads
                    - ((self.threads / 2) >> (attempt.saturating_sub(is_slow.into()))).max(1)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A stretch of 100 windows, on a machine where a meeting costs 5 µs if everyone has a core and
    /// 2 ms if not.
    fn epoch(transmissions: u64, threads: usize, free_cores: usize) -> Sample {
        let synchronisation = match threads {
            1 => 0,
            _ if threads <= free_cores => 5_000,
            _ => 2_000_000,
        };
        let wall =
            Duration::from_nanos(transmissions * 100 / threads as u64 + 100 * synchronisation);
        let cpu_time = wall * threads.min(free_cores) as u32;
        let min_cpu_time = wall / threads.div_ceil(free_cores) as u32;
        let busy_time = Duration::from_nanos(transmissions * 100);
        Sample {
            epochs: 1,
            transmissions,
            wall,
            usage: CpuUsage { cpu_time, min_cpu_time, busy_time },
        }
    }

    /// How much longer it takes than with the best team for each phase of (stretches, their
    /// transmissions, free cores).
    fn slowdown(phases: &[(u64, u64, usize)]) -> f64 {
        let resize_time = Duration::from_millis(1);
        let (mut tuner, mut threads) = (ThreadTuner::new(32, 32), 32);
        let (mut taken, mut best) = (Duration::ZERO, Duration::ZERO);
        for &(epochs, transmissions, free_cores) in phases {
            let wall = |threads| epoch(transmissions, threads, free_cores).wall;
            best += (1..=32).map(wall).min().unwrap() * epochs as u32;
            for _ in 0..epochs {
                taken += wall(threads);
                let done = epoch(transmissions, threads, free_cores);
                if let Some(next) = tuner.observe(done, resize_time) {
                    (threads, taken) = (next, taken + resize_time);
                }
            }
        }
        taken.div_duration_f64(best)
    }

    #[test]
    fn busy_threads_on_a_quiet_machine_are_left_alone() {
        assert_eq!(slowdown(&[(2_000, 500_000, 32)]), 1.0);
    }

    #[test]
    fn trials_cost_little_when_threads_often_wait() {
        assert!(slowdown(&[(5_000, 100_000, 32)]) < 1.04);
    }

    #[test]
    fn the_tuner_gives_up_the_cores_that_other_programs_use() {
        for free_cores in [2, 5, 16, 24, 31] {
            let slowdown = slowdown(&[(2_000, 500_000, free_cores)]);
            assert!(slowdown < 1.3, "{slowdown} with {free_cores} cores");
        }
    }

    #[test]
    fn a_run_at_its_limit_takes_new_cores_at_once_and_one_far_below_it_leaves_them_for_later() {
        assert_eq!(ThreadTuner::new(16, 16).allow_more(16), Some(32));
        assert_eq!(ThreadTuner::new(1, 16).allow_more(16), None);
    }

    #[test]
    fn a_quiet_tail_runs_on_one_thread_and_a_new_burst_on_all() {
        let slowdown = slowdown(&[(500, 500_000, 32), (50_000, 200, 32), (500, 500_000, 32)]);
        assert!(slowdown < 1.2, "{slowdown}");
    }
}
