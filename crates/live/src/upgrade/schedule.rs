//! Checks that this build plans the messages of a load that another build has recorded.
//!
//! A restarted NIC takes up its load by replaying the outcomes of its messages, by their ids. If a fix has
//! given those ids to other messages, the replay would deliver some twice and others never. So the load is
//! first run on a network without contention or loss, and each message is compared with its rows.

use std::collections::BTreeMap;

use fabric_model::ids::{MessageId, NodeId};
use fabric_model::record::{Event, Record};
use fabric_model::units::{Bytes, Time};
use fabric_model::workload::{Message, ReadyMessage};
use fabric_model::{Experiment, Fabric, Outbox, WorkloadRunner};

use crate::event_log::Entry;

/// A load may be far too long to run to its end. The search ends this many messages after it has passed as
/// many for each host as were recorded in all.
const MAX_MESSAGES_BEYOND_RECORDED: usize = 1 << 22;

/// What the event logs say of the load's messages.
#[derive(Default)]
pub(super) struct RecordedSchedule(BTreeMap<MessageId, Vec<Row>>);

struct Row {
    src: NodeId,
    dst: NodeId,
    /// A receiver's row has no size.
    bytes: Option<Bytes>,
    was_sent: bool,
}

impl RecordedSchedule {
    pub fn add_event_log(&mut self, entries: &[Entry]) {
        for entry in entries {
            let (Entry::Record(record) | Entry::Copy(record)) = entry else { continue };
            let (id, row) = match record.event {
                Event::Delivered { id, src, .. } => {
                    (id, Row { src, dst: record.node, bytes: None, was_sent: true })
                }
                Event::Ended { message: Message { id, dst, bytes, .. }, posting, .. } => {
                    let bytes = (!id.is_clear_to_send()).then_some(bytes);
                    (id, Row { src: record.node, dst, bytes, was_sent: posting.is_some() })
                }
                _ => continue,
            };
            self.0.entry(id).or_default().push(row);
        }
    }

    /// Whether `experiment` has each recorded message, with the same id, hosts and size.
    pub fn agrees_with(mut self, experiment: &Experiment) -> bool {
        let hosts = experiment.fabric.topology.hosts().count();
        let mut dry_run = DryRun::new(experiment);
        for _ in 0..self.0.len() * hosts + MAX_MESSAGES_BEYOND_RECORDED {
            if self.0.is_empty() {
                return true;
            }
            let Some((src, message)) = dry_run.next() else { return false };
            let agrees = |row: &Row| {
                (row.src, row.dst) == (src, message.dst)
                    && row.bytes.is_none_or(|bytes| bytes == message.bytes)
            };
            if !self.0.remove(&message.id).unwrap_or_default().iter().all(agrees) {
                return false;
            }
        }
        !self.0.values().flatten().any(|row| row.was_sent)
    }
}

/// Yields each message of a load with its sender. A message takes only the time to leave its NIC.
struct DryRun<'a> {
    fabric: &'a Fabric,
    /// By node id. There are none once the load has ended.
    runners: Vec<WorkloadRunner>,
    busy_until: Vec<Time>,
    /// The messages that are being sent, with their senders, by the time of their arrival.
    under_way: BTreeMap<(Time, usize), (NodeId, ReadyMessage)>,
    sent: usize,
    unyielded: Vec<(NodeId, Message)>,
}

impl<'a> DryRun<'a> {
    fn new(experiment: &'a Experiment) -> Self {
        let fabric = &experiment.fabric;
        let workloads = fabric.topology.nodes().zip(experiment.workloads());
        Self {
            fabric,
            runners: workloads.map(|(id, it)| WorkloadRunner::new(fabric, id, it)).collect(),
            busy_until: vec![Time::ZERO; fabric.topology.node_count()],
            under_way: BTreeMap::new(),
            sent: 0,
            unyielded: Vec::new(),
        }
    }

    /// Handles the next arrival or timer. Returns `None` if the load had ended already.
    fn step(&mut self) -> Option<()> {
        let (fabric, mut out) = (self.fabric, Outbox::default());
        let (timer, host) = self.runners.iter().map(|it| (it.next_timer(), it.host())).min()?;
        if let Some(arrival) = self.under_way.first_entry().filter(|it| it.key().0 <= timer) {
            let ((now, _), (src, ready)) = arrival.remove_entry();
            let dst = ready.message.dst;
            self.runners[dst.index()].on_delivered(fabric, now, &ready, &mut out);
            self.runners[src.index()].on_acked(fabric, now, &ready, &mut out);
            self.send_due(dst, now);
            self.send_due(src, now);
        } else if timer < Time::NEVER {
            self.runners[host.index()].on_timer(fabric, timer, &mut out);
            self.send_due(host, timer);
        } else {
            let end = self.busy_until.iter().copied().fold(Time::ZERO, Time::max);
            for runner in self.runners.drain(..) {
                runner.finish(fabric, end, &mut out);
            }
        }
        // These are the messages that a fault of the scenario keeps from being sent.
        for Record { node, event, .. } in out.records {
            if let Event::Ended { message, .. } = event {
                self.unyielded.push((node, message));
            }
        }
        Some(())
    }

    fn send_due(&mut self, host: NodeId, now: Time) {
        for ready in self.runners[host.index()].take_due() {
            let byte_time = self.fabric.topology.nic_rate(host).byte_time();
            let busy_until = &mut self.busy_until[host.index()];
            *busy_until = now.max(*busy_until) + byte_time.times(ready.message.bytes);
            self.sent += 1;
            self.unyielded.push((host, ready.message));
            self.under_way.insert((*busy_until, self.sent), (host, ready));
        }
    }
}

impl Iterator for DryRun<'_> {
    type Item = (NodeId, Message);

    fn next(&mut self) -> Option<Self::Item> {
        while self.unyielded.is_empty() {
            self.step()?;
        }
        self.unyielded.pop()
    }
}
