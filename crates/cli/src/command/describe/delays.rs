//! What delays a packet on an empty fabric: the cables of each tier, the switches and the NICs.

use std::collections::BTreeMap;
use std::fmt::Display;

use fabric_model::Fabric;
use fabric_model::topology::{LinkProperties, Topology};
use fabric_model::units::Duration;

use super::{TIERS, height};
use crate::table::table;

/// Returns a table with a row for the links between each pair of tiers.
pub(super) fn cables(topology: &Topology) -> impl Display {
    let mut by_tiers = BTreeMap::<_, Vec<LinkProperties>>::new();
    for node in topology.nodes() {
        for port in topology.ports(node).iter().filter(|port| node < port.peer) {
            let mut heights = [node, port.peer].map(|end| height(topology, end));
            heights.sort_unstable();
            by_tiers.entry(heights).or_default().push(port.cable);
        }
    }
    let rows = by_tiers.into_iter().map(|([lower, upper], cables)| {
        let lengths = Vec::from_iter(cables.iter().filter_map(|cable| cable.length));
        let length = match lengths.len() {
            0 => "not given".to_owned(),
            count if count == cables.len() => span(lengths),
            count => format!("{} on {count} of them", span(lengths)),
        };
        let delays = cables.iter().map(|cable| cable.delay.to_tenths_of_a_nanosecond());
        let tiers = format!("{} to {}", TIERS[lower].1, TIERS[upper].1);
        [tiers, cables.len().to_string(), length, span(delays.collect())]
    });
    table(["cables", "links", "length", "delay"], rows)
}

/// Says which latencies the switches and NICs have under the scheme `label`.
pub(super) fn latencies(label: &str, fabric: &Fabric) -> String {
    let (switch, nic) = (&fabric.settings.switch, &fabric.settings.nic);
    if switch.latency + fabric.latency().in_nics() == Duration::ZERO {
        return format!("Under {label}, switches and NICs add no latency.");
    }
    format!(
        "Under {label}, a packet takes {} to cross a switch, {} to leave a NIC and {} to enter one.",
        switch.latency, nic.send_latency, nic.receive_latency
    )
}

/// "3m" if all `values` are alike, and otherwise their range, as in "3m to 20m".
fn span<T: Ord + Display>(values: Vec<T>) -> String {
    match values.iter().min().zip(values.iter().max()) {
        Some((least, most)) if least == most => least.to_string(),
        Some((least, most)) => format!("{least} to {most}"),
        None => String::new(),
    }
}
