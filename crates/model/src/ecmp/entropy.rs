//! How a NIC sets a new connection on its way.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Hash, source_port};
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, Priority};
use crate::random::{Random, mix};

/// What a connection's path is drawn from. Schemes open connections in different orders, and each
/// must get the same paths.
#[derive(Clone, Copy)]
pub(crate) enum QpIdentity {
    /// For this message alone.
    Message(MessageId),
    /// The one whose `turn` it is among those that a pair of hosts share.
    Pool { turn: u64, priority: Priority, channel: u8 },
}

/// One host's draws.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct EntropyPicker {
    seed: u64,
    /// How many connections it has opened to each host, if source ports are counted.
    opened: FxHashMap<NodeId, u16>,
}

impl EntropyPicker {
    pub fn new(fabric: &Fabric, host: NodeId) -> Self {
        let seed = Random::new(fabric.seed, "nic", host.0.into()).bits();
        Self { seed, opened: FxHashMap::default() }
    }

    /// The draw that chooses among the host's links, and the entropy that switches will hash.
    pub fn pick(&mut self, dst: NodeId, purpose: QpIdentity, hash: Hash) -> (u32, u16) {
        let name = match purpose {
            QpIdentity::Message(id) => id.0,
            QpIdentity::Pool { turn, priority, channel } => {
                u64::from(channel) << 56
                    | u64::from(dst.0) << 24
                    | turn << 8
                    | priority.index() as u64
            }
        };
        let draw = mix(self.seed ^ name);
        let entropy = match hash {
            Hash::Seeded => (draw >> 48) as u16,
            Hash::Murmur3 => {
                let opened = self.opened.entry(dst).or_default();
                source_port(std::mem::replace(opened, opened.wrapping_add(1)))
            }
        };
        (draw as u32, entropy)
    }
}
