//! Checks that several scenarios are designs for one load, and counts and prices their parts.

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::phrases::listed_briefly;
use fabric_measure::units::Bytes;
use fabric_model::Experiment;
use fabric_scenario::{Bill, Requirement, Scenario};
use fabric_verdict::requirement_title;
use toml::{Table, Value};

use crate::Error;
use crate::changes::KeyClass;

/// Payloads are sums of floating-point numbers, so they are compared with this tolerance.
const TOLERANCE: f64 = 1e-9;

/// What is known about some designs before any is run.
pub struct DesignPlan {
    /// For each design, the bill of each of its labels.
    pub bills: Vec<Vec<(String, Bill)>>,
    /// The ways in which the comparison may be unfair.
    pub notes: Vec<String>,
}

impl DesignPlan {
    /// Refuses `designs` whose loads, requirements or prices cannot be compared. Each comes with its name.
    pub fn of(designs: &[(&str, &Scenario)]) -> Result<Self, Error> {
        let mut notes = Vec::new();
        for &[(first_name, first), (name, other)] in designs.array_windows() {
            if let Some(how) = other_requirement(first, other).or(other_load(first, other)?) {
                return Err(Error::Refused(format!(
                    "designs must have the same load and requirements, but {first_name} and {name} differ: {how}"
                )));
            }
            let [ours, theirs] = [first, other].map(premises);
            let keys =
                ours.keys().chain(theirs.keys()).filter(|&key| ours.get(key) != theirs.get(key));
            let keys =
                listed_briefly(BTreeSet::from_iter(keys).iter().map(|key| format!("`{key}`")));
            notes.extend(keys.map(|keys| {
                format!("Besides their fabrics, {first_name} and {name} differ in {keys}. Check that you mean that.")
            }));
        }
        Ok(Self { bills: bills(designs)?, notes })
    }
}

fn other_requirement(a: &Scenario, b: &Scenario) -> Option<String> {
    let limit = |it: &Requirement| (it.key(), it.limit, it.is_strict);
    let is_in_both = |asked| {
        [a, b].iter().all(|it| it.requirements().iter().any(|own| limit(own) == limit(asked)))
    };
    let lone = a.requirements().iter().chain(b.requirements()).find(|&it| !is_in_both(it))?;
    Some(format!("only one requires {}", requirement_title(lone)))
}

/// Returns how the loads differ in their hosts or their bytes, if they do.
fn other_load(a: &Scenario, b: &Scenario) -> Result<Option<String>, Error> {
    let [ours, theirs] = [a, b].map(|it| it.build(&it.labels()[0], a.seed()));
    let both = [ours?, theirs?];
    let hosts_by_tag = |run: &Experiment| {
        let mut hosts = BTreeMap::<String, usize>::new();
        for load in &run.fabric.loads {
            *hosts.entry(run.tags[load.tag.0 as usize].clone()).or_default() += load.hosts.len();
        }
        hosts
    };
    let hosts = both.each_ref().map(hosts_by_tag);
    for tag in hosts.iter().flat_map(BTreeMap::keys) {
        let [ours, theirs] = hosts.each_ref().map(|it| it.get(tag).copied().unwrap_or(0));
        if ours != theirs {
            return Ok(Some(format!("`{tag}` has {ours} hosts in one and {theirs} in the other")));
        }
    }
    let [ours, theirs] = both.each_ref().map(|it| it.flows.len());
    if ours != theirs {
        return Ok(Some(format!("their files list {ours} and {theirs} messages")));
    }
    let [ours, theirs] = both.each_ref().map(Experiment::expected_payload);
    Ok(((ours - theirs).abs() > TOLERANCE * ours).then(|| {
        format!(
            "one sends {} and the other {}. Any [[background]] sends a share of its own line rate",
            Bytes(ours),
            Bytes(theirs)
        )
    }))
}

/// Returns the keys of the load, the faults and the assumptions, which no buyer can choose.
fn premises(scenario: &Scenario) -> BTreeMap<String, Vec<Value>> {
    let resolved = scenario.resolved(&scenario.labels()[0], scenario.seed()).toml;
    let mut open = Vec::from_iter(resolved.parse::<Table>().expect("a resolved scenario is TOML"));
    let mut found = BTreeMap::<String, Vec<Value>>::new();
    while let Some((key, value)) = open.pop() {
        match value {
            _ if key == "scheme" => {}
            Value::Table(table) => {
                open.extend(table.into_iter().map(|(inner, it)| (format!("{key}.{inner}"), it)))
            }
            Value::Array(items) => open.extend(items.into_iter().map(|it| (key.clone(), it))),
            _ if key == "seed"
                || matches!(KeyClass::of(&key), Some(KeyClass::Load | KeyClass::Assumption)) =>
            {
                found.entry(key).or_default().push(value);
            }
            _ => {}
        }
    }
    found
}

/// A design without prices of its own takes those of the first that has some.
fn bills(designs: &[(&str, &Scenario)]) -> Result<Vec<Vec<(String, Bill)>>, Error> {
    let shared = designs.iter().map(|it| it.1).find(|it| it.has_prices());
    let mut all = Vec::new();
    for &(_, scenario) in designs {
        let priced_by = shared.filter(|_| !scenario.has_prices()).unwrap_or(scenario);
        let bill = |label: &String| Ok((label.clone(), scenario.bill(label, priced_by)?));
        all.push(scenario.labels().iter().map(bill).collect::<Result<Vec<_>, Error>>()?);
    }
    let named = || designs.iter().zip(&all).map(|(design, bills)| (design.0, &bills[0].1));
    for ((first_name, ours), (name, theirs)) in itertools::iproduct!(named(), named()) {
        if let Some(key) = differently_priced(ours, theirs) {
            return Err(Error::Refused(format!(
                "the costs of {first_name} and {name} cannot be compared, because of `prices.{key}`; price the \
                 same things in the same currency, or keep [prices] in only one file"
            )));
        }
    }
    Ok(all)
}

/// Returns a key by which the two costs measure different things.
fn differently_priced(ours: &Bill, theirs: &Bill) -> Option<&'static str> {
    if ours.currency != theirs.currency {
        return Some("currency");
    }
    if ours.years != theirs.years {
        return Some("years");
    }
    let mut pairs = itertools::iproduct!(&ours.items, &theirs.items);
    let lone = pairs.find(|(a, b)| a.part == b.part && a.price.is_some() != b.price.is_some());
    lone.map(|(item, _)| item.part.key())
}
