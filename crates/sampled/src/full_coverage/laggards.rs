//! The units of the load that a span still waits for, and the hosts that those need.
//!
//! DCQCN may cut one QP of a large fabric to a hundredth of its rate in the fluid model, and gives that back over 100 ms or
//! more. All other hosts have long caught up by then, so they are left out.

use std::collections::BTreeSet;

use fabric_model::Fabric;
use fabric_model::hand_over::HandOver;
use fabric_model::ids::{MessageId, NodeId};
use fabric_model::workload::launch_of;
use rustc_hash::{FxHashMap, FxHashSet};

use super::units::Unit;
use crate::thinning::domain_of;

/// Returns the hosts without which the `lagging` units could not go on from this `state`, with all their scale-up domains. It
/// returns `None` if a message has not been posted, since that may wait for any host.
pub(super) fn hosts_of(
    lagging: &BTreeSet<Unit>,
    state: &HandOver,
    fabric: &Fabric,
) -> Option<FxHashSet<NodeId>> {
    let posted = FxHashMap::from_iter(state.hosts.iter().flat_map(|host| {
        let all = host.qps.iter().flat_map(|qp| &qp.messages).map(|it| it.message.message);
        let own = all.filter(|it| lagging.contains(&Unit::Message(it.id.0)));
        own.map(|it| (it.id.0, [host.runner.host(), it.dst]))
    }));
    let (topology, mut domains) = (&fabric.topology, FxHashSet::default());
    for &unit in lagging {
        let hosts = match unit {
            Unit::Collective(id) => launch_of(&fabric.loads, MessageId(id))?.communicator.hosts(),
            Unit::Writes(_) => &unit.load(&fabric.loads)?.hosts[..],
            Unit::Message(id) => posted.get(&id)?,
        };
        domains.extend(hosts.iter().map(|&it| domain_of(it, topology)));
    }
    Some(topology.hosts().filter(|&it| domains.contains(&domain_of(it, topology))).collect())
}
