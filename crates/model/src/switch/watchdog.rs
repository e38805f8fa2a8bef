//! A switch's part of the watchdog: finding cycles of pauses, and breaking them without dropping.
//!
//! It uses only this switch's state and frames from its neighbours. The timers are the ports'.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Switch;
use super::grid::Lane;
use super::queues::Queued;
use crate::context::Context;
use crate::control::{Control, Probe};
use crate::ids::{NodeId, PortId, Priority};
use crate::port::Alarm;
use crate::record::{DropCause, Event, Incident, WatchdogStep};
use crate::units::{Bytes, Time};

/// What a switch remembers so that a flood of probes costs little.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Memory {
    /// Each probe that has been passed on, by when and where it began, and by which queue.
    passed_on: BTreeSet<(Time, NodeId, PortId, Lane)>,
    /// For a stuck queue: when it was last looked through, and the bytes from each ingress port.
    contents: BTreeMap<Lane, (Time, BTreeMap<PortId, Bytes>)>,
}

impl Switch {
    pub(super) fn on_alarm(&mut self, alarm: Alarm, lane: Lane, cx: &mut Context<'_>) {
        match alarm {
            Alarm::CutOff => {
                self.flush_port(lane.0, cx);
                self.announce(cx);
            }
            Alarm::Flush => self.flush(lane, DropCause::Watchdog, cx),
            Alarm::PausingTooLong => self.relieve(lane, cx),
            Alarm::CreditRequested => self.answer_credit_request(lane, cx),
        }
    }

    /// Passes a probe on to every queue that keeps its `ingress` port paused.
    pub(super) fn follow_probe(&mut self, ingress: PortId, probe: &Probe, cx: &mut Context<'_>) {
        let (priority, origin) = (probe.priority, probe.trail[0]);
        let link = &self.ports[ingress.index()].link;
        if priority == Priority::ESCAPE
            || !link.is_pausing(priority)
            || !link.is_well()
            || cx.fabric.topology.is_host(origin.node)
        {
            return;
        }
        let too_old = cx.now - cx.fabric.settings.watchdog.probe_period();
        while self.memory.passed_on.first().is_some_and(|&(sent_at, ..)| sent_at < too_old) {
            self.memory.passed_on.pop_first();
        }
        for egress in self.stuck_ports_holding((ingress, priority), cx) {
            let link = &mut self.ports[egress.index()].link;
            let Some(here) = link.as_paused(priority, cx) else { continue };
            let key = (probe.sent_at, origin.node, origin.port, (egress, priority));
            if here == origin {
                if link.note_cycle(priority) {
                    let ports = probe.trail.clone();
                    cx.record(Event::Watchdog { incident: Incident::Deadlock, priority, ports });
                }
                return self.break_cycle(probe.clone(), cx);
            }
            // Only a cycle's highest port gets its probe back, so the cycle is reported once.
            if (here.node, here.port) < (origin.node, origin.port)
                && probe.sent_at >= too_old
                && self.memory.passed_on.insert(key)
            {
                let trail = probe.trail.iter().copied().chain([here]).collect();
                link.send_control(Control::Probe(Probe { trail, ..*probe }));
                self.serve(egress, cx);
            }
        }
    }

    /// The long-paused ports whose queues hold an account's packets, if they hold them all.
    /// Otherwise some are still moving, and the account may yet drain by itself.
    fn stuck_ports_holding(&mut self, account: Lane, cx: &Context<'_>) -> Vec<PortId> {
        let ((ingress, priority), long) = (account, cx.fabric.settings.watchdog.stuck_after());
        let (mut ports, mut stuck) = (Vec::new(), Bytes::ZERO);
        for (egress, port) in (0..).map(PortId).zip(&self.ports) {
            if !port.link.is_stuck(priority, cx) {
                continue;
            }
            let (seen_at, contents) = self.memory.contents.entry((egress, priority)).or_default();
            let depth = self.queues.bytes((egress, priority));
            if cx.now - *seen_at >= long || contents.values().copied().sum::<Bytes>() != depth {
                *seen_at = cx.now;
                contents.clear();
                for queued in self.queues.iter((egress, priority)) {
                    *contents.entry(queued.ingress).or_default() += queued.size;
                }
            }
            if let Some(&bytes) = contents.get(&ingress) {
                ports.push(egress);
                stuck += bytes;
            }
        }
        if stuck >= self.buffer.charged_to(account) { ports } else { Vec::new() }
    }

    /// Deals with the first port of a cycle, which is this switch's, and passes on the rest.
    pub(super) fn break_cycle(&mut self, mut cycle: Probe, cx: &mut Context<'_>) {
        let queue @ (port, priority) = (cycle.trail.remove(0).port, cycle.priority);
        let link = &mut self.ports[port.index()].link;
        link.note_cycle(priority);
        if !cycle.trail.is_empty() {
            link.send_control(Control::Cycle(cycle));
        }
        if cx.fabric.settings.watchdog.is_lossless() {
            self.evacuate(queue, cx);
        }
        self.serve(port, cx);
    }

    /// Moves a queue's packets to the escape class. Each stays charged to the priority that it
    /// came in on, or that port's next pause would stop the wrong traffic (Hu et al., "Tagger").
    fn evacuate(&mut self, queue @ (port, priority): Lane, cx: &mut Context<'_>) {
        let mut waiting = self.take_all(queue, cx);
        if !waiting.is_empty() {
            let link = &self.ports[port.index()].link;
            let since = link.paused_since(priority).unwrap_or(cx.now);
            link.record_step(WatchdogStep::Escape, priority, since, cx);
        }
        for queued in &mut waiting {
            queued.packet.annex.get_or_insert_default().escaped_from = Some(priority);
            queued.packet.priority = Priority::ESCAPE;
        }
        self.queue_for_escape(waiting, cx);
    }

    /// Routes again what waits in the escape class. Packets that came by the old routes may need a
    /// turn that the new ones forbid, so they must not keep a port paused, or that class could lock.
    pub(super) fn reroute_escapes(&mut self, cx: &mut Context<'_>) {
        let queues = self.port_ids().map(|port| (port, Priority::ESCAPE));
        let waiting: Vec<_> = queues.flat_map(|queue| self.take_all(queue, cx)).collect();
        self.queue_for_escape(waiting, cx);
        for port in self.port_ids() {
            self.buffer.excuse_escapes(port);
            self.resume_if_drained((port, Priority::ESCAPE), cx);
        }
    }

    /// Routes packets of the escape class that are in no queue. Where some had been expedited, as
    /// much is expedited again.
    fn queue_for_escape(&mut self, packets: Vec<Queued>, cx: &mut Context<'_>) {
        let mut expedited_accounts = BTreeSet::new();
        for mut queued in packets {
            if std::mem::take(&mut queued.is_expedited) {
                expedited_accounts.insert((queued.ingress, queued.charged_to));
            }
            match self.route_carefully(&queued.packet, cx) {
                Ok(egress) => {
                    self.push((egress, Priority::ESCAPE), queued, false, cx);
                    self.serve(egress, cx);
                }
                Err((port, cause)) => self.discard(port, queued, cause, cx),
            }
        }
        for account in expedited_accounts {
            self.expedite(account, cx);
        }
    }
}
