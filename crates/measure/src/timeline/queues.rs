//! The deepest queues over time, with the thresholds that act on them.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, ExternalSorter, PauseRow, PortRow, Records, Summary, Tier};
use itertools::Itertools;
use serde::Serialize;

use super::layout::FabricLayout;
use super::{Series, pauses};

const QUEUES_SHOWN: usize = 3;
const MAX_POINTS: usize = 1_600;

#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Queues {
    /// Deepest first.
    hottest: Vec<Queue>,
    /// Kmin and Kmax of the deepest.
    ecn_bytes: Option<[f64; 2]>,
    limit_bytes: Option<u64>,
    floor_bytes: u64,
    /// How many of its neighbours' ports the switch of the deepest keeps paused.
    pausing: Series,
}

#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
struct Queue {
    name: String,
    peak_bytes: u64,
    depth: Series,
}

impl Queues {
    pub fn of(summary: &Summary, records: &Records, layout: &FabricLayout) -> Result<Self, Error> {
        let is_used = |port: &&PortRow| {
            port.peak_queue_bytes > 0 && layout.tier(port.node) != Some(Tier::Host)
        };
        let mut ports: Vec<_> = records.ports.iter().filter(is_used).collect();
        ports.sort_unstable_by_key(|port| (Reverse(port.peak_queue_bytes), port.node, port.port));
        ports.truncate(QUEUES_SHOWN);
        let mut samples = vec![records.queues.sorter(); ports.len()];
        records.queues.for_each(|row| {
            if let Some(rank) =
                ports.iter().position(|it| (it.node, it.port) == (row.node, row.port))
            {
                samples[rank].push([row.at_ns, row.peak_bytes]);
            }
        })?;
        let queue = |(port, samples): (&&PortRow, _)| Queue {
            name: format!(
                "{} {} → {}",
                layout.name(port.node),
                fabric_records::PortName::of(port),
                layout.name(port.peer)
            ),
            peak_bytes: port.peak_queue_bytes,
            depth: depth(samples, summary),
        };
        let deepest = ports.first();
        let ecn = deepest.and_then(|port| summary.ecn_of_port(layout.tier(port.node), port));
        let is_by_deepest =
            |row: &PauseRow| layout.peer(row.node, row.port) == deepest.map(|port| port.node);
        Ok(Self {
            hottest: ports.iter().zip(samples).map(queue).collect(),
            ecn_bytes: ecn.map(|(kmin, kmax)| [kmin as f64, kmax as f64]),
            limit_bytes: summary.queue_limit_bytes,
            floor_bytes: summary.queue_floor_bytes,
            pausing: pauses::paused_count(records, is_by_deepest, MAX_POINTS / 2)?,
        })
    }
}

/// From a queue's `samples`, each a time and a depth.
fn depth(samples: ExternalSorter<2>, summary: &Summary) -> Series {
    let Summary { queue_interval_ns, simulated_time_ns, .. } = *summary;
    let samples = samples.sort();
    let points = || {
        // A queue under the floor has no samples. Without these zeros a line would bridge that
        // time.
        let before = samples.iter().map(|[at_ns, _]| at_ns.saturating_sub(queue_interval_ns));
        let after = samples.iter().map(|[at_ns, _]| at_ns + queue_interval_ns);
        // The run ends before the sample that is due at its last instant.
        let zeros = before.merge(after).filter(|&at_ns| at_ns < simulated_time_ns);
        let all = samples.iter().merge(zeros.map(|at_ns| [at_ns, 0]));
        let deepest = all.coalesce(|a, b| if a[0] == b[0] { Ok(b) } else { Err((a, b)) });
        deepest.map(|[at_ns, bytes]| (at_ns, bytes as f64))
    };
    Series::keeping_peaks(points, MAX_POINTS)
}
