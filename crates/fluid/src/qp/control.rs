//! Congestion control on one QP: the feedback that is on its way back, and the scheme that acts on it.

use std::collections::VecDeque;

use fabric_model::random::Random;
use fabric_model::schemes::plugin::Handler;
use fabric_model::schemes::{Ack, AnyScheme, AnyState, CcEvent, Path, SendLimits};
use fabric_model::telemetry::{Hop, Telemetry};
use fabric_model::units::{Bytes, Duration};
use fabric_model::{prefetch, prefetch_lines, prefetch_start};
use serde::{Deserialize, Serialize};

use super::telemetry::{HopLoad, Sending};
use crate::clock::{NEVER, Picos, Step, picos, time};
use crate::network::Network;

/// A scheme gets one ACK for a whole step while its QP meets no queue. It gets them one by one, up to this
/// many, in a step that has marks, because some schemes average over ACKs and not over time. So it does with
/// [telemetry](super::telemetry).
const MAX_ACKS_IN_A_STEP: u64 = 16;

/// A run with shortcuts has fewer with telemetry, and all those of a lane's round show the same; see journal/1201.
const ACKS_IN_A_LARGE_RUN: u64 = 4;
const ACKS_IN_A_ROUND: u64 = 2;

/// DCQCN's first cut leaves slightly more than half the rate, and should count as backing off.
const BACKED_OFF_SHARE: f64 = 0.55;

/// Converts bits per second to bytes per picosecond.
pub(super) const BYTES_PER_PICO: f64 = 1.0 / 8e12;

/// No switch computes this hash of a path, so a NIC that takes a QP over sees its path change.
const TELEMETRY_PATH: u32 = u32::MAX;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Control {
    pub limits: SendLimits,
    /// The time of the scheme's last event.
    clock: Picos,
    /// The bytes that have been sent and are not known to have arrived or to be lost. They are counted
    /// only if the scheme `reads_acks`.
    pub in_flight: u64,
    /// When the next answer to an RTT probe arrives, and the round trip that it shows.
    rtt_answer: (Picos, Picos),

    pub reads_acks: bool,
    /// How many QPs this one stands for, if it is a [bundle](crate::spread). The scheme sees the share of one.
    pub members: u16,
    pub path: Path,
    /// When the receiver may send the next CNP.
    next_cnp: Picos,

    /// When each CNP arrives that is on its way.
    cnps: VecDeque<Picos>,
    acks: VecDeque<Acks>,

    /// The bytes of the congestion window that the scheme knows to be acknowledged.
    pub acked: u64,
    /// The byte counter of the one hop that telemetry shows, which stands for the busiest.
    hop_sent: u64,
    hop_at: Picos,
    /// It is kept only under telemetry.
    pub(super) last_sending: Sending,
    /// The bytes that have been sent, and are too few for another call of a plug-in's `on_sent`.
    unreported: u64,
    pub state: AnyState,
    /// The answers that follow `rtt_answer`. They are rare, so they stay out of the first cache lines.
    later_rtt_answers: Vec<(Picos, Picos)>,
}

/// The ACKs for the bytes that arrived in one step.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Acks {
    /// When the first and the last reach the sender.
    pub from: Picos,
    pub until: Picos,
    pub bytes: u64,
    pub rtt: Picos,
    pub marking: f32,
    pub busiest: HopLoad,
    pub switches: u8,
}

impl Control {
    pub(super) fn new(path: Path, net: &Network<'_>) -> Self {
        let (needs, (state, limits)) = (&net.fabric.needs, net.fabric.scheme.start(&path));
        let reads_acks = needs.depends_on_prompt_acks()
            || needs.reads_marks_from_acks()
            || limits.window.is_finite()
            // A law may read its rare ACKs, or set its first window later.
            || matches!(net.fabric.scheme, AnyScheme::Plugin(_));
        Self {
            limits,
            clock: 0,
            in_flight: 0,
            reads_acks,
            members: 1,
            cnps: VecDeque::new(),
            next_cnp: 0,
            rtt_answer: (NEVER, 0),
            later_rtt_answers: Vec::new(),
            acks: VecDeque::new(),
            acked: 0,
            hop_sent: 0,
            hop_at: 0,
            last_sending: Sending::default(),
            unreported: 0,
            path,
            state,
        }
    }

    /// Starts loading the fields that every visit needs.
    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch(&self.clock);
        prefetch(&self.members);
        prefetch(&self.acks);
    }

    /// Starts loading the rest of what the scheme needs. That is enough for the one hop of telemetry that it sees.
    #[inline]
    pub(super) fn prefetch_state(&self) {
        prefetch_lines(&self.acked, 0..3);
    }

    #[inline]
    pub(super) fn prefetch_last_feedback(&self) {
        if let Some(cnp) = self.cnps.back() {
            prefetch(cnp);
        }
        match self.acks.back() {
            Some(acks) => prefetch_lines(acks, 0..2),
            None if self.reads_acks => prefetch_start(self.acks.as_slices().1),
            None => {}
        }
    }

    #[inline]
    pub(super) fn prefetch_first_feedback(&self) {
        if let Some(cnp) = self.cnps.front() {
            prefetch(cnp);
        }
        self.acks.iter().take(2).for_each(prefetch);
    }

    /// Tells the scheme of an event, after the ticks that were due before it.
    #[inline]
    pub(super) fn signal(&mut self, at: Picos, event: CcEvent<'_>, net: &Network<'_>) {
        self.tick_until(at, net);
        self.clock = self.clock.max(at);
        self.limits =
            net.fabric.scheme.on_event(&mut self.state, &self.path, time(self.clock), event);
    }

    #[inline]
    fn tick_until(&mut self, at: Picos, net: &Network<'_>) {
        while picos(self.limits.next_tick) <= at.max(self.clock) {
            self.tick(net);
        }
    }

    #[inline(never)]
    fn tick(&mut self, net: &Network<'_>) {
        let at = self.limits.next_tick;
        self.clock = self.clock.max(picos(at));
        self.limits = net.fabric.scheme.on_event(&mut self.state, &self.path, at, CcEvent::Tick);
    }

    /// Gives the scheme all that happens up to the middle of `step`. Its limits then hold for the whole
    /// step, so on average they are neither early nor late.
    #[inline]
    pub(super) fn catch_up(&mut self, step: Step, random: &mut Random, net: &Network<'_>) {
        let middle = step.middle();
        while let Some(at) = self.cnps.pop_front_if(|at| *at <= middle) {
            self.signal(at, CcEvent::Cnp, net);
        }
        if self.reads_acks {
            while let Some(acks) = self.acks.pop_front_if(|it| it.from.midpoint(it.until) <= middle)
            {
                // A scheme compares the telemetry of two ACKs, so the first step must have two.
                if net.fabric.needs.telemetry && self.hop_at == 0 {
                    let drain_times = [acks.busiest.drain_times[0]; 2];
                    let busiest = HopLoad { drain_times, ..acks.busiest };
                    let first = Acks { until: acks.from, bytes: 0, busiest, ..acks };
                    self.acknowledge(first, step.until, random, net);
                }
                self.acknowledge(acks, step.until, random, net);
            }
        }
        while self.rtt_answer.0 <= middle {
            self.answer_next_probe(middle, net);
        }
        self.tick_until(middle, net);
    }

    /// Answers the RTT probes that are under way, at the `latest` by this time. A NIC that takes
    /// the QP over gets no answer to them, and the scheme would wait for one.
    pub(super) fn answer_probes_by(&mut self, latest: Picos, net: &Network<'_>) {
        while self.rtt_answer.0 != NEVER {
            self.answer_next_probe(latest, net);
        }
    }

    fn answer_next_probe(&mut self, latest: Picos, net: &Network<'_>) {
        let later = &mut self.later_rtt_answers;
        let next = if later.is_empty() { (NEVER, 0) } else { later.remove(0) };
        let (at, rtt) = std::mem::replace(&mut self.rtt_answer, next);
        self.signal(at.min(latest), CcEvent::Rtt(Duration::from_picos(rtt)), net);
    }

    fn acknowledge(&mut self, acks: Acks, latest: Picos, random: &mut Random, net: &Network<'_>) {
        let needs = &net.fabric.needs;
        let of_packets =
            acks.bytes.div_ceil(self.packet_of_each(net) * u64::from(net.fabric.ack_interval));
        // Built-in schemes compare a hop's time only with its last. A plug-in may subtract it from the ACK's.
        let is_plugin = matches!(net.fabric.scheme, AnyScheme::Plugin(_));
        let last_stamp = if is_plugin { acks.until.min(latest - 1) } else { acks.until };
        let of_stamps = last_stamp.saturating_sub(acks.from.max(self.hop_at));
        let most = match net.has_shortcuts && needs.telemetry {
            false => MAX_ACKS_IN_A_STEP,
            true if acks.until - acks.from > net.step => ACKS_IN_A_ROUND,
            true => ACKS_IN_A_LARGE_RUN,
        };
        let count = if needs.telemetry {
            // No two stamps share a nanosecond.
            if net.splits_steps_for_telemetry() { of_packets.min(of_stamps / 1000) } else { 1 }
        } else if acks.marking > 0.0 && needs.reads_marks_from_acks() {
            of_packets
        } else {
            1
        }
        .clamp(1, most);
        let mut left = acks.bytes;
        let mut telemetry = Telemetry::default();
        (telemetry.path, telemetry.pint_code) = (TELEMETRY_PATH, acks.busiest.pint_code);
        for remaining in (1..=count).rev() {
            let bytes = if remaining == 1 { left } else { left / remaining };
            left -= bytes;
            self.in_flight = self.in_flight.saturating_sub(bytes);
            let before_last = |length: Picos| length * (remaining - 1) / count;
            let mut at = (acks.until - before_last(acks.until - acks.from)).min(latest - 1);
            let mut in_flight = self.in_flight;
            if needs.telemetry {
                let stamp = last_stamp - before_last(of_stamps);
                let further = self.last_sending.further_bytes(stamp, latest, net.step);
                in_flight = in_flight.saturating_add_signed(further as i64);
                if needs.pint.is_none() {
                    let load = acks.busiest.in_ack(count + 1 - remaining, count);
                    telemetry.set_only_hop(self.one_hop(stamp, load));
                }
                if is_plugin {
                    at = at.max(self.hop_at);
                }
            }
            let [newly_acked, in_flight] = [bytes, in_flight].map(|it| self.in_window(it, net));
            self.acked += newly_acked.0;
            let ack = Ack {
                acked: Bytes(self.acked),
                newly_acked,
                sent: Bytes(self.acked + in_flight.0),
                in_flight,
                coalesced: 0,
                is_marked: acks.marking > 0.0 && random.unit() < f64::from(acks.marking),
                rtt: Duration::from_nanos(acks.rtt / 1000),
                host_time: Duration::ZERO,
                hops: acks.switches,
                telemetry: needs.telemetry.then_some(&telemetry),
            };
            self.signal(at, CcEvent::Ack(&ack), net);
        }
    }

    /// Returns a hop of the QP's own line rate, which is as loaded as the busiest link.
    fn one_hop(&mut self, stamp: Picos, (utilisation, drain_time): (f32, f32)) -> Hop {
        let (rate, at) = (self.path.line_rate, stamp.max(self.hop_at + 1));
        let per_pico = rate.as_bps() / 8e12;
        self.hop_sent += (f64::from(utilisation) * per_pico * (at - self.hop_at) as f64) as u64;
        self.hop_at = at;
        let queued = Bytes((f64::from(drain_time) * per_pico) as u64);
        Hop { at: time(at), sent: Bytes(self.hop_sent), queued, rate }
    }

    /// Prepares the scheme for a NIC that takes the QP over `now`, if the QP has been idle for a round trip.
    ///
    /// The first ACK after such a break would replace the scheme's average load. But to that NIC it shows a new path, and is
    /// only remembered. A scheme starts its average afresh at the second change of path in a row, so this makes the first.
    pub(super) fn forget_old_telemetry(&mut self, now: Picos, net: &Network<'_>) {
        let is_old = self.hop_at > 0 && self.hop_at + self.path.base_rtt.as_picos() < now;
        if !is_old || self.in_flight > 0 || matches!(net.fabric.scheme, AnyScheme::Plugin(_)) {
            return;
        }
        let (at, rate) = (time(self.hop_at), self.path.line_rate);
        let hop = Hop { at, sent: Bytes(self.hop_sent), queued: Bytes::ZERO, rate };
        let telemetry = Telemetry::new(TELEMETRY_PATH - 1, 0, &[hop]);
        let ack = Ack {
            acked: Bytes(self.acked),
            newly_acked: Bytes::ZERO,
            sent: Bytes(self.acked),
            in_flight: Bytes::ZERO,
            coalesced: 0,
            is_marked: false,
            rtt: self.path.base_rtt,
            host_time: Duration::ZERO,
            hops: 1,
            telemetry: Some(&telemetry),
        };
        self.signal(self.clock, CcEvent::Ack(&ack), net);
    }

    /// Returns whether the rate or the window holds the QP to about half its line rate or less.
    #[inline]
    pub(super) fn is_backed_off(&self) -> bool {
        let slow = self.path.line_rate * BACKED_OFF_SHARE;
        self.limits.rate <= slow
            || (self.reads_acks && self.limits.window <= slow.bytes_in(self.path.base_rtt))
    }

    /// Sends an RTT probe, if the scheme has asked for one. `rtt` returns how long its answer takes.
    #[inline]
    fn probe_if_asked(&mut self, rtt: impl FnOnce() -> Picos) {
        if self.state.take_rtt_request() {
            let rtt = rtt();
            let answer = (self.clock + rtt, rtt);
            match self.rtt_answer.0 {
                NEVER => self.rtt_answer = answer,
                _ => self.later_rtt_answers.push(answer),
            }
        }
    }

    pub fn has_had_cnps(&self) -> bool {
        self.next_cnp > 0
    }

    pub(super) fn awaits_feedback(&self) -> bool {
        !self.cnps.is_empty() || !self.acks.is_empty()
    }

    /// Returns when the limits or the bytes in flight may next change.
    #[inline]
    pub(super) fn next_change(&self) -> Picos {
        let (cnp, ack) = (self.cnps.front().copied(), self.acks.front().map(|it| it.from));
        picos(self.limits.next_tick)
            .min(cnp.unwrap_or(NEVER))
            .min(ack.unwrap_or(NEVER))
            .min(self.rtt_answer.0)
    }

    /// Returns how many bytes the congestion window lets the QP send before the time `until`.
    #[inline]
    pub(super) fn room(&self, until: Picos, net: &Network<'_>) -> f64 {
        let mut in_flight = self.in_flight as i64 as f64;
        for acks in self.acks.iter().take_while(|it| it.from < until) {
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
        if !net.plugin_defines(Handler::Sent) {
            self.signal(middle, CcEvent::Sent(self.in_window(bytes, net)), net);
            return self.probe_if_asked(rtt);
        }
        // The built-in schemes count only bytes, but a law may count its calls and time them.
        self.unreported += bytes;
        while self.unreported >= self.packet_of_each(net) || (is_last && self.unreported > 0) {
            let packet = self.unreported.min(self.packet_of_each(net));
            self.unreported -= packet;
            let later = (times.1 - times.0) as f64 * self.unreported as f64 / bytes as f64;
            self.signal(times.1 - later as u64, CcEvent::Sent(self.in_window(packet, net)), net);
            self.probe_if_asked(&rtt);
        }
    }

    pub(super) fn expect_acks(&mut self, mut acks: Acks) {
        if let Some(last) = self.acks.back() {
            acks.from = acks.from.max(last.from);
            acks.until = acks.until.max(last.until);
        } else {
            // The ring buffer starts again at its first slot.
            self.acks.clear();
        }
        self.acks.push_back(acks);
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
        for at in (0..packets).map(|packet| from + gap * packet) {
            if at + memory >= self.next_cnp {
                chance *= unmarked;
                if chance <= draw {
                    self.cnps.push_back(at.max(self.next_cnp));
                    self.next_cnp = at.max(self.next_cnp) + interval;
                    (draw, chance) = (random.unit(), 1.0);
                }
            }
        }
    }

    /// Converts bytes on the wire to bytes of one member's congestion window.
    #[inline]
    pub(super) fn in_window(&self, bytes: u64, net: &Network<'_>) -> Bytes {
        let bytes = if self.members == 1 { bytes } else { bytes / u64::from(self.members) };
        Bytes(if net.window_share == 1.0 {
            bytes
        } else {
            (bytes as f64 * net.window_share) as u64
        })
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
