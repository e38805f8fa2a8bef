//! Checks that several scenarios are designs for one load, and counts and prices their parts.

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::phrases::{counted, listed_briefly};
use fabric_measure::units::Bytes;
use fabric_model::Experiment;
use fabric_model::workload::LoadKind;
use fabric_scenario::{Bill, PriceKey, Requirement, Resolved, Scenario};
use fabric_verdict::requirement_title;
use toml::{Table, Value};

use crate::Error;
use crate::changes::same_load::{hosts_by_role, offered, targets};
use crate::changes::{KeyClass, LOAD_LISTS};

/// Payloads are sums of floating-point numbers, so they are compared with this tolerance.
const TOLERANCE: f64 = 1e-9;

/// The keys of a load that say which hosts it has. Their number is compared apart.
const HOST_KEYS: [&str; 6] = ["ranks", "servers", "clients", "hosts", "prefill", "decode"];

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
            let [ours, theirs] = [first, other].map(|it| it.build(&it.labels()[0], first.seed()));
            let runs = [ours?, theirs?];
            let keys = other_premises([(first, &runs[0]), (other, &runs[1])]);
            if let Some(how) = other_requirement(first, other).or(other_load(&runs, &keys)) {
                return Err(Error::Refused(format!(
                    "designs must have the same load and requirements, but {first_name} and {name} differ: {how}"
                )));
            }
            let keys = listed_briefly(keys.iter().map(|key| format!("`{key}`")));
            notes.extend(keys.map(|keys| {
                format!("Besides their fabrics, {first_name} and {name} differ in {keys}. Check that you mean that.")
            }));
            notes.extend(other_storage(&runs, [first_name, name]));
        }
        let bills = bills(designs)?;
        if bills.array_windows().any(|[ours, theirs]| ours[0].1.kwh != theirs[0].1.kwh) {
            notes.push("The designs' costs rest on different values of `prices.kwh`. Check that you mean that.".to_owned());
        }
        Ok(Self { bills, notes })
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

/// Returns how the loads of `both` runs differ in their hosts or their bytes, if they do. Their scenarios
/// differ in these `keys`.
fn other_load(both: &[Experiment; 2], keys: &BTreeSet<String>) -> Option<String> {
    let hosts_by_tag = |run: &Experiment| {
        let mut hosts = BTreeMap::<(String, &str), usize>::new();
        for load in &run.fabric.loads {
            for (role, count) in hosts_by_role(load) {
                *hosts.entry((run.tags[load.tag.0 as usize].clone(), role)).or_default() += count;
            }
        }
        hosts
    };
    let hosts = both.each_ref().map(hosts_by_tag);
    for key @ (tag, role) in hosts.iter().flat_map(BTreeMap::keys) {
        let [ours, theirs] = hosts.each_ref().map(|it| it.get(key).copied().unwrap_or(0));
        if ours != theirs {
            return Some(format!("`{tag}` has {ours} {role} in one and {theirs} in the other"));
        }
    }
    let [ours, theirs] = both.each_ref().map(|it| it.flows.len());
    if ours != theirs {
        return Some(format!("their files list {ours} and {theirs} messages"));
    }
    let differ = |[ours, theirs]: [f64; 2]| (ours - theirs).abs() > TOLERANCE * ours;
    let background =
        both.each_ref().map(|run| run.fabric.loads.iter().map(|it| offered(run, it)).sum());
    // NCCL's protocol and the hops inside servers make other bytes of the same request on each fabric.
    let is_about_bytes = |key: &String| {
        let (table, name) = key.split_once('.').unwrap_or((key, ""));
        key == "load_scale" || (LOAD_LISTS.contains(&table) && !HOST_KEYS.contains(&name))
    };
    let payloads @ [ours, theirs] = both.each_ref().map(Experiment::expected_payload);
    let remark = if differ(background) {
        ". Any [[background]] sends a share of its own line rate"
    } else {
        ""
    };
    (differ(payloads) && (differ(background) || keys.iter().any(is_about_bytes)))
        .then(|| format!("one sends {} and the other {}{remark}", Bytes(ours), Bytes(theirs)))
}

/// Returns a note on each job whose checkpoints go to different numbers of hosts in `both` runs. Those are
/// hardware that a design may buy, but each then takes in another share of the bytes.
fn other_storage(both: &[Experiment; 2], [first, second]: [&str; 2]) -> Vec<String> {
    let [ours, theirs] = both.each_ref().map(|run| {
        let jobs = run.fabric.loads.iter().filter_map(|load| match &load.kind {
            LoadKind::Job(job) => Some((&run.tags[load.tag.0 as usize], &job.storage().hosts)),
            _ => None,
        });
        let mut by_tag = BTreeMap::<_, BTreeSet<_>>::new();
        for (tag, hosts) in jobs {
            by_tag.entry(tag).or_default().extend(hosts.iter().copied());
        }
        by_tag
    });
    let notes = ours.into_iter().filter_map(|(tag, hosts)| {
        let [ours, theirs] = [&hosts, theirs.get(tag)?].map(|it| it.len() as u64);
        (ours != theirs).then(|| {
            format!(
                "The checkpoints of `{tag}` go to {} in {first}, and to {theirs} in {second}. Check that you mean that.",
                counted(ours, "storage host")
            )
        })
    });
    notes.collect()
}

/// Returns the keys of the [`premises`] in which two designs differ, each of which comes with one of its runs.
fn other_premises(both: [(&Scenario, &Experiment); 2]) -> BTreeSet<String> {
    let [ours, theirs] = both.map(|(scenario, run)| premises(scenario, run));
    let keys = ours.keys().chain(theirs.keys()).filter(|&key| ours.get(key) != theirs.get(key));
    let mut keys = BTreeSet::from_iter(keys.cloned());
    // A chip is part of the fabric, and brings its own assumptions.
    if keys.iter().any(|key| key.ends_with(".preset")) {
        keys.retain(|key| !key.starts_with("switch."));
    }
    keys
}

/// Returns the keys of the load, the faults and the assumptions, which no buyer can choose, and the chips.
fn premises(scenario: &Scenario, run: &Experiment) -> BTreeMap<String, Vec<Value>> {
    let Resolved { toml, files } = scenario.resolved(&scenario.labels()[0], scenario.seed());
    let mut open = Vec::from_iter(toml.parse::<Table>().expect("a resolved scenario is TOML"));
    let mut found = BTreeMap::<String, Vec<Value>>::new();
    while let Some((key, value)) = open.pop() {
        match value {
            _ if ["scheme", "faults.a", "faults.b"].contains(&key.as_str()) => {}
            // A delay is another way to give the length of a cable.
            _ if key.starts_with("topology.") && key.ends_with(".delay") => {}
            Value::Table(table) => {
                open.extend(table.into_iter().map(|(inner, it)| (format!("{key}.{inner}"), it)))
            }
            Value::Array(items) => open.extend(items.into_iter().map(|it| (key.clone(), it))),
            _ if key == "seed"
                || key.ends_with(".preset")
                || matches!(KeyClass::of(&key), Some(KeyClass::Load | KeyClass::Assumption)) =>
            {
                let file = files.iter().find(|(name, _)| value.as_str() == Some(name));
                let hash = file.map(|(_, contents)| blake3::hash(contents).to_string().into());
                found.entry(key).or_default().push(hash.unwrap_or(value));
            }
            _ => {}
        }
    }
    // The same node has another id in another fabric.
    let struck = targets((scenario.listed_faults(), &run.fabric.topology));
    found.insert("faults".to_owned(), struck.into_iter().map(Value::from).collect());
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
    for ((first_name, ours), (name, theirs)) in itertools::iproduct!(named(), named()) {
        if let Some(key) = lone_omission(ours, theirs) {
            return Err(Error::Refused(format!(
                "the costs of {first_name} and {name} cannot be compared, because only {first_name} has parts \
                 that need `prices.{key}`; give that figure, which may be 0"
            )));
        }
    }
    Ok(all)
}

/// Returns a key by which the two costs measure different things.
fn differently_priced(ours: &Bill, theirs: &Bill) -> Option<String> {
    if ours.currency != theirs.currency {
        return Some("currency".to_owned());
    }
    if ours.years != theirs.years {
        return Some("years".to_owned());
    }
    let pairs = itertools::iproduct!(&ours.items, &theirs.items).filter(|(a, b)| a.part == b.part);
    let mut figures = pairs.flat_map(|(a, b)| {
        [(PriceKey::Price(a.part), a.price, b.price), (PriceKey::Watts(a.part), a.watts, b.watts)]
    });
    let lone = figures.find(|&(key, a, b)| a.is_some() && b.is_none() && counts(theirs, key));
    lone.map(|(key, ..)| key.to_string())
}

/// Returns a key that a sum of `ours` lacks, for parts that the fabric of `theirs` does without. Those parts
/// would count as free, although what stands in for them in the other fabric may not.
fn lone_omission(ours: &Bill, theirs: &Bill) -> Option<PriceKey> {
    (&ours.omissions() - &theirs.omissions()).into_iter().find(|&key| counts(theirs, key))
}

/// Whether the figure of this `key` belongs in the `bill`. Every design needs a cost if one has any, but a
/// design may give no watts at all, and its power is then compared with nothing.
fn counts(bill: &Bill, key: PriceKey) -> bool {
    matches!(key, PriceKey::Price(_)) || bill.totals.watts.is_some()
}
