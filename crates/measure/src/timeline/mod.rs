//! One run over time, cut down to what a page can hold. `docs/report.md` says what each series is.

mod annotations;
mod bystanders;
mod incast;
mod layout;
mod pauses;
mod qp_traces;
mod queues;
mod series;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, NodeName, Records, Run, Summary, encoding, parallel};
use serde::Serialize;

use annotations::Annotation;
use bystanders::Bystanders;
use incast::IncastRates;
use layout::FabricLayout;
use qp_traces::QpTrace;
use queues::Queues;
pub use series::{Series, rounded};

/// One run over time, cut down for plots.
#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Timeline {
    start_ns: u64,
    end_ns: u64,
    #[serde(rename = "incidents")]
    annotations: Vec<Annotation>,
    /// How many ports are paused, for each tier that has any.
    #[borsh(deserialize_with = "encoding::read_by_word")]
    paused_ports: Vec<(&'static str, Series)>,
    queues: Queues,
    /// The rates of an incast's senders, if the run has one.
    pub incast: Option<IncastRates>,
    /// How the bystanders fared.
    pub bystanders: Vec<Bystanders>,
    /// The traced QPs.
    pub qps: Vec<QpTrace>,
    /// The switches of the deadlock that ended the run, if one did.
    #[serde(skip)]
    pub last_cycle: Vec<NodeName>,
}

impl Timeline {
    /// One of `schemes` timelines that share a page.
    pub fn of(summary: &Summary, records: &Records, schemes: usize) -> Result<Self, Error> {
        let layout = FabricLayout::of(records);
        let annotations = annotations::of(summary, records, &layout)?;
        let (start_ns, end_ns) =
            (start_ns(summary, records, &annotations)?, summary.simulated_time_ns);
        let qps = || qp_traces::of(summary, records, &layout, schemes);
        let queues = || Queues::of(summary, records, &layout);
        let fabric = || parallel::join(|| pauses::by_tier(records, &layout), queues);
        let incast = || IncastRates::of(summary, records);
        let traffic = || parallel::join(incast, || bystanders::of(summary, records));
        let (qps, ((paused_ports, queues), (incast, bystanders))) =
            parallel::join(qps, || parallel::join(fabric, traffic));
        Ok(Self {
            start_ns,
            end_ns,
            annotations,
            paused_ports: paused_ports?,
            queues: queues?,
            incast: incast?,
            bystanders: bystanders?,
            qps: qps?,
            last_cycle: summary.cycle.iter().map(|&node| layout.name(node)).collect(),
        })
    }

    /// Whether the run had a fault, or a watchdog found something wrong in it.
    pub fn has_incidents(&self) -> bool {
        !self.annotations.is_empty()
    }
}

/// Where plots begin: at 0, unless nothing happens for most of the run, as with HPCC's flow files.
fn start_ns(
    summary: &Summary,
    records: &Records,
    annotations: &[Annotation],
) -> Result<u64, Error> {
    let end_ns = summary.simulated_time_ns;
    let mut first_ns =
        annotations.iter().map(|annotation| annotation.from_ns).fold(end_ns, u64::min);
    let mut lower = |start_ns: Option<u64>| first_ns = first_ns.min(start_ns.unwrap_or(end_ns));
    records
        .messages
        .summarise(|rows| rows.iter().filter_map(|it| it.start_ns).min(), &mut lower)?;
    records.collectives.for_each(|totals| lower(totals.start_ns))?;
    Ok(if (end_ns / 2..end_ns).contains(&first_ns) { first_ns } else { 0 })
}

/// For each scheme, the run that is shown over time. They share a seed where they can, so that they
/// carry the same load. It is the seed with the most deadlocks, and then the most time paused.
pub fn runs_to_plot(runs: &[Run]) -> Vec<&Run> {
    let is_whole = |run: &&Run| run.summary.reason.as_deref() != Some(Summary::INTERRUPTED);
    let whole: Vec<_> = runs.iter().filter(is_whole).collect();
    let interest = |seed| {
        let runs = || whole.iter().map(|run| &run.summary).filter(move |run| run.seed == seed);
        let deadlocks = runs().map(|run| run.watchdog.deadlocks + u64::from(!run.cycle.is_empty()));
        let paused_ns = runs().map(|run| u128::from(run.pause.total_ns));
        (runs().count(), deadlocks.sum::<u64>(), paused_ns.sum::<u128>(), Reverse(seed))
    };
    let mut best_first = whole.clone();
    best_first.sort_by_cached_key(|run| Reverse(interest(run.summary.seed)));
    let mut schemes = BTreeSet::new();
    best_first.retain(|run| schemes.insert(&run.summary.scheme));
    best_first
}
