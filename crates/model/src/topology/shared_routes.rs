//! Forwarding tables that all the copies of a topology share.
//!
//! The passes, windows and analyses of a command's runs all trace paths through the same fabric, with the same links down.
//! A table follows from those alone, so no result depends on who has computed it.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use super::{Attachment, Outages, Routes, Topology};
use crate::ids::NodeId;

/// The table of each node around some outages, computed when first needed.
pub(crate) struct RoutesOfNodes {
    /// The links that they are for. A copy of the topology that changes its cables gets a list of its own.
    ports: Arc<[Vec<Attachment>]>,
    outages: Outages,
    of_nodes: Vec<OnceLock<Routes>>,
}

/// The [`RoutesOfNodes`] that anybody still holds.
#[derive(Debug, Clone, Default)]
pub(super) struct SharedRoutes(Arc<Mutex<Vec<Weak<RoutesOfNodes>>>>);

impl PartialEq for SharedRoutes {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Topology {
    /// Returns the tables with shortest paths that avoid the `outages`.
    pub(crate) fn routes_around(&self, outages: Outages) -> Arc<RoutesOfNodes> {
        let mut known = self.shared_routes.0.lock().unwrap_or_else(PoisonError::into_inner);
        known.retain(|it| it.strong_count() > 0);
        let mut held = known.iter().filter_map(Weak::upgrade);
        let found = held.find(|it| Arc::ptr_eq(&it.ports, &self.ports) && it.outages == outages);
        found.unwrap_or_else(|| {
            let of_nodes = vec![OnceLock::new(); self.node_count()];
            let new = Arc::new(RoutesOfNodes { ports: self.ports.clone(), outages, of_nodes });
            known.push(Arc::downgrade(&new));
            new
        })
    }
}

impl RoutesOfNodes {
    /// Returns the table of `node`, which must be a routing node of the `topology` that gave these.
    #[inline]
    pub fn of(&self, node: NodeId, topology: &Topology) -> &Routes {
        self.of_nodes[node.index()].get_or_init(|| Routes::around(node, topology, &self.outages))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::{Link, LinkProperties};
    use crate::units::{Duration, Rate};

    #[test]
    fn copies_of_a_topology_share_the_tables_of_the_same_outages_and_no_others() {
        let cable = LinkProperties::new(Rate::REFERENCE, Duration::from_micros(1));
        let ends = [(0, 2), (1, 3), (2, 4), (2, 5), (3, 4), (3, 5)];
        let links = ends.map(|(a, b)| Link { a: NodeId(a), b: NodeId(b), cable });
        let topology = Topology::new(&[false, false, true, true, true, true], &links);
        let around = |topology: &Topology, lost: Option<(u32, u32)>| {
            let pairs = lost.into_iter().map(|(a, b)| (NodeId(a), NodeId(b)));
            topology.routes_around(Outages::between(pairs, topology))
        };
        let [healthy, cut] = [None, Some((2, 4))].map(|lost| around(&topology, lost));
        assert!(Arc::ptr_eq(&cut, &around(&topology.clone(), Some((4, 2)))));
        let mut faster = topology.clone();
        faster.scale_rates(2.0);
        assert!(!Arc::ptr_eq(&healthy, &around(&faster, None)));
        let ways =
            |it: &RoutesOfNodes| it.of(NodeId(2), &topology).ports_to(NodeId(1), &topology).len();
        assert_eq!([ways(&healthy), ways(&cut)], [2, 1]);
    }
}
