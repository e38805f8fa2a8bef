//! A queue pair (QP): a stream of bytes from one host to another, in which each message ends at an offset.
//!
//! The sender's thread keeps all of a QP's state, including the bytes that wait in switches (`transit`) and
//! what the receiver knows (`recovery`, `credit`). Offsets count bytes on the wire.

mod control;
mod credit;
mod pacer;
mod probe;
mod recovery;
mod rerouting;
mod transit;

use std::collections::VecDeque;

use fabric_model::ids::{Priority, QpId};
use fabric_model::prefetch;
use fabric_model::random::Random;
use fabric_model::record::Event;
use fabric_model::schemes::Path;
use fabric_model::units::Rate;
use fabric_model::workload::ReadyMessage;
use serde::{Deserialize, Serialize};

use crate::board::LinkId;
use crate::clock::{NEVER, Picos};
use crate::completions::{Completion, Completions};
use crate::context::{Context, Delivery};
use crate::routing::{Address, Route};
use crate::tally::Tally;
use control::{Acks, Control, HopLoad};
use credit::Credit;
use pacer::Pacer;
pub(crate) use pacer::{Allowance, Turns};
use probe::Probe;
use recovery::Recovery;
use rerouting::Outage;
use transit::{Passage, Transit, Watch};

/// Converts bits per second to bytes per picosecond.
const BYTES_PER_PICO: f64 = 1.0 / 8e12;

/// A large run's QPs do not fit in any cache, so the fields are ordered by how often they are needed.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Qp {
    /// The messages that have not ended, oldest first.
    pub messages: VecDeque<Posted>,
    /// The offsets up to which bytes have been posted, sent, and accepted by the receiver.
    end: u64,
    pub sent: u64,
    pub arrived: u64,
    /// The indexes in `messages` of the first that has not been sent whole, and that has not arrived whole.
    sending: u32,
    pub arriving: u32,

    /// The bytes that were sent in this step, and when the first and the last of them left.
    sent_in_step: u64,
    sent_from: Picos,
    sent_until: Picos,
    recovery: Option<Box<Recovery>>,
    credit: Option<Box<Credit>>,
    /// The time that the last bytes and their ACKs spent in queues.
    queueing: f32,
    /// The QP's index in its NIC, which a later QP may reuse.
    pub slot: u32,
    /// The link of the port on which the QP sends.
    pub link: LinkId,
    /// How many faults had begun or ended when `route` was found.
    pub epoch: u32,
    pub class: u8,
    /// The class of the ACKs, if they share one with any data.
    ack_class: Option<u8>,
    /// Whether the QP is in a lane of its NIC.
    pub is_active: bool,
    starts_flowlet: bool,
    /// Whether a record says that congestion control has slowed the oldest message, or the open tally.
    pub has_backed_off: bool,
    /// Whether the last bytes met a queue that held or marked them.
    pub meets_congestion: bool,
    /// The steps between the QP's turns, when it last had one.
    stride: u8,
    reads_acks: bool,

    pub route: Route,
    transit: Transit,

    pacer: Pacer,
    pub control: Control,

    /// How many messages have ever been posted.
    pub posted: u64,
    /// When the last message arrived, and when the last ACK of a message does.
    last_delivery: Picos,
    last_ack: Picos,
    pub id: u32,
    pub address: Address,
    probe: Probe,
    random: Random,
    pub tally: Tally,
    pub outage: Option<Box<Outage>>,
    pub priority: Priority,
    pub channel: u8,
    pub is_open: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Posted {
    /// The offset of the message's end.
    pub end: u64,
    pub posted_at: Picos,
    /// When its last byte left and, once that is known, when it arrives.
    pub last_byte_at: Picos,
    pub ready: ReadyMessage,
}

/// What a QP waits for between two visits.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Wait {
    /// The QP cannot send before this time.
    pub sends_at: Picos,
    pub watch: Watch,
}

impl Wait {
    pub const NONE: Self = Self { sends_at: 0, watch: Watch::NOTHING };

    /// Returns when to look whether the wait is over.
    #[inline]
    pub fn next_look(&self) -> Picos {
        if self.watch.is_set() { 0 } else { self.sends_at }
    }

    #[inline]
    pub fn is_for_ever(&self) -> bool {
        self.next_look() == NEVER
    }
}

impl Qp {
    pub fn new(
        (id, slot): (u32, u32),
        address: Address,
        first: &ReadyMessage,
        cx: &Context<'_>,
    ) -> Self {
        let (net, priority) = (cx.net, first.message.priority);
        let (fabric, Address { src, dst, .. }) = (net.fabric, address);
        let uses = |&port: &_| port == address.port || fabric.settings.nic.sprays_over_ports();
        let ports = fabric.topology.ports_towards(src, dst).filter(uses);
        let rates = ports.map(|port| fabric.topology.ports(src)[port.index()].cable.rate);
        let path = Path {
            line_rate: rates.fold(Rate::default(), |sum, rate| sum + rate),
            base_rtt: fabric.unloaded_paths(src, dst).base_rtt,
            network_rtt: fabric.base_rtt,
            packet: fabric.stream_span(fabric.settings.packet.payload),
            is_trimmed: fabric.settings.trims(priority),
        };
        let control = Control::new(path, net);
        let mut qp = Self {
            slot,
            stride: 1,
            meets_congestion: false,
            is_open: true,
            reads_acks: control.reads_acks,
            messages: VecDeque::new(),
            end: 0,
            sent: 0,
            arrived: 0,
            sending: 0,
            arriving: 0,
            sent_in_step: 0,
            sent_from: 0,
            sent_until: 0,
            pacer: Pacer::default(),
            link: 0,
            posted: 0,
            last_delivery: 0,
            last_ack: 0,
            queueing: 0.0,
            id,
            epoch: net.epoch,
            class: net.class_of(priority).expect("every priority of the load has a class"),
            ack_class: net.class_of(fabric.settings.nic.ack_priority.unwrap_or(priority)),
            is_active: false,
            route: Route::default(),
            transit: Transit::default(),
            recovery: None,
            credit: fabric.needs.granting.map(|_| Box::default()),
            probe: Probe::default(),
            outage: None,
            address,
            priority,
            channel: first.channel,
            starts_flowlet: false,
            random: Random::new(fabric.seed, "fluid", u64::from(src.0) << 32 | u64::from(id)),
            tally: Tally::default(),
            has_backed_off: false,
            control,
        };
        qp.follow_routes(cx);
        qp
    }

    #[inline]
    pub fn post(&mut self, ready: ReadyMessage, now: Picos, cx: &Context<'_>) {
        if let (Some(credit), Some(config)) = (&mut self.credit, &cx.net.fabric.needs.granting)
            && self.messages.is_empty()
        {
            credit.wake(config, &self.control);
        }
        self.end += cx.net.on_wire(ready.message.bytes);
        self.posted += 1;
        self.messages.push_back(Posted { end: self.end, posted_at: now, last_byte_at: now, ready });
    }

    /// Starts loading the fields that every visit needs.
    #[inline]
    pub fn prefetch_for_settling(&self) {
        prefetch(&self.end);
        prefetch(&self.sent_in_step);
        prefetch(&self.route.data);
        prefetch(&self.transit.held);
    }

    #[inline]
    pub fn prefetch_for_sending(&self) {
        self.prefetch_for_settling();
        prefetch(&self.pacer.held_until);
        self.control.prefetch();
    }

    /// Starts loading what the QP's fields point to, before it sends.
    #[inline]
    pub fn prefetch_route(&self, cx: &Context<'_>) {
        for message in self.messages.iter().skip(self.sending as usize).take(2) {
            prefetch(message);
        }
        for &link in &self.route.data {
            prefetch(cx.board.link(link));
        }
        if self.reads_acks {
            self.control.prefetch_acks();
        }
    }

    /// Starts loading what the QP's fields point to, before its bytes arrive.
    #[inline]
    pub fn prefetch_arrival(&self, cx: &Context<'_>) {
        if let Some(message) = self.messages.get(self.arriving as usize) {
            prefetch(message);
        }
        if self.arriving < self.sending {
            prefetch(&self.last_ack);
        }
        if self.reads_acks {
            self.control.prefetch();
        }
        if cx.net.fabric.needs.telemetry {
            prefetch(&self.probe);
            for &link in self.route.data.iter().skip(1) {
                prefetch(cx.board.link(link));
            }
        }
    }

    pub fn pauses_nic(&self, cx: &Context<'_>) -> bool {
        self.transit.pauses_nic(&self.route.data, self.class, cx)
    }

    /// Removes the oldest message, which has ended.
    #[inline]
    pub fn pop_message(&mut self) -> Posted {
        self.sending -= 1;
        self.arriving -= 1;
        self.messages.pop_front().expect("a completion has its message")
    }

    /// Returns when the message that is next to be sent was posted, and how much of it is left.
    #[inline]
    pub fn next_to_send(&self) -> Option<(Picos, u64)> {
        self.messages.get(self.sending as usize).map(|it| (it.posted_at, it.end - self.sent))
    }

    /// Notes that the rest of the message that was being sent has left `at` that time.
    #[inline]
    pub fn send_rest(&mut self, at: Picos) {
        let message = &mut self.messages[self.sending as usize];
        message.last_byte_at = at;
        self.sent_in_step += message.end - std::mem::replace(&mut self.sent, message.end);
        self.sending += 1;
    }

    /// Takes in the feedback that is due, and returns what the QP may send in this step, if anything.
    #[inline]
    pub fn prepare(
        &mut self,
        turns: Turns,
        completions: &mut Completions,
        cx: &Context<'_>,
    ) -> Option<Allowance> {
        let (net, step) = (cx.net, cx.step);
        self.pacer.held_until = 0;
        self.stride = turns.stride;
        if self.route.data.is_empty() {
            if self.sent < self.end && self.retry(cx) {
                self.give_up(completions, step.until);
            }
            return None;
        }
        self.control.catch_up(step, &mut self.random, net);

        if self.recovery.is_some() {
            self.recover(cx);
        }
        let message = self.messages.get(self.sending as usize)?;
        let round_trip =
            || (self.route.fixed + self.route.back) as i64 as f64 + f64::from(self.queueing);
        let (mut bytes, horizon) = (f64::INFINITY, u64::from(turns.stride) * net.step);
        if self.control.limits.window < f64::INFINITY {
            bytes = self.control.room(step.from + horizon, net)
                * (horizon as i64 as f64 / round_trip()).max(1.0);
        }
        if let Some(credit) = &mut self.credit {
            credit.catch_up(&mut self.control, cx);
            bytes = bytes.min(credit.balance as f64);
        }
        if bytes < 1.0 {
            self.pacer.held_until = NEVER;
            return None;
        }
        let mut rate = self.control.limits.rate.as_bps() * BYTES_PER_PICO;
        if let Some(window) = message.ready.window() {
            rate = rate.min(window.as_f64() / round_trip());
        }
        let mut allowance = self.pacer.allow(
            rate,
            self.control.path.line_rate.as_bps() * BYTES_PER_PICO,
            turns,
            cx,
        )?;
        if allowance.bytes == f64::INFINITY
            && (self.control.in_flight > 0 || (self.end - self.sent) as i64 as f64 > bytes)
        {
            // The window opens as ACKs arrive, which they do throughout the step.
            allowance.rate = allowance.rate.min(bytes / step.length);
        }
        Some(Allowance { bytes: allowance.bytes.min(bytes), ..allowance })
    }

    /// Notes that the NIC has sent from `from` to `until`, and has `left` so much of its last message.
    #[inline]
    pub fn end_sending(&mut self, (from, until): (Picos, Picos), left: u64, cx: &mut Context<'_>) {
        if let Some((_, unsent)) = self.next_to_send() {
            let bytes = unsent.saturating_sub(left.max(1));
            self.sent += bytes;
            self.sent_in_step += bytes;
        }
        if self.sent_in_step == 0 {
            return;
        }
        if !self.has_backed_off && self.control.is_backed_off() {
            self.record_backoff(cx);
        }
        let routing = &cx.net.fabric.settings.routing;
        if routing.balance.has_flowlets() {
            self.starts_flowlet =
                self.sent_until == 0 || from >= self.sent_until + routing.flowlet_gap.as_picos();
        }
        (self.sent_from, self.sent_until) = (from, until);

        let rate = self.control.limits.rate.as_bps() * BYTES_PER_PICO;
        self.pacer.on_sent(self.sent_in_step, rate);
        self.control.on_sent(cx.step.middle(), self.sent_in_step, cx.net);
        self.control.probe_if_asked(|| {
            let waits =
                [&self.route.data, &self.route.acks].map(|it| cx.board.wait_along(it, self.class));
            self.route.there(cx.net.packet) + self.route.back + waits[0] + waits[1]
        });
        if let Some(credit) = &mut self.credit {
            credit.balance = credit.balance.saturating_sub(self.sent_in_step);
        }
        cx.signals.bytes.0 += self.sent_in_step;
        cx.link_bytes += self.sent_in_step * self.route.data.len() as u64;
    }

    #[cold]
    fn record_backoff(&mut self, cx: &mut Context<'_>) {
        self.has_backed_off = true;
        let Posted { posted_at, ref ready, .. } = self.messages[0];
        if !ready.message.id.is_clear_to_send() {
            let event = Event::BackedOff { id: ready.message.id, qp: QpId(self.id) };
            cx.record(posted_at.max(cx.step.from), self.address.src, event);
        }
    }

    /// Tells the links of the route what to expect in this step.
    #[inline]
    pub fn offer(&mut self, cx: &mut Context<'_>) {
        let Some(&last_link) = self.route.data.last() else { return };
        self.transit.offer(&self.route.data, self.class, self.sent_in_step, cx);
        if let (Some(credit), Some(config)) = (&mut self.credit, &cx.net.fabric.needs.granting) {
            credit.ask(last_link, self.end - self.sent, config, &self.control, cx);
        }
    }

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
            let asked_at = self.messages.get(self.sending as usize).map_or(0, |it| it.posted_at);
            credit.grant(
                last_link,
                asked_at.max(cx.step.from) + self.route.fixed + self.route.back,
                config,
                cx,
            );
        }
        let was_held = self.transit.held > 0;
        if was_held || self.sent_in_step > 0 {
            let (route, sent) = (&self.route.data, self.sent_in_step);
            let passage = self.transit.advance(route, self.class, sent, &mut self.random, cx);
            self.meets_congestion = passage.marking > 0.0 || self.transit.held > 0;
            let is_intact = passage.loss.is_none() && self.recovery.is_none();
            let accepted = if is_intact { passage.arrived } else { self.accept(&passage, cx) };
            if accepted > 0 {
                let times = if was_held {
                    (cx.step.from, cx.step.until)
                } else {
                    (self.sent_from, self.sent_until)
                };
                self.receive(accepted, times, &passage, completions, cx);
            }
            if std::mem::take(&mut self.starts_flowlet) && self.arrived == self.sent {
                self.start_flowlet(cx);
            }
        }
        self.sent_in_step = 0;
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
        Wait { sends_at, watch: self.transit.watch(&self.route.data) }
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
        if passage.marking > 0.0 {
            let packets = (self.arrived + bytes) / net.packet - self.arrived / net.packet;
            if packets > 0 {
                let times = (from - ahead, until - ahead);
                self.control.expect_cnps(times, (packets, passage.marking), &mut self.random, net);
            }
        }
        self.arrived += bytes;
        let ack_wait =
            self.ack_class.map_or(0, |class| cx.board.wait_along(&self.route.acks, class));
        self.queueing = passage.wait + ack_wait as i64 as f32;
        if self.reads_acks {
            let switches = self.route.acks.len() - 1;
            let mut busiest = HopLoad::default();
            if net.fabric.needs.telemetry {
                let (links, rtt) =
                    (&self.route.data[1..], self.control.path.base_rtt.as_picos() as f32);
                let links = &links[..switches.min(links.len())];
                busiest = self.probe.read(links, self.class, rtt, &mut self.random, cx);
            }
            // The bursts of turns make short queues that single packets would not.
            let of_bursts = f32::from(self.stride - 1) * step.length as f32 / 2.0;
            busiest.drain_time = (busiest.drain_time - of_bursts).max(0.0);
            self.control.expect_acks(Acks {
                from: from + ack_wait,
                until: until + ack_wait,
                bytes,
                rtt: unloaded + wait + ack_wait,
                marking: passage.marking,
                busiest,
                switches: switches as u8,
            });
        }
        self.deliver(passage, ack_wait, completions, cx);
    }

    /// Delivers the messages that have arrived whole. Their ACKs will spend about `ack_wait` in queues.
    #[inline]
    fn deliver(
        &mut self,
        passage: &Passage,
        ack_wait: Picos,
        completions: &mut Completions,
        cx: &mut Context<'_>,
    ) {
        let (net, step) = (cx.net, cx.step);
        let [wait, ahead] = [passage.wait, passage.wait_ahead].map(|it| it as i64 as u64);
        let first_sequence = self.posted - self.messages.len() as u64;
        while let Some(message) =
            self.messages.get_mut(self.arriving as usize).filter(|it| it.end <= self.arrived)
        {
            let mut left_at = (message.last_byte_at + wait - ahead.min(wait)).min(step.until);
            if message.last_byte_at + net.step / 2 < step.from {
                left_at = left_at.max(step.from);
            }
            let last_packet = (message.ready.message.bytes.0 + net.overhead).min(net.packet);
            let at = self.last_delivery.max(left_at + ahead + self.route.there(last_packet));
            (self.last_delivery, message.last_byte_at) = (at, at);
            let paused_class = self
                .ack_class
                .filter(|&class| ack_wait > 0 && cx.board.has_pauses(&self.route.acks, class));
            let ack_wait = if paused_class.is_some() { 0 } else { ack_wait };
            // The receiver may take the message as late as the end of this step, and the ACK must follow that.
            self.last_ack =
                self.last_ack.max(at + self.route.back + ack_wait).max(step.until + 1000);
            let (src, sequence) = (self.address.src, first_sequence + u64::from(self.arriving));
            cx.deliveries.push(Delivery {
                at,
                src,
                qp: self.id,
                sequence,
                ready: message.ready.clone(),
            });
            let completion = Completion { at: self.last_ack, qp: self.slot, is_acked: true };
            match paused_class {
                Some(class) => {
                    completions.add_behind_queues(completion, &self.route.acks, class, cx)
                }
                None => completions.add(completion),
            }
            self.arriving += 1;
        }
    }

    /// Fails every message that has not arrived.
    fn give_up(&mut self, completions: &mut Completions, at: Picos) {
        self.last_ack = self.last_ack.max(at);
        for _ in self.arriving as usize..self.messages.len() {
            completions.add(Completion { at: self.last_ack, qp: self.slot, is_acked: false });
        }
        (self.sent, self.arrived) = (self.end, self.end);
        self.sending = self.messages.len() as u32;
        self.arriving = self.sending;
    }
}
