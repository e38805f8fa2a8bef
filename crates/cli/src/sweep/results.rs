//! What a sweep found.

use std::fmt;
use std::path::Path;

use fabric_study::sweep::{SweepFolder, Table, Verdicts};
use fabric_study::{BatchManifest, JobEntry, Outcome};

use super::{SweepPlan, SweepStatus};
use crate::output::OutputDir;
use crate::{Error, MetricKey, Metrics, PointVerdict, Result, Run, RunCounts, Summary};

/// A row for each run of a sweep.
///
/// It displays as the table that `fabric-bench sweep` prints. If the runs are in a temporary folder,
/// that is removed when this is dropped.
pub struct SweepResults {
    plan: SweepPlan,
    manifest: BatchManifest,
    outcomes: Vec<Outcome>,
    counts: RunCounts,
    status: SweepStatus,
    out: OutputDir,
}

/// One scheme on one seed, at one point of a sweep.
#[derive(Clone, Copy)]
pub struct SweepRun<'a> {
    results: &'a SweepResults,
    job: &'a JobEntry,
    outcome: &'a Outcome,
}

impl SweepResults {
    pub(super) fn new(
        plan: SweepPlan,
        outcomes: Vec<Outcome>,
        reused: usize,
        status: SweepStatus,
        out: OutputDir,
    ) -> Self {
        let mut counts = RunCounts::of(&outcomes);
        counts.reused = reused.min(counts.done);
        let manifest = plan.jobs.batch.manifest();
        let mut results = Self { plan, manifest, outcomes, counts, status, out };
        results.status.counts = Some(counts);
        results.status.summary = Some(results.closing_text());
        results
    }

    /// The runs by point, then scheme, then seed.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = SweepRun<'_>> {
        let rows = self.manifest.jobs.iter().zip(&self.outcomes);
        rows.map(|(job, outcome)| SweepRun { results: self, job, outcome })
    }

    /// Judges the schemes at each point whose runs all have results.
    pub fn verdicts(&self) -> Vec<PointVerdict> {
        self.judge().0
    }

    /// How many runs have a result, how many of those were reused, and how many failed.
    pub fn counts(&self) -> RunCounts {
        self.counts
    }

    /// Whether every run has a result or has failed. If not, the same sweep into the same folder
    /// does the rest.
    pub fn is_complete(&self) -> bool {
        self.counts.done + self.counts.failed == self.counts.total
    }

    /// What those who follow the sweep with a [`SweepHandle`](crate::SweepHandle) are told at its end.
    pub fn status(&self) -> &SweepStatus {
        &self.status
    }

    /// What is odd about the inputs, and which points were left out.
    pub fn warnings(&self) -> &[String] {
        self.plan.warnings()
    }

    /// The sweep's output folder.
    pub fn dir(&self) -> &Path {
        self.out.path()
    }

    /// The report, as a web page that needs no other file.
    pub fn html(&self) -> String {
        self.table().html()
    }

    pub(super) fn write_files(&self) -> Result<()> {
        self.plan.jobs.write_table(&self.table(), self.dir())?;
        if self.plan.sweep.reports_verdicts {
            self.judge().write(self.dir())?;
        } else {
            Verdicts::remove(self.dir())?;
        }
        Ok(())
    }

    /// What is shown to whoever waited for the sweep: its table, its files, and what is left to do.
    fn closing_text(&self) -> String {
        if !self.out.is_kept() {
            return self.to_string();
        }
        let dir = self.dir().display();
        let files = format!("Table: {dir}/sweep.csv and sweep.parquet\nReport: {dir}/report.html");
        let advice = match self.is_complete() {
            true => "",
            false => "\nThe sweep is not complete. Give the same command again to go on.",
        };
        format!("{self}\n{files}{advice}")
    }

    fn table(&self) -> Table<'_> {
        Table { manifest: &self.manifest, outcomes: &self.outcomes }
    }

    fn judge(&self) -> Verdicts {
        Verdicts::of(&self.plan.jobs, &self.outcomes)
    }
}

impl fmt::Display for SweepResults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = self.table();
        write!(
            f,
            "{}{}{}\n\n",
            table.text(&self.plan.sweep.shown_metrics),
            self.plan.jobs.parts_text(),
            table.ecn_text()
        )?;
        if self.plan.sweep.reports_verdicts {
            f.write_str(&self.judge().text())?;
        }
        write!(f, "{}.", self.counts)
    }
}

impl fmt::Debug for SweepResults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_struct("SweepResults");
        fields.field("dir", &self.dir()).field("counts", &self.counts).finish_non_exhaustive()
    }
}

impl<'a> SweepRun<'a> {
    /// Each varied key, with its value at this run's point.
    pub fn settings(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        let pairs = self.results.manifest.varied.iter().zip(&self.job.values);
        pairs.map(|(key, value)| (key.as_str(), value.as_str()))
    }

    /// The value of one varied key at this run's point.
    pub fn setting(self, key: &str) -> Option<&'a str> {
        self.settings().find(|&(varied, _)| varied == key).map(|(_, value)| value)
    }

    /// The scheme's label.
    pub fn scheme(self) -> &'a str {
        &self.job.label
    }

    /// The seed.
    pub fn seed(self) -> u64 {
        self.job.seed
    }

    /// How the run ended, its totals and its digest, if it has a result.
    pub fn summary(self) -> Option<&'a Summary> {
        Some(&self.outcome.measured()?.summary)
    }

    /// The run's figures, if it has a result and `stop_at_miss` did not stop it.
    pub fn metrics(self) -> Option<&'a Metrics> {
        self.outcome.measured()?.observed_metrics()
    }

    /// The two ends of the range in which a packet run's figure is expected, if this run's is an estimate.
    pub fn interval(self, key: impl Into<MetricKey>) -> Option<[f64; 2]> {
        Some(self.outcome.measured()?.sources.get(&key.into())?.interval?.map(|end| end.0))
    }

    /// Why the run could not be carried through, or how its plug-in or the model failed.
    pub fn failure(self) -> Option<&'a str> {
        self.outcome.failure()
    }

    /// Opens the run's folder, to read its tables. There is none after
    /// [`Sweep::metrics_only`](crate::Sweep::metrics_only), or if a cluster did the run.
    pub fn open(self) -> Result<Run> {
        let dir = self.results.dir().join(SweepFolder::RUNS).join(self.job.key.to_string());
        Run::open(&dir).map_err(Error::of_records)
    }
}
