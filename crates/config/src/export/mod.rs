//! Writes one scheme of a scenario as the configuration of switches, NICs and NCCL.
//!
//! The scenario is rounded first, and every file is made from the rounded one. `ports` works out what
//! each switch port needs, whatever the format. `coverage` accounts for every setting, so that one which
//! a format cannot express is reported, and `notes` words that account.

mod cabling;
mod coverage;
mod nccl;
mod nic;
mod notes;
mod nvue;
mod placement;
mod ports;
mod sonic;

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use fabric_model::Experiment;
use fabric_scenario::{Error, Gpu, Resolved, Scenario};

pub use coverage::{Account, Fate, Gap, Omission, accounts, omissions};

use crate::names::{self, PortNames, PortStyle};
use crate::rounding::{Overrides, Rounding, Roundings};

/// A kind of configuration.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// A patch to each SONiC switch's `config_db.json`.
    Sonic,
    /// NVUE commands for each switch that runs Cumulus Linux.
    Nvue,
    /// `mlxconfig` and `mlnx_qos` commands for NVIDIA's NICs.
    Mlxconfig,
    /// NCCL's environment variables.
    Nccl,
}

impl Format {
    /// Every format.
    pub const ALL: [Self; 4] = [Self::Sonic, Self::Nvue, Self::Mlxconfig, Self::Nccl];

    /// Returns the name that `--format` takes.
    pub fn name(self) -> &'static str {
        match self {
            Self::Sonic => "sonic",
            Self::Nvue => "nvue",
            Self::Mlxconfig => "mlxconfig",
            Self::Nccl => "nccl",
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Format {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let format = Self::ALL.into_iter().find(|format| format.name() == name);
        format.ok_or_else(|| format!("use one of {}", Self::ALL.map(Self::name).join(", ")))
    }
}

/// A file of an export.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct File {
    /// Where it belongs, below the export's folder.
    pub path: PathBuf,
    /// What it holds.
    pub contents: Vec<u8>,
}

impl File {
    fn new(path: impl Into<PathBuf>, contents: impl Into<Vec<u8>>) -> Self {
        Self { path: path.into(), contents: contents.into() }
    }

    fn of_lines(path: impl Into<PathBuf>, lines: &[String]) -> Self {
        Self::new(path, lines.join("\n") + "\n")
    }
}

/// One scheme of a scenario, rounded to what hardware accepts and ready to be written.
#[derive(Debug)]
pub struct Export {
    /// The scenario's name, without characters that could end a comment in a script.
    name: String,
    label: String,
    experiment: Experiment,
    resolved: Resolved,
    roundings: Vec<Rounding>,
    /// The kind of GPU in the servers, if that is known.
    gpu: Option<Gpu>,
    /// As [`names::gpus_per_nic`] returns.
    gpus_per_nic: u32,
    sonic_ports: PortNames,
    nvue_ports: PortNames,
}

impl Export {
    /// Rounds the scheme `label` of the scenario that `load` gives. It is called again with the overrides
    /// that round it, which it must apply after all others, and it should load only that scheme.
    pub fn new<S: AsRef<Scenario>, E: From<Error>>(
        label: &str,
        load: impl Fn(&Overrides) -> Result<S, E>,
    ) -> Result<Self, E> {
        let build = |scenario: &S| scenario.as_ref().build(label, scenario.as_ref().seed());
        let fabric = build(&load(&Overrides::new())?)?.fabric;
        // A scheme's default thresholds can depend on the path MTU, so that is rounded first.
        let mut all = Roundings::of_assumptions(&fabric);
        let choices = Roundings::of_choices(&build(&load(&all.overrides)?)?, label);
        all.extend(choices);
        // Named switches inherit from their tiers, which inherit from `[switch]`, so each is rounded after those.
        for are_named in [false, true] {
            if fabric.settings.switch.own_tables().any(|it| it.tier.is_none() == are_named) {
                let fabric = build(&load(&all.overrides)?)?.fabric;
                all.extend(Roundings::of_own_tables(&fabric, |it| it.tier.is_none() == are_named));
            }
        }

        let loaded = load(&all.overrides)?;
        let scenario = loaded.as_ref();
        let experiment = build(&loaded)?;
        let topology = &experiment.fabric.topology;
        Ok(Self {
            gpu: scenario.gpu().or(topology.scale_up().map(|it| Gpu::usual_of(it.architecture))),
            gpus_per_nic: names::gpus_per_nic(topology),
            sonic_ports: PortNames::of(topology, PortStyle::Sonic),
            nvue_ports: PortNames::of(topology, PortStyle::Cumulus),
            name: scenario.name().replace(char::is_control, " "),
            label: label.to_owned(),
            experiment,
            resolved: scenario.resolved(label, scenario.seed()),
            roundings: all.changes,
        })
    }

    /// Returns every value that was rounded.
    pub fn roundings(&self) -> &[Rounding] {
        &self.roundings
    }

    /// Returns what becomes of every setting.
    pub fn accounts(&self) -> Vec<Account> {
        coverage::accounts(&self.experiment, &self.label)
    }

    /// Returns the files of these `formats`, the lists of switches and cables, the rounded scenario and
    /// the notes. No file's contents depend on which formats are chosen, so several exports of one
    /// scenario can share a folder.
    pub fn files(&self, formats: &[Format]) -> Vec<File> {
        let mut files = Vec::from_iter(formats.iter().flat_map(|&format| self.files_of(format)));
        files.extend(cabling::files(self, formats));
        files.extend(placement::file(self));
        files.push(File::new("rounded.toml", self.resolved.toml.clone()));
        files
            .extend(self.resolved.files.iter().map(|(name, bytes)| File::new(name, bytes.clone())));
        files.push(File::new("notes.md", notes::page(self)));
        files
    }

    /// Returns the files that configure the devices of one `format`.
    pub fn files_of(&self, format: Format) -> Vec<File> {
        match format {
            Format::Sonic => sonic::files(self),
            Format::Nvue => nvue::files(self),
            Format::Mlxconfig => nic::files(self),
            Format::Nccl => nccl::files(self),
        }
    }

    /// Says, for a terminal, what was written to `dir` in these `formats`, what was rounded and what
    /// those formats cannot express.
    pub fn summary(&self, formats: &[Format], dir: &str) -> String {
        notes::summary(self, formats, dir)
    }

    /// Returns the comment that heads a script for `what`.
    fn heading(&self, what: &str) -> [String; 2] {
        [
            format!("# {what}, as simulated for {} in {}.", self.label, self.name),
            "# This has not been tried on real hardware. Read notes.md first.".to_owned(),
        ]
    }
}
