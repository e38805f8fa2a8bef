//! A host: its applications, and the NIC that carries their messages.
//!
//! The `sender` has a `connection` for each peer, which cuts packets from a `stream` as fast as its
//! `throttle` allows. They leave by an `outlet`, and the peer's `receiver` answers them. The rest is
//! there only when a run needs it:
//!
//! - selective repeat: `scoreboard`, `loss_detector` and `reorder_buffer`;
//! - probing after a timeout: `connection/probe`;
//! - credit: `requests` and `grants`;
//! - a slow or frozen receiver: `intake` and `relief`;
//! - a live fabric: `packer` and `unpacker`.

mod connection;
mod failures;
mod grants;
mod intake;
mod invariants;
mod loss_detector;
mod meter;
mod outlet;
mod packer;
mod receiver;
mod recent_map;
mod relief;
mod reorder_buffer;
mod requests;
mod scoreboard;
mod sender;
mod stream;
mod throttle;
mod unpacker;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::agenda::Agenda;
use crate::context::Context;
use crate::control::Control;
use crate::device::{Device, ProgressCounters, Timers};
use crate::fabric::Fabric;
use crate::fault::{self, Change};
use crate::ids::{NodeId, PortId};
use crate::packet::{Envelope, Frame, Kind, Notice, Packet};
use crate::port::{PfcTimer, Port};
use crate::record::{Ending, Event};
use crate::units::{Bytes, Time};
use crate::workload::{Cue, Due, Fate, Workload};
use grants::Grants;
use intake::Intake;
use meter::Meter;
use outlet::{Outlet, Turn};
use receiver::{Receiver, Reception};
use sender::Sender;
use unpacker::Unpacker;

/// In the order written, with what every packet touches first.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C, align(64))]
pub(crate) struct Nic {
    outlets: SmallVec<[Outlet; 1]>,
    /// The earliest time in `changes`, `pfc_timers`, `notices`, `workload`, `intake`, `grants` and
    /// `delayed`, which few packets touch.
    next_chore: Time,
    intake: Option<Box<Intake>>,
    grants: Option<Box<Grants>>,
    unpacker: Option<Box<Unpacker>>,
    receiver: Receiver,
    sender: Sender,
    changes: Agenda<Change>,
    pfc_timers: Agenda<PfcTimer>,
    /// Notices from different hosts can arrive together, and this puts them in order.
    notices: Agenda<Box<Notice>>,
    workload: Workload,
    meter: Option<Box<Meter>>,
    /// Replies that wait out the reaction time or a CNP interval, soonest first.
    delayed: VecDeque<(Time, PortId, Box<Packet>)>,
    notices_read: u64,
}

impl Nic {
    pub fn new(fabric: &Fabric, id: NodeId, workload: Workload) -> Self {
        let ports = (0..).map(PortId).zip(fabric.topology.ports(id));
        let is_slow = fabric.settings.nic.receive_rate(id).is_some();
        let changes = fault::changes(&fabric.faults, id, &fabric.topology);
        Self {
            next_chore: workload.next_start().min(changes.next_time()),
            sender: Sender::new(fabric, id),
            receiver: Receiver::default(),
            outlets: ports.map(|(port, link)| Outlet::new(Port::new(port, link, fabric))).collect(),
            changes,
            pfc_timers: Agenda::default(),
            notices: Agenda::default(),
            workload,
            intake: is_slow.then(|| Box::new(Intake::new(fabric, id))),
            grants: Grants::new(fabric, id).map(Box::new),
            unpacker: fabric.is_live.then(Box::default),
            meter: (fabric.metered_host == Some(id)).then(Box::default),
            delayed: VecDeque::new(),
            notices_read: 0,
        }
    }

    pub fn read_meter(&mut self, cx: &mut Context<'_>) {
        self.meter.iter_mut().for_each(|meter| meter.read_if_due(&self.receiver, cx));
    }

    /// See [`crate::Node::warm`].
    #[inline(always)]
    pub fn warm(&self, step: usize) {
        if step == 0 {
            crate::prefetch(&self.outlets);
            crate::prefetch(&self.unpacker);
        } else {
            self.outlets[0].warm(step, self.sender.recent_priority);
        }
        self.receiver.warm(step);
        self.sender.warm(step);
    }

    #[inline(always)]
    fn process(&mut self, port: PortId, mut packet: Box<Packet>, cx: &mut Context<'_>) {
        if let Some(grants) = &mut self.grants {
            let answer = grants.hear(port, &packet, cx.now);
            self.next_chore = self.next_chore.min(grants.next_due());
            if let Some(answer) = answer {
                return self.reply(cx.now, port, Box::new(answer.into_packet(cx)), cx);
            }
        }
        if packet.kind != Kind::Data {
            self.sender.on_reply(&packet, &mut self.outlets, cx);
            cx.out.spares.keep(packet);
        } else if self.unpacker.is_none() && self.receiver.receive_plain(&mut packet, cx) {
            self.reply(cx.now, port, packet, cx);
        } else {
            self.take_in(port, packet, cx);
        }
    }

    #[inline(never)]
    fn take_in(&mut self, port: PortId, data: Box<Packet>, cx: &mut Context<'_>) {
        let Reception { cnp, answer, delivered } = match &mut self.unpacker {
            None => self.receiver.receive(data, cx),
            Some(unpacker) => unpacker.receive(data, &mut self.receiver, cx),
        };
        cnp.into_iter().for_each(|(at, cnp)| self.reply(at, port, cnp, cx));
        answer.into_iter().for_each(|answer| self.reply(cx.now, port, answer, cx));
        for envelope in delivered {
            self.settle(&envelope, Fate::Delivered, cx);
            self.plan_chores();
        }
    }

    #[inline(always)]
    fn reply(&mut self, due: Time, port: PortId, reply: Box<Packet>, cx: &Context<'_>) {
        let at = due + cx.fabric.settings.nic.reaction;
        if at == cx.now {
            self.outlets[port.index()].add_reply(reply, cx);
        } else {
            self.delay(at, port, reply);
        }
    }

    #[inline(never)]
    fn delay(&mut self, at: Time, port: PortId, reply: Box<Packet>) {
        let place = self.delayed.partition_point(|&(other, ..)| other <= at);
        self.delayed.insert(place, (at, port, reply));
        self.next_chore = self.next_chore.min(at);
    }

    /// Tells everyone who waits for a message to this host what became of it.
    fn settle(&mut self, envelope: &Envelope, fate: Fate, cx: &mut Context<'_>) {
        for &host in &envelope.watchers {
            cx.notify(host, Notice::Settled(Cue::Delivered(envelope.id), fate));
        }
        let mut due = Vec::new();
        self.workload.learn(cx.now, (envelope.id, fate), &cx.fabric.loads, &mut due);
        self.start(due, cx);
    }

    fn read_notice(&mut self, notice: Notice, cx: &mut Context<'_>) {
        self.notices_read += 1;
        match notice {
            Notice::Settled(cue, fate) => self.workload.learn_of_cue(cx.now, cue, fate),
            Notice::Abandoned(envelope, connection) => {
                if connection.is_none_or(|sent_on| self.receiver.write_off(&envelope, sent_on)) {
                    self.settle(&envelope, Fate::Failed, cx);
                }
            }
        }
    }

    fn start(&mut self, messages: Vec<Due>, cx: &mut Context<'_>) {
        for due in messages {
            if due.fate == Fate::Delivered {
                self.sender.post(due, &mut self.outlets, cx);
                continue;
            }
            let Due { message, watchers, .. } = due;
            cx.record(Event::Ended { message, posting: None, ending: Ending::Failed });
            let envelope = Envelope { id: message.id, sequence: 0, watchers };
            cx.notify(message.dst, Notice::Abandoned(envelope, None));
        }
    }

    #[inline(never)]
    fn do_chores(&mut self, cx: &mut Context<'_>) {
        while let Some(change) = self.changes.take_due(cx.now) {
            self.undergo(change, cx);
        }
        while let Some(timer) = self.pfc_timers.take_due(cx.now) {
            self.on_pfc_timer(timer, cx);
        }
        while let Some(intake) = self.intake.as_mut().filter(|intake| intake.next_done() <= cx.now)
            && let Some((port, packet)) = intake.take(cx)
        {
            self.resume_or_give_credit(port, packet.priority, cx);
            self.process(port, packet, cx);
        }
        while let Some(grant) = self.grants.as_mut().and_then(|grants| grants.take_due(cx.now)) {
            self.reply(cx.now, grant.port, Box::new(grant.into_packet(cx)), cx);
        }
        while let Some((_, port, reply)) = self.delayed.pop_front_if(|(at, ..)| *at <= cx.now) {
            self.outlets[port.index()].add_reply(reply, cx);
        }
        while let Some(notice) = self.notices.take_due(cx.now) {
            self.read_notice(*notice, cx);
        }
        let mut due = Vec::new();
        self.workload.take_due(cx.now, &cx.fabric.loads, &mut due);
        for (host, step, fate) in self.workload.take_news() {
            cx.notify(host, Notice::Settled(Cue::Done(step), fate));
        }
        self.start(due, cx);
        self.plan_chores();
    }

    /// Tells the workload of the endings among the records from position `first` on. However one
    /// of this host's messages ends, it is recorded.
    #[inline(always)]
    fn pass_on_endings(&mut self, first: usize, cx: &Context<'_>) {
        for record in &cx.out.records[first..] {
            if let Event::Ended { message, ending, .. } = record.event {
                let fate = if ending == Ending::Acked { Fate::Delivered } else { Fate::Failed };
                self.workload.learn_of_cue(cx.now, Cue::Acked(message.id), fate);
                self.sender.packer.iter_mut().for_each(|packer| packer.release(message.id));
                self.plan_chores();
            }
        }
    }

    fn plan_chores(&mut self) {
        self.next_chore = (self.pfc_timers.next_time())
            .min(self.changes.next_time())
            .min(self.notices.next_time())
            .min(self.workload.next_start())
            .min(self.intake.as_ref().map_or(Time::NEVER, |intake| intake.next_done()))
            .min(self.grants.as_ref().map_or(Time::NEVER, |grants| grants.next_due()))
            .min(self.delayed.front().map_or(Time::NEVER, |&(at, ..)| at));
    }

    /// Starts a frame on every idle port that has one, and arranges to come back for the rest.
    #[inline(always)]
    fn serve(&mut self, cx: &mut Context<'_>) {
        if self.outlets.iter().any(Outlet::needs_serving) {
            self.serve_outlets(cx);
        }
    }

    fn serve_outlets(&mut self, cx: &mut Context<'_>) {
        let (outlets, mut has_signalled) = (&mut self.outlets[..], false);
        for port in 0..outlets.len() {
            while let outlet = &mut outlets[port]
                && outlet.link.is_idle(cx.now)
                && outlet.has_work()
            {
                if outlet.link.send_control_frame(&mut self.pfc_timers, cx) {
                    has_signalled = true;
                    break;
                }
                match outlet.next_turn(cx) {
                    Some(Turn::Reply(reply)) => outlet.send_reply(reply, cx),
                    Some(Turn::Connection(id)) => self.sender.take_turn(id, outlets, cx),
                    None => break,
                }
            }
            if outlets[port].has_work() {
                outlets[port].link.set_wake();
            }
        }
        if has_signalled {
            self.plan_chores();
        }
    }
}

impl Device for Nic {
    fn receive(&mut self, port: PortId, frame: Frame, cx: &mut Context<'_>) {
        match frame {
            Frame::Packet(packet) => _ = self.receive_packet(port, packet, cx),
            Frame::Pfc(frame) => {
                self.outlets[port.index()].link.receive_pfc(*frame, &mut self.pfc_timers, cx);
            }
            Frame::Control(control) => {
                let link = &mut self.outlets[port.index()].link;
                if link.is_arrival_intact(cx.now) {
                    let was_usable = link.is_usable();
                    link.receive_control(&control, &mut self.pfc_timers, cx);
                    if !was_usable {
                        self.leave_dead_ports(cx);
                    }
                    if matches!(*control, Control::CreditReturn { .. } | Control::Hello { .. }) {
                        self.settle_credits(port, cx);
                    }
                    self.serve(cx);
                }
            }
            Frame::Notice(notice) => self.notices.add(cx.now, notice),
        }
        self.plan_chores();
    }

    #[inline(always)]
    fn receive_packet(
        &mut self,
        port: PortId,
        packet: Box<Packet>,
        cx: &mut Context<'_>,
    ) -> Timers {
        let (link, first_record) = (&mut self.outlets[port.index()].link, cx.out.records.len());
        if link.accept_packet(&packet, cx) {
            match &mut self.intake {
                Some(intake) if intake.delays(packet.kind == Kind::Data) => {
                    intake.add(port, link, packet, cx);
                    self.plan_chores();
                }
                _ => self.process(port, packet, cx),
            }
        }
        self.pass_on_endings(first_record, cx);
        self.serve(cx);
        Timers::MayHaveChanged
    }

    #[inline(always)]
    fn next_timer(&self) -> Time {
        let others = self.next_chore.min(self.sender.next_timer());
        match &self.outlets[..] {
            [only] => others.min(only.link.wake_time()),
            all => all.iter().map(|outlet| outlet.link.wake_time()).fold(others, Time::min),
        }
    }

    #[inline(always)]
    fn on_timer(&mut self, cx: &mut Context<'_>) {
        let first_record = cx.out.records.len();
        if self.next_chore <= cx.now {
            self.do_chores(cx);
        }
        self.sender.on_timer(&mut self.outlets, cx);
        self.pass_on_endings(first_record, cx);
        for outlet in self.outlets.iter_mut().filter(|outlet| outlet.link.wake_time() <= cx.now) {
            outlet.link.wake();
        }
        self.serve(cx);
    }

    fn schedule(&mut self, at: Time, change: Change) {
        self.changes.add(at, change);
        self.plan_chores();
    }

    fn progress(&self, fabric: &Fabric) -> ProgressCounters {
        let is_draining = self.intake.as_ref().is_some_and(|i| i.next_done() != Time::NEVER);
        let (is_sending, has_more) = (self.sender.is_busy(), !self.workload.is_done(&fabric.loads));
        let is_waiting = has_more && !is_sending && self.workload.next_start() == Time::NEVER;
        ProgressCounters {
            busy_hosts: u64::from(is_sending || has_more),
            waiting_hosts: u64::from(is_waiting),
            notices: self.notices_read,
            draining_hosts: u64::from(is_draining),
            expectant_nodes: u64::from(self.changes.next_time() != Time::NEVER),
            buffered: Bytes::ZERO,
            transmissions: self.outlets.iter().map(Outlet::transmissions).sum(),
            payload_sent: self.sender.tally.fresh_payload,
        }
    }

    fn finish(mut self, cx: &mut Context<'_>) {
        self.meter.iter_mut().for_each(|meter| meter.read(&self.receiver, cx));
        let resent_packets = self.sender.tally.resent_packets;
        self.sender.finish(&self.outlets, cx);
        for (message, waiting) in self.workload.into_remaining(&cx.fabric.loads) {
            cx.record(Event::Ended { message, posting: None, ending: Ending::Unfinished(waiting) });
        }
        for (port, outlet) in (0..).map(PortId).zip(&mut self.outlets) {
            let totals = Box::new(outlet.link.finish(cx));
            cx.record(Event::PortTotals { port, totals });
        }
        let (buffer, peak_buffer) = match self.intake {
            Some(intake) => (cx.fabric.settings.nic.receive_buffer, intake.peak()),
            None => (Bytes::ZERO, Bytes::ZERO),
        };
        cx.record(Event::NodeTotals { buffer, peak_buffer, resent_packets });
    }
}
