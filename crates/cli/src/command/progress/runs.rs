//! Shows what the runs that are under way have done so far.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, Instant};

use fabric_bench::{Progress, RunProgress, RunStage, SoFar};
use fabric_report::so_far::{self, percent_done, time_left};
use fabric_study::BatchPace;
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

use super::STEPS;
use super::ended::EndedSchemes;

/// Without a terminal, a batch gets its lines this often.
const LINE_INTERVAL: Duration = Duration::from_secs(60);

/// The figures of more runs than this would not fit on a screen, so the others have only their position.
const MAX_DETAILED_RUNS: usize = 4;

/// The figures of a batch that ends sooner could not be read in time.
const DETAILS_AFTER: Duration = Duration::from_secs(2);

/// A bar for each run under way, with its figures so far, and one for the batch if that has other runs.
pub struct RunBars {
    screen: MultiProgress,
    began: Instant,
    pace: BatchPace,
    batch: Option<ProgressBar>,
    by_id: BTreeMap<usize, ProgressBar>,
    ended: EndedSchemes,
}

impl Default for RunBars {
    fn default() -> Self {
        let screen = MultiProgress::new();
        let printer = screen.clone();
        let print = move |text: &str| printer.suspend(|| _ = writeln!(std::io::stderr(), "{text}"));
        let (began, ended) = (Instant::now(), EndedSchemes::new(print));
        Self {
            screen,
            began,
            pace: BatchPace::default(),
            batch: None,
            by_id: BTreeMap::new(),
            ended,
        }
    }
}

impl RunBars {
    pub fn show(&mut self, progress: &Progress<'_>) {
        let now = self.began.elapsed();
        let Some(run) = progress.run else {
            // `--seeds auto` has a batch for each round.
            self.pace = BatchPace::default();
            self.ended.begin_batch();
            self.batch = (progress.counts.total > 1).then(|| self.add("all runs".to_owned()));
            return;
        };
        let left = self.pace.time_left(now, progress);
        if let Some(bar) = &self.batch {
            bar.set_position((progress.fraction * STEPS as f64) as u64);
            bar.set_message(of_batch(progress, left));
        }
        match run.stage {
            RunStage::Started => {
                self.ended.note_start(&run, now);
                self.by_id.insert(run.id, self.add(format!("{}, seed {}", run.scheme, run.seed)));
            }
            RunStage::Running(share) => {
                let bar = &self.by_id[&run.id];
                bar.set_position((share * STEPS as f64) as u64);
                if let Some(figures) = run.so_far {
                    let mut lines = vec![so_far::position(figures)];
                    let is_first = self.by_id.range(..run.id).count() < MAX_DETAILED_RUNS;
                    if is_first && now >= DETAILS_AFTER {
                        lines.extend(so_far::details(figures));
                    }
                    bar.set_message(lines.join("\n"));
                }
            }
            RunStage::Done | RunStage::Failed | RunStage::Interrupted => {
                self.by_id.remove(&run.id);
                self.ended.note_end(&run, now);
            }
        }
        self.ended.print_if_due(now, left);
    }

    fn add(&self, name: String) -> ProgressBar {
        let style = ProgressStyle::with_template("{prefix:22} {bar:20} {msg}");
        let bar = ProgressBar::new(STEPS).with_style(style.expect("the template is valid"));
        self.screen.add(bar.with_prefix(name).with_finish(ProgressFinish::AndClear))
    }
}

/// "37% done, 1 of 4 ended, about 12 min left".
fn of_batch(Progress { counts, fraction, .. }: &Progress<'_>, left: Option<Duration>) -> String {
    let left = left.map(|it| format!(", {}", time_left(it.as_secs_f64()))).unwrap_or_default();
    let ended = counts.done + counts.failed;
    format!("{} done, {ended} of {} ended{left}", percent_done(*fraction), counts.total)
}

/// The lines that take the place of bars.
#[derive(Default)]
pub struct Lines {
    pace: BatchPace,
    last_at: Duration,
    /// The latest figures of each run under way, by its id.
    runs: BTreeMap<usize, SoFar>,
}

impl Lines {
    /// Takes in the `progress` at the time `now`, and returns some lines if they are due.
    pub fn next(&mut self, now: Duration, progress: &Progress<'_>) -> Option<String> {
        match progress.run {
            Some(RunProgress { id, so_far: Some(figures), .. }) => {
                self.runs.insert(id, figures.clone());
            }
            Some(RunProgress { stage: RunStage::Running(_), .. }) | None => {}
            Some(RunProgress { id, .. }) => _ = self.runs.remove(&id),
        }
        let left = self.pace.time_left(now, progress);
        if now < self.last_at + LINE_INTERVAL {
            return None;
        }
        self.last_at = now;
        let mut lines = vec![format!("All runs: {}.", of_batch(progress, left))];
        lines.extend(self.runs.values().take(MAX_DETAILED_RUNS).map(so_far::text));
        Some(lines.join("\n"))
    }
}

#[cfg(test)]
mod tests {
    use fabric_bench::RunCounts;

    use super::*;

    #[test]
    fn the_time_left_follows_the_pace_and_not_the_work_that_was_done_before_a_resume() {
        let mut lines = Lines::default();
        let shown = [(1, 50), (30, 52), (61, 55), (90, 58)].map(|(seconds, done)| {
            let counts = RunCounts { total: 100, done, ..RunCounts::default() };
            lines.next(Duration::from_secs(seconds), &counts.into())
        });
        let line = "All runs: 55% done, 55 of 100 ended, about 9 min left.";
        assert_eq!(shown, [None, None, Some(line.to_owned()), None]);
    }
}
