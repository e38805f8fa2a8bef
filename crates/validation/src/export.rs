//! A run as the text files that the reference simulator writes, for the scripts that read those.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use fabric_model::Fabric;
use fabric_model::ecmp::{address, destination_port, source_port};
use fabric_model::ids::NodeId;
use fabric_model::topology::{LinkProperties, Paths};
use fabric_model::units::Bytes;
use fabric_records::{MessageRow, NodeRow, PauseRow, PortPriorityRow, Run, Tier};
use fabric_scenario::Loader;

use crate::Error;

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
    let mut messages = run.rows::<MessageRow>()?.collect::<Result<Vec<_>, _>>()?;
    let scenario = Loader::load_as_run(&run.dir, &run.scenario())?;
    let fabric = scenario.build(&run.summary.scheme, run.summary.seed)?.fabric;
    let paths = Paths::new(&fabric.topology);
    let ports = source_ports(&messages);
    let to_port = destination_port(fabric.seed);

    messages.sort_by_key(|message| (message.acked_ns, message.id));
    for message in messages {
        let MessageRow { id, src, dst, bytes, connection, start_ns, acked_ns, .. } = message;
        let (Some(start), Some(acked)) = (start_ns, acked_ns) else { continue };
        let from_port = ports.get(&(src, dst, connection));
        let (src, dst) = (NodeId(src), NodeId(dst));
        let fits = fabric.topology.is_host(src) && fabric.topology.is_host(dst);
        let (Some(from_port), Some(took), true) =
            (from_port, acked.checked_sub(start), fits && Bytes(bytes) <= Bytes::MAX_INPUT)
        else {
            return Err(Error::about(&run.dir, format!("message {id} cannot be of this run")));
        };
        // The reference simulator has neither scale-up domains nor messages on several paths.
        let ideal = match message.uses_network() && fabric.settings.max_paths_at_once() <= 1.0 {
            true => ideal_ns(&paths.between(src, dst), Bytes(bytes), &fabric),
            false => message.ideal_ns,
        };
        let (src, dst) = (address(src), address(dst));
        writeln!(out, "{src:08x} {dst:08x} {from_port} {to_port} {bytes} {start} {took} {ideal}")
            .map_err(refused)?;
    }
    Ok(())
}

/// Counts the connections between each two hosts, in the order in which they were opened.
fn source_ports(messages: &[MessageRow]) -> BTreeMap<(u32, u32, Option<u64>), u16> {
    let posted = messages.iter().filter(|message| message.connection.is_some());
    let connections: BTreeSet<_> = posted.map(|row| (row.src, row.dst, row.connection)).collect();
    let connections = Vec::from_iter(connections);
    let by_pair = connections.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
    let numbered = by_pair.flat_map(|pair| pair.iter().enumerate());
    numbered.map(|(earlier, &connection)| (connection, source_port(earlier as u16))).collect()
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
    let mut frames = Vec::new();
    for pause in run.rows::<PauseRow>()? {
        let PauseRow { node, port, priority, from_ns, until_ns } = pause?;
        frames.push((from_ns, node, port, 1));
        // The row of a pause that never ended lasts to the run's end. So does that of one which ended just then.
        let left = resumes_left.entry((node, port, priority)).or_default();
        if until_ns < run.summary.simulated_time_ns || *left > 0 {
            frames.push((until_ns, node, port, 0));
        }
        *left = left.saturating_sub(1);
    }
    // Stable, so that a port's frames of one nanosecond keep their order.
    frames.sort_by_key(|&(at_ns, node, port, _)| (at_ns, node, port));
    for (at_ns, node, port, is_pause) in frames {
        let is_switch = u8::from(tiers.get(&node) != Some(&Tier::Host));
        writeln!(out, "{at_ns} {node} {is_switch} {port} {is_pause}").map_err(refused)?;
    }
    Ok(())
}
