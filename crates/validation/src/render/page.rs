//! The Markdown page. What a person wrote above its marker is kept.

use std::path::Path;
use std::{fs, io};

use comfy_table::{Table, presets};
use fabric_durable::{AtomicFile, Outputs};

use super::{heading, plot, tally, tolerance, value};
use crate::{Agreement, Check, Error};

const MARKER: &str = "<!-- `fabric-bench validate --page` rewrites everything below this line. -->";

/// Writes the tables to `page`, and the plots to a folder beside it that has the same name.
pub fn write_page(agreements: &[Agreement], page: &Path) -> Result<(), Error> {
    let refuse = |error| Error::Write(page.to_owned(), error);
    let existing = match fs::read_to_string(page) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        read => read.map_err(refuse)?,
    };
    let kept = existing.split(MARKER).next().unwrap_or_default();
    let mut text = format!(
        "{kept}{MARKER}\n\n## Results against HPCC's ns-3\n\n{}\n\nEach cell is ours / theirs (tolerance). \
         *Same* is the share of flows that took the same time to the nanosecond, on seed 1.\n",
        tally(agreements)
    );
    let folder = page.file_stem().unwrap_or_default().to_string_lossy();
    let mut plots = Vec::new();
    for case in agreements.chunk_by(|a, b| a.case == b.case) {
        let name = &case[0].case;
        let link = format!("{folder}/{name}.svg");
        plots.push((link.clone(), plot::slowdowns(case)));
        text += &format!("\n### {name}\n\n{}\n\n![Slowdowns in {name}](<{link}>)\n", table(case));
    }
    let (outputs, _) = Outputs::beside(page, "validate")?;
    let is_plot = |start: &str| start.starts_with("<svg ") && start.contains("percentile of flows");
    outputs.recognising(is_plot).write(&plots)?;
    // The page may be a link, and it is then the text that the link names which is kept and renewed.
    let target = page.canonicalize().unwrap_or_else(|_| page.to_owned());
    AtomicFile::create(&target).and_then(|it| it.with(text.as_bytes())?.commit()).map_err(refuse)
}

/// A column for each scheme.
fn table(case: &[Agreement]) -> Table {
    let mut table = Table::new();
    let schemes = case.iter().map(|agreement| agreement.scheme.as_str());
    table.load_style(presets::ASCII_MARKDOWN).set_header([""].into_iter().chain(schemes));
    let fullest = case.iter().max_by_key(|agreement| agreement.checks.len());
    for &Check { figure, .. } in fullest.iter().flat_map(|agreement| &agreement.checks) {
        let cells = case.iter().map(|agreement| {
            agreement
                .checks
                .iter()
                .find(|check| check.figure == figure)
                .map(cell)
                .unwrap_or_default()
        });
        table.add_row([heading(figure).to_owned()].into_iter().chain(cells));
    }
    let same =
        case.iter().map(|agreement| format!("{:.0}%", (100.0 * agreement.identical_share).floor()));
    table.add_row(["same".to_owned()].into_iter().chain(same));
    table
}

fn cell(check: &Check) -> String {
    let [ours, theirs] = [check.ours, check.theirs].map(|number| value(check.figure, number));
    let verdict = if check.passes() { "" } else { " **miss**" };
    format!("{ours} / {theirs} ({}){verdict}", tolerance(check))
}
