//! What other loads and collisions would cost an operation under a scheme that shared each link equally.
//!
//! A scheme that over-reacts to another flow leaves their shared link idle, so that flow seems to take
//! next to none of the time. But if equal shares of that link would miss the requirement too, no
//! change of scheme is the cure.

use fabric_measure::delivered_ns;
use fabric_measure::phrases::counted;
use fabric_measure::units::{Bytes, Nanos};
use fabric_records::{Error, Load};
use rustc_hash::FxHashMap;

use super::Context;
use super::costs::Costs;
use super::cuts::Cut;
use super::intervals::MeasuredInterval;
use super::usage::Resource;
use crate::Cause;
use crate::run_index::{PortKey, Span};

/// What one connection has to put on a host's link.
#[derive(Default)]
struct Backlog {
    own_bytes: f64,
    other_bytes: f64,
}

/// Moves to `other_traffic` the part of the scheme's share that equal shares would take anyway, if those
/// need more than the `allowed` share of the time. The `interval` is one operation of `load`.
pub(super) fn charge_other_loads(
    cx: &Context,
    load: &Load,
    interval: &MeasuredInterval,
    allowed: f64,
    shares: &mut Costs,
) -> Result<(), Error> {
    let Some(until_ns) = delivered_ns(&interval.last) else { return Ok(()) };
    let from_ns = until_ns as f64 - interval.time_ns;
    let (operation, allowed_ns) = (load.operation_of(interval.last.id), allowed * interval.time_ns);
    let mut backlogs = FxHashMap::<Cut, FxHashMap<_, Backlog>>::default();
    cx.run_index.records.messages.for_each(|message| {
        let Some((start_ns, end_ns)) = message.start_ns.zip(delivered_ns(message)) else { return };
        let (start_ns, end_ns, bytes) = (start_ns as f64, end_ns as f64, cx.cuts.bytes_of(message));
        let is_of_load = *message.tag == *load.tag;
        let is_own = is_of_load && load.operation_of(message.id) == operation;
        // Another message counts if it would have met an operation that took only the time allowed.
        if !is_own && (is_of_load || start_ns >= from_ns + allowed_ns || end_ns <= from_ns) {
            return;
        }
        let cuts = cx.cuts.between(message.src, message.dst).into_iter();
        for cut in cuts.filter(|&cut| cx.cuts.host_of(cut).is_some()) {
            let backlog = backlogs.entry(cut).or_default().entry(message.connection).or_default();
            match is_own {
                true => backlog.own_bytes += bytes,
                false => {
                    backlog.other_bytes +=
                        bytes * ((end_ns - from_ns) / (end_ns - start_ns)).min(1.0)
                }
            }
        }
    })?;

    let of_cut = |(&cut, backlogs): (&Cut, &FxHashMap<_, Backlog>)| {
        // With equal shares, no connection sends more than the operation's longest before that ends.
        let longest = backlogs.values().map(|it| it.own_bytes).fold(0.0, f64::max);
        let own: f64 = backlogs.values().map(|it| it.own_bytes).sum();
        let others: f64 = backlogs.values().map(|it| it.other_bytes.min(longest)).sum();
        let count = backlogs.values().filter(|it| it.other_bytes > 0.0).count() as u64;
        let rate = cx.cuts.bytes_per_ns(cut);
        ((own + others) / rate, others / rate, cut, count)
    };
    let fullest =
        backlogs.iter().map(of_cut).max_by(|a, b| a.0.total_cmp(&b.0).then(a.2.cmp(&b.2)));
    let Some((time_ns, others_ns, cut, count)) = fullest.filter(|it| it.0 > allowed_ns) else {
        return Ok(());
    };
    let unseen = others_ns / interval.time_ns - shares.amount(Cause::OtherTraffic);
    let moved = shares.take(Cause::CongestionControl, unseen);
    shares.add(Cause::OtherTraffic, moved, || {
        format!(
            "Other loads had {} on {}, so even with equal shares of it this would take {}.",
            counted(count, "connection"),
            cx.cuts.name(cut),
            Nanos(time_ns)
        )
    });
    Ok(())
}

/// Moves to `path_collisions` the part of the scheme's share that the operation's fullest link would take
/// anyway, if that needs more than the `allowed` share of the time while others could have carried some.
pub(super) fn charge_collisions(
    cx: &Context,
    load: &Load,
    interval: &MeasuredInterval,
    allowed: f64,
    shares: &mut Costs,
) -> Result<(), Error> {
    let Some(until_ns) = delivered_ns(&interval.last) else { return Ok(()) };
    let span = Span::at(until_ns).with_lead(interval.time_ns as u64);
    let operation = load.operation_of(interval.last.id);
    // Sums are whole numbers, so that they do not depend on whether the tables are streamed.
    let mut on_links = FxHashMap::<PortKey, u64>::default();
    for part in cx.row_source.chunks_of(span) {
        cx.row_source.during(part, |indexed| {
            for qp in indexed.qps.all() {
                let rows = qp.during(part).iter().map(|message| message.row);
                let own = rows.filter(|row| {
                    *row.tag == *load.tag
                        && load.operation_of(row.id) == operation
                        && delivered_ns(row).is_some_and(|at_ns| part.touches(Span::at(at_ns)))
                });
                let bytes =
                    own.fold(0_u64, |sum, row| sum.saturating_add(cx.cuts.bytes_of(row) as u64));
                let dst = qp.messages[0].row.dst;
                let is_choice =
                    |&&link: &&PortKey| bytes > 0 && cx.cuts.has_alternative(qp.src, dst, link);
                for &link in qp.path.iter().filter(is_choice) {
                    let sum = on_links.entry(link).or_default();
                    *sum = sum.saturating_add(bytes);
                }
            }
        })?;
    }

    let timed = on_links
        .iter()
        .map(|(&link, &bytes)| (bytes as f64 / cx.bytes_per_ns(Resource::Link(link)), link, bytes));
    let fullest = timed.max_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    let Some((time_ns, link, bytes)) = fullest.filter(|it| it.0 > allowed * interval.time_ns)
    else {
        return Ok(());
    };
    let seen = shares.amount(Cause::LineRate) + shares.amount(Cause::PathCollisions);
    let moved = shares.take(Cause::CongestionControl, time_ns / interval.time_ns - seen);
    shares.add(Cause::PathCollisions, moved, || {
        format!(
            "The hash put {} of it on {}, which takes {} under any scheme.",
            Bytes(bytes as f64),
            cx.name(Resource::Link(link)),
            Nanos(time_ns)
        )
    });
    Ok(())
}
