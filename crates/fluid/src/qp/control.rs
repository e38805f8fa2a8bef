//! Congestion control on one QP: the feedback that is on its way back, and the scheme that acts on it.
//!
//! A [`Control`] itself has only what every visit needs. The rest is allocated when a QP first has feedback, which many never
//! do, and is touched only when some is due. See `journal/2030-the-cost-of-congestion-control.md`.

use std::collections::VecDeque;

use fabric_model::random::Random;
use fabric_model::schemes::plugin::Handler;
use fabric_model::schemes::{AnyScheme, AnyState, CcEvent, Controller, Path, SendLimits, Task};
use fabric_model::units::{Bytes, Duration, Rate};
use fabric_model::{prefetch, prefetch_lines};
use serde::{Deserialize, Serialize};

use super::acks::{Acking, Acks};
use super::fifo::Fifo;
use crate::board::LinkId;
use crate::clock::{NEVER, Picos, Step, picos, time};
use crate::network::Network;

/// DCQCN's first cut leaves slightly more than half the rate, and should count as backing off.
const BACKED_OFF_SHARE: f64 = 0.55;

/// Converts bits per second to bytes per picosecond.
pub(super) const BYTES_PER_PICO: f64 = 1.0 / 8e12;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Control {
    pub limits: Limits,
    /// When the scheme's next tick or the next feedback is due.
    next_change: Picos,
    /// The time of the scheme's last event.
    clock: Picos,
    /// The bytes that have been sent and are not known to have arrived or to be lost. They are counted
    /// only if the scheme `reads_acks`.
    pub in_flight: u64,
    /// How many QPs this one stands for, if it is a [bundle](crate::spread). The scheme sees the share of one.
    pub members: u16,
    pub reads_acks: bool,
    /// Whether the scheme need not hear of the bytes that are sent, until its next event.
    ignores_sent: bool,
    has_had_cnps: bool,
    is_trimmed: bool,
    /// It is `None` while the scheme is in its first state.
    engaged: Option<Box<Engaged>>,
    pub path: OwnPath,
    acking: Option<Box<Acking>>,
    /// The last [`Reading::reverse`](super::probe::Reading::reverse), which is kept only to be prefetched.
    pub(super) busiest_reverse: LinkId,
}

/// The rate and the congestion window of the scheme's [`SendLimits`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub rate: Rate,
    pub window: f64,
}

/// The figures of a [`Path`] that differ between QPs.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct OwnPath {
    pub line_rate: Rate,
    pub base_rtt: Duration,
    pub receiver_rate: Rate,
}

/// What a QP keeps once its scheme has had an event. The built-in schemes use only the first two cache lines of their state,
/// because they see one hop of telemetry.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
struct Engaged {
    probing: Option<Box<Probing>>,
    state: AnyState,
    cnps: Cnps,
}

const _: () = assert!(size_of::<Engaged>() == 320);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
struct Cnps {
    /// When the receiver may send the next.
    next: Picos,
    /// When each arrives that is on its way.
    under_way: Fifo<Picos, 8>,
}

/// What only RTT probes and plug-ins need.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Probing {
    /// When each answer to an RTT probe arrives, and the round trip that it shows.
    answers: VecDeque<(Picos, Picos)>,
    /// The bytes that have been sent, and are too few for another call of a plug-in's `on_sent`.
    unreported: u64,
}

impl Engaged {
    #[cold]
    fn new(path: &Path, net: &Network<'_>) -> Box<Self> {
        let (state, _) = net.fabric.scheme.start(path);
        Box::new(Self { probing: None, state, cnps: Cnps::default() })
    }
}

/// A QP's scheme, with the time of its last event.
pub(super) struct Clocked<C> {
    pub controller: C,
    clock: Picos,
}

impl<C: Controller> Clocked<C> {
    /// Tells the scheme of an event, after the ticks that were due before it.
    #[inline(always)]
    pub fn signal(&mut self, at: Picos, event: CcEvent<'_>) {
        self.tick_until(at);
        self.controller.on_event(time(self.clock.max(at)), event);
        self.clock = self.clock.max(at);
    }

    #[inline(always)]
    fn tick_until(&mut self, at: Picos) {
        while let tick = picos(self.controller.send_limits().next_tick)
            && tick != NEVER
            && tick <= at.max(self.clock)
        {
            self.clock = self.clock.max(tick);
            self.controller.on_event(time(tick), CcEvent::Tick);
        }
    }
}

/// What a [`Control`] has its scheme do.
trait Work {
    fn with(self, scheme: &mut Clocked<impl Controller>, parts: &mut Parts<'_>);
}

/// All of a [`Control`] but the scheme's state.
struct Parts<'a> {
    control: &'a mut Control,
    cnps: &'a mut Cnps,
    probing: &'a mut Option<Box<Probing>>,
}

/// Does some [`Work`], and then brings what the [`Control`] knows of its scheme up to date.
impl<W: Work> Task for WithParts<'_, W> {
    type Output = ();

    #[inline(always)]
    fn run(self, controller: impl Controller) {
        let Self(work, mut parts) = self;
        let mut scheme = Clocked { controller, clock: parts.control.clock };
        work.with(&mut scheme, &mut parts);
        let Parts { control, cnps, probing } = parts;
        let SendLimits { rate, window, next_tick, .. } = scheme.controller.send_limits();
        (control.limits, control.clock) = (Limits { rate, window }, scheme.clock);
        control.ignores_sent = scheme.controller.ignores_sent();
        let cnp = control.has_had_cnps.then(|| cnps.under_way.front().copied()).flatten();
        let ack = control.acking.as_ref().and_then(|it| Some(it.under_way.front()?.from));
        let answer = probing.as_ref().and_then(|it| Some(it.answers.front()?.0));
        control.next_change = picos(next_tick)
            .min(cnp.unwrap_or(NEVER))
            .min(ack.unwrap_or(NEVER))
            .min(answer.unwrap_or(NEVER));
    }
}

struct WithParts<'a, W>(W, Parts<'a>);

struct Signal<'a>(Picos, CcEvent<'a>);

impl Work for Signal<'_> {
    #[inline(always)]
    fn with(self, scheme: &mut Clocked<impl Controller>, _: &mut Parts<'_>) {
        scheme.signal(self.0, self.1);
    }
}

/// It is the commonest signal, so it is compiled by itself.
struct Sent(Picos, Bytes);

impl Work for Sent {
    #[inline(always)]
    fn with(self, scheme: &mut Clocked<impl Controller>, _: &mut Parts<'_>) {
        scheme.signal(self.0, CcEvent::Sent(self.1));
    }
}

struct CatchUp<'a> {
    step: &'a Step,
    random: &'a mut Random,
    net: &'a Network<'a>,
}

impl Work for CatchUp<'_> {
    #[inline(always)]
    fn with(self, scheme: &mut Clocked<impl Controller>, parts: &mut Parts<'_>) {
        let (Self { step, random, net }, Parts { control, cnps, probing }) = (self, parts);
        let middle = step.middle();
        while control.has_had_cnps
            && let Some(at) = cnps.under_way.pop_front_if(|at| *at <= middle)
        {
            scheme.signal(at, CcEvent::Cnp);
        }
        if let Some(mut acking) = control.acking.take() {
            acking.catch_up((control, scheme), step, random, net);
            control.acking = Some(acking);
        }
        while let Some(probing) = probing
            && let Some((at, rtt)) = probing.answers.pop_front_if(|it| it.0 <= middle)
        {
            scheme.signal(at, CcEvent::Rtt(Duration::from_picos(rtt)));
        }
        scheme.tick_until(middle);
    }
}

/// Reads the scheme's limits, and whether it ignores the bytes that are sent.
struct Look;

impl Task for Look {
    type Output = (SendLimits, bool);

    fn run(self, controller: impl Controller) -> Self::Output {
        (controller.send_limits(), controller.ignores_sent())
    }
}

impl Control {
    pub(super) fn new(path: Path, net: &Network<'_>) -> Self {
        let (needs, scheme) = (&net.fabric.needs, &net.fabric.scheme);
        let (limits, ignores_sent) = scheme.run(&mut scheme.start(&path).0, &path, Look);
        let reads_acks = needs.depends_on_prompt_acks()
            || needs.reads_marks_from_acks()
            || limits.window.is_finite()
            // A law may read its rare ACKs, or set its first window later.
            || matches!(net.fabric.scheme, AnyScheme::Plugin(_));
        let Path { line_rate, base_rtt, receiver_rate, is_trimmed, .. } = path;
        Self {
            limits: Limits { rate: limits.rate, window: limits.window },
            next_change: picos(limits.next_tick),
            clock: 0,
            in_flight: 0,
            members: 1,
            reads_acks,
            ignores_sent,
            has_had_cnps: false,
            is_trimmed,
            engaged: None,
            path: OwnPath { line_rate, base_rtt, receiver_rate },
            acking: None,
            busiest_reverse: 0,
        }
    }

    #[inline]
    fn whole_path(&self, net: &Network<'_>) -> Path {
        let OwnPath { line_rate, base_rtt, receiver_rate } = self.path;
        let (network_rtt, packet) = (net.fabric.base_rtt, net.window_packet);
        Path {
            line_rate,
            receiver_rate,
            base_rtt,
            network_rtt,
            packet,
            is_trimmed: self.is_trimmed,
        }
    }

    #[inline]
    fn engaged(&mut self, net: &Network<'_>) -> &mut Engaged {
        let path = self.whole_path(net);
        self.engaged.get_or_insert_with(|| Engaged::new(&path, net))
    }

    #[inline]
    pub(super) fn acking(&mut self) -> &mut Acking {
        self.acking.get_or_insert_default()
    }

    #[inline(always)]
    fn work(&mut self, work: impl Work, net: &Network<'_>) {
        let path = self.whole_path(net);
        let mut engaged = self.engaged.take().unwrap_or_else(|| Engaged::new(&path, net));
        let Engaged { probing, state, cnps } = &mut *engaged;
        net.fabric.scheme.run(
            state,
            &path,
            WithParts(work, Parts { control: self, cnps, probing }),
        );
        self.engaged = Some(engaged);
    }

    /// Starts loading what the QP needs to send in a `step`.
    #[inline]
    pub(super) fn prefetch_for_sending(&self, step: &Step) {
        let is_due = self.next_change <= step.middle();
        if let Some(engaged) = self.engaged.as_deref().filter(|_| is_due || !self.ignores_sent) {
            prefetch_lines(engaged, 0..2);
            if self.has_had_cnps {
                prefetch(&engaged.cnps.next);
            }
        }
        if let Some(acking) = &self.acking {
            prefetch_lines(&**acking, 1..4);
        }
    }

    /// Starts loading what the QP needs as its bytes arrive.
    #[inline]
    pub(super) fn prefetch_for_arrival(&self, net: &Network<'_>) {
        if let Some(engaged) = self.engaged.as_deref().filter(|_| self.has_had_cnps) {
            prefetch(&engaged.cnps.next);
        }
        if let Some(acking) = &self.acking {
            prefetch_lines(&**acking, 1..4);
            if net.fabric.needs.telemetry {
                prefetch_lines(&acking.probe, 0..1);
            }
        }
    }

    /// Tells the scheme of an event, after the ticks that were due before it.
    #[inline(never)]
    pub(super) fn signal(&mut self, at: Picos, event: CcEvent<'_>, net: &Network<'_>) {
        self.work(Signal(at, event), net);
    }

    /// Gives the scheme all that happens up to the middle of `step`. Its limits then hold for the whole
    /// step, so on average they are neither early nor late.
    #[inline(always)]
    pub(super) fn catch_up(&mut self, step: &Step, random: &mut Random, net: &Network<'_>) {
        if self.next_change <= step.middle().max(self.clock) {
            self.take_due(step, random, net);
        }
    }

    #[inline(never)]
    fn take_due(&mut self, step: &Step, random: &mut Random, net: &Network<'_>) {
        self.work(CatchUp { step, random, net }, net);
    }

    /// Returns the scheme's state, its limits and the bytes that it knows to be acknowledged, for a NIC that takes the QP over `now`.
    pub(super) fn hand_over(
        mut self,
        now: Picos,
        mut random: Random,
        net: &Network<'_>,
    ) -> (AnyState, SendLimits, Bytes) {
        let awaits_acks = self.acking.as_ref().is_some_and(|it| it.under_way.front().is_some());
        if awaits_acks || self.engaged(net).cnps.under_way.front().is_some() {
            self.catch_up(&Step::around(now - 1, net.step), &mut random, net);
        }
        // That NIC gets no answers to the RTT probes that are under way, and the scheme would wait for one.
        for (at, rtt) in self.engaged(net).probing.take().unwrap_or_default().answers {
            self.signal(at.min(now), CcEvent::Rtt(Duration::from_picos(rtt)), net);
        }
        let acked = self.acked();
        if let Some(acking) = self.acking.take() {
            acking.forget_old_telemetry(&mut self, now, net);
        }
        let (path, mut state) = (self.whole_path(net), self.engaged(net).state.clone());
        let (limits, _) = net.fabric.scheme.run(&mut state, &path, Look);
        (state, limits, acked)
    }

    /// Returns the bytes of the congestion window that the scheme knows to be acknowledged.
    pub(super) fn acked(&self) -> Bytes {
        Bytes(self.acking.as_ref().map_or(0, |it| it.acked))
    }

    /// Follows the QP from its `old` links after the first to `new` ones.
    pub(super) fn change_links(&mut self, old: &[LinkId], new: &[LinkId]) {
        if let Some(acking) = &mut self.acking {
            acking.probe.change_links(old, new);
        }
    }

    /// Returns whether the rate or the window holds the QP to about half its line rate or less.
    #[inline]
    pub(super) fn is_backed_off(&self) -> bool {
        let slow = self.path.line_rate * BACKED_OFF_SHARE;
        self.limits.rate <= slow
            || (self.reads_acks && self.limits.window <= slow.bytes_in(self.path.base_rtt))
    }

    /// Tells the scheme of `bytes` that have left `at` that time, and sends an RTT probe if it asks for one.
    #[inline]
    fn report_sent(
        &mut self,
        (at, bytes): (Picos, u64),
        rtt: impl Fn() -> Picos,
        net: &Network<'_>,
    ) {
        self.work(Sent(at, self.in_window(bytes, net)), net);
        let Some(engaged) = &mut self.engaged else { return };
        if engaged.state.take_rtt_request() {
            let (answers, rtt) = (&mut engaged.probing.get_or_insert_default().answers, rtt());
            answers.push_back((self.clock + rtt, rtt));
            self.next_change = self.next_change.min(answers[0].0);
        }
    }

    pub fn has_had_cnps(&self) -> bool {
        self.has_had_cnps
    }

    /// Returns when the limits or the bytes in flight may next change.
    #[inline]
    pub(super) fn next_change(&self) -> Picos {
        self.next_change
    }

    /// Returns how many bytes the congestion window lets the QP send before the time `until`.
    #[inline]
    pub(super) fn room(&self, until: Picos, net: &Network<'_>) -> f64 {
        let mut in_flight = self.in_flight as i64 as f64;
        let under_way = self.acking.iter().flat_map(|it| it.under_way.iter());
        for acks in under_way.take_while(|it| it.from < until) {
            let share =
                (until - acks.from) as i64 as f64 / (acks.until - acks.from).max(1) as i64 as f64;
            in_flight -= acks.bytes as i64 as f64 * share.min(1.0);
        }
        // A packet may start while any of the window is free.
        let packet = self.packet_of_each(net) as i64 as f64;
        let packets = (self.window() / net.window_share - in_flight) / packet;
        if packets > 0.0 { (packets as i64 as f64 + 1.0) * packet } else { 0.0 }
    }

    /// Tells the scheme of the `bytes` that have left at these `times` of a step, and sends the RTT probes for which it asks.
    /// `is_last` says that the QP has no more, and `rtt` returns how long an answer takes.
    #[inline]
    pub(super) fn on_sent(
        &mut self,
        (times, middle): ((Picos, Picos), Picos),
        (bytes, is_last): (u64, bool),
        rtt: impl Fn() -> Picos,
        net: &Network<'_>,
    ) {
        if self.reads_acks {
            self.in_flight += bytes;
        }
        if self.ignores_sent && self.next_change > middle.max(self.clock) {
            self.clock = self.clock.max(middle);
            return;
        }
        if !net.plugin_defines(Handler::Sent) {
            return self.report_sent((middle, bytes), rtt, net);
        }
        // The built-in schemes count only bytes, but a law may count its calls and time them.
        let mut unreported = self.engaged(net).probing.get_or_insert_default().unreported + bytes;
        while unreported >= self.packet_of_each(net) || (is_last && unreported > 0) {
            let packet = unreported.min(self.packet_of_each(net));
            unreported -= packet;
            let later = (times.1 - times.0) as f64 * unreported as f64 / bytes as f64;
            self.report_sent((times.1 - later as u64, packet), &rtt, net);
        }
        self.engaged(net).probing.get_or_insert_default().unreported = unreported;
    }

    #[inline]
    pub(super) fn expect_acks(&mut self, acks: Acks) {
        self.next_change = self.next_change.min(self.acking().expect(acks));
    }

    /// Draws the marks of so many `packets`, and sends the CNPs that a receiver would. The CNP for the
    /// first packet would arrive at `from`, and that for one after the last at `until`.
    pub(super) fn expect_cnps(
        &mut self,
        (from, until): (Picos, Picos),
        (packets, marking): (u64, f32),
        random: &mut Random,
        net: &Network<'_>,
    ) {
        let needs = &net.fabric.needs;
        let Some(interval) = needs.cnp_interval.map(Duration::as_picos) else { return };
        let memory = if needs.remembers_marks { interval } else { 0 };
        let (gap, unmarked) = ((until - from) / packets, 1.0 - f64::from(marking));
        // One draw finds the next marked packet: the first at which the chance of no mark falls below it.
        let (mut draw, mut chance) = (random.unit(), 1.0);
        if draw < 1.0 - f64::from(marking) * packets as f64 {
            return;
        }
        let cnps = &mut self.engaged(net).cnps;
        for at in (0..packets).map(|packet| from + gap * packet) {
            if at + memory >= cnps.next {
                chance *= unmarked;
                if chance <= draw {
                    cnps.under_way.push_back(at.max(cnps.next));
                    cnps.next = at.max(cnps.next) + interval;
                    (draw, chance) = (random.unit(), 1.0);
                }
            }
        }
        if let Some(&first) = cnps.under_way.front() {
            (self.next_change, self.has_had_cnps) = (self.next_change.min(first), true);
        }
    }

    /// Converts bytes on the wire to bytes of one member's congestion window.
    #[inline]
    pub(super) fn in_window(&self, bytes: u64, net: &Network<'_>) -> Bytes {
        self.to_window(net)(bytes)
    }

    /// Returns [`Self::in_window`] as a function that reads no memory.
    #[inline(always)]
    pub(super) fn to_window(&self, net: &Network<'_>) -> impl Fn(u64) -> Bytes + Copy + use<> {
        let (members, share) = (u64::from(self.members), net.window_share);
        let (is_bundle, is_whole) = (members > 1, share == 1.0);
        move |bytes| {
            let bytes = if is_bundle { bytes / members } else { bytes };
            Bytes(if is_whole { bytes } else { (bytes as i64 as f64 * share) as i64 as u64 })
        }
    }

    /// Returns the bytes on the wire of one packet from each member.
    #[inline]
    pub(super) fn packet_of_each(&self, net: &Network<'_>) -> u64 {
        net.packet * u64::from(self.members)
    }

    /// Returns the rate of all members together, in bytes per picosecond.
    #[inline]
    pub(super) fn rate(&self) -> f64 {
        self.limits.rate.as_bps() * BYTES_PER_PICO * f64::from(self.members)
    }

    /// Returns the congestion window of all members together.
    #[inline]
    pub(super) fn window(&self) -> f64 {
        self.limits.window * f64::from(self.members)
    }
}
