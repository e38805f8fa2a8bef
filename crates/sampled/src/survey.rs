//! What the fluid pass has seen, from which windows are chosen and weighed.

use fabric_fluid::Signals;
use fabric_measure::Loads;
use fabric_model::ids::NodeId;
use fabric_model::record::Record;
use fabric_model::topology::Topology;
use fabric_model::units::{Bytes, Duration, Time};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::parts::{Deliveries, Part, PartKind, Transfer};
use crate::span::Span;

/// A flow file may have a tag for every message. Only so many have their busy times sampled, and windows of their own.
pub(crate) const MAX_TAGS: u32 = 256;

/// The most times that are kept for one tag.
const MAX_BUSY_TIMES: usize = 128;

/// What happened when in the fluid pass.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Survey {
    /// The step of the fluid model, which can hand over only at its multiples.
    pub step: Duration,
    /// The intervals in which anything was on the network, in order.
    pub slots: Vec<Slot>,
    /// Each read and write.
    operations: FxHashMap<Part, Operation>,
    deliveries: Deliveries,
    /// For each tag, by its id.
    pub busy_times: Vec<BusyTimes>,
}

/// A read or a write, as the fluid model had it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub part: Part,
    pub span: Span,
    /// The hosts of its first message, and how much of it went to that receiver.
    pub sender: NodeId,
    pub receiver: NodeId,
    pub bytes: Bytes,
    /// The payload of all its messages.
    pub payload: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Slot {
    pub span: Span,
    pub signals: Signals,
    /// The transmissions of all earlier slots.
    earlier: u64,
}

/// A systematic sample of the times at which one tag's messages are under way. A time is the likelier the more
/// are under way, so slow transfers get more of them.
#[derive(Serialize, Deserialize)]
pub(crate) struct BusyTimes {
    pub times: Vec<Time>,
    /// A time is kept whenever the transfers have added up to this much more.
    stride: Duration,
    to_next: Duration,
    /// When the last transfer ended.
    until: Time,
}

impl Default for BusyTimes {
    fn default() -> Self {
        Self {
            times: Vec::new(),
            stride: Duration::from_micros(1),
            to_next: Duration::ZERO,
            until: Time::ZERO,
        }
    }
}

impl BusyTimes {
    fn add(&mut self, mut span: Span) {
        self.until = self.until.max(span.until);
        while span.length() > self.to_next {
            span.from = span.from + self.to_next;
            self.times.push(span.from);
            if self.times.len() > MAX_BUSY_TIMES {
                self.times = self.times.iter().copied().step_by(2).collect();
                self.stride = self.stride * 2;
            }
            self.to_next = self.stride;
        }
        self.to_next = self.to_next.saturating_sub(span.length());
    }
}

impl Survey {
    pub fn add_slot(&mut self, span: Span, signals: Signals) {
        if signals != Signals::default() && span.length() > Duration::ZERO {
            self.slots.push(Slot { span, signals, earlier: self.transmissions() as u64 });
        }
    }

    pub fn add_records(&mut self, records: &[Record], loads: &Loads<'_>, topology: &Topology) {
        self.deliveries.add(records, loads);
        for Transfer { src, message, span } in
            records.iter().filter_map(|it| Transfer::of(it, topology))
        {
            let part = Part::of(message, loads);
            if matches!(part.kind, PartKind::Operation { .. }) {
                let first = Operation {
                    part,
                    span,
                    sender: src,
                    receiver: message.dst,
                    bytes: Bytes::ZERO,
                    payload: Bytes::ZERO,
                };
                let operation = self.operations.entry(part).or_insert(first);
                operation.span = operation.span.joined(span);
                operation.payload += message.bytes;
                if operation.receiver == message.dst {
                    operation.bytes += message.bytes;
                }
            }
            if part.tag < MAX_TAGS {
                let count = self.busy_times.len().max(part.tag as usize + 1);
                self.busy_times.resize_with(count, BusyTimes::default);
                self.busy_times[part.tag as usize].add(span);
            }
        }
    }

    /// Returns whether it is known that no message with this `tag` has crossed the network.
    pub fn is_off_network(&self, tag: u32) -> bool {
        tag < MAX_TAGS && self.busy_times.get(tag as usize).is_none_or(|it| it.times.is_empty())
    }

    /// Returns whether messages with this `tag` may have been on the network at this time or later.
    pub fn may_be_busy(&self, tag: u32, from: Time) -> bool {
        tag >= MAX_TAGS || self.busy_times.get(tag as usize).is_some_and(|it| it.until > from)
    }

    /// Returns the transmissions of data packets in the whole run. Budgets and coverage are counted in these.
    pub fn transmissions(&self) -> f64 {
        self.slots.last().map_or(0, |it| it.earlier + it.signals.transmissions) as f64
    }

    pub fn transmissions_in(&self, span: Span) -> f64 {
        self.transmissions_before(span.until) - self.transmissions_before(span.from)
    }

    pub fn transmissions_before(&self, time: Time) -> f64 {
        let Some(slot) = self.slots.get(self.slots.partition_point(|it| it.span.until <= time))
        else {
            return self.transmissions();
        };
        let share = (time - slot.span.from).ratio(slot.span.length());
        slot.earlier as f64 + share * slot.signals.transmissions as f64
    }

    /// Returns the last time by which there have been no more than so many `transmissions`, or the end of
    /// the traffic.
    pub fn time_of(&self, transmissions: f64) -> Time {
        let is_earlier =
            |it: &Slot| (it.earlier + it.signals.transmissions) as f64 <= transmissions;
        let Some(slot) = self.slots.get(self.slots.partition_point(is_earlier)) else {
            return self.end();
        };
        let share = (transmissions - slot.earlier as f64) / slot.signals.transmissions as f64;
        slot.span.from + slot.span.length().scaled(share)
    }

    /// Returns when the traffic ends.
    pub fn end(&self) -> Time {
        self.slots.last().map_or(Time::ZERO, |it| it.span.until)
    }

    /// Returns the slots that share some time with `span`.
    pub fn slots_in(&self, span: Span) -> &[Slot] {
        let later = &self.slots[self.slots.partition_point(|it| it.span.until <= span.from)..];
        &later[..later.partition_point(|it| it.span.from < span.until)]
    }

    /// Returns the reads or writes of the load with this first id, slowest first.
    pub fn operations_of(&self, first_id: u64) -> Vec<Operation> {
        let mut own = Vec::from_iter(self.operations.values().copied().filter(
            |it| matches!(it.part.kind, PartKind::Operation { load, .. } if load == first_id),
        ));
        own.iter_mut().for_each(|it| it.span = self.deliveries.cut(it.part, it.span));
        own.sort_by_key(|it| (std::cmp::Reverse(it.span.length()), it.part));
        own
    }
}
