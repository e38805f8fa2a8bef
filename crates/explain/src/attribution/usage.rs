//! How much traffic crossed some links during some intervals.
//!
//! The records have no packets, so a message is taken to move at an even pace from when it reaches
//! the head of its QP until it is delivered. Sums are whole numbers, so the result does not
//! depend on the order of the work, or on whether the tables are streamed.

use std::sync::Arc;

use fabric_measure::delivered_ns;
use fabric_records::{Error, MessageRow};
use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Context;
use super::context::Resource;
use crate::keys::{PortKey, Span};
use crate::qps::QpTraffic;

/// Each task has sums of its own, so their number is limited.
const MAX_TASKS: usize = 64;

/// A question about the use of some resources during one interval.
pub(super) struct Query<'a> {
    pub span: Span,
    pub resources: Vec<Resource>,
    /// The tag of the load that is asked about. `None` counts all traffic as one load.
    pub tag: Option<&'a str>,
    /// A message to leave out, because the caller knows exactly what it sent. Its QP is not
    /// counted either.
    pub except: Option<&'a MessageRow>,
}

/// The traffic on one resource during one interval.
#[derive(Clone, Debug, Default)]
pub(super) struct Usage {
    pub same_load: Volume,
    pub other_loads: Volume,
    /// The size and tag of the largest contribution by another load.
    pub largest_other: Option<(u64, Arc<str>)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Volume {
    /// With headers.
    pub bytes: u64,
    pub connections: u64,
}

impl Volume {
    fn add(&mut self, other: Self) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.connections += other.connections;
    }
}

impl Usage {
    pub fn total(&self) -> Volume {
        let mut total = self.same_load;
        total.add(self.other_loads);
        total
    }

    fn add(&mut self, other: &Self) {
        self.same_load.add(other.same_load);
        self.other_loads.add(other.other_loads);
        if other.largest_other > self.largest_other {
            self.largest_other.clone_from(&other.largest_other);
        }
    }
}

/// For each query, the usage of each of its resources.
pub(super) fn measure(cx: &Context, queries: &[Query]) -> Result<Vec<Vec<Usage>>, Error> {
    let empty =
        || Vec::from_iter(queries.iter().map(|it| vec![Usage::default(); it.resources.len()]));
    let merge = |mut sums: Vec<Vec<Usage>>, more: Vec<Vec<Usage>>| {
        sums.iter_mut().flatten().zip(more.iter().flatten()).for_each(|(sum, more)| sum.add(more));
        sums
    };
    let mut queries_by_key = FxHashMap::<Resource, Vec<(usize, usize)>>::default();
    for (number, query) in queries.iter().enumerate() {
        for (slot, &resource) in query.resources.iter().enumerate() {
            queries_by_key.entry(resource).or_default().push((number, slot));
        }
    }
    let mut sums = empty();
    let Some(until_ns) = queries.iter().map(|query| query.span.until_ns).max() else {
        return Ok(sums);
    };

    // For each QP, the last delivery among the messages of earlier chunks.
    let mut earlier_ns = Vec::new();
    for part in cx.row_source.chunks_of(Span { from_ns: 0, until_ns }) {
        // Each message is counted in the chunk in which it ends.
        let ends = Span {
            until_ns: if part.until_ns == until_ns { u64::MAX } else { part.until_ns },
            ..part
        };
        let more = cx.row_source.during(part, |indexed| {
            let qps = indexed.qps.all();
            earlier_ns.resize(qps.len(), 0);
            let add_qp = |mut sums: Vec<Vec<Usage>>, (qp, earlier_ns): (&QpTraffic, &mut u64)| {
                let cuts = cx.cuts.between(qp.src, qp.messages[0].row.dst);
                // Only whole paths show what share of a message took each link.
                let recorded = qp.recorded.ports_during(qp.life()).map(|(port_key, _)| port_key);
                let recorded = recorded.take_while(|_| indexed.qps.are_whole());
                let recorded = recorded.filter(|it| !qp.path.contains(it)).unique();
                let links = qp.path.iter().copied().chain(recorded).map(Resource::Link);
                let resources = links.chain(cuts.into_iter().map(Resource::Cut));
                let asked =
                    resources.filter_map(|resource| queries_by_key.get(&resource)).flatten();
                let is_relevant =
                    |&(number, _): &(usize, usize)| queries[number].span.touches(qp.life());
                let mut asked: SmallVec<[_; 16]> = asked.copied().filter(is_relevant).collect();
                asked.sort_unstable();
                for slots in asked.chunk_by(|a, b| a.0 == b.0) {
                    let query = &queries[slots[0].0];
                    let usage_on = |link| usage_of(cx, qp, link, query, ends, *earlier_ns);
                    let whole = usage_on(None);
                    for &(number, slot) in slots {
                        match query.resources[slot] {
                            Resource::Link(port_key) if !qp.path.contains(&port_key) => {
                                sums[number][slot].add(&usage_on(Some(port_key)));
                            }
                            _ => sums[number][slot].add(&whole),
                        }
                    }
                }
                let ended = qp.messages.partition_point(|it| it.span.until_ns <= ends.until_ns);
                let last_ns = qp.messages[..ended].last().and_then(|it| delivered_ns(it.row));
                *earlier_ns = last_ns.unwrap_or(0).max(*earlier_ns);
                sums
            };
            let qps_per_task = qps.len().div_ceil(MAX_TASKS).max(1);
            let work = qps.par_iter().zip(&mut earlier_ns).with_min_len(qps_per_task);
            work.fold(empty, add_qp).reduce(empty, merge)
        })?;
        sums = merge(sums, more);
    }
    Ok(sums)
}

/// What one QP sent during the query's interval, in the messages that end within `ends`. If a
/// `link` is given, only the part that took that link is counted.
fn usage_of(
    cx: &Context,
    qp: &QpTraffic,
    link: Option<PortKey>,
    query: &Query,
    ends: Span,
    earlier_ns: u64,
) -> Usage {
    let mut usage = Usage::default();
    let from_ns = query.span.from_ns.max(ends.from_ns);
    let first = qp.messages.partition_point(|it| it.span.until_ns < from_ns);
    let is_counted = query.except.is_none_or(|it| it.connection != Some(qp.number));
    let mut largest_other: Option<(u64, &MessageRow)> = None;
    for (position, message) in qp.messages.iter().enumerate().skip(first) {
        let before =
            position.checked_sub(1).and_then(|position| delivered_ns(qp.messages[position].row));
        let before_ns = before.unwrap_or(0).max(earlier_ns);
        let head_ns = message.span.from_ns.max(before_ns);
        if head_ns >= query.span.until_ns || message.span.until_ns > ends.until_ns {
            break;
        }
        let row = message.row;
        let Some(until_ns) = delivered_ns(row).filter(|&at_ns| at_ns > query.span.from_ns) else {
            continue;
        };
        if query.except.is_some_and(|it| it.id == row.id) {
            continue;
        }
        let service = Span { from_ns: head_ns, until_ns };
        let share = match service.length_ns() {
            0 => 1.0,
            length_ns => service.overlap_ns(query.span) as f64 / length_ns as f64,
        };
        let on_link = link.map_or(1.0, |port_key| qp.share_on(port_key, message, service));
        if on_link == 0.0 {
            continue;
        }
        let bytes = (cx.cuts.bytes_of(row) * share * on_link) as u64;
        // A QP is counted with its first message in the interval.
        let volume =
            Volume { bytes, connections: u64::from(is_counted && before_ns <= query.span.from_ns) };
        if cx.is_under(&row.tag, query.tag) {
            usage.same_load.add(volume);
        } else {
            usage.other_loads.add(volume);
            if largest_other.is_none_or(|(most, other)| (bytes, &row.tag) > (most, &other.tag)) {
                largest_other = Some((bytes, row));
            }
        }
    }
    usage.largest_other = largest_other.map(|(bytes, row)| (bytes, row.tag.clone()));
    usage
}
