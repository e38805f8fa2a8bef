//! A NIC's connections, and whose turn it is.
//!
//! A connection that may send stands in line at its port, and goes to the back after each packet.
//! One that waits for its pacer has an alarm. One that waits for an ACK costs nothing.

mod invariants;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::connection::{Connection, Heading, Tally};
use super::outlet::Outlet;
use super::packer::Packer;
use crate::agenda::Agenda;
use crate::context::Context;
use crate::ecmp::{Opener, Purpose};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId, Priority, QpId};
use crate::packet::Packet;
use crate::prefetch;
use crate::random::mix;
use crate::record::{Ending, Waiting};
use crate::settings::Connections;
use crate::topology::Routes;
use crate::units::Time;
use crate::workload::{Due, Message};

/// In the order written, with what every packet touches first.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct Sender {
    /// By id. A connection that was opened for one message goes when that has ended.
    entries: Vec<Option<Box<Entry>>>,
    /// The id of the first of them. Only a NIC that has restarted does not count from 0.
    pub first_id: u32,
    /// Of the connection that sent last, which is the likeliest to be needed next.
    recent_place: u32,
    pub recent_priority: Priority,
    pub packer: Option<Box<Packer>>,
    alarms: Agenda<QpId>,
    /// One for each connection that has messages: when to check on its ACKs.
    checks: Agenda<QpId>,
    /// How many connections have messages.
    busy: usize,
    pub tally: Tally,
    /// The connections that have changed since the invariants were last checked.
    unchecked: SmallVec<[QpId; 4]>,
    pools: FxHashMap<(NodeId, Priority, u8), Pool>,
    opener: Opener,
    /// Only a host with several links has a choice.
    routes: Option<Box<Routes>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(align(64))]
struct Entry {
    is_in_line: bool,
    has_check: bool,
    /// Whether it is in [`Sender::unchecked`].
    is_unchecked: bool,
    /// Its earliest alarm. Later ones may be left over, and are ignored.
    alarm: Time,
    connection: Connection,
}

/// The connections that share the messages of one destination, priority and channel.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Pool {
    connections: SmallVec<[QpId; 2]>,
    messages: u64,
}

impl Sender {
    pub fn new(fabric: &Fabric, id: NodeId) -> Self {
        let has_choice = fabric.topology.ports(id).len() > 1;
        Self {
            entries: Vec::new(),
            first_id: 0,
            recent_place: 0,
            recent_priority: Priority::ROCE,
            packer: fabric.is_live.then(Box::default),
            alarms: Agenda::default(),
            checks: Agenda::default(),
            busy: 0,
            tally: Tally::default(),
            unchecked: SmallVec::new(),
            pools: FxHashMap::default(),
            opener: Opener::new(fabric, id),
            routes: has_choice.then(|| Box::new(Routes::of(id, &fabric.topology))),
        }
    }

    /// See [`crate::Node::warm`].
    #[inline(always)]
    pub fn warm(&self, step: usize) {
        if step == 0 {
            prefetch(&self.entries);
            prefetch(&self.alarms);
            return prefetch(&self.tally);
        }
        match (step, self.entries.get(self.recent_place as usize)) {
            (1, Some(slot)) => {
                prefetch(slot);
                self.alarms.warm();
            }
            (2, Some(Some(entry))) => prefetch(&**entry),
            (3, Some(Some(entry))) => entry.connection.stream().warm(),
            _ => {}
        }
    }

    pub fn is_busy(&self) -> bool {
        self.busy > 0
    }

    pub fn next_timer(&self) -> Time {
        self.alarms.next_time().min(self.checks.next_time())
    }

    pub fn post(&mut self, due: Due, outlets: &mut [Outlet], cx: &mut Context<'_>) {
        let id = self.connection_for(&due.message, due.channel, cx);
        let entry = self.entries[id.place(self.first_id)].as_mut().expect("it is open");
        self.busy += usize::from(entry.connection.is_idle());
        entry.note_change(&mut self.unchecked);
        entry.connection.post(due, cx);
        entry.leave_dead_port(outlets, cx);
        if !std::mem::replace(&mut entry.has_check, true) {
            let settings = &cx.fabric.settings.nic;
            self.checks.add(cx.now + settings.retransmit_timeout.min(settings.give_up_after), id);
        }
        entry.line_up(outlets, &mut self.alarms, cx);
    }

    /// Takes in an ACK, a NAK, a CNP or a grant.
    pub fn on_reply(&mut self, reply: &Packet, outlets: &mut [Outlet], cx: &mut Context<'_>) {
        self.update(reply.connection, outlets, cx, |entry, _, cx| {
            entry.connection.on_reply(reply, cx);
        });
    }

    /// Acts on the alarms and checks that are due.
    #[inline(always)]
    pub fn on_timer(&mut self, outlets: &mut [Outlet], cx: &mut Context<'_>) {
        while let Some(id) = self.alarms.take_due(cx.now) {
            if let Some(entry) = &mut self.entries[id.place(self.first_id)]
                && entry.alarm == cx.now
            {
                entry.alarm = Time::NEVER;
                entry.line_up(outlets, &mut self.alarms, cx);
            }
        }
        if self.checks.next_time() <= cx.now {
            self.check_on_acks(outlets, cx);
        }
    }

    #[cold]
    fn check_on_acks(&mut self, outlets: &mut [Outlet], cx: &mut Context<'_>) {
        while let Some(id) = self.checks.take_due(cx.now) {
            let mut next_check = Time::NEVER;
            self.update(id, outlets, cx, |entry, outlets, cx| {
                let outlet = &mut outlets[entry.connection.heading.port.index()];
                next_check = entry.connection.check_on_acks(outlet, cx);
                if entry.connection.is_stuck() {
                    entry.try_another_path(outlets, cx);
                }
                entry.has_check = next_check != Time::NEVER;
            });
            if next_check != Time::NEVER {
                self.checks.add(next_check, id);
            }
        }
    }

    /// Sends a packet of connection `id`, whose turn has come at its idle port, if it still may.
    pub fn take_turn(&mut self, id: QpId, outlets: &mut [Outlet], cx: &mut Context<'_>) {
        let Some(entry) = &mut self.entries[id.place(self.first_id)] else { return };
        entry.note_change(&mut self.unchecked);
        entry.is_in_line = false;
        self.recent_place = id.place(self.first_id) as u32;
        self.recent_priority = entry.connection.heading.priority;
        let (ready_at, _) = entry.connection.outlook(cx);
        if ready_at <= cx.now {
            let mut packet = entry.connection.send(&mut self.tally, cx);
            if let Some(packer) = &self.packer {
                packer.load(&mut packet, entry.connection.stream(), cx.fabric);
            }
            outlets[entry.connection.heading.port.index()].link.transmit(packet, cx);
        }
        entry.line_up(outlets, &mut self.alarms, cx);
    }

    /// Moves connections off the ports that are not usable, whose lines have been cleared.
    pub fn leave_dead_ports(&mut self, outlets: &mut [Outlet], cx: &Context<'_>) {
        for entry in self.entries.iter_mut().flatten() {
            if !outlets[entry.connection.heading.port.index()].link.is_usable() {
                entry.is_in_line = false;
                entry.leave_dead_port(outlets, cx);
                entry.line_up(outlets, &mut self.alarms, cx);
            }
        }
    }

    pub fn crash(&mut self, outlets: &mut [Outlet], cx: &Context<'_>) {
        for entry in self.entries.iter_mut().flatten() {
            entry.note_change(&mut self.unchecked);
            entry.connection.crash(cx);
            entry.line_up(outlets, &mut self.alarms, cx);
        }
    }

    /// Ends the run: writes down the messages that are still on connections.
    pub fn finish(self, outlets: &[Outlet], cx: &mut Context<'_>) {
        for entry in self.entries.into_iter().flatten() {
            let Heading { port, priority, .. } = entry.connection.heading;
            let is_held = outlets[port.index()].link.is_blocked(priority);
            let waiting = if is_held { Waiting::ForResume(port) } else { Waiting::ForAck };
            entry.connection.finish(Ending::Unfinished(waiting), cx);
        }
    }

    /// Makes a `change` that may end messages, if the connection is still open.
    fn update(
        &mut self,
        id: QpId,
        outlets: &mut [Outlet],
        cx: &mut Context<'_>,
        change: impl FnOnce(&mut Entry, &mut [Outlet], &mut Context<'_>),
    ) {
        // A reply may be for a connection from before a restart.
        let Some(Some(entry)) = self.entries.get_mut(id.place(self.first_id)) else { return };
        let was_busy = !entry.connection.is_idle();
        entry.note_change(&mut self.unchecked);
        change(entry, outlets, cx);
        if !entry.connection.is_idle() {
            return entry.line_up(outlets, &mut self.alarms, cx);
        }
        self.busy -= usize::from(was_busy);
        if cx.fabric.settings.nic.connections == Connections::PerMessage {
            self.entries[id.place(self.first_id)] = None;
        }
    }

    fn connection_for(&mut self, message: &Message, channel: u8, cx: &Context<'_>) -> QpId {
        let id = QpId(self.first_id + self.entries.len() as u32);
        let (dst, priority) = (message.dst, message.priority);
        let mut purpose = Purpose::Message(message.id);
        if let Connections::PerPair(count) = cx.fabric.settings.nic.connections {
            let pool = self.pools.entry((dst, priority, channel)).or_default();
            let turn = pool.messages % u64::from(count);
            pool.messages += 1;
            match pool.connections.get(turn as usize) {
                Some(&open) => return open,
                None => pool.connections.push(id),
            }
            purpose = Purpose::Pool { turn, priority, channel };
        }
        let (draw, entropy) = self.opener.open(dst, purpose, cx.fabric.settings.routing.hash);
        let ports = self.routes.as_ref().map(|routes| routes.ports_to(dst, &cx.fabric.topology));
        let port = ports.map_or(PortId(0), |ports| ports[draw as usize % ports.len()]);
        let connection = Connection::new(Heading { id, dst, priority, port, entropy }, cx);
        let entry = Entry {
            is_in_line: false,
            has_check: false,
            is_unchecked: false,
            alarm: Time::NEVER,
            connection,
        };
        self.entries.push(Some(Box::new(entry)));
        id
    }
}

impl Entry {
    fn leave_dead_port(&mut self, outlets: &[Outlet], cx: &Context<'_>) {
        if !outlets[self.connection.heading.port.index()].link.is_usable() {
            self.try_another_path(outlets, cx);
        }
    }

    /// Takes another source port, as an application does that reconnects, and any link that works.
    /// Nothing else gets a connection past a switch that swallows packets without pausing.
    fn try_another_path(&mut self, outlets: &[Outlet], cx: &Context<'_>) {
        let (heading, topology) = (&mut self.connection.heading, &cx.fabric.topology);
        let links = outlets.iter().map(|outlet| &outlet.link).zip(topology.ports(cx.node));
        let working =
            links.filter(|(link, to)| link.is_usable() && topology.leads_to(to.peer, heading.dst));
        let ports: Vec<_> = working.map(|(link, _)| link.id()).collect();
        if !ports.is_empty() && !self.is_in_line {
            let draw = mix(u64::from(heading.entropy) ^ cx.now.as_nanos() << 16);
            heading.entropy = (draw >> 48) as u16;
            heading.port = ports[draw as u32 as usize % ports.len()];
        }
    }

    /// Puts the connection in line if it may send once its port is free, or else sets its alarm.
    fn line_up(&mut self, outlets: &mut [Outlet], alarms: &mut Agenda<QpId>, cx: &Context<'_>) {
        if self.is_in_line {
            return;
        }
        let Heading { id, port, priority, .. } = self.connection.heading;
        let outlet = &mut outlets[port.index()];
        let (ready_at, next_tick) = self.connection.outlook(cx);
        if ready_at <= cx.now.max(outlet.link.free_at()) {
            self.is_in_line = true;
            return outlet.add_connection(priority, id);
        }
        let alarm = ready_at.min(next_tick).min(self.connection.ask_for_credit(outlet, cx));
        if alarm < self.alarm {
            self.alarm = alarm;
            alarms.add(self.alarm, id);
        }
    }
}
