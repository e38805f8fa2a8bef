//! Reconstructs each QP's path after a run, so that packets do not have to record their paths.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::{EntropyPicker, Header, QpIdentity, QpPath, choose_port, key_of};
use crate::fabric::Fabric;
use crate::ids::{MessageId, NodeId, PortId, Priority};
use crate::settings::QpCount;
use crate::topology::{Outages, Routes, RoutesOfNodes};
use crate::workload::launch_of;

/// Repeats the ECMP choices of NICs and switches. A fault or an RTO can later move a QP to another
/// path. The tracer follows that only as far as it is told which links are down, or where the
/// QP has moved.
pub struct Tracer<'a> {
    fabric: &'a Fabric,
    routes: Arc<RoutesOfNodes>,
    /// Each node's hash key.
    keys: Vec<u64>,
}

/// The QPs that have been traced so far. A QP's path depends on those that its sender opened
/// earlier.
#[derive(Default)]
pub struct OpenedQps {
    pools: FxHashMap<(NodeId, NodeId, Priority, u8), u64>,
    entropy_pickers: FxHashMap<NodeId, EntropyPicker>,
}

/// The nodes on a path, in order, each with its egress port.
pub type Hops = SmallVec<[(NodeId, PortId); 6]>;

/// The paths of one QP in both directions.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Trace {
    /// The path of the data, from the sender.
    pub data: Hops,
    /// The path of the ACKs, from the receiver.
    pub acks: Hops,
    /// What switches hash to choose both.
    entropy: u16,
}

impl<'a> Tracer<'a> {
    /// Creates a tracer, or returns `None` if switches or NICs spread a QP's packets over several
    /// paths, which cannot be reconstructed.
    pub fn new(fabric: &'a Fabric) -> Option<Self> {
        Self::around(fabric, std::iter::empty())
    }

    /// Creates a tracer for the routes that switches install once they know that no link is left
    /// between each of the `lost` pairs of neighbours.
    pub fn around(
        fabric: &'a Fabric,
        lost: impl Iterator<Item = (NodeId, NodeId)>,
    ) -> Option<Self> {
        fabric.settings.has_one_path_per_qp().then(|| Self::of_single_hops(fabric, lost))
    }

    /// Creates a tracer as [`Self::around`] does, however packets are spread. Whole traces may then
    /// mean nothing, but [`Self::next_hops`] holds.
    pub fn of_single_hops(
        fabric: &'a Fabric,
        lost: impl Iterator<Item = (NodeId, NodeId)>,
    ) -> Self {
        let Fabric { topology, seed, .. } = fabric;
        let keys = topology.nodes().map(|node| key_of(node, *seed)).collect();
        Self { fabric, routes: topology.routes_around(Outages::between(lost, topology)), keys }
    }

    /// Returns the equal-cost ports of `switch` for a packet from `src` to `dst`, and the packet's
    /// ECMP hash there. The packet `is_data`, or else it is an ACK.
    pub fn next_hops(
        &self,
        switch: NodeId,
        (src, dst): (NodeId, NodeId),
        entropy: u16,
        is_data: bool,
    ) -> (&[PortId], u32) {
        let Fabric { topology, settings, .. } = self.fabric;
        let (routes, key) = (self.routes(switch), self.keys[switch.index()]);
        let header = Header { src, dst, entropy, is_data };
        let hash = settings.routing.hash.of_header(header, key, switch, self.fabric);
        (routes.ports_to(dst, topology), hash)
    }

    /// Traces the QP that was opened for the message `first`. Returns `None` if no route joins the
    /// two hosts.
    ///
    /// A sender's QPs must be traced in the order in which it opened them, all with the same
    /// `history`.
    pub fn open(
        &self,
        history: &mut OpenedQps,
        (src, dst): (NodeId, NodeId),
        priority: Priority,
        first: MessageId,
    ) -> Option<Trace> {
        let topology = &self.fabric.topology;
        if [src, dst].iter().any(|&it| it.index() >= topology.node_count() || !topology.is_host(it))
        {
            return None;
        }
        let identity = match self.fabric.qps_between(src, dst) {
            QpCount::PerMessage => QpIdentity::Message(first),
            QpCount::PerPair(_) => {
                let channel = self.channel_of(first);
                let turn = history.pools.entry((src, dst, priority, channel)).or_default();
                QpIdentity::Pool { turn: std::mem::replace(turn, *turn + 1), priority, channel }
            }
        };
        let entropy_picker = history
            .entropy_pickers
            .entry(src)
            .or_insert_with(|| EntropyPicker::new(self.fabric, src));
        let has_choice = EntropyPicker::needs_routes(src, topology);
        let routes = has_choice.then(|| self.routes(src));
        let QpPath { port, entropy } = entropy_picker.pick(dst, identity, routes, self.fabric)?;
        self.trace((src, port), dst, entropy)
    }

    /// Traces a QP again, which a tracer with other routes has traced. Returns `None` if these
    /// routes do not join its two hosts.
    pub fn retrace(&self, trace: &Trace) -> Option<Trace> {
        self.trace(*trace.data.first()?, trace.acks.first()?.0, trace.entropy)
    }

    /// Traces a QP again, whose sender has given it this `port` and `entropy` value.
    pub fn moved(&self, trace: &Trace, port: PortId, entropy: u16) -> Option<Trace> {
        self.trace((trace.data.first()?.0, port), trace.acks.first()?.0, entropy)
    }

    fn trace(&self, (src, port): (NodeId, PortId), dst: NodeId, entropy: u16) -> Option<Trace> {
        let topology = &self.fabric.topology;
        let data = self.follow((src, port), Header { src, dst, entropy, is_data: true })?;
        let &(last, port) = data.last()?;
        let back = (dst, topology.ports(last)[port.index()].peer_port);
        let acks = self.follow(back, Header { src: dst, dst: src, entropy, is_data: false })?;
        Some(Trace { data, acks, entropy })
    }

    /// Returns the channel of a message. Messages that belong to no collective are on channel 0.
    fn channel_of(&self, id: MessageId) -> u8 {
        launch_of(&self.fabric.loads, id).map_or(0, |launch| launch.channel_of(id))
    }

    fn follow(&self, first: (NodeId, PortId), header: Header) -> Option<Hops> {
        let topology = &self.fabric.topology;
        let mut hops: Hops = smallvec![first];
        loop {
            let &(from, port) = hops.last()?;
            let node = topology.ports(from).get(port.index())?.peer;
            if node == header.dst {
                return Some(hops);
            }
            let Header { src, dst, entropy, is_data } = header;
            let (ports, hash) = self.next_hops(node, (src, dst), entropy, is_data);
            hops.push((node, choose_port(ports, hash)?));
        }
    }

    /// Returns the fabric whose paths are traced.
    pub fn fabric(&self) -> &'a Fabric {
        self.fabric
    }

    pub(super) fn routes(&self, node: NodeId) -> &Routes {
        self.routes.of(node, &self.fabric.topology)
    }
}
