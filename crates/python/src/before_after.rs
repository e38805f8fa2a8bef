//! `fabric_bench.compare`.

use std::path::PathBuf;

use fabric_bench::{Operand, Results, Scenario, ScenarioBuilder};
use pyo3::prelude::*;

use crate::call::Call;
use crate::request::Request;
use crate::results::Comparison;

/// One side, as Python gives it.
#[derive(FromPyObject)]
pub enum Given<'py> {
    Results(Bound<'py, Comparison>),
    Scenario(Request<'py>),
    Folder(PathBuf),
}

/// The same without the interpreter, and with its scenario before or after that has been loaded.
enum Side<'a, S> {
    Results(&'a Results),
    Scenario(S),
    Folder(&'a PathBuf),
}

impl Given<'_> {
    fn side(&self) -> PyResult<Side<'_, ScenarioBuilder>> {
        Ok(match self {
            Self::Results(it) => Side::Results(it.get().results()),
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
            Self::Results(results) => Operand::Results(results),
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
