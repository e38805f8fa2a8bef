//! The `paths` table, indexed by switch and by QP. A run has rows in it if switches choose paths
//! by more than the ECMP hash, or if faults can move them.

use fabric_model::record::PathUse;
use fabric_records::{PathRow, Table};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::keys::{EgressQueue, PortKey, Span};

/// No row covers more time than this.
const MAX_ROW_NS: u64 = PathUse::MAX_SPAN.as_nanos();

/// Nothing arrives on a link while it is paused, so the packets that keep it paused came earlier.
/// They are looked for over this much time before the pause began.
pub(super) const LOOKBACK_NS: u64 = PathUse::INTERVAL.as_nanos();

/// Some rows of the table, in order of their start.
#[derive(Default)]
pub(super) struct PathRows<'a>(Box<[&'a PathRow]>);

impl<'a> PathRows<'a> {
    /// Splits a table into the rows that share a `key`.
    pub fn grouped_by(
        table: &'a Table<PathRow>,
        key: impl Fn(&PathRow) -> u64,
    ) -> FxHashMap<u64, Self> {
        let mut groups = FxHashMap::<_, Vec<_>>::default();
        table.iter().for_each(|row| groups.entry(key(row)).or_default().push((row.from_ns, row)));
        let sorted = |(key, mut rows): (u64, Vec<(u64, &'a PathRow)>)| {
            rows.sort_by_key(|&(from_ns, _)| from_ns);
            (key, Self(rows.into_iter().map(|(_, row)| row).collect()))
        };
        groups.into_par_iter().map(sorted).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The rows that touch `span`.
    pub fn during(&self, span: Span) -> impl Iterator<Item = &'a PathRow> {
        let starts = span.with_lead(MAX_ROW_NS).among(&self.0, |row| Span::at(row.from_ns));
        starts.iter().copied().filter(move |row| row.until_ns >= span.from_ns)
    }

    /// Each egress port of the rows that touch `span`, with the part of `span` that its row covers.
    pub fn ports_during(&self, span: Span) -> impl Iterator<Item = (PortKey, Span)> {
        self.during(span).flat_map(move |row| {
            let from_ns = span.from_ns.max(row.from_ns);
            let part = Span { from_ns, until_ns: span.until_ns.min(row.until_ns) };
            row.ports().map(move |port| ((row.node, port), part))
        })
    }

    /// Whether any row shows data for this port during `span`.
    pub fn has_port(&self, (node, port): PortKey, span: Span) -> bool {
        self.during(span).any(|row| row.node == node && row.has_port(port))
    }

    /// The bytes that went to each port during `span`, in order of the ports' first use. A row's
    /// bytes are taken to be spread evenly over its time and its ports.
    pub fn bytes_by_port(&self, span: Span) -> Vec<(PortKey, f64)> {
        let (mut ports, mut positions) = (Vec::new(), FxHashMap::default());
        for row in self.during(span) {
            let own = span_of(row);
            let share = (own.overlap_ns(span) + 1) as f64 / (own.length_ns() + 1) as f64;
            let each = share * row.bytes as f64 / row.ports().count() as f64;
            for port_key in row.ports().map(|port| (row.node, port)) {
                let position = *positions.entry(port_key).or_insert_with(|| {
                    ports.push((port_key, 0.0));
                    ports.len() - 1
                });
                ports[position].1 += each;
            }
        }
        ports
    }

    /// The share of one QP's data that went to each port during `span`. All of it crosses the last
    /// link, so the port with the most is the measure.
    pub fn share_by_port(&self, span: Span) -> Vec<(PortKey, f64)> {
        let mut ports = self.bytes_by_port(span);
        let most = ports.iter().map(|&(_, bytes)| bytes).fold(1.0, f64::max);
        ports.iter_mut().for_each(|(_, bytes)| *bytes /= most);
        ports
    }

    /// Among one switch's rows, those of the data that came in by `ingress` during `span`.
    pub fn entering_by(
        &self,
        ((_, port), priority): EgressQueue,
        span: Span,
    ) -> impl Iterator<Item = &'a PathRow> {
        self.during(span).filter(move |row| row.priority == priority && row.has_ingress_port(port))
    }
}

pub(super) fn span_of(row: &PathRow) -> Span {
    Span { from_ns: row.from_ns, until_ns: row.until_ns }
}
