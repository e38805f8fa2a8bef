//! A connection's scheme, and the pacer and window that enforce what it allows.

use serde::{Deserialize, Serialize};

use crate::fabric::Fabric;
use crate::schemes::{AnyState, CcEvent, Path, SendLimits};
use crate::units::{Bytes, Duration, Rate, Time};

/// DCQCN's first cut leaves a hair over half the line rate, and that counts as backing off.
pub(super) const BACKED_OFF_SHARE: f64 = 0.55;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct RateLimiter {
    send_limits: SendLimits,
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
        let (state, send_limits) = fabric.scheme.start(&path);
        Self { send_limits, last_sent: None, paced_until: Time::ZERO, path, state }
    }

    /// Runs the scheme's ticks that have come due since it was last looked at.
    #[inline(always)]
    pub fn catch_up(&mut self, now: Time, fabric: &Fabric) {
        while self.send_limits.next_tick <= now {
            self.tick(fabric);
        }
    }

    #[inline(never)]
    fn tick(&mut self, fabric: &Fabric) {
        self.on_event(self.send_limits.next_tick, CcEvent::Tick, fabric);
    }

    #[inline(always)]
    pub fn signal(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) {
        self.catch_up(now, fabric);
        self.on_event(now, event, fabric);
    }

    /// Notes that a `frame` has started, which takes `span` of the window.
    #[inline(always)]
    pub fn on_sent(&mut self, now: Time, frame: Bytes, span: Bytes, fabric: &Fabric) {
        self.send_limits =
            fabric.scheme.on_event(&mut self.state, &self.path, now, CcEvent::Sent(span));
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
        let has_room = in_flight.as_f64() + 1.0 <= self.send_limits.window;
        if has_room || in_flight == Bytes::ZERO { self.paced_until } else { Time::NEVER }
    }

    /// The place in the stream at which credit runs out.
    pub fn up_to(&self) -> Bytes {
        self.send_limits.up_to
    }

    /// When the scheme may change its mind without hearing anything.
    pub fn next_tick(&self) -> Time {
        self.send_limits.next_tick
    }

    /// A window that fills a path whose `rtt` is under the fabric's longest holds nothing back.
    pub fn is_backed_off(&self, rtt: Duration) -> bool {
        let slow = self.path.line_rate * BACKED_OFF_SHARE;
        let small = slow.bytes_in(rtt.min(self.path.base_rtt));
        self.send_limits.rate <= slow || self.send_limits.window <= small
    }

    #[inline(always)]
    fn on_event(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) {
        let rate = self.send_limits.rate;
        self.send_limits = fabric.scheme.on_event(&mut self.state, &self.path, now, event);
        if self.send_limits.rate != rate && fabric.settings.nic.repace {
            self.pace(fabric);
        }
    }

    fn pace(&mut self, fabric: &Fabric) {
        let Some((at, frame)) = self.last_sent else { return };
        let byte_time = self.send_limits.rate.byte_time();
        self.paced_until = at + fabric.settings.packet.time_on_link(frame, byte_time);
    }
}
