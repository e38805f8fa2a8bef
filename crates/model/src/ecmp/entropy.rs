//! How a NIC chooses the path of a new QP: one of its own ports, and the entropy that switches
//! hash.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Hash, source_port};
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, Priority};
use crate::random::{Random, mix};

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
