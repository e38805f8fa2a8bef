//! A store-and-forward switch with a shared buffer and output queues.
//!
//! When a packet has crossed the pipeline, which its time of arrival includes, the `router` lists
//! the equal-cost ports and the `load_balancer` picks one. If that port is idle, the packet leaves
//! at once (`arrivals`). Otherwise the shared `buffer` charges it to its ingress priority group (PG),
//! which may send XOFF, and it waits in one of the egress `queues` (`admission`). As its first bit
//! leaves, `ecn_and_int` marks it, and its memory is freed, which may send XON (`departures`). A lossy
//! packet that finds no room is dropped, or cut to its headers (`trimming`). An `urgent` packet
//! bypasses the buffer and the queues. Under `fast_cnp`, a packet that joins a deep queue may cause a CNP.
//! Under `cbfc`, credits take the place of XOFF and XON.
//!
//! That is the general path, which takes any packet. A switch orders and routes a whole window's packets at once
//! (`batch`), and most of them then take the `express` path, which does the same where nothing notable happens.
//!
//! Ports usually send their queued packets late, as `departures` explains. So whatever reads a port's
//! queues or counters must first let that port catch up, and whatever reads the buffer's, all ports.
//!
//! The other modules act only after faults (`failures`) or long pauses (`watchdog` and
//! `pause_release`), or they observe (`queue_monitor`, `path_log` and `invariants`).

mod admission;
mod arrivals;
mod batch;
mod buffer;
mod cbfc;
mod departures;
mod ecn_and_int;
mod express;
mod failures;
mod fast_cnp;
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
mod schedule;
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
use crate::device::{Device, ProgressCounters};
use crate::fabric::Fabric;
use crate::fault::{self, FaultEvent};
use crate::ids::{NodeId, PortId, Priority};
use crate::packet::{Frame, Packet};
use crate::port::{PfcTimer, Port};
use crate::record::{Blockage, Event};
use crate::settings::Cells;
use crate::timer_queue::TimerQueue;
use crate::topology::Route;
use crate::units::{Bytes, Duration, Time};
pub(crate) use batch::Batch;
pub use batch::SwitchScratch;
use buffer::SharedBuffer;
use departures::Transmitter;
use ecn_and_int::EcnAndInt;
use fast_cnp::FastCnp;
use load_balancer::LoadBalancer;
use path_log::PathLog;
use queue_monitor::QueueMonitor;
use queues::Queues;
use router::Router;
use schedule::Schedule;
use trimming::Trimmer;

/// The whole state of one switch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Switch {
    ports: Vec<Port>,
    transmitter: Transmitter,
    router: Router,
    load_balancer: LoadBalancer,
    buffer: SharedBuffer,
    queues: Queues,
    cells: Cells,
    queue_monitor: QueueMonitor,
    /// Present only if the run records its paths.
    path_log: Option<Box<PathLog>>,
    xoff_log: xoff_log::XoffLog,
    schedule: Schedule,
    /// How many PGs are pausing their peers, and one more if wakes are always timed, as under CBFC. Unless it is zero,
    /// a departure may have to tell a peer.
    pausing_pgs: u32,
    has_cbfc: bool,
    pfc_timers: TimerQueue<PfcTimer>,
    changes: TimerQueue<FaultEvent>,
    /// When the next of the `changes` or of the switch's own CNPs is due. Most switches have neither.
    rare_timer: Time,
    /// Present if switches send CNPs.
    fast_cnp: Option<Box<FastCnp>>,
    /// A packet that takes its queue beyond this depth needs [`Self::enqueue_near_limits`].
    max_plain_depth: Bytes,
    probe_cache: Box<watchdog::ProbeCache>,
    /// Present if switches trim packets.
    trimmer: Option<Box<Trimmer>>,
    /// Whether link credits have ever been in use here. Until then a departure need not look for them.
    has_used_credits: bool,
    /// Whether packets collect telemetry.
    has_telemetry: bool,
    /// Whether queues have a limit, so that the times of bursts must be kept.
    has_queue_limit: bool,
    /// The priority that the express path took last. The next packets are likely to have the same one.
    recent_priority: Priority,
}

impl Switch {
    pub fn links(&self) -> impl Iterator<Item = &Port> {
        self.ports.iter()
    }

    /// Takes up the rates that the faults of `fabric` give the links of this switch, whose id is `id`.
    pub fn adopt_rates(&mut self, fabric: &Fabric, id: NodeId) {
        self.ports.iter_mut().for_each(|port| port.adopt_rates(fabric, id));
    }

    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let attachments = fabric.topology.ports(id);
        let ports = (0..)
            .map(PortId)
            .zip(attachments)
            .map(|(port, attachment)| Port::new(port, attachment, fabric));
        let key = crate::ecmp::key_of(id, fabric.seed);
        let (mut schedule, has_cbfc) =
            (Schedule::new(attachments.len()), fabric.settings.uses_cbfc());
        let is_always_timed = has_cbfc || fabric.takes_general_paths;
        if is_always_timed {
            schedule.make_timed(&[], Time::ZERO);
        }
        let changes = fault::changes(&fabric.faults, id, &fabric.topology);
        Self {
            ports: ports.collect(),
            transmitter: Transmitter { ecn_and_int: EcnAndInt::new(fabric, id), transmissions: 0 },
            router: Router::new(id, &fabric.topology, fabric.seed),
            load_balancer: LoadBalancer::new(fabric, id, key),
            buffer: SharedBuffer::new(fabric, id),
            queues: Queues::new(attachments.len()),
            cells: fabric.switch_settings(id).cells(),
            queue_monitor: QueueMonitor::new(attachments.len()),
            path_log: PathLog::new(fabric, id),
            xoff_log: xoff_log::XoffLog::default(),
            schedule,
            pausing_pgs: is_always_timed.into(),
            has_cbfc,
            pfc_timers: TimerQueue::default(),
            rare_timer: changes.next_time(),
            changes,
            fast_cnp: FastCnp::new(fabric, id).map(Box::new),
            max_plain_depth: admission::max_plain_depth(fabric, id),
            probe_cache: Box::default(),
            trimmer: Trimmer::new(fabric, id).map(Box::new),
            has_used_credits: false,
            has_telemetry: fabric.needs.telemetry,
            has_queue_limit: fabric.settings.switch.queue_limit.is_some(),
            recent_priority: Priority::ROCE,
        }
    }

    fn next_rare_timer(&self) -> Time {
        self.changes.next_time().min(self.fast_cnp.as_ref().map_or(Time::NEVER, |it| it.next_due()))
    }

    /// Must follow every change to what [`Self::next_rare_timer`] reads.
    fn update_rare_timer(&mut self) {
        self.rare_timer = self.next_rare_timer();
    }

    /// Applies the faults that are due, or else sends a CNP.
    #[cold]
    fn on_rare_timer(&mut self, cx: &mut Context<'_>) {
        if self.changes.next_time() <= cx.now {
            self.catch_up_all(cx.now, cx);
            self.apply_changes(cx);
        } else {
            self.send_cnp(cx);
        }
        self.update_rare_timer();
    }

    fn port_ids(&self) -> impl Iterator<Item = PortId> + use<> {
        (0..self.ports.len() as u16).map(PortId)
    }

    /// Handles the timers before `until`, and returns the time of the next.
    #[inline(always)]
    pub fn run_timers(&mut self, until: Time, cx: &mut Context<'_>) -> Time {
        loop {
            let timer = self.next_timer();
            if timer >= until {
                return timer;
            }
            cx.move_to(timer);
            self.on_timer(cx);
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
            Frame::Packet(packet) => self.forward(port, packet.into(), Route::UNKNOWN, cx),
            Frame::Pfc(frame) => {
                self.ports[port.index()].receive_pfc(frame, &mut self.pfc_timers, cx);
            }
            Frame::Control(control) => self.receive_control(port, *control, cx),
            Frame::OutOfBand(_) => unreachable!("out-of-band events pass only between hosts"),
        }
    }

    #[inline]
    fn next_timer(&self) -> Time {
        let cold = self.rare_timer.min(self.router.install_at());
        let often = self.schedule.next_timer().min(self.pfc_timers.next_time());
        often.min(self.queue_monitor.next_sample()).min(cold)
    }

    #[inline(never)]
    fn on_timer(&mut self, cx: &mut Context<'_>) {
        if self.rare_timer <= cx.now {
            self.on_rare_timer(cx);
        } else if let Some(timer) = self.pfc_timers.take_due(cx.now) {
            cold_path();
            self.catch_up_port(timer.port, cx);
            let link = &mut self.ports[timer.port.index()];
            if let Some(request) = link.on_pfc_timer(timer, &mut self.pfc_timers, cx) {
                self.catch_up_all(cx.now, cx);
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
        } else if let Some(port) = self.schedule.take_due(cx.now) {
            self.ports[port.index()].wake();
            self.serve(port, cx);
        } else if self.router.install_at() <= cx.now {
            self.router.install(cx);
            self.load_balancer.forget_groups();
        } else {
            // A sample follows the departures of its instant.
            self.catch_up_all(cx.now + Duration::from_picos(1), cx);
            self.queue_monitor.sample(&mut self.queues, cx);
        }
    }

    fn edit_faults(&mut self, edit: impl FnOnce(&mut TimerQueue<FaultEvent>)) {
        edit(&mut self.changes);
        self.update_rare_timer();
    }

    fn progress(&self, _: &Fabric) -> ProgressCounters {
        let is_frozen = self.ports.first().is_some_and(|port| port.is_frozen());
        ProgressCounters {
            nodes_with_pending_faults: u64::from(
                self.changes.next_time() != Time::NEVER || self.router.install_at() != Time::NEVER,
            ),
            buffered: if is_frozen { Bytes::ZERO } else { self.buffer.held() },
            transmissions: self.transmitter.transmissions,
            ..ProgressCounters::default()
        }
    }

    fn finish(mut self, cx: &mut Context<'_>) {
        self.queue_monitor.sample(&mut self.queues, cx);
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
            self.queue_monitor.complete(port, &self.queues, &mut totals);
            cx.record(Event::PortTotals { port, totals });
        }
        let (buffer, peak_buffer) = (cx.fabric.switch_settings(cx.node).buffer, self.buffer.peak());
        cx.record(Event::NodeTotals { buffer, peak_buffer, resent_packets: 0 });
    }
}
