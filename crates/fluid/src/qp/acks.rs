//! The ACKs that are on their way back to a QP, and what each of them tells its scheme.

use arrayvec::ArrayVec;
use fabric_model::random::Random;
use fabric_model::schemes::{Ack, AnyScheme, CcEvent, Controller, Needs};
use fabric_model::telemetry::{Hop, Telemetry};
use fabric_model::units::{Bytes, Duration, Rate};
use serde::{Deserialize, Serialize};

use super::control::{Clocked, Control};
use super::fifo::Fifo;
use super::probe::Probe;
use super::telemetry::{HopLoad, Sending};
use crate::clock::{Picos, Step, picos, time};
use crate::network::Network;

/// A scheme gets one ACK for a whole step while its QP meets no queue. It gets them one by one, up to this
/// many, in a step that has marks, because some schemes average over ACKs and not over time. So it does with
/// [telemetry](super::telemetry).
const MAX_ACKS_IN_A_STEP: u64 = 16;

/// A run with shortcuts has fewer with telemetry, and all those of a lane's round show the same; see journal/1201.
const ACKS_IN_A_LARGE_RUN: u64 = 4;
const ACKS_IN_A_ROUND: u64 = 2;

/// No switch computes this hash of a path, so a NIC that takes a QP over sees its path change.
const TELEMETRY_PATH: u32 = u32::MAX;

/// Divides a `number` below 2⁵⁹ by a `count` of ACKs. It multiplies by the reciprocal, which is exact for these, and quicker.
#[inline(always)]
fn divide(number: u64, count: u64) -> u64 {
    const RECIPROCALS: [u64; MAX_ACKS_IN_A_STEP as usize] = {
        let (mut all, mut index) = ([0; _], 0);
        while index < all.len() {
            all[index] = (1_u64 << 63).div_ceil(index as u64 + 1);
            index += 1;
        }
        all
    };
    let reciprocal = RECIPROCALS[((count - 1) % MAX_ACKS_IN_A_STEP) as usize];
    ((u128::from(number * 2) * u128::from(reciprocal)) >> 64) as u64
}

/// The ACKs for the bytes that arrived in one step.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Acks {
    /// When the first and the last reach the sender.
    pub from: Picos,
    pub until: Picos,
    pub bytes: u64,
    pub rtt: Picos,
    pub marking: f32,
    pub busiest: HopLoad,
    pub pint_code: u16,
    pub switches: u8,
}

impl Acks {
    /// Returns as how many ACKs a scheme gets these, if their stamps can be spread over the time `of_stamps`.
    #[inline(always)]
    fn count(&self, of_stamps: Picos, packet: u64, needs: &Needs, net: &Network<'_>) -> u64 {
        let most = if !needs.telemetry {
            if self.marking > 0.0 && needs.reads_marks_from_acks() { MAX_ACKS_IN_A_STEP } else { 1 }
        } else if net.splits_steps_for_telemetry() {
            let most = match net.has_shortcuts {
                false => MAX_ACKS_IN_A_STEP,
                true if self.until - self.from > net.step => ACKS_IN_A_ROUND,
                true => ACKS_IN_A_LARGE_RUN,
            };
            // No two stamps share a nanosecond.
            most.min(of_stamps / 1000)
        } else {
            1
        };
        let of_each = packet * u64::from(net.fabric.ack_interval);
        if self.bytes >= most * of_each { most } else { self.bytes.div_ceil(of_each) }.max(1)
    }
}

/// What a QP keeps if its scheme reads ACKs. The first cache line is needed only under telemetry, as bytes arrive, and the
/// last only while three steps of ACKs are under way.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(super) struct Acking {
    pub probe: Probe,
    /// The bytes of the congestion window that the scheme knows to be acknowledged.
    pub acked: u64,
    /// The byte counter of the one hop that telemetry shows, which stands for the busiest.
    hop_sent: u64,
    hop_at: Picos,
    /// It is kept only under telemetry.
    pub last_sending: Sending,
    pub under_way: Fifo<Acks, 3>,
}

const _: () = assert!(size_of::<Acking>() == 320);

impl Acking {
    /// Adds `acks` to those under way, which they cannot overtake. Returns when the first of them arrives.
    #[inline]
    pub fn expect(&mut self, mut acks: Acks) -> Picos {
        if let Some(last) = self.under_way.back() {
            acks.from = acks.from.max(last.from);
            acks.until = acks.until.max(last.until);
        }
        self.under_way.push_back(acks);
        acks.from
    }

    /// Gives the `scheme` of a QP the ACKs that are due by the middle of a `step`.
    #[inline(always)]
    pub fn catch_up(
        &mut self,
        (control, scheme): (&mut Control, &mut Clocked<impl Controller>),
        step: &Step,
        random: &mut Random,
        net: &Network<'_>,
    ) {
        let is_due = |it: &Acks| it.from.midpoint(it.until) <= step.middle();
        let (needs, mut has_had_first) = (scheme.controller.needs(&net.fabric.needs), false);
        while let Some(&(mut acks)) = self.under_way.front().filter(|it| is_due(it)) {
            // A scheme compares the telemetry of two ACKs, so the first step must have two.
            has_had_first = needs.telemetry && self.hop_at == 0 && !has_had_first;
            if has_had_first {
                (acks.until, acks.bytes) = (acks.from, 0);
                acks.busiest.drain_times[1] = acks.busiest.drain_times[0];
            } else {
                self.under_way.pop_front_if(|_| true);
            }
            self.acknowledge(acks, (control, scheme), (step.until, &needs), random, net);
        }
    }

    #[inline(always)]
    fn acknowledge<C: Controller>(
        &mut self,
        acks: Acks,
        (control, scheme): (&mut Control, &mut Clocked<C>),
        (latest, needs): (Picos, &Needs),
        random: &mut Random,
        net: &Network<'_>,
    ) {
        // Built-in schemes compare a hop's time only with its last. A plug-in may subtract it from the ACK's.
        let last_stamp = if C::IS_PLUGIN { acks.until.min(latest - 1) } else { acks.until };
        let of_stamps = last_stamp.saturating_sub(acks.from.max(self.hop_at));
        let count = acks.count(of_stamps, control.packet_of_each(net), needs, net);
        let rate = control.path.line_rate;
        let before_last = |length: Picos, later: u64| divide(length * later, count);
        // These have a loop of their own, so that no ACK's divisions wait for the scheme's.
        let mut shown = ArrayVec::<(i64, Hop), { MAX_ACKS_IN_A_STEP as usize }>::new();
        for later in (0..if needs.telemetry { count } else { 0 }).rev() {
            let stamp = last_stamp - before_last(of_stamps, later);
            let hop = match needs.pint {
                None => self.one_hop(stamp, acks.busiest.in_ack(count - later, count), rate),
                Some(_) => Hop::default(),
            };
            shown.push((self.last_sending.further_bytes(stamp, latest, net.step) as i64, hop));
        }
        let (mut left, mut all_in_flight, mut acked) = (acks.bytes, control.in_flight, self.acked);
        let (in_window, mut telemetry) = (control.to_window(net), Telemetry::default());
        (telemetry.path, telemetry.pint_code) = (TELEMETRY_PATH, acks.pint_code);
        for (index, later) in (0..count).rev().enumerate() {
            let bytes = divide(left, later + 1);
            (left, all_in_flight) = (left - bytes, all_in_flight.saturating_sub(bytes));
            let mut at = (acks.until - before_last(acks.until - acks.from, later)).min(latest - 1);
            let (further, hop) = if needs.telemetry { shown[index] } else { Default::default() };
            let in_flight = in_window((all_in_flight as i64 + further).max(0) as u64);
            let newly_acked = in_window(bytes);
            acked += newly_acked.0;
            let is_marked = acks.marking > 0.0 && random.unit() < f64::from(acks.marking);
            if needs.has_per_hop_telemetry() {
                // If the hop were copied whole, reading its rate back would wait for all earlier ACKs to end.
                telemetry.set_only_hop(Hop {
                    at: hop.at,
                    sent: hop.sent,
                    queued: hop.queued,
                    rate,
                });
                at = if C::IS_PLUGIN { at.max(picos(hop.at)) } else { at };
            }
            let ack = Ack {
                acked: Bytes(acked),
                newly_acked,
                sent: Bytes(acked + in_flight.0),
                in_flight,
                coalesced: 0,
                is_marked,
                rtt: Duration::from_nanos(acks.rtt / 1000),
                host_time: Duration::ZERO,
                hops: acks.switches,
                telemetry: needs.telemetry.then_some(&telemetry),
            };
            scheme.signal(at, CcEvent::Ack(&ack));
        }
        (control.in_flight, self.acked) = (all_in_flight, acked);
    }

    /// Returns a hop of the QP's own line rate, which is as loaded as the busiest link.
    #[inline(always)]
    fn one_hop(&mut self, stamp: Picos, (utilisation, drain_time): (f32, f32), rate: Rate) -> Hop {
        let at = stamp.max(self.hop_at + 1);
        let (per_pico, elapsed) = (rate.as_bps() / 8e12, (at - self.hop_at) as i64 as f64);
        self.hop_sent += (f64::from(utilisation) * per_pico * elapsed) as i64 as u64;
        self.hop_at = at;
        let queued = Bytes((f64::from(drain_time) * per_pico) as i64 as u64);
        Hop { at: time(at), sent: Bytes(self.hop_sent), queued, rate }
    }

    /// Prepares the scheme for a NIC that takes the QP over `now`, if the QP has been idle for a round trip.
    ///
    /// The first ACK after such a break would replace the scheme's average load. But to that NIC it shows a new path, and is
    /// only remembered. A scheme starts its average afresh at the second change of path in a row, so this makes the first.
    pub fn forget_old_telemetry(&self, control: &mut Control, now: Picos, net: &Network<'_>) {
        let is_old = self.hop_at > 0 && self.hop_at + control.path.base_rtt.as_picos() < now;
        if !is_old || control.in_flight > 0 || matches!(net.fabric.scheme, AnyScheme::Plugin(_)) {
            return;
        }
        let (at, rate) = (time(self.hop_at), control.path.line_rate);
        let hop = Hop { at, sent: Bytes(self.hop_sent), queued: Bytes::ZERO, rate };
        let telemetry = Telemetry::new(TELEMETRY_PATH - 1, 0, &[hop]);
        let ack = Ack {
            acked: Bytes(self.acked),
            newly_acked: Bytes::ZERO,
            sent: Bytes(self.acked),
            in_flight: Bytes::ZERO,
            coalesced: 0,
            is_marked: false,
            rtt: control.path.base_rtt,
            host_time: Duration::ZERO,
            hops: 1,
            telemetry: Some(&telemetry),
        };
        control.signal(0, CcEvent::Ack(&ack), net);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dividing_by_a_count_of_acks_is_exact() {
        let numbers =
            (0..=59).flat_map(|bits| (1..40).map(move |less| (1_u64 << bits).saturating_sub(less)));
        for number in numbers {
            (1..=MAX_ACKS_IN_A_STEP)
                .for_each(|count| assert_eq!(divide(number, count), number / count));
        }
    }
}
