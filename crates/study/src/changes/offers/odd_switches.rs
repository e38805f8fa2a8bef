//! Makes single switches like the others. Their own keys win over `[switch]`, so no other change reaches them.

use fabric_model::settings::OwnTable;
use itertools::Itertools;

use super::{Baseline, Change};
use crate::changes::change::Remedy;

pub(super) fn changes(baseline: &Baseline) -> Vec<Change> {
    [ecn_back_on(baseline), usual_thresholds(baseline)].into_iter().flatten().collect()
}

fn ecn_back_on(baseline: &Baseline) -> Option<Change> {
    let fabric = &baseline.experiment.fabric;
    let switches = fabric.topology.nodes().filter(|&it| !fabric.topology.is_host(it));
    let keys = Vec::from_iter(switches.filter_map(|it| fabric.key_that_stops_ecn(it)).unique());
    let tables = Vec::from_iter(keys.iter().map(|key| key.trim_end_matches(".ecn.enabled")));
    let title = format!("ECN turned on in {}", in_words(&tables)?);
    let overrides = keys.iter().map(|key| (key.clone(), "true".to_owned())).collect();
    Some(Change::new(Remedy::LikeOtherSwitches, "ECN of single switches", title, overrides))
}

fn usual_thresholds(baseline: &Baseline) -> Option<Change> {
    let (mut tables, mut overrides) = (Vec::new(), Vec::new());
    for table in baseline.settings().switch.own_tables().filter(|it| it.tier.is_none()) {
        let keys = thresholds_in(table);
        tables.extend((!keys.is_empty()).then(|| table.key()));
        overrides.extend(keys.iter().map(|key| (format!("{}.{key}", table.key()), "none".into())));
    }
    let tables = in_words(&Vec::from_iter(tables.iter().map(String::as_str)))?;
    let title = format!("the other switches' thresholds and headroom in {tables}");
    Some(Change::new(Remedy::LikeOtherSwitches, "thresholds of single switches", title, overrides))
}

/// The keys of a `table` that an operator can choose. Another chip may need other values, so it keeps its own.
fn thresholds_in(table: OwnTable) -> Vec<String> {
    let own = table.settings;
    if own.preset.is_some() || own.buffer.is_some() {
        return Vec::new();
    }
    let mut keys = Vec::new();
    let mut add = |key: &str, is_set: bool| keys.extend(is_set.then(|| key.to_owned()));
    add("alpha", own.alpha.is_some());
    add("xoff", own.xoff.is_some());
    add("xon_offset", own.xon_offset.is_some());
    add("lossy_alpha", own.lossy_alpha.is_some());
    add("headroom", own.headroom.is_some());
    add("shared_headroom", own.shared_headroom.is_some());
    add("ecn.kmin", own.ecn.kmin.is_some());
    add("ecn.kmax", own.ecn.kmax.is_some());
    add("ecn.pmax", own.ecn.pmax.is_some());
    for (rate, ecn) in &own.ecn.by_rate {
        add(&format!("ecn.by_rate.{rate}.kmin"), ecn.kmin.is_some());
        add(&format!("ecn.by_rate.{rate}.kmax"), ecn.kmax.is_some());
        add(&format!("ecn.by_rate.{rate}.pmax"), ecn.pmax.is_some());
    }
    keys
}

/// "`[switch.named.leaf-0]` and 2 more tables".
fn in_words(tables: &[&str]) -> Option<String> {
    Some(match tables {
        [] => return None,
        [only] => format!("`[{only}]`"),
        [first, second] => format!("`[{first}]` and `[{second}]`"),
        [first, rest @ ..] => format!("`[{first}]` and {} more tables", rest.len()),
    })
}
