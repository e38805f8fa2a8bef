//! What a node starts from: its load, or a snapshot taken earlier in any placement.

use fabric_model::ids::NodeId;
use fabric_model::packet::Arrival;
use fabric_model::units::Time;
use fabric_model::workload::Workload;
use fabric_model::{CheckDepth, Experiment, Fabric, Node};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::violation::catching_panics;

#[derive(Serialize, Deserialize)]
pub(crate) enum InitialState {
    Load(Box<Workload>),
    Snapshot(Snapshot),
    /// From another thread of this process, with its arrivals.
    Moved(Node, Vec<Arrival>),
}

/// A node at one of the conductor's stops, and all that is on its way to it.
///
/// It is encoded and decoded where the node lives, so that work is spread as the nodes are.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub node: NodeId,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl InitialState {
    /// Every node's, by id, at the start of a run.
    pub fn of_all_nodes(experiment: &Experiment) -> Vec<Self> {
        let (dealer, nodes) =
            (experiment.workload_builder(), experiment.fabric.topology.node_count());
        let state = |id| Self::Load(Box::new(dealer.workload(NodeId(id))));
        // One host may have a large part of the load, so no other is tied to it.
        (0..nodes as u32).into_par_iter().with_max_len(1).map(state).collect()
    }

    /// The node, and its arrivals in no order.
    pub fn into_node(self, fabric: &Fabric, id: NodeId) -> (Node, Vec<Arrival>) {
        match self {
            Self::Load(workload) => (Node::new(fabric, id, *workload), Vec::new()),
            Self::Moved(node, arrivals) => (node, arrivals),
            Self::Snapshot(Snapshot { bytes, .. }) => {
                postcard::from_bytes(&bytes).expect("it was just taken, or has been found sound")
            }
        }
    }
}

impl Snapshot {
    /// Whether it holds its node and frames for that, the node keeps all the invariants of the model,
    /// and nothing is due before `from`.
    pub fn is_valid(&self, fabric: &Fabric, from: Time) -> bool {
        let is_due_here = |it: &Arrival| it.node == self.node && it.at >= from;
        postcard::from_bytes(&self.bytes).is_ok_and(|(mut node, arrivals): (Node, Vec<Arrival>)| {
            node.id() == self.node
                && arrivals.iter().all(|it| is_due_here(it) && it.is_well_formed(fabric))
                && catching_panics(|| node.check_invariants(fabric, CheckDepth::Full)).is_ok()
                && node.next_timer() >= from
        })
    }

    pub fn of<'a>(node: &Node, arrivals: impl Iterator<Item = &'a Arrival>) -> Self {
        let bytes = postcard::to_stdvec(&(node, arrivals.collect::<Vec<_>>()));
        Self { node: node.id(), bytes: bytes.expect("a node is plain data") }
    }
}
