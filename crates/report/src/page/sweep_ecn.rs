//! The ECN thresholds that a sweep's runs had, since a default may differ from point to point.

use itertools::Itertools;
use maud::{Markup, html};

use super::sweep::{Sweep, SweepRun};

/// A sample of thresholds has a line for every point, and the table of runs lists those too.
const MAX_LINES: usize = 24;

impl Sweep {
    /// A line for each scheme that uses ECN or, if its thresholds vary, for each of its points.
    pub fn ecn_lines(&self) -> Vec<String> {
        let marking = || self.runs.iter().filter_map(|run| Some((run, run.ecn.as_deref()?)));
        let mut lines = Vec::new();
        for scheme in marking().map(|(run, _)| &run.scheme).unique() {
            let own = || marking().filter(|(run, _)| run.scheme == *scheme);
            match own().map(|(_, ecn)| ecn).all_equal_value() {
                Ok(ecn) => lines.push(format!("{scheme}: {ecn}")),
                Err(_) => {
                    let line = |(run, ecn)| format!("{scheme} with {}: {ecn}", self.point_of(run));
                    lines.extend(own().map(line).unique());
                }
            }
        }
        if lines.len() > MAX_LINES {
            let others = lines.len() - (MAX_LINES - 1);
            lines.truncate(MAX_LINES - 1);
            lines.push(format!("... and {others} more, in the `ecn` column of sweep.csv"));
        }
        lines
    }

    pub(super) fn ecn_section(&self) -> Markup {
        let lines = self.ecn_lines();
        html! {
            @if !lines.is_empty() {
                section {
                    h2 { "ECN thresholds in force" }
                    ul { @for line in lines { li { (line) } } }
                }
            }
        }
    }

    fn point_of(&self, run: &SweepRun) -> String {
        let given = self.settings.iter().zip(&run.values).filter(|(_, value)| !value.is_empty());
        let point = given.map(|(key, value)| format!("{key}={value}")).join(", ");
        if point.is_empty() { "its defaults".to_owned() } else { point }
    }
}
