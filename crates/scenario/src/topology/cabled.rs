//! The topology `cables`: any fabric, as lists of its named devices and of the cables between them.
//! `config import` writes these.

use std::collections::BTreeMap;

use fabric_model::ids::NodeId;
use fabric_model::invalid::{Invalid, require};
use fabric_model::topology::{DeviceName, Link, Medium, Topology, check_port_name};
use fabric_model::units::{Bytes, Duration, Length, Rate};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::cables::{DEFAULT_CABLE, LinkOverrides, NamedLinks, apply_overrides};
use super::check_size;
use super::hpcc::check_routes;
use super::lengths::Lengths;
use super::servers::{ServerShape, Servers};
use crate::document::TomlNode;
use crate::error::Error;

/// Named devices, and every cable between them.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Cabled {
    /// The rate of each cable that gives none.
    #[serde(default = "super::default_rate")]
    rate: Rate,
    /// The one-way delay of each cable that gives neither a delay nor a length. It is 1 µs if there is
    /// no `length` either.
    delay: Option<Duration>,
    /// The length of each such cable, in place of `delay`.
    length: Option<Lengths>,
    /// What cables that have a `length` are made of. Unset, they are copper up to 5 m, and
    /// otherwise fibre.
    medium: Option<Medium>,
    /// The probability that a link loses a packet.
    // Off by default, so that links are healthy. Set it to test recovery from loss. It has no gain,
    // and journal/007-paths.md has what it costs.
    #[serde(default)]
    loss: f64,
    /// Groups of devices. Nodes get their ids in this order, from 0.
    devices: Vec<Devices>,
    /// Every cable. A node's ports are numbered in the order of its cables, from 1.
    cables: Vec<Cable>,
    /// Overrides for the links between two nodes. Of two that name the same link, the later wins.
    #[serde(default)]
    links: Vec<NamedLinks>,
}

/// Devices that have the same role.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Devices {
    /// What they are.
    role: Role,
    /// Their names, which all inputs and outputs then use in place of names such as `leaf-4`.
    #[schemars(with = "Vec<String>")]
    names: Vec<DeviceName>,
}

/// What a device is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
enum Role {
    /// A host with one NIC, which may have several ports.
    Host,
    /// A GPU server as `[servers]` describes it, which has a node for each GPU.
    Server,
    /// A host that is set aside for storage.
    Storage,
    /// A switch.
    Switch,
    /// A switch of a separate network, which carries only traffic to and from storage hosts.
    StorageSwitch,
}

/// One cable.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Cable {
    /// The device at one end. In a server, name the NIC too, as in "gpu07/nic-3", or else a GPU that has
    /// none, as in "gpu07/gpu-1".
    a: String,
    /// The name of the port at that end, such as "Ethernet80", which outputs then use in place of its number.
    #[serde(skip_serializing_if = "Option::is_none")]
    a_port: Option<String>,
    /// The device at the other end.
    b: String,
    /// The name of the port at the other end.
    #[serde(skip_serializing_if = "Option::is_none")]
    b_port: Option<String>,
    /// Its rate.
    #[serde(skip_serializing_if = "Option::is_none")]
    rate: Option<Rate>,
    /// Its one-way delay.
    #[serde(skip_serializing_if = "Option::is_none")]
    delay: Option<Duration>,
    /// Its length, in place of `delay`.
    #[serde(skip_serializing_if = "Option::is_none")]
    length: Option<Length>,
    /// The headroom of the switch ports at its ends, which applies if `switch.headroom` is "by-cable".
    #[serde(skip_serializing_if = "Option::is_none")]
    headroom: Option<Bytes>,
}

/// The nodes that the devices make.
#[derive(Default)]
struct Nodes {
    /// For each node, its device's name and role.
    all: Vec<(DeviceName, Role)>,
    /// Each device's first node.
    first: BTreeMap<String, NodeId>,
    /// What each server consists of. It is `None` if there are no servers.
    shape: Option<ServerShape>,
}

impl Cabled {
    /// Builds it. `table` is the scenario's `[topology]`, at which errors point.
    pub fn build(
        &mut self,
        servers: Option<&mut Servers>,
        table: &TomlNode,
    ) -> Result<Topology, Error> {
        let locate = |invalid| table.locate_error(invalid);
        super::fill_in_delay(&mut self.delay, self.length.as_ref());
        let (length, loss) = (self.length.clone(), Some(self.loss));
        let (rate, delay, medium) = (Some(self.rate), self.delay, self.medium);
        let all = LinkOverrides { rate, delay, length, medium, loss };
        all.check("").map_err(locate)?;
        let nodes = self.nodes(servers).map_err(locate)?;

        let (mut links, mut overrides) = (Vec::new(), Vec::new());
        let mut ports = vec![Vec::new(); nodes.all.len()];
        for (index, cable) in self.cables.iter().enumerate() {
            let entry = table.items("cables").get(index).unwrap_or(table);
            let (link, own) =
                cable.read(&nodes, &mut ports).map_err(|it| entry.locate_error(it))?;
            links.push(link);
            overrides.push(own.or(&all));
        }
        apply_overrides(&mut links, |index, _| (&overrides[index], index), &self.links)
            .map_err(locate)?;
        let topology = nodes.into_topology(&links).with_port_names(ports);
        check_routes(&topology).map_err(|error| error.at(table.location_of("devices")))?;
        Ok(topology)
    }

    fn nodes(&self, servers: Option<&mut Servers>) -> Result<Nodes, Invalid> {
        let count = |is_wanted: fn(Role) -> bool| -> u64 {
            let groups = self.devices.iter().filter(|group| is_wanted(group.role));
            groups.map(|group| group.names.len() as u64).sum()
        };
        let server_count = count(|role| role == Role::Server);
        let mut nodes = Nodes::default();
        let mut gpus = 1;
        if let Some(servers) = servers {
            let expected = "left out, unless some devices have the role \"server\"";
            require(server_count > 0, "servers", expected)?;
            gpus = nodes.shape.insert(servers.settle()?).gpus;
            let hosts = u32::try_from(server_count * u64::from(gpus)).unwrap_or(0);
            servers.count_servers(hosts, gpus)?;
        } else if server_count > 0 {
            let remedy = "add a [servers] table, which may be empty";
            return Err(Invalid::new(&["devices"], "nothing says what a server is", remedy));
        }
        let total = count(|role| role != Role::Server) + server_count * u64::from(gpus);
        check_size(total, count(Role::is_switch), self.cables.len() as u64, &["devices"])?;
        for Devices { role, names } in &self.devices {
            for &name in names {
                if nodes.first.insert(name.into(), NodeId(nodes.all.len() as u32)).is_some() {
                    let problem = format!("two devices are called {name}");
                    return Err(Invalid::new(&["devices"], problem, "list each device once"));
                }
                let count = if *role == Role::Server { gpus } else { 1 };
                nodes.all.extend((0..count).map(|_| (name, *role)));
            }
        }
        Ok(nodes)
    }
}

impl Role {
    fn is_switch(self) -> bool {
        matches!(self, Self::Switch | Self::StorageSwitch)
    }
}

impl Cable {
    /// Returns its link, and what it says of the link's properties. It adds the names of its ends to its nodes' `ports`.
    fn read(
        &self,
        nodes: &Nodes,
        ports: &mut [Vec<Option<String>>],
    ) -> Result<(Link, LinkOverrides), Invalid> {
        let (a, b) = (nodes.find(&self.a)?, nodes.find(&self.b)?);
        let refuse = |problem: String, remedy: &str| Err(Invalid::new(&[], problem, remedy));
        if a == b {
            return refuse(format!("this cable joins {} to itself", self.a), "join two devices");
        }
        let roles = [a, b].map(|node| nodes.all[node.index()].1);
        if roles.contains(&Role::Switch) && roles.contains(&Role::StorageSwitch) {
            let problem = "this cable joins the separate storage network to another switch";
            return refuse(problem.to_owned(), "give all those switches the role \"switch\"");
        }
        for (node, name, port) in [(a, &self.a, &self.a_port), (b, &self.b, &self.b_port)] {
            let ports = &mut ports[node.index()];
            if let Some(text) = port {
                check_port_name(text)?;
                if ports.contains(port) {
                    return refuse(
                        format!("{text} of {name} has two cables"),
                        "give each port one cable",
                    );
                }
            }
            ports.push(port.clone());
            if ports.len() > Topology::MAX_PORTS {
                let remedy = format!("give it at most {} cables", Topology::MAX_PORTS);
                return refuse(format!("{name} has too many ports"), &remedy);
            }
        }
        let length = self.length.map(|length| Lengths::InTurn(vec![length]));
        let own =
            LinkOverrides { rate: self.rate, delay: self.delay, length, ..Default::default() };
        own.check("")?;
        let mut cable = DEFAULT_CABLE;
        cable.headroom = self.headroom;
        Ok((Link { a, b, cable }, own))
    }
}

impl Nodes {
    /// Returns the node at one `end` of a cable.
    fn find(&self, end: &str) -> Result<NodeId, Invalid> {
        let refuse = |remedy: String| {
            Invalid::new(
                &[],
                format!("no cable can end at `{:.60}`", end.escape_debug().to_string()),
                remedy,
            )
        };
        let (device, part) = end.split_once('/').map_or((end, None), |(it, part)| (it, Some(part)));
        let unknown = || refuse("name one of the `devices` of the topology".to_owned());
        let &first = self.first.get(device).ok_or_else(unknown)?;
        let Some(shape) = self.shape.filter(|_| self.all[first.index()].1 == Role::Server) else {
            let only_name = || refuse(format!("write only {device}, which is not a server"));
            return part.is_none().then_some(first).ok_or_else(only_name);
        };
        let nics = shape.gpus_with_nics();
        let number =
            |kind, count| part?.strip_prefix(kind)?.parse::<u32>().ok().filter(|&it| it < count);
        let of_nic = number("nic-", nics).map(|nic| nic * (shape.gpus / nics));
        let index = of_nic.or_else(|| number("gpu-", shape.gpus));
        let remedy = || refuse(format!("name one of {device}/nic-0 to {device}/nic-{}", nics - 1));
        index.map(|index| NodeId(first.0 + index)).ok_or_else(remedy)
    }

    fn into_topology(self, links: &[Link]) -> Topology {
        let having = |role| {
            let nodes = (0..).map(NodeId).zip(&self.all);
            Vec::from_iter(nodes.filter(|(_, it)| it.1 == role).map(|(node, _)| node))
        };
        let is_switch = Vec::from_iter(self.all.iter().map(|(_, role)| role.is_switch()));
        let mut topology = Topology::new(&is_switch, links)
            .with_storage(having(Role::Storage))
            .with_storage_network(&having(Role::StorageSwitch));
        if let Some(shape) = self.shape {
            topology = shape.group(&having(Role::Server), topology);
        }
        topology.with_device_names(self.all.iter().map(|&(name, _)| name).collect())
    }
}
