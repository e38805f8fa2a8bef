//! The sizes of frames, and the time they take on a link.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require, require_positive};
use crate::units::{ByteTime, Bytes, Duration};

/// Frame sizes. The defaults are RoCEv2's over IPv4, without a VLAN tag.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PacketSettings {
    /// The most payload in one packet.
    pub payload: Bytes,
    /// What a data frame adds to its payload: Ethernet 18, IPv4 20, UDP 8, BTH 12 and ICRC 4.
    pub header: Bytes,
    /// What a timestamp adds to a data frame. NICs remember when packets left, and need none.
    pub timestamp: Bytes,
    /// The preamble and the gap between frames, which take link time but no buffer.
    pub gap: Bytes,
    /// An ACK or NAK frame.
    pub ack: Bytes,
    /// A congestion notification frame, and a request or grant of credit.
    pub cnp: Bytes,
    /// A PFC frame.
    pub pause: Bytes,
    /// Rounds every transmission time down to a whole number of these, and takes one more off an
    /// exact multiple, as ns-3's clock does. Unset, times are exact to the picosecond.
    pub clock_tick: Option<Duration>,
}

impl Default for PacketSettings {
    fn default() -> Self {
        Self {
            payload: Bytes(4096),
            header: Bytes(62),
            timestamp: Bytes::ZERO,
            gap: Bytes(20),
            ack: Bytes(66),
            cnp: Bytes(78),
            pause: Bytes(64),
            clock_tick: None,
        }
    }
}

impl PacketSettings {
    /// What `frame` takes of a link, with its gap. This is worked out several times for every
    /// transmission, and neither term can pass 64 KiB, so the sum is not checked for overflow.
    #[inline(always)]
    pub(crate) fn on_wire(&self, frame: Bytes) -> Bytes {
        Bytes(frame.0 + self.gap.0)
    }

    /// How long `frame` occupies a link. Never zero, so that a link keeps its frames in order.
    pub fn time_on_link(&self, frame: Bytes, byte_time: ByteTime) -> Duration {
        let on_wire = self.on_wire(frame);
        Duration::from_picos(match self.clock_tick.map(Duration::as_picos) {
            None => byte_time.times(on_wire).as_picos().max(1),
            Some(tick) => (byte_time.just_under(on_wire).as_picos() / tick).max(1) * tick,
        })
    }

    /// The frame that crosses a link soonest.
    pub(crate) fn smallest_frame(&self) -> Bytes {
        self.header.min(self.ack).min(self.cnp).min(self.pause)
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require((1..=32_768).contains(&self.payload.0), "packet.payload", "1B to 32KiB")?;
        require(self.gap.0 <= 1024, "packet.gap", "at most 1KiB")?;
        require(self.timestamp.0 <= 1024, "packet.timestamp", "at most 1KiB")?;
        for (size, key) in [
            (self.header, "packet.header"),
            (self.ack, "packet.ack"),
            (self.cnp, "packet.cnp"),
            (self.pause, "packet.pause"),
        ] {
            require((1..=1024).contains(&size.0), key, "1B to 1KiB")?;
        }
        let tick = self.clock_tick.map_or(1, Duration::as_picos);
        require((1..=1_000_000).contains(&tick), "packet.clock_tick", "1ps to 1us")
    }
}

/// In-band telemetry. The defaults are the HPCC paper's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TelemetrySettings {
    /// What per-hop telemetry adds to every data packet and ACK: five hops of 8 bytes, and 2 more.
    pub header: Bytes,
    /// A port's count of bytes sent is reported in these units.
    pub sent_unit: Bytes,
    /// A queue's depth is reported in these units.
    pub queue_unit: Bytes,
}

impl Default for TelemetrySettings {
    fn default() -> Self {
        Self { header: Bytes(42), sent_unit: Bytes(128), queue_unit: Bytes(80) }
    }
}

impl TelemetrySettings {
    pub(super) fn validate(&self) -> Result<(), Invalid> {
        require(self.header.0 <= 1024, "telemetry.header", "at most 1KiB")?;
        require_positive(self.sent_unit, "telemetry.sent_unit")?;
        require_positive(self.queue_unit, "telemetry.queue_unit")
    }
}
