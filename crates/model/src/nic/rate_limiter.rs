//! Congestion control on one QP: the state of its scheme, and the pacer and congestion window that
//! enforce the limits which the scheme sets.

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
///
/// Sending a packet usually needs only the fields before `tracer`, and one of a burst only the first.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct RateLimiter {
    /// When the last packet started. The pacer counts only from that packet, so a QP that has been
    /// idle cannot send a burst.
    last_sent_at: Time,
    send_limits: SendLimits,
    /// How long after `last_sent_at` the pacer lets the next packet start.
    pacing_delay: Duration,
    /// The bytes of the last packet's frame, or zero if there is no packet to count from.
    last_frame: u32,
    /// Whether `pacing_delay` is the time of `last_frame` at the current rate, so that it holds for
    /// another frame of that size too.
    is_delay_current: bool,
    /// Whether neither the scheme nor a tracer needs to hear of the packets that are sent.
    ignores_sent: bool,
    /// Present only if the QP is traced.
    tracer: Option<Box<QpTracer>>,
    path: Path,
    state: AnyState,
}

impl RateLimiter {
    pub fn new(
        (line_rate, receiver_rate): (Rate, Rate),
        base_rtt: Duration,
        priority: Priority,
        fabric: &Fabric,
    ) -> Self {
        let packet = fabric.settings.packet.payload + fabric.stream_overhead();
        let is_trimmed = fabric.settings.trims(priority);
        let path = Path {
            line_rate,
            receiver_rate,
            base_rtt,
            network_rtt: fabric.base_rtt,
            packet,
            is_trimmed,
        };
        let (state, send_limits) = fabric.scheme.start(&path);
        Self {
            send_limits,
            last_sent_at: Time::ZERO,
            pacing_delay: Duration::ZERO,
            last_frame: 0,
            is_delay_current: false,
            ignores_sent: false,
            tracer: None,
            path,
            state,
        }
    }

    /// Starts the scheme afresh on a port with another `line_rate`, to which its rates and windows
    /// are scaled. The QP keeps the credit that it has been granted.
    pub fn restart(&mut self, line_rate: Rate, now: Time, fabric: &Fabric) {
        let up_to = self.up_to();
        self.path.line_rate = line_rate;
        (self.state, self.send_limits) = fabric.scheme.start(&self.path);
        self.go_on_with_credit(up_to, now, fabric);
    }

    /// Tells the scheme the receiver's `rate` in the plane to which the QP has moved.
    pub fn set_receiver_rate(&mut self, rate: Rate) {
        self.path.receiver_rate = rate;
    }

    /// Takes over a scheme's `state` from another engine, with the `limits` that it last gave.
    pub fn adopt(&mut self, state: AnyState, limits: SendLimits) {
        self.state = state;
        self.send_limits = limits;
        self.is_delay_current = false;
        self.ignores_sent = false;
    }

    /// Returns what [`Self::adopt`] takes.
    pub fn state(&self) -> (AnyState, SendLimits) {
        (self.state.clone(), self.send_limits)
    }

    /// Returns the scheme to an earlier [`Self::state`]. The QP keeps the credit that it has been granted.
    pub fn revert(&mut self, (state, limits): (AnyState, SendLimits), now: Time, fabric: &Fabric) {
        let up_to = self.up_to();
        self.trace(now, CcEvent::Tick, fabric);
        // The ticks since then run again, but a trace must not go back in time.
        let tracer = self.tracer.take();
        self.adopt(state, limits);
        self.catch_up(now, fabric);
        self.tracer = tracer;
        self.go_on_with_credit(up_to, now, fabric);
    }

    /// Lets the QP send at once after its scheme's state has been replaced, with credit `up_to` this offset.
    fn go_on_with_credit(&mut self, up_to: Bytes, now: Time, fabric: &Fabric) {
        self.ignores_sent = false;
        self.skip_pacing_delay();
        if self.up_to() < up_to {
            self.signal(now, CcEvent::Grant(up_to), fabric);
        }
    }

    pub fn base_rtt(&self) -> Duration {
        self.path.base_rtt
    }

    pub fn start_trace(&mut self, now: Time) {
        self.tracer = Some(Box::new(QpTracer::new(now)));
        self.ignores_sent = false;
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
        let tracer = self.tracer.as_mut()?;
        std::hint::cold_path();
        Some(tracer.take_samples()).filter(|it| !it.is_empty())
    }

    /// Runs the scheme's timer ticks that have come due since the last call, each at its own time.
    /// Running them late like this saves waking the NIC for a QP that is not waiting to send.
    #[inline(always)]
    pub fn catch_up(&mut self, now: Time, fabric: &Fabric) {
        while self.send_limits.next_tick <= now {
            self.tick(fabric);
        }
    }

    #[cold]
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
        if !self.ignores_sent {
            self.signal_sent(now, span, fabric);
        }
        self.last_sent_at = now;
        if !self.is_delay_current || self.last_frame != frame.0 as u32 {
            self.pace_another_frame(frame, fabric);
        }
    }

    #[inline(never)]
    fn pace_another_frame(&mut self, frame: Bytes, fabric: &Fabric) {
        self.last_frame = frame.0 as u32;
        self.pace(fabric);
    }

    /// Returns whether, until the next event or tick, every `frame` of this size will be paced like the
    /// last one, and nothing else will limit them.
    #[inline(always)]
    pub fn is_steady(&self, frame: Bytes) -> bool {
        let SendLimits { window, up_to, .. } = self.send_limits;
        let is_only_paced = window == f64::INFINITY && up_to == Bytes(u64::MAX);
        is_only_paced
            && self.ignores_sent
            && self.is_delay_current
            && self.last_frame == frame.0 as u32
    }

    /// Does as [`Self::on_sent`], while [`Self::is_steady`].
    #[inline(always)]
    pub fn on_sent_steadily(&mut self, now: Time) {
        self.last_sent_at = now;
    }

    #[inline(never)]
    fn signal_sent(&mut self, now: Time, span: Bytes, fabric: &Fabric) {
        self.update_limits(now, CcEvent::Sent(span), fabric);
    }

    /// As [`Self::on_sent`], for a packet that may have started on one of several ports.
    ///
    /// Ports work side by side, so a packet that has waited for a busy one must not hold up the
    /// packets for the others. The pacer therefore counts from when it allowed the packet, but never
    /// so far back that one port would get a burst. That is at most `slack` before now, which is zero for a QP
    /// with one port.
    #[inline(always)]
    pub fn on_sent_with_slack(
        &mut self,
        now: Time,
        (frame, span): (Bytes, Bytes),
        slack: Duration,
        fabric: &Fabric,
    ) {
        let allowed_at = self.paced_until().max(now - slack);
        self.on_sent(now, frame, span, fabric);
        self.last_sent_at = allowed_at.min(now);
    }

    /// Returns whether the scheme has asked for an RTT probe since the last call.
    #[inline(always)]
    pub fn take_rtt_request(&mut self) -> bool {
        !self.ignores_sent && self.state.take_rtt_request()
    }

    /// Lets the next packet start without waiting for the pacer.
    pub fn skip_pacing_delay(&mut self) {
        self.last_sent_at = Time::ZERO;
        self.pacing_delay = Duration::ZERO;
        self.last_frame = 0;
    }

    /// Lets the next packet start, if the pacer has been holding it back for `max_delay` or more.
    pub fn end_pacing_delay_after(&mut self, max_delay: Duration, now: Time) {
        if self.last_sent_at + max_delay <= now && now < self.paced_until() {
            self.skip_pacing_delay();
        }
    }

    /// Returns the earliest time at which the pacer lets the next packet start.
    #[inline(always)]
    pub fn paced_until(&self) -> Time {
        self.last_sent_at + self.pacing_delay
    }

    /// Returns when the next packet may start under the current limits. If the congestion window is
    /// full, that is [`Time::NEVER`], and the QP has to wait for an ACK or a tick.
    #[inline(always)]
    pub fn ready_at(&self, in_flight: Bytes) -> Time {
        if self.is_window_full(in_flight) { Time::NEVER } else { self.paced_until() }
    }

    /// Returns whether so many bytes `in_flight` leave no room for another packet.
    #[inline(always)]
    pub fn is_window_full(&self, in_flight: Bytes) -> bool {
        // The congestion window is fractional, and less than one byte of room does not count.
        let has_room = in_flight.as_f64() + 1.0 <= self.send_limits.window;
        !has_room & (in_flight != Bytes::ZERO)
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
    #[inline(always)]
    pub fn is_backed_off(&self, rtt: Duration) -> bool {
        let slow = self.path.line_rate * BACKED_OFF_SHARE;
        let small = slow.bytes_in(rtt.min(self.path.base_rtt));
        self.send_limits.rate <= slow || self.send_limits.window <= small
    }

    #[inline(always)]
    fn on_event(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) {
        if self.update_limits(now, event, fabric) && fabric.settings.nic.repace {
            self.pace(fabric);
        }
    }

    /// Passes `event` to the scheme, and returns whether that has changed the rate.
    #[inline(always)]
    fn update_limits(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) -> bool {
        self.trace(now, event, fabric);
        let rate = self.send_limits.rate;
        let (limits, ignores_sent) = fabric.scheme.react(&mut self.state, &self.path, now, event);
        self.send_limits = limits;
        self.ignores_sent = ignores_sent && self.tracer.is_none();
        let has_changed = self.send_limits.rate != rate;
        self.is_delay_current &= !has_changed;
        has_changed
    }

    #[inline(always)]
    fn trace(&mut self, now: Time, event: CcEvent<'_>, fabric: &Fabric) {
        if let Self { tracer: Some(tracer), state, send_limits: limits, path, .. } = self {
            std::hint::cold_path();
            tracer.before(now, event, Sampled { state, limits, path }, fabric);
        }
    }

    /// Works out when the next packet may start, from the last packet and the current rate.
    #[inline(always)]
    fn pace(&mut self, fabric: &Fabric) {
        if self.last_frame > 0 {
            let (frame, rate) = (Bytes(self.last_frame.into()), self.send_limits.rate);
            self.pacing_delay = fabric.settings.packet.time_on_link(frame, rate.byte_time());
            self.is_delay_current = true;
        }
    }
}
