//! A run's queue pairs (QPs): what each carried when, and which way it went.

use fabric_measure::delivered_ns;
use fabric_model::ecmp::{OpenedQps, Tracer};
use fabric_model::ids::{MessageId, NodeId, PortId};
use fabric_records::{Error, MessageRow, PathRecords, PathRow, PortRow, Records, Summary, Table};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::keys::{EgressQueue, PortKey, Span};
use super::recorded_paths::{LOOKBACK_NS, PathRows};

/// The messages of one queue pair (QP), and their path.
pub(super) struct QpTraffic<'a> {
    pub number: u64,
    /// In order of sequence. There is at least one.
    pub messages: &'a [PostedMessage<'a>],
    pub priority: u8,
    pub src: u32,
    /// The ports that all its data leaves by. That is its whole path if the ECMP hash decides it,
    /// and otherwise only the links of its two hosts. A connection inside a scale-up domain has none.
    pub path: SmallVec<[PortKey; 6]>,
    /// What switches recorded of its data, if the run records paths.
    pub recorded: PathRows<'a>,
    /// The path that the ECMP hash gave it before any fault, if the run also records paths.
    pub path_before_faults: Box<[PortKey]>,
    /// Those ports on the path that the ECMP hash gives its ACKs which ever paused them.
    pub paused_ack_ports: Box<[PortKey]>,
}

/// A message, from its start until it was acknowledged or failed, or the run ended.
pub(super) struct PostedMessage<'a> {
    pub row: &'a MessageRow,
    pub span: Span,
    /// How many messages it stands for, which is more than one for a transfer of a condensed run.
    pub count: u64,
    connection: u64,
    sequence: u64,
}

/// The QPs that come in on one link and leave by one port.
pub(super) struct NextHop {
    pub out: PortKey,
    /// The position of each, and the time from its first message to its last.
    qps: Vec<(u32, Span)>,
}

/// The data or the ACKs of the QP at `position` leave by `egress`, and then by `out`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Traversal {
    egress: EgressQueue,
    out: PortKey,
    position: u32,
}

pub(super) struct Qps<'a> {
    /// In order of number, which is the order in which each sender opened its own.
    qps: Vec<QpTraffic<'a>>,
    /// Where the data and the ACKs that leave by an egress queue go next, for the egress queues
    /// that were paused.
    next_hops: FxHashMap<EgressQueue, Vec<NextHop>>,
    /// Until when the paths that the ECMP hash gives are certain. `None` if it gives none.
    traced_until_ns: Option<u64>,
    /// Which packets switches recorded the ports of.
    pub path_records: Option<PathRecords>,
    /// Until when those records are complete.
    recorded_until_ns: u64,
    /// What each switch recorded.
    recorded_by_switch: FxHashMap<u64, PathRows<'a>>,
}

/// The pauses, faults and drops of a run, as far as tracing paths needs them.
pub(super) struct Disruptions {
    /// The egress queues that were ever paused.
    paused: FxHashSet<EgressQueue>,
    /// A fault moves routes, and a sender that hears nothing for long tries another path. Earlier
    /// builds did not record that, so any drop counts too.
    first_reroute_ns: u64,
    /// When a condensed run began to thin its records of paths.
    thinned_from_ns: u64,
}

impl Disruptions {
    pub fn of(summary: &Summary, records: &Records) -> Result<Self, Error> {
        let mut paused = FxHashSet::default();
        records.pauses.for_each(|it| _ = paused.insert(((it.node, it.port), it.priority)))?;
        let faults = records.faults.iter().map(|fault| fault.from_ns);
        let mut first_reroute_ns = faults.min().unwrap_or(u64::MAX);
        // Every run has a row for its first drop.
        _ = records.for_each_drop(|it, _| first_reroute_ns = first_reroute_ns.min(it.from_ns))?;
        records.moves.for_each(|it| first_reroute_ns = first_reroute_ns.min(it.at_ns))?;
        let thinned = summary.condensed.as_ref().and_then(|it| it.thinned_from_ns.get("paths"));
        Ok(Self { paused, first_reroute_ns, thinned_from_ns: thinned.copied().unwrap_or(u64::MAX) })
    }
}

impl<'a> QpTraffic<'a> {
    fn of(messages: &'a [PostedMessage<'a>]) -> Self {
        let PostedMessage { connection: number, row: &MessageRow { priority, src, .. }, .. } =
            messages[0];
        let (path, recorded, path_before_faults, paused_ack_ports) = Default::default();
        Self {
            number,
            messages,
            priority,
            src,
            path,
            recorded,
            path_before_faults,
            paused_ack_ports,
        }
    }

    fn uses_network(&self) -> bool {
        self.messages[0].row.uses_network()
    }

    /// From the start of its first message to the end of its last.
    pub fn life(&self) -> Span {
        let last = &self.messages[self.messages.len() - 1];
        Span { until_ns: last.span.until_ns, ..self.messages[0].span }
    }

    pub fn during(&self, span: Span) -> &[PostedMessage<'a>] {
        span.among(self.messages, |message| message.span)
    }

    /// Whether its data leaves by this egress queue at some time in `span`.
    pub fn takes(&self, (port_key, priority): EgressQueue, span: Span) -> bool {
        self.priority == priority
            && (self.path.contains(&port_key) || self.recorded.has_port(port_key, span))
    }

    /// Whether a message that is under way during `span` leaves by this egress queue, even if it
    /// gets there only later.
    pub fn is_sending_through(&self, egress: EgressQueue, span: Span) -> bool {
        self.during(span).iter().any(|message| self.takes(egress, message.span))
    }

    /// The ports that its data leaves by during `span`, each with the part of `span` for which it
    /// does. A port may be given more than once.
    pub fn ports_during(&self, span: Span) -> impl Iterator<Item = (PortKey, Span)> {
        let always = self.path.iter().map(move |&port_key| (port_key, span));
        always.chain(self.recorded.ports_during(span))
    }

    /// The share of a `message` that left by a port. It was at the head of the QP during `service`.
    pub fn share_on(&self, port_key: PortKey, message: &PostedMessage, service: Span) -> f64 {
        if self.path.contains(&port_key) {
            return 1.0;
        }
        // The records only estimate when bytes passed, but data that kept to one path crossed all of it.
        // A short message may have passed a switch before the one ahead of it was delivered.
        let from_ns = service.with_lead(LOOKBACK_NS).from_ns.max(message.span.from_ns);
        let mut ports = self.recorded.ports_during(Span { from_ns, ..service }).peekable();
        if ports.peek().is_some() && ports.all(|(it, _)| self.path_before_faults.contains(&it)) {
            return f64::from(self.path_before_faults.contains(&port_key));
        }
        let mut shares = self.recorded.share_by_port(service).into_iter();
        shares.find(|&(other, _)| other == port_key).map_or(0.0, |(_, share)| share)
    }

    /// The payload that it delivered within `span`, if each message moved at an even pace.
    pub fn bytes_during(&self, span: Span) -> f64 {
        let delivered = self.during(span).iter().filter(|it| delivered_ns(it.row).is_some());
        let share = |it: &PostedMessage| {
            it.span.overlap_ns(span) as f64 / it.span.length_ns().max(1) as f64
        };
        delivered.map(|message| message.row.bytes as f64 * share(message)).sum()
    }
}

impl<'a> Qps<'a> {
    /// Gathers the messages that were [`posted`].
    pub fn of(
        posted: &'a [PostedMessage<'a>],
        (paths, path_records): (&'a Table<PathRow>, Option<PathRecords>),
        records: &Records,
        disruptions: &Disruptions,
        tracer: Option<&Tracer>,
    ) -> Self {
        // The entries are large. Once it is known how many there are, each is made in place.
        let connections: Vec<_> =
            posted.par_chunk_by(|a, b| a.connection == b.connection).collect();
        let mut qps = Self {
            qps: connections.into_par_iter().map(QpTraffic::of).collect(),
            next_hops: FxHashMap::default(),
            traced_until_ns: None,
            path_records,
            recorded_until_ns: disruptions.thinned_from_ns,
            recorded_by_switch: PathRows::grouped_by(paths, |row| row.node.into()),
        };
        let traced = tracer.and_then(|tracer| qps.trace(tracer, &disruptions.paused));
        qps.traced_until_ns = traced.map(|()| disruptions.first_reroute_ns);
        if path_records.is_some() {
            let mut by_qp = PathRows::grouped_by(paths, |row| row.connection);
            for qp in &mut qps.qps {
                qp.recorded = by_qp.remove(&qp.number).unwrap_or_default();
                qp.path_before_faults = traced.map_or_else(Box::default, |()| qp.path[..].into());
            }
        }
        if path_records.is_some() || traced.is_none() {
            qps.use_host_links_only(records);
        }
        qps
    }

    /// Finds every path, for all senders side by side.
    fn trace(&mut self, tracer: &Tracer, paused: &FxHashSet<EgressQueue>) -> Option<()> {
        let ack_priority = tracer.fabric().settings.nic.ack_priority;
        let with_sender = self.qps.par_iter_mut().enumerate().filter(|(_, qp)| qp.uses_network());
        let mut by_sender: Vec<_> =
            with_sender.map(|(position, qp)| (qp.src, position as u32, qp)).collect();
        by_sender.par_sort_unstable_by_key(|&(src, position, _)| (src, position));

        let of_sender = |qps: &mut [(u32, u32, &mut QpTraffic)]| {
            let (mut history, mut traversals) = (OpenedQps::default(), Vec::new());
            // These rows lie far apart. A loop that does nothing else waits for many at once.
            let firsts = qps.iter().map(|(.., qp)| qp.messages[0].row);
            let firsts = Vec::from_iter(firsts.map(|row| (row.id, row.dst, row.priority)));
            for (&mut (src, position, ref mut qp), (id, dst, priority)) in
                qps.iter_mut().zip(firsts)
            {
                let (hosts, class) = ((NodeId(src), NodeId(dst)), priority.try_into().ok()?);
                let trace = tracer.open(&mut history, hosts, class, MessageId(id))?;
                qp.path = trace.data.iter().map(port_key_of).collect();
                let ack_priority = ack_priority.map_or(priority, u8::from);
                let ack_ports = trace.acks.iter().map(port_key_of);
                qp.paused_ack_ports =
                    ack_ports.filter(|&it| paused.contains(&(it, ack_priority))).collect();
                for (hops, priority) in [(trace.data, priority), (trace.acks, ack_priority)] {
                    let all = hops.array_windows().map(|[from, to]| Traversal {
                        egress: (port_key_of(from), priority),
                        out: port_key_of(to),
                        position,
                    });
                    traversals.extend(all.filter(|traversal| paused.contains(&traversal.egress)));
                }
            }
            Some(traversals)
        };
        let senders = by_sender.par_chunk_by_mut(|a, b| a.0 == b.0);
        let mut traversals = senders.map(of_sender).collect::<Option<Vec<_>>>()?.concat();
        traversals.par_sort_unstable();
        let egress_queues = traversals.par_chunk_by(|a, b| a.egress == b.egress);
        self.next_hops = egress_queues
            .map(|traversals| (traversals[0].egress, self.next_hops_of(traversals)))
            .collect();
        Some(())
    }

    /// Of one egress queue's `traversals`, in the order of their first use.
    fn next_hops_of(&self, traversals: &[Traversal]) -> Vec<NextHop> {
        let with_life = |it: &Traversal| (it.position, self.qps[it.position as usize].life());
        let next_hop = |alike: &[Traversal]| NextHop {
            out: alike[0].out,
            qps: alike.iter().map(with_life).collect(),
        };
        let mut next_hops: Vec<_> =
            traversals.chunk_by(|a, b| a.out == b.out).map(next_hop).collect();
        next_hops.sort_by_key(|next_hop| next_hop.qps[0].0);
        next_hops
    }

    /// Whatever switches choose, a host with one link sends and receives on it. The links that any
    /// other host sent on are those by which its data was recorded to enter a switch.
    fn use_host_links_only(&mut self, records: &Records) {
        let mut links = FxHashMap::<_, Vec<_>>::default();
        records.ports.iter().for_each(|port| links.entry(port.node).or_default().push(port));
        let only_link = |host| links.get(&host).filter(|ports| ports.len() == 1).map(|it| it[0]);
        for qp in self.qps.iter_mut().filter(|qp| qp.uses_network()) {
            let was_used = |link: &PortRow| {
                let ingress = ((link.peer, link.peer_port), qp.priority);
                qp.recorded.entering_by(ingress, qp.life()).any(|row| row.node == link.peer)
            };
            let own = links.get(&qp.src).map_or(&[][..], Vec::as_slice);
            let first = own.iter().filter(|link| own.len() == 1 || was_used(link));
            qp.path = first.map(|link| (link.node, link.port)).collect();
            let last = only_link(qp.messages[0].row.dst).map(|link| (link.peer, link.peer_port));
            let last = last.filter(|it| !qp.path.contains(it));
            qp.path.extend(last);
        }
    }

    pub fn all(&self) -> &[QpTraffic<'a>] {
        &self.qps
    }

    pub fn numbered(&self, number: u64) -> Option<&QpTraffic<'a>> {
        let position = self.qps.binary_search_by_key(&number, |qp| qp.number).ok()?;
        Some(&self.qps[position])
    }

    /// The QPs that have a message under way during `span`. Few questions are asked, so
    /// looking at them all costs less than an index would.
    pub fn during(&self, span: Span) -> impl ParallelIterator<Item = &QpTraffic<'a>> {
        self.qps.par_iter().filter(move |qp| !qp.during(span).is_empty())
    }

    /// The ports by which the next node sends on what `egress` brings it, if `egress` was ever
    /// paused.
    pub fn next_hops_after(&self, egress: EgressQueue) -> &[NextHop] {
        self.next_hops.get(&egress).map_or(&[], Vec::as_slice)
    }

    pub fn is_in_use(&self, next_hop: &NextHop, span: Span) -> bool {
        let mut alive = next_hop.qps.iter().filter(|&&(_, life)| life.touches(span));
        alive.any(|&(position, _)| !self.qps[position as usize].during(span).is_empty())
    }

    /// What `switch` recorded, if anything.
    pub fn recorded_at(&self, switch: u32) -> Option<&PathRows<'a>> {
        self.recorded_by_switch.get(&switch.into())
    }

    /// Whether no fault or drop can yet have moved a QP from the path that the ECMP hash gives.
    pub fn are_traced_at(&self, at_ns: u64) -> bool {
        self.traced_until_ns.is_some_and(|until_ns| at_ns < until_ns)
    }

    /// Whether it is certain which congested ports each QP used, up to this time.
    pub fn are_certain_at(&self, at_ns: u64) -> bool {
        (self.path_records.is_some() && at_ns <= self.recorded_until_ns)
            || self.are_traced_at(at_ns)
    }

    /// Whether every port of each QP's path is known, and not only the ends and the congested ones.
    pub fn are_whole(&self) -> bool {
        self.traced_until_ns.is_some() || self.path_records == Some(PathRecords::All)
    }
}

fn port_key_of(&(node, port): &(NodeId, PortId)) -> PortKey {
    (node.0, port.number())
}

/// From a message's start until it was acknowledged or failed, or the run ended.
pub(super) fn span_of(row: &MessageRow, summary: &Summary) -> Option<Span> {
    Some(Span {
        from_ns: row.start_ns?,
        until_ns: row.ended_ns().unwrap_or(summary.simulated_time_ns),
    })
}

/// Each of the messages that was put on a QP, in order of QP and sequence.
pub(super) fn posted<'a>(
    summary: &Summary,
    messages: &'a Table<MessageRow>,
    transfers: &'a Table<(MessageRow, u64)>,
) -> Vec<PostedMessage<'a>> {
    let of_row = |row: &'a MessageRow| {
        let (connection, sequence) = (row.connection?, row.sequence.unwrap_or_default());
        Some(PostedMessage { row, span: span_of(row, summary)?, count: 1, connection, sequence })
    };
    let rows: Vec<_> = messages.par_iter().filter(|row| of_row(row).is_some()).collect();
    let mut all: Vec<_> = rows.into_par_iter().map(|row| of_row(row).expect("as above")).collect();
    let of_transfer =
        |(row, count): &'a _| Some(PostedMessage { count: u64::max(*count, 1), ..of_row(row)? });
    all.par_extend(transfers.par_iter().filter_map(of_transfer));
    all.par_sort_unstable_by_key(|it| (it.connection, it.sequence));
    all.par_chunk_by_mut(|a, b| a.connection == b.connection).for_each(|messages| {
        // Older records do not say when a message failed, but it had before the next was delivered.
        let mut next_end_ns = u64::MAX;
        for message in messages.iter_mut().rev() {
            next_end_ns = next_end_ns.min(message.span.until_ns);
            message.span.until_ns = next_end_ns;
        }
    });
    all
}
