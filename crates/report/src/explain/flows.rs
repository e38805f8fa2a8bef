//! A run's connections: what each carried when, and which way it went.

use fabric_model::ecmp::{OpenedQps, Tracer};
use fabric_model::ids::{MessageId, NodeId, PortId};
use fabric_records::{Error, MessageRow, Records, Summary, Table};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::scene::{End, Lane, Span};
use crate::measure::delivered_ns;

/// A connection.
pub(super) struct Flow<'a> {
    pub number: u64,
    /// In order of sequence. There is at least one.
    pub messages: &'a [Carried<'a>],
    pub priority: u8,
    pub src: u32,
    /// The ports that its data leaves by. If the way is not known, only the first and the last.
    pub path: SmallVec<[End; 6]>,
}

/// A message, from its start until it was acknowledged or the run ended.
pub(super) struct Carried<'a> {
    pub row: &'a MessageRow,
    pub span: Span,
    connection: u64,
    sequence: u64,
}

/// The connections that come in on one link and leave by one port.
pub(super) struct Turn {
    pub out: End,
    /// The place of each, and the time from its first message to its last.
    flows: Vec<(u32, Span)>,
}

/// The data or the ACKs of the connection at `place` leave by `lane`, and then by `out`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Passage {
    lane: Lane,
    out: End,
    place: u32,
}

pub(super) struct Flows<'a> {
    /// In order of number, which is the order in which each sender opened its own.
    flows: Vec<Flow<'a>>,
    /// Where the data and the ACKs that leave by a lane go next, for the lanes that were paused.
    turns: FxHashMap<Lane, Vec<Turn>>,
    /// Until when the paths are certain. `None` if only their ends are known.
    pub certain_until_ns: Option<u64>,
}

/// What went wrong anywhere in a run.
pub(super) struct Troubles {
    /// The lanes that were ever paused.
    paused: FxHashSet<Lane>,
    /// A fault moves routes, and a sender that hears nothing after a drop tries another path.
    first_upset_ns: u64,
}

impl Troubles {
    pub fn of(records: &Records) -> Result<Self, Error> {
        let mut paused = FxHashSet::default();
        records.pauses.for_each(|it| _ = paused.insert(((it.node, it.port), it.priority)))?;
        let faults = records.faults.iter().map(|fault| fault.from_ns);
        let mut first_upset_ns = faults.min().unwrap_or(u64::MAX);
        records.drops.for_each(|drop| first_upset_ns = first_upset_ns.min(drop.at_ns))?;
        Ok(Self { paused, first_upset_ns })
    }
}

impl<'a> Flow<'a> {
    fn of(messages: &'a [Carried<'a>]) -> Self {
        let Carried { connection: number, row: &MessageRow { priority, src, .. }, .. } =
            messages[0];
        Self { number, messages, priority, src, path: SmallVec::new() }
    }

    /// From the start of its first message to the end of its last.
    pub fn life(&self) -> Span {
        let last = &self.messages[self.messages.len() - 1];
        Span { until_ns: last.span.until_ns, ..self.messages[0].span }
    }

    pub fn during(&self, span: Span) -> &[Carried<'a>] {
        span.among(self.messages, |message| message.span)
    }

    /// Whether its data leaves by this lane.
    pub fn takes(&self, (end, priority): Lane) -> bool {
        self.priority == priority && self.path.contains(&end)
    }

    /// The payload that it delivered within `span`, if each message moved at an even pace.
    pub fn bytes_during(&self, span: Span) -> f64 {
        let delivered = self.during(span).iter().filter(|it| delivered_ns(it.row).is_some());
        let share =
            |it: &Carried| it.span.overlap_ns(span) as f64 / it.span.length_ns().max(1) as f64;
        delivered.map(|message| message.row.bytes as f64 * share(message)).sum()
    }
}

impl<'a> Flows<'a> {
    /// Gathers the messages that were [`carried`].
    pub fn of(
        carried: &'a [Carried<'a>],
        records: &Records,
        troubles: &Troubles,
        tracer: Option<&Tracer>,
    ) -> Self {
        // Flows are large. Once it is known how many there are, each is made in its place.
        let connections: Vec<_> =
            carried.par_chunk_by(|a, b| a.connection == b.connection).collect();
        let mut flows = Self {
            flows: connections.into_par_iter().map(Flow::of).collect(),
            turns: FxHashMap::default(),
            certain_until_ns: None,
        };
        match tracer.and_then(|tracer| flows.trace(tracer, &troubles.paused)) {
            Some(()) => flows.certain_until_ns = Some(troubles.first_upset_ns),
            None => flows.keep_to_the_edges(records),
        }
        flows
    }

    /// Finds every path, for all senders side by side.
    fn trace(&mut self, tracer: &Tracer, paused: &FxHashSet<Lane>) -> Option<()> {
        let ack_priority = tracer.fabric().settings.nic.ack_priority;
        let with_sender = self.flows.par_iter_mut().enumerate();
        let mut by_sender: Vec<_> =
            with_sender.map(|(place, flow)| (flow.src, place as u32, flow)).collect();
        by_sender.par_sort_unstable_by_key(|&(src, place, _)| (src, place));

        let of_sender = |flows: &mut [(u32, u32, &mut Flow)]| {
            let (mut history, mut passages) = (OpenedQps::default(), Vec::new());
            // These rows lie far apart. A loop that does nothing else waits for many at once.
            let firsts = flows.iter().map(|(.., flow)| flow.messages[0].row);
            let firsts = Vec::from_iter(firsts.map(|row| (row.id, row.dst, row.priority)));
            for (&mut (src, place, ref mut flow), (id, dst, priority)) in
                flows.iter_mut().zip(firsts)
            {
                let (hosts, class) = ((NodeId(src), NodeId(dst)), priority.try_into().ok()?);
                let trace = tracer.open(&mut history, hosts, class, MessageId(id))?;
                flow.path = trace.data.iter().map(end_of).collect();
                let ack_priority = ack_priority.map_or(priority, u8::from);
                for (hops, priority) in [(trace.data, priority), (trace.acks, ack_priority)] {
                    let all = hops.array_windows().map(|[from, to]| Passage {
                        lane: (end_of(from), priority),
                        out: end_of(to),
                        place,
                    });
                    passages.extend(all.filter(|passage| paused.contains(&passage.lane)));
                }
            }
            Some(passages)
        };
        let senders = by_sender.par_chunk_by_mut(|a, b| a.0 == b.0);
        let mut passages = senders.map(of_sender).collect::<Option<Vec<_>>>()?.concat();
        passages.par_sort_unstable();
        let lanes = passages.par_chunk_by(|a, b| a.lane == b.lane);
        self.turns = lanes.map(|passages| (passages[0].lane, self.turns_of(passages))).collect();
        Some(())
    }

    /// Of one lane's `passages`, in the order of their first use.
    fn turns_of(&self, passages: &[Passage]) -> Vec<Turn> {
        let with_life = |it: &Passage| (it.place, self.flows[it.place as usize].life());
        let turn = |alike: &[Passage]| Turn {
            out: alike[0].out,
            flows: alike.iter().map(with_life).collect(),
        };
        let mut turns: Vec<_> = passages.chunk_by(|a, b| a.out == b.out).map(turn).collect();
        turns.sort_by_key(|turn| turn.flows[0].0);
        turns
    }

    /// Whatever switches choose, a host with one link sends and receives on it.
    fn keep_to_the_edges(&mut self, records: &Records) {
        let mut links = FxHashMap::<_, Vec<_>>::default();
        records.ports.iter().for_each(|port| links.entry(port.node).or_default().push(port));
        let only_link = |host| links.get(&host).filter(|ports| ports.len() == 1).map(|it| it[0]);
        for flow in &mut self.flows {
            let first = only_link(flow.src).map(|link| (link.node, link.port));
            let last = only_link(flow.messages[0].row.dst).map(|link| (link.peer, link.peer_port));
            flow.path = first.into_iter().chain(last.filter(|&it| Some(it) != first)).collect();
        }
    }

    pub fn all(&self) -> &[Flow<'a>] {
        &self.flows
    }

    pub fn numbered(&self, number: u64) -> Option<&Flow<'a>> {
        let place = self.flows.binary_search_by_key(&number, |flow| flow.number).ok()?;
        Some(&self.flows[place])
    }

    /// The connections that have a message under way during `span`. Few questions are asked, so
    /// looking at them all costs less than an index would.
    pub fn during(&self, span: Span) -> impl ParallelIterator<Item = &Flow<'a>> {
        self.flows.par_iter().filter(move |flow| !flow.during(span).is_empty())
    }

    /// The ports by which the next node sends on what `lane` brings it, if `lane` was ever paused.
    pub fn turns_after(&self, lane: Lane) -> &[Turn] {
        self.turns.get(&lane).map_or(&[], Vec::as_slice)
    }

    pub fn is_in_use(&self, turn: &Turn, span: Span) -> bool {
        let mut alive = turn.flows.iter().filter(|&&(_, life)| life.touches(span));
        alive.any(|&(place, _)| !self.flows[place as usize].during(span).is_empty())
    }

    pub fn are_certain_at(&self, at_ns: u64) -> bool {
        self.certain_until_ns.is_some_and(|until_ns| at_ns < until_ns)
    }
}

fn end_of(&(node, port): &(NodeId, PortId)) -> End {
    (node.0, port.number())
}

/// From a message's start until it was acknowledged or the run ended.
pub(super) fn span_of(row: &MessageRow, summary: &Summary) -> Option<Span> {
    Some(Span {
        from_ns: row.start_ns?,
        until_ns: row.acked_ns.unwrap_or(summary.simulated_time_ns),
    })
}

/// Each of the messages that was put on a connection, in order of connection and sequence.
pub(super) fn carried<'a>(summary: &Summary, messages: &'a Table<MessageRow>) -> Vec<Carried<'a>> {
    let of_row = |row: &'a MessageRow| {
        let (connection, sequence) = (row.connection?, row.sequence.unwrap_or_default());
        Some(Carried { row, span: span_of(row, summary)?, connection, sequence })
    };
    let rows: Vec<_> = messages.par_iter().filter(|row| of_row(row).is_some()).collect();
    let mut all: Vec<_> = rows.into_par_iter().map(|row| of_row(row).expect("as above")).collect();
    all.par_sort_unstable_by_key(|it| (it.connection, it.sequence));
    all.par_chunk_by_mut(|a, b| a.connection == b.connection).for_each(|messages| {
        // The records do not say when a message failed, but it had before the next was delivered.
        let mut next_end_ns = u64::MAX;
        for message in messages.iter_mut().rev() {
            next_end_ns = next_end_ns.min(message.span.until_ns);
            message.span.until_ns = next_end_ns;
        }
    });
    all
}
