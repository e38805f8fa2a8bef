//! The changes that every search may make without being asked. None of them buys hardware, and none
//! makes a lossless load lossy.

mod balancing;
mod odd_switches;
mod parameters;
mod placement;
mod priorities;
mod thresholds;
mod transport;

pub(super) use balancing::with_what_it_needs;
pub(super) use placement::{other_placement_keys, other_placements};
pub(super) use transport::uses_nccl;

use super::Change;
use super::baseline::Baseline;
use super::change::Remedy;
use super::key_path::KeyPath;
use super::space::Space;
use crate::Axis;

/// Returns every change that may suit this scenario. The caller leaves out those that cannot be run.
pub(super) fn changes(baseline: &Baseline) -> Vec<Change> {
    let offers = [
        odd_switches::changes,
        parameters::changes,
        thresholds::changes,
        transport::changes,
        priorities::changes,
        balancing::changes,
        placement::changes,
    ];
    offers.iter().flat_map(|offer| offer(baseline)).collect()
}

/// Returns the numeric axes: the scheme's parameters, and the thresholds of ECN and of PFC.
pub(super) fn axes(baseline: &Baseline) -> Vec<Axis> {
    let label = &baseline.label;
    let in_full = |Axis { key, values }| {
        let key: String = key;
        let setting = key.strip_prefix("set.").map(str::to_owned);
        Axis { key: setting.unwrap_or_else(|| format!("scheme.{label}.{key}")), values }
    };
    let own = Space::of(&baseline.experiment.fabric, label, &[]).0.into_iter().map(in_full);
    own.chain(thresholds::pfc_axis(baseline)).collect()
}

/// Returns the title of a change that gives one `key` this `value`.
pub(super) fn title_of(key: &str, value: &str) -> String {
    let path = KeyPath::new(key);
    let speed = key.split_once("by_rate.").and_then(|(_, rest)| rest.rsplit_once('.'));
    let ports = speed.map_or(String::new(), |(speed, _)| format!(" on {speed} ports"));
    match &path.name[..] {
        "switch.ecn.kmin" => format!("an ECN Kmin of {value}{ports}"),
        "switch.ecn.kmax" => format!("an ECN Kmax of {value}{ports}"),
        "switch.ecn.pmax" => format!("an ECN Pmax of {value}{ports}"),
        "switch.alpha" => format!("a dynamic PFC threshold with an alpha of {value}"),
        "switch.xoff" if value == "none" => "a dynamic PFC threshold".to_owned(),
        "switch.xoff" => format!("a static PFC threshold of {value}"),
        "switch.buffer" => format!("{value} of buffer in each switch"),
        "cbfc.enabled" if value == "true" => "credit-based flow control in place of PFC".to_owned(),
        "switch.preset" => format!("{value} switches"),
        "topology.leaf_uplinks" => format!("{value} uplinks on each leaf"),
        "topology.spine_uplinks" => format!("{value} uplinks on each spine"),
        "topology.spines" => format!("{value} spines"),
        "topology.rate" => format!("links of {value}"),
        "nic.qps" if value == "1" => "1 QP for each connection".to_owned(),
        "nic.qps" if value != "per-message" => format!("{value} QPs for each connection"),
        _ if path.is_in("scheme") => {
            let name = key.rsplit('.').next().unwrap_or(key);
            format!("{}'s `{name}` at {value}", path.label.unwrap_or_default())
        }
        _ => format!("`{key}` at {value}"),
    }
}

/// Returns the change that gives one `key` this `value`. Other values of the key are its alternatives.
fn setting(remedy: &Remedy, key: &str, value: impl ToString) -> Change {
    let value = value.to_string();
    Change::new(remedy.clone(), key, title_of(key, &value), vec![(key.to_owned(), value)])
}

fn overrides(assignments: &[(&str, &str)]) -> crate::Overrides {
    assignments.iter().map(|&(key, value)| (key.to_owned(), value.to_owned())).collect()
}
