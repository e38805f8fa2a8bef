//! A port's traffic as a pcap file. Runs keep no packets, so the run is replayed with a tap.

mod numbering;
mod wire;

use std::collections::BTreeMap;
use std::io::{self, Write};

use fabric_model::ids::{NodeId, PortId};
use fabric_model::tap::CapturedFrame;
use fabric_model::topology::DirectedLink;
use fabric_model::units::{Duration, Time};
use fabric_model::{Experiment, Fabric};
use fabric_records::{PortRow, Run, Summary};
use fabric_scenario::Loader;
use pcap_file::pcap::{PcapHeader, PcapWriter, RawPcapPacket};
use pcap_file::{Endianness, PcapError, TsResolution};

use crate::{Error, Span};
use numbering::Numbering;

/// What to capture.
#[derive(Debug, Clone)]
pub struct Capture {
    /// The port's node.
    pub node: u32,
    /// The port's number, from 1. A node with one port needs none.
    pub port: Option<u16>,
    /// Frames that pass at other times are left out.
    pub span: Span,
    /// The most bytes to keep of each frame.
    pub snap_length: u32,
    /// The most threads for the replay.
    pub threads: usize,
}

/// One end of a link.
type PortKey = (NodeId, PortId);

impl Capture {
    /// Writes what the port sent and received. If the replay then turns out not to be the same run,
    /// that is an error, and `out` must be thrown away.
    pub fn write(&self, run: &Run, out: impl Write) -> Result<(), Error> {
        match self.replay(run, out) {
            Err(Error::Diverged(_)) if run.summary.reason.as_deref() == Some(Summary::LIVE) => {
                let problem = "a capture replays the scenario, which has neither this live fabric's clients \
                               nor its real faults; capture a `run` of the record's scenario.toml instead";
                Err(Error::Refused(problem.to_owned()))
            }
            written => written,
        }
    }

    fn replay(&self, run: &Run, mut out: impl Write) -> Result<(), Error> {
        if !run.summary.basis().is_packet() {
            let problem = "this run did not simulate every packet; run it with `--engine packet`";
            return Err(Error::Refused(problem.to_owned()));
        }
        let recorded = run.rows::<PortRow>()?.collect::<Result<Vec<_>, _>>()?;
        let mut experiment = experiment_of(run)?;
        let near = self.find_port(&experiment.fabric)?;
        experiment.fabric.tap = Some(near);

        let mut writer = FrameWriter::new(self, run, &experiment.fabric, near, &mut out)?;
        let threads = self.threads.min(fabric_engine::useful_threads(&experiment.fabric.topology));
        let end = Time::ZERO + Duration::from_nanos(run.summary.simulated_time_ns);
        let replayed = fabric_engine::replay(&experiment, threads, end, |at, node, captured| {
            writer.add_frame(at, node, captured)
        })?;
        writer.write_until(Time::NEVER)?;
        compare(recorded, replayed)?;
        Ok(out.flush()?)
    }

    fn find_port(&self, fabric: &Fabric) -> Result<PortKey, Error> {
        let (node, nodes) = (NodeId(self.node), fabric.topology.node_count());
        if node.index() >= nodes {
            let problem = format!("there is no node {node}; use 0 to {}", nodes - 1);
            return Err(Error::Refused(problem));
        }
        let ports = fabric.topology.ports(node).len();
        let name = fabric.topology.name(node);
        match self.port.or((ports == 1).then_some(1)) {
            Some(number) if (1..=ports).contains(&number.into()) => Ok((node, PortId(number - 1))),
            _ => Err(Error::Refused(format!(
                "{name} has {ports} ports; name one of them, as in {name}:1. The `ports` \
                 table says where each leads"
            ))),
        }
    }
}

/// Returns the nodes of `run` that `text` gives: an id, or a name that may hold ranges.
pub fn find_nodes(run: &Run, text: &str) -> Result<Vec<u32>, Error> {
    if let Ok(id) = text.parse() {
        return Ok(vec![id]);
    }
    let found = experiment_of(run)?.fabric.topology.find_named(text);
    let found = found.map_err(|it| Error::Refused(format!("{}; {}", it.problem, it.remedy)))?;
    Ok(found.into_iter().map(|node| node.0).collect())
}

/// Returns the number of the port of `node` in `run` that `text` gives by its number or its name.
pub fn find_port(run: &Run, node: u32, text: &str) -> Result<u16, Error> {
    if let Ok(number) = text.parse() {
        return Ok(number);
    }
    let topology = experiment_of(run)?.fabric.topology;
    let found = topology.find_node(&node.to_string()).and_then(|it| topology.find_port(it, text));
    found.map(PortId::number).map_err(|it| Error::Refused(format!("{}; {}", it.problem, it.remedy)))
}

fn experiment_of(run: &Run) -> Result<Experiment, Error> {
    Ok(Loader::load_as_run(&run.dir, &run.scenario())?
        .build(&run.summary.scheme, run.summary.seed)?)
}

/// Every counter of every port must be as the run recorded it.
fn compare(mut recorded: Vec<PortRow>, mut replayed: Vec<PortRow>) -> Result<(), Error> {
    for rows in [&mut recorded, &mut replayed] {
        rows.sort_by_key(|row| (row.node, row.port));
    }
    if recorded == replayed {
        return Ok(());
    }
    let first = recorded.iter().zip(&replayed).find(|(recorded, replayed)| recorded != replayed);
    Err(Error::Diverged(first.map_or("it has other ports".to_owned(), |(row, _)| {
        format!("first in the counters of port {}:{}", row.node, row.port)
    })))
}

/// Writes frames in the order in which their last bits passed the near end.
struct FrameWriter<'a, W: Write> {
    capture: &'a Capture,
    fabric: &'a Fabric,
    numbering: Numbering,
    near: PortKey,
    far: PortKey,
    /// The direction in which the near end sends.
    outgoing: DirectedLink,
    /// A frame that is sent is captured only at the far end, after others that passed here later.
    /// The key says when it passed, whether it was sent, and whether it is a PFC frame, which can
    /// pass together with a packet because it bypasses a NIC's send pipeline.
    waiting: BTreeMap<(Time, bool, bool), CapturedFrame>,
    file: PcapWriter<W>,
}

impl<'a, W: Write> FrameWriter<'a, W> {
    fn new(
        capture: &'a Capture,
        run: &Run,
        fabric: &'a Fabric,
        near: PortKey,
        out: W,
    ) -> Result<Self, Error> {
        let link = fabric.topology.ports(near.0)[near.1.index()];
        let header = PcapHeader {
            snaplen: capture.snap_length,
            ts_resolution: TsResolution::NanoSecond,
            endianness: Endianness::Little,
            ..PcapHeader::default()
        };
        Ok(Self {
            capture,
            fabric,
            numbering: Numbering::of(run, fabric)?,
            near,
            far: (link.peer, link.peer_port),
            outgoing: fabric.topology.outgoing(near.0, near.1),
            waiting: BTreeMap::new(),
            file: PcapWriter::with_header(out, header).map_err(output_error)?,
        })
    }

    fn add_frame(
        &mut self,
        arrived: Time,
        at: NodeId,
        captured: CapturedFrame,
    ) -> Result<(), Error> {
        let (is_sent, is_pfc) = (at != self.near.0, matches!(captured, CapturedFrame::Pfc { .. }));
        let link = if is_sent { self.outgoing } else { self.outgoing.reversed() };
        // A node records a frame when it acts on it, but a capture shows when it was on the cable.
        let latency = self.fabric.latency();
        let in_node = if is_pfc {
            latency.pfc_reaction_on_link(link)
        } else {
            self.fabric.settings.receive_pipeline(link)
        };
        let passed = arrived - in_node - if is_sent { link.cable.delay } else { Duration::ZERO };
        if self.capture.span.contains(&passed.as_nanos()) {
            self.waiting.insert((passed, is_sent, is_pfc), captured);
        }
        self.write_until(arrived - latency.fixed(link).max(latency.fixed(link.reversed())))
    }

    fn write_until(&mut self, limit: Time) -> Result<(), Error> {
        while let Some(first) = self.waiting.first_entry().filter(|first| first.key().0 < limit) {
            let ((at, is_sent, _), captured) = first.remove_entry();
            let (from, to) = if is_sent { (self.near, self.far) } else { (self.far, self.near) };
            let frame = wire::encode(captured, (from, to), self.fabric, &mut self.numbering)?;
            let kept = &frame[..frame.len().min(self.capture.snap_length as usize)];
            let at = std::time::Duration::from_nanos(at.as_nanos());
            // The library's other way to write refuses a frame that has been cut short.
            let packet = RawPcapPacket {
                ts_sec: at.as_secs() as u32,
                ts_frac: at.subsec_nanos(),
                incl_len: kept.len() as u32,
                orig_len: frame.len() as u32,
                data: kept.into(),
            };
            self.file.write_raw_packet(&packet).map_err(output_error)?;
        }
        Ok(())
    }
}

fn output_error(error: PcapError) -> Error {
    Error::Output(match error {
        PcapError::IoError(error) => error,
        other => io::Error::other(other),
    })
}
