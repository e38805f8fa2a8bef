//! Writes the end of an imported scenario: an example of a load, and the devices and cables.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use fabric_model::ids::Priority;
use fabric_model::topology::check_port_name;
use itertools::Itertools;

use super::devices::{Devices, Role};
use super::input::Error;
use super::links::{Link, Span};
use super::notes::{counted, first_of, printable, wrapping};
use super::tally::commonest;

/// The most hosts that answer the example's read.
const MAX_FAN_IN: usize = 32;

/// Returns the fabric in a few words.
pub(super) fn summary(devices: &Devices, links: &[Link]) -> String {
    let count =
        |is_wanted: fn(Role) -> bool| devices.iter().filter(|it| is_wanted(it.role)).count();
    let counts = [
        (count(|role| role == Role::Server), "GPU server"),
        (count(|role| role == Role::Host), "host"),
        (count(|role| role == Role::Storage), "storage host"),
        (count(Role::is_switch), "switch"),
        (links.len(), "cable"),
    ];
    first_of(5, counts.iter().filter(|it| it.0 > 0).map(|&(count, noun)| counted(count, noun)))
}

/// Returns an incast among hosts that can all reach each other, so that the scenario runs as it is.
pub(super) fn example_load(
    devices: &Devices,
    links: &[Link],
    priority: Priority,
) -> Result<String, Error> {
    let mut by_network = BTreeMap::<String, Vec<_>>::new();
    for link in links {
        let [a, b] = &link.cable.ends;
        for (near, far) in
            [(a, b), (b, a)].into_iter().filter(|it| !devices.at(it.0).role.is_switch())
        {
            let network = match devices.at(far).role {
                Role::Switch => devices.at(far).network.clone(),
                Role::StorageSwitch => continue,
                _ => link.cable.to_string(),
            };
            by_network.entry(network).or_default().push((&near.device, devices.node_in_load(near)));
        }
    }
    // Two GPUs of one server would not use the network, so each device takes part once.
    let hosts = by_network.values().map(|it| it.iter().unique_by(|it| it.0).collect_vec());
    let hosts = hosts.max_by_key(Vec::len).unwrap_or_default();
    let mut hosts = Vec::from_iter(hosts.into_iter().map(|(_, node)| node.clone()));
    // A server that is alone has only its own GPUs. Without two NICs on one network, they share a domain.
    let clients = devices.iter().filter(|it| matches!(it.role, Role::Server | Role::Host));
    if let Ok(server) = clients.exactly_one()
        && server.role == Role::Server
        && hosts.len() < 2
    {
        let nics = by_network.into_values().map(|it| it.into_iter().map(|it| it.1).unique());
        let nics = nics.map(Vec::from_iter).max_by_key(Vec::len).filter(|it| it.len() > 1);
        hosts = nics.unwrap_or_else(|| [0, 1].map(|it| format!("{}/gpu-{it}", server.name)).into());
    }
    let [client, servers @ ..] = &hosts[..] else { return Err(no_path()) };
    if servers.is_empty() {
        return Err(no_path());
    }
    let spread = servers.iter().step_by(servers.len().div_ceil(MAX_FAN_IN));
    Ok(format!(
        "\n# AN EXAMPLE LOAD, which is not from the files: one host reads from others, all at once. Replace it\n\
         # with your own (see `fabric-bench settings`), or run with --flows FILE.\n\
         [[reads]]\ntag = \"example\"\nclients = [\"{client}\"]\nservers = {}\nbytes = \"1MiB\"\npriority = {priority}\n",
        names(spread)
    ))
}

fn no_path() -> Error {
    Error::of_all("the cables join no two hosts to each other", "add the cables between switches")
}

/// Returns a TOML list of `names`, over several lines if it is long.
fn names<'a>(names: impl Iterator<Item = &'a String>) -> String {
    let line = names.map(|name| format!("\"{name}\"")).join(", ");
    if line.len() <= 90 {
        return format!("[{line}]");
    }
    let options = wrapping(110).initial_indent("  ").subsequent_indent("  ");
    format!("[\n{},\n]", textwrap::fill(&line, options))
}

fn assignment(span: Span) -> String {
    match span {
        Span::Length(length) => format!("length = \"{length}\""),
        Span::Delay(delay) => format!("delay = \"{delay}\""),
    }
}

/// Returns the `[topology]` table with all its devices and cables. There is at least one link.
pub(super) fn tables(devices: &Devices, links: &[Link]) -> String {
    const SOME: &str = "the example load has found a link";
    let rate = commonest(links.iter().map(|link| link.rate)).expect(SOME);
    let span = links.iter().map(|link| link.span).sorted().dedup_with_count().max().expect(SOME).1;
    let mut text = format!(
        "\n[topology]\nkind = \"cables\"\n# A cable has these unless it gives its own.\nrate = \"{rate}\"\n{}\n\
         # A node's ports are numbered from 1 in this order.\ncables = [\n",
        assignment(span)
    );
    let mut named = BTreeSet::new();
    for link in links {
        let (mut fields, mut unnamed) = (Vec::new(), Vec::new());
        for (key, end) in ["a", "b"].into_iter().zip(&link.cable.ends) {
            let (node, port) = (devices.node_at(end), end.port());
            fields.push(format!("{key} = \"{node}\""));
            if check_port_name(port).is_ok() && named.insert((node, port)) {
                fields.push(format!("{key}_port = \"{port}\""));
            } else if !port.is_empty() {
                unnamed.push(end);
            }
        }
        fields.extend((link.rate != rate).then(|| format!("rate = \"{}\"", link.rate)));
        fields.extend((link.span != span).then(|| assignment(link.span)));
        fields.extend(link.headroom.map(|size| format!("headroom = \"{size}\"")));
        let ports = unnamed.iter().join(" to ");
        let comment = if ports.is_empty() { ports } else { format!("  # {}", printable(&ports)) };
        _ = writeln!(text, "  {{ {} }},{comment}", fields.join(", "));
    }
    text += "]\n\n# Nodes get their ids in this order, from 0. A server has a node for each of its GPUs.";
    for (role, group) in &devices.iter().chunk_by(|device| device.role) {
        let role = match role {
            Role::Server => "server",
            Role::Host => "host",
            Role::Storage => "storage",
            Role::Switch => "switch",
            Role::StorageSwitch => "storage-switch",
        };
        let names = names(group.map(|device| &device.name));
        _ = writeln!(text, "\n[[topology.devices]]\nrole = \"{role}\"\nnames = {names}");
    }
    text
}
