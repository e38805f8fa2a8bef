//! The file `origin`, which holds the scenario that a fabric was made from.

use std::fs;

use anyhow::{Context, Result};
use fabric_model::Experiment;
use fabric_scenario::{Loader, Request, Scenario};
use serde::{Deserialize, Serialize};

use crate::checksum;
use crate::folder::Folder;

/// The fabric's scenario, for its record and for other builds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    pub name: String,
    pub label: String,
    pub toml: String,
    pub files: Vec<(String, Vec<u8>)>,
    pub tags: Vec<String>,
}

impl Origin {
    pub fn read(folder: &Folder) -> Result<Self> {
        checksum::decode(&fs::read(folder.path("origin"))?).context("the file `origin` is damaged")
    }

    pub fn write(&self, folder: &Folder) -> Result<()> {
        folder.write("origin", &checksum::encode(self))
    }

    /// Returns an assignment for every setting that the fabric has, under this build's names. The loads, the
    /// faults and a plug-in are no settings.
    pub fn settings(&self, has_plugin: bool) -> Result<Vec<String>> {
        let scenario = self.scenario()?;
        let mut all: toml::Table = scenario.resolved(&self.label, scenario.seed()).toml.parse()?;
        all.retain(|key, value| value.is_table() && !(has_plugin && key == "scheme"));
        let (mut assignments, mut rest) = (Vec::new(), Vec::from_iter(all));
        while let Some((path, value)) = rest.pop() {
            match value {
                toml::Value::Table(table) => {
                    rest.extend(table.into_iter().map(|(key, it)| (format!("{path}.{key}"), it)));
                }
                toml::Value::Array(items) if items.iter().any(toml::Value::is_table) => {}
                value => assignments.push(format!("{path}={value}")),
            }
        }
        Ok(assignments)
    }

    fn scenario(&self) -> Result<Scenario> {
        const NAME: &str = "scenario.toml";
        let files = self.files.iter().map(|(name, bytes)| (name.into(), bytes.clone().into()));
        let loader = Loader::stored(files.chain([(NAME.into(), self.toml.clone().into())]));
        let request =
            Request { scenario: Some(NAME.into()), allows_no_load: true, ..Request::default() };
        Ok(loader.load(&request)?.with_recorded_scale())
    }

    pub(super) fn experiment(&self) -> Result<Experiment> {
        let scenario = self.scenario()?;
        let mut experiment = scenario.build(&self.label, scenario.seed())?;
        experiment.fabric.nics_can_restart = true;
        Ok(experiment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fabric_keeps_a_flow_file_that_a_new_scenario_may_not_have() {
        let scenario = "topology = { kind = 'star', hosts = 2 }\nflows = [{ file = 'ns3-rdma' }]";
        let origin = Origin {
            name: String::new(),
            label: "hpcc".into(),
            toml: format!("schemes = ['hpcc']\n{scenario}"),
            files: vec![("ns3-rdma".into(), b"1\n0 1 3 100000 2 10\n".to_vec())],
            tags: Vec::new(),
        };
        assert_eq!(origin.experiment().unwrap().flows.len(), 1);
    }
}
