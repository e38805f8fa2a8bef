//! Finds the paused queues that each connection uses, with its data or with its ACKs.
//!
//! PFC pauses one priority of a port, so a pause of another priority holds up neither of them.
//!
//! Under ECMP a connection has one path at a time, which is traced from the scenario and from its
//! sender's record of each move. With spraying or flowlets it uses every shortest path
//! from each link that its hosts have towards each other. That is also assumed if the scenario cannot be read.
//! In a run with faults the paths change with time, and `detours` finds them.

use fabric_model::Fabric;
use fabric_model::ecmp::{OpenedQps, Trace, Tracer};
use fabric_model::ids::{MessageId, NodeId, PortId};
use fabric_records::{Error, MessageRow, Records, Sorted, TransferRow, Via, parallel};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::detours::{self, Detours};
use super::pause_history::{Interval, NEVER};
use super::paused_queues::{Connection, Path, PausedQueues};
use super::shortest_paths::Graph;

/// Senders are divided into a shard for each so many connections, and the shards are worked on side by side.
const CONNECTIONS_PER_SHARD: usize = 1 << 15;
/// Each shard reads the lists of all connections, so more would gain little.
const MAX_SHARDS: usize = 29;

/// The paths that may cross paused queues. Many connections share each.
pub struct PausedPaths(Vec<Shard>);

/// The paths of some senders' connections.
#[derive(Default)]
struct Shard {
    paths: Vec<Path>,
    of_queues: FxHashMap<Vec<usize>, u32>,
    of_segments: FxHashMap<([usize; 2], u8), u32>,
    /// The paths of each connection that has any, with the times at which it uses them.
    uses: FxHashMap<u64, Box<[(Interval, u32)]>>,
}

/// What is known of the ways that packets took in one run.
struct Routing<'a> {
    paused: &'a PausedQueues<'a>,
    tracer: Option<Tracer<'a>>,
    graph: Graph<'a>,
    detours: Option<Detours<'a>>,
}

impl PausedPaths {
    pub fn of(
        records: &Records,
        fabric: Option<&Fabric>,
        paused: &PausedQueues,
    ) -> Result<Self, Error> {
        let ack_priority = fabric.and_then(|it| it.settings.nic.ack_priority).map(u8::from);
        let events = || (!records.faults.is_empty()).then(|| detours::events(records)).transpose();
        let (events, connections) = parallel::join(events, || connections(records));
        let (events, connections, moves) = (events?, connections?, moves(records)?);
        let routing = Routing {
            paused,
            tracer: fabric.and_then(Tracer::new),
            graph: Graph::without(records, fabric, &Default::default()),
            detours: events.is_some().then(|| Detours::new(records, fabric, paused)),
        };
        let shards = connections.len().div_ceil(CONNECTIONS_PER_SHARD).clamp(1, MAX_SHARDS);
        let of_shard = |place: usize| {
            let (mut shard, mut history) = (Shard::default(), OpenedQps::default());
            let mut events = events.iter().flat_map(Sorted::iter).peekable();
            let mut moves = moves.iter().peekable();
            for [number, id, hosts, priority] in connections.iter() {
                let (src, dst, of_data) =
                    ((hosts >> u32::BITS) as u32, hosts as u32, priority as u8);
                if src as usize % shards != place {
                    continue;
                }
                let connection =
                    Connection { src, dst, of_data, of_acks: ack_priority.unwrap_or(of_data) };
                let trace = routing.tracer.as_ref().and_then(|tracer| {
                    let priority = of_data.try_into().ok()?;
                    tracer.open(&mut history, (NodeId(src), NodeId(dst)), priority, MessageId(id))
                });
                let (is_due, is_own) =
                    (|it: &[u64; 4]| it[0] <= number, |it: &[u64; 4]| it[0] == number);
                let events = events.peeking_take_while(is_due).filter(is_own);
                let moves = moves.peeking_take_while(is_due).filter(is_own);
                shard.add(number, routing.uses(connection, trace, events, moves));
            }
            shard
        };
        Ok(Self(parallel::map(0..shards, of_shard)))
    }

    /// The numbers of the paths that a `connection` of the host `src` took while it was sending during this `span`.
    pub fn of_connection(
        &self,
        src: u32,
        connection: u64,
        span: Interval,
    ) -> impl Iterator<Item = usize> {
        let place = src as usize % self.0.len();
        let uses = self.0[place].uses.get(&connection).into_iter().flatten();
        let uses = uses.filter(move |(used, _)| used.touches(span));
        uses.map(move |&(_, index)| index as usize * self.0.len() + place)
    }

    pub fn get(&self, number: usize) -> &Path {
        &self.0[number % self.0.len()].paths[number / self.0.len()]
    }
}

impl Shard {
    fn add(&mut self, connection: u64, uses: Vec<(Interval, Path)>) {
        let mut numbered = Vec::from_iter(
            uses.into_iter().filter_map(|(span, it)| Some((span, self.index_of(it)?))),
        );
        numbered.sort_unstable_by_key(|&(span, index)| (index, span.from_ns));
        numbered.dedup_by(|(span, index), (earlier, same)| {
            let goes_on = index == same && earlier.touches(*span);
            if goes_on {
                earlier.include(*span);
            }
            goes_on
        });
        if !numbered.is_empty() {
            self.uses.insert(connection, numbered.as_slice().into());
        }
    }

    fn index_of(&mut self, path: Path) -> Option<u32> {
        let next = self.paths.len() as u32;
        let index = match &path {
            Path::Queues(queues) if queues.is_empty() => return None,
            Path::Queues(queues) => *self.of_queues.entry(queues.clone()).or_insert(next),
            Path::Segment(segment, priority) => {
                *self.of_segments.entry((segment.identity(), *priority)).or_insert(next)
            }
        };
        if index == next {
            self.paths.push(path);
        }
        Some(index)
    }
}

impl Routing<'_> {
    /// Returns the paths of a `connection`, each with the time for which it uses that. The `trace` is its first
    /// path, if it has one at a time.
    fn uses(
        &self,
        connection: Connection,
        trace: Option<Trace>,
        events: impl Iterator<Item = [u64; 4]>,
        moves: impl Iterator<Item = [u64; 4]>,
    ) -> Vec<(Interval, Path)> {
        let Self { paused, tracer, graph, detours } = self;
        let Connection { src, dst, of_data, of_acks } = connection;
        let Some(first) = trace else {
            let ways = [((src, dst), of_data), ((dst, src), of_acks)];
            let ends = ways.into_iter().flat_map(|((a, b), priority)| {
                graph.only_ports(a, b).flat_map(move |port| paused.at(port, priority))
            });
            let mut uses = vec![(Interval::ALWAYS, Path::Queues(ends.collect()))];
            match detours {
                Some(detours) => uses.extend(detours.uses(connection, &[], events)),
                None => uses.extend(ways.into_iter().flat_map(|((a, b), priority)| {
                    paused
                        .on_all(graph.shortest_paths(a, b), priority)
                        .map(|it| (Interval::ALWAYS, it))
                })),
            }
            return uses;
        };
        let mut traces = vec![(Interval::ALWAYS, first)];
        for [_, at_ns, port, entropy] in moves {
            let port = (port as u16).checked_sub(1).map(PortId);
            let moved = |port| tracer.as_ref()?.moved(&traces[0].1, port, entropy as u16);
            if let Some(trace) = port.and_then(moved) {
                traces.last_mut().expect("there is a first").0.until_ns = at_ns;
                traces.push((Interval { from_ns: at_ns, until_ns: NEVER }, trace));
            }
        }
        match detours {
            Some(detours) => detours.uses(connection, &traces, events),
            None => traces.iter().map(|(span, it)| (*span, paused.on(it, connection))).collect(),
        }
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
    let of_transfers = |rows: &[TransferRow]| {
        let firsts = rows.iter().filter(|it| it.sequence == 0);
        Vec::from_iter(firsts.filter_map(|it| opened(&it.as_message())))
    };
    records.transfers.summarise(of_transfers, |found| qps.extend(found))?;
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
