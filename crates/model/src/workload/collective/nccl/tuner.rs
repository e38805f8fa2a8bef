//! NCCL's model of its own speed, by which it chooses an algorithm, a protocol and a number of
//! channels. The figures are those of NCCL 2.32 for Intel CPUs.
//!
//! The model's latencies are also the only published figures for what a step costs in software, so
//! the simulation uses them too. Its bandwidths are used only to choose.

use super::rings::Rings;
use crate::settings::{Collective, NcclAlgorithm, NcclSettings, Protocol, Protocols, TunerRules};
use crate::topology::{GpuArchitecture, Topology};
use crate::units::{Bytes, Duration};
use crate::workload::collective::{Algorithm, Call, Communicator, Operation};

/// The share of its bandwidth that a tree reaches, in tenths, for each protocol and for buffers from
/// 64 B up in powers of two. Larger buffers reach all of it.
const TREE_EFFICIENCY: [[u8; 23]; 3] = [
    [10, 10, 10, 10, 9, 8, 7, 7, 7, 7, 6, 5, 4, 4, 5, 6, 7, 8, 9, 10, 10, 10, 10],
    [10, 10, 10, 10, 10, 9, 8, 8, 8, 7, 6, 6, 6, 6, 6, 6, 8, 9, 9, 9, 9, 10, 10],
    [9, 9, 9, 9, 9, 9, 9, 8, 7, 6, 6, 5, 5, 5, 5, 6, 7, 8, 7, 7, 8, 9, 9],
];

/// What a step of a ring over the network takes, for each protocol.
const RING_NETWORK_STEP_NS: [u64; 3] = [2_700, 4_000, 14_000];

/// The share of its bandwidth that a tree keeps if one GPU of a server has to make all its connections.
const LONE_GPU_EFFICIENCY: f64 = 0.85;

/// The most GB/s that the tuner expects of one kind of GPU. An array is for one server, two, and more.
struct Limits {
    /// For all channels of LL together, inside one server. Between servers the CPU is the limit.
    ll: f64,
    /// These are for each channel.
    ring_ll128: f64,
    tree_ll128: [f64; 3],
    tree: [f64; 3],
}

impl Limits {
    fn of(architecture: GpuArchitecture) -> Self {
        let (ll, ring_ll128, tree_ll128, tree) = match architecture {
            GpuArchitecture::Ampere => (87.7, 20.0, [20.0; 3], [24.0, 23.6, 17.8]),
            GpuArchitecture::Hopper => (141.0, 36.7, [36.7, 36.7, 29.0], [38.7, 41.4, 36.0]),
            GpuArchitecture::Blackwell => (282.4, 40.0, [55.6, 36.7, 20.0], [70.0, 42.8, 24.0]),
        };
        Self { ll, ring_ll128, tree_ll128, tree }
    }
}

/// The latencies of one algorithm and protocol, including the time on the wire.
#[derive(Debug, Clone, Copy)]
pub(super) struct Latencies {
    pub start: Duration,
    pub scale_up_step: Duration,
    pub network_step: Duration,
}

/// What the tuner knows of one communicator.
pub(super) struct Tuner<'a> {
    settings: &'a NcclSettings,
    ranks: usize,
    servers: usize,
    rings: Rings,
    /// Whether all rings visit the GPUs in the same order. They do not if they enter a server by different NICs.
    has_one_order: bool,
    architecture: GpuArchitecture,
}

impl<'a> Tuner<'a> {
    pub fn new(
        communicator: &Communicator,
        rings: Rings,
        topology: &Topology,
        settings: &'a NcclSettings,
    ) -> Self {
        let architecture = match (topology.scale_up(), settings.tuner_rules) {
            (Some(domain), TunerRules::Nccl) => domain.architecture,
            _ => GpuArchitecture::Hopper,
        };
        let (ranks, servers) = (communicator.ranks(), communicator.servers());
        let has_one_order = servers == 1 || !rings.use_several(communicator.nics_in_server());
        Self { settings, ranks, servers, rings, has_one_order, architecture }
    }

    /// Returns the algorithm and protocol with the least estimated time, among those that the call and
    /// the settings allow.
    pub fn choose(&self, call: &Call) -> (Algorithm, Protocol) {
        let collective = match call.operation {
            Operation::AllToAll | Operation::Gather | Operation::Send => {
                return (Algorithm::Direct, Protocol::Simple);
            }
            Operation::Broadcast => Collective::Broadcast,
            Operation::Reduce => Collective::Reduce,
            Operation::AllGather => Collective::AllGather,
            Operation::ReduceScatter => Collective::ReduceScatter,
            Operation::AllReduce => Collective::AllReduce,
        };
        let algorithms = match (call.algorithm, call.operation, self.settings.algo) {
            (Some(algorithm), ..) => vec![algorithm],
            (_, Operation::AllReduce, Some(NcclAlgorithm::Tree)) => vec![Algorithm::Tree],
            // Inside one domain a tree is a chain, which is hardly ever faster than a ring.
            (_, Operation::AllReduce, None) if self.servers > 1 => {
                vec![Algorithm::Tree, Algorithm::Ring]
            }
            _ => vec![Algorithm::Ring],
        };
        let protocols = self.settings.proto.unwrap_or(Protocols::ALL);
        let choices =
            algorithms.iter().flat_map(|&it| protocols.of(collective).map(move |by| (it, by)));
        let time = |&(algorithm, protocol): &_| self.estimate_ns(call, algorithm, protocol);
        choices.min_by(|a, b| time(a).total_cmp(&time(b))).expect("there is a choice")
    }

    /// Returns how many channels a ring or a tree uses. Each must have enough work for its threads.
    pub fn channels(&self, bytes: Bytes, algorithm: Algorithm, protocol: Protocol) -> u8 {
        let least_share = match (protocol, algorithm) {
            (Protocol::Ll, Algorithm::Ring) => 512 * 8 * self.ranks as u64,
            (Protocol::Ll, _) => 512 * 8,
            (Protocol::Ll128, _) => 640 * 8,
            (Protocol::Simple, _) => 512 * 64,
        };
        (bytes.0 / least_share).clamp(1, self.rings.channels.into()) as u8
    }

    /// Returns the largest message of a tree, before flags are added, if one `slot` of the buffer holds
    /// so much. Under LL128, a small share is cut finer so that all levels of the tree work at once.
    pub fn tree_chunk(&self, share: Bytes, slot: Bytes, protocol: Protocol) -> Bytes {
        let mut chunk = slot.0;
        if protocol == Protocol::Ll128 {
            let per_server = self.ranks as f64 / self.servers as f64;
            let depth = f64::from(1 + self.servers.ilog2()) + 0.1 * per_server;
            for (chunks_per_level, smallest) in [(64.0, 128 << 10), (16.0, 32 << 10)] {
                let wanted = depth * chunks_per_level / per_server;
                while ((share.0 / chunk) as f64) < wanted && chunk > smallest {
                    chunk /= 2;
                }
            }
        }
        Bytes(chunk)
    }

    /// Returns the latencies that are simulated: the scenario's where it gives any, and otherwise NCCL's.
    pub fn latencies(&self, algorithm: Algorithm, protocol: Protocol) -> Latencies {
        let (settings, own) = (self.settings, self.own_latencies(algorithm, protocol));
        Latencies {
            start: settings.start_latency_of(protocol).unwrap_or(own.start),
            scale_up_step: settings.scale_up_step_latency.unwrap_or(own.scale_up_step),
            network_step: settings.network_step_latency_of(protocol).unwrap_or(own.network_step),
        }
    }

    /// Returns the latencies that NCCL assumes of every rack.
    fn own_latencies(&self, algorithm: Algorithm, protocol: Protocol) -> Latencies {
        let pick = |nanos: [u64; 3]| Duration::from_nanos(nanos[protocol as usize]);
        let is_tree = algorithm == Algorithm::Tree;
        let start = pick([if is_tree { 6_800 } else { 6_600 }, 14_000, 8_400]);
        let scale_up_step = match (is_tree, self.servers) {
            (true, _) => pick([600, 1_250, 4_000]),
            (false, 1) => pick([600, 1_900, 3_400]),
            // No step is quicker than the proxy thread can post to the network.
            (false, _) => pick([1_000, 1_900, 3_400]),
        };
        // With one GPU in each server, no step on NVLink hides a part of the network's latency.
        let network_step = match is_tree || self.servers == self.ranks {
            true => pick([5_000, 8_500, 14_000]),
            false => pick(RING_NETWORK_STEP_NS),
        };
        Latencies { start, scale_up_step, network_step }
    }

    fn estimate_ns(&self, call: &Call, algorithm: Algorithm, protocol: Protocol) -> f64 {
        let Latencies { start, scale_up_step, network_step } = match self.settings.tuner_rules {
            TunerRules::Nccl => self.own_latencies(algorithm, protocol),
            TunerRules::Simplified => self.latencies(algorithm, protocol),
        };
        let (ranks, servers) = (self.ranks as u64, self.servers as u64);
        let phases = u64::from(call.operation.phases());
        let bus_bandwidth = self.bus_bandwidth(algorithm, protocol);
        let (steps, bandwidth) = if algorithm == Algorithm::Tree {
            let size_class = (call.bytes.0 >> 6).max(1).ilog2() as usize;
            let tenths = TREE_EFFICIENCY[protocol as usize].get(size_class).unwrap_or(&10);
            let down =
                scale_up_step * (ranks / servers - 1) + network_step * servers.ilog2().into();
            (down * 2, bus_bandwidth / 2.0 * f64::from(*tenths) / 10.0)
        } else if call.operation.has_root() {
            let steps = match self.settings.tuner_rules {
                _ if servers == 1 => scale_up_step,
                TunerRules::Simplified => network_step,
                TunerRules::Nccl => {
                    let count = if self.has_one_order { 1 } else { ranks };
                    Duration::from_nanos(RING_NETWORK_STEP_NS[protocol as usize]) * count
                }
            };
            (steps, bus_bandwidth)
        } else {
            let phase = scale_up_step * (ranks - servers) + network_step * (servers - 1);
            (phase * phases, bus_bandwidth / call.operation.bus_factor(self.ranks))
        };
        let is_on_plateau = (algorithm, protocol, phases) == (Algorithm::Ring, Protocol::Simple, 2)
            && servers > 1
            && call.bytes.0 / (u64::from(self.rings.channels) * ranks) >= 64;
        let latency_ns = (start + steps).as_nanos() as f64 * if is_on_plateau { 1.4 } else { 1.0 };
        latency_ns + call.bytes.as_f64() / bandwidth
    }

    /// Returns the bus bandwidth in GB/s that the tuner expects for a large buffer.
    fn bus_bandwidth(&self, algorithm: Algorithm, protocol: Protocol) -> f64 {
        let by_servers = |limits: [f64; 3]| limits[self.servers.min(3) - 1];
        let channels = f64::from(self.rings.for_limits);
        let limits = Limits::of(self.architecture);
        let ll_limit = by_servers([limits.ll, 39.0, 20.4]);
        let ring = self.rings.bandwidth;
        if algorithm != Algorithm::Tree {
            return match protocol {
                Protocol::Ll => (ring * 0.5).min(ll_limit),
                Protocol::Ll128 => (ring * 0.92).min(channels * limits.ring_ll128),
                Protocol::Simple => ring,
            };
        }
        let follows_nccl = self.settings.tuner_rules == TunerRules::Nccl;
        // Between two servers a tree sends the buffer once each way, where inner servers send it twice.
        // NCCL therefore expects the chains inside the servers to be the limit, but only before Blackwell.
        let is_limited_by_chains =
            follows_nccl && self.servers == 2 && self.architecture != GpuArchitecture::Blackwell;
        let links = if is_limited_by_chains { self.rings.chain_bandwidth } else { ring };
        let simple = (links * 0.92).min(channels * by_servers(limits.tree));
        let tree = match protocol {
            Protocol::Ll => (simple / 3.8).min(ll_limit),
            Protocol::Ll128 => {
                let share = by_servers([7.0 / 9.0, 120.0 / 128.0, 120.0 / 128.0]);
                (simple * share).min(channels * by_servers(limits.tree_ll128))
            }
            Protocol::Simple => simple,
        };
        if follows_nccl && self.servers == self.ranks { tree * LONE_GPU_EFFICIENCY } else { tree }
    }
}
