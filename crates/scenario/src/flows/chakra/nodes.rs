//! Decodes the nodes of one rank's trace, and puts them in an order that respects their dependencies.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::path::Path;

use bytes::{Buf, Bytes};
use prost::Message;
use rustc_hash::FxHashMap;

use super::proto::{self, Attribute, GlobalMetadata, Value, node_type};
use crate::error::Error;
use crate::flows::fields::truncated;
use crate::flows::jobs::{MAX_OPS, op_name, too_many_ops};
use crate::source::Location;

/// Decoding a message can take many times its size in memory, and real nodes have a few kilobytes.
const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// One node, with the attributes that matter here.
#[derive(Default)]
pub(super) struct Node {
    /// Where its length begins in the unpacked file.
    offset: usize,
    id: u64,
    pub name: String,
    pub node_type: i32,
    /// The positions in the file of the nodes that it depends on.
    pub after: Vec<u64>,
    pub duration_micros: u64,
    /// For a metadata node, the values of its inputs.
    pub metadata: Bytes,
    pub is_cpu_op: bool,
    /// Its number of operations, from which a duration can be estimated.
    pub num_ops: f64,
    /// Whether it is confined to some dimensions of ASTRA-sim's network.
    pub omits_dimension: bool,
    pub comm_type: Option<u64>,
    pub comm_size: Option<u64>,
    pub comm_src: Option<u64>,
    pub comm_dst: Option<u64>,
    pub comm_tag: Option<u64>,
    pub pg_name: String,
}

impl Node {
    pub fn location(&self, path: &Path) -> Location {
        Location::in_binary(path, format_args!("byte {}, node {}", self.offset, self.id))
    }
}

/// Returns the nodes of the unpacked `trace`, in the order of the file.
pub(super) fn decode(path: &Path, trace: &Bytes) -> Result<Vec<Node>, Error> {
    let at = |offset: usize| Location::in_binary(path, format_args!("byte {offset}"));
    let mut rest = trace.clone();
    next_message::<GlobalMetadata>(&mut rest, "the metadata").map_err(|it| it.at(&at(0)))?;
    let (mut nodes, mut positions) = (Vec::new(), FxHashMap::default());
    while rest.has_remaining() {
        let offset = trace.len() - rest.len();
        let encoded: proto::Node =
            next_message(&mut rest, "a node").map_err(|error| error.at(&at(offset)))?;
        let mut node = Node { offset, id: encoded.id, ..Node::default() };
        read_fields(encoded, &mut node).map_err(|error| error.at(&node.location(path)))?;
        if positions.insert(node.id, nodes.len() as u64).is_some() {
            let error = Error::new("an earlier node has the same id", "give each node its own id");
            return Err(error.at(&node.location(path)));
        }
        if nodes.len() >= MAX_OPS {
            return Err(too_many_ops().at(&node.location(path)));
        }
        nodes.push(node);
    }
    for node in &mut nodes {
        if let Some(missing) = node.after.iter().find(|id| !positions.contains_key(id)) {
            let problem = format!("it depends on node {missing}, which is not in the file");
            return Err(truncated(problem).at(&node.location(path)));
        }
        for dependency in &mut node.after {
            *dependency = positions[dependency];
        }
        node.after.sort_unstable();
        node.after.dedup();
    }
    Ok(nodes)
}

fn next_message<M: Message + Default>(rest: &mut Bytes, what: &str) -> Result<M, Error> {
    let length = prost::decode_length_delimiter(&mut *rest).ok();
    let length = length.filter(|&length| length <= rest.len());
    let length = length.ok_or_else(|| truncated(format!("the file ends inside {what}")))?;
    if length > MAX_MESSAGE_BYTES {
        let problem = format!("{what} takes {length} bytes");
        return Err(Error::new(problem, format!("keep it under {MAX_MESSAGE_BYTES}")));
    }
    M::decode(rest.split_to(length)).map_err(|error| malformed(what, &error))
}

fn malformed(what: &str, error: &prost::DecodeError) -> Error {
    let remedy =
        "a trace is a GlobalMetadata and then Nodes, each after its length; write it again";
    Error::new(format!("{what} is malformed ({error})"), remedy)
}

fn read_fields(encoded: proto::Node, node: &mut Node) -> Result<(), Error> {
    node.name = op_name(&String::from_utf8_lossy(&encoded.name));
    node.node_type = encoded.node_type;
    node.after = encoded.data_deps;
    node.duration_micros = encoded.duration_micros;
    if node.node_type == node_type::METADATA {
        node.metadata = encoded.inputs.map(|inputs| inputs.values).unwrap_or_default();
    }
    for attribute in encoded.attr {
        let Attribute { name, value } =
            Attribute::decode(attribute).map_err(|error| malformed("an attribute", &error))?;
        let whole = || {
            let whole = value.as_ref().and_then(Value::integer).and_then(|it| it.try_into().ok());
            whole.ok_or_else(|| {
                let problem =
                    format!("`{}` is not a whole number of 0 or more", name.escape_ascii());
                Error::new(problem, "write it as an int64")
            })
        };
        match (&name[..], &value) {
            (b"is_cpu_op", _) => node.is_cpu_op = whole()? != 0,
            (b"num_ops", _) => node.num_ops = value.as_ref().and_then(Value::number).unwrap_or(0.0),
            (b"comm_type", _) => node.comm_type = Some(whole()?),
            (b"comm_size", _) => node.comm_size = Some(whole()?),
            (b"comm_src", _) => node.comm_src = Some(whole()?),
            (b"comm_dst", _) => node.comm_dst = Some(whole()?),
            (b"comm_tag", _) => node.comm_tag = Some(whole()?),
            (b"pg_name", Some(Value::String(text))) => {
                node.pg_name = String::from_utf8_lossy(text).into_owned();
            }
            (b"pg_name", _) => node.pg_name = whole()?.to_string(),
            (b"involved_dim", Some(Value::BoolList(list))) => {
                node.omits_dimension = list.values.contains(&false);
            }
            _ => {}
        }
    }
    Ok(())
}

/// Returns the positions of the `nodes` so that each comes after those that it depends on, and
/// otherwise in the order of the file.
pub(super) fn in_dependency_order(path: &Path, nodes: &[Node]) -> Result<Vec<usize>, Error> {
    let mut dependants = vec![Vec::new(); nodes.len()];
    for (position, node) in nodes.iter().enumerate() {
        for &dependency in &node.after {
            dependants[dependency as usize].push(position);
        }
    }
    let mut unmet = Vec::from_iter(nodes.iter().map(|node| node.after.len()));
    let mut ready =
        BinaryHeap::from_iter((0..nodes.len()).filter(|&it| unmet[it] == 0).map(Reverse));
    let mut order = Vec::new();
    while let Some(Reverse(position)) = ready.pop() {
        order.push(position);
        for &dependant in &dependants[position] {
            unmet[dependant] -= 1;
            if unmet[dependant] == 0 {
                ready.push(Reverse(dependant));
            }
        }
    }
    let Some(mut position) = unmet.iter().position(|&count| count > 0) else { return Ok(order) };
    // Every node that is left depends on another one, so following them must come back to a node.
    let mut is_visited = vec![false; nodes.len()];
    while !std::mem::replace(&mut is_visited[position], true) {
        let mut dependencies = nodes[position].after.iter().map(|&it| it as usize);
        position = dependencies.find(|&it| unmet[it] > 0).expect("it has an unmet dependency");
    }
    let error = Error::new("it depends on itself through `data_deps`", "break the cycle");
    Err(error.at(&nodes[position].location(path)))
}
