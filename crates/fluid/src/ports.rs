//! What finding a route needs to know of each port. The topology has that in several cache lines, and a large fabric's do not
//! stay in the cache.

use fabric_model::Fabric;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::units::Bytes;
use rustc_hash::FxHashMap;

use crate::board::LinkId;
use crate::clock::Picos;
use crate::links::Links;

#[derive(Debug, Clone, Copy)]
#[repr(align(16))]
pub(crate) struct Port {
    pub link: LinkId,
    pub peer: NodeId,
    pub peer_port: PortId,
    /// An index in [`PortTable::delays`].
    delays: u32,
}

/// What leaving by one port adds to the time of a route.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Delays {
    /// The latency of the cable and the pipelines.
    pub fixed: Picos,
    pub of_kilobyte: Picos,
    pub of_ack: Picos,
    /// How much longer the longest cable of the port's link is.
    pub skew: Picos,
}

pub(crate) struct PortTable {
    /// All ports, node after node, and where each node's begin.
    ports: Vec<Port>,
    firsts: Vec<u32>,
    /// Most ports have the delays of many others.
    delays: Vec<Delays>,
}

impl PortTable {
    pub fn new(fabric: &Fabric, links: &Links) -> Self {
        let (topology, latency) = (&fabric.topology, fabric.latency());
        let mut table = Self { ports: Vec::new(), firsts: Vec::new(), delays: Vec::new() };
        let (mut known, ack) = (FxHashMap::default(), fabric.header_and_ack().1);
        for node in topology.nodes() {
            table.firsts.push(table.ports.len() as u32);
            for (port, far) in topology.port_ids(node).zip(topology.ports(node)) {
                let (way, link) = (topology.outgoing(node, port), links.at(node, port));
                let own = Delays {
                    fixed: latency.fixed(way).as_picos(),
                    of_kilobyte: way.cable.rate.byte_time().times(Bytes(1000)).as_picos(),
                    of_ack: latency.hop(way, ack).as_picos(),
                    skew: (links.all[link as usize].longest_delay - way.cable.delay).as_picos(),
                };
                let delays = *known.entry(own).or_insert_with(|| {
                    table.delays.push(own);
                    table.delays.len() as u32 - 1
                });
                table.ports.push(Port { link, peer: far.peer, peer_port: far.peer_port, delays });
            }
        }
        table
    }

    #[inline]
    pub fn at(&self, node: NodeId, port: PortId) -> Port {
        self.ports[self.firsts[node.index()] as usize + port.index()]
    }

    /// Returns the sum of one `delay` of each of these `ports`.
    #[inline]
    pub fn sum(&self, ports: &[Port], delay: impl Fn(&Delays) -> Picos) -> Picos {
        ports.iter().map(|it| delay(&self.delays[it.delays as usize])).sum()
    }
}
