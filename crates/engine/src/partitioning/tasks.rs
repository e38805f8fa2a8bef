//! Partitions for threads, which can afford to cut any link.
//!
//! A job's traffic is often on a few leaves at a time, and moves faster than nodes can be dealt out again.
//! So there are several small partitions for each thread, and a thread that has run its own takes those of
//! others. See `journal/322-threads-that-steal.md`.

use std::cmp::Reverse;
use std::time::Duration;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::topology::{Tier, Topology};

use super::{Partitioning, edge_groups, weigh};

/// The same events take this many times as long if hosts are apart from their leaves, because every
/// packet then changes cores at every hop.
const COST_OF_CUTTING_RACKS: f64 = 1.4;

/// Racks are not cut if their links are so short that there would be more than this many times as many steps.
const MAX_MORE_STEPS: u64 = 8;

/// A thread's share of all the work is divided into at most about this many partitions. More would balance
/// better, but would exchange more mail.
const MAX_PARTITIONS_PER_THREAD: f64 = 16.0;
/// A partition takes a few microseconds in each step whatever it does, so it should have this much work.
const LEAST_WORK_OF_A_STEP: Duration = Duration::from_micros(12);

/// The nodes of one partition.
#[derive(Clone)]
struct Task {
    nodes: Vec<NodeId>,
    weight: u64,
}

impl Partitioning {
    /// The most partitions that [`Self::for_threads`] makes.
    pub const MAX_FOR_THREADS: usize = 512;

    /// Makes the partitions for so many `threads`, given the number of `events` that each node has had
    /// recently, and the usual `work_of_a_step` on all threads, if that is known. Racks stay whole unless that would leave many threads idle. The partitions of each
    /// step are numbered consecutively, with the heaviest first.
    pub fn for_threads(
        fabric: &Fabric,
        threads: usize,
        events: &[u64],
        work_of_a_step: Option<Duration>,
    ) -> Self {
        let topology = &fabric.topology;
        if threads <= 1 {
            return Self { partition_of: vec![0; topology.node_count()], partitions: 1 };
        }
        let weight = weigh(topology, events);
        let total: u64 = topology.nodes().map(&weight).sum();
        let per_thread = work_of_a_step.map_or(MAX_PARTITIONS_PER_THREAD, |work| {
            (work.div_duration_f64(LEAST_WORK_OF_A_STEP) / threads as f64)
                .min(MAX_PARTITIONS_PER_THREAD)
        });
        let tasks = |units: Vec<Vec<NodeId>>, tier| {
            merge(&units, (threads, per_thread), most_partitions(tier), total, &weight)
        };
        let of_tier = |tier| {
            let switches = topology.nodes().filter(|&it| topology.tier(it) == tier);
            tasks(switches.map(|it| vec![it]).collect(), tier)
        };
        let [leaves, spines, cores] = [Tier::Leaf, Tier::Spine, Tier::Core].map(of_tier);
        let racks = tasks(edge_groups(topology, topology.hosts(), |_| true), Tier::Host);
        let hosts = tasks(units_of_hosts(topology, threads), Tier::Host);

        let (whole, whole_time) =
            Self::of_steps([&[&spines], &[&racks, &cores]], threads, topology);
        let (cut, cut_time) =
            Self::of_steps([&[&spines, &hosts], &[&leaves, &cores]], threads, topology);
        let lookahead = |it: &Self| it.lookahead_between_partitions(fabric);
        let is_quicker = cut_time as f64 * COST_OF_CUTTING_RACKS < whole_time as f64;
        if is_quicker && lookahead(&cut) * MAX_MORE_STEPS >= lookahead(&whole) {
            cut
        } else {
            whole
        }
    }

    /// Numbers the tasks of the even and the odd steps. Also returns the work of the busiest thread in
    /// each, added up.
    fn of_steps(steps: [&[&[Task]]; 2], threads: usize, topology: &Topology) -> (Self, u64) {
        let mut partitioning = Self { partition_of: vec![0; topology.node_count()], partitions: 0 };
        let mut critical_path = 0;
        for step in steps {
            let mut tasks = Vec::from_iter(step.iter().copied().flatten());
            tasks.sort_by_key(|task| Reverse(task.weight));
            let mut loads = vec![0; threads];
            // The weights are means over many steps. In any one step, coarse tasks are shared less evenly.
            let mean = tasks.iter().map(|task| task.weight).sum::<u64>() / threads as u64;
            let least = mean + tasks.first().map_or(0, |task| task.weight / 2);
            for task in tasks {
                *loads.iter_mut().min().expect("there is a thread") += task.weight;
                for node in &task.nodes {
                    partitioning.partition_of[node.index()] = partitioning.partitions as u32;
                }
                partitioning.partitions += 1;
            }
            critical_path += loads.into_iter().fold(least, u64::max);
        }
        (partitioning, critical_path)
    }
}

/// Returns the most partitions that a `tier` may have. The lower tiers have more of the work.
fn most_partitions(tier: Tier) -> usize {
    Partitioning::MAX_FOR_THREADS
        / match tier {
            Tier::Host => 2,
            Tier::Leaf => 4,
            Tier::Spine | Tier::Core => 8,
        }
}

/// Merges the `units` of one tier into at `most` so many tasks. All tiers together get about so many `per_thread`, each by its share
/// of the `total` weight.
///
/// Every task gets as many units as any other, because the idle ones may be the next to be busy. Neighbours
/// tend to be busy at the same time, so they go to different tasks.
fn merge(
    units: &[Vec<NodeId>],
    (threads, per_thread): (usize, f64),
    most: usize,
    total: u64,
    weight: impl Fn(NodeId) -> u64,
) -> Vec<Task> {
    let weight_of = |nodes: &Vec<NodeId>| nodes.iter().map(|&node| weight(node)).sum::<u64>();
    let share = units.iter().map(weight_of).sum::<u64>() as f64 / total as f64;
    let per_thread = (share * per_thread).round().max(1.0) as usize;
    let count = (per_thread * threads).min(most).min(units.len());
    let task = |number: usize| {
        let nodes = units[number..].iter().step_by(count).flatten().copied().collect();
        Task { weight: weight_of(&nodes), nodes }
    };
    (0..count).map(task).collect()
}

/// Returns the groups of hosts that stay together. A scale-up domain stays whole if there is one
/// for each thread, because its hosts exchange more events with each other than with their leaves.
fn units_of_hosts(topology: &Topology, threads: usize) -> Vec<Vec<NodeId>> {
    let keeps_domains = topology.domains().count() >= threads;
    let domains = topology.domains().filter(|_| keeps_domains);
    let alone = topology.hosts().filter(|&it| !keeps_domains || topology.domain_of(it).is_none());
    let domains = domains.map(|domain| topology.hosts_of_domain(domain).to_vec());
    domains.chain(alone.map(|host| vec![host])).collect()
}

#[cfg(test)]
mod tests {
    use fabric_scenario::{Request, Scenario};

    use super::*;

    fn fabric(name: &str) -> Fabric {
        let request = Request { scenario: Some(name.into()), ..Request::default() };
        Scenario::load(&request).unwrap().build("dcqcn", 1).unwrap().fabric
    }

    #[test]
    fn a_rack_stays_whole_unless_it_has_most_of_the_work() {
        let fabric = fabric("kestrel-pinned");
        let keeps_racks = |times_busier: u64| {
            let events = |node: NodeId| if node.0 < 64 { 1000 * times_busier } else { 1000 };
            let events = Vec::from_iter(fabric.topology.nodes().map(events));
            Partitioning::for_threads(&fabric, 16, &events, None)
                .keeps_hosts_local(&fabric.topology)
        };
        assert!(keeps_racks(1));
        assert!(!keeps_racks(100));
    }

    #[test]
    fn steps_with_little_work_get_fewer_partitions() {
        let fabric = fabric("llama-70b");
        let events = vec![0; fabric.topology.node_count()];
        let [light, heavy] = [10, 10_000].map(|micros| {
            Partitioning::for_threads(&fabric, 2, &events, Some(Duration::from_micros(micros)))
                .partitions()
        });
        assert!(light <= 6 && heavy > 6, "{light} and {heavy}");
    }

    #[test]
    fn the_servers_of_one_leaf_are_spread_over_partitions_and_each_stays_whole() {
        let fabric = fabric("llama-70b");
        let tasks =
            Partitioning::for_threads(&fabric, 32, &vec![0; fabric.topology.node_count()], None);

        assert_ne!(tasks.partition_of(NodeId(0)), tasks.partition_of(NodeId(255)));
        assert!(!tasks.cuts_a_domain(&fabric.topology));
    }
}
