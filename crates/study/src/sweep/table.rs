//! All of a batch's runs in one table: for the terminal, as CSV and Parquet, and as a page.

use std::collections::BTreeSet;
use std::path::Path;

use fabric_measure::{Metric, MetricKey, Requirement, maximum_note};
use fabric_report::SweepRun;
use fabric_verdict::{ShownFigure, Termination, WatchdogActions, is_cut_short};

use super::parquet;
use super::parquet::Cells;
use crate::error::{At, Error};
use crate::text::describe_ecn;
use crate::{BatchManifest, JobEntry, Outcome, failed_schemes, reports, text_table};

/// What the terminal shows unless it is told otherwise, if the runs have them.
const HEADLINE: [Metric; 11] = [
    Metric::ReadP99,
    Metric::WriteP99,
    Metric::BusBandwidth,
    Metric::IterationTime,
    Metric::ExposedCommunication,
    Metric::CriticalCollectiveTime,
    Metric::SlowdownP99,
    Metric::Fairness,
    Metric::PausedShare,
    Metric::PeakQueue,
    Metric::Overflow,
];

/// A longer table than this scrolls its summary out of sight, so the headline is repeated below it.
const MAX_ROWS_ON_SCREEN: usize = 24;

/// A row for each job of a batch.
pub struct Table<'a> {
    /// What was asked for.
    pub manifest: &'a BatchManifest,
    /// What became of each of its jobs.
    pub outcomes: &'a [Outcome],
}

struct Row<'a> {
    job: &'a JobEntry,
    outcome: &'a Outcome,
}

impl Row<'_> {
    fn figure(&self, key: impl Into<MetricKey>) -> Option<f64> {
        self.outcome.measured()?.observed_metrics()?.get(key)
    }

    /// The same, unless a stop has left it unknown.
    fn known_figure(&self, key: &MetricKey) -> Option<f64> {
        let run = self.outcome.measured()?;
        self.figure(key)
            .filter(|&it| !is_cut_short(&run.summary, key.metric, it, run.sources.get(key)))
    }

    fn interval(&self, key: &MetricKey) -> Option<[f64; 2]> {
        Some(self.outcome.measured()?.sources.get(key)?.interval?.map(|end| end.0))
    }

    /// The traffic that takes longest on a job's critical path, such as "the all-reduce of job-data".
    fn critical_collective(&self) -> Option<String> {
        let key = Metric::CriticalCollectiveTime.into();
        self.figure(&key).filter(|&time_ns| time_ns > 0.0 && time_ns.is_finite())?;
        self.outcome.measured()?.sources.get(&key)?.part.clone()
    }

    /// Why it did not finish, if it did not.
    fn unfinished_reason(&self) -> Option<String> {
        match (self.outcome.failure(), self.outcome.measured()) {
            (Some(why), _) => Some(format!("failed: {why}")),
            (None, Some(measured)) => measured.summary.reason.clone(),
            (None, None) => Some("not done".into()),
        }
    }

    fn broken_promises(&self) -> Option<String> {
        let broken = &self.outcome.measured()?.broken_promises;
        (!broken.is_empty()).then(|| broken.join("; "))
    }

    /// Why its figures must not be taken at their word.
    fn warning(&self) -> Option<String> {
        let was_freed = self.figure(Metric::Deadlocks) > Some(0.0);
        let freed = was_freed.then(|| "finished after a deadlock".to_owned());
        self.unfinished_reason()
            .or_else(|| Some(format!("broke {}", self.broken_promises()?)))
            .or(freed)
    }

    fn requirements(&self) -> &[Requirement] {
        self.outcome.measured().map_or(&[], |measured| &measured.requirements)
    }

    /// Whether this one run meets its requirements, if it has any.
    fn mark(&self) -> Option<String> {
        Some(self.on_page().status()?.word().to_lowercase())
    }

    fn on_page(&self) -> SweepRun {
        let measured = self.outcome.measured();
        SweepRun {
            key: self.job.key.to_string(),
            scheme: self.job.label.clone(),
            seed: self.job.seed,
            ecn: self.ecn(),
            values: self.job.values.to_vec(),
            trouble: self.warning(),
            is_missing: measured.is_none(),
            termination: measured.map(|it| Termination::of(&it.summary)),
            metrics: measured.and_then(|it| it.observed_metrics().cloned()).unwrap_or_default(),
            sources: measured.map(|it| it.judged_sources()).unwrap_or_default(),
            requirements: self.requirements().to_vec(),
            certain_misses: measured.map(|it| it.certain_misses.clone()).unwrap_or_default(),
            watchdog: self.watchdog(),
            lossless_queues_at_limit: measured.map_or(0, |it| it.lossless_queues_at_limit),
        }
    }

    fn ecn(&self) -> Option<String> {
        describe_ecn(&self.outcome.measured()?.summary.ecn)
    }

    fn watchdog(&self) -> WatchdogActions {
        self.outcome.measured().map(|it| WatchdogActions::of(&it.summary)).unwrap_or_default()
    }

    fn status(&self) -> String {
        self.unfinished_reason().unwrap_or_else(|| "finished".into())
    }
}

impl Table<'_> {
    /// For a terminal: which points meet the requirements, and then the runs, with these `metrics` or
    /// else the usual ones. It has no final newline.
    pub fn text(&self, metrics: &[MetricKey]) -> String {
        let page = self.page();
        let mut table = self.runs_text(metrics);
        let summaries = self.outcomes.iter().filter_map(|it| Some(&it.measured()?.summary));
        for failure in failed_schemes(summaries) {
            table += &format!("\n\nerror: {failure}");
        }
        for note in page.hardware_notes() {
            table += &format!("\n\n{note}");
        }
        let Some(summary) = page.summary() else { return table };
        let findings = summary.findings.iter().map(|finding| format!("  - {finding}"));
        let lines = [summary.headline.clone()].into_iter().chain(findings).chain(summary.remarks);
        // Values and tags come from the user's files, and must not send commands to the terminal.
        let lines = Vec::from_iter(lines.map(|line| line.replace(char::is_control, " ")));
        let mut text = format!("{}\n\n{table}", lines.join("\n"));
        if self.outcomes.len() > MAX_ROWS_ON_SCREEN {
            text += &format!("\n\n{}", lines[0]);
        }
        text
    }

    fn runs_text(&self, metrics: &[MetricKey]) -> String {
        let has_requirements = !self.required().is_empty();
        let metrics = if metrics.is_empty() { self.usual_metrics() } else { metrics.to_vec() };
        let titles = metrics.iter().map(MetricKey::to_string);
        let run = ["scheme", "seed", "status"].map(str::to_owned);
        let header = self
            .manifest
            .varied
            .iter()
            .cloned()
            .chain(run)
            .chain(has_requirements.then(|| "requirements".to_owned()))
            .chain(titles);
        let rows = self.rows().map(|row| {
            let shown = |key: &MetricKey| {
                let source = row.outcome.measured()?.sources.get(key);
                Some(ShownFigure::of(key.metric, row.figure(key)?, source).text)
            };
            let status = match row.outcome {
                // The diagnosis follows the table, once for each scheme.
                Outcome::Done(_) if row.outcome.failure().is_some() => "failed".to_owned(),
                _ => row.warning().unwrap_or_else(|| row.status()),
            };
            let run = [row.job.label.clone(), row.job.seed.to_string(), status];
            let figures = metrics.iter().map(shown).map(Option::unwrap_or_default);
            let mark = has_requirements.then(|| row.mark().unwrap_or_default());
            row.job.values.iter().cloned().chain(run).chain(mark).chain(figures).collect()
        });
        let sources = || self.outcomes.iter().filter_map(|it| Some(&it.measured()?.sources));
        let notes = metrics
            .iter()
            .filter_map(|key| Some(format!("\n{key} is {}.", maximum_note(key, sources())?)));
        text_table(header.collect(), rows) + &notes.collect::<String>()
    }

    /// For a terminal, to follow [`Self::text`]: the ECN thresholds in force, if any scheme has some.
    pub fn ecn_text(&self) -> String {
        let lines = self.page().ecn_lines().into_iter();
        let lines: String =
            lines.map(|it| format!("\n  {}", it.replace(char::is_control, " "))).collect();
        if lines.is_empty() { lines } else { format!("\n\nECN thresholds in force:{lines}") }
    }

    /// Writes `sweep.csv`, `sweep.parquet` and `report.html` into `dir`, over any earlier ones that
    /// nobody has changed.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        self.write_with_page(dir, reports::PAGE)
    }

    /// Does as [`Self::write`], but first removes any verdicts that are not beside this same table.
    pub fn replace(&self, dir: &Path) -> Result<(), Error> {
        reports::ensure_not_of_designs(dir)?;
        let own = csv(&self.columns(), self.outcomes.len()).at(dir)?;
        let outputs = reports::in_folder(dir);
        let may_be_stale = match fabric_records::read_plain(&dir.join(reports::TABLE_AS_CSV)) {
            Ok(earlier) => earlier != own,
            // With no table beside it, a file of that name may be the user's own.
            Err(_) => outputs.written()?.iter().any(|name| name == reports::VERDICTS_OF_SWEEP),
        };
        if may_be_stale {
            outputs.check(reports::OF_SWEEP)?;
            super::Verdicts::remove(dir)?;
        }
        self.write(dir)
    }

    /// Does as [`Self::write`], but gives the page this name.
    pub(crate) fn write_with_page(&self, dir: &Path, page: &str) -> Result<(), Error> {
        self.write_with_columns(dir, page, Vec::new())
    }

    /// Does as [`Self::write_with_page`], and appends `more` columns.
    pub(super) fn write_with_columns(
        &self,
        dir: &Path,
        page: &str,
        more: Vec<(String, Cells)>,
    ) -> Result<(), Error> {
        let columns = Vec::from_iter(self.columns().into_iter().chain(more));
        let files = [
            (reports::TABLE_AS_CSV, csv(&columns, self.outcomes.len()).at(dir)?),
            (reports::TABLE_AS_PARQUET, parquet::encode(&columns).at(dir)?),
            (page, self.html().into_bytes()),
        ];
        reports::in_folder(dir).write(&files)?;
        crate::stored::forget_printed(dir)
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let pairs = self.manifest.jobs.iter().zip(self.outcomes);
        pairs.map(|(job, outcome)| Row { job, outcome })
    }

    /// Every figure that some run has. If all traffic has one tag, its figures would only repeat
    /// those of the whole run, so they are left out unless they are required.
    fn measured(&self) -> BTreeSet<&MetricKey> {
        let required = self.required();
        let runs = self.outcomes.iter().filter_map(Outcome::measured);
        let mut keys: BTreeSet<_> = runs.flat_map(|it| it.metrics.iter()).map(|it| it.0).collect();
        let tags: BTreeSet<_> = keys.iter().filter_map(|key| key.load.as_ref()).collect();
        let has_one_tag = tags.len() == 1;
        keys.retain(|key| key.load.is_none() || !has_one_tag || required.contains(key));
        keys
    }

    fn required(&self) -> BTreeSet<MetricKey> {
        let runs = self.outcomes.iter().filter_map(Outcome::measured);
        runs.flat_map(|run| &run.requirements).map(Requirement::key).collect()
    }

    /// Those that have requirements, and then the rest of [`HEADLINE`].
    fn usual_metrics(&self) -> Vec<MetricKey> {
        let (required, measured) = (self.required(), self.measured());
        let others = HEADLINE.map(MetricKey::from).into_iter();
        let others = others.filter(|key| measured.contains(key) && !required.contains(key));
        required.iter().cloned().chain(others).collect()
    }

    fn columns(&self) -> Vec<(String, Cells)> {
        let text =
            |cell: &dyn Fn(Row) -> Option<String>| Cells::Text(self.rows().map(cell).collect());
        let varied = self.manifest.varied.iter().enumerate().map(|(position, key)| {
            (
                key.as_str(),
                text(&|row| row.job.values.get(position).filter(|it| !it.is_empty()).cloned()),
            )
        });
        let run = [
            ("scheme", text(&|row| Some(row.job.label.clone()))),
            ("seed", Cells::Whole(self.rows().map(|row| row.job.seed as i64).collect())),
            ("status", text(&|row| Some(row.status()))),
        ];
        let figures = self.measured().into_iter().map(|key| {
            (key.to_string(), Cells::Real(self.rows().map(|row| row.known_figure(key)).collect()))
        });
        let actions = |row: Row| row.watchdog().lossless_count() as i64;
        let names = [
            ("broken_promises", text(&|row| row.broken_promises())),
            ("digest", text(&|row| row.outcome.measured()?.summary.digest.clone())),
            ("run", text(&|row| Some(row.job.key.to_string()))),
            ("requirements", text(&|row| row.mark())),
            ("ecn", text(&|row| row.ecn())),
            ("watchdog_actions", Cells::Whole(self.rows().map(actions).collect())),
        ];
        let owned = |(name, cells): (&str, Cells)| (name.to_owned(), cells);
        let has_jobs = self.rows().any(|row| row.critical_collective().is_some());
        let of_jobs =
            has_jobs.then(|| ("critical_collective", text(&|row| row.critical_collective())));
        let last = names.into_iter().chain(of_jobs).map(owned).chain(self.columns_of_estimates());
        let others = Vec::from_iter(run.into_iter().map(owned).chain(figures).chain(last));
        let varied = varied.map(|(key, cells)| match others.iter().any(|it| it.0 == key) {
            true => (format!("vary.{key}"), cells),
            false => (key.to_owned(), cells),
        });
        Vec::from_iter(varied).into_iter().chain(others).collect()
    }

    /// Both ends of each figure's interval, and each run's coverage and engine. A table of exact runs has none.
    fn columns_of_estimates(&self) -> Vec<(String, Cells)> {
        let summaries = || self.outcomes.iter().map(|it| Some(&it.measured()?.summary));
        if summaries().flatten().all(|it| it.basis().is_packet()) {
            return Vec::new();
        }
        let bases = Cells::Text(summaries().map(|it| Some(it?.basis().to_string())).collect());
        let coverages = summaries().map(|it| Some(it?.sampling.as_ref()?.coverage));
        let intervals = self.measured().into_iter().flat_map(|key| {
            [(0, "low"), (1, "high")].map(|(end, name)| {
                let cells = self.rows().map(|row| Some(row.interval(key)?[end]));
                (format!("{key}_{name}"), Cells::Real(cells.collect()))
            })
        });
        let of_runs = [("coverage", Cells::Real(coverages.collect())), ("basis", bases)];
        intervals.chain(of_runs.map(|(name, cells)| (name.to_owned(), cells))).collect()
    }

    /// Its page.
    pub fn html(&self) -> String {
        self.page().html()
    }

    /// What its page shows.
    pub fn page(&self) -> fabric_report::Sweep {
        let runs = self.rows().map(|row| row.on_page());
        let BatchManifest { name, varied, .. } = self.manifest;
        fabric_report::Sweep { title: name.clone(), settings: varied.clone(), runs: runs.collect() }
    }
}

fn csv(columns: &[(String, Cells)], rows: usize) -> std::io::Result<Vec<u8>> {
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record(columns.iter().map(|(name, _)| name))?;
    for row in 0..rows {
        csv.write_record(columns.iter().map(|(_, cells)| match cells {
            Cells::Text(cells) => cells[row].clone().unwrap_or_default(),
            Cells::Whole(cells) => cells[row].to_string(),
            Cells::Real(cells) => cells[row].map(|it| it.to_string()).unwrap_or_default(),
        }))?;
    }
    csv.into_inner().map_err(|error| error.into_error())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_with_too_few_values_gives_empty_cells() {
        let (key, label) = (blake3::hash(b""), "hpcc".to_owned());
        let jobs = vec![JobEntry { key, label, seed: 1, values: Vec::new() }];
        let manifest = BatchManifest {
            name: "forged".into(),
            varied: vec!["a.b".into()],
            jobs,
            has_auto_seeds: false,
        };
        let table = Table { manifest: &manifest, outcomes: &[Outcome::Pending] };
        assert!(
            matches!(&table.columns()[0], (name, Cells::Text(cells)) if name == "a.b" && *cells == [None])
        );
        assert!(table.page().html().contains("hpcc"));
    }
}
