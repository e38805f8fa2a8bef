//! How much of a fluid or a sampled run's time is behind it. No result depends on it. See journal/1521.
//!
//! Windows take cores from the pass, and most of them do so early. So each counts when it is done. The share follows from
//! planned costs alone, and the time left from [what they really take](crate::work_left).

use std::cell::Cell;

use fabric_engine::speedup;

use crate::budget::Budget;
use crate::cost::{seconds_of_window, seconds_of_windows};
use crate::effort::PassEffort;
use crate::run::MIN_LATE_SHARE;

/// The windows for unsure requirements take this share of the first round on average, since many runs have no second.
const SHARE_OF_SECOND_ROUND: f64 = 0.18;

/// A run that may yet choose a window from its start does not say that it is done.
const MOST_BEFORE_FURTHER_WINDOWS: f64 = 0.97;

/// An executor is taken to have at least so many cores for windows.
const CORES_OF_EXECUTOR: usize = 16;

/// What one core takes for all the windows that have been chosen so far, and for what is left of them.
#[derive(Debug, Clone, Copy)]
pub(crate) struct WindowSeconds {
    pub given: f64,
    pub left: f64,
}

/// Weighs a run's pass against its windows.
#[derive(Default)]
pub(crate) struct ShareDone {
    /// The seconds of work on windows that add as much to the run's time as its whole pass does.
    pass: f64,
    /// The seconds that all windows of the first round are expected to take, and the least of those that are still to be chosen
    /// when the pass begins.
    expected: f64,
    least: f64,
    can_look_back: bool,
    /// More windows than expected may be chosen, but the share never goes back.
    highest: Cell<f64>,
}

impl ShareDone {
    /// For a run on so many `cores`, which has windows if it has a `budget`.
    pub fn new(
        pass: &PassEffort,
        budget: Option<Budget>,
        cores: usize,
        has_executor: bool,
    ) -> Self {
        let Some(budget) = budget else { return Self { pass: 1.0, ..Self::default() } };
        let for_windows = if has_executor { cores.max(CORES_OF_EXECUTOR) } else { cores };
        Self {
            pass: pass.seconds() / speedup(cores.min(pass.useful_cores())) * for_windows as f64,
            expected: seconds_of_windows(budget),
            least: seconds_of_window(budget.work_of_window(budget.asked * budget.transmissions)),
            can_look_back: budget.can_look_back,
            highest: Cell::default(),
        }
    }

    /// Takes in the run's `solos`. They come on top of the windows of a run that can look back. Those of any other run are
    /// expected already.
    pub fn expect_solos(&mut self, solos: WindowSeconds) {
        self.expected += if self.can_look_back { solos.given } else { 0.0 };
    }

    /// Returns the share of the run that is done, when this share `of_pass` is.
    pub fn during_pass(&self, of_pass: f64, windows: WindowSeconds) -> f64 {
        let to_come = self.unchosen(of_pass, windows);
        let done = self.pass * of_pass + windows.given - windows.left;
        let share = done / (self.pass + windows.given + to_come);
        self.highest.set(self.highest.get().max(share));
        self.highest.get()
    }

    /// Returns the seconds that are planned for the windows which are still to be chosen, when this share `of_pass` is done.
    pub fn unchosen(&self, of_pass: f64, windows: WindowSeconds) -> f64 {
        let unchosen = self.expected - windows.given;
        match self.can_look_back {
            true => unchosen.max(MIN_LATE_SHARE * self.least) + self.second_round(),
            false => unchosen.max(self.least) * (1.0 - of_pass),
        }
    }

    /// Returns the share that is done now that the pass has ended, and those which will be after the first and the second
    /// round of windows.
    pub fn stages(&self, windows: WindowSeconds) -> [f64; 3] {
        let done = self.during_pass(1.0, windows);
        let all = self.pass + windows.given.max(self.expected) + self.second_round();
        let last = if self.can_look_back { MOST_BEFORE_FURTHER_WINDOWS.max(done) } else { 1.0 };
        [done, (1.0 - self.second_round() / all).clamp(done, last), last]
    }

    /// Returns the share that is done once `windows` have been chosen for which the [stages](Self::stages) left no room. It then
    /// goes back, since few runs have such a window, and that can take longer than all the rest.
    pub fn with_further(&self, windows: WindowSeconds) -> f64 {
        1.0 - windows.left / (self.pass + windows.given)
    }

    fn second_round(&self) -> f64 {
        if self.can_look_back { SHARE_OF_SECOND_ROUND * self.least } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_count_when_they_are_done_and_the_share_never_goes_back() {
        let share =
            ShareDone { pass: 600.0, expected: 400.0, least: 100.0, ..ShareDone::default() };
        let percent = |of_pass, given, left| {
            (100.0 * share.during_pass(of_pass, WindowSeconds { given, left })).round()
        };
        assert_eq!(percent(0.0, 200.0, 200.0), 0.0);
        // Only a solo moves, because it has the cores of the pass.
        assert_eq!(percent(0.0, 200.0, 50.0), 15.0);
        assert_eq!(percent(0.0, 900.0, 750.0), 15.0);
        assert_eq!(percent(1.0, 900.0, 150.0), 90.0);
        assert_eq!(share.stages(WindowSeconds { given: 900.0, left: 0.0 }), [1.0; 3]);
    }

    #[test]
    fn solos_leave_the_whole_budget_to_the_windows_after_the_pass() {
        let (expected, least) = (100.0, 100.0);
        let mut share =
            ShareDone { pass: 32.0, expected, least, can_look_back: true, ..ShareDone::default() };
        share.expect_solos(WindowSeconds { given: 50.0, left: 50.0 });
        let stages = share.stages(WindowSeconds { given: 50.0, left: 0.0 });
        assert_eq!(stages.map(|it| (100.0 * it).round()), [41.0, 91.0, 97.0]);
    }
}
