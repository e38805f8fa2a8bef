//! What a comparison found.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use fabric_measure::{Description, MetricKey, Metrics, Provenances, Setup, settings_of};
use fabric_records::{Row, Run, Summary};
use fabric_study::{
    Effort, RemadeFolder, RerunOutcome, RunInquiries, do_reruns, reports, usable_cores,
};
use fabric_verdict::before_after::{ComparedRun, RunFigures, RunSettings, Side};
use fabric_verdict::{Comparison, EncodedAnalyses, SetupOf, Verdict};
use rayon::prelude::*;

use super::search::ensure_not_of_sweep;
use super::selection::{Lead, Selection};
use crate::output::OutputDir;
use crate::{Error, Options, Result};

/// How often a report is made again, while other commands keep adding runs to its folder.
const MAX_REWRITES: usize = 8;

/// The verdict on some schemes, and the runs behind it.
///
/// It displays as the tables and the verdict that `fabric-bench run --verbose` prints.
/// If the runs are in a
/// temporary folder, that is removed once this and every clone of its [`RunResult`]s are dropped.
#[derive(Clone)]
pub struct Results {
    comparison: Comparison,
    runs: Vec<RunResult>,
    /// How the runs were chosen, so that they can be chosen again.
    lead: Lead,
    out: OutputDir,
}

/// One scheme on one seed: its figures, and its tables on disk.
#[derive(Debug, Clone)]
pub struct RunResult {
    run: Run,
    metrics: Metrics,
    sources: Provenances,
    broken_promises: Vec<String>,
    /// They are read with the figures, since another run may later take the folder.
    settings: Option<Arc<RunSettings>>,
    /// Keeps a temporary folder in being for as long as its tables can be asked for.
    _out: OutputDir,
}

/// For `runs` that could not be measured. Resuming never replaces a finished run, so if one is damaged
/// the same command would fail for ever, and the user must be told what to do.
fn unreadable(error: &fabric_records::Error, runs: &[Run]) -> Error {
    let is_damaged = |run: &&Run| matches!(error, fabric_records::Error::Read(path, _) if path.parent() == Some(&run.dir));
    match runs.iter().find(is_damaged).filter(|_| !error.may_pass()) {
        Some(run) => Error::Incomplete(format!(
            "{error}; to do that run again, move {} away, and repeat the `run` command with --resume",
            run.dir.display()
        )),
        None => Error::incomplete(error),
    }
}

impl Results {
    /// Measures and judges the runs in or below `dir`, and writes nothing.
    ///
    /// Runs with different inputs must not share a verdict. It therefore takes the latest run and
    /// those that are comparable with it, and the verdict's notes say how many were left out.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        Self::open_selected(dir.as_ref(), Lead::LatestOf(HashSet::new()))
    }

    /// As [`Self::open`], but takes the runs that are comparable with the one in the folder `run`.
    pub fn open_like(dir: impl AsRef<Path>, run: impl AsRef<Path>) -> Result<Self> {
        Self::open_selected(dir.as_ref(), Lead::Like(run.as_ref().to_owned()))
    }

    fn open_selected(dir: &Path, lead: Lead) -> Result<Self> {
        ensure_not_of_sweep(dir, &[])?;
        if reports::compares_designs(dir) {
            return Err(Error::invalid_input(
                "this folder's report.html compares designs; name one design's folder, or repeat the `run` \
                 command with --resume to judge them all again",
            ));
        }
        let selection = Selection::of(dir, &lead)?;
        ensure_not_of_sweep(dir, &selection.runs)?;
        let out = &OutputDir::Named(dir.to_owned());
        Self::of(selection, lead, out, &Setup::of, &EncodedAnalyses::new())
    }

    pub(super) fn of(
        selection: Selection,
        lead: Lead,
        out: &OutputDir,
        setup_of: &SetupOf<'_>,
        analyses: &EncodedAnalyses,
    ) -> Result<Self> {
        let Selection { runs, judged_by, planned, .. } = &selection;
        rayon::spawn(fabric_report::prepare);
        let mut comparison = Comparison::with_analyses(runs, Some(judged_by), setup_of, analyses)
            .map_err(|error| unreadable(&error, runs))?
            .expecting(planned);
        selection.complete(&mut comparison.verdict.scope, out.path());
        let Selection { runs, notes, .. } = selection;
        comparison.verdict.notes.splice(..0, notes);
        let measured = comparison.variants.iter().flat_map(|scheme| &scheme.seeds);
        let measured: HashMap<_, _> =
            measured.map(|it| ((it.summary.scheme.clone(), it.summary.seed), it)).collect();
        let with_metrics = |run: Run| {
            let own = measured[&(run.summary.scheme.clone(), run.summary.seed)];
            let (metrics, sources) = (own.metrics.clone(), own.sources.clone());
            let settings = settings_of(&run).map_err(Error::of_records)?.map(Arc::new);
            let broken_promises = own.promises.broken();
            Ok(RunResult { run, metrics, sources, broken_promises, settings, _out: out.clone() })
        };
        let runs = runs.into_par_iter().map(with_metrics).collect::<Result<Vec<_>>>()?;
        comparison.verdict.run_figures = runs.iter().map(RunResult::figures).collect();
        comparison
            .verdict
            .run_figures
            .sort_by(|a, b| (&a.scheme, a.seed).cmp(&(&b.scheme, b.seed)));
        Ok(Self { comparison, runs, lead, out: out.clone() })
    }

    /// Does every rerun that the causes of the missed requirements still need, and names those causes.
    ///
    /// Each rerun takes about as long as its run. Their figures are kept in the runs' folders, and
    /// [`Self::write_report`] brings the report up to date. Of the `options`, only the threads and the
    /// cancellation are used.
    ///
    /// # Errors
    /// [`Error::Incomplete`] if some run could not be repeated. The causes of the others are still named.
    pub fn find_causes(&mut self, options: &Options) -> Result<()> {
        options.check()?;
        let failures = self.do_reruns(Effort::Full, options);
        if options.cancellation.is_cancelled() {
            return Err(Error::Cancelled(
                "not all reruns were done; those that were are kept".into(),
            ));
        }
        if failures.is_empty() { Ok(()) } else { Err(Error::Incomplete(failures.join("\n"))) }
    }

    /// Returns a sentence for each run that could not be repeated.
    pub(super) fn do_reruns(&mut self, effort: Effort, options: &Options) -> Vec<String> {
        let open = Vec::from_iter(self.runs.iter().map(|RunResult { run, .. }| RunInquiries {
            run,
            inquiries: self.comparison.open_inquiries(run),
            needs_control: self.comparison.lacks_control(run),
        }));
        let should_stop = options.cancellation.stop_flag();
        let RerunOutcome { reruns, failures, .. } =
            do_reruns(&open, effort, options.cores(), &should_stop);
        if !reruns.is_empty() {
            let runs = self.runs.iter().filter_map(|it| Some((&it.run, reruns.get(&it.run.dir)?)));
            self.comparison.take_in_reruns(runs);
        }
        failures
    }

    /// Whether some run states other requirements than those that all are judged by.
    pub(super) fn requirements_differ(&self) -> bool {
        self.comparison.requirements_differ
    }

    /// Which scheme to choose, how sure that is, and why the others lost.
    pub fn verdict(&self) -> &Verdict {
        &self.comparison.verdict
    }

    /// See [`Comparison::verdict_among`].
    pub(super) fn verdict_among(&self, counts: impl Fn(&Summary) -> bool) -> Verdict {
        self.comparison.verdict_among(counts)
    }

    /// The fabric and the load in words, unless no run's scenario can be read.
    pub fn description(&self) -> Option<&Description> {
        self.comparison.description()
    }

    /// The verdict and the little that it rests on, as `fabric-bench run` prints them. There are at
    /// most `max_lines` lines of 100 characters, if that allows 20 or more.
    pub fn brief(&self, max_lines: usize) -> String {
        fabric_report::brief(&self.comparison, max_lines)
    }

    /// A sentence on whether the results are on one machine or saved on two.
    pub fn where_kept(&self) -> &'static str {
        fabric_report::where_kept(&self.comparison)
    }

    /// Every run that the verdict covers.
    pub fn runs(&self) -> &[RunResult] {
        &self.runs
    }

    /// Its runs as [`compare`](crate::compare) takes them, which need nothing of their folder.
    pub fn side(&self) -> Side {
        let compared = |run: &RunResult| ComparedRun {
            summary: run.summary().clone(),
            figures: run.figures(),
            settings: run.settings.as_deref().cloned(),
            requirements: self.verdict().scope.requirements.clone(),
        };
        let runs = self.runs.iter().map(compared).collect();
        Side { name: self.dir().display().to_string(), runs }
    }

    /// The run of one scheme on one seed.
    pub fn run(&self, scheme: &str, seed: u64) -> Option<&RunResult> {
        self.runs.iter().find(|run| run.scheme() == scheme && run.seed() == seed)
    }

    /// The folder that holds the runs.
    pub fn dir(&self) -> &Path {
        self.out.path()
    }

    /// The report, as a web page that needs no other file.
    pub fn html(&self) -> String {
        fabric_report::html(&self.comparison)
    }

    /// Writes `report.html` and `verdict.json` into `dir`, over any earlier ones. It refuses to
    /// replace a file that is not an earlier report, or that has been changed since.
    ///
    /// In [`Self::dir`] it does as [`Self::update_report`].
    pub fn write_report(&self, dir: impl AsRef<Path>) -> Result<()> {
        if dir.as_ref() == self.dir() {
            return self.clone().update_report().map(drop);
        }
        let mut verdict = self.verdict().clone();
        let scope = &mut verdict.scope;
        // The runs are not below that folder.
        let named = scope.runs.iter_mut().chain(&mut scope.missing).chain(&mut scope.left_out);
        named.for_each(|run| run.dir = None);
        self.write_files(dir.as_ref(), &verdict)
    }

    /// Writes the report into [`Self::dir`], and returns the results that it shows.
    ///
    /// Other commands may have ended runs there since these were chosen, and may have written their
    /// report already. The runs are then chosen and judged again.
    pub fn update_report(mut self) -> Result<Self> {
        for _ in 0..=MAX_REWRITES {
            self.write_files(self.dir(), self.verdict())?;
            if self.lead.is_current(&self.verdict().scope, self.dir())? {
                break;
            }
            reports::in_folder(self.dir()).remove(reports::OF_COMPARISON)?;
            let selection = Selection::of(self.dir(), &self.lead)?;
            self = Self::of(selection, self.lead, &self.out, &Setup::of, &EncodedAnalyses::new())?;
        }
        Ok(self)
    }

    fn write_files(&self, dir: &Path, verdict: &Verdict) -> Result<()> {
        let files = [(reports::PAGE, self.html()), (reports::VERDICT, verdict.json())];
        Ok(reports::in_folder(dir).write(&files)?)
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n\n", fabric_report::table(&self.comparison))?;
        if let Some(collectives) = fabric_report::collectives(&self.comparison) {
            write!(f, "{collectives}\n\n")?;
        }
        write!(f, "{}\n\n{}", fabric_report::answers(&self.comparison), self.verdict().text())
    }
}

impl fmt::Debug for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_struct("Results");
        fields.field("dir", &self.dir()).field("verdict", self.verdict()).finish_non_exhaustive()
    }
}

impl RunResult {
    /// The scheme's label.
    pub fn scheme(&self) -> &str {
        &self.run.summary.scheme
    }

    /// The seed.
    pub fn seed(&self) -> u64 {
        self.run.summary.seed
    }

    /// A hash of all that the run recorded. It is the same on any machine and any number of threads.
    /// A run that was cut short has none.
    pub fn digest(&self) -> Option<&str> {
        self.run.summary.digest.as_deref()
    }

    /// How the run ended, and its totals, as its `summary.json` has them.
    pub fn summary(&self) -> &Summary {
        &self.run.summary
    }

    /// The run's figures. `docs/metrics.md` defines each one and gives its unit.
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// The same, without those that are infinite or zero only because the run was stopped before its load could end.
    pub fn known_metrics(&self) -> Metrics {
        let is_known = |&(key, figure): &(&MetricKey, f64)| {
            !fabric_verdict::is_cut_short(self.summary(), key.metric, figure, self.sources.get(key))
        };
        self.metrics.iter().filter(is_known).collect()
    }

    /// The two ends of the range in which a packet run's figure is expected, if this run's is an estimate.
    pub fn interval(&self, key: impl Into<MetricKey>) -> Option<[f64; 2]> {
        Some(self.sources.get(&key.into())?.interval?.map(|end| end.0))
    }

    /// The run folder, which has a Parquet file for each table.
    pub fn dir(&self) -> &Path {
        &self.run.dir
    }

    /// Reads one of the run's [`tables`](crate::tables) row by row. The row's type chooses the table.
    ///
    /// If the run is condensed and the table lacks rows, the run is first simulated again to make them.
    pub fn rows<R: Row>(&self) -> Result<impl Iterator<Item = Result<R>>> {
        let (run, folder) = self.with_all_rows_of(R::TABLE)?;
        let rows = run.rows::<R>().map_err(Error::of_records)?;
        // The iterator owns the folder that it reads from.
        Ok(rows.scan(folder, |_, row| Some(row.map_err(Error::of_records))))
    }

    /// Writes the table of this name, such as `messages` or `pauses`, as CSV. It has what [`Self::rows`] gives.
    pub fn write_csv(&self, table: &str, out: impl io::Write) -> Result<()> {
        let (run, _folder) = self.with_all_rows_of(table)?;
        run.export_csv(table, out).map_err(Error::of_records)
    }

    fn figures(&self) -> RunFigures {
        let (metrics, sources) = (self.metrics.clone(), self.sources.clone());
        let (scheme, broken_promises) = (self.scheme().to_owned(), self.broken_promises.clone());
        RunFigures { scheme, seed: self.seed(), metrics, sources, broken_promises }
    }

    fn with_all_rows_of(&self, table: &str) -> Result<(Run, Option<RemadeFolder>)> {
        if !self.run.summary.lacks_rows_of(table) {
            return Ok((self.run.clone(), None));
        }
        let folder = RemadeFolder::new()?;
        Ok((folder.fill(&self.run, usable_cores(None))?, Some(folder)))
    }
}
