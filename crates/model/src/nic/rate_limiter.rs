//! A connection's scheme, and the pacer and window that enforce what it allows.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::schemes::{Allowance, AnyState, Path, Signal};
use crate::units::{Bytes, Duration, Rate, Time};

/// DCQCN's first cut leaves a hair over half the line rate, and that counts as backing off.
pub(super) const BACKED_OFF_SHARE: f64 = 0.55;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct RateLimiter {
    allowance: Allowance,
    /// When the last packet started, and its frame. Waiting beyond the pace earns no credit.
    last_sent: Option<(Time, Bytes)>,
    /// When the pacer lets the next packet start.
    paced_until: Time,
    path: Path,
    state: AnyState,
}

impl RateLimiter {
    pub fn new(line_rate: Rate, fabric: &Fabric) -> Self {
        let packet = fabric.settings.packet.payload + fabric.stream_overhead();
        let path = Path { line_rate, base_rtt: fabric.base_rtt, packet };
        let (state, allowance) = fabric.scheme.start(&path);
        Self { allowance, last_sent: None, paced_until: Time::ZERO, path, state }
    }

    /// Runs the scheme's ticks that have come due since it was last looked at.
    #[inline(always)]
    pub fn catch_up(&mut self, now: Time, fabric: &Fabric) {
        while self.allowance.next_tick <= now {
            self.tick(fabric);
        }
    }

    #[inline(never)]
    fn tick(&mut self, fabric: &Fabric) {
        self.react(self.allowance.next_tick, Signal::Tick, fabric);
    }

    #[inline(always)]
    pub fn signal(&mut self, now: Time, signal: Signal<'_>, fabric: &Fabric) {
        self.catch_up(now, fabric);
        self.react(now, signal, fabric);
    }

    /// Notes that a `frame` has started, which takes `span` of the window.
    #[inline(always)]
    pub fn on_sent(&mut self, now: Time, frame: Bytes, span: Bytes, fabric: &Fabric) {
        self.allowance = fabric.scheme.react(&mut self.state, &self.path, now, Signal::Sent(span));
        self.last_sent = Some((now, frame));
        self.pace(fabric);
    }

    /// Lets the next packet start without waiting for the pacer.
    pub fn skip_pacing_delay(&mut self) {
        (self.last_sent, self.paced_until) = (None, Time::ZERO);
    }

    /// When the next packet may start, as things stand. A shut window waits for an ACK.
    pub fn ready_at(&self, in_flight: Bytes) -> Time {
        // A fraction of a byte does not let another packet go.
        let has_room = in_flight.as_f64() + 1.0 <= self.allowance.window;
        if has_room || in_flight == Bytes::ZERO { self.paced_until } else { Time::NEVER }
    }

    /// The place in the stream at which credit runs out.
    pub fn up_to(&self) -> Bytes {
        self.allowance.up_to
    }

    /// When the scheme may change its mind without hearing anything.
    pub fn next_tick(&self) -> Time {
        self.allowance.next_tick
    }

    /// A window that fills a path whose `rtt` is under the fabric's longest holds nothing back.
    pub fn is_backed_off(&self, rtt: Duration) -> bool {
        let slow = self.path.line_rate * BACKED_OFF_SHARE;
        let small = slow.bytes_in(rtt.min(self.path.base_rtt));
        self.allowance.rate <= slow || self.allowance.window <= small
    }

    #[inline(always)]
    fn react(&mut self, now: Time, signal: Signal<'_>, fabric: &Fabric) {
        let rate = self.allowance.rate;
        self.allowance = fabric.scheme.react(&mut self.state, &self.path, now, signal);
        if self.allowance.rate != rate && fabric.settings.nic.repace {
            self.pace(fabric);
        }
    }

    fn pace(&mut self, fabric: &Fabric) {
        let Some((at, frame)) = self.last_sent else { return };
        let byte_time = self.allowance.rate.byte_time();
        self.paced_until = at + fabric.settings.packet.time_on_link(frame, byte_time);
    }
}
