//! The time that is left, from the share of the work that is done.

use std::collections::HashMap;
use std::time::Duration;

use crate::{Progress, RunCounts, RunProgress, RunStage};

/// A shorter stretch of work says little about the rest.
const MIN_TIME: Duration = Duration::from_secs(1);
const MIN_SHARE: f64 = 0.005;

/// Expects the rest of some work to go at its mean pace so far. A training job alternates between phases that
/// cost much and little for each byte, so any recent pace swings far more than the mean does.
#[derive(Debug, Clone, Default)]
pub(super) struct Pace {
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

/// The time that a whole batch of runs has left.
#[derive(Debug, Clone, Default)]
pub struct BatchPace {
    of_all: Pace,
    /// The seconds that each run under way has left, by its id.
    of_runs: HashMap<usize, f64>,
}

impl BatchPace {
    /// Takes in the `progress` at the time `now`, and returns the time left if there is a pace.
    ///
    /// One scheme may take many times as long as another. So once every run has begun, their own paces count. Those
    /// that end leave their cores to the others, and the batch then needs the mean of their times.
    pub fn time_left(&mut self, now: Duration, progress: &Progress<'_>) -> Option<Duration> {
        match progress.run {
            Some(RunProgress { id, stage: RunStage::Running(_), so_far, .. }) => {
                self.of_runs.extend(so_far.and_then(|it| Some((id, it.seconds_left?))));
            }
            Some(RunProgress { id, .. }) => _ = self.of_runs.remove(&id),
            None => {}
        }
        let of_all = self.of_all.time_left(now, progress.fraction);
        let RunCounts { total, done, failed, .. } = progress.counts;
        let mean = self.of_runs.values().sum::<f64>() / self.of_runs.len() as f64;
        let has_all = done + failed + self.of_runs.len() == total;
        Duration::try_from_secs_f64(mean).ok().filter(|_| has_all).or(of_all)
    }
}

#[cfg(test)]
mod tests {
    use fabric_records::SoFar;

    use super::*;

    #[test]
    fn a_batch_whose_quick_run_has_ended_needs_as_long_as_its_slow_one() {
        let mut pace = BatchPace::default();
        let counts = RunCounts { total: 2, done: 1, running: 1, ..RunCounts::default() };
        let so_far = Some(&SoFar { seconds_left: Some(90.0), ..SoFar::default() });
        let stage = RunStage::Running(0.1);
        let run =
            RunProgress { id: 1, scheme: "", seed: 1, stage, so_far, dir: None, runs_of_scheme: 1 };
        let progress = Progress { run: Some(run), ..Progress::new(counts, 0.1) };
        assert_eq!(
            pace.time_left(Duration::from_secs(10), &progress),
            Some(Duration::from_secs(90))
        );
    }

    #[test]
    fn the_time_left_follows_the_mean_pace_and_not_the_work_that_was_done_before_a_resume() {
        let mut pace = Pace::default();
        let left = [(0, 0.0), (30, 0.5), (90, 0.5), (130, 0.75), (230, 0.75)]
            .map(|(now, share)| Some(pace.time_left(Duration::from_secs(now), share)?.as_secs()));
        assert_eq!(left, [None, None, None, Some(100), Some(200)]);
    }
}
