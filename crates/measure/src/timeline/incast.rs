//! The senders' rates in the largest incast, and how fair they are, over time.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, NodeName, NodeNames, Records, Summary};
use itertools::Itertools;
use serde::Serialize;

use super::rounded;
use crate::units::GigabitsPerSecond;
use crate::{JainSums, Samples};

/// In an interval too short for each sender to get this many packets through, rates would be noise.
const MIN_PACKETS_PER_SENDER: f64 = 4.0;
const MAX_INTERVALS: usize = 240;
const SENDERS_SHOWN: usize = 8;

#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct IncastRates {
    host: u32,
    host_name: NodeName,
    line_rate_gbps: f64,
    senders: usize,
    /// The senders whose own rates are given.
    shown: Vec<u32>,
    shown_names: Vec<NodeName>,
    windows: Vec<RateInterval>,
}

/// Rates in Gb/s, among the senders that had something outstanding for all of a time.
#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
struct RateInterval {
    from_ns: u64,
    until_ns: u64,
    senders: usize,
    /// The lowest, the median and the highest.
    spread: [Option<f32>; 3],
    /// The receiver's line rate over these senders.
    share: f32,
    fairness: Option<f32>,
    shown: Vec<Option<f32>>,
}

/// For each sender, the spans in which it had a message outstanding: apart, and in order. Only
/// those are kept that reach an edge of an interval, since no others are asked about.
type Busy = BTreeMap<u32, Vec<(u64, u64)>>;

impl IncastRates {
    pub fn of(summary: &Summary, records: &Records) -> Result<Option<Self>, Error> {
        let first = records.incast.start().next_if(|_| true)?.map(|row| row.host);
        let Some(host) = first else { return Ok(None) };
        let ports = records.ports.iter().filter(|port| port.node == host);
        let line_gbps = ports.map(|port| port.rate_bps as f64 / 1e9).sum::<f64>();
        let edges = edges(summary, records)?;
        let busy = busy(host, &edges, summary, records)?;
        let packet_ns = 8.0 * summary.full_frame_bytes as f64 / line_gbps;
        let boundaries = boundaries(&edges, &busy, packet_ns);
        let mut arrived = vec![BTreeMap::<u32, u64>::new(); boundaries.len()];
        records.incast.for_each(|row| {
            let interval = boundaries.partition_point(|&boundary| boundary <= row.from_ns) - 1;
            let bytes = arrived[interval].entry(row.src).or_default();
            *bytes = bytes.saturating_add(row.bytes);
        })?;
        let shown =
            Vec::from_iter(busy.keys().copied().step_by(busy.len().div_ceil(SENDERS_SHOWN).max(1)));
        let interval = |(span, arrived): (&[u64], BTreeMap<u32, u64>)| {
            let (from_ns, until_ns) = (span[0], span[1]);
            let rate = |src| {
                8.0 * arrived.get(&src).copied().unwrap_or(0) as f64 / (until_ns - from_ns) as f64
            };
            let rates = busy_throughout(&busy, from_ns, until_ns).map(|src| (src, rate(src)));
            RateInterval::of((from_ns, until_ns), &rates.collect(), &shown, line_gbps)
        };
        let windows = boundaries.windows(2).zip(arrived).map(interval).collect();
        let names = NodeNames::from_rows(&records.nodes);
        let (host_name, shown_names) =
            (names.of(host), shown.iter().map(|&it| names.of(it)).collect());
        Ok(Some(Self {
            host,
            host_name,
            line_rate_gbps: line_gbps,
            senders: busy.len(),
            shown,
            shown_names,
            windows,
        }))
    }
}

impl RateInterval {
    fn of(
        (from_ns, until_ns): (u64, u64),
        rates: &BTreeMap<u32, f64>,
        shown: &[u32],
        line_gbps: f64,
    ) -> Self {
        let samples: Samples<_> = rates.values().map(|&rate| GigabitsPerSecond(rate)).collect();
        let mut shares = JainSums::default();
        rates.values().for_each(|&rate| shares.add(rate));
        Self {
            from_ns,
            until_ns,
            senders: rates.len(),
            spread: [0.0, 50.0, 100.0].map(|percent| Some(rounded(samples.percentile(percent)?.0))),
            share: rounded(line_gbps / rates.len() as f64),
            fairness: shares.fairness().map(|fairness| rounded(fairness.0)),
            shown: shown.iter().map(|src| rates.get(src).copied().map(rounded)).collect(),
        }
    }
}

/// Where intervals may meet: 0, and then readings, so that no bytes are split between intervals.
fn edges(summary: &Summary, records: &Records) -> Result<Vec<u64>, Error> {
    let (mut readings, mut last) = (records.incast.sorter(), None);
    readings.push([summary.simulated_time_ns]);
    records.incast.for_each(|row| {
        if last.replace((row.from_ns, row.until_ns)) != Some((row.from_ns, row.until_ns)) {
            readings.extend([[row.from_ns], [row.until_ns]]);
        }
    })?;
    let readings = readings.sort();
    let distinct = || readings.iter().dedup().map(|[at_ns]| at_ns);
    Ok([0]
        .into_iter()
        .chain(distinct().step_by(distinct().count().div_ceil(MAX_INTERVALS)))
        .collect())
}

fn busy(host: u32, edges: &[u64], summary: &Summary, records: &Records) -> Result<Busy, Error> {
    let (mut busy, mut spans) = (Busy::new(), records.messages.sorter());
    let to_host = |message: &fabric_records::MessageRow| {
        let until_ns =
            message.delivered_ns.or(message.failed_ns).unwrap_or(summary.simulated_time_ns);
        (message.dst == host && message.uses_network()).then_some((
            message.src,
            message.start_ns,
            until_ns,
        ))
    };
    records.pick_from_messages_or_transfers(to_host, |(src, start_ns, until_ns)| {
        busy.entry(src).or_default();
        spans.extend(start_ns.map(|from_ns| [src.into(), from_ns, until_ns]));
    })?;
    let join = |earlier @ [src, from_ns, until_ns]: [u64; 3], later: [u64; 3]| match later {
        [same, next_from_ns, next_until_ns] if same == src && next_from_ns <= until_ns => {
            Ok([src, from_ns, until_ns.max(next_until_ns)])
        }
        _ => Err((earlier, later)),
    };
    for [src, from_ns, until_ns] in spans.sort().iter().coalesce(join) {
        let next_edge = edges.get(edges.partition_point(|&edge| edge < from_ns));
        if next_edge.is_some_and(|&edge| edge <= until_ns) {
            busy.entry(src as u32).or_default().push((from_ns, until_ns));
        }
    }
    Ok(busy)
}

fn busy_throughout(busy: &Busy, from_ns: u64, until_ns: u64) -> impl Iterator<Item = u32> {
    busy.iter().filter_map(move |(&src, spans)| {
        let latest = spans[..spans.partition_point(|span| span.0 <= from_ns)].last()?;
        (latest.1 >= until_ns).then_some(src)
    })
}

/// Those of the `edges` that leave each interval long enough.
fn boundaries(edges: &[u64], busy: &Busy, packet_ns: f64) -> Vec<u64> {
    let mut boundaries = vec![0];
    let mut from_ns = 0;
    for &at_ns in edges {
        let senders = busy_throughout(busy, from_ns, from_ns).count() as f64;
        if (at_ns - from_ns) as f64 > MIN_PACKETS_PER_SENDER * senders * packet_ns {
            from_ns = at_ns;
            boundaries.push(at_ns);
        }
    }
    boundaries
}
