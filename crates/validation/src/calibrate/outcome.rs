//! What a calibration found, for a terminal and as a file of settings.

use fabric_measure::text::{aligned, bullets, paragraph, printable};
use fabric_measure::units::{Nanos, Plain};
use fabric_model::units::Bytes;
use serde::Serialize;

use super::counters::CounterComparison;

/// What a calibration found.
#[derive(Debug, Default, Serialize)]
pub struct Calibration {
    /// The fitted settings, as `--set` takes them.
    pub settings: Vec<String>,
    /// The measured and the simulated times of each test.
    pub tests: Vec<TestComparison>,
    /// The measured and the simulated counters.
    pub counters: Vec<CounterComparison>,
    /// The settings that the data do not determine, each with the measurement that would.
    pub undetermined: Vec<String>,
    /// What else must be read with it.
    pub notes: Vec<String>,
}

/// One test of the rack.
#[derive(Debug, Serialize)]
pub struct TestComparison {
    /// Where it was read, and what it is.
    pub title: String,
    /// Its sizes, smallest first.
    pub sizes: Vec<SizeComparison>,
}

/// The time of one operation of one size.
#[derive(Debug, Serialize)]
pub struct SizeComparison {
    /// The size.
    pub bytes: u64,
    /// Whether the fit was given this size.
    pub fitted: bool,
    /// Whether the model has what limits this size. If not, the headline leaves it out.
    pub modelled: bool,
    /// On the rack.
    pub measured_ns: f64,
    /// With the scenario as it was.
    pub before_ns: f64,
    /// With the fitted settings.
    pub after_ns: f64,
}

impl SizeComparison {
    /// Returns the errors before and after, in percent.
    pub(super) fn errors(&self) -> [f64; 2] {
        [self.before_ns, self.after_ns].map(|it| 100.0 * (it / self.measured_ns - 1.0))
    }

    fn cells(&self) -> Vec<String> {
        let [before, after] = self.errors().map(|it| format!("{it:+.1}%"));
        let [measured, old, new] =
            [self.measured_ns, self.before_ns, self.after_ns].map(|it| Nanos(it).to_string());
        let role = match (self.fitted, self.modelled) {
            (true, _) => "fitted",
            (false, true) => "held out",
            (false, false) => "not modelled",
        };
        vec![Bytes(self.bytes).to_string(), measured, old, before, new, after, role.to_owned()]
    }
}

impl Calibration {
    /// Returns the error on the sizes that were held out, in a sentence.
    pub fn headline(&self) -> String {
        let sizes =
            self.tests.iter().flat_map(|test| &test.sizes).filter(|it| it.modelled && !it.fitted);
        let errors = Vec::from_iter(sizes.map(|it| it.errors().map(f64::abs)));
        let Some(worst) = errors.iter().map(|it| it[1]).reduce(f64::max) else {
            return "No size was left over to check the fit on. Measure more sizes.".to_owned();
        };
        let [before, after] =
            [0, 1].map(|at| errors.iter().map(|it| it[at]).sum::<f64>() / errors.len() as f64);
        match self.settings.is_empty() {
            true => format!(
                "No setting was changed. The mean error is {after:.1}%, and the worst is {worst:.1}%."
            ),
            false => format!(
                "On the sizes that were not fitted, the mean error went from {before:.1}% to {after:.1}%, and the \
                 worst is now {worst:.1}%."
            ),
        }
    }

    /// Returns the file that scenarios can include.
    pub fn toml(&self) -> String {
        let pairs = self.settings.iter().filter_map(|it| it.split_once('='));
        let lines = String::from_iter(pairs.map(|(key, value)| match value.parse::<f64>() {
            Ok(_) => format!("{key} = {value}\n"),
            Err(_) => format!("{key} = \"{value}\"\n"),
        }));
        format!(
            "# Written by `fabric-bench calibrate`. Name this file in a scenario's `include`.\n# {}\n{lines}",
            self.headline()
        )
    }

    /// Returns all of it for a terminal, with no final newline.
    pub fn text(&self) -> String {
        let mut parts = vec![paragraph(&self.headline())];
        parts.extend(bullets("Settings", &self.settings));
        for test in &self.tests {
            let headings = ["Size", "Measured", "Before", "Error", "After", "Error", ""];
            parts.push(table(&test.title, &headings, test.sizes.iter().map(SizeComparison::cells)));
        }
        if !self.counters.is_empty() {
            let cells = |it: &CounterComparison| {
                vec![
                    it.name.to_owned(),
                    Plain(it.measured).to_string(),
                    Plain(it.simulated).to_string(),
                ]
            };
            let title = "Counters for each GB received, against the largest simulated test";
            parts.push(table(
                title,
                &["Counter", "Measured", "Simulated"],
                self.counters.iter().map(cells),
            ));
        }
        parts.extend(bullets("What these data cannot determine", &self.undetermined));
        parts.extend(bullets("Notes", &self.notes));
        parts.join("\n\n")
    }
}

fn table(title: &str, headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let headings = Vec::from_iter(headings.iter().map(|&it| it.to_owned()));
    let rows = Vec::from_iter([headings].into_iter().chain(rows));
    format!("{}\n{}", printable(title), aligned(rows.iter().map(Vec::as_slice)).join("\n"))
}
