//! The places and times at which the failure of one link is likely to hurt a run most.
//!
//! A link that fails loses the packets that are on it or queued for it. A NAK soon repairs most
//! losses, but the last packet of a message has nothing behind it and waits for a whole timeout.
//! That costs most at the end of the operation that decides a requirement.

mod sole_links;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fabric_measure::{Loads, Metric, Metrics, Requirement, Setup};
use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_records::{
    Engine, Error, LoadKind, MessageRow, PathRecords, PortRow, Records, Summary, Tier,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use sole_links::SoleLinks;

/// The most weak points of a run at which a link is cut. It has more only if more last packets matter.
pub(crate) const MAX_WEAK_POINTS: usize = 4;

/// The most of a fluid or sampled run. They are only guesses, and such a run is slow to repeat.
const MAX_ESTIMATED_POINTS: usize = 2;

/// A link between two switches, and a time at which its failure would lose packets that matter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WeakPoint {
    /// The switch that sends those packets.
    pub node: u32,
    /// The link's port on that switch, counted from 1.
    pub port: u16,
    /// The time.
    pub at_ns: u64,
    /// The time that the message which is aimed at takes on an empty fabric.
    #[serde(default)]
    pub ideal_ns: u64,
    /// Whether it is meant to hold up many operations, and not to take one last packet. A run has at most
    /// `MAX_WEAK_POINTS` of these, on top of its others.
    #[serde(default)]
    pub is_early: bool,
}

/// The operation of a load whose delay harms a metric most.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Target {
    Longest,
    Last,
    /// A failure during this one can hold up all the others.
    First,
    /// The one whose last message would take the least time alone.
    Smallest,
}

impl Target {
    /// Returns that of a `metric`, unless no late operation can move it.
    fn of(metric: Metric) -> Option<Self> {
        use Metric::*;
        match metric {
            ReadP50
            | ReadP99
            | ReadMax
            | WriteP50
            | WriteP99
            | WriteMax
            | CollectiveTime
            | BusBandwidth
            | BusBandwidthMin
            | IterationTime
            | IterationP99
            | ExposedCommunication
            | CriticalCollectiveTime
            | Throughput
            | VictimShare
            | Fairness
            | FairnessMin
            | Undelivered
            | Drops => Some(Self::Longest),
            LastDelivery => Some(Self::Last),
            SlowdownP50 | SlowdownP99 => Some(Self::Smallest),
            PausedShare | PausedShareMax | PauseFrames | LongestPause | PeakQueue | PeakBuffer
            | Overflow | TrimmedPackets | Deadlocks => None,
        }
    }

    /// Returns a further one for a `metric` that ignores one late operation in so many as `count`.
    fn of_percentile(metric: Metric, count: u64) -> Option<Self> {
        use Metric::*;
        let ignores_one = (count >= 2 && matches!(metric, ReadP50 | WriteP50 | SlowdownP50))
            || (count >= 100 && matches!(metric, ReadP99 | WriteP99 | SlowdownP99 | IterationP99));
        ignores_one.then_some(Self::First)
    }

    /// The operation with the greatest rank is the target.
    fn rank(self, Operation { start_ns, end_ns, last }: &Operation) -> (u64, u64) {
        let size = match self {
            Self::Longest => end_ns.saturating_sub(*start_ns),
            Self::Last => *end_ns,
            Self::First => u64::MAX - end_ns,
            Self::Smallest => u64::MAX - last.ideal_ns,
        };
        (size, last.id)
    }
}

/// A read, a write, an iteration or a single message, as far as it crosses links between switches.
#[derive(Clone)]
struct Operation {
    start_ns: u64,
    end_ns: u64,
    /// The message that was delivered last.
    last: MessageRow,
}

impl WeakPoint {
    /// Finds the weak points of every load that a requirement covers, with the last packets first. A packet
    /// run whose switches recorded no paths has none. Also returns the tags of the loads that no cut can touch.
    pub(crate) fn all(
        summary: &Summary,
        records: &Records,
        setup: &Setup,
        metrics: &Metrics,
    ) -> Result<(Vec<Self>, Vec<String>), Error> {
        if summary.path_records.is_none() && summary.basis() == Engine::Packet {
            return Ok(Default::default());
        }
        let targets = targets(summary, records, &setup.fabric)?;
        let tightest_first = |target_of: fn(Metric, u64) -> Option<Target>| {
            let covered =
                setup.requirements.iter().flat_map(|it| covered(it, metrics, &targets, target_of));
            let sorted = covered.sorted_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, it)| it);
            Vec::from_iter(sorted.unique_by(|it| it.last.id))
        };
        let mut operations = tightest_first(|metric, _| Target::of(metric));
        // A load without a limit must deliver everything.
        if operations.iter().all(|it| may_lose(setup, &it.last.tag, (1, 1))) {
            let vital = targets.iter().filter(|(tag, _)| !may_lose(setup, tag, (1, 1)));
            let longest = vital.map(|(_, it)| &it.operations[&Target::Longest]);
            operations.extend(longest.max_by_key(|it| Target::Longest.rank(it)));
        }
        let (fabric, fatal) = (&setup.fabric, fatal_link(records, setup)?);
        let mut points = Vec::from_iter(fatal);
        points.extend(Self::during(&operations, summary, records, fabric)?);
        for operation in tightest_first(Target::of_percentile)
            .into_iter()
            .take(MAX_WEAK_POINTS - fatal.iter().len())
        {
            let first = Self::during(&[operation], summary, records, fabric)?.into_iter().next();
            points.extend(first.map(|point| Self { is_early: true, ..point }));
        }
        Ok((points, local_loads(summary, fabric, metrics, &targets)))
    }

    fn during(
        operations: &[&Operation],
        summary: &Summary,
        records: &Records,
        fabric: &Fabric,
    ) -> Result<Vec<Self>, Error> {
        if summary.basis() != Engine::Packet {
            // A failure costs about the same time in any operation, so it hurts the shortest most.
            let shortest =
                operations.iter().sorted_by_key(|it| it.end_ns.saturating_sub(it.start_ns));
            let points = shortest.filter_map(|it| halfway(records, fabric, it));
            return Ok(points.take(MAX_ESTIMATED_POINTS).collect());
        }
        let (mut tails, mut queued) = (Vec::new(), Vec::new());
        // Beyond those that are cut, the smallest message stands for all, since a timeout harms it most.
        let (first, rest) = operations.split_at(operations.len().min(MAX_WEAK_POINTS));
        for operation in first.iter().chain(rest.iter().min_by_key(|it| it.last.ideal_ns)) {
            let inbound = inbound_ports(records, fabric, operation.last.dst);
            let recorded = match summary.path_records {
                Some(PathRecords::All) => recorded_last_packet(records, operation, &inbound)?,
                _ => None,
            };
            let likely = || likely_last_packet(summary, records, fabric, operation, &inbound);
            tails.extend(recorded.or_else(likely));
            queued.extend(last_queue(records, operation, &inbound)?);
        }
        queued.truncate(MAX_WEAK_POINTS.saturating_sub(tails.len()));
        Ok([tails, queued].concat())
    }
}

/// Returns the tags that have figures of their own, and whose messages all stay within a leaf.
///
/// That is known only if every message has a row, and if each host has one link, so that its leaf decides its paths.
/// All other loads must have figures of their own too, or a figure of the whole run could hide them.
fn local_loads(
    summary: &Summary,
    fabric: &Fabric,
    metrics: &Metrics,
    targets: &Targets,
) -> Vec<String> {
    let topology = &fabric.topology;
    let mut nodes = (0..topology.node_count() as u32).map(NodeId);
    let tags = BTreeSet::from_iter(metrics.iter().filter_map(|(key, _)| key.load.as_ref()));
    let is_known = summary.basis() == Engine::Packet
        && summary.condensed.is_none()
        && nodes.all(|node| !topology.is_host(node) || topology.ports(node).len() == 1)
        && targets.keys().all(|tag| tags.contains(tag));
    tags.into_iter().filter(|&tag| is_known && !targets.contains_key(tag)).cloned().collect()
}

/// Whether the requirements allow the load with this `tag` to lose so many messages of its `own`, of so many in `all`.
fn may_lose(setup: &Setup, tag: &str, (own, all): (u64, u64)) -> bool {
    let limits = setup.requirements.iter().filter(|it| it.metric == Metric::Undelivered);
    let mut limits =
        limits.filter(|it| it.load.as_deref().is_none_or(|load| load == tag)).peekable();
    limits.peek().is_some()
        && limits.all(|it| it.is_met_by(if it.load.is_some() { own } else { all } as f64))
}

/// Returns a link without which more messages have no path than may be lost, at the run's start.
fn fatal_link(records: &Records, setup: &Setup) -> Result<Option<WeakPoint>, Error> {
    let Some(sole_links) = SoleLinks::of(&setup.fabric) else { return Ok(None) };
    let topology = &setup.fabric.topology;
    let is_host = |node: NodeId| node.index() < topology.node_count() && topology.is_host(node);
    let mut by_pair = HashMap::<_, u64>::new();
    let mut add = |message: &MessageRow| {
        let (src, dst) = (NodeId(message.src), NodeId(message.dst));
        if message.uses_network() && is_host(src) && is_host(dst) {
            *by_pair.entry((src, dst, message.tag.clone())).or_default() += 1;
        }
    };
    records.messages.for_each(&mut add)?;
    records.transfers.for_each(|transfer| add(&transfer.as_message()))?;
    let mut by_link = BTreeMap::<_, HashMap<_, u64>>::new();
    for ((src, dst, tag), count) in by_pair {
        for link in sole_links.between(src, dst).unwrap_or_default() {
            *by_link.entry(link).or_default().entry(tag.clone()).or_default() += count;
        }
    }
    let fatal = by_link.into_iter().find(|(_, by_tag)| {
        let all = by_tag.values().sum();
        by_tag.iter().any(|(tag, &own)| !may_lose(setup, tag, (own, all)))
    });
    Ok(fatal.map(|((node, port), _)| WeakPoint {
        node: node.0,
        port: port.number(),
        at_ns: 0,
        ideal_ns: 0,
        is_early: true,
    }))
}

/// Those of each tag whose traffic crosses a link between switches.
type Targets = BTreeMap<String, TargetsOfTag>;

#[derive(Default)]
struct TargetsOfTag {
    operations: HashMap<Target, Operation>,
    /// How many operations they were chosen from.
    count: u64,
    /// The longest operation of each job that has the tag, by the job's kind and number.
    longest_of_jobs: BTreeMap<(bool, u32), Operation>,
}

/// Returns the target of each load that a `requirement` covers, after the room that the load leaves under it.
fn covered<'a>(
    requirement: &Requirement,
    metrics: &Metrics,
    targets: &'a Targets,
    target_of: fn(Metric, u64) -> Option<Target>,
) -> Vec<(f64, &'a Operation)> {
    let Requirement { metric, load, .. } = requirement;
    let by_tag = metrics.iter().filter(|(key, _)| key.metric == *metric);
    let by_tag = BTreeMap::from_iter(by_tag.filter_map(|(key, it)| Some((key.load.as_ref()?, it))));
    let named = targets.iter().filter(|(tag, _)| load.as_ref().is_none_or(|load| load == *tag));
    // A job's figure is a mean over its own iterations, so a cut in another job says nothing of it. Each
    // tag has its turn before those of its further jobs.
    let of_jobs = named.clone().filter(|_| is_taken_for_each_job(*metric));
    let of_jobs =
        of_jobs.flat_map(|(tag, it)| it.longest_of_jobs.values().map(move |it| (tag, it)));
    let named =
        named.filter_map(|(tag, it)| Some((tag, &it.operations[&target_of(*metric, it.count)?])));
    // Any cut loses packets, so one is enough for a count of losses.
    if matches!(metric, Metric::Undelivered | Metric::Drops) {
        let longest = named.map(|(_, it)| it).max_by_key(|it| Target::Longest.rank(it));
        return Vec::from_iter(longest.map(|operation| (f64::INFINITY, operation)));
    }
    // If a run has many tags, its loads have no figures of their own.
    let figure =
        |tag| if by_tag.is_empty() { metrics.get(*metric) } else { by_tag.get(tag).copied() };
    let of_tags = named.filter_map(|(tag, it)| Some((requirement.margin(figure(tag)?), it)));
    of_tags.chain(of_jobs.filter_map(|(tag, it)| figure(tag).map(|_| (f64::MAX, it)))).collect()
}

/// Whether a `metric` is that of the worst job.
fn is_taken_for_each_job(metric: Metric) -> bool {
    use Metric::*;
    matches!(
        metric,
        CollectiveTime
            | BusBandwidth
            | BusBandwidthMin
            | IterationTime
            | IterationP99
            | ExposedCommunication
            | CriticalCollectiveTime
    )
}

fn targets(summary: &Summary, records: &Records, fabric: &Fabric) -> Result<Targets, Error> {
    let loads = Loads::of(summary);
    let leaf = |host: u32| fabric.topology.ports(NodeId(host)).first().map(|it| it.peer);
    let mut targets = Targets::new();
    let mut offer = |tag: &str, job: Option<(bool, u32)>, new: Operation| {
        let TargetsOfTag { operations: of_tag, count, longest_of_jobs } =
            targets.entry(tag.to_owned()).or_default();
        *count += 1;
        let is_shorter = |kept| Target::Longest.rank(kept) < Target::Longest.rank(&new);
        if let Some(job) = job.filter(|job| longest_of_jobs.get(job).is_none_or(is_shorter)) {
            longest_of_jobs.insert(job, new.clone());
        }
        for target in [Target::Longest, Target::Last, Target::First, Target::Smallest] {
            if of_tag.get(&target).is_none_or(|kept| target.rank(kept) < target.rank(&new)) {
                of_tag.insert(target, new.clone());
            }
        }
    };
    let mut operations = HashMap::<_, Operation>::new();
    let mut add = |message: &MessageRow| {
        let Some((start_ns, end_ns)) = message.start_ns.zip(message.delivered_ns) else { return };
        let is_known = message.src.max(message.dst) < fabric.topology.node_count() as u32;
        if !is_known || !message.uses_network() || leaf(message.src) == leaf(message.dst) {
            return;
        }
        let alone = || Operation { start_ns, end_ns, last: message.clone() };
        let Some((load, number)) = loads.owner(message.id) else {
            return offer(&message.tag, None, alone());
        };
        // Each kind of a job's traffic has a tag of its own.
        let of_kind = (*message.tag != *load.tag).then(|| Some(message.tag.clone()));
        let job = load.job.map(|it| (matches!(load.kind, LoadKind::Job { .. }), it));
        for kind in [None].into_iter().chain(of_kind) {
            let all = operations
                .entry((&load.tag, kind, job, load.first_id, number))
                .or_insert_with(alone);
            all.start_ns = all.start_ns.min(start_ns);
            if end_ns > all.end_ns {
                *all = Operation { start_ns: all.start_ns, ..alone() };
            }
        }
    };
    records.messages.for_each(&mut add)?;
    records.transfers.for_each(|transfer| add(&transfer.as_message()))?;
    for ((tag, kind, job, ..), operation) in operations {
        offer(kind.as_deref().unwrap_or(tag), job, operation);
    }
    Ok(targets)
}

/// The ports by which other switches send to the switches of this `host`.
fn inbound_ports<'a>(records: &'a Records, fabric: &Fabric, host: u32) -> Vec<&'a PortRow> {
    let topology = &fabric.topology;
    let leaves = topology.ports(NodeId(host)).iter().map(|it| it.peer);
    let links = leaves.flat_map(|leaf| topology.ports(leaf).iter().map(move |it| (it.peer, leaf)));
    let links =
        BTreeSet::from_iter(links.filter(|&(a, b)| !topology.is_host(a) && !topology.is_host(b)));
    records.ports.iter().filter(|it| links.contains(&(NodeId(it.node), NodeId(it.peer)))).collect()
}

/// The middle of the `operation`, on the busiest link towards the receiver of its last message. A run
/// that has no single packets gives nothing better to aim at.
fn halfway(records: &Records, fabric: &Fabric, operation: &Operation) -> Option<WeakPoint> {
    let inbound = inbound_ports(records, fabric, operation.last.dst);
    let link = inbound.iter().max_by_key(|it| it.sent_bytes)?;
    let at_ns = operation.start_ns.midpoint(operation.end_ns);
    Some(WeakPoint {
        node: link.node,
        port: link.port,
        at_ns,
        ideal_ns: operation.last.ideal_ns,
        is_early: false,
    })
}

/// Where and when the last packet of the `operation` left by one of the `inbound` ports. That is known if
/// switches recorded every path, and its QP sent nothing after it.
fn recorded_last_packet(
    records: &Records,
    operation: &Operation,
    inbound: &[&PortRow],
) -> Result<Option<WeakPoint>, Error> {
    let mut last = None;
    records.paths.for_each(|it| {
        let is_inbound =
            |&port: &u16| inbound.iter().any(|link| (link.node, link.port) == (it.node, port));
        if Some(it.connection) == operation.last.connection && it.from_ns < operation.end_ns {
            last = last.max(it.ports().find(is_inbound).map(|port| (it.until_ns, it.node, port)));
        }
    })?;
    // Times are rounded down, so the packet may arrive just after the one that is recorded.
    Ok(last.map(|(at_ns, node, port)| WeakPoint {
        node,
        port,
        at_ns: at_ns.saturating_add(1),
        ideal_ns: operation.last.ideal_ns,
        is_early: false,
    }))
}

/// When the last packet of the `operation` was on one of the `inbound` links, if it met no queue
/// afterwards. Its link is not known, so the busiest is taken.
fn likely_last_packet(
    summary: &Summary,
    records: &Records,
    fabric: &Fabric,
    Operation { last, end_ns, .. }: &Operation,
    inbound: &[&PortRow],
) -> Option<WeakPoint> {
    let link = inbound.iter().max_by_key(|it| it.sent_bytes)?;
    let is_last_hop = |it: &&PortRow| (it.node, it.peer) == (link.peer, last.dst);
    let last_hop = records.ports.iter().find(is_last_hop)?;

    let payload = fabric.settings.packet.payload.0;
    let frame = summary.full_frame_bytes.saturating_sub(payload)
        + last.bytes.saturating_sub(1) % payload
        + 1;
    let sending_ns = frame as f64 * 8e9 / last_hop.rate_bps as f64;
    let cables_ns = (last_hop.delay_ps as f64 + link.delay_ps as f64 / 2.0) / 1e3;
    let pipelines_ns =
        summary.switch_latency_ns.saturating_add(summary.pipelines_ns(Tier::Leaf, Tier::Host));
    let before_ns = pipelines_ns.saturating_add((sending_ns + cables_ns).ceil() as u64);
    Some(WeakPoint {
        node: link.node,
        port: link.port,
        at_ns: end_ns.saturating_sub(before_ns),
        ideal_ns: last.ideal_ns,
        is_early: false,
    })
}

/// The last sample during the `operation` at which packets of its priority waited at an `inbound` port.
fn last_queue(
    records: &Records,
    operation: &Operation,
    inbound: &[&PortRow],
) -> Result<Option<WeakPoint>, Error> {
    let ports = BTreeSet::from_iter(inbound.iter().map(|it| (it.node, it.port)));
    let mut last = None;
    records.queues.for_each(|it| {
        if (operation.start_ns..operation.end_ns).contains(&it.at_ns)
            && it.priority == operation.last.priority
            && it.bytes > 0
            && ports.contains(&(it.node, it.port))
        {
            last = last.max(Some((it.at_ns, it.bytes, it.node, it.port)));
        }
    })?;
    Ok(last.map(|(at_ns, _, node, port)| WeakPoint {
        node,
        port,
        at_ns,
        ideal_ns: operation.last.ideal_ns,
        is_early: false,
    }))
}
