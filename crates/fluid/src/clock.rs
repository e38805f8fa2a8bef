//! Simulated time as plain numbers, and the steps into which it is cut.

use fabric_model::units::{Duration, Time};

/// An instant or a duration, in picoseconds.
pub(crate) type Picos = u64;

pub(crate) const NEVER: Picos = u64::MAX;

/// Every multiple of this time is the start of a step, and no event is dated back across one. A run can
/// therefore be cut there, and the records before the cut are complete.
pub(crate) const SLOT: Picos = 100_000_000;

/// The lengths of rounds. A port that meets only calm queues plans all steps to the end of a round at once.
pub(crate) const ROUNDS: [Picos; 3] = [SLOT / 5, SLOT / 2, SLOT];

#[inline]
pub(crate) fn picos(time: Time) -> Picos {
    time.elapsed().as_picos()
}

#[inline]
pub(crate) fn time(picos: Picos) -> Time {
    if picos == NEVER { Time::NEVER } else { Time::ZERO + Duration::from_picos(picos) }
}

/// One step of simulated time.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Step {
    /// Steps are numbered from 1, so that 0 can stand for none.
    pub number: u64,
    pub from: Picos,
    pub until: Picos,
    pub length: f64,
    /// For each of the [`ROUNDS`], the number of the first step after the round that holds this one. Last comes that of the
    /// next step.
    pub ends: [u64; ROUNDS.len() + 1],
}

impl Step {
    /// Returns the step of this `length` that holds the instant `at`.
    pub fn around(at: Picos, length: Picos) -> Self {
        let from = at - at % length;
        let (number, until) = (at / length + 1, from + length);
        let end_of = |&round: &Picos| (from + 1).next_multiple_of(round).div_ceil(length) + 1;
        let ends = std::array::from_fn(|it| ROUNDS.get(it).map_or(number + 1, end_of));
        Self { number, from, until, length: length as f64, ends }
    }

    /// Returns how many steps a `round` has left, this one included.
    #[inline]
    pub fn left_of(&self, round: usize) -> u64 {
        self.ends[round] - self.number
    }

    /// Returns the rest of a `round` as one long step.
    #[inline]
    pub fn to_end_of(self, round: usize) -> Self {
        let length = (self.until - self.from) * self.left_of(round);
        Self { until: self.from + length, length: length as i64 as f64, ..self }
    }

    pub fn middle(self) -> Picos {
        self.from.midpoint(self.until)
    }
}
