//! One run over time, cut down to what a page can hold. `docs/report.md` says what each series is.

mod bystanders;
mod film;
mod incast;
mod incidents;
mod map;
mod pauses;
mod queues;
mod series;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use fabric_records::{Error, Records, Run, Summary};
use serde::Serialize;

use bystanders::Bystanders;
use film::Film;
use incast::Incast;
use incidents::Incident;
use map::Map;
use queues::Queues;
pub(crate) use series::{Series, rounded};

/// What the films of all schemes may take of a page, which is to stay under 10 MB.
const MAX_FILMS_BYTES: usize = 2_400_000;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Timeline {
    start_ns: u64,
    end_ns: u64,
    map: Map,
    film: Film,
    incidents: Vec<Incident>,
    /// How many ports are paused, for each tier that has any.
    paused_ports: Vec<(&'static str, Series)>,
    queues: Queues,
    pub incast: Option<Incast>,
    pub bystanders: Vec<Bystanders>,
}

impl Timeline {
    /// One of `schemes` timelines that share a page.
    pub fn of(summary: &Summary, records: &Records, schemes: usize) -> Result<Self, Error> {
        let map = Map::of(records);
        let incidents = incidents::of(summary, records, &map)?;
        let (start_ns, end_ns) =
            (start_ns(summary, records, &incidents)?, summary.simulated_time_ns);
        let max_bytes = MAX_FILMS_BYTES / schemes;
        let shoot = || Film::of(summary, records, &map, &incidents, start_ns, max_bytes);
        let queues = || Queues::of(summary, records, &map);
        let fabric = || rayon::join(|| pauses::by_tier(records, &map), queues);
        let incast = || Incast::of(summary, records);
        let traffic = || rayon::join(incast, || bystanders::of(summary, records));
        let (film, ((paused_ports, queues), (incast, bystanders))) =
            rayon::join(shoot, || rayon::join(fabric, traffic));
        let (film, queues, incast, bystanders) = (film?, queues?, incast?, bystanders?);
        let paused_ports = paused_ports?;
        Ok(Self {
            start_ns,
            end_ns,
            map,
            film,
            incidents,
            paused_ports,
            queues,
            incast,
            bystanders,
        })
    }
}

/// Where plots begin: at 0, unless nothing happens for most of the run, as with HPCC's flow files.
fn start_ns(summary: &Summary, records: &Records, incidents: &[Incident]) -> Result<u64, Error> {
    let end_ns = summary.simulated_time_ns;
    let mut first_ns = incidents.iter().map(|incident| incident.from_ns).fold(end_ns, u64::min);
    records.messages.for_each(|it| first_ns = first_ns.min(it.start_ns.unwrap_or(end_ns)))?;
    Ok(if (end_ns / 2..end_ns).contains(&first_ns) { first_ns } else { 0 })
}

/// For each scheme, the run that is shown over time. They share a seed where they can, so that they
/// carry the same load. It is the seed with the most deadlocks, and then the most time paused.
pub(crate) fn featured(runs: &[Run]) -> Vec<&Run> {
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
