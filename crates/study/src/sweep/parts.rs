//! The parts and the cost of each point of a sweep.

use std::path::Path;

use fabric_measure::text::paragraph;
use fabric_scenario::BillTotals;
use fabric_verdict::note_on_omissions;
use itertools::Itertools;

use super::Plan;
use super::parquet::Cells;
use super::table::Table;
use crate::{Error, reports, text_table};

const COLUMNS: [&str; 6] = ["switches", "optics", "cables", "nics", "watts", "cost"];

impl Plan {
    /// Returns the parts of each job, or none if they are all alike and have no prices.
    fn telling_parts(&self) -> &[BillTotals] {
        let tells = |it: &BillTotals| it.cost.or(it.watts).is_some() || *it != self.parts[0];
        if self.parts.iter().any(tells) { &self.parts } else { &[] }
    }

    /// Returns a table of the parts for a terminal, after a blank line, or else nothing.
    pub fn parts_text(&self) -> String {
        let parts = self.telling_parts();
        if parts.is_empty() {
            return String::new();
        }
        let by_scheme =
            self.points.iter().any(|(jobs, ..)| !parts[jobs.clone()].iter().all_equal());
        let rows = self.batch.jobs.iter().zip(parts).map(|((job, values), sum)| {
            let counts = [sum.switches, sum.optics, sum.cables, sum.nics].map(|it| it.to_string());
            let sums =
                [sum.watts, sum.cost].map(|it| it.map(|it| format!("{it:.0}")).unwrap_or_default());
            let names = values.iter().chain(by_scheme.then_some(&job.label)).cloned();
            Vec::from_iter(names.chain(counts).chain(sums))
        });
        let titles = by_scheme.then_some("scheme").into_iter().chain(COLUMNS).map(str::to_owned);
        let header = self.batch.varied.iter().cloned().chain(titles).collect();
        let note = note_on_omissions(&self.omissions).map(|it| format!("\n{}", paragraph(&it)));
        format!("\n\nParts:\n{}{}", text_table(header, rows.dedup()), note.unwrap_or_default())
    }

    fn columns_of_parts(&self) -> Vec<(String, Cells)> {
        let parts = self.telling_parts();
        let whole = |cell: fn(&BillTotals) -> u64| {
            Cells::Whole(parts.iter().map(|it| cell(it) as i64).collect())
        };
        let real =
            |cell: fn(&BillTotals) -> Option<f64>| Cells::Real(parts.iter().map(cell).collect());
        let cells = [
            whole(|it| it.switches),
            whole(|it| it.optics),
            whole(|it| it.cables),
            whole(|it| it.nics),
            real(|it| it.watts),
            real(|it| it.cost),
        ];
        COLUMNS.map(str::to_owned).into_iter().zip(cells).filter(|_| !parts.is_empty()).collect()
    }

    /// Writes the `table` of its runs as [`Table::write`] does, with columns for the parts.
    pub fn write_table(&self, table: &Table<'_>, dir: &Path) -> Result<(), Error> {
        table.write_with_columns(dir, reports::PAGE, self.columns_of_parts())
    }
}
