//! The comparison of the engines as tables, or as JSON.

use comfy_table::{Table, presets};
use fabric_measure::{Metric, Unit, show};

use super::{Case, Comparison, Estimate};

/// The kinds of figure whose errors are summed up together.
const KINDS: [(&str, Metric); 8] = [
    ("iteration time", Metric::IterationTime),
    ("bus bandwidth", Metric::BusBandwidth),
    ("read p99", Metric::ReadP99),
    ("time paused", Metric::PausedShare),
    ("overflow", Metric::Overflow),
    ("drops", Metric::Drops),
    ("undelivered", Metric::Undelivered),
    ("deadlocks", Metric::Deadlocks),
];

/// Returns every scenario with its figures.
pub fn json(cases: &[Case]) -> String {
    serde_json::to_string_pretty(cases).expect("the cases are plain data")
}

/// Returns a table of every figure, and one that sums up each kind.
pub fn text(cases: &[Case]) -> String {
    let mean = |of: fn(&Case) -> f64| {
        show(Unit::Share, cases.iter().map(of).sum::<f64>() / cases.len() as f64)
    };
    let note = format!(
        "An error is the distance from the range of the packet runs. Limits were tried 20% above and below \
         their median, and at least 10 points from a share. Windows had {} of the traffic, and {} with the \
         steps and the windows of a very large run. In {} of {} scenarios the reads also had packets alone.",
        mean(|it| it.coverage),
        mean(|it| it.coverage_as_large),
        cases.iter().filter(|it| it.has_solo).count(),
        cases.len(),
    );
    format!("{}\n\n{}\n\n{}", figures(cases), totals(cases), textwrap::fill(&note, 100))
}

fn table<const N: usize>(headings: [&str; N]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::UTF8_BORDERS_ONLY).set_header(headings);
    table
}

fn show_error(unit: Unit, error: f64) -> String {
    match unit {
        Unit::Share => format!("{:+.1} points", 100.0 * error),
        Unit::Count => format!("{error:+.0}"),
        _ => format!("{:+.1}%", 100.0 * error),
    }
}

fn figures(cases: &[Case]) -> Table {
    let mut table = table(["scenario", "figure", "packets", "fluid", "sampled", "its interval"]);
    for case in cases {
        let name = format!("{} {:?} {}", case.drawn.number, case.drawn.theme, case.drawn.scheme);
        for it in &case.figures {
            let unit = it.key.metric.unit();
            let between =
                |[low, high]: [f64; 2]| format!("{} to {}", show(unit, low), show(unit, high));
            if unit == Unit::Count && it.range()[1] == 0.0 && it.sampled.interval[1].0 == 0.0 {
                continue;
            }
            let miss = if it.is_missed_by(it.sampled) { "MISS " } else { "" };
            table.add_row([
                name.to_lowercase(),
                it.key.metric.title().to_owned(),
                between(it.range()),
                show_error(unit, it.error(it.fluid)),
                show_error(unit, it.error(it.sampled)),
                format!("{miss}{}", between(it.sampled.interval.map(|end| end.0))),
            ]);
        }
    }
    table
}

fn totals(cases: &[Case]) -> Table {
    let mut table = table([
        "engine",
        "figure",
        "mean error",
        "worst",
        "intervals missed",
        "unsure",
        "contradicted",
    ]);
    type Choice = fn(&Comparison) -> Estimate;
    let engines: [(&str, Choice); 4] = [
        ("fluid", |it| it.fluid),
        ("sampled", |it| it.sampled),
        ("sampled as if large", |it| it.sampled_as_large),
        ("one more packet run", |it| it.further_packet_run),
    ];
    for (engine, of) in engines {
        for (name, metric) in KINDS {
            let all =
                cases.iter().flat_map(|case| &case.figures).filter(|it| it.key.metric == metric);
            let all = Vec::from_iter(all);
            let errors = || all.iter().map(|it| it.error(of(it)));
            let Some(worst) = errors().max_by(|a, b| a.abs().total_cmp(&b.abs())) else { continue };
            let mean = errors().map(f64::abs).sum::<f64>() / all.len() as f64;
            let sum = |count: &dyn Fn(&Comparison) -> usize| {
                all.iter().map(|it| count(it)).sum::<usize>()
            };
            table.add_row([
                engine.to_owned(),
                name.to_owned(),
                show_error(metric.unit(), mean).replace('+', ""),
                show_error(metric.unit(), worst),
                format!("{} of {}", sum(&|it| it.is_missed_by(of(it)).into()), all.len()),
                format!("{} of {}", sum(&|it| it.unsure(of(it))), sum(&|it| it.limits().len())),
                sum(&|it| it.contradictions(of(it))).to_string(),
            ]);
        }
    }
    table
}
