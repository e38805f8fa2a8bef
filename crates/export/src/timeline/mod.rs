//! A run's tables as a Perfetto trace.

mod proto;
mod trace;

use std::collections::HashMap;
use std::io::Write;

use fabric_records::{
    ESCAPE_PRIORITY, ExternalSorter, FaultRow, LoadKind, MessageRow, NodeNames, NodeRow, Outcome,
    PauseRow, PortRow, QueueRow, Row, Run, Tier, WatchdogRow,
};
use itertools::Itertools;

use crate::{Error, Span};
use trace::{Label, PathSegment, TraceWriter};

/// Stands for the time of what did not happen.
const NEVER: u64 = u64::MAX;

/// What to put in a trace.
#[derive(Debug, Clone)]
pub struct Timeline {
    /// What happens at other times is left out.
    pub span: Span,
    /// The nodes whose pauses and queues are shown. None means all.
    pub nodes: Vec<u32>,
}

impl Timeline {
    /// Writes the run's reads and iterations, faults, watchdog reports, pauses and queues.
    pub fn write(&self, run: &Run, out: impl Write) -> Result<(), Error> {
        let names = Names::of(run)?;
        if let Some(node) = self.nodes.iter().find(|node| !names.tiers.contains_key(node)) {
            return Err(Error::Refused(format!("there is no node {node}")));
        }
        let mut trace = TraceWriter::new(out, self.span.clone());
        write_outline(run, &mut trace)?;
        write_operations(run, &mut trace)?;
        write_faults(run, &names, &mut trace)?;
        write_watchdog(run, &names, &mut trace)?;

        let is_shown = |node| self.nodes.is_empty() || self.nodes.contains(&node);
        let mut pauses = ExternalSorter::for_export();
        for (row, pause) in (0u64..).zip(run.rows::<PauseRow>()?) {
            let PauseRow { node, port, priority, from_ns, until_ns } = pause?;
            if is_shown(node) {
                pauses.push([from_ns, until_ns, row, node.into(), port.into(), priority.into()]);
            }
        }
        for [from_ns, until_ns, _, node, port, priority] in pauses.sort().iter() {
            let path = names.queue((node as u32, port as u16, priority as u8), "paused");
            let label = Label { category: "pause", name: "paused" };
            trace.slice(&path, from_ns..until_ns, label)?;
        }
        for sample in run.rows::<QueueRow>()? {
            let QueueRow { at_ns, node, port, priority, bytes, .. } = sample?;
            if is_shown(node) {
                trace.bytes(&names.queue((node, port, priority), "queue"), at_ns, bytes)?;
            }
        }
        Ok(trace.finish()?)
    }
}

fn all<R: Row>(run: &Run) -> Result<Vec<R>, Error> {
    Ok(run.rows()?.collect::<Result<_, _>>()?)
}

/// The path of a track that concerns the whole run.
fn overview(rank: u32, name: &str) -> [PathSegment; 2] {
    [(0, "Overview".to_owned()), (rank, name.to_owned())]
}

fn write_outline(run: &Run, trace: &mut TraceWriter<impl Write>) -> Result<(), Error> {
    let summary = &run.summary;
    let end = summary.reason.as_ref().map_or("finished".into(), |why| format!("incomplete: {why}"));
    let name = format!("{}, {}, seed {} ({end})", summary.scenario, summary.scheme, summary.seed);
    let label = Label { category: "run", name: &name };
    Ok(trace.slice(&overview(0, "run"), 0..summary.simulated_time_ns, label)?)
}

/// Each lasts from its first start to its last delivery, or else to the end of the run.
fn write_operations(run: &Run, trace: &mut TraceWriter<impl Write>) -> Result<(), Error> {
    // The checkpoints of a job of programs get a track of their own, after those of all loads.
    let all = &run.summary.loads;
    let checkpoints = all.iter().filter_map(|load| Some(&load.checkpoints()?.writes));
    let loads = Vec::from_iter(all.iter().chain(checkpoints));
    // The ids of loads do not overlap, except that a job's checkpoints lie among its own.
    let with_ids =
        (0..loads.len()).filter(|&at| loads[at].operation_of(loads[at].first_id).is_some());
    let (mut of_loads, mut of_checkpoints): (Vec<_>, Vec<_>) =
        with_ids.partition(|&at| at < all.len());
    for positions in [&mut of_loads, &mut of_checkpoints] {
        positions.sort_by_key(|&at| loads[at].first_id);
    }
    let owner = |positions: &[usize], id: u64| {
        let &at = positions[..positions.partition_point(|&at| loads[at].first_id <= id)].last()?;
        Some([at as u64, loads[at].operation_of(id)?])
    };
    let mut messages = ExternalSorter::for_export();
    for message in run.rows::<MessageRow>()? {
        let MessageRow { id, tag, start_ns, delivered_ns, outcome, .. } = message?;
        let checkpoint = owner(&of_checkpoints, id).filter(|it| *loads[it[0] as usize].tag == *tag);
        if let Some([position, number]) = checkpoint.or_else(|| owner(&of_loads, id)) {
            let delivered_ns = delivered_ns.filter(|_| outcome == Outcome::Delivered);
            messages.push([
                position,
                number,
                start_ns.unwrap_or(NEVER),
                delivered_ns.unwrap_or(NEVER),
            ]);
        }
    }
    let mut operations = ExternalSorter::for_export();
    // An operation's first start comes first among its messages.
    let joined = |a: [u64; 4], b: [u64; 4]| match a[..2] == b[..2] {
        true => Ok([a[0], a[1], a[2], a[3].max(b[3])]),
        false => Err((a, b)),
    };
    for [position, number, first, last] in messages.sort().iter().coalesce(joined) {
        if first != NEVER {
            // This puts one that never ended before others that start with it.
            operations.push([first, last.wrapping_add(1), position, number]);
        }
    }
    for [first, after_last, position, number] in operations.sort().iter() {
        let (load, last) = (loads[position as usize], after_last.checked_sub(1));
        let (category, track) = match &load.kind {
            LoadKind::Collective { name, ranks, bytes, .. } => {
                let track =
                    format!("{} {position}: {name} of {bytes} B on {ranks} ranks", load.tag);
                ("iteration", track)
            }
            LoadKind::Writes => ("write", format!("{} {position}: writes", load.tag)),
            LoadKind::Job { ranks, .. } => {
                let track = format!("{} {position}: messages of a job on {ranks} ranks", load.tag);
                ("iteration", track)
            }
            LoadKind::Reads => ("read", format!("{} {position}: reads", load.tag)),
            LoadKind::Background | LoadKind::Flows => continue,
        };
        let name = format!("{category} {number}{}", last.map_or(" (never completed)", |_| ""));
        let during = first..last.unwrap_or(run.summary.simulated_time_ns);
        trace.slice(
            &overview(3 + position as u32, &track),
            during,
            Label { category, name: &name },
        )?;
    }
    Ok(())
}

fn write_faults(
    run: &Run,
    names: &Names,
    trace: &mut TraceWriter<impl Write>,
) -> Result<(), Error> {
    let (mut faults, end_ns) = (all::<FaultRow>(run)?, run.summary.simulated_time_ns);
    faults.sort_by_key(|fault| fault.from_ns);
    for fault in faults.iter().filter(|fault| fault.from_ns < end_ns) {
        let struck = [fault.a].into_iter().chain(fault.b).map(|node| names.node(node));
        let name = format!("{}: {}", fault.kind, struck.collect::<Vec<_>>().join(" to "));
        let during = fault.from_ns..fault.until_ns.unwrap_or(end_ns).min(end_ns);
        trace.slice(&overview(1, "faults"), during, Label { category: "fault", name: &name })?;
    }
    Ok(())
}

fn write_watchdog(
    run: &Run,
    names: &Names,
    trace: &mut TraceWriter<impl Write>,
) -> Result<(), Error> {
    let mut rows = all::<WatchdogRow>(run)?;
    rows.sort_by_key(|row| row.report);
    for report in rows.chunk_by(|a, b| a.report == b.report) {
        let port = |row: &WatchdogRow| names.nodes.place(row.node, row.port);
        let ports: Vec<_> = report.iter().map(port).collect();
        let name = format!("{}: {}", report[0].incident, ports.join(", "));
        let label = Label { category: "watchdog", name: &name };
        trace.instant(&overview(2, "watchdog"), report[0].at_ns, label)?;
    }
    Ok(())
}

/// What people call nodes and ports.
struct Names {
    nodes: NodeNames,
    tiers: HashMap<u32, Tier>,
    peers: HashMap<(u32, u16), u32>,
}

impl Names {
    fn of(run: &Run) -> Result<Self, Error> {
        let nodes = all::<NodeRow>(run)?;
        let tiers = nodes.iter().map(|row| (row.node, row.tier));
        let ports = all::<PortRow>(run)?;
        let peers = ports.iter().map(|row| ((row.node, row.port), row.peer));
        Ok(Self {
            nodes: NodeNames::from_rows(&nodes).with_ports(&ports),
            tiers: tiers.collect(),
            peers: peers.collect(),
        })
    }

    fn tier(&self, node: u32) -> String {
        self.tiers.get(&node).map_or("node".to_owned(), Tier::to_string)
    }

    fn node(&self, node: u32) -> String {
        self.nodes.of(node).to_string()
    }

    /// The path of the track that shows `what` of one port and priority.
    fn queue(&self, (node, port, priority): (u32, u16, u8), what: &str) -> [PathSegment; 3] {
        let peer = self.peers.get(&(node, port)).map(|&peer| format!(" to {}", self.node(peer)));
        let class = match priority {
            ESCAPE_PRIORITY => "escape class".to_owned(),
            _ => format!("priority {priority}"),
        };
        let track = format!(
            "{}{}, {class}: {what}",
            self.nodes.of_port(node, port),
            peer.unwrap_or_default()
        );
        [(0, format!("Tier: {}", self.tier(node))), (node, self.node(node)), (port.into(), track)]
    }
}
