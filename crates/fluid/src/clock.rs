//! Simulated time as plain numbers, and the steps into which it is cut.

use fabric_model::units::{Duration, Time};

/// An instant or a duration, in picoseconds.
pub(crate) type Picos = u64;

pub(crate) const NEVER: Picos = u64::MAX;

/// Every multiple of this time is the start of a step, and no event is dated back across one. A run can
/// therefore be cut there, and the records before the cut are complete.
pub(crate) const SLOT: Picos = 100_000_000;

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
}

impl Step {
    /// Returns the step of this `length` that holds the instant `at`.
    pub fn around(at: Picos, length: Picos) -> Self {
        let from = at - at % length;
        Self { number: at / length + 1, from, until: from + length, length: length as f64 }
    }

    pub fn middle(self) -> Picos {
        self.from.midpoint(self.until)
    }
}
