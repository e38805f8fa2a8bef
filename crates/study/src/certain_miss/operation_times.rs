//! How long the reads, writes and iterations of a run will take, judged while it is under way.

use std::collections::{BTreeMap, BTreeSet};

use fabric_measure::{Metric, MetricKey, Samples};
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_model::settings::{CollectiveSchedule, QpCount, Recovery};
use fabric_records::{Load, LoadKind, Summary};
use serde::{Deserialize, Serialize};

/// A NIC may hold what has arrived in this long, before it delivers it.
const MAX_BACKLOG_NS: f64 = 100_000.0;

/// NCCL has at most this many slices under way on a connection.
const NCCL_STEPS: f64 = 8.0;

/// What is assumed of the rest of a run.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Outlook {
    /// Every host receives at line rate from now on.
    BestCase,
    /// The host that is furthest behind goes on at its pace so far.
    SamePace,
}

/// The progress of every read, write and iteration of `[[training]]`.
#[derive(Clone)]
pub(super) struct OperationTimes {
    /// In order of their first ids.
    loads: Vec<LoadProgress>,
}

#[derive(Clone)]
struct LoadProgress {
    load: Load,
    /// For a collective, the hosts that receive from the network, in order of id.
    receivers: Vec<Receiver>,
    operations: Operations,
}

/// The operations of one load, up to the last that has begun.
pub(super) type Operations = Vec<Operation>;

/// What one host must receive in each iteration of a collective. Its sender's progress would bound nothing,
/// because any amount of what was sent may be queued on the way, or lack its ACK.
#[derive(Clone)]
struct Receiver {
    host: u32,
    bytes: f64,
    /// The size of its largest message.
    largest_bytes: f64,
    /// The most that it can have received of messages that are not delivered.
    partial_bytes: f64,
    bytes_per_ns: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Operation {
    start_ns: Option<u64>,
    last_delivery_ns: u64,
    /// What each receiver has been handed.
    received: Vec<Received>,
}

/// The record of a delivery has no size, so a message's bytes are known only once it is acknowledged.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Received {
    messages: u64,
    messages_of_known_size: u64,
    known_bytes: u64,
}

impl OperationTimes {
    /// The state before a run whose `summary` lists its loads. Without its `fabric`, what the ranks of a
    /// collective have yet to receive is taken to need no time.
    pub fn new(summary: &Summary, fabric: Option<&Fabric>) -> Self {
        let progress = |load: &Load| {
            let receivers = match load.kind {
                LoadKind::Reads | LoadKind::Writes => Vec::new(),
                // A job's metrics are taken at only one of its sizes.
                LoadKind::Collective { .. }
                    if summary.loads.iter().filter(|it| it.job == load.job).count() == 1 =>
                {
                    fabric.map_or(Some(Vec::new()), |it| receivers(it, load.job?))?
                }
                _ => return None,
            };
            Some(LoadProgress { load: load.clone(), receivers, operations: Vec::new() })
        };
        let mut loads = Vec::from_iter(
            summary.loads.iter().filter(|it| it.operations > 0).filter_map(progress),
        );
        loads.sort_by_key(|it| it.load.first_id);
        Self { loads }
    }

    /// Whether [`Self::figure`] knows this `metric`.
    pub fn can_bound(metric: Metric) -> bool {
        use Metric::*;
        matches!(metric, ReadP50 | ReadP99 | ReadMax | WriteP50 | WriteP99 | WriteMax)
            || matches!(metric, CollectiveTime | BusBandwidth | BusBandwidthMin)
    }

    pub fn save(&self) -> Vec<Operations> {
        self.loads.iter().map(|it| it.operations.clone()).collect()
    }

    /// Returns it with the operations that it has `saved`, unless those are not of these loads.
    pub fn restored(mut self, saved: Vec<Operations>) -> Option<Self> {
        let mut fits = saved.len() == self.loads.len();
        for (own, operations) in self.loads.iter_mut().zip(saved) {
            fits &= operations.len() as u64 <= own.load.operations;
            own.operations = operations;
        }
        fits.then_some(self)
    }

    /// Notes that the message with this `id` was posted at a time.
    pub fn add_start(&mut self, id: u64, at_ns: u64) {
        if let Some((operation, _)) = self.operation_of(id) {
            operation.start_ns = Some(operation.start_ns.map_or(at_ns, |it| it.min(at_ns)));
        }
    }

    /// Notes that it was delivered at a time, or later.
    pub fn add_delivery(&mut self, id: u64, at_ns: u64) {
        if let Some((operation, _)) = self.operation_of(id) {
            operation.last_delivery_ns = operation.last_delivery_ns.max(at_ns);
        }
    }

    /// Notes that it was delivered to this `host`.
    pub fn add_receipt(&mut self, id: u64, host: u32) {
        if let Some(received) = self.received_by(id, host) {
            received.messages = received.messages.saturating_add(1);
        }
    }

    /// Notes how many `bytes` it had, once it has been delivered to this `host`.
    pub fn add_bytes(&mut self, id: u64, host: u32, bytes: u64) {
        if let Some(received) = self.received_by(id, host) {
            received.messages_of_known_size = received.messages_of_known_size.saturating_add(1);
            received.known_bytes = received.known_bytes.saturating_add(bytes);
        }
    }

    fn received_by(&mut self, id: u64, host: u32) -> Option<&mut Received> {
        let (operation, receivers) = self.operation_of(id)?;
        let position = receivers.binary_search_by_key(&host, |it| it.host).ok()?;
        operation.received.resize(receivers.len(), Received::default());
        Some(&mut operation.received[position])
    }

    fn operation_of(&mut self, id: u64) -> Option<(&mut Operation, &[Receiver])> {
        let position = self.loads.partition_point(|it| it.load.first_id <= id).checked_sub(1)?;
        let LoadProgress { load, receivers, operations } = &mut self.loads[position];
        let number = load.operation_of(id)? as usize;
        if number >= operations.len() {
            operations.resize(number + 1, Operation::default());
        }
        Some((&mut operations[number], receivers))
    }

    /// The figure that the run will have, seen at `now_ns`. It is `None` if no operation has this metric.
    pub fn figure(&self, key: &MetricKey, now_ns: u64, outlook: Outlook) -> Option<f64> {
        let covered =
            self.loads.iter().filter(|it| key.load.as_ref().is_none_or(|tag| *tag == it.load.tag));
        let figures = covered.filter_map(|it| it.figure(key.metric, now_ns, outlook));
        figures.min_by(|&a, &b| key.metric.better().lead(a, b).total_cmp(&0.0))
    }
}

impl LoadProgress {
    fn figure(&self, metric: Metric, now_ns: u64, outlook: Outlook) -> Option<f64> {
        use Metric::*;
        if !OperationTimes::can_bound(metric) {
            return None;
        }
        let begun = self.operations.iter().filter(|it| it.start_ns.is_some());
        // Operations that have not begun are taken to be ideal, or else to be like the others.
        let others = match outlook {
            Outlook::BestCase => self.load.operations as usize - begun.clone().count(),
            Outlook::SamePace => 0,
        };
        let ideal_ns = self.time_ns(&Operation::default(), now_ns, Outlook::BestCase);
        let times = begun.map(|it| self.time_ns(it, now_ns, outlook));
        let times = times
            .chain(std::iter::repeat_n(ideal_ns, others.max(self.operations.is_empty().into())));
        match (metric, &self.load.kind) {
            (ReadP50, LoadKind::Reads) | (WriteP50, LoadKind::Writes) => {
                Samples::from_iter(times).percentile(50.0)
            }
            (ReadP99, LoadKind::Reads) | (WriteP99, LoadKind::Writes) => {
                Samples::from_iter(times).percentile(99.0)
            }
            (ReadMax, LoadKind::Reads) | (WriteMax, LoadKind::Writes) => times.reduce(f64::max),
            (CollectiveTime, LoadKind::Collective { .. }) => Samples::from_iter(times).mean(),
            (BusBandwidth | BusBandwidthMin, &LoadKind::Collective { bytes, bus_factor, .. }) => {
                let times = Samples::from_iter(times);
                let time_ns = if metric == BusBandwidth { times.mean() } else { times.max() };
                Some(fabric_measure::bus_bandwidth(bytes, bus_factor, time_ns?.into()).0)
            }
            _ => None,
        }
    }

    fn time_ns(&self, operation: &Operation, now_ns: u64, outlook: Outlook) -> f64 {
        let start_ns = operation.start_ns.unwrap_or(now_ns);
        let elapsed_ns = now_ns.saturating_sub(start_ns) as f64;
        let of_receiver = |(position, receiver): (usize, &Receiver)| {
            let received = operation.received.get(position).copied().unwrap_or_default();
            let of_unknown_size = received.messages.saturating_sub(received.messages_of_known_size);
            let done =
                received.known_bytes as f64 + of_unknown_size as f64 * receiver.largest_bytes;
            let left_ns = (receiver.bytes - done - receiver.partial_bytes) / receiver.bytes_per_ns
                - MAX_BACKLOG_NS;
            match outlook {
                _ if left_ns <= 0.0 => 0.0,
                Outlook::SamePace if done > receiver.partial_bytes => {
                    elapsed_ns * receiver.bytes / done
                }
                _ => elapsed_ns + left_ns,
            }
        };
        let so_far_ns = operation.last_delivery_ns.saturating_sub(start_ns) as f64;
        self.receivers.iter().enumerate().map(of_receiver).fold(so_far_ns, f64::max)
    }
}

/// The hosts that receive from the network in an iteration of the `job` at this position among the loads.
fn receivers(fabric: &Fabric, job: u32) -> Option<Vec<Receiver>> {
    #[derive(Default)]
    struct Planned {
        bytes: u64,
        largest: u64,
        peers: BTreeSet<NodeId>,
    }
    let (topology, settings) = (&fabric.topology, &fabric.settings);
    let (mut by_host, mut channels) = (BTreeMap::<NodeId, Planned>::new(), 1);
    for launch in fabric.loads.get(job as usize)?.launches(0) {
        channels = launch.plan.channels().max(channels);
        launch.for_each_message(|src, message| {
            if !topology.share_domain(src, message.dst) {
                let planned = by_host.entry(message.dst).or_default();
                planned.bytes += message.bytes.0;
                planned.largest = planned.largest.max(message.bytes.0);
                planned.peers.insert(src);
            }
        });
    }
    // Under go-back-N a QP takes its messages in order, so only one of them is incomplete at a time.
    let incomplete = match (settings.nic.recovery, settings.nccl.schedule) {
        (Recovery::GoBackN, _) => 1.0,
        (_, CollectiveSchedule::Nccl) => NCCL_STEPS,
        _ => return Some(Vec::new()),
    };
    let QpCount::PerPair(qps) = settings.nic.qps else { return Some(Vec::new()) };
    let qps = f64::from(channels)
        * f64::from(settings.nccl.ib_qps_per_connection.map_or(qps, u16::from).max(qps));
    let receiver = |(host, Planned { bytes, largest, peers }): (NodeId, Planned)| Receiver {
        host: host.0,
        bytes: bytes as f64,
        largest_bytes: largest as f64,
        partial_bytes: peers.len() as f64 * qps * incomplete * largest as f64,
        bytes_per_ns: topology.capacity(host).as_bps() / 8e9,
    };
    Some(by_host.into_iter().map(receiver).collect())
}
