//! How likely each part of the load is to be hurt when a link goes down, comes back or corrupts bits.
//!
//! With packets, a transfer comes somewhat earlier or later than in the fluid model, so a fault can hit one that it misses
//! here. A job's transfers move together, by its [drift](super::drift). Any other is taken to meet the fault with a chance that
//! falls with their distance in time. All this comes from the records of the fluid pass. See `journal/1160-packets-answer-the-gaps.md`.

use std::collections::{BTreeMap, BTreeSet};

use fabric_fluid::Fluid;
use fabric_measure::Loads;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::record::{Event, Record};
use fabric_model::settings::QpTimers;
use fabric_model::units::{Bytes, Duration, Time};
use fabric_model::workload::{LoadKind, Message, WriteStarts};
use fabric_model::{Experiment, Fabric, SliceLayout};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::changes::{self, Change};
use super::drift::{Bins, BusyBins, MAX_DRIFT, Series};
use super::passage::{Passage, distance, is_sprayed, seconds};
use crate::parts::{Part, PartKind};
use crate::span::Span;
use crate::survey::MAX_TAGS;

/// Each change costs a look at many records. If there are more, all traffic counts as exposed to all.
const MAX_CHANGES: usize = 64;

/// Any transfer can be held up for so many times its own length.
const DELAY_IN_LENGTHS: u64 = 3;

/// What the fluid pass has shown of the traffic at the faults.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Exposure {
    /// One for each change, in order.
    pub(super) of_changes: Vec<AtChange>,
    /// The parts that can have messages from or to a host while it is cut off.
    pub(super) cut_off: BTreeSet<Part>,
    /// By tag, how many timeouts bit errors are expected to cause.
    pub(super) corrupted: BTreeMap<u32, f32>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct AtChange {
    pub risks: BTreeMap<Part, Risk>,
    /// A part that waits for other traffic has its timeouts and loops here. All the writes of a checkpoint count as its first.
    pub over_time: BTreeMap<Part, RiskOverTime>,
    /// By tag, when it has used the network.
    pub busy: Vec<BusyBins>,
    /// The seconds that the links need for their sampled queues, on average.
    pub waits: Series,
    /// The [`Risk::timeouts`] of each sender and receiver, whose later messages would wait too. If they are all of one
    /// job, that is named.
    of_pairs: FxHashMap<(NodeId, NodeId), (f32, Option<PartKind>)>,
    /// Bounds on the chance that looping packets fill a priority group. The first is for the transfers that the fluid model
    /// has while the routes are stale. The second is for those before and after, of which a window says nothing.
    pub seen_lock: f32,
    pub unseen_lock: f32,
    /// Whether any data can come to a dead end.
    pub has_detours: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Risk {
    /// The packets per second that cross the links, and whose loss only a timeout would reveal.
    pub timeouts: f32,
    /// The same for earlier messages on its QPs.
    pub ahead: f32,
    /// The chance that some of its packets loop until the routes have converged.
    pub loops: f32,
    /// Whether the fluid model has it at a dead end while the routes are stale.
    pub was_held: bool,
}

/// The [`Risk::timeouts`] and the [`Risk::loops`] that a change would bring at each time of the fluid pass.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RiskOverTime {
    pub timeouts: Series,
    pub loops: Series,
}

/// Fills an [`Exposure`] during the pass.
pub(crate) struct ExposureMeter<'a> {
    fabric: &'a Fabric,
    pub(super) changes: Vec<Change<'a>>,
    /// The links that corrupt bits, each with its [`loss_of`].
    corrupting: Vec<(Change<'a>, f32)>,
    /// See [`outages`].
    pub(super) outages: FxHashMap<NodeId, Span>,
    /// By tag, whether its messages start at fixed times.
    pub(super) is_punctual: Vec<bool>,
    /// The least that a priority group of a switch holds when it pauses its peer.
    xoff: f32,
    pub exposure: Exposure,
}

impl<'a> ExposureMeter<'a> {
    /// Returns `None` if no link is cut or corrupts bits, or if there are too many changes or tags to tell them apart.
    pub fn of(experiment: &'a Experiment) -> Option<Self> {
        let (fabric, spans) = (&experiment.fabric, changes::stale_spans(&experiment.fabric));
        let corrupting = fabric.faults.iter().filter_map(|it| Some((it, loss_of(it, fabric)?)));
        let corrupting = Vec::from_iter(corrupting);
        if (corrupting.is_empty() && !fabric.faults.iter().any(changes::cuts_links))
            || spans.len() + corrupting.len() > MAX_CHANGES
            || experiment.tags.len() > MAX_TAGS as usize
        {
            return None;
        }
        let previous_ends = [None].into_iter().chain(spans.iter().map(|it| Some(it.until)));
        let changes =
            spans.iter().zip(previous_ends).map(|(&it, end)| Change::new(it, end, fabric));
        let changes = Vec::from_iter(changes.filter(|it| !it.ports.is_empty()));
        let mut is_punctual = vec![!fabric.has_dependencies; experiment.tags.len()];
        for load in &fabric.loads {
            let others = match &load.kind {
                LoadKind::Reads(_) | LoadKind::Background(_) => continue,
                LoadKind::Writes(it) if matches!(it.starts, WriteStarts::Planned(_)) => continue,
                LoadKind::Job(job) => &job.tags[..],
                LoadKind::Collective(_) | LoadKind::Writes(_) => &[],
            };
            others.iter().chain([&load.tag]).for_each(|it| is_punctual[it.0 as usize] = false);
        }
        let busy = vec![BusyBins::default(); experiment.tags.len()];
        let of_changes = changes
            .iter()
            .map(|_| AtChange { busy: busy.clone(), ..AtChange::default() })
            .collect();
        let exposure = Exposure { of_changes, ..Exposure::default() };
        let corrupting =
            corrupting.into_iter().map(|(it, loss)| (Change::of_fault(it, fabric), loss));
        let corrupting = corrupting.collect();
        let (outages, xoff) = (outages(fabric), least_xoff(fabric));
        Some(Self { fabric, changes, corrupting, outages, is_punctual, xoff, exposure })
    }

    /// Takes note of the `records` of a `fluid` model. Without that model, the paths of QPs are not known.
    pub fn add<'r>(
        &mut self,
        records: impl IntoIterator<Item = &'r Record>,
        fluid: Option<&Fluid<'_>>,
        loads: &Loads<'_>,
    ) {
        let fabric = self.fabric;
        let fluid = fluid.filter(|_| fabric.settings.has_one_path_per_qp());
        let recovery = time_to_recover(fabric.settings.plain_timers(), fabric);
        for record in records {
            let (message, posting, until, slices) = match &record.event {
                Event::Ended { message, posting: Some(it), .. } => (message, it, record.at, 0),
                Event::SlicesEnded(it) => (&it.first, &it.posting, it.acked, it.count),
                &Event::QueueSampled { port, peak, .. } => {
                    self.add_queue((record.node, port), peak, record.at);
                    continue;
                }
                _ => continue,
            };
            let (src, span) = (record.node, Span { from: posting.start, until });
            let is_punctual = self.is_punctual.get(message.tag.0 as usize) == Some(&true);
            let can_meet = |other: Span| {
                let drift = other.from.elapsed().scaled(if is_punctual { 0.0 } else { MAX_DRIFT });
                let longest = Span { until: span.until + span.length() * DELAY_IN_LENGTHS, ..span };
                distance(longest, other) <= drift
            };
            let mut outages = [src, message.dst].into_iter().filter_map(|it| self.outages.get(&it));
            if outages.any(|&it| can_meet(Span { until: it.until + recovery, ..it })) {
                self.exposure.cut_off.insert(Part::of(message, loads));
            }
            if fabric.topology.share_domain(src, message.dst) {
                continue;
            }
            let rto = timers_of(slices, fabric).rto;
            let passage_over = |change: &mut Change<'_>| {
                let ways = [(src, message.dst), (message.dst, src)];
                let sprayed @ [there, back] = ways.map(|it| change.of_sprayed(it.0, it.1));
                (there.share + back.share > 0.0).then_some(())?;
                // A QP that has timed out may have left its path.
                let path = fluid
                    .filter(|_| span.length() < rto)
                    .and_then(|it| it.path_of(src, posting.qp));
                let [data, acks] = path.and_then(|it| change.of_qp(ways[0], it)).unwrap_or(sprayed);
                Some(Passage { src, message, span, slices, data, acks, there, back })
            };
            for (links, loss) in self.corrupting.iter_mut().filter(|it| can_meet(it.0.stale)) {
                let Some(passage) = passage_over(links) else { continue };
                // Any loss needs a timeout if its report or its copy is lost too.
                let twice = 2.0 * *loss * passage.packets(fabric) * passage.data.share;
                let unrevealed = passage.last_packets(fabric).map_or(0.0, |it| it + twice);
                *self.exposure.corrupted.entry(message.tag.0).or_default() += *loss * unrevealed;
            }
            for (change, found) in self.changes.iter_mut().zip(&mut self.exposure.of_changes) {
                if !is_punctual && span.from < change.stale.from {
                    found.busy[message.tag.0 as usize].add(span, Bins::around(change.stale));
                }
                if span.from < change.stale.until + rto {
                    found.add_ahead(src, message, loads);
                }
                if can_meet(change.stale)
                    && let Some(passage) = passage_over(change)
                {
                    found.add(&passage, (Part::of(message, loads), is_punctual), change, fabric);
                    let is_seen = distance(span, change.stale) == Duration::ZERO;
                    let sum = if is_seen { &mut found.seen_lock } else { &mut found.unseen_lock };
                    *sum += passage.lock(change.stale, self.xoff, fabric);
                }
            }
        }
    }

    /// Takes note of the `peak` of a port's queue in the interval that ended `at` that time.
    fn add_queue(&mut self, (node, port): (NodeId, PortId), peak: Bytes, at: Time) {
        let Fabric { topology, settings, .. } = self.fabric;
        let span = Span { from: at - settings.records.queue_interval.min(at.elapsed()), until: at };
        let all = self.changes.iter().zip(&mut self.exposure.of_changes);
        for (change, found) in all.filter(|it| it.0.ports.contains(&(node, port))) {
            let wait = seconds(topology.outgoing(node, port).cable.rate.byte_time().times(peak));
            found.waits.add(wait / change.ports.len() as f32, span, Bins::around(change.stale));
        }
    }
}

impl AtChange {
    /// Gives a `message` of `src` the risk of the earlier ones between its hosts. A job has counted that of its own already.
    fn add_ahead(&mut self, src: NodeId, message: &Message, loads: &Loads<'_>) {
        let Some(&(ahead, job)) = self.of_pairs.get(&(src, message.dst)) else { return };
        let part = Part::of(message, loads);
        if job == Some(part.kind) {
            return;
        }
        let own = &mut self.risks.entry(part).or_default().ahead;
        // The messages of one operation have different QPs.
        let is_one = matches!(part.kind, PartKind::Operation { .. });
        *own = if is_one { *own + ahead } else { own.max(ahead) };
    }

    fn add(
        &mut self,
        passage: &Passage<'_>,
        (part, is_punctual): (Part, bool),
        change: &Change<'_>,
        fabric: &Fabric,
    ) {
        let (Passage { src, message, span, data, acks, .. }, stale) = (*passage, change.stale);
        let (risk, length) = (self.risks.entry(part).or_default(), passage.length(fabric));
        let last = passage.last_packets(fabric).filter(|_| change.loses_packets).unwrap_or(0.0);
        let timeouts = last / seconds(length.max(distance(span, Span::at(stale.from)) * 2));
        if timeouts > 0.0 {
            let own = Some(part.kind).filter(|it| matches!(it, PartKind::Job { .. }));
            let (sum, job) = self.of_pairs.entry((src, message.dst)).or_insert((0.0, own));
            *sum += timeouts;
            job.take_if(|it| Some(*it) != own);
        }
        if is_punctual {
            risk.timeouts += timeouts;
            risk.loops += passage.meets(stale, fabric) * passage.loops(fabric);
        } else {
            let kind = match part.kind {
                PartKind::Operation { load, .. } => PartKind::Operation { load, number: 0 },
                kind => kind,
            };
            let (own, bins) =
                (self.over_time.entry(Part { kind, ..part }).or_default(), Bins::around(stale));
            let under_way = Span { until: span.from + length, ..span };
            own.timeouts.add(last / seconds(length), under_way, bins);
            let from = span.from - stale.length().min(span.from.elapsed());
            own.loops.add(passage.loops(fabric), Span { from, ..under_way }, bins);
        }
        let waits_for_routes =
            span.from <= stale.until && span.until >= stale.from + stale.length().scaled(0.5);
        risk.was_held |=
            waits_for_routes && !is_sprayed(fabric) && data.at_dead_end + acks.at_dead_end > 0.0;
        self.has_detours |= data.at_dead_end > 0.0;
    }
}

fn timers_of(slices: u64, fabric: &Fabric) -> QpTimers {
    if slices > 0 { fabric.settings.job_timers() } else { fabric.settings.plain_timers() }
}

/// Returns the chance that a full packet is lost on a link with this `fault`, if it is one of bit errors.
pub(super) fn loss_of(fault: &Fault, fabric: &Fabric) -> Option<f32> {
    let FaultKind::BitErrors { ber, .. } = fault.kind else { return None };
    Some((ber * 8.0 * fabric.largest_frame().as_f64()) as f32)
}

/// Returns how long a QP can need to recover after its host is back. It may have to wait for its pacer, and then for
/// a timeout.
pub(super) fn time_to_recover(timers: QpTimers, fabric: &Fabric) -> Duration {
    let settings = &fabric.settings;
    settings.routing.reconvergence + timers.rto * 2 + settings.nic.give_up_after.scaled(1.0 / 16.0)
}

/// Returns the hosts that lose a link, each with the time from its first fault to the end of its last.
pub(super) fn outages(fabric: &Fabric) -> FxHashMap<NodeId, Span> {
    let (topology, mut outages) = (&fabric.topology, FxHashMap::<NodeId, Span>::default());
    for fault in &fabric.faults {
        let cut = topology.port_ids(fault.node).filter(|&it| fault.cuts(fault.node, it, topology));
        let ends = cut.flat_map(|it| [fault.node, changes::peer_at((fault.node, it), topology)]);
        let span = Span { from: fault.from, until: fault.until };
        for host in ends.filter(|&it| topology.is_host(it)) {
            outages.entry(host).and_modify(|it| *it = it.joined(span)).or_insert(span);
        }
    }
    outages
}

/// In a loop, two priority groups of a switch fill together.
fn least_xoff(fabric: &Fabric) -> f32 {
    let switches = fabric.topology.nodes().filter(|&it| !fabric.topology.is_host(it));
    let of_switch = |node| {
        let (settings, slices) = (fabric.switch_settings(node), fabric.buffer_layout(node));
        let pool = slices.iter().map(SliceLayout::pool).min().unwrap_or_default().as_f64();
        let alphas = fabric.topology.ports(node).iter().map(|it| settings.alpha_at(it.cable.rate));
        let alpha = alphas.fold(f64::MAX, f64::min);
        settings.xoff.map_or(pool * alpha / (1.0 + 2.0 * alpha), |it| it.as_f64())
    };
    switches.map(of_switch).fold(f64::MAX, f64::min).max(1.0) as f32
}
