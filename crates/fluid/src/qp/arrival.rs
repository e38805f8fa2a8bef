//! What a QP does once the links have been served: its bytes move on, and those that arrive cause feedback.

use super::acks::Acks;
use super::probe::Reading;
use super::transit::{Passage, Watch};
use super::{Qp, Wait};
use crate::board::TAG_BUCKETS;
use crate::clock::{NEVER, Picos};
use crate::completions::{Completion, Completions};
use crate::context::{Context, Delivery};
use crate::joins::PieceDelivery;

impl Qp {
    /// Ends a step: moves the QP's bytes, delivers its messages and sends feedback on its way.
    /// Returns what the QP then waits for.
    #[inline]
    pub fn settle(&mut self, completions: &mut Completions, cx: &mut Context<'_>) -> Wait {
        let Some(&last_link) = self.route.data.last() else {
            let untimed = if self.sent < self.end { 0 } else { NEVER };
            return Wait {
                sends_at: self.outage.as_ref().map_or(untimed, |it| it.retry_at),
                ..Wait::NONE
            };
        };
        if let (Some(credit), Some(config)) = (&mut self.credit, &cx.net.fabric.needs.granting) {
            let asked_at = if self.next.sends_from == NEVER { 0 } else { self.next.sends_from };
            credit.grant(
                last_link,
                asked_at.max(cx.step.from) + self.route.fixed + self.route.back,
                config,
                cx,
            );
            self.note_sharers(cx);
        }
        let was_held = self.transit.held > 0;
        if was_held || self.sent_in_step > 0 {
            let mut passage = Passage { arrived: self.sent_in_step, ..Passage::default() };
            self.transit.advance(&self.route.data, self.class, &mut passage, &mut self.random, cx);
            if self.is_burst(cx) {
                let (bursts, cell) =
                    (&cx.board.bursts[last_link as usize], cx.board.link(last_link));
                let more = (bursts.wait(self.sent_until, cell.capacity, &cx.step)
                    - passage.wait_ahead)
                    .max(0.0);
                passage.wait += more;
                passage.wait_ahead += more;
            }
            self.meets_congestion = passage.marking > 0.0 || self.transit.held > 0;
            let is_intact = passage.loss.is_none() && self.recovery.is_none();
            let accepted = match is_intact {
                _ if self.corruption > 0.0 => self.accept_with_bit_errors(&passage, cx),
                true => passage.arrived,
                false => self.accept(&passage, cx),
            };
            let times = if was_held {
                (cx.step.from, cx.step.until)
            } else {
                (self.sent_from, self.sent_until)
            };
            if passage.marking > 0.0 {
                self.notify(times, &passage, cx);
            }
            if accepted > 0 {
                self.receive(accepted, times, &passage, completions, cx);
            }
            if std::mem::take(&mut self.starts_flowlet)
                && !was_held
                && self.recovery.as_ref().is_none_or(|it| it.next_event() == NEVER)
            {
                self.start_flowlet(cx);
            }
        }
        self.sent_in_step = 0;
        Wait { sends_at: self.sends_at(cx), watch: self.watch() }
    }

    /// Returns before when the QP cannot send, once this step has ended.
    #[inline]
    fn sends_at(&self, cx: &Context<'_>) -> Picos {
        let mut sends_at = self.recovery.as_ref().map_or(NEVER, |it| it.next_event());
        if self.sent < self.end {
            // A QP that uses credit asks for it in every step.
            let is_free = self.pacer.held_until <= cx.step.until || self.credit.is_some();
            sends_at = if is_free {
                0
            } else {
                sends_at.min(self.pacer.held_until).min(self.control.next_change())
            };
        }
        sends_at
    }

    /// Returns when the QP's bytes in queues next move.
    #[inline(always)]
    pub fn watch(&self) -> Watch {
        self.transit.watch(&self.route.data)
    }

    /// Sends the CNPs for the marks of a `passage`. Packets that the receiver discards cause them too.
    fn notify(&mut self, times: (Picos, Picos), passage: &Passage, cx: &Context<'_>) {
        let (net, bytes) = (cx.net, u64::from(self.part_of_packet) + passage.arrived);
        let packet = self.control.packet_of_each(net);
        self.part_of_packet = (bytes % packet) as u32;
        if bytes >= packet {
            // The marks follow from the depths at the end of the step, and a queue gets its bytes early from those
            // before it. The CNPs must wait for both, or an incast would be cut too soon; see journal/314.
            let lead = (passage.lead as u64).saturating_sub(net.step / 2);
            let class = net.class_of(net.fabric.settings.nic.cnp_priority);
            let wait = class.map_or(0, |class| cx.board.wait_along(&self.route.acks, class));
            let delay = self.route.there(net.packet) + self.route.back + lead + wait;
            // The packets of one turn stand for a whole round. If their marks came together, the interval between
            // CNPs would hide most of them.
            let rest_of_round = u64::from(self.stride - 1) * net.step;
            let gap = (times.1 - times.0 + rest_of_round) * packet / passage.arrived;
            // A packet arrives with its last byte, so a steady QP's packets are evenly spaced from step to step.
            let missing = packet - (bytes - passage.arrived);
            let (first, packets) = (times.0 + delay + gap * missing / packet, bytes / packet);
            let times = (first, first + gap * packets);
            self.control.expect_cnps(times, (packets, passage.marking), &mut self.random, net);
        }
    }

    /// Handles `bytes` that the receiver accepts, which left their last queue or the NIC at these `times`.
    #[inline]
    fn receive(
        &mut self,
        bytes: u64,
        times: (Picos, Picos),
        passage: &Passage,
        completions: &mut Completions,
        cx: &mut Context<'_>,
    ) {
        let (net, step) = (cx.net, cx.step);
        let [wait, ahead] = [passage.wait, passage.wait_ahead].map(|it| it as i64 as u64);
        let unloaded = self.route.there(net.packet) + self.route.back;
        let (from, until) = (times.0 + ahead + unloaded, times.1 + ahead + unloaded);
        self.arrived += bytes;
        cx.arrived_bytes += bytes;
        assert!(self.arrived <= self.sent, "a receiver has accepted more bytes than were sent");
        let ack_wait =
            self.ack_class.map_or(0, |it| self.transit.wait_of_acks(&self.route.acks, it, cx));
        self.queueing = passage.wait + ack_wait as i64 as f32;
        let round_trip = unloaded + wait + ack_wait;
        if 2 * round_trip > net.shortest_timeout {
            self.note_if_late(round_trip, cx);
        }
        if self.reads_acks {
            let switches = self.route.acks.len() - 1;
            let mut reading = Reading::default();
            if net.fabric.needs.telemetry {
                let (links, rtt) =
                    (&self.route.data[1..], self.control.path.base_rtt.as_picos() as f32);
                let links = &links[..switches.min(links.len())];
                reading = self.control.acking().probe.read(
                    links,
                    self.class,
                    (rtt, times.1 > step.until, self.stride),
                    &mut self.random,
                    cx,
                );
                self.control.busiest_reverse = reading.reverse;
            }
            self.control.expect_acks(Acks {
                from: from + ack_wait,
                until: until + ack_wait,
                bytes,
                rtt: round_trip,
                marking: passage.marking,
                busiest: reading.busiest,
                pint_code: reading.pint_code,
                switches: switches as u8,
            });
        }
        while self.arriving < self.sending
            && self.messages[self.arriving as usize].end <= self.arrived
        {
            self.deliver([wait, ahead, ack_wait], completions, cx);
        }
    }

    /// The model has no timeouts of packets that are only late, so it reports a `round_trip` that comes near one.
    #[cold]
    fn note_if_late(&self, round_trip: Picos, cx: &Context<'_>) {
        let timers = cx.net.fabric.qp_timers(self.channel);
        let timeout = timers.rto.min(timers.give_up_after).as_picos();
        if 2 * round_trip > timeout {
            let tag = self.messages[self.arriving as usize].ready.message.tag;
            cx.board.late_round_trips[tag.0 as usize % TAG_BUCKETS].add(round_trip, timeout, cx);
        }
    }

    /// Delivers the next message, which has arrived whole. Its last bytes `wait` so long in queues, of which a part is still
    /// `ahead`, and its ACK will spend about `ack_wait` in them.
    #[inline(never)]
    fn deliver(
        &mut self,
        [wait, ahead, ack_wait]: [Picos; 3],
        completions: &mut Completions,
        cx: &mut Context<'_>,
    ) {
        let (net, step, message) = (cx.net, &cx.step, &self.messages[self.arriving as usize]);
        let first_sequence = self.posted - self.messages.len() as u64;
        let mut left_at =
            (message.last_byte_at + wait - ahead.min(wait)).min(step.until.max(self.sent_until));
        if message.last_byte_at + u64::from(message.lateness) + net.step / 2 < step.from {
            left_at = left_at.max(step.from);
        }
        let mut latency =
            self.route.there(message.last_packet(net)).saturating_sub(message.lag.into());
        if message.ready.message.bytes.0 > net.payload {
            latency += self.route.skew as i64 as u64;
        }
        if let Some(extra) = message.ready.extra_latencies() {
            let id = message.ready.message.id;
            let of_ring = self.ring.mean_round_trip(id, net) as i64 as f32;
            let own = self.control.path.base_rtt.as_picos() as i64 as f32;
            latency += (latency as i64 as f32 * of_ring / own * extra) as i64 as u64;
        }
        if self.credit.is_some() && message.end == self.end {
            latency += self.wait_for_unasked_grant(cx);
        }
        let at = self.last_delivery.max(left_at + ahead + latency);
        let message = &mut self.messages[self.arriving as usize];
        (self.last_delivery, message.last_byte_at) = (at, at);
        let paused_class = self
            .ack_class
            .filter(|&class| ack_wait > 0 && cx.board.has_pauses(&self.route.acks, class));
        let ack_wait = if paused_class.is_some() { 0 } else { ack_wait };
        // Unless the end of a slot catches up, the receiver's record may be as late as the end of this step.
        let earliest = if net.has_acks_within_steps { step.from } else { step.until } + 1000;
        self.last_ack = self.last_ack.max(at + self.route.back + ack_wait).max(earliest);
        let (src, sequence) = (self.address.src, first_sequence + u64::from(self.arriving));
        match message.join {
            Some(join) => cx.pieces.push(PieceDelivery { at, src, join, slot: self.slot }),
            None => {
                let (posted_at, envelope) = (message.posted_at, message.ready.envelope());
                cx.deliveries.push(Delivery {
                    at,
                    posted_at,
                    src,
                    qp: self.id,
                    sequence,
                    envelope,
                });
            }
        }
        let completion = Completion::of(message, self.slot, self.last_ack, true);
        match paused_class {
            Some(class) => completions.add_behind_queues(completion, &self.route.acks, class, cx),
            None => completions.add(completion),
        }
        self.arriving += 1;
    }
}
