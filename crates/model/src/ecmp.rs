//! Equal-cost multi-path routing (ECMP): how a QP's packets come to take one of several shortest
//! paths.
//!
//! The sending NIC picks a UDP source port for each QP, which is called its entropy (`entropy.rs`).
//! Each switch hashes that with the addresses to choose an egress port (this file). [`Tracer`]
//! repeats both choices after a run, to find out which path each QP took.

mod entropy;
mod opener;
mod tracer;

use crate::context::Context;
use crate::descriptor::{self, Flow};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::random::Random;
use crate::settings::Hash;

pub(crate) use entropy::{EntropyPicker, QpIdentity, QpPath};
pub use opener::QpOpener;
pub use tracer::{Hops, OpenedQps, Trace, Tracer};

/// A host's IPv4 address, as HPCC's ns-3 assigns it.
pub fn address(host: NodeId) -> u32 {
    0x0b00_0001 + (host.0 << 8)
}

/// The UDP source port that HPCC's ns-3 gives a QP, if `earlier` QPs have already been opened
/// between the same two hosts.
pub fn source_port(earlier: u16) -> u16 {
    earlier.wrapping_add(10_000)
}

/// The UDP destination port that goes with [`source_port`]. It varies with the seed, so that
/// different seeds give different paths.
pub fn destination_port(seed: u64) -> u16 {
    (seed as u16).wrapping_add(99)
}

/// Returns a switch's ECMP hash key.
pub(crate) fn key_of(switch: NodeId, seed: u64) -> u64 {
    Random::new(seed, "switch", switch.0.into()).bits()
}

/// Returns the one of the equal-cost `ports` that `hash` selects, or `None` if there are none.
fn choose_port(ports: &[PortId], hash: u32) -> Option<PortId> {
    Some(ports[(hash as usize).checked_rem(ports.len())?])
}

/// The header fields that the ECMP hash reads.
#[derive(Clone, Copy)]
struct Header {
    src: NodeId,
    dst: NodeId,
    entropy: u16,
    is_data: bool,
}

impl Hash {
    /// Returns the ECMP hash of `packet` at the current switch, whose hash key is `key`.
    #[inline(always)]
    pub(crate) fn of(self, packet: descriptor::Header, key: u64, cx: &Context<'_>) -> u32 {
        let (flow, is_data) = (packet.flow(), packet.is_or_was_data());
        let header = Header { src: flow.src(), dst: flow.dst(), entropy: flow.entropy(), is_data };
        self.of_header(header, key, cx.node, cx.fabric)
    }

    #[inline]
    fn of_header(self, header: Header, key: u64, switch: NodeId, fabric: &Fabric) -> u32 {
        let Header { src, dst, entropy, is_data } = header;
        match self {
            Self::Seeded => Flow::new(src, dst, entropy).seeded_hash(key),
            Self::Murmur3 => {
                let ports = u32::from(entropy) | u32::from(destination_port(fabric.seed)) << 16;
                let ports = if is_data { ports } else { ports.rotate_left(16) };
                let words = [address(src), address(dst), ports];
                mur3::murmurhash3_x86_32(
                    words.map(u32::to_le_bytes).as_flattened(),
                    fabric.topology.id_in_file(switch),
                )
            }
        }
    }
}
