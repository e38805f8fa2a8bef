//! Which machine each node is on, and at which ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result, anyhow, ensure};
use fabric_model::ids::NodeId;
use fabric_model::settings::HostList;
use fabric_model::topology::{Tier, Topology};
use serde::{Deserialize, Serialize};

/// Ports above these are handed out to outgoing connections, which could take a dead node's.
const QUIET_PORTS: std::ops::Range<u16> = 10_000..32_768;

/// Where the user wants the nodes.
#[derive(Debug, Clone, Default)]
pub struct Spread {
    /// Names or addresses, the same on every machine. None means loopback.
    pub machines: Vec<String>,
    /// Which of them this is.
    pub machine: usize,
    /// Exceptions to the usual placement, as in `64,70-71=2`.
    pub places: Vec<String>,
    /// The first port.
    pub base_port: Option<u16>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub machines: Vec<IpAddr>,
    pub this_machine: usize,
    /// Each node's machine.
    pub homes: Vec<usize>,
    pub base_port: u16,
}

impl Layout {
    pub fn new(topology: &Topology, spread: &Spread) -> Result<Self> {
        let named = spread.machines.iter().map(|name| resolve(name));
        let mut machines = named.collect::<Result<Vec<_>>>()?;
        if machines.is_empty() {
            let chosen = spread.base_port.is_none().then(loopback_of_its_own).flatten();
            machines.push(chosen.unwrap_or(Ipv4Addr::LOCALHOST).into());
        }
        let count = machines.len();
        ensure!(spread.machine < count, "--machine must be from 0 to {}", count - 1);

        let mut homes = deal(topology, count);
        for place in &spread.places {
            move_nodes(place, topology, &mut homes, count)?;
        }
        ensure!(
            count == 1 || homes.iter().any(|&home| home != homes[0]),
            "every node is placed on one machine, so no host has a backup of its journal on \
             another; change --place, or leave out --machines"
        );
        let ports = homes.len() * 2;
        let base_port = match spread.base_port {
            Some(port) => port,
            None if count > 1 => QUIET_PORTS.start,
            None => find_free_ports(machines[0], ports)?,
        };
        ensure!(
            base_port > 0 && usize::from(base_port) + ports <= 1 << 16,
            "the fabric needs {ports} ports, which do not fit from {base_port}; change --base-port"
        );
        Ok(Self { machines, this_machine: spread.machine, homes, base_port })
    }

    pub fn is_here(&self, id: NodeId) -> bool {
        self.homes.get(id.index()) == Some(&self.this_machine)
    }

    /// Whether a node has this machine's address, so that its connections to ours cross no network.
    pub fn has_our_address(&self, id: NodeId) -> bool {
        let own = self.machines[self.this_machine];
        self.homes.get(id.index()).is_some_and(|&home| self.machines[home] == own)
    }

    /// Where its neighbours reach a node.
    pub fn link_address(&self, id: NodeId) -> SocketAddr {
        (self.machines[self.homes[id.index()]], self.base_port + id.0 as u16).into()
    }

    /// Where clients reach a host.
    pub fn client_address(&self, id: NodeId) -> SocketAddr {
        let link = self.link_address(id);
        (link.ip(), link.port() + self.homes.len() as u16).into()
    }

    /// Returns this layout with the address by which the other machines know this one, if it takes its own
    /// name for a loopback address. That is the address from which it would call them.
    pub fn as_others_see_it(&self) -> Self {
        let mut layout = self.clone();
        let own = &mut layout.machines[self.this_machine];
        // Connecting a datagram socket only looks up the route, and sends nothing.
        let towards = |other: IpAddr| {
            let any = self.listening_address((*own, 0).into());
            let socket = UdpSocket::bind(any).ok()?;
            socket.connect((other, self.base_port)).and_then(|()| socket.local_addr()).ok()
        };
        let others = self.machines.iter().copied().filter(|it| !it.is_loopback());
        if own.is_loopback()
            && let Some(address) = others.filter_map(towards).next()
        {
            *own = address.ip();
        }
        layout
    }

    /// What to listen on, to be reached at `address`. Many machines take their own name for a
    /// loopback address, which is not the one that others know them by.
    pub fn listening_address(&self, address: SocketAddr) -> SocketAddr {
        let is_alias = address.ip().is_loopback() && !self.machines.iter().all(IpAddr::is_loopback);
        match address {
            SocketAddr::V4(_) if is_alias => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
            SocketAddr::V6(_) if is_alias => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
            _ => address,
        }
    }
}

fn resolve(name: &str) -> Result<IpAddr> {
    let found = (name, 0).to_socket_addrs().ok().and_then(|all| all.min_by_key(|it| it.is_ipv6()));
    Ok(found.with_context(|| format!("cannot find the machine `{name}`; give its address"))?.ip())
}

/// Switches go round the machines. A rack's hosts go to the machine after their leaf's, because
/// the leaf is what remembers how far their disks had got. If the switches are fewer than the
/// machines, a rack's hosts go round all the machines but their leaf's.
fn deal(topology: &Topology, machines: usize) -> Vec<usize> {
    let first_switch = topology.nodes().position(|id| !topology.is_host(id)).unwrap_or(0);
    let turn = |id: NodeId| id.index().saturating_sub(first_switch);
    let switches = topology.node_count() - topology.hosts().count();
    let machines_per_rack = if switches < machines { (machines - 1).max(1) } else { 1 };
    let home = |id: NodeId| match (topology.tier(id), topology.ports(id).first()) {
        (Tier::Host, Some(uplink)) => {
            (turn(uplink.peer) + 1 + id.index() % machines_per_rack) % machines
        }
        _ => turn(id) % machines,
    };
    topology.nodes().map(home).collect()
}

fn move_nodes(
    place: &str,
    topology: &Topology,
    homes: &mut [usize],
    machines: usize,
) -> Result<()> {
    let parsed = place.split_once('=').and_then(|(nodes, machine)| {
        Some((nodes, machine.parse().ok().filter(|&it| it < machines)?))
    });
    let (nodes, machine) = parsed.with_context(|| {
        format!("`{place}` is no placement; write NODES=MACHINE, with a machine below {machines}")
    })?;
    for part in nodes.split(',') {
        // One id more than the fabric has is enough to refuse a range that is too long.
        let ids = match HostList::parse(part) {
            Some(ids) => Ok(ids.iter().take(homes.len() + 1).collect()),
            None => topology.find_named(part),
        };
        for id in ids.map_err(|it| anyhow!("`{place}` is no placement: {}", it.problem))? {
            *homes.get_mut(id.index()).with_context(|| format!("there is no node {id}"))? = machine;
        }
    }
    Ok(())
}

/// Ports that are free now may be taken by another fabric before the nodes listen on them, or while
/// a node is dead. Linux has 16 million loopback addresses, so each fabric can have its own.
fn loopback_of_its_own() -> Option<Ipv4Addr> {
    let [b, c, d] = crate::random::<3>().map(|byte| byte.clamp(1, 254));
    Some(Ipv4Addr::new(127, b, c, d)).filter(|&ip| TcpListener::bind((ip, 0)).is_ok())
}

fn find_free_ports(ip: IpAddr, count: usize) -> Result<u16> {
    let choices = QUIET_PORTS.len().saturating_sub(count).max(1) as u16;
    let draw = |_| QUIET_PORTS.start + u16::from_le_bytes(crate::random()) % choices;
    let is_free = |&first: &u16| {
        (first..=u16::MAX).take(count).all(|port| TcpListener::bind((ip, port)).is_ok())
    };
    let found = (0..100).map(draw).find(is_free);
    found.with_context(|| format!("cannot find {count} free ports in a row; give --base-port"))
}

#[cfg(test)]
mod tests {
    use fabric_model::topology::{Link, LinkProperties};
    use fabric_model::units::{Duration, Rate};

    use super::*;

    /// Hosts 0 and 1 on leaf 4, and 2 and 3 on leaf 5.
    fn two_racks() -> Topology {
        let cable = LinkProperties::new(Rate::REFERENCE, Duration::from_micros(1));
        let ends = [(0, 4), (1, 4), (2, 5), (3, 5), (4, 5)];
        let links = ends.map(|(a, b)| Link { a: NodeId(a), b: NodeId(b), cable });
        Topology::new(&[false, false, false, false, true, true], &links)
    }

    fn homes(places: &[&str]) -> Result<Vec<usize>> {
        let spread = Spread {
            machines: vec!["127.0.0.1".into(), "127.0.0.2".into()],
            places: places.iter().map(|&place| place.into()).collect(),
            ..Spread::default()
        };
        Ok(Layout::new(&two_racks(), &spread)?.homes)
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn fabrics_that_are_laid_out_before_any_of_them_listens_share_no_address() {
        let lay_out = |_| Layout::new(&two_racks(), &Spread::default()).unwrap();
        let addresses = |layout: Layout| (0..6).map(move |id| layout.link_address(NodeId(id)));
        let all: std::collections::HashSet<_> = (0..500).map(lay_out).flat_map(addresses).collect();
        assert_eq!(all.len(), 500 * 6);
    }

    #[test]
    fn hosts_do_not_share_a_machine_with_their_leaf_unless_told_to() {
        assert_eq!(homes(&[]).unwrap(), [1, 1, 0, 0, 0, 1]);
        assert_eq!(homes(&["0-1=0"]).unwrap(), [0, 0, 0, 0, 0, 1]);
        assert!(homes(&["6=0"]).is_err() && homes(&["0=2"]).is_err());
    }

    #[test]
    fn a_placement_that_leaves_no_backup_on_another_machine_is_refused() {
        assert!(homes(&["0-5=1"]).unwrap_err().to_string().contains("no host has a backup"));
    }
}
