//! How much of a fluid or a sampled run's work is behind it. No result depends on it. See journal/2061.
//!
//! Work is counted in core-seconds: the cores that a pass or a window holds, times the time for which it holds them. What is
//! left of each kind is what was planned of it, at the pace that this run has measured for that kind.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use crate::budget::Budget;
use crate::cost::{seconds_of_window, seconds_of_windows};
use crate::run::MIN_LATE_SHARE;

/// The windows for unsure requirements take this share of the first round on average, since many runs have no second.
const SHARE_OF_SECOND_ROUND: f64 = 0.18;

/// The planned pace counts as much as the measured pace of this part of the pass, and of this part of the windows.
/// Windows differ more from each other, and the small ones end first.
const WEIGHT_OF_PLANNED_PASS: f64 = 0.01;
const WEIGHT_OF_PLANNED_WINDOWS: f64 = 0.2;

/// What a run's pass and windows have taken in this attempt, and what is planned for the windows, in core-seconds.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Seconds {
    /// The plan for all the windows that have been chosen so far, and for what is left of them.
    pub given: f64,
    pub left: f64,
    pub spent: Spent,
}

/// The core-seconds that a run has taken. A checkpoint has them.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Spent {
    pub on_pass: f64,
    pub on_windows: f64,
    /// The part of that for the windows that have ended, and what had been planned for those.
    pub on_ended: f64,
    pub planned_for_ended: f64,
}

/// The work that is expected to follow the windows that have been chosen.
#[derive(Clone, Copy)]
pub(crate) enum Next {
    SecondRound,
    /// A packet run of so many core-seconds.
    Packets(f64),
    Nothing,
}

/// Weighs a run's pass against its windows.
#[derive(Default)]
pub(crate) struct ShareDone {
    /// The core-seconds that are planned for the pass.
    pass: f64,
    /// Those for all windows of the first round, and the least for the windows that are still to be chosen when the pass begins.
    expected: f64,
    least: f64,
    can_look_back: bool,
    /// What earlier attempts have taken.
    pub earlier: Spent,
    /// The share that was last reported, and what this attempt had spent on its pass before the first report.
    highest: Cell<f64>,
    on_building: Cell<Option<f64>>,
}

impl ShareDone {
    /// For a run whose `pass` is planned to take so many core-seconds, and which has windows if it has a `budget`.
    pub fn new(pass: f64, budget: Option<Budget>) -> Self {
        let Some(budget) = budget else { return Self { pass, ..Self::default() } };
        Self {
            pass,
            expected: seconds_of_windows(budget),
            least: seconds_of_window(budget.work_of_window(budget.asked * budget.transmissions)),
            can_look_back: budget.can_look_back,
            ..Self::default()
        }
    }

    /// Takes in the run's `solos`. They come on top of the windows of a run that can look back. Those of any other run are
    /// expected already.
    pub fn expect_solos(&mut self, solos: Seconds) {
        self.expected += if self.can_look_back { solos.given } else { 0.0 };
    }

    /// Returns what the run has taken, if this attempt has taken so much `now`. Building or restoring the run says nothing about its pace.
    pub fn spent(&self, now: Spent) -> Spent {
        let on_building = self.on_building.get().unwrap_or(now.on_pass);
        self.on_building.set(Some(on_building));
        let Spent { on_pass, on_windows, on_ended, planned_for_ended } = self.earlier;
        Spent {
            on_pass: on_pass + now.on_pass - on_building,
            on_windows: on_windows + now.on_windows,
            on_ended: on_ended + now.on_ended,
            planned_for_ended: planned_for_ended + now.planned_for_ended,
        }
    }

    /// Returns the share of the run that is done, when this share `of_pass` is.
    pub fn during_pass(&self, of_pass: f64, seconds: Seconds) -> f64 {
        let unchosen = self.expected - seconds.given;
        let to_come = match self.can_look_back {
            true => unchosen.max(MIN_LATE_SHARE * self.least) + self.second_round(),
            false => unchosen.max(self.least) * (1.0 - of_pass),
        };
        self.at_least_as_before(self.share(of_pass, seconds, to_come))
    }

    /// Returns the share that is done in a round of windows after the pass, which this work will follow `next`.
    pub fn during_round(&self, seconds: Seconds, next: Next) -> f64 {
        let to_come = match next {
            Next::SecondRound => self.second_round(),
            Next::Packets(seconds) => seconds,
            Next::Nothing => 0.0,
        };
        self.at_least_as_before(self.share(1.0, seconds, to_come))
    }

    /// Lets the share go back, because work has been chosen that few runs have, and that can take longer than all the rest.
    pub fn allow_for_more(&self) {
        self.highest.set(0.0);
    }

    fn at_least_as_before(&self, share: f64) -> f64 {
        self.highest.update(|it| it.max(share));
        self.highest.get()
    }

    /// Returns the share that is done if packets of so many planned core-seconds are still `to_come`, besides the chosen windows.
    fn share(&self, of_pass: f64, seconds: Seconds, to_come: f64) -> f64 {
        let spent = self.spent(seconds.spent);
        let pass = (spent.on_pass + WEIGHT_OF_PLANNED_PASS * self.pass)
            / (of_pass + WEIGHT_OF_PLANNED_PASS);
        let weight = (WEIGHT_OF_PLANNED_WINDOWS * self.expected).max(f64::MIN_POSITIVE);
        let pace = (spent.on_ended + weight) / (spent.planned_for_ended + weight);
        // The samples that were saved after the last checkpoint of the pass come without what they took.
        let done = pass * of_pass + spent.on_windows.max((seconds.given - seconds.left) * pace);
        let left = pass * (1.0 - of_pass) + (seconds.left + to_come) * pace;
        done / (done + left).max(f64::MIN_POSITIVE)
    }

    fn second_round(&self) -> f64 {
        if self.can_look_back { SHARE_OF_SECOND_ROUND * self.least } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of a run that has begun, whose pass is planned to take as long as its windows.
    fn begun(can_look_back: bool) -> ShareDone {
        let (pass, expected, least) = (100.0, 100.0, 100.0);
        let share = ShareDone { pass, expected, least, can_look_back, ..ShareDone::default() };
        assert_eq!(share.during_pass(0.0, Seconds::default()), 0.0);
        share
    }

    fn after_pass_of(on_pass: f64) -> Seconds {
        Seconds { spent: Spent { on_pass, ..Spent::default() }, ..Seconds::default() }
    }

    #[test]
    fn a_pass_weighs_what_it_takes_and_not_what_was_planned() {
        let percents = [5.0, 50.0, 500.0]
            .map(|on_pass| (100.0 * begun(true).during_pass(0.5, after_pass_of(on_pass))).round());
        // The other half of the pass is left, and 118 s of windows.
        assert_eq!(percents, [5.0, 23.0, 45.0]);
    }

    #[test]
    fn the_windows_that_are_left_go_at_the_pace_of_those_that_have_ended() {
        let spent =
            Spent { on_pass: 100.0, on_windows: 180.0, on_ended: 180.0, planned_for_ended: 60.0 };
        let share =
            begun(false).during_round(Seconds { given: 100.0, left: 40.0, spent }, Next::Nothing);
        assert_eq!((100.0 * share).round(), 74.0);
    }

    #[test]
    fn the_share_goes_back_only_for_rare_work() {
        let share = begun(true);
        let before = share.during_pass(1.0, after_pass_of(100.0));
        let with_more = Seconds { given: 900.0, left: 900.0, ..after_pass_of(100.0) };
        assert_eq!(share.during_round(with_more, Next::SecondRound), before);
        share.allow_for_more();
        assert!((share.during_round(with_more, Next::Packets(1000.0)) - 0.05).abs() < 1e-9);
    }

    #[test]
    fn a_resumed_run_goes_on_from_what_it_had_spent() {
        let (first, mut second) =
            (begun(true), ShareDone { on_building: None.into(), ..begun(true) });
        let before = first.during_pass(0.5, after_pass_of(500.0));
        second.earlier = first.spent(after_pass_of(500.0).spent);
        assert_eq!(second.during_pass(0.5, after_pass_of(30.0)), before);
    }
}
