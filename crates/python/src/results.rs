//! What Python reads of results. Tables are left to pyarrow, which reads their Parquet files.

use std::path::PathBuf;

use fabric_bench::{Error, Results, Run, RunResult};
use pyo3::prelude::*;
use serde_json::json;

use crate::failure::exception;

/// The lines of one screen.
const BRIEF_LINES: usize = 40;

/// A comparison's results. If they are in a temporary folder, that lasts as long as this.
#[pyclass(frozen)]
pub struct Comparison {
    /// It is unset only while this is dropped.
    results: Option<Results>,
    /// The id of the process that the results' folder belongs to.
    owner: u32,
}

/// A run's folder, the JSON of its summary, its metrics, their basis and their intervals.
type RunParts = (PathBuf, String, Vec<(String, f64)>, String, Vec<(String, (f64, f64))>);

impl Comparison {
    pub fn new(results: Results) -> Self {
        // Another thread has begun this. A process that was forked before its end would wait for ever.
        fabric_report::prepare();
        Self { results: Some(results), owner: std::process::id() }
    }

    fn results(&self) -> &Results {
        self.results.as_ref().expect("it is not being dropped")
    }

    /// A forked process has none of the threads of rayon's global pool, so it renders in another.
    fn render(
        &self,
        python: Python<'_>,
        how: impl Fn(&Results) -> String + Sync,
    ) -> PyResult<String> {
        python.detach(|| {
            if self.owner == std::process::id() {
                return Ok(how(self.results()));
            }
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
            let pool = pool.map_err(|why| exception(Error::Incomplete(why.to_string())))?;
            Ok(pool.install(|| how(self.results())))
        })
    }
}

impl Drop for Comparison {
    /// A forked process must leave its parent's temporary folder.
    fn drop(&mut self) {
        if self.owner != std::process::id() {
            std::mem::forget(self.results.take());
        }
    }
}

#[pymethods]
impl Comparison {
    fn dir(&self) -> PathBuf {
        self.results().dir().to_owned()
    }

    fn verdict_json(&self) -> String {
        json!(self.results().verdict()).to_string()
    }

    /// The JSON of the runs, as `compare` takes them.
    fn side(&self) -> Vec<u8> {
        json!(self.results().side()).to_string().into_bytes()
    }

    fn runs(&self) -> Vec<RunParts> {
        let parts = |run: &RunResult| {
            let known = run.known_metrics();
            let metrics = known.iter().map(|(key, figure)| (key.to_string(), figure));
            let keys = run.metrics().iter().map(|(key, _)| key);
            let intervals =
                keys.filter_map(|key| Some((key.to_string(), run.interval(key)?.into())));
            let (summary, basis) = (json!(run.summary()).to_string(), run.summary().basis());
            (
                run.dir().to_owned(),
                summary,
                metrics.collect(),
                basis.to_string(),
                intervals.collect(),
            )
        };
        self.results().runs().iter().map(parts).collect()
    }

    fn text(&self, python: Python<'_>, verbose: bool) -> PyResult<String> {
        self.render(python, |it| if verbose { it.to_string() } else { it.brief(BRIEF_LINES) })
    }

    fn html(&self, python: Python<'_>) -> PyResult<String> {
        self.render(python, Results::html)
    }
}

#[pyfunction]
pub fn open_comparison(python: Python<'_>, dir: PathBuf) -> PyResult<Comparison> {
    python.detach(|| Results::open(dir).map(Comparison::new)).map_err(exception)
}

/// Checks a table of the run in `dir` against its hash, and returns its file. A run has none if its
/// version had no such table. It refuses a run that has another `digest`.
#[pyfunction]
pub fn table_file(
    python: Python<'_>,
    dir: PathBuf,
    table: &str,
    digest: Option<String>,
) -> PyResult<Option<PathBuf>> {
    let refuse = |problem: String| exception(Error::InvalidInput(problem));
    let run = Run::open(&dir).map_err(|error| refuse(error.to_string()))?;
    if run.summary.digest != digest {
        let problem = "holds another run than when these results were read; open its folder again";
        return Err(refuse(format!("{} {problem}", dir.display())));
    }
    if run.summary.lacks_rows_of(table) {
        return Err(refuse(format!(
            "{} keeps totals in place of some rows of `{table}`; to have them all, use the packet \
             engine and raise `records.max_slice_rows`",
            dir.display()
        )));
    }
    python.detach(|| run.checked_table(table)).map_err(|error| refuse(error.to_string()))
}
