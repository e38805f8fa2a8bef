//! Finds the paused queues that each connection uses in a run with faults, and when.
//!
//! A fault or a timeout can move a connection to another path. Switches then record the ports that
//! its data took, but not those of its ACKs. So those are traced by the routes of each period in
//! which the same links are down, and by the sender's record of each move. If the data still strays from
//! its trace, the sender has left a dead port, and the ACKs are taken to cross every shortest path that is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use fabric_model::Fabric;
use fabric_model::ecmp::{Hops, Trace, Tracer};
use fabric_model::ids::NodeId;
use fabric_records::{Error, FaultRow, MessageRow, PortRow, Records, Sorted, Tier, TransferRow};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::pause_history::{Interval, NEVER};
use super::paused_queues::{Connection, Path, PausedQueues};
use super::shortest_paths::{Graph, PortKey};

/// In an event, this stands in place of a port if the event is the time of a message.
const MESSAGE: u64 = u64::MAX;

/// Lists `[connection, from_ns, until_ns, port]` for each port that data is recorded to have crossed,
/// and the same with [`MESSAGE`] for each message.
pub fn events(records: &Records) -> Result<Sorted<4>, Error> {
    let hosts = records.nodes.iter().filter(|it| it.tier == Tier::Host).map(|it| it.node);
    let hosts = FxHashSet::from_iter(hosts);
    let of_hosts = records.ports.iter().filter(|it| hosts.contains(&it.node));
    let senders =
        FxHashMap::from_iter(of_hosts.map(|it| ((it.peer, it.peer_port), (it.node, it.port))));
    let mut events = records.paths.sorter();
    records.paths.for_each(|row| {
        // A host records nothing, so its port is known from the switch that the data came in at.
        let first = row.ingress_ports().filter_map(|port| senders.get(&(row.node, port)).copied());
        for (node, port) in first.chain(row.ports().map(|port| (row.node, port))) {
            let port = u64::from(node) << u16::BITS | u64::from(port);
            events.push([row.connection, row.from_ns, row.until_ns, port]);
        }
    })?;
    let of_message = |message: &MessageRow| {
        let (connection, span) = message.connection.zip(Interval::of(message))?;
        message.uses_network().then_some([connection, span.from_ns, span.until_ns, MESSAGE])
    };
    let of_messages = |rows: &[MessageRow]| Vec::from_iter(rows.iter().filter_map(of_message));
    let of_transfers = |rows: &[TransferRow]| {
        Vec::from_iter(rows.iter().filter_map(|it| of_message(&it.as_message())))
    };
    records.messages.summarise(of_messages, |found| events.extend(found))?;
    records.transfers.summarise(of_transfers, |found| events.extend(found))?;
    Ok(events.sort())
}

/// The routes of a run with faults.
pub struct Detours<'a> {
    records: &'a Records,
    fabric: Option<&'a Fabric>,
    paused: &'a PausedQueues<'a>,
    /// In order, the periods in which the same links are down. Each lasts until switches have
    /// reconverged after its end, so they overlap.
    periods: Vec<Interval>,
    /// The routes of the periods that have been asked about.
    routes: Vec<OnceLock<Routes<'a>>>,
}

/// What is left of the fabric in one period.
struct Routes<'a> {
    down: FxHashSet<PortKey>,
    graph: Graph<'a>,
    tracer: Option<Tracer<'a>>,
}

impl<'a> Detours<'a> {
    pub fn new(
        records: &'a Records,
        fabric: Option<&'a Fabric>,
        paused: &'a PausedQueues<'a>,
    ) -> Self {
        let faults = records.faults.iter().filter(|it| it.kind.cuts_links());
        let changes = faults.flat_map(|fault| [fault.from_ns, fault.until_ns.unwrap_or(NEVER)]);
        let changes = BTreeSet::from_iter(changes.chain([NEVER]));
        let lag_ns = fabric.map_or(0, |it| it.settings.routing.reconvergence.as_nanos());
        // The first period has no faults, even if one begins at once, because routes begin so.
        let periods = [0].into_iter().chain(changes).tuple_windows();
        let periods = periods.map(|(from_ns, next_ns): (u64, u64)| Interval {
            from_ns,
            until_ns: next_ns.saturating_add(lag_ns),
        });
        let (periods, routes) = periods.map(|it| (it, OnceLock::new())).unzip();
        Self { records, fabric, paused, periods, routes }
    }

    /// Returns the paths that a `connection` with these `events` used, each with the time for
    /// which it did. If it has one path at a time, the `traces` are those that it would have had without faults.
    pub fn uses(
        &self,
        connection: Connection,
        traces: &[(Interval, Trace)],
        events: impl Iterator<Item = [u64; 4]>,
    ) -> Vec<(Interval, Path)> {
        let (mut periods, mut crossed) = (BTreeSet::new(), BTreeMap::<_, Interval>::new());
        for [_, from_ns, until_ns, port] in events {
            let span = Interval { from_ns, until_ns };
            let during = self.periods_during(span);
            if port != MESSAGE {
                let port = ((port >> u16::BITS) as u32, port as u16);
                crossed.entry((during.start, during.end, port)).or_insert(span).include(span);
            }
            periods.extend(during);
        }

        let (paused, is_recorded) = (self.paused, !self.records.paths.is_empty());
        let Connection { src, dst, of_data, of_acks } = connection;
        let (mut uses, mut on_course) = (Vec::new(), FxHashSet::default());
        let shortest = |period, span, (a, b), priority| {
            let paths = self.routes(period).graph.shortest_paths(a, b);
            paused.on_all(paths, priority).map(move |path| (span, path))
        };
        for period in periods {
            let (span, routes) = (self.periods[period], self.routes(period));
            if traces.is_empty() {
                uses.extend(shortest(period, span, (src, dst), of_data));
                uses.extend(shortest(period, span, (dst, src), of_acks));
            }
            for (held, trace) in traces.iter().filter(|(held, _)| held.touches(span)) {
                let tracer = routes.tracer.as_ref().filter(|_| !routes.down.is_empty());
                let now = tracer.and_then(|tracer| tracer.retrace(trace));
                let Trace { data, acks, .. } = now.as_ref().unwrap_or(trace);
                let (data, acks) = (routes.ports_for(data), routes.ports_for(acks));
                on_course.extend(data.iter().filter(|_| is_recorded).map(|&port| (period, port)));
                // A message can be paused at its sender for so long that no switch records it.
                let traced = data.iter().filter(|(node, _)| !is_recorded || *node == src);
                let hops =
                    traced.map(|&it| (it, of_data)).chain(acks.iter().map(|&it| (it, of_acks)));
                let queues = hops.flat_map(|(port, priority)| paused.at(port, priority)).collect();
                let (from_ns, until_ns) =
                    (span.from_ns.max(held.from_ns), span.until_ns.min(held.until_ns));
                uses.push((Interval { from_ns, until_ns }, Path::Queues(queues)));
            }
        }
        for ((first, end, port), span) in crossed {
            uses.push((span, Path::Queues(paused.at(port, of_data).collect())));
            if !traces.is_empty() && !(first..end).any(|period| on_course.contains(&(period, port)))
            {
                uses.extend((first..end).flat_map(|it| shortest(it, span, (dst, src), of_acks)));
            }
        }
        uses
    }

    fn periods_during(&self, span: Interval) -> std::ops::Range<usize> {
        let first = self.periods.partition_point(|it| it.until_ns < span.from_ns);
        first..self.periods.partition_point(|it| it.from_ns <= span.until_ns).max(first)
    }

    fn routes(&self, period: usize) -> &Routes<'a> {
        let (records, at_ns) = (self.records, self.periods[period].from_ns);
        self.routes[period].get_or_init(|| {
            let is_in_force = |fault: &&FaultRow| {
                period > 0 && (fault.from_ns..fault.until_ns.unwrap_or(NEVER)).contains(&at_ns)
            };
            let faults = Vec::from_iter(
                records.faults.iter().filter(|it| it.kind.cuts_links()).filter(is_in_force),
            );
            let is_cut = |link: &&PortRow| {
                faults.iter().any(|fault| {
                    fault.a == link.node
                        && fault.b.is_none_or(|it| it == link.peer)
                        && fault.port.is_none_or(|it| it == link.port)
                })
            };
            let cut = Vec::from_iter(records.ports.iter().filter(is_cut));
            let down = cut.iter().flat_map(|it| [(it.node, it.port), (it.peer, it.peer_port)]);
            let down = FxHashSet::from_iter(down);
            let graph = Graph::without(records, self.fabric, &down);
            let lost =
                cut.iter().filter(|it| graph.ports_between(it.node, it.peer).next().is_none());
            let lost = lost.map(|it| (NodeId(it.node), NodeId(it.peer)));
            let tracer = self.fabric.and_then(|fabric| Tracer::around(fabric, lost));
            Routes { down, graph, tracer }
        })
    }
}

impl Routes<'_> {
    /// The ports of a traced path. In place of a link that is down, a switch takes any other link to
    /// the same neighbour.
    fn ports_for(&self, hops: &Hops) -> Vec<PortKey> {
        let mut ports = Vec::new();
        for (index, (node, port)) in hops.iter().enumerate() {
            let own = (node.0, port.number());
            match hops.get(index + 1).filter(|_| self.down.contains(&own)) {
                Some((next, _)) => ports.extend(self.graph.ports_between(node.0, next.0)),
                None => ports.push(own),
            }
        }
        ports
    }
}
