//! Limits the work of a run's copies. Work is counted and not timed, so that every placement and every
//! machine stops at the same point.

/// An amount of simulation.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Work {
    pub transmissions: u64,
    /// A fabric that stands still transmits nothing, but refreshes its pauses between all barriers.
    pub barriers: u64,
}

impl Work {
    /// Returns the limit for the copies of this run until one has locked. That decides whether the
    /// scheme is ranked, so the limit is generous.
    pub(super) fn limit_to_find(self) -> Self {
        Self {
            transmissions: self.transmissions * 4 + 100_000_000,
            barriers: self.barriers * 4 + 1_000_000,
        }
    }

    /// Returns the limit for the copies of this run, once one has locked after `spent` in all. Further
    /// deadlocks only add to a count, so little more is allowed.
    pub(super) fn limit_to_count(self, spent: Self) -> Self {
        Self {
            transmissions: spent.transmissions + self.transmissions / 4 + 1_000_000,
            barriers: spent.barriers + self.barriers / 4 + 1_000,
        }
    }

    pub(super) fn is_within(self, limit: Self) -> bool {
        self.transmissions <= limit.transmissions && self.barriers <= limit.barriers
    }
}
