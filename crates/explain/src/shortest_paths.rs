//! The ports that routing can choose between two hosts, for packets whose path was not recorded.

use std::collections::VecDeque;

use fabric_model::ids::NodeId;
use rustc_hash::FxHashMap;

use super::keys::PortKey;
use super::run_index::RunIndex;

/// Every port on a shortest path from `src` to `dst` while no link has failed, in order of number.
pub(super) fn ports_between(run_index: &RunIndex, src: u32, dst: u32) -> Vec<PortKey> {
    let [from_src, from_dst] = [(src, dst), (dst, src)].map(|it| hop_counts(run_index, it));
    let Some(&shortest) = from_src.get(&dst) else { return Vec::new() };
    let mut ports = Vec::new();
    for (&node, &before) in from_src.iter().filter(|&(_, &before)| before < shortest) {
        for row in run_index.port_rows_of(node) {
            if from_dst.get(&row.peer).is_some_and(|after| before + 1 + after == shortest) {
                ports.push((node, row.port));
            }
        }
    }
    ports.sort_unstable();
    ports
}

/// The number of links from `src` to the host `dst`, and to each switch that may carry their packets.
fn hop_counts(run_index: &RunIndex, (src, dst): (u32, u32)) -> FxHashMap<u32, u32> {
    let topology = run_index
        .fabric
        .map(|it| &it.topology)
        .filter(|it| it.is_host(NodeId(src)) && it.is_host(NodeId(dst)));
    let may_leave_by = |port| {
        topology.is_none_or(|it| {
            it.ports_towards(NodeId(src), NodeId(dst)).any(|it| it.number() == port)
        })
    };
    let mut counts = FxHashMap::from_iter([(src, 0)]);
    let mut pending = VecDeque::from([(src, 0)]);
    while let Some((node, count)) = pending.pop_front() {
        let ports = run_index.port_rows_of(node);
        for port in ports.filter(|it| node != src || may_leave_by(it.port)) {
            if counts.contains_key(&port.peer) {
                continue;
            }
            let forwards = run_index.is_switch(port.peer);
            if forwards || port.peer == dst {
                counts.insert(port.peer, count + 1);
                pending.extend(forwards.then_some((port.peer, count + 1)));
            }
        }
    }
    counts
}
