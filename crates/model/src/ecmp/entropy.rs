//! How a NIC chooses the path of a new QP: one of its own ports, and the entropy that switches
//! hash.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Hash, Header, choose_port, key_of, source_port};
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, PortId, Priority};
use crate::random::{Random, mix};
use crate::topology::{Routes, Topology};

/// What identifies a QP for the choice of its path.
///
/// QP ids depend on the order in which QPs are opened, which differs between schemes. A fair
/// comparison needs the same paths under every scheme, so paths are drawn from this instead.
#[derive(Clone, Copy)]
pub(crate) enum QpIdentity {
    /// A QP that carries only this message.
    Message(MessageId),
    /// QP number `turn` of the pool that two hosts share for one priority and channel.
    Pool { turn: u64, priority: Priority, channel: u8 },
}

/// The sender's part in the choice of a QP's path.
pub(crate) struct QpPath {
    /// The host's port by which the QP's packets leave.
    pub port: PortId,
    /// The UDP source port, which switches hash.
    pub entropy: u16,
}

/// Chooses the paths of one host's QPs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct EntropyPicker {
    host: NodeId,
    seed: u64,
    /// The number of QPs opened to each host so far. It is kept only for [`Hash::Murmur3`], under
    /// which source ports count up.
    opened: FxHashMap<NodeId, u16>,
    /// The number of QPs to each host that have been given their ports in turn.
    turns: FxHashMap<NodeId, u32>,
}

impl EntropyPicker {
    pub fn new(fabric: &Fabric, host: NodeId) -> Self {
        let seed = Random::new(fabric.seed, "nic", host.0.into()).bits();
        Self { host, seed, opened: FxHashMap::default(), turns: FxHashMap::default() }
    }

    /// Returns whether `host` needs a forwarding table to choose among its ports.
    pub fn needs_routes(host: NodeId, topology: &Topology) -> bool {
        topology.ports(host).len() > 1 && !topology.uses_all_planes()
    }

    /// Chooses the path of a new QP to `dst`. `routes` is the host's forwarding table, if
    /// it [needs one](Self::needs_routes). Returns `None` if there is no route to `dst`.
    pub fn pick(
        &mut self,
        dst: NodeId,
        identity: QpIdentity,
        routes: Option<&Routes>,
        fabric: &Fabric,
    ) -> Option<QpPath> {
        let draw = self.draw(dst, identity);
        let entropy = match fabric.settings.routing.hash {
            Hash::Seeded => (draw >> 48) as u16,
            Hash::Murmur3 => {
                let opened = self.opened.entry(dst).or_default();
                source_port(std::mem::replace(opened, opened.wrapping_add(1)))
            }
        };
        let topology = &fabric.topology;
        if topology.uses_all_planes()
            && [self.host, dst].iter().any(|&it| topology.ports(it).len() > 1)
        {
            return self.pick_in_turn(dst, entropy, fabric);
        }
        let port = match routes {
            Some(routes) => choose_port(routes.ports_to(dst, &fabric.topology), draw as u32)?,
            None => PortId(0),
        };
        Some(QpPath { port, entropy })
    }

    /// Chooses the path of a QP that leaves no records, such as one for clear-to-send messages. This
    /// has no effect on the paths of other QPs, so those can be traced without knowing of it.
    pub fn pick_apart(&self, dst: NodeId, identity: QpIdentity, fabric: &Fabric) -> Option<QpPath> {
        let draw = self.draw(dst, identity);
        let ports =
            SmallVec::<[PortId; 8]>::from_iter(fabric.topology.ports_towards(self.host, dst));
        Some(QpPath { port: choose_port(&ports, draw as u32)?, entropy: (draw >> 48) as u16 })
    }

    fn draw(&self, dst: NodeId, identity: QpIdentity) -> u64 {
        let name = match identity {
            QpIdentity::Message(id) => id.0,
            QpIdentity::Pool { turn, priority, channel } => {
                u64::from(channel) << 56
                    | u64::from(dst.0) << 24
                    | turn << 8
                    | priority.index() as u64
            }
        };
        mix(self.seed ^ name)
    }

    /// Gives the QPs to `dst` the planes in turn, and within a plane the NICs at both ends in turn,
    /// as NCCL does with the ports of a merged NIC. A hash would leave some of them idle.
    fn pick_in_turn(&mut self, dst: NodeId, entropy: u16, fabric: &Fabric) -> Option<QpPath> {
        let topology = &fabric.topology;
        let leaf_at = |port: PortId| topology.ports(self.host)[port.index()].peer;
        let mut ports = SmallVec::<[PortId; 8]>::from_iter(topology.ports_towards(self.host, dst));
        ports.sort_by_key(|&port| leaf_at(port));
        let planes =
            SmallVec::<[_; 8]>::from_iter(ports.chunk_by(|&a, &b| leaf_at(a) == leaf_at(b)));

        // The first turn is drawn, so that pairs of hosts with one QP each do not all use one plane.
        let first = (mix(self.seed ^ u64::from(dst.0)) >> 48) as u32;
        let next = self.turns.entry(dst).or_insert(first);
        let turn = std::mem::replace(next, next.wrapping_add(1)) as usize;
        let plane = planes[turn.checked_rem(planes.len())?];
        let nic = turn / planes.len();
        let port = plane[nic % plane.len()];
        let header = Header { src: self.host, dst, entropy, is_data: true };
        Some(QpPath { port, entropy: entropy_for_nic(header, leaf_at(port), nic, fabric) })
    }
}

/// Returns an entropy with which packets that enter the fabric at `first_leaf` reach the
/// destination's NIC number `nic`, counted round its NICs in that plane.
///
/// A real NIC has an address of its own. Here a host has one address, and its leaf chooses among
/// its NICs by the ECMP hash, so the sender looks for a source port that hashes to the right one.
fn entropy_for_nic(header: Header, first_leaf: NodeId, nic: usize, fabric: &Fabric) -> u16 {
    let Fabric { topology, settings, seed, .. } = fabric;
    let peers = topology.ports(header.dst).iter().map(|port| port.peer);
    let leaves =
        SmallVec::<[_; 8]>::from_iter(peers.filter(|&it| topology.in_one_network(it, first_leaf)));
    if leaves.len() < 2 || leaves.iter().any(|&leaf| leaf != leaves[0]) {
        return header.entropy;
    }
    let key = key_of(leaves[0], *seed);
    let reaches_nic = |&entropy: &u16| {
        let hash =
            settings.routing.hash.of_header(Header { entropy, ..header }, key, leaves[0], fabric);
        hash as usize % leaves.len() == nic % leaves.len()
    };
    let mut candidates = (0..=u16::MAX).map(|step| header.entropy.wrapping_add(step));
    candidates.find(reaches_nic).unwrap_or(header.entropy)
}
