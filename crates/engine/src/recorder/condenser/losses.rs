//! Adds up the dropped and trimmed packets that get no rows of their own.
//!
//! Readers ask about the losses during a message, an incast or a fault. A total ends wherever one of those
//! begins or ends, so it is wholly inside or wholly outside each, and their answers stay exact.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use fabric_model::ids::NodeId;
use fabric_model::record::{Event, Record};
use fabric_model::units::Time;
use fabric_records::{DropCause, LossTotalRow};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::recorder::totals::drop_cause;

/// When this many totals are open, all are closed, which bounds their memory.
const MAX_OPEN: usize = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Losses {
    open: BTreeMap<Key, Packets>,
    /// For each host, when one of its messages that have rows last started, was delivered or ended.
    boundaries_ns: FxHashMap<NodeId, u64>,
    /// The losses of the nanosecond `now_ns`. They wait for its end, because it may yet have a boundary.
    latest: Vec<LossTotal>,
    now_ns: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LossTotal(Key, Packets);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Key {
    node: NodeId,
    port: u16,
    priority: u8,
    src: NodeId,
    dst: NodeId,
    cause: Option<DropCause>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Packets {
    from_ns: u64,
    until_ns: u64,
    count: u64,
}

impl Losses {
    /// Moves on to the time of a `record`, and notes whether it is a boundary. `fault_changes` are the times,
    /// in order, that are boundaries for all hosts.
    pub fn observe(
        &mut self,
        record: &Record,
        fault_changes: &[Time],
        closed: &mut Vec<LossTotal>,
    ) {
        if record.at.as_nanos() > self.now_ns {
            self.add_latest(fault_changes, closed);
            self.now_ns = record.at.as_nanos();
        }
        let peer = match record.event {
            Event::Posted { dst, .. } => dst,
            Event::Delivered { src, .. } => src,
            Event::Ended { message, posting: Some(_), .. } => message.dst,
            _ => return,
        };
        self.boundaries_ns.extend([(record.node, self.now_ns), (peer, self.now_ns)]);
    }

    /// Counts a `record` that gets no row, if it is of a loss.
    pub fn add(&mut self, &Record { at, node, ref event }: &Record) {
        let ((port, priority, src, dst, cause), (from, until, count)) = match *event {
            Event::Dropped { port, priority, src, dst, cause } => {
                ((port, priority, src, dst, Some(drop_cause(cause))), (at, at, 1))
            }
            Event::Trimmed(it) => (
                (it.port, it.priority, it.src, it.dst, None),
                (it.from, it.until, it.packets.into()),
            ),
            _ => return,
        };
        self.latest.push(LossTotal(
            Key { node, port: port.number(), priority: priority.into(), src, dst, cause },
            Packets { from_ns: from.as_nanos(), until_ns: until.as_nanos(), count },
        ));
    }

    /// Closes every total, once the run has no more records.
    pub fn drain(&mut self, fault_changes: &[Time], closed: &mut Vec<LossTotal>) {
        self.add_latest(fault_changes, closed);
        self.close_all(closed);
    }

    fn add_latest(&mut self, fault_changes: &[Time], closed: &mut Vec<LossTotal>) {
        for LossTotal(key, new) in self.latest.drain(..) {
            let open = match self.open.entry(key) {
                Entry::Occupied(open) => open.into_mut(),
                Entry::Vacant(place) => {
                    place.insert(new);
                    continue;
                }
            };
            let past = fault_changes.partition_point(|it| it.as_nanos() <= self.now_ns);
            let of_faults = fault_changes[..past].last().map(|it| it.as_nanos());
            let boundary_ns = of_faults.max(self.boundaries_ns.get(&key.dst).copied());
            let (from_ns, until_ns) =
                (open.from_ns.min(new.from_ns), open.until_ns.max(new.until_ns));
            if boundary_ns < Some(from_ns) || from_ns == until_ns {
                *open = Packets { from_ns, until_ns, count: open.count.saturating_add(new.count) };
            } else {
                closed.push(LossTotal(key, std::mem::replace(open, new)));
            }
        }
        if self.open.len() >= MAX_OPEN {
            self.close_all(closed);
        }
    }

    fn close_all(&mut self, closed: &mut Vec<LossTotal>) {
        let open = std::mem::take(&mut self.open);
        closed.extend(open.into_iter().map(|(key, packets)| LossTotal(key, packets)));
    }
}

impl LossTotal {
    pub fn row(&self) -> LossTotalRow {
        let Key { node: NodeId(node), port, priority, src: NodeId(src), dst: NodeId(dst), cause } =
            self.0;
        let Packets { from_ns, until_ns, count: packets } = self.1;
        LossTotalRow { from_ns, until_ns, node, port, priority, src, dst, cause, packets }
    }
}
