//! What a percentile of slowdowns would have been without the faults.
//!
//! A fault can hold up the messages at a percentile and yet hardly move it, because others that are nearly
//! as slow would take their place. No sample of messages shows that. But a QP sends its messages in turn,
//! so if the scenario fixes when they start, all of them can be timed again in one pass.

use fabric_records::{Error, MessageRow};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::costs::Costs;
use super::failures::span_of;
use super::transfer::Transfer;
use super::{Context, Miss};
use crate::Metric;
use crate::explain::run_index::Span;
use crate::measure::flows::Part;
use crate::measure::{Backgrounds, HostGroups, Loads, SizeClass, delivered_ns, slowdown};
use crate::samples::Sampler;
use crate::verdict::Cause;

/// A QP whose messages are being timed again.
#[derive(Default)]
struct Qp {
    /// On an empty fabric.
    ns_per_byte: f64,
    /// When its last message was acknowledged in the run.
    acked_ns: f64,
    /// When that would have been without faults.
    acked_without_faults_ns: f64,
    /// Whether it has had data to send ever since it met a fault.
    is_behind: bool,
    /// How long its messages took before the first fault, each from when its turn came.
    sending_ns: f64,
    /// How long the same messages would have taken at line rate.
    serialisation_ns: f64,
}

/// Returns the percentile without faults, if that leaves most of the gap. The faults' part of the `shares` is then
/// reduced to that by which they move it. The rest goes to line rate, because the load makes such backlogs by itself.
pub(super) fn limit_faults(
    cx: &Context,
    miss: &Miss,
    shares: &mut Costs,
) -> Result<Option<f64>, Error> {
    let is_slowdown = matches!(miss.requirement.metric, Metric::SlowdownP50 | Metric::SlowdownP99);
    // Errors on a link count as a fault too, but have no time, so the estimate cannot leave them out.
    let has_only_timed_faults = cx.run_index.summary.drops.link_error == 0;
    if !(is_slowdown
        && miss.figure.is_finite()
        && has_only_timed_faults
        && shares.amount(Cause::Fault) > 0.0)
    {
        return Ok(None);
    }
    let halfway = miss.figure.midpoint(miss.requirement.limit);
    let Some(figure) = percentile(cx, miss)?.filter(|&it| it > halfway) else { return Ok(None) };
    let figure = figure.min(miss.figure);
    let effect = 1.0 - figure / miss.figure;
    let surplus = shares.take(Cause::Fault, shares.amount(Cause::Fault) - effect);
    let example = shares.example(Cause::LineRate).to_owned();
    shares.add(Cause::LineRate, surplus, || example);
    Ok(Some(figure))
}

/// The percentile without faults, among the messages that are measured with the one that has the figure.
/// It is `None` if the scenario does not fix when those start.
fn percentile(cx: &Context, miss: &Miss) -> Result<Option<f64>, Error> {
    let (summary, records) = (cx.run_index.summary, cx.run_index.records);
    let (loads, backgrounds) = (Loads::of(summary), Backgrounds::of(Some(cx.fabric)));
    let host_groups = HostGroups::of(summary, records, &backgrounds)?;
    let group_of = |it: &MessageRow| {
        (Part::of(it, &loads, &backgrounds, &host_groups), SizeClass::of(it.bytes))
    };
    let mut group = None;
    records.messages.for_each(|it| {
        let has_figure = it.uses_network() && slowdown(it).0 == miss.figure;
        if has_figure && cx.is_under(&it.tag, miss.tag) && cx.has_fixed_start(&loads, it.id) {
            group = Some(group_of(it));
        }
    })?;
    let Some(group) = group else { return Ok(None) };

    let faults = times_of_faults(cx);
    let mut qps = FxHashMap::default();
    let mut slowdowns = Sampler::<f64>::on(records.messages.sorter());
    records.messages.for_each(|message| {
        let times = delivered_ns(message).and(message.start_ns).zip(message.acked_ns);
        let Some((start_ns, acked_ns)) = times.filter(|_| message.uses_network()) else { return };
        let bytes = cx.cuts.bytes_of(message);
        let qp = qps.entry(message.connection).or_insert_with(|| {
            let alone = Transfer::of(cx, message, Span::at(0));
            Qp { ns_per_byte: alone.serialisation_ns / bytes.max(1.0), ..Qp::default() }
        });
        let span = Span { from_ns: start_ns, until_ns: acked_ns };
        let time_ns = qp.time_again(span, bytes, message.ideal_ns as f64, &faults);
        if group_of(message) == group {
            slowdowns.push(time_ns / message.ideal_ns.max(1) as f64);
        }
    })?;
    let percent = if miss.requirement.metric == Metric::SlowdownP50 { 50.0 } else { 99.0 };
    Ok(slowdowns.finish().percentile(percent))
}

/// The times at which any fault was under way, in order and without overlaps.
fn times_of_faults(cx: &Context) -> Vec<Span> {
    let spans = cx.run_index.records.faults.iter().map(span_of).sorted_by_key(|it| it.from_ns);
    spans.coalesce(|a, b| if a.touches(b) { Ok(a.hull(b)) } else { Err((a, b)) }).collect()
}

impl Qp {
    /// Takes the QP's next message, which was under way during `span` and takes `ideal_ns` alone. Returns how
    /// long it would have taken without the `faults`.
    ///
    /// A fault can leave a scheme at a lower rate, or other QPs with backlogs. So from any fault until the QP
    /// is next idle, it is taken to send at least as fast as before the first fault, or else at line rate.
    /// That errs towards blaming the fault.
    fn time_again(&mut self, span: Span, bytes: f64, ideal_ns: f64, faults: &[Span]) -> f64 {
        let (start_ns, acked_ns) = (span.from_ns as f64, span.until_ns as f64);
        let serialisation_ns = (bytes * self.ns_per_byte).min(ideal_ns);
        // Times are those of ACKs. This is when the first would come if nothing were in the way.
        let earliest_ns = start_ns + ideal_ns - serialisation_ns;
        let mut sending_ns = (acked_ns - earliest_ns.max(self.acked_ns)).max(0.0);

        let next = faults.partition_point(|it| it.until_ns < span.from_ns);
        let meets_fault = faults.get(next).is_some_and(|it| it.touches(span));
        self.is_behind = meets_fault || (self.is_behind && self.acked_ns > earliest_ns);
        if self.is_behind {
            let pace = (self.sending_ns / self.serialisation_ns).max(1.0);
            sending_ns = sending_ns.min(serialisation_ns * pace);
        } else if next == 0 {
            self.sending_ns += sending_ns;
            self.serialisation_ns += serialisation_ns;
        }
        self.acked_ns = self.acked_ns.max(acked_ns);
        self.acked_without_faults_ns = earliest_ns.max(self.acked_without_faults_ns) + sending_ns;
        self.acked_without_faults_ns - start_ns
    }
}
