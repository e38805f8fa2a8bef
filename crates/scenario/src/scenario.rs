//! A scenario that has been read and checked, from which runs are built.

use std::sync::Arc;

use bytes::Bytes;
use fabric_model::Experiment;
use fabric_model::fault::Fault;
use fabric_model::workload::Traffic;

use crate::column::Column;
use crate::document::Node;
use crate::error::Error;
use crate::file::ScenarioFile;
use crate::layers::Layers;
use crate::loader::{Ground, Loader};
use crate::request::Request;
use crate::requirements::{Requirement, check_named_loads};

/// A scenario that has been read and checked. It needs no file after that.
#[derive(Debug)]
pub struct Scenario {
    file: ScenarioFile,
    /// What the user wrote, for errors to point at.
    root: Node,
    columns: Vec<Column>,
    ground: Arc<Ground>,
    /// The faults that no seed changes.
    faults: Vec<Fault>,
    files: Vec<(String, Bytes)>,
    warnings: Vec<String>,
}

/// Everything needed to repeat one run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Resolved {
    /// The scenario with one scheme and seed, and every default spelt out.
    pub toml: String,
    /// The files that it refers to, by name. They belong in the same folder.
    pub files: Vec<(String, Bytes)>,
}

impl Scenario {
    /// Reads every input, and checks it under every chosen scheme.
    pub fn load(request: &Request) -> Result<Self, Error> {
        Loader::default().load(request)
    }

    pub(crate) fn load_with(request: &Request, loader: &Loader) -> Result<Self, Error> {
        let layers = Layers::of(request, &loader.cache)?;
        let root = layers.merged(&[])?;
        let mut file = ScenarioFile::read(&root, request)?;
        let mut columns = Column::read_all(&file.schemes, &layers, &root)?;

        let ground = loader.ground(&root, &mut file)?;
        let Ground { topology, listed, .. } = &*ground;
        let (mut inputs, mut warnings) = (ground.inputs.clone(), ground.warnings.clone());
        file.generators.import(&root, &mut inputs)?;

        let faults = file.faults.import(&root, topology, &mut inputs)?;
        for column in &mut columns {
            let nic = &column.settings.nic;
            let generated = file.generators.generate(&root, topology, listed, nic, file.seed)?;
            check_named_loads(&file.requirements.0, &root, &generated, listed)?;
            for warning in
                column.resolve(topology, generated, file.seed, layers.quoted_ecn.as_ref())?
            {
                if !warnings.contains(&warning) {
                    warnings.push(warning);
                }
            }
        }
        Ok(Self { file, root, columns, ground, faults, files: inputs.into_files(), warnings })
    }

    /// What reports call it.
    pub fn name(&self) -> &str {
        &self.file.name
    }

    /// The chosen schemes, in order. Each is safe as the name of a folder.
    pub fn labels(&self) -> &[String] {
        &self.file.schemes
    }

    /// The seed to use unless the user gives another.
    pub fn seed(&self) -> u64 {
        self.file.seed
    }

    /// What a scheme must achieve to pass.
    pub fn requirements(&self) -> &[Requirement] {
        &self.file.requirements.0
    }

    /// What was odd about the inputs, but not wrong. Each starts with its file and line.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// One run. Its load depends on `seed`; `label` can change only how transfers are split.
    pub fn build(&self, label: &str, seed: u64) -> Result<Experiment, Error> {
        let column = self.column(label)?;
        let Ground { topology, listed, .. } = &*self.ground;
        let (generators, nic) = (&self.file.generators, &column.settings.nic);
        let generated = generators.generate(&self.root, topology, listed, nic, seed)?;
        let traffic = Traffic { tags: generated.tags, loads: generated.loads, ..listed.clone() };
        let mut experiment = column.experiment(topology, traffic, seed)?;
        let drawn = self.file.faults.draw(topology, seed);
        experiment.fabric.faults = self.faults.iter().copied().chain(drawn).collect();
        Ok(experiment)
    }

    /// A scenario that builds the same run as [`Self::build`].
    ///
    /// # Panics
    /// If `label` is not one of [`Self::labels`].
    pub fn resolved(&self, label: &str, seed: u64) -> Resolved {
        let column = self.column(label).expect("the label is one of the scenario's");
        Resolved { toml: self.file.write(column, seed), files: self.files.clone() }
    }

    fn column(&self, label: &str) -> Result<&Column, Error> {
        let column = self.columns.iter().find(|column| column.label == label);
        column.ok_or_else(|| Error::unknown("label", label, self.labels()))
    }
}
