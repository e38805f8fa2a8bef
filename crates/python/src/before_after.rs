//! `fabric_bench.compare`.

use std::path::PathBuf;

use fabric_bench::verdict::before_after::Side as Runs;
use fabric_bench::{Error, Operand, Scenario, ScenarioBuilder};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::call::Call;
use crate::failure::exception;
use crate::request::Request;

/// One side, as Python gives it.
#[derive(FromPyObject)]
pub enum Given<'py> {
    /// The JSON of the results' runs. A forked process has a copy of this library, which knows none of its parent's classes.
    Results(Bound<'py, PyBytes>),
    Scenario(Request<'py>),
    Folder(PathBuf),
}

/// The same without the interpreter, and with its scenario before or after that has been loaded.
enum Side<'a, S> {
    Results(Runs),
    Scenario(S),
    Folder(&'a PathBuf),
}

impl Given<'_> {
    fn side(&self) -> PyResult<Side<'_, ScenarioBuilder>> {
        Ok(match self {
            Self::Results(it) => Side::Results(
                serde_json::from_slice(it.as_bytes())
                    .map_err(|why| exception(Error::InvalidInput(why.to_string())))?,
            ),
            Self::Scenario(request) => Side::Scenario(request.builder()?),
            Self::Folder(dir) => Side::Folder(dir),
        })
    }
}

impl<'a> Side<'a, ScenarioBuilder> {
    fn load(self, call: &Call) -> fabric_bench::Result<Side<'a, Scenario>> {
        Ok(match self {
            Self::Results(results) => Side::Results(results),
            Self::Scenario(builder) => Side::Scenario(call.load(builder)?),
            Self::Folder(dir) => Side::Folder(dir),
        })
    }
}

impl Side<'_, Scenario> {
    fn operand(&self) -> Operand<'_> {
        match self {
            Self::Results(results) => Operand::Side(results),
            Self::Scenario(scenario) => Operand::Scenario(scenario),
            Self::Folder(dir) => Operand::Folder(dir),
        }
    }
}

/// Returns the JSON, the text and the page of what differs between two sides.
#[pyfunction]
pub fn before_and_after(
    before: Given<'_>,
    after: Given<'_>,
    request: Request<'_>,
    observer: Bound<'_, PyAny>,
) -> PyResult<(String, String, String)> {
    let (before, after, options) = (before.side()?, after.side()?, request.options()?);
    Call::run(&observer, |call| {
        let (before, after) = (before.load(call)?, after.load(call)?);
        let compared =
            fabric_bench::compare(before.operand(), after.operand(), &call.followed(options))?;
        Ok((compared.differences().json(), compared.to_string(), compared.html()))
    })
}
