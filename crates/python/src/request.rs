//! The arguments of the Python functions, which reach the library's builders as values.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use fabric_bench::search::Advising;
use fabric_bench::{Axis, Checkpointing, Error, Options, ScenarioBuilder, SeedCount, Sweep};
use fabric_model::settings::Coverage;
use pyo3::conversion::FromPyObjectOwned;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyFloat, PyList, PyString};
use serde_json::Value;

use crate::failure::exception;

/// The arguments that are not `None`, by name. `fabric_bench/_request.py` has left only plain types in them.
#[derive(FromPyObject)]
pub struct Request<'py>(Bound<'py, PyDict>);

fn wrong(name: &str, why: impl std::fmt::Display) -> PyErr {
    exception(Error::InvalidInput(format!("`{name}` is wrong: {why}")))
}

/// Returns the `given` value of the setting `name`.
fn value_of(name: &str, given: &Bound<'_, PyAny>) -> PyResult<Value> {
    Ok(if given.is_none() {
        Value::Null
    } else if let Ok(flag) = given.cast::<PyBool>() {
        flag.is_true().into()
    } else if let Ok(real) = given.cast::<PyFloat>() {
        match real.value() {
            real if real.is_nan() => return Err(wrong(name, "nan is not a number")),
            real if real.is_infinite() => real.to_string().into(),
            real => real.into(),
        }
    } else if given.is_instance_of::<PyString>() {
        given.extract::<String>().map_err(|why| wrong(name, why))?.into()
    } else if let Ok(items) = given.cast::<PyList>() {
        items.iter().map(|item| value_of(name, &item)).collect::<PyResult<_>>()?
    } else if let Ok(table) = given.cast::<PyDict>() {
        let entries = table.iter().map(|(key, value)| (key.to_string(), value));
        let entry = |(key, value): (String, _)| value_of(&key, &value).map(|value| (key, value));
        entries.map(entry).collect::<PyResult<_>>()?
    } else {
        let unsigned = given.extract::<u64>().map(Value::from);
        let whole = unsigned.or_else(|_| given.extract::<i64>().map(Value::from));
        whole.map_err(|why| wrong(name, why))?
    })
}

impl<'py> Request<'py> {
    fn get<T: FromPyObjectOwned<'py>>(&self, name: &str) -> PyResult<Option<T>> {
        let Some(given) = self.0.get_item(name)? else { return Ok(None) };
        let refuse = |why: PyErr| wrong(name, why.value(given.py()));
        given.extract::<T>().map(Some).map_err(|why| refuse(why.into()))
    }

    /// Reads an argument that is a number or a word, as the command reads its flag.
    fn parsed<T: FromStr<Err: std::fmt::Display>>(&self, name: &str) -> PyResult<Option<T>> {
        let given = self.0.get_item(name)?;
        given.map(|it| it.to_string().parse().map_err(|why| wrong(name, why))).transpose()
    }

    /// Calls a builder's `method` if the argument of this `name` was given.
    fn with<B, T: FromPyObjectOwned<'py>>(
        &self,
        builder: B,
        name: &str,
        method: fn(B, T) -> B,
    ) -> PyResult<B> {
        Ok(match self.get(name)? {
            Some(value) => method(builder, value),
            None => builder,
        })
    }

    /// Returns the entries of an argument that is a dict, in order.
    fn entries(&self, name: &str) -> PyResult<Vec<(String, Bound<'py, PyAny>)>> {
        let Some(given) = self.0.get_item(name)? else { return Ok(Vec::new()) };
        let table = given.cast::<PyDict>().map_err(|_| wrong(name, "it must be a dict"))?;
        Ok(table.iter().map(|(key, value)| (key.to_string(), value)).collect())
    }

    pub fn builder(&self) -> PyResult<ScenarioBuilder> {
        let mut builder = match self.0.get_item("scenario")? {
            Some(table) if table.is_instance_of::<PyDict>() => {
                ScenarioBuilder::from_value(&value_of("scenario", &table)?).map_err(exception)?
            }
            _ => {
                self.get::<PathBuf>("scenario")?.map(ScenarioBuilder::from_path).unwrap_or_default()
            }
        };
        for (key, value) in self.entries("set")? {
            builder = builder.set_value(&key, &value_of(&key, &value)?).map_err(exception)?;
        }
        let coverage = self.parsed::<Coverage>("coverage")?;
        if let Some(engine) = self.get::<String>("engine")?.or(coverage.map(|_| "sampled".into())) {
            builder = builder.set_value("engine", &engine.into()).map_err(exception)?;
        }
        if let Some(coverage) = coverage {
            builder = builder.set("coverage", coverage);
        }
        let builder = self.with::<_, Vec<String>>(builder, "schemes", ScenarioBuilder::schemes)?;
        let builder = self.with::<_, String>(builder, "profile", ScenarioBuilder::profile)?;
        let builder = self.with::<_, PathBuf>(builder, "topology", ScenarioBuilder::topology)?;
        let builder = self.with::<_, PathBuf>(builder, "flows", ScenarioBuilder::flows)?;
        self.with::<_, PathBuf>(builder, "faults", ScenarioBuilder::faults)
    }

    pub fn options(&self) -> PyResult<Options> {
        let mut options = match self.parsed("seeds")? {
            Some(SeedCount::Auto) => Options::new().auto_seeds(),
            Some(SeedCount::Fixed(count)) => Options::new().seeds(count),
            None => Options::new(),
        };
        if let Some(processes) = self.parsed("processes")? {
            options = options.processes(processes);
        }
        if let Some(seconds) = self.get("checkpoint_every")? {
            let interval = Duration::try_from_secs_f64(seconds);
            let interval = interval.map_err(|why| wrong("checkpoint_every", why))?;
            options = options.checkpointing(Checkpointing::Every(interval));
        }
        let options = self.with(options, "seed", Options::seed)?;
        let options = self.with(options, "threads", Options::threads)?;
        let options = self.with::<_, PathBuf>(options, "out", Options::out)?;
        let options = self.with::<_, PathBuf>(options, "cluster", Options::cluster)?;
        let options = self.with::<_, PathBuf>(options, "node_program", Options::node_program)?;
        self.with(options, "resume", Options::resume)
    }

    /// A string is in the notation of `--vary`, a list has the values themselves, and anything else is one value.
    fn axes(&self) -> PyResult<Vec<Axis>> {
        let axis = |(key, given): (String, _)| match value_of(&key, &given)? {
            Value::String(text) => {
                Ok(Axis { values: text.parse().map_err(|why| wrong(&key, why))?, key })
            }
            Value::Array(values) => Axis::of_values(&key, &values).map_err(exception),
            value => Axis::of_values(&key, &[value]).map_err(exception),
        };
        self.entries("vary")?.into_iter().map(axis).collect()
    }

    pub fn sweep(&self) -> PyResult<Sweep> {
        let sweep = Sweep::new(self.builder()?).axes(self.axes()?).verdicts(true);
        let sweep = self.with(sweep, "skip_invalid", Sweep::skip_invalid)?;
        let sweep = self.with(sweep, "metrics_only", Sweep::metrics_only)?;
        self.with(sweep, "samples", Sweep::samples)
    }

    pub fn advising(&self) -> PyResult<Advising> {
        let (survive_link, usual_budget) = match self.get::<String>("survive")?.as_deref() {
            None => (false, Advising::BUDGET),
            Some("link") => (true, Advising::BUDGET_TO_SURVIVE),
            Some(_) => return Err(wrong("survive", "the only failure is \"link\"")),
        };
        Ok(Advising {
            budget: self.get("budget")?.unwrap_or(usual_budget),
            fresh_seeds: self.get("fresh_seeds")?,
            vary: self.axes()?,
            survive_link,
            pins: self.get("pin")?.unwrap_or_default(),
        })
    }
}
