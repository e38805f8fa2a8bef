//! Chakra execution traces, in which each rank has a file with the dependency graph of one iteration.
//!
//! `files` finds the traces, `nodes` decodes one, `groups` keeps the communicators, and `program`
//! turns a rank's nodes into operations.

mod files;
mod groups;
mod nodes;
mod program;
mod proto;

use std::sync::Arc;

use fabric_model::invalid::require_positive;
use fabric_model::workload::job::{OpKind, Programs, RankProgram};

use super::jobs::{ImportedJob, JobReader, MAX_OPS, too_many_ops};
use crate::error::Error;
use crate::inputs;
use crate::source::{Location, Source};
pub(super) use files::{TraceFile, import};
use groups::Groups;
use nodes::Node;
use program::RankTrace;
use proto::node_type;

const ADD_OR_REPLICATE: &str = "add the other ranks' traces, as PREFIX.RANK.et; or set `flows.ranks` \
                                to run one rank's trace on that many";

/// Reads the trace of each rank, and ASTRA-sim's file of communicator groups if there is one.
pub(super) fn read(
    files: Vec<TraceFile>,
    groups_file: Option<&Arc<Source>>,
    reader: JobReader,
) -> Result<ImportedJob, Error> {
    let start = Location::in_binary(&files[0].path, "byte 0");
    let at_start = |error: Error| error.at(&start);
    let rank_count = reader.rank_count(Some(files.len() as u32)).map_err(at_start)?;
    let is_replicated = files.len() == 1;
    if rank_count == 1 {
        return Err(at_start(Error::new("this is the trace of only one rank", ADD_OR_REPLICATE)));
    }
    if !is_replicated && files.len() != rank_count as usize {
        let problem = format!("`ranks` is {rank_count}, but there are {} traces", files.len());
        return Err(Error::new(problem, "remove it").at(reader.table.location_of("ranks")));
    }
    let tflops = reader.file.tflops;
    require_positive(tflops.unwrap_or(1.0), "tflops")
        .map_err(|it| reader.table.locate_error(it))?;
    let mut groups = Groups::new(rank_count);
    if let Some(source) = groups_file {
        groups.read_file(source)?;
    }

    let mut programs = Programs::default();
    let (mut ops, mut oddities) = (0, Oddities::default());
    for (rank, file) in (0..).zip(&files) {
        let (nodes, trace) =
            read_rank(file, rank, is_replicated, tflops, &mut groups, &mut programs.traffic)?;
        oddities.note(file, &nodes, tflops.is_some());
        if is_replicated {
            check_symmetry(file, &nodes, &trace, &groups, rank_count)?;
        }
        if programs.programs.last() != Some(&trace.program) {
            ops += trace.program.ops.len();
            if ops > MAX_OPS {
                return Err(too_many_ops().at(&Location::in_binary(&file.path, "byte 0")));
            }
            programs.programs.push(trace.program);
        }
        let program = programs.programs.len() as u32 - 1;
        programs.ranks.push(RankProgram { program, communicators: trace.communicators });
    }
    programs.ranks.resize(rank_count as usize, programs.ranks[0].clone());
    programs.communicators.clone_from(&groups.communicators);
    oddities.warn(reader.warnings);

    // Keeping the place of every node would double the memory, so a faulty trace is read again.
    let locate = move |rank: u32, op: u32| {
        let rank = if is_replicated { 0 } else { rank };
        let file = &files[rank as usize];
        match read_rank(file, rank, is_replicated, tflops, &mut groups.clone(), &mut Vec::new()) {
            Ok((nodes, trace)) => nodes[trace.origins[op as usize]].location(&file.path),
            Err(_) => Location::in_binary(&file.path, "byte 0"),
        }
    };
    reader.into_job(programs, Box::new(locate)).map_err(at_start)
}

/// Chakra's traces also exist as JSON, and so do the PyTorch traces that they are made from. No format
/// that we read is JSON, so this refuses such a file with the reason, before another reader misreads it.
pub(super) fn refuse_json(source: &Arc<Source>) -> Result<(), Error> {
    let first_word = source.lines().next().and_then(|line| line.words().next());
    let Some(word) = first_word.filter(|word| word.text.starts_with(['{', '['])) else {
        return Ok(());
    };
    let problem = "this file is JSON, but Chakra traces are read only in their protobuf form";
    let remedy =
        "name the files PREFIX.RANK.et, which Chakra's converter makes from PyTorch's traces";
    Err(Error::new(problem, remedy).at(&word.location()))
}

fn read_rank(
    TraceFile { path, contents }: &TraceFile,
    rank: u32,
    is_replicated: bool,
    tflops: Option<f64>,
    groups: &mut Groups,
    traffic: &mut Vec<String>,
) -> Result<(Vec<Node>, RankTrace), Error> {
    let nodes = nodes::decode(path, &inputs::unpack(path, contents)?)?;
    for node in nodes.iter().filter(|node| !node.metadata.is_empty()) {
        let read = groups.read_metadata(&node.metadata, is_replicated);
        read.map_err(|error| error.at(&node.location(path)))?;
    }
    let trace = program::convert(path, &nodes, rank, tflops, groups, traffic)?;
    Ok((nodes, trace))
}

/// One trace can stand for every rank only if all its communication involves them all alike.
fn check_symmetry(
    file: &TraceFile,
    nodes: &[Node],
    trace: &RankTrace,
    groups: &Groups,
    rank_count: u32,
) -> Result<(), Error> {
    let is_asymmetric = |kind: &OpKind| match kind {
        OpKind::Collective { communicator, .. } => {
            let communicator = trace.communicators[communicator.0 as usize];
            groups.communicators[communicator as usize].len() != rank_count as usize
        }
        other => matches!(other, OpKind::Send(_) | OpKind::Receive(_)),
    };
    let Some(op) = trace.program.ops.iter().position(|op| is_asymmetric(&op.kind)) else {
        return Ok(());
    };
    let problem = "it involves only some of the ranks, so this trace cannot stand for them all";
    let error = Error::new(problem, "add the other ranks' traces, as PREFIX.RANK.et");
    Err(error.at(&nodes[trace.origins[op]].location(&file.path)))
}

/// The nodes of which not all the work is simulated. For each kind, it keeps the place of the first and
/// how many there are.
#[derive(Default)]
struct Oddities([Option<(Location, u64)>; 3]);

impl Oddities {
    const DESCRIPTIONS: [&str; 3] = [
        "takes no time, because it has no type",
        "takes no time, because it has `num_ops` but no `duration_micros`, and `flows.tflops` is not set",
        "only takes its duration on the CPU, because storage nodes send nothing over the fabric",
    ];

    fn note(&mut self, file: &TraceFile, nodes: &[Node], has_speed: bool) {
        for node in nodes {
            let kind = match node.node_type {
                node_type::INVALID => 0,
                node_type::COMP
                    if node.num_ops > 0.0 && node.duration_micros == 0 && !has_speed =>
                {
                    1
                }
                node_type::STORAGE | node_type::DATA => 2,
                _ => continue,
            };
            self.0[kind].get_or_insert_with(|| (node.location(&file.path), 0)).1 += 1;
        }
    }

    fn warn(self, warnings: &mut Vec<String>) {
        for (found, description) in self.0.into_iter().zip(Self::DESCRIPTIONS) {
            if let Some((first, count)) = found {
                warnings.push(format!(
                    "{first}: this node {description}; the traces have {count} such nodes"
                ));
            }
        }
    }
}
