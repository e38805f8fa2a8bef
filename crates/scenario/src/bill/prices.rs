//! The `[prices]` table. It does not change a run, so it is left out of resolved scenarios.

use std::collections::BTreeMap;

use fabric_model::invalid::require;
use fabric_model::settings::SwitchSettings;
use fabric_model::topology::Topology;
use fabric_model::units::{Bytes, Rate};
use schemars::JsonSchema;
use serde::Deserialize;

use super::parts::{self, Kind};
use super::{Bill, BillItem, BillTotals, Part};
use crate::document::TomlNode;
use crate::error::Error;
use crate::presets;

const HOURS_IN_A_YEAR: f64 = 8760.0;

/// No sum of figures up to this can overflow.
const MAX_FIGURE: f64 = 1e15;

/// The user's price for one of each part. A part that has none is left out of the cost.
#[derive(Debug, Clone, Default, PartialEq, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Prices {
    /// What prices are counted in, such as "USD".
    pub currency: Option<String>,
    /// A switch, without optics.
    switch: Option<PerPart>,
    /// Each port of a switch that has a link. Use it if your designs have switches of different sizes.
    switch_port: Option<PerPart>,
    /// A transceiver. Each fibre has two.
    optic: Option<PerPart>,
    /// An optical cable, without its transceivers.
    fibre: Option<PerPart>,
    /// A passive copper cable.
    copper: Option<PerPart>,
    /// A NIC, whose rate is that of all its ports together.
    nic: Option<PerPart>,
    /// A kilowatt-hour, with the cooling that it needs.
    kwh: Option<f64>,
    /// For how many years the cost includes energy.
    years: Option<f64>,
    /// The watts that one of each part draws.
    watts: Watts,
}

/// The watts that one of each part draws.
#[derive(Debug, Clone, Default, PartialEq, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Watts {
    /// A switch, without optics.
    switch: Option<PerPart>,
    /// Each port of a switch that has a link.
    switch_port: Option<PerPart>,
    /// A transceiver.
    optic: Option<PerPart>,
    /// A NIC, without optics.
    nic: Option<PerPart>,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(
    untagged,
    expecting = "this is not a number, or a table of numbers such as { 400Gbps = 1 }"
)]
enum PerPart {
    Any(f64),
    ByKind(BTreeMap<String, f64>),
}

impl JsonSchema for PerPart {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        "PerPart".into()
    }

    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({
            "type": ["number", "object"],
            "additionalProperties": { "type": "number" },
            "description": "a number, or a table of numbers by rate, as in { 400Gbps = 1, 800Gbps = 2 }; \
                            a switch's table is by buffer, by preset or by tier, and is searched in that order",
        })
    }
}

impl PerPart {
    fn get(&self, kind: Kind, switch: &SwitchSettings) -> Option<f64> {
        let table = match self {
            Self::Any(figure) => return Some(*figure),
            Self::ByKind(table) => table,
        };
        let find = |fits: &dyn Fn(&str) -> bool| table.iter().find(|it| fits(it.0)).map(|it| *it.1);
        match kind {
            Kind::Rate(_) => find(&|key| key.parse().ok().map(Kind::of) == Some(kind)),
            Kind::Tier(tier) | Kind::Named(tier, _) => {
                let switch = switch.of_tier(tier);
                find(&|key| key.parse().ok() == Some(switch.buffer))
                    .or_else(|| find(&|key| Some(key) == switch.preset.as_deref()))
                    .or_else(|| find(&|key| key == kind.to_string()))
            }
        }
    }

    fn check(&self, part: Part) -> Result<(), Error> {
        let table = match self {
            Self::Any(figure) => return check_figure(*figure),
            Self::ByKind(table) => table,
        };
        for (key, &figure) in table {
            check_figure(figure)?;
            let names = || ["leaf", "spine", "core"].into_iter().chain(presets::names());
            if part != Part::Switch {
                key.parse::<Rate>()?;
            } else if key.parse::<Bytes>().is_err() && !names().any(|name| name == key) {
                return Err(Error::unknown("switch name", key, &Vec::from_iter(names())));
            }
        }
        Ok(())
    }
}

fn check_figure(figure: f64) -> Result<(), Error> {
    match figure {
        0.0..=MAX_FIGURE => Ok(()),
        _ => {
            Err(Error::new(format!("{figure:?} is out of range"), "write a number from 0 to 1e15"))
        }
    }
}

impl Prices {
    /// Reads and checks the table in the `root` of a scenario.
    pub fn read(root: &TomlNode) -> Result<Self, Error> {
        let prices: Self = root.read("prices")?.unwrap_or_default();
        for part in Part::ALL {
            for (key, figures) in prices.figures_of(part) {
                figures
                    .map_or(Ok(()), |it| it.check(part))
                    .map_err(|it| it.at(root.location_of(&key)))?;
            }
        }
        for (key, figure) in [("prices.kwh", prices.kwh), ("prices.years", prices.years)] {
            figure.map_or(Ok(()), check_figure).map_err(|it| it.at(root.location_of(key)))?;
        }
        let (has_kwh, has_years) = (prices.kwh.is_some(), prices.years.is_some());
        let has_rest = has_years && prices.watts != Watts::default();
        require(!has_kwh || has_rest, "prices.kwh", "given with `prices.years` and `prices.watts`")
            .and(require(!has_years || has_kwh, "prices.years", "given with `prices.kwh`"))
            .map_err(|invalid| root.locate_error(invalid))?;
        Ok(prices)
    }

    /// Returns the key and the figures for the price of a `part`, and then those for its watts.
    fn figures_of(&self, part: Part) -> [(String, Option<&PerPart>); 2] {
        let (price, watts) = match part {
            Part::Switch => (&self.switch, &self.watts.switch),
            Part::SwitchPort => (&self.switch_port, &self.watts.switch_port),
            Part::Optic => (&self.optic, &self.watts.optic),
            Part::Fibre => (&self.fibre, &None),
            Part::Copper => (&self.copper, &None),
            Part::Nic => (&self.nic, &self.watts.nic),
        };
        [("prices", price), ("prices.watts", watts)]
            .map(|(table, figures)| (format!("{table}.{}", part.key()), figures.as_ref()))
    }

    /// Counts and prices a fabric. An error points into the `root` that these prices were read from.
    pub fn bill(
        &self,
        topology: &Topology,
        switch: &SwitchSettings,
        root: &TomlNode,
    ) -> Result<Bill, Error> {
        let mut items = Vec::new();
        let mut named = BTreeMap::new();
        for (table, switches, in_force) in switch.of_named(topology) {
            if table.settings.preset.is_some() || table.settings.buffer.is_some() {
                named.extend(switches.into_iter().map(|it| (it, in_force.clone())));
            }
        }
        for ((part, kind), count) in parts::count(topology, |it| named.contains_key(&it)) {
            let (switch, name) = match kind {
                Kind::Named(_, node) => (&named[&node], topology.name(node).to_string()),
                _ => (switch, kind.to_string()),
            };
            let [price, watts] = self.figures_of(part).map(|(key, figures)| {
                let lacking = || {
                    let problem = format!(
                        "`{key}` has no figure for `{name}`, of which the fabric has {count}"
                    );
                    Error::new(problem, "add one").at(root.location_of(&key))
                };
                figures.map(|it| it.get(kind, switch).ok_or_else(lacking)).transpose()
            });
            items.push(BillItem { part, kind: name, count, price: price?, watts: watts? });
        }
        let count =
            |part| items.iter().filter(|it| it.part == part).map(|it| it.count).sum::<u64>();
        let sum = |each: fn(&BillItem) -> Option<f64>| {
            items.iter().filter_map(|it| Some(each(it)? * it.count as f64)).reduce(|a, b| a + b)
        };
        // A fabric that has none of the parts with a price costs nothing, which is not the same as unknown.
        let zero = |column: usize| {
            Part::ALL.iter().find_map(|&it| self.figures_of(it)[column].1).map(|_| 0.0)
        };
        let (price, watts) = (sum(|it| it.price).or(zero(0)), sum(|it| it.watts).or(zero(1)));
        let energy =
            watts.and_then(|watts| Some(watts / 1e3 * HOURS_IN_A_YEAR * self.years? * self.kwh?));
        let totals = BillTotals {
            switches: count(Part::Switch),
            optics: count(Part::Optic),
            cables: count(Part::Fibre) + count(Part::Copper),
            nics: count(Part::Nic),
            watts,
            price,
            energy,
            cost: price.into_iter().chain(energy).reduce(|a, b| a + b),
        };
        Ok(Bill {
            items,
            totals,
            currency: self.currency.clone(),
            years: self.years,
            kwh: self.kwh,
        })
    }
}
