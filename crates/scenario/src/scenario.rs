//! A scenario that has been read and checked, from which runs are built.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fabric_model::Experiment;
use fabric_model::fault::Fault;
use fabric_model::settings::{Engine, NicSettings, QpCount};
use fabric_model::topology::Topology;
use fabric_model::workload::Traffic;

use crate::advise::AdviseTable;
use crate::bill::{Bill, Prices};
use crate::document::TomlNode;
use crate::error::Error;
use crate::faults::check_storms;
use crate::file::ScenarioFile;
use crate::layers::LayerStack;
use crate::loader::{Loader, StaticInputs};
use crate::profiles::uet_htsim;
use crate::request::Request;
use crate::requirements::{Requirement, check_named_loads};
use crate::scale_down::{SCALE_COMMENT, scaled_down};
use crate::seed_count::SeedCount;
use crate::topology::reach;
use crate::variant::Variant;
use crate::{plugins, warnings};

/// A scenario that has been read and checked. It needs no file after that.
#[derive(Debug)]
pub struct Scenario {
    file: ScenarioFile,
    /// What the user wrote, for errors to point at.
    root: TomlNode,
    variants: Vec<Variant>,
    static_inputs: Arc<StaticInputs>,
    /// The faults that no seed changes.
    faults: Vec<Fault>,
    files: Vec<(String, Bytes)>,
    warnings: Vec<String>,
    /// The scale that its file gives, if that is from a live fabric's record.
    recorded_scale: Option<u32>,
    /// The scale at which it is built, if that is for a live fabric.
    live_scale: Option<u32>,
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
    /// Returns the kind of GPU that `[servers]` has, if there is such a table.
    pub fn gpu(&self) -> Option<crate::Gpu> {
        self.file.servers.as_ref().map(|it| it.gpu)
    }

    /// Reads every input, and checks it under every chosen scheme.
    pub fn load(request: &Request) -> Result<Self, Error> {
        Loader::default().load(request)
    }

    pub(crate) fn load_with(request: &Request, loader: &Loader) -> Result<Self, Error> {
        let mut layers = LayerStack::of(request, &loader.cache)?;
        if layers.has_node_names()
            && let Some(topology) = loader.topology_for_names(&layers.merged(&[])?)?
        {
            layers.resolve_node_names(&topology)?;
        }
        let root = layers.merged(&[])?;
        let mut file = ScenarioFile::read(&root, request)?;
        let mut variants = Variant::read_all(&file.schemes, &layers, &root, &loader.cache)?;

        let static_inputs = loader.static_inputs(&root, &mut file)?;
        let StaticInputs { topology, switch_latency, listed, .. } = &*static_inputs;
        let (mut inputs, mut warnings) =
            (static_inputs.inputs.clone(), static_inputs.warnings.clone());
        warnings.extend(warnings::implied_profile(&layers, &root));
        warnings.extend(file.servers.as_ref().and_then(|it| it.warning_of_pcie(topology, &root)));
        file.generators.import(&root, &mut inputs, &mut warnings)?;

        let faults = file.faults.import(&root, topology, &mut inputs, &mut warnings)?;
        check_storms(&faults, variants.iter().map(|it| &it.settings), &root)?;
        let mut tried = Vec::new();
        for variant in &mut variants {
            if let Some(latency) = switch_latency.filter(|_| !variant.is_given("switch.latency")) {
                variant.settings.switch.latency = latency;
            }
            let qps = variant.settings.nic.qps;
            if qps == QpCount::PerPair(1) && !variant.is_given("nic.qps") {
                variant.settings.nic.qps = qp_for_each_port(topology, &variant.settings.nic);
            }
            variant.give_jobs_nccls_timeout();
            variant.check_nccl()?;
            let settings = &variant.settings;
            // Of all settings, only NCCL's decide which hosts send to each other.
            // A stored scenario has to suit only the seed with which it ran.
            if !loader.cache.is_stored && !tried.contains(&settings.nccl) {
                tried.push(settings.nccl.clone());
                file.generators.check_on_trial_seeds(&root, &static_inputs, settings)?;
            }
            let generated = file.generators.generate(&root, &static_inputs, settings, file.seed)?;
            check_named_loads(&file.requirements.0, &root, &generated, listed)?;
            file.faults.check_jobs(&root, &generated.loads)?;
            // Clients that bring their own load may send on any priority.
            if !request.allows_no_load {
                variant
                    .check_trimming_can_act(generated.priorities().chain(listed.priorities()))?;
            }
            if file.profile.as_deref() == Some(uet_htsim::NAME) {
                let fabric = variant.experiment(topology, generated.clone(), file.seed)?.fabric;
                uet_htsim::scale_to_fabric(variant, &fabric);
            }
            for warning in variant.resolve(topology, generated, file.seed, &layers)? {
                if !warnings.contains(&warning) {
                    warnings.push(warning);
                }
            }
        }
        Ok(Self {
            file,
            root,
            variants,
            static_inputs,
            faults,
            files: inputs.into_files(),
            warnings,
            recorded_scale: layers.recorded_scale,
            live_scale: None,
        })
    }

    /// Makes it the scenario of a live fabric, whose rates and buffers are divided by `scale`.
    #[must_use]
    pub fn run_live_at(self, scale: u32) -> Self {
        Self { live_scale: Some(scale), ..self }
    }

    /// Makes it build the scaled hardware that was run, if it is from a live fabric's record.
    #[must_use]
    pub fn with_recorded_scale(self) -> Self {
        Self { live_scale: self.recorded_scale, ..self }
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

    /// On how many seeds to compare the schemes, unless the user says otherwise.
    pub fn seed_count(&self) -> SeedCount {
        self.file.seeds
    }

    /// What a scheme must achieve to pass.
    pub fn requirements(&self) -> &[Requirement] {
        &self.file.requirements.0
    }

    /// Whether a run ends as soon as it has certainly missed one of those.
    pub fn stops_at_miss(&self) -> bool {
        self.file.stop_at_miss
    }

    /// What a search for advice may and may not change.
    pub fn advise(&self) -> &AdviseTable {
        &self.file.advise
    }

    /// What its prices are counted in, if it says.
    pub fn currency(&self) -> Option<&String> {
        self.file.advise.currency.as_ref().or(self.file.prices.currency.as_ref())
    }

    /// Whether it has a `[prices]` table.
    pub fn has_prices(&self) -> bool {
        self.file.prices != Prices::default()
    }

    /// Counts the parts of the fabric with the switches of one of its labels, and prices them as the
    /// scenario `priced_by` does, which may be this one.
    pub fn bill(&self, label: &str, priced_by: &Self) -> Result<Bill, Error> {
        let switch = &self.variant(label)?.settings.switch;
        priced_by.file.prices.bill(&self.static_inputs.topology, switch, &priced_by.root)
    }

    /// What was odd about the inputs, but not wrong. Each starts with its file and line.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// What is odd about the placements of these `seeds`, beyond the [`Self::warnings`] about its own seed.
    pub fn warnings_of_seeds(&self, seeds: Range<u64>) -> Vec<String> {
        self.warnings_of_seeds_beyond(self, seeds)
    }

    /// As [`Self::warnings_of_seeds`], but beyond the warnings of the `original` from which this scenario was changed.
    pub fn warnings_of_seeds_beyond(&self, original: &Self, seeds: Range<u64>) -> Vec<String> {
        let topology = &self.static_inputs.topology;
        // Drawn loads get servers of their own, so the seed matters only if a domain has several.
        if !reach::domains_join_servers(topology) {
            return Vec::new();
        }
        let known = original.drawn_loads(original.file.seed);
        warnings::of_seeds(known, seeds, |seed| self.drawn_loads(seed), topology, &self.root)
    }

    /// The tags of the loads that stay in a scale-up domain on any of these `seeds`, and get a warning for that.
    pub fn loads_in_domains(&self, seeds: impl IntoIterator<Item = u64>) -> BTreeSet<String> {
        let topology = &self.static_inputs.topology;
        if topology.scale_up().is_none() {
            return BTreeSet::new();
        }
        let drawn = seeds.into_iter().filter_map(|seed| self.drawn_loads(seed));
        drawn.flat_map(|it| warnings::tags_inside_domains(topology, &it.loads, &it.tags)).collect()
    }

    /// The same for one run that has been built, which saves drawing its loads again.
    pub fn loads_in_domains_of(Experiment { fabric, tags, .. }: &Experiment) -> BTreeSet<String> {
        if fabric.topology.scale_up().is_none() {
            return BTreeSet::new();
        }
        warnings::tags_inside_domains(&fabric.topology, &fabric.loads, tags).into_iter().collect()
    }

    /// The engine that the runs of this `label` ask for.
    pub fn engine(&self, label: &str) -> Result<Engine, Error> {
        Ok(self.variant(label)?.settings.engine)
    }

    /// Whether the seed decides any of the faults.
    pub fn has_random_faults(&self) -> bool {
        self.file.faults.are_drawn()
    }

    fn drawn_loads(&self, seed: u64) -> Option<Traffic> {
        let settings = &self.variants.first()?.settings;
        self.file.generators.generate(&self.root, &self.static_inputs, settings, seed).ok()
    }

    /// The faults that the scenario lists, without those that a seed draws.
    pub fn listed_faults(&self) -> &[Fault] {
        &self.faults
    }

    /// One run. Its load depends on `seed`; `label` can change only how transfers are split.
    pub fn build(&self, label: &str, seed: u64) -> Result<Experiment, Error> {
        let variant = self.variant(label)?;
        let StaticInputs { topology, listed, .. } = &*self.static_inputs;
        let (generators, settings) = (&self.file.generators, &variant.settings);
        let generated = generators.generate(&self.root, &self.static_inputs, settings, seed)?;
        let traffic = Traffic { tags: generated.tags, loads: generated.loads, ..listed.clone() };
        let mut experiment = variant.experiment(topology, traffic, seed)?;
        let drawn = self.file.faults.draw(topology, seed);
        experiment.fabric.set_faults(self.faults.iter().copied().chain(drawn).collect());
        experiment.fabric.failures = self.file.faults.failures(topology, seed);
        match self.live_scale.filter(|&scale| scale > 1) {
            Some(scale) => scaled_down(experiment, scale),
            None => Ok(experiment),
        }
    }

    /// A scenario that builds the same run as [`Self::build`].
    ///
    /// # Panics
    /// If `label` is not one of [`Self::labels`].
    pub fn resolved(&self, label: &str, seed: u64) -> Resolved {
        let variant = self.variant(label).expect("the label is one of the scenario's");
        let files = self.files.iter().cloned().chain(plugins::file_of(&variant.scheme)).collect();
        let comment = self.live_scale.map(|scale| format!("{SCALE_COMMENT}{scale}.\n"));
        Resolved { toml: comment.unwrap_or_default() + &self.file.write(variant, seed), files }
    }

    fn variant(&self, label: &str) -> Result<&Variant, Error> {
        let variant = self.variants.iter().find(|variant| variant.label == label);
        variant.ok_or_else(|| Error::unknown("label", label, self.labels()))
    }
}

/// Returns the default of `nic.qps`. A QP that does not spray keeps to one port, so GPUs with several
/// ports need that many QPs to use them all.
fn qp_for_each_port(topology: &Topology, nic: &NicSettings) -> QpCount {
    let gpus = topology.hosts().filter(|&host| topology.server_of(host).is_some());
    let ports = gpus.map(|host| topology.nic_ports(host).count()).max();
    QpCount::PerPair(nic.visible_ports(ports.unwrap_or(1)).clamp(1, 256) as u16)
}
