//! The sizes of frames and of in-band telemetry, and the serialisation time of a frame.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::invalid::{Invalid, require, require_positive};
use crate::units::{ByteTime, Bytes, Duration};

/// Frame sizes. The defaults are RoCEv2's over IPv4, without a VLAN tag.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PacketSettings {
    /// The largest payload of one packet, which RoCE calls the path MTU.
    pub payload: Bytes,
    /// The bytes that a data frame adds to its payload. The default is Ethernet 18, IPv4 20, UDP 8,
    /// BTH 12 and ICRC 4.
    pub header: Bytes,
    /// The bytes that a timestamp adds to a data frame. NICs remember when each packet left, so
    /// this only matches the frame size of simulators that do send one.
    // Off by default, because our NICs need none. Set it only to match another simulator, as the
    // profile `hpcc-ns3` does for TIMELY. Its gain was not measured alone.
    // journal/004-agreeing-with-hpcc-ns3.md covers that profile.
    pub timestamp: Bytes,
    /// The preamble and the inter-frame gap, which take link time but no buffer.
    pub gap: Bytes,
    /// The size of an ACK or NAK frame.
    pub ack: Bytes,
    /// The size of a CNP, and of a request or grant of a credit-based scheme.
    pub cnp: Bytes,
    /// The size of a PFC frame.
    pub pause: Bytes,
    /// Imitates ns-3's clock, by rounding every serialisation time down to a whole number of ticks
    /// of this length. An exact multiple loses one more tick. Unset, times are exact to the
    /// picosecond.
    // Off by default, because it makes links too fast. Set it only to compare with ns-3. With a
    // tick of 1 ns, 1 of 111 figures missed their tolerance, and with an exact clock 7 did. See
    // journal/004-agreeing-with-hpcc-ns3.md.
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
    /// The size of the smallest frame of any kind, with its preamble and gap.
    pub fn smallest_on_wire(&self) -> Bytes {
        self.header.min(self.ack).min(self.cnp).min(self.pause) + self.gap
    }

    /// Returns the bytes that `frame` takes on a link, including the preamble and the gap.
    ///
    /// This runs several times for every transmission, and neither term can exceed 64 KiB, so the
    /// sum is not checked for overflow.
    #[inline(always)]
    pub(crate) fn on_wire(&self, frame: Bytes) -> Bytes {
        Bytes(frame.0 + self.gap.0)
    }

    /// Returns the serialisation time of `frame`. It is never zero, because two frames that arrived
    /// at the same instant could be handled out of order.
    #[inline]
    pub fn time_on_link(&self, frame: Bytes, byte_time: ByteTime) -> Duration {
        let on_wire = self.on_wire(frame);
        Duration::from_picos(match self.clock_tick.map(Duration::as_picos) {
            None => byte_time.times_briefly(on_wire).as_picos().max(1),
            Some(tick) => (byte_time.just_under(on_wire).as_picos() / tick).max(1) * tick,
        })
    }

    /// Returns the size of the smallest frame of any kind, which has the shortest serialisation
    /// time.
    pub fn smallest_frame(&self) -> Bytes {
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

/// In-band network telemetry (INT). The defaults are the HPCC paper's.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TelemetrySettings {
    /// The bytes that INT adds to every data packet and ACK. The default is five hops of 8 bytes,
    /// and 2 more.
    pub header: Bytes,
    /// The unit in which INT reports the bytes that a port has sent.
    pub sent_unit: Bytes,
    /// The unit in which INT reports the depth of a queue.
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
