//! How NCCL divides a send among channels and cuts it into messages.

use crate::settings::{ChannelRules, NcclSettings};
use crate::topology::Topology;
use crate::units::Bytes;
use crate::workload::collective::Communicator;

/// A channel works on up to this many sends, and as many receives, at once.
pub(super) const SENDS_PER_CHANNEL: u32 = 8;
/// A peer gets one channel for each so many GB/s of the NIC (`NCCL_P2P_PER_CHANNEL_NET_BW`).
const GIGABYTES_PER_CHANNEL: u32 = 14;

/// The rules for the sends of one communicator.
pub(super) struct Sends {
    /// The most channels that one peer has.
    pub per_peer: u8,
    /// How many channels all the peers share.
    pub shared: u32,
    ranks: u32,
    /// Whether NCCL's rules for the network apply.
    is_tuned: bool,
}

impl Sends {
    /// Returns the rules for a communicator that has this many `channels` for its rings. A call may
    /// have `chosen` the channels for each peer itself.
    pub fn new(
        communicator: &Communicator,
        topology: &Topology,
        nccl: &NcclSettings,
        channels: u8,
        chosen: Option<u8>,
    ) -> Self {
        let ranks = communicator.ranks() as u32;
        let is_tuned = nccl.channel_rules == ChannelRules::Nccl && !communicator.is_in_one_domain();
        let shared = u32::from(channels.max(chosen.unwrap_or(1))).next_power_of_two();
        let per_peer = match (chosen, nccl.nchannels_per_net_peer) {
            (Some(count), _) => count.into(),
            (None, count) if !is_tuned => count.unwrap_or(2).min(channels).into(),
            (None, Some(count)) => u32::from(count).next_power_of_two().min(shared),
            (None, None) => {
                let gigabytes = (communicator.slowest_nic(topology) / 8e9) as u32;
                let for_rate = gigabytes.div_ceil(GIGABYTES_PER_CHANNEL).next_power_of_two();
                halved_to_fit(for_rate, ranks.div_ceil(SENDS_PER_CHANNEL), shared)
            }
        };
        Self { per_peer: per_peer as u8, shared, ranks, is_tuned }
    }

    /// Returns how many channels a send of these `bytes` uses, and the size of its messages, if a slot
    /// of the buffer holds a `chunk`.
    pub fn split(&self, bytes: Bytes, chunk: Bytes) -> (u8, Bytes) {
        let most = u64::from(self.per_peer);
        if !self.is_tuned {
            return (bytes.0.div_ceil(chunk.0).min(most) as u8, chunk);
        }
        // Channels that no other peer needs take half a chunk each. Others are added only for whole chunks.
        let unshared = u64::from(halved_to_fit(self.per_peer.into(), self.ranks, self.shared));
        let mut channels = bytes.0.div_ceil(chunk.0 / 2).clamp(1, unshared);
        while bytes.0.div_ceil(channels) > chunk.0 && channels <= most / 2 {
            channels *= 2;
        }
        let pieces = match bytes.0 / chunk.0 {
            0 => 4,
            1..8 => 2,
            _ => 1,
        };
        (channels as u8, Bytes(chunk.0 / pieces))
    }
}

/// Halves `each` until `users` of that many channels fit into `channels`, or it is 1.
fn halved_to_fit(mut each: u32, users: u32, channels: u32) -> u32 {
    while each > 1 && u64::from(each) * u64::from(users) > channels.into() {
        each /= 2;
    }
    each
}
