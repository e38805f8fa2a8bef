//! Condenses the records of some senders' connections.

use std::borrow::Cow;

use fabric_model::Fabric;
use fabric_model::ids::{MessageId, NodeId, QpId};
use fabric_model::record::{Ending, Event, PathRecords, PathUse, Posting, Record, Slices};
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::Message;
use fabric_records::Condensed;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::collectives::{Collective, CollectiveCache, CollectiveTotals};
use super::failures::Failures;
use super::order::{Delivery, OUT_OF_TURN, OrderCheck};
use super::paths::UsedPorts;
use super::slowdowns::{self, Group, NewSlowdowns};
use super::transfers::Transfer;
use super::turns::Turns;
use crate::recorder::lookups::{Cache, Lookup, Lookups};
use crate::recorder::shards::FoundTimes;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Shard {
    connections: FxHashMap<(NodeId, QpId), Connection>,
    /// The totals of the present period, by [`Collective::key`].
    pub collectives: FxHashMap<(u64, u32), CollectiveTotals>,
    /// How often each kind of violation of order was found, and the first message that had it.
    violations: FxHashMap<String, (u64, MessageId)>,
    /// How many slices their senders have checked.
    tallied: u64,
    pub failures: Failures,
    #[serde(skip)]
    known_collectives: CollectiveCache,
    #[serde(skip)]
    lookups: Cache,
}

#[derive(Default, Serialize, Deserialize)]
struct Connection {
    order: OrderCheck,
    /// The transfer that is open for each series.
    transfers: Vec<Transfer>,
    /// Whether a back-off has been kept since a transfer was last closed.
    has_backed_off: bool,
    ports: UsedPorts,
    /// When timeouts moved it to another path, in order.
    moves: Vec<Time>,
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
    pub records: Vec<(usize, Cow<'r, Record>)>,
    /// The records of paths that thinning has no use for.
    pub thinned: Vec<(usize, Cow<'r, Record>)>,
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
        positions: impl Iterator<Item = usize>,
        lookups: &Lookups<'_>,
    ) -> ShardOutput<'r> {
        let Self {
            connections,
            collectives,
            violations,
            tallied,
            failures,
            known_collectives: known,
            ..
        } = self;
        let (fabric, lookup) = (&lookups.experiment.fabric, lookups.with(&mut self.lookups));
        let output = ShardOutput::default();
        let mut pass = Pass { batch, position: 0, lookup, collectives, violations, output };
        positions.for_each(|position| {
            pass.position = position;
            let Record { at, node, ref event } = *batch.records[position];
            match *event {
                Event::Delivered { id, src, qp, sequence } => {
                    let order = &mut connections.entry((src, qp)).or_default().order;
                    pass.note(order.deliver(Delivery { id, sequence, at, host: node }), id);
                    if known.find(id, fabric).is_none() {
                        pass.keep();
                    }
                }
                Event::Ended { message, posting: Some(posting), ending } => {
                    let connection = connections.entry((node, posting.qp)).or_default();
                    pass.end(connection, known.find(message.id, fabric), message, posting, ending);
                }
                Event::Ended { message, posting: None, ending: Ending::Failed } => {
                    let collective = known.find(message.id, fabric);
                    if collective.is_none_or(|it| failures.keeps((node, &message), it, fabric)) {
                        pass.keep();
                    }
                }
                Event::SlicesEnded(ref slices) => {
                    let Some(collective) = known.find(slices.first.id, fabric) else { return };
                    if let Some(transfer) = pass.count(collective, slices) {
                        let connection = connections.entry((node, slices.posting.qp)).or_default();
                        pass.add_transfer(connection, collective, transfer);
                    }
                }
                Event::Tallied(ref tally) => {
                    for totals in &tally.collectives {
                        if let Some(it) = known.find(MessageId(totals.ids.start), fabric) {
                            *tallied = tallied.saturating_add(totals.slices);
                            pass.add_totals(it, CollectiveTotals::tallied(it, totals));
                        }
                    }
                }
                Event::TalliedEarlier { qp, messages } => {
                    let order = &mut connections.entry((node, qp)).or_default().order;
                    if let Some(repeated) = order.skip(messages) {
                        pass.note(Some(OUT_OF_TURN), repeated);
                    }
                }
                Event::Misdelivered { id } => pass.note(Some(OUT_OF_TURN), id),
                Event::Held { id, since } => pass.begin(known.find(id, fabric), since),
                Event::Cleared { first, .. } => pass.begin(known.find(first, fabric), at),
                Event::BackedOff { id, qp } if known.find(id, fabric).is_some() => {
                    let connection = connections.entry((node, qp)).or_default();
                    if !std::mem::replace(&mut connection.has_backed_off, true) {
                        pass.keep();
                    }
                }
                Event::PathUsed(used) if batch.limits.thins_paths => {
                    pass.thin_path(connections.entry((used.src, used.qp)).or_default(), used);
                }
                Event::QpMoved { qp, .. } => {
                    connections.entry((node, qp)).or_default().moves.push(at);
                    pass.keep();
                }
                _ => pass.keep(),
            }
        });
        pass.output
    }

    /// Takes the open transfers, and the records of paths that were held back, in order of connection.
    pub fn drain(&mut self) -> (Vec<Transfer>, Vec<Record>) {
        let mut connections =
            Vec::from_iter(self.connections.iter_mut().map(|(&key, it)| (key, it)));
        connections.sort_unstable_by_key(|&(key, _)| key);
        let (mut transfers, mut paths) = (Vec::new(), Vec::new());
        for (_, connection) in connections {
            transfers.extend(std::mem::take(&mut connection.transfers));
            paths.extend(connection.ports.drain());
        }
        (transfers, paths)
    }

    /// Adds what the checks of order have found to the summary of a run that has ended.
    pub fn report_order(&self, fabric: &Fabric, condensed: &mut Condensed) {
        condensed.checked_messages = condensed.checked_messages.saturating_add(self.tallied);
        for (kind, &(count, id)) in &self.violations {
            condensed.add_violation(kind, count, format!("message {}", id.0));
        }
        for (&(src, qp), Connection { order, .. }) in &self.connections {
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
        self.output.records.push((self.position, Cow::Borrowed(self.record())));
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
            if let Some(transfer) = self.count(collective, &slices) {
                self.add_transfer(connection, collective, transfer);
            }
        } else {
            let Delivery { id, sequence, at, host } = delivery;
            let event = Event::Delivered { id, src, qp: posting.qp, sequence };
            self.output.records.push((self.position, Cow::Owned(Record { at, node: host, event })));
            self.keep();
        }
    }

    /// Adds `slices` to the totals and the slowdowns, and returns them as a transfer if they need one.
    #[inline]
    fn count(&mut self, collective: &Collective, slices: &Slices) -> Option<Transfer> {
        let (acked, src) = (slices.acked, self.record().node);
        self.add_totals(collective, CollectiveTotals::of(collective, slices, acked));
        let &Slices { first: Message { dst, bytes, tag, .. }, count, posting, .. } = slices;
        let uses_network = !self.lookup.experiment.fabric.topology.share_domain(src, dst);
        if !uses_network && !collective.has_stragglers {
            return None;
        }
        let (bytes, elapsed_ns) = match count {
            0 | 1 => (bytes.0, acked.as_nanos().saturating_sub(posting.start.as_nanos())),
            _ => (bytes.0 / count, slices.in_flight.as_nanos() / count),
        };
        let slowdown =
            elapsed_ns as f64 / self.lookup.ideal(src, dst, Bytes(bytes)).1.max(1) as f64;
        if uses_network {
            let group =
                Group { load: collective.load, tag: tag.0, decade: Group::decade_of(bytes) };
            self.output.slowdowns.entry(group).or_default().push(slowdowns::count(slowdown, count));
        }
        Some(Transfer {
            src,
            slices: *slices,
            acked,
            slowdowns: slowdown * count as f64,
            uses_network,
            series: collective.series,
            place: collective.place,
            turns: Turns::FIRST,
            last_id: collective.ids.start,
            routes: self.routes(posting.start, acked),
        })
    }

    #[inline]
    fn add_transfer(
        &mut self,
        connection: &mut Connection,
        collective: &Collective,
        mut new: Transfer,
    ) {
        let moves = |time| connection.moves.partition_point(|&it| it <= time) as u32;
        new.routes.0 += moves(new.slices.posting.start);
        new.routes.1 += moves(new.acked);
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
        let keep_earlier = |it| self.output.records.push((self.position, Cow::Owned(it)));
        if may_be_needed && connection.ports.note(record, used, routes, keep_earlier) {
            self.keep();
        } else {
            self.output.thinned.push((self.position, Cow::Borrowed(record)));
        }
    }
}
