//! One worker's try at a window: how far it has come, and when it needs a backup.

use std::fmt;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use fabric_engine::speedup;

use super::sources::Source;

/// A window gets a backup once it has taken this many times as long as its cost suggests. Machines differ
/// twofold, so an earlier backup would rarely end first.
const STRAGGLER_FACTOR: f64 = 2.0;
const MIN_STRAGGLER_TIME: Duration = Duration::from_secs(1);
/// It also gets one if its helper has been silent for this long.
const MAX_SILENCE: Duration = Duration::from_millis(1500);

/// One worker's try at a window.
#[derive(Clone, Copy)]
pub(super) struct WindowCopy {
    pub threads: usize,
    pub began: Instant,
    /// The seconds that it had taken by `counted_until`: on all its threads, and those that one thread would have taken.
    pub core_seconds: f64,
    pub serial_seconds: f64,
    pub counted_until: Instant,
    /// The share of a span that it has done.
    pub done: f64,
    /// Where its helper listens, and when that was last heard. The leader's own copy has none.
    pub helper: Option<(SocketAddr, Instant)>,
    /// Where its helper is still fetching the state from.
    pub source: Option<Source>,
}

impl WindowCopy {
    pub fn new(
        threads: usize,
        now: Instant,
        address: Option<SocketAddr>,
        source: Option<Source>,
    ) -> Self {
        let (core_seconds, serial_seconds, done) = Default::default();
        let (began, counted_until, helper) = (now, now, address.map(|it| (it, now)));
        Self { threads, began, core_seconds, serial_seconds, counted_until, done, helper, source }
    }

    pub fn count_until(&mut self, now: Instant) {
        let seconds = (now - std::mem::replace(&mut self.counted_until, now)).as_secs_f64();
        self.core_seconds += seconds * self.threads as f64;
        self.serial_seconds += seconds * speedup(self.threads);
    }

    pub fn is_heard(&self, now: Instant) -> bool {
        self.helper.is_none_or(|(_, heard)| now < heard + MAX_SILENCE)
    }

    /// The seconds that it still needs at its pace so far. They are infinite if it has no pace.
    pub fn seconds_left(&self) -> f64 {
        let left = self.serial_seconds * (1.0 - self.done) / self.done / speedup(self.threads);
        if self.done > 0.0 { left } else { f64::INFINITY }
    }

    /// From when on it needs a backup, if its window usually takes one thread so many seconds.
    pub fn due(&self, usual: Option<f64>) -> Option<Instant> {
        let slow = usual.map(|usual| {
            // A backup begins at the start, so the part of a span that is left must be slow too.
            let limit = STRAGGLER_FACTOR * usual * (self.done / (1.0 - self.done)).max(1.0);
            let left = (limit - self.serial_seconds) / speedup(self.threads);
            let seconds = (self.counted_until - self.began).as_secs_f64() + left;
            self.began + MIN_STRAGGLER_TIME.max(Duration::from_secs_f64(seconds.max(0.0)))
        });
        slow.into_iter().chain(self.helper.map(|(_, heard)| heard + MAX_SILENCE)).min()
    }
}

/// How far a copy has come, for the log.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub helper: Option<SocketAddr>,
    pub time: Duration,
    pub core_seconds: f64,
    pub done: f64,
}

impl fmt::Display for Standing {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { core_seconds, .. } = self;
        let place = self.helper.map_or("the leader".to_owned(), |it| it.to_string());
        let seconds = self.time.as_secs_f64();
        write!(out, "after {seconds:.0} s and {core_seconds:.0} core-seconds on {place}")
    }
}
