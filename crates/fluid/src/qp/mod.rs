//! A queue pair (QP): a stream of bytes from one host to another, in which each message ends at an offset.
//!
//! The sender's thread keeps all of a QP's state, including the bytes that wait in switches (`transit`) and
//! what the receiver knows (`recovery`, `credit`). Offsets count bytes on the wire.

mod control;
mod credit;
mod probe;
mod recovery;
mod rerouting;
mod transit;

use std::collections::VecDeque;

use fabric_model::ids::Priority;
use fabric_model::random::Random;
use fabric_model::schemes::Path;
use fabric_model::units::Rate;
use fabric_model::workload::ReadyMessage;
use serde::{Deserialize, Serialize};

use crate::clock::{NEVER, Picos};
use crate::context::{Context, Delivery};
use crate::routing::{Address, Route};
use control::{Acks, Control, HopLoad};
use credit::Credit;
use probe::Probe;
use recovery::Recovery;
use rerouting::Outage;
use transit::{Passage, Transit};

/// The fields that every step touches come first.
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
    /// How many messages have ever been posted.
    pub posted: u64,
    /// When the last message arrived, and when the last ACK of a message does.
    last_delivery: Picos,
    last_ack: Picos,
    /// The time that the last bytes and their ACKs spent in queues.
    queueing: f32,
    pub id: u32,
    /// How many faults had begun or ended when `route` was found.
    pub epoch: u32,
    pub class: u8,
    /// The class of the ACKs, if they share one with any data.
    ack_class: Option<u8>,
    /// Whether the QP is in its NIC's list of those that have bytes to send or on their way.
    pub is_active: bool,
    pub route: Route,
    transit: Transit,
    recovery: Option<Box<Recovery>>,
    credit: Option<Box<Credit>>,
    probe: Option<Box<Probe>>,
    pub outage: Option<Box<Outage>>,
    pub address: Address,
    pub priority: Priority,
    pub channel: u8,
    starts_flowlet: bool,
    random: Random,
    pub control: Control,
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

/// The end of a QP's oldest message, of which its sender learns at a known time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Completion {
    pub at: Picos,
    pub qp: u32,
    pub is_acked: bool,
}

/// What a QP may send in one step.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Allowance {
    /// In bytes per picosecond.
    pub rate: f64,
    pub bytes: f64,
    pub from: Picos,
}

impl Qp {
    pub fn new(id: u32, address: Address, first: &ReadyMessage, cx: &Context<'_>) -> Self {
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
        let mut qp = Self {
            messages: VecDeque::new(),
            end: 0,
            sent: 0,
            arrived: 0,
            sending: 0,
            arriving: 0,
            sent_in_step: 0,
            sent_from: 0,
            sent_until: 0,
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
            probe: None,
            outage: None,
            address,
            priority,
            channel: first.channel,
            starts_flowlet: false,
            random: Random::new(fabric.seed, "fluid", u64::from(src.0) << 32 | u64::from(id)),
            control: Control::new(path, net),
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

    /// Delivers a message that is too small to load any link, after the time that the queues make it wait.
    #[inline]
    pub fn pass(&mut self, ready: ReadyMessage, now: Picos, cx: &mut Context<'_>) {
        let wait = cx.board.wait_along(&self.route.data, self.class);
        let at = now + self.route.there(ready.message.bytes.0 + cx.net.overhead) + wait;
        self.last_delivery = self.last_delivery.max(at);
        let (at, src) = (self.last_delivery, self.address.src);
        cx.deliveries.push(Delivery { at, src, qp: self.id, sequence: self.posted, ready });
        self.posted += 1;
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

    /// Begins a step: takes in the feedback that is due, and returns what the QP may send, if anything.
    #[inline]
    pub fn prepare(
        &mut self,
        completions: &mut impl FnMut(Completion),
        cx: &Context<'_>,
    ) -> Option<Allowance> {
        let (net, step) = (cx.net, cx.step);
        self.sent_in_step = 0;
        if self.route.data.is_empty() && self.retry(cx) {
            self.give_up(completions, step.until);
        }
        let &first_link = self.route.data.first()?;
        self.control.catch_up(step, &mut self.random, net);
        if self.recovery.is_some() {
            self.recover(cx);
        }
        let message = self.messages.get(self.sending as usize)?;
        if cx.board.congested(first_link, self.class).is_some_and(|it| it.is_paused.get()) {
            return None;
        }
        let mut bytes = self.control.room(step, net);
        if let Some(credit) = &mut self.credit {
            credit.catch_up(&mut self.control, cx);
            bytes = bytes.min(credit.balance as f64);
        }
        let (mut rate, mut from) = (self.control.limits.rate.as_bps() / 8e12, step.from);
        let _ = message; // WINDOW
        let packet = net.packet as i64 as f64;
        if rate * step.length < packet {
            // The pacer lets whole packets go, with more than a step between them.
            from = from.max(self.sent_from + (packet / rate) as u64);
            bytes = bytes.min(packet);
            rate = self.control.path.line_rate.as_bps() / 8e12;
            if from >= step.until {
                return None;
            }
            from = from.min(step.until.saturating_sub((2.0 * packet / rate) as u64).max(step.from));
        } else if self.control.in_flight > 0 || ((self.end - self.sent) as i64 as f64) > bytes {
            // The window opens as ACKs arrive, which they do throughout the step.
            rate = rate.min(bytes / step.length);
        }
        (bytes >= 1.0).then_some(Allowance { rate, bytes, from })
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
        let routing = &cx.net.fabric.settings.routing;
        if routing.balance.has_flowlets() {
            self.starts_flowlet =
                self.sent_until == 0 || from >= self.sent_until + routing.flowlet_gap.as_picos();
        }
        (self.sent_from, self.sent_until) = (from, until);
        self.control.on_sent(cx.step.middle(), self.sent_in_step, cx.net);
        if let Some(credit) = &mut self.credit {
            credit.balance = credit.balance.saturating_sub(self.sent_in_step);
        }
        cx.signals.bytes.0 += self.sent_in_step;
        cx.link_bytes += self.sent_in_step * self.route.data.len() as u64;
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
    /// Returns when the QP next has something to do.
    #[inline]
    pub fn settle(
        &mut self,
        completions: &mut impl FnMut(Completion),
        cx: &mut Context<'_>,
    ) -> Picos {
        let Some(&last_link) = self.route.data.last() else {
            return self.outage.as_ref().map_or(NEVER, |outage| outage.retry_at);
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
        match &self.recovery {
            _ if self.sent < self.end || self.transit.held > 0 => cx.step.until,
            Some(recovery) => recovery.next_event(),
            None => NEVER,
        }
    }

    /// Handles `bytes` that the receiver accepts, which left their last queue or the NIC at these `times`.
    #[inline]
    fn receive(
        &mut self,
        bytes: u64,
        times: (Picos, Picos),
        passage: &Passage,
        completions: &mut impl FnMut(Completion),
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
        if self.control.reads_acks {
            let switches = self.route.acks.len() - 1;
            let mut busiest = HopLoad::default();
            if net.fabric.needs.telemetry {
                let (links, rtt) =
                    (&self.route.data[1..], self.control.path.base_rtt.as_picos() as f32);
                let links = &links[..switches.min(links.len())];
                busiest = self.probe.get_or_insert_default().read(
                    links,
                    self.class,
                    rtt,
                    &mut self.random,
                    cx,
                );
            }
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
            self.last_ack = self.last_ack.max(at + self.route.back + ack_wait);
            let (src, sequence) = (self.address.src, first_sequence + u64::from(self.arriving));
            cx.deliveries.push(Delivery {
                at,
                src,
                qp: self.id,
                sequence,
                ready: message.ready.clone(),
            });
            completions(Completion { at: self.last_ack, qp: self.id, is_acked: true });
            self.arriving += 1;
        }
    }

    /// Fails every message that has not arrived.
    fn give_up(&mut self, completions: &mut impl FnMut(Completion), at: Picos) {
        self.last_ack = self.last_ack.max(at);
        for _ in self.arriving as usize..self.messages.len() {
            completions(Completion { at: self.last_ack, qp: self.id, is_acked: false });
        }
        (self.sent, self.arrived) = (self.end, self.end);
        self.sending = self.messages.len() as u32;
        self.arriving = self.sending;
    }
}
