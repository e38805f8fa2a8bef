//! Shares the links of one NIC among its QPs for one step.
//!
//! A NIC serves its QPs in turn, so each gets an equal share unless its own limits allow less. The shares
//! change whenever a message is posted or has been sent, and those times are exact within the step.

use crate::classes::{self, ByClass};
use crate::clock::{NEVER, Picos, Step};
use crate::context::Context;
use crate::qp::{Allowance, Qp, Turns};

/// A QP that may send in this step. Its fractional times are picoseconds since the step began.
#[derive(Debug)]
pub(crate) struct Sender {
    qp: u32,

    class: u8,
    /// For how many QPs it sends: its members, and the others whose turn it is not.
    weight: f64,
    /// The highest rate and the most bytes that the QP may still send.
    max_rate: f64,
    allowed: f64,
    /// From when the QP can send its current message, and how much of that is left.
    ready_at: f64,
    left: f64,
    rate: f64,
    /// When the QP sent its first and its last byte.
    first: Picos,
    last: Picos,
}

impl Sender {
    #[inline]
    pub fn new(qp: &Qp, allowance: Allowance, turns: Turns, cx: &Context<'_>) -> Self {
        let (posted_at, left) = qp.next_to_send().expect("a QP with an allowance has a message");
        Self {
            qp: qp.slot,

            class: qp.class,
            weight: f64::from(qp.control.members) * f64::from(turns.stride),
            max_rate: allowance.rate,
            allowed: allowance.bytes,
            ready_at: (posted_at.max(allowance.from) - cx.step.from) as i64 as f64,
            left: left as i64 as f64,
            rate: 0.0,
            first: NEVER,
            last: 0,
        }
    }

    /// Returns how much the QP is sure to have for its link from the start of the step.
    #[inline]
    pub fn sure_bytes(&self, step: &Step) -> f64 {
        if self.ready_at > 0.0 {
            0.0
        } else {
            least(least(self.left, self.allowed), self.max_rate * step.length)
        }
    }

    /// Goes on to the QP's next message, once the current one has ended at the time `now`. So many others wait
    /// for their turns, each of which takes a `packet_time`.
    fn end_message(
        &mut self,
        qp: &mut Qp,
        (now, step): (f64, &Step),
        (others, packet_time): (u32, f64),
    ) {
        // Packets take turns, so a message that ends among others is done before their turns. That
        // moves the channels of a ring apart, until they no longer compete.
        let turns = if others == 1 { 1.0 } else { f64::from(others) / 2.0 };
        qp.send_rest(instant(most(now - turns * packet_time, (self.ready_at + now) / 2.0), step));
        (self.ready_at, self.left) = match qp.next_to_send() {
            Some((at, left)) => (at.saturating_sub(step.from) as i64 as f64, left as i64 as f64),
            None => (f64::INFINITY, 0.0),
        };
    }
}

#[inline]
fn instant(offset: f64, step: &Step) -> Picos {
    step.from + offset as i64 as u64
}

/// Does as [`f64::min`] for numbers, in one instruction instead of five.
#[inline]
pub(crate) fn least(a: f64, b: f64) -> f64 {
    if b < a { b } else { a }
}

#[inline]
fn most(a: f64, b: f64) -> f64 {
    if b > a { b } else { a }
}

/// Lets the `senders` of one link send for a step, at `capacity` bytes per picosecond in all.
/// Returns how many bytes they have sent.
#[inline]
pub(crate) fn run(
    senders: &mut [Sender],
    (capacity, step): (f64, &Step),
    qps: &mut [Qp],
    cx: &mut Context<'_>,
) -> f64 {
    let Some(class) = senders.first().map(|it| it.class) else { return 0.0 };
    let has_one_class = cx.net.classes.len() == 1 || senders.iter().all(|it| it.class == class);
    let (mut now, mut from, mut sent) = (0.0, step.from, 0.0);
    while now < step.length {
        let mut share = allot(senders, (now, capacity), has_one_class, cx);
        let mut next = step.length;
        for sender in senders.iter_mut() {
            sender.rate = least(sender.rate, share.level * sender.weight);
            let (bytes, waits) = (least(sender.left, sender.allowed), sender.ready_at > now);
            if waits {
                next = least(next, sender.ready_at);
            } else if bytes < sender.rate * (next - now) {
                next = now + bytes / sender.rate;
            }
        }
        let until = instant(next, step);
        for sender in senders.iter_mut().filter(|it| it.rate > 0.0) {
            let bytes = sender.rate * (next - now);
            sent += bytes;
            sender.left -= bytes;
            sender.allowed -= bytes;
            (sender.first, sender.last) = (sender.first.min(from), until);
            if sender.left < 0.5 {
                share.in_turn = share.in_turn.saturating_sub(1);
                let turns = (share.in_turn, cx.net.packet as i64 as f64 / capacity);
                sender.end_message(&mut qps[sender.qp as usize], (next, step), turns);
            }
            if sender.allowed < 0.5 {
                sender.ready_at = f64::INFINITY;
            }
        }
        (now, from) = (next, until);
    }
    for sender in senders.iter().filter(|it| it.first <= it.last) {
        let times = (sender.first, sender.last);
        qps[sender.qp as usize].end_sending(times, (sender.left + 0.5) as i64 as u64, cx);
    }
    sent
}

/// The weighted max-min fair share of some senders.
#[derive(Clone, Copy)]
struct Share {
    /// The highest rate for each unit of weight.
    level: f64,
    /// How many of the senders that cuts. They wait for their turns.
    in_turn: u32,
}

impl Share {
    const UNLIMITED: Self = Self { level: f64::INFINITY, in_turn: 0 };
    const NOTHING: Self = Self { level: 0.0, in_turn: u32::MAX };

    /// Raises the share until the `senders` use the whole `capacity`, or have all that they want.
    #[inline]
    fn fill<'a>(
        mut self,
        senders: impl Iterator<Item = &'a Sender> + Clone,
        capacity: f64,
    ) -> Self {
        loop {
            let (mut above, mut weight, mut left) = (0, 0.0, capacity);
            for sender in senders.clone() {
                let is_above = sender.rate > self.level * sender.weight;
                above += u32::from(is_above);
                weight += if is_above { sender.weight } else { 0.0 };
                left -= if is_above { 0.0 } else { sender.rate };
            }
            if above == 0 {
                return Self::UNLIMITED;
            } else if above >= self.in_turn {
                return self;
            }
            self = Self { level: left.max(0.0) / weight, in_turn: above };
        }
    }
}

/// Gives each sender that is ready `now` its highest rate, and returns the share to which the rates must be cut.
#[inline]
fn allot(
    senders: &mut [Sender],
    (now, capacity): (f64, f64),
    has_one_class: bool,
    cx: &Context<'_>,
) -> Share {
    let (mut demand, mut weight, mut ready) = (0.0, 0.0, 0);
    let (mut slowest, mut heaviest) = (f64::INFINITY, 0.0);
    for sender in senders.iter_mut() {
        sender.rate = if sender.ready_at <= now { sender.max_rate } else { 0.0 };
        if sender.rate > 0.0 {
            (demand, weight, ready) = (demand + sender.rate, weight + sender.weight, ready + 1);
            (slowest, heaviest) = (least(slowest, sender.rate), most(heaviest, sender.weight));
        }
    }
    if demand <= capacity {
        Share::UNLIMITED
    } else if has_one_class {
        let equal = Share { level: capacity / weight, in_turn: ready };
        if slowest > equal.level * heaviest { equal } else { equal.fill(senders.iter(), capacity) }
    } else {
        Share { in_turn: cut_by_class(senders, capacity, cx), ..Share::UNLIMITED }
    }
}

/// Cuts the rates down to the fair shares of their classes, and returns how many were cut.
#[inline(never)]
fn cut_by_class(senders: &mut [Sender], capacity: f64, cx: &Context<'_>) -> u32 {
    let mut capacities = ByClass::default();
    for sender in senders.iter() {
        capacities[usize::from(sender.class)] += sender.rate;
    }
    classes::share(&cx.net.classes, capacity, &mut capacities);
    let cut = |class: usize| {
        let is_own = |it: &Sender| usize::from(it.class) == class;
        let share = Share::NOTHING.fill(senders.iter().filter(|it| is_own(it)), capacities[class]);
        for sender in senders.iter_mut().filter(|it| is_own(it)) {
            sender.rate = least(sender.rate, share.level * sender.weight);
        }
        share.in_turn
    };
    (0..cx.net.classes.len()).map(cut).sum()
}
