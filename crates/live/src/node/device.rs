//! The model's switch or NIC, kept in step with the real state of its links.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use fabric_messaging::Datagram;
use fabric_model::fault::FaultEvent;
use fabric_model::ids::{MessageId, NodeId, PortId};
use fabric_model::record::{Event, Record};
use fabric_model::units::Time;
use fabric_model::{CheckDepth, Fabric, Node, Outbox};

use super::links::Links;
use super::neighbour::Neighbour;
use super::work_requests::work_request_for;
use crate::event_log::{Entry, EventLog, outcome_key};
use crate::folder::Folder;
use crate::plan;

/// How often a pause is logged in the time of `watchdog.bound`.
const ENTRIES_PER_BOUND: u64 = 8;

pub(super) struct Device<'a> {
    fabric: &'a Fabric,
    node: Node,
    /// For each neighbour, whether the model and the event log take its cables to be up.
    cables_up: Vec<bool>,
    /// Whether it joined a fabric that was already under way, or is known to replace another.
    pub has_restarted: bool,
    /// Whether it is a restarted NIC that has yet to take up its load.
    pub awaits_history: bool,
    /// When each message of the load that it has posted on resuming was first due.
    first_due: BTreeMap<MessageId, Time>,
    pub out: Outbox,
}

impl<'a> Device<'a> {
    /// Switches it on at `now`. A NIC that replaces another has no load until [`Self::resume_load`].
    pub fn start(
        (folder, fabric): (&Folder, &'a Fabric),
        (id, now): (NodeId, Time),
        has_run_before: bool,
        links: &Links<'_>,
        event_log: &mut EventLog,
    ) -> Result<Self> {
        let is_first = now == Time::ZERO && !has_run_before;
        let mut node = if is_first {
            Node::new(fabric, id, plan::workload(folder, id)?)
        } else {
            Node::restarted(fabric, id, u32::from_le_bytes(crate::random()))
        };
        // Out-of-band events have no cable to travel on, so `send` discards them. Failures travel as outcomes.
        node.expect_no_out_of_band_events();
        let cables_up = vec![is_first; links.neighbours.len()];
        let mut device = Self {
            fabric,
            node,
            cables_up,
            has_restarted: !is_first,
            awaits_history: !is_first && fabric.topology.is_host(id),
            first_due: BTreeMap::new(),
            out: Outbox::default(),
        };
        if !is_first {
            for neighbour in &links.neighbours {
                device.switch(neighbour, Time::ZERO, false);
                event_log.add(Entry::Link { at: now, peer: neighbour.id, is_up: false });
            }
            // The scenario's faults that began before its time may still be in force.
            device.node.advance(fabric, std::iter::empty(), now, &mut Outbox::default());
        }
        Ok(device)
    }

    /// Takes up the load where the NIC's predecessors left it, according to the event log.
    pub fn resume_load(
        &mut self,
        folder: &Folder,
        now: Time,
        event_log: &mut EventLog,
    ) -> Result<()> {
        self.awaits_history = false;
        let id = self.node.id();
        let mut history = Vec::new();
        EventLog::scan(&folder.node(id), |entry| {
            if let Entry::Record(record) | Entry::Copy(record) = entry
                && (record.node == id || record.failed_message_to(id).is_some())
                && (outcome_key(&record).is_some()
                    || matches!(record.event, Event::OperationEnded(_)))
            {
                history.push(record);
            }
        })?;
        let workload = plan::workload(folder, id)?;
        let starts = self.node.resume(self.fabric, now, workload, &history, &mut self.out);
        self.first_due.extend(starts);
        event_log.add(Entry::Resumed { at: now });
        Ok(())
    }

    /// Simulates from `now` to `until`, within which no cable comes up. It is an error if the node
    /// has broken an invariant of the model by then.
    pub fn advance(
        &mut self,
        (now, until): (Time, Time),
        links: &mut Links<'_>,
        event_log: &mut EventLog,
    ) -> Result<()> {
        let mut arrivals = Vec::new();
        for (place, neighbour) in links.neighbours.iter_mut().enumerate() {
            let is_up = neighbour.joined_at().is_some_and(|since| since <= now);
            let has_stayed_up = !std::mem::take(&mut neighbour.has_dropped) && is_up;
            for state in [self.cables_up[place] && has_stayed_up, is_up] {
                if std::mem::replace(&mut self.cables_up[place], state) != state {
                    self.switch(neighbour, now, state);
                    event_log.add(Entry::Link { at: now, peer: neighbour.id, is_up: state });
                }
            }
            arrivals.extend(neighbour.inbox.extract_if(.., |arrival| arrival.at < until));
        }
        arrivals.sort_unstable_by_key(|arrival| (arrival.at, arrival.port));
        self.node.advance(self.fabric, arrivals.into_iter(), until, &mut self.out);
        self.log_long_pauses((now, until), event_log);
        let checked = self.node.check_invariants(self.fabric, CheckDepth::Counters);
        checked.map_err(|problem| anyhow!("this node broke an invariant of the model: {problem}"))
    }

    /// Gives each unfinished message its whole time to give up again, from `now`.
    pub fn renew_deadlines(&mut self, now: Time) {
        self.node.renew_deadlines(now);
    }

    /// Tells the load that a message to this host has failed at its sender.
    pub fn learn_failure(&mut self, now: Time, id: MessageId) {
        self.node.learn_failure(self.fabric, now, id, &mut self.out);
    }

    pub fn post(&mut self, now: Time, datagram: Datagram) -> Result<()> {
        let request = work_request_for(datagram, self.fabric)?;
        self.node.post_send(self.fabric, now, request, &mut self.out);
        Ok(())
    }

    /// Hands over the frames that it has sent. Out-of-band events are discarded.
    pub fn send(&mut self, links: &mut Links<'_>) {
        for frame in self.out.arrivals.drain(..).filter(|it| it.port != PortId::OUT_OF_BAND) {
            if let Some(neighbour) = links.neighbour(frame.node) {
                neighbour.send(frame);
            }
        }
    }

    pub fn take_records(&mut self) -> Vec<Record> {
        backdate(std::mem::take(&mut self.out.records), &self.first_due)
    }

    /// Switches it off, and returns its last records.
    pub fn finish(mut self, now: Time) -> Vec<Record> {
        self.node.finish(self.fabric, now, &mut self.out);
        backdate(self.out.records, &self.first_due)
    }

    /// The model records a pause only when it ends. So that a node which is killed cannot hide one,
    /// this logs a pause each time that it has lasted for another part of the bound, and as soon as
    /// it exceeds the bound.
    fn log_long_pauses(&self, (now, until): (Time, Time), event_log: &mut EventLog) {
        let bound_ns = self.fabric.promised_bound.as_nanos();
        for pause in self.node.pauses_under_way() {
            let stage = |at: Time| {
                let length_ns = at.as_nanos().saturating_sub(pause.since.as_nanos());
                (length_ns / (bound_ns / ENTRIES_PER_BOUND).max(1), length_ns > bound_ns)
            };
            if stage(until) != stage(now) {
                event_log.add(Entry::StillPaused { at: until, pause });
            }
        }
    }

    fn switch(&mut self, neighbour: &Neighbour, at: Time, is_up: bool) {
        let change = if is_up { FaultEvent::LinkUp } else { FaultEvent::LinkDown };
        neighbour.ports.iter().for_each(|&port| self.node.schedule(at, change(port)));
    }
}

/// Makes each message that was posted on resuming start when it was `first_due`.
fn backdate(mut records: Vec<Record>, first_due: &BTreeMap<MessageId, Time>) -> Vec<Record> {
    for record in &mut records {
        if let Event::Ended { message, posting: Some(posting), .. } = &mut record.event
            && let Some(&due) = first_due.get(&message.id)
        {
            posting.start = posting.start.min(due);
        }
    }
    records
}
