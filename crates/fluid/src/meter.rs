//! Counts the bytes that are offered to a link.

use serde::{Deserialize, Serialize};

use crate::clock::{ROUNDS, Step};
use crate::shared::{Count, Stamped};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Meter {
    /// The bytes that are offered for the current step alone.
    step: Stamped,
    /// For each length of a round, the bytes that are offered in every step until the current one ends.
    rounds: [Stamped; ROUNDS.len()],
    /// The bytes of earlier single steps, and those of all rounds.
    others: Count,
}

impl Meter {
    /// Adds `bytes` to a `step`, and returns the step's sum so far.
    #[inline]
    pub fn add(&self, step: &Step, bytes: u64) -> u64 {
        let (sum, ended) = self.step.add(step.number, bytes);
        if ended > 0 {
            // Only the step's first writer gets here.
            self.correct(0, ended);
        }
        sum + self.of_rounds(step)
    }

    /// Adds `bytes` to a `step` and to each later one of its `round`, and returns the step's sum so far.
    #[inline]
    pub fn add_for_round(&self, step: &Step, round: usize, bytes: u64) -> u64 {
        self.others.add(bytes * step.left_of(round));
        self.rounds[round].add(step.round_ends[round], bytes);
        self.in_step(step)
    }

    /// Adds `bytes` to a `step`, or to each step of a `round`, if no other thread adds to this meter in this phase.
    #[inline]
    pub fn add_alone(&self, step: &Step, round: Option<usize>, bytes: u64) {
        self.others.add_alone(match round {
            Some(round) => {
                self.rounds[round].add_alone(step.round_ends[round], bytes);
                bytes * step.left_of(round)
            }
            None => self.step.add_alone(step.number, bytes),
        });
    }

    #[inline]
    pub fn in_step(&self, step: &Step) -> u64 {
        self.step.get(step.number) + self.of_rounds(step)
    }

    /// Returns the part of [`Self::in_step`] that was offered for whole rounds.
    #[inline]
    pub fn of_rounds(&self, step: &Step) -> u64 {
        self.rounds.iter().zip(step.round_ends).map(|(bytes, end)| bytes.get(end)).sum()
    }

    /// Returns the bytes of all steps up to the end of this `step`.
    #[inline]
    pub fn up_to(&self, step: &Step) -> u64 {
        let later = |round: usize| {
            self.rounds[round].get(step.round_ends[round]) * (step.left_of(round) - 1)
        };
        self.total() - (0..ROUNDS.len()).map(later).sum::<u64>()
    }

    #[inline]
    pub fn total(&self) -> u64 {
        self.others.get().wrapping_add(self.step.latest())
    }

    /// Lets the sums of the `last` step and of earlier ones [expire](Stamped::expire), apart from those of rounds that go on in the `next`.
    pub fn expire(&self, last: &Step, next: &Step) {
        self.others.add(self.step.expire(None));
        for (round, sum) in self.rounds.iter().enumerate() {
            sum.expire(Some(last.round_ends[round]).filter(|&it| it == next.round_ends[round]));
        }
    }

    /// Makes the total count the bytes that were `sent` in place of those that were `offered`.
    #[inline]
    pub fn correct(&self, offered: u64, sent: u64) {
        self.others.change(offered, sent);
    }
}
