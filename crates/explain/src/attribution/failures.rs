//! What faults did to links, and which packets were dropped.

use fabric_measure::phrases::counted;
use fabric_records::{DropCause, Error, FaultKind, FaultRow};
use rustc_hash::FxHashMap;

use super::Context;
use super::outages::{describe, span_of};
use crate::LossCount;
use crate::Reordering;
use crate::headroom::HeadroomShortfall;
use crate::keys::Span;
use crate::run_index::RunIndex;

/// For how much of `span` at least one of the `hosts` was crashed, frozen or isolated, and the fault
/// that did most of that. Such a host takes no part in a collective, even inside its scale-up domain.
pub(super) fn stoppage<'a>(
    run_index: &RunIndex<'a>,
    hosts: &[u32],
    span: Span,
) -> Option<(u64, &'a FaultRow)> {
    let stops_one = |fault: &&FaultRow| {
        matches!(fault.kind, FaultKind::Crash | FaultKind::Freeze | FaultKind::Isolate)
            && hosts.contains(&fault.a)
    };
    let mut faults = Vec::from_iter(run_index.faults_during(span).filter(stops_one));
    faults.sort_by_key(|fault| fault.from_ns);
    let (mut total_ns, mut rest) = (0, span);
    for fault in &faults {
        total_ns += span_of(fault).overlap_ns(rest);
        rest.from_ns = rest.from_ns.max(span_of(fault).until_ns);
    }
    let longest = faults.into_iter().max_by_key(|fault| span_of(fault).overlap_ns(span))?;
    (total_ns > 0).then_some((total_ns, longest))
}

/// The last fault to begin by `at_ns`.
pub(super) fn latest_fault<'a>(run_index: &RunIndex<'a>, at_ns: u64) -> Option<&'a FaultRow> {
    run_index.faults_during(Span { from_ns: 0, until_ns: at_ns }).max_by_key(|fault| fault.from_ns)
}

/// The fault that best explains why `node` dropped a packet between two `hosts` at `at_ns`. One that
/// is in force at either host comes first, and then one on the way between them.
pub(super) fn fault_behind_drop<'a>(
    cx: &Context<'a>,
    (src, dst): (u32, u32),
    node: u32,
    at_ns: u64,
) -> Option<&'a FaultRow> {
    let in_force = || cx.run_index.faults_during(Span::at(at_ns));
    let strikes = |fault: &FaultRow, node: u32| fault.a == node || fault.b == Some(node);
    in_force()
        .find(|fault| strikes(fault, src) || strikes(fault, dst))
        .or_else(|| {
            in_force()
                .filter(|fault| is_on_the_way(cx, fault, (src, dst)))
                .max_by_key(|fault| (strikes(fault, node), fault.from_ns))
        })
        .or_else(|| latest_fault(cx.run_index, at_ns))
}

/// Whether all that `fault` strikes lies on some shortest path between two hosts.
pub(super) fn is_on_the_way(cx: &Context, fault: &FaultRow, (src, dst): (u32, u32)) -> bool {
    [fault.a].into_iter().chain(fault.b).all(|node| cx.cuts.is_on_shortest_path(src, dst, node))
}

/// Describes the run's first fault, and says how many others it had.
pub(super) fn first_fault(run_index: &RunIndex) -> Option<String> {
    let faults = &run_index.records.faults;
    let first = describe(faults.iter().min_by_key(|fault| fault.from_ns)?, run_index);
    Some(match faults.len() as u64 - 1 {
        0 => first,
        others => format!("{first} The run had {}.", counted(others, "other fault")),
    })
}

/// The packets between two hosts that were dropped during some interval.
#[derive(Clone, Default)]
pub(super) struct Losses {
    /// On a link or node that had failed, in a loop that followed, or by corruption.
    pub to_faults: LossCount,
    /// The time, node and cause of the first of those.
    pub first_to_fault: Option<(u64, u32, DropCause)>,
    /// For want of headroom.
    pub to_headroom: LossCount,
    /// The shortfall behind the first of those.
    pub shortfall: Option<HeadroomShortfall>,
    /// What the receiver discarded because it came out of order.
    pub reordering: Option<Reordering>,
}

/// A question about the packets between two hosts, in both directions.
pub(super) struct LossQuery {
    pub hosts: (u32, u32),
    pub span: Span,
}

/// The losses that each of the `questions` asks about.
pub(super) fn losses(cx: &Context, questions: &[LossQuery]) -> Result<Vec<Losses>, Error> {
    let mut queries_by_key = FxHashMap::<_, Vec<_>>::default();
    for (number, &LossQuery { hosts: (a, b), .. }) in questions.iter().enumerate() {
        queries_by_key.entry((a.min(b), a.max(b))).or_default().push(number);
    }
    let mut all = vec![Losses::default(); questions.len()];
    let coverage = cx.run_index.records.for_each_drop(|drop, cause| {
        let key = (drop.src.min(drop.dst), drop.src.max(drop.dst));
        let during = Span { from_ns: drop.from_ns, until_ns: drop.until_ns };
        let asked = queries_by_key.get(&key).into_iter().flatten();
        for &number in asked.filter(|&&it| questions[it].span.touches(during)) {
            let (losses, span) = (&mut all[number], questions[number].span);
            if let Some(shortfall) = cx.headroom_shortfalls.behind(drop) {
                if losses.to_headroom.add(drop, span).is_some() {
                    losses.shortfall.get_or_insert(shortfall);
                }
            } else if let DropCause::CrashedOrCut | DropCause::Ttl | DropCause::LinkError = cause
                && let Some(at_ns) = losses.to_faults.add(drop, span)
                && losses.first_to_fault.is_none_or(|(first_ns, ..)| at_ns < first_ns)
            {
                losses.first_to_fault = Some((at_ns, drop.node, cause));
            }
        }
    })?;
    for (losses, question) in all.iter_mut().zip(questions) {
        losses.to_faults.finish(coverage, question.span);
        losses.to_headroom.finish(coverage, question.span);
    }
    Ok(all)
}
