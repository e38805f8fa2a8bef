//! The summary of an interval, by which a caller can tell where packets are worth simulating.

use fabric_model::units::{Bytes, Duration};
use serde::{Deserialize, Serialize};

/// What happened in the interval of one [`crate::Fluid::advance`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signals {
    /// The bytes that NICs sent, as on the wire.
    pub bytes: Bytes,
    /// The data packets that NICs sent, times the links of their routes.
    pub transmissions: u64,
    /// The greatest depth of a port's queue.
    pub deepest_queue: Bytes,
    /// The most bytes that waited in one switch.
    pub fullest_buffer: Bytes,
    /// The pauses that ended in the interval, or are under way at its end.
    pub pauses: u64,
    /// The length so far of the longest of those pauses.
    pub longest_pause: Duration,
    /// The most QPs that had bytes waiting at one port.
    pub largest_fan_in: u32,
    /// The packets that were dropped or trimmed.
    pub lost_packets: u64,
    /// Those of them that were trimmed.
    pub trimmed_packets: u64,
    /// Whether a fault began or ended.
    pub has_fault: bool,
}

impl Signals {
    /// Adds the signals of another interval, or of another part of the fabric.
    pub fn add(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.transmissions += other.transmissions;
        self.deepest_queue = self.deepest_queue.max(other.deepest_queue);
        self.fullest_buffer = self.fullest_buffer.max(other.fullest_buffer);
        self.pauses += other.pauses;
        self.longest_pause = self.longest_pause.max(other.longest_pause);
        self.largest_fan_in = self.largest_fan_in.max(other.largest_fan_in);
        self.lost_packets += other.lost_packets;
        self.trimmed_packets += other.trimmed_packets;
        self.has_fault |= other.has_fault;
    }
}
