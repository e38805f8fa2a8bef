//! What a scheduler builds a node from, and the snapshots that checkpoints store.

use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;
use fabric_model::workload::Workload;
use fabric_model::{CheckDepth, Experiment, Fabric, Node};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::violation::catching_panics;

/// The state from which a scheduler starts one node.
#[derive(Serialize, Deserialize)]
pub(crate) enum InitialState {
    /// The run starts at time zero, and this is the node's share of the load.
    Load(Box<Workload>),
    /// The run resumes from a checkpoint, which may have been taken in any placement.
    Snapshot(Snapshot),
    /// The node is migrating from another thread of this process, with its pending arrivals.
    #[serde(skip)]
    Moved(Node, Vec<Arrival>),
}

/// A node that one thread has given up, so that the nodes can be repartitioned.
pub(crate) struct MigratingNode {
    pub id: NodeId,
    pub state: InitialState,
    /// The number of windows and arrivals that the node had on that thread, as a measure of its
    /// load.
    pub events: u64,
}

/// The serialised state of one node at a barrier, including the arrivals that are on their way to
/// it.
///
/// A snapshot is encoded by the partition that runs the node, and is decoded by the one that takes
/// it over, so that this work is done in parallel.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub node: NodeId,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl InitialState {
    /// Returns the state of every node at time zero, in order of node id.
    pub fn of_all_nodes(experiment: &Experiment) -> Vec<Self> {
        Self::of_all_nodes_in(experiment, &experiment.fabric)
    }

    /// Does as [`Self::of_all_nodes`] for a copy of the run, which has the faults of this `fabric`.
    pub fn of_all_nodes_in(experiment: &Experiment, fabric: &Fabric) -> Vec<Self> {
        let builder = experiment.workload_builder_under(&fabric.faults);
        let nodes = experiment.fabric.topology.node_count();
        let state = |id| Self::Load(Box::new(builder.workload(NodeId(id))));
        // One host may have a large share of the load, so each node is a task of its own.
        (0..nodes as u32).into_par_iter().with_max_len(1).map(state).collect()
    }

    /// Builds the node, and returns it with its pending arrivals in no particular order.
    pub fn into_node(self, fabric: &Fabric, id: NodeId) -> (Node, Vec<Arrival>) {
        match self {
            Self::Load(workload) => (Node::lazy(fabric, id, *workload), Vec::new()),
            Self::Moved(node, arrivals) => (node, arrivals),
            Self::Snapshot(snapshot) => snapshot.decode(),
        }
    }
}

impl Snapshot {
    /// Returns whether a run can safely resume from this snapshot at time `from`. It must decode to
    /// the node that it names, that node must keep all the model's invariants, its arrivals must be
    /// well formed and addressed to it, and no arrival or timer may be due before `from`.
    pub fn is_valid(&self, fabric: &Fabric, from: Time) -> bool {
        let is_due_here = |it: &Arrival| it.node == self.node && it.at >= from;
        postcard::from_bytes(&self.bytes).is_ok_and(|(mut node, arrivals): (Node, Vec<Arrival>)| {
            node.id() == self.node
                && arrivals.iter().all(|it| is_due_here(it) && it.is_well_formed(fabric))
                && catching_panics(|| node.check_invariants(fabric, CheckDepth::Full)).is_ok()
                && node.next_timer() >= from
        })
    }

    /// Returns the node and its pending arrivals. The snapshot must be [valid](Self::is_valid).
    pub fn decode(&self) -> (Node, Vec<Arrival>) {
        postcard::from_bytes(&self.bytes).expect("the snapshot has been validated")
    }

    /// Wraps the state of a [`crate::NetworkModel`], which is not divided among nodes.
    pub fn of_whole_model(bytes: Vec<u8>) -> Self {
        Self { node: NodeId(0), bytes }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Takes a snapshot of `node` and the list of its pending `arrivals`.
    pub fn of(node: &Node, arrivals: impl Serialize) -> Self {
        let bytes = postcard::to_stdvec(&(node, arrivals));
        Self { node: node.id(), bytes: bytes.expect("a node is plain data") }
    }

    /// Writes what the snapshot [of](Self::of) these would be encoded as, unless `out` fails.
    pub fn encode(node: &Node, arrivals: impl Serialize, out: &mut impl std::io::Write) {
        let state = (node, arrivals);
        let size = postcard::experimental::serialized_size(&state).expect("a node is plain data");
        _ = postcard::to_io(&(node.id(), size, state), out);
    }
}
