//! The switch's part of HPCC-PINT. Each port estimates its own utilisation, and a packet carries
//! only the highest value on its path.

use serde::{Deserialize, Serialize};

use crate::pint::PintEncoding;
use crate::telemetry::{Hop, Telemetry};
use crate::units::{Bytes, Duration, Time};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct LoadMeter {
    code: PintEncoding,
    /// HPCC's U, for this port alone.
    load: f64,
    /// When the last data packet left, and all that the port had sent before it.
    updated_at: Time,
    sent: Bytes,
}

impl LoadMeter {
    pub fn new(code: PintEncoding) -> Self {
        Self { code, load: 0.0, updated_at: Time::ZERO, sent: Bytes::ZERO }
    }

    /// Updates the port's utilisation as a packet leaves, and writes it into the packet if it is
    /// higher than the value from earlier hops. The random `draw` decides which way it is rounded.
    pub fn stamp(&mut self, telemetry: &mut Telemetry, hop: &Hop, base_rtt: Duration, draw: f64) {
        // A port never starts two frames at the same instant, so `elapsed` is above zero.
        let elapsed = hop.at - self.updated_at;
        let queued = hop.queued.as_f64() / hop.rate.bytes_in(base_rtt);
        let sending = (hop.sent - self.sent).as_f64() / hop.rate.bytes_in(elapsed);
        let weight = elapsed.min(base_rtt).ratio(base_rtt);
        self.load = (1.0 - weight) * self.load + weight * (queued + sending);
        self.updated_at = hop.at;
        self.sent = hop.sent;
        telemetry.pint_code = telemetry.pint_code.max(self.code.encode(self.load, draw));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::units::Rate;

    const CODE: PintEncoding = PintEncoding { base: PintEncoding::FINEST_BASE };

    /// What a packet that came with `upstream` leaves with. A round trip is 10 µs and 125,000 bytes.
    #[track_caller]
    fn expect_load(
        meter: &mut LoadMeter,
        upstream: f64,
        [micros, sent, queued]: [u64; 3],
        expected: f64,
    ) {
        let at = Time::ZERO + Duration::from_micros(micros);
        let hop = Hop { at, sent: Bytes(sent), queued: Bytes(queued), rate: Rate::REFERENCE };
        let mut telemetry = Telemetry::new(0, CODE.encode(upstream, 0.5), &[]);
        meter.stamp(&mut telemetry, &hop, Duration::from_micros(10), 0.5);
        let load = CODE.decode(telemetry.pint_code);
        assert!((load - expected).abs() < 1e-3, "{load}, expected {expected}");
    }

    #[test]
    fn a_packet_leaves_with_the_higher_of_the_load_upstream_and_the_ports_average() {
        let meter = &mut LoadMeter::new(CODE);
        expect_load(meter, 0.0, [20, 125_000, 0], 0.5);
        expect_load(meter, 0.0, [21, 137_500, 125_000], 0.65); // 0.9 × 0.5 + 0.1 × (1 + 1)
        expect_load(meter, 3.0, [31, 262_500, 0], 3.0);
    }
}
