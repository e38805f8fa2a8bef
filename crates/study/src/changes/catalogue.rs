//! All that a search may change for one scheme.

use fabric_scenario::{Chip, Scenario};
use rayon::prelude::*;

use super::baseline::Baseline;
use super::change::Remedy;
use super::key_path::KeyPath;
use super::known_costs::KnownCosts;
use super::offers::{self, title_of};
use super::pins::Pins;
use super::space::{PMAX, load_all};
use super::{Change, Class, KeyClass, listed, same_load, special_hardware};
use crate::{Axis, Error, Overrides, Planner, Values};

/// What the user says on the command line about a search. It overrides the `[advise]` table.
///
/// The keys that the planner's request sets with `--set` are pinned too, unless they are varied here.
#[derive(Debug, Clone, Default)]
pub struct Choices {
    /// Keys with the values that they may take besides their present ones. A key with only one value
    /// is pinned at that value. The key `scheme` lists the schemes to choose among.
    pub vary: Vec<Axis>,
    /// Keys or tables that must stay as they are.
    pub pins: Vec<String>,
    /// Whether the search will add faults, so that quicker recovery from loss is worth offering.
    pub expects_faults: bool,
}

/// The changes that are open to one scheme of a scenario.
#[derive(Debug, Clone)]
pub struct Catalogue {
    planner: Planner,
    pub(super) baseline: Baseline,
    fixed: Overrides,
    pins: Pins,
    /// The keys whose values the user has listed.
    listed_keys: Pins,
    changes: Vec<Change>,
    axes: Vec<Axis>,
    /// If only the `axes` may be changed, the table that their keys are relative to.
    pub(super) confined_to: Option<String>,
    pub(super) known_costs: KnownCosts,
}

impl Catalogue {
    /// Returns a catalogue for each scheme that may be chosen. It refuses to vary the load, a
    /// requirement or an assumption, and refuses a listed value that cannot be run.
    pub fn for_each_scheme(planner: &Planner, choices: &Choices) -> Result<Vec<Self>, Error> {
        let is_scheme = |axis: &&Axis| matches!(&axis.key[..], "scheme" | "schemes");
        let labels = match choices.vary.iter().rfind(is_scheme) {
            Some(axis) => labels_in(axis),
            None => planner.load(None, &[])?.labels().to_vec(),
        };
        let vary = Vec::from_iter(choices.vary.iter().filter(|it| !is_scheme(it)).cloned());
        for Axis { key, .. } in &vary {
            KeyClass::for_change(key).map_err(Error::Refused)?;
            if let Some(label) = KeyPath::new(key).label.filter(|it| !labels.contains(it)) {
                let labels = labels.join(", ");
                return Err(Error::Refused(format!(
                    "`{key}` is for `{label}`, but the schemes that are searched are {labels}"
                )));
            }
        }
        let choices = Choices { vary, ..choices.clone() };
        labels.iter().map(|label| Self::new(planner, label, &labels, &choices)).collect()
    }

    /// Returns a catalogue in which only these `axes` may be changed, whatever kind of key they have.
    /// Their keys are relative to the `table`. All else is pinned, so nothing is rounded either.
    pub(crate) fn of_axes(
        planner: &Planner,
        label: &str,
        table: String,
        axes: Vec<Axis>,
    ) -> Result<Self, Error> {
        let (fixed, axes) = split_pinned(axes);
        let in_table = Vec::from_iter(
            fixed.iter().map(|(key, value)| (format!("{table}.{key}"), value.clone())),
        );
        let scenario = load_all(planner, label, in_table)?;
        Ok(Self {
            planner: planner.clone(),
            baseline: Baseline::of(&scenario, label)?,
            fixed,
            pins: Pins::default(),
            listed_keys: Pins::default(),
            changes: Vec::new(),
            axes,
            confined_to: Some(table),
            known_costs: KnownCosts::default(),
        })
    }

    fn new(
        planner: &Planner,
        label: &str,
        labels: &[String],
        choices: &Choices,
    ) -> Result<Self, Error> {
        let own = choices.vary.iter().filter(|axis| KeyPath::new(&axis.key).applies_to(label));
        let (mut fixed, varied) = split_pinned(own.cloned().collect());
        let scenario = load_all(planner, label, fixed.clone())?;

        let mut pins = Pins::default();
        let keys = planner.keys_set(&fixed).into_iter();
        keys.filter(|key| KeyClass::for_change(key).is_ok()).for_each(|key| pins.add(&key));
        choices.pins.iter().try_for_each(|pin| pins.add_checked(pin, labels))?;
        let mut in_table = listed::in_table(scenario.advise())?;
        in_table.retain(|change| change.keys().all(|key| key.applies_to(label)));
        let in_table = in_table.into_iter().filter_map(|change| pins.allowed_part(change, label));
        let in_table = Vec::from_iter(in_table);
        scenario.advise().pin.iter().try_for_each(|pin| pins.add_checked(pin, labels))?;

        let mut baseline = Baseline::of(&scenario, label)?;
        // Jobs that share a pinned `nic.rto` keep it. Rounding would give them a far longer timeout of their own.
        let timers = baseline.settings().job_timers();
        let is_listed = varied.iter().any(|axis| axis.key.ends_with(".rto"));
        let is_held = pins.hold("nic.rto", label) && !pins.hold("nccl.rto", label) && !is_listed;
        if is_held && !timers.counts_tries && offers::uses_nccl(&baseline) {
            fixed.push(("nccl.rto".to_owned(), timers.rto.to_string()));
            baseline = Baseline::of(&load_all(planner, label, fixed.clone())?, label)?;
        }
        baseline.expects_faults = choices.expects_faults;
        let (changes, axes) = (Vec::new(), Vec::new());
        let mut catalogue = Self {
            planner: planner.clone(),
            baseline,
            fixed,
            pins,
            listed_keys: Pins::default(),
            changes,
            axes,
            confined_to: None,
            known_costs: KnownCosts::default(),
        };
        catalogue.listed_keys = catalogue.add_listed(&varied, in_table)?;
        catalogue.add_offers();
        Ok(catalogue)
    }

    /// Returns the catalogue of the scenario with this `hardware`. What is worth offering depends on
    /// that: a second uplink allows load balancing, and more buffer allows deeper thresholds.
    pub fn on_hardware(&self, hardware: &[Change]) -> Result<Self, Error> {
        let mut catalogue = Self {
            baseline: Baseline {
                expects_faults: self.baseline.expects_faults,
                ..Baseline::of(&self.load(hardware)?, self.label())?
            },
            fixed: self.overrides(hardware),
            ..self.clone()
        };
        catalogue.changes.retain(|change| change.is_listed);
        catalogue.add_offers();
        catalogue.axes.clone_from(&self.axes);
        Ok(catalogue)
    }

    /// Adds what the user has listed, and returns the keys whose values the user has thereby chosen.
    fn add_listed(&mut self, varied: &[Axis], mut changes: Vec<Change>) -> Result<Pins, Error> {
        let mut listed_keys = Pins::default();
        for axis in varied {
            let key = KeyPath::new(&axis.key);
            let is_same = |change: &Change| KeyPath::new(&change.group).overlaps(&key);
            let mut own = listed::for_values(&axis.key, &listed::steps(axis), &[])?;
            for change in &mut own {
                let priced = changes.iter().find(|it| is_same(it) && self.are_alike(it, change));
                change.price = priced.and_then(|it| it.price);
            }
            listed::bound_missing_prices(&mut own);
            changes.retain(|change| !is_same(change));
            if own[0].class == Class::Setting && matches!(axis.values, Values::Range(_)) {
                self.axes.push(axis.clone());
            }
            changes.extend(own);
        }
        self.price_by_parts(&mut changes)?;
        listed::settle_unbounded_prices(&mut changes);
        let mut errors = Vec::new();
        for change in changes {
            if change.overrides.len() == 1 {
                listed_keys.add(&change.overrides[0].0);
            }
            let change = offers::with_what_it_needs(change, &self.baseline);
            match self.checked(&change, &[]) {
                Ok(checked) => self.changes.extend(checked),
                Err(error) => errors.push((change, error)),
            }
        }
        // A value may suit only some schemes, or only work together with another listed change. So
        // it is refused only if it fails in every such setting.
        for (change, error) in errors {
            if let Some(checked) = self.checked_with_another(&change) {
                self.changes.push(checked);
            } else if !self.suits_another_scheme(&change) {
                return Err(error);
            }
        }
        Ok(listed_keys)
    }

    /// Returns whether two changes give the same scenario, however they spell their values.
    fn are_alike(&self, a: &Change, b: &Change) -> bool {
        let resolved =
            |change: &Change| Some(self.load(change.parts()).ok()?.resolved(self.label(), 1).toml);
        a.title == b.title || resolved(a).is_some_and(|it| Some(it) == resolved(b))
    }

    /// Returns whether a change that this scheme cannot run is sound without congestion control.
    fn suits_another_scheme(&self, change: &Change) -> bool {
        change.class == Class::Setting
            && change.keys().all(|key| key.label.is_none())
            && self.planner.load(Some("pfc-only"), &change.overrides).is_ok()
            && !self.is_replaced(change)
    }

    /// Returns whether this scheme could run with `change`, but only by leaving out a chosen value.
    fn is_replaced(&self, change: &Change) -> bool {
        let overrides = self.overrides(change.parts());
        self.planner.load(Some(self.label()), &overrides).is_ok()
            && load_all(&self.planner, self.label(), overrides).is_err()
    }

    /// Builds the run that has `change` and those `made` before it. Returns the change with the special
    /// hardware that it needs, or `None` if it changes nothing.
    fn checked(&self, change: &Change, made: &[Change]) -> Result<Option<Change>, Error> {
        let scenario = self.load(&change.added_to(made))?;
        let changed = scenario.build(self.label(), scenario.seed())?;
        let special_hardware = special_hardware::needed(self.baseline.settings(), &changed.fabric);
        Ok((changed != self.baseline.experiment)
            .then(|| Change { special_hardware, ..change.clone() }))
    }

    /// Checks a `change` that cannot be run alone with each listed one in turn. More buffer, for example,
    /// can make room for a second lossless priority.
    fn checked_with_another(&self, change: &Change) -> Option<Change> {
        let mut others = self.changes.iter().filter(|other| other.is_listed);
        others.find_map(|other| self.checked(change, other.parts()).ok().flatten())
    }

    /// Adds the changes and axes that every search has, unless their keys are pinned or listed.
    fn add_offers(&mut self) {
        let (label, listed_keys) = (&self.baseline.label, &self.listed_keys);
        let allowed =
            |change| listed_keys.allowed_part(self.pins.allowed_part(change, label)?, label);
        let offers =
            Vec::from_iter(offers::changes(&self.baseline).into_iter().filter_map(allowed));
        // Each check builds the whole fabric and load, which takes most of a second on the largest.
        let checked = offers.par_iter().filter_map(|change| {
            self.checked(change, &[]).unwrap_or_else(|_| self.checked_with_another(change))
        });
        for change in checked.collect::<Vec<_>>() {
            if self.changes.iter().all(|known| known.overrides != change.overrides) {
                self.changes.push(change);
            }
        }
        let is_free = |key: &str| !self.pins.hold(key, label) && !listed_keys.hold(key, label);
        let axes = offers::axes(&self.baseline).into_iter().filter(|axis| is_free(&axis.key));
        self.axes.extend(axes);
    }

    /// Returns the label of the scheme.
    pub fn label(&self) -> &str {
        &self.baseline.label
    }

    /// Returns every discrete change.
    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    /// Returns the settings that a numeric method may search, with keys as `--set` takes them.
    pub fn axes(&self) -> &[Axis] {
        &self.axes
    }

    /// Returns the change that gives this `value` to the `key` of one of the [axes](Self::axes).
    pub fn on_axis(&self, key: &str, value: &str) -> Change {
        let overrides = vec![(key.to_owned(), value.to_owned())];
        Change::new(Remedy::for_key(&KeyPath::new(key)), key, title_of(key, value), overrides)
    }

    /// Returns the value that `key` has before any change, if the scenario spells it out.
    pub fn present_value(&self, key: &str) -> Option<String> {
        self.baseline.value_of(key)
    }

    /// Returns the keys and tables that are pinned, as the user wrote them. Listing a key's values frees it.
    pub fn pinned(&self) -> Vec<&str> {
        let listed = || self.changes.iter().filter(|it| it.is_listed).flat_map(Change::keys);
        let is_held = |pin: &&str| {
            !listed()
                .any(|key| KeyPath::new(pin).is_in(&key.name) && key.overlaps(&KeyPath::new(pin)))
        };
        self.pins.written().iter().map(String::as_str).filter(is_held).collect()
    }

    /// Returns each key that is pinned at another value than the scenario has, as `KEY=VALUE`.
    pub(crate) fn changed_by_pins(&self) -> Vec<String> {
        let resolved = |skipped: Option<&String>| {
            let pins = self.fixed.iter().filter(|(key, _)| Some(key) != skipped);
            let scenario = self.planner.load(Some(self.label()), &Vec::from_iter(pins.cloned()));
            scenario.ok().map(|it| it.resolved(self.label(), 1))
        };
        let changed = self.fixed.iter().filter(|(key, _)| resolved(Some(key)) != resolved(None));
        changed.map(|(key, value)| format!("{key}={value}")).collect()
    }

    /// Returns the keys that place storage and background traffic, and that are neither pinned nor
    /// listed. A search leaves them alone unless the user lists them.
    pub fn unlisted_placements(&self) -> Vec<String> {
        let is_listed = |key: &str| {
            self.changes.iter().flat_map(Change::keys).any(|it| it.overlaps(&KeyPath::new(key)))
        };
        let mut keys = offers::other_placement_keys(&self.baseline);
        keys.retain(|key| !self.is_pinned(key) && !is_listed(key));
        keys
    }

    /// Returns whether `key` must keep its value, so that not even rounding may change it.
    pub fn is_pinned(&self, key: &str) -> bool {
        let path = KeyPath::new(key);
        let is_listed = self.changes.iter().flat_map(Change::keys).any(|it| it.overlaps(&path));
        self.confined_to.is_some() || (!is_listed && self.pins.hold(key, self.label()))
    }

    /// Returns the assignments that make these `changes`, with those of the keys that were pinned at
    /// a value.
    pub fn overrides(&self, changes: &[Change]) -> Overrides {
        let of_changes = changes.iter().flat_map(|change| &change.overrides);
        let mut overrides = Vec::from_iter(self.fixed.iter().chain(of_changes).cloned());
        overrides.sort_by_cached_key(|(key, _)| KeyPath::new(&self.full_key(key)).layer());
        overrides
    }

    /// Returns the `key` of a change as `--set` takes it.
    fn full_key(&self, key: &str) -> String {
        self.confined_to.as_ref().map_or_else(|| key.to_owned(), |table| format!("{table}.{key}"))
    }

    /// Returns the scenario with this scheme alone and these `changes`. It is an error if they cannot
    /// be run together, if they would change the load, or if one would replace a value that the user chose.
    pub fn load(&self, changes: &[Change]) -> Result<Scenario, Error> {
        let is_chosen = |change: &&Change| change.is_listed || self.confined_to.is_some();
        let chosen = Vec::from_iter(changes.iter().filter(is_chosen).cloned());
        let [overrides, named] = [changes, &chosen].map(|changes| {
            let overrides = self.overrides(changes).into_iter();
            Vec::from_iter(overrides.map(|(key, value)| (self.full_key(&key), value)))
        });
        let label = self.label();
        let scenario = self.planner.load_naming(Some(label), &overrides, &named);
        let scenario = scenario.map_err(|error| Error::at(&overrides, error))?;
        if let Some(change) = changes.iter().rfind(|change| change.class > Class::Setting) {
            let changed = scenario.build(label, scenario.seed())?;
            let Baseline { experiment, faults, .. } = &self.baseline;
            let after = (scenario.listed_faults(), &changed.fabric.topology);
            let moved_fault =
                || same_load::moved_fault((faults, &experiment.fabric.topology), after);
            if let Some(how) = same_load::difference(experiment, &changed).or_else(moved_fault) {
                let title = &change.title;
                return Err(Error::Refused(format!(
                    "with {title}, {how}, and `advise` never changes the load"
                )));
            }
        }
        Ok(scenario)
    }
}

/// Returns the assignments of those `axes` that have only one value, and the other axes.
fn split_pinned(axes: Vec<Axis>) -> (Overrides, Vec<Axis>) {
    let is_pinned = |axis: &Axis| matches!(&axis.values, Values::List(list) if list.len() == 1);
    let (pinned, varied): (Vec<_>, Vec<_>) = axes.into_iter().partition(is_pinned);
    (pinned.iter().map(|axis| (axis.key.clone(), axis.values.at(0.0))).collect(), varied)
}

/// Returns the labels of `scheme=dcqcn,hpcc`. They may also be written as the list that `schemes` takes.
fn labels_in(axis: &Axis) -> Vec<String> {
    let written = listed::steps(axis).join(",");
    let labels = written.split([',', '[', ']', '"', '\'', ' ']).filter(|it| !it.is_empty());
    labels.fold(Vec::new(), |mut unique, label| {
        if !unique.iter().any(|it| it == label) {
            unique.push(label.to_owned());
        }
        unique
    })
}

impl Catalogue {
    /// Returns the change to the nearest Pmax that the chips have, if a tuning is free to choose one and
    /// they lack the one that all speeds share.
    pub(crate) fn pmax_of_chips(&self) -> Option<Change> {
        let fabric = &self.baseline.experiment.fabric;
        let (first, others) = fabric.ecn.by_rate().split_first()?;
        let nearest = Chip::limiting_pmax(fabric).nearest_marking(first.pmax)?;
        let is_searched = self.axes().iter().any(|axis| axis.key == PMAX);
        (is_searched && nearest != first.pmax && others.iter().all(|it| it.pmax == first.pmax))
            .then(|| self.on_axis(PMAX, &format!("{nearest:?}")))
    }
}
