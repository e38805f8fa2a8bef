//! What a percentile of slowdowns would have been without the faults.
//!
//! A fault can hold up the messages at a percentile and yet hardly move it, because others that are nearly
//! as slow would take their place. No sample of messages shows that. But a QP sends its messages in turn,
//! so if the scenario fixes when they start, all of them can be timed again in one pass.

use fabric_measure::flows::Part;
use fabric_measure::samples::Sampler;
use fabric_measure::{Backgrounds, HostGroups, Loads, Metric, SizeClass, delivered_ns, slowdown};
use fabric_records::{Error, MessageRow};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::costs::Costs;
use super::failures::span_of;
use super::transfer::Transfer;
use super::{Context, Miss};
use crate::Cause;
use crate::run_index::Span;

/// A QP whose messages are being timed again.
#[derive(Default)]
struct Qp {
    /// On an empty fabric.
    ns_per_byte: f64,
    /// When its last message was acknowledged in the run.
    acked_ns: f64,
    /// When that would have been without faults.
    acked_without_faults_ns: f64,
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
    let backlogs = backlogs(cx, &faults)?;
    let mut qps = FxHashMap::default();
    let mut slowdowns = Sampler::<f64>::on(records.messages.sorter());
    records.messages.for_each(|message| {
        let Some(span) = under_way(message) else { return };
        let bytes = cx.cuts.bytes_of(message);
        let qp = qps.entry(message.connection).or_insert_with(|| {
            let alone = Transfer::of(cx, message, Span::at(0));
            Qp { ns_per_byte: alone.serialisation_ns / bytes.max(1.0), ..Qp::default() }
        });
        let is_behind =
            ends_of(message).iter().any(|end| !span.among(&backlogs[end], |&it| it).is_empty());
        let is_before_faults = faults.first().is_none_or(|it| span.until_ns < it.from_ns);
        let time_ns =
            qp.time_again(span, bytes, message.ideal_ns as f64, is_behind, is_before_faults);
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
    merged(spans).collect()
}

/// Joins those of the `spans` that touch. They must be in order of their start.
fn merged(spans: impl Iterator<Item = Span>) -> impl Iterator<Item = Span> {
    spans.coalesce(|a, b| if a.touches(b) { Ok(a.hull(b)) } else { Err((a, b)) })
}

/// From the start of a message that crossed the network until its ACK.
fn under_way(message: &MessageRow) -> Option<Span> {
    let (from_ns, until_ns) = delivered_ns(message).and(message.start_ns).zip(message.acked_ns)?;
    message.uses_network().then_some(Span { from_ns, until_ns })
}

/// Numbers for the link out of a message's sender, and for the link into its receiver.
fn ends_of(message: &MessageRow) -> [u64; 2] {
    [2 * u64::from(message.src), 2 * u64::from(message.dst) + 1]
}

/// For each of the [ends](ends_of) of messages, the times from the start of each of the `faults` until no
/// message was under way there. A message on an idle QP can wait behind the backlog of other QPs till then.
fn backlogs(cx: &Context, faults: &[Span]) -> Result<FxHashMap<u64, Vec<Span>>, Error> {
    let messages = &cx.run_index.records.messages;
    let mut spans = messages.sorter();
    messages.for_each(|message| {
        if let Some(Span { from_ns, until_ns }) = under_way(message) {
            ends_of(message).into_iter().for_each(|end| spans.push([end, from_ns, until_ns]));
        }
    })?;
    let (spans, mut backlogs) = (spans.sort(), FxHashMap::default());
    for (end, own) in &spans.iter().chunk_by(|&[end, ..]| end) {
        let busy = merged(own.map(|[_, from_ns, until_ns]| Span { from_ns, until_ns }));
        let after_fault = busy.filter_map(|busy| {
            let fault = busy.among(faults, |&it| it).first()?;
            Some(Span { from_ns: busy.from_ns.max(fault.from_ns), ..busy })
        });
        backlogs.insert(end, after_fault.collect());
    }
    Ok(backlogs)
}

impl Qp {
    /// Takes the QP's next message, which was under way during `span` and takes `ideal_ns` alone. Returns how
    /// long it would have taken without faults. It `is_behind` if it met a fault or [its backlog](backlogs).
    ///
    /// A fault can leave a scheme at a lower rate, or other QPs with backlogs. So the QP is then
    /// taken to send at least as fast as before the first fault, or else at line rate.
    /// That errs towards blaming the fault.
    fn time_again(
        &mut self,
        span: Span,
        bytes: f64,
        ideal_ns: f64,
        is_behind: bool,
        is_before_faults: bool,
    ) -> f64 {
        let (start_ns, acked_ns) = (span.from_ns as f64, span.until_ns as f64);
        let serialisation_ns = (bytes * self.ns_per_byte).min(ideal_ns);
        // Times are those of ACKs. This is when the first would come if nothing were in the way.
        let earliest_ns = start_ns + ideal_ns - serialisation_ns;
        let mut sending_ns = (acked_ns - earliest_ns.max(self.acked_ns)).max(0.0);

        if is_behind {
            let pace = (self.sending_ns / self.serialisation_ns).max(1.0);
            sending_ns = sending_ns.min(serialisation_ns * pace);
        } else if is_before_faults {
            self.sending_ns += sending_ns;
            self.serialisation_ns += serialisation_ns;
        }
        self.acked_ns = self.acked_ns.max(acked_ns);
        self.acked_without_faults_ns = earliest_ns.max(self.acked_without_faults_ns) + sending_ns;
        self.acked_without_faults_ns - start_ns
    }
}
