//! One episode of pauses: where it began, what caused it, how far it spread and whom it hurt.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::samples::Sampler;
use fabric_measure::units::Slowdown;
use fabric_measure::{Figure, slowdown};
use fabric_records::{
    Error, FaultKind, FaultRow, MessageRow, NodeName, NodeNames, Tier, WatchdogRow,
};
use itertools::Itertools;
use rayon::iter::Either;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use super::Analysis;
use super::branches::{Branch, branches};
use super::keys::{PortKey, Span};
use super::pause_trees::{PauseRoot, PauseTree};
use super::qps::{PostedMessage, QpTraffic, Qps};
use super::row_source::IndexedRows;
use super::run_index::{Port, RunIndex};
use crate::branches::PausedPort;

/// A flow file may have a tag for every message.
const TAGS_KEPT: usize = 3;
/// How many pairs of hosts an episode names among its victims.
const VICTIMS_NAMED: usize = 3;

/// The pauses that began at one port, in one span of time.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Episode {
    /// The port that could not send on what it was given. In a deadlock, the first of a cycle to be
    /// paused.
    pub origin: Port,
    /// The priority.
    pub priority: u8,
    /// Why it could not.
    pub cause: PauseTrigger,
    /// When the first pause took effect.
    pub from_ns: u64,
    /// When the last one ended.
    pub until_ns: u64,
    /// Time paused, summed over ports.
    pub paused_ns: u64,
    /// The origin's deepest queue. Zero if it was too shallow to be sampled.
    pub peak_queue_bytes: u64,
    /// The key that keeps the origin's switch from marking with ECN, if the scheme needs marks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ecn_off_by: Option<String>,
    /// A fault at the origin's switch or its peer that had begun first. For a deadlock, the latest
    /// fault anywhere.
    pub after_fault: Option<FaultRow>,
    /// The names of the nodes of `after_fault`, and of each culprit's first sender and receiver.
    #[serde(skip)]
    pub(crate) names: NodeNames,
    /// The traffic for the origin, by tag, most bytes first. For a deadlock that follows a fault,
    /// the traffic whose paths the fault cut.
    pub culprits: Vec<ContributingTraffic>,
    /// How many QPs were sending through the origin when the first pause came. Zero if the
    /// cause is one that no sender can prevent, or if the run keeps only totals of what some were sending.
    pub connections_at_start: u64,
    /// How many of those had backed off by then, during the message that they were sending.
    pub backed_off_at_start: u64,
    /// Every port that was paused, in order of its first pause.
    pub ports: Vec<PausedPort>,
    /// The same ports, grouped by the way that the pauses took to them.
    #[serde(skip)]
    pub branches: Vec<Branch>,
    /// The traffic that met these pauses but is no culprit, by tag, most messages first.
    pub victims: Vec<Victim>,
    /// The pairs of hosts whose messages were the slowest among those, worst first.
    pub worst_victims: Vec<VictimMessage>,
    /// The ports of the first cycle that a watchdog found among these pauses, in order.
    pub cycle: Vec<Port>,
    /// Whether the run stopped while its origin still caused pauses.
    pub is_unended: bool,
    /// Whether the paths behind `culprits` and `victims` are certain. If not, they are the paths
    /// from before the first fault or drop, or only their two ends.
    pub are_paths_certain: bool,
}

/// Why an episode's origin could not send on what it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum PauseTrigger {
    /// More came for it than its link carries.
    Overload,
    /// It was in a cycle of paused ports, each waiting for the next.
    Deadlock,
    /// Its peer sent pause frames without end.
    Storm,
    /// Its peer stopped forwarding.
    Freeze,
    /// Its peer is a host that takes in less than the link carries.
    SlowReceiver,
    /// Its peer is a host that paused it for another reason.
    Host,
}

/// The traffic with one tag that was sent through an episode's origin.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct ContributingTraffic {
    /// The tag.
    pub tag: Arc<str>,
    /// The hosts that sent it.
    pub senders: BTreeSet<u32>,
    /// The hosts that it was for.
    pub receivers: BTreeSet<u32>,
    /// The payload of its messages that were under way during the episode.
    pub bytes: u64,
}

/// The messages with one tag that met an episode's pauses, although they did not cause them.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Victim {
    /// The tag.
    pub tag: Arc<str>,
    /// How many there were, unless the run keeps only totals of some.
    pub messages: Option<u64>,
    /// Their median slowdown, from all causes, on the same condition.
    pub slowdown: Option<Figure>,
}

/// The slowest of the victims' messages from one host to another.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct VictimMessage {
    /// The name of its source.
    pub src: NodeName,
    /// The name of its destination.
    pub dst: NodeName,
    /// Its tag.
    pub tag: Arc<str>,
    /// Its slowdown, from all causes.
    pub slowdown: Figure,
}

/// The traffic that had a part in a pause tree, gathered a chunk at a time.
#[derive(Default)]
struct Participants {
    culprits: BTreeMap<Arc<str>, ContributingTraffic>,
    /// By tag, the slowdown of each message.
    victims: BTreeMap<Arc<str>, (Sampler<Slowdown>, u64)>,
    worst_victims: Vec<VictimMessage>,
    /// The tags of the victims of which the run keeps only totals.
    totalled: BTreeSet<Arc<str>>,
}

impl Episode {
    pub(crate) fn of(tree: &PauseTree, analysis: &Analysis) -> Result<Self, Error> {
        let Analysis { run_index, row_source, .. } = analysis;
        let PauseTree { origin: egress, span, paused_ns, .. } = *tree;
        let origin =
            run_index.link(egress.0).expect("pauses are traced only over known links").port;
        let cause = cause(tree, origin, analysis);
        let after_fault = fault_before(origin, cause, span.from_ns, run_index);
        let cut_ports = (after_fault.filter(|_| cause == PauseTrigger::Deadlock))
            .map(|fault| links_disabled_by(fault, run_index));
        let is_culprit = |qp: &QpTraffic, message: Span| match &cut_ports {
            Some(cut_ports) => {
                let used = qp.ports_during(message).map(|(port_key, _)| port_key);
                used.chain(qp.path_before_faults.iter().copied()).any(|it| cut_ports.contains(&it))
            }
            None => qp.takes(egress, message),
        };
        let ports = paused_ports(tree, analysis);
        let paused = FxHashSet::from_iter(ports.iter().map(|it| (it.port.node, it.port.port)));
        let (mut participants, mut sending, mut peak_queue_bytes) =
            (Participants::default(), None, 0);
        let mut are_paths_certain = false;
        for part in row_source.chunks_of(span) {
            row_source.during(part, |IndexedRows { qps, depths }| {
                participants.add(tree, part, is_culprit, &paused, analysis, qps);
                sending.get_or_insert_with(|| sending_at_start(tree, qps));
                peak_queue_bytes = peak_queue_bytes.max(depths.depth(egress, part));
                are_paths_certain = qps.are_certain_at(span.until_ns);
            })?;
        }
        let is_preventable = matches!(cause, PauseTrigger::Overload | PauseTrigger::SlowReceiver);
        let sending = sending.filter(|_| is_preventable).unwrap_or_default();
        // Which hosts are victims is known only where every path is, and a deadlock has no one cause.
        let is_victim = |host| {
            are_paths_certain
                && cause != PauseTrigger::Deadlock
                && participants.culprits.values().all(|it| !it.senders.contains(&host))
        };
        let pauses = analysis.pause_trees.pauses_of(tree, run_index).map(|(pause, _)| pause);
        let branches = branches(&ports, pauses, span, is_victim);
        let mut worst_victims = std::mem::take(&mut participants.worst_victims);
        worst_victims.retain(|_| participants.totalled.is_empty());
        let (culprits, victims) = participants.finish();
        let struck = after_fault.iter().flat_map(|fault| [Some(fault.a), fault.b]);
        let firsts = culprits
            .iter()
            .flat_map(|it| [&it.senders, &it.receivers])
            .map(|it| it.first().copied());
        Ok(Self {
            names: run_index.names.only(struck.chain(firsts).flatten()),
            origin,
            priority: egress.1,
            cause,
            from_ns: span.from_ns,
            until_ns: span.until_ns,
            paused_ns,
            peak_queue_bytes,
            ecn_off_by: run_index.key_that_stops_ecn(origin.node).filter(|_| is_preventable),
            after_fault: after_fault.cloned(),
            culprits,
            connections_at_start: sending.len() as u64,
            backed_off_at_start: backed_off(&sending, span.from_ns, run_index)?,
            ports,
            branches,
            victims,
            worst_victims,
            cycle: cycle(tree, analysis),
            is_unended: run_index.summary.reason.is_some()
                && tree.root_until_ns >= run_index.summary.simulated_time_ns,
            are_paths_certain,
        })
    }

    /// How many ports of each tier were paused.
    pub fn ports_by_tier(&self) -> BTreeMap<Tier, u64> {
        let mut counts = BTreeMap::new();
        self.ports.iter().for_each(|paused| *counts.entry(paused.port.tier).or_default() += 1);
        counts
    }
}

fn cause(tree: &PauseTree, origin: Port, Analysis { run_index, .. }: &Analysis) -> PauseTrigger {
    match run_index.hang_of(origin.peer, tree.origin.1, tree.span).map(|fault| fault.kind) {
        _ if tree.root == PauseRoot::Cycle => PauseTrigger::Deadlock,
        _ if matches!(tree.root, PauseRoot::Queue(_)) => PauseTrigger::Overload,
        Some(FaultKind::PauseStorm) => PauseTrigger::Storm,
        Some(_) => PauseTrigger::Freeze,
        None if run_index.slow_receivers.contains(&origin.peer) => PauseTrigger::SlowReceiver,
        None if run_index.fault_of(origin.peer, FaultKind::SlowReceiver, tree.span).is_some() => {
            PauseTrigger::SlowReceiver
        }
        None => PauseTrigger::Host,
    }
}

fn fault_before<'a>(
    origin: Port,
    cause: PauseTrigger,
    at_ns: u64,
    run_index: &RunIndex<'a>,
) -> Option<&'a FaultRow> {
    let strikes = |fault: &FaultRow, node| fault.a == node || fault.b == Some(node);
    let is_related = |fault: &&FaultRow| match cause {
        _ if matches!(fault.kind, FaultKind::PauseStorm | FaultKind::SlowSender) => false,
        PauseTrigger::SlowReceiver => {
            (fault.kind, fault.a) == (FaultKind::SlowReceiver, origin.peer)
                && fault.until_ns.is_none_or(|it| it >= at_ns)
        }
        PauseTrigger::Deadlock => true,
        PauseTrigger::Overload => {
            fault.until_ns.is_none_or(|until_ns| until_ns >= at_ns)
                && (strikes(fault, origin.node) || strikes(fault, origin.peer))
        }
        _ => false,
    };
    let begun = run_index.faults_during(Span { from_ns: 0, until_ns: at_ns });
    begun.filter(is_related).max_by_key(|fault| fault.from_ns)
}

/// Both ends of each link that a fault disabled.
fn links_disabled_by(fault: &FaultRow, run_index: &RunIndex) -> FxHashSet<PortKey> {
    let cut = run_index.records.ports.iter().filter(|link| {
        link.node == fault.a
            && fault.b.is_none_or(|peer| peer == link.peer)
            && fault.port.is_none_or(|port| port == link.port)
    });
    cut.flat_map(|link| [(link.node, link.port), (link.peer, link.peer_port)]).collect()
}

/// The QPs that were sending through the origin as it began, and since when. There are none if a row stands for many
/// slices, since that does not show whether its QP was sending or slow at that instant.
fn sending_at_start(tree: &PauseTree, qps: &Qps) -> FxHashMap<u64, u64> {
    let start = Span::at(tree.span.from_ns);
    let since = |qp: &QpTraffic| {
        let message = qp.during(start).first()?;
        Some((message.count == 1).then_some((qp.number, message.span.from_ns)))
    };
    let sending = qps.all().par_iter().filter(|qp| qp.is_sending_through(tree.origin, start));
    sending.filter_map(since).collect::<Option<_>>().unwrap_or_default()
}

/// How many of those that were `sending` had backed off by then.
fn backed_off(
    sending: &FxHashMap<u64, u64>,
    by_ns: u64,
    run_index: &RunIndex,
) -> Result<u64, Error> {
    let mut backed_off = FxHashSet::default();
    run_index.records.backoffs.for_each(|it| {
        if it.at_ns <= by_ns && sending.get(&it.connection).is_some_and(|&since| since <= it.at_ns)
        {
            backed_off.insert(it.connection);
        }
    })?;
    Ok(backed_off.len() as u64)
}

fn paused_ports(
    tree: &PauseTree,
    Analysis { run_index, pause_trees, .. }: &Analysis,
) -> Vec<PausedPort> {
    let (mut ports, mut positions) = (Vec::new(), FxHashMap::default());
    for (pause, hops) in pause_trees.pauses_of(tree, run_index) {
        let Some(link) = run_index.link(pause.egress.0) else { continue };
        let known = *positions.entry(pause.egress).or_insert_with(|| {
            let from_ns = pause.span.from_ns.max(tree.span.from_ns);
            ports.push(PausedPort { port: link.port, hops, from_ns, paused_ns: 0 });
            ports.len() - 1
        });
        ports[known].hops = ports[known].hops.min(hops);
        ports[known].paused_ns += pause.span.length_ns();
    }
    ports
}

impl Participants {
    /// Adds the messages that first had to do with the pause tree in this `part` of it, which
    /// `paused` these ports.
    fn add(
        &mut self,
        tree: &PauseTree,
        part: Span,
        is_culprit: impl Fn(&QpTraffic, Span) -> bool + Sync,
        paused: &FxHashSet<PortKey>,
        Analysis { run_index, pause_trees, .. }: &Analysis,
        qps: &Qps,
    ) {
        let is_new = |it: &&PostedMessage| it.span.from_ns.max(tree.span.from_ns) >= part.from_ns;
        let meets_pauses = |qp: &QpTraffic, message: Span| {
            let mut met =
                qp.ports_during(message).filter(|(port_key, _)| paused.contains(port_key));
            met.any(|(port_key, when)| {
                pause_trees.has_any(tree, run_index.pauses.during((port_key, tree.origin.1), when))
            })
        };
        // Most QPs keep to one path that has no part in the tree, and their messages are skipped.
        let may_take_part = |qp: &&QpTraffic| {
            qp.priority == tree.origin.1
                && (!qp.recorded.is_empty()
                    || qp.path.iter().any(|port_key| paused.contains(port_key))
                    || is_culprit(qp, part))
        };
        let messages = (qps.during(part).filter(may_take_part))
            .flat_map_iter(|qp| qp.during(part).iter().filter(is_new).map(move |it| (qp, it)));
        let (culprits, hit): (Vec<_>, Vec<_>) = messages
            .filter_map(|(qp, message)| match is_culprit(qp, message.span) {
                true => Some(Either::Left(message)),
                false => meets_pauses(qp, message.span).then(|| {
                    Either::Right((
                        &message.row.tag,
                        slowdown(message.row),
                        message.count,
                        message.row,
                    ))
                }),
            })
            .partition_map(|either| either);
        culprits.into_iter().for_each(|message| self.add_culprit(message, tree.span));
        // The mean slowdown of a whole transfer says nothing of the few slices that met the pauses.
        self.totalled.extend(hit.iter().filter(|it| it.2 > 1).map(|it| it.0.clone()).dedup());
        for &(_, slowdown, _, row) in &hit {
            self.offer_victim(row, slowdown, &run_index.names);
        }
        for alike in hit.chunk_by(|a, b| a.0 == b.0) {
            let (slowdowns, messages) = self.victims.entry(alike[0].0.clone()).or_default();
            alike.iter().for_each(|it| slowdowns.push(it.1));
            *messages = alike.iter().map(|it| it.2).fold(*messages, u64::saturating_add);
        }
    }

    fn offer_victim(
        &mut self,
        message: &MessageRow,
        Slowdown(slowdown): Slowdown,
        names: &NodeNames,
    ) {
        let worst = &mut self.worst_victims;
        let place = worst.partition_point(|it| it.slowdown.0 >= slowdown);
        if place == VICTIMS_NAMED {
            return;
        }
        let (src, dst) = (names.of(message.src), names.of(message.dst));
        let is_of_pair = |it: &VictimMessage| it.src == src && it.dst == dst;
        if !worst[..place].iter().any(is_of_pair) {
            worst.retain(|it| !is_of_pair(it));
            let tag = message.tag.clone();
            worst.insert(place, VictimMessage { src, dst, tag, slowdown: Figure(slowdown) });
            worst.truncate(VICTIMS_NAMED);
        }
    }

    fn add_culprit(&mut self, posted: &PostedMessage, episode: Span) {
        let message = posted.row;
        let culprit = self.culprits.entry(message.tag.clone()).or_insert_with(|| {
            let (senders, receivers) = Default::default();
            ContributingTraffic { tag: message.tag.clone(), senders, receivers, bytes: 0 }
        });
        culprit.senders.insert(message.src);
        culprit.receivers.insert(message.dst);
        // A transfer may last far longer than the episode, so only some of its slices took part.
        let share = posted.span.overlap_ns(episode) as f64 / posted.span.length_ns().max(1) as f64;
        let count = ((share * posted.count as f64) as u64).clamp(1, posted.count);
        culprit.bytes = culprit.bytes.saturating_add(message.bytes / posted.count * count);
    }

    fn finish(self) -> (Vec<ContributingTraffic>, Vec<Victim>) {
        let mut culprits: Vec<_> = self.culprits.into_values().collect();
        culprits.sort_by_key(|culprit| Reverse(culprit.bytes));
        culprits.truncate(TAGS_KEPT);
        let victim = |(tag, (slowdowns, messages)): (Arc<str>, (Sampler<Slowdown>, u64))| {
            let median = slowdowns.finish().percentile(50.0)?;
            let (messages, slowdown) =
                (!self.totalled.contains(&tag)).then_some((messages, Figure(median.0))).unzip();
            Some(Victim { tag, messages, slowdown })
        };
        let most_first =
            self.victims.into_iter().sorted_by_key(|(_, (_, messages))| Reverse(*messages));
        let victims = most_first.filter_map(victim).take(TAGS_KEPT).collect();
        (culprits, victims)
    }
}

fn cycle(tree: &PauseTree, Analysis { run_index, pause_trees, .. }: &Analysis) -> Vec<Port> {
    let deadlocks = || run_index.locked_ports();
    let is_ours = |row: &&WatchdogRow| {
        let egress = ((row.node, row.port), row.priority);
        pause_trees.has_any(tree, run_index.pauses.during(egress, Span::at(row.paused_since_ns)))
    };
    let first = deadlocks().filter(is_ours).map(|row| row.report).min();
    let rows = deadlocks().filter(|row| Some(row.report) == first);
    rows.filter_map(|row| Some(run_index.link((row.node, row.port))?.port)).collect()
}
