//! A RoCEv2 NIC, which carries the messages that its host posts.
//!
//! To send a message, the `sender` posts it to the `send_queue` of a queue pair (`qp`). Whenever
//! the QP's `rate_limiter` allows, the QP waits for its turn at a `tx_port`, and then sends one
//! packet. At the other host the packet follows the `rx_path` to the `receiver`, which answers with
//! an ACK, a NAK or a CNP. When the last ACK is back, the message goes to the `completion_queue`,
//! which the host polls. The `transmitter` starts the ports' frames, `routine` is the loop that handles
//! nearly all events, and `prefetching` loads what that loop will need.
//!
//! The other modules are used only when a run needs them:
//!
//! - selective repeat: `scoreboard`, `loss_detector`, `reorder_buffer` and `selective_ack`;
//! - ACK coalescing: `qp/ack_request`, and the short path that it allows in `qp/burst`;
//! - a port and an entropy value for each packet: `sprayer`, `path_selector` and `silences`;
//! - NACKs for trimmed packets: `qp/trim`;
//! - probing instead of resending after an RTO: `qp/probe`;
//! - receiver-driven congestion control: `credit_requester`, `credit_account` and `grant_scheduler`;
//! - a slow or frozen receiver that pauses its link: `rx_buffer` and `xon`;
//! - a host that is slow to send: `throttle`;
//! - failed links, freezes and crashes: `faults`;
//! - messages with real contents: `application`, `qp/payload` and `reassembler`;
//! - the throughput of each sender in an incast: `throughput_meter`;
//! - the trace of a QP's rate and state: `qp_tracer`.

mod application;
mod cnp_timer;
mod completion_queue;
mod credit_account;
mod credit_requester;
mod faults;
mod flat_map;
mod grant_scheduler;
mod hand_over;
mod invariants;
mod loss_detector;
mod mixed_selector;
mod path_selector;
mod prefetching;
mod qp;
mod qp_tracer;
mod rate_limiter;
mod reassembler;
mod receiver;
mod reorder_buffer;
mod ring;
mod routine;
mod rx_buffer;
mod rx_path;
mod scoreboard;
mod selective_ack;
mod send_queue;
mod sender;
mod silences;
mod sprayer;
mod throttle;
mod throughput_meter;
mod transmitter;
mod tx_port;
mod xon;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::control::Control;
use crate::device::ProgressCounters;
use crate::fabric::Fabric;
use crate::fault::{self, FaultEvent};
use crate::ids::{NodeId, PortId};
use crate::packet::{MessageTrailer, Packet, PfcFrame};
use crate::port::{PfcTimer, Port};
use crate::record::Event;
use crate::timer_queue::TimerQueue;
use crate::units::{Bytes, Duration, Time};
use crate::workload::ReadyMessage;
pub(crate) use completion_queue::Cqe;
use flat_map::RemoteQp;
use grant_scheduler::GrantScheduler;
pub use prefetching::Forecast;
use reassembler::Reassembler;
use receiver::Receiver;
pub(crate) use routine::Stretch;
use rx_buffer::RxBuffer;
use sender::Sender;
use throttle::Throttle;
use throughput_meter::ThroughputMeter;
use tx_port::TxPort;

/// The state of one NIC.
///
/// The fields that every packet touches come first, and `repr(C)` keeps that order, so that they
/// fill as few cache lines as possible.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Nic {
    tx_ports: Box<[TxPort]>,
    /// The earliest time at which `changes`, `pfc_timers`, `host_timer`,
    /// `rx_buffer`, `grant_scheduler`, `throttle` or `delayed_replies` needs attention. Few packets
    /// affect those, so caching the minimum saves reading them all after each packet.
    next_slow_path_timer: Time,
    /// Present if the NIC is ever a slow receiver, has been frozen, or uses CBFC.
    rx_buffer: Option<Box<RxBuffer>>,
    /// Present if the scheme uses credit.
    grant_scheduler: Option<Box<GrantScheduler>>,
    /// Present if the host is ever slow to send.
    throttle: Option<Box<Throttle>>,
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
        let is_slow = fabric.least_receive_rate(id).is_some();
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
            rx_buffer: (is_slow || fabric.settings.uses_cbfc())
                .then(|| Box::new(RxBuffer::new(fabric, id))),
            grant_scheduler: GrantScheduler::new(fabric, id).map(Box::new),
            throttle: Throttle::new(fabric, id).map(Box::new),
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

    /// Makes the slow path due `at` this time, unless the host's timer is earlier.
    #[inline]
    pub fn advance_host_timer(&mut self, at: Time) {
        self.host_timer = self.host_timer.min(at);
        self.next_slow_path_timer = self.next_slow_path_timer.min(at);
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
            self.tx_ports[port.index()].link.free_cbfc(packet.priority, packet.frame(), cx);
            self.resume_or_give_link_credit(port, packet.priority, cx);
            self.handle_packet(port, packet, cx);
            return true;
        }
        false
    }

    /// Queues the grants and the delayed replies that are due, and lets a slow host send again.
    pub fn send_due_replies(&mut self, cx: &mut Context<'_>) {
        if let Some(throttle) = &mut self.throttle {
            throttle.wake(cx.now);
        }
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
        self.next_slow_path_timer = self.next_own_slow_timer().min(self.host_timer);
    }

    #[inline(always)]
    fn next_own_slow_timer(&self) -> Time {
        (self.pfc_timers.next_time())
            .min(self.changes.next_time())
            .min(self.rx_buffer.as_ref().map_or(Time::NEVER, |it| it.next_done()))
            .min(self.grant_scheduler.as_ref().map_or(Time::NEVER, |it| it.next_due()))
            .min(self.throttle.as_ref().map_or(Time::NEVER, |it| it.timer()))
            .min(self.delayed_replies.front().map_or(Time::NEVER, |&(at, ..)| at))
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
            // A peer in a pause storm takes its credits back, which pauses the port without a timer.
            if matches!(control, Control::CreditsFreed { .. }) {
                self.leave_paused_ports(cx);
            }
            self.schedule_tx(cx);
        }
        self.update_slow_path_timer();
    }

    /// Handles a packet that has arrived on `port`. [`Self::schedule_tx`] must follow.
    pub fn receive_packet(&mut self, port: PortId, packet: Box<Packet>, cx: &mut Context<'_>) {
        let link = &mut self.tx_ports[port.index()].link;
        if !link.accept_packet(&packet, cx) {
            return;
        }
        if let Some(rx_buffer) = &mut self.rx_buffer
            && rx_buffer.delays(&packet, &self.receiver, cx)
        {
            rx_buffer.add(port, link, packet, cx);
            return self.update_slow_path_timer();
        }
        self.handle_packet(port, packet, cx);
    }

    #[inline(always)]
    pub fn next_timer(&self) -> Time {
        self.next_timer_besides(self.next_slow_path_timer)
    }

    /// Does as [`Self::next_timer`], but leaves out the host's timer.
    #[inline(always)]
    pub fn next_own_timer(&self) -> Time {
        self.next_timer_besides(self.next_own_slow_timer())
    }

    pub fn host_timer(&self) -> Time {
        self.host_timer
    }

    #[inline(always)]
    fn next_timer_besides(&self, slow_timer: Time) -> Time {
        let others = slow_timer.min(self.sender.next_timer());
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

    /// Takes up the rates that the faults of `fabric` give this NIC's links and its host, whose id is `id`.
    pub fn adopt_rates(&mut self, fabric: &Fabric, id: NodeId) {
        self.tx_ports.iter_mut().for_each(|it| it.link.adopt_rates(fabric, id));
        self.rx_buffer.iter_mut().for_each(|it| it.adopt_rates(fabric, id));
        self.throttle.iter_mut().for_each(|it| it.adopt_rates(fabric, id));
        self.grant_scheduler.iter_mut().for_each(|it| it.adopt_rates(fabric, id));
        self.update_slow_path_timer();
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
            let totals = Box::new(tx_port.finish(cx));
            cx.record(Event::PortTotals { port, totals });
        }
        let (buffer, peak_buffer) = match self.rx_buffer {
            Some(rx_buffer) => (cx.fabric.settings.nic.receive_buffer, rx_buffer.peak()),
            None => (Bytes::ZERO, Bytes::ZERO),
        };
        cx.record(Event::NodeTotals { buffer, peak_buffer, resent_packets });
    }
}
