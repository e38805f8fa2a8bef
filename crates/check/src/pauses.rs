//! Promise 3: no port stays paused beyond the bound, and cycles are broken and reported.

use fabric_records::{ESCAPE_PRIORITY, Error, Incident, PauseRow, Records, Summary, WatchdogRow};
use itertools::Itertools;

use crate::folder::Totals;
use crate::unrecorded::Gaps;
use crate::wiring::Link;
use crate::{Finding, Promise, Wiring};

pub(crate) fn check(
    summary: &Summary,
    records: &Records,
    wiring: &Wiring,
    totals: &mut Totals,
) -> Result<Finding, Error> {
    let mut finding = Finding::new(Promise::BoundedPauses);
    let mut count = 0_u64;
    records.pauses.for_each(|pause| {
        totals.add_pause(pause);
        count += 1;
        if pause.until_ns < pause.from_ns {
            finding.add_violation("pauses that end before they begin", || describe(pause, wiring));
        }
    })?;
    let sorted = records.pauses.by_queue()?;
    let sound = sorted.iter().filter(|pause| pause.from_ns <= pause.until_ns);
    // Where no bound was set, no pause can be within it.
    let (bound_ns, mut longest_ns) = (summary.pause.bound_ns.unwrap_or(0), 0);
    for ((node, port, priority), pauses) in &sound.chunk_by(|it| (it.node, it.port, it.priority)) {
        let times = pauses.map(|pause| (pause.from_ns, pause.until_ns));
        let has_credits = summary.uses_cbfc && priority != ESCAPE_PRIORITY;
        for (from_ns, until_ns) in join(times, wiring.link((node, port)), has_credits) {
            longest_ns = longest_ns.max(until_ns - from_ns);
            if until_ns - from_ns > bound_ns {
                let pause = PauseRow { node, port, priority, from_ns, until_ns };
                finding.add_violation("pauses beyond the bound", || describe(&pause, wiring));
            }
        }
    }
    if summary.reason.as_deref() == Some(Summary::DEADLOCK) {
        let diagnosis = || summary.diagnosis.first().cloned().unwrap_or_default();
        finding.add_violation("deadlocks that were never broken", diagnosis);
    }
    check_reports(records, totals, &mut finding);
    finding.evidence = format!(
        "{count} pauses, the longest {longest_ns} ns of {bound_ns} ns allowed; \
         {} deadlocks and {} storms reported",
        totals.watchdog.deadlocks, totals.watchdog.storms
    );
    if totals.watchdog.untested_cycles > 0 {
        finding.evidence += &format!(", and {} untested cycles", totals.watchdog.untested_cycles);
    }
    finding.evidence += Gaps::of(summary).caveat();
    Ok(finding)
}

/// Makes one pause of those with no real release between them. The `times` are in order.
///
/// A busy port is often paused again at once, for packets that were still on the wire, and sends
/// a frame in every gap. Once the wire is empty, or the port has had more such gaps than it ever
/// sent packets, a pause that comes so soon has seen no progress.
///
/// A port that `has_credits` stops itself after the frame that spends the last, however small that is and however
/// long it has waited. So any gap with time for a frame counts, as long as the port has sent that many packets.
fn join(
    times: impl Iterator<Item = (u64, u64)>,
    link: Option<&Link>,
    has_credits: bool,
) -> impl Iterator<Item = (u64, u64)> {
    let mut packets_left = link.map_or(0, |link| link.sent_packets);
    times.coalesce(
        move |earlier @ (earlier_from_ns, earlier_until_ns), later @ (from_ns, until_ns)| {
            let gap_ns = from_ns.saturating_sub(earlier_until_ns);
            let is_short = link.is_some_and(|link| gap_ns < link.release_ns);
            let was_brief =
                link.is_some_and(|link| earlier_until_ns - earlier_from_ns <= link.echo_ns);
            let fits_a_frame = has_credits && link.is_some_and(|it| gap_ns >= it.smallest_frame_ns);
            if gap_ns == 0 || (is_short && !((was_brief || fits_a_frame) && packets_left > 0)) {
                return Ok((earlier_from_ns, until_ns.max(earlier_until_ns)));
            }
            packets_left -= u64::from(is_short);
            Err((earlier, later))
        },
    )
}

/// Counts the watchdogs' reports. In a cycle, every node that pauses a port has a paused port too.
fn check_reports(records: &Records, totals: &mut Totals, finding: &mut Finding) {
    let mut rows = Vec::from_iter(&records.watchdog);
    rows.sort_by_key(|row| row.report);
    for ports in rows.chunk_by(|a, b| a.report == b.report) {
        let WatchdogRow { at_ns, report, incident, .. } = *ports[0];
        totals.watchdog.count(incident);
        if !matches!(incident, Incident::Deadlock | Incident::SlowCycle | Incident::UntestedCycle) {
            continue;
        }
        if !ports.iter().all(|port| ports.iter().any(|next| next.node == port.peer)) {
            finding.add_violation("reported cycles that do not close", || {
                format!("report {report}, at {at_ns} ns")
            });
        }
    }
}

fn describe(
    PauseRow { node, port, priority, from_ns, until_ns }: &PauseRow,
    wiring: &Wiring,
) -> String {
    let port = wiring.names.place(*node, *port);
    format!("{port} priority {priority}, from {from_ns} ns until {until_ns} ns")
}
