//! Turns the nodes of one rank's trace into its program.

use std::path::Path;

use fabric_model::units::{Bytes, Duration};
use fabric_model::workload::Operation;
use fabric_model::workload::job::{OpKind, PointToPoint, Program, Slot};

use super::groups::Groups;
use super::nodes::{Node, in_dependency_order};
use super::proto::node_type;
use crate::error::Error;

/// As in ASTRA-sim, a rank has one GPU and one CPU, and each runs one node at a time.
const GPU_STREAM: u8 = 0;
const CPU_STREAM: u8 = 1;

const JOIN: OpKind = OpKind::Compute { duration: Duration::ZERO, stream: GPU_STREAM };

/// NCCL has no barrier, so PyTorch all-reduces one float.
const BARRIER_BYTES: u64 = 4;
const BARRIER: u64 = 9;

/// One rank's program.
#[derive(Default)]
pub(super) struct RankTrace {
    pub program: Program,
    /// The communicator in each of the program's slots.
    pub communicators: Vec<u32>,
    /// For each operation, the position of its node in the file.
    pub origins: Vec<usize>,
}

struct Converter<'a> {
    tflops: Option<f64>,
    rank: u32,
    groups: &'a mut Groups,
    trace: RankTrace,
}

pub(super) fn convert(
    path: &Path,
    nodes: &[Node],
    rank: u32,
    tflops: Option<f64>,
    groups: &mut Groups,
    traffic: &mut Vec<String>,
) -> Result<RankTrace, Error> {
    let mut converter = Converter { rank, tflops, groups, trace: RankTrace::default() };
    let mut op_of_node = vec![0; nodes.len()];
    for position in in_dependency_order(path, nodes)? {
        let node = &nodes[position];
        let kind = converter.kind(node).map_err(|error| error.at(&node.location(path)))?;
        let traffic = traffic_of(kind, traffic);
        let mut after = Vec::from_iter(node.after.iter().map(|&it| op_of_node[it as usize]));
        let RankTrace { program, origins, .. } = &mut converter.trace;
        // ASTRA-sim's sends do not wait for their receives, and its traces rely on that. So a
        // receive is posted when the iteration begins, and its node then waits for it.
        op_of_node[position] = if matches!(kind, OpKind::Receive(_)) && !after.is_empty() {
            after.push(program.push(&node.name, kind, [], traffic));
            program.push(&node.name, JOIN, after, 0)
        } else {
            program.push(&node.name, kind, after, traffic)
        };
        origins.resize(program.ops.len(), position);
    }
    Ok(converter.trace)
}

/// Returns the index of an operation's kind of traffic among the `known` ones, to which it may add.
/// A trace does not say what its communication is for, so each collective is a kind of its own.
fn traffic_of(kind: OpKind, known: &mut Vec<String>) -> u32 {
    let name = match kind {
        OpKind::Collective { operation, .. } => operation.to_string(),
        OpKind::Send(_) | OpKind::Receive(_) => Operation::Send.to_string(),
        OpKind::Compute { .. } | OpKind::Write { .. } => return 0,
    };
    known.iter().position(|it| *it == name).unwrap_or_else(|| {
        known.push(name);
        known.len() - 1
    }) as u32
}

/// Whether a node is of a communication type, but only stands for the CPU's call that launches one.
fn is_wrapper(node: &Node) -> bool {
    node.is_cpu_op && node.comm_size.is_none()
}

impl Converter<'_> {
    fn kind(&mut self, node: &Node) -> Result<OpKind, Error> {
        use node_type::*;
        match node.node_type {
            INVALID | METADATA => Ok(JOIN),
            COMP => compute(node, self.tflops),
            STORAGE | DATA => compute(node, None),
            COMM_SEND | COMM_RECV | COMM_COLL if is_wrapper(node) => compute(node, None),
            COMM_SEND => self
                .transfer(node, ("comm_src", node.comm_src), ("comm_dst", node.comm_dst))
                .map(OpKind::Send),
            COMM_RECV => self
                .transfer(node, ("comm_dst", node.comm_dst), ("comm_src", node.comm_src))
                .map(OpKind::Receive),
            COMM_COLL => self.collective(node),
            MEM_LOAD | MEM_STORE => Err(Error::new(
                "loads from and stores to remote memory are not supported",
                "replace the node with a compute node of that duration",
            )),
            other => Err(Error::new(
                format!("{other} is not a type of node"),
                "use a trace of Chakra's schema 0.0.4 or later, whose types are 1 to 9",
            )),
        }
    }

    fn collective(&mut self, node: &Node) -> Result<OpKind, Error> {
        let comm_type = required(node.comm_type, "comm_type")?;
        let operation = operation(comm_type)?;
        if node.omits_dimension && node.pg_name.is_empty() {
            let problem =
                "`involved_dim` chooses its ranks by the dimensions of ASTRA-sim's network";
            return Err(Error::new(
                problem,
                "give it a `pg_name`, and define that in `flows.groups`",
            ));
        }
        let communicator = self.groups.communicator(&node.pg_name)?;
        let members = self.groups.communicators[communicator as usize].len() as u64;
        let size = match comm_type {
            BARRIER => BARRIER_BYTES,
            _ => required(node.comm_size, "comm_size")?,
        };
        // The size is that of the input, which for an all-gather is one rank's shard.
        let shards = if operation == Operation::AllGather { members } else { 1 };
        let bytes = bytes(size.saturating_mul(shards))?;
        let communicator = self.slot(communicator)?;
        Ok(if members == 1 { JOIN } else { OpKind::Collective { communicator, operation, bytes } })
    }

    /// `own` and `peer` are the names and values of the attributes for the two ends.
    fn transfer(
        &mut self,
        node: &Node,
        (own_name, own): (&str, Option<u64>),
        (peer_name, peer): (&str, Option<u64>),
    ) -> Result<PointToPoint, Error> {
        let peer = peer.ok_or_else(|| {
            let remedy = format!(
                "add `{peer_name}`; Chakra's converter for PyTorch does not record the peers of \
                 sends and receives"
            );
            Error::new(format!("it has no `{peer_name}`, so its peer is not known"), remedy)
        })?;
        if let Some(own) = own.filter(|&own| own != u64::from(self.rank)) {
            let problem = format!("`{own_name}` is {own} in the trace of rank {}", self.rank);
            return Err(Error::new(problem, "move the node to that rank's trace"));
        }
        let communicator = self.groups.all_ranks();
        let ranks = self.groups.communicators[communicator as usize].len() as u64;
        if peer >= ranks || peer == u64::from(self.rank) {
            let problem = format!("`{peer_name}` is {peer}, which is not another of {ranks} ranks");
            return Err(Error::new(problem, "correct it, or add the traces of the other ranks"));
        }
        let key = u32::try_from(node.comm_tag.unwrap_or(0))
            .map_err(|_| Error::new("`comm_tag` is too large", "use a tag below 2^32"))?;
        let bytes = bytes(required(node.comm_size, "comm_size")?)?;
        Ok(PointToPoint { communicator: self.slot(communicator)?, peer: peer as u32, key, bytes })
    }

    fn slot(&mut self, communicator: u32) -> Result<Slot, Error> {
        let slots = &mut self.trace.communicators;
        if let Some(slot) = slots.iter().position(|&it| it == communicator) {
            return Ok(Slot(slot as u32));
        }
        if !self.groups.communicators[communicator as usize].contains(&self.rank) {
            let problem = format!("rank {} is not in the group of this collective", self.rank);
            return Err(Error::new(problem, "correct its `pg_name`, or the ranks of the group"));
        }
        slots.push(communicator);
        Ok(Slot(slots.len() as u32 - 1))
    }
}

/// A node without a duration takes as long as its operations do at `tflops`, if that is given.
fn compute(node: &Node, tflops: Option<f64>) -> Result<OpKind, Error> {
    if node.duration_micros as f64 > Duration::MAX_INPUT.ratio(Duration::from_micros(1)) {
        return Err(Error::new("it lasts over 11 days", "give `duration_micros` in microseconds"));
    }
    let duration = match (node.duration_micros, tflops) {
        // A TFLOP/s is one operation a picosecond.
        (0, Some(tflops)) => Duration::from_picos((node.num_ops / tflops) as u64),
        (micros, _) => Duration::from_micros(micros),
    };
    if duration > Duration::MAX_INPUT {
        return Err(Error::new("its `num_ops` take over 11 days", "raise `flows.tflops`"));
    }
    let is_on_cpu =
        node.is_cpu_op || matches!(node.node_type, node_type::STORAGE | node_type::DATA);
    Ok(OpKind::Compute { duration, stream: if is_on_cpu { CPU_STREAM } else { GPU_STREAM } })
}

fn operation(comm_type: u64) -> Result<Operation, Error> {
    let unsupported = |name: &str| {
        let remedy = "write it as sends and receives, since NCCL has no such collective";
        Err(Error::new(format!("a {name} is not supported"), remedy))
    };
    match comm_type {
        0 | BARRIER => Ok(Operation::AllReduce),
        1 => Ok(Operation::Reduce),
        2 => Ok(Operation::AllGather),
        3 => unsupported("gather"),
        4 => unsupported("scatter"),
        5 => Ok(Operation::Broadcast),
        6 => Ok(Operation::AllToAll),
        7 | 8 => Ok(Operation::ReduceScatter),
        other => Err(Error::new(format!("{other} is not a `comm_type`"), "use one from 0 to 9")),
    }
}

fn required(value: Option<u64>, name: &str) -> Result<u64, Error> {
    value.ok_or_else(|| Error::new(format!("it has no `{name}`"), "add that attribute"))
}

fn bytes(size: u64) -> Result<Bytes, Error> {
    if Bytes(size) > Bytes::MAX_INPUT {
        let remedy = format!("use a buffer of at most {} bytes", Bytes::MAX_INPUT.0);
        return Err(Error::new("`comm_size` is too large", remedy));
    }
    Ok(Bytes(size))
}
