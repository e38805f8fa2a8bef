//! The arguments of the Python functions, which `fabric_bench/_request.py` sends as JSON.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use fabric_bench::search::Advising;
use fabric_bench::{Checkpointing, Error, Options, Result, ScenarioBuilder, SeedCount, Sweep};
use pyo3::PyResult;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::failure::exception;

/// What every function takes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    path: Option<PathBuf>,
    toml: Option<String>,
    schemes: Vec<String>,
    /// As for `--set`.
    set: Vec<String>,
    profile: Option<String>,
    topology: Option<PathBuf>,
    flows: Option<PathBuf>,
    faults: Option<PathBuf>,
    seed: Option<u64>,
    seeds: Option<String>,
    threads: Option<usize>,
    out: Option<PathBuf>,
    cluster: Option<PathBuf>,
    processes: Option<String>,
    node_program: Option<PathBuf>,
    /// In seconds.
    checkpoint_every: Option<f64>,
    resume: Option<bool>,
}

/// What only `sweep` takes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SweepRequest {
    /// As for `--vary`.
    vary: Vec<String>,
    samples: Option<usize>,
    skip_invalid: bool,
    metrics_only: bool,
}

/// What only `advise` takes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdviceRequest {
    vary: Vec<String>,
    pin: Vec<String>,
    budget: Option<u64>,
    fresh_seeds: Option<u64>,
    survive: Option<Survive>,
}

/// The failure that advice must survive.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Survive {
    Link,
}

/// Reads arguments. Each is on a line of its own, which an error quotes.
pub fn parse<T: DeserializeOwned>(json: &str) -> PyResult<T> {
    serde_json::from_str(json).map_err(|error| {
        let line = json.lines().nth(error.line().saturating_sub(1)).unwrap_or_default();
        let (argument, problem) = (line.trim_matches([' ', ',']), error.to_string());
        let problem = problem.split(" at line ").next().unwrap_or_default();
        exception(Error::InvalidInput(format!("{argument} is wrong: {problem}")))
    })
}

/// Reads the value of the argument `name` as the command reads that of its flag.
fn value<T: FromStr<Err: std::fmt::Display>>(name: &str, text: &str) -> Result<T> {
    text.parse()
        .map_err(|why| Error::InvalidInput(format!("invalid value '{text}' for `{name}`: {why}")))
}

/// Calls a builder's `method` if its argument was `given`.
fn with<B, T: Clone>(builder: B, given: &Option<T>, method: fn(B, T) -> B) -> B {
    match given {
        Some(value) => method(builder, value.clone()),
        None => builder,
    }
}

impl Request {
    pub fn builder(&self) -> ScenarioBuilder {
        let from_toml = self.toml.as_ref().map(ScenarioBuilder::from_toml);
        let builder = from_toml.or(self.path.as_ref().map(ScenarioBuilder::from_path));
        let builder = builder.unwrap_or_default().schemes(&self.schemes).assignments(&self.set);
        let builder = with(builder, &self.profile, ScenarioBuilder::profile);
        let builder = with(builder, &self.topology, ScenarioBuilder::topology);
        let builder = with(builder, &self.flows, ScenarioBuilder::flows);
        with(builder, &self.faults, ScenarioBuilder::faults)
    }

    /// Adds what was asked for to the `options`.
    pub fn options(&self, mut options: Options) -> Result<Options> {
        if let Some(seeds) = &self.seeds {
            options = match value("seeds", seeds)? {
                SeedCount::Auto => options.auto_seeds(),
                SeedCount::Fixed(count) => options.seeds(count),
            };
        }
        if let Some(processes) = &self.processes {
            options = options.processes(value("processes", processes)?);
        }
        if let Some(seconds) = self.checkpoint_every {
            let interval = Duration::try_from_secs_f64(seconds).map_err(|why| {
                Error::InvalidInput(format!("`checkpoint_every` is wrong: {why}"))
            })?;
            options = options.checkpointing(Checkpointing::Every(interval));
        }
        let options = with(options, &self.seed, Options::seed);
        let options = with(options, &self.threads, Options::threads);
        let options = with(options, &self.out, Options::out);
        let options = with(options, &self.cluster, Options::cluster);
        let options = with(options, &self.node_program, Options::node_program);
        Ok(with(options, &self.resume, Options::resume))
    }
}

impl SweepRequest {
    pub fn sweep(&self, scenario: ScenarioBuilder) -> Result<Sweep> {
        let axes = self.vary.iter().map(|axis| value("vary", axis)).collect::<Result<Vec<_>>>()?;
        let sweep = Sweep::new(scenario).axes(axes).verdicts(true);
        let sweep = sweep.skip_invalid(self.skip_invalid).metrics_only(self.metrics_only);
        Ok(with(sweep, &self.samples, Sweep::samples))
    }
}

impl AdviceRequest {
    pub fn advising(&self) -> Result<Advising> {
        Ok(Advising {
            budget: self.budget.unwrap_or(Advising::BUDGET),
            fresh_seeds: self.fresh_seeds,
            vary: self.vary.iter().map(|axis| value("vary", axis)).collect::<Result<_>>()?,
            survive_link: matches!(self.survive, Some(Survive::Link)),
            pins: self.pin.clone(),
        })
    }
}
