//! The sending half of a NIC: it opens QPs, runs their timers, and decides which one sends next.
//!
//! A QP that may send waits in a round-robin queue at its port, and goes to the back of that queue
//! after each packet. A QP that waits for its pacer has a pacing timer instead. A QP that waits for
//! an ACK is in no queue, and costs nothing until the ACK arrives or its RTO timer fires.

mod hand_over;
mod invariants;

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::completion_queue::CompletionQueue;
use super::flat_map::{FlatMap, Key};
use super::prefetching::PREFETCHED_QPS;
use super::qp::{QpAttrs, QueuePair, SendCounters};
use super::ring::Ring;
use super::tx_port::TxPort;
use crate::context::Context;
use crate::descriptor::Descriptor;
use crate::ecmp::{EntropyPicker, QpIdentity, QpPath};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::message::ChannelKind;
use crate::packet::{Kind, Packet};
use crate::prefetch::{prefetch, prefetch_start};
use crate::record::{Ending, Waiting};
use crate::settings::{QpCount, Recovery};
use crate::timer_queue::QpTimerQueue;
use crate::topology::Routes;
use crate::units::{Bytes, Duration, Time};
use crate::verbs::WorkRequest;
use crate::workload::{Message, ReadyMessage};

/// The pointers to at most this many QPs are prefetched before a NIC runs.
const PREFETCHED_POINTERS: usize = 64;

/// All the QPs on which one NIC sends.
///
/// The fields that every packet touches come first, and `repr(C)` keeps that order, so that they
/// fill as few cache lines as possible.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Sender {
    /// The QPs, indexed by id minus `first_id`. A QP that was opened for a single message becomes
    /// `None` when that message ends.
    qps: Vec<Option<Box<QueuePair>>>,
    /// The id of the first QP. It is 0 unless the NIC has restarted.
    pub first_id: u32,
    /// Whether QPs have scoreboards or sprayers, which are then worth prefetching.
    pub has_options: bool,
    /// Whether most packets are expected to be sent in bursts.
    pub has_bursts: bool,
    /// See [`crate::settings::NicSettings::sprays_over_ports`].
    pub sprays_over_ports: bool,
    /// Whether the NIC's ACKs join the queue of their priority without a delay.
    pub answers_plainly: bool,
    pub counters: SendCounters,
    pub completion_queue: CompletionQueue,
    /// When to look again at each QP that cannot send yet, because of its pacer or another timer.
    pacing_timers: QpTimerQueue,
    /// When to check each QP for an RTO or a message that has failed. A QP with messages has
    /// exactly one such timer, which is not moved when an ACK arrives: it is set again when it
    /// fires.
    rto_timers: QpTimerQueue,
    /// How many QPs have unfinished messages.
    busy_qps: usize,
    /// The QPs that have changed since the invariants were last checked.
    unchecked: SmallVec<[QpId; 4]>,
    /// The long-lived QPs for each destination, priority and channel.
    pools: FlatMap<PoolKey, QpPool>,
    /// For data and for clear-to-sends, the pool of the last message and the QP whose turn is next there. They are
    /// only a hint for prefetching.
    likely_posts: [(PoolKey, QpId); 2],
    entropy_picker: EntropyPicker,
    /// The ports that lead to each destination. It is `None` if the host has only one port.
    routes: Option<Box<Routes>>,
    /// The destination of each QP that has been traced.
    traced: Vec<NodeId>,
}

/// A destination, a priority and a channel.
type PoolKey = (NodeId, Priority, u8);

impl Key for PoolKey {
    #[inline(always)]
    fn to_word(self) -> u64 {
        let (dst, priority, channel) = self;
        u64::from(dst.0) << u32::BITS | u64::from(u16::from_be_bytes([priority.into(), channel]))
    }

    fn from_word(word: u64) -> Self {
        let [priority, channel] = (word as u16).to_be_bytes();
        (
            NodeId((word >> u32::BITS) as u32),
            Priority::try_from(priority).unwrap_or_default(),
            channel,
        )
    }
}

/// The QPs over which the messages of one destination, priority and channel are spread in turn.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct QpPool {
    qps: SmallVec<[QpId; 4]>,
    /// How many messages have been posted to these QPs.
    messages: u64,
    /// How many QPs the pool will have, once that has been worked out.
    size: Option<NonZeroU64>,
}

impl Sender {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let nic = &fabric.settings.nic;
        let has_choice = EntropyPicker::needs_routes(id, &fabric.topology);
        Self {
            qps: Vec::new(),
            first_id: 0,
            has_options: nic.recovery == Recovery::SelectiveRepeat,
            has_bursts: nic.recovery == Recovery::GoBackN && !fabric.needs.depends_on_prompt_acks(),
            sprays_over_ports: nic.sprays_over_ports(),
            answers_plainly: nic.reaction == Duration::ZERO && !nic.acks_ignore_pause,
            completion_queue: CompletionQueue::new(),
            pacing_timers: QpTimerQueue::default(),
            rto_timers: QpTimerQueue::default(),
            busy_qps: 0,
            counters: SendCounters::default(),
            unchecked: SmallVec::new(),
            pools: FlatMap::default(),
            likely_posts: [((id, Priority::ROCE, 0), QpId(0)); 2],
            entropy_picker: EntropyPicker::new(fabric, id),
            routes: has_choice.then(|| Box::new(Routes::of(id, &fabric.topology))),
            traced: Vec::new(),
        }
    }

    /// Prefetches the pacing timers and the pointers to the first QPs into the CPU's cache.
    #[inline(always)]
    pub fn prefetch_tables(&self) {
        match self.qps.len() {
            0 => {}
            1..=8 => prefetch_start(&self.qps),
            count => prefetch(&self.qps[..count.min(PREFETCHED_POINTERS)]),
        }
        self.pacing_timers.prefetch();
    }

    /// Prefetches for the QPs that are `waiting` at a port, if they are too many for that to have been done
    /// before the NIC ran.
    #[inline(always)]
    fn prefetch_coming_turns(&self, waiting: &Ring<QpId>, fabric: &Fabric) {
        if waiting.len() >= PREFETCHED_QPS {
            self.prefetch_turns_of_many(waiting, fabric);
        }
    }

    #[inline(never)]
    fn prefetch_turns_of_many(&self, waiting: &Ring<QpId>, fabric: &Fabric) {
        let qp = |others| self.qp(*waiting.get(others)?);
        if self.has_bursts {
            qp(PREFETCHED_QPS - 1).map(QueuePair::prefetch_burst);
            qp(4)
                .filter(|it| !it.has_burst() || it.ends_plan_within(0, fabric))
                .map(QueuePair::prefetch_all);
        } else {
            qp(PREFETCHED_QPS - 1).map(QueuePair::prefetch_all);
        }
        if self.has_options {
            qp(4).map(QueuePair::prefetch_options);
            qp(2).map(QueuePair::prefetch_newest_packet);
        }
    }

    #[inline(always)]
    pub fn qp(&self, id: QpId) -> Option<&QueuePair> {
        self.qps.get(id.index_from(self.first_id))?.as_deref()
    }

    /// Prefetches what the end of a message needs, and the next is likely to.
    #[inline(always)]
    pub fn prefetch_completion(&self) {
        if self.completion_queue.capacity() > 0 {
            prefetch_start(&self.completion_queue);
        }
        for (pool, id) in self.likely_posts {
            self.pools.prefetch(pool);
            self.qp(id).map(QueuePair::prefetch_all);
        }
    }

    /// Follows [`Self::prefetch_completion`] with the places for the next messages.
    #[inline(always)]
    pub fn prefetch_likely_posts(&self) {
        for (_, id) in self.likely_posts {
            self.qp(id).map(QueuePair::prefetch_messages);
        }
    }

    /// Calls `visit` with most of the first few QPs whose pacing timers expire before `until`.
    #[inline(always)]
    pub fn paced_qps_before(&self, until: Time, visit: impl FnMut(QpId)) {
        self.pacing_timers.some_before(until, visit);
    }

    pub fn is_busy(&self) -> bool {
        self.busy_qps > 0
    }

    #[inline(always)]
    pub fn next_timer(&self) -> Time {
        self.pacing_timers.next_time().min(self.rto_timers.next_time())
    }

    #[inline(always)]
    pub fn next_pacing_timer(&self) -> Time {
        self.pacing_timers.next_time()
    }

    #[inline(always)]
    pub fn next_rto_timer(&self) -> Time {
        self.rto_timers.next_time()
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
        let qp = self.qps[id.index_from(self.first_id)].as_mut().expect("the QP is open");
        qp.prefetch_all();
        self.busy_qps += usize::from(qp.is_idle());
        qp.note_change(&mut self.unchecked);
        qp.post(ready, work_request, cx);
        qp.leave_dead_port(tx_ports, cx);
        if !std::mem::replace(&mut qp.has_rto_timer, true) {
            self.rto_timers.add(cx.now + qp.first_timer_delay(cx), id);
        }
        qp.schedule(tx_ports, &mut self.pacing_timers, cx);
    }

    /// Returns whether this NIC has a QP with this `id`.
    pub fn is_open(&self, id: QpId) -> bool {
        self.qp(id).is_some()
    }

    /// Passes an ACK, a NAK, a CNP or a grant that has arrived on `port` to its QP.
    pub fn on_reply(
        &mut self,
        port: PortId,
        reply: &Packet,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        if matches!(reply.kind, Kind::Ack | Kind::TrimNack) {
            end_silence(&mut tx_ports[port.index()], reply);
        }
        self.update(reply.qp, tx_ports, cx, |qp, tx_ports, cq, cx| {
            if qp.is_answer_to_search(reply, cx) {
                let before = qp.attrs;
                qp.move_to_answered_path(port, reply, tx_ports, cx);
                qp.record_move(before, cx);
            }
            qp.on_reply(port, reply, cq, cx);
            qp.record_samples(cx);
        });
    }

    /// Does as [`Self::on_reply`] for an ACK without an extension, and frees it.
    #[inline(always)]
    pub fn on_ack(
        &mut self,
        port: PortId,
        ack: Box<Packet>,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        match self.qp(ack.qp) {
            Some(qp) if qp.has_options => self.on_ack_of::<true>(port, ack, tx_ports, cx),
            Some(_) => self.on_ack_of::<false>(port, ack, tx_ports, cx),
            None => self.on_reply(port, &ack, tx_ports, cx),
        }
    }

    #[inline(never)]
    fn on_ack_of<const OPTIONS: bool>(
        &mut self,
        port: PortId,
        ack: Box<Packet>,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        let id = ack.qp;
        let qp = self.qps[id.index_from(self.first_id)].as_deref_mut().expect("the QP is open");
        if OPTIONS {
            end_silence(&mut tx_ports[port.index()], &ack);
        }
        qp.note_change(&mut self.unchecked);
        let outcome = qp.on_ack::<OPTIONS>(port, &ack, cx);
        cx.out.packet_pool.recycle_plain(ack);
        match outcome {
            None => qp.resume_as::<OPTIONS>(tx_ports, &mut self.pacing_timers, cx),
            Some(newly_acked) => self.complete_acked(id, newly_acked, tx_ports, cx),
        }
    }

    #[cold]
    fn complete_acked(
        &mut self,
        id: QpId,
        newly_acked: Bytes,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) {
        self.update(id, tx_ports, cx, |qp, _, cq, cx| {
            qp.complete_acked(newly_acked, cq, cx);
            qp.record_samples(cx);
        });
    }

    /// Runs the pacing timers and the RTO timers that are due.
    #[inline(never)]
    pub fn on_timer(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        self.run_pacing_timers(tx_ports, cx);
        if self.rto_timers.next_time() <= cx.now {
            self.run_rto_timers(tx_ports, cx);
        }
    }

    /// Runs the pacing timers that are due. If there is just one, this returns the port of its QP.
    #[inline(always)]
    pub fn run_pacing_timers(
        &mut self,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
    ) -> Option<PortId> {
        let (mut port, mut count) = (PortId(0), 0);
        while let Some(id) = self.pacing_timers.take_due(cx.now) {
            count += 1;
            if self.qps.len() > PREFETCHED_QPS {
                self.qp(self.pacing_timers.next_id()).map(QueuePair::prefetch_all);
            }
            if let Some(qp) = self.qps[id.index_from(self.first_id)].as_deref_mut()
                && qp.pacing_timer_at == cx.now
            {
                qp.pacing_timer_at = Time::NEVER;
                qp.resume(tx_ports, &mut self.pacing_timers, cx);
                port = qp.attrs.port;
            }
        }
        (count == 1).then_some(port)
    }

    #[cold]
    fn run_rto_timers(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        while let Some(id) = self.rto_timers.take_due(cx.now) {
            let mut next_rto = Time::NEVER;
            self.update(id, tx_ports, cx, |qp, tx_ports, cq, cx| {
                let tx_port = &mut tx_ports[qp.attrs.port.index()];
                next_rto = qp.on_rto_timer(tx_port, cq, cx);
                let before = qp.attrs;
                qp.leave_failed_path(tx_ports, cx);
                qp.record_move(before, cx);
                qp.search_for_path(tx_ports, cx);
                qp.has_rto_timer = next_rto != Time::NEVER;
            });
            if next_rto != Time::NEVER {
                self.rto_timers.add(next_rto, id);
            }
        }
    }

    /// Sends one packet of the QP `id`, which its idle port has just dequeued. The QP's limits may
    /// have tightened while it waited, in which case it sends nothing and is scheduled again.
    pub fn send_from(&mut self, id: QpId, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        if let Some(qp) = self.qps[id.index_from(self.first_id)].as_deref_mut() {
            qp.note_change(&mut self.unchecked);
            qp.take_turn(tx_ports, &mut self.counters, &mut self.pacing_timers, cx);
        }
    }

    /// Does likewise for the first QP at the idle port at this index, where only the QPs of the usual queue are
    /// waiting. If its packet is in a burst, the port may go on sending before the time `until`.
    #[inline(always)]
    pub fn send_from_usual_queue(
        &mut self,
        (tx_ports, port): (&mut [TxPort], usize),
        until: Time,
        cx: &mut Context<'_>,
    ) {
        let tx_port = &mut tx_ports[port];
        self.prefetch_coming_turns(tx_port.usual_qps(), cx.fabric);
        let id = tx_port.usual_qps().get(0).expect("a QP is waiting");
        match self.qps[id.index_from(self.first_id)].as_deref_mut() {
            Some(qp) if qp.is_in_burst(cx.now) => self.send_bursts(tx_port, until, cx),
            Some(qp) => {
                tx_port.dequeue_usual_qp();
                qp.note_change(&mut self.unchecked);
                qp.take_turn(tx_ports, &mut self.counters, &mut self.pacing_timers, cx);
            }
            None => tx_port.dequeue_usual_qp(),
        }
    }

    /// Goes on with the round robin of an idle port until the time `until`, for as long as each QP in turn is in a
    /// burst. The first must be, and sends in any case.
    #[inline(never)]
    fn send_bursts(&mut self, tx_port: &mut TxPort, until: Time, cx: &mut Context<'_>) {
        let cx = &mut Context { out: cx.out, ..*cx };
        let until = until.min(self.pacing_timers.next_time()).max(cx.now + Duration::from_picos(1));
        let (qps, first_id) = (&mut self.qps[..], self.first_id);
        let (link, waiting) = tx_port.round_robin();
        let (telemetry, mut packets) = (cx.fabric.needs.telemetry, 0);
        waiting.take_turns(PREFETCHED_QPS - 1, |id, coming| {
            if cx.now >= until {
                return false;
            }
            if let Some(Some(coming)) = coming.and_then(|it| qps.get(it.index_from(first_id))) {
                coming.prefetch_burst();
            }
            let qp = qps[id.index_from(first_id)].as_deref_mut();
            let Some(qp) = qp.filter(|it| it.is_in_burst(cx.now)) else { return false };
            qp.note_change(&mut self.unchecked);
            let packet = qp.continue_burst(cx);
            link.send(Descriptor::new(packet, |it| cx.out.packet_pool.allocate(it, telemetry)), cx);
            cx.now = link.free_at();
            packets += 1;
            true
        });
        link.prefetch_leafs_inbox(packets as usize, cx);
        self.counters.new_payload += cx.fabric.settings.packet.payload * packets;
    }

    /// Moves the QPs of unusable ports to other ports. The caller must have cleared the queues of
    /// the unusable ports.
    pub fn leave_dead_ports(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        for qp in self.qps.iter_mut().flatten() {
            if !tx_ports[qp.attrs.port.index()].link.is_usable() {
                qp.is_queued = false;
                qp.leave_dead_port(tx_ports, cx);
                qp.schedule(tx_ports, &mut self.pacing_timers, cx);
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
            if let Some(qp) = &mut self.qps[id.index_from(self.first_id)] {
                qp.is_queued = false;
                qp.schedule(tx_ports, &mut self.pacing_timers, cx);
            }
        }
    }

    pub fn crash(&mut self, tx_ports: &mut [TxPort], cx: &mut Context<'_>) {
        for qp in self.qps.iter_mut().flatten() {
            qp.note_change(&mut self.unchecked);
            qp.crash(cx);
            qp.schedule(tx_ports, &mut self.pacing_timers, cx);
        }
    }

    /// See [`crate::Node::renew_deadlines`].
    pub fn renew_deadlines(&mut self, now: Time) {
        self.qps.iter_mut().flatten().for_each(|qp| qp.renew_deadline(now));
    }

    /// Records the messages that are still unfinished at the end of the run, with what each waits
    /// for.
    pub fn finish(self, tx_ports: &[TxPort], cx: &mut Context<'_>) {
        for qp in self.qps.into_iter().flatten() {
            let QpAttrs { port, priority, .. } = qp.attrs;
            let is_blocked = tx_ports[port.index()].link.is_blocked(priority);
            let waiting = if is_blocked { Waiting::ForResume(port) } else { Waiting::ForAck };
            qp.finish(Ending::Unfinished(waiting), cx);
        }
    }

    /// Applies a `change` that may end messages to the QP `id`, if that QP is still open.
    /// Afterwards the QP is scheduled if it has messages left, or closed if it was opened for a
    /// single message.
    #[inline(always)]
    fn update(
        &mut self,
        id: QpId,
        tx_ports: &mut [TxPort],
        cx: &mut Context<'_>,
        change: impl FnOnce(&mut QueuePair, &mut [TxPort], &mut CompletionQueue, &mut Context<'_>),
    ) {
        // A reply may arrive for a QP that has been closed, or that was opened before this NIC
        // restarted.
        let Some(Some(qp)) = self.qps.get_mut(id.index_from(self.first_id)) else { return };
        let was_busy = !qp.is_idle();
        qp.drop_plan();
        qp.note_change(&mut self.unchecked);
        change(qp, tx_ports, &mut self.completion_queue, cx);
        if !qp.is_idle() {
            return qp.schedule(tx_ports, &mut self.pacing_timers, cx);
        }
        self.busy_qps -= usize::from(was_busy);
        if cx.fabric.qps_between(cx.node, qp.attrs.dst) == QpCount::PerMessage {
            qp.end_trace(cx);
            self.qps[id.index_from(self.first_id)] = None;
        }
    }

    /// Returns the QP that should carry `message`, and opens it if it is new.
    fn qp_for(&mut self, message: &Message, channel: u8, cx: &Context<'_>) -> QpId {
        let id = self.next_id();
        let dst = message.dst;
        let priority = message.priority;
        let mut identity = QpIdentity::Message(message.id);
        if let QpCount::PerPair(count) = cx.fabric.qps_between(cx.node, dst) {
            let size = || match ChannelKind::of(channel) {
                ChannelKind::Plain => u64::from(count),
                ChannelKind::NcclData => {
                    let Fabric { settings, topology, .. } = cx.fabric;
                    let ports = topology.ports_towards(cx.node, dst).count();
                    settings.nccl.qps(&settings.nic, ports) as u64
                }
                ChannelKind::ClearToSend => 1,
            };
            let pool = self.pools.get_or_default((dst, priority, channel));
            pool.size = pool.size.or_else(|| NonZeroU64::new(size()));
            let turn = pool.messages % pool.size.expect("a pool has a QP");
            pool.messages += 1;
            let next = pool.qps.get(turn as usize + 1).or(pool.qps.first());
            self.likely_posts[usize::from(ChannelKind::of(channel) == ChannelKind::ClearToSend)] =
                ((dst, priority, channel), next.copied().unwrap_or(id));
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
        let identity = match cx.fabric.qps_between(cx.node, message.dst) {
            QpCount::PerMessage => QpIdentity::Message(message.id),
            QpCount::PerPair(_) => {
                QpIdentity::Pool { turn: 0, priority: message.priority, channel }
            }
        };
        let id = self.open(message, channel, identity, is_urgent, cx);
        *self.pools.get_or_default(pool_key) =
            QpPool { qps: SmallVec::from_slice(&[id]), ..QpPool::default() };
        id
    }

    fn next_id(&self) -> QpId {
        QpId(self.first_id + self.qps.len() as u32)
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
        self.qps.push(Some(Box::new(qp)));
        id
    }
}

/// Notes that the sender of a `reply` has answered on this port.
#[inline(always)]
fn end_silence(tx_port: &mut TxPort, reply: &Packet) {
    if tx_port.has_silences() {
        tx_port.edit_silences(|silences| silences.end(reply.src));
    }
}
