//! How fast a worker's cores are: what one does in a second of its own, times the share of it that runs get.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hint::black_box;
use std::time::{Duration, Instant};

/// A trial is so short that most are not interrupted, even on a busy machine.
const EVENTS_IN_A_TRIAL: usize = 2_000;
/// A core that takes this long for a trial has the speed 1. Only the ratios of speeds matter.
const UNIT_TRIAL: Duration = Duration::from_micros(100);
/// The first measurement spans several of the system's time slices, so that it also shows the share.
const FIRST_MEASUREMENT: Duration = Duration::from_millis(60);
const LATER_MEASUREMENT: Duration = Duration::from_millis(1);
const MEASURE_EVERY: Duration = Duration::from_secs(8);
/// The weight of a new measurement of the core, and that of a new share.
const CORE_WEIGHT: f64 = 0.25;
const SHARE_WEIGHT: f64 = 0.5;
/// With no run to measure, the share returns to the whole with this time constant, since other programs end.
const SHARE_RECOVERS_IN: Duration = Duration::from_secs(120);

pub(super) struct Speed {
    core: f64,
    share: f64,
    core_measured: Instant,
    share_measured: Instant,
}

impl Speed {
    pub fn measure() -> Self {
        let ((core, share), now) = (try_core(FIRST_MEASUREMENT), Instant::now());
        Self { core, share, core_measured: now, share_measured: now }
    }

    /// The work of one second of CPU time.
    pub fn of_core(&self) -> f64 {
        self.core
    }

    /// The work that a thread gets done in a second.
    pub fn of_thread(&self) -> f64 {
        self.core * self.share
    }

    /// Takes in the `shares` of a core that runs of one thread have just had.
    pub fn update(&mut self, shares: &[f64]) {
        let passed = std::mem::replace(&mut self.share_measured, Instant::now()).elapsed();
        let (share, weight) = match shares.len() {
            0 => (1.0, passed.div_duration_f64(SHARE_RECOVERS_IN).min(1.0)),
            count => (shares.iter().sum::<f64>() / count as f64, SHARE_WEIGHT),
        };
        self.share += weight * (share.min(1.0) - self.share);
        if self.core_measured.elapsed() >= MEASURE_EVERY {
            self.core += CORE_WEIGHT * (try_core(LATER_MEASUREMENT).0 - self.core);
            self.core_measured = Instant::now();
        }
    }
}

/// Works an event queue for so long. Returns the core's speed, and the share of the time that this thread had it.
fn try_core(duration: Duration) -> (f64, f64) {
    let mut random = fastrand::Rng::with_seed(1);
    let mut events = BinaryHeap::from_iter((0..1024).map(|_| Reverse(random.u64(..1 << 20))));
    let (began, mut trials) = (Instant::now(), Vec::new());
    while trials.len() < 5 || began.elapsed() < duration {
        let trial = Instant::now();
        for _ in 0..EVENTS_IN_A_TRIAL {
            let Reverse(now) = black_box(events.pop().expect("each event brings another"));
            events.push(Reverse(now + random.u64(..1 << 20)));
        }
        trials.push(trial.elapsed().max(Duration::from_nanos(1)));
    }
    trials.sort();
    let median = trials[trials.len() / 2];
    let share = (median * trials.len() as u32).div_duration_f64(began.elapsed());
    (UNIT_TRIAL.div_duration_f64(median), share.min(1.0))
}
