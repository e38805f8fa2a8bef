//! The rate, the window and the congestion-control state of each traced QP over time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, NodeName, QpTraceRow, Records, Summary};
use itertools::Itertools;
use serde::Serialize;

use super::Series;
use super::layout::FabricLayout;

const MAX_QPS_SHOWN: usize = 8;
/// The points of one variable of one QP, in all the schemes of a page together.
const MAX_POINTS: usize = 4_000;
/// The rate at which a QP sent is averaged over at least this share of its life, and this many
/// packets.
const SENT_INTERVALS: u64 = 200;
const MIN_PACKETS_PER_INTERVAL: u64 = 4;
/// A gap between packets that is so many times longer than the next gap is idleness, and not pacing.
const MIN_IDLE_RATIO: u64 = 16;

/// These variables count events, so they are drawn as a mark at each rise.
const COUNTERS: [&str; 4] = ["cnps", "marked_acks", "losses", "trims"];

#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct QpTrace {
    src: NodeName,
    dst: NodeName,
    /// The tag of its first message.
    tag: Option<Arc<str>>,
    /// The rate of the sender's link.
    line_rate_bps: Option<u64>,
    /// The times of its first and last samples.
    span_ns: [u64; 2],
    /// Each value holds until the next.
    variables: BTreeMap<Arc<str>, Series>,
    /// For each kind of event that occurred, how many there were, and the samples that show some.
    events: BTreeMap<Arc<str>, (f64, Vec<u64>)>,
    /// When the sender's link was paused on the QP's priority. Pauses that are too close together to
    /// be told apart in a plot are joined.
    pauses_ns: Vec<(u64, u64)>,
    /// For how long that was.
    paused_ns: u64,
}

type Points = Vec<(u64, f64)>;

/// Returns the traces of one of `schemes` runs on a page. Those of the largest incast come first.
pub fn of(
    summary: &Summary,
    records: &Records,
    layout: &FabricLayout,
    schemes: usize,
) -> Result<Vec<QpTrace>, Error> {
    let metered = records.incast.start().next_if(|_| true)?.map(|row| row.host);
    let key = |row: &QpTraceRow| (Some(row.dst) != metered, row.src, row.dst, row.connection);
    let mut all = BTreeSet::new();
    records.qp_trace.for_each(|row| _ = all.insert(key(row)))?;
    let shown = Vec::from_iter(all.into_iter().take(MAX_QPS_SHOWN));
    let mut points = vec![BTreeMap::<Arc<str>, Points>::new(); shown.len()];
    records.qp_trace.for_each(|row| {
        if let Ok(position) = shown.binary_search(&key(row)) {
            points[position]
                .entry(row.variable.clone())
                .or_default()
                .push((row.at_ns, row.value.0));
        }
    })?;
    let mut first_messages = vec![None; shown.len()];
    if !shown.is_empty() {
        let of_shown = |message: &fabric_records::MessageRow| {
            let position = shown.iter().position(|it| Some(it.3) == message.connection)?;
            Some((position, (message.tag.clone(), message.priority)))
        };
        records.pick_from_messages_or_transfers(of_shown, |(position, first)| {
            first_messages[position].get_or_insert(first);
        })?;
    }
    let mut pauses = vec![Vec::new(); shown.len()];
    records.pauses.for_each(|pause| {
        for (position, &(_, src, ..)) in shown.iter().enumerate() {
            let priority = || first_messages[position].as_ref().map(|it| it.1);
            if pause.node == src && priority() == Some(pause.priority) {
                pauses[position].push((pause.from_ns, pause.until_ns));
            }
        }
    })?;
    let max_points = (MAX_POINTS / schemes).clamp(200, 1_600);
    let trace = |((_, src, dst, _), mut points, message, pauses): (
        _,
        BTreeMap<_, Points>,
        Option<(_, _)>,
        _,
    )| {
        points.values_mut().for_each(|points| points.sort_by_key(|point| point.0));
        let times = || points.values().flatten().map(|point| point.0);
        let span_ns = [times().min(), times().max()].map(Option::unwrap_or_default);
        let resolution_ns = (span_ns[1] - span_ns[0]) / max_points as u64;
        let (pauses_ns, paused_ns) = joined(pauses, span_ns, resolution_ns);
        let link = records.ports.iter().find(|port| port.node == src);
        let mut trace = QpTrace {
            src: layout.name(src),
            dst: layout.name(dst),
            tag: message.map(|(tag, _)| tag),
            line_rate_bps: link.map(|port| port.rate_bps),
            span_ns,
            variables: BTreeMap::new(),
            events: BTreeMap::new(),
            pauses_ns,
            paused_ns,
        };
        for (name, points) in points {
            trace.add(name, points, summary.full_frame_bytes, max_points);
        }
        trace
    };
    Ok(itertools::izip!(shown, points, first_messages, pauses).map(trace).collect())
}

impl QpTrace {
    fn add(&mut self, name: Arc<str>, points: Points, frame_bytes: u64, max_points: usize) {
        let length_ns = self.span_ns[1] - self.span_ns[0];
        if COUNTERS.contains(&&*name) {
            let rises = points.iter().filter(|point| point.1 > 0.0).map(|point| point.0);
            let resolution_ns = (length_ns / max_points as u64).max(1);
            let marks =
                Vec::from_iter(rises.dedup_by(|a, b| a / resolution_ns == b / resolution_ns));
            if let Some(&(_, count)) = points.last().filter(|_| !marks.is_empty()) {
                self.events.insert(name, (count, marks));
            }
            return;
        }
        let (min_ns, min_bytes) =
            (length_ns / SENT_INTERVALS, MIN_PACKETS_PER_INTERVAL * frame_bytes);
        let (name, points) = match &*name {
            "sent_bytes" => ("sent_bps".into(), rates(&points, min_ns, min_bytes)),
            "granted_bytes" => ("granted_bps".into(), rates(&points, min_ns, min_bytes)),
            _ => (name, points),
        };
        self.variables.insert(name, Series::keeping_peaks(|| points.iter().copied(), max_points));
    }
}

/// Turns a running total of bytes into bits per second, over intervals of at least `min_ns` and
/// `min_bytes`. An interval ends sooner if the QP falls idle, and the rate is then 0, as at the end.
fn rates(totals: &[(u64, f64)], min_ns: u64, min_bytes: u64) -> Points {
    let mut edges = Vec::from_iter(totals.first().copied());
    let gap_after = |position: usize| Some(totals.get(position + 1)?.0 - totals[position].0);
    for (position, &(at_ns, bytes)) in totals.iter().enumerate() {
        let is_enough = |&(from_ns, earlier): &(u64, f64)| {
            at_ns - from_ns > min_ns && bytes - earlier >= min_bytes as f64
        };
        match gap_after(position).zip(gap_after(position + 1)) {
            Some((gap_ns, next_ns)) if gap_ns > min_ns.max(MIN_IDLE_RATIO * next_ns) => {
                edges.extend([(at_ns, bytes), (at_ns + gap_ns - next_ns.max(1), bytes)]);
            }
            _ if edges.last().is_some_and(is_enough) => edges.push((at_ns, bytes)),
            _ => {}
        }
    }
    edges.extend(totals.last());
    let intervals = edges.iter().tuple_windows().filter(|(from, until)| until.0 > from.0);
    let rate = |(from, until): (&(u64, f64), &(u64, f64))| {
        (from.0, 8e9 * (until.1 - from.1) / (until.0 - from.0) as f64)
    };
    let mut rates = Vec::from_iter(intervals.map(rate));
    rates.extend(edges.last().map(|end| (end.0, 0.0)));
    rates
}

/// Returns the parts of `pauses` that are within `span_ns`, joined where they are less than
/// `min_gap_ns` apart, and the time for which any of them held.
fn joined(
    mut pauses: Vec<(u64, u64)>,
    span_ns: [u64; 2],
    min_gap_ns: u64,
) -> (Vec<(u64, u64)>, u64) {
    pauses.sort_unstable();
    let within = pauses.iter().map(|it| (it.0.max(span_ns[0]), it.1.min(span_ns[1])));
    let within = within.filter(|(from_ns, until_ns)| from_ns < until_ns);
    let join = |gap_ns: u64| {
        within.clone().coalesce(move |a, b| match b.0 <= a.1 + gap_ns {
            true => Ok((a.0, a.1.max(b.1))),
            false => Err((a, b)),
        })
    };
    (join(min_gap_ns).collect(), join(0).map(|(from_ns, until_ns)| until_ns - from_ns).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_of_bytes_becomes_rates_that_account_for_all_of_them() {
        let totals =
            [(0, 0.0), (1_000, 500.0), (2_000, 1_000.0), (6_000, 2_000.0), (7_000, 2_500.0)];
        assert_eq!(rates(&totals, 0, 1_000), [(0, 4e9), (2_000, 2e9), (6_000, 4e9), (7_000, 0.0)]);
        assert_eq!(rates(&totals[..1], 0, 1_000), [(0, 0.0)]);
    }

    #[test]
    fn an_idle_time_has_a_rate_of_zero_and_is_not_averaged_with_the_packets_after_it() {
        let totals = [(0, 0.0), (100, 50.0), (9_100, 100.0), (9_200, 150.0)];
        assert_eq!(rates(&totals, 500, 1_000), [(0, 4e9), (100, 0.0), (9_000, 4e9), (9_200, 0.0)]);
    }
}
