//! The `[[flows]]` tables: files that list messages one by one, or that describe a whole job.

mod chakra;
mod csv;
mod dependencies;
mod fields;
mod goal;
mod hpcc;
mod htsim;
mod jobs;
mod matching;
mod ranks;
mod simai;
mod steps;

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Arc;

use fabric_model::ids::{MessageId, NodeId, Priority};
use fabric_model::settings::HostList;
use fabric_model::topology::Topology;
use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::{Flow, FlowList, Message, Traffic};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::document::TomlNode;
use crate::error::Error;
use crate::inputs::Inputs;
use crate::loads::{LoadScale, Tags};
use crate::profiles::uet_htsim;
use crate::source::{Location, Source};
use crate::token::whole;
use crate::topology::reach;
use htsim::StartUnit;
pub(crate) use jobs::ImportedJob;
use jobs::JobReader;
use ranks::Ranks;
use steps::Steps;

/// A file of messages, or of a job.
#[derive(Debug, Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct FlowFile {
    /// Its path, relative to the scenario file. It is CSV, a flow file of HPCC's ns-3, an htsim
    /// connection matrix, a GOAL schedule or a SimAI workload. For Chakra traces, it is one rank's
    /// file, their prefix, their folder or a tar archive of them.
    file: String,
    /// The label of messages for which the file gives none.
    #[serde(default = "default_tag")]
    tag: String,
    /// The priority of messages for which the file gives none.
    #[serde(default)]
    priority: Priority,
    /// The hosts of a job's or a schedule's ranks, or of a matrix's nodes. By default, all hosts in order.
    pub hosts: Option<HostList>,
    /// How many hosts each rank of a GOAL schedule has. Its `nic` numbers take them in turn. By default, one for each NIC.
    hosts_per_rank: Option<NonZeroU32>,
    /// The unit of `start` in a connection matrix. Under the profile "uet-htsim" it is "us" by default.
    start_unit: Option<StartUnit>,
    /// How many ranks run a SimAI workload, in place of its `all_gpus`, or run a single rank's Chakra trace.
    ranks: Option<NonZeroU32>,
    /// How many times a SimAI workload or Chakra traces are run. By default, once.
    iterations: Option<NonZeroU32>,
    /// For Chakra traces, the path of ASTRA-sim's JSON file of communicator groups.
    groups: Option<String>,
    /// For Chakra traces, the 10¹² operations that a GPU really does in a second. It gives a time to the
    /// nodes that have `num_ops` and no duration.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tflops: Option<f64>,
    /// For CSV, whether a column is read only under its exact name, so that `Priority` is ignored. By default,
    /// capitals and spaces do not matter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exact_columns: Option<bool>,
}

fn default_tag() -> String {
    "flow".into()
}

/// What a table's file turns out to hold.
enum Contents {
    Messages(Arc<Source>),
    Job(JobFormat),
}

enum JobFormat {
    SimAi(Arc<Source>),
    Chakra { traces: Vec<chakra::TraceFile>, groups: Option<Arc<Source>> },
}

/// The flows read so far.
struct FlowCollector<'a> {
    topology: &'a Topology,
    warnings: &'a mut Vec<String>,
    tags: Tags,
    flows: Vec<Flow>,
    steps: Steps,
    connected_pairs: BTreeSet<(NodeId, NodeId)>,
    /// Each file, after the position of its first flow.
    sources: Vec<(usize, Arc<Source>)>,
    /// For each flow, the offset of its line.
    offsets: Vec<usize>,
    /// Above every id so far. A flow without an id of its own takes this one.
    next_id: MessageId,
}

/// Reads and checks the `files`, each of which comes with its table. Returns the messages that they
/// list, and the jobs that they describe. A `profile` that imitates another simulator has that
/// simulator's files read as it reads them.
pub(crate) fn import<'a>(
    files: impl Iterator<Item = (&'a mut FlowFile, &'a TomlNode)>,
    profile: Option<&str>,
    scale: LoadScale,
    topology: &Topology,
    inputs: &mut Inputs,
    warnings: &mut Vec<String>,
) -> Result<(Traffic, Vec<ImportedJob>), Error> {
    let start_unit = (profile == Some(uet_htsim::NAME)).then_some(StartUnit::Us);
    let (tags, flows, steps, sources, offsets) = Default::default();
    let mut collector = FlowCollector {
        topology,
        warnings,
        tags,
        flows,
        steps,
        connected_pairs: BTreeSet::new(),
        sources,
        offsets,
        next_id: MessageId(0),
    };
    let mut jobs = Vec::new();
    for (file, table) in files {
        let source = match open(file, table, inputs)? {
            Contents::Messages(source) => source,
            Contents::Job(format) => {
                file.exact_columns = None;
                file.keep_to_one_host_per_rank(table)?;
                refuse_key(file.start_unit.is_some(), "start_unit", "connection matrices", table)?;
                let hosts = Ranks::of_job(file, table, topology)?;
                let (imitates_simai, warnings) =
                    (profile == Some("simai"), &mut *collector.warnings);
                let reader = JobReader { file, table, hosts, imitates_simai, warnings };
                jobs.push(match format {
                    JobFormat::SimAi(source) => {
                        let job = simai::read(&source, reader)?;
                        collector.warnings.extend(source.warning_if_cut());
                        job
                    }
                    JobFormat::Chakra { traces, groups } => {
                        chakra::read(traces, groups.as_ref(), reader)?
                    }
                });
                continue;
            }
        };
        collector.sources.push((collector.flows.len(), source.clone()));
        if is_matrix(&source) {
            file.start_unit = file.start_unit.or(start_unit);
        }
        read(&source, file, table, inputs, &mut collector)?;
        collector.warnings.extend(source.warning_if_cut());
    }
    if !scale.is_one() {
        for Flow { message, .. } in &mut collector.flows {
            message.bytes = scale.bytes(message.bytes);
        }
    }
    let flows = FlowList::from(std::mem::take(&mut collector.flows));
    let check = || dependencies::check(&flows, |position| collector.location_of(position));
    rayon::join(check, || rayon::join(|| flows.totals(), || flows.index())).0?;
    let steps = collector.steps.finish(&flows, inputs.are_of_stored_run())?;
    let (tags, connected_pairs) = (collector.tags.into(), collector.connected_pairs);
    Ok((Traffic { tags, loads: Vec::new(), flows: flows.into(), steps, connected_pairs }, jobs))
}

/// Opens the files that a table names, and changes their names to those of their copies.
fn open(file: &mut FlowFile, table: &TomlNode, inputs: &mut Inputs) -> Result<Contents, Error> {
    let location = table.location_of("file");
    if let Some(traces) = chakra::import(&mut file.file, location, inputs)? {
        let groups = file.groups.as_mut().map(|it| inputs.import(it, table.location_of("groups")));
        return Ok(Contents::Job(JobFormat::Chakra { traces, groups: groups.transpose()? }));
    }
    refuse_key(file.groups.is_some(), "groups", "Chakra traces", table)?;
    refuse_key(file.tflops.is_some(), "tflops", "Chakra traces", table)?;
    let source = inputs.import(&mut file.file, location)?;
    let is_csv = csv::has_whole_header(&source);
    if !is_csv && simai::recognises(&source) {
        return Ok(Contents::Job(JobFormat::SimAi(source)));
    }
    if !is_csv {
        chakra::refuse_json(&source)?;
    }
    let jobs = "SimAI workloads and Chakra traces";
    refuse_key(file.ranks.is_some(), "ranks", jobs, table)?;
    refuse_key(file.iterations.is_some(), "iterations", jobs, table)?;
    Ok(Contents::Messages(source))
}

/// Refuses a `key` that `is_given`, although it applies only to other `formats`.
fn refuse_key(is_given: bool, key: &str, formats: &str, table: &TomlNode) -> Result<(), Error> {
    if !is_given {
        return Ok(());
    }
    let problem = format!("`{key}` applies only to {formats}");
    Err(Error::new(problem, "remove it").at(table.location_of(key)))
}

fn is_matrix(source: &Arc<Source>) -> bool {
    htsim::recognises(source) && !csv::has_whole_header(source)
}

/// Tells the format by how the file starts, since a pipe or a copy may have any name.
fn read(
    source: &Arc<Source>,
    file: &mut FlowFile,
    table: &TomlNode,
    inputs: &Inputs,
    collector: &mut FlowCollector,
) -> Result<(), Error> {
    // The key is kept only where it makes a difference, so that other runs stay comparable with those without it.
    file.exact_columns =
        file.exact_columns.filter(|&is_on| is_on && csv::has_inexact_names(source));
    let ranks = Ranks::of(file, table, collector.topology)?;
    let is_matrix = is_matrix(source);
    let has_unit = file.start_unit.is_some();
    refuse_key(has_unit && !is_matrix, "start_unit", "connection matrices", table)?;
    if goal::recognises(source) {
        return goal::read(source, file, &ranks, collector);
    }
    file.keep_to_one_host_per_rank(table)?;
    if is_matrix {
        return htsim::read(source, file, &ranks, collector);
    }
    let formats = "connection matrices, GOAL schedules, SimAI workloads and Chakra traces";
    refuse_key(file.hosts.is_some(), "hosts", formats, table)?;
    if csv::recognises(source) {
        csv::read(source, file, inputs.are_of_stored_run(), collector)
    } else {
        hpcc::read(source, file, inputs.are_of_stored_run(), collector)
    }
}

impl FlowFile {
    /// Refuses several hosts for a rank in a format without NICs. One host goes without saying.
    fn keep_to_one_host_per_rank(&mut self, table: &TomlNode) -> Result<(), Error> {
        let has_several = self.hosts_per_rank.take().is_some_and(|hosts| hosts.get() > 1);
        refuse_key(has_several, "hosts_per_rank", "GOAL schedules", table)
    }
}

impl FlowCollector<'_> {
    /// Adds the `flow` that is written at `offset` in the latest file.
    fn add(&mut self, flow: Flow, offset: usize) -> Result<(), Error> {
        reach::check_pair(self.topology, flow.src, flow.message.dst)?;
        self.admit(flow.message)?;
        self.flows.push(flow);
        self.offsets.push(offset);
        Ok(())
    }

    /// Checks a message, and takes note of its id.
    fn admit(&mut self, message: Message) -> Result<(), Error> {
        if message.id.0 >= MessageId::LIMIT {
            return Err(Error::new(
                format!("id {} is too large", message.id),
                "use ids below 2^63",
            ));
        }
        if message.bytes > Bytes::MAX_INPUT {
            let remedy = format!("send at most {} bytes", Bytes::MAX_INPUT.0);
            return Err(Error::new("this message is too large", remedy));
        }
        self.next_id = self.next_id.max(MessageId(message.id.0 + 1));
        Ok(())
    }

    fn location_of(&self, position: usize) -> Location {
        let begun = self.sources.partition_point(|&(first, _)| first <= position);
        self.sources[begun - 1].1.line_at(self.offsets[position])
    }
}

fn priority(text: &str) -> Result<Priority, Error> {
    priority_of(whole(text, "a priority")?)
}

pub(crate) fn priority_of(number: u8) -> Result<Priority, Error> {
    Priority::try_from(number).map_err(serde::de::Error::custom)
}

/// Reads a number of `unit`s, such as "ns", exactly.
pub(crate) fn start(text: &str, unit: &str) -> Result<Duration, Error> {
    // Most are whole nanoseconds, and a file may have millions.
    if let ("ns", Ok(nanos)) = (unit, text.parse().map(Duration::from_nanos))
        && text.starts_with(|first: char| first.is_ascii_digit())
        && nanos <= Duration::MAX_INPUT
    {
        return Ok(nanos);
    }
    let refuse = || {
        let remedy = format!("write a number of {unit}, from 0 to about 11 days");
        Error::not_a(text, "a start time", remedy)
    };
    let number: f64 = text.parse().map_err(|_| refuse())?;
    // Printing a float gives its digits back without the exponent.
    let has_exponent = text.contains(['e', 'E']);
    let quantity = if has_exponent { format!("{number}{unit}") } else { [text, unit].concat() };
    quantity.parse().map_err(|_| refuse())
}
