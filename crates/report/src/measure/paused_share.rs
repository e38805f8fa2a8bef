//! The share of its time in use for which each port was paused.
//!
//! A port's share depends only on its own pauses and on the messages that cross it, and a run is
//! judged by its worst port. Traffic elsewhere therefore cannot lower the figure, whether it adds
//! ports or lengthens the run. `journal/056-metrics-that-cannot-be-diluted.md` has the alternatives.

use std::collections::BTreeSet;

use fabric_model::Fabric;
use fabric_records::{Error, MessageRow, PortRow, Records, Tier};
use rustc_hash::FxHashMap;

use super::paused_paths::PausedPaths;
use super::worst::WorstLoads;
use crate::{Metric, Source};

/// Stands for the end of a message that was never acknowledged.
const UNKNOWN_END: u64 = u64::MAX;

/// A port that was paused, and how long its traffic lasted.
struct Usage<'a> {
    port: &'a PortRow,
    last_pause_end_ns: u64,
    /// The length of the union of its messages' intervals.
    busy_ns: u64,
    /// The end of the latest of those intervals.
    counted_until_ns: u64,
}

impl Usage<'_> {
    /// Intervals must be added in order of their starts. The records do not say when a message
    /// failed, so one without an end counts until the port's last pause is over.
    fn add(&mut self, from_ns: u64, until_ns: u64) {
        let until_ns = if until_ns == UNKNOWN_END { self.last_pause_end_ns } else { until_ns };
        self.busy_ns += until_ns.saturating_sub(from_ns.max(self.counted_until_ns));
        self.counted_until_ns = self.counted_until_ns.max(until_ns);
    }

    /// A fault can move traffic to a port that no traced path crosses, so the port counts as in use
    /// for at least the time that it was paused or sending.
    fn paused_share(&self) -> f64 {
        let paused_ns = self.port.paused_ns as f64;
        let sending_ns = self.port.sent_bytes as f64 * 8e9 / self.port.rate_bps.max(1) as f64;
        paused_ns / (self.busy_ns as f64).max(paused_ns + sending_ns)
    }
}

/// Measures the worst port of the run, and the worst port on the paths of each reported load.
pub fn paused_shares<'a>(
    records: &Records,
    fabric: Option<&Fabric>,
    reported_tags: &'a BTreeSet<&'a str>,
) -> Result<WorstLoads<'a>, Error> {
    const METRICS: [Metric; 2] = [Metric::PausedShare, Metric::PausedShareMax];
    let mut worst = WorstLoads::new(reported_tags);
    for metric in METRICS {
        for tag in reported_tags.iter().copied().map(Some).chain([None]) {
            worst.offer(metric, tag, 0.0, None, || None);
        }
    }
    let paused = Vec::from_iter(records.ports.iter().filter(|port| port.paused_ns > 0));
    if paused.is_empty() {
        return Ok(worst);
    }
    let paths = PausedPaths::of(records, fabric, &paused)?;
    let mut usages = unused(records, &paused)?;
    let mut paths_of_tags = BTreeSet::new();
    let mut intervals = records.messages.pile();
    let host_rates = FxHashMap::from_iter(records.ports.iter().map(|it| (it.node, it.rate_bps)));
    records.messages.for_each(|message| {
        for path in paths.of_message(message) {
            if let Some((from_ns, until_ns)) = interval(message, host_rates.get(&message.src)) {
                intervals.push([from_ns, until_ns, path as u64]);
            }
            if let Some(&tag) = reported_tags.get(&*message.tag) {
                paths_of_tags.insert((tag, path));
            }
        }
    })?;
    for [from_ns, until_ns, path] in intervals.sort().iter() {
        for &port in paths.ports(path as usize) {
            usages[port].add(from_ns, until_ns);
        }
    }

    let tiers = FxHashMap::from_iter(records.nodes.iter().map(|it| (it.node, it.tier)));
    let of_tags = paths_of_tags
        .into_iter()
        .flat_map(|(tag, path)| paths.ports(path).iter().map(move |&port| (Some(tag), port)));
    for (tag, port) in (0..usages.len()).map(|port| (None, port)).chain(of_tags) {
        let PortRow { node, port: number, .. } = usages[port].port;
        let tier = tiers.get(node).unwrap_or(&Tier::Host);
        for metric in METRICS {
            worst.offer_from(metric, tag, usages[port].paused_share(), || Source {
                load: tag.map(str::to_owned),
                part: Some(format!("{tier} {node} port {number}")),
                port: Some((*node, *number)),
                maximum_of: None,
            });
        }
    }
    Ok(worst)
}

/// A [`Usage`] for each of the `paused` ports, before any message is added to it.
fn unused<'a>(records: &Records, paused: &[&'a PortRow]) -> Result<Vec<Usage<'a>>, Error> {
    let mut last_ends = FxHashMap::<_, u64>::default();
    records.pauses.for_each(|pause| {
        let last_ns = last_ends.entry((pause.node, pause.port)).or_default();
        *last_ns = pause.until_ns.max(*last_ns);
    })?;
    let usage = |&port: &&'a PortRow| Usage {
        port,
        last_pause_end_ns: last_ends.get(&(port.node, port.port)).copied().unwrap_or(0),
        busy_ns: 0,
        counted_until_ns: 0,
    };
    Ok(paused.iter().map(usage).collect())
}

/// The time for which a message was being sent or held up. The round trip that it needs even on an
/// empty fabric is left out, because otherwise a trickle of tiny messages would keep a port in use.
fn interval(message: &MessageRow, sender_rate_bps: Option<&u64>) -> Option<(u64, u64)> {
    let from_ns = message.start_ns?;
    let Some(acked_ns) = message.acked_ns else { return Some((from_ns, UNKNOWN_END)) };
    let round_trip_ns = sender_rate_bps.map_or(0, |&rate_bps| {
        let sending_ns = message.bytes as f64 * 8e9 / rate_bps.max(1) as f64;
        message.ideal_ns.saturating_sub(sending_ns as u64)
    });
    Some((from_ns, acked_ns.saturating_sub(round_trip_ns)))
}
