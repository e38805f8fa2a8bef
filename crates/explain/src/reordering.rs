//! Finds the data that a QP sent again although none of its packets was lost.
//!
//! A flowlet that takes another path can overtake the one before it, and a go-back-N receiver
//! discards whatever comes early. No table records that. But with flowlets, `paths` has every data
//! packet that enters a switch. So whatever the first switch received beyond the size of the QP's
//! messages was sent again, and a silence as long as the retransmission timeout (RTO) shows a wait
//! for that timeout. A clear-to-send has no records, but a slice that waited as long for one shows its timeout.

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_model::Fabric;
use fabric_model::ids::MessageId;
use fabric_model::settings::Recovery;
use fabric_model::workload::launch_of;
use fabric_records::{Error, MessageRow, PathRecords, PathRow};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::keys::Span;
use super::run_index::RunIndex;
use super::{qps, recorded_paths};

/// The RTO runs from the last ACK and not from the last packet, so a silence that ends with a
/// timeout can be a little shorter than the RTO.
const MIN_SILENCE_IN_RTOS: f64 = 0.9;
/// A packet and its ACK are taken to wait in at most this many of the run's deepest queues.
const MAX_QUEUES_PER_ROUND_TRIP: u64 = 4;

/// What a QP sent again because its flowlets overtook each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Reordering {
    /// The size on the wire of all that the QP sent in the busy period that has the message.
    pub sent_bytes: u64,
    /// How much of that it had sent before.
    pub resent_bytes: u64,
    /// For how long the message, or its clear-to-send, waited for retransmission timeouts.
    pub timeout_wait_ns: u64,
}

impl Reordering {
    /// The share of the QP's bytes that were resends.
    pub fn resent_share(&self) -> f64 {
        self.resent_bytes as f64 / self.sent_bytes.max(1) as f64
    }
}

/// A time for which a QP had messages or packets under way without a break.
#[derive(Clone, Copy)]
struct BusyPeriod {
    span: Span,
    sent_bytes: u64,
    /// The most that its messages take on the wire if nothing is sent twice.
    needed_bytes: u64,
}

/// What the tables hold of one QP.
#[derive(Default)]
struct QpHistory {
    /// One for each message, before they are merged.
    messages: Vec<BusyPeriod>,
    paths: Vec<PathRow>,
}

/// For each message, the reordering that its QP suffered during the span that is given with it.
/// That is `None` if there was none, or if something else may have caused the resends.
pub(super) fn find_reordering(
    run_index: &RunIndex,
    questions: &[(&MessageRow, Span)],
) -> Result<Vec<Option<Reordering>>, Error> {
    let Some(fabric) = run_index.fabric.filter(|it| can_show_reordering(run_index, it)) else {
        return Ok(vec![None; questions.len()]);
    };
    let (records, packet) = (run_index.records, &fabric.settings.packet);
    let connections = questions.iter().filter_map(|(message, _)| message.connection);
    let mut histories = FxHashMap::from_iter(connections.map(|it| (it, QpHistory::default())));
    let overhead_bytes = (fabric.largest_frame() + packet.gap).0 - packet.payload.0;
    records.messages.for_each(|row| {
        let history = row.connection.and_then(|number| histories.get_mut(&number));
        if let Some((history, span)) = history.zip(qps::span_of(row, run_index.summary)) {
            let packets = row.bytes.div_ceil(packet.payload.0).max(1);
            let needed_bytes = row.bytes.saturating_add(packets.saturating_mul(overhead_bytes));
            history.messages.push(BusyPeriod { span, sent_bytes: 0, needed_bytes });
        }
    })?;
    records.paths.for_each(|row| {
        if let Some(history) = histories.get_mut(&row.connection) {
            history.paths.push(row.clone());
        }
    })?;

    let mut found = Vec::from_iter(questions.iter().map(|&(message, span)| {
        histories.get(&message.connection?)?.reordering(run_index, fabric, message, span)
    }));
    // After a drop, the same resends would have been needed on a single path.
    let coverage = records.for_each_drop(|drop, _| {
        let during = Span { from_ns: drop.from_ns, until_ns: drop.until_ns };
        for (answer, (message, _)) in found.iter_mut().zip(questions) {
            let hosts = [(message.src, message.dst), (message.dst, message.src)];
            answer.take_if(|(period, _)| {
                hosts.contains(&(drop.src, drop.dst)) && period.touches(during)
            });
        }
    })?;
    // Thinned records of paths lack most of a QP's bytes, and their gaps would be taken for timeouts.
    let condensed = run_index.summary.condensed.as_ref();
    let thinned_from_ns = condensed.and_then(|it| it.thinned_from_ns.get("paths"));
    let if_known = |(period, reordering): (Span, _)| {
        let has_paths = thinned_from_ns.is_none_or(|&from_ns| period.until_ns < from_ns);
        (has_paths && coverage.reaches(period.until_ns)).then_some(reordering)
    };
    Ok(found.into_iter().map(|it| it.and_then(if_known)).collect())
}

/// Whether flowlets meet go-back-N, something was sent again, and no packet can have waited so long
/// that its sender timed out while it was still on its way.
fn can_show_reordering(run_index: &RunIndex, fabric: &Fabric) -> bool {
    let RunIndex { summary, records, .. } = run_index;
    let drain_ns = records.ports.iter().filter_map(|row| {
        Some(run_index.link((row.node, row.port))?.time_for(row.peak_queue_bytes))
    });
    let longest_wait_ns = || drain_ns.max().unwrap_or(0).saturating_mul(MAX_QUEUES_PER_ROUND_TRIP);
    let (routing, nic) = (&fabric.settings.routing, &fabric.settings.nic);
    let shortest_rto = nic.rto.min(fabric.settings.job_timers().rto);
    routing.balance.has_flowlets()
        && nic.recovery == Recovery::GoBackN
        && summary.path_records == Some(PathRecords::All)
        && records.nodes.iter().any(|node| node.resent_packets > 0)
        && longest_wait_ns().saturating_add(summary.pause.longest_ns)
            < shortest_rto.as_nanos().saturating_sub(fabric.base_rtt.as_nanos())
}

impl QpHistory {
    /// Returns the busy period that has `span`, and the reordering in it.
    fn reordering(
        &self,
        run_index: &RunIndex,
        fabric: &Fabric,
        message: &MessageRow,
        span: Span,
    ) -> Option<(Span, Reordering)> {
        let is_from_sender = |row: &&PathRow| {
            run_index
                .link((row.node, row.ingress_port))
                .is_some_and(|it| it.row.peer == message.src)
        };
        let sent = Vec::from_iter(self.paths.iter().filter(is_from_sender).map(|row| BusyPeriod {
            span: recorded_paths::span_of(row),
            sent_bytes: row.bytes,
            needed_bytes: 0,
        }));
        let timers = match launch_of(&fabric.loads, MessageId(message.id)) {
            Some(_) => fabric.settings.job_timers(),
            None => fabric.settings.plain_timers(),
        };
        let min_silence_ns = MIN_SILENCE_IN_RTOS * timers.rto.as_nanos() as f64;
        let start_ns = message.start_ns?;
        let uncleared = message.cleared_ns.map(|it| it.max(message.ready_ns.unwrap_or(0)));
        let uncleared =
            uncleared.map(|from_ns| Span { from_ns, until_ns: start_ns }).filter(|&it| {
                it.overlap_ns(span) as f64 >= min_silence_ns
                    && run_index.faults_during(it).next().is_none()
            });
        let own = Span { from_ns: span.from_ns.max(start_ns).min(span.until_ns), ..span };
        let mut periods = merged(sent.iter().chain(&self.messages));
        let period = periods.find(|it| it.span.touches(uncleared.map_or(own, |_| span)))?;

        let silent_ns: u64 = merged(sent.iter())
            .tuple_windows()
            .map(|(a, b)| Span { from_ns: a.span.until_ns, until_ns: b.span.from_ns })
            .map(|silence| silence.overlap_ns(own))
            .filter(|&time_ns| time_ns as f64 >= min_silence_ns)
            .sum();
        let timeout_wait_ns = silent_ns + uncleared.map_or(0, |it| it.overlap_ns(span));
        let resent_bytes = period.sent_bytes.saturating_sub(period.needed_bytes);

        let rows = self.paths.iter().filter(|it| recorded_paths::span_of(it).touches(period.span));
        let has_changed_path =
            !rows.map(|it| (it.node, it.port)).unique().map(|it| it.0).all_unique();
        let reordering =
            Reordering { sent_bytes: period.sent_bytes, resent_bytes, timeout_wait_ns };
        (uncleared.is_some() || (has_changed_path && (resent_bytes > 0 || timeout_wait_ns > 0)))
            .then_some((uncleared.map_or(period.span, |_| span.hull(period.span)), reordering))
    }
}

/// Joins the periods that touch, and returns them in order.
fn merged<'a>(periods: impl Iterator<Item = &'a BusyPeriod>) -> impl Iterator<Item = BusyPeriod> {
    periods.copied().sorted_by_key(|it| it.span).coalesce(|a, b| {
        if !a.span.touches(b.span) {
            return Err((a, b));
        }
        Ok(BusyPeriod {
            span: a.span.hull(b.span),
            sent_bytes: a.sent_bytes.saturating_add(b.sent_bytes),
            needed_bytes: a.needed_bytes.saturating_add(b.needed_bytes),
        })
    })
}
