//! When faults had links and hosts out of service.

use fabric_measure::phrases::fault_sentence;
use fabric_records::{FaultKind, FaultRow, Incident};
use rustc_hash::FxHashMap;

use crate::keys::{PortKey, Span};
use crate::run_index::RunIndex;

/// The faults that stop each port from sending, each with the time for which it does.
pub(super) struct Outages<'a>(FxHashMap<PortKey, Vec<(Span, &'a FaultRow)>>);

impl<'a> Outages<'a> {
    pub fn of(run_index: &RunIndex<'a>, cut_offs: &CutOffs) -> Self {
        let mut by_node = FxHashMap::<_, Vec<_>>::default();
        for fault in run_index.records.faults.iter().filter(|it| !it.kind.degrades_links()) {
            by_node.entry(fault.a).or_default().push(fault);
        }
        let mut by_port = FxHashMap::<_, Vec<_>>::default();
        for link in &run_index.records.ports {
            for &fault in by_node.get(&link.node).into_iter().flatten() {
                // A storm is seen in the pauses that it causes, until a watchdog cuts the link off.
                let from_ns = match fault.kind {
                    FaultKind::PauseStorm => {
                        cut_offs.first(fault, |it| it == (link.peer, link.peer_port))
                    }
                    _ => Some(fault.from_ns),
                };
                if let Some(from_ns) = from_ns
                    && fault.b.is_none_or(|it| it == link.peer)
                    && fault.port.is_none_or(|it| it == link.port)
                {
                    let outage = (Span { from_ns, ..span_of(fault) }, fault);
                    by_port.entry((link.node, link.port)).or_default().push(outage);
                    by_port.entry((link.peer, link.peer_port)).or_default().push(outage);
                }
            }
        }
        Self(by_port)
    }

    /// For how much of `span` a port was out of service, and the fault that did most of that.
    pub fn during(&self, port_key: PortKey, span: Span) -> Option<(u64, &'a FaultRow)> {
        let overlaps =
            self.0.get(&port_key)?.iter().map(|&(out, fault)| (out.overlap_ns(span), fault));
        let total_ns = overlaps.clone().map(|(time_ns, _)| time_ns).fold(0, u64::saturating_add);
        let (_, fault) = overlaps.max_by_key(|&(time_ns, _)| time_ns)?;
        (total_ns > 0).then_some((total_ns.min(span.length_ns()), fault))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// For each frozen or storming node, when its peers' watchdogs cut it off, and at which of their ports.
pub(super) struct CutOffs(FxHashMap<u32, Vec<(u64, PortKey)>>);

impl CutOffs {
    pub fn of(run_index: &RunIndex) -> Self {
        let mut by_node = FxHashMap::<_, Vec<_>>::default();
        for row in &run_index.records.watchdog {
            if row.incident == Incident::Storm {
                by_node.entry(row.peer).or_default().push((row.at_ns, (row.node, row.port)));
            }
        }
        Self(by_node)
    }

    /// When the node of `fault` was first cut off during that fault, at a port that `is_wanted`.
    pub fn first(&self, fault: &FaultRow, is_wanted: impl Fn(PortKey) -> bool) -> Option<u64> {
        let wanted = self.0.get(&fault.a)?.iter().filter(|&&(_, port_key)| is_wanted(port_key));
        wanted
            .map(|&(at_ns, _)| at_ns)
            .filter(|&at_ns| span_of(fault).touches(Span::at(at_ns)))
            .min()
    }
}

pub(super) fn span_of(fault: &FaultRow) -> Span {
    Span { from_ns: fault.from_ns, until_ns: fault.until_ns.unwrap_or(u64::MAX) }
}

/// "The link between host-3 and leaf-1 was down from 1 ms to 6 ms."
pub(super) fn describe(fault: &FaultRow, run_index: &RunIndex) -> String {
    fault_sentence(fault, &run_index.names)
}
