//! The time that is left, from the share of the work that is done. See journal 2061.
//!
//! A run's cores come and go, and it may move to other machines. So its work is counted in core-seconds, and only the
//! work that is left is turned into time.

use std::collections::HashMap;
use std::time::Duration;

use fabric_records::Work;
use serde::{Deserialize, Serialize};

use crate::{Progress, RunCounts, RunProgress, RunStage};

/// A shorter stretch of work says little about the rest.
const MIN_SECONDS: f64 = 1.0;
const MIN_SHARE: f64 = 0.005;

/// Expects the rest of some work to go at its mean pace so far. A training job alternates between phases that
/// cost much and little for each byte, so any recent pace swings far more than the mean does.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Pace {
    /// The seconds and the share at the first sign of progress. A run has been built by then, and a batch that
    /// resumes has leapt ahead.
    origin: Option<(f64, f64)>,
}

impl Pace {
    /// Notes that this `share` is done after so many `seconds`, and returns the seconds left if there is a pace.
    pub fn seconds_left(&mut self, seconds: f64, share: f64) -> Option<f64> {
        self.origin.take_if(|&mut (_, earlier)| share < earlier);
        let &mut (since, earlier) =
            (share > 0.0).then(|| self.origin.get_or_insert((seconds, share)))?;
        let (time, gain) = (seconds - since, share - earlier);
        (time >= MIN_SECONDS && gain >= MIN_SHARE).then(|| time * (1.0 - share).max(0.0) / gain)
    }
}

/// Measures on how many cores some work has gone on.
#[derive(Debug, Clone, Default)]
pub(super) struct MeanCores {
    since: Option<Duration>,
    core_seconds: f64,
}

impl MeanCores {
    /// Adds the `core_seconds` that were spent up to `now`. Those of the first call were spent in an unknown time.
    pub fn add(&mut self, now: Duration, core_seconds: f64) {
        match self.since {
            Some(_) => self.core_seconds += core_seconds,
            None => self.since = Some(now),
        }
    }

    /// Returns the time that so many `core_seconds` take on as many cores as the work has had up to `now`.
    pub fn time_for(&self, core_seconds: f64, now: Duration) -> Option<Duration> {
        let seconds = now.saturating_sub(self.since?).as_secs_f64();
        Duration::try_from_secs_f64(seconds * core_seconds / self.core_seconds).ok()
    }
}

/// The time that a whole batch of runs has left.
#[derive(Debug, Clone, Default)]
pub struct BatchPace {
    of_all: Pace,
    cores: MeanCores,
    /// Each run under way that has told of its work, by its id.
    runs: HashMap<usize, RunPace>,
    /// How many such runs have ended, and the sum of their core-seconds.
    ended: (usize, f64),
    has_runs_elsewhere: bool,
}

#[derive(Debug, Clone)]
struct RunPace {
    work: Work,
    /// The time that it needs on the cores that it has had.
    seconds_left: f64,
}

impl BatchPace {
    /// Takes in the `progress` at the time `now`, and returns the time left if there is a pace.
    pub fn time_left(&mut self, now: Duration, progress: &Progress<'_>) -> Option<Duration> {
        if let Some(run) = &progress.run {
            self.note(now, run);
        }
        let of_all = self.of_all.seconds_left(now.as_secs_f64(), progress.fraction);
        self.by_work(now, progress.counts)
            .or(of_all.and_then(|it| Duration::try_from_secs_f64(it).ok()))
    }

    fn note(&mut self, now: Duration, run: &RunProgress<'_>) {
        self.has_runs_elsewhere |= run.is_elsewhere;
        match run.stage {
            RunStage::Started => {}
            RunStage::Running(_) => {
                let told = run.so_far.and_then(|it| Some((it.work?, it.seconds_left)));
                let Some((work, seconds_left)) = told else { return };
                let seconds_left = seconds_left.unwrap_or_default();
                let before = self.runs.insert(run.id, RunPace { work, seconds_left });
                // A run's work goes back with it to a checkpoint, and begins anew when it goes on with packets.
                self.cores.add(now, before.map_or(0.0, |it| (work.done - it.work.done).max(0.0)));
            }
            RunStage::Done | RunStage::Failed | RunStage::Interrupted => {
                if let Some(RunPace { work, .. }) = self.runs.remove(&run.id) {
                    self.ended = (self.ended.0 + 1, self.ended.1 + work.done + work.left);
                }
            }
        }
    }

    /// Returns the time that the runs' work takes, unless most runs have not told of any. Their number then says more.
    ///
    /// On one machine, a run that ends leaves its cores to the others. On a cluster those may be of no use to them, so that the
    /// batch takes as long as its slowest run. The geometric mean of the two times is off by the least factor.
    fn by_work(&self, now: Duration, counts: RunCounts) -> Option<Duration> {
        let RunCounts { total, done, failed, reused, .. } = counts;
        let known = self.runs.len() + self.ended.0;
        if 2 * known < total.saturating_sub(reused) {
            return None;
        }
        let sum = |of: fn(&Work) -> f64| self.runs.values().map(|it| of(&it.work)).sum::<f64>();
        let usual = (sum(|it| it.done + it.left) + self.ended.1) / known as f64;
        let others = total.saturating_sub(done + failed + self.runs.len());
        let shared =
            self.cores.time_for(sum(|it| it.left) + others as f64 * usual, now)?.as_secs_f64();
        let own = self.runs.values().filter(|_| self.has_runs_elsewhere).map(|it| it.seconds_left);
        let slowest = own.fold(shared, f64::max);
        Duration::try_from_secs_f64((shared * slowest).sqrt()).ok()
    }
}

#[cfg(test)]
mod tests {
    use fabric_records::SoFar;

    use super::*;

    /// Returns the seconds left in a batch of so many runs in `total`, 100 s after it began. The first runs have had
    /// so many cores since, and have so many core-seconds left.
    fn seconds_left(total: usize, is_elsewhere: bool, runs: &[(f64, f64)]) -> Option<u64> {
        let (mut pace, mut time_left) = (BatchPace::default(), None);
        let counts = RunCounts { total, running: runs.len(), ..RunCounts::default() };
        for seconds in [0.0, 100.0] {
            for (id, &(cores, left)) in runs.iter().enumerate() {
                let work = Some(Work { done: cores * seconds, left });
                let so_far =
                    Some(&SoFar { work, seconds_left: Some(left / cores), ..SoFar::default() });
                let run = RunProgress {
                    id,
                    scheme: "",
                    seed: 1,
                    stage: RunStage::Running(0.1),
                    so_far,
                    dir: None,
                    runs_of_scheme: 1,
                    is_elsewhere,
                };
                let progress = Progress { run: Some(run), ..Progress::new(counts, 0.0) };
                time_left = pace.time_left(Duration::from_secs_f64(seconds), &progress);
            }
        }
        time_left.map(|it| it.as_secs())
    }

    #[test]
    fn the_runs_of_one_machine_share_its_cores_whoever_has_had_them() {
        assert_eq!(seconds_left(2, false, &[(7.0, 70.0), (1.0, 730.0)]), Some(100));
    }

    #[test]
    fn on_a_cluster_the_slowest_run_counts_too() {
        assert_eq!(
            seconds_left(4, true, &[(8.0, 0.0), (8.0, 0.0), (8.0, 0.0), (8.0, 3200.0)]),
            Some(200)
        );
    }

    #[test]
    fn a_run_that_has_not_begun_counts_as_a_usual_one_unless_most_have_not() {
        assert_eq!(seconds_left(3, false, &[(1.0, 100.0), (1.0, 300.0)]), Some(350));
        assert_eq!(seconds_left(5, false, &[(1.0, 100.0), (1.0, 300.0)]), None);
    }

    #[test]
    fn the_time_left_follows_the_mean_pace_and_not_the_work_that_was_done_before_a_resume() {
        let mut pace = Pace::default();
        let left = [(0.0, 0.0), (30.0, 0.5), (90.0, 0.5), (130.0, 0.75), (230.0, 0.75)]
            .map(|(seconds, share)| pace.seconds_left(seconds, share));
        assert_eq!(left, [None, None, None, Some(100.0), Some(200.0)]);
    }
}
