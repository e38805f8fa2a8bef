//! The check that a change of placement or hardware leaves the load as it was.
//!
//! No change sets a key of the load, but some loads are defined by the fabric. One that runs on "all"
//! hosts shrinks with the fabric, and background traffic is a share of each host's line rate. A fault that
//! gives a switch's id strikes another node if there are more hosts.

use fabric_model::Experiment;
use fabric_model::fault::Fault;
use fabric_model::topology::Topology;
use fabric_model::workload::{Load, LoadKind};

/// Offered rates are sums of floating-point numbers, so they are compared with this tolerance.
const TOLERANCE: f64 = 1e-9;

/// Returns how the load of `changed` differs from that of `original`, if it does. Background traffic
/// may grow with the links that it is a share of, since that makes no requirement easier to meet.
pub(super) fn difference(original: &Experiment, changed: &Experiment) -> Option<String> {
    let (before, after) = (&original.fabric.loads, &changed.fabric.loads);
    if before.len() != after.len() || original.flows.len() != changed.flows.len() {
        return Some("it changes which loads there are".to_owned());
    }
    before.iter().zip(after).find_map(|(before, after)| {
        let tag = &original.tags[before.tag.0 as usize];
        let mut roles = hosts_by_role(before).zip(hosts_by_role(after));
        if let Some(((role, before), (_, after))) = roles.find(|(before, after)| before != after) {
            return Some(format!("`{tag}` would have {after} {role} and not {before}"));
        }
        let is_lighter = offered(changed, after) < offered(original, before) * (1.0 - TOLERANCE);
        is_lighter.then(|| format!("`{tag}` is a share of line rate, so it would send less"))
    })
}

/// Yields each part that hosts play in a `load`, and how many play it.
pub(crate) fn hosts_by_role(load: &Load) -> impl Iterator<Item = (&'static str, usize)> {
    let receivers = match &load.kind {
        LoadKind::Reads(reads) => Some(("clients", reads.clients)),
        LoadKind::Writes(writes) => Some(("storage hosts", writes.storage.hosts.len())),
        LoadKind::Collective(_) | LoadKind::Job(_) | LoadKind::Background(_) => None,
    };
    [("hosts", load.hosts.len())].into_iter().chain(receivers)
}

/// Returns how a listed fault would strike something else after a change than `before` it, if one would.
pub(super) fn moved_fault(
    before: (&[Fault], &Topology),
    after: (&[Fault], &Topology),
) -> Option<String> {
    let (before, after) = (targets(before), targets(after));
    if before.len() != after.len() {
        return Some("the faults would strike another number of nodes".to_owned());
    }
    let (before, after) = before.into_iter().zip(after).find(|(before, after)| before != after)?;
    Some(format!(
        "the fault that strikes {before} would strike {after}, unless it is given by name"
    ))
}

/// Returns what each of the `faults` strikes in a `topology`, by name.
pub(crate) fn targets((faults, topology): (&[Fault], &Topology)) -> Vec<String> {
    let target = |fault: &Fault| match (topology.name(fault.node), fault.kind.links()) {
        (node, Some((peer, _))) => format!("the link from {node} to {}", topology.name(peer)),
        (node, _) => node.to_string(),
    };
    faults.iter().map(target).collect()
}

/// Returns the bits a second that a background load offers, or 0 for any other.
pub(crate) fn offered(experiment: &Experiment, load: &Load) -> f64 {
    let LoadKind::Background(background) = &load.kind else { return 0.0 };
    let rates = load.hosts.iter().map(|&host| experiment.fabric.topology.nic_rate(host).as_bps());
    rates.sum::<f64>() * background.load
}
