//! The lists of switches and cables, and the `topology.dot` from which Cumulus Linux checks the cabling.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::topology::{LinkProperties, Tier, Topology};
use itertools::Itertools;

use super::{Export, File, Format, ports};
use crate::import::{suggests_nic, suggests_server, suggests_storage};
use crate::names::{self, PortNames};

/// A cable, by the node and the port at each end.
type Cable = ([(NodeId, PortId); 2], LinkProperties);

pub(super) fn files(export: &Export, formats: &[Format]) -> Vec<File> {
    let fabric = &export.experiment.fabric;
    let cables = cables(&fabric.topology);
    let given = export.sonic_ports.with_given(&fabric.topology);
    let mut files = vec![switch_list(fabric), cable_list(export, &cables, &given)];
    if formats != [Format::Nvue] {
        files.push(File::of_lines("topology.dot", &graph(export, &cables, &given)));
    }
    if formats.contains(&Format::Nvue) {
        files
            .push(File::of_lines("nvue/topology.dot", &graph(export, &cables, &export.nvue_ports)));
    }
    files
}

pub(super) fn csv<const COLUMNS: usize>(
    name: &str,
    header: [&str; COLUMNS],
    rows: impl Iterator<Item = [String; COLUMNS]>,
) -> File {
    const IN_MEMORY: &str = "writing to memory cannot fail";
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header).expect(IN_MEMORY);
    for row in rows {
        writer.write_record(row).expect(IN_MEMORY);
    }
    File::new(name, writer.into_inner().expect(IN_MEMORY))
}

/// Lists every cable once, in an order in which each node's ports come up one after another. A reader
/// that numbers ports in the order of the cables thus gets the same numbers, and so the same ECMP paths.
fn cables(topology: &Topology) -> Vec<Cable> {
    let mut next_port = vec![PortId(0); topology.node_count()];
    let mut cables = Vec::new();
    let mut waiting = Vec::from_iter(topology.nodes());
    waiting.reverse();
    while let Some(&node) = waiting.last() {
        let port = next_port[node.index()];
        match topology.ports(node).get(port.index()) {
            Some(link) if next_port[link.peer.index()] == link.peer_port => {
                cables.push(([(node, port), (link.peer, link.peer_port)], link.cable));
                next_port[node.index()].0 += 1;
                next_port[link.peer.index()].0 += 1;
            }
            // The peer has earlier ports. Ports were numbered from one list of links, so this ends.
            Some(link) => waiting.push(link.peer),
            None => _ = waiting.pop(),
        }
    }
    cables
}

fn role(tier: Tier) -> &'static str {
    match tier {
        Tier::Host => "host",
        Tier::Leaf => "leaf",
        Tier::Spine => "spine",
        Tier::Core => "core",
    }
}

fn switch_list(fabric: &Fabric) -> File {
    let topology = &fabric.topology;
    let row = |switch| {
        let settings = fabric.switch_settings(switch);
        let mut by_speed = BTreeMap::new();
        for port in topology.ports(switch) {
            by_speed.entry(ports::megabits(port.cable.rate)).or_insert((0, port.cable.rate)).0 += 1;
        }
        [
            names::device(topology, switch),
            role(topology.tier(switch)).to_owned(),
            settings.preset.clone().unwrap_or_default(),
            settings.buffer.0.to_string(),
            topology.ports(switch).len().to_string(),
            by_speed.values().map(|(count, rate)| format!("{count} x {rate}")).join(" + "),
        ]
    };
    let header = ["switch", "tier", "chip", "buffer_bytes", "ports", "speeds"];
    csv("switches.csv", header, ports::switches(fabric).map(row))
}

/// Returns the part of a server, such as `nic-3`, that has a `port` of `node`, if the scenario names that port. A name
/// that the export has made up shows the part itself.
fn part_at(export: &Export, (node, port): (NodeId, PortId)) -> Option<String> {
    let topology = &export.experiment.fabric.topology;
    topology.given_port_name(node, port)?;
    names::part(topology, node, export.gpus_per_nic)
        .map(|(kind, number)| format!("{kind}-{number}"))
}

fn cable_list(export: &Export, cables: &[Cable], given: &PortNames) -> File {
    let topology = &export.experiment.fabric.topology;
    let row = |&([a, b], cable): &Cable| {
        let name = |names: &PortNames, (node, port)| names.at(node, port).to_owned();
        [
            names::device(topology, a.0),
            name(given, a),
            names::device(topology, b.0),
            name(given, b),
            cable.rate.to_string(),
            ports::metres(cable).to_string(),
            cable.delay.to_string(),
            name(&export.nvue_ports, a),
            name(&export.nvue_ports, b),
            name(&export.sonic_ports, a),
            name(&export.sonic_ports, b),
            part_at(export, a).unwrap_or_default(),
            part_at(export, b).unwrap_or_default(),
        ]
    };
    let header = [
        "a",
        "a_port",
        "b",
        "b_port",
        "rate",
        "metres",
        "delay",
        "a_port_nvue",
        "b_port_nvue",
        "a_port_sonic",
        "b_port_sonic",
        "a_node",
        "b_node",
    ];
    csv("cables.csv", header, cables.iter().map(row))
}

/// Returns the lines of a `topology.dot`. The attributes say what no switch's configuration does: which
/// devices are hosts, what was assumed of their hardware, and each cable's exact delay.
fn graph(export: &Export, cables: &[Cable], ports: &PortNames) -> Vec<String> {
    let topology = &export.experiment.fabric.topology;
    let mut lines = vec!["graph fabric {".to_owned()];
    let declare = |node| {
        let (name, role) = (names::device(topology, node), role(topology.tier(node)));
        let attributes =
            hardware(export, node).into_iter().map(|(key, it)| format!(r#", {key}="{it}""#));
        format!(r#"    "{name}" [function="{role}"{}];"#, String::from_iter(attributes))
    };
    lines.extend(topology.nodes().map(declare).unique());
    for (ends, LinkProperties { rate, delay, .. }) in cables {
        let [a, b] = ends.map(|(node, port)| {
            format!(r#""{}":"{}""#, names::device(topology, node), ports.at(node, port))
        });
        let parts = ["a", "b"].into_iter().zip(*ends);
        let parts = parts
            .filter_map(|(key, end)| Some(format!(r#", {key}_node="{}""#, part_at(export, end)?)));
        let parts = String::from_iter(parts);
        lines.push(format!(r#"    {a} -- {b} [rate="{rate}", delay="{delay}"{parts}];"#));
    }
    lines.push("}".to_owned());
    lines
}

/// Returns what was assumed of the switch or the GPU server that `node` is or belongs to.
fn hardware(export: &Export, node: NodeId) -> Vec<(&'static str, String)> {
    let fabric = &export.experiment.fabric;
    let (topology, switch) = (&fabric.topology, fabric.switch_settings(node));
    let mut all = Vec::new();
    if !topology.is_host(node) {
        all.extend(switch.preset.clone().map(|chip| ("chip", chip)));
        all.extend(switch.queue_limit.map(|limit| ("queue_limit", limit.to_string())));
        all.push(("cell", switch.cell.to_string()));
        all.push(("slices", switch.slices.to_string()));
        all.push(("latency", switch.latency.to_string()));
    } else if let Some(server) = topology.server_of(node) {
        // Only the last domain can be smaller than the others.
        let domain = topology.domains().next().map_or(1, |it| topology.hosts_of_domain(it).len());
        all.extend(export.gpu.map(|gpu| ("gpu", gpu.name())));
        let gpus = topology.hosts_of(server).len() as u32;
        all.push(("gpus", gpus.to_string()));
        all.push(("nics", (gpus / export.gpus_per_nic).to_string()));
        all.push(("domain", domain.to_string()));
        let mut limits = topology.hosts_of(server).iter().filter_map(|&it| topology.pcie_limit(it));
        all.extend(limits.next().map(|rate| ("pcie_rate", rate.to_string())));
        if let Some(scale_up) = topology.scale_up() {
            all.push(("scale_up_rate", scale_up.rate.to_string()));
            all.push(("scale_up_latency", scale_up.latency.to_string()));
        }
    } else {
        let (name, is_storage) = (names::device(topology, node), topology.is_storage(node));
        if is_storage != suggests_storage(&name) {
            all.push(("storage", is_storage.to_string()));
        }
        let has_nic =
            topology.port_ids(node).any(|it| suggests_nic(export.sonic_ports.at(node, it)));
        if !is_storage && (has_nic || suggests_server(&name, topology.ports(node).len())) {
            all.push(("server", false.to_string()));
        }
    }
    all
}
