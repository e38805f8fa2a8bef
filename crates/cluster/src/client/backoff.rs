//! How long a call waits once every server has failed it. It does no I/O.

use std::time::Duration;

/// Each part is chosen at random, so that a thousand workers do not all come back at once.
pub(super) struct Backoff {
    /// It always waits this long.
    pub least: Duration,
    /// It waits this long unless another call of the same client is answered first.
    pub unless_answered: Duration,
}

impl Backoff {
    /// The servers have `asked` for a pause, and the call has `spent` so long waiting for them in vain.
    /// A quick refusal costs a server little, but a call that times out must connect again.
    pub fn new(asked: Duration, spent: Duration, limit: Duration) -> Self {
        let spread = Duration::from_millis(400) + asked;
        Self {
            least: Duration::from_millis(100) + asked / 2 + spread.mul_f64(fastrand::f64()),
            unless_answered: (2 * spent).min(limit).mul_f64(0.5 + fastrand::f64() / 2.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_pause_grows_with_the_time_spent_in_vain_up_to_its_limit_and_differs_between_callers() {
        let seconds = Duration::from_secs;
        for (spent, least, most) in [(0, 0, 0), (6, 6, 12), (600, 15, 30)] {
            let draw =
                |_| Backoff::new(Duration::ZERO, seconds(spent), seconds(30)).unless_answered;
            let pauses = BTreeSet::from_iter((0..100).map(draw));
            assert!(pauses.iter().all(|it| (seconds(least)..=seconds(most)).contains(it)));
            assert_eq!(pauses.len() > 1, spent > 0);
        }
    }
}
