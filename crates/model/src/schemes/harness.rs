//! A test harness that gives events to one QP's scheme, as a NIC would.

use super::{AnyScheme, AnyState, CcEvent, Path, SendLimits};
use crate::units::{Bytes, Duration, Rate, Time};

/// Round numbers for working by hand: one round trip at line rate is 125,000 bytes.
pub(super) const PATH: Path = Path {
    line_rate: Rate::from_gbps(100.0),
    receiver_rate: Rate::from_gbps(100.0),
    base_rtt: Duration::from_micros(10),
    network_rtt: Duration::from_micros(10),
    packet: Bytes(1000),
    is_trimmed: false,
};

/// One QP, with a clock that starts at zero.
pub(super) struct SchemeHarness {
    scheme: AnyScheme,
    path: Path,
    state: AnyState,
    now: Time,
    pub send_limits: SendLimits,
}

impl SchemeHarness {
    pub fn new(scheme: AnyScheme) -> Self {
        Self::on(PATH, scheme)
    }

    pub fn on(path: Path, scheme: AnyScheme) -> Self {
        scheme.validate().expect("the parameters can work");
        let (state, send_limits) = scheme.start(&path);
        Self { scheme, path, state, now: Time::ZERO, send_limits }
    }

    /// Moves the clock on, and runs the ticks that fall due on the way.
    pub fn at_micros(&mut self, micros: u64) -> &mut Self {
        let until = Time::ZERO + Duration::from_micros(micros);
        assert!(until >= self.now, "a trace runs forwards");
        while self.send_limits.next_tick <= until {
            self.now = self.send_limits.next_tick;
            self.deliver(CcEvent::Tick);
        }
        self.now = until;
        self
    }

    pub fn deliver(&mut self, event: CcEvent<'_>) -> &mut Self {
        self.send_limits = self.scheme.on_event(&mut self.state, &self.path, self.now, event);
        self
    }

    /// Sends a packet, and returns whether an RTT probe follows it.
    pub fn sends_with_probe(&mut self) -> bool {
        self.deliver(CcEvent::Sent(self.path.packet)).state.take_rtt_request()
    }

    /// Checks the pace, to within a kilobit a second.
    #[track_caller]
    pub fn expect_gbps(&self, expected: f64) {
        let actual = self.send_limits.rate.as_bps() / 1e9;
        assert!((actual - expected).abs() < 1e-6, "{actual} Gb/s, expected {expected}");
    }

    /// Checks the window, to within a hundredth of a byte.
    #[track_caller]
    pub fn expect_window(&self, expected: f64) {
        let actual = self.send_limits.window;
        assert!((actual - expected).abs() < 0.01, "{actual} bytes, expected {expected}");
    }
}
