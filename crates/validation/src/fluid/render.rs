//! The comparison of the engines as tables, or as JSON.

use comfy_table::{Table, presets};
use fabric_measure::{Metric, Unit, show};

use super::{Case, Comparison, Estimate};

type Choice = fn(&Comparison) -> Option<Estimate>;

const ENGINES: [(&str, Choice); 5] = [
    ("fluid", |it| Some(it.fluid)),
    ("sampled", |it| Some(it.sampled)),
    ("sampled as if large", |it| Some(it.sampled_as_large)),
    ("full coverage", |it| it.full_coverage),
    ("one more packet run", |it| it.further_packet_run),
];

/// The kinds of figure whose errors are summed up together.
const KINDS: [(&str, Metric); 10] = [
    ("iteration time", Metric::IterationTime),
    ("bus bandwidth", Metric::BusBandwidth),
    ("throughput", Metric::Throughput),
    ("read p99", Metric::ReadP99),
    ("slowest write", Metric::WriteMax),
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
    let limits =
        "Limits were tried 20% above and below their median, and at least 10 points from a share.";
    tables(cases, limits)
}

/// Returns the same for the [corpus](super::corpus), with the share of the marks that each engine decided.
pub fn text_of_corpus(cases: &[Case]) -> String {
    let limits = "Each figure had one limit, above or below their median: by 5% for an iteration, 25% for a \
                  bandwidth and 50% for a tail, and by at least 10 points for a share.";
    let mut text = tables(cases, limits) + "\n\nMarks decided on iterations, bandwidths and tails:";
    for (engine, of) in ENGINES {
        let figures = cases.iter().flat_map(|case| &case.figures);
        let figures =
            figures.filter(|it| !matches!(it.key.metric.unit(), Unit::Count | Unit::Share));
        let (mut all, mut unsure) = (0, 0);
        for (figure, estimate) in figures.filter_map(|it| Some((it, of(it)?))) {
            all += figure.limits().len();
            unsure += figure.unsure(estimate);
        }
        if all > 0 {
            let decided = all - unsure;
            let share = show(Unit::Share, decided as f64 / all as f64);
            text += &format!("\n  {engine}: {decided} of {all}, or {share}");
        }
    }
    text
}

fn tables(cases: &[Case], limits: &str) -> String {
    let mean = |of: fn(&Case) -> f64| {
        show(Unit::Share, cases.iter().map(of).sum::<f64>() / cases.len() as f64)
    };
    let note = format!(
        "An error is the distance from the range of the packet runs. {limits} Windows had {} of the traffic, \
         and {} with the steps and the windows of a very large run. In {} of {} scenarios the reads also had \
         packets alone.",
        mean(|it| it.coverage),
        mean(|it| it.coverage_as_large),
        cases.iter().filter(|it| it.has_solo).count(),
        cases.len(),
    );
    let breaches = cases.iter().flat_map(|Case { drawn, breaches, .. }| {
        breaches.iter().map(|it| format!("\nIn {} under {}, {it}.", drawn.number, drawn.scheme))
    });
    let (note, breaches) = (textwrap::fill(&note, 100), String::from_iter(breaches));
    format!("{}\n\n{}\n\n{note}{breaches}", figures(cases), totals(cases))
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
                it.key.title(),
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
        "9 in 10",
        "worst",
        "intervals missed",
        "endless",
        "unsure",
        "contradicted",
    ]);
    for (engine, of) in ENGINES {
        for (name, metric) in KINDS {
            let all =
                cases.iter().flat_map(|case| &case.figures).filter(|it| it.key.metric == metric);
            let all = Vec::from_iter(all.filter_map(|it| Some((it, of(it)?))));
            let mut errors = Vec::from_iter(all.iter().map(|(it, estimate)| it.error(*estimate)));
            errors.sort_by(|a, b| a.abs().total_cmp(&b.abs()));
            let Some(&worst) = errors.last() else { continue };
            let mean = errors.iter().map(|it| it.abs()).sum::<f64>() / all.len() as f64;
            let ninth_decile = errors[(9 * errors.len()).div_ceil(10) - 1].abs();
            let sum = |count: fn(&Comparison, Estimate) -> usize| {
                all.iter().map(|(it, estimate)| count(it, *estimate)).sum::<usize>()
            };
            table.add_row([
                engine.to_owned(),
                name.to_owned(),
                show_error(metric.unit(), mean).replace('+', ""),
                show_error(metric.unit(), ninth_decile).replace('+', ""),
                show_error(metric.unit(), worst),
                format!("{} of {}", sum(|it, of| it.is_missed_by(of).into()), all.len()),
                sum(|_, of| of.interval[1].0.is_infinite().into()).to_string(),
                format!("{} of {}", sum(Comparison::unsure), sum(|it, _| it.limits().len())),
                sum(Comparison::contradictions).to_string(),
            ]);
        }
    }
    table
}
