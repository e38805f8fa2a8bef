//! What caused the backlog that a message met on its own QP.
//!
//! A message that waits behind others of its load sees only that they are sent at line rate. But if the
//! scenario fixes when they start, they may have piled up during a fault or a pause that had ended by then.

use fabric_measure::Loads;
use fabric_records::Error;

use super::costs::Costs;
use super::critical_path::{self, Waits};
use super::intervals::{IntervalKind, MeasuredInterval};
use super::{Context, add_waits};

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

/// Those of the `messages` whose start the scenario fixes, each with the waits on its path since its QP was last idle.
fn waits_since_idle<'a>(
    cx: &Context,
    messages: &'a [MeasuredInterval],
) -> Result<Vec<(&'a MeasuredInterval, Waits)>, Error> {
    let loads = Loads::of(cx.run_index.summary);
    let has_fixed_start = |it: &&MeasuredInterval| cx.has_fixed_start(&loads, it.last.id);
    let since_start_of_run = |it: &MeasuredInterval| {
        let (row, kind) = (&it.last, IntervalKind::Acknowledged);
        MeasuredInterval::new(cx, row, kind, row.acked_ns.unwrap_or(0), it.weight)
    };
    let messages = Vec::from_iter(messages.iter().filter(has_fixed_start));
    let extended = Vec::from_iter(messages.iter().copied().map(since_start_of_run));
    Ok(messages.into_iter().zip(critical_path::waits_since_idle(cx, &extended)?).collect())
}
