//! Condenses the records of some senders' connections.

use fabric_model::Fabric;
use fabric_model::ids::MessageId;
use fabric_model::record::{Ending, Event, PathRecords, PathUse, Posting, Record, Slices};
use fabric_model::tallied::Tallied;
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Message;
use fabric_records::Condensed;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Kept;
use super::collectives::{Collective, CollectiveCache, CollectiveTotals};
use super::connections::{Connection, Connections};
use super::failures::Failures;
use super::order::{Delivery, OUT_OF_TURN};
use super::slowdowns::{self, Group, NewSlowdowns};
use super::transfers::Transfer;
use super::turns::Turns;
use crate::recorder::lookups::{Cache, Lookup, Lookups};
use crate::recorder::shards::FoundTimes;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Shard {
    connections: Connections,
    /// The totals of the present period, by [`Collective::key`].
    pub collectives: FxHashMap<(u64, u32), CollectiveTotals>,
    /// How often each kind of violation of order was found, and the first message that had it.
    violations: FxHashMap<String, (u64, MessageId)>,
    /// How many messages were checked by their senders, or on connections that have been retired.
    tallied: u64,
    pub failures: Failures,
    #[serde(skip)]
    known_collectives: CollectiveCache,
    #[serde(skip)]
    lookups: Cache,
}

/// How much detail the present period keeps.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Limits {
    pub max_transfer_span: Option<Duration>,
    pub thins_paths: bool,
}

/// Records of one period, and what all shards need to know about them.
#[derive(Clone, Copy)]
pub(super) struct Batch<'a, 'r> {
    pub records: &'a [&'r Record],
    pub limits: Limits,
    pub route_changes: &'a [Time],
}

/// What a shard has made of a batch. Each item has the position of the record that led to it.
#[derive(Default)]
pub(super) struct ShardOutput<'r> {
    pub records: Vec<(usize, Kept<'r>)>,
    /// The records of paths that thinning has no use for.
    pub thinned: Vec<(usize, Kept<'r>)>,
    pub transfers: Vec<(usize, Transfer)>,
    pub slowdowns: NewSlowdowns,
    /// The time of delivery of each message that ends.
    pub deliveries: FoundTimes,
    /// How many of the records are of paths.
    pub paths: u64,
}

/// One shard's pass over a batch.
struct Pass<'a, 'r> {
    batch: Batch<'a, 'r>,
    /// The position of the record that is being handled.
    position: usize,
    lookup: Lookup<'a>,
    collectives: &'a mut FxHashMap<(u64, u32), CollectiveTotals>,
    violations: &'a mut FxHashMap<String, (u64, MessageId)>,
    output: ShardOutput<'r>,
}

impl Shard {
    /// Condenses the records at these `positions` of a `batch`.
    pub fn condense<'r>(
        &mut self,
        batch: Batch<'_, 'r>,
        positions: &[usize],
        lookups: &Lookups<'_>,
    ) -> ShardOutput<'r> {
        let Self { connections, collectives, violations, failures, .. } = self;
        let (tallied, known) = (&mut self.tallied, &mut self.known_collectives);
        let (fabric, lookup) = (&lookups.experiment.fabric, lookups.with(&mut self.lookups));
        let output = ShardOutput::default();
        let mut pass = Pass { batch, position: 0, lookup, collectives, violations, output };
        for (count, &position) in positions.iter().enumerate() {
            if count.is_multiple_of(Connections::PREFETCHED_RECORDS) {
                connections.prefetch(batch.records, &positions[count..]);
            }
            pass.position = position;
            let Record { at, node, ref event } = *batch.records[position];
            match *event {
                Event::Delivered { id, src, qp, sequence } => {
                    let order = &mut connections.get((src, qp)).order;
                    pass.note(order.deliver(Delivery { id, sequence, at, host: node }), id);
                    if known.find(id, fabric).is_none() {
                        pass.keep();
                    }
                }
                Event::Ended { message, posting: Some(posting), ending } => {
                    let connection = connections.get((node, posting.qp));
                    pass.end(connection, known.find(message.id, fabric), message, posting, ending);
                }
                Event::Ended { message, posting: None, ending: Ending::Failed } => {
                    let collective = known.find(message.id, fabric);
                    if collective.is_none_or(|it| failures.keeps((node, &message), it, fabric)) {
                        pass.keep();
                    }
                }
                Event::SlicesEnded(ref slices) => {
                    let collective = known.find(slices.first.id, fabric);
                    if let Some(it) = collective.filter(|it| pass.count(it, slices)) {
                        pass.add_transfer(connections.get((node, slices.posting.qp)), it, slices);
                    }
                }
                Event::Tallied(ref tally) => {
                    *tallied = tallied.saturating_add(pass.tally(tally, known))
                }
                Event::TalliedEarlier { qp, messages } => {
                    let repeated = connections.get((node, qp)).order.skip(messages);
                    repeated.into_iter().for_each(|id| pass.note(Some(OUT_OF_TURN), id));
                }
                Event::Misdelivered { id } => pass.note(Some(OUT_OF_TURN), id),
                Event::Held { id, since } => pass.begin(known.find(id, fabric), since),
                Event::Cleared { first, .. } => pass.begin(known.find(first, fabric), at),
                Event::BackedOff { id, qp } if known.find(id, fabric).is_some() => {
                    let connection = connections.get((node, qp));
                    if !std::mem::replace(&mut connection.has_backed_off, true) {
                        pass.keep();
                    }
                }
                Event::PathUsed(used) if batch.limits.thins_paths => {
                    pass.thin_path(connections.get((used.src, used.qp)), used);
                }
                Event::QpMoved { qp, .. } => {
                    connections.get((node, qp)).moves.push(at);
                    pass.keep();
                }
                _ => pass.keep(),
            }
        }
        pass.output
    }

    /// Takes the open transfers, and the records of paths that were held back, in order of connection.
    pub fn drain(&mut self) -> (Vec<Transfer>, Vec<Record>) {
        let (mut transfers, mut paths) = (Vec::new(), Vec::new());
        self.connections.for_each(|connection| {
            transfers.extend(std::mem::take(&mut connection.transfers));
            paths.extend(connection.ports.drain());
        });
        (transfers, paths)
    }

    /// Does as [`Self::drain`] for the connections that have nothing under way, and forgets those.
    pub fn retire(&mut self) -> (Vec<Transfer>, Vec<Record>) {
        let (mut transfers, mut paths) = (Vec::new(), Vec::new());
        self.connections.retire(|mut connection| {
            self.tallied = self.tallied.saturating_add(connection.order.ended);
            transfers.append(&mut connection.transfers);
            paths.extend(connection.ports.drain());
        });
        (transfers, paths)
    }

    /// Returns whether a state that was read from a checkpoint is possible.
    pub fn is_valid(&self) -> bool {
        self.connections.is_valid()
    }

    /// Adds what the checks of order have found to the summary of a run that has ended.
    pub fn report_order(&self, fabric: &Fabric, condensed: &mut Condensed) {
        condensed.checked_messages = condensed.checked_messages.saturating_add(self.tallied);
        for (kind, &(count, id)) in &self.violations {
            condensed.add_violation(kind, count, format!("message {}", id.0));
        }
        for ((src, qp), Connection { order, .. }) in self.connections.iter() {
            condensed.checked_messages = condensed.checked_messages.saturating_add(order.ended);
            if let Some(kind) = order.finish() {
                condensed.add_violation(
                    kind,
                    1,
                    format!("connection {}", fabric.qp_number(src, qp)),
                );
            }
        }
    }
}

impl<'r> Pass<'_, 'r> {
    fn record(&self) -> &'r Record {
        self.batch.records[self.position]
    }

    /// Lets the present record keep its row.
    fn keep(&mut self) {
        self.output.paths += u64::from(matches!(self.record().event, Event::PathUsed(_)));
        self.output.records.push((self.position, Kept::Given(self.record())));
    }

    #[inline]
    fn note(&mut self, violation: Option<&str>, id: MessageId) {
        if let Some(kind) = violation {
            let (count, _) = self.violations.entry(kind.to_owned()).or_insert((0, id));
            *count = count.saturating_add(1);
        }
    }

    /// Returns how often routes had changed at each of two times.
    fn routes(&self, from: Time, until: Time) -> (u32, u32) {
        let changes = |time| self.batch.route_changes.partition_point(|&it| it <= time) as u32;
        (changes(from), changes(until))
    }

    #[inline]
    fn add_totals(&mut self, collective: &Collective, totals: CollectiveTotals) {
        self.collectives.entry(collective.key).and_modify(|it| it.add(&totals)).or_insert(totals);
    }

    /// Adds a `tally` to the totals, and returns how many slices it has.
    fn tally(&mut self, tally: &Tallied, known: &mut CollectiveCache) -> u64 {
        let mut slices = 0u64;
        for totals in &tally.collectives {
            if let Some(it) =
                known.find(MessageId(totals.ids.start), &self.lookup.experiment.fabric)
            {
                slices = slices.saturating_add(totals.slices);
                self.add_totals(it, CollectiveTotals::tallied(it, totals));
            }
        }
        slices
    }

    /// Notes that a host worked on a `collective` at this `time`.
    fn begin(&mut self, collective: Option<&Collective>, time: Time) {
        match collective {
            Some(it) => self.add_totals(it, CollectiveTotals::begun(it, time)),
            None => self.keep(),
        }
    }

    fn end(
        &mut self,
        connection: &mut Connection,
        collective: Option<&Collective>,
        message: Message,
        posting: Posting,
        ending: Ending,
    ) {
        let (delivery, violation) = connection.order.end(&message, posting, ending);
        self.note(violation, message.id);
        self.output.deliveries.extend(delivery.map(|it| (self.position, it.at)));
        let Some((collective, delivery)) = collective.zip(delivery) else { return self.keep() };
        let &Record { at, node: src, .. } = self.record();
        if ending == Ending::Acked {
            let slices =
                Slices::one(message, posting, posting.start, delivery.at, at.max(posting.start));
            if self.count(collective, &slices) {
                self.add_transfer(connection, collective, &slices);
            }
        } else {
            let Delivery { id, sequence, at, host } = delivery;
            let event = Event::Delivered { id, src, qp: posting.qp, sequence };
            self.output.records.push((self.position, Kept::made(Record { at, node: host, event })));
            self.keep();
        }
    }

    fn uses_network(&self, slices: &Slices) -> bool {
        !self.lookup.experiment.fabric.topology.share_domain(self.record().node, slices.first.dst)
    }

    /// Adds `slices` to the totals of their `collective`, and returns whether they need a transfer too.
    #[inline]
    fn count(&mut self, collective: &Collective, slices: &Slices) -> bool {
        self.add_totals(collective, CollectiveTotals::of(collective, slices, slices.acked));
        collective.has_stragglers || self.uses_network(slices)
    }

    /// Adds `slices` to the slowdowns, and to a transfer of their `connection`.
    #[inline]
    fn add_transfer(
        &mut self,
        connection: &mut Connection,
        collective: &Collective,
        slices: &Slices,
    ) {
        let &Slices { first: Message { dst, bytes, tag, .. }, count, posting, acked, .. } = slices;
        let (src, uses_network) = (self.record().node, self.uses_network(slices));
        let (bytes, elapsed_ns) = match count {
            0 | 1 => (bytes.0, acked.as_nanos().saturating_sub(posting.start.as_nanos())),
            _ => (bytes.0 / count, slices.in_flight.as_nanos() / count),
        };
        let ideal_ns = connection.ideal((src, dst), Bytes(bytes), &mut self.lookup);
        let slowdown = elapsed_ns as f64 / ideal_ns.max(1) as f64;
        if uses_network {
            let group =
                Group { load: collective.load, tag: tag.0, decade: Group::decade_of(bytes) };
            self.output.slowdowns.entry(group).or_default().push(slowdowns::count(slowdown, count));
        }
        let moves = |time| connection.moves.partition_point(|&it| it <= time) as u32;
        let routes = self.routes(posting.start, acked);
        let new = Transfer {
            src,
            slices: *slices,
            acked,
            slowdowns: slowdown * count as f64,
            uses_network,
            series: collective.series,
            place: collective.place,
            turns: Turns::FIRST,
            last_id: collective.ids.start,
            routes: (routes.0 + moves(posting.start), routes.1 + moves(acked)),
        };
        let max_span = self.batch.limits.max_transfer_span.filter(|_| !collective.has_stragglers);
        let open = match connection.transfers.binary_search_by_key(&new.series, |it| it.series) {
            Ok(index) => &mut connection.transfers[index],
            Err(index) => {
                connection.transfers.reserve_exact(1);
                return connection.transfers.insert(index, new);
            }
        };
        if !open.absorb(&new, max_span) {
            self.output.transfers.push((self.position, std::mem::replace(open, new)));
            connection.has_backed_off = false;
        }
    }

    fn thin_path(&mut self, connection: &mut Connection, used: PathUse) {
        let routes = self.routes(used.from, used.until);
        let (record, fabric) = (self.record(), &self.lookup.experiment.fabric);
        // Until the first fault, a connection that sprays is taken to use every shortest path and no other.
        let may_be_needed = routes.1 > 0 || fabric.path_records() == Some(PathRecords::All);
        let keep_earlier = |it| self.output.records.push((self.position, Kept::made(it)));
        if may_be_needed && connection.ports.note(record, used, routes, keep_earlier) {
            self.keep();
        } else {
            self.output.thinned.push((self.position, Kept::Given(record)));
        }
    }
}
