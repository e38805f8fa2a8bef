//! A progress bar for each run under way, on a terminal only.

use fabric_study::RunCounts;
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

const STEPS: u64 = 10_000;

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

/// One bar for a whole batch of runs. It goes from the screen when it is dropped.
pub struct BatchBar(ProgressBar);

impl BatchBar {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {msg}, {eta:>4} left");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        Self(bar.with_finish(ProgressFinish::AndClear))
    }

    /// Runs that were done before took no time, so they are left out of the bar and its estimate.
    pub fn show(&self, progress: RunCounts) {
        let RunCounts { total, done, reused, failed, .. } = progress;
        self.0.set_length(total.saturating_sub(reused) as u64);
        self.0.set_position((done + failed).saturating_sub(reused) as u64);
        self.0.set_message(progress.to_string());
    }
}
