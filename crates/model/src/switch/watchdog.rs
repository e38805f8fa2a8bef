//! A switch's part of the PFC watchdog: it finds cycles of pauses, and breaks them without dropping.
//!
//! A port that has been paused for long sends a probe to its peer. The peer forwards it to the
//! paused egress queues that hold that port's packets, and so on. A probe that returns to its first
//! port has found a cycle. Each switch on it then moves its queue to the escape class, whose routes
//! cannot form a cycle.
//!
//! Whether the cycle would have ended by itself depends on the future of the whole fabric, so a
//! switch does not ask. The engine finds that out after the run.
//!
//! The switch uses only its own state and frames from its neighbours. The timers are in
//! `port/watchdog.rs`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Switch;
use super::port_priority_table::{PgId, PortPriority, QueueId};
use super::queues::QueuedPacket;
use crate::context::Context;
use crate::control::{Control, PfcProbe};
use crate::ids::{NodeId, PortId, Priority};
use crate::port::WatchdogRequest;
use crate::record::{DropCause, Event, Incident, WatchdogStep};
use crate::units::{Bytes, Time};

/// What a switch remembers about recent probes, so that it does not forward every copy of one, or
/// walk its queues for each.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ProbeCache {
    /// The probes that have been forwarded: when and from which port each began, and the queue that
    /// it was forwarded along.
    passed_on: BTreeSet<(Time, NodeId, PortId, PortPriority)>,
    /// For each stuck queue: when its packets were last counted, and how many bytes are from each
    /// ingress port.
    contents: BTreeMap<PortPriority, (Time, BTreeMap<PortId, Bytes>)>,
}

impl Switch {
    /// Carries out what the watchdog of one port has asked for.
    pub(super) fn on_watchdog_request(
        &mut self,
        request: WatchdogRequest,
        cell_id: PortPriority,
        cx: &mut Context<'_>,
    ) {
        match request {
            WatchdogRequest::CutOff => {
                self.flush_port(cell_id.0, cx);
                self.originate_lsa(cx);
            }
            WatchdogRequest::Flush => self.flush(cell_id, DropCause::Watchdog, cx),
            WatchdogRequest::ReleasePeer => self.release_peer(cell_id, cx),
            WatchdogRequest::AnswerCreditRequest => self.answer_credit_request(cell_id, cx),
        }
    }

    /// Forwards a probe along every paused queue that keeps its `ingress` port paused, or deals with
    /// the cycle if the probe has come back to where it began.
    pub(super) fn follow_probe(&mut self, ingress: PortId, probe: &PfcProbe, cx: &mut Context<'_>) {
        let (priority, origin) = (probe.priority, probe.path[0]);
        let link = &self.ports[ingress.index()];
        if priority == Priority::ESCAPE
            || !link.is_pausing(priority)
            || !link.is_healthy()
            || cx.fabric.topology.is_host(origin.node)
        {
            return;
        }
        let too_old = cx.now - cx.fabric.settings.watchdog.probe_period();
        let passed_on = &mut self.probe_cache.passed_on;
        while passed_on.first().is_some_and(|&(sent_at, ..)| sent_at < too_old) {
            passed_on.pop_first();
        }
        let pg = (ingress, priority);
        let holding = self.stuck_ports_holding(pg, cx);
        if holding.iter().map(|&(_, bytes)| bytes).sum::<Bytes>() < self.buffer.charged_to(pg) {
            // Some of the PG's packets are still moving.
            return;
        }
        for (egress, _) in holding {
            let link = &mut self.ports[egress.index()];
            let Some(here) = link.as_waiting(priority, cx) else { continue };
            let key = (probe.sent_at, origin.node, origin.port, (egress, priority));
            if here == origin {
                return self.on_cycle(probe.clone(), cx);
            }
            // Every port of a cycle sends probes. A probe is forwarded only through ports that are
            // lower than its origin, so only the highest gets its own back, and the cycle is
            // reported once.
            if (here.node, here.port) < (origin.node, origin.port)
                && probe.sent_at >= too_old
                && self.probe_cache.passed_on.insert(key)
            {
                let path = probe.path.iter().copied().chain([here]).collect();
                link.send_control(Control::Probe(PfcProbe { path, ..*probe }));
                self.serve(egress, cx);
            }
        }
    }

    /// Breaks a cycle that a probe from this switch has gone round, and reports it unless that has been
    /// done already.
    fn on_cycle(&mut self, cycle: PfcProbe, cx: &mut Context<'_>) {
        if cx.fabric.settings.watchdog.is_passive {
            return;
        }
        let (incident, priority, first) = (Incident::Deadlock, cycle.priority, cycle.path[0]);
        if self.ports[first.port.index()].note_cycle(priority, first.since) {
            cx.record(Event::Watchdog { incident, priority, ports: cycle.path.clone() });
        }
        self.break_cycle(cycle, cx);
    }

    /// Returns the egress ports that have been paused for long and hold packets of `pg`, each with
    /// the size of those packets.
    fn stuck_ports_holding(&mut self, pg: PgId, cx: &Context<'_>) -> Vec<(PortId, Bytes)> {
        let ((ingress, priority), mut ports) = (pg, Vec::new());
        for egress in self.port_ids() {
            if self.ports[egress.index()].is_stuck(priority, cx) {
                let contents = self.contents_of((egress, priority), cx);
                ports.extend(contents.get(&ingress).map(|&bytes| (egress, bytes)));
            }
        }
        ports
    }

    /// Returns how many bytes of a paused `queue` are from each ingress port.
    fn contents_of(
        &mut self,
        queue @ (egress, priority): QueueId,
        cx: &Context<'_>,
    ) -> &BTreeMap<PortId, Bytes> {
        let (seen_at, contents) = self.probe_cache.contents.entry(queue).or_default();
        // A count that was made before the pause began says nothing about it.
        let paused_since = self.ports[egress.index()].paused_since(priority);
        let is_stale = cx.now - *seen_at >= cx.fabric.settings.watchdog.stuck_after()
            || paused_since.unwrap_or(cx.now) > *seen_at;
        if is_stale || contents.values().copied().sum::<Bytes>() != self.queues.bytes(queue) {
            *seen_at = cx.now;
            contents.clear();
            for queued in self.queues.iter(queue) {
                *contents.entry(queued.ingress).or_default() +=
                    queued.size(cx.fabric.switch_settings(cx.node));
            }
        }
        contents
    }

    /// Breaks this switch's part of a cycle, which is the first port of the path, and forwards the
    /// rest of the path to the next switch.
    pub(super) fn break_cycle(&mut self, mut cycle: PfcProbe, cx: &mut Context<'_>) {
        let here = cycle.path.remove(0);
        let queue @ (port, priority) = (here.port, cycle.priority);
        let link = &mut self.ports[port.index()];
        link.note_cycle(priority, here.since);
        if !cycle.path.is_empty() {
            link.send_control(Control::Cycle(cycle));
        }
        if cx.fabric.settings.watchdog.is_lossless() {
            self.move_to_escape_class(queue, cx);
        }
        self.serve(port, cx);
    }

    /// Moves a queue's packets to the escape class. Each stays charged to the PG that it came in
    /// on, because otherwise that port's next XOFF would stop the wrong priority (Hu et al.,
    /// "Tagger").
    fn move_to_escape_class(&mut self, queue @ (port, priority): QueueId, cx: &mut Context<'_>) {
        let mut waiting = self.take_all(queue, cx);
        if !waiting.is_empty() {
            let link = &self.ports[port.index()];
            let since = link.paused_since(priority).unwrap_or(cx.now);
            link.record_step(WatchdogStep::Escape, priority, since, cx);
        }
        for queued in &mut waiting {
            queued.packet.edit(|packet| {
                packet.ext.get_or_insert_default().escaped_from = Some(priority);
                packet.priority = Priority::ESCAPE;
            });
        }
        self.queue_for_escape(waiting, cx);
    }

    /// Routes the packets in the escape class again, because the topology has changed.
    ///
    /// A packet that came by the old routes may need a turn that the new ones forbid. If it kept
    /// its ingress port paused, the escape class could itself deadlock, so its bytes are exempted
    /// from the XOFF threshold.
    pub(super) fn reroute_escapes(&mut self, cx: &mut Context<'_>) {
        let queues = self.port_ids().map(|port| (port, Priority::ESCAPE));
        let waiting: Vec<_> = queues.flat_map(|queue| self.take_all(queue, cx)).collect();
        self.queue_for_escape(waiting, cx);
        for port in self.port_ids() {
            self.buffer.exempt_escape_bytes(port);
            self.resume_if_drained((port, Priority::ESCAPE), cx);
        }
    }

    /// Routes packets of the escape class that are in no queue. Where some had been expedited, as
    /// much is expedited again.
    fn queue_for_escape(&mut self, packets: Vec<QueuedPacket>, cx: &mut Context<'_>) {
        let mut expedited_pgs = BTreeSet::new();
        for mut queued in packets {
            if std::mem::take(&mut queued.is_expedited) {
                expedited_pgs.insert((queued.ingress, queued.charged_to));
            }
            match self.route_slow_path(&queued.packet, cx) {
                Ok(egress) => {
                    self.log_path(&queued.packet, (queued.ingress, egress), cx);
                    self.push((egress, Priority::ESCAPE), queued, false, cx);
                    self.serve(egress, cx);
                }
                Err((port, cause)) => self.discard(port, queued, cause, cx),
            }
        }
        for pg in expedited_pgs {
            self.expedite(pg, cx);
        }
    }
}
