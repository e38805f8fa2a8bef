//! `fabric_bench._native`, the compiled part of the Python package. `python/fabric_bench/` has the
//! part that users call, and `_native.pyi` there has this module's signatures.
//!
//! The library holds the `fabric-bench` command too, so that a wheel needs only one copy of the
//! simulator. It therefore has the command's allocator as well.

// The command's modules name each other as `crate::...`, so they are imported into this crate's root.
#[path = "../../cli/src/bin/fabric-bench/main.rs"]
#[expect(dead_code, reason = "Python calls `execute`, and not `main`")]
mod command;
use command::*;

mod call;
mod failure;
mod request;
mod results;

use pyo3::prelude::*;

#[pymodule(name = "_native")]
mod native {
    use std::ffi::OsString;
    use std::path::PathBuf;

    use fabric_bench::search::Search;
    use pyo3::prelude::*;

    use crate::call::Call;
    use crate::request::{AdviceRequest, Request, SweepRequest, parse};
    #[pymodule_export]
    use crate::results::{Comparison, advice_text, open_comparison, sweep_text, table_file};

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// Runs the command, which was started as `script`, and returns its exit code.
    #[pyfunction]
    fn main(python: Python<'_>, script: PathBuf, arguments: Vec<OsString>) -> u8 {
        fabric_engine::program::set_script(script, arguments);
        python.detach(|| crate::command::execute() as u8)
    }

    #[pyfunction]
    fn compare(request: &str, observer: Bound<'_, PyAny>) -> PyResult<Comparison> {
        let request: Request = parse(request)?;
        Call::run(&observer, |call| {
            let scenario = call.load(request.builder())?;
            let options = request.options(call.options())?;
            scenario.compare_with_warnings(&options, |it| call.warn(it)).map(Comparison)
        })
    }

    #[pyfunction]
    fn sweep(request: &str, own: &str, observer: Bound<'_, PyAny>) -> PyResult<()> {
        let (request, own): (Request, SweepRequest) = (parse(request)?, parse(own)?);
        Call::run(&observer, |call| {
            let plan = own.sweep(request.builder())?.plan(&request.options(call.options())?)?;
            call.warn(plan.warnings());
            plan.simulate().map(drop)
        })
    }

    #[pyfunction]
    fn advise(request: &str, own: &str, observer: Bound<'_, PyAny>) -> PyResult<()> {
        let (request, own): (Request, AdviceRequest) = (parse(request)?, parse(own)?);
        Call::run(&observer, |call| {
            let scenario = call.load(request.builder())?;
            let options = request.options(call.options())?;
            call.warn(&Search::advice(&scenario, &own.advising()?, &options)?.run()?.warnings);
            Ok(())
        })
    }
}
