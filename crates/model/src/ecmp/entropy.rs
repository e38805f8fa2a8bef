//! How a NIC chooses the path of a new QP: one of its own ports, and the entropy that switches
//! hash.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Hash, choose_port, source_port};
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, PortId, Priority};
use crate::random::{Random, mix};
use crate::topology::Routes;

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
    seed: u64,
    /// The number of QPs opened to each host so far. It is kept only for [`Hash::Murmur3`], under
    /// which source ports count up.
    opened: FxHashMap<NodeId, u16>,
}

impl EntropyPicker {
    pub fn new(fabric: &Fabric, host: NodeId) -> Self {
        let seed = Random::new(fabric.seed, "nic", host.0.into()).bits();
        Self { seed, opened: FxHashMap::default() }
    }

    /// Chooses the path of a new QP to `dst`. `routes` is the host's forwarding table, which a host
    /// with a single link does not need. Returns `None` if there is no route to `dst`.
    pub fn pick(
        &mut self,
        dst: NodeId,
        identity: QpIdentity,
        routes: Option<&Routes>,
        fabric: &Fabric,
    ) -> Option<QpPath> {
        let name = match identity {
            QpIdentity::Message(id) => id.0,
            QpIdentity::Pool { turn, priority, channel } => {
                u64::from(channel) << 56
                    | u64::from(dst.0) << 24
                    | turn << 8
                    | priority.index() as u64
            }
        };
        let draw = mix(self.seed ^ name);
        let entropy = match fabric.settings.routing.hash {
            Hash::Seeded => (draw >> 48) as u16,
            Hash::Murmur3 => {
                let opened = self.opened.entry(dst).or_default();
                source_port(std::mem::replace(opened, opened.wrapping_add(1)))
            }
        };
        let port = match routes {
            Some(routes) => choose_port(routes.ports_to(dst, &fabric.topology), draw as u32)?,
            None => PortId(0),
        };
        Some(QpPath { port, entropy })
    }
}
