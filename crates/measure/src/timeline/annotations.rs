//! Faults, storms and deadlock cycles, which the plot of paused ports marks.

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{self as rows, Error, FaultKind, FaultRow, Records, Summary, WatchdogRow};
use itertools::Itertools;
use serde::Serialize;

use super::layout::FabricLayout;
use crate::units::Timestamp;

/// Of faults, and again of watchdogs' reports, only the first are marked.
const MAX_SHOWN: usize = 24;

#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Annotation {
    pub from_ns: u64,
    text: String,
}

/// In order of their beginnings.
pub fn of(
    summary: &Summary,
    records: &Records,
    layout: &FabricLayout,
) -> Result<Vec<Annotation>, Error> {
    let end_ns = summary.simulated_time_ns;
    let begun = records.faults.iter().filter(|fault| fault.from_ns < end_ns);
    let faults = begun.map(|row| fault(row, layout)).take(MAX_SHOWN);
    let mut rows = Vec::from_iter(records.watchdog.iter().filter(|row| row.incident.is_finding()));
    rows.sort_by_key(|row| row.report);
    let reports = rows.chunk_by(|a, b| a.report == b.report).map(|ports| report(ports, layout));
    let frozen = last_deadlock(summary, records, layout)?;
    let mut annotations = Vec::from_iter(faults.chain(reports.take(MAX_SHOWN)).chain(frozen));
    annotations.sort_by_key(|annotation| annotation.from_ns);
    Ok(annotations)
}

fn fault(row: &FaultRow, layout: &FabricLayout) -> Annotation {
    let a = layout.name(row.a);
    let what = match (row.kind, row.b.map(|b| layout.name(b))) {
        (FaultKind::LinkDown, Some(b)) if row.port.is_some() => {
            format!("a link from {a} to {b} is cut")
        }
        (FaultKind::LinkDown, Some(b)) => format!("{a} is cut from {b}"),
        (FaultKind::LinkDown | FaultKind::Isolate, _) => format!("{a} is cut off"),
        (FaultKind::SlowLink, _) => format!("a link of {a} is slow"),
        (FaultKind::BitErrors, _) => format!("a link of {a} has bit errors"),
        (FaultKind::Crash, _) => format!("{a} has crashed"),
        (FaultKind::Freeze, _) => format!("{a} is frozen"),
        (FaultKind::PauseStorm, _) => format!("{a} sends pauses without end"),
        (FaultKind::SlowReceiver, _) => format!("{a} is slow to receive"),
        (FaultKind::SlowSender, _) => format!("{a} is slow to send"),
    };
    let until = row.until_ns.map(|until_ns| format!(", until {}", Timestamp::from(until_ns)));
    Annotation {
        from_ns: row.from_ns,
        text: format!("Fault: {what}{}.", until.unwrap_or_default()),
    }
}

fn report(ports: &[&WatchdogRow], layout: &FabricLayout) -> Annotation {
    let WatchdogRow { at_ns, node, peer, .. } = *ports[0];
    let from_ns = ports.iter().map(|port| port.paused_since_ns).max().unwrap_or(at_ns);
    let at = Timestamp::from(at_ns);
    if ports[0].incident == rows::Incident::Storm {
        let text =
            format!("Storm: {} gives up on {} at {at}.", layout.name(node), layout.name(peer));
        return Annotation { from_ns, text };
    }
    let nodes: Vec<_> = ports.iter().map(|port| port.node).collect();
    let text = format!("Deadlock: {}. The watchdog reports it at {at}.", cycle(&nodes, layout));
    Annotation { from_ns, text }
}

/// The cycle that ended the run, from when each of its switches was paused by the next for good.
fn last_deadlock(
    summary: &Summary,
    records: &Records,
    layout: &FabricLayout,
) -> Result<Option<Annotation>, Error> {
    let (nodes, end_ns) = (&summary.cycle, summary.simulated_time_ns);
    let mut lasting = Vec::new();
    if !nodes.is_empty() {
        records
            .pauses
            .for_each(|row| lasting.extend((row.until_ns >= end_ns).then(|| row.clone())))?;
    }
    let since = |(&node, &next): (&u32, &u32)| {
        let own = lasting.iter().filter(|row| row.node == node);
        own.filter(|row| layout.peer(node, row.port) == Some(next)).map(|row| row.from_ns).min()
    };
    let from_ns = nodes.iter().zip(nodes.iter().cycle().skip(1)).filter_map(since).max();
    Ok(from_ns.map(|from_ns| {
        let text = format!("Deadlock: {}. Nothing ever breaks it.", cycle(nodes, layout));
        Annotation { from_ns, text }
    }))
}

fn cycle(nodes: &[u32], layout: &FabricLayout) -> String {
    nodes.iter().chain(nodes.first()).map(|&node| layout.name(node)).join(" → ")
}
