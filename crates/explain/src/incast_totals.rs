//! What is kept of a run's incasts when there are too many to list: their totals, the first ones and the worst.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{BackoffTiming, Explanation, Incast};

/// A verdict lists so many incasts of each run, and the worst.
pub const MAX_INCASTS_LISTED: usize = 1_000;

/// The sums over some incasts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct IncastTotal {
    /// How many incasts there are.
    pub incasts: u64,
    /// The sum of their [`Incast::senders`].
    pub senders: u64,
    /// That of their [`Incast::already_slow`].
    pub already_slow: u64,
    /// That of their [`Incast::backed_off_in_time`].
    pub backed_off_in_time: u64,
    /// That of their [`Incast::backed_off`].
    pub backed_off: u64,
    /// How many of them have a [deadline](Incast::deadline_after_ns).
    #[serde(skip)]
    pub with_deadline: u64,
    /// The senders of those.
    #[serde(skip)]
    pub senders_with_deadline: u64,
    /// Whether a full queue, a pause, a drop and a trim was the deadline of any.
    #[serde(skip)]
    pub deadlines: [bool; 4],
}

impl IncastTotal {
    /// Returns the total of those `incasts` that have each answer.
    pub(crate) fn by_answer(incasts: &[Incast]) -> BTreeMap<BackoffTiming, Self> {
        let mut totals = BTreeMap::<_, Self>::new();
        incasts.iter().for_each(|it| totals.entry(it.timeliness()).or_default().add(it));
        totals
    }

    fn add(&mut self, incast: &Incast) {
        self.incasts += 1;
        self.senders += incast.senders;
        self.already_slow += incast.already_slow;
        self.backed_off_in_time += incast.backed_off_in_time.unwrap_or(0);
        self.backed_off += incast.backed_off;
        let Some(deadline) = incast.deadline_after_ns() else { return };
        self.with_deadline += 1;
        self.senders_with_deadline += incast.senders;
        for (is_deadline, event) in self.deadlines.iter_mut().zip(incast.events_after_ns()) {
            *is_deadline |= event == Some(deadline);
        }
    }
}

impl Incast {
    /// The one of these `incasts` with the smallest share of senders in time. Among equals, one that had its receiver
    /// to itself is preferred, because its times owe nothing to another incast.
    pub fn worst<'a>(incasts: impl Iterator<Item = &'a Self>) -> Option<&'a Self> {
        incasts.min_by_key(|it| {
            let in_time_ppm = it.backed_off_in_time.map(|count| count * 1_000_000 / it.senders);
            (Reverse(it.timeliness()), in_time_ppm, it.overlaps_earlier, Reverse(it.senders))
        })
    }
}

impl Explanation {
    /// How many incasts the run had.
    pub fn incast_count(&self) -> u64 {
        self.incast_totals.values().map(|it| it.incasts).sum()
    }

    /// Keeps only the first [`MAX_INCASTS_LISTED`] incasts and the [worst](Incast::worst), so that the explanations of
    /// many runs can be held together.
    pub fn shorten_incasts(&mut self) {
        let (first, later) = self.incasts.split_at(self.incasts.len().min(MAX_INCASTS_LISTED));
        let worst = Incast::worst(self.incasts.iter());
        let late_worst = worst.filter(|&it| later.as_ptr_range().contains(&std::ptr::from_ref(it)));
        self.incasts = first.iter().chain(late_worst).cloned().collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortened_list_keeps_the_totals_and_a_worst_incast_that_came_late() {
        let calm = |start_ns| Incast { start_ns, senders: 8, ..Incast::default() };
        let mut incasts = Vec::from_iter((0..3_000).map(calm));
        incasts[2_000].first_drop_after_ns = Some(5);
        incasts[2_000].backed_off_in_time = Some(1);
        let (worst, incast_totals) = (incasts[2_000].clone(), IncastTotal::by_answer(&incasts));
        let mut explanation = Explanation { incasts, incast_totals, ..Explanation::default() };
        explanation.shorten_incasts();

        assert_eq!(explanation.incasts.len(), MAX_INCASTS_LISTED + 1);
        assert_eq!(Incast::worst(explanation.incasts.iter()), Some(&worst));
        assert_eq!(explanation.incast_count(), 3_000);
        let late = &explanation.incast_totals[&BackoffTiming::TooLate];
        assert_eq!(
            (late.incasts, late.senders, late.deadlines),
            (1, 8, [false, false, true, false])
        );
    }
}
