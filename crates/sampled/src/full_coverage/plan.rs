//! Where the seams between spans lie. `journal/1361-the-shortest-span.md` has the measurements.

use fabric_model::Fabric;
use fabric_model::units::{Duration, Time};
use serde::{Deserialize, Serialize};

use crate::budget::Budget;
use crate::window::warm_up;

/// The length of a span, unless the scenario gives another.
const DEFAULT_SPAN: Duration = Duration::from_millis(20);

/// A span lasts at least so many times as long as it overlaps the one before it, and usually so many times.
const MIN_OVERLAPS: u64 = 4;
const USUAL_OVERLAPS: f64 = 20.0;

/// By default the traffic of a span takes at least so many times the work of building and measuring it.
const MIN_WORK_OVER_FIXED: f64 = 10.0;

/// By default a run has no more spans than this.
const MAX_SPANS: f64 = 4096.0;

/// The engines may be so many times a span's overlap apart, or wait so long for a timeout. That is five spans of the usual length.
pub(super) const MAX_OVERLAPS_APART: u64 = 100;

/// The fluid model can stop exactly at the multiples of this.
pub(super) const GRAIN: Duration = Duration::from_micros(100);

/// The times of one span.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Bounds {
    /// When the fluid model hands over to it.
    pub(super) from: Time,
    /// When that model hands over to the next span, if there is one.
    pub(super) next: Option<Time>,
    /// The time from a hand-over to its seam, in which the span warms up and the one before it still counts.
    pub(super) overlap: Duration,
    /// See [`crate::WindowTask::work_of_run`].
    pub work_of_run: f64,
}

impl Bounds {
    /// Returns the time from which the span counts.
    pub(super) fn seam(self) -> Time {
        if self.from == Time::ZERO { Time::ZERO } else { self.from + self.overlap }
    }

    pub(super) fn next_seam(self) -> Time {
        self.next.map_or(Time::NEVER, |it| it + self.overlap)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Plan {
    length: Duration,
    pub overlap: Duration,
    /// The fewest transmissions of data packets in a span.
    min_transmissions: f64,
}

impl Plan {
    pub fn of(fabric: &Fabric, budget: Budget) -> Self {
        let length = fabric.settings.span.unwrap_or(DEFAULT_SPAN);
        let overlap = warm_up(fabric).max(length.scaled(1.0 / USUAL_OVERLAPS));
        let overlap = GRAIN * overlap.as_picos().div_ceil(GRAIN.as_picos());
        let fixed = budget.work_of_window(0.0);
        let worthwhile = MIN_WORK_OVER_FIXED * fixed / (budget.work_of_window(1.0) - fixed);
        let min_transmissions = match fabric.settings.span {
            Some(_) => 1.0,
            None => worthwhile.max(budget.transmissions / MAX_SPANS),
        };
        Self { length: length.max(overlap * MIN_OVERLAPS), overlap, min_transmissions }
    }

    /// Returns whether a span may end that has lasted so long, and has had so many `transmissions`.
    pub fn is_enough(self, length: Duration, transmissions: f64) -> bool {
        length >= self.length && transmissions >= self.min_transmissions
    }
}
