//! The time that is left, from the share of the work that is done.

use std::time::Duration;

/// A shorter stretch of work says little about the rest.
const MIN_TIME: Duration = Duration::from_secs(1);
const MIN_SHARE: f64 = 0.005;

/// Expects the rest of some work to go at its mean pace so far. A training job alternates between phases that
/// cost much and little for each byte, so any recent pace swings far more than the mean does.
#[derive(Debug, Clone, Default)]
pub struct Pace {
    /// The time and the share at the first sign of progress. A run has been built by then, and one that
    /// resumes has leapt ahead.
    origin: Option<(Duration, f64)>,
}

impl Pace {
    /// Notes that this `share` is done at the time `now`, and returns the time left if there is a pace.
    pub fn time_left(&mut self, now: Duration, share: f64) -> Option<Duration> {
        // A run that has lost a process goes back to its checkpoint.
        self.origin.take_if(|&mut (_, earlier)| share < earlier);
        let &mut (since, earlier) =
            (share > 0.0).then(|| self.origin.get_or_insert((now, share)))?;
        let (time, gain) = (now.saturating_sub(since), share - earlier);
        let seconds = time.as_secs_f64() * (1.0 - share).max(0.0) / gain;
        Duration::try_from_secs_f64(seconds).ok().filter(|_| time >= MIN_TIME && gain >= MIN_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_follows_the_mean_pace_and_not_the_work_that_was_done_before_a_resume() {
        let mut pace = Pace::default();
        let left = [(0, 0.0), (30, 0.5), (90, 0.5), (130, 0.75), (230, 0.75)]
            .map(|(now, share)| Some(pace.time_left(Duration::from_secs(now), share)?.as_secs()));
        assert_eq!(left, [None, None, None, Some(100), Some(200)]);
    }
}
