//! A run as the text files that the reference simulator writes, for the scripts that read those.

use std::collections::BTreeMap;
use std::io::{self, Write};

use fabric_model::Fabric;
use fabric_model::ecmp::{address, destination_port, source_port};
use fabric_model::ids::NodeId;
use fabric_model::topology::{LinkProperties, Paths};
use fabric_model::units::Bytes;
use fabric_records::{ExternalSorter, MessageRow, NodeRow, PauseRow, PortPriorityRow, Run, Tier};
use fabric_scenario::Loader;

use crate::Error;

/// Stands for the time at which a message was acknowledged, if it never was.
const UNFINISHED: u64 = u64::MAX;

/// One of the reference simulator's output files.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Export {
    /// `<src ip> <dst ip> <src port> <dst port> <bytes> <start ns> <fct ns> <ideal fct ns>` for
    /// each message that was acknowledged, in order of finishing.
    Completions,
    /// `<ns> <node> <0 host, 1 switch> <port> <1 pause, 0 resume>`, in order of time.
    Pauses,
}

impl Export {
    /// The one that is called `name` on the command line.
    pub fn named(name: &str) -> Option<Self> {
        match name {
            "hpcc-fct" => Some(Self::Completions),
            "hpcc-pfc" => Some(Self::Pauses),
            _ => None,
        }
    }

    /// Writes it for `run`.
    pub fn write(self, run: &Run, mut out: impl Write) -> Result<(), Error> {
        match self {
            Self::Completions => write_completions(run, &mut out),
            Self::Pauses => write_pauses(run, &mut out),
        }?;
        out.flush().map_err(refused)
    }
}

fn refused(error: io::Error) -> Error {
    fabric_records::Error::Export(error).into()
}

fn write_completions(run: &Run, out: &mut impl Write) -> Result<(), Error> {
    let scenario = Loader::load_as_run(&run.dir, &run.scenario())?;
    let fabric = scenario.build(&run.summary.scheme, run.summary.seed)?.fabric;
    let paths = Paths::new(&fabric.topology);
    let to_port = destination_port(fabric.seed);
    let foreign = |id| Error::about(&run.dir, format!("message {id} cannot be of this run"));

    let mut by_connection = ExternalSorter::for_export();
    for message in run.rows::<MessageRow>()? {
        let message = message?;
        let MessageRow { id, src, dst, bytes, connection, start_ns, acked_ns, .. } = message;
        let pair = u64::from(src) << u32::BITS | u64::from(dst);
        let Some((start, acked)) = start_ns.zip(acked_ns) else {
            // It has no line, but its connection has taken a port.
            by_connection.extend(connection.map(|it| [pair, it, UNFINISHED, id, 0, 0, 0]));
            continue;
        };
        let (src, dst) = (NodeId(src), NodeId(dst));
        let fits = fabric.topology.is_host(src) && fabric.topology.is_host(dst);
        let is_possible = fits && start <= acked && Bytes(bytes) <= Bytes::MAX_INPUT;
        let connection = connection.filter(|_| is_possible).ok_or_else(|| foreign(id))?;
        // The reference simulator has neither scale-up domains nor messages on several paths.
        let ideal = match message.uses_network() && fabric.settings.max_paths_at_once() <= 1.0 {
            true => ideal_ns(&paths.between(src, dst), Bytes(bytes), &fabric),
            false => message.ideal_ns,
        };
        by_connection.push([pair, connection, acked, id, bytes, start, ideal]);
    }

    // The source port counts the connections between two hosts, in the order in which they were opened.
    let (mut by_end, mut last) = (ExternalSorter::for_export(), None::<[u64; 3]>);
    for [pair, connection, acked, id, bytes, start, ideal] in by_connection.sort().iter() {
        let earlier = match last {
            Some([same, of, earlier]) if same == pair => earlier + u64::from(of != connection),
            _ => 0,
        };
        last = Some([pair, connection, earlier]);
        if acked != UNFINISHED {
            by_end.push([acked, id, pair, earlier, bytes, start, ideal]);
        }
    }
    for [acked, _, pair, earlier, bytes, start, ideal] in by_end.sort().iter() {
        let [src, dst] = [pair >> u32::BITS, pair].map(|it| address(NodeId(it as u32)));
        let (from_port, took) = (source_port(earlier as u16), acked - start);
        writeln!(out, "{src:08x} {dst:08x} {from_port} {to_port} {bytes} {start} {took} {ideal}")
            .map_err(refused)?;
    }
    Ok(())
}

/// The reference simulator's ideal completion time: a round trip of one payload, and all frames at
/// the slowest link's rate. Its switches and NICs take no time. Where ours do, that is added, or a
/// message that met no other would seem to have been slowed.
fn ideal_ns(path: &[LinkProperties], bytes: Bytes, fabric: &Fabric) -> u64 {
    let sizes = &fabric.settings.packet;
    let in_nodes = fabric.latency().fixed_on_path(path) - path.iter().map(|it| it.delay).sum();
    let nanos = |cable: &LinkProperties, bytes| cable.rate.byte_time().times(bytes).as_nanos();
    let hops = path.iter().map(|cable| 2 * cable.delay.as_nanos() + nanos(cable, sizes.payload));
    let on_wire = bytes + (sizes.header + sizes.gap) * bytes.0.div_ceil(sizes.payload.0);
    let at_hop =
        |(hop, cable)| (nanos(cable, on_wire) as f64 / fabric.latency().share_at(hop)) as u64;
    let sending = path.iter().enumerate().map(at_hop).max().unwrap_or(0);
    hops.sum::<u64>() + 2 * in_nodes.as_nanos() + sending
}

fn write_pauses(run: &Run, out: &mut impl Write) -> Result<(), Error> {
    let tiers = run.rows::<NodeRow>()?.map(|row| row.map(|row| (row.node, row.tier)));
    let tiers = tiers.collect::<Result<BTreeMap<_, _>, _>>()?;
    let mut resumes_left = BTreeMap::new();
    for row in run.rows::<PortPriorityRow>()? {
        let PortPriorityRow { node, port, priority, resumes, .. } = row?;
        resumes_left.insert((node, port, priority), resumes);
    }
    // The number of its row keeps a port's frames of one nanosecond in their order.
    let mut frames = ExternalSorter::for_export();
    for (row, pause) in (0u64..).zip(run.rows::<PauseRow>()?) {
        let PauseRow { node, port, priority, from_ns, until_ns } = pause?;
        frames.push([from_ns, node.into(), port.into(), 2 * row]);
        // The row of a pause that never ended lasts to the run's end. So does that of one which ended just then.
        let left = resumes_left.entry((node, port, priority)).or_default();
        if until_ns < run.summary.simulated_time_ns || *left > 0 {
            frames.push([until_ns, node.into(), port.into(), 2 * row + 1]);
        }
        *left = left.saturating_sub(1);
    }
    for [at_ns, node, port, number] in frames.sort().iter() {
        let is_switch = u8::from(tiers.get(&(node as u32)) != Some(&Tier::Host));
        let is_pause = 1 - number % 2;
        writeln!(out, "{at_ns} {node} {is_switch} {port} {is_pause}").map_err(refused)?;
    }
    Ok(())
}
