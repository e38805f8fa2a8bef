//! Shares the links of one NIC among its QPs for one step.
//!
//! A NIC serves its QPs in turn, so each gets an equal share unless its own limits allow less. The shares
//! change whenever a message is posted or has been sent, and those times are exact within the step.

use crate::classes::{self, ByClass};
use crate::clock::Step;
use crate::context::Context;
use crate::qp::{Allowance, Qp, Turns};

/// A QP that may send in this step. Times are picoseconds since the step began.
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
    first: f64,
    last: f64,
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
            first: f64::INFINITY,
            last: 0.0,
        }
    }

    /// Returns how much the QP is sure to have for its link from the start of the step.
    #[inline]
    pub fn sure_bytes(&self, step: Step) -> f64 {
        if self.ready_at > 0.0 {
            0.0
        } else {
            self.left.min(self.allowed).min(self.max_rate * step.length)
        }
    }
}

/// Lets the `senders` of one link send for a step, at `capacity` bytes per picosecond in all.
/// Returns how many bytes they have sent.
pub(crate) fn run(
    senders: &mut [Sender],
    (capacity, step): (f64, Step),
    qps: &mut [Qp],
    cx: &mut Context<'_>,
) -> f64 {
    let (mut now, mut sent) = (0.0, 0.0);
    let instant = |offset: f64| step.from.saturating_add_signed(offset as i64);
    let packet_time = cx.net.packet as i64 as f64 / capacity;
    while now < step.length && !senders.is_empty() {
        let mut in_turn = allot(senders, now, capacity, cx);
        let mut next = step.length;
        for sender in senders.iter() {
            let bytes = sender.left.min(sender.allowed);
            if sender.ready_at > now {
                next = next.min(sender.ready_at);
            } else if bytes < sender.rate * (next - now) {
                next = now + bytes / sender.rate;
            }
        }
        for sender in senders.iter_mut().filter(|it| it.rate > 0.0) {
            let bytes = sender.rate * (next - now);
            sent += bytes;
            sender.left -= bytes;
            sender.allowed -= bytes;
            (sender.first, sender.last) = (sender.first.min(now), next);
            if sender.left < 0.5 {
                // Packets take turns, so a message that ends among others is done before their turns. That
                // moves the channels of a ring apart, until they no longer compete.
                in_turn = in_turn.saturating_sub(1);
                let turns = if in_turn == 1 { 1.0 } else { f64::from(in_turn) / 2.0 };
                let qp = &mut qps[sender.qp as usize];
                qp.send_rest(instant(
                    (next - turns * packet_time).max(sender.ready_at.midpoint(next)),
                ));
                (sender.ready_at, sender.left) = match qp.next_to_send() {
                    Some((at, left)) => {
                        (at.saturating_sub(step.from) as i64 as f64, left as i64 as f64)
                    }
                    None => (f64::INFINITY, 0.0),
                };
            }
            if sender.allowed < 0.5 {
                sender.ready_at = f64::INFINITY;
            }
        }
        now = next;
    }
    for sender in senders.iter().filter(|it| it.first <= it.last) {
        let times = (instant(sender.first), instant(sender.last));
        qps[sender.qp as usize].end_sending(times, (sender.left + 0.5) as i64 as u64, cx);
    }
    sent
}

/// Sets the rate of every sender at the time `now`, and returns how many of them wait for their turns.
#[inline]
fn allot(senders: &mut [Sender], now: f64, capacity: f64, cx: &Context<'_>) -> u32 {
    let mut demand = 0.0;
    for sender in senders.iter_mut() {
        sender.rate = if sender.ready_at <= now { sender.max_rate } else { 0.0 };
        demand += sender.rate;
    }
    if demand <= capacity {
        return 0;
    }
    let class = senders[0].class;
    if cx.net.classes.len() == 1 || senders.iter().all(|it| it.class == class) {
        return fill(senders, class, capacity);
    }
    let mut shares = ByClass::default();
    for sender in senders.iter() {
        shares[usize::from(sender.class)] += sender.rate;
    }
    classes::share(&cx.net.classes, capacity, &mut shares);
    (0..cx.net.classes.len()).map(|class| fill(senders, class as u8, shares[class])).sum()
}

/// Cuts the rates of one `class` down to their weighted max-min fair shares, and returns how many were cut.
fn fill(senders: &mut [Sender], class: u8, capacity: f64) -> u32 {
    let (mut level, mut count) = (0.0, u32::MAX);
    loop {
        let (mut above, mut weight, mut left) = (0, 0.0, capacity);
        for sender in senders.iter().filter(|it| it.class == class) {
            if sender.rate > level * sender.weight {
                above += 1;
                weight += sender.weight;
            } else {
                left -= sender.rate;
            }
        }
        if above == 0 {
            return 0;
        } else if above >= count {
            break;
        }
        (level, count) = (left.max(0.0) / weight, above);
    }
    for sender in senders.iter_mut().filter(|it| it.class == class) {
        sender.rate = sender.rate.min(level * sender.weight);
    }
    count
}
