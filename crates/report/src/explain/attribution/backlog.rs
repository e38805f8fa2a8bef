//! What caused the backlog that a message met on its own QP.
//!
//! A message that waits behind others of its load sees only that they are sent at line rate. But if the
//! scenario fixes when they start, they may have piled up during a fault or a pause that had ended by then.

use fabric_records::Error;

use super::costs::Costs;
use super::critical_path::{self, Waits};
use super::intervals::{self, IntervalKind, MeasuredInterval};
use super::{Context, Miss, add_waits};
use crate::Metric;
use crate::explain::run_index::Span;
use crate::measure::{Loads, SizeClass, slowdown};
use crate::verdict::Cause;

/// What held the QP of each of these `messages` up before that message started, since the QP was last idle.
/// The costs are shares of the messages' time, and no message is charged more than its own.
pub(super) fn earlier_waits(cx: &Context, messages: &[MeasuredInterval]) -> Result<Costs, Error> {
    let total_weight: f64 = messages.iter().map(|it| it.weight).sum();
    let mut waits = Vec::new();
    for (message, mut earlier) in waits_since_idle(cx, messages)? {
        let start_ns = message.last.start_ns.unwrap_or(0);
        earlier.retain(|(transfer, _)| transfer.span.from_ns < start_ns);
        for (transfer, time_ns) in &mut earlier {
            let before_ns = (start_ns - transfer.span.from_ns) as f64;
            *time_ns *= (before_ns / transfer.span.length_ns() as f64).min(1.0);
        }
        let earlier_ns: f64 = earlier.iter().map(|(_, time_ns)| time_ns).sum();
        let share_per_ns = message.weight / total_weight / earlier_ns.max(message.time_ns).max(1.0);
        waits.extend(earlier.into_iter().map(|(it, ns)| ((message, it), ns * share_per_ns)));
    }
    let mut shares = Costs::default();
    if !waits.is_empty() {
        add_waits(cx, waits, &mut shares)?;
    }
    Ok(shares)
}

/// A fault can hold up the `messages` at a percentile and yet hardly move it, if others are nearly as slow
/// without it. So this estimates the percentile without faults, and returns it if it leaves most of the gap.
pub(super) fn slowdown_without_faults(
    cx: &Context,
    miss: &Miss,
    messages: &[MeasuredInterval],
) -> Result<Option<f64>, Error> {
    let Some(first) = messages.first().filter(|_| miss.figure.is_finite()) else { return Ok(None) };
    let (class, halfway) =
        (SizeClass::of(first.last.bytes), miss.figure.midpoint(miss.requirement.limit));
    let (slow, share_of_slow) = intervals::above_slowdown(cx, miss, class, halfway)?;
    let without_faults =
        |(it, share): (&MeasuredInterval, f64)| slowdown(&it.last).0 * (1.0 - share);
    let mut figures = Vec::from_iter(shares_of_faults(cx, &slow)?.map(without_faults));
    figures.retain(|it| it.is_finite());
    figures.sort_by(|a, b| b.total_cmp(a));
    let tail = if miss.requirement.metric == Metric::SlowdownP50 { 0.5 } else { 0.01 };
    let rank = (tail / share_of_slow * slow.len() as f64) as usize;
    Ok(figures.get(rank).filter(|&&it| it > halfway).map(|it| it.min(miss.figure)))
}

/// Gives line rate what faults have in the `shares` of these `messages`, beyond their `effect` on the figure.
pub(super) fn limit_faults(
    cx: &Context,
    messages: &[MeasuredInterval],
    effect: f64,
    shares: &mut Costs,
) -> Result<(), Error> {
    // Errors on a link are no fault that has a time, so what they cost is left alone.
    let of_faults: f64 = shares_of_faults(cx, messages)?.map(|(_, share)| share).sum();
    let charged = shares.amount(Cause::Fault).min(of_faults / messages.len() as f64);
    let surplus = shares.take(Cause::Fault, charged - effect);
    let example = shares.example(Cause::LineRate).to_owned();
    shares.add(Cause::LineRate, surplus, || example);
    Ok(())
}

/// For those of the `messages` that have a fixed start, the share of their time that their QP has waited since it met a fault.
fn shares_of_faults<'a>(
    cx: &Context,
    messages: &'a [MeasuredInterval],
) -> Result<impl Iterator<Item = (&'a MeasuredInterval, f64)>, Error> {
    Ok(waits_since_idle(cx, messages)?.into_iter().map(|(message, mut waits)| {
        // A fault can leave the scheme at a lower rate, so later waits may be its doing too.
        let from_ns = waits.iter().map(|(it, _)| it.span.from_ns).min().unwrap_or(0);
        waits.retain(|(it, _)| {
            cx.run_index.faults_during(Span { from_ns, ..it.span }).next().is_some()
        });
        let time_ns: f64 = waits.iter().map(|(_, time_ns)| time_ns).sum();
        (message, (time_ns / message.time_ns.max(1.0)).min(1.0))
    }))
}

/// Those of the `messages` whose start the scenario fixes, each with the waits on its path since its QP was last idle.
fn waits_since_idle<'a>(
    cx: &Context,
    messages: &'a [MeasuredInterval],
) -> Result<Vec<(&'a MeasuredInterval, Waits)>, Error> {
    let loads = Loads::of(cx.run_index.summary);
    // A message that starts when another ends is no later for what happened before.
    let has_fixed_start = |it: &&MeasuredInterval| {
        loads.owner(it.last.id).is_none()
            && !(cx.fabric.has_dependencies && cx.is_listed(it.last.id))
    };
    let since_start_of_run = |it: &MeasuredInterval| {
        let (row, kind) = (&it.last, IntervalKind::Acknowledged);
        MeasuredInterval::new(cx, row, kind, row.acked_ns.unwrap_or(0), it.weight)
    };
    let messages = Vec::from_iter(messages.iter().filter(has_fixed_start));
    let extended = Vec::from_iter(messages.iter().copied().map(since_start_of_run));
    Ok(messages.into_iter().zip(critical_path::waits_since_idle(cx, &extended)?).collect())
}
