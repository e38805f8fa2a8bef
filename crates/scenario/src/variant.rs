//! One variant of a comparison: a scheme with its parameters and settings, under a label.

use std::collections::BTreeSet;

use fabric_model::PathCache;
use fabric_model::ecn::EcnTable;
use fabric_model::ids::Priority;
use fabric_model::invalid::Invalid;
use fabric_model::schemes::AnyScheme;
use fabric_model::settings::{CollectiveSchedule, NcclSettings, Settings};
use fabric_model::topology::Topology;
use fabric_model::units::Duration;
use fabric_model::workload::Traffic;
use fabric_model::{Experiment, Fabric};

use crate::document::TomlNode;
use crate::error::Error;
use crate::file::ScenarioFile;
use crate::inputs::FileCache;
use crate::keys::{keys_of, read_part};
use crate::layers::LayerStack;
use crate::source::Location;
use crate::{plugins, profiles, warnings};

#[derive(Debug)]
pub(crate) struct Variant {
    pub label: String,
    pub scheme: AnyScheme,
    pub settings: Settings,
    /// What the user set, with this scheme's parameters directly under `scheme`.
    written: TomlNode,
    paths: PathCache,
}

impl Variant {
    /// The variants for `labels`. The tables of other labels are checked for mistakes too.
    pub fn read_all(
        labels: &[String],
        layers: &LayerStack,
        root: &TomlNode,
        cache: &FileCache,
    ) -> Result<Vec<Self>, Error> {
        if let Some(tables) = root.get("scheme") {
            // Each is merged with the whole scenario.
            const MAX_LABELS: usize = 1000;
            if tables.entries()?.len() > MAX_LABELS {
                let problem = format!("there are over {MAX_LABELS} labels");
                return Err(Error::new(problem, "use `sweep` instead").at(&tables.location));
            }
            for (label, table) in tables.entries()? {
                Self::read(label, &table.location, layers, root, cache)?;
            }
        }
        layers.unmatched.iter().try_for_each(|it| it.check(|label| base_of(label, root, cache)))?;
        let location = root.location_of("schemes");
        if labels.is_empty() {
            return Err(Error::new("no scheme is chosen", "list one or more").at(location));
        }
        let variant = |(position, label): (usize, &String)| {
            // Some file systems ignore case.
            if labels[..position].iter().any(|earlier| earlier.eq_ignore_ascii_case(label)) {
                let remedy = "list it once; to compare two settings, give one a label and a `base`";
                return Err(Error::new(format!("`{label}` is listed twice"), remedy).at(location));
            }
            let variant = Self::read(label, location, layers, root, cache)?;
            layers.check_varied(label, &variant.written)?;
            Ok(variant)
        };
        labels.iter().enumerate().map(variant).collect()
    }

    fn read(
        label: &str,
        location: &Location,
        layers: &LayerStack,
        root: &TomlNode,
        cache: &FileCache,
    ) -> Result<Self, Error> {
        check_label(label).map_err(|error| error.at(location))?;
        let base = base_of(label, root, cache).map_err(|error| error.at(location))?;
        let labels_in_order: &[&str] =
            if label == base.name() || matches!(base, AnyScheme::Plugin(_)) {
                &[label]
            } else {
                &[base.name(), label]
            };

        let mut parameters = TomlNode::table(location);
        for table in labels_in_order.iter().filter_map(|label| root.get(&format!("scheme.{label}")))
        {
            if let Some(set) = table.entries()?.get("set") {
                check_own_settings(set)?;
            }
            parameters.merge(&table.only(|key| key != "base" && key != "set"))?;
        }
        let scheme = base.with_parameters(&parameters)?;

        let mut written = layers.merged(labels_in_order)?.only(|key| key != "scheme");
        let settings = read_part(&written)?;
        written.merge(&parameters.under("scheme"))?;
        // Defaults that cannot work together have only the topology to blame.
        written.location = root.location_of("topology").clone();
        Ok(Self { label: label.to_owned(), scheme, settings, written, paths: PathCache::default() })
    }

    /// Returns whether the user has set `key`, directly or by naming a preset.
    pub fn is_given(&self, key: &str) -> bool {
        self.written.get(key).is_some_and(|value| !profiles::contains(&value.location))
    }

    /// Checks that it can run `traffic`, and returns its warnings. Its ECN settings are replaced by
    /// the thresholds in force, so that the resolved scenario shows those, unless each seed has its own.
    pub fn resolve(
        &mut self,
        topology: &Topology,
        traffic: Traffic,
        seed: u64,
        layers: &LayerStack,
    ) -> Result<Vec<String>, Error> {
        let experiment = self.experiment(topology, traffic, seed)?;
        layers.check_varied_qps(&self.written, &experiment)?;
        let Experiment { mut fabric, tags, .. } = experiment;
        let rates = Vec::from_iter(fabric.ecn.by_rate().iter().map(|it| it.rate));
        layers.check_varied_ecn(&self.written, &rates)?;
        layers.check_varied_links(&self.written, topology)?;
        layers.check_varied_switches(&self.written, &fabric)?;
        let mut found = Vec::new();
        if let Some((legacy, defaults)) = layers.legacy_ecn.as_ref().zip(fabric.needs.marking) {
            let defaults = Some(legacy.instead_of(defaults));
            let in_force = EcnTable::new(defaults, &self.settings.switch.ecn, topology);
            fabric.ecn = in_force.map_err(|invalid| self.written.locate_error(invalid))?;
            found.extend(warnings::legacy_ecn(&fabric, legacy));
        }
        found.extend(warnings::of(&fabric, &tags, &self.label, &self.written));
        if fabric.needs.marking.is_some() && !thresholds_follow_the_load(&fabric) {
            self.settings.switch.ecn = fabric.ecn.as_settings();
        }
        Ok(found)
    }

    pub fn experiment(
        &self,
        topology: &Topology,
        traffic: Traffic,
        seed: u64,
    ) -> Result<Experiment, Error> {
        let (settings, scheme) = (self.settings.clone(), self.scheme.clone());
        Experiment::with_cache(topology.clone(), settings, scheme, traffic, seed, &self.paths)
            .map_err(|invalid| self.written.locate_error(invalid))
    }

    /// Refuses packet trimming if it applies to none of the priorities that the load uses.
    pub fn check_trimming_can_act(
        &self,
        in_use: impl Iterator<Item = Priority>,
    ) -> Result<(), Error> {
        let Settings { switch, priorities, .. } = &self.settings;
        if !switch.trimming.enabled {
            return Ok(());
        }
        let in_use = BTreeSet::from_iter(in_use);
        if in_use.iter().any(|&priority| self.settings.trims(priority)) {
            return Ok(());
        }
        let is_all_lossless = in_use.iter().all(|&it| priorities.lossless.contains(it));
        Err(self.written.locate_error(match is_all_lossless {
            true => Invalid::new(
                &["switch.trimming.enabled", "priorities.lossless"],
                "switches trim only lossy priorities, and PFC protects all the data of this scenario",
                "set `priorities.lossless` to [], or give some of the traffic a lossy priority",
            ),
            false => Invalid::new(
                &["switch.trimming.priority", "switch.trimming.enabled"],
                "all the lossy data of this scenario has the priority of trimmed packets, and switches \
                 do not trim that priority",
                "set `switch.trimming.priority` to a priority that no data uses",
            ),
        }))
    }

    /// Gives NCCL's QPs its default timeout, unless the scenario has timers of its own for all QPs.
    pub fn give_jobs_nccls_timeout(&mut self) {
        let has_own_timers = ["nic.rto", "nic.give_up_after", "nic.waits_while_answered"]
            .into_iter()
            .any(|key| self.is_given(key));
        let nccl = &mut self.settings.nccl;
        if nccl.schedule == CollectiveSchedule::Nccl && !has_own_timers {
            nccl.rto.get_or_insert(NcclSettings::DEFAULT_RTO);
        }
    }

    /// Checks the `[nccl]` table, which is needed to plan the load before there is an experiment.
    pub fn check_nccl(&self) -> Result<(), Error> {
        self.settings.nccl.validate().map_err(|invalid| self.written.locate_error(invalid))
    }
}

/// A label names a folder, and is part of dotted keys.
fn check_label(label: &str) -> Result<(), Error> {
    let is_safe = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
    if label.starts_with(char::is_alphanumeric) && label.len() <= 64 && label.chars().all(is_safe) {
        return Ok(());
    }
    if label.ends_with(".c") {
        let remedy = "compile it with `examples/plugins/build`, and name the .wasm file";
        return Err(Error::not_a(label, "a compiled plug-in", remedy));
    }
    let remedy = "use up to 64 letters, digits, `-` and `_`, starting with a letter or digit";
    Err(Error::not_a(label, "a label that can name a folder", remedy))
}

/// Checks the keys of a variant's `set` table.
fn check_own_settings(set: &TomlNode) -> Result<(), Error> {
    if let Some(key) = keys_of::<ScenarioFile>().iter().find(|key| set.get(key).is_some()) {
        let problem =
            format!("a variant cannot change `{key}`, which all schemes of a scenario share");
        let remedy = "vary it with `sweep`, or compare two fabrics with `run a.toml b.toml`";
        return Err(Error::new(problem, remedy).at(set.location_of(key)));
    }
    set.allow_only(&keys_of::<Settings>())
}

/// The scheme that `label` stands for, with its default parameters.
fn base_of(label: &str, root: &TomlNode, cache: &FileCache) -> Result<AnyScheme, Error> {
    let mut known: Vec<_> = AnyScheme::all().iter().map(AnyScheme::name).collect();
    let key = format!("scheme.{label}.base");
    let Some(base) = root.read::<&str>(&key)? else {
        let tables = root.get("scheme").map(TomlNode::entries).transpose()?.into_iter().flatten();
        for (other, table) in tables {
            if table.get("base").is_some() && !known.contains(&other.as_str()) {
                known.push(other);
            }
        }
        return AnyScheme::named(label).ok_or_else(|| {
            let unknown = Error::unknown("scheme", label, &known);
            let remedy = format!("{}. A label of your own needs `{key}`", unknown.remedy());
            Error::new(unknown.to_string(), remedy)
        });
    };
    let location = root.location_of(&key);
    if base != label && known.contains(&label) {
        let problem = format!("`{label}` is a scheme, so it cannot be a label for `{base}`");
        return Err(Error::new(problem, "choose another label").at(location));
    }
    if plugins::is_path(base) {
        return plugins::load(base, location, cache);
    }
    AnyScheme::named(base).ok_or_else(|| Error::unknown("scheme", base, &known).at(location))
}

/// Returns whether the scheme's default ECN thresholds follow from the paths that the load can use.
/// Those depend on the flow files, and on where each seed places the load.
fn thresholds_follow_the_load(fabric: &Fabric) -> bool {
    let nic = &fabric.settings.nic;
    let at_no_delay = fabric.scheme.needs(Duration::ZERO).marking;
    nic.base_rtt_per_qp && nic.base_rtt.is_none() && fabric.needs.marking != at_no_delay
}
