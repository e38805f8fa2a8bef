//! A RoCEv2 NIC, which carries the messages that its host posts.
//!
//! To send a message, the `sender` posts it to the `send_queue` of a queue pair (`qp`). Whenever
//! the QP's `rate_limiter` allows, the QP waits for its turn at a `tx_port`, and then sends one
//! packet. At the other host the packet follows the `rx_path` to the `receiver`, which answers with
//! an ACK, a NAK or a CNP. When the last ACK is back, the message goes to the `completion_queue`,
//! which the host polls.
//!
//! The other modules are used only when a run needs them:
//!
//! - selective repeat: `scoreboard`, `loss_detector` and `reorder_buffer`;
//! - ACK coalescing: `qp/ack_request`, and the short paths that it allows in `bursts`;
//! - a port and an entropy value for each packet: `sprayer`, `path_selector` and `silences`;
//! - NACKs for trimmed packets: `qp/trim`;
//! - probing instead of resending after an RTO: `qp/probe`;
//! - receiver-driven congestion control: `credit_requester`, `credit_account` and `grant_scheduler`;
//! - a slow or frozen receiver that pauses its link: `rx_buffer` and `xon`;
//! - failed links, freezes and crashes: `faults`;
//! - messages with real contents: `application`, `qp/payload` and `reassembler`;
//! - the throughput of each sender in an incast: `throughput_meter`;
//! - the trace of a QP's rate and state: `qp_tracer`.

mod application;
mod bursts;
mod cnp_timer;
mod completion_queue;
mod credit_account;
mod credit_requester;
mod faults;
mod grant_scheduler;
mod hand_over;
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
mod remote_qp_map;
mod reorder_buffer;
mod rx_buffer;
mod scoreboard;
mod send_queue;
mod sender;
mod silences;
mod sprayer;
mod throughput_meter;
mod tx_port;
mod xon;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::control::Control;
use crate::device::{ProgressCounters, Timers};
use crate::fabric::Fabric;
use crate::fault::{self, FaultEvent};
use crate::ids::{NodeId, PortId};
use crate::packet::{Kind, MessageTrailer, Packet, PfcFrame};
use crate::port::{PfcTimer, Port};
use crate::prefetch::{CACHE_LINE, prefetch_lines};
use crate::record::Event;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Duration, Time};
use crate::workload::ReadyMessage;
pub(crate) use completion_queue::Cqe;
use grant_scheduler::GrantScheduler;
use qp::QueuePair;
use reassembler::Reassembler;
use receiver::Receiver;
use remote_qp_map::RemoteQp;
use rx_buffer::RxBuffer;
use sender::Sender;
use throughput_meter::ThroughputMeter;
use tx_port::{NextToSend, TxPort};

/// How many cache lines at the start of a [`Nic`] hold what every packet touches.
const HOT_LINES: usize = 3;
/// So many of the QPs that wait at a port are prefetched before the NIC runs.
const PREFETCHED_QPS: usize = 16;

/// The state of one NIC.
///
/// The fields that every packet touches come first, and `repr(C)` keeps that order, so that they
/// fill as few cache lines as possible.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Nic {
    tx_ports: Box<[TxPort]>,
    /// The earliest time at which `changes`, `pfc_timers`, `host_timer`,
    /// `rx_buffer`, `grant_scheduler` or `delayed_replies` needs attention. Few packets
    /// affect those, so caching the minimum saves reading them all after each packet.
    next_slow_path_timer: Time,
    /// Present if the NIC is a slow receiver, or has ever been frozen.
    rx_buffer: Option<Box<RxBuffer>>,
    /// Present if the scheme uses credit.
    grant_scheduler: Option<Box<GrantScheduler>>,
    receiver: Receiver,
    sender: Sender,
    /// Present once a fragment of a work request has arrived.
    reassembler: Option<Box<Reassembler>>,
    /// The faults and repairs that are still to happen to this host or its links.
    changes: TimerQueue<FaultEvent>,
    pfc_timers: TimerQueue<PfcTimer>,
    /// When the host next has something to do. The NIC keeps this only so that one comparison covers
    /// the rare timers of both.
    host_timer: Time,
    /// Present only at [`Fabric::metered_host`].
    meter: Option<Box<ThroughputMeter>>,
    /// Replies that may not be sent yet, because of the NIC's reaction time or the minimum interval
    /// between CNPs. They are sorted by the time at which they become due.
    delayed_replies: VecDeque<(Time, PortId, Box<Packet>)>,
}

impl Nic {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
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
            host_timer: Time::NEVER,
            rx_buffer: is_slow.then(|| Box::new(RxBuffer::new(fabric, id))),
            grant_scheduler: GrantScheduler::new(fabric, id).map(Box::new),
            reassembler: None,
            meter: (fabric.metered_host == Some(id)).then(Box::default),
            delayed_replies: VecDeque::new(),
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
    pub fn prefetch(&self, step: usize, until: Time) {
        let priority = || self.sender.recent_priority;
        match step {
            0 => prefetch_lines(self, 0..HOT_LINES),
            1 | 2 => {
                if step == 1 {
                    self.sender.prefetch_tables();
                }
                self.tx_ports.iter().for_each(|tx_port| tx_port.prefetch(step, priority()));
            }
            4.. if !self.sender.has_options => {}
            _ => {
                let prefetch_turn = |id| self.sender.prefetch_turn(Some(id), step - 3);
                for tx_port in &self.tx_ports {
                    tx_port.waiting(priority()).take(PREFETCHED_QPS).for_each(prefetch_turn);
                }
                self.sender.paced_qps_before(until).for_each(prefetch_turn);
            }
        }
    }

    /// See [`crate::device::Device::prefetch_for_packet`].
    #[inline(always)]
    pub fn prefetch_for_packet(&self, packet: &Packet) {
        if packet.kind == Kind::Data {
            self.receiver.prefetch(packet);
        } else {
            self.sender.prefetch_qp(packet.qp, QueuePair::ACK_LINES);
            packet.prefetch_echoed_int();
            packet.ext.as_deref().map(crate::prefetch);
        }
    }

    /// Returns whether [`Self::prefetch_options`] has anything to do.
    #[inline(always)]
    pub fn has_options(&self) -> bool {
        self.sender.has_options
    }

    /// See [`crate::host::Host::prefetch_further`].
    #[inline(always)]
    pub fn prefetch_options(&self, packet: &Packet, step: usize) {
        match packet.kind {
            _ if !self.has_options() => {}
            Kind::Data => self.receiver.prefetch_options(packet, step),
            _ => self.sender.prefetch_options(packet.qp, step),
        }
    }

    /// Prefetches what the end of a message needs, if `packet` is its last or the reply to that.
    #[inline(always)]
    pub fn prefetch_completion(&self, packet: &Packet) {
        self.sender.prefetch_completion(packet);
    }

    /// Prefetches the fields that few packets touch.
    #[inline(always)]
    pub fn prefetch_slow_path(&self) {
        prefetch_lines(self, HOT_LINES..size_of::<Self>() / CACHE_LINE);
    }

    /// Posts a message of the workload. [`Self::schedule_tx`] must follow.
    pub fn post(&mut self, message: ReadyMessage, cx: &mut Context<'_>) {
        self.sender.post(message, None, &mut self.tx_ports, cx);
    }

    #[inline(always)]
    pub fn has_completions(&self) -> bool {
        !self.sender.completion_queue.is_empty()
    }

    pub fn take_completions(&mut self) -> impl Iterator<Item = Cqe> {
        self.sender.completion_queue.drain(..)
    }

    /// See [`Receiver::accept_failure`].
    pub fn accept_failure(&mut self, trailer: &MessageTrailer, qp: RemoteQp) -> bool {
        self.receiver.accept_failure(trailer, qp)
    }

    /// Makes the slow path due `at` this time, in place of the time that was set before.
    pub fn set_host_timer(&mut self, at: Time) {
        self.host_timer = at;
        self.update_slow_path_timer();
    }

    /// Returns whether the host's timer is due, or any of [`Self::run_link_timers`],
    /// [`Self::handle_buffered_packet`] and [`Self::send_due_replies`]. If so, the host must call
    /// those, and then set its timer.
    #[inline(always)]
    pub fn is_slow_path_due(&self, now: Time) -> bool {
        self.next_slow_path_timer <= now
    }

    /// Applies the faults and runs the PFC timers that are due.
    pub fn run_link_timers(&mut self, cx: &mut Context<'_>) {
        while let Some(change) = self.changes.take_due(cx.now) {
            self.undergo(change, cx);
        }
        while let Some(timer) = self.pfc_timers.take_due(cx.now) {
            self.on_pfc_timer(timer, cx);
        }
    }

    /// Handles the first packet of the receive buffer if its turn has come, and returns whether it has.
    pub fn handle_buffered_packet(&mut self, cx: &mut Context<'_>) -> bool {
        if let Some(rx_buffer) = &mut self.rx_buffer
            && rx_buffer.is_done_with_first(&self.receiver, cx)
            && let Some((port, packet)) = rx_buffer.take(cx)
        {
            self.resume_or_give_link_credit(port, packet.priority, cx);
            self.handle_packet(port, packet, cx);
            return true;
        }
        false
    }

    /// Queues the grants and the delayed replies that are due.
    pub fn send_due_replies(&mut self, cx: &mut Context<'_>) {
        while let Some(grant) = self.grant_scheduler.as_mut().and_then(|it| it.take_due(cx.now)) {
            self.queue_reply(cx.now, grant.port, Box::new(grant.into_packet(cx)), cx);
        }
        while let Some((_, port, reply)) =
            self.delayed_replies.pop_front_if(|(at, ..)| *at <= cx.now)
        {
            self.tx_ports[port.index()].add_reply(reply, cx);
        }
    }

    /// Recomputes `next_slow_path_timer`, after any change to one of the things that it covers.
    fn update_slow_path_timer(&mut self) {
        self.next_slow_path_timer = (self.pfc_timers.next_time())
            .min(self.changes.next_time())
            .min(self.host_timer)
            .min(self.rx_buffer.as_ref().map_or(Time::NEVER, |it| it.next_done()))
            .min(self.grant_scheduler.as_ref().map_or(Time::NEVER, |it| it.next_due()))
            .min(self.delayed_replies.front().map_or(Time::NEVER, |&(at, ..)| at));
    }

    /// Starts a frame on each idle port that has one ready, and sets a timer on each busy port that
    /// has more to send.
    #[inline(always)]
    pub fn schedule_tx(&mut self, cx: &mut Context<'_>) {
        match &mut *self.tx_ports {
            [only] if !only.needs_scheduling() => {}
            [only] if !only.link.is_idle(cx.now) => _ = only.link.set_wake(),
            [_] => self.serve_only_port(cx),
            _ => self.serve_ports(cx),
        }
    }

    /// Most NICs have one port, and knowing that lets the compiler leave out all indexing of ports.
    #[inline(never)]
    fn serve_only_port(&mut self, cx: &mut Context<'_>) {
        assert_eq!(self.tx_ports.len(), 1);
        self.serve(0, cx);
    }

    #[inline(never)]
    fn serve_ports(&mut self, cx: &mut Context<'_>) {
        // A QP that sprays may queue itself at a port that has had its turn.
        let mut from = 0;
        while let Some(port) = self.next_to_serve(from) {
            self.serve(port, cx);
            from = port + 1;
        }
    }

    /// Returns the index of the first port that needs scheduling, searching in a circle `from` this one.
    #[inline(always)]
    fn next_to_serve(&self, from: usize) -> Option<usize> {
        match &*self.tx_ports {
            // Which of two ports it is cannot be predicted, so that is found without a branch.
            [a, b] => {
                let (a, b) = (a.needs_scheduling(), b.needs_scheduling());
                (a | b).then_some(usize::from(b & (!a | (from == 1))))
            }
            all => (from..all.len()).chain(0..from).find(|&port| all[port].needs_scheduling()),
        }
    }

    /// Starts the next frame of the port at this index if that is idle, and sets its timer if it has
    /// more to send.
    #[inline(always)]
    fn serve(&mut self, port: usize, cx: &mut Context<'_>) {
        let tx_ports = &mut *self.tx_ports;
        while let tx_port = &mut tx_ports[port]
            && tx_port.has_work()
        {
            if !tx_port.link.is_idle(cx.now) {
                tx_port.link.set_wake();
                return;
            }
            if tx_port.link.send_control_frame(&mut self.pfc_timers, cx) {
                self.next_slow_path_timer =
                    self.next_slow_path_timer.min(self.pfc_timers.next_time());
                continue;
            }
            match tx_port.dequeue(cx).expect("the port has work") {
                NextToSend::Reply(reply) => tx_port.send_reply(reply, cx),
                NextToSend::QueuePair(id) => {
                    self.sender.prefetch_coming_turns(tx_port);
                    self.sender.send_from(id, tx_ports, cx);
                }
            }
        }
    }

    pub fn receive_pfc(&mut self, port: PortId, frame: PfcFrame, cx: &mut Context<'_>) {
        self.tx_ports[port.index()].link.receive_pfc(frame, &mut self.pfc_timers, cx);
        self.update_slow_path_timer();
    }

    pub fn receive_control(&mut self, port: PortId, control: &Control, cx: &mut Context<'_>) {
        let link = &mut self.tx_ports[port.index()].link;
        if link.is_arrival_intact(cx.now) {
            let was_usable = link.is_usable();
            link.receive_control(control, &mut self.pfc_timers, cx);
            if !was_usable {
                self.leave_dead_ports(cx);
            }
            if matches!(control, Control::CreditReturn { .. } | Control::Hello { .. }) {
                self.on_link_credits_settled(port, cx);
            }
            self.schedule_tx(cx);
        }
        self.update_slow_path_timer();
    }

    /// Handles a packet that has arrived on `port`. [`Self::schedule_tx`] must follow, unless the result
    /// is [`Timers::Unchanged`]. The packet has then caused neither a reply nor a completion.
    #[inline(always)]
    pub fn receive_packet(
        &mut self,
        port: PortId,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) -> Timers {
        let link = &mut self.tx_ports[port.index()].link;
        if !link.accept_packet(&packet, cx) {
            return Timers::Unchanged;
        }
        if let Some(rx_buffer) = &mut self.rx_buffer {
            std::hint::cold_path();
            if rx_buffer.delays(&packet, &self.receiver, cx) {
                rx_buffer.add(port, link, packet, cx);
                self.update_slow_path_timer();
                return Timers::MayHaveChanged;
            }
        }
        self.handle_packet(port, packet, cx)
    }

    #[inline(always)]
    pub fn next_timer(&self) -> Time {
        let others = self.next_slow_path_timer.min(self.sender.next_timer());
        match &self.tx_ports[..] {
            [only] => others.min(only.link.wake_time()),
            [a, b] => others.min(a.link.wake_time()).min(b.link.wake_time()),
            all => all.iter().map(|tx_port| tx_port.link.wake_time()).fold(others, Time::min),
        }
    }

    /// Runs the pacing timers and the RTO timers that are due.
    #[inline(always)]
    pub fn run_qp_timers(&mut self, cx: &mut Context<'_>) {
        if self.sender.next_timer() <= cx.now {
            self.sender.on_timer(&mut self.tx_ports, cx);
        }
    }

    /// Starts the next frame on each port that has become free.
    #[inline(always)]
    pub fn wake_ports(&mut self, cx: &mut Context<'_>) {
        let wake_if_due = |tx_port: &mut TxPort| tx_port.link.wake_if_free(cx.now);
        match &mut *self.tx_ports {
            [only] => {
                wake_if_due(only);
                self.serve(0, cx);
            }
            all => {
                all.iter_mut().for_each(wake_if_due);
                self.serve_ports(cx);
            }
        }
    }

    pub fn edit_faults(&mut self, edit: impl FnOnce(&mut TimerQueue<FaultEvent>)) {
        edit(&mut self.changes);
        self.update_slow_path_timer();
    }

    /// Returns whether a message that has been posted has not yet ended.
    pub fn is_sending(&self) -> bool {
        self.sender.is_busy()
    }

    /// Returns the NIC's part of its host's progress counters.
    pub fn progress(&self) -> ProgressCounters {
        let is_draining = self.rx_buffer.as_ref().is_some_and(|it| it.next_done() != Time::NEVER);
        ProgressCounters {
            draining_hosts: u64::from(is_draining),
            nodes_with_pending_faults: u64::from(self.changes.next_time() != Time::NEVER),
            transmissions: self.tx_ports.iter().map(TxPort::transmissions).sum(),
            work: self.sender.counters.new_payload,
            ..ProgressCounters::default()
        }
    }

    /// Ends the run: records the messages that have not ended, calls `before_ports`, and records the NIC's totals.
    pub fn finish(mut self, before_ports: impl FnOnce(&mut Context<'_>), cx: &mut Context<'_>) {
        if let Some(meter) = &mut self.meter {
            meter.finish(&self.receiver, cx);
        }
        let resent_packets = self.sender.counters.resent_packets;
        self.sender.finish(&self.tx_ports, cx);
        before_ports(cx);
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
