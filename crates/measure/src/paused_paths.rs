//! Finds the paused queues that each connection uses, with its data or with its ACKs.
//!
//! PFC pauses one priority of a port, so a pause of another priority holds up neither of them.
//!
//! Under ECMP a connection has one path at a time, which is traced from the scenario and from its
//! sender's record of each move. With spraying or flowlets it uses every shortest path
//! from each link that its hosts have towards each other. That is also assumed if the scenario cannot be read.
//! In a run with faults the paths change with time, and `detours` finds them.

use std::collections::{BTreeSet, VecDeque};

use fabric_model::Fabric;
use fabric_model::ecmp::{OpenedQps, Trace, Tracer};
use fabric_model::ids::{MessageId, NodeId, PortId, Priority};
use fabric_model::topology::Topology;
use fabric_records::{Error, MessageRow, PortRow, Records, Sorted, Tier, Via};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::detours::{self, Detours};
use super::pause_history::{Interval, NEVER};

/// A node, and the number of one of its ports.
pub type PortKey = (u32, u16);

/// One priority of a port, which was paused at some time.
#[derive(Clone, Copy)]
pub struct PausedQueue<'a> {
    pub port: &'a PortRow,
    pub priority: u8,
}

/// All of a run's paused queues. Elsewhere, a queue is known by its position among them.
pub struct PausedQueues<'a> {
    /// In the order of the run's ports.
    pub all: Vec<PausedQueue<'a>>,
    /// Each queue's position, by its node, port and priority.
    pub indices: FxHashMap<(u32, u16, u8), usize>,
}

impl<'a> PausedQueues<'a> {
    pub fn of(records: &'a Records) -> Result<Self, Error> {
        let mut priorities = FxHashMap::<_, BTreeSet<u8>>::default();
        records.pauses.for_each(|pause| {
            priorities.entry((pause.node, pause.port)).or_default().insert(pause.priority);
        })?;
        let of_port = |port: &'a PortRow| {
            let own = priorities.remove(&(port.node, port.port)).unwrap_or_default();
            own.into_iter().map(move |priority| PausedQueue { port, priority })
        };
        let all = Vec::from_iter(records.ports.iter().flat_map(of_port));
        let indices = all.iter().map(|it| (it.port.node, it.port.port, it.priority)).zip(0..);
        Ok(Self { indices: indices.collect(), all })
    }

    /// The queues of a port that can hold up a `priority`. The watchdog can move a packet of any
    /// priority to the escape class.
    pub fn at(&self, (node, port): PortKey, priority: u8) -> impl Iterator<Item = usize> {
        let find = move |it| self.indices.get(&(node, port, it)).copied();
        [priority, Priority::ESCAPE.into()].into_iter().filter_map(find)
    }

    /// The queues that can hold up the data or the ACKs of a `connection` on the paths of a `trace`.
    fn on(&self, trace: &Trace, connection: Connection) -> Vec<usize> {
        let data = trace.data.iter().map(|hop| (hop, connection.of_data));
        let hops = data.chain(trace.acks.iter().map(|hop| (hop, connection.of_acks)));
        hops.flat_map(|((node, port), priority)| self.at((node.0, port.number()), priority))
            .collect()
    }

    /// Whether `queue` is among those that [`Self::at`] gives for its port and this `priority`.
    pub fn holds_up(&self, queue: usize, priority: u8) -> bool {
        [priority, Priority::ESCAPE.into()].contains(&self.all[queue].priority)
    }
}

/// The hosts of a connection, and the priorities of its two directions.
#[derive(Clone, Copy)]
pub struct Connection {
    pub src: u32,
    pub dst: u32,
    pub of_data: u8,
    pub of_acks: u8,
}

/// The paths that cross paused queues. A path is known only by those queues, so many connections
/// share one.
#[derive(Default)]
pub struct PausedPaths {
    /// For each path, its queues, as indices into the list of paused queues.
    paths: Vec<Vec<usize>>,
    indices: FxHashMap<Vec<usize>, u32>,
    /// A connection that is not traced has two parts: the links of its two hosts, and the links
    /// between their switches. A connection that crosses no paused queue has no entry.
    of_qps: FxHashMap<u64, [Option<u32>; 2]>,
    /// The paths that a connection uses for only some of the time, because of faults or timeouts.
    for_a_time: FxHashMap<u64, Vec<(Interval, u32)>>,
}

impl PausedPaths {
    pub fn of(
        records: &Records,
        fabric: Option<&Fabric>,
        paused: &PausedQueues,
    ) -> Result<Self, Error> {
        let ack_priority = fabric.and_then(|it| it.settings.nic.ack_priority).map(u8::from);
        let tracer = fabric.and_then(Tracer::new);
        let mut history = OpenedQps::default();
        let mut graph = Graph::without(records, fabric, &FxHashSet::default());
        let mut between_switches = FxHashMap::default();
        let events = (!records.faults.is_empty()).then(|| detours::events(records)).transpose()?;
        let mut detours = events.is_some().then(|| Detours::new(records, fabric, paused));
        let mut events = events.iter().flat_map(Sorted::iter).peekable();
        let moves = moves(records)?;
        let mut moves = moves.iter().peekable();
        let mut all = Self::default();
        for [number, id, hosts, priority] in connections(records)?.iter() {
            let (src, dst) = ((hosts >> u32::BITS) as u32, hosts as u32);
            let of_data = priority as u8;
            let of_acks = ack_priority.unwrap_or(of_data);
            let connection = Connection { src, dst, of_data, of_acks };
            let trace = tracer.as_ref().and_then(|tracer| {
                let priority = of_data.try_into().ok()?;
                tracer.open(&mut history, (NodeId(src), NodeId(dst)), priority, MessageId(id))
            });
            if let Some(detours) = &mut detours {
                let own = events
                    .peeking_take_while(|&[of, ..]| of <= number)
                    .filter(|&[of, ..]| of == number);
                let uses = detours.uses(connection, trace.as_ref(), own);
                let paths = Vec::from_iter(
                    uses.into_iter()
                        .filter_map(|(span, queues)| Some((span, all.index_of(queues)?))),
                );
                all.for_a_time.extend((!paths.is_empty()).then_some((number, paths)));
            }
            let parts = match trace {
                Some(_) if detours.is_some() => continue,
                Some(trace) => {
                    let own = moves.peeking_take_while(|&[of, ..]| of <= number);
                    let own = own.filter(|&[of, ..]| of == number);
                    let later = own.filter_map(|[_, at_ns, port, entropy]| {
                        let port = PortId((port as u16).checked_sub(1)?);
                        Some((at_ns, tracer.as_ref()?.moved(&trace, port, entropy as u16)?))
                    });
                    let first = all.index_of(paused.on(&trace, connection));
                    let later = later.map(|(at_ns, it)| (at_ns, paused.on(&it, connection)));
                    [all.add_moves(number, first, later), None]
                }
                None => {
                    let ends = graph.only_links(src, dst);
                    let queues =
                        ends.flat_map(|it| paused.at(it, of_data).chain(paused.at(it, of_acks)));
                    let edges = all.index_of(queues.unique().collect());
                    let [a, b] = graph.switches_of(src, dst);
                    let middle = between_switches
                        .entry((a.min(b), a.max(b), of_data))
                        .or_insert_with(|| {
                            let both_ways = [(a, b), (b, a)]
                                .map(|(a, b)| graph.on_shortest_paths(a, b, &paused.all));
                            let mut queues = Vec::from_iter(both_ways.into_iter().kmerge());
                            queues.retain(|&it| {
                                paused.holds_up(it, of_data) || paused.holds_up(it, of_acks)
                            });
                            all.index_of(queues)
                        });
                    [edges, *middle]
                }
            };
            if parts != [None; 2] {
                all.of_qps.insert(number, parts);
            }
        }
        Ok(all)
    }

    /// The indices of the paths that a `connection` took while it was sending during this `span`.
    pub fn of_connection(&self, connection: u64, span: Interval) -> impl Iterator<Item = usize> {
        let parts = self.of_qps.get(&connection);
        let timed = self.for_a_time.get(&connection);
        let timed = timed.into_iter().flatten().filter(move |(used, _)| used.touches(span));
        let always = parts.into_iter().flatten().flatten();
        always.chain(timed.map(|(_, path)| path)).map(|&path| path as usize)
    }

    /// The paused queues on one path.
    pub fn queues(&self, path: usize) -> &[usize] {
        &self.paths[path]
    }

    /// Notes when the connection `number` is on its `first` path, and on each of the `later` ones, which
    /// come with the time of the move. Returns the first path if it never leaves that.
    fn add_moves(
        &mut self,
        number: u64,
        first: Option<u32>,
        later: impl Iterator<Item = (u64, Vec<usize>)>,
    ) -> Option<u32> {
        let later = Vec::from_iter(later.map(|(at_ns, queues)| (at_ns, self.index_of(queues))));
        if later.is_empty() {
            return first;
        }
        let all = [(0, first)].into_iter().chain(later).chain([(NEVER, None)]).tuple_windows();
        let used = all.filter_map(|((from_ns, path), (until_ns, _))| {
            Some((Interval { from_ns, until_ns }, path?))
        });
        self.for_a_time.insert(number, used.collect());
        None
    }

    fn index_of(&mut self, queues: Vec<usize>) -> Option<u32> {
        if queues.is_empty() {
            return None;
        }
        let index = self.indices.entry(queues).or_insert_with_key(|queues| {
            self.paths.push(queues.clone());
            self.paths.len() as u32 - 1
        });
        Some(*index)
    }
}

/// Lists `[connection, first message, hosts, priority]`. The tracer needs each sender's connections in
/// the order in which they were opened.
fn connections(records: &Records) -> Result<Sorted<4>, Error> {
    let opened = |&MessageRow { id, src, dst, priority, connection, sequence, via, .. }: &_| {
        let connection = connection.filter(|_| (sequence, via) == (Some(0), Via::Network))?;
        Some([connection, id, u64::from(src) << u32::BITS | u64::from(dst), priority.into()])
    };
    let mut qps = records.messages.sorter();
    let of_rows = |rows: &[MessageRow]| Vec::from_iter(rows.iter().filter_map(opened));
    records.messages.summarise(of_rows, |found| qps.extend(found))?;
    records.transfers.for_each(|it| qps.extend(opened(&it.as_message())))?;
    Ok(qps.sort())
}

/// Lists `[connection, at_ns, port, entropy]` for each time that timeouts moved a connection.
fn moves(records: &Records) -> Result<Sorted<4>, Error> {
    let mut moves = records.moves.sorter();
    records.moves.for_each(|it| {
        moves.push([it.connection, it.at_ns, it.port.into(), it.entropy.into()]);
    })?;
    Ok(moves.sort())
}

/// The topology, as the `ports` table gives it.
pub struct Graph<'a> {
    links: FxHashMap<u32, Vec<&'a PortRow>>,
    hosts: FxHashSet<u32>,
    /// The scenario's topology, if it has planes or a storage network to choose among.
    planes: Option<&'a Topology>,
    /// For each node that has been asked about, the number of hops to every other node.
    distances: FxHashMap<u32, FxHashMap<u32, u32>>,
}

impl<'a> Graph<'a> {
    /// What is left of the topology if these ports are `down`.
    pub fn without(
        records: &'a Records,
        fabric: Option<&'a Fabric>,
        down: &FxHashSet<PortKey>,
    ) -> Self {
        let mut links = FxHashMap::<_, Vec<_>>::default();
        for port in records.ports.iter().filter(|it| !down.contains(&(it.node, it.port))) {
            links.entry(port.node).or_default().push(port);
        }
        let hosts = records.nodes.iter().filter(|it| it.tier == Tier::Host).map(|it| it.node);
        let planes = fabric.map(|it| &it.topology).filter(|it| it.uses_all_planes());
        Self { links, hosts: hosts.collect(), planes, distances: FxHashMap::default() }
    }

    /// The links of `host` that may carry its packets to `other`, which is a host or that host's switch.
    fn links_towards(&self, host: u32, other: u32) -> impl Iterator<Item = &'a PortRow> {
        let planes = self.planes.filter(|it| it.is_host(NodeId(host)) && it.is_host(NodeId(other)));
        self.links.get(&host).into_iter().flatten().copied().filter(move |link| {
            planes.is_none_or(|it| {
                it.ports_towards(NodeId(host), NodeId(other)).any(|it| it.number() == link.port)
            })
        })
    }

    fn only_link(&self, host: u32, other: u32) -> Option<&'a PortRow> {
        self.links_towards(host, other).exactly_one().ok()
    }

    /// For each of two hosts that has only one link towards the other, the ports at both ends of that.
    fn only_links(&self, a: u32, b: u32) -> impl Iterator<Item = PortKey> {
        let links = self.only_link(a, b).into_iter().chain(self.only_link(b, a));
        links.flat_map(|it| [(it.node, it.port), (it.peer, it.peer_port)])
    }

    /// For each of two hosts, the one switch through which it reaches the other, or else the host itself.
    pub fn switches_of(&self, a: u32, b: u32) -> [u32; 2] {
        [(a, b), (b, a)].map(|(host, other)| self.only_link(host, other).map_or(host, |it| it.peer))
    }

    /// The ports of `node` that lead to `peer`.
    pub fn ports_between(&self, node: u32, peer: u32) -> impl Iterator<Item = PortKey> {
        let links = self.links.get(&node).into_iter().flatten();
        links.filter(move |link| link.peer == peer).map(|link| (link.node, link.port))
    }

    /// The indices of those `queues` that lie on a shortest path from `a` to `b`. A host uses all its
    /// planes, even if one is longer, so its paths are the shortest from each of its links.
    pub fn on_shortest_paths(&mut self, a: u32, b: u32, queues: &[PausedQueue]) -> Vec<usize> {
        let starts = match self.planes.is_some_and(|it| it.is_host(NodeId(a))) {
            true => Vec::from_iter(self.links_towards(a, b).map(|link| link.peer).unique()),
            false => vec![a],
        };
        for &end in starts.iter().chain([&b]) {
            if !self.distances.contains_key(&end) {
                self.distances.insert(end, self.distances_from(end));
            }
        }
        let from_b = &self.distances[&b];
        let starts =
            starts.iter().filter_map(|it| Some((*it, &self.distances[it], *from_b.get(it)?)));
        let starts = Vec::from_iter(starts);
        let may_pass = |node| node == a || node == b || !self.hosts.contains(&node);
        let is_on_path = |&index: &usize| {
            let &PortRow { node, peer, .. } = queues[index].port;
            let is_on_path_from =
                |&(start, from_start, shortest): &(u32, &FxHashMap<_, u32>, u32)| {
                    let hops = || Some(from_start.get(&node)? + 1 + from_b.get(&peer)?);
                    match node == a && start != a {
                        true => peer == start,
                        false => peer != a && hops() == Some(shortest),
                    }
                };
            starts.iter().any(is_on_path_from) && may_pass(node) && may_pass(peer)
        };
        (0..queues.len()).filter(is_on_path).collect()
    }

    /// A breadth-first search, in which hosts forward nothing.
    fn distances_from(&self, origin: u32) -> FxHashMap<u32, u32> {
        let mut distances = FxHashMap::from_iter([(origin, 0)]);
        let mut queue = VecDeque::from([(origin, 0)]);
        while let Some((node, hops)) = queue.pop_front() {
            for link in self.links.get(&node).into_iter().flatten() {
                distances.entry(link.peer).or_insert_with(|| {
                    if !self.hosts.contains(&link.peer) {
                        queue.push_back((link.peer, hops + 1));
                    }
                    hops + 1
                });
            }
        }
        distances
    }
}
