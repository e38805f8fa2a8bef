//! Promise 4, as far as one folder shows it: the summary claims no more than is there.

use std::collections::BTreeMap;

use fabric_records::{
    CollectiveRow, DropCause, MessageCounts, MessageRow, Outcome, PauseRow, Run, Status, Summary,
    WatchdogCounts,
};

use crate::{Finding, Promise};

/// What the rows add up to.
#[derive(Default)]
pub(crate) struct Totals {
    pub messages: MessageCounts,
    pub drops: BTreeMap<DropCause, u64>,
    pub lossy_to_faults: u64,
    pub drop_coverage: fabric_records::Coverage,
    pub trimmed_packets: u64,
    pub watchdog: WatchdogCounts,
    /// The slices that have totals in place of rows.
    slices: u64,
    paused_ns: u64,
    longest_pause_ns: u64,
}

impl Totals {
    pub fn add_message(&mut self, message: &MessageRow) {
        let counts = &mut self.messages;
        counts.total += 1;
        counts.failed += u64::from(message.outcome == Outcome::Failed);
        if message.outcome == Outcome::Delivered {
            counts.delivered += 1;
            counts.delivered_bytes = counts.delivered_bytes.saturating_add(message.bytes);
        }
    }

    pub fn add_counts(&mut self, more: MessageCounts) {
        let counts = &mut self.messages;
        counts.total = counts.total.saturating_add(more.total);
        counts.delivered = counts.delivered.saturating_add(more.delivered);
        counts.failed = counts.failed.saturating_add(more.failed);
        counts.delivered_bytes = counts.delivered_bytes.saturating_add(more.delivered_bytes);
    }

    pub fn add_slices(&mut self, &CollectiveRow { slices, bytes, .. }: &CollectiveRow) {
        self.slices = self.slices.saturating_add(slices);
        self.add_counts(MessageCounts {
            total: slices,
            delivered: slices,
            failed: 0,
            delivered_bytes: bytes,
        });
    }

    pub fn add_pause(&mut self, pause: &PauseRow) {
        let length_ns = pause.until_ns.saturating_sub(pause.from_ns);
        self.paused_ns = self.paused_ns.saturating_add(length_ns);
        self.longest_pause_ns = self.longest_pause_ns.max(length_ns);
    }
}

pub(crate) fn check_status(run: &Run) -> Finding {
    let mut finding = Finding::new(Promise::HonestStatus);
    let Summary { status, reason, saved, copies, .. } = &run.summary;
    finding.evidence = format!("{}, copies: {copies}", if *saved { "saved" } else { "not saved" });
    if !run.has_hashes() {
        finding.evidence += "; its files could not be verified, because it has no hashes";
    }
    if *saved && *copies < 2 {
        finding.add_violation("saved on fewer than two machines", || format!("copies is {copies}"));
    }
    if let (Status::Finished, Some(reason)) = (status, reason) {
        finding.add_violation("finished although it stopped early", || {
            format!("the reason is {reason}")
        });
    }
    finding
}

/// The status, and the totals too.
pub(crate) fn check_totals(run: &Run, totals: &Totals) -> Finding {
    let (mut finding, summary) = (check_status(run), &run.summary);
    let Summary { messages, drops, pause, watchdog, .. } = summary;
    let mut compare = |field: &str, claimed: u64, counted: u64| {
        if claimed != counted {
            finding.add_violation("totals that disagree with the rows", || {
                format!("{field} is {claimed}, but the rows give {counted}")
            });
        }
    };
    // A run that finished has a row for every message.
    let unlisted = if summary.status == Status::Finished { 0 } else { summary.unlisted() };
    compare("messages.total", messages.total, totals.messages.total.saturating_add(unlisted));
    compare("messages.delivered", messages.delivered, totals.messages.delivered);
    compare("messages.failed", messages.failed, totals.messages.failed);
    compare("messages.delivered_bytes", messages.delivered_bytes, totals.messages.delivered_bytes);
    let condensed = summary.condensed.clone().unwrap_or_default();
    compare("condensed.slices", condensed.slices, totals.slices);
    let unlisted = Some(condensed.unlisted_drops).filter(|_| !totals.drop_coverage.is_whole());
    let unlisted = unlisted.unwrap_or_default();
    for &cause in DropCause::ALL {
        let listed = totals.drops.get(&cause).copied().unwrap_or(0);
        let counted = listed.saturating_add(unlisted.of(cause));
        compare(&format!("drops.{cause}"), drops.of(cause), counted);
    }
    if let Some(claimed) = drops.lossy_to_faults {
        compare(
            "drops.lossy_to_faults",
            claimed,
            totals.lossy_to_faults.saturating_add(unlisted.lossy_to_faults.unwrap_or(0)),
        );
    }
    compare("trimmed_packets", summary.trimmed_packets, totals.trimmed_packets);
    compare("pause.total_ns", pause.total_ns, totals.paused_ns);
    compare("pause.longest_ns", pause.longest_ns, totals.longest_pause_ns);
    compare("watchdog.deadlocks", watchdog.deadlocks, totals.watchdog.deadlocks);
    compare("watchdog.untested_cycles", watchdog.untested_cycles, totals.watchdog.untested_cycles);
    compare("watchdog.storms", watchdog.storms, totals.watchdog.storms);
    compare("watchdog.releases", watchdog.releases, totals.watchdog.releases);
    compare("watchdog.escapes", watchdog.escapes, totals.watchdog.escapes);
    compare("watchdog.flushes", watchdog.flushes, totals.watchdog.flushes);
    compare("watchdog.forwards", watchdog.forwards, totals.watchdog.forwards);
    finding
}
