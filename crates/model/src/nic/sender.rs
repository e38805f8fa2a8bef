//! The sending half of a NIC: it opens QPs, runs their timers, and decides which one sends next.
//!
//! A QP that may send waits in a round-robin queue at its port, and goes to the back of that queue
//! after each packet. A QP that waits for its pacer has a pacing timer instead. A QP that waits for
//! an ACK is in no queue, and costs nothing until the ACK arrives or its RTO timer fires.

mod hand_over;
mod invariants;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::completion_queue::CompletionQueue;
use super::qp::{QpAttrs, QueuePair, SendCounters};
use super::tx_port::TxPort;
use crate::context::Context;
use crate::ecmp::{EntropyPicker, QpIdentity, QpPath};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::message::ChannelKind;
use crate::packet::{Kind, Packet};
use crate::prefetch;
use crate::random::mix;
use crate::record::{Ending, Event, Waiting};
use crate::settings::QpCount;
use crate::timer_queue::TimerQueue;
use crate::topology::Routes;
use crate::units::Time;
use crate::verbs::WorkRequest;
use crate::workload::{Message, ReadyMessage};

/// All the QPs on which one NIC sends.
///
/// The fields that every packet touches come first, and `repr(C)` keeps that order, so that they
/// fill as few cache lines as possible.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Sender {
    /// The QPs, indexed by id minus `first_id`. A QP that was opened for a single message becomes
    /// `None` when that message ends.
    entries: Vec<Option<Box<QpEntry>>>,
    /// The id of the first QP. It is 0 unless the NIC has restarted.
    pub first_id: u32,
    /// The index of the QP that sent last. That QP is the likeliest to be needed next, so it is
    /// prefetched.
    recent_index: u32,
    /// The priority of the QP that sent last, whose queue at the port is prefetched too.
    pub recent_priority: Priority,
    pub completion_queue: CompletionQueue,
    /// When to look again at each QP that cannot send yet, because of its pacer or another timer.
    pacing_timers: TimerQueue<QpId>,
    /// When to check each QP for an RTO or a message that has failed. A QP with messages has
    /// exactly one such timer, which is not moved when an ACK arrives: it is set again when it
    /// fires.
    rto_timers: TimerQueue<QpId>,
    /// How many QPs have unfinished messages.
    busy_qps: usize,
    pub counters: SendCounters,
    /// The QPs that have changed since the invariants were last checked.
    unchecked: SmallVec<[QpId; 4]>,
    /// The long-lived QPs for each destination, priority and channel.
    pools: FxHashMap<(NodeId, Priority, u8), QpPool>,
    entropy_picker: EntropyPicker,
    /// The ports that lead to each destination. It is `None` if the host has only one port.
    routes: Option<Box<Routes>>,
    /// The destination of each QP that has been traced.
    traced: Vec<NodeId>,
}

/// A QP, with what the sender needs to schedule it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
struct QpEntry {
    /// Whether the QP is in the round-robin queue of its port.
    is_queued: bool,
    /// Whether the QP is in [`Sender::rto_timers`].
    has_rto_timer: bool,
    /// Whether the QP is in [`Sender::unchecked`].
    is_unchecked: bool,
    /// When the QP's earliest pacing timer fires. Timers are never cancelled, so one that fires at
    /// any other time is stale and is ignored.
    pacing_timer_at: Time,
    qp: QueuePair,
}

/// The QPs over which the messages of one destination, priority and channel are spread in turn.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct QpPool {
    qps: SmallVec<[QpId; 2]>,
    /// How many messages have been posted to these QPs.
    messages: u64,
}

impl Sender {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let has_choice = EntropyPicker::needs_routes(id, &fabric.topology);
        Self {
            entries: Vec::new(),
            first_id: 0,
            recent_index: 0,
            recent_priority: Priority::ROCE,
            completion_queue: CompletionQueue::new(),
            pacing_timers: TimerQueue::default(),
            rto_timers: TimerQueue::default(),
            busy_qps: 0,
            counters: SendCounters::default(),
            unchecked: SmallVec::new(),
            pools: FxHashMap::default(),
            entropy_picker: EntropyPicker::new(fabric, id),
            routes: has_choice.then(|| Box::new(Routes::of(id, &fabric.topology))),
            traced: Vec::new(),
        }
    }

    /// See [`crate::Node::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self, step: usize) {
        if step == 0 {
            prefetch(&self.entries);
            prefetch(&self.pacing_timers);
            return prefetch(&self.counters);
        }
        match (step, self.entries.get(self.recent_index as usize)) {
            (1, Some(slot)) => {
                prefetch(slot);
                self.pacing_timers.prefetch();
            }
            (2, Some(Some(entry))) => prefetch(&**entry),
            (3, Some(Some(entry))) => entry.qp.send_queue().prefetch(),
            _ => {}
        }
    }

    pub fn is_busy(&self) -> bool {
        self.busy_qps > 0
    }

    pub fn next_timer(&self) -> Time {
        self.pacing_timers.next_time().min(self.rto_timers.next_time())
    }

    /// Posts a message to the QP that should carry it, and schedules that QP.
    pub fn post(
        &mut self,
        ready: ReadyMessage,
        work_request: Option<Box<WorkRequest>>,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        let id = match &work_request {
            Some(request) => self.qp_for_work_request(&ready.message, request, cx),
            None => self.qp_for(&ready.message, ready.channel, cx),
        };
        let entry = self.entries[id.index_from(self.first_id)].as_mut().expect("the QP is open");
        self.busy_qps += usize::from(entry.qp.is_idle());
        entry.note_change(&mut self.unchecked);
        entry.qp.post(ready, work_request, cx);
        entry.leave_dead_port(tx_ports, cx);
        if !std::mem::replace(&mut entry.has_rto_timer, true) {
            self.rto_timers.add(cx.now + entry.qp.first_timer_delay(cx), id);
        }
        entry.schedule(tx_ports, &mut self.pacing_timers, cx);
    }

    /// Returns whether this NIC has a QP with this `id`.
    pub fn is_open(&self, id: QpId) -> bool {
        matches!(self.entries.get(id.index_from(self.first_id)), Some(Some(_)))
    }

    /// Passes an ACK, a NAK, a CNP or a grant that has arrived on `port` to its QP.
    pub fn on_reply(
        &mut self,
        port: PortId,
        reply: &Packet,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        if tx_ports.len() > 1 && matches!(reply.kind, Kind::Ack | Kind::TrimNack) {
            tx_ports[port.index()].silences.end(reply.src);
        }
        self.update(reply.qp, tx_ports, cx, |entry, tx_ports, cq, cx| {
            if entry.qp.is_answer_to_search(reply) {
                let before = entry.qp.attrs;
                entry.take_path_of(port, reply, tx_ports, cx);
                entry.record_move(before, cx);
            }
            entry.qp.on_reply(port, reply, cq, cx);
            entry.qp.record_samples(cx);
        });
    }

    /// Runs the pacing timers and the RTO timers that are due.
    #[inline(always)]
    pub fn on_timer(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        while let Some(id) = self.pacing_timers.take_due(cx.now) {
            if let Some(entry) = &mut self.entries[id.index_from(self.first_id)]
                && entry.pacing_timer_at == cx.now
            {
                entry.pacing_timer_at = Time::NEVER;
                entry.schedule(tx_ports, &mut self.pacing_timers, cx);
            }
        }
        if self.rto_timers.next_time() <= cx.now {
            self.run_rto_timers(tx_ports, cx);
        }
    }

    #[cold]
    fn run_rto_timers(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        while let Some(id) = self.rto_timers.take_due(cx.now) {
            let mut next_rto = Time::NEVER;
            self.update(id, tx_ports, cx, |entry, tx_ports, cq, cx| {
                let tx_port = &mut tx_ports[entry.qp.attrs.port.index()];
                next_rto = entry.qp.on_rto_timer(tx_port, cq, cx);
                let before = entry.qp.attrs;
                entry.leave_failed_path(tx_ports, cx);
                entry.record_move(before, cx);
                entry.search_for_path(tx_ports, cx);
                entry.has_rto_timer = next_rto != Time::NEVER;
            });
            if next_rto != Time::NEVER {
                self.rto_timers.add(next_rto, id);
            }
        }
    }

    /// Sends one packet of the QP `id`, which its idle port has just dequeued. The QP's limits may
    /// have tightened while it waited, in which case it sends nothing and is scheduled again.
    pub fn send_from(&mut self, id: QpId, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        let Some(entry) = &mut self.entries[id.index_from(self.first_id)] else { return };
        entry.note_change(&mut self.unchecked);
        entry.is_queued = false;
        self.recent_index = id.index_from(self.first_id) as u32;
        self.recent_priority = entry.qp.attrs.priority;
        let (ready_at, _) = entry.qp.next_send_time(cx);
        if ready_at <= cx.now {
            let tx_port = &mut tx_ports[entry.qp.attrs.port.index()];
            let mut packet = entry.qp.send(tx_port, &mut self.counters, cx);
            entry.qp.add_optional_contents(&mut packet, cx.fabric);
            entry.qp.send_rtt_probe_if_asked(tx_port, cx);
            tx_port.link.transmit(packet, cx);
        }
        entry.schedule(tx_ports, &mut self.pacing_timers, cx);
    }

    /// Moves the QPs of unusable ports to other ports. The caller must have cleared the queues of
    /// the unusable ports.
    pub fn leave_dead_ports(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        for entry in self.entries.iter_mut().flatten() {
            if !tx_ports[entry.qp.attrs.port.index()].link.is_usable() {
                entry.is_queued = false;
                entry.leave_dead_port(tx_ports, cx);
                entry.schedule(tx_ports, &mut self.pacing_timers, cx);
            }
        }
    }

    /// Lets each QP that waits at a paused port choose again, because another of its ports may be free.
    pub fn leave_paused_ports(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        let mut waiting = Vec::new();
        for tx_port in tx_ports.iter_mut() {
            tx_port.take_blocked_qps(&mut waiting);
        }
        for id in waiting {
            if let Some(entry) = &mut self.entries[id.index_from(self.first_id)] {
                entry.is_queued = false;
                entry.schedule(tx_ports, &mut self.pacing_timers, cx);
            }
        }
    }

    pub fn crash(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        for entry in self.entries.iter_mut().flatten() {
            entry.note_change(&mut self.unchecked);
            entry.qp.crash(cx);
            entry.schedule(tx_ports, &mut self.pacing_timers, cx);
        }
    }

    /// Records the messages that are still unfinished at the end of the run, with what each waits
    /// for.
    pub fn finish(self, tx_ports: &[TxPort], cx: &mut Context<'_>) {
        for entry in self.entries.into_iter().flatten() {
            let QpAttrs { port, priority, .. } = entry.qp.attrs;
            let is_blocked = tx_ports[port.index()].link.is_blocked(priority);
            let waiting = if is_blocked { Waiting::ForResume(port) } else { Waiting::ForAck };
            entry.qp.finish(Ending::Unfinished(waiting), cx);
        }
    }

    /// Applies a `change` that may end messages to the QP `id`, if that QP is still open.
    /// Afterwards the QP is scheduled if it has messages left, or closed if it was opened for a
    /// single message.
    fn update(
        &mut self,
        id: QpId,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
        change: impl FnOnce(&mut QpEntry, &mut [TxPort], &mut CompletionQueue, &mut Context<'_>),
    ) {
        // A reply may arrive for a QP that has been closed, or that was opened before this NIC
        // restarted.
        let Some(Some(entry)) = self.entries.get_mut(id.index_from(self.first_id)) else { return };
        let was_busy = !entry.qp.is_idle();
        entry.note_change(&mut self.unchecked);
        change(entry, tx_ports, &mut self.completion_queue, cx);
        if !entry.qp.is_idle() {
            return entry.schedule(tx_ports, &mut self.pacing_timers, cx);
        }
        self.busy_qps -= usize::from(was_busy);
        if cx.fabric.settings.nic.qps == QpCount::PerMessage {
            entry.qp.end_trace(cx);
            self.entries[id.index_from(self.first_id)] = None;
        }
    }

    /// Returns the QP that should carry `message`, and opens it if it is new.
    fn qp_for(&mut self, message: &Message, channel: u8, cx: &Context<'_>) -> QpId {
        let id = self.next_id();
        let dst = message.dst;
        let priority = message.priority;
        let mut identity = QpIdentity::Message(message.id);
        if let QpCount::PerPair(count) = cx.fabric.settings.nic.qps {
            let count = match ChannelKind::of(channel) {
                ChannelKind::Plain => u64::from(count),
                ChannelKind::NcclData => {
                    let Fabric { settings, topology, .. } = cx.fabric;
                    let ports = topology.ports_towards(cx.node, dst).count();
                    settings.nccl.qps(&settings.nic, ports) as u64
                }
                ChannelKind::ClearToSend => 1,
            };
            let pool = self.pools.entry((dst, priority, channel)).or_default();
            let turn = pool.messages % count;
            pool.messages += 1;
            match pool.qps.get(turn as usize) {
                Some(&open) => return open,
                None => pool.qps.push(id),
            }
            identity = QpIdentity::Pool { turn, priority, channel };
        }
        self.open(message, channel, identity, false, cx)
    }

    /// Returns the QP that should carry the `message` of a work request, and opens it if it is new.
    /// Only a single QP keeps messages in order, so a channel has one, whatever `nic.qps` says.
    fn qp_for_work_request(
        &mut self,
        message: &Message,
        request: &WorkRequest,
        cx: &Context<'_>,
    ) -> QpId {
        let WorkRequest { channel, is_urgent, .. } = *request;
        let pool_key = (message.dst, message.priority, channel);
        let used = self.pools.get(&pool_key).and_then(|pool| pool.qps.first().copied());
        // With a QP for each message, the channel's QP is closed whenever it falls idle.
        if let Some(id) = used.filter(|&id| self.is_open(id)) {
            return id;
        }
        let identity = match cx.fabric.settings.nic.qps {
            QpCount::PerMessage => QpIdentity::Message(message.id),
            QpCount::PerPair(_) => {
                QpIdentity::Pool { turn: 0, priority: message.priority, channel }
            }
        };
        let id = self.open(message, channel, identity, is_urgent, cx);
        self.pools.insert(pool_key, QpPool { qps: SmallVec::from_slice(&[id]), messages: 0 });
        id
    }

    fn next_id(&self) -> QpId {
        QpId(self.first_id + self.entries.len() as u32)
    }

    /// Opens a QP to the destination of `message`, at its priority.
    fn open(
        &mut self,
        message: &Message,
        channel: u8,
        identity: QpIdentity,
        is_urgent: bool,
        cx: &Context<'_>,
    ) -> QpId {
        let (id, dst, priority) = (self.next_id(), message.dst, message.priority);
        let kind = ChannelKind::of(channel);
        let path = match kind {
            ChannelKind::ClearToSend => self.entropy_picker.pick_apart(dst, identity, cx.fabric),
            _ => self.entropy_picker.pick(dst, identity, self.routes.as_deref(), cx.fabric),
        };
        let QpPath { port, entropy } = path.expect("a message's hosts are connected");
        let attrs = QpAttrs { id, dst, priority, port, entropy, is_urgent, kind };
        let mut qp = QueuePair::new(attrs, cx);
        let carries_data = kind != ChannelKind::ClearToSend;
        if carries_data && cx.fabric.traces(cx.node, dst, &self.traced) {
            self.traced.push(dst);
            qp.start_trace(cx.now);
        }
        let entry = QpEntry {
            is_queued: false,
            has_rto_timer: false,
            is_unchecked: false,
            pacing_timer_at: Time::NEVER,
            qp,
        };
        self.entries.push(Some(Box::new(entry)));
        id
    }
}

impl QpEntry {
    /// Records the QP's path if that is no longer what it was `before`, and the run's paths are to be
    /// traced afterwards.
    #[cold]
    fn record_move(&self, before: QpAttrs, cx: &mut Context<'_>) {
        let QpAttrs { id: qp, port, entropy, .. } = self.qp.attrs;
        let is_traced = cx.fabric.path_records().is_none() && !cx.fabric.nics_can_restart;
        if is_traced && (port, entropy) != (before.port, before.entropy) {
            cx.record(Event::QpMoved { qp, port, entropy });
        }
    }

    fn leave_dead_port(&mut self, tx_ports: &[TxPort], cx: &Context<'_>) {
        if !tx_ports[self.qp.attrs.port.index()].link.is_usable() {
            self.try_another_path(tx_ports, cx);
        }
    }

    /// Looks for a better path if the QP's timer, which has just fired, shows that its path has failed.
    ///
    /// A sender cannot see a fault at the far end of a plane, and planes fail independently, so after
    /// a timeout the next plane is the best guess. The timer also fires between timeouts. The QP must
    /// not move then, or it would pass over planes without having sent anything on them.
    fn leave_failed_path(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        let has_timed_out = self.qp.has_timed_out_at(cx.now);
        let has_retried_repeatedly = self.qp.has_retried_repeatedly();
        if !has_timed_out && !has_retried_repeatedly {
            return;
        }
        let ports = self.ports_of_next_plane(tx_ports, cx);
        if ports.is_empty() {
            if has_retried_repeatedly {
                self.try_another_path(tx_ports, cx);
            }
        } else if has_timed_out && !self.is_queued {
            self.draw_path(&ports, cx);
            // The next request for credit may not be due until the QP has left this plane too.
            let QpAttrs { port, entropy, .. } = self.qp.attrs;
            self.qp.repeat_credit_request(entropy, &mut tx_ports[port.index()], cx);
        }
    }

    /// Tries several paths at once, if that is due. The timeouts before a last try may have been too
    /// few to visit every plane, and a plane may have recovered since, so that try uses them all.
    fn search_for_path(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        if self.qp.is_idle() || !self.qp.begin_search(cx) {
            return;
        }
        let mut ports = vec![self.qp.attrs.port];
        if self.qp.is_making_last_try(cx.now) {
            for port in self.ports_of_other_planes(tx_ports, cx) {
                if !ports.iter().any(|&tried| share_plane(tried, port, cx)) {
                    ports.push(port);
                }
            }
        }
        for port in ports {
            self.qp.probe_paths(&mut tx_ports[port.index()], cx);
        }
    }

    /// Moves the QP to the path on which its search has been answered. An answer stays in its plane,
    /// so the port on which it has `arrived` shows which plane works.
    #[cold]
    fn take_path_of(
        &mut self,
        arrived: PortId,
        answer: &Packet,
        tx_ports: &mut [TxPort],
        cx: &Context<'_>,
    ) {
        let QpAttrs { id, port: old, priority, .. } = self.qp.attrs;
        let others = self.ports_of_other_planes(tx_ports, cx);
        let port = others.into_iter().find(|&port| share_plane(port, arrived, cx)).unwrap_or(old);
        self.qp.take_path_of(port, answer, cx);
        if self.qp.attrs.port != old {
            if std::mem::take(&mut self.is_queued) {
                tx_ports[old.index()].remove_qp(priority, id);
            }
            self.qp.repeat_credit_request(self.qp.attrs.entropy, &mut tx_ports[port.index()], cx);
        }
    }

    /// Returns the host's working ports that lead to the QP's receiver in other planes than the QP's.
    fn ports_of_other_planes(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let QpAttrs { port: current, dst, .. } = self.qp.attrs;
        let topology = &cx.fabric.topology;
        if !topology.uses_all_planes() {
            return Vec::new();
        }
        let ports = topology.ports_towards(cx.node, dst);
        let is_usable = |port: PortId| tx_ports[port.index()].link.is_usable();
        ports.filter(|&port| is_usable(port) && !share_plane(port, current, cx)).collect()
    }

    /// Returns the host's working ports in the next plane that has any, taking the planes in turn.
    /// There are none if only the QP's own plane is left.
    fn ports_of_next_plane(&self, tx_ports: &[TxPort], cx: &Context<'_>) -> Vec<PortId> {
        let mut ports = self.ports_of_other_planes(tx_ports, cx);
        let own_leaf = leaf_at(self.qp.attrs.port, cx);
        let in_turn = |port: &&PortId| (leaf_at(**port, cx) < own_leaf, leaf_at(**port, cx));
        if let Some(&next) = ports.iter().min_by_key(in_turn) {
            ports.retain(|&port| share_plane(port, next, cx));
        }
        ports
    }

    /// Gives the QP a new UDP source port and any of the host's ports that works, as an application
    /// does when it reconnects. Nothing else gets a QP past a switch that accepts packets without
    /// pausing and never forwards them. A QP that is waiting in a port's queue stays where it is.
    fn try_another_path(&mut self, tx_ports: &[TxPort], cx: &Context<'_>) {
        let attrs = self.qp.attrs;
        let topology = &cx.fabric.topology;
        let ports = topology.ports_towards(cx.node, attrs.dst);
        let ports: Vec<_> = ports.filter(|port| tx_ports[port.index()].link.is_usable()).collect();
        if !ports.is_empty() && !self.is_queued {
            self.draw_path(&ports, cx);
        }
    }

    /// Gives the QP one of these `ports` and a UDP source port, both drawn at random.
    fn draw_path(&mut self, ports: &[PortId], cx: &Context<'_>) {
        let draw = mix(u64::from(self.qp.attrs.entropy) ^ cx.now.as_nanos() << 16);
        self.qp.change_path(ports[draw as u32 as usize % ports.len()], (draw >> 48) as u16, cx);
    }

    /// Queues the QP at its port, if it may send as soon as that port is free. Otherwise, sets its
    /// pacing timer for the next time at which that could change.
    fn schedule(
        &mut self,
        tx_ports: &mut [TxPort],
        pacing_timers: &mut TimerQueue<QpId>,
        cx: &mut Context<'_>,
    ) {
        if self.is_queued {
            return;
        }
        let (ready_at, next_tick) = match self.qp.has_several_ports() {
            true => self.qp.next_send_time_and_port(tx_ports, cx),
            false => self.qp.next_send_time(cx),
        };
        let QpAttrs { id, port, .. } = self.qp.attrs;
        let tx_port = &mut tx_ports[port.index()];
        if ready_at <= cx.now.max(tx_port.link.free_at()) {
            self.is_queued = true;
            return tx_port.enqueue_qp(self.qp.attrs);
        }
        let pacing_timer_at =
            ready_at.min(next_tick).min(self.qp.request_credit_if_due(tx_port, cx));
        if pacing_timer_at < self.pacing_timer_at {
            self.pacing_timer_at = pacing_timer_at;
            pacing_timers.add(self.pacing_timer_at, id);
        }
    }
}

/// Returns the switch that a port of this host leads to.
fn leaf_at(port: PortId, cx: &Context<'_>) -> NodeId {
    cx.fabric.topology.ports(cx.node)[port.index()].peer
}

fn share_plane(a: PortId, b: PortId, cx: &Context<'_>) -> bool {
    cx.fabric.topology.in_one_network(leaf_at(a, cx), leaf_at(b, cx))
}
