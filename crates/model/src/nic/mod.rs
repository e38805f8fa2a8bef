//! A host: its workload, and the RoCEv2 NIC that carries the workload's messages.
//!
//! To send a message, the `sender` posts it to the `send_queue` of a queue pair (`qp`). Whenever
//! the QP's `rate_limiter` allows, the QP waits for its turn at a `tx_port`, and then sends one
//! packet. At the other host the packet follows the `rx_path` to the `receiver`, which answers with
//! an ACK, a NAK or a CNP. When the last ACK is back, the message goes to the `completion_queue`,
//! and the messages that waited for it can start (`dependencies`).
//!
//! The other modules are used only when a run needs them:
//!
//! - messages to other GPUs of the same scale-up domain, which bypass all of this: `scale_up`;
//! - selective repeat: `scoreboard`, `loss_detector` and `reorder_buffer`;
//! - ACK coalescing: `qp/ack_request`;
//! - an entropy value for each packet: `path_selector`;
//! - NACKs for trimmed packets: `qp/trim`;
//! - probing instead of resending after an RTO: `qp/probe`;
//! - receiver-driven congestion control: `credit_requester`, `credit_account` and `grant_scheduler`;
//! - a slow or frozen receiver that pauses its link: `rx_buffer` and `xon`;
//! - failed links, freezes and crashes: `faults`;
//! - messages with real contents: `application`, `qp/payload` and `reassembler`;
//! - the throughput of each sender in an incast: `throughput_meter`;
//! - the trace of a QP's rate and state: `qp_tracer`.

mod application;
mod cnp_timer;
mod completion_queue;
mod credit_account;
mod credit_requester;
mod dependencies;
mod faults;
mod grant_scheduler;
mod invariants;
mod loss_detector;
mod mixed_selector;
mod path_selector;
mod rx_path;

mod qp;
mod qp_tracer;
mod rate_limiter;
mod reassembler;
mod receiver;
mod recent_map;
mod reorder_buffer;
mod resumption;
mod rx_buffer;
mod scale_up;
mod scoreboard;
mod send_queue;
mod sender;
mod throughput_meter;
mod tx_port;
mod xon;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::context::Context;
use crate::control::Control;
use crate::device::{Device, ProgressCounters, Timers};
use crate::fabric::Fabric;
use crate::fault::{self, FaultEvent};
use crate::ids::{NodeId, PortId};
use crate::packet::{Frame, OutOfBandEvent, Packet};
use crate::port::{PfcTimer, Port};
use crate::record::{Ending, Event};
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Duration, Time};
use crate::workload::{Dependency, Workload};
use grant_scheduler::GrantScheduler;
use reassembler::Reassembler;
use receiver::Receiver;
use rx_buffer::RxBuffer;
use scale_up::ScaleUpLink;
use sender::Sender;
use throughput_meter::ThroughputMeter;
use tx_port::{NextToSend, TxPort};

/// The state of one host.
///
/// The fields that every packet touches come first, and `repr(C)` keeps that order, so that they
/// fill as few cache lines as possible.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Nic {
    tx_ports: SmallVec<[TxPort; 1]>,
    /// The earliest time at which `changes`, `pfc_timers`, `out_of_band_events`, `workload`,
    /// `rx_buffer`, `grant_scheduler`, `delayed_replies` or `scale_up` needs attention. Few packets
    /// affect those, so caching the minimum saves reading them all after each packet.
    next_slow_path_timer: Time,
    /// Present if the NIC is a slow receiver, or has ever been frozen.
    rx_buffer: Option<Box<RxBuffer>>,
    /// Present if the scheme uses credit.
    grant_scheduler: Option<Box<GrantScheduler>>,
    /// Present once a fragment of a work request has arrived.
    reassembler: Option<Box<Reassembler>>,
    receiver: Receiver,
    sender: Sender,
    /// The faults and repairs that are still to happen to this host or its links.
    changes: TimerQueue<FaultEvent>,
    pfc_timers: TimerQueue<PfcTimer>,
    /// Out-of-band events with equal timestamps arrive in an order that depends on how the nodes
    /// are partitioned. They wait here and are handled sorted by content, which keeps runs
    /// deterministic.
    out_of_band_events: TimerQueue<Box<OutOfBandEvent>>,
    workload: Workload,
    /// Present only at [`Fabric::metered_host`].
    meter: Option<Box<ThroughputMeter>>,
    /// Replies that may not be sent yet, because of the NIC's reaction time or the minimum interval
    /// between CNPs. They are sorted by the time at which they become due.
    delayed_replies: VecDeque<(Time, PortId, Box<Packet>)>,
    out_of_band_events_handled: u64,
    /// Present if the host is in a scale-up domain.
    scale_up: Option<Box<ScaleUpLink>>,
}

impl Nic {
    pub fn new(fabric: &Fabric, id: NodeId, workload: Workload) -> Self {
        let ports = (0..).map(PortId).zip(fabric.topology.ports(id));
        let is_slow = fabric.settings.nic.receive_rate(id).is_some();
        let changes = fault::changes(&fabric.faults, id, &fabric.topology);
        let mut nic = Self {
            next_slow_path_timer: Time::NEVER,
            sender: Sender::new(fabric, id),
            receiver: Receiver::new(),
            tx_ports: ports
                .map(|(port, link)| TxPort::new(Port::new(port, link, fabric)))
                .collect(),
            changes,
            pfc_timers: TimerQueue::default(),
            out_of_band_events: TimerQueue::default(),
            workload,
            rx_buffer: is_slow.then(|| Box::new(RxBuffer::new(fabric, id))),
            grant_scheduler: GrantScheduler::new(fabric, id).map(Box::new),
            reassembler: None,
            meter: (fabric.metered_host == Some(id)).then(Box::default),
            delayed_replies: VecDeque::new(),
            out_of_band_events_handled: 0,
            scale_up: ScaleUpLink::of(id, fabric).map(Box::new),
        };
        nic.update_slow_path_timer();
        nic
    }

    pub fn links(&self) -> impl Iterator<Item = &Port> {
        self.tx_ports.iter().map(|tx_port| &tx_port.link)
    }

    /// See [`crate::Node::read_meter`].
    pub fn read_meter(&mut self, epoch: Duration, cx: &mut Context<'_>) {
        if let Some(meter) = &mut self.meter {
            meter.read_if_due(&self.receiver, epoch, cx);
        }
    }

    /// See [`crate::Node::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self, step: usize) {
        if step == 0 {
            crate::prefetch(&self.tx_ports);
            crate::prefetch(&self.reassembler);
        } else if let Some(tx_port) = self.tx_ports.first() {
            tx_port.prefetch(step, self.sender.recent_priority);
        }
        self.receiver.prefetch(step);
        self.sender.prefetch(step);
    }

    /// Does everything that is due among the things that `next_slow_path_timer` covers. The order
    /// decides ties, so changing it changes results.
    #[inline(never)]
    fn run_slow_path_timers(&mut self, cx: &mut Context<'_>) {
        while let Some(change) = self.changes.take_due(cx.now) {
            self.undergo(change, cx);
        }
        if let Some(link) = &mut self.scale_up {
            link.apply_changes(cx);
        }
        while let Some(timer) = self.pfc_timers.take_due(cx.now) {
            self.on_pfc_timer(timer, cx);
        }
        while let Some(rx_buffer) = &mut self.rx_buffer
            && rx_buffer.is_done_with_first(&self.receiver, cx)
            && let Some((port, packet)) = rx_buffer.take(cx)
        {
            self.resume_or_give_link_credit(port, packet.priority, cx);
            self.handle_packet(port, packet, cx);
        }
        while let Some(grant) = self.grant_scheduler.as_mut().and_then(|it| it.take_due(cx.now)) {
            self.queue_reply(cx.now, grant.port, Box::new(grant.into_packet(cx)), cx);
        }
        while let Some((_, port, reply)) =
            self.delayed_replies.pop_front_if(|(at, ..)| *at <= cx.now)
        {
            self.tx_ports[port.index()].add_reply(reply, cx);
        }
        while let Some(event) = self.out_of_band_events.take_due(cx.now) {
            self.handle_out_of_band_event(*event, cx);
        }
        self.run_scale_up_timers(cx);
        let mut due = Vec::new();
        self.workload.take_due(cx.now, &cx.fabric.loads, &mut due);
        for (host, step, status) in self.workload.take_completed_steps() {
            cx.send_out_of_band(
                host,
                OutOfBandEvent::DependencyResolved(Dependency::Done(step), status),
            );
        }
        self.post_due_messages(due, cx);
        self.update_slow_path_timer();
    }

    /// Recomputes `next_slow_path_timer`, after any change to one of the things that it covers.
    fn update_slow_path_timer(&mut self) {
        self.next_slow_path_timer = (self.pfc_timers.next_time())
            .min(self.changes.next_time())
            .min(self.out_of_band_events.next_time())
            .min(self.workload.next_start())
            .min(self.rx_buffer.as_ref().map_or(Time::NEVER, |it| it.next_done()))
            .min(self.grant_scheduler.as_ref().map_or(Time::NEVER, |it| it.next_due()))
            .min(self.scale_up.as_ref().map_or(Time::NEVER, |it| it.next_timer()))
            .min(self.delayed_replies.front().map_or(Time::NEVER, |&(at, ..)| at));
    }

    /// Starts a frame on each idle port that has one ready, and sets a timer on each busy port that
    /// has more to send.
    #[inline(always)]
    fn schedule_tx(&mut self, cx: &mut Context<'_>) {
        if self.tx_ports.iter().any(TxPort::needs_scheduling) {
            self.transmit_on_idle_ports(cx);
        }
    }

    fn transmit_on_idle_ports(&mut self, cx: &mut Context<'_>) {
        let tx_ports = &mut self.tx_ports[..];
        let mut has_sent_pfc = false;
        for port in 0..tx_ports.len() {
            while let tx_port = &mut tx_ports[port]
                && tx_port.link.is_idle(cx.now)
                && tx_port.has_work()
            {
                if tx_port.link.send_control_frame(&mut self.pfc_timers, cx) {
                    has_sent_pfc = true;
                    break;
                }
                match tx_port.dequeue(cx) {
                    Some(NextToSend::Reply(reply)) => tx_port.send_reply(reply, cx),
                    Some(NextToSend::QueuePair(id)) => self.sender.send_from(id, tx_ports, cx),
                    None => break,
                }
            }
            if tx_ports[port].has_work() {
                tx_ports[port].link.set_wake();
            }
        }
        if has_sent_pfc {
            self.update_slow_path_timer();
        }
    }
}

impl Device for Nic {
    fn receive(&mut self, port: PortId, frame: Frame, cx: &mut Context<'_>) {
        match frame {
            Frame::Packet(packet) => _ = self.receive_packet(port, packet, cx),
            Frame::Pfc(frame) => {
                self.tx_ports[port.index()].link.receive_pfc(*frame, &mut self.pfc_timers, cx);
            }
            Frame::Control(control) => {
                let link = &mut self.tx_ports[port.index()].link;
                if link.is_arrival_intact(cx.now) {
                    let was_usable = link.is_usable();
                    link.receive_control(&control, &mut self.pfc_timers, cx);
                    if !was_usable {
                        self.leave_dead_ports(cx);
                    }
                    if matches!(*control, Control::CreditReturn { .. } | Control::Hello { .. }) {
                        self.on_link_credits_settled(port, cx);
                    }
                    self.schedule_tx(cx);
                }
            }
            Frame::OutOfBand(event) => self.out_of_band_events.add(cx.now, event),
        }
        self.update_slow_path_timer();
    }

    #[inline(always)]
    fn receive_packet(
        &mut self,
        port: PortId,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) -> Timers {
        let link = &mut self.tx_ports[port.index()].link;
        if link.accept_packet(&packet, cx) {
            match &mut self.rx_buffer {
                Some(rx_buffer) if rx_buffer.delays(&packet, &self.receiver, cx) => {
                    rx_buffer.add(port, link, packet, cx);
                    self.update_slow_path_timer();
                }
                _ => self.handle_packet(port, packet, cx),
            }
        }
        self.poll_completion_queue(cx);
        self.schedule_tx(cx);
        Timers::MayHaveChanged
    }

    #[inline(always)]
    fn next_timer(&self) -> Time {
        let others = self.next_slow_path_timer.min(self.sender.next_timer());
        match &self.tx_ports[..] {
            [only] => others.min(only.link.wake_time()),
            all => all.iter().map(|tx_port| tx_port.link.wake_time()).fold(others, Time::min),
        }
    }

    #[inline(always)]
    fn on_timer(&mut self, cx: &mut Context<'_>) {
        if self.next_slow_path_timer <= cx.now {
            self.run_slow_path_timers(cx);
        }
        self.sender.on_timer(&mut self.tx_ports, cx);
        self.poll_completion_queue(cx);
        for tx_port in self.tx_ports.iter_mut().filter(|tx_port| tx_port.link.wake_time() <= cx.now)
        {
            tx_port.link.wake();
        }
        self.schedule_tx(cx);
    }

    fn edit_faults(&mut self, edit: impl FnOnce(&mut TimerQueue<FaultEvent>)) {
        edit(&mut self.changes);
        self.update_slow_path_timer();
    }

    fn progress(&self, fabric: &Fabric) -> ProgressCounters {
        let is_draining = self.rx_buffer.as_ref().is_some_and(|it| it.next_done() != Time::NEVER);
        let scale_up = self.scale_up.as_deref();
        let is_sending = self.sender.is_busy() || scale_up.is_some_and(ScaleUpLink::is_busy);
        let has_more = !self.workload.is_done(&fabric.loads);
        let is_waiting = has_more && !is_sending && self.workload.next_start() == Time::NEVER;
        ProgressCounters {
            busy_hosts: u64::from(is_sending || has_more),
            waiting_hosts: u64::from(is_waiting),
            out_of_band_events: self.out_of_band_events_handled,
            draining_hosts: u64::from(
                is_draining || scale_up.is_some_and(ScaleUpLink::is_transferring),
            ),
            nodes_with_pending_faults: u64::from(self.changes.next_time() != Time::NEVER),
            buffered: Bytes::ZERO,
            transmissions: self.tx_ports.iter().map(TxPort::transmissions).sum(),
            work: self.sender.counters.new_payload + scale_up.map_or(Bytes::ZERO, |it| it.work),
        }
    }

    fn finish(mut self, cx: &mut Context<'_>) {
        if let Some(meter) = &mut self.meter {
            meter.finish(&self.receiver, cx);
        }
        let resent_packets = self.sender.counters.resent_packets;
        self.sender.finish(&self.tx_ports, cx);
        if let Some(link) = self.scale_up {
            link.finish(cx);
        }
        for operation in self.workload.unfinished_operations(&cx.fabric.loads) {
            cx.record(Event::OperationEnded(Box::new(operation)));
        }
        let unsent = self.workload.into_remaining(&cx.fabric.loads);
        for (message, waiting) in unsent.listed {
            cx.record(Event::Ended { message, posting: None, ending: Ending::Unfinished(waiting) });
        }
        for (tag, messages) in unsent.unlisted {
            cx.record(Event::Unlisted { tag, messages });
        }
        for (port, tx_port) in (0..).map(PortId).zip(&mut self.tx_ports) {
            let totals = Box::new(tx_port.link.finish(cx));
            cx.record(Event::PortTotals { port, totals });
        }
        let (buffer, peak_buffer) = match self.rx_buffer {
            Some(rx_buffer) => (cx.fabric.settings.nic.receive_buffer, rx_buffer.peak()),
            None => (Bytes::ZERO, Bytes::ZERO),
        };
        cx.record(Event::NodeTotals { buffer, peak_buffer, resent_packets });
    }
}
