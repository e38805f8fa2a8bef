//! Promise 1: a lossless packet is dropped only where a fault struck, and a healthy node is never
//! cut off.

use fabric_records::{
    DropCause, ESCAPE_PRIORITY, Error, Incident, LossTotalRow, NodeNames, Records, Summary,
    WatchdogRow,
};

use crate::folder::Totals;
use crate::unrecorded::Gaps;
use crate::{Finding, Outages, Promise, Wiring};

pub(crate) fn check(
    summary: &Summary,
    records: &Records,
    wiring: &Wiring,
    mut outages: Outages<'_>,
    totals: &mut Totals,
) -> Result<Finding, Error> {
    let mut finding = Finding::new(Promise::NoDrops);
    let (mut excused, mut unexcused, mut lossy) = (0_u64, 0_u64, 0_u64);
    let add = |total: &mut u64, loss: &LossTotalRow| *total = total.saturating_add(loss.packets);
    totals.drop_coverage = records.for_each_drop(|drops, cause| {
        let is_lossless = drops.priority == ESCAPE_PRIORITY
            || summary.lossless_priorities.contains(&drops.priority);
        if is_lossless || matches!(cause, DropCause::Lossy | DropCause::LinkError) {
            add(totals.drops.entry(cause).or_default(), drops);
        } else {
            add(&mut totals.lossy_to_faults, drops);
        }
        if !is_lossless {
            return add(&mut lossy, drops);
        }
        // No fault begins or ends within a total, so its first and last packets stand for all.
        let last_ns = Some(drops.until_ns).filter(|&it| it != drops.from_ns);
        let mut times = [drops.from_ns].into_iter().chain(last_ns);
        match times.find_map(|at_ns| violation(drops, cause, at_ns, wiring, &mut outages)) {
            Some(violation) => {
                add(&mut unexcused, drops);
                finding.add_violations(violation, drops.packets, || describe(drops, &wiring.names));
            }
            None => add(&mut excused, drops),
        }
    })?;
    let trim_coverage = records.for_each_trim(|trims| {
        let LossTotalRow { from_ns, node, port, priority, .. } = *trims;
        add(&mut totals.trimmed_packets, trims);
        if summary.lossless_priorities.contains(&priority) {
            finding.add_violation("lossless packets trimmed", || {
                let port = wiring.names.place(node, port);
                format!("at {from_ns} ns, {port} priority {priority}")
            });
        }
    })?;
    for report in &records.watchdog {
        let WatchdogRow { at_ns, incident, node, port, peer, .. } = *report;
        if incident == Incident::Storm && !outages.is_peer_at_fault((node, port), at_ns) {
            finding.add_violation("storms blamed on a healthy node", || {
                let (port, peer) = (wiring.names.place(node, port), wiring.names.of(peer));
                format!("at {at_ns} ns, {port} gave up on {peer}")
            });
        }
    }
    finding.evidence =
        format!("{unexcused} lossless packets dropped without excuse, {excused} with one");
    let condensed = summary.condensed.clone().unwrap_or_default();
    if !trim_coverage.is_whole() {
        totals.trimmed_packets = totals.trimmed_packets.saturating_add(condensed.unlisted_trims);
    }
    let trimmed = totals.trimmed_packets;
    if summary.lossless_priorities.is_empty() {
        finding.evidence = format!(
            "no priority is lossless, so this promise covers no packet; {lossy} lossy packets \
             dropped, {trimmed} trimmed"
        );
    } else if trimmed > 0 {
        finding.evidence += &format!("; {lossy} lossy packets dropped, {trimmed} trimmed");
    }
    let unlisted = condensed.unlisted_drops.total();
    if !totals.drop_coverage.is_whole() {
        finding.evidence += &format!("; {unlisted} later drops have no rows, and were not judged");
    }
    finding.evidence += Gaps::of(summary).caveat();
    Ok(finding)
}

/// What is wrong with the drop of a lossless packet, unless it is excused.
fn violation(
    drop: &LossTotalRow,
    cause: DropCause,
    at_ns: u64,
    wiring: &Wiring,
    outages: &mut Outages<'_>,
) -> Option<&'static str> {
    let end = (drop.node, drop.port);
    match cause {
        DropCause::Overflow => Some("overflow drops"),
        DropCause::Watchdog => Some("watchdog drops"),
        DropCause::Ttl => Some("ttl drops"),
        DropCause::Lossy => Some("lossless packets dropped as lossy"),
        DropCause::LinkError => {
            let is_excused = wiring.link(end).is_some_and(|link| link.is_lossy)
                || outages.has_bit_errors(end, at_ns);
            (!is_excused).then_some("errors on a link that has no loss")
        }
        DropCause::CrashedOrCut => {
            let is_excused =
                outages.is_down(end, at_ns) || outages.are_partitioned(drop.node, drop.dst, at_ns);
            (!is_excused).then_some("drops that no fault explains")
        }
    }
}

fn describe(
    LossTotalRow { from_ns: at_ns, node, port, priority, src, dst, .. }: &LossTotalRow,
    names: &NodeNames,
) -> String {
    let (port, src, dst) = (names.place(*node, *port), names.of(*src), names.of(*dst));
    format!("at {at_ns} ns, {port} priority {priority}, from {src} to {dst}")
}
