//! What `run` prints: one screen by default, everything with `--verbose`, or data with `--json`.

use std::collections::BTreeMap;

use fabric_bench::{MissingRun, Results};
use fabric_measure::Figure;
use fabric_measure::text::{WIDTH as TERMINAL_WIDTH, clipped};
use serde_json::{Value, json};

use super::args::Args;
use super::next::NextStep;
use crate::exit::{Exit, Outcome, eprint_line, lines_on_stderr, print_line, print_warnings};
use crate::report::print_results;

/// The most lines on one screen, over standard output and standard error together.
const MAX_LINES: usize = 40;
/// The most lines of warnings on that screen, and the most about runs that a cluster gave up on.
const MAX_WARNING_LINES: usize = 6;
const MAX_MISSING_LINES: usize = 4;
/// A longer command is printed on one line, which still counts as one however the terminal wraps it.
const MAX_COMMAND_LINES: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Output {
    Brief,
    Verbose,
    Json,
}

impl Output {
    /// Prints the warnings before the runs start, so that the user can still stop them.
    pub fn warn(self, warnings: &[String]) {
        match self {
            Self::Brief => {
                fitted("warning: ", warnings, MAX_WARNING_LINES).iter().for_each(eprint_line)
            }
            Self::Verbose | Self::Json => print_warnings(warnings),
        }
    }

    /// Names the runs that a cluster did not deliver.
    pub fn name_missing(self, missing: &[MissingRun]) {
        let missing = Vec::from_iter(missing.iter().map(MissingRun::to_string));
        match self {
            Self::Brief => fitted("", &missing, MAX_MISSING_LINES).iter().for_each(eprint_line),
            Self::Verbose | Self::Json => missing.iter().for_each(eprint_line),
        }
    }

    /// Prints the results, if any run left a folder.
    pub fn print(
        self,
        results: Option<(&Results, NextStep)>,
        missing: &[MissingRun],
        warnings: &[String],
    ) -> Outcome {
        if let Some((results, _)) = &results {
            name_failed_plugins(results);
        }
        match (self, results) {
            (Self::Json, results) => {
                print_line(format_args!("{:#}", data(results, missing, warnings)))
            }
            (_, None) => Ok(Exit::Done),
            (Self::Verbose, Some((results, _))) => print_results(results),
            (Self::Brief, Some((results, next))) => {
                let footer = footer(results, &next);
                let room = MAX_LINES.saturating_sub(lines_on_stderr() + footer.len());
                print_line(format_args!("{}\n{}", results.brief(room), footer.join("\n")))
            }
        }
    }
}

/// Says what each plug-in that ended a run did wrong, on the first such seed.
pub fn name_failed_plugins(results: &Results) {
    for failure in fabric_study::failed_schemes(results.runs().iter().map(|run| run.summary())) {
        eprint_line(format_args!("error: {failure}"));
    }
}

/// Shares `max_lines` among the `messages`, and counts those that do not get a line.
fn fitted(start: &str, messages: &[String], max_lines: usize) -> Vec<String> {
    let whole = Vec::from_iter(messages.iter().flat_map(|it| clipped(start, it, usize::MAX)));
    if whole.len() <= max_lines {
        return whole;
    }
    let (room, mut lines) = (max_lines - 1, Vec::new());
    let count = messages.len().min(room);
    for (index, message) in messages[..count].iter().enumerate() {
        lines.extend(clipped(start, message, (room - lines.len()).div_ceil(count - index)));
    }
    lines.push(match messages.len() - count {
        0 => format!("{start}--verbose prints the rest"),
        more => format!("{start}--verbose prints the rest, and {more} more"),
    });
    lines
}

fn footer(results: &Results, next: &NextStep) -> Vec<String> {
    let mut lines = vec![String::new()];
    lines.push(format!("Report: {}", results.dir().join("report.html").display()));
    lines.push(results.where_kept().to_owned());
    lines.push(
        "For every figure and assumption, add --verbose or use `fabric-bench report`.".to_owned(),
    );
    lines.push(format!("Next, {}:", next.purpose));
    match next.command_lines(TERMINAL_WIDTH) {
        command if command.len() <= MAX_COMMAND_LINES => lines.extend(command),
        _ => lines.push(format!("  {}", next.command())),
    }
    lines
}

/// `docs/verdict.md` describes these fields.
fn data(
    results: Option<(&Results, NextStep)>,
    missing: &[MissingRun],
    warnings: &[String],
) -> Value {
    let (results, next) = results.unzip();
    let path = |name: &str| results.map(|it| it.dir().join(name).to_string_lossy().into_owned());
    let runs = results.iter().flat_map(|results| results.runs()).map(|run| {
        let keys = run.metrics().iter().map(|(key, _)| key);
        let intervals = keys.filter_map(|key| Some((key, run.interval(key)?.map(Figure))));
        json!({
            "scheme": run.scheme(),
            "seed": run.seed(),
            "dir": run.dir().to_string_lossy(),
            "summary": run.summary(),
            "metrics": run.known_metrics(),
            "basis": run.summary().basis(),
            "intervals": BTreeMap::from_iter(intervals),
        })
    });
    let missing = missing
        .iter()
        .map(|run| json!({"scheme": run.scheme, "seed": run.seed, "failure": run.failure}));
    json!({
        "verdict": results.map(Results::verdict),
        "tested": results.and_then(Results::description),
        "runs": Vec::from_iter(runs),
        "missing": Vec::from_iter(missing),
        "warnings": warnings,
        "dir": results.map(|it| it.dir().to_string_lossy()),
        "report": path("report.html"),
        "verdict_file": path("verdict.json"),
        "next": next,
    })
}

impl Args {
    pub fn output(&self) -> Output {
        match (self.json, self.verbose) {
            (true, _) => Output::Json,
            (false, true) => Output::Verbose,
            (false, false) => Output::Brief,
        }
    }
}
