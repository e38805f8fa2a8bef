//! Finds what stopped a load whose messages failed although none of them was under way.
//!
//! A slice of a collective starts only when its receiver has cleared it, and a clear-to-send leaves no
//! records. If that never arrives, the slice and all that depend on it fail without having started. There
//! is then no transfer to examine, so the evidence is what happened between the hosts of those messages.

use std::collections::BTreeSet;

use fabric_measure::phrases::counted;
use fabric_measure::units::Nanos;
use fabric_measure::{Loads, delivered_ns};
use fabric_records::{Error, FaultRow, Load, LoadKind, MessageRow, Status};

use super::costs::Costs;
use super::failures::{self, LossQuery, describe, fault_behind_drop, span_of, stoppage};
use super::pause_origins::RootKind;
use super::{Context, Miss};
use crate::Cause;
use crate::pause_trees::PauseRoot;
use crate::run_index::Span;

/// Returns the cause of the messages that never started, and what to call those messages.
pub(super) fn costs(cx: &Context, miss: &Miss) -> Result<(Costs, String), Error> {
    let loads = Loads::of(cx.run_index.summary);
    // One kind of a job's traffic fails with any other, so the whole job counts.
    let is_covered = |message: &MessageRow| match loads.owner(message.id) {
        Some((Load { tag, kind: LoadKind::Job { tags, .. }, .. }, _)) => {
            miss.covers(tag) || tags.iter().any(|tag| miss.covers(tag))
        }
        _ => miss.covers(&message.tag),
    };
    let (mut count, mut pairs) = (0, BTreeSet::new());
    cx.run_index.records.messages.for_each(|message| {
        if delivered_ns(message).is_none() && is_covered(message) {
            count += 1;
            pairs.insert((message.src, message.dst));
        }
    })?;
    let mut costs = Costs::default();
    let found = match lasting_fault(cx, &pairs).or_else(|| deadlock(cx).filter(|_| count > 0)) {
        None => lost_packets(cx, &pairs)?,
        found => found,
    };
    if let Some((cause, example)) = found {
        costs.add(cause, 1.0, || example);
    }
    Ok((costs, format!("the {} that could not be sent", counted(count, "message"))))
}

/// Finds a fault that kept one of the `pairs` apart until its sender gave up or the run ended.
fn lasting_fault(cx: &Context, pairs: &BTreeSet<(u32, u32)>) -> Option<(Cause, String)> {
    let end_ns = cx.run_index.summary.simulated_time_ns;
    let give_up_ns = cx.fabric.settings.nic.give_up_after.as_nanos();
    let is_lasting = |fault: &&FaultRow| {
        span_of(fault).until_ns >= end_ns || span_of(fault).length_ns() >= give_up_ns
    };
    let run = Span { from_ns: 0, until_ns: end_ns };
    let spans = cx
        .run_index
        .faults_during(run)
        .filter(is_lasting)
        .map(|fault| Span { until_ns: span_of(fault).until_ns.min(end_ns), ..span_of(fault) });
    BTreeSet::from_iter(spans).into_iter().find_map(|span| {
        pairs.iter().find_map(|&(src, dst)| {
            let fault = separating_fault(cx, (src, dst), span).filter(is_lasting)?;
            let (fault, (src, dst)) = (describe(fault, cx.run_index), cx.pair((src, dst)));
            Some((Cause::Fault, format!("{fault} So {src} could not send to {dst}.")))
        })
    })
}

/// Returns a fault that stopped one of two hosts during `span`, or took all the links of a cut between them.
fn separating_fault<'a>(
    cx: &Context<'a>,
    (src, dst): (u32, u32),
    span: Span,
) -> Option<&'a FaultRow> {
    let of_host = stoppage(cx.run_index, &[src, dst], span).map(|(_, fault)| fault);
    of_host.or_else(|| {
        cx.cuts.between(src, dst).into_iter().find_map(|cut| {
            let lost = cx.capacity_lost(cut, span).filter(|loss| loss.is_total);
            lost.map(|loss| loss.fault).or_else(|| {
                // A node that sends a storm of pauses takes nothing in, although its links are up.
                let hang = |port_key| {
                    let port = cx.run_index.link(port_key)?.port;
                    cx.run_index.hang_of(port.peer, span).or(cx.run_index.hang_of(port.node, span))
                };
                cx.cuts.links(cut).map(hang).collect::<Option<Vec<_>>>()?.pop()
            })
        })
    })
}

/// Describes the deadlock that ended the run, if one did.
fn deadlock(cx: &Context) -> Option<(Cause, String)> {
    let has_deadlocked = cx.run_index.summary.reason.as_deref() == Some("deadlock");
    let tree = cx.pause_trees.trees.iter().rfind(|tree| tree.root == PauseRoot::Cycle);
    match RootKind::of(cx, tree.filter(|_| has_deadlocked)?) {
        RootKind::Other(cause, example) => Some((cause, example)),
        RootKind::Overload(_) | RootKind::SlowReceiver(..) => None,
    }
}

/// Finds the one of the `pairs` that lost most packets to faults.
fn lost_packets(
    cx: &Context,
    pairs: &BTreeSet<(u32, u32)>,
) -> Result<Option<(Cause, String)>, Error> {
    // A run that was cut short has unsent messages whatever was lost before.
    if cx.run_index.summary.status != Status::Finished {
        return Ok(None);
    }
    let span = Span { from_ns: 0, until_ns: cx.run_index.summary.simulated_time_ns };
    let queries =
        Vec::from_iter(pairs.iter().map(|&hosts| LossQuery { hosts, span, earlier: None }));
    let losses = pairs.iter().zip(failures::losses(cx, &queries)?);
    let worst = losses.filter(|(_, it)| it.to_faults > 0).max_by_key(|(_, it)| it.to_faults);
    Ok(worst.map(|(&hosts, losses)| {
        let fault =
            losses.first.and_then(|(at_ns, node, _)| fault_behind_drop(cx, hosts, node, at_ns));
        let fault = fault.map(|fault| describe(fault, cx.run_index) + " ").unwrap_or_default();
        let ((src, dst), packets) = (cx.pair(hosts), counted(losses.to_faults, "packet"));
        let limit = Nanos::from(cx.fabric.settings.nic.give_up_after.as_nanos());
        let example = format!(
            "{fault}{src} and {dst} lost {packets} to failures, and a sender gives up after \
             {limit} without progress."
        );
        (Cause::Fault, example)
    }))
}
