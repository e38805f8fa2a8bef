//! Agreements as a table for the terminal, or as a Markdown page with plots.

mod page;
mod plot;

use comfy_table::{CellAlignment, Table, presets};

pub use page::write_page;

use crate::{Agreement, Check, Statistic};

/// A row for each figure, and a count of the misses.
pub fn table(agreements: &[Agreement]) -> String {
    let mut table = Table::new();
    let headings = ["case", "scheme", "figure", "ours", "theirs", "off by", "tolerance", "verdict"];
    table.load_style(presets::UTF8_BORDERS_ONLY).set_header(headings);
    for agreement in agreements {
        for check in &agreement.checks {
            table.add_row([
                agreement.case.replace(char::is_control, "\u{fffd}"),
                agreement.scheme.clone(),
                heading(check.figure).to_owned(),
                value(check.figure, check.ours),
                value(check.figure, check.theirs),
                format!("{:+.2}%", 100.0 * check.deviation()),
                tolerance(check),
                if check.passes() { "pass" } else { "MISS" }.to_owned(),
            ]);
        }
    }
    for column in table.column_iter_mut().skip(3) {
        column.set_cell_alignment(CellAlignment::Right);
    }
    format!("{table}\n\n{}", tally(agreements))
}

fn tally(agreements: &[Agreement]) -> String {
    let figures: usize = agreements.iter().map(|agreement| agreement.checks.len()).sum();
    let misses = agreements.iter().flat_map(Agreement::misses).count();
    let mut text = format!("{} of {figures} figures are within tolerance.", figures - misses);
    if let Some(seeds) = agreements.iter().map(Agreement::seeds).find(|&seeds| seeds > 1) {
        text += &format!(" Where ECN marks are random, ours is the median of seeds 1 to {seeds}.");
    }
    text
}

fn heading(figure: Statistic) -> &'static str {
    match figure {
        Statistic::LoneFlow => "lone flow (µs)",
        Statistic::Mean => "mean slowdown",
        Statistic::P50 => "p50 slowdown",
        Statistic::P95 => "p95 slowdown",
        Statistic::P99 => "p99 slowdown",
        Statistic::LastFinish => "last finish (ms)",
        Statistic::Paused => "paused (ms)",
    }
}

fn value(figure: Statistic, value: f64) -> String {
    match figure {
        Statistic::Paused if value == 0.0 => "0".to_owned(),
        Statistic::LoneFlow => format!("{:.3}", value / 1e3),
        Statistic::LastFinish | Statistic::Paused => format!("{:.3}", value / 1e6),
        Statistic::Mean | Statistic::P50 | Statistic::P95 | Statistic::P99 => format!("{value:.2}"),
    }
}

fn tolerance(check: &Check) -> String {
    if check.theirs == 0.0 {
        "exact".to_owned()
    } else {
        format!("±{:.1}%", 100.0 * check.tolerance)
    }
}
