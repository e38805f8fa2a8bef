//! A priority of its own for a load, and the weights of priorities.
//!
//! A lossless load is moved only to a lossless priority. Otherwise its pauses would vanish from the
//! figures because its packets were dropped instead.

use std::collections::BTreeSet;

use fabric_model::ids::{Priority, PrioritySet};
use fabric_model::workload::Load;
use toml::Value;

use super::{Baseline, Change, setting};
use crate::changes::change::{PriorityPlan, Remedy};
use crate::changes::key_path::LOAD_LISTS;

const GROUP: &str = "priorities of loads";
const WEIGHTS: &str = "priorities.weights";
const LOSSLESS: &str = "priorities.lossless";
/// The priorities that a load may be moved to, in order. SONiC's second lossless priority is 4.
const FREE_PRIORITIES: [u8; 6] = [4, 2, 1, 5, 3, 0];
/// The ratios of weights that are offered, in favour of either side.
const RATIOS: [u16; 2] = [4, 16];
/// Only this many loads are offered a priority of their own, which keeps the catalogue short.
const MAX_MOVED_LOADS: usize = 6;

/// The traffic with one tag and one priority.
#[derive(Clone)]
struct Unit {
    tag: String,
    priority: Priority,
    /// The keys that set its priority.
    keys: Vec<String>,
    /// The keys of traffic that takes its priority from this unit unless they are set.
    followers: Vec<String>,
}

/// Returns the priorities that carry data.
pub(super) fn in_use(baseline: &Baseline) -> PrioritySet {
    let experiment = &baseline.experiment;
    let listed = experiment.flows.iter().map(|flow| flow.message.priority);
    let mut set = PrioritySet::default();
    experiment
        .fabric
        .loads
        .iter()
        .flat_map(Load::priorities)
        .chain(listed)
        .for_each(|it| set.insert(it));
    set
}

fn units(baseline: &Baseline) -> Vec<Unit> {
    let priority_at = |table: &Value, path: &str| {
        let value = path.split('.').try_fold(table, |table, key| table.get(key))?;
        Priority::try_from(u8::try_from(value.as_integer()?).ok()?).ok()
    };
    let mut units = Vec::<Unit>::new();
    let mut add = |tag: String, priority: Priority, key: String, follower: Option<String>| {
        let known = units.iter().position(|it| it.tag == tag && it.priority == priority);
        let index = known.unwrap_or(units.len());
        if known.is_none() {
            units.push(Unit { tag, priority, keys: Vec::new(), followers: Vec::new() });
        }
        units[index].keys.push(key);
        units[index].followers.extend(follower);
    };
    for list in LOAD_LISTS {
        for (index, table) in baseline.items(list).iter().enumerate() {
            let tag = table.get("tag").and_then(Value::as_str).unwrap_or(list);
            let priority = priority_at(table, "priority").unwrap_or_default();
            // A table may have a second kind of traffic, with this ending to its tag and this key.
            let second = match table.get("checkpoint") {
                Some(Value::Table(_)) => Some(("checkpoint", "checkpoint.priority")),
                _ => (list == "inference").then_some(("kv", "kv_priority")),
            };
            let key = |path: &str| format!("{list}.{index}.{path}");
            let follower =
                second.map(|(_, path)| path).filter(|it| priority_at(table, it).is_none());
            add(tag.to_owned(), priority, key("priority"), follower.map(key));
            if let Some((ending, path)) = second {
                let own = priority_at(table, path).unwrap_or(priority);
                add(format!("{tag}-{ending}"), own, key(path), None);
            }
        }
    }
    units
}

pub(super) fn changes(baseline: &Baseline) -> Vec<Change> {
    let (units, used) = (units(baseline), in_use(baseline));
    let mut changes = Vec::new();
    for priority in used.iter() {
        let sharing = Vec::from_iter(units.iter().filter(|it| it.priority == priority).cloned());
        // Of two loads, moving either has the same effect.
        let skipped = if sharing.len() <= 2 { 1 } else { 0 };
        for unit in sharing.iter().skip(skipped).take(MAX_MOVED_LOADS) {
            changes.extend(isolations(baseline, unit, &sharing));
        }
        if sharing.len() > 2 {
            changes.extend(all_apart(baseline, &sharing));
        }
    }
    changes.extend(reweightings(baseline, &units));
    let lossless = baseline.settings().priorities.lossless;
    if !used.without(lossless).is_empty() && !baseline.settings().switch.trimming.enabled {
        let title = "PFC on every priority that carries data".to_owned();
        changes.push(Change {
            title,
            ..setting(&Remedy::Lossless, LOSSLESS, list(lossless.or(used)))
        });
    }
    changes
}

/// Returns the priorities that carry nothing and are not strict. Those that are as lossless as `like`
/// come first, and no lossless one is given to a lossy load.
fn free_priorities(baseline: &Baseline, like: Priority) -> Vec<Priority> {
    let settings = baseline.settings();
    let mut taken = in_use(baseline).or(settings.priorities.strict);
    let trimmed = settings.switch.trimming.enabled.then_some(settings.switch.trimming.priority);
    let others = [Some(settings.nic.cnp_priority), settings.nic.ack_priority, trimmed];
    others
        .into_iter()
        .chain([settings.nccl.ib_fifo_priority])
        .flatten()
        .for_each(|it| taken.insert(it));
    let is_lossless = |priority| settings.priorities.lossless.contains(priority);
    let all = FREE_PRIORITIES.into_iter().filter_map(|number| Priority::try_from(number).ok());
    let mut free = Vec::from_iter(all.filter(|&it| !taken.contains(it)));
    free.retain(|&it| is_lossless(like) || !is_lossless(it));
    free.sort_by_key(|&it| is_lossless(it) != is_lossless(like));
    free
}

/// Returns the change that gives some of the units `sharing` a priority the ones beside them.
fn moved(baseline: &Baseline, sharing: &[Unit], moves: &[(&Unit, Priority)]) -> Change {
    let before = baseline.settings().priorities.lossless;
    let (mut lossless, mut overrides, mut titles) =
        (before, Vec::<(String, String)>::new(), Vec::new());
    for &(unit, to) in moves {
        let is_lossless = before.contains(unit.priority);
        lossless.set(to, is_lossless);
        overrides.retain(|(key, _)| !unit.keys.contains(key));
        overrides.extend(unit.keys.iter().map(|key| (key.clone(), to.index().to_string())));
        let stay = |key: &String| (key.clone(), unit.priority.index().to_string());
        overrides.extend(unit.followers.iter().map(stay));
        let kind = if is_lossless { "lossless" } else { "lossy" };
        titles.push(format!("`{}` on a {kind} priority of its own ({})", unit.tag, to.index()));
    }
    if lossless != before {
        overrides.push((LOSSLESS.to_owned(), list(lossless)));
    }
    let isolated = match sharing.len() - moves.len() {
        1 => Vec::from_iter(sharing),
        _ => moves.iter().map(|&(unit, _)| unit).collect(),
    };
    let is_storage =
        |key: &String| ["reads", "writes", "checkpoint", "kv_"].iter().any(|it| key.contains(it));
    let plan = PriorityPlan {
        isolates_storage: isolated.iter().flat_map(|unit| &unit.keys).any(is_storage),
        isolated: isolated.iter().map(|unit| unit.tag.clone()).collect(),
        favoured: Vec::new(),
    };
    Change {
        step: moves.len() as u32,
        plan,
        ..Change::new(Remedy::Separation, GROUP, titles.join(", and "), overrides)
    }
}

/// Returns the changes that move one `unit` away from those `sharing` its priority, with each weight.
fn isolations(baseline: &Baseline, unit: &Unit, sharing: &[Unit]) -> Vec<Change> {
    let Some(&to) = free_priorities(baseline, unit.priority).first() else { return Vec::new() };
    let alone = moved(baseline, sharing, &[(unit, to)]);
    let rest = Vec::from_iter(sharing.iter().map(|it| it.tag.clone()).filter(|it| *it != unit.tag));
    let mut changes = vec![alone.clone()];
    for (step, ratio) in (2..).zip(RATIOS) {
        let sides =
            [(to, unit.priority, vec![unit.tag.clone()]), (unit.priority, to, rest.clone())];
        for (more, less, favoured) in sides {
            let mut weights = baseline.settings().priorities.weights;
            weights[less.index()] = weights[unit.priority.index()];
            weights[more.index()] = weights[less.index()].saturating_mul(ratio);
            let plan = PriorityPlan { favoured, ..alone.plan.clone() };
            let weighted = Change { step, ..reweighted(weights, [more, less].into_iter()) };
            let title = format!("{}, with {}", alone.title, weighted.title);
            let whole =
                Change::of_parts(Remedy::Separation, GROUP, title, vec![alone.clone(), weighted]);
            changes.push(Change { step, plan, ..whole });
        }
    }
    changes
}

/// Returns the change that gives each of the units `sharing` a priority its own, if there are enough.
fn all_apart(baseline: &Baseline, sharing: &[Unit]) -> Option<Change> {
    let free = free_priorities(baseline, sharing[0].priority);
    let moves = Vec::from_iter(sharing[1..].iter().zip(free));
    (moves.len() + 1 == sharing.len()).then(|| moved(baseline, sharing, &moves))
}

/// Returns other weights for the priorities that carry data already, if there are several.
fn reweightings(baseline: &Baseline, units: &[Unit]) -> Vec<Change> {
    let (settings, used) = (&baseline.settings().priorities, in_use(baseline));
    if used.iter().count() < 2 {
        return Vec::new();
    }
    let tags_on = |priority: Priority| {
        let listed = baseline.experiment.flows.iter().map(|flow| flow.message);
        let listed =
            BTreeSet::from_iter(listed.filter(|it| it.priority == priority).map(|it| it.tag.0));
        let listed = listed.into_iter().map(|tag| baseline.experiment.tags[tag as usize].clone());
        let generated = units.iter().filter(|it| it.priority == priority).map(|it| it.tag.clone());
        Vec::from_iter(generated.chain(listed))
    };
    let mut equal = settings.weights;
    used.iter().for_each(|priority| equal[priority.index()] = 1);
    let mut layouts = vec![(1, equal, Vec::new())];
    for (step, ratio) in (2..).zip(RATIOS) {
        for priority in used.iter() {
            let mut weights = equal;
            weights[priority.index()] = ratio;
            layouts.push((step, weights, tags_on(priority)));
        }
    }
    let change = |(step, weights, favoured)| {
        let plan = PriorityPlan { favoured, ..PriorityPlan::default() };
        let mut change = Change { step, plan, ..reweighted(weights, used.iter()) };
        // Weights do not apply to a strict priority.
        if !settings.strict.and(used).is_empty() {
            change
                .overrides
                .push(("priorities.strict".into(), list(settings.strict.without(used))));
            change.title += ", none of them strict";
        }
        change
    };
    layouts.into_iter().map(change).collect()
}

fn reweighted(weights: [u16; Priority::COUNT], shown: impl Iterator<Item = Priority>) -> Change {
    let each = shown.map(|it| format!("{} for priority {}", weights[it.index()], it.index()));
    let title = format!("weights of {}", Vec::from_iter(each).join(" and "));
    Change { title, ..setting(&Remedy::Separation, WEIGHTS, format!("{weights:?}")) }
}

fn list(priorities: PrioritySet) -> String {
    format!("{:?}", Vec::from_iter(priorities.iter().map(Priority::index)))
}
