//! Congestion control on one QP: the state of its scheme, and the pacer and congestion window that
//! enforce the limits which the scheme sets.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use super::qp_tracer::{QpTracer, Sampled};
use crate::fabric::Fabric;
use crate::ids::Priority;
use crate::record::QpSample;
use crate::schemes::{AnyState, CcEvent, Path, SendLimits};
use crate::units::{Bytes, Duration, Rate, Time};

/// A QP counts as having backed off if it is held to this share of its line rate or less. The share
/// is a little over a half because DCQCN's first cut leaves slightly more than half, and that cut
/// should count.
pub(super) const BACKED_OFF_SHARE: f64 = 0.55;

/// Passes a QP's events to its scheme, and says when the QP may send.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct RateLimiter {
    send_limits: SendLimits,
    /// When the last packet started, and the bytes of its frame. The pacer counts only from that
    /// packet, so a QP that has been idle cannot send a burst.
    last_sent: Option<(Time, NonZeroU64)>,
    /// The earliest time at which the pacer lets the next packet start.
    paced_until: Time,
    path: Path,
    state: AnyState,
    /// Present only if the QP is traced.
    tracer: Option<Box<QpTracer>>,
}

impl RateLimiter {
    pub fn new(line_rate: Rate, base_rtt: Duration, priority: Priority, fabric: &Fabric) -> Self {
        let packet = fabric.settings.packet.payload + fabric.stream_overhead();
        let is_trimmed = fabric.settings.trims(priority);
        let path = Path { line_rate, base_rtt, network_rtt: fabric.base_rtt, packet, is_trimmed };
        let (state, send_limits) = fabric.scheme.start(&path);
        Self { send_limits, last_sent: None, paced_until: Time::ZERO, path, state, tracer: None }
    }

    /// Starts the scheme afresh on a port with another `line_rate`, to which its rates and windows
    /// are scaled. The QP keeps the credit that it has been granted.
    pub fn restart(&mut self, line_rate: Rate, now: Time, fabric: &Fabric) {
        let up_to = self.up_to();
        self.path.line_rate = line_rate;
        (self.state, self.send_limits) = fabric.scheme.start(&self.path);
        self.skip_pacing_delay();
        if self.up_to() < up_to {
            self.signal(now, CcEvent::Grant(up_to), fabric);
        }
    }

    /// Takes over a scheme's `state` from another engine, with the `limits` that it last gave.
    pub fn adopt(&mut self, state: AnyState, limits: SendLimits) {
        self.state = state;
        self.send_limits = limits;
    }

    /// Returns what [`Self::adopt`] takes.
    pub fn state(&self) -> (AnyState, SendLimits) {
        (self.state.clone(), self.send_limits)
    }

    pub fn base_rtt(&self) -> Duration {
        self.path.base_rtt
    }

    pub fn start_trace(&mut self, now: Time) {
        self.tracer = Some(Box::new(QpTracer::new(now)));
    }

    /// Samples the state that the QP ends in, if it is traced.
    pub fn end_trace(&mut self, fabric: &Fabric) {
        if let Self { tracer: Some(tracer), state, send_limits: limits, path, .. } = self {
            tracer.sample(Sampled { state, limits, path }, fabric);
        }
    }

    /// Returns the samples that have been taken since the last call, if there are any.
    #[inline(always)]
    pub fn take_samples(&mut self) -> Option<Vec<QpSample>> {
        self.tracer.as_mut().map(|tracer| tracer.take_samples()).filter(|it| !it.is_empty())
    }

    /// Runs the scheme's timer ticks that have come due since the last call, each at its own time.
    /// Running them late like this saves waking the NIC for a QP that is not waiting to send.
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

    /// Tells the scheme of an event, after any ticks that were due before it.
    #[inline(always)]
    pub fn signal(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) {
        self.catch_up(now, fabric);
        self.on_event(now, event, fabric);
    }

    /// Notes that a packet has started. Its `frame` counts for the pacer, and its `span` counts for
    /// the congestion window.
    #[inline(always)]
    pub fn on_sent(&mut self, now: Time, frame: Bytes, span: Bytes, fabric: &Fabric) {
        self.trace(now, CcEvent::Sent(span), fabric);
        self.send_limits =
            fabric.scheme.on_event(&mut self.state, &self.path, now, CcEvent::Sent(span));
        self.last_sent = NonZeroU64::new(frame.0).map(|frame| (now, frame));
        self.pace(fabric);
    }

    /// As [`Self::on_sent`], for a packet that has started on one of several ports, of this `port_rate`.
    ///
    /// Ports work side by side, so a packet that has waited for a busy one must not hold up the
    /// packets for the others. The pacer therefore counts from when it allowed the packet, but never
    /// so far back that one port would get a burst.
    #[inline(never)]
    pub fn on_sent_on_one_of_several(
        &mut self,
        now: Time,
        (frame, span): (Bytes, Bytes),
        port_rate: Rate,
        fabric: &Fabric,
    ) {
        let time_at = |rate: Rate| fabric.settings.packet.time_on_link(frame, rate.byte_time());
        let slack = time_at(port_rate).saturating_sub(time_at(self.path.line_rate));
        let allowed_at = self.paced_until.max(now - slack);
        self.on_sent(now, frame, span, fabric);
        self.last_sent = self.last_sent.map(|(_, frame)| (allowed_at.min(now), frame));
        self.pace(fabric);
    }

    /// Returns whether the scheme has asked for an RTT probe since the last call.
    #[inline(always)]
    pub fn take_rtt_request(&mut self) -> bool {
        self.state.take_rtt_request()
    }

    /// Lets the next packet start without waiting for the pacer.
    pub fn skip_pacing_delay(&mut self) {
        self.last_sent = None;
        self.paced_until = Time::ZERO;
    }

    /// Returns when the next packet may start under the current limits. If the congestion window is
    /// full, that is [`Time::NEVER`], and the QP has to wait for an ACK or a tick.
    pub fn ready_at(&self, in_flight: Bytes) -> Time {
        // The congestion window is fractional, and less than one byte of room does not count.
        let has_room = in_flight.as_f64() + 1.0 <= self.send_limits.window;
        if has_room || in_flight == Bytes::ZERO { self.paced_until } else { Time::NEVER }
    }

    /// Returns the congestion window in bytes, which is infinite if the scheme has none.
    pub fn window(&self) -> f64 {
        self.send_limits.window
    }

    /// Returns the offset in the send queue at which the QP's credit runs out.
    pub fn up_to(&self) -> Bytes {
        self.send_limits.up_to
    }

    /// Returns when the scheme's timer next ticks, which may change its limits.
    pub fn next_tick(&self) -> Time {
        self.send_limits.next_tick
    }

    /// Returns whether the scheme holds the QP to [`BACKED_OFF_SHARE`] of its line rate or less, by
    /// its rate or by its congestion window. A short path needs only a small window, so the window
    /// is judged against the QP's own `rtt` if that is less than its base round trip.
    pub fn is_backed_off(&self, rtt: Duration) -> bool {
        let slow = self.path.line_rate * BACKED_OFF_SHARE;
        let small = slow.bytes_in(rtt.min(self.path.base_rtt));
        self.send_limits.rate <= slow || self.send_limits.window <= small
    }

    #[inline(always)]
    fn on_event(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) {
        self.trace(now, event, fabric);
        let rate = self.send_limits.rate;
        self.send_limits = fabric.scheme.on_event(&mut self.state, &self.path, now, event);
        if self.send_limits.rate != rate && fabric.settings.nic.repace {
            self.pace(fabric);
        }
    }

    #[inline(always)]
    fn trace(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) {
        if let Self { tracer: Some(tracer), state, send_limits: limits, path, .. } = self {
            tracer.before(now, event, Sampled { state, limits, path }, fabric);
        }
    }

    /// Works out when the next packet may start, from the last packet and the current rate.
    fn pace(&mut self, fabric: &Fabric) {
        let Some((at, frame)) = self.last_sent else { return };
        let byte_time = self.send_limits.rate.byte_time();
        self.paced_until = at + fabric.settings.packet.time_on_link(Bytes(frame.get()), byte_time);
    }
}
