//! The time that a transfer lost because routes still led to a failure.
//!
//! Until routes avoid a failed link, packets detour and may loop. A frozen or storming switch looks
//! healthy for longer, and keeps the packets that it has taken in. Neither drops anything, and the paths
//! of ACKs and clear-to-send messages are not recorded, so the links of such a transfer seem free.

use fabric_measure::units::Nanos;
use fabric_records::{FaultKind, FaultRow};

use super::Context;
use super::failures::{describe, is_on_the_way, span_of};
use super::transfer::Transfer;
use crate::Cause;
use crate::run_index::Span;

/// Returns how much of a transfer's `idle_ns` was lost in that way, and the evidence. The time would
/// `otherwise` have the given cause.
pub(super) fn cost(
    cx: &Context,
    transfer: &Transfer,
    otherwise: Cause,
    idle_ns: f64,
) -> Option<(f64, String)> {
    let span = transfer.span;
    let has_met = |fault: &&FaultRow| match otherwise {
        Cause::Unknown => is_on_the_way(cx, fault, transfer.hosts()),
        // A scheme that seems to hold data back is excused only by a fault on the data's own path.
        Cause::CongestionControl => transfer.path.iter().any(|&port_key| {
            cx.run_index.link(port_key).is_some_and(|link| {
                let ends = [link.port.node, link.port.peer];
                ends.contains(&fault.a) && fault.b.is_none_or(|b| ends.contains(&b))
            })
        }),
        _ => false,
    };
    let overlap_ns = |fault: &&FaultRow| until_avoided(cx, fault).overlap_ns(span);
    let faults = cx.run_index.faults_during(span).filter(|fault| overlap_ns(fault) > 0);
    let fault = faults.filter(has_met).max_by_key(overlap_ns)?;

    // What a fault has caught can stay until the fault ends or the sender times out.
    let has_timed_out = span.length_ns() >= cx.fabric.settings.nic.rto.as_nanos();
    let caught_ns = match otherwise {
        Cause::Unknown if has_timed_out => span.length_ns(),
        Cause::Unknown => span_of(fault).overlap_ns(span),
        _ => overlap_ns(&fault),
    };
    let (src, dst) = cx.pair(transfer.hosts());
    let example = format!(
        "{} Traffic from {src} to {dst} was under way before routes avoided that, and took {}.",
        describe(fault, cx.run_index),
        Nanos::from(span.length_ns())
    );
    Some((idle_ns.min(caught_ns as f64), example))
}

/// Returns the time for which traffic can run into `fault`, or wait behind packets that have.
fn until_avoided(cx: &Context, fault: &FaultRow) -> Span {
    let settings = &cx.fabric.settings;
    let known_ns = match fault.kind {
        FaultKind::Freeze | FaultKind::PauseStorm => {
            let cut_off_ns = cx.cut_offs.first(fault, |_| true).unwrap_or(u64::MAX);
            cut_off_ns.saturating_add(settings.nic.rto.as_nanos())
        }
        FaultKind::LinkDown | FaultKind::Isolate | FaultKind::Crash => fault.from_ns,
    };
    let avoided_ns = known_ns.saturating_add(settings.routing.reconvergence.as_nanos());
    Span { from_ns: fault.from_ns, until_ns: span_of(fault).until_ns.min(avoided_ns) }
}
