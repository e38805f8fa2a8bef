//! How long frames and messages take on an unloaded fabric.
//!
//! Ports time their frames with this module. So does everything that must agree with them: the
//! engine's lookahead, the base RTT that schemes are given, the ideal completion time from which
//! slowdown is computed, and the report's lower bounds. A new source of delay on each hop, such as a
//! switch's pipeline, belongs in [`Latency::fixed`].
//!
//! The time that a PFC pause takes to act is not a packet's latency, and is worked out with the
//! headroom in [`crate::settings`].

use crate::settings::{BaseRttCounts, Settings};
use crate::topology::{LinkProperties, Paths, Topology};
use crate::units::{Bytes, Duration};

/// Computes latencies without queueing. Switches store and forward, so every hop costs a frame's
/// whole serialisation time, plus a fixed latency. [`crate::Fabric::latency`] returns one of these.
#[derive(Debug, Clone, Copy)]
pub struct Latency<'a> {
    settings: &'a Settings,
}

impl<'a> Latency<'a> {
    pub(crate) fn new(settings: &'a Settings) -> Self {
        Self { settings }
    }

    /// The part of a hop's latency that does not depend on the frame: the time from when its last
    /// bit is put on `cable` until the node at the far end acts on it.
    pub fn fixed(self, cable: LinkProperties) -> Duration {
        cable.delay
    }

    /// How long a frame of this size occupies `cable`, with its preamble and inter-frame gap.
    pub fn serialisation(self, cable: LinkProperties, frame: Bytes) -> Duration {
        self.settings.packet.time_on_link(frame, cable.rate.byte_time())
    }

    /// The time from when a port starts to send a frame until the node at the far end acts on it.
    pub fn hop(self, cable: LinkProperties, frame: Bytes) -> Duration {
        self.serialisation(cable, frame) + self.fixed(cable)
    }

    /// The longest round trip of a full data packet and its ACK, over all shortest paths between
    /// hosts. The sizes of the headers are passed in because they depend on the scheme's INT.
    pub(crate) fn longest_round_trip(
        self,
        topology: &Topology,
        data_header: Bytes,
        ack_frame: Bytes,
    ) -> Duration {
        let Settings { packet, nic, .. } = self.settings;
        let there_and_back = |cable: LinkProperties| match nic.base_rtt_counts {
            BaseRttCounts::Frames => {
                self.hop(cable, packet.payload + data_header) + self.hop(cable, ack_frame)
            }
            BaseRttCounts::Payload => {
                cable.rate.byte_time().times(packet.payload) + self.fixed(cable) * 2
            }
        };
        Paths::new(topology).longest(there_and_back) + nic.reaction
    }

    /// The completion time of a message that has `path` to itself and is sent at line rate, from
    /// its first bit to the arrival of its last ACK. It is the same for all schemes, so it leaves
    /// out INT headers. It also leaves out `packet.timestamp` and `nic.reaction`.
    pub fn ideal_completion_time(self, path: &[LinkProperties], message: Bytes) -> Duration {
        let sizes = &self.settings.packet;
        let full_packets = message.0.saturating_sub(1) / sizes.payload.0;
        let last_frame = message - sizes.payload * full_packets + sizes.header;

        // The packets form a pipeline. These are the times at which the first and the last packet
        // have left the current link, without the fixed latencies, which are the same for both.
        let mut first_done = Duration::ZERO;
        let mut last_done = Duration::ZERO;
        // Full packets follow each other at the pace of the slowest link so far.
        let mut spacing = Duration::ZERO;
        for &cable in path {
            if full_packets > 0 {
                let full = self.serialisation(cable, sizes.payload + sizes.header);
                first_done += full;
                spacing = spacing.max(full);
                last_done = last_done.max(first_done + spacing * (full_packets - 1));
            }
            last_done += self.serialisation(cable, last_frame);
        }
        let fixed_and_ack = path.iter().map(|&it| self.fixed(it) + self.hop(it, sizes.ack));
        last_done + fixed_and_ack.sum()
    }
}
