//! How deep each queue was, by time.

use fabric_records::{QueueRow, Table, parallel};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::keys::{EgressQueue, PortKey, Span};

/// Each thread takes some of the switches, but reads all the rows, so more would gain little.
const MAX_THREADS: u32 = 8;

pub(super) struct Depths<'a> {
    samples: FxHashMap<EgressQueue, Vec<Sample>>,
    /// For each switch and priority, the deepest queue at each sample.
    deepest: FxHashMap<(u32, u8), Vec<&'a QueueRow>>,
    interval_ns: u64,
}

/// The greatest depth of a queue since the sample before.
struct Sample {
    at_ns: u64,
    peak_bytes: u64,
}

impl<'a> Depths<'a> {
    pub fn of(rows: &'a Table<QueueRow>, interval_ns: u64) -> Self {
        let shares = MAX_THREADS.min(rayon::current_num_threads() as u32);
        let of_share = |share| rows.iter().filter(move |row| row.node % shares == share);
        let shares = || (0..shares).into_par_iter().map(of_share);
        let (samples, deepest) = parallel::join(
            || shares().flat_map_iter(by_queue).collect(),
            || shares().flat_map_iter(by_switch).collect(),
        );
        Self { samples, deepest, interval_ns }
    }

    /// The greatest depth in the samples that cover `span`. Zero if it was too shallow to sample.
    pub fn depth(&self, egress: EgressQueue, span: Span) -> u64 {
        let samples = self.samples.get(&egress).map_or(&[][..], Vec::as_slice);
        let covering = span.among(samples, |sample| self.covered_by(sample.at_ns));
        covering.iter().map(|sample| sample.peak_bytes).max().unwrap_or(0)
    }

    /// The deepest queue of a switch, and its depth.
    pub fn deepest(&self, node: u32, priority: u8, span: Span) -> Option<(PortKey, u64)> {
        let covering =
            span.among(self.deepest.get(&(node, priority))?, |it| self.covered_by(it.at_ns));
        let row = covering.iter().max_by_key(|row| row.peak_bytes)?;
        Some(((node, row.port), row.peak_bytes))
    }

    fn covered_by(&self, sample_ns: u64) -> Span {
        Span::at(sample_ns).with_lead(self.interval_ns)
    }
}

fn by_queue<'a>(rows: impl Iterator<Item = &'a QueueRow>) -> FxHashMap<EgressQueue, Vec<Sample>> {
    let mut egress_queues = FxHashMap::<_, Vec<_>>::default();
    for &QueueRow { at_ns, node, port, priority, peak_bytes, .. } in rows {
        egress_queues
            .entry(((node, port), priority))
            .or_default()
            .push(Sample { at_ns, peak_bytes });
    }
    // Rows come in order of time, unless some tool has rewritten the table.
    egress_queues.values_mut().for_each(|samples| samples.sort_by_key(|it| it.at_ns));
    egress_queues
}

fn by_switch<'a>(
    rows: impl Iterator<Item = &'a QueueRow>,
) -> FxHashMap<(u32, u8), Vec<&'a QueueRow>> {
    let mut switches = FxHashMap::<_, Vec<&QueueRow>>::default();
    for row in rows {
        let deepest = switches.entry((row.node, row.priority)).or_default();
        match deepest.last_mut().filter(|last| last.at_ns == row.at_ns) {
            Some(last) if last.peak_bytes < row.peak_bytes => *last = row,
            Some(_) => {}
            None => deepest.push(row),
        }
    }
    switches.values_mut().for_each(|rows| rows.sort_by_key(|it| it.at_ns));
    switches
}
