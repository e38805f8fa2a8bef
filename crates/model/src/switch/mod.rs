//! A store-and-forward switch with a shared buffer and output queues.
//!
//! When a packet has crossed the pipeline, which its time of arrival includes, the `router` lists
//! the equal-cost ports and the `load_balancer` picks one. If that port is idle, the packet leaves
//! at once. Otherwise the shared `buffer` charges it to its ingress priority group (PG), which may
//! send XOFF, and it waits in one of the egress `queues`. As its first bit leaves, `ecn_and_int`
//! marks it, and its memory is freed, which may send XON. A lossy packet that finds no room is
//! dropped, or cut to its headers (`trimming`). An `urgent` packet bypasses the buffer and the queues.
//!
//! The other modules act only after faults (`failures`) or long pauses (`watchdog` and
//! `pause_release`), or they observe (`queue_monitor`, `path_log` and `invariants`).

mod buffer;
mod ecn_and_int;
mod failures;
mod invariants;
mod load_balancer;
mod load_meter;
mod path_log;
mod pause_release;
mod port_grades;
mod port_headroom;
mod port_priority_table;
mod queue_monitor;
mod queues;
mod router;
mod tracked_table;
mod trimming;
mod urgent;
mod wake_timers;
mod watchdog;
mod xoff_log;

use std::collections::BTreeSet;
use std::hint::cold_path;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::device::{Device, ProgressCounters, Timers};
use crate::fabric::Fabric;
use crate::fault::{self, FaultEvent};
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::{Frame, Kind, Packet};
use crate::port::{PfcTimer, Port};
use crate::record::{Blockage, Event};
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Time};
use buffer::SharedBuffer;
use ecn_and_int::EcnAndInt;
use load_balancer::LoadBalancer;
use path_log::PathLog;
use port_grades::EgressState;
use port_priority_table::{PgId, QueueId};
use queue_monitor::QueueMonitor;
use queues::{QueuedPacket, Queues};
use router::Router;
use trimming::Trimmer;
use wake_timers::WakeTimers;

/// The whole state of one switch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Switch {
    ports: Vec<Port>,
    /// These are apart from `ports`, because most packets need neither a mark nor telemetry.
    ecn_and_int: Vec<EcnAndInt>,
    router: Router,
    load_balancer: LoadBalancer,
    buffer: SharedBuffer,
    queues: Queues,
    queue_monitor: QueueMonitor,
    /// Present only if the run records its paths.
    path_log: Option<Box<PathLog>>,
    xoff_log: xoff_log::XoffLog,
    wakes: WakeTimers,
    pfc_timers: TimerQueue<PfcTimer>,
    changes: TimerQueue<FaultEvent>,
    probe_cache: watchdog::ProbeCache,
    /// Present if switches trim packets.
    trimmer: Option<Box<Trimmer>>,
    /// Whether link credits have ever been in use here. Until then a departure need not look for them.
    has_used_credits: bool,
    /// Whether packets collect telemetry, so that `ecn_and_int` is worth prefetching.
    has_telemetry: bool,
    /// Whether queues have a limit, so that the times of bursts are worth prefetching.
    has_queue_limit: bool,
    transmissions: u64,
    /// The priority of the last packet that was queued. The next is likely to have the same one, so
    /// its tables are the ones to prefetch.
    recent_priority: Priority,
}

impl Switch {
    pub fn links(&self) -> impl Iterator<Item = &Port> {
        self.ports.iter()
    }

    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let attachments = fabric.topology.ports(id);
        let ports = (0..)
            .map(PortId)
            .zip(attachments)
            .map(|(port, attachment)| Port::new(port, attachment, fabric));
        let ecn_and_int =
            attachments.iter().map(|it| EcnAndInt::new(id, it.cable.rate, it.peer, fabric));
        let key = crate::ecmp::key_of(id, fabric.seed);
        Self {
            ports: ports.collect(),
            ecn_and_int: ecn_and_int.collect(),
            router: Router::new(id, &fabric.topology, fabric.seed),
            load_balancer: LoadBalancer::new(fabric, id, key),
            buffer: SharedBuffer::new(fabric, id),
            queues: Queues::new(attachments.len()),
            queue_monitor: QueueMonitor::new(attachments.len()),
            path_log: PathLog::new(fabric, id),
            xoff_log: xoff_log::XoffLog::default(),
            wakes: WakeTimers::new(),
            pfc_timers: TimerQueue::default(),
            changes: fault::changes(&fabric.faults, id, &fabric.topology),
            probe_cache: watchdog::ProbeCache::default(),
            trimmer: Trimmer::new(fabric, id).map(Box::new),
            has_used_credits: false,
            has_telemetry: fabric.needs.telemetry,
            has_queue_limit: fabric.settings.switch.queue_limit.is_some(),
            transmissions: 0,
            recent_priority: Priority::ROCE,
        }
    }

    fn port_ids(&self) -> impl Iterator<Item = PortId> + use<> {
        (0..self.ports.len() as u16).map(PortId)
    }

    /// Prefetches the routes and the state of all ports, if so many `arrivals` are likely to touch
    /// most of them.
    pub fn prefetch_for(&self, arrivals: usize) {
        crate::prefetch(self);
        if arrivals * 4 < self.ports.len() {
            return;
        }
        self.router.prefetch_for(arrivals);
        self.queues.prefetch(self.recent_priority);
        crate::prefetch(&self.ports[..]);
        if self.has_telemetry {
            crate::prefetch(&self.ecn_and_int[..]);
        }
        if let Some(trimmer) = &self.trimmer {
            trimmer.prefetch();
        }
        if self.has_queue_limit {
            self.queue_monitor.prefetch_bursts();
        }
        self.wakes.iter().for_each(|port| self.queues.prefetch_head((port, self.recent_priority)));
        if arrivals > self.ports.len() {
            self.buffer.prefetch(self.recent_priority);
            self.queue_monitor.prefetch(self.recent_priority);
        }
    }

    /// Notes when a burst begins at `egress`, in order to report how fast a queue reached its limit.
    #[inline(always)]
    fn time_burst(&mut self, ingress: PortId, egress: PortId, packet: &Packet, cx: &Context<'_>) {
        let first_bit = cx.now - self.ports[ingress.index()].time_for(packet.frame(), cx);
        let port = &self.ports[egress.index()];
        let begins_burst = (port.free_at() < cx.now) & port.backlog.is_empty();
        self.queue_monitor.observe_arrival(egress, first_bit, begins_burst);
    }

    /// Admits a packet to the buffer and queues it, or drops it. This may pause the ingress port's
    /// peer.
    #[inline(always)]
    fn enqueue(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) {
        let settings = cx.fabric.switch_settings(cx.node);
        let priority = packet.priority;
        let (pg, queue) = ((ingress, priority), (egress, priority));
        let (size, depth) = (settings.in_cells(packet.frame()), self.queues.bytes(queue));
        let is_full = settings.queue_limit.is_some_and(|limit| depth + size > limit)
            && priority != Priority::ESCAPE;
        if is_full {
            self.queue_monitor.observe_full(egress, cx.now);
        }

        let is_lossless = cx.is_lossless(priority);
        let is_admitted = match (is_lossless, is_full) {
            (true, false) => self.buffer.admit(pg, size, settings),
            (true, true) => self.buffer.admit_over_limit(pg, size),
            (false, _) if self.trimmer.is_some() => {
                return self.enqueue_or_trim(ingress, egress, packet, cx);
            }
            (false, false) => self.buffer.admit_lossy(egress, depth, size, settings),
            (false, true) => false,
        };
        if is_admitted {
            let queued =
                QueuedPacket { packet, ingress, charged_to: priority, size, is_expedited: false };
            self.push(queue, queued, is_full, cx);
            self.wake_for_work(egress, cx.now);
        } else {
            cx.drop_for_room(if is_lossless { ingress } else { egress }, &packet);
        }
        // This runs even if the packet was dropped. `must_pause` is false for an empty PG, which
        // matters because no departure would ever resume it.
        if is_lossless
            && (self.buffer.must_pause(pg, settings)
                || (!is_admitted && self.buffer.must_pause_after_drop(pg)))
        {
            cold_path();
            self.pause(pg, cx);
            if self.buffer.shares_port_headroom(pg) {
                self.pause_all_beyond_allowance(ingress, cx);
            }
            self.serve(ingress, cx);
        }
    }

    #[inline(always)]
    fn push(
        &mut self,
        queue: QueueId,
        queued: QueuedPacket,
        is_over_limit: bool,
        cx: &Context<'_>,
    ) {
        let depth = self.queues.push(queue, queued, is_over_limit);
        self.recent_priority = queue.1;
        self.queue_monitor.observe(queue, depth, cx);
        self.ports[queue.0.index()].backlog.insert(queue.1);
    }

    #[inline(always)]
    fn pop(&mut self, queue: QueueId, cx: &Context<'_>) -> QueuedPacket {
        let queued = self.queues.pop(queue);
        if queued.is_expedited {
            cold_path();
            let on_wire = queued.packet.frame() + cx.fabric.settings.packet.gap;
            self.unexpedite(queue, (queued.ingress, queued.charged_to), queued.size, on_wire);
        }
        queued
    }

    /// Starts the port's next frame if the port is idle, and sets a timer for the one after that.
    #[inline(never)]
    fn serve(&mut self, port: PortId, cx: &mut Context<'_>) {
        self.serve_inline(port, cx);
    }

    /// Does as [`Self::serve`], for the one caller that every queued packet passes.
    #[inline(always)]
    fn serve_inline(&mut self, port: PortId, cx: &mut Context<'_>) {
        let link = &mut self.ports[port.index()];
        if link.is_idle(cx.now)
            && !link.send_control_frame(&mut self.pfc_timers, cx)
            && let Some(priority) = link.choose(cx)
        {
            self.dequeue((port, priority), cx);
        }
        self.wake_for_work(port, cx.now);
    }

    /// Sets a timer for the end of the port's present frame, if another is waiting.
    #[inline(always)]
    fn wake_for_work(&mut self, port: PortId, now: Time) {
        let link = &mut self.ports[port.index()];
        if link.has_work()
            && let Some(at) = link.set_wake()
        {
            self.wakes.add(at, port, now);
        }
    }

    /// Sends the packet at the head of a queue, frees its memory, and moves the packets that are
    /// now within the queue's limit out of their headroom.
    #[inline(always)]
    fn dequeue(&mut self, queue @ (egress, priority): QueueId, cx: &mut Context<'_>) {
        let settings = cx.fabric.switch_settings(cx.node);
        let QueuedPacket { packet, ingress, charged_to, size, .. } = self.pop(queue, cx);
        let depth = self.queues.bytes(queue);
        if depth == Bytes::ZERO {
            self.ports[egress.index()].backlog.remove(priority);
        } else {
            self.queues.prefetch_head(queue);
        }
        self.transmit(egress, packet, depth, cx);
        self.release((ingress, charged_to), egress, size, cx);
        let Some(limit) = settings.queue_limit else { return };
        while let Some((ingress, size)) = self.queues.move_within_limit(queue, limit) {
            self.buffer.move_within_limit((ingress, priority), size, settings);
            self.resume_if_drained((ingress, priority), cx);
        }
    }

    /// Frees the memory of a packet that has left its queue at `egress`, which may resume its PG's peer.
    #[inline(always)]
    fn release(&mut self, pg: PgId, egress: PortId, size: Bytes, cx: &mut Context<'_>) {
        if !cx.is_lossless(pg.1) {
            return self.buffer.release_lossy(egress, size, cx.fabric.switch_settings(cx.node));
        }
        self.buffer.release(pg, size, cx.fabric.switch_settings(cx.node));
        self.resume_if_drained(pg, cx);
    }

    /// Marks `packet` and starts sending it. `depth` is what it leaves behind in its queue.
    #[inline(always)]
    fn transmit(
        &mut self,
        egress: PortId,
        mut packet: Box<Packet>,
        depth: Bytes,
        cx: &mut Context<'_>,
    ) {
        let link = &mut self.ports[egress.index()];
        if depth > cx.fabric.ecn.lowest_kmin
            && self.ecn_and_int[egress.index()].mark(&mut packet, egress, link.sent_bytes(), depth)
        {
            link.count_marked(packet.priority);
        }
        if cx.fabric.needs.telemetry && packet.kind == Kind::Data {
            let sent = link.sent_bytes();
            self.ecn_and_int[egress.index()].stamp(&mut packet, egress, sent, depth, cx);
        }
        self.transmissions += u64::from(!packet.kind.is_control());
        if packet.priority == Priority::ESCAPE && !link.joins_switches() {
            packet.leave_escape_class();
        }
        link.transmit(packet, cx);
    }

    /// Sends XON if a PG that has paused its peer has drained far enough. Otherwise the room that
    /// was just freed may allow a link credit.
    #[inline(always)]
    fn resume_if_drained(&mut self, pg @ (port, priority): PgId, cx: &mut Context<'_>) {
        if !self.ports[port.index()].is_pausing(priority) {
            return;
        }
        if self.buffer.shares_port_headroom(pg) {
            self.resume_all_within_allowance(port, cx);
        } else {
            self.resume_unless_held(pg, false, cx);
        }
    }

    /// Does as [`Self::resume_if_drained`] for a PG that is pausing, but sends no XON if it `is_held`.
    #[inline(always)]
    fn resume_unless_held(
        &mut self,
        pg @ (port, priority): PgId,
        is_held: bool,
        cx: &mut Context<'_>,
    ) {
        let link = &mut self.ports[port.index()];
        if !is_held
            && self.buffer.may_resume(pg, cx.fabric.switch_settings(cx.node))
            && !link.has_credit_outstanding(priority)
        {
            self.buffer.return_borrowed(pg);
            link.set_pausing(priority, false);
            self.serve(port, cx);
        } else if self.has_used_credits {
            self.answer_credit_request(pg, cx);
        }
    }

    /// See [`crate::Node::blockages`].
    pub fn blockages(&self) -> Vec<Blockage> {
        let mut blockages = Vec::new();
        for egress in self.links().flat_map(Port::pauses_under_way) {
            let waiting = self.queues.iter((egress.port, egress.priority)).map(|it| it.ingress);
            for ingress in waiting.collect::<BTreeSet<_>>() {
                if self.ports[ingress.index()].is_pausing(egress.priority) {
                    blockages.push(Blockage { ingress, egress });
                }
            }
        }
        blockages
    }

    pub fn queued_packets(&self) -> impl Iterator<Item = &Packet> {
        self.queues.all().map(|queued| &*queued.packet)
    }
}

impl Device for Switch {
    fn receive(&mut self, port: PortId, frame: Frame, cx: &mut Context<'_>) {
        match frame {
            Frame::Packet(packet) => _ = self.receive_packet(port, packet, cx),
            Frame::Pfc(frame) => {
                self.ports[port.index()].receive_pfc(*frame, &mut self.pfc_timers, cx);
            }
            Frame::Control(control) => self.receive_control(port, *control, cx),
            Frame::OutOfBand(_) => unreachable!("out-of-band events pass only between hosts"),
        }
    }

    #[inline(always)]
    fn receive_packet(
        &mut self,
        ingress: PortId,
        mut packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) -> Timers {
        let link = &mut self.ports[ingress.index()];
        if !link.accept_packet(&packet, cx) {
            return Timers::Unchanged;
        }
        packet.ttl = packet.ttl.saturating_sub(1);

        let candidates = self.router.ports_to(packet.dst, &cx.fabric.topology);
        let state = || EgressState { ports: &self.ports, queues: &self.queues };
        let mut egress = self.load_balancer.pick(&packet, candidates, state, cx);
        let is_refused = !self.ports[egress.index()].accepts(packet.priority);
        if is_refused || packet.priority == Priority::ESCAPE || packet.ttl == 0 {
            cold_path();
            match self.route_slow_path(&packet, cx) {
                Ok(port) => egress = port,
                Err((port, cause)) => {
                    cx.record_drop(port, &packet, cause);
                    return Timers::Unchanged;
                }
            }
        }

        if self.path_log.is_some() {
            self.log_path(&packet, (ingress, egress), cx);
        }

        if self.ports[egress.index()].sends_urgently(&packet)
            || self.ports[ingress.index()].is_pause_ignored_by(&packet)
        {
            cold_path();
            self.forward_urgent(ingress, egress, packet, cx);
            return Timers::MayHaveChanged;
        }

        if cx.fabric.settings.switch.queue_limit.is_some() {
            self.time_burst(ingress, egress, &packet, cx);
        }
        let port = &self.ports[egress.index()];
        if port.is_idle(cx.now) && !port.is_blocked(packet.priority) {
            self.transmit(egress, packet, Bytes::ZERO, cx);
            Timers::Unchanged
        } else {
            self.enqueue(ingress, egress, packet, cx);
            Timers::MayHaveChanged
        }
    }

    #[inline(always)]
    fn prefetch_for_packet(&self, packet: &Packet) {
        if self.has_telemetry {
            packet.prefetch_int_slot();
        }
    }

    #[inline]
    fn next_timer(&self) -> Time {
        let cold = self.changes.next_time().min(self.router.install_at());
        let often = self.wakes.next_time().min(self.pfc_timers.next_time());
        often.min(self.queue_monitor.next_sample()).min(cold)
    }

    #[inline(always)]
    fn on_timer(&mut self, cx: &mut Context<'_>) {
        if self.changes.next_time() <= cx.now {
            cold_path();
            self.apply_changes(cx);
        } else if let Some(timer) = self.pfc_timers.take_due(cx.now) {
            cold_path();
            let link = &mut self.ports[timer.port.index()];
            if let Some(request) = link.on_pfc_timer(timer, &mut self.pfc_timers, cx) {
                self.on_watchdog_request(request, (timer.port, timer.priority), cx);
            }
            if self.path_log.is_some() {
                self.log_paused_queue((timer.port, timer.priority), cx);
            }
            // A dynamic threshold rises as other PGs drain, with no departure from this one. So the
            // XON condition is checked again before an XOFF is refreshed.
            if cx.fabric.settings.pfc.expires {
                self.resume_if_drained((timer.port, timer.priority), cx);
            }
            self.serve(timer.port, cx);
        } else if let Some(port) = self.wakes.take_due(cx.now) {
            self.ports[port.index()].wake();
            self.serve_inline(port, cx);
        } else if self.router.install_at() <= cx.now {
            self.router.install(cx);
        } else {
            self.queue_monitor.sample(&self.queues, cx);
        }
    }

    fn edit_faults(&mut self, edit: impl FnOnce(&mut TimerQueue<FaultEvent>)) {
        edit(&mut self.changes);
    }

    fn progress(&self, _: &Fabric) -> ProgressCounters {
        let is_frozen = self.ports.first().is_some_and(|port| port.is_frozen());
        ProgressCounters {
            nodes_with_pending_faults: u64::from(
                self.changes.next_time() != Time::NEVER || self.router.install_at() != Time::NEVER,
            ),
            buffered: if is_frozen { Bytes::ZERO } else { self.buffer.held() },
            transmissions: self.transmissions,
            ..ProgressCounters::default()
        }
    }

    fn finish(mut self, cx: &mut Context<'_>) {
        self.queue_monitor.sample(&self.queues, cx);
        if let Some(log) = &mut self.path_log {
            log.flush(cx);
        }
        if let Some(trimmer) = &mut self.trimmer {
            trimmer.flush(cx);
        }
        for Blockage { ingress, egress } in self.blockages() {
            cx.record(Event::Blocked { ingress, egress: egress.port, priority: egress.priority });
        }
        for port in self.port_ids() {
            let mut totals = Box::new(self.ports[port.index()].finish(cx));
            totals.marked_packets = totals.by_priority.iter().map(|it| it.marked_packets).sum();
            self.buffer.complete(port, &mut totals);
            totals.trimmed_packets = self.trimmer.as_ref().map_or(0, |it| it.trimmed_packets(port));
            self.queue_monitor.complete(port, &mut totals);
            cx.record(Event::PortTotals { port, totals });
        }
        let (buffer, peak_buffer) = (cx.fabric.switch_settings(cx.node).buffer, self.buffer.peak());
        cx.record(Event::NodeTotals { buffer, peak_buffer, resent_packets: 0 });
    }
}
