//! Finds, in a run's records, when a watchdog first acted, and the cycles of pauses on which it did.
//!
//! Probes find most cycles. But they take up to 0.4 of the bound, and a release or a flush may break a
//! cycle sooner. So a cycle of ports that are all paused when a switch releases or flushes counts too.
//! The records do not show whether each of those ports really waits for the next.

use std::cell::OnceCell;
use std::collections::VecDeque;

use fabric_model::Fabric;
use fabric_model::fault::Fault;
use fabric_model::ids::{NodeId, PortId, Priority};
use fabric_model::record::{Event, PausedPort, Record, WatchdogStep};
use fabric_model::units::Time;
use rustc_hash::FxHashMap;

use crate::wait_for::{Queue, WaitForGraph};

/// Paused ports, each of which leads to the switch of the next.
#[derive(Debug, Clone)]
pub(crate) struct Cycle {
    /// When the watchdog acted.
    pub at: Time,
    pub priority: Priority,
    pub ports: Vec<PausedPort>,
    /// The number of its report in the `watchdog` table, if a probe found it.
    pub report: Option<u64>,
}

/// Names one pause, by its queue and its start.
pub(crate) type PauseId = (NodeId, PortId, Priority, Time);

impl Cycle {
    pub fn queues(&self) -> Vec<Queue> {
        self.ports.iter().map(|it| (it.node, it.port, self.priority)).collect()
    }

    pub fn pauses(&self) -> impl Iterator<Item = PauseId> {
        self.ports.iter().map(|it| (it.node, it.port, self.priority, it.since))
    }
}

/// What a run's watchdog has done that may have hidden a deadlock.
pub(crate) struct Interventions {
    /// When it first changed the course of the run, if the routes can form a cycle. If the run ended
    /// with a cycle before the watchdog had done anything, this is the time of that end.
    pub first_at: Option<Time>,
    /// When it first let a paused peer send.
    pub first_release: Option<Time>,
    /// The cycles on which it acted, in order of time.
    pub cycles: Vec<Cycle>,
}

/// A pause of a port between two switches, during which some switch released or flushed.
struct Pause {
    port: PausedPort,
    priority: Priority,
    peer: NodeId,
    /// When that first happened.
    first_action: Time,
    until: Time,
}

/// Collects what is needed to find the cycles. It holds nothing in a run whose switches never act, or
/// whose routes cannot form a cycle.
#[derive(Default)]
pub(crate) struct CycleFinder {
    can_form_cycle: OnceCell<bool>,
    /// When any node, even a host, first probed or released a peer, or flushed a queue.
    first_action: Option<Time>,
    first_release: Option<Time>,
    /// When switches released a peer or flushed a queue, in order.
    actions: Vec<Time>,
    pauses: Vec<Pause>,
    probed: Vec<Cycle>,
    /// When the run ended, and what its paused queues then waited for.
    last_waits: Option<(Time, WaitForGraph)>,
}

impl CycleFinder {
    /// Takes note of a record. Records must come in order of time.
    pub fn observe(&mut self, &Record { at, node, ref event }: &Record, fabric: &Fabric) {
        let topology = &fabric.topology;
        // A paused port first probes its peer after half of the detection time. That is not recorded, but
        // the time that the probe takes on the link changes the run's course too.
        if let Event::PauseEnded { since, .. } = *event
            && let probed_at = since + fabric.settings.watchdog.detection().scaled(0.5)
            && probed_at <= at
            && fabric.settings.watchdog.is_on()
            && *self.can_form_cycle.get_or_init(|| can_form_cycle(fabric))
        {
            self.first_action = Some(self.first_action.map_or(probed_at, |it| it.min(probed_at)));
        }
        match *event {
            Event::WatchdogActed {
                step:
                    WatchdogStep::TimedXon
                    | WatchdogStep::EarlyXon
                    | WatchdogStep::LinkCredit
                    | WatchdogStep::Flush
                    | WatchdogStep::Forward,
                ..
            } if *self.can_form_cycle.get_or_init(|| can_form_cycle(fabric)) => {
                self.first_action.get_or_insert(at);
                if fabric.settings.watchdog.is_lossless() {
                    self.first_release.get_or_insert(at);
                }
                if !topology.is_host(node) {
                    self.actions.push(at);
                }
            }
            Event::PauseEnded { port, priority, since } if self.actions.last() > Some(&since) => {
                let peer = topology.ports(node)[port.index()].peer;
                if !topology.is_host(node)
                    && !topology.is_host(peer)
                    && priority != Priority::ESCAPE
                {
                    let first_action =
                        self.actions[self.actions.partition_point(|&it| it <= since)];
                    let port = PausedPort { node, port, since };
                    self.pauses.push(Pause { port, priority, peer, first_action, until: at });
                }
            }
            // A run ends when its senders have given up, which may be before the watchdog's first probe.
            Event::Blocked { ingress, egress, priority }
                if fabric.settings.watchdog.is_on()
                    && *self.can_form_cycle.get_or_init(|| can_form_cycle(fabric)) =>
            {
                let (_, waits) = self.last_waits.get_or_insert((at, WaitForGraph::default()));
                waits.add(ingress, (node, egress, priority), topology);
            }
            _ => {}
        }
    }

    /// Adds a cycle that a probe has found.
    pub fn add(&mut self, cycle: Cycle) {
        self.probed.push(cycle);
    }

    /// Returns all the cycles, and the time of the first action.
    pub fn finish(mut self, fabric: &Fabric) -> Interventions {
        self.pauses.sort_by_key(|it| (it.first_action, it.port.since));
        // Only a detour round a failure can send a packet straight back.
        let mut paused =
            PausedPorts { by_switch: <_>::default(), allows_u_turns: !fabric.faults.is_empty() };
        let mut cycles = self.probed;
        // A cycle is found when the last of its pauses is added.
        for pause in &self.pauses {
            paused.add(pause);
            if let Some(ports) = paused.shortest_cycle(pause) {
                cycles.push(Cycle {
                    at: pause.first_action,
                    priority: pause.priority,
                    ports,
                    report: None,
                });
            }
        }
        cycles.sort_by_key(|cycle| cycle.at);
        let first_at = self.first_action.into_iter().chain(cycles.first().map(|it| it.at)).min();
        let ends_in_cycle = self.last_waits.filter(|(_, waits)| waits.find_cycle().is_some());
        let first_at = first_at.or(ends_in_cycle.map(|(at, _)| at));
        Interventions { first_at, first_release: self.first_release, cycles }
    }
}

/// Returns whether queues can ever wait for each other in a cycle. That takes a route with a valley,
/// which the fabric either has from the start or gets as a detour. There is no detour round a host that
/// has one link, or round a link that still carries packets.
fn can_form_cycle(Fabric { topology, faults, .. }: &Fabric) -> bool {
    let may_cause_detour = |fault: &Fault| {
        !fault.kind.only_degrades()
            && topology.is_routing_node(fault.node)
            && fault.kind.links().is_none_or(|(peer, _)| topology.is_routing_node(peer))
    };
    faults.iter().any(may_cause_detour) || topology.has_valley()
}

/// The latest pause of each port between switches.
struct PausedPorts<'a> {
    by_switch: FxHashMap<(NodeId, Priority), Vec<&'a Pause>>,
    allows_u_turns: bool,
}

impl<'a> PausedPorts<'a> {
    fn add(&mut self, pause: &'a Pause) {
        let pauses = self.by_switch.entry((pause.port.node, pause.priority)).or_default();
        pauses.retain(|it| it.until >= pause.first_action);
        pauses.push(pause);
    }

    /// Searches breadth first for a cycle through `first`, among the pauses that are under way at its
    /// first action.
    fn shortest_cycle(&self, first: &'a Pause) -> Option<Vec<PausedPort>> {
        let can_follow = |before: &Pause, next: &Pause| {
            next.until >= first.first_action
                && (self.allows_u_turns || next.peer != before.port.node)
        };
        // Parallel links are alike here, so a hop is named by its two switches.
        let hop = |pause: &Pause| (pause.port.node, pause.peer);
        let mut previous = FxHashMap::from_iter([(hop(first), None)]);
        let mut frontier = VecDeque::from([first]);
        while let Some(last) = frontier.pop_front() {
            if last.peer == first.port.node && can_follow(last, first) {
                let trail = std::iter::successors(Some(last), |&it| previous[&hop(it)]);
                let mut ports = Vec::from_iter(trail.map(|it| it.port));
                ports.reverse();
                return Some(ports);
            }
            let onwards = self.by_switch.get(&(last.peer, first.priority)).into_iter().flatten();
            for &next in onwards.filter(|next| can_follow(last, next)) {
                previous.entry(hop(next)).or_insert_with(|| {
                    frontier.push_back(next);
                    Some(last)
                });
            }
        }
        None
    }
}
