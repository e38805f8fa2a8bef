//! `fabric_bench._native`, the compiled part of the Python package. `python/fabric_bench/` has the
//! part that users call, and `_native.pyi` there has this module's signatures.
//!
//! The library holds the `fabric-bench` command too, so that a wheel needs only one copy of the
//! simulator. It therefore has the command's allocator as well.

mod before_after;
mod call;
mod failure;
mod request;
mod results;
mod stored;

use pyo3::prelude::*;

fabric_bench::command_allocator!();

#[pymodule(name = "_native")]
mod native {
    use std::ffi::OsString;
    use std::path::PathBuf;

    use fabric_bench::search::Search;
    use fabric_bench::{Options, RunSoFar};
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::before_after::before_and_after;
    use crate::call::Call;
    use crate::request::Request;
    #[pymodule_export]
    use crate::results::{Comparison, open_comparison, table_file};
    #[pymodule_export]
    use crate::stored::open_study;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// Runs the command, which was started as `script`, and returns its exit code.
    #[pyfunction]
    fn main(python: Python<'_>, script: PathBuf, arguments: Vec<OsString>) -> u8 {
        fabric_engine::program::set_script(script, arguments);
        python.detach(|| fabric_bench::command::execute() as u8)
    }

    #[pyfunction]
    fn compare(request: Request<'_>, observer: Bound<'_, PyAny>) -> PyResult<Comparison> {
        let (builder, options) = (request.builder()?, request.options()?);
        Call::run(&observer, |call| {
            let (scenario, options) = (call.load(builder)?, call.followed(options));
            scenario.compare_with_warnings(&options, |it| call.warn(it)).map(Comparison::new)
        })
    }

    #[pyfunction]
    fn sweep(request: Request<'_>, observer: Bound<'_, PyAny>) -> PyResult<()> {
        let (sweep, options) = (request.sweep()?, request.options()?);
        Call::run(&observer, |call| {
            let plan = sweep.plan(&call.followed(options))?;
            call.warn(plan.warnings());
            let results = plan.simulate()?;
            call.warn(&fabric_study::failed_schemes(
                results.runs().filter_map(|run| run.summary()),
            ));
            Ok(())
        })
    }

    #[pyfunction]
    fn advise(request: Request<'_>, observer: Bound<'_, PyAny>) -> PyResult<()> {
        let (builder, advising, options) =
            (request.builder()?, request.advising()?, request.options()?);
        Call::run(&observer, |call| {
            let search = Search::advice(&call.load(builder)?, &advising, &call.followed(options))?;
            call.warn(&search.run()?.warnings);
            Ok(())
        })
    }

    /// Returns the folder, the JSON and the text of each run that is under way below `dir`.
    #[pyfunction]
    fn so_far(python: Python<'_>, dir: PathBuf) -> PyResult<Vec<(PathBuf, String, String)>> {
        let runs =
            python.detach(|| fabric_bench::so_far(dir)).map_err(crate::failure::exception)?;
        let parts = |run: &RunSoFar| {
            (run.dir.clone(), serde_json::json!(run.so_far).to_string(), run.to_string())
        };
        Ok(runs.iter().map(parts).collect())
    }

    /// Returns the JSON of the value that a sweep or a search names by this `text`.
    #[pyfunction]
    fn setting_json(text: &str) -> String {
        fabric_scenario::Request::value_of_text(text).unwrap_or_else(|| text.into()).to_string()
    }

    /// Returns a number by which to sort the keys of one point for `set`.
    #[pyfunction]
    fn layer_of(key: &str) -> u8 {
        fabric_study::changes::layer_of(key)
    }

    #[pyfunction]
    fn fetch_runs(
        cluster: PathBuf,
        runs: Vec<String>,
        dir: PathBuf,
        observer: Bound<'_, PyAny>,
    ) -> PyResult<()> {
        Call::run(&observer, |call| {
            fabric_bench::fetch_runs(&cluster, &runs, &dir, &call.followed(Options::new()))
        })
    }
}
