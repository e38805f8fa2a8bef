//! Why a run went as it did: where its pauses began, whom they hurt, and what its slowest messages
//! met. `docs/verdict.md` says how far this can be trusted.
//!
//! `run_index` indexes the records by port, and `qps` adds the path of each QP, from the ECMP hash
//! or from `recorded_paths`. `pause_reasons` finds what lies directly behind each of the `pauses`, and `pause_trees`
//! follows those downstream to the queue that each began at, which groups the pauses into [`Episode`]s. `row_source` keeps a long run from needing
//! all its rows in memory at once.
//! `attribution` uses all of these to open an [`Inquiry`] into each missed requirement, which names causes
//! from bounds and from [`Reruns`].

mod attribution;
mod branches;
mod depths;
mod diagnosis;
mod episode;
mod fault_effects;
mod headroom;
mod incast;
mod incast_pauses;
mod incast_search;
mod incast_share;
mod incast_totals;
mod inquiry;
mod keys;
mod loss_count;
mod message_trace;
mod pause_reasons;
mod pause_trees;
mod pauses;
mod qps;
mod recorded_paths;
mod reordering;
mod reruns;
mod row_source;
mod run_index;
mod shortest_paths;
mod waits;
mod words;
mod xoffs;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::metrics::Measures;
use fabric_measure::{JobIterations, Loads, Metrics, Provenances, Setup};
use fabric_model::Fabric;
use fabric_records::{Error, LoadKind, MessageRow, Records, Run, Summary, parallel};
use serde::Serialize;

use attribution::Miss;
use headroom::HeadroomShortfalls;
use incast_search::incasts;
use pause_trees::{PauseRoot, PauseTrees};
use row_source::RowSource;
use run_index::RunIndex;

pub use attribution::best_possible;
pub use branches::Branch;
pub use branches::PausedPort;
pub use diagnosis::{Bound, Cause, Diagnoses, Diagnosis};
pub use episode::{ContributingTraffic, Episode, PauseTrigger, Victim, VictimMessage};
pub use fault_effects::{ClearToSendWait, FaultEffects};
pub use incast::{BackoffTiming, Incast};
pub use incast_totals::{IncastTotal, MAX_INCASTS_LISTED};
pub use inquiry::Inquiry;
pub use loss_count::LossCount;
pub use message_trace::{Hop, LateAck, MessageTrace};
pub use reordering::Reordering;
pub use reruns::{IterationEnds, Removal, Rerun, RerunFigures, Reruns};
pub use run_index::Port;
pub use waits::longest_wait;

/// How many episodes are reported in full, besides a deadlock.
const MAX_EPISODES_REPORTED: usize = 5;
/// An episode that is this many times smaller than the worst is not reported.
const MAX_RATIO_TO_WORST: u64 = 100;

/// Why one run went as it did.
#[derive(Clone, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Explanation {
    /// The episodes with the most time paused, worst first, and the worst deadlock however small.
    pub episodes: Vec<Episode>,
    /// How many there were in all.
    pub episode_count: u64,
    /// Time paused, summed over ports.
    pub paused_ns: u64,
    /// How much of that is in no episode, because no queue could be found behind it.
    pub untraced_ns: u64,
    /// Every incast, in order of its start, unless the list has been [shortened](Self::shorten_incasts).
    pub incasts: Vec<Incast>,
    /// The total of all the incasts that have each answer.
    pub incast_totals: BTreeMap<BackoffTiming, IncastTotal>,
    /// How much of the time paused began at an incast's queues while it was under way.
    pub incast_paused_ns: u64,
    /// Why the scheme did little or nothing, if it did.
    pub inaction: Option<InactivityReason>,
    /// Where too little headroom dropped the most lossless packets, and which limit or pool it was.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub headroom_overflow: Option<String>,
    /// The run's faults and what they cost, if it had any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub faults: Option<FaultEffects>,
    /// The slowest message of each kind of traffic.
    pub slowest: BTreeMap<TrafficKind, MessageTrace>,
}

/// A sign that the run says little about its scheme.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum InactivityReason {
    /// Every message can be sent before the first word of it comes back.
    ShortMessages,
    /// The scheme listens to ECN, no packet was marked, and no sender backed off.
    NoMarks,
    /// No sender backed off.
    NoBackoff,
}

/// A kind of traffic.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum TrafficKind {
    /// Storage reads.
    Reads,
    /// Storage writes and checkpoints.
    Writes,
    /// Collectives.
    Collectives,
    /// All the traffic of jobs whose ranks run programs, with their checkpoints.
    Jobs,
    /// All else.
    Other,
}

/// A run, indexed for questions.
struct Analysis<'a> {
    run_index: &'a RunIndex<'a>,
    row_source: &'a RowSource<'a>,
    pause_trees: &'a PauseTrees,
}

/// What one pass over all the messages shows.
struct MessageSummary {
    /// For each kind of traffic, the message that took longest.
    slowest: BTreeMap<TrafficKind, MessageRow>,
    /// Whether any QP carried more than one.
    is_any_reused: bool,
    /// If none did, whether each can be sent before the first word of it comes back.
    are_all_short: bool,
}

impl Analysis<'_> {
    fn with<T: Send>(
        summary: &Summary,
        records: &Records,
        fabric: Option<&Fabric>,
        ask: impl FnOnce(&Analysis) -> Result<T, Error> + Send,
    ) -> Result<T, Error> {
        RowSource::analyse(summary, records, fabric, ask, || (), |_, answer, ()| Ok(answer))
    }
}

/// Opens an inquiry into each requirement that a run's `metrics` miss. If they miss none, it does not
/// look at the records.
pub fn inquire(
    summary: &Summary,
    records: &Records,
    setup: &Setup,
    metrics: &Metrics,
    sources: &Provenances,
) -> Result<Vec<Inquiry>, Error> {
    let misses = Miss::all(setup, metrics, sources);
    if misses.is_empty() {
        return Ok(Vec::new());
    }
    let jobs = match misses.iter().any(Miss::concerns_iterations) {
        true => JobIterations::all(summary, &records.operations)?,
        false => Vec::new(),
    };
    let ask = |analysis: &Analysis| attribution::inquire(analysis, setup, &jobs, &misses);
    Analysis::with(summary, records, Some(&setup.fabric), ask)
}

impl Explanation {
    /// Explains a run. Without its `fabric`, only the two ends of each path are known.
    pub fn of(
        summary: &Summary,
        records: &Records,
        fabric: Option<&Fabric>,
    ) -> Result<Self, Error> {
        Analysis::with(summary, records, fabric, |analysis| Self::from_analysis(analysis, fabric))
    }

    /// Also measures the run and opens its inquiries, and indexes its records only once for all three.
    pub fn with_measures(
        summary: &Summary,
        records: &Records,
        setup: Option<&Setup>,
    ) -> Result<(Self, Measures, Vec<Inquiry>), Error> {
        let fabric = setup.map(|setup| &setup.fabric);
        let measure = || Measures::of(summary, records, setup);
        let explain = |analysis: &Analysis| Self::from_analysis(analysis, fabric);
        RowSource::analyse(
            summary,
            records,
            fabric,
            explain,
            measure,
            |analysis, explanation, measures| {
                let measures = measures?;
                let inquire = |setup| {
                    let misses = Miss::all(setup, &measures.metrics, &measures.sources);
                    attribution::inquire(analysis, setup, &measures.jobs, &misses)
                };
                let inquiries = setup.map(inquire).transpose()?.unwrap_or_default();
                Ok((explanation, measures, inquiries))
            },
        )
    }

    fn from_analysis(analysis: &Analysis, fabric: Option<&Fabric>) -> Result<Self, Error> {
        let (run_index, row_source) = (analysis.run_index, analysis.row_source);
        let RunIndex { summary, records, .. } = run_index;
        let loads = &Loads::of(summary);
        let mut worst = Vec::from_iter(&analysis.pause_trees.trees);
        worst.sort_by_key(|tree| std::cmp::Reverse(tree.paused_ns));
        let traced_ns: u64 = worst.iter().map(|tree| tree.paused_ns).sum();
        let deadlock = worst.iter().position(|tree| tree.root == PauseRoot::Cycle);
        let reported = Vec::from_iter(worst.iter().enumerate().filter(|&(position, tree)| {
            let is_large = tree.paused_ns >= worst[0].paused_ns / MAX_RATIO_TO_WORST;
            (position < MAX_EPISODES_REPORTED && is_large) || Some(position) == deadlock
        }));
        let episodes = || row_source.each(&reported, |(_, it)| Episode::of(it, analysis));
        let slowest = || {
            let message_summary = MessageSummary::of(run_index, loads)?;
            let message_trace = |&(&traffic_kind, message): &_| {
                Ok((traffic_kind, MessageTrace::of(message, analysis)?))
            };
            let message_traces =
                row_source.each(&Vec::from_iter(&message_summary.slowest), message_trace)?;
            Ok::<_, Error>((message_summary, message_traces))
        };
        let incasts = || incasts(analysis, loads);
        let ((episodes, slowest), incasts) =
            row_source.both(|| row_source.both(episodes, slowest), incasts);
        let (incasts, incast_paused_ns) = incasts?;
        let (message_summary, slowest) = slowest?;
        let shortfall = fabric.map(|fabric| HeadroomShortfalls::new(run_index, fabric).worst());
        Ok(Self {
            episodes: episodes?,
            episode_count: worst.len() as u64,
            paused_ns: summary.pause.total_ns,
            untraced_ns: summary.pause.total_ns.saturating_sub(traced_ns),
            incast_totals: IncastTotal::by_answer(&incasts),
            incasts,
            incast_paused_ns,
            inaction: InactivityReason::of(&message_summary, records, fabric),
            headroom_overflow: shortfall.transpose()?.flatten(),
            faults: FaultEffects::of(run_index)?,
            slowest: slowest.into_iter().collect(),
        })
    }
}

impl MessageTrace {
    /// What became of one message, if the run has it.
    pub fn of_message(run: &Run, id: u64) -> Result<Option<Self>, Error> {
        let (records, setup) = parallel::join(|| Records::read(run), || Setup::of(run));
        let setup = fabric_measure::unless_read_failed(setup, run)?.ok();
        let (records, fabric) = (records?, setup.as_ref().map(|setup| &setup.fabric));
        let mut found = None;
        records.messages.for_each(|message| {
            if message.id == id {
                found.get_or_insert_with(|| message.clone());
            }
        })?;
        found
            .map(|it| {
                Analysis::with(&run.summary, &records, fabric, |analysis| Self::of(&it, analysis))
            })
            .transpose()
    }
}

impl InactivityReason {
    fn of(
        message_summary: &MessageSummary,
        records: &Records,
        fabric: Option<&Fabric>,
    ) -> Option<Self> {
        let needs = fabric.map(|fabric| fabric.needs);
        let has_backed_off = !records.backoffs.is_empty();
        let is_granted = needs.is_some_and(|needs| needs.granting.is_some());
        // A QP keeps its rate, so what one short message learns can slow the next.
        let can_learn = message_summary.is_any_reused || is_granted;
        let is_unused = message_summary.slowest.is_empty() && records.transfers.is_empty();
        if is_unused || (has_backed_off && can_learn) {
            None
        } else if !can_learn && message_summary.are_all_short {
            Some(Self::ShortMessages)
        } else if has_backed_off {
            None
        } else if !is_granted
            && needs.is_some_and(|needs| needs.marking.is_some())
            && records.ports.iter().all(|port| port.marked_packets == 0)
        {
            Some(Self::NoMarks)
        } else {
            Some(Self::NoBackoff)
        }
    }
}

impl MessageSummary {
    fn of(run_index: &RunIndex, loads: &Loads) -> Result<Self, Error> {
        let kind_of =
            |message: &MessageRow| match loads.checkpoint_or_owner(message).map(|it| &it.0.kind) {
                Some(LoadKind::Reads) => TrafficKind::Reads,
                Some(LoadKind::Writes) => TrafficKind::Writes,
                Some(LoadKind::Collective { .. }) => TrafficKind::Collectives,
                Some(LoadKind::Job { .. }) => TrafficKind::Jobs,
                _ => TrafficKind::Other,
            };
        // One that was never delivered is slower than any that was, and of those the first to start
        // is the one that the others waited for.
        let time = |message: &MessageRow| {
            let end_ns = fabric_measure::delivered_ns(message).unwrap_or(u64::MAX);
            message.start_ns.map(|start_ns| end_ns.saturating_sub(start_ns))
        };
        let nic = run_index.fabric.map(|fabric| &fabric.settings.nic);
        let efficiency = nic.map_or(1.0, |nic| nic.efficiency);
        let is_short = |message: &MessageRow| {
            let sending_ns =
                run_index.links_of(message.src).map(|link| link.time_for(message.bytes)).min();
            let pcie_ns = |host| {
                let rate =
                    run_index.fabric?.topology.pcie_limit(fabric_model::ids::NodeId(host))?;
                Some(message.bytes as f64 * 8e9 / rate.as_bps())
            };
            let in_hosts = [message.src, message.dst].into_iter().filter_map(pcie_ns);
            sending_ns.is_some_and(|ns| {
                2.0 * in_hosts.fold(ns as f64 / efficiency, f64::max) <= message.ideal_ns as f64
            })
        };
        let new = || Self { slowest: BTreeMap::new(), is_any_reused: false, are_all_short: true };
        let offer = |all: &mut Self, kind, message: &MessageRow| {
            let kept = all.slowest.entry(kind).or_insert_with(|| message.clone());
            if time(message) > time(kept) {
                kept.clone_from(message);
            }
        };
        let of_rows = |rows: &[MessageRow]| {
            let mut part = new();
            for message in rows.iter().filter(|it| it.uses_network()) {
                offer(&mut part, kind_of(message), message);
                part.is_any_reused |= message.sequence > Some(0);
                part.are_all_short = part.are_all_short && !part.is_any_reused && is_short(message);
            }
            part
        };
        let mut all = Self { is_any_reused: !run_index.records.transfers.is_empty(), ..new() };
        run_index.records.messages.summarise(of_rows, |part| {
            part.slowest.iter().for_each(|(&kind, message)| offer(&mut all, kind, message));
            all.is_any_reused |= part.is_any_reused;
            all.are_all_short &= part.are_all_short;
        })?;
        Ok(all)
    }
}
