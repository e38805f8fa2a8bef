//! Finds, while a run is in progress, the number of threads that makes it fastest.
//!
//! The best number depends on how busy the fabric is, how short its cables are and what else runs
//! on the machine, and the first and last can change during a run. So the tuner climbs hills: from
//! time to time it runs a short *trial* with another number of threads, and keeps whichever was
//! faster. After a failed trial it backs off in proportion to the time that the trial wasted, which
//! bounds the cost of trials.

use std::time::Duration;

/// The shortest wall time over which a speed is measured.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(20);
/// The wall time after a change in the number of threads that is not measured, because the threads
/// are still waking up and filling their caches.
const WARM_UP: Duration = Duration::from_millis(8);
/// After a trial that wasted time `t`, the tuner normally waits `BACKOFF_FACTOR × t` before the
/// next.
const BACKOFF_FACTOR: u32 = 60;
/// Replaces [`BACKOFF_FACTOR`] if the load has changed since the last trial, or if a thread is
/// starved.
const SHORT_BACKOFF_FACTOR: u32 = 8;
/// Fewer threads are tried only once the present ones have been inefficient for this many times as long as a change takes.
const INEFFICIENT_TIME_PER_RESIZE: u32 = 20;
/// This long is always enough, because starved threads make a change slow too.
const MAX_INEFFICIENT_TIME: Duration = Duration::from_millis(400);
/// The load has changed if the work in an epoch has grown or shrunk by this factor.
const LOAD_CHANGE_FACTOR: f64 = 3.0;
/// A trial of fewer threads must be this much faster to succeed. Measured speeds differ by this
/// much by chance, and having too few threads costs more than having too many.
const MIN_GAIN_FOR_FEWER_THREADS: f64 = 1.15;
/// A thread that gets less than this fraction of a core is *starved*: it shares its core, and the
/// other threads wait for it.
const STARVED_BELOW: f64 = 0.7;
/// If the threads simulate, rather than wait, for more than this fraction of the time, fewer
/// threads are unlikely to be faster.
const BUSY_ABOVE: f64 = 0.35;
/// The same holds if more than this many threads simulate at a time, since one that waits holds nobody up.
const BUSY_THREADS_ABOVE: f64 = 4.0;
/// If fewer than this many threads simulate at a time, a single thread might be faster, because it
/// has everything in its cache. Such a run tries one thread first, and half its threads next.
const SLOW_BELOW: f64 = 2.5;

/// The work that the threads did in one or more epochs, and the time that it took.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Sample {
    pub epochs: u64,
    pub transmissions: u64,
    pub wall: Duration,
    pub usage: CpuUsage,
}

/// How a set of threads spent their time.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct CpuUsage {
    /// The CPU time of all the threads together, including the time that they spent busy-waiting.
    pub cpu_time: Duration,
    /// The CPU time of the thread that got the least in each epoch, summed over the epochs.
    pub min_cpu_time: Duration,
    /// The wall time that all the threads together spent simulating rather than waiting.
    pub busy_time: Duration,
}

impl CpuUsage {
    /// Combines this usage with that of the same threads in a `later` epoch.
    fn followed_by(self, later: Self) -> Self {
        Self {
            cpu_time: self.cpu_time + later.cpu_time,
            min_cpu_time: self.min_cpu_time + later.min_cpu_time,
            busy_time: self.busy_time + later.busy_time,
        }
    }
}

impl Sample {
    /// Returns the work done, in transmissions. Each epoch also counts for a few, so that one in
    /// which only timers fire still has a speed.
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

/// Chooses the number of threads for each epoch, from measurements of the earlier ones.
pub(super) struct ThreadTuner {
    max_threads: usize,
    /// The number of threads in use now.
    threads: usize,
    time_since_resize: Duration,
    /// The measurements since the tuner's last decision.
    sample: Sample,
    /// During a trial: the number of threads before the trial, and the last sample with that
    /// number.
    baseline: Option<(usize, Sample)>,
    /// Whether the next trial should use more threads rather than fewer.
    tries_more: bool,
    /// The number of consecutive failed trials with fewer threads (index 0) and with more (index
    /// 1).
    failures: [u32; 2],
    /// The wall time that the last trial wasted.
    trial_cost: Duration,
    /// The load just before the last trial, for detecting that it has changed.
    work_per_epoch: f64,
    time_since_trial: Duration,
    time_since_efficient: Duration,
}

impl ThreadTuner {
    /// Creates the tuner for a run that starts on `threads` threads and may use at most
    /// `max_threads`.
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
            time_since_efficient: Duration::ZERO,
        }
    }

    pub fn max_threads(&self) -> usize {
        self.max_threads
    }

    /// Returns whether the threads in use are within the limit.
    pub fn fits(&self) -> bool {
        self.threads <= self.max_threads
    }

    /// Changes the limit to `max_threads`. A run that was using nearly all its threads should take
    /// new ones at once, and one that has too many must give them up. For those this returns the new number.
    pub fn set_limit(&mut self, max_threads: usize) -> Option<usize> {
        let threads =
            self.baseline.map_or(self.threads, |(baseline, _)| baseline.max(self.threads));
        let was_full = threads * 4 >= self.max_threads * 3;
        self.max_threads = max_threads;
        (was_full || threads > max_threads).then(|| {
            let Self { trial_cost, work_per_epoch, .. } = *self;
            *self = Self { trial_cost, work_per_epoch, ..Self::new(max_threads, max_threads) };
            max_threads
        })
    }

    /// Records the measurements of one `epoch`, and returns the number of threads for the next
    /// epoch if that should change. `resize_time` is the wall time that the last change took.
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
                Some((baseline, before)) => self.finish_trial(baseline, before, resize_time),
                None => self.consider_trial(resize_time),
            }
        };
        self.sample = Sample::default();
        if threads == self.threads {
            return None;
        }
        self.threads = threads;
        self.time_since_resize = Duration::ZERO;
        Some(threads)
    }

    /// Compares the trial with the sample from `before` it, which had `baseline` threads, and
    /// returns the number of threads to continue with.
    fn finish_trial(&mut self, baseline: usize, before: Sample, resize_time: Duration) -> usize {
        let gain = self.sample.speed() / before.speed();
        // The load changes so fast that speeds often mislead, and efficient threads are seldom too many.
        let are_more_efficient = self.threads > baseline && self.is_efficient() && !self.is_slow();
        let failures = &mut self.failures[usize::from(self.threads > baseline)];
        // If the load changed during the trial, the comparison proved nothing. Remembering the load
        // from before the trial makes that change shorten the next backoff.
        self.work_per_epoch = before.work_per_epoch();
        self.time_since_trial = Duration::ZERO;
        let needed_gain = if self.threads > baseline { 1.0 } else { MIN_GAIN_FOR_FEWER_THREADS };
        if gain >= needed_gain || are_more_efficient {
            *failures = 0;
            self.trial_cost = Duration::ZERO;
            // Fewer threads may have won only because the load eased during the trial, so the next
            // trial is always of more threads.
            self.tries_more = true;
            return self.threads;
        }
        *failures += 1;
        self.tries_more = self.threads < baseline;
        self.trial_cost = self.time_since_resize.mul_f64((1.0 - gain).max(0.0)) + resize_time * 2;
        baseline
    }

    fn is_starved(&self) -> bool {
        self.sample.usage.min_cpu_time < self.sample.wall.mul_f64(STARVED_BELOW)
    }

    fn is_slow(&self) -> bool {
        self.sample.usage.busy_time < self.sample.wall.mul_f64(SLOW_BELOW)
    }

    fn is_efficient(&self) -> bool {
        let least =
            self.sample.wall.mul_f64((self.threads as f64 * BUSY_ABOVE).min(BUSY_THREADS_ABOVE));
        self.threads > 1 && self.sample.usage.busy_time > least && !self.is_starved()
    }

    /// Starts a trial if one is due, and returns the number of threads to continue with.
    fn consider_trial(&mut self, resize_time: Duration) -> usize {
        self.time_since_trial += self.sample.wall;
        let change = self.sample.work_per_epoch() / self.work_per_epoch;
        let cores = self.sample.usage.cpu_time.div_duration_f64(self.sample.wall);
        let (is_starved, is_efficient) = (self.is_starved(), self.is_efficient());
        let has_load_changed = !(1.0 / LOAD_CHANGE_FACTOR..LOAD_CHANGE_FACTOR).contains(&change);
        self.time_since_efficient = if is_efficient {
            Duration::ZERO
        } else {
            self.time_since_efficient + self.sample.wall
        };
        let was_efficient = self.threads > 1
            && self.time_since_efficient
                < MAX_INEFFICIENT_TIME.min(resize_time * INEFFICIENT_TIME_PER_RESIZE);
        let backoff = match (has_load_changed || is_starved, is_efficient) {
            (true, _) => SHORT_BACKOFF_FACTOR,
            (false, true) => BACKOFF_FACTOR.min(SHORT_BACKOFF_FACTOR << self.failures[1].min(3)),
            (false, false) => BACKOFF_FACTOR,
        };
        let is_best_possible = self.threads == self.max_threads
            && (is_efficient || was_efficient || self.max_threads == 1);
        if is_best_possible || self.time_since_trial < self.trial_cost * backoff {
            return self.threads;
        }
        if has_load_changed {
            self.tries_more = change > 1.0;
            self.failures = [0; 2];
        }
        self.baseline = Some((self.threads, self.sample));
        let may_grow = self.threads < self.max_threads && !is_starved;
        let tries_more = self.threads == 1 || (may_grow && (self.tries_more || is_efficient));
        // The largest step is tried first, then two smaller ones, and then the largest again.
        let attempt = self.failures[usize::from(tries_more)] % 3;
        if tries_more {
            let step = (self.threads as f64 * change.max(1.0)) as usize;
            return self.threads + (step.min(self.max_threads - self.threads) >> attempt).max(1);
        }
        let is_slow = self.is_slow();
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

    /// Models an epoch of 100 windows, on a machine where synchronising after a window costs 5 µs
    /// if every thread has a core, and 2 ms otherwise.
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

    /// Returns how many times longer a run takes with the tuner than with the best number of
    /// threads for each phase. A phase is (epochs, transmissions in each epoch, free cores).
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
                    threads = next;
                    taken += resize_time;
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
    fn a_trial_of_more_threads_that_are_kept_busy_succeeds_although_the_load_has_become_dearer() {
        let (mut tuner, resize_time) = (ThreadTuner::new(16, 32), Duration::from_millis(1));
        let trial = (0..100).find_map(|_| tuner.observe(epoch(500_000, 16, 32), resize_time));
        assert_eq!(trial, Some(32));

        let dearer = Sample { transmissions: 200_000, ..epoch(500_000, 32, 32) };
        assert!((0..1000).all(|_| tuner.observe(dearer, resize_time).is_none()));
    }

    #[test]
    fn a_run_at_its_limit_takes_new_cores_at_once_and_one_far_below_it_leaves_them_for_later() {
        assert_eq!(ThreadTuner::new(16, 16).set_limit(32), Some(32));
        assert_eq!(ThreadTuner::new(1, 16).set_limit(32), None);
    }

    #[test]
    fn a_quiet_tail_runs_on_one_thread_and_a_new_burst_on_all() {
        let slowdown = slowdown(&[(500, 500_000, 32), (50_000, 200, 32), (500, 500_000, 32)]);
        assert!(slowdown < 1.2, "{slowdown}");
    }
}
