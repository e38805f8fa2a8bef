//! The part of a run's records that one span supplies.
//!
//! Packets and the fluid model do not end the same messages by a seam. So the load is divided by what the fluid model did,
//! which all spans agree on, and only the fabric's records are divided by time.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::Fabric;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::{NodeId, Priority, QpId};
use fabric_model::record::{Event, OperationRecord, Record, Slices};
use fabric_model::settings::QpCount;
use fabric_model::units::Time;
use fabric_model::workload::LoadKind;
use fabric_model::workload::job::Timing;
use fabric_records::Seam;
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::counters::Counters;
use super::drift::{Carry, Compared, Lag, last_start};
use super::ledger::{Carried, Delivery, Ledger, Progress, Sent, add_in_any_order};
use super::units::Unit;
use crate::span::Span;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Output {
    /// The messages that the fluid model ends between the span's seams, in order of posting.
    pub messages: Vec<Sent>,
    /// The messages that it delivers before the next hand-over, and that it ends in a later span.
    pub deliveries: Vec<Delivery>,
    /// The slices that it moves between the hand-overs, each with the first id of its collective and its sender.
    pub slices: Vec<(u64, NodeId, Slices)>,
    /// The communications of jobs that it ends between the seams. One that began in an earlier span has its unit.
    pub operations: Vec<([u32; 4], Timing, Option<Unit>)>,
    /// The records of switches and NICs.
    pub events: Vec<Record>,
    pub counters: Counters,
    /// The QPs that all those name, in the order in which they were opened.
    pub qps: Vec<(NodeId, QpId, Option<QpName>)>,
    pub carries: Vec<(Unit, Carry)>,
    /// See [`super::drift::of_training`].
    pub of_training: Vec<(u64, Unit, Lag)>,
    pub seam: Seam,
    /// The link transmissions between the seams.
    pub transmissions: u64,
}

/// Tells a QP from the others of its host in every span. Its id does not, because that follows the order of opening.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct QpName {
    dst: NodeId,
    priority: Priority,
    channel: u8,
    /// Its place among the QPs that have the same other fields.
    turn: u32,
}

impl Output {
    pub fn pack(&self) -> Vec<u8> {
        let bytes = postcard::to_stdvec(self).expect("it is plain data");
        zstd::encode_all(&bytes[..], 1).expect("it is in memory")
    }

    pub fn unpack(packed: &[u8]) -> Option<Self> {
        postcard::from_bytes(&zstd::decode_all(packed).ok()?).ok()
    }

    /// Lists the QPs that it names or that the span has opened, given the `states` at its start and its end.
    pub fn name_qps(&mut self, [start, end]: [&HandOver; 2], fabric: &Fabric) {
        let of_events = self.events.iter().filter_map(|record| match record.event {
            Event::QpMoved { qp, .. }
            | Event::QpTraced { qp, .. }
            | Event::BackedOff { qp, .. } => Some((record.node, qp)),
            _ => None,
        });
        let messages = self.messages.iter().map(|it| (it.src, it.message.dst, it.posting.qp));
        let slices = self.slices.iter().map(|&(_, src, it)| (src, it.first.dst, it.posting.qp));
        let on_network =
            messages.chain(slices).filter(|&(src, dst, _)| !fabric.topology.share_domain(src, dst));
        let used = on_network.map(|(src, _, qp)| (src, qp)).chain(of_events);
        let mut all =
            BTreeMap::from_iter(FxHashSet::from_iter(used).into_iter().map(|it| (it, None)));
        let newest =
            start.hosts.iter().filter_map(|it| Some((it.runner.host(), it.qps.last()?.id)));
        let newest = FxHashMap::from_iter(newest);
        for host in &end.hosts {
            let (src, mut turns) = (host.runner.host(), FxHashMap::<_, u32>::default());
            for qp in &host.qps {
                let (dst, priority, channel) = (qp.dst, qp.priority, qp.channel);
                let turn = turns.entry((dst, priority, channel)).or_default();
                let name =
                    QpName { dst, priority, channel, turn: std::mem::replace(turn, *turn + 1) };
                let is_wanted = all.contains_key(&(src, qp.id)) || newest.get(&src) < Some(&qp.id);
                if is_wanted && fabric.qps_between(src, dst) != QpCount::PerMessage {
                    all.insert((src, qp.id), Some(name));
                }
            }
        }
        self.qps = all.into_iter().map(|((src, id), name)| (src, id, name)).collect();
    }
}

/// Returns what a `record` of a switch or a NIC says about the time `within` the seams, if anything.
pub(super) fn event_within(record: &Record, within: Span) -> Option<Record> {
    let holds = |time: Time| within.from <= time && time < within.until;
    let (at, event) = match record.event {
        Event::PauseEnded { port, priority, since } => {
            let (since, until) = (since.max(within.from), record.at.min(within.until));
            (since < until).then_some((until, Event::PauseEnded { port, priority, since }))?
        }
        Event::Trimmed(trims) => {
            holds(trims.from).then(|| (record.at.min(within.until), record.event.clone()))?
        }
        Event::QpTraced { qp, dst, ref samples } => {
            let samples = Vec::from_iter(samples.iter().filter(|it| holds(it.at)).cloned());
            (samples.last()?.at, Event::QpTraced { qp, dst, samples })
        }
        Event::Dropped { .. }
        | Event::QueueSampled { .. }
        | Event::XoffSent { .. }
        | Event::Metered { .. }
        | Event::QpMoved { .. }
        | Event::Watchdog { .. }
        | Event::WatchdogActed { .. } => {
            holds(record.at).then(|| (record.at, record.event.clone()))?
        }
        _ => return None,
    };
    Some(Record { at, node: record.node, event })
}

/// Returns how long a rank took for a communication that `ended` then, with its unit if it began before the hand-over.
pub(super) fn timing(
    (operation, ended): (OperationRecord, Time),
    packets: &mut Ledger<'_>,
    (from, at_end): (Time, &Progress),
    fabric: &Fabric,
) -> (Timing, Option<Unit>) {
    let (unit, began) = (packets.unit_of(&operation), operation.began.unwrap_or(ended));
    let last = unit.and_then(|it| last_start(it, at_end.units.get(&it)?, &fabric.loads));
    match last.filter(|&it| it <= ended) {
        Some(last) => (Timing::AfterLastRank(ended - last), unit.filter(|_| last < from)),
        None => (Timing::AfterOwnStart(ended - began), unit.filter(|_| began < from)),
    }
}

/// Returns the part of the `carried` slices that the fluid model has moved too.
pub(super) fn slices(
    carried: FxHashMap<(u64, NodeId, QpId), Carried>,
    units: &[Compared],
    fabric: &Fabric,
) -> Vec<(u64, NodeId, Slices)> {
    // Only training with stragglers has transfers inside a scale-up domain.
    let with_stragglers =
        BTreeSet::from_iter(fabric.loads.iter().filter_map(|it| match &it.kind {
            LoadKind::Collective(job) if !job.stragglers.ranks.is_empty() => Some(it.first_id),
            _ => None,
        }));
    let carried = Vec::from_iter(carried.into_iter().sorted_unstable_by_key(|it| it.0));
    let mut all = Vec::new();
    for own in carried.chunk_by(|a, b| a.0.0 == b.0.0) {
        let (first_id, unit) = (own[0].0.0, Unit::Collective(own[0].0.0));
        let Ok(place) = units.binary_search_by_key(&unit, |it| it.unit) else { continue };
        let keeps_local =
            unit.load(&fabric.loads).is_some_and(|it| with_stragglers.contains(&it.first_id));
        let (mut local, mut kept) = (None::<(NodeId, Slices)>, Vec::new());
        for &((_, src, _), Carried { slices, delivered }) in own {
            let Some(slices) = slices.map(|it| Slices { delivered, ..it }) else { continue };
            match &mut local {
                _ if keeps_local || !fabric.topology.share_domain(src, slices.first.dst) => {
                    kept.push((src, slices));
                }
                Some((_, totals)) => add_in_any_order(totals, &slices),
                None => local = Some((src, slices)),
            }
        }
        let (compared, mut rounding) = (&units[place], 0.0);
        let parts = kept
            .into_iter()
            .chain(local)
            .filter_map(|(src, it)| Some((first_id, src, part_of(it, compared, &mut rounding)?)));
        all.extend(parts);
    }
    all
}

/// Cuts `slices` down to the fluid model's part of their unit. What `rounding` takes from one count goes to the next.
fn part_of(mut slices: Slices, unit: &Compared, rounding: &mut f64) -> Option<Slices> {
    slices.began = unit.packets.began;
    slices.posting.start = slices.posting.start.max(unit.packets.posted);
    slices.delivered = slices.delivered.max(slices.posting.start);
    if !unit.fluid.is_under_way {
        return Some(slices);
    }
    let exact = slices.count as f64 * unit.share + *rounding;
    let count = (exact.round() as u64).min(slices.count);
    *rounding = exact - count as f64;
    let share = count as f64 / slices.count as f64;
    slices.first.bytes = slices.first.bytes.scaled(share);
    slices.in_flight = slices.in_flight.scaled(share);
    for time in
        [&mut slices.began, &mut slices.posting.start, &mut slices.delivered, &mut slices.acked]
    {
        *time = unit.ends[1].min(*time);
    }
    (count > 0).then_some(Slices { count, ..slices })
}
