//! Counts the bytes that are offered to a link. In any phase, only one thread adds to a meter.

use serde::{Deserialize, Serialize};

use crate::clock::{ROUNDS, Step};
use crate::shared::{Count, Stamped};

/// The steps in each of which the bytes of an offer come: the current one alone, or the rest of a round.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Span(u8);

const SPANS: usize = ROUNDS.len() + 1;

impl Span {
    pub const STEP: Self = Self(ROUNDS.len() as u8);

    #[inline]
    pub fn of_round(round: usize) -> Self {
        Self(round as u8)
    }

    #[inline]
    fn index(self) -> usize {
        usize::from(self.0) % SPANS
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Meter {
    /// For each span, the bytes that are offered in every step of it. Their stamp is the span's [end](Step::ends).
    spans: [Stamped; SPANS],
    /// The bytes of all offers, with those of the steps that rounds have left.
    total: Count,
}

impl Meter {
    /// Adds `bytes` to a `step`, and to each later one of the `span`.
    #[inline]
    pub fn add(&self, step: &Step, span: Span, bytes: u64) {
        let end = step.ends[span.index()];
        self.spans[span.index()].add_alone(end, bytes);
        self.total.add_alone(bytes * (end - step.number));
    }

    #[inline]
    pub fn in_step(&self, step: &Step) -> u64 {
        self.spans.iter().zip(step.ends).map(|(bytes, end)| bytes.get(end)).sum()
    }

    /// Returns the part of [`Self::in_step`] that was offered for whole rounds.
    #[inline]
    pub fn of_rounds(&self, step: &Step) -> u64 {
        (0..ROUNDS.len()).map(|round| self.spans[round].get(step.ends[round])).sum()
    }

    /// Returns the bytes of all steps up to the end of this `step`.
    #[inline]
    pub fn up_to(&self, step: &Step) -> u64 {
        let later =
            |round: usize| self.spans[round].get(step.ends[round]) * (step.left_of(round) - 1);
        self.total() - (0..ROUNDS.len()).map(later).sum::<u64>()
    }

    #[inline]
    pub fn total(&self) -> u64 {
        self.total.get()
    }

    /// Lets the sums of the `last` step and of earlier ones [expire](Stamped::expire), apart from those of rounds that go on in the `next`.
    pub fn expire(&self, last: &Step, next: &Step) {
        for (span, sum) in self.spans.iter().enumerate() {
            sum.expire(Some(last.ends[span]).filter(|&it| it == next.ends[span]));
        }
    }

    /// Makes the total count the bytes that were `sent` in place of those that were `offered`.
    #[inline]
    pub fn correct(&self, offered: u64, sent: u64) {
        self.total.add_alone(sent.wrapping_sub(offered));
    }
}
