//! A store-and-forward switch with a shared buffer.
//!
//! A packet is routed and admitted when its last bit arrives. It leaves all accounts when its
//! first bit departs.

mod buffer;
mod ecn_and_int;
mod failures;
mod invariants;
mod load_balancer;
mod load_meter;
mod pause_release;
mod port_priority_table;
mod queue_monitor;
mod queues;
mod router;
mod tracked_table;
mod watchdog;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::device::{Device, ProgressCounters, Timers};
use crate::fabric::Fabric;
use crate::fault::{self, Change};
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::{Frame, Kind, Packet};
use crate::port::{PfcTimer, Port};
use crate::random::Random;
use crate::record::Event;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Time};
use buffer::SharedBuffer;
use ecn_and_int::EcnAndInt;
use load_balancer::LoadBalancer;
use port_priority_table::{PgId, QueueId};
use queue_monitor::QueueMonitor;
use queues::{QueuedPacket, Queues};
use router::Router;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Switch {
    ports: Vec<SwitchPort>,
    router: Router,
    load_balancer: LoadBalancer,
    buffer: SharedBuffer,
    queues: Queues,
    queue_monitor: QueueMonitor,
    random: Random,
    wakes: TimerQueue<PortId>,
    pfc_timers: TimerQueue<PfcTimer>,
    changes: TimerQueue<Change>,
    probe_cache: watchdog::ProbeCache,
    /// Whether link credits have ever been in use here. Until then a departure need not look for them.
    has_used_credits: bool,
    transmissions: u64,
    /// Of the last packet that had to wait, which the next is likely to share.
    recent_priority: Priority,
}

/// Two cache lines.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
struct SwitchPort {
    link: Port,
    ecn_and_int: EcnAndInt,
    /// When the first bit came in of the packet that last found this port with nothing to do.
    busy_since: Time,
}

impl Switch {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let attachments = fabric.topology.ports(id);
        let ports = (0..).map(PortId).zip(attachments).map(|(port, attachment)| SwitchPort {
            link: Port::new(port, attachment, fabric),
            ecn_and_int: EcnAndInt::new(attachment.cable.rate, fabric),
            busy_since: Time::ZERO,
        });
        let (key, random) = crate::ecmp::key_of(id, fabric.seed);
        Self {
            ports: ports.collect(),
            router: Router::new(id, &fabric.topology, fabric.seed),
            load_balancer: LoadBalancer::new(fabric, id, key),
            buffer: SharedBuffer::new(fabric, id),
            queues: Queues::new(attachments.len()),
            queue_monitor: QueueMonitor::new(attachments.len()),
            random,
            wakes: TimerQueue::default(),
            pfc_timers: TimerQueue::default(),
            changes: fault::changes(&fabric.faults, id, &fabric.topology),
            probe_cache: watchdog::ProbeCache::default(),
            has_used_credits: false,
            transmissions: 0,
            recent_priority: Priority::ROCE,
        }
    }

    fn port_ids(&self) -> impl Iterator<Item = PortId> + use<> {
        (0..self.ports.len() as u16).map(PortId)
    }

    /// Starts loading all its ports into the cache, if `arrivals` are likely to touch most of them.
    pub fn prefetch_for(&self, arrivals: usize) {
        if arrivals * 3 < self.ports.len() {
            return;
        }
        self.queues.prefetch(self.recent_priority);
        crate::prefetch(&self.ports[..]);
        self.wakes.iter().for_each(|&port| self.queues.prefetch_head((port, self.recent_priority)));
        if arrivals > self.ports.len() {
            self.buffer.prefetch(self.recent_priority);
            self.queue_monitor.prefetch(self.recent_priority);
        }
    }

    #[inline(always)]
    fn enqueue(
        &mut self,
        ingress: PortId,
        egress: PortId,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) {
        let settings = &cx.fabric.settings.switch;
        let priority = packet.priority;
        let (pg, queue) = ((ingress, priority), (egress, priority));
        let (size, depth) = (settings.in_cells(packet.frame()), self.queues.bytes(queue));
        let is_full = settings.queue_limit.is_some_and(|limit| depth + size > limit)
            && priority != Priority::ESCAPE;
        if is_full {
            self.queue_monitor.observe_full(egress, self.ports[egress.index()].busy_since, cx.now);
        }

        let is_lossless = cx.is_lossless(priority);
        let is_admitted = match (is_lossless, is_full) {
            (true, false) => self.buffer.admit(pg, size, settings),
            (true, true) => self.buffer.admit_over_limit(pg, size),
            (false, false) => self.buffer.admit_lossy(depth, size, settings),
            (false, true) => false,
        };
        if is_admitted {
            let queued =
                QueuedPacket { packet, ingress, charged_to: priority, size, is_expedited: false };
            self.push(queue, queued, is_full, cx);
            self.wake_for_work(egress);
        } else {
            cx.drop_for_room(if is_lossless { ingress } else { egress }, &packet);
        }
        // After a drop the port may hold nothing, and then no departure would ever resume it.
        if is_lossless && self.buffer.must_pause(pg, settings) {
            self.ports[ingress.index()].link.set_pausing(priority, true);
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
        self.queues.push(queue, queued, is_over_limit);
        self.recent_priority = queue.1;
        self.queue_monitor.observe(queue, self.queues.bytes(queue), cx);
        self.ports[queue.0.index()].link.backlog.insert(queue.1);
    }

    #[inline(always)]
    fn pop(&mut self, queue: QueueId, cx: &Context<'_>) -> QueuedPacket {
        let queued = self.queues.pop(queue);
        if queued.is_expedited {
            let on_wire = queued.packet.frame() + cx.fabric.settings.packet.gap;
            self.unexpedite(queue, (queued.ingress, queued.charged_to), queued.size, on_wire);
        }
        queued
    }

    /// Starts the port's next frame if it is idle, and arranges to come back if there is more.
    fn serve(&mut self, port: PortId, cx: &mut Context<'_>) {
        let link = &mut self.ports[port.index()].link;
        if link.is_idle(cx.now)
            && !link.send_control_frame(&mut self.pfc_timers, cx)
            && let Some(priority) = link.choose(cx)
        {
            self.dequeue((port, priority), cx);
        }
        self.wake_for_work(port);
    }

    #[inline(always)]
    fn wake_for_work(&mut self, port: PortId) {
        let link = &mut self.ports[port.index()].link;
        if link.has_work()
            && let Some(at) = link.set_wake()
        {
            self.wakes.add(at, port);
        }
    }

    #[inline(always)]
    fn dequeue(&mut self, queue @ (egress, priority): QueueId, cx: &mut Context<'_>) {
        let settings = &cx.fabric.settings.switch;
        let QueuedPacket { packet, ingress, charged_to, size, .. } = self.pop(queue, cx);
        let depth = self.queues.bytes(queue);
        if depth == Bytes::ZERO {
            self.ports[egress.index()].link.backlog.remove(priority);
        } else {
            self.queues.prefetch_head(queue);
        }
        self.transmit(egress, packet, depth, cx);
        self.release((ingress, charged_to), size, cx);
        let Some(limit) = settings.queue_limit else { return };
        while let Some((ingress, size)) = self.queues.move_within_limit(queue, limit) {
            self.buffer.move_within_limit((ingress, priority), size, settings);
            self.resume_if_drained((ingress, priority), cx);
        }
    }

    /// Frees the room of a packet that has left its queue.
    #[inline(always)]
    fn release(&mut self, pg: PgId, size: Bytes, cx: &mut Context<'_>) {
        if !cx.is_lossless(pg.1) {
            return self.buffer.release_lossy(size);
        }
        self.buffer.release(pg, size, &cx.fabric.settings.switch);
        self.resume_if_drained(pg, cx);
    }

    /// Sends `packet`, which leaves `depth` behind it in its queue.
    #[inline(always)]
    fn transmit(
        &mut self,
        egress: PortId,
        mut packet: Box<Packet>,
        depth: Bytes,
        cx: &mut Context<'_>,
    ) {
        let SwitchPort { link, ecn_and_int, .. } = &mut self.ports[egress.index()];
        ecn_and_int.mark(&mut packet, depth, &mut self.random, cx);
        if cx.fabric.needs.telemetry && packet.kind == Kind::Data {
            let counters = (link.traffic().sent_bytes, depth);
            ecn_and_int.stamp(&mut packet, egress, counters, &mut self.random, cx);
        }
        self.transmissions += u64::from(!packet.kind.is_control());
        if packet.priority == Priority::ESCAPE && !link.joins_switches() {
            packet.leave_escape_class();
        }
        link.transmit(packet, cx);
    }

    #[inline(always)]
    fn resume_if_drained(&mut self, pg @ (port, priority): PgId, cx: &mut Context<'_>) {
        let link = &mut self.ports[port.index()].link;
        if !link.is_pausing(priority) {
            return;
        }
        if self.buffer.may_resume(pg, &cx.fabric.settings.switch)
            && !link.has_credit_outstanding(priority)
        {
            self.buffer.return_borrowed(pg);
            link.set_pausing(priority, false);
            self.serve(port, cx);
        } else if self.has_used_credits {
            self.answer_credit_request(pg, cx);
        }
    }

    /// Writes down which paused ingress ports wait for which paused egress ports.
    fn record_blockages(&self, egress: PortId, cx: &mut Context<'_>) {
        let link = &self.ports[egress.index()].link;
        for priority in
            link.backlog.iter().filter(|&priority| link.paused_since(priority).is_some())
        {
            let waiting = self.queues.iter((egress, priority)).map(|queued| queued.ingress);
            for ingress in waiting.collect::<BTreeSet<_>>() {
                if self.ports[ingress.index()].link.is_pausing(priority) {
                    cx.record(Event::Blocked { ingress, egress, priority });
                }
            }
        }
    }
}

impl Device for Switch {
    fn receive(&mut self, port: PortId, frame: Frame, cx: &mut Context<'_>) {
        match frame {
            Frame::Packet(packet) => _ = self.receive_packet(port, packet, cx),
            Frame::Pfc(frame) => {
                self.ports[port.index()].link.receive_pfc(*frame, &mut self.pfc_timers, cx);
            }
            Frame::Control(control) => self.receive_control(port, *control, cx),
            Frame::OutOfBand(_) => unreachable!("notices pass between hosts"),
        }
    }

    #[inline(always)]
    fn receive_packet(
        &mut self,
        ingress: PortId,
        mut packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) -> Timers {
        let link = &mut self.ports[ingress.index()].link;
        if !link.accept_packet(&packet, cx) {
            return Timers::Unchanged;
        }
        // Only the time that a queue takes to reach its limit is counted from this.
        let is_timed = cx.fabric.settings.switch.queue_limit.is_some();
        let first_bit = if is_timed { cx.now - link.time_for(packet.frame(), cx) } else { cx.now };
        packet.ttl = packet.ttl.saturating_sub(1);

        let candidates = self.router.ports_to(packet.dst, &cx.fabric.topology);
        let mut egress = self.load_balancer.pick(&packet, candidates, cx);
        let is_refused = !self.ports[egress.index()].link.accepts(packet.priority);
        if is_refused || packet.priority == Priority::ESCAPE || packet.ttl == 0 {
            match self.route_slow_path(&packet, cx) {
                Ok(port) => egress = port,
                Err((port, cause)) => {
                    cx.record_drop(port, &packet, cause);
                    return Timers::Unchanged;
                }
            }
        }

        let port = &mut self.ports[egress.index()];
        let begins_burst = (port.link.free_at() < cx.now) & port.link.backlog.is_empty();
        port.busy_since = std::hint::select_unpredictable(begins_burst, first_bit, port.busy_since);
        if port.link.is_idle(cx.now) && !port.link.is_blocked(packet.priority) {
            self.transmit(egress, packet, Bytes::ZERO, cx);
            Timers::Unchanged
        } else {
            self.enqueue(ingress, egress, packet, cx);
            Timers::MayHaveChanged
        }
    }

    fn next_timer(&self) -> Time {
        let cold = self.changes.next_time().min(self.router.install_at());
        let often = self.wakes.next_time().min(self.pfc_timers.next_time());
        often.min(self.queue_monitor.next_sample()).min(cold)
    }

    #[inline(always)]
    fn on_timer(&mut self, cx: &mut Context<'_>) {
        if self.changes.next_time() <= cx.now {
            self.apply_changes(cx);
        } else if let Some(timer) = self.pfc_timers.take_due(cx.now) {
            let link = &mut self.ports[timer.port.index()].link;
            if let Some(request) = link.on_pfc_timer(timer, &mut self.pfc_timers, cx) {
                self.on_watchdog_request(request, (timer.port, timer.priority), cx);
            }
            // A dynamic threshold rises as other queues drain, so think again before repeating.
            if cx.fabric.settings.pfc.expires {
                self.resume_if_drained((timer.port, timer.priority), cx);
            }
            self.serve(timer.port, cx);
        } else if let Some(port) = self.wakes.take_due(cx.now) {
            self.ports[port.index()].link.wake();
            self.serve(port, cx);
        } else if self.router.install_at() <= cx.now {
            self.router.install(cx);
        } else {
            self.queue_monitor.sample(&self.queues, cx);
        }
    }

    fn schedule(&mut self, at: Time, change: Change) {
        self.changes.add(at, change);
    }

    fn progress(&self, _: &Fabric) -> ProgressCounters {
        let is_frozen = self.ports.first().is_some_and(|port| port.link.is_frozen());
        ProgressCounters {
            expectant_nodes: u64::from(
                self.changes.next_time() != Time::NEVER || self.router.install_at() != Time::NEVER,
            ),
            buffered: if is_frozen { Bytes::ZERO } else { self.buffer.held() },
            transmissions: self.transmissions,
            ..ProgressCounters::default()
        }
    }

    fn finish(mut self, cx: &mut Context<'_>) {
        self.queue_monitor.sample(&self.queues, cx);
        for port in self.port_ids() {
            self.record_blockages(port, cx);
            let SwitchPort { link, ecn_and_int, .. } = &mut self.ports[port.index()];
            let mut totals = Box::new(link.finish(cx));
            totals.marked_packets = ecn_and_int.marked_packets();
            self.queue_monitor.complete(port, &mut totals);
            cx.record(Event::PortTotals { port, totals });
        }
        let (buffer, peak_buffer) = (cx.fabric.settings.switch.buffer, self.buffer.peak());
        cx.record(Event::NodeTotals { buffer, peak_buffer, resent_packets: 0 });
    }
}
