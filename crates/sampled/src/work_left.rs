//! How many core-seconds a fluid or a sampled run still needs. No result depends on it. See journal/2061.
//!
//! Core-seconds are the cores that a pass or a window holds, times the time for which it holds them. What is left of the pass
//! and of the windows is what is planned of each, at the pace that this run has measured for it.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

/// The planned pace counts as much as the measured pace of this part of the pass, and of this part of the windows.
/// Windows differ more from each other, and the small ones end first.
const WEIGHT_OF_PLANNED_PASS: f64 = 0.01;
const WEIGHT_OF_PLANNED_WINDOWS: f64 = 0.2;

/// The core-seconds that a run has taken. A checkpoint has them.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Taken {
    pub by_pass: f64,
    /// Those of the windows that have ended, and what was planned for them.
    pub by_windows: f64,
    pub planned_for_windows: f64,
}

/// Turns planned work into core-seconds.
#[derive(Default)]
pub(crate) struct WorkLeft {
    /// The core-seconds that are planned for the whole pass, and for the usual windows.
    pass: f64,
    windows: f64,
    /// What earlier attempts have taken.
    pub earlier: Taken,
    /// What this attempt took to build or restore the run, which says nothing about its pace.
    for_building: Cell<Option<f64>>,
}

impl WorkLeft {
    pub fn new(pass: f64, windows: f64) -> Self {
        Self { pass, windows, ..Self::default() }
    }

    /// Returns what all attempts have taken, if this one has taken so much by `now`.
    pub fn taken(&self, now: Taken) -> Taken {
        let for_building = self.for_building.get().unwrap_or(now.by_pass);
        self.for_building.set(Some(for_building));
        let Taken { by_pass, by_windows, planned_for_windows } = self.earlier;
        Taken {
            by_pass: by_pass + now.by_pass - for_building,
            by_windows: by_windows + now.by_windows,
            planned_for_windows: planned_for_windows + now.planned_for_windows,
        }
    }

    /// Returns the core-seconds that are left when this share `of_pass` is done, so many are planned for the `packets` that are
    /// still to come, and this attempt has taken so many by `now`.
    pub fn seconds(&self, of_pass: f64, packets: f64, now: Taken) -> f64 {
        let taken = self.taken(now);
        let pass = (taken.by_pass + WEIGHT_OF_PLANNED_PASS * self.pass)
            / (of_pass + WEIGHT_OF_PLANNED_PASS);
        let weight = (WEIGHT_OF_PLANNED_WINDOWS * self.windows).max(f64::MIN_POSITIVE);
        let pace = (taken.by_windows + weight) / (taken.planned_for_windows + weight);
        pass * (1.0 - of_pass) + packets * pace
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the work of a run that took 7 s to build, and whose pass and windows are each planned to take 100 s.
    fn built() -> WorkLeft {
        let work = WorkLeft::new(100.0, 100.0);
        assert_eq!(work.seconds(0.0, 100.0, after_pass_of(0.0)).round(), 200.0);
        work
    }

    fn after_pass_of(seconds: f64) -> Taken {
        Taken { by_pass: 7.0 + seconds, ..Taken::default() }
    }

    #[test]
    fn a_pass_goes_on_at_its_own_pace_and_says_nothing_about_the_windows() {
        let left =
            [5.0, 50.0, 500.0].map(|it| built().seconds(0.5, 100.0, after_pass_of(it)).round());
        assert_eq!(left, [106.0, 150.0, 591.0]);
    }

    #[test]
    fn the_windows_that_are_left_go_at_the_pace_of_those_that_have_ended() {
        let taken = Taken { by_windows: 180.0, planned_for_windows: 60.0, ..after_pass_of(100.0) };
        assert_eq!(built().seconds(1.0, 40.0, taken).round(), 100.0);
    }

    #[test]
    fn a_resumed_run_keeps_its_pace() {
        let (first, mut second) = (built(), WorkLeft::new(100.0, 100.0));
        second.earlier = first.taken(after_pass_of(500.0));
        assert_eq!(
            second.seconds(0.5, 100.0, after_pass_of(30.0)),
            first.seconds(0.5, 100.0, after_pass_of(500.0))
        );
    }
}
