//! The comparison as plain text.

use comfy_table::CellAlignment;
use fabric_measure::text::{WIDTH, bullets, printable, table_of};
use fabric_verdict::Comparison;

use super::answers::{QUESTION, answer, notes};
use super::scorecard::Scorecard;

/// This many schemes fit in a terminal's width. Each further one widens the table.
const SCHEMES_IN_WIDTH: usize = 3;
const WIDTH_PER_FURTHER_SCHEME: usize = 22;

/// A table for a terminal, with a column for each scheme and no final newline.
pub fn table(comparison: &Comparison) -> String {
    let scorecard = Scorecard::of(comparison);
    let further_schemes = scorecard.headings.len().saturating_sub(SCHEMES_IN_WIDTH);
    let width = WIDTH + further_schemes * WIDTH_PER_FURTHER_SCHEME;
    let headings = (scorecard.headings.iter())
        .map(|lines| lines.iter().map(printable).collect::<Vec<_>>().join("\n"));

    let mut table = table_of([String::new()].into_iter().chain(headings));
    table.set_width(u16::try_from(width).unwrap_or(u16::MAX));
    for (index, section) in scorecard.sections.iter().enumerate() {
        if index > 0 {
            table.add_row([""]);
        }
        for row in section {
            table.add_row([&row.label].into_iter().chain(&row.cells).map(printable));
        }
    }
    for column in table.column_iter_mut() {
        if column.index > 0 {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.to_string()
}

/// Whether each scheme overflowed a queue or backed off in time, and what holds up incomplete runs.
pub fn answers(comparison: &Comparison) -> String {
    let mut lines = vec![QUESTION.to_owned()];
    for variant in &comparison.variants {
        lines.extend([String::new(), format!("{}: {}", variant.scheme, answer(variant))]);
    }
    for note in notes(comparison) {
        lines.extend([String::new(), note.text]);
        lines.extend(note.details.iter().map(|detail| format!("  {detail}")));
    }
    lines.iter().map(printable).collect::<Vec<_>>().join("\n")
}

/// Why each run went as it did, and then the verdict.
pub fn explanations(comparison: &Comparison) -> String {
    let runs = comparison.variants.iter().flat_map(|variant| &variant.seeds).filter_map(|seed| {
        let run = &seed.summary;
        let heading = format!("== {}, seed {} ==", run.scheme, run.seed);
        let stuck = bullets("What waits on what", &run.diagnosis).map(|it| format!("\n\n{it}"));
        Some(seed.explanation.as_ref()?.text(&heading) + &stuck.unwrap_or_default())
    });
    Vec::from_iter(runs.chain([comparison.verdict.text()])).join("\n\n")
}
