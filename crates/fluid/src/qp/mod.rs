//! A queue pair (QP): a stream of bytes from one host to another, in which each message ends at an offset.
//!
//! The sender's thread keeps all of a QP's state, including the bytes that wait in switches (`transit`) and
//! what the receiver knows (`recovery`, `credit`). Offsets count bytes on the wire.

mod acks;
mod arrival;
mod backlog;
mod bit_errors;
mod control;
mod credit;
mod fifo;
mod interleaving;
pub(crate) mod lag;
mod next;
mod pacer;
mod prefetching;
mod probe;
mod recovery;
mod rerouting;
mod ring_latency;
mod sending;
mod telemetry;
mod transit;
mod unasked;

use std::collections::VecDeque;

use fabric_model::ids::Priority;
use fabric_model::random::Random;
use fabric_model::schemes::{AnyState, SendLimits};
use fabric_model::units::Bytes;
use fabric_model::workload::ReadyMessage;
use serde::{Deserialize, Serialize};

use crate::board::LinkId;
use crate::clock::{NEVER, Picos};
use crate::completions::{Completion, Completions};
use crate::context::Context;
use crate::groups;
use crate::joins::JoinId;
use crate::network::Network;
use crate::routing::{Address, Route};
use crate::tally::Tally;
use control::Control;
use credit::Credit;
use next::{Kinds, Next};
use pacer::Pacer;
pub(crate) use pacer::{Allowance, Turns};
use recovery::Recovery;
use rerouting::Outage;
use ring_latency::RingLatency;
pub(crate) use ring_latency::RingRoundTrips;
use transit::{Transit, Watch};

/// A large run's QPs do not fit in any cache, so the fields are ordered by how often they are needed. A blank line ends each
/// cache line.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Qp {
    /// Its links fill the first line.
    pub route: Route,
    /// The indexes in `messages` of the first that has not been sent whole, and that has not arrived whole.
    sending: u32,
    pub arriving: u32,
    /// The time that the last bytes and their ACKs spent in queues.
    queueing: f32,
    /// The probability that the links of the route corrupt a full packet.
    corruption: f32,
    /// The QP's index in its NIC, which a later QP may reuse.
    pub slot: u32,
    /// The link of the port on which the QP sends.
    pub link: LinkId,
    pub class: u8,
    /// The class of the ACKs, if they share one with any data.
    ack_class: Option<u8>,
    /// Whether the QP is in a lane of its NIC.
    pub is_active: bool,
    /// Whether a record says that congestion control has slowed the oldest message, or the open tally.
    pub has_backed_off: bool,
    /// Whether the last bytes met a queue that held or marked them.
    pub meets_congestion: bool,
    /// The steps between the QP's turns, when it last had one.
    stride: u8,
    reads_acks: bool,

    /// The offsets up to which bytes have been posted, sent, and accepted by the receiver.
    end: u64,
    pub sent: u64,
    pub arrived: u64,
    /// The bytes that were sent in this step, and when the first and the last of them left.
    sent_in_step: u64,
    sent_from: Picos,
    pub sent_until: Picos,
    recovery: Option<Box<Recovery>>,
    credit: Option<Box<Credit>>,

    next: Next,
    pacer: Pacer,
    /// The bytes that have arrived through marking queues, and do not yet make a packet.
    part_of_packet: u32,
    starts_flowlet: bool,
    kinds: Kinds,
    /// The most messages that have waited to be sent together, since the QP last had none.
    most_waiting: u8,

    transit: Transit,

    pub control: Control,
    /// The messages that have not ended, oldest first.
    pub messages: VecDeque<Posted>,

    /// How many messages have ever been posted.
    pub posted: u64,
    /// When the last message arrived, and when the last ACK of a message does.
    last_delivery: Picos,
    random: Random,
    last_ack: Picos,
    pub id: u32,
    pub address: Address,
    /// How many faults had begun or ended when `route` was found.
    pub epoch: u32,
    pub priority: Priority,
    pub channel: u8,
    pub is_open: bool,
    /// Whether it was opened for a collective, or a spread knows it by its slot.
    pub is_of_collective: bool,

    ring: RingLatency,
    pub outage: Option<Box<Outage>>,
    pub tally: Tally,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Posted {
    /// The offset of the message's end.
    pub end: u64,
    pub posted_at: Picos,
    /// How much later it began to be sent than it should have, because its host had fallen behind the steps.
    lateness: u32,
    /// The part of its route's latency that it spends before it is sent, and not after; see [`lag`].
    lag: u32,
    /// The window of other traffic whose slices take turns with its own; see [`interleaving`].
    window_of_others: u32,
    /// The joined unit of which it is a piece.
    pub join: Option<JoinId>,
    /// When its last byte left and, once that is known, when it arrives.
    pub last_byte_at: Picos,
    pub ready: ReadyMessage,
}

impl Posted {
    /// Returns the time from which the message may be sent.
    #[inline]
    fn sends_from(&self) -> Picos {
        self.posted_at + u64::from(self.lag)
    }

    #[inline]
    fn last_packet(&self, net: &Network<'_>) -> u64 {
        (self.ready.message.bytes.0 + net.overhead).min(net.packet)
    }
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
        let path = fabric.path_of_qp((src, address.port), dst, priority);
        let control = Control::new(path, net);
        let mut qp = Self {
            slot,
            stride: 1,
            most_waiting: 0,
            kinds: Kinds::default(),
            meets_congestion: false,
            is_open: true,
            is_of_collective: first.is_of_nccl(),
            reads_acks: control.reads_acks,
            messages: VecDeque::new(),
            end: 0,
            sent: 0,
            arrived: 0,
            sending: 0,
            next: Next::NONE,
            arriving: 0,
            sent_in_step: 0,
            sent_from: 0,
            sent_until: 0,
            pacer: Pacer::default(),
            link: 0,
            posted: 0,
            part_of_packet: 0,
            last_delivery: 0,
            last_ack: 0,
            ring: RingLatency::default(),
            queueing: 0.0,
            corruption: 0.0,
            id,
            epoch: net.epoch,
            class: net.class_of(priority).expect("every priority of the load has a class"),
            ack_class: net.class_of(fabric.settings.nic.ack_priority.unwrap_or(priority)),
            is_active: false,
            route: Route::default(),
            transit: Transit::default(),
            recovery: None,
            credit: fabric.needs.granting.map(|_| Box::default()),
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

    /// Returns whether this QP and an `other` can be in one [bundle](crate::spread).
    ///
    /// They must keep sharing a route, which QPs that choose their way between switches may not. A loss must not hold up all
    /// members, as it would unless it is a trim. And a receiver divides its credit by QP.
    pub fn can_bundle(&self, other: &Self, net: &Network<'_>) -> bool {
        let class = net.classes[usize::from(self.class)];
        let has_one_switch = self.route.acks.len() == 2;
        (has_one_switch || groups::sprays(net.fabric))
            && (class.is_lossless || class.is_trimmed)
            && !net.corruption.ever_strikes(&self.route.data)
            && self.credit.is_none()
            && !self.route.data.is_empty()
            && (&self.route.data, &self.route.acks) == (&other.route.data, &other.route.acks)
    }

    /// Returns whether nothing but its pool refers to the QP. Those of collectives would soon be woken again.
    pub fn can_sleep(&self) -> bool {
        self.messages.is_empty()
            && !self.is_active
            && self.is_open
            && !self.is_of_collective
            && self.tally.open.is_none()
    }

    /// Returns whether the QP stands for several.
    #[inline]
    pub fn is_bundle(&self) -> bool {
        self.control.members > 1
    }

    /// Adds a message that is `ready`, or only a `piece` of it with so many bytes.
    #[inline]
    pub fn post(
        &mut self,
        ready: &ReadyMessage,
        piece: Option<(JoinId, Bytes)>,
        now: Picos,
        cx: &Context<'_>,
    ) {
        if let Some(config) = &cx.net.fabric.needs.granting
            && self.messages.is_empty()
            && let period = self.busy_from(now)
            && let Some(credit) = &mut self.credit
        {
            credit.period = period;
            let round_trip = self.route.there(cx.net.packet) + self.route.back;
            let of_link = self.control.path.receiver_rate;
            let slow = cx.net.fabric.settings.nic.receive_rate(self.address.dst);
            let intake = slow.filter(|&it| it < of_link).unwrap_or(of_link);
            credit.wake(config, [round_trip, cx.net.step], intake, &self.control);
        }
        let bytes = piece.map_or(ready.message.bytes, |it| it.1);
        self.end += cx.net.on_wire(bytes);
        self.posted += 1;
        if self.messages.is_empty() {
            self.kinds = Kinds::default();
        }
        self.kinds.add(ready, piece.is_some());
        let others = (self.messages.len() - self.sending as usize).min(254) as u8;
        self.most_waiting = match self.messages.back() {
            _ if others == 0 => 1,
            Some(last) if last.yields_to(ready) => self.most_waiting,
            _ => self.most_waiting.max(others + 1),
        };
        // Most QPs have one message at a time, and a list would begin with room for four.
        if self.messages.len() == self.messages.capacity() {
            self.messages.reserve_exact(self.messages.len() / 2 + 1);
        }
        self.messages.push_back(Posted {
            end: self.end,
            posted_at: now,
            lateness: 0,
            lag: 0,
            window_of_others: 0,
            join: piece.map(|it| it.0),
            last_byte_at: now,
            ready: ready.with_bytes(bytes),
        });
        if others == 0 || self.next.window < f64::INFINITY {
            self.renew_next();
        }
    }

    /// Returns the scheme's state, its limits and the bytes that it knows to be acknowledged, with the feedback that has
    /// arrived by `now`. The QP itself takes that in only when it next sends.
    pub fn control_at(&self, now: Picos, net: &Network<'_>) -> (AnyState, SendLimits, Bytes) {
        self.control.clone().hand_over(now, self.random.clone(), net)
    }

    /// Removes the oldest message, which has ended.
    #[inline]
    pub fn pop_message(&mut self) {
        self.sending -= 1;
        self.arriving -= 1;
        self.messages.pop_front();
        // An empty ring buffer starts again at its first slot, which is the likeliest to be in the cache.
        match self.messages.front() {
            None => self.messages.clear(),
            Some(next) => fabric_model::prefetch(next),
        }
    }

    /// Fails every message that has not arrived, and whose time is up. Nothing of the QP may be under way. Returns when
    /// the time of the next message is up, if there is one.
    fn give_up(&mut self, completions: &mut Completions, cx: &Context<'_>) -> Option<Picos> {
        let patience = cx.net.fabric.qp_timers(self.channel).give_up_after.as_picos();
        self.last_ack = self.last_ack.max(cx.step.until);
        loop {
            let oldest = self.messages.get(self.arriving as usize)?;
            if oldest.posted_at + patience > cx.step.until {
                return Some(oldest.posted_at + patience);
            }
            completions.add(Completion::of(oldest, self.slot, self.last_ack, false));
            (self.sent, self.arrived) = (oldest.end, oldest.end);
            self.arriving += 1;
            self.sending = self.arriving;
            self.renew_next();
        }
    }
}
