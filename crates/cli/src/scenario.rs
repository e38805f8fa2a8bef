//! What to simulate.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use fabric_scenario::{Loader, Request, Shipped};
use fabric_study::Planner;

use crate::{Error, Requirement, Result};

/// A fabric, its load and the schemes to compare on it, read and checked.
///
/// `docs/scenarios.md` describes the TOML. A scenario holds the contents of every file that it
/// names, so later changes to those files do not affect it. Clones share that memory.
///
/// ```
/// use fabric_bench::Scenario;
/// let shipped = Scenario::load("kestrel")?;
/// let smaller = shipped.to_builder().set("switch.buffer", "16MB").schemes(["hpcc"]).load()?;
/// assert_eq!(smaller.schemes(), ["hpcc"]);
/// # Ok::<(), fabric_bench::Error>(())
/// ```
#[derive(Clone)]
pub struct Scenario {
    pub(crate) loaded: Arc<fabric_scenario::Scenario>,
    source: ScenarioBuilder,
}

/// A scenario's source and the changes to it, before anything is read or checked.
///
/// A builder and its clones read each file once between them. They also share the topology and the
/// parsed flow files, for as long as the keys of those stay the same.
#[derive(Clone, Default)]
#[must_use]
pub struct ScenarioBuilder {
    request: Request,
    loader: Arc<Loader>,
}

impl Scenario {
    /// Reads the scenario file at `path`. If there is no such file, `path` may be the name of a
    /// shipped scenario. To read TOML from a string, use [`str::parse`].
    pub fn load(path: impl Into<PathBuf>) -> Result<Self> {
        ScenarioBuilder::from_path(path).load()
    }

    /// The names of the scenarios that come with the library, in alphabetical order.
    pub fn shipped_names() -> Vec<&'static str> {
        Shipped::all().into_iter().map(|shipped| shipped.name).collect()
    }

    /// A builder for variations of this scenario, which reads none of its files again.
    pub fn to_builder(&self) -> ScenarioBuilder {
        self.source.clone()
    }

    /// This scenario with other schemes; see [`ScenarioBuilder::schemes`].
    pub fn with_schemes(&self, schemes: impl IntoIterator<Item: Into<String>>) -> Result<Self> {
        self.to_builder().schemes(schemes).load()
    }

    /// Whether its schemes were asked for in place of its own list.
    pub(crate) fn has_chosen_schemes(&self) -> bool {
        !self.source.request.schemes.is_empty()
    }

    /// What reports call the scenario.
    pub fn name(&self) -> &str {
        self.loaded.name()
    }

    /// The labels of the schemes to compare, in order.
    pub fn schemes(&self) -> &[String] {
        self.loaded.labels()
    }

    /// What a scheme must achieve to pass.
    pub fn requirements(&self) -> &[Requirement] {
        self.loaded.requirements()
    }

    /// What is odd about the inputs, but not wrong. The command prints these before it runs.
    pub fn warnings(&self) -> &[String] {
        self.loaded.warnings()
    }

    /// The paths of the files that were read for this scenario, or for a variation of it.
    pub fn input_files(&self) -> Vec<PathBuf> {
        self.source.input_files()
    }
}

impl FromStr for Scenario {
    type Err = Error;

    /// Reads a scenario's TOML; see [`ScenarioBuilder::from_toml`].
    fn from_str(toml: &str) -> Result<Self> {
        ScenarioBuilder::from_toml(toml).load()
    }
}

/// The command's `describe` builds the model's fabric from this.
#[doc(hidden)]
impl AsRef<fabric_scenario::Scenario> for Scenario {
    fn as_ref(&self) -> &fabric_scenario::Scenario {
        &self.loaded
    }
}

impl std::fmt::Debug for Scenario {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = f.debug_struct("Scenario");
        fields.field("name", &self.name()).field("schemes", &self.schemes()).finish_non_exhaustive()
    }
}

impl ScenarioBuilder {
    /// Starts from nothing. It needs a topology and a load, from files or from [`Self::set`].
    pub fn new() -> Self {
        Self::default()
    }

    /// Starts from the scenario file at `path`, or else from the shipped scenario of that name.
    pub fn from_path(path: impl Into<PathBuf>) -> Self {
        let mut builder = Self::new();
        builder.request.scenario = Some(path.into());
        builder
    }

    /// Starts from a scenario's TOML. The paths in it are relative to the working directory.
    pub fn from_toml(toml: impl Into<String>) -> Self {
        let mut builder = Self::new();
        builder.request.text = Some(toml.into());
        builder
    }

    /// Starts from a `table` with the keys of a scenario file, whose values are as for [`Self::set_value`].
    pub fn from_value(table: &serde_json::Value) -> Result<Self> {
        let mut builder = Self::new();
        builder.request.start_from(table)?;
        Ok(builder)
    }

    /// Compares these schemes, or labels of the scenario's, in place of its own list. An empty list
    /// means the scenario's own. A name that ends in `.wasm` is the path of a plug-in.
    pub fn schemes(mut self, schemes: impl IntoIterator<Item: Into<String>>) -> Self {
        self.request.choose_schemes(schemes.into_iter().map(Into::into).collect());
        self
    }

    /// Starts from a named set of settings, such as `hpcc-ns3`, in place of the scenario's own.
    pub fn profile(mut self, name: impl Into<String>) -> Self {
        self.request.profile = Some(name.into());
        self
    }

    /// Changes one setting, as in `set("switch.buffer", "16MB")`. The value is written as it is for
    /// `--set`: as TOML, in which a string needs no quotes. A later change wins.
    pub fn set(self, key: &str, value: impl std::fmt::Display) -> Self {
        self.assignments([format!("{key}={value}")])
    }

    /// Changes one setting to a typed `value`, so a string stays a string whatever it holds. Null unsets
    /// an optional key, lifts a requirement, and gives any other key its default.
    pub fn set_value(mut self, key: &str, value: &serde_json::Value) -> Result<Self> {
        self.request.set_value(key, value)?;
        Ok(self)
    }

    /// Takes the paths that are set or varied under these `keys` from `folder`, as the command does for a
    /// sweep's plan.
    #[doc(hidden)]
    pub fn paths_from(mut self, folder: &Path, keys: Vec<String>) -> Self {
        self.request.folders.extend(keys.into_iter().map(|key| (key, folder.to_owned())));
        self
    }

    /// Changes settings, each of which is written as `key=value`.
    pub fn assignments(mut self, assignments: impl IntoIterator<Item: Into<String>>) -> Self {
        self.request.sets.extend(assignments.into_iter().map(Into::into));
        self
    }

    /// Takes the topology from a file (HPCC or htsim), in place of the scenario's.
    pub fn topology(mut self, path: impl Into<PathBuf>) -> Self {
        self.request.topology = Some(path.into());
        self
    }

    /// Takes the load from a flow file (CSV, HPCC, htsim, GOAL, SimAI or Chakra), in place of all the scenario's.
    pub fn flows(mut self, path: impl Into<PathBuf>) -> Self {
        self.request.flows = Some(path.into());
        self
    }

    /// Takes the faults from a CSV file, in place of all the scenario's.
    pub fn faults(mut self, path: impl Into<PathBuf>) -> Self {
        self.request.faults = Some(path.into());
        self
    }

    /// Reads every input, and checks it under every scheme.
    pub fn load(self) -> Result<Scenario> {
        let loaded = Arc::new(self.loader.load(&self.request)?);
        Ok(Scenario { loaded, source: self })
    }

    /// The paths of the files that this builder and its clones have read so far.
    pub(crate) fn input_files(&self) -> Vec<PathBuf> {
        self.loader.files().into_iter().map(|(path, _)| path).collect()
    }

    /// Returns `options` for the runs of this scenario.
    pub(crate) fn with_settings_in(&self, options: &crate::Options) -> crate::Options {
        let Request { sets, varied, .. } = &self.request;
        let sets =
            Vec::from_iter(sets.iter().filter(|it| !varied.contains(it)).map(String::as_str));
        let mut options = options.clone();
        options.settings = sets.join(" ");
        options
    }

    pub(crate) fn planner(&self) -> Planner {
        Planner::new(self.request.clone(), self.loader.clone())
    }
}

impl From<&Scenario> for ScenarioBuilder {
    fn from(scenario: &Scenario) -> Self {
        scenario.to_builder()
    }
}

impl std::fmt::Debug for ScenarioBuilder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("ScenarioBuilder").field(&self.request).finish()
    }
}
