//! The bound on pauses that the lossless watchdog can always keep under a given load.
//!
//! Every paused port must send a frame within each bound, and those frames must drain somewhere. If
//! more ports wait for one link or receiver than it can serve in that time, buffers fill, and after
//! that no watchdog can release them all without dropping.
//!
//! Whether that happens depends on the congestion control, on how long the load lasts and on how
//! much the buffers absorb, and only a simulation can tell. So a tighter bound is not refused
//! beforehand. The run is refused at the first pause that exceeds it, and names the bound from here.

use std::collections::BTreeMap;
use std::fmt;

use crate::experiment::Experiment;
use crate::fabric::Fabric;
use crate::fault::FaultKind;
use crate::ids::{NodeId, Priority};
use crate::settings::{QpCount, WatchdogSettings};
use crate::topology::NodeName;
use crate::units::{Duration, Rate, Time};
use crate::workload::{Algorithm, LoadKind, Plan};

/// The last frame that is sent on a link credit may exceed it, so a link credit for one frame can
/// let two through.
const FRAMES_PER_RELEASE: u64 = 2;

/// A bound that the lossless watchdog keeps whatever the congestion control does, and why it cannot
/// promise a tighter one.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct SafeBound {
    /// The bound, rounded up to two significant digits.
    pub bound: Duration,
    /// The constraint that determines the bound.
    pub limit: Limit,
}

/// What keeps a [`SafeBound`] from being tighter.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Limit {
    /// A pause takes this long to take effect on the slowest link.
    RoundTrip(Duration),
    /// Many ports can wait for one link or receiver.
    FanIn {
        /// The number of ports that can wait, counting each priority of a port separately.
        ports: u64,
        /// The rate at which the link or receiver drains their frames.
        rate: Rate,
        /// The host, if the bottleneck is a slow receiver and not a link.
        slow_receiver: Option<NodeName>,
        /// Whether it is the link's credits under CBFC that hold it to that rate.
        is_by_credits: bool,
        /// For how long repeated short freezes and pause storms can stop a node without the
        /// watchdog cutting it off.
        stalled: Duration,
    },
}

impl SafeBound {
    /// Computes the bound for an experiment's fabric, traffic and faults.
    pub fn of(experiment: &Experiment) -> Self {
        Self::for_senders(&experiment.fabric, senders_by_receiver(experiment))
    }

    /// Computes the bound for a fabric in which every host may send to every other at every
    /// priority, as the clients of a live fabric may. Without the lossless watchdog there is none.
    pub fn for_any_traffic(fabric: &Fabric) -> Option<Self> {
        let other_hosts = (fabric.topology.hosts().count() as u64).saturating_sub(1);
        let lossless = fabric.settings.priorities.lossless;
        let senders = (fabric.topology.hosts())
            .flat_map(|host| lossless.iter().map(move |priority| ((host, priority), other_hosts)));
        fabric.has_escape_class().then(|| Self::for_senders(fabric, senders.collect()))
    }

    fn for_senders(fabric: &Fabric, senders: SenderCounts) -> Self {
        let slowest = fabric.longest_round_trip_of_watchdog();
        let mut safe = Self {
            bound: WatchdogSettings::shortest_bound(slowest),
            limit: Limit::RoundTrip(rounded_up(slowest)),
        };

        let stalled = rounded_up(recurring_stalls(fabric));
        let mut is_receiver_named = false;
        for bottleneck in bottlenecks(fabric, senders) {
            let Bottleneck { ports, rate, efficiency, slow_receiver, is_by_credits } = bottleneck;
            let frame =
                fabric.settings.packet.time_on_link(fabric.largest_frame(), rate.byte_time());
            let round = frame.scaled((ports * FRAMES_PER_RELEASE) as f64 / efficiency);
            let bound = (round + stalled).scaled(1.0 / WatchdogSettings::RELEASE_SHARE);
            // The count of ports for a link is only an upper limit, so a slow receiver that needs more
            // than the requested bound is the likelier reason, even if it needs less than a link.
            if bound > safe.bound && (slow_receiver.is_some() || !is_receiver_named) {
                let name = slow_receiver.map(|host| fabric.topology.name(host));
                safe.limit =
                    Limit::FanIn { ports, rate, slow_receiver: name, is_by_credits, stalled };
                is_receiver_named = slow_receiver.is_some() && bound > fabric.promised_bound;
            }
            safe.bound = safe.bound.max(bound);
        }
        Self { bound: rounded_up(safe.bound), ..safe }
    }

    /// Returns the safe bound only if the experiment asks the lossless watchdog for a tighter one.
    pub fn if_above_requested(experiment: &Experiment) -> Option<Self> {
        let fabric = &experiment.fabric;
        let is_watched = fabric.has_escape_class();
        is_watched.then(|| Self::of(experiment)).filter(|safe| safe.bound > fabric.promised_bound)
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::RoundTrip(time) => write!(f, "a pause takes {time} to act on the slowest link"),
            Self::FanIn { ports, rate, slow_receiver, is_by_credits, stalled } => {
                let plural = if ports == 1 { "" } else { "s" };
                write!(
                    f,
                    "the watchdog releases a paused port after 0.7 of the bound, so up to {ports} \
                     port{plural} can each send a frame that often"
                )?;
                match slow_receiver {
                    Some(host) => write!(f, ", and {host} takes frames in at only {rate}")?,
                    None if is_by_credits => write!(
                        f,
                        ", and may all wait for one link whose `cbfc.credits` are sure to carry only {rate}"
                    )?,
                    None => write!(f, ", and may all wait for one link of {rate}")?,
                }
                if stalled > Duration::ZERO {
                    write!(f, ", while recurring freezes or storms can stop a node for {stalled}")?;
                }
                Ok(())
            }
        }
    }
}

/// How many hosts send to each receiver at each lossless priority.
type SenderCounts = BTreeMap<(NodeId, Priority), u64>;

/// A link or a receiver for which paused ports may wait.
struct Bottleneck {
    ports: u64,
    rate: Rate,
    /// The fraction of `rate` that can be used by traffic that is sent on link credits.
    efficiency: f64,
    slow_receiver: Option<NodeId>,
    is_by_credits: bool,
}

impl Bottleneck {
    fn new(ports: u64, rate: Rate) -> Self {
        Self { ports, rate, efficiency: 1.0, slow_receiver: None, is_by_credits: false }
    }
}

/// The slow receivers, and then the links.
fn bottlenecks(fabric: &Fabric, senders: SenderCounts) -> Vec<Bottleneck> {
    let topology = &fabric.topology;
    let ports_of = |node| topology.ports(node).iter().map(move |port| (node, port));
    let links = || topology.nodes().flat_map(ports_of).filter(|&(node, _)| !topology.is_host(node));
    let switch_links = links().filter(|(_, port)| !topology.is_host(port.peer)).count() as u64 / 2;
    let max_host_links = topology.hosts().map(|host| topology.ports(host).len()).max();
    let max_host_links = max_host_links.unwrap_or(1) as u64;

    // The ports that wait are those of the hosts, or once the hosts have sent everything, those of
    // the switches on their paths.
    let are_paths_fixed = fabric.settings.has_one_path_per_qp() && fabric.faults.is_empty();
    let paths_per_sender = match fabric.settings.nic.qps {
        QpCount::PerPair(count) if are_paths_fixed => count.into(),
        _ => u64::MAX,
    };
    let waiting = |hosts: u64, paths_each: u64| {
        (hosts * max_host_links).max(switch_links.min(hosts.saturating_mul(paths_each)))
    };

    let mut bottlenecks = Vec::new();
    let mut slow_ports = BTreeMap::<NodeId, u64>::new();
    let mut hosts_by_priority = BTreeMap::<Priority, u64>::new();
    let all_hosts = topology.hosts().count() as u64;
    for (&(receiver, priority), &hosts) in &senders {
        if fabric.least_receive_rate(receiver).is_some() {
            *slow_ports.entry(receiver).or_default() += waiting(hosts, paths_per_sender);
        }
        // The receiver is counted too, as it sends ACKs.
        let total = hosts_by_priority.entry(priority).or_default();
        *total = (*total + hosts + 1).min(all_hosts);
    }
    for (host, ports) in slow_ports {
        let rate = fabric.least_receive_rate(host).expect("it is a slow receiver");
        bottlenecks.push(Bottleneck { slow_receiver: Some(host), ..Bottleneck::new(ports, rate) });
    }

    // Any port may come to wait for any link, since a paused link holds up all that shares it.
    let ports = hosts_by_priority.values().map(|&hosts| waiting(hosts, u64::MAX)).sum();
    for link in fabric.slowest_links().filter(|link| !link.incoming.to_host) {
        // Only one link credit at a time is in flight between switches, so their link is idle for
        // half of the time.
        let efficiency = if link.incoming.from_host { 1.0 } else { 0.5 };
        bottlenecks.push(Bottleneck { efficiency, ..Bottleneck::new(ports, link.outgoing_rate()) });
    }
    // A node that keeps nothing pauses nobody, so the watchdog cannot make up for its lack of credits.
    for (_, rate) in fabric.least_rates_by_credits().filter(|(it, _)| !it.incoming.from_host) {
        let rate = rounded_down(rate);
        bottlenecks.push(Bottleneck { is_by_credits: true, ..Bottleneck::new(ports, rate) });
    }
    bottlenecks
}

/// Returns an upper bound on how many hosts send data or ACKs to each receiver, for each lossless
/// priority.
fn senders_by_receiver(experiment: &Experiment) -> SenderCounts {
    let fabric = &experiment.fabric;
    let other_hosts = (fabric.topology.hosts().count() as u64).saturating_sub(1);
    let mut senders = BTreeMap::new();
    let mut add = |receiver, priority, hosts: u64| {
        for priority in
            [Some(priority), fabric.settings.nic.ack_priority.filter(|&it| it != priority)]
                .into_iter()
                .flatten()
        {
            if fabric.settings.priorities.lossless.contains(priority) {
                let total: &mut u64 = senders.entry((receiver, priority)).or_default();
                *total = (*total + hosts).min(other_hosts);
            }
        }
    };
    for load in &fabric.loads {
        let hosts = load.hosts.len() as u64;
        let peers = match &load.kind {
            LoadKind::Reads(plan) => {
                let mut answers = BTreeMap::<NodeId, u64>::new();
                for read in &plan.reads {
                    *answers.entry(read.client).or_default() += u64::from(plan.fan_in);
                }
                for (client, answers) in answers {
                    add(client, load.priority, answers.min(hosts));
                }
                continue;
            }
            LoadKind::Job(job) => {
                for (host, priority, senders) in job.senders(load) {
                    add(host, priority, senders);
                }
                continue;
            }
            LoadKind::Writes(plan) => {
                let (count, writers) = plan.count_and_writers(load.hosts.len());
                for &server in &plan.storage.hosts {
                    add(server, load.priority, hosts.min(count.saturating_mul(writers)));
                }
                // A writer receives only the ACKs of its servers.
                count
                    .saturating_mul(plan.storage.hosts_per_write())
                    .min(plan.storage.hosts.len() as u64)
            }
            LoadKind::Background(plan) if plan.in_pairs => 1,
            LoadKind::Collective(job) => {
                let peers = |plan: &Plan| match plan.algorithm() {
                    Algorithm::Ring => plan.channels().into(),
                    _ => hosts - 1,
                };
                job.plans().iter().map(peers).max().unwrap_or_default()
            }
            LoadKind::Background(_) => hosts - 1,
        };
        for &host in &load.hosts {
            add(host, load.priority, peers);
        }
    }
    let mut pairs: Vec<_> = (experiment.flows.iter())
        .filter(|it| !fabric.topology.share_domain(it.src, it.message.dst))
        .map(|it| (it.message.dst, it.message.priority, it.src))
        .collect();
    pairs.sort_unstable();
    pairs.dedup();
    for (receiver, priority, _) in pairs {
        add(receiver, priority, 1);
    }
    senders
}

/// Returns the most time that any one node spends in freezes and pause storms, not counting its
/// longest.
///
/// A single stall ends, or the node is cut off, within half the bound, and the watchdog's memory
/// covers that. But a node that recovers for a moment between many stalls is never cut off, and
/// drains almost nothing.
fn recurring_stalls(fabric: &Fabric) -> Duration {
    let mut by_node = BTreeMap::<NodeId, Vec<Duration>>::new();
    for fault in &fabric.faults {
        let is_stall = matches!(fault.kind, FaultKind::Freeze | FaultKind::PauseStorm { .. });
        if is_stall && fault.until != Time::NEVER {
            by_node.entry(fault.node).or_default().push(fault.until - fault.from);
        }
    }
    let all_but_longest = |lengths: &Vec<Duration>| {
        lengths.iter().copied().sum::<Duration>()
            - lengths.iter().copied().max().unwrap_or_default()
    };
    by_node.values().map(all_but_longest).max().unwrap_or_default()
}

/// Rounds up to two significant digits, so that the bound is easy to type.
fn rounded_up(time: Duration) -> Duration {
    let picos = time.as_picos();
    let step = 10u64.pow(picos.checked_ilog10().unwrap_or(0).saturating_sub(1));
    Duration::from_picos(picos.div_ceil(step).saturating_mul(step))
}

/// Rounds down to two significant digits, so that the rate is easy to read.
fn rounded_down(rate: Rate) -> Rate {
    let bps = (rate.as_bps() as u64).max(1);
    let step = 10u64.pow(bps.ilog10().saturating_sub(1));
    Rate::from_bps((bps / step * step) as f64)
}
