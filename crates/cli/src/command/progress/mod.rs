//! Progress bars, which are drawn only on a terminal. Without one, a long batch gets a few lines each minute.

mod ended;
mod runs;

use std::io::{IsTerminal, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use fabric_bench::search::SearchProgress;
use fabric_bench::search::advice::Outcome;
use fabric_bench::{Progress, RunCounts};
use fabric_report::so_far::time_left;
use fabric_study::BatchPace;
use indicatif::{HumanDuration, MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

use runs::{Lines, RunBars};

const STEPS: u64 = 10_000;

/// Draws the progress that the library reports. Its bars go from the screen when it is dropped.
pub struct ProgressDisplay(Arc<Mutex<Option<Layout>>>);

enum Layout {
    BarPerRun(Box<RunBars>),
    /// The bar is made at the first report, so that its estimate leaves out the time spent planning.
    OneBar(Option<BatchBar>),
    /// It takes the place of `OneBar` if the batches are those of a search for advice.
    Search(SearchBar),
}

impl ProgressDisplay {
    /// A bar for each run under way.
    pub fn bar_per_run() -> Self {
        Self::with(Layout::BarPerRun(Box::default()))
    }

    /// One bar for all the runs.
    pub fn one_bar() -> Self {
        Self::with(Layout::OneBar(None))
    }

    fn with(layout: Layout) -> Self {
        Self(Arc::new(Mutex::new(Some(layout))))
    }

    /// Returns a function that prints a line on standard output, with a search's bar out of the way.
    pub fn printer(&self) -> impl Fn(&str) + Send + Sync + use<> {
        let layout = self.0.clone();
        move |text| {
            // The command's last lines go to the same place, and report any failure.
            let print = || _ = writeln!(std::io::stdout(), "{text}");
            match &*layout.lock().expect("drawing does not panic") {
                Some(Layout::Search(search)) => search.bar.suspend(print),
                _ => print(),
            }
        }
    }

    /// For `Options::on_progress`. It does nothing once the display has been dropped.
    pub fn callback(&self) -> impl Fn(&Progress<'_>) + Send + Sync + use<> {
        let layout = self.0.clone();
        let (began, lines) = (Instant::now(), Mutex::new(Lines::default()));
        let has_bars = std::io::stderr().is_terminal();
        move |progress| {
            if let Some(layout) = &mut *layout.lock().expect("drawing does not panic") {
                let mut lines = lines.lock().expect("drawing does not panic");
                if !has_bars
                    && progress.step.is_none()
                    && let Some(line) = lines.next(began.elapsed(), progress)
                {
                    _ = writeln!(std::io::stderr(), "{line}");
                }
                layout.show(progress);
            }
        }
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        if let Ok(mut layout) = self.0.lock() {
            *layout = None;
        }
    }
}

impl Layout {
    fn show(&mut self, progress: &Progress<'_>) {
        if progress.search.is_some() && !matches!(self, Self::Search(_)) {
            *self = Self::Search(SearchBar::new());
        }
        match self {
            Self::Search(bar) => bar.show(progress),
            Self::OneBar(bar) => bar.get_or_insert_with(BatchBar::new).show(progress),
            Self::BarPerRun(bars) => bars.show(progress),
        }
    }
}

#[derive(Default)]
pub struct Bars(MultiProgress);

/// Goes from the screen when it is dropped.
pub struct Bar(ProgressBar);

impl Bars {
    pub fn add(&self, name: String) -> Bar {
        let style =
            ProgressStyle::with_template("{msg:24} {wide_bar} {percent:>3}%  {eta:>4} left");
        let bar = ProgressBar::new(STEPS)
            .with_style(style.expect("the template is valid"))
            .with_message(name)
            .with_finish(ProgressFinish::AndClear);
        Bar(self.0.add(bar))
    }
}

impl Bar {
    pub fn set(&self, share: f64) {
        self.0.set_position((share * STEPS as f64) as u64);
    }
}

/// One bar for a whole search for advice. Each new best candidate gets a line above it.
struct SearchBar {
    bar: ProgressBar,
    began: Instant,
    step: String,
    best: String,
}

impl SearchBar {
    fn new() -> Self {
        let style = ProgressStyle::with_template("{prefix} {wide_bar}{msg}");
        let bar = ProgressBar::new(STEPS).with_style(style.expect("the template is valid"));
        let bar = bar.with_finish(ProgressFinish::AndClear);
        Self { bar, began: Instant::now(), step: String::new(), best: String::new() }
    }

    /// Without a terminal there is no bar, so each step gets a line on standard error instead.
    fn show(&mut self, progress: &Progress<'_>) {
        let Some(SearchProgress { advice, runs_simulated, runs_left, .. }) = progress.search else {
            return;
        };
        let seconds_left = self.began.elapsed().as_secs_f64() * runs_left / runs_simulated;
        let time_left = Duration::try_from_secs_f64(seconds_left);
        let time_left =
            time_left.map(|it| format!(" (about {} left)", HumanDuration(it))).unwrap_or_default();
        if let Some(step) = progress.step.filter(|&step| step != self.step) {
            let best = advice.best.as_ref().filter(|_| advice.outcome != Outcome::Meets);
            if let Some(best) = best.map(|it| it.interim_sentence()).filter(|it| *it != self.best) {
                self.bar.suspend(|| _ = writeln!(std::io::stderr(), "{best}"));
                self.best = best;
            }
            if self.bar.is_hidden() {
                _ = writeln!(std::io::stderr(), "{step}{time_left}.");
            }
            self.step = step.to_owned();
            self.bar.set_prefix(step.to_owned());
        }
        self.bar
            .set_position((STEPS as f64 * runs_simulated / (runs_simulated + runs_left)) as u64);
        self.bar.set_message(time_left);
    }
}

/// One bar for a whole batch of runs. It goes from the screen when it is dropped.
pub struct BatchBar {
    bar: ProgressBar,
    began: Instant,
    pace: Mutex<BatchPace>,
}

impl BatchBar {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{prefix}{wide_bar} {msg}");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        let bar = bar.with_finish(ProgressFinish::AndClear);
        Self { bar, began: Instant::now(), pace: Mutex::default() }
    }

    pub fn show(&self, progress: &Progress<'_>) {
        self.show_at(self.began.elapsed(), progress);
    }

    fn show_at(&self, now: Duration, progress: &Progress<'_>) {
        if let Some(step) = progress.step {
            self.show_step(step);
        }
        let left = self.pace().time_left(now, progress);
        // Runs that were done before took no time, so they are left out of the bar.
        let RunCounts { total, done, reused, failed, .. } = progress.counts;
        self.bar.set_length(total.saturating_sub(reused) as u64);
        self.bar.set_position((done + failed).saturating_sub(reused) as u64);
        let left = left.map(|it| format!(", {}", time_left(it.as_secs_f64()))).unwrap_or_default();
        self.bar.set_message(format!("{}{left}", progress.counts));
    }

    /// Shows which step of a search the batch is. Without a terminal there is no bar, so each step
    /// gets a line on standard error instead.
    fn show_step(&self, step: &str) {
        let prefix = format!("{step} ");
        if self.bar.prefix() != prefix {
            self.bar.set_prefix(prefix);
            *self.pace() = BatchPace::default();
            if self.bar.is_hidden() {
                _ = writeln!(std::io::stderr(), "{step}.");
            }
        }
    }

    fn pace(&self) -> MutexGuard<'_, BatchPace> {
        self.pace.lock().expect("drawing does not panic")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_bar_has_the_time_left_of_its_batch() {
        let bar = BatchBar::new();
        for done in [1, 2] {
            let counts = RunCounts { total: 12, done, ..RunCounts::default() };
            bar.show_at(Duration::from_secs(60 * done as u64), &counts.into());
        }
        assert_eq!(bar.bar.message(), "2 of 12 runs done, about 10 min left");
    }
}
