//! Loading many scenarios that are much alike, or one that is not trusted with the disk.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use fabric_model::settings::HostList;
use fabric_model::topology::Topology;
use fabric_model::units::Duration;
use fabric_model::workload::Traffic;

use crate::document::TomlNode;
use crate::error::Error;
use crate::file::ScenarioFile;
use crate::flows::{self, FlowFile, ImportedJob};
use crate::inputs::{FileCache, Inputs};
use crate::loads::LoadScale;
use crate::request::Request;
use crate::scenario::Scenario;
use crate::topology::{BuiltTopology, Servers, Storage, TopologySpec};

/// Loads scenarios. It reads each file once, and builds the topology and the flow files' messages
/// again only when their keys change.
#[derive(Debug, Default)]
pub struct Loader {
    pub(crate) cache: Arc<FileCache>,
    latest: Mutex<Option<Arc<StaticInputs>>>,
}

/// The costly part of a scenario, which no seed and no setting changes.
#[derive(Debug)]
pub(crate) struct StaticInputs {
    pub topology: Topology,
    /// The value for `switch.latency`, if the topology's file gives one.
    pub switch_latency: Option<Duration>,
    /// The messages of the flow files.
    pub listed: Traffic,
    /// The jobs of the flow files.
    pub jobs: Vec<ImportedJob>,
    /// The factor for all loads. The messages of the flow files have been scaled by it already.
    pub load_scale: LoadScale,
    /// The files that those come from.
    pub inputs: Inputs,
    pub warnings: Vec<String>,
    /// The keys that it was built from, with their locations, since paths are relative to those.
    written: String,
    /// Those keys as a resolved scenario has them.
    resolved: (TopologySpec, Option<Servers>, Option<Storage>, Vec<FlowFile>),
}

impl StaticInputs {
    /// Iterates over the lists of hosts that the `[[flows]]` tables give.
    pub fn host_lists(&self) -> impl Iterator<Item = &HostList> {
        self.resolved.3.iter().filter_map(|file| file.hosts.as_ref())
    }
}

impl Loader {
    /// A loader for untrusted scenarios. It knows these files, by exactly these names, and never
    /// opens one on the disk.
    pub fn sealed(files: impl IntoIterator<Item = (PathBuf, Bytes)>) -> Self {
        Self { cache: Arc::new(FileCache::sealed(files)), ..Self::default() }
    }

    /// A [sealed](Self::sealed) loader for a scenario that has been simulated with these files already,
    /// and that must therefore load as it did then.
    pub fn stored(files: impl IntoIterator<Item = (PathBuf, Bytes)>) -> Self {
        let mut cache = FileCache::sealed(files);
        cache.is_stored = true;
        Self { cache: Arc::new(cache), ..Self::default() }
    }

    /// A loader for the scenario in a run's `folder`, which may have come from anyone. Errors quote
    /// what they find, so it opens no file outside.
    pub fn within(folder: &Path) -> Self {
        Self { cache: Arc::new(FileCache::within(folder)), ..Self::default() }
    }

    /// Loads the `scenario` of a run's `folder` as it was run. That of a live fabric may be scaled, or lack a load.
    pub fn load_as_run(folder: &Path, scenario: &Path) -> Result<Scenario, Error> {
        let request = Request {
            scenario: Some(scenario.to_owned()),
            allows_no_load: true,
            ..Request::default()
        };
        Self::within(folder).load(&request).map(Scenario::with_recorded_scale)
    }

    /// Reads every input, and checks it under every chosen scheme.
    pub fn load(&self, request: &Request) -> Result<Scenario, Error> {
        Scenario::load_with(request, self)
    }

    /// Every file that has been read so far, with its contents.
    pub fn files(&self) -> Vec<(PathBuf, Bytes)> {
        self.cache.files()
    }

    /// Builds the topology of `root`, if it has one, only to look up the names of nodes. Its `links`
    /// are left out, because they may use names themselves.
    pub(crate) fn topology_for_names(&self, root: &TomlNode) -> Result<Option<Topology>, Error> {
        let Some(table) = root.get("topology") else { return Ok(None) };
        let mut spec = TopologySpec::read(&table.only(|key| key != "links"))?;
        let mut servers = Servers::read(root)?;
        let mut storage: Option<Storage> = root.read("storage")?.flatten();
        let hosts = (servers.as_mut(), storage.as_mut());
        let built = spec.build(hosts, root, &mut Inputs::on(&self.cache), &mut Vec::new())?;
        Ok(Some(built.topology))
    }

    /// Also gives the files that `file` names their names in a run folder.
    pub(crate) fn static_inputs(
        &self,
        root: &TomlNode,
        file: &mut ScenarioFile,
    ) -> Result<Arc<StaticInputs>, Error> {
        let latest = || self.latest.lock().expect("nothing panics while it is locked");
        let keys = ["topology", "servers", "storage", "flows", "profile", "load_scale"];
        let written = format!("{:?} {:?}", keys.map(|key| root.get(key)), file.servers);
        if let Some(static_inputs) =
            latest().clone().filter(|static_inputs| static_inputs.written == written)
        {
            (file.topology, file.servers, file.storage, file.flows) =
                static_inputs.resolved.clone();
            return Ok(static_inputs);
        }
        let (mut inputs, mut warnings) = (Inputs::on(&self.cache), Vec::new());
        let hosts = (file.servers.as_mut(), file.storage.as_mut());
        let BuiltTopology { topology, switch_latency } =
            file.topology.build(hosts, root, &mut inputs, &mut warnings)?;
        let files = file.flows.iter_mut().zip(root.items("flows"));
        let profile = file.profile.as_deref();
        let load_scale = file.load_scale;
        let (listed, jobs) =
            flows::import(files, profile, load_scale, &topology, &mut inputs, &mut warnings)?;
        let resolved =
            (file.topology.clone(), file.servers.clone(), file.storage.clone(), file.flows.clone());
        let static_inputs = StaticInputs {
            topology,
            switch_latency,
            listed,
            jobs,
            load_scale,
            inputs,
            warnings,
            written,
            resolved,
        };
        Ok(latest().insert(Arc::new(static_inputs)).clone())
    }
}
