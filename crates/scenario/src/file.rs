//! The scenario file as a whole: reading it from a tree, and writing it out in full.

use std::collections::BTreeMap;

use fabric_model::settings::Settings;
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::Value as Json;

use crate::advise::AdviseTable;
use crate::bill::Prices;
use crate::document::{TomlNode, UNSET};
use crate::error::Error;
use crate::faults::Faults;
use crate::flows::FlowFile;
use crate::keys::{keys_of, one, read_part};
use crate::loads::{Generators, LOAD_KEYS, LoadScale};
use crate::request::Request;
use crate::requirements::Requirements;
use crate::seed_count::SeedCount;
use crate::topology::{Servers, Storage, TopologySpec};
use crate::variant::Variant;

/// A fabric, its load, and the schemes to compare on it.
#[derive(Debug, Clone, Serialize, JsonSchema)]
pub(crate) struct ScenarioFile {
    /// What reports call it. By default, the file's name.
    #[schemars(default)]
    pub name: String,
    /// A set of settings and parameters to start from: "ideal", "hpcc-ns3", "uet-htsim" or "simai".
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profile: Option<String>,
    /// Files whose keys apply unless this file sets them, such as the one that `calibrate` writes. Paths are
    /// relative to this file, and a later file overrides an earlier one.
    #[serde(default, skip_serializing)]
    #[expect(dead_code, reason = "`layers` reads the key, and this field puts it in the schema")]
    pub include: Vec<String>,
    /// The congestion-control schemes to compare, or the labels of your own variants of them.
    #[schemars(default = "default_schemes")]
    pub schemes: Vec<String>,
    /// The source of all randomness.
    #[schemars(default = "one::<u64>")]
    pub seed: u64,
    /// On how many seeds `run` compares the schemes, unless `--seeds` is given. "auto" adds seeds
    /// until the verdict is settled. The key has no effect on a run, a sweep or a search.
    #[serde(default, skip_serializing)]
    pub seeds: SeedCount,
    /// Nodes and links.
    pub topology: TopologySpec,
    /// Groups the hosts into GPU servers and scale-up domains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub servers: Option<Servers>,
    /// Sets hosts aside for storage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage: Option<Storage>,
    #[serde(flatten)]
    pub generators: Generators,
    /// Files that list messages one by one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flows: Vec<FlowFile>,
    /// Multiplies the bytes of every load, those of flow files and whole jobs included, so 1.2 is 20%
    /// more load. Background traffic keeps its sizes and sends more often, up to its whole link.
    #[serde(default, skip_serializing_if = "LoadScale::is_one")]
    pub load_scale: LoadScale,
    #[serde(flatten)]
    pub faults: Faults,
    /// What a scheme must achieve to pass. They judge a run, and do not change it. To limit one load
    /// alone, put its tag before the metric, as in `storage.read_p99`.
    #[serde(default, skip_serializing_if = "Requirements::is_empty")]
    pub requirements: Requirements,
    /// Whether a run ends as soon as it has certainly missed a requirement. `advise` sets this for its
    /// first run of a candidate. A run that was stopped is incomplete, so no verdict ranks it.
    // Off by default, because a verdict needs whole runs. See journal/232-screening-candidates.md for what
    // it saves a search.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stop_at_miss: bool,
    /// What `fabric-bench advise` may and may not change. The table has no effect on a run.
    #[serde(default, skip_serializing)]
    pub advise: AdviseTable,
    /// Your price for one of each part, by which [designs](designs.md) are compared. A part that has none
    /// is left out of the cost. The table has no effect on a run.
    #[serde(default, skip_serializing)]
    pub prices: Prices,
}

/// A scenario with the tables that can differ between its variants.
#[derive(Serialize, JsonSchema)]
#[schemars(title = "Scenario", deny_unknown_fields)]
pub(crate) struct FullScenario<'a> {
    #[serde(flatten)]
    common: ScenarioFile,
    #[serde(flatten)]
    settings: &'a Settings,
    /// A table for each congestion-control scheme, or for each variant of one under your own label.
    /// It holds the parameters, a variant's `base` scheme, and a `set` table of settings that apply
    /// to that scheme or variant alone.
    #[schemars(default)]
    scheme: BTreeMap<&'a str, Json>,
}

fn default_schemes() -> Vec<String> {
    vec!["dcqcn".into(), "hpcc".into()]
}

impl ScenarioFile {
    /// Reads key by key, because serde forgets locations when it flattens.
    pub fn read(root: &TomlNode, request: &Request) -> Result<Self, Error> {
        root.allow_only(&keys_of::<FullScenario>())?;
        let missing = |problem: &str, remedy: &str| Error::new(problem, remedy).at(&root.location);
        let topology = root.get("topology").ok_or_else(|| {
            missing("there is no topology", "add a [topology] table, or give --topology FILE")
        })?;
        let requirements = root.get("requirements").map(Requirements::read).transpose()?;
        let file = Self {
            name: root.read("name")?.unwrap_or_else(|| request.default_name()),
            profile: root.read("profile")?.flatten(),
            include: Vec::new(),
            schemes: root.read("schemes")?.unwrap_or_else(default_schemes),
            seed: root.read("seed")?.unwrap_or_else(one),
            seeds: root.read("seeds")?.unwrap_or_default(),
            topology: TopologySpec::read(topology)?,
            servers: Servers::read(root)?,
            storage: root.read("storage")?.flatten(),
            generators: read_part(root)?,
            flows: root.read("flows")?.unwrap_or_default(),
            load_scale: LoadScale::read(root)?,
            faults: read_part(root)?,
            requirements: requirements.unwrap_or_default(),
            stop_at_miss: root.read("stop_at_miss")?.unwrap_or_default(),
            advise: AdviseTable::read(root)?,
            prices: Prices::read(root)?,
        };
        if !request.allows_no_load && LOAD_KEYS.iter().all(|key| root.items(key).is_empty()) {
            let tables = LOAD_KEYS.map(|key| format!("[[{key}]]")).join(", ");
            let remedy = format!("add one of {tables}, or give --flows FILE");
            return Err(missing("there is no load", &remedy));
        }
        Ok(file)
    }

    /// TOML for one variant and seed, with every default spelt out.
    pub fn write(&self, variant: &Variant, seed: u64) -> String {
        const PLAIN: &str = "a scenario is plain data";
        let mut scheme =
            variant.scheme.write_parameters(serde_json::value::Serializer).expect(PLAIN);
        scheme["base"] = crate::plugins::base_name(&variant.scheme).into();
        let whole = FullScenario {
            common: Self { schemes: vec![variant.label.clone()], seed, ..self.clone() },
            settings: &variant.settings,
            scheme: [(variant.label.as_str(), scheme)].into(),
        };
        let mut tree = serde_json::to_value(whole).expect(PLAIN);
        spell_out_unset(&mut tree);
        toml::to_string(&tree).expect(PLAIN)
    }
}

/// A key that was left out would take its default, which need not be "unset".
fn spell_out_unset(value: &mut Json) {
    match value {
        Json::Null => *value = UNSET.into(),
        Json::Array(items) => items.iter_mut().for_each(spell_out_unset),
        Json::Object(entries) => entries.values_mut().for_each(spell_out_unset),
        _ => {}
    }
}
