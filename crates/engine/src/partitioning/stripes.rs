//! Partitions for threads, which can afford to cut any link.
//!
//! A job's traffic is often on a few leaves at a time, and moves faster than nodes can. Whole racks
//! then leave most threads idle. *Stripes* give every thread a like share of every part of the fabric,
//! so they are even wherever the traffic is. See `journal/172-threads-in-lock-step.md`.

use std::cmp::Reverse;
use std::ops::Range;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::Topology;

use super::{Partitioning, weigh};
use crate::lookahead::{LP_TIERS, TURNS};

/// The same events take this many times as long in stripes as in racks, because every packet changes
/// cores at every hop.
const COST_OF_STRIPES: f64 = 1.3;

/// Stripes cut the links inside racks. They are not used if those are so short that the threads would
/// have to meet more than this many times as often.
const MAX_MORE_STEPS: u64 = 8;

impl Partitioning {
    /// Makes at most `threads` partitions, given the number of `events` that each node has had
    /// recently. They are whole racks if that leaves the threads less to wait for, and otherwise stripes.
    pub fn for_threads(fabric: &Fabric, threads: usize, events: &[u64]) -> Self {
        let topology = &fabric.topology;
        let racks = Self::by_rack(topology, threads);
        if threads <= 1 {
            return racks;
        }
        let weight = weigh(topology, events);
        let stripes = Self::in_stripes(topology, threads, &weight);
        let lookahead = |it: &Self| it.lookahead_between_partitions(fabric);
        if lookahead(&stripes) * MAX_MORE_STEPS < lookahead(&racks) {
            return racks;
        }
        let path = |it: &Self| it.critical_path(topology, &weight) as f64;
        let are_quicker = path(&stripes) * COST_OF_STRIPES < path(&racks);
        // Rails put a server's hosts in different racks, which then keep nothing on one thread.
        if are_quicker || racks.cuts_a_domain(topology) { stripes } else { racks }
    }

    /// Returns the work of the busiest partition in each turn, summed over the turns.
    fn critical_path(&self, topology: &Topology, weight: impl Fn(NodeId) -> u64) -> u64 {
        let mut loads = TURNS.map(|_| vec![0; self.partitions]);
        for node in topology.nodes() {
            loads[turn_of(node, topology)][self.partition_of(node)] += weight(node);
        }
        loads.iter().filter_map(|loads| loads.iter().max()).sum()
    }

    /// Deals the hosts out in order, and the switches of each turn back and forth, heaviest first.
    /// Every partition gets as many as any other, because the idle ones may be the next to be busy.
    fn in_stripes(topology: &Topology, threads: usize, weight: impl Fn(NodeId) -> u64) -> Self {
        let units = units_of_hosts(topology, threads);
        let partitions = threads.min(units.len()).max(1);
        let mut partition_of = vec![0; topology.node_count()];
        for (index, hosts) in units.iter().enumerate() {
            // Each round starts one further on, or every eighth host would be on a few threads.
            let partition = (index + index / partitions) % partitions;
            hosts.iter().for_each(|host| partition_of[host.index()] = partition as u32);
        }
        let mut switches = Vec::from_iter(topology.nodes().filter(|&it| !topology.is_host(it)));
        switches.sort_by_key(|&switch| Reverse(weight(switch)));
        for turn in 0..TURNS.len() {
            let in_turn = switches.iter().filter(|&&it| turn_of(it, topology) == turn);
            for (index, switch) in in_turn.enumerate() {
                let (round, place) = (index / partitions, index % partitions);
                let partition = if round % 2 == 1 { place } else { partitions - 1 - place };
                partition_of[switch.index()] = partition as u32;
            }
        }
        Self { partition_of, partitions }
    }
}

/// Returns the groups of hosts that stay on one thread. A scale-up domain stays whole if there is one
/// for each thread, because its hosts exchange more events with each other than with their leaves.
fn units_of_hosts(topology: &Topology, threads: usize) -> Vec<Vec<NodeId>> {
    let keeps_domains = topology.domains().count() >= threads;
    let domains = topology.domains().filter(|_| keeps_domains);
    let alone = topology.hosts().filter(|&it| !keeps_domains || topology.domain_of(it).is_none());
    let domains = domains.map(|domain| topology.hosts_of_domain(domain).to_vec());
    domains.chain(alone.map(|host| vec![host])).collect()
}

fn turn_of(node: NodeId, topology: &Topology) -> usize {
    let has_it = |turn: Range<usize>| LP_TIERS[turn].contains(&topology.tier(node));
    TURNS.into_iter().position(has_it).expect("every tier has a turn")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fabric_scenario::{Request, Scenario};

    use super::*;

    fn fabric(name: &str) -> Fabric {
        let request = Request { scenario: Some(name.into()), ..Request::default() };
        Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap().fabric
    }

    fn threads_with(partitioning: &Partitioning, hosts: impl Iterator<Item = u32>) -> usize {
        BTreeSet::from_iter(hosts.map(|host| partitioning.partition_of(NodeId(host)))).len()
    }

    #[test]
    fn a_rack_stays_on_one_thread_unless_it_has_most_of_the_work() {
        let fabric = fabric("kestrel-pinned");
        let threads_with_first_rack = |times_busier: u64| {
            let events = |node: NodeId| if node.0 < 64 { 1000 * times_busier } else { 1000 };
            let events = Vec::from_iter(fabric.topology.nodes().map(events));
            threads_with(&Partitioning::for_threads(&fabric, 8, &events), 0..64)
        };
        assert_eq!(threads_with_first_rack(1), 1);
        assert_eq!(threads_with_first_rack(100), 8);
    }

    #[test]
    fn the_servers_of_one_leaf_are_spread_over_all_threads_and_each_stays_whole() {
        let fabric = fabric("llama-70b");
        let stripes =
            Partitioning::for_threads(&fabric, 32, &vec![0; fabric.topology.node_count()]);

        assert_eq!(threads_with(&stripes, 0..256), 32);
        assert!(!stripes.cuts_a_domain(&fabric.topology));
    }
}
