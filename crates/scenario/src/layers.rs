//! A request as a list of TOML layers, each of which overrides those before it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use fabric_model::settings::CollectiveSchedule;
use fabric_model::topology::{Tier, Topology};
use fabric_model::units::Rate;
use fabric_model::workload::{Load, LoadKind};
use fabric_model::{Experiment, Fabric};

use crate::document::{TomlNode, UNSET, Value};
use crate::ecn::{self, LegacyThresholds};
use crate::error::Error;
use crate::faults::FAULT_KEYS;
use crate::inputs::FileCache;
use crate::loads::LOAD_KEYS;
use crate::request::Request;
use crate::request::typed::Omission;
use crate::source::{Location, Source};
use crate::{aliases, earlier_versions, node_names, plugins, presets, profiles, topology};

const REPLACED_BY_TIERS: &str = "this value would not be simulated, because every tier has its own";

/// What errors call a scenario that was given as text.
const TEXT_NAME: &str = "<string>";

pub(crate) struct LayerStack {
    /// Lowest first. There is at least one.
    tables: Vec<TomlNode>,
    /// The locations of the assignments that nothing may override.
    varied: Vec<Location>,
    /// The keys that the request omits and that no layer had. They may be misspelt.
    pub unmatched: Vec<Omission>,
    /// Whether any of the layers is a profile.
    has_profile: bool,
    /// Set only for the resolved scenario of an earlier version.
    pub legacy_ecn: Option<LegacyThresholds>,
    /// Set if the scenario was put under the `ideal` profile because an earlier version resolved it.
    pub implied_profile: Option<Location>,
    /// Set only for the resolved scenario of a live fabric.
    pub recorded_scale: Option<u32>,
}

impl LayerStack {
    pub fn of(request: &Request, cache: &FileCache) -> Result<Self, Error> {
        let mut layers = Self {
            tables: Vec::new(),
            varied: Vec::new(),
            unmatched: Vec::new(),
            has_profile: false,
            legacy_ecn: None,
            implied_profile: None,
            recorded_scale: None,
        };
        let source = match (&request.text, &request.scenario) {
            (Some(text), _) => Some(Source::file(Path::new(TEXT_NAME), text.clone())),
            (None, Some(path)) => Some(cache.read(&cache.locate_scenario(path)?)?.1),
            (None, None) => None,
        };
        if let Some(source) = source {
            let mut file = TomlNode::parse(&source)?;
            layers.legacy_ecn = LegacyThresholds::take_from(&mut file)?;
            if !request.is_carried_over {
                layers.implied_profile = earlier_versions::add_implied_keys(&mut file)?;
            }
            layers.recorded_scale = crate::scale_down::recorded_scale(source.text());
            if earlier_versions::is_stored(&file) {
                aliases::resolve_stored(&mut file)?;
            }
            layers.tables = included_by(&file, cache)?;
            layers.tables.push(file);
        }
        if let Some(path) = &request.topology {
            let mut topology = file_table("--topology", path);
            topology.merge(&TomlNode::text(&topology.location, "file").under("kind"))?;
            layers.replace(&["topology"], topology.under("topology"));
        }
        if let Some(path) = &request.flows {
            let flows = file_table("--flows", path);
            let list =
                TomlNode { location: flows.location.clone(), value: Value::Array(vec![flows]) };
            layers.replace(&LOAD_KEYS, list.under("flows"));
        }
        if let Some(path) = &request.faults {
            let name = TomlNode::text(
                &Location::flag("--faults", path.display()),
                &path.to_string_lossy(),
            );
            layers.replace(&FAULT_KEYS, name.under("fault_file"));
        }
        let files = layers.tables.len();
        layers.add_assignments(request)?;
        if layers.tables.is_empty() {
            let remedy = "name a scenario file, or give --topology and --flows";
            return Err(Error::new("there is nothing to run", remedy));
        }
        layers.add_schemes(request, files)?;
        if let Some(name) = &request.profile {
            layers
                .tables
                .push(TomlNode::text(&Location::flag("--profile", name), name).under("profile"));
        }
        for mut profile in profiles::layers(&layers.merged(&[])?)?.into_iter().rev() {
            // What is missing from the whole is blamed on the lowest layer, which is the user's.
            profile.location = layers.tables[0].location.clone();
            layers.tables.insert(0, profile);
            layers.has_profile = true;
        }
        for assignment in &request.defaults {
            let location = layers.tables[0].location.clone();
            layers
                .tables
                .insert(0, TomlNode { location, ..assignment_layer(assignment, request)? });
        }
        aliases::resolve(&mut layers.tables)?;
        Ok(layers)
    }

    /// Adds a layer for each of the request's `sets`, and takes out the keys that it omits.
    fn add_assignments(&mut self, request: &Request) -> Result<(), Error> {
        let files = self.tables.len();
        for assignment in &request.sets {
            let layer = assignment_layer(assignment, request)?;
            refuse_include(&layer)?;
            self.varied.extend(request.varied.contains(assignment).then(|| layer.location.clone()));
            self.tables.push(layer);
        }
        let (files, sets) = self.tables.split_at_mut(files);
        for omission in &request.omissions {
            let sets = sets.iter_mut().zip(&request.sets);
            let earlier = sets.filter(|(_, set)| {
                omission.earlier_sets.contains(set) && !request.varied.contains(set)
            });
            let earlier = earlier.map(|it| it.0).take(omission.earlier_sets.len());
            if !omission.apply(files.iter_mut().chain(earlier))? {
                self.unmatched.push(omission.clone());
            }
        }
        Ok(())
    }

    /// Adds the request's schemes, and gives a label to each plug-in that any layer lists. A path that the request lists
    /// is its label's `base` over those of the first so many `files`, but an assignment to that key wins.
    fn add_schemes(&mut self, request: &Request, files: usize) -> Result<(), Error> {
        self.tables.iter_mut().try_for_each(plugins::label_paths)?;
        for listed in [&request.schemes, &request.plugins] {
            if listed.iter().any(|name| plugins::is_path(name)) {
                self.tables.insert(files, schemes_layer(listed)?.only(|key| key != "schemes"));
            }
        }
        if !request.schemes.is_empty() {
            self.tables.push(schemes_layer(&request.schemes)?.only(|key| key == "schemes"));
        }
        Ok(())
    }

    /// Returns whether any layer names a node.
    pub fn has_node_names(&self) -> bool {
        self.tables.iter().any(node_names::are_used_in)
    }

    /// Replaces the names of nodes by their ids in `topology`.
    pub fn resolve_node_names(&mut self, topology: &Topology) -> Result<(), Error> {
        self.tables.iter_mut().for_each(|layer| node_names::resolve(layer, topology));
        node_names::check_resolved(&mut self.merged(&[])?, topology)
    }

    /// Adds `layer` in the place of all that earlier layers say under `keys`.
    fn replace(&mut self, keys: &[&str], layer: TomlNode) {
        for lower in &mut self.tables {
            *lower = lower.only(|key| !keys.contains(&key));
        }
        self.tables.push(layer);
    }

    /// All layers as one. Each is followed by its own `set` tables for these `labels`, in order.
    /// The switch preset that wins goes just under the table that names it.
    pub fn merged(&self, labels: &[&str]) -> Result<TomlNode, Error> {
        let mut tables = Vec::new();
        for layer in &self.tables {
            tables.push(layer);
            tables.extend(labels.iter().filter_map(|it| layer.get(&format!("scheme.{it}.set"))));
        }
        let mut namings = BTreeMap::new();
        for (position, table) in tables.iter().enumerate() {
            let names_preset =
                |of_switch: &String| table.get(&format!("{of_switch}.preset")).is_some();
            namings.extend(presets::tables_in(table).filter(names_preset).map(|it| (it, position)));
        }
        // How headroom is shared is the operator's choice, so a preset supplies that only if no layer does.
        let has_headroom_rule = |of_switch: &str| {
            let keys = ["switch", of_switch].map(|it| format!("{it}.shared_headroom"));
            tables.iter().any(|table| keys.iter().any(|key| table.get(key).is_some()))
        };
        let mut merged = TomlNode::table(&self.tables[0].location);
        for (position, table) in tables.iter().enumerate() {
            for (of_switch, naming) in &namings {
                if *naming == position
                    && let Some(mut preset) =
                        presets::supplied_to(of_switch, table, self.has_profile)?
                {
                    if let Some(keys) =
                        preset.get_mut(of_switch).filter(|_| has_headroom_rule(of_switch))
                    {
                        *keys = keys.only(|key| key != "shared_headroom");
                    }
                    merged.merge(&preset)?;
                }
            }
            ecn::clear_overridden(&mut merged, table);
            topology::clear_overridden(&mut merged, table);
            merged.merge(table)?;
        }
        Ok(merged)
    }

    /// Refuses a varied assignment of which some part is missing from `in_force`, which is all that the
    /// variant with this `label` runs with.
    pub fn check_varied(&self, label: &str, in_force: &TomlNode) -> Result<(), Error> {
        for location in &self.varied {
            let given_in = |layer: &TomlNode| {
                let own =
                    layer.get(&format!("scheme.{label}")).map(|it| it.only(|key| key != "base"));
                let parts = own.into_iter().chain([layer.only(|key| key != "scheme")]);
                parts.map(|part| count_values(&part, location)).sum::<usize>()
            };
            let layers = self.tables.iter().filter(|it| it.location.has_source_of(location));
            if count_values(in_force, location) < layers.map(given_in).sum() {
                let problem =
                    "this value would not be simulated, because another key or flag replaces it";
                return Err(Error::new(problem, "leave out one of the two").at(location));
            }
        }
        Ok(())
    }

    /// Refuses a varied property of all links if each tier of the `topology` has its own.
    pub fn check_varied_links(
        &self,
        in_force: &TomlNode,
        topology: &Topology,
    ) -> Result<(), Error> {
        let is_built = |tier| topology.nodes().any(|node| topology.tier(node) == tier);
        let tiers =
            [(Tier::Leaf, "host_leaf"), (Tier::Spine, "leaf_spine"), (Tier::Core, "spine_core")];
        let is_set = |key: String| {
            let value = in_force.get(&format!("topology.{key}")).map(|it| &it.value);
            value.is_some_and(|it| !matches!(it, Value::String(text) if text == UNSET))
        };
        let timing = &["delay", "length"][..];
        for (key, replacing) in
            [("rate", &["rate"][..]), ("loss", &["loss"]), ("delay", timing), ("length", timing)]
        {
            let Some(value) = in_force.get(&format!("topology.{key}")) else { continue };
            let has_its_own = |table| replacing.iter().any(|key| is_set(format!("{table}.{key}")));
            if self.varied.iter().any(|it| it.has_source_of(&value.location))
                && has_its_own("host_leaf")
                && tiers.iter().all(|&(tier, table)| has_its_own(table) || !is_built(tier))
            {
                let remedy = format!("vary that of a tier, such as `topology.host_leaf.{key}`");
                return Err(Error::new(REPLACED_BY_TIERS, remedy).at(&value.location));
            }
        }
        Ok(())
    }

    /// Refuses a varied setting of switches that is in force on no switch of the `fabric`.
    pub fn check_varied_switches(&self, in_force: &TomlNode, fabric: &Fabric) -> Result<(), Error> {
        if self.varied.is_empty() {
            return Ok(());
        }
        // For each kind of switch, the tables that it takes its settings from. The first that has a key wins.
        let switches = fabric.topology.nodes().filter(|&it| !fabric.topology.is_host(it));
        let chains = BTreeSet::from_iter(switches.map(|switch| {
            let own = fabric.tables_of(switch).map(|it| match it.tier {
                Some(_) => vec![it.name],
                None => vec!["named", it.name],
            });
            Vec::from_iter(own.chain([Vec::new()]))
        }));
        let node = |table: &[&str], group: Option<&str>| {
            let mut names = table.iter().copied().chain(group);
            names.try_fold(in_force.get("switch")?, |node, name| match &node.value {
                Value::Table(entries) => entries.get(name),
                _ => None,
            })
        };
        let tables = BTreeSet::from_iter(chains.iter().flatten());
        for (table, group) in tables.into_iter().flat_map(|it| [(it, None), (it, Some("ecn"))]) {
            let Some(own) = node(table, group) else { continue };
            for (key, value) in own.entries()? {
                let is_set = |table: &[&str], key: &str| {
                    node(table, group).and_then(|it| it.get(key)).is_some_and(|it| {
                        match &it.value {
                            Value::String(text) => text != UNSET,
                            other => !matches!(other, Value::Table(_)),
                        }
                    })
                };
                // Each of these two says when a switch pauses, and within one table `xoff` wins.
                let thresholds = ["alpha", "xoff"];
                let replaces = |earlier: &Vec<&str>| match thresholds.contains(&key.as_str()) {
                    true => thresholds.iter().any(|key| is_set(earlier, key)),
                    false => is_set(earlier, key),
                };
                let decides = |chain: &Vec<Vec<&str>>| {
                    chain.contains(table)
                        && !chain.iter().take_while(|it| *it != table).any(replaces)
                };
                if !self.varied.iter().any(|it| it.has_source_of(&value.location)) {
                    continue;
                }
                if key == "alpha" && is_set(table, "xoff") {
                    let problem = "this value would not be simulated, because `xoff` replaces it";
                    return Err(Error::new(problem, "set `xoff` to none").at(&value.location));
                }
                if !chains.iter().any(decides) {
                    let prefix = group.map(|it| format!("{it}.")).unwrap_or_default();
                    let (problem, remedy) = match fabric.settings.switch.named.is_empty() {
                        false => (
                            "this value would not be simulated, because each of those switches has its own",
                            format!(
                                "vary that of a tier or of `[switch.named]`, such as `switch.named.NAME.{prefix}{key}`"
                            ),
                        ),
                        true => (
                            REPLACED_BY_TIERS,
                            format!("vary that of a tier, such as `switch.leaf.{prefix}{key}`"),
                        ),
                    };
                    return Err(Error::new(problem, remedy).at(&value.location));
                }
            }
        }
        Ok(())
    }

    /// Refuses a varied `nic.qps` if all the traffic of a `run` is NCCL's, and that has a number of its own.
    pub fn check_varied_qps(&self, in_force: &TomlNode, run: &Experiment) -> Result<(), Error> {
        let Some(value) = in_force.get("nic.qps") else { return Ok(()) };
        let nccl = &run.fabric.settings.nccl;
        let is_of_nccl = |load: &Load| match &load.kind {
            LoadKind::Collective(_) => true,
            LoadKind::Job(job) => job.writes().next().is_none(),
            _ => false,
        };
        let own = in_force
            .get("nccl.ib_qps_per_connection")
            .filter(|_| nccl.ib_qps_per_connection.is_some());
        let is_varied =
            |node: &TomlNode| self.varied.iter().any(|it| it.has_source_of(&node.location));
        if is_varied(value)
            && own.is_some_and(|it| !is_varied(it))
            && nccl.schedule == CollectiveSchedule::Nccl
            && run.flows.is_empty()
            && run.fabric.loads.iter().all(is_of_nccl)
        {
            let problem = "this value would not be simulated, because `nccl.ib_qps_per_connection` replaces it";
            return Err(Error::new(problem, "vary that key, or set it to none").at(&value.location));
        }
        Ok(())
    }

    /// Refuses a varied ECN threshold for all speeds if each of the `rates` of the switches' ports has its own.
    pub fn check_varied_ecn(&self, in_force: &TomlNode, rates: &[Rate]) -> Result<(), Error> {
        let Some(tables) = in_force.get("switch.ecn.by_rate") else { return Ok(()) };
        let tables = tables.entries()?;
        for key in ["kmin", "kmax", "pmax"] {
            let Some(value) = in_force.get(&format!("switch.ecn.{key}")) else { continue };
            let has_its_own = |rate: &Rate| {
                tables
                    .iter()
                    .any(|(name, it)| name.parse().ok() == Some(*rate) && it.get(key).is_some())
            };
            let is_varied = self.varied.iter().any(|it| it.has_source_of(&value.location));
            if is_varied && !rates.is_empty() && rates.iter().all(has_its_own) {
                let problem = "this value would not be simulated, because `by_rate` replaces it at every speed";
                return Err(Error::new(problem, "leave out one of the two").at(&value.location));
            }
        }
        Ok(())
    }
}

/// Returns how many of the values in `node` were written in the same flag as `location`.
fn count_values(node: &TomlNode, location: &Location) -> usize {
    match &node.value {
        Value::Table(entries) => entries.values().map(|it| count_values(it, location)).sum(),
        Value::Array(items) if !items.is_empty() => {
            items.iter().map(|it| count_values(it, location)).sum()
        }
        _ => node.location.has_source_of(location).into(),
    }
}

fn schemes_layer(schemes: &[String]) -> Result<TomlNode, Error> {
    let location = Location::flag("--scheme", schemes.join(","));
    let labels = schemes.iter().map(|label| TomlNode::text(&location, label)).collect();
    let mut layer = TomlNode::new(&location, Value::Array(labels)).under("schemes");
    plugins::label_paths(&mut layer)?;
    Ok(layer)
}

/// A table whose `file` is the `path` given to `flag`.
fn file_table(flag: &str, path: &Path) -> TomlNode {
    TomlNode::text(&Location::flag(flag, path.display()), &path.to_string_lossy()).under("file")
}

fn assignment_layer(assignment: &str, request: &Request) -> Result<TomlNode, Error> {
    const MAX_DEPTH: usize = 16;
    let folder = assignment.split_once('=').and_then(|(key, _)| request.folders.get(key));
    let location = Location::flag_in(folder.map_or(Path::new(""), |it| it), "--set", assignment);
    let is_key = |key: &str| key.split('.').count() <= MAX_DEPTH && !key.trim().is_empty();
    let Some((key, value)) = assignment.split_once('=').filter(|(key, _)| is_key(key)) else {
        let remedy = "write KEY=VALUE, as in --set switch.buffer=16MB";
        return Err(Error::new("this is not an assignment", remedy).at(&location));
    };
    let value = TomlNode::parse_value(value.trim(), &location)?;
    Ok(key.rsplit('.').map(str::trim).fold(value, TomlNode::under))
}

/// Returns a layer for each file in the `include` of a scenario `file`.
fn included_by(file: &TomlNode, cache: &FileCache) -> Result<Vec<TomlNode>, Error> {
    const MAX_INCLUDED: usize = 64;
    let (names, location) = (file.read::<Vec<String>>("include")?, file.location_of("include"));
    if names.as_ref().is_some_and(|it| it.len() > MAX_INCLUDED) {
        return Err(
            Error::new(format!("over {MAX_INCLUDED} files are included"), "join some").at(location)
        );
    }
    let layer = |name: String| {
        let (_, source) =
            cache.read(&location.locate(Path::new(&name))).map_err(|it| it.at(location))?;
        let mut layer = TomlNode::parse(&source)?;
        refuse_include(&layer)?;
        // The place of the merged table tells whether the scenario itself asks for servers.
        if let Some((included, own)) = layer.get_mut("servers").zip(file.get("servers")) {
            included.location = own.location.clone();
        }
        // What is missing from the whole is blamed on the lowest layer, which should be the scenario.
        Ok(TomlNode { location: file.location.clone(), ..layer })
    };
    names.into_iter().flatten().map(layer).collect()
}

fn refuse_include(layer: &TomlNode) -> Result<(), Error> {
    let Some(key) = layer.get("include") else { return Ok(()) };
    Err(Error::new("only the scenario file can include others", "list them all there")
        .at(&key.location))
}
