//! What one engine has done with the load since a hand-over. Both engines are measured by this same code.

use fabric_model::Fabric;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::{MessageId, NodeId, QpId, TagId};
use fabric_model::record::{Ending, Event, OperationRecord, Posting, Record, Slices, WatchdogStep};
use fabric_model::tallied::CollectiveTally;
use fabric_model::units::{Duration, Time};
use fabric_model::workload::job::OpKind;
use fabric_model::workload::{Launch, LoadKind, Message, launch_of};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::rates::Pairs;
use super::units::{Unit, Units};

/// An acknowledged message that is no slice, and so keeps its row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sent {
    pub unit: Unit,
    pub src: NodeId,
    pub message: Message,
    pub posting: Posting,
    pub delivered: Time,
    pub acked: Time,
    /// When its scheme first slowed it down, if it did.
    pub backed_off: Option<Time>,
}

/// The delivery of a message that is no slice, and whose ACK belongs to a later span.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Delivery {
    pub id: MessageId,
    pub unit: Unit,
    /// When it was posted.
    pub start: Time,
    pub at: Time,
}

/// How far one unit has come.
#[derive(Clone, Copy)]
pub(super) struct Work {
    pub tag: TagId,
    /// The payload that has crossed the network since the hand-over.
    pub bytes: i64,
    /// When a host first worked on it, and when its first message was posted. Neither is before the hand-over.
    pub began: Time,
    pub posted: Time,
    /// When its last message so far was delivered.
    pub delivered: Time,
    pub is_under_way: bool,
    /// When it had come so far.
    pub seen: Time,
    /// For a collective or a send of a job, when the last rank so far began it, and how many ranks have.
    pub last_start: Time,
    pub ranks: usize,
}

/// The units that an engine has worked on, at one instant.
pub(super) struct Progress {
    pub now: Time,
    pub units: FxHashMap<Unit, Work>,
}

/// The slices of one collective on one connection.
#[derive(Default)]
pub(super) struct Carried {
    pub slices: Option<Slices>,
    pub delivered: Time,
}

pub(super) struct Ledger<'a> {
    fabric: &'a Fabric,
    from: Time,
    finder: Units<'a>,
    units: FxHashMap<Unit, Work>,
    /// The payload that had arrived before the hand-over, and that later records count.
    inherited: FxHashMap<Unit, i64>,
    /// When each message that has not ended was delivered, and when it was slowed down.
    times: FxHashMap<MessageId, [Option<Time>; 2]>,
    pub messages: FxHashMap<MessageId, Sent>,
    /// By the first id of the collective, the sender and the QP.
    pub carried: FxHashMap<(u64, NodeId, QpId), Carried>,
    /// The communications of jobs that have ended, with the time at which they did.
    pub operations: FxHashMap<[u32; 4], (OperationRecord, Time)>,
    /// The first back-off of each collective on each QP.
    pub backoffs: Vec<Record>,
    has_backed_off: FxHashSet<(Unit, NodeId, QpId)>,
    /// Whether a message or an operation has failed, or a pause has outlasted its bound.
    pub has_failure: bool,
    /// The senders and receivers whose packets have been dropped.
    with_drops: FxHashSet<(NodeId, NodeId)>,
}

/// Adds `more` slices to some `totals`, whichever were posted first.
pub(super) fn add_in_any_order(totals: &mut Slices, more: &Slices) {
    totals.add(more);
    totals.posting.start = totals.posting.start.min(more.posting.start);
}

impl Work {
    const NONE: Self = Self {
        tag: TagId(0),
        bytes: 0,
        began: Time::NEVER,
        posted: Time::NEVER,
        delivered: Time::ZERO,
        is_under_way: false,
        seen: Time::ZERO,
        last_start: Time::ZERO,
        ranks: 0,
    };

    fn post(&mut self, tag: TagId, at: Time) {
        (self.tag, self.began, self.posted) = (tag, self.began.min(at), self.posted.min(at));
    }

    fn begin(&mut self, operation: &OperationRecord) {
        self.last_start = self.last_start.max(operation.began.unwrap_or_default());
        self.ranks += 1;
    }
}

impl<'a> Ledger<'a> {
    /// `pending` are the records of slices that have ended before the `start`, and that later records count again.
    pub fn new(fabric: &'a Fabric, start: &HandOver, pending: &[Record]) -> Self {
        let (units, inherited, times, messages, carried, operations) = Default::default();
        let mut ledger = Self {
            fabric,
            from: start.now,
            finder: Units::new(&fabric.loads),
            units,
            inherited,
            times,
            messages,
            carried,
            operations,
            backoffs: Vec::new(),
            has_backed_off: FxHashSet::default(),
            has_failure: false,
            with_drops: FxHashSet::default(),
        };
        for (unit, work) in ledger.progress(start, pending).units {
            ledger.inherited.insert(unit, work.bytes);
            if work.is_under_way {
                let Work { tag, began, posted, .. } = work;
                ledger.units.insert(unit, Work { tag, began, posted, ..Work::NONE });
            }
        }
        ledger
    }

    fn work(&mut self, unit: Unit) -> &mut Work {
        self.units.entry(unit).or_insert(Work::NONE)
    }

    pub fn add(&mut self, &Record { at, node, ref event }: &Record) {
        match *event {
            Event::Delivered { id, src, qp, .. } => match self.finder.of(id) {
                Unit::Collective(first_id) => {
                    self.carried.entry((first_id, src, qp)).or_default().delivered = at;
                }
                _ => self.times.entry(id).or_default()[0] = Some(at),
            },
            Event::Ended { message, posting: Some(posting), ending: Ending::Acked } => {
                match self.finder.of(message.id) {
                    Unit::Collective(_) => {
                        let slices = Slices::one(message, posting, posting.start, Time::ZERO, at);
                        self.add_slices(node, &slices);
                    }
                    unit => self.add_message(unit, (node, message), posting, at),
                }
            }
            Event::SlicesEnded(ref slices) => self.add_slices(node, slices),
            Event::Tallied(ref tally) => tally.collectives.iter().for_each(|it| self.add_tally(it)),
            Event::Dropped { src, dst, .. } => _ = self.with_drops.insert((src, dst)),
            Event::Held { id, since } => self.begin(id, since),
            Event::Cleared { first, .. } => self.begin(first, at),
            Event::BackedOff { id, .. } if !matches!(self.finder.of(id), Unit::Collective(_)) => {
                self.times.entry(id).or_default()[1] = Some(at);
            }
            Event::BackedOff { id, qp } => self.note_backoff(id, (node, qp), at),
            Event::OperationEnded(ref operation) if operation.ending == Ending::Acked => {
                if let Some(unit) = self.unit_of(operation) {
                    self.operations.insert(operation.key(), (**operation, at));
                    self.work(unit).begin(operation);
                }
            }
            Event::Ended { .. }
            | Event::OperationEnded(_)
            | Event::WatchdogActed { step: WatchdogStep::Overrun, .. } => self.has_failure = true,
            _ => {}
        }
    }

    /// Returns the unit of an `operation`, unless that sends nothing.
    pub fn unit_of(&mut self, operation: &OperationRecord) -> Option<Unit> {
        let OperationRecord { rank, iteration, index, .. } = *operation;
        let load = &self.fabric.loads[operation.load as usize];
        let LoadKind::Job(job) = &load.kind else { return None };
        if matches!(job.programs().of(rank).ops[index as usize].kind, OpKind::Compute { .. }) {
            return None;
        }
        let ids = job.ids_of(load, iteration, rank, index).filter(|it| !it.is_empty())?;
        Some(self.finder.of(MessageId(ids.start)))
    }

    fn note_backoff(&mut self, id: MessageId, (node, qp): (NodeId, QpId), at: Time) {
        if self.has_backed_off.insert((self.finder.of(id), node, qp)) {
            self.backoffs.push(Record { at, node, event: Event::BackedOff { id, qp } });
        }
    }

    fn begin(&mut self, id: MessageId, at: Time) {
        let (unit, at) = (self.finder.of(id), at.max(self.from));
        let work = self.work(unit);
        work.began = work.began.min(at);
    }

    /// A tally names no hosts, so its slices go from one host of their domain to itself.
    fn add_tally(&mut self, tally: &CollectiveTally) {
        let (id, topology) = (MessageId(tally.ids.start), &self.fabric.topology);
        self.begin(id, tally.began);
        let launch = (tally.slices > 0).then(|| launch_of(&self.fabric.loads, id)).flatten();
        let Some(Launch { communicator, priority, tag, .. }) = launch else { return };
        let in_domain = communicator.hosts().iter().find(|&&it| topology.domain_of(it).is_some());
        let Some(&dst) = in_domain else { return };
        let first = Message { id, dst, bytes: tally.bytes, priority, tag };
        let posting = Posting { start: tally.start, qp: QpId(u32::MAX), sequence: 0 };
        let one = Slices::one(first, posting, tally.began, tally.delivered, tally.acked);
        self.add_slices(dst, &Slices { count: tally.slices, in_flight: Duration::ZERO, ..one });
    }

    fn add_message(
        &mut self,
        unit: Unit,
        (src, message): (NodeId, Message),
        posting: Posting,
        acked: Time,
    ) {
        let [delivered, backed_off] = self.times.remove(&message.id).unwrap_or_default();
        let delivered = delivered.unwrap_or(self.from);
        let sent = Sent { unit, src, message, posting, delivered, acked, backed_off };
        self.messages.insert(message.id, sent);
        if !self.fabric.topology.share_domain(src, message.dst) {
            let (posted, work) = (posting.start.max(self.from), self.work(unit));
            work.post(message.tag, posted);
            work.bytes += message.bytes.0 as i64;
            work.delivered = work.delivered.max(delivered);
        }
    }

    fn add_slices(&mut self, src: NodeId, slices: &Slices) {
        let (unit @ Unit::Collective(first_id), from) =
            (self.finder.of(slices.first.id), self.from)
        else {
            return;
        };
        let is_local = self.fabric.topology.share_domain(src, slices.first.dst);
        let bytes = if is_local { 0 } else { slices.first.bytes.0 as i64 };
        if slices.acked < from {
            *self.inherited.entry(unit).or_default() -= bytes;
            return;
        }
        let carried = self.carried.entry((first_id, src, slices.posting.qp)).or_default();
        carried.delivered = carried.delivered.max(slices.delivered);
        match &mut carried.slices {
            Some(earlier) => add_in_any_order(earlier, slices),
            None => carried.slices = Some(*slices),
        }
        let (delivered, work) = (carried.delivered.max(from), self.work(unit));
        work.post(slices.first.tag, slices.posting.start.max(from));
        work.began = work.began.min(slices.began.max(from));
        work.bytes += bytes;
        work.delivered = work.delivered.max(delivered);
    }

    /// Returns the hosts between which it has seen traffic, or that have some in this `state` or these `pending` records.
    pub fn pairs(&self, state: &HandOver, pending: &[Record]) -> Pairs {
        let messages = self.messages.values().map(|it| (it.src, it.message));
        let slices = self.carried.iter().filter_map(|(key, it)| Some((key.1, it.slices?.first)));
        let pending = pending.iter().filter_map(|record| match &record.event {
            Event::SlicesEnded(slices) => Some((record.node, slices.first)),
            _ => None,
        });
        let under_way = state.hosts.iter().flat_map(|host| {
            let all = host.qps.iter().flat_map(|qp| &qp.messages);
            all.map(|it| (host.runner.host(), it.message.message))
        });
        let all = messages.chain(slices).chain(pending).chain(under_way).filter(|(src, it)| {
            !it.id.is_clear_to_send() && !self.fabric.topology.share_domain(*src, it.dst)
        });
        let mut pairs = Pairs::new();
        for (src, message) in all {
            pairs.entry(message.tag).or_default().insert((src, message.dst));
        }
        pairs
    }

    /// Returns when the message with this `id` was delivered, if that has happened since the hand-over.
    pub fn delivery_of(&self, id: MessageId) -> Option<Time> {
        let of_acked = self.messages.get(&id).map(|it| it.delivered).filter(|&it| it > self.from);
        of_acked.or_else(|| self.times.get(&id)?[0])
    }

    /// Returns the messages that have been delivered since the hand-over, and that wait for their ACKs in this `state`.
    pub fn deliveries_without_acks(&mut self, state: &HandOver) -> Vec<Delivery> {
        let all = state.hosts.iter().flat_map(|it| &it.qps).flat_map(|it| &it.messages);
        let delivered = all.filter(|it| it.is_delivered).filter_map(|it| {
            let id = it.message.message.id;
            Some(Delivery {
                id,
                unit: self.finder.of(id),
                start: it.posted_at,
                at: self.delivery_of(id)?,
            })
        });
        delivered.collect()
    }

    /// Ends the messages that wait only for their ACKs in this `state`. Packets that take over end those without a record.
    pub fn end_delivered(&mut self, state: &HandOver) {
        for host in &state.hosts {
            let all = host.qps.iter().flat_map(|qp| qp.messages.iter().map(|it| (qp.id, it)));
            for (qp, it) in all.filter(|(_, it)| it.is_delivered) {
                let message = it.message.message;
                let posting = Some(Posting { start: it.posted_at, qp, sequence: 0 });
                let event = Event::Ended { message, posting, ending: Ending::Acked };
                if !message.id.is_clear_to_send() {
                    self.add(&Record { at: state.now, node: host.runner.host(), event });
                }
            }
        }
    }

    /// Returns the hosts at either end of a connection that has lost a packet, in any order.
    pub fn hosts_with_drops(&self) -> impl Iterator<Item = NodeId> {
        self.with_drops.iter().flat_map(|&(src, dst)| [src, dst])
    }

    /// Returns how far the oldest message has arrived on each QP in this `state` that may lack a dropped packet.
    pub fn possible_losses(&self, state: &HandOver) -> FxHashSet<(NodeId, MessageId, u64)> {
        let qps = state.hosts.iter().flat_map(|it| it.qps.iter().map(|qp| (it.runner.host(), qp)));
        let oldest = qps
            .filter(|(src, qp)| self.with_drops.contains(&(*src, qp.dst)))
            .filter_map(|(src, qp)| Some((src, qp.messages.iter().find(|it| !it.is_delivered)?)));
        let lacking = oldest.filter(|(_, it)| it.sent > it.arrived);
        lacking.map(|(src, it)| (src, it.message.message.id, it.arrived.0)).collect()
    }

    /// Returns how far each unit has come, now that the engine is in this `state` and has these `pending` records.
    pub fn progress(&mut self, state: &HandOver, pending: &[Record]) -> Progress {
        let (mut units, from) = (self.units.clone(), self.from);
        for host in &state.hosts {
            for (first_id, tag) in host.runner.workload().collectives_under_way() {
                let work = units.entry(Unit::Collective(first_id)).or_insert(Work::NONE);
                (work.tag, work.is_under_way) = (tag, true);
            }
            for operation in host.runner.workload().communications_under_way() {
                if let Some(unit) = self.unit_of(&operation) {
                    units.entry(unit).or_insert(Work::NONE).begin(&operation);
                }
            }
            for under_way in host.qps.iter().flat_map(|qp| &qp.messages) {
                let Message { id, tag, .. } = under_way.message.message;
                if !id.is_clear_to_send() {
                    let work = units.entry(self.finder.of(id)).or_insert(Work::NONE);
                    work.post(tag, under_way.posted_at.max(from));
                    work.bytes += under_way.arrived.0 as i64;
                    work.is_under_way = true;
                }
            }
        }
        let mut earlier = Vec::new();
        for record in pending {
            let Event::SlicesEnded(slices) = &record.event else { continue };
            let (unit, bytes) = (self.finder.of(slices.first.id), slices.first.bytes.0 as i64);
            if slices.acked < from && state.now > from {
                earlier.push((unit, -bytes));
            } else {
                let work = units.entry(unit).or_insert(Work::NONE);
                work.post(slices.first.tag, slices.posting.start.max(from));
                work.began = work.began.min(slices.began.max(from));
                work.bytes += bytes;
                work.delivered = work.delivered.max(slices.delivered);
            }
        }
        for (unit, bytes) in self.inherited.iter().map(|(&unit, &it)| (unit, it)).chain(earlier) {
            units.entry(unit).and_modify(|work| work.bytes -= bytes);
        }
        units.values_mut().for_each(|work| work.seen = state.now);
        Progress { now: state.now, units }
    }
}
